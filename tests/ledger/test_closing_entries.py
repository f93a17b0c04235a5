"""The entries that follow the finish, and the upgrade of a study that has finished in format 5."""

import msgspec
import pytest
from msgspec.structs import replace

from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import (
    AddMember,
    DropModels,
    RemoveMember,
    ReplaceMember,
    Revert,
    SetFormatVersion,
    SetLifecycle,
    SetSettings,
)
from swarmledger.ledger.history import History, Snapshot
from swarmledger.ledger.keep_best import SCORE_TIMEOUT_MERGES
from swarmledger.ledger.state import create_checkpoint, restore_state
from swarmledger.protocol.proposals import PendingProposals
from tests.ledger.builders import Study, hash_text
from tests.ledger.test_keep_best import commit_rounds
from tests.ledger.test_lineage import merge_updates
from tests.ledger.test_retention import KEEP_BEST

UPGRADE = SetFormatVersion(6)


def create_finished_study(format_version=6, ends_by_max_rounds=False, **settings):
    """It has finished with round 4."""
    study = Study(4, format_version, **settings, **({"max_rounds": 4} if ends_by_max_rounds else {}))
    for _ in range(3 + ends_by_max_rounds):
        study.commit_entry(merge_updates(study, [0, 1]))
    if not ends_by_max_rounds:
        study.commit_change(SetLifecycle("finish"))
    return study


def list_approver_counts(study):
    pending = PendingProposals(study.history)
    return {pending.proposals[key].change: len(keys) for key, keys in pending.approvers.items()}


@pytest.mark.parametrize("ends_by_max_rounds", [False, True])
def test_closing_entries_change_the_members_and_the_retention_and_keep_the_final_round(ends_by_max_rounds):
    study = create_finished_study(ends_by_max_rounds=ends_by_max_rounds)
    final_state, record_counts = study.state, [0]
    for change in (
        RemoveMember("site-3", study.keys[3]),
        ReplaceMember("site-2", study.keys[2], study.records[4]),
        AddMember(study.records[5], study.keys[3]),
        AddMember(study.records[2]),
        SetSettings({"retention.keep_last": 1}),
    ):
        study.commit_change(change)
        record_counts.append(study.state.final_record_count)
    study.commit_entry(study.create_entry())
    state = study.state
    assert set(state.members.keys) == {study.keys[index] for index in (0, 1, 2, 4, 5)}
    assert set(study.history.retained.model_hashes.values()) == {final_state.model_hash}
    assert (state.is_finished, state.round, state.final_round, state.last_round) == (
        True,
        10,
        4,
        final_state.last_round,
    )
    assert record_counts == [0, 2, 4, 6, 8, 10]
    assert restore_state(create_checkpoint(state), ()).final_record_count == 11


@pytest.mark.parametrize("ends_by_max_rounds", [False, True])
@pytest.mark.parametrize(
    "change",
    [
        SetSettings({"max_rounds": 100}),
        SetSettings({"retention.keep_last": 1, "min_updates": 2}),
        SetLifecycle("pause"),
        Revert(1, hash_text("model 1"), hash_text("manifest 1")),
        AddMember(Study().records[4]),
    ],
)
def test_closing_entry_neither_resumes_the_study_nor_admits_a_new_site(change, ends_by_max_rounds):
    study = create_finished_study(ends_by_max_rounds=ends_by_max_rounds)
    with pytest.raises(LedgerError, match="finished with round 4"):
        study.commit_entry(replace(study.create_entry(), proposals=(study.create_proposal(change),)))


def test_closing_entry_has_no_update_and_no_other_model():
    study = create_finished_study()
    with pytest.raises(LedgerError, match="finished with round 4"):
        study.commit_entry(merge_updates(study, [0]))
    with pytest.raises(LedgerError, match="changes the model without updates"):
        study.commit_entry(replace(study.create_entry(), model_hash=hash_text("model 1")))


def test_finished_secure_study_may_shrink_below_the_size_of_a_masked_sum():
    study = Study(3, secure_aggregation=True, min_updates=3)
    study.commit_change(SetLifecycle("finish"))
    study.commit_change(RemoveMember("site-2", study.keys[2]), claims=[study.create_claim(0, b"n" * 16)])
    assert len(study.state.members) == 2


@pytest.mark.parametrize("format_version", [5, 6])
def test_closing_entry_that_keeps_the_policy_prunes_no_model(format_version):
    """A further entry of a running study would decide the model whose wait the last merge has ended."""
    study = Study(2, format_version, retention={"keep_best": KEEP_BEST}, max_rounds=SCORE_TIMEOUT_MERGES + 5)
    commit_rounds(study, SCORE_TIMEOUT_MERGES + 5, 0.5, 0.5)
    assert study.state.is_finished
    model_hashes = dict(study.history.retained.model_hashes)
    study.commit_change(UPGRADE if format_version == 5 else RemoveMember("site-1", study.keys[1]))
    assert study.history.retained.model_hashes.items() >= model_hashes.items()


@pytest.mark.parametrize("ends_by_max_rounds", [False, True])
def test_only_an_upgrade_with_a_majority_follows_the_finish_of_format_5(ends_by_max_rounds):
    study = create_finished_study(5, ends_by_max_rounds)
    removal, upgrade = map(study.create_proposal, (RemoveMember("site-3", study.keys[3]), UPGRADE))
    for proposals in ((), (removal,), (upgrade, removal)):
        with pytest.raises(LedgerError, match="finished with round 4"):
            study.commit_entry(replace(study.create_entry(), proposals=proposals))
    study.commit_operation([0, 1, 2], ChangeApprovals((upgrade,)))
    assert study.state.command_state.proposals == (), "release 0.5.0 computes this state"
    study.commit_operation([2], ChangeApprovals(withdrawn=(UPGRADE,)))
    study.commit_operation([1], ChangeApprovals((study.create_proposal(SetFormatVersion(6, True)),)))
    assert list_approver_counts(study) == {UPGRADE: 1, SetFormatVersion(6, True): 1}
    with pytest.raises(LedgerError, match="lacks the approval of a majority"):
        study.commit_entry(study.create_entry(proposals=[upgrade], approvers=[3]))
    study.commit_entry(study.create_entry(proposals=[upgrade], approvers=[1, 3]))
    assert (study.state.format_version, study.state.final_round, list_approver_counts(study)) == (6, 4, {})
    study.commit_change(removal.change)


def test_upgrade_ends_the_proposals_that_the_finish_had_made_void():
    study = Study(3, 5, max_rounds=1)
    study.commit_operation([0, 1], ChangeApprovals((study.create_proposal(SetSettings({"retention.keep_last": 1})),)))
    study.commit_entry(merge_updates(study, [0]))
    study.commit_change(UPGRADE)
    assert list_approver_counts(study) == {}


@pytest.mark.parametrize("retention", [{}, {"keep_last": 9}, {"keep_best": KEEP_BEST}, {"keep_every": 1}])
def test_drop_ends_the_retention_of_exactly_its_models_except_the_newest(retention):
    study = Study(2, retention=retention)
    commit_rounds(study, 2, 0.5, 0.5)
    study.commit_entry(study.create_entry())
    commit_rounds(study, 2, 0.5, 0.5)
    change = DropModels((0, 2, 5))
    dropped = study.commit_entry(study.create_entry(proposals=[study.create_proposal(change)], approvers=[0, 1]))
    assert [number for number, _ in dropped] == [0, 2, 3] and list_approver_counts(study) == {}
    history, study.history = study.history, History(study.genesis, study.history.rows)
    study.history.restore_snapshot(msgspec.msgpack.decode(history.encode_snapshot(), type=Snapshot), history.last_entry)
    commit_rounds(study, 1, 0.5, 0.5)
    assert list(study.history.retained.model_hashes) == [1, 4, 5, 6, 7]


@pytest.mark.parametrize(
    ("format_version", "rounds", "message"),
    [
        (5, (0,), "study upgrade"),
        (6, (), "distinct, ascending"),
        (6, (-1,), "distinct, ascending"),
        (6, (1, 0), "distinct, ascending"),
        (6, (2,), "uncommitted round"),
    ],
)
def test_invalid_drop_is_refused(format_version, rounds, message):
    study = Study(3, format_version)
    study.commit_entry(merge_updates(study, [0]))
    with pytest.raises(LedgerError, match=message):
        study.commit_change(DropModels(rounds))
