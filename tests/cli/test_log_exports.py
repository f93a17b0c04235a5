"""`log --csv` and `log --tensorboard`."""

import csv
import io
import os
import subprocess
from pathlib import Path

import pytest
from tensorboard.backend.event_processing.event_multiplexer import EventMultiplexer

from tests.operations.sites import CustomCluster
from tests.support.cluster import COMMAND, wait_until

NAMES = ('=HYPERLINK("x"),Zürich', "../a;@SUM(1)", "absent")


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    """Return a stopped site of a finished study of three rounds, whose final model it has evaluated."""
    cluster = CustomCluster(tmp_path_factory.mktemp("study") / "cluster")
    try:
        for name in NAMES:
            cluster.create_site(name)
        cluster.found_study(round_interval_seconds=0.3, max_rounds=3, min_updates=2)
        cluster.start(cluster[:2])
        cluster.start_trainers(cluster[:2])
        cluster.wait_for_round(3)
        body = {"sample_count": 7, "metrics": {"auc;=1": -0.5}}
        wait_until(lambda: cluster[0].request("PUT", "/v1/rounds/3/evaluation", body))
    finally:
        cluster.close()
    return cluster[0]


def test_csv_has_a_row_per_round_and_site_and_no_formula(study, cli):
    output = cli.get_unconfirmed_csv(study.path)
    assert output.startswith("\ufeffround,")
    rows = list(csv.DictReader(io.StringIO(output[1:])))
    escaped_names = ['\'=HYPERLINK("x"),Zürich', "../a;'@SUM(1)", "absent"]
    expected_keys = [(str(round_number), name) for round_number in range(4) for name in escaped_names]
    assert [(row["round"], row["member"]) for row in rows] == expected_keys
    assert [row["outcome"] for row in rows[-3:]] == ["merged", "merged", "offline"]
    entry, row = cli.get_json("log", study.path)["entries"][3], rows[-3]
    assert (row["model_hash"], int(row["sample_count"])) == (entry["model_hash"], study.sample_count)
    assert (float(row["metrics.loss"]), row["evaluation.auc;'=1"], row["evaluation_sample_count"]) == (
        1 / 3,
        "-0.5",
        "7",
    )
    assert rows[-6]["evaluation.mean"] == row["base_model_metrics.mean"]
    assert float(row["base_model_metrics.mean"]) == entry["updates"][0]["base_model_metrics"]["mean"]
    assert len(cli.get_unconfirmed_csv(study.path, "--last", 1).splitlines()) == 4
    assert "only one of" in cli.get_error("log", study.path, "--csv", "--json")


def test_tensorboard_reads_one_run_per_site_also_after_a_second_export(study, cli):
    Path("runs/study").mkdir(parents=True)
    Path("runs/study/notes.txt").write_text("kept")
    for _ in range(2):
        cli.get_output("log", study.path, "--tensorboard", "runs")
    assert [path.name for path in Path().iterdir()] == ["runs"]
    assert Path("runs/study/notes.txt").read_text() == "kept"
    runs = EventMultiplexer().AddRunsFromDirectory("runs").Reload()

    def read_curve(run, tag):
        return [(event.step, event.value) for event in runs.Scalars(run, tag)]

    assert len(runs.Runs()) == len(list(Path("runs").rglob("events.*"))) == 4
    first_run = next(run for run in runs.Runs() if "Zürich" in run)
    assert read_curve(first_run, "metrics/loss") == [(1, 1), (2, 0.5), (3, pytest.approx(1 / 3))]
    assert read_curve("sites/absent", "update/is_merged") == [(1, 0), (2, 0), (3, 0)]
    assert read_curve("study", "evaluation/auc;=1") == [(3, -0.5)]
    best = cli.get_json("log", study.path, "--best", "mean", "--mode", "max")
    assert dict(read_curve("study", "evaluation/mean"))[best["round"]] == pytest.approx(best["value"])


def test_tensorboard_export_works_in_a_locale_without_the_characters_of_a_name(study, tmp_path):
    environment = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    subprocess.run([*COMMAND, "log", study.path, "--tensorboard", tmp_path], env=environment, check=True, timeout=60)
    assert len(list(tmp_path.glob("sites/*Z_rich-*/events.*"))) == 1
