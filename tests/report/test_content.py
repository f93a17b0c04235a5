"""Hidden counts, and the reports of ledgers with reverts and changed members."""

import re
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from swarmledger.client.score_histograms import create_score_histograms
from swarmledger.ledger.commands.model_records import PublishModel, ScoreModel
from swarmledger.ledger.commands.statistic_records import Definition, Statistic
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember
from swarmledger.ledger.statistics import ArraySpec
from swarmledger.ledger.views import describe_genesis
from swarmledger.report.content import create_report
from swarmledger.report.page import render_page
from swarmledger.report.plots import create_plot
from swarmledger.report.pooled import collect_statistics, hide_small_counts
from swarmledger.report.records import PooledStatistic
from swarmledger.report.rounds import summarize_rounds
from swarmledger.report.rows import iterate_rows
from swarmledger.report.scores import collect_score_cells
from swarmledger.site.site_rounds import iterate_site_rounds
from tests.ledger.builders import Study, hash_text
from tests.ledger.test_privacy import BUDGET, reserve_steps


def hide_arrays(**sums):
    hide_small_counts([table := PooledStatistic("name", [], sums)], 10)
    return table.sums


def test_small_counts_are_hidden_with_their_complements():
    assert hide_arrays(labels=[450, 65, 7], total=522) == {"labels": [450, None, None], "total": 522}
    assert hide_arrays(bins=[0.0, 50.0, 10.0, 2.0**60]) == {"bins": [None, None, 10, 2**60]}
    assert hide_arrays(cases=7, controls=515, total=522) == dict.fromkeys(["cases", "controls", "total"])
    assert hide_arrays(counts=[20, 30, 1], ages=[900.5, 1400.5, 71.5])["ages"] == [900.5, None, None]
    assert hide_arrays(sums=[0.5, 2], changes=[-3, 2]) == {"sums": [0.5, 2], "changes": [-3, 2]}
    tables = [PooledStatistic(name, [], {"labels": [50, 40, count]}) for name, count in (("all", 23), ("test", 3))]
    hide_small_counts(tables, 10)
    assert tables[0].sums == {"labels": [50, None, None]}


def create_statistic(name, arrays):
    layout = tuple(ArraySpec(key, "int64", array.shape) for key, array in arrays.items())
    total = b"".join(array.astype("<i8").tobytes() for array in arrays.values())
    return Statistic(name, Definition(layout, b"", b""), (), (), (), b"", total=total)


def test_curves_of_the_other_classes_do_not_reveal_a_rare_one():
    classes = np.repeat([0, 1, 2], [450, 65, 7])
    scores = np.random.default_rng(0).normal(classes == 1)
    first, second, rare = (
        create_statistic(str(index), create_score_histograms(classes == index, scores, from_logits=True))
        for index in range(3)
    )
    cohort = create_statistic("cohort", {"labels": np.bincount(classes)})

    def collect_curves(*statistics):
        return collect_statistics(statistics, 10, [])[1]

    assert [curve.positive_count for curve in collect_curves(first, second, cohort)] == [450, None]
    assert [curve.positive_count for curve in collect_curves(first, second, rare)] == [None, None]
    (exact,), (rounded,) = collect_curves(second), collect_curves(second, rare)
    assert rounded.lower_bound < exact.lower_bound < exact.upper_bound < rounded.upper_bound
    assert rounded.max_binning_error >= exact.max_binning_error + abs(rounded.auc - exact.auc)
    assert all(rate == round(rate, 2) for point in rounded.points for rate in point)


def test_no_margin_determines_a_small_count():
    """A cell is undetermined if its unit vector is outside the span of the shown cells and of all margins."""
    for seed in range(200):
        generator = np.random.default_rng(seed)
        shape = generator.integers(2, 6, generator.integers(1, 4))
        counts = np.where(generator.random(shape) < 0.1, generator.integers(10, size=shape), 100)
        is_shown = np.not_equal(np.array(hide_arrays(counts=counts.tolist())["counts"], object), None)
        assert (counts[is_shown] >= 10).all() and ((counts < 10).any() or is_shown.all())
        units = np.eye(counts.size).reshape(*shape, -1)
        known = np.vstack([units[is_shown], *(units.sum(axis).reshape(-1, counts.size) for axis in range(len(shape)))])
        rank = np.linalg.matrix_rank(known)
        assert all(np.linalg.matrix_rank(np.vstack([known, unit])) > rank for unit in units[counts < 10][:3])


class RecordedStudy(Study):
    def __init__(self, **settings):
        super().__init__(**settings)
        self.entries = []

    def commit_entry(self, entry):
        self.entries.append(self.certify_entry(entry))
        return super().commit_entry(entry)

    def merge_updates(self, aucs):
        updates = [
            self.create_update(
                index, sample_count=100 * (index + 1), metrics={"loss": auc}, base_model_metrics={"auc": auc}
            )
            for index, auc in aucs.items()
        ]
        self.commit_entry(
            self.create_entry(sorted(updates, key=lambda item: self.state.members.keys.index(item.signer)))
        )

    def create_reader(self):
        return SimpleNamespace(
            history=self.history,
            site=SimpleNamespace(config=SimpleNamespace(is_consortium_study=False)),
            fork=None,
            open_state=self.state,
            check_database=lambda: None,
            check_history=lambda _: None,
            describe_round=lambda number: {"round": number},
            command_state=self.state.command_state,
            create_scoreboard=lambda: self.history.scoreboard,
            iterate_entries=lambda: self.entries,
        )


def test_participation_and_curves_follow_reverts_and_site_ids():
    study = RecordedStudy()
    study.merge_updates({0: 0.5, 1: 0.5, 2: 0.5})
    study.merge_updates({0: 0.6, 1: 0.6})
    study.commit_entry(study.create_revert(1))
    study.commit_change(ReplaceMember("site-2", study.keys[2], study.records[3], site_id=study.keys[2]))
    study.commit_change(RemoveMember("site-1", study.keys[1]))
    study.commit_change(AddMember(replace(study.records[4], name="site-1"), site_id=study.keys[4]))
    study.merge_updates({0: 0.7, 3: 0.7, 4: 0.7})
    curves, sites = summarize_rounds(study.create_reader(), 7)
    assert [(curve.metric, [number for number, _ in curve.points]) for curve in curves] == [
        ("auc", [0, 1]),
        ("loss", [1, 7]),
    ]
    assert [
        (site.site[:19], site.round_count, site.merged_count, site.reverted_count, site.exclusions) for site in sites
    ] == [
        ("site-0", 3, 3, 1, {}),
        ("site-1", 1, 1, 0, {}),
        ("site-1 (former site", 2, 2, 1, {}),
        ("site-3", 3, 2, 0, {"offline": 1}),
    ]
    assert [site.reverted_count for site in summarize_rounds(study.create_reader(), 2)[1]] == [0, 0, 0]


def test_means_cover_only_the_shown_scores_of_a_published_model():
    study = RecordedStudy()
    study.merge_updates({0: 0.5, 1: 0.5, 2: 0.5})
    study.commit_operation([0], PublishModel("local", hash_text("local"), 4096))
    study.commit_operation([0], ScoreModel("local", 900, {"auc": 0.9}))
    study.commit_operation([2], ScoreModel("local", None, {"auc": 0.5}))
    study.commit_change(ReplaceMember("site-2", study.keys[2], study.records[3], site_id=study.keys[2]))
    cells = collect_score_cells(study.create_reader(), 1)
    assert {cell.site or cell.scope: cell.value for cell in cells} == pytest.approx(
        {"site-0": 0.9, "site-3": 0.5, "weighted_mean": 0.8, "mean": 0.7, "site_count": 2}
    )


@pytest.mark.parametrize(
    "values", [[0], [0.5, 0.5], [-1.7e308, 1.7e308], [5e-324, 0], [1, 1 + 2e-16], [-3, -3], [1e308]]
)
def test_plots_of_extreme_values_stay_inside_their_frame(values):
    plot = create_plot(list(enumerate(values)), "round", "loss", 170, [], 1)
    coordinates = [float(text) for line in plot.iter("polyline") for text in re.findall("[^ ,]+", line.get("points"))]
    assert all(0 <= value <= float(plot.get("width")) for value in coordinates)


def test_private_study_shows_each_epsilon_rounded_up():
    study = RecordedStudy(privacy=BUDGET)
    reserve_steps(study, 1, 100, 1.23451)
    report = create_report(study.create_reader(), 0, 10, None)
    assert [row.value for row in iterate_rows(report) if row.section == "privacy"] == [0, 1.23451, 0]
    assert b"site-1</th><td>1.2346<" in render_page(report)


def test_site_with_the_name_of_a_former_site_does_not_inherit_its_score():
    study = RecordedStudy()
    study.merge_updates({0: 0.5, 1: 0.5, 2: 0.5})
    study.commit_operation([0], PublishModel("local", hash_text("local"), 4096))
    study.commit_operation([2], ScoreModel("local", 900, {"auc": 0.6}))
    study.commit_change(RemoveMember("site-2", study.keys[2]))
    study.commit_change(AddMember(replace(study.records[3], name="site-2")))
    cells = collect_score_cells(study.create_reader(), 1)
    assert [cell.value for cell in cells if (cell.model, cell.site) == ("local", "site-2")] == []
    study.commit_operation([3], ScoreModel("local", 100, {"auc": 0.9}))
    cells = [cell for cell in collect_score_cells(study.create_reader(), 1) if cell.model == "local"]
    values = {cell.site.partition(" site ")[0]: cell.value for cell in cells if cell.scope == "member"}
    assert values == {"site-2": 0.9, "site-2 (former": 0.6}
    assert [cell.value for cell in cells if cell.scope == "weighted_mean"] == [pytest.approx(0.63)]


def test_rows_of_a_round_separate_two_sites_with_one_name():
    study = RecordedStudy()
    study.merge_updates({0: 0.5, 1: 0.5, 2: 0.6})
    study.commit_change(RemoveMember("site-2", study.keys[2]))
    study.commit_change(AddMember(replace(study.records[3], name="site-2")))
    study.commit_entry(replace(study.create_entry(), evaluations=(study.create_evaluation(3, 0, auc=0.9),)))
    rows = iterate_site_rounds([describe_genesis(study.history)], study.history, study.history.scoreboard)
    values = {row.member[:8]: row.values["evaluation", "auc"] for row in rows}
    assert values == {"site-0": 0.5, "site-1": 0.5, "site-2": 0.6, "site-2 (": 0.9}


def test_report_hides_one_of_two_counts_with_a_small_difference():
    tables = [PooledStatistic(name, [], {"count": count}) for name, count in (("cohort", 522), ("adults", 519))]
    hide_small_counts(tables, 10)
    assert None in [table.sums["count"] for table in tables]


def test_small_differences_of_cells_totals_and_curves_are_hidden():
    assert hide_arrays(cohort=[200, 300, 400], subset=[100, 150, 397])["subset"] == [100, None, None]
    assert hide_arrays(labels=[200, 322], adults=519) == {"labels": [200, 322], "adults": None}
    assert hide_arrays(labels=[200, 322], ages=[100, 200, 219]) == {"labels": [None, None], "ages": [100, 200, 219]}
    unrelated = {"women": [200, 300], "men": [203, 100], "copy": [200, 300], "total": 500}
    assert hide_arrays(**unrelated) == unrelated
    labels = np.arange(300) < 100
    cohort, subset = (
        create_statistic(str(start), create_score_histograms(labels[start:], labels[start:] / 2)) for start in (0, 3)
    )
    assert [curve.positive_count for curve in collect_statistics([cohort, subset], 10, [])[1]] == [100, None]
