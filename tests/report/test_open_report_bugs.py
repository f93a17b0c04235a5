"""Known issues of scores, statistics and warnings. Each test states the right behavior."""

import pytest
from msgspec.structs import replace

from swarmledger import Client
from swarmledger.api.warnings.training import check_divergences
from swarmledger.errors import RequestError
from tests.ledger.builders import Study, hash_text
from tests.support.cluster import run_command, run_json_command, wait_until


@pytest.mark.parametrize(("distance", "warning_count"), [(0.1, 0), (0.2, 0), (0.21, 1), (0.3, 1)])
def test_site_that_has_taken_all_steps_is_divergent_only_beyond_their_ratio(distance, warning_count):
    study = Study(3, max_steps_per_round=200)
    updates = [study.create_update(index, step_count=1, distance=0.001) for index in (1, 2)]
    updates.append(study.create_update(0, step_count=200, distance=distance))
    entry = study.create_entry(sorted(updates, key=lambda update: study.state.members.keys.index(update.signer)))
    study.commit_entry(replace(entry, model_hash=hash_text("merged")))
    assert len(list(check_divergences(study.history))) == warning_count


@pytest.mark.slow
def test_sites_pool_the_curve_of_other_samples_after_a_removal(create_cluster):
    cluster, labels = create_cluster(4, start_paused=True), [0] * 5 + [1] * 4
    for peer in cluster:
        Client(peer.path).submit_score_histogram("first-model", labels, [0.5] * 9)
    for peer in cluster[:3]:
        run_command("member", "remove", peer.path, cluster[3].name)
    cluster[3].wait_for_state("removed")
    for peer in cluster[:3]:
        wait_until(lambda peer=peer: len(peer.get_status()["members"]) == 3, "the removal")
    # With the same samples, the class counts of both totals would differ by those of the removed site.
    client, inverted = Client(cluster[0].path), [1 - label for label in labels]
    with pytest.raises(RequestError, match="sample_set"):
        client.submit_score_histogram("second-model", labels, labels)
    for values in (labels, inverted):
        with pytest.raises(RequestError, match="class counts"):
            client.submit_score_histogram("second-model", values, labels, bin_count=50, sample_set="external")
    for peer in cluster[:3]:
        Client(peer.path).submit_score_histogram("second-model", labels * 2, labels * 2, sample_set="external/2027")
    client.get_statistics("second-model")
    report = run_json_command("report", cluster[0].path)
    assert {item["name"]: item["auc"] for item in report["roc_curves"]} == {"first-model": 0.5, "second-model": 1}
    assert not report["statistics"]


@pytest.mark.slow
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
    with pytest.raises(RequestError, match="'labels' is"):
        Client(new_peer.path).submit_statistics("cohort", {"labels": [450, 65, 1]})
