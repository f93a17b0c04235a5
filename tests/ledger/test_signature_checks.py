"""A voter verifies every signature of a proposal and of a certificate, whatever the member count."""

import asyncio
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmledger.ledger.encoding import LedgerError
from swarmledger.peer.driver import Driver
from swarmledger.replica.actions import ValidateRecords, ValidateValue
from tests.ledger import builders


def perform_action(action, own_key):
    driver = Driver.__new__(Driver)
    runtime = mock.Mock(run_blocking=asyncio.to_thread, random=random.Random(0))
    vars(driver).update(_context=mock.Mock(runtime=runtime), _replica=mock.Mock(key=own_key), _validated=None)
    return asyncio.run(driver._perform_action(action))


def test_one_forged_signature_among_500_is_refused():
    with mock.patch.object(builders, "SITE_COUNT", 500):
        study = builders.Study(500)
    state, key = study.state, study.keys[0]
    updates = sorted(
        map(study.create_update, range(500)), key=lambda item: state.members.get_merge_position(item.signer)
    )
    forged_entry = study.create_entry([replace(updates[0], signature=bytes(64)), *updates[1:]])
    with pytest.raises(LedgerError, match=r"the update of .* has an invalid signature"):
        perform_action(ValidateValue(state, forged_entry), key)

    committed = study.certify_entry(study.create_entry(updates))
    assert perform_action(ValidateRecords(state, [committed], key), key)[0].round == 1
    certificate = replace(committed.certificate, votes=((0, bytes(64)), *committed.certificate.votes[1:]))
    with pytest.raises(LedgerError, match="the certificate has an invalid signature"):
        perform_action(ValidateRecords(state, [replace(committed, certificate=certificate)], key), key)
