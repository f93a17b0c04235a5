"""The quorum that `max_rollback_count` gives to rebooted disks."""

import itertools
from types import SimpleNamespace

import pytest

from swarmledger.consensus.acceptor import VoterState, promise_ballot
from swarmledger.consensus.proposer import count_reboot_quorum
from swarmledger.consensus.recovery import DistrustCause
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.settings import parse_settings
from tests.consensus.test_ballots import Scenario, find_quorum_incarnations


def start_reboot_ballot(scenario, indices):
    return scenario.start_ballot(indices, find_quorum_incarnations(scenario.state, scenario.get_reports(indices)))


def test_quorum_is_the_smallest_majority_that_meets_every_other_in_an_intact_member():
    for member_count, limit in itertools.product(range(1, 42), (None, *range(25))):
        members, settings = (
            MemberSet([None] * member_count, 64),
            parse_settings({"name": "a", "max_rollback_count": limit}),
        )
        rollback_count = min(members.majority - 1, member_count if limit is None else limit)
        sizes = range(members.majority, member_count + 1)
        expected = next(size for size in sizes if size + members.majority - member_count > rollback_count)
        assert count_reboot_quorum(SimpleNamespace(members=members, settings=settings)) == expected


def test_reboot_quorum_finds_a_committed_entry_despite_a_rollback():
    scenario = Scenario(5, max_rollback_count=1)
    first, certificate = scenario.run_ballot(scenario.create_entry("first"), [0, 1, 2], [0, 1, 2])
    assert certificate is not None
    scenario.voters[1] = VoterState(b"snapshot")
    scenario.distrust_voters(range(5), DistrustCause.UNCONFIRMED)
    assert find_quorum_incarnations(scenario.state, scenario.get_reports([1, 3, 4])) is None
    proposer = start_reboot_ballot(scenario, [1, 2, 3, 4])
    assert scenario.evaluate_promises(proposer, [1, 3, 4]) is None
    assert scenario.evaluate_promises(proposer, [1, 2, 3, 4], [first.value.model_hash]) is None
    assert scenario.evaluate_promises(proposer, [1, 2, 3, 4]).constraint.value_hash == first.value_hash


@pytest.mark.parametrize("cause", [DistrustCause.COPIED, DistrustCause.EMPTY])
def test_replaced_disk_is_absent_in_both_phases(cause):
    scenario = Scenario(5, max_rollback_count=1)
    scenario.distrust_voters(range(4), DistrustCause.UNCONFIRMED)
    scenario.distrust_voters([4], cause)
    assert find_quorum_incarnations(scenario.state, scenario.get_reports([1, 2, 3, 4])) is None
    proposer = start_reboot_ballot(scenario, range(5))
    assert scenario.evaluate_promises(proposer, [1, 2, 3, 4]) is None
    assert scenario.evaluate_promises(proposer, range(5)) is not None
    proposer.propose_value(scenario.create_entry("first"))
    assert scenario.send_entry(proposer, [2, 3, 4]) is None
    assert scenario.send_entry(proposer, [1]) is not None


def test_promise_from_before_a_rollback_does_not_count_after_a_reboot_ballot():
    scenario = Scenario(5, max_rollback_count=1)
    lower = scenario.start_ballot([3], {scenario.keys[1]: b"new"})
    higher = scenario.start_ballot([0, 1])
    delayed_reports = scenario.get_reports([0, 1])
    scenario.voters[1] = VoterState(b"new")
    for index, proposer in ((1, lower), (2, lower), (4, lower), (2, higher)):
        scenario.evaluate_promises(lower, [1, 2, 3, 4])
        scenario.voters[index] = promise_ballot(
            scenario.voters[index], scenario.state, scenario.keys[index], proposer.prepare
        )
    lower.propose_value(scenario.create_entry("first"))
    assert scenario.send_entry(lower, [1, 3, 4]) is not None
    assert higher.evaluate_promises(delayed_reports | scenario.get_reports([2]), bool) is None
