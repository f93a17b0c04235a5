"""A proposal that format 3 left pending ends also if an entry has restored the genesis value of its key."""

import pytest

from swarmledger.ledger.governance import Proposal, SetSettings
from swarmledger.protocol.proposals import create_proposal
from tests.ledger.builders import Study
from tests.ledger.test_generations import commit_format_3_change, create_pending

UNKNOWN_KEYS = pytest.mark.xfail(strict=True, reason="the state has only the hashes of the changes of format 3")


@pytest.mark.parametrize("other_values", [{}, pytest.param({"training.rate": 2}, marks=UNKNOWN_KEYS)])
def test_upgrade_ends_a_mistake_whose_correction_restored_the_genesis_value(other_values):
    study, mistake = Study(), SetSettings({"retention.keep_last": 1})
    initial_count = study.state.settings.retention.keep_last
    commit_format_3_change(study, SetSettings({"retention.keep_last": 20}))
    commit_format_3_change(study, SetSettings({"retention.keep_last": initial_count, **other_values}))
    repetition = create_proposal(study.history, mistake)
    assert not create_pending(study, [Proposal(mistake, 0)]).proposals
    assert list(create_pending(study, [repetition]).approved.values()) == [repetition]
