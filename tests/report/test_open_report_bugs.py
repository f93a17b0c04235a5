"""Known issues of scores, statistics and warnings. Each test states the right behavior."""

import math
import statistics

import numpy as np
import pytest
from msgspec.structs import replace
from sklearn.metrics import roc_auc_score

from swarmledger import Client
from swarmledger.api.warnings.training import check_divergences
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.model_records import PublishModel, ScoreModel
from swarmledger.ledger.governance import AddMember, RemoveMember
from swarmledger.report.roc import estimate_auc
from swarmledger.report.scores import collect_score_cells
from tests.ledger.builders import Study, hash_text
from tests.report.test_content import RecordedStudy
from tests.report.test_roc import pool_histograms
from tests.support.cluster import run_command


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both underlying intervals are too narrow")
def test_interval_covers_the_true_auc_with_few_positives():
    generator, labels, covered_count = np.random.default_rng(0), np.arange(110) < 10, 0
    shift = statistics.NormalDist().inv_cdf(0.85) * math.hypot(1, 2.5)
    for _ in range(1000):
        scores = generator.normal(shift * labels, np.where(labels, 2.5, 1))
        estimate = estimate_auc(*pool_histograms(labels, scores, from_logits=True))
        covered_count += estimate.lower_bound <= 0.85 <= estimate.upper_bound
    assert covered_count >= 930


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the interval omits max_binning_error")
def test_interval_contains_the_auc_of_scores_that_share_few_bins():
    generator, labels = np.random.default_rng(0), np.arange(4000) < 2000
    logits = -3 + 0.01 * generator.normal(1.5 * (labels - 0.5))
    estimate = estimate_auc(*pool_histograms(labels, logits, from_logits=True))
    assert estimate.lower_bound <= roc_auc_score(labels, logits) <= estimate.upper_bound


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a published model's scores are stored by name")
def test_site_with_the_name_of_a_former_site_does_not_inherit_its_score():
    study = RecordedStudy()
    study.merge_updates({0: 0.5, 1: 0.5, 2: 0.5})
    study.commit_operation([0], PublishModel("local", hash_text("local"), 4096))
    study.commit_operation([2], ScoreModel("local", 900, {"auc": 0.6}))
    study.commit_change(RemoveMember("site-2", study.keys[2]))
    study.commit_change(AddMember(replace(study.records[3], name="site-2")))
    cells = collect_score_cells(study.create_reader(), 1)
    assert [cell.value for cell in cells if (cell.model, cell.site) == ("local", "site-2")] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="distances are compared regardless of step_count")
def test_only_site_that_has_taken_all_steps_is_not_divergent():
    study = Study(3, max_steps_per_round=200)
    updates = [study.create_update(i, step_count=count, distance=count / 1000) for i, count in enumerate((200, 1, 1))]
    entry = study.create_entry(sorted(updates, key=lambda update: study.state.members.keys.index(update.signer)))
    study.commit_entry(replace(entry, model_hash=hash_text("merged")))
    assert [alert.message for alert in check_divergences(study.history)] == []


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=RequestError, reason="all histograms have the same array names")
def test_sites_pool_the_curve_of_another_model_after_a_removal(create_cluster):
    cluster = create_cluster(4, start_paused=True)
    for peer in cluster:
        Client(peer.path).submit_score_histogram("first-model", [0, 1], [0.2, 0.8])
    for peer in cluster[:3]:
        run_command("member", "remove", peer.path, cluster[3].name)
    cluster[3].wait_for_state("removed")
    Client(cluster[0].path).submit_score_histogram("second-model", [0, 1], [0.1, 0.9])


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=RequestError, reason="the contributors are compared by key")
def test_site_repeats_its_statistic_after_a_key_replacement(create_cluster):
    cluster = create_cluster(3, start_paused=True)
    for peer in cluster:
        Client(peer.path).submit_statistics("cohort", {"labels": [450, 65]})
    cluster[2].kill()
    (new_peer := cluster.add_site(cluster[2].name)).start()
    for peer in cluster[:2]:
        run_command("member", "replace", peer.path, new_peer.name, new_peer.path / "member.json")
    new_peer.wait_for_state("paused")
    Client(new_peer.path).submit_statistics("cohort", {"labels": [450, 65]})
