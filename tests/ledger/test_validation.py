import math

import pytest
from msgspec.structs import replace

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import MAX_METRIC_COUNT, MAX_SAMPLE_COUNT, CommittedEntry, ExclusionReason
from swarmledger.ledger.governance import AddMember, RemoveMember
from swarmledger.ledger.validation import validate_committed_entry, validate_entry
from tests.ledger.builders import Study, create_member

OFFLINE = ExclusionReason.OFFLINE
NON_MEMBER_KEY = create_member(9).key
NEW_INCARNATION = b"n" * 16


def assert_refused(study, entry, message):
    with pytest.raises(LedgerError, match=message):
        validate_entry(study.state, entry)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"format_version": 7}, "format version 7"),
        ({"format_version": 1}, "format version 1, after version 6"),
        ({"round": 2}, "not the successor"),
        ({"parent_hash": bytes(32)}, "not the successor"),
        ({"leader": NON_MEMBER_KEY}, "leader that is not a member"),
        ({"next_leader": NON_MEMBER_KEY}, "leader that is not a member"),
        ({"owner_weights": bytes(4)}, "one owner weight"),
        ({"excluded": ()}, "each member once"),
        ({"excluded": ((1, OFFLINE), (2, OFFLINE))}, "each member once"),
        ({"excluded": ((-1, OFFLINE),)}, "each member once"),
        ({"model_hash": bytes(31)}, "malformed model hash"),
        ({"manifest_hash": b""}, "malformed model hash"),
    ],
)
def test_invalid_entry_field_is_refused(fields, message):
    study = Study()
    entry = study.create_entry([study.create_update(0), study.create_update(1)])
    assert validate_entry(study.state, entry).model_hash == entry.model_hash
    assert_refused(study, replace(entry, **fields), message)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"round": 0}, "not trained for round 1"),
        ({"round": 2}, "not trained for round 1"),
        ({"base_model_hash": bytes(32)}, "not trained for round 1"),
        ({"sample_count": 0}, "sample_count"),
        ({"sample_count": MAX_SAMPLE_COUNT + 1}, "sample_count"),
        ({"step_count": -1}, "step_count"),
        ({"metrics": {"loss": math.nan}}, "must be finite"),
        ({"base_model_metrics": {"loss": math.inf}}, "must be finite"),
        ({"metrics": {"é" * 65: 1.0}}, "more than 128 bytes"),
        ({"metrics": {str(index): 1.0 for index in range(MAX_METRIC_COUNT + 1)}}, "the limit is"),
    ],
)
def test_signed_but_invalid_update_is_refused(fields, message):
    study = Study()
    assert_refused(study, study.create_entry([study.create_update(0, **fields)]), message)


def test_update_of_a_non_member_or_with_a_wrong_signature_is_refused():
    study, other_study = Study(), Study(name="other-study")
    update = study.create_update(0)
    assert_refused(study, study.create_entry([study.create_update(3)]), "not from a member")
    assert_refused(study, study.create_entry([other_study.create_update(0)]), "invalid signature")
    for fields in ({"sample_count": 101}, {"signer": study.keys[1]}, {"signature": b""}):
        assert_refused(study, study.create_entry([replace(update, **fields)]), "invalid signature")


def test_updates_are_distinct_and_in_group_order():
    study = Study(4, max_group_size=2)
    updates = [study.create_update(index) for index in (0, 2, 1, 3)]
    assert_refused(study, study.create_entry(updates[::-1]), "group order")
    assert_refused(study, study.create_entry([updates[0], updates[2], updates[1]]), "group order")
    assert_refused(study, study.create_entry([updates[0], updates[0]]), "each member once")
    study.commit_entry(study.create_entry(updates))


def test_model_changes_only_by_a_permitted_merge():
    study, paused_study = Study(min_updates=2), Study(start_paused=True)
    assert_refused(study, replace(study.create_entry(), model_hash=bytes(32)), "without updates")
    assert_refused(study, study.create_entry([study.create_update(0)]), "min_updates")
    assert_refused(paused_study, paused_study.create_entry([paused_study.create_update(0)]), "paused")


def test_no_entry_follows_max_rounds():
    study = Study(format_version=5, max_rounds=1)
    study.commit_entry(study.create_entry())
    assert_refused(study, study.create_entry(), "finished with round 1")


@pytest.mark.parametrize(
    ("voter_indices", "message"),
    [((), "needs 3"), ((0, 1), "needs 3"), ((0, 1, 1), "distinct"), ((2, 1, 0), "ascending"), ((-1, 0, 3), "in range")],
)
def test_certificate_needs_a_majority_of_distinct_members(voter_indices, message):
    study = Study(4)
    with pytest.raises(LedgerError, match=message):
        validate_committed_entry(study.state, study.certify_entry(study.create_entry(), voter_indices))


def test_votes_are_valid_for_one_entry_and_one_ballot():
    study = Study()
    entry = study.create_entry()
    certificate = study.certify_entry(entry).certificate
    for committed in (
        CommittedEntry(replace(entry, proposed_at_milliseconds=1), certificate),
        CommittedEntry(entry, replace(certificate, ballot=replace(certificate.ballot, number=2))),
        CommittedEntry(entry, replace(certificate, votes=(certificate.votes[0], (2, certificate.votes[1][1])))),
    ):
        with pytest.raises(LedgerError, match="invalid signature"):
            validate_committed_entry(study.state, committed)


def test_certificate_is_counted_over_the_members_before_the_change():
    study = Study(4)
    removal = study.create_proposal(RemoveMember("site-3", study.keys[3]))
    with pytest.raises(LedgerError, match="needs 3"):
        validate_committed_entry(study.state, study.certify_entry(study.create_entry((), [removal], [3]), (0, 1)))
    entry = study.create_entry((), [study.create_proposal(AddMember(study.records[4]))], range(3))
    certificate = study.certify_entry(entry, (0, 1)).certificate
    previous_state = study.state
    study.commit_entry(entry)
    votes = certificate.votes + study.certify_entry(entry, (4,)).certificate.votes
    with pytest.raises(LedgerError, match="in range"):
        validate_committed_entry(previous_state, CommittedEntry(entry, replace(certificate, votes=votes)))


def test_incarnation_claim_needs_its_signature_and_applies_once():
    study = Study()
    claim = study.create_claim(1, NEW_INCARNATION)
    assert_refused(study, study.create_entry(claims=[replace(claim, incarnation=b"x" * 16)]), "invalid signature")
    for invalid_claim in (study.create_claim(1, b"short"), study.signers[3].sign_record(claim)):
        assert_refused(study, replace(study.create_entry(), incarnation_claims=(invalid_claim,)), "does not replace")
    study.commit_entry(study.create_entry(claims=[claim]))
    assert study.state.is_trusted(study.keys[1], NEW_INCARNATION)
    assert not study.state.is_trusted(study.keys[1], study.records[1].incarnation)
    assert_refused(study, replace(study.create_entry(), incarnation_claims=(claim,)), "does not replace")
