"""A known issue of the Lightning callback. The test states the right behavior."""

import pytest

from swarmledger.errors import SwarmLedgerError
from tests.client import test_lightning
from tests.client.test_lightning import LOADER, CounterModule

pytestmark = test_lightning.pytestmark

create_trainer, peer = test_lightning.create_trainer, test_lightning.peer


@pytest.mark.xfail(strict=True, raises=SwarmLedgerError, reason="1000 is also Lightning's default")
def test_explicit_limit_of_1000_epochs_is_the_length_of_an_epoch_schedule(create_trainer):
    create_trainer(max_epochs=1000).fit(CounterModule("epoch"), LOADER)
