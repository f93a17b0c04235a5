import itertools
import random
import sys

import pytest
from msgspec.structs import replace

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import RemoveMember
from swarmledger.ledger.scores import average_metrics
from swarmledger.ledger.views import describe_best_round, describe_evaluations
from tests.ledger.builders import Study
from tests.ledger.test_retention import commit_round


def test_score_keeps_the_members_of_its_round_after_a_removal():
    study = Study(2)
    for aucs in ((0.75, None), (1.0, 0.5), (0.875, None)):
        commit_round(study, *aucs)
    scoreboard = study.history.scoreboard
    assert scoreboard.compute_scores(study.history) == {0: {"auc": 0.625}, 1: {"auc": 0.75}, 2: {"auc": 0.6875}}
    study.commit_change(RemoveMember("site-1", study.keys[1]))
    assert scoreboard.compute_scores(study.history) == {0: {"auc": 0.625}, 1: {"auc": 0.75}, 2: {"auc": 0.6875}}


def test_newest_evaluation_overrides_base_model_metrics_in_any_order():
    study = Study()
    newer, older = study.create_evaluation(0, 0, 2, auc=0.7), study.create_evaluation(0, 0, 1, auc=0.6, dice=1.0)
    update = study.create_update(0, base_model_metrics={"auc": 0.1, "loss": 2.0})
    study.commit_entry(replace(study.create_entry([update]), evaluations=(newer,)))
    commit_round(study, evaluations=(older,))
    metrics, counts = {"auc": 0.7, "dice": 1.0, "loss": 2.0}, {"auc": 100, "dice": 100, "loss": None}
    expected = [{"member": "site-0", "sample_count": None, "metrics": metrics, "sample_counts": counts}]
    assert describe_evaluations(study.history, study.history.scoreboard, 0) == expected
    assert study.history.is_recorded(older) and not study.history.is_recorded(replace(newer, sequence=3))


def test_each_metric_keeps_its_newest_value_and_count_in_any_order_and_repetition():
    study = Study()
    tables = [(400, {"auc": 0.5, "dice": 0.25}), (10, {"f1": 0.75}), (30, {"auc": 0.625}), (30, {"recall": 1.0})]
    evaluations = [
        study.signers[0].sign_record(
            replace(study.create_evaluation(0, 0, min(index, 2), **metrics), sample_count=count)
        )
        for index, (count, metrics) in enumerate(tables)
    ]
    expected = {"auc": (30, 0.625), "dice": (400, 0.25), "f1": (10, 0.75), "recall": (30, 1.0)}
    for order in itertools.permutations([*evaluations, evaluations[0]]):
        scoreboard = study.history.scoreboard.copy_with_evaluations(order)
        assert {name: scoreboard.get_values(0, name)[study.keys[0]] for name in expected} == expected


def test_only_a_stated_count_is_shown_and_the_training_count_is_the_default_weight():
    study = Study(2)
    updates = [
        study.create_update(index, sample_count=300, evaluation_sample_count=count, base_model_metrics={"auc": auc})
        for index, (count, auc) in enumerate([(100, 1.0), (None, 0.5)])
    ]
    study.commit_entry(study.create_entry(updates))
    scoreboard = study.history.scoreboard
    assert [item["sample_count"] for item in describe_evaluations(study.history, scoreboard, 0)] == [100, None]
    assert scoreboard.compute_scores(study.history) == {0: {"auc": 0.625}}


def test_best_score_names_its_estimates_and_takes_none_from_a_reverted_model():
    study = Study()
    for aucs in ((0.5, 0.5), (0.5, 0.5), (1.0, 1.0)):
        commit_round(study, *aucs)
    study.commit_entry(study.create_revert(1))
    commit_round(study)
    commit_round(study, 0.75)
    best = describe_best_round(study.history, study.history.scoreboard, "auc", "max")
    assert (best["round"], best["value"], best["estimated_members"]) == (5, 0.625, ["site-1"])
    assert best["members_without_score"] == ["site-1", "site-2"]


def test_site_that_reports_another_metric_stays_in_the_mean():
    study = Study(2)
    commit_round(study, 0.5, 0.25)
    commit_round(study, 1.0, evaluations=(study.create_evaluation(1, 1, dice=0.5),))
    scoreboard, expected = study.history.scoreboard, {"auc": 0.625, "dice": 0.5}
    assert scoreboard.compute_scores(study.history)[1] == expected
    assert scoreboard.compute_scores(study.history, 1, 1) == {1: expected}


def test_evaluation_of_other_metrics_leaves_the_weight_of_base_model_metrics():
    study = Study(2)
    updates = [
        study.create_update(index, sample_count=10, base_model_metrics={"auc": auc})
        for index, auc in enumerate((0.5, 1.0))
    ]
    study.commit_entry(replace(study.create_entry(updates), evaluations=(study.create_evaluation(0, 0, dice=0.25),)))
    scoreboard = study.history.scoreboard
    assert scoreboard.compute_scores(study.history) == {0: {"auc": 0.75, "dice": 0.25}}
    assert scoreboard.get_values(0, "auc") == {study.keys[0]: (10, 0.5), study.keys[1]: (10, 1.0)}


def test_snapshot_leaves_the_ledger_scores_unchanged():
    study = Study()
    snapshot = study.history.scoreboard.copy_with_evaluations([study.create_evaluation(0, 0, auc=0.5)])
    assert snapshot.find_best_round("auc", "max") == 0
    assert study.history.scoreboard.find_best_round("auc", "max") is None


def test_entry_with_a_forged_or_premature_evaluation_is_refused():
    study = Study()
    evaluation = study.create_evaluation(0, 0, auc=0.5)
    premature = study.signers[0].sign_record(replace(evaluation, round=1))
    for item, cause in ((replace(evaluation, metrics={"auc": 1.0}), "invalid signature"), (premature, "uncommitted")):
        with pytest.raises(LedgerError, match=cause):
            commit_round(study, evaluations=(item,))


def test_metric_is_weighted_over_the_sites_that_report_it():
    tables = [(1, {"auc": 1.0, "loss": 4.0}), (3, {"auc": 0.0})]
    assert average_metrics(tables) == {"auc": 0.25, "loss": 4.0}


def test_average_of_the_largest_values_is_finite():
    generator = random.Random(0)
    for _ in range(200):
        tables = [(generator.randint(1, 1000), {"loss": sys.float_info.max}) for _ in range(5)]
        assert average_metrics(tables)["loss"] == pytest.approx(sys.float_info.max)
