"""Known issues of scores, statistics and warnings. Each test states the right behavior."""

import pytest
from msgspec.structs import replace

from swarmledger import Client
from swarmledger.api.warnings.training import check_divergences
from swarmledger.errors import RequestError
from tests.ledger.builders import Study, hash_text
from tests.support.cluster import run_command


@pytest.mark.parametrize(("distance", "warning_count"), [(0.1, 0), (0.3, 1)])
def test_site_that_has_taken_all_steps_is_divergent_only_beyond_their_ratio(distance, warning_count):
    study = Study(3, max_steps_per_round=200)
    updates = [study.create_update(index, step_count=1, distance=0.001) for index in (1, 2)]
    updates.append(study.create_update(0, step_count=200, distance=distance))
    entry = study.create_entry(sorted(updates, key=lambda update: study.state.members.keys.index(update.signer)))
    study.commit_entry(replace(entry, model_hash=hash_text("merged")))
    assert len(list(check_divergences(study.history))) == warning_count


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
