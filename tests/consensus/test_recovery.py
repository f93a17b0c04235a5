import pytest
from msgspec.structs import replace

from swarmledger.consensus.acceptor import VoterState
from swarmledger.consensus.recovery import (
    DistrustCause,
    VoteWitness,
    check_committed_record,
    check_marker,
    check_witness,
    confirm_disk,
    renew_incarnation,
)
from swarmledger.errors import RequestError
from swarmledger.ledger.state import apply_entry
from tests.ledger.builders import Study, create_member

KEY, INCARNATION, NEW_INCARNATION = create_member(0).key, create_member(0).incarnation, b"n" * 16


def find_distrust_cause(study, voter, entry, voter_indices):
    committed = study.certify_entry(entry, voter_indices)
    return check_committed_record(voter, study.state, apply_entry(study.state, entry), KEY, committed)


@pytest.mark.parametrize("cause", DistrustCause)
def test_renewal_keeps_the_vote_and_only_an_unconfirmed_disk_keeps_its_state(cause):
    study = Study()
    voter = VoterState(INCARNATION, sequence=2, round=1, accepted_entry=study.create_entry())
    expected = replace(
        voter,
        incarnation=NEW_INCARNATION,
        has_lost_state=cause not in (DistrustCause.UNCONFIRMED, DistrustCause.COPIED, DistrustCause.INCOMPLETE_COPY),
        is_copy=cause in (DistrustCause.COPIED, DistrustCause.INCOMPLETE_COPY),
        lacks_last_vote=cause is DistrustCause.INCOMPLETE_COPY,
    )
    assert renew_incarnation(voter, study.state, KEY, cause, NEW_INCARNATION) == expected


@pytest.mark.parametrize(
    ("voter", "witness", "expected"),
    [
        (VoterState(INCARNATION, sequence=4), VoteWitness(INCARNATION, 4), None),
        (VoterState(INCARNATION, sequence=4), VoteWitness(INCARNATION, 5), DistrustCause.MISSING_VOTE),
        (VoterState(INCARNATION, sequence=4), VoteWitness(b"o" * 16, 5), None),
        (VoterState(NEW_INCARNATION, sequence=4), VoteWitness(INCARNATION, 5), DistrustCause.MISSING_VOTE),
        (VoterState(NEW_INCARNATION, has_lost_state=True), VoteWitness(INCARNATION, 5), None),
    ],
    ids=["current", "rolled_back", "earlier_incarnation", "outdated_copy", "already_distrusted"],
)
def test_witness_exposes_a_rollback(voter, witness, expected):
    assert check_witness(voter, Study().state, KEY, witness) is expected


def test_certificate_exposes_a_forgotten_vote():
    study, voter = Study(), VoterState(INCARNATION)
    entry = study.create_entry()
    assert find_distrust_cause(study, voter, entry, (0, 1)) is DistrustCause.MISSING_VOTE
    assert find_distrust_cause(study, voter, entry, (1, 2)) is None
    assert find_distrust_cause(study, replace(voter, round=1, accepted_entry=entry), entry, (0, 1)) is None
    assert find_distrust_cause(study, replace(voter, round=2), entry, (0, 1)) is None


def test_claim_of_another_directory_supersedes_this_one():
    study = Study()
    entry = study.create_entry(claims=[study.create_claim(0, NEW_INCARNATION)])
    assert find_distrust_cause(study, VoterState(INCARNATION), entry, (1, 2)) is DistrustCause.SUPERSEDED
    assert find_distrust_cause(study, VoterState(NEW_INCARNATION), entry, (1, 2)) is None


@pytest.mark.parametrize(
    ("marker", "expected"),
    [
        (VoteWitness(INCARNATION, 4), None),
        (VoteWitness(INCARNATION, 3), None),
        (VoteWitness(INCARNATION, 5), DistrustCause.ROLLED_BACK),
        (VoteWitness(NEW_INCARNATION, 4), DistrustCause.UNCONFIRMED),
        (VoteWitness(NEW_INCARNATION, 5), DistrustCause.ROLLED_BACK),
        (None, DistrustCause.UNCONFIRMED),
    ],
    ids=["current", "crash_before_the_marker", "rolled_back", "other_incarnation", "across_a_reboot", "rebooted"],
)
def test_only_a_matching_marker_keeps_a_disk_trusted(marker, expected):
    assert check_marker(VoterState(INCARNATION, sequence=4), marker) is expected


def test_disk_that_is_known_to_lack_votes_cannot_be_confirmed():
    with pytest.raises(RequestError, match="known to have lost votes"):
        confirm_disk(VoterState(NEW_INCARNATION, has_lost_state=True), Study().state, KEY)
