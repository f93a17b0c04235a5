"""`report` on the folds of a real consortium, from the sites' samples to the files."""

import csv
import re
import shutil
import statistics
from pathlib import Path

import numpy as np
import pytest
from sklearn.metrics import roc_auc_score

from swarmledger import Client
from swarmledger.cli.score_confirmation import OUTDATED_SCORES_NOTE
from tests.support.cluster import run_command, wait_until
from tests.support.consortium import Consortium

UNUSUAL_NAME = '=1+1;@Zürich<img src=x onerror="alert(1)">'
LABELS = np.arange(600) % 4 == 0
SCORES = np.random.default_rng(0).normal(1.5 * LABELS)


@pytest.fixture(scope="module")
def site_path(tmp_path_factory):
    """Return a stopped site with a sweep of two folds by two seeds. Only the folds of seed 0 have run.

    In a second sweep, the fold `undone-1` has reverted round 1.
    """
    consortium = Consortium(tmp_path_factory.mktemp("report") / "consortium", 3)
    try:
        consortium.start()
        options = "--sweep", "training.fold=0,1", "--sweep", "training.seed=0,1"
        proposal_id = consortium.propose_study("cv", *options, max_rounds=2, close_early=True, min_updates=3)
        consortium.approve_proposal(proposal_id, consortium.peers[1:])
        studies = [consortium.get_study(f"cv-{fold}-0") for fold in (0, 1)]
        for study in studies:
            study.start_trainers()
        for fold, study in enumerate(studies):
            for peer in study:
                peer.wait_for_state("finished")
            if fold == 0:
                run_command(
                    "model", "publish", study[0].path, consortium.model_path, "--name", UNUSUAL_NAME, "--all-tensors"
                )
            for index, peer in enumerate(study):
                client = Client(peer.path)
                client.submit_evaluation(2, {UNUSUAL_NAME: 0.6 + index / 10 + fold / 10}, 100 * (index + 1))
                client.submit_score_histogram("test", LABELS[index::3], SCORES[index::3], from_logits=True)
                if fold == 0:
                    client.submit_published_evaluation(UNUSUAL_NAME, {UNUSUAL_NAME: 0.5}, 50)
                    client.submit_statistics(UNUSUAL_NAME, {UNUSUAL_NAME: [150, 21, 2 + index // 2]})
                    client.submit_score_histogram("rare", [0] * 20 + [1], [0.5] * 21)
            for name in ("test", "rare")[: 2 - fold]:
                Client(study[0].path).get_statistics(name)
        wait_until(lambda: Client(studies[0][0].path).list_published_models()[0]["evaluations"][2:], "three scores")
        proposal_id = consortium.propose_study(
            "undone", "--sweep", "training.fold=0,1", close_early=True, min_updates=3
        )
        consortium.approve_proposal(proposal_id, consortium.peers[1:])
        for fold in (0, 1):
            study = consortium.get_study(f"undone-{fold}")
            for task in [next(Client(peer.path).iter_tasks()) for peer in study]:
                task.submit({name: values + 1 for name, values in task.weights.items()}, sample_count=100)
            study.wait_for_round(1)
        for peer in study[:2]:
            run_command("study", "revert", peer.path, "--round", 0)
        study.wait_for_round(2)
    finally:
        consortium.close()
    return consortium[0].path


def find_cell(cells, **fields):
    (cell,) = (
        cell for cell in cells if (fields | {"metric": fields.get("metric", UNUSUAL_NAME)}).items() <= cell.items()
    )
    return cell


def test_report_has_the_matrix_the_folds_and_the_pooled_results(site_path, cli):
    report = cli.get_json("report", site_path / "studies/cv-0-0", "--round", 2)
    assert find_cell(report["scores"], model="swarm", scope="weighted_mean")["value"] == pytest.approx(4.4 / 6)
    assert find_cell(report["scores"], source="published", site="site-0002")["sample_count"] == 50
    assert report["folds"]["studies"] == [{"study": "cv-0-0", "round": 2}, {"study": "cv-1-0", "round": 2}]
    cell = find_cell(report["folds"]["scores"], model="swarm", scope="mean")
    assert (cell["mean"], cell["standard_deviation"]) == pytest.approx((0.75, statistics.stdev([0.7, 0.8])))
    assert find_cell(report["folds"]["scores"], source="published", scope="mean")["mean"] is None
    (curve,) = report["roc_curves"]
    assert abs(curve["auc"] - roc_auc_score(LABELS, SCORES)) <= curve["max_binning_error"] < 0.002
    assert report["notes"] == [
        "Omitted: the ROC curve 'rare' needs 10 or more samples of each class.",
        OUTDATED_SCORES_NOTE,
    ]
    assert [item["sums"] for item in report["statistics"]] == [{UNUSUAL_NAME: [450, None, None]}]
    assert [site["merged_count"] for site in report["participation"]] == [2, 2, 2]


def test_min_count_also_applies_to_the_sample_counts(site_path, cli):
    report = cli.get_json("report", site_path / "studies/cv-0-0", "--min-count", 60)
    assert {item["sample_count"] for item in report["scores"] + report["participation"]} == {None}
    report = cli.get_json("report", site_path / "studies/cv-0-0", "--min-count", 0)
    assert (report["statistics"][0]["sums"], len(report["roc_curves"])) == ({UNUSUAL_NAME: [450, 63, 7]}, 2)


def test_names_stay_text_in_both_files(site_path, cli):
    for name in ("report.html", "report.csv"):
        cli.get_output("report", site_path / "studies/cv-0-0", "--output", name)
    page = Path("report.html").read_text()
    assert "Zürich&lt;img" in page and "0.750 ± 0.071" in page
    assert not re.search("<img|<script|http", re.sub('aria-label="[^"]*"|http-equiv', "", page))
    with open("report.csv", encoding="utf-8-sig", newline="") as file:
        rows = list(csv.DictReader(file))
    assert [row["value"] for row in rows if row["section"] == "statistic"] == ["450", "hidden", "hidden"]
    texts = {text for row in rows for text in row.values() if "Zürich" in text}
    assert texts == {"'" + UNUSUAL_NAME.replace(";", ";'")}


def test_missing_fold_gives_no_mean(site_path, cli):
    report = cli.get_json("report", site_path / "studies/cv-0-0", "--round", 2, "--fold-key", "training.seed")
    assert "the fold 'cv-0-1'" in report["notes"][0]
    assert {cell["mean"] for cell in report["folds"]["scores"]} == {None}
    shutil.copytree(site_path / "studies/cv-0-0", "other/studies/cv-0-0")
    report = cli.get_json("report", "other/studies/cv-0-0")
    assert report["folds"] is None and "cannot read the whole sweep" in report["notes"][0]


def test_reverted_model_of_another_fold_is_named(site_path, cli):
    notes = cli.get_json("report", site_path / "studies/undone-0", "--round", 1)["notes"]
    assert [note for note in notes if "reverted" in note] == [
        "The fold 'undone-1' is in the means over the folds. Round 2 reverted this model: the study did not continue "
        "from it."
    ]
    assert not any(
        "reverted" in note for note in cli.get_json("report", site_path / "studies/undone-0", "--round", 0)["notes"]
    )


def test_invalid_arguments_name_their_cause(site_path, cli):
    study_path = site_path / "studies/cv-0-0"
    assert "pass a study" in cli.get_error("report", site_path, "--json")
    assert "newest round is 2" in cli.get_error("report", study_path, "--round", 3, "--json")
    assert ".html or .csv" in cli.get_error("report", study_path, "--output", "report.pdf")
    assert "belongs to the site" in cli.get_error("report", study_path, "--output", study_path / "data/report.csv")
    assert "varies training.fold, training.seed" in cli.get_error("report", study_path, "--fold-key", "x", "--json")
