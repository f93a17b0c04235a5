"""The rules of evaluators."""

import msgspec
import pytest

from swarmledger.ledger import governance
from swarmledger.ledger.commands.model_records import PublishModel
from swarmledger.ledger.commands.records import ChangeApprovals, Evaluate, SetAddress
from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.governance import (
    AddEvaluator,
    AddMember,
    RemoveEvaluator,
    RemoveMember,
    SetLifecycle,
    apply_change,
    compute_proposal_id,
)
from swarmledger.ledger.state import Checkpoint, create_checkpoint, restore_state
from swarmledger.ledger.views import describe_entry, describe_evaluator_scores
from tests.ledger.builders import Study, hash_text


def approve_change(study, change, site_indices=(0, 1)):
    proposal = study.create_proposal(change)
    study.commit_operation(site_indices, ChangeApprovals((proposal,)))
    return proposal


def commit_score(study, site_index, round_number, value):
    evaluator = study.state.evaluators.get(study.keys[site_index])
    model_hash, name = study.history.model_hashes[round_number], evaluator.name if evaluator else ""
    study.commit_operation([site_index], Evaluate(round_number, model_hash, 100, {"auc": value}, True, name))


def commit_merge(study):
    study.commit_entry(entry := study.create_entry([study.create_update(0)]))
    return entry


@pytest.mark.parametrize("is_finished", [False, True])
def test_majority_admits_and_removes_without_an_entry(is_finished):
    study = Study()
    if is_finished:
        study.commit_change(SetLifecycle("finish"))
    members, record = list(study.state.members), study.records[5]
    approve_change(study, AddEvaluator(record), [0])
    assert not study.state.evaluators
    admission = approve_change(study, AddEvaluator(record), [2])
    assert (study.state.evaluators, list(study.state.members)) == ({record.key: record}, members)
    assert compute_proposal_id(study.state.study_id, admission) in study.history.applied_proposal_rounds
    checkpoint = msgspec.msgpack.decode(encode_value(create_checkpoint(study.state)), type=Checkpoint)
    assert restore_state(checkpoint, ()).evaluators == study.state.evaluators

    approve_change(study, RemoveEvaluator(record.name, record.key))
    study.commit_operation([0, 1, 2], ChangeApprovals((admission,)))
    assert not (study.state.evaluators or study.state.command_state.proposals) and study.history.has_left(record.key)
    with pytest.raises(LedgerError, match="not from a member"):
        commit_score(study, 5, 0, 0.5)


def test_entry_that_lowers_the_majority_admits_and_shows_the_evaluator():
    study = Study(4)
    approve_change(study, AddEvaluator(study.records[5]))
    assert not study.state.evaluators
    with pytest.raises(LedgerError, match="only commands apply"):
        study.commit_entry(study.create_entry(proposals=[study.create_proposal(AddEvaluator(study.records[6]))]))
    entry = study.create_entry(
        proposals=[study.create_proposal(RemoveMember(study.records[3].name, study.keys[3]))], approvers=[3]
    )
    committed = study.certify_entry(entry)
    study.commit_entry(entry)
    assert study.keys[5] in study.state.evaluators
    assert [item["type"] for item in describe_entry(study.history, committed)["changes"]] == ["add_evaluator", "remove"]


def test_evaluator_signs_only_its_own_scores():
    study = Study()
    approve_change(study, AddEvaluator(study.records[5]))
    model_hash = study.state.model_hash
    for site_index, operation, message in (
        (5, ChangeApprovals((study.create_proposal(SetLifecycle("pause")),)), "only scores"),
        (5, SetAddress(None), "only scores"),
        (5, PublishModel("own", hash_text("own"), 100), "only scores"),
        (5, Evaluate(0, model_hash, 1, {"auc": 0.5}), "evaluator_name"),
        (0, Evaluate(0, model_hash, 1, {"auc": 0.5}, True, "site-5"), "evaluator_name"),
    ):
        with pytest.raises(LedgerError, match=message):
            study.commit_operation([site_index], operation)


def test_names_and_keys_have_one_role_and_the_count_has_a_limit(monkeypatch):
    monkeypatch.setattr(governance, "MAX_EVALUATOR_COUNT", 1)
    study, rename = Study(), msgspec.structs.replace
    records = study.records
    for index in (5, 6):
        approve_change(study, AddEvaluator(records[index]))
    assert list(study.state.evaluators) == [study.keys[5]] and not study.state.command_state.proposals
    for change, message in (
        (AddEvaluator(records[6]), "the limit"),
        (AddEvaluator(records[0]), "belongs to the member"),
        (AddEvaluator(rename(records[6], name="site-0")), "a member is already named"),
        (AddMember(records[5]), "belongs to the evaluator"),
        (AddMember(rename(records[6], name="site-5")), "an evaluator is already named"),
    ):
        with pytest.raises(LedgerError, match=message):
            apply_change(study.state.configuration, change)


def test_scores_affect_neither_the_means_nor_the_retention():
    def run_study(has_evaluator):
        study = Study(1, retention={"keep_last": 1, "keep_best": {"metric": "auc", "mode": "max"}})
        if has_evaluator:
            approve_change(study, AddEvaluator(study.records[5]), [0])
        for round_number in range(1, 30):
            commit_merge(study)
            if round_number != 3:
                commit_score(study, 0, round_number, 0.92 if round_number == 2 else 0.9)
            if has_evaluator:
                commit_score(study, 5, round_number, 0.0 if round_number == 2 else 1.0)
        return study.history

    control, history = run_study(False), run_study(True)
    assert history.retained.model_hashes == control.retained.model_hashes and 2 in history.retained.model_hashes
    assert history.scoreboard.compute_scores(history) == control.scoreboard.compute_scores(control)
    assert describe_evaluator_scores(history.scoreboard, 2)[0]["metrics"] == {"auc": 0.0}


def test_new_key_of_a_name_supersedes_and_a_later_member_has_other_scores():
    study = Study()
    record = study.records[5]
    approve_change(study, AddEvaluator(record))
    for value in (0.1, 0.2, 0.3):
        commit_score(study, 5, 0, value)
    approve_change(study, RemoveEvaluator(record.name, record.key))
    approve_change(study, AddEvaluator(msgspec.structs.replace(study.records[6], name=record.name)))
    commit_score(study, 6, 0, 0.6)
    approve_change(study, RemoveEvaluator(record.name, study.keys[6]))
    study.commit_change(AddMember(record))
    commit_score(study, 5, 0, 0.9)
    commit_merge(study)
    scoreboard = study.history.scoreboard
    assert [item["metrics"] for item in describe_evaluator_scores(scoreboard, 0)] == [{"auc": 0.6}]
    assert scoreboard.compute_scores(study.history) == {0: {"auc": 0.9}}
    assert not study.history.has_left(record.key)
