from unittest import mock

import pytest

from swarmledger.api.warnings import scores
from swarmledger.api.warnings.scores import check_score_drop
from tests.ledger.builders import Study


def commit_scores(study, metric, values, site_count=3):
    for value in values:
        updates = [study.create_update(index, base_model_metrics={metric: value}) for index in range(site_count)]
        study.commit_entry(study.create_entry(updates))
    return [alert.message for alert in check_score_drop(study.history)]


@pytest.mark.parametrize(
    ("metric", "values", "has_warning"),
    [
        ("accuracy", [0.5, 0.9, 0.1], True),
        ("val_auc", [0.5, 0.9, 0.55], True),
        ("loss", [2.3, 0.3, 2.0], True),
        ("accuracy", [0.5, 0.9, 0.1, 0.88], False),
        ("accuracy", [0.5, 0.9, 0.8], False),
        ("dice", [0.02, 0.03, 0.005], False),
        ("loss", [2.3, 0.001, 0.01], False),
        ("loss", [2.3, 0.9, 0.1], False),
        ("unknown", [0.5, 0.9, 0.1], False),
    ],
)
def test_only_a_collapse_in_a_known_direction_is_reported(metric, values, has_warning):
    assert bool(commit_scores(Study(), metric, values)) == has_warning


def test_warning_lasts_until_the_revert_that_it_advises():
    study = Study(retention={"keep_last": 2, "keep_best": {"metric": "custom", "mode": "min"}})
    (message,) = commit_scores(study, "custom", [5.0, 1.0, *[9.0] * 60])
    assert "'custom' went from 1 for the model of round 1 to 9" in message and message.endswith("--round 1`")
    study.commit_entry(study.create_revert(1))
    assert check_score_drop(study.history) == ()


def test_second_collapse_advises_a_revert_that_was_not_applied_yet():
    study = Study()
    commit_scores(study, "auc", [0.5, 0.9, 0.1])
    study.commit_entry(study.create_revert(1))
    (message,) = commit_scores(study, "auc", [0.9, 0.1])
    assert "for the model of round 1" in message and message.endswith("--round 4`")


def test_score_of_one_site_alone_is_no_collapse():
    study = Study()
    commit_scores(study, "auc", [0.5, 0.9])
    assert commit_scores(study, "auc", [0.1], site_count=1) == []


@pytest.mark.parametrize("keep_best", [None, {"metric": "auc", "mode": "max"}])
@pytest.mark.parametrize("length", [20, 90])
def test_warning_advises_no_other_round_than_the_best(length, keep_best):
    study = Study(retention={"keep_best": keep_best})
    (message,) = commit_scores(study, "auc", [0.5, 0.6, 0.95, *[0.9] * length, 0.1])
    assert study.history.scoreboard.find_best_round("auc", "max") == 2
    assert message.endswith("--round 2`" if keep_best or length == 20 else "names the best one")


def test_large_study_reads_few_models_and_reports_a_collapse(monkeypatch):
    monkeypatch.setattr(scores, "_MAX_NEWEST_SCORE_COUNT", 4 * 3)
    study = Study()
    assert not commit_scores(study, "auc", [0.5, 0.95, *[0.9] * 20])
    get_values = mock.Mock(wraps=study.history.scoreboard.get_metric_values)
    monkeypatch.setattr(study.history.scoreboard, "get_metric_values", get_values)
    (message,) = commit_scores(study, "auc", [0.1] * 6)
    assert message.endswith("names the best one") and get_values.call_count < 10


def test_work_per_commit_is_independent_of_the_number_of_metric_names(monkeypatch):
    study, decoded_rounds = Study(1), []
    for index in range(50):
        metrics = {f"round_{index}/dice_{label}": 0.5 for label in range(32)}
        study.commit_entry(study.create_entry([study.create_update(0, base_model_metrics=metrics)]))
    get_site_scores = study.history.scoreboard.get_site_scores

    def record_call(round_number, *arguments, **options):
        decoded_rounds.append(round_number)
        return get_site_scores(round_number, *arguments, **options)

    monkeypatch.setattr(study.history.scoreboard, "get_site_scores", record_call)
    assert check_score_drop(study.history) == ()
    assert decoded_rounds and len(decoded_rounds) == len(set(decoded_rounds))
