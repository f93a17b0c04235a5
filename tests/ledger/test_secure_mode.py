"""No base model has both a plain and a masked sum."""

import pytest
from msgspec.structs import replace

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import Revert, SetSettings
from swarmledger.ledger.history import History
from swarmledger.ledger.secure_mode import check_mode_separation
from swarmledger.ledger.signing import Signer
from swarmledger.protocol.changes import select_changes, select_revert
from tests.ledger.builders import Study, hash_text
from tests.ledger.test_generations import create_pending

TURN_ON, TURN_OFF = (SetSettings({"secure_aggregation": value}) for value in (True, False))


def merge_round(study):
    study.commit_entry(study.create_entry([study.create_update(0)]))


def create_revert(round_number):
    return Revert(round_number, hash_text(f"model {round_number}"), hash_text(f"manifest {round_number}"))


def turn_off_in_format_4(study, approver_count=3):
    entry = study.create_entry((), [study.create_proposal(TURN_OFF)], range(approver_count))
    study.commit_entry(entry := replace(entry, format_version=4))
    return entry


@pytest.mark.parametrize("value", [False, None])
def test_voter_refuses_an_entry_that_turns_it_off(value):
    with pytest.raises(LedgerError, match="cannot be turned off"):
        Study(secure_aggregation=True).commit_change(SetSettings({"secure_aggregation": value}))


def test_study_that_turned_it_off_in_format_4_continues_without_reverts_across_that_change():
    study = Study(format_version=4)
    study.commit_entry(replace(study.create_entry([study.create_update(0)]), format_version=4))
    study.commit_entry(replace(study.create_entry((), [study.create_proposal(TURN_ON)], (0, 1)), format_version=4))
    with pytest.raises(LedgerError, match="lacks the approval of every member"):
        turn_off_in_format_4(study, 2)
    turn_off_in_format_4(study)
    merge_round(study)
    merge_round(study)
    check_mode_separation(study.history, create_revert(4), study.state.model_hash)
    with pytest.raises(LedgerError, match="precedes the change of secure_aggregation in round 3"):
        check_mode_separation(study.history, create_revert(0), study.state.model_hash)


def test_approved_switch_waits_for_a_new_model_after_a_revert():
    study = Study()
    merge_round(study)
    merge_round(study)
    study.commit_entry(study.create_revert(0))
    pending = create_pending(study, [study.create_proposal(TURN_ON)])
    selections = (select_changes(study.history, pending, {}, model_hash=hash_text(f"model {n}")) for n in (0, 1, 4))
    assert [len(item.proposals) for item in selections] == [0, 0, 1]


@pytest.mark.parametrize(("target_round", "is_selected"), [(0, False), (1, False), (2, True)])
def test_approved_revert_does_not_cross_the_switch(target_round, is_selected):
    study = Study()
    merge_round(study)
    merge_round(study)
    study.commit_change(TURN_ON)
    pending = create_pending(study, [study.create_proposal(create_revert(target_round))])
    assert (select_revert(study.history, pending) is not None) == is_selected


def test_peer_without_the_earlier_entries_accepts_no_revert_after_a_switch():
    study = Study()
    merge_round(study)
    study.commit_change(TURN_ON)
    history = History(study.genesis)
    history.start_at_state(study.state, {})
    with pytest.raises(LedgerError, match="still fetching the entries"):
        check_mode_separation(history, create_revert(0), study.state.model_hash)


def test_blinded_hashes_of_one_update_differ_between_studies():
    first, second = (Signer(hash_text("key"), hash_text(name)) for name in ("first", "second"))
    blinded_hash = first.blind_hash(1, digest := hash_text("update"))
    assert first.is_blinded_hash(blinded_hash, 1, digest) and not second.is_blinded_hash(blinded_hash, 1, digest)
