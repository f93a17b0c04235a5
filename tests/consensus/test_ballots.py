"""Scripted ballots of one round. Messages are direct calls, so a scenario chooses exactly which ones arrive."""

import pytest
from msgspec.structs import replace

from swarmledger.consensus.acceptor import Prepare, VoterState, accept_value, promise_ballot
from swarmledger.consensus.proposer import Acceptance, Proposer, VoterReport, create_ballot
from swarmledger.consensus.quorum import QuorumCounter
from swarmledger.consensus.recovery import (
    DistrustCause,
    confirm_disk,
    is_known_lost,
    is_unrecorded_copy,
    renew_incarnation,
)
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import Ballot, CommittedEntry, sign_vote
from swarmledger.ledger.validation import validate_committed_entry
from tests.ledger.builders import Study, hash_text


def find_quorum_incarnations(state, reports):
    return QuorumCounter(state, reports).find_quorum_incarnations()


class Scenario:
    def __init__(self, member_count, **settings):
        self.study = Study(member_count, **settings)
        self.state, self.keys = self.study.state, self.study.keys
        self.voters = [VoterState(member.incarnation) for member in self.state.members]
        self.lost_model_indices = set()
        self._ballots = []

    def create_entry(self, label):
        return replace(self.study.create_entry([self.study.create_update(0)]), model_hash=hash_text(label))

    def get_reports(self, indices):
        return {self.keys[index]: self._create_report(index) for index in indices}

    def start_ballot(self, indices, named_incarnations=None):
        """Send the next ballot's prepare to the voters `indices`. The first one is the proposer."""
        self._ballots.append(create_ballot(self.keys[indices[0]], self.voters[indices[0]].incarnation, self._ballots))
        proposer = Proposer(self.state, Prepare((1, 0), self._ballots[-1], named_incarnations or {}))
        for index in indices:
            voter = self.voters[index]
            self.voters[index] = promise_ballot(voter, self.state, self.keys[index], proposer.prepare) or voter
        return proposer

    def evaluate_promises(self, proposer, indices, lost_model_hashes=()):
        return proposer.evaluate_promises(self.get_reports(indices), lambda value: value not in lost_model_hashes)

    def send_entry(self, proposer, indices):
        """Return the certificate, if the votes of `indices` complete it."""
        for index in indices:
            voter, key = self.voters[index], self.keys[index]
            self.voters[index] = accept_value(voter, self.state, key, proposer.prepare, proposer.value) or voter
        return proposer.collect_votes(self.get_reports(indices))

    def run_ballot(self, entry, promise_indices, accept_indices, lost_model_hashes=()):
        proposer = self.start_ballot(promise_indices)
        self.evaluate_promises(proposer, promise_indices, lost_model_hashes)
        proposer.propose_value(entry)
        return proposer, self.send_entry(proposer, accept_indices)

    def distrust_voters(self, indices, cause):
        for index in indices:
            voter = VoterState(b"") if cause is DistrustCause.EMPTY else self.voters[index]
            incarnation = hash_text(repr(self.voters[index]))[:16]
            self.voters[index] = renew_incarnation(voter, self.state, self.keys[index], cause, incarnation)

    def _create_report(self, index):
        voter, acceptance = self.voters[index], None
        if entry := voter.accepted_entry:
            signature = sign_vote(self.study.signers[index], voter.accepted_ballot, hash_value(entry))
            acceptance = Acceptance(voter.accepted_ballot, hash_value(entry), entry.model_hash, signature)
        has_lost_state = is_known_lost(voter, self.state, self.keys[index])
        fields = voter.sequence, voter.promised, acceptance, voter.has_promised_all_member_ballot
        return VoterReport(
            (1, 0),
            voter.incarnation,
            has_lost_state,
            *fields,
            index in self.lost_model_indices,
            voter.confirmed_incarnation,
            voter.unnamed_members,
            is_unrecorded_copy(voter, self.state, self.keys[index]),
        )


def test_majority_of_votes_gives_a_valid_certificate():
    scenario = Scenario(5)
    entry = scenario.create_entry("first")
    proposer, certificate = scenario.run_ballot(entry, [0, 1, 2], [0, 1])
    assert certificate is None
    assert scenario.send_entry(proposer, [0, 1]) is None
    certificate = scenario.send_entry(proposer, [4])
    assert validate_committed_entry(scenario.state, CommittedEntry(entry, certificate)).round == 1


def test_ballot_proposes_once_and_only_after_phase_one():
    scenario = Scenario(4)
    entry, proposer = scenario.create_entry("first"), scenario.start_ballot([0, 1])
    assert scenario.evaluate_promises(proposer, range(4)) is None
    with pytest.raises(RuntimeError, match="phase 1"):
        proposer.propose_value(entry)
    proposer, _ = scenario.run_ballot(entry, [0, 1, 2], [])
    with pytest.raises(RuntimeError, match="has proposed"):
        proposer.propose_value(entry)


def test_superseded_leader_cannot_commit():
    scenario = Scenario(3)
    old_proposer, _ = scenario.run_ballot(scenario.create_entry("first"), [0, 1, 2], [0])
    scenario.start_ballot([1, 2])
    assert scenario.send_entry(old_proposer, [0, 1, 2]) is None


def test_successor_must_propose_the_entry_of_the_highest_ballot():
    scenario = Scenario(3)
    first, second = scenario.create_entry("first"), scenario.create_entry("second")
    scenario.run_ballot(first, [0, 1], [0])
    scenario.run_ballot(second, [1, 2], [2])
    with pytest.raises(RuntimeError, match="highest accepted value"):
        scenario.run_ballot(first, [2, 0], [])
    assert scenario.run_ballot(second, [0, 2], [0, 1])[1] is not None


def test_vote_with_a_wrong_signature_is_not_counted():
    scenario = Scenario(3)
    proposer, _ = scenario.run_ballot(scenario.create_entry("first"), [0, 1], [0])
    report = scenario.get_reports([0])[scenario.keys[0]]
    assert proposer.collect_votes({scenario.keys[1]: report, scenario.keys[9]: report}) is None


@pytest.mark.parametrize("member_count", [3, 4, 5])
def test_unobtainable_model_is_dropped_only_if_no_majority_can_have_accepted_it(member_count):
    for accept_count in range(1, member_count + 1):
        scenario, indices = Scenario(member_count), list(range(member_count))
        entry = scenario.create_entry("first")
        _, certificate = scenario.run_ballot(entry, indices, indices[:accept_count])
        result = scenario.evaluate_promises(scenario.start_ballot(indices), indices, [entry.model_hash])
        assert result == (None if certificate else (None,))


def test_acceptor_ignores_repeats_other_rounds_and_non_members():
    study = Study()
    voter, key = VoterState(study.records[0].incarnation), study.keys[0]
    prepare = Prepare((1, 0), Ballot(1, key, voter.incarnation), {})
    promised = promise_ballot(voter, study.state, key, prepare)
    assert (promised.promised, promised.sequence) == (prepare.ballot, 1)
    assert promise_ballot(promised, study.state, key, prepare) is None
    assert promise_ballot(voter, study.state, key, replace(prepare, position=(2, 0))) is None
    assert promise_ballot(replace(voter, round=2), study.state, key, prepare) is None
    assert promise_ballot(VoterState(study.records[9].incarnation), study.state, study.keys[9], prepare) is None
    accepted = accept_value(promised, study.state, key, prepare, study.create_entry())
    study.commit_entry(accepted.accepted_entry)
    next_voter = promise_ballot(accepted, study.state, key, replace(prepare, position=(2, 0)))
    assert (next_voter.round, next_voter.sequence, next_voter.accepted_entry) == (2, 3, None)


def test_wiped_voter_cannot_complete_a_majority_that_misses_the_commit():
    scenario = Scenario(3)
    entry = scenario.create_entry("first")
    assert scenario.run_ballot(entry, [0, 1], [0, 1])[1] is not None
    scenario.distrust_voters([1], DistrustCause.EMPTY)
    assert find_quorum_incarnations(scenario.state, scenario.get_reports([1, 2])) is None
    assert scenario.evaluate_promises(scenario.start_ballot([2, 1]), [1, 2]) is None
    assert scenario.voters[1].promised is None


def test_all_member_ballot_recovers_the_commit_after_two_reboots():
    scenario, indices = Scenario(3), [0, 1, 2]
    entry = scenario.create_entry("first")
    scenario.run_ballot(entry, [0, 1], [0, 1])
    scenario.distrust_voters([0, 1], DistrustCause.UNCONFIRMED)
    proposer = scenario.start_ballot(indices, find_quorum_incarnations(scenario.state, scenario.get_reports(indices)))
    assert scenario.evaluate_promises(proposer, [0, 2]) is None
    assert scenario.evaluate_promises(proposer, indices).constraint.value_hash == hash_value(entry)
    proposer.propose_value(entry)
    scenario.distrust_voters([1], DistrustCause.UNCONFIRMED)
    assert scenario.send_entry(proposer, [0, 1]) is None
    assert scenario.send_entry(proposer, [2]) is not None


def run_all_member_phase_one(scenario, lost_model_hash):
    """The ballot starts without `QuorumCounter`, whose reports may be outdated."""
    indices = list(range(len(scenario.voters)))
    named_incarnations = {scenario.keys[index]: scenario.voters[index].incarnation for index in indices}
    return scenario.evaluate_promises(scenario.start_ballot(indices, named_incarnations), indices, [lost_model_hash])


@pytest.mark.parametrize("cause", [DistrustCause.EMPTY, DistrustCause.COPIED])
@pytest.mark.parametrize("member_count", [1, 2, 3, 4, 5])
def test_one_replaced_disk_needs_half_of_the_members_trusted(member_count, cause):
    for untrusted_count in range(1, member_count + 1):
        scenario, is_allowed = Scenario(member_count), 2 * untrusted_count <= member_count
        scenario.distrust_voters([0], cause)
        scenario.distrust_voters(range(untrusted_count), DistrustCause.UNCONFIRMED)
        assert QuorumCounter(scenario.state, scenario.get_reports(range(member_count))).has_quorum == is_allowed
        assert run_all_member_phase_one(scenario, b"") == ((None,) if is_allowed else None)


def test_trusted_half_recovers_the_commit_after_a_wipe_and_a_copy():
    scenario = Scenario(4)
    entry = scenario.create_entry("first")
    assert scenario.run_ballot(entry, [0, 1, 2], [0, 1, 2])[1] is not None
    scenario.distrust_voters([0], DistrustCause.EMPTY)
    scenario.distrust_voters([1], DistrustCause.COPIED)
    assert run_all_member_phase_one(scenario, b"").constraint.value_hash == hash_value(entry)


@pytest.mark.parametrize("rebooted_indices", [[1], [0, 1, 2]])
def test_vote_for_a_lost_model_is_skipped_only_with_half_of_the_other_disks_trusted(rebooted_indices):
    scenario = Scenario(3)
    entry = scenario.create_entry("first")
    scenario.run_ballot(entry, [0, 1, 2], [0])
    scenario.distrust_voters(rebooted_indices, DistrustCause.UNCONFIRMED)
    scenario.lost_model_indices = {0}
    assert run_all_member_phase_one(scenario, entry.model_hash) is None
    for index in (1, 2):
        scenario.voters[index] = confirm_disk(scenario.voters[index], scenario.state, scenario.keys[index])
    assert run_all_member_phase_one(scenario, entry.model_hash) == (None,)


@pytest.mark.parametrize(
    ("cause", "lost_model_indices"),
    [(DistrustCause.UNCONFIRMED, set()), (DistrustCause.EMPTY, {0})],
    ids=["old backup and unverified model", "wipe and lost model"],
)
def test_all_member_ballot_does_not_skip_the_last_vote_of_a_commit(cause, lost_model_indices):
    scenario = Scenario(3)
    entry, backup = scenario.create_entry("first"), scenario.voters[1]
    assert scenario.run_ballot(entry, [0, 1], [0, 1])[1] is not None
    scenario.voters[1], scenario.lost_model_indices = backup, lost_model_indices
    scenario.distrust_voters([1], cause)
    scenario.distrust_voters([2], DistrustCause.UNCONFIRMED)
    assert run_all_member_phase_one(scenario, entry.model_hash) is None


def test_no_ballot_starts_after_a_majority_lost_its_state():
    scenario = Scenario(3)
    scenario.distrust_voters([0, 1], DistrustCause.EMPTY)
    scenario.distrust_voters([0, 1], DistrustCause.UNCONFIRMED)
    assert find_quorum_incarnations(scenario.state, scenario.get_reports(range(3))) is None


def test_original_of_a_copy_cannot_complete_an_ordinary_ballot_after_an_all_member_ballot():
    scenario, indices = Scenario(3), [0, 1, 2]
    original = scenario.voters[0]
    scenario.distrust_voters([0, 1], DistrustCause.UNCONFIRMED)
    scenario.start_ballot(indices, find_quorum_incarnations(scenario.state, scenario.get_reports(indices)))
    scenario.voters[0] = original
    assert find_quorum_incarnations(scenario.state, scenario.get_reports([0, 2])) is None
    assert scenario.evaluate_promises(scenario.start_ballot([0, 2]), [0, 2]) is None


def test_original_that_promises_a_later_all_member_ballot_still_lacks_the_votes_of_its_copy():
    scenario, indices = Scenario(3), [0, 1, 2]
    original = scenario.voters[0]
    scenario.distrust_voters([0, 1], DistrustCause.UNCONFIRMED)
    scenario.start_ballot(indices, find_quorum_incarnations(scenario.state, scenario.get_reports(indices)))
    scenario.voters[0] = original
    scenario.start_ballot(indices, find_quorum_incarnations(scenario.state, scenario.get_reports(indices)))
    for _ in range(2):
        assert scenario.evaluate_promises(scenario.start_ballot([0, 2]), [0, 2]) is None
    scenario.voters[1] = confirm_disk(scenario.voters[1], scenario.state, scenario.keys[1])
    assert scenario.evaluate_promises(scenario.start_ballot([0, 1]), [0, 1]) is None
    assert scenario.evaluate_promises(scenario.start_ballot([1, 2]), [1, 2]) is not None


def test_confirmed_disks_form_an_ordinary_quorum_that_recovers_the_commit():
    scenario = Scenario(3)
    entry = scenario.create_entry("first")
    scenario.run_ballot(entry, [0, 1], [0, 1])
    scenario.distrust_voters([1, 2], DistrustCause.UNCONFIRMED)
    for index in (1, 2):
        assert find_quorum_incarnations(scenario.state, scenario.get_reports([1, 2])) is None
        scenario.voters[index] = confirm_disk(scenario.voters[index], scenario.state, scenario.keys[index])
    assert find_quorum_incarnations(scenario.state, scenario.get_reports([1, 2])) == {}
    assert scenario.evaluate_promises(scenario.start_ballot([2, 1]), [1, 2]).constraint.value_hash == hash_value(entry)
    scenario.distrust_voters([1], DistrustCause.UNCONFIRMED)
    assert find_quorum_incarnations(scenario.state, scenario.get_reports([1, 2])) is None


def test_promises_of_an_earlier_instance_do_not_count_for_the_same_ballot():
    scenario = Scenario(3)
    proposer = scenario.start_ballot([0, 1, 2])
    next_proposer = Proposer(scenario.state, replace(proposer.prepare, position=(1, 1)))
    assert scenario.evaluate_promises(next_proposer, [0, 1, 2]) is None
    assert scenario.evaluate_promises(proposer, [0, 1, 2]) == (None,)
