"""Secure aggregation on real peers, through failures and governance. Each model is reproduced from the sites' codes."""

import pytest
import safetensors.numpy

from tests.peer.test_compression import SETTINGS, commit_round, create_matrices
from tests.support.cluster import compute_update, wait_until
from tests.support.invariants import check_invariants

SECURE_OPTIONS = {"secure_aggregation": True, "weights": create_matrices(30)}


def list_reasons(entries):
    return {item["reason"] for entry in entries for item in entry["excluded"]}


@pytest.mark.parametrize(
    ("role", "phase", "fault"),
    [
        ("leader", "decided", "kill"),
        *(
            pytest.param(*arguments, marks=pytest.mark.slow)
            for arguments in (
                ("follower", "promised", "kill"),
                ("follower", "submitted", "kill"),
                ("follower", "voted", "kill"),
                ("follower", "voted", "pause"),
                ("follower", "reduced", "kill"),
                ("leader", "sealed", "kill"),
                ("leader", "proposed", "pause"),
                ("leader", "decided", "pause"),
            )
        ),
    ],
)
def test_failed_member_loses_no_round(create_study, role, phase, fault):
    cluster = create_study(4, round_interval_seconds=86400, close_early=True, **SECURE_OPTIONS)
    peer = cluster.pause_at_phase(role, phase)
    if fault == "kill":
        peer.kill()
    cluster.wait_for_more_rounds(2)
    peer.start() if fault == "kill" else peer.resume()
    cluster.wait_until_merged(cluster)
    cluster.stop_trainers()
    assert all(len(entry["updates"]) >= 3 for entry in check_invariants(cluster)[1:])


def test_site_that_fails_in_mid_upload_is_left_out(create_study):
    cluster = create_study(4, False, has_proxy=True, weights=create_matrices(1000), secure_aggregation=True, **SETTINGS)
    cluster.start()
    cluster.wait_for_all_voters()
    for peer in cluster:
        cluster.proxy.limit_download_rate(peer.index, 100_000)

    def get_uploaded_byte_count():
        return sum(cluster.proxy.received_byte_counts[3, index] for index in range(3))

    wait_until(lambda: cluster[3].submit_update(1))
    wait_until(lambda: get_uploaded_byte_count() > 200_000, "a part of the upload")
    cluster[3].kill()
    assert get_uploaded_byte_count() < 1_000_000
    for peer in cluster:
        cluster.proxy.limit_download_rate(peer.index, None)
    commit_round(cluster, 1)
    entry = check_invariants(cluster)[1]
    assert [update["member"] for update in entry["updates"]] == [peer.name for peer in cluster[:3]]


def test_straggler_and_outlier_are_excluded_and_merged_in_the_next_round(create_cluster):
    cluster = create_cluster(5, round_interval_seconds=5, close_early=True, **SECURE_OPTIONS)
    cluster.wait_for_round(0)
    update = compute_update(safetensors.numpy.load(cluster[3].get_model(0)), cluster[3].name, 1)
    content = safetensors.numpy.save(update | {"weight": update["weight"] + 1e6})
    query = {"base_model_hash": cluster[3].get_entry(0)["model_hash"], "sample_count": 1}
    wait_until(lambda: cluster[3].put_update(1, content, **query))
    for peer in cluster[:3]:
        wait_until(lambda peer=peer: peer.submit_update(1))
    cluster.wait_for_round(1)
    cluster.start_trainers()
    wait_until(lambda: len(cluster[0].request("GET", "/v1/rounds/latest")["updates"]) == 5, "a merge of every site")
    cluster.stop_trainers()
    assert [item["reason"] for item in check_invariants(cluster)[1]["excluded"]] == ["outlier", "deadline_missed"]


def test_outbound_only_joiner_and_replaced_key_are_merged(create_study):
    """Both new sites only dial out, so their shares for each other pass through a relay."""
    cluster = create_study(3, **SECURE_OPTIONS)
    joiner = cluster.start_site(outbound_only=True)
    cluster.apply_change(cluster[:2], "add", record=joiner.record)
    cluster[2].kill()
    replacement = cluster.start_site(cluster[2].name, outbound_only=True)
    cluster.apply_change([*cluster[:2], joiner], "replace", member=cluster[2].name, record=replacement.record)
    cluster.wait_until_merged([*cluster[:2], joiner, replacement])
    cluster.stop_trainers()
    assert "sum_unrecoverable" not in list_reasons(check_invariants(cluster))


def test_majority_turns_it_on(create_study):
    cluster = create_study(3, weights=create_matrices(30))
    first_round = cluster.apply_change(cluster[:2], "set", settings={"secure_aggregation": True})["round"] + 1
    cluster.wait_until_merged(cluster)
    cluster.stop_trainers()
    entries = check_invariants(cluster, max_recomputed_rounds=None)
    last_round = entries[-1]["round"]
    assert last_round >= first_round
    assert [entry["round"] for entry in entries if entry["secure_aggregation"]] == [*range(first_round, last_round + 1)]
    wait_until(lambda: not any(any((peer.data_path / "masked").iterdir()) for peer in cluster), "no saved shares")


@pytest.mark.slow
def test_65_members_unmask_one_sum_for_each_group(create_study):
    cluster = create_study(65, False, round_interval_seconds=600, close_early=True, min_updates=64, **SECURE_OPTIONS)
    cluster.start()
    cluster.wait_for_round(0)
    commit_round(cluster, 1)
    cluster[64].kill()
    commit_round(cluster, 2)
    entry = check_invariants(cluster)[2]
    assert len(entry["updates"]) == 64 and len({update["group"] for update in entry["updates"]}) > 1
