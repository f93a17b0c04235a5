"""Catch-up over slow links while rounds keep closing."""

import contextlib
import itertools
import threading
import time

import pytest

from swarmledger.errors import SwarmLedgerError
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from tests.support.cluster import create_weights, run_command, wait_until
from tests.support.invariants import check_invariants

PARAMETER_COUNT = 1024 * 1024
MODEL_BYTES = 4 * PARAMETER_COUNT
INTERVAL_SECONDS = 4


def create_slow_study(create_study, peer_count, **settings):
    settings = {"round_interval_seconds": INTERVAL_SECONDS, "retention": {"keep_last": 1}} | settings
    return create_study(peer_count, has_proxy=True, weights=create_weights(PARAMETER_COUNT), **settings)


def set_download_time(cluster, peer, seconds):
    cluster.proxy.limit_download_rate(peer.index, MODEL_BYTES / seconds)


@contextlib.contextmanager
def run_straggler(cluster, peer):
    """Replace the trainer of `peer` by one that starts its submit call only when its time is up."""
    stop_event = threading.Event()

    def submit_late():
        while not stop_event.wait(0.1):
            with contextlib.suppress(SwarmLedgerError):
                status = peer.get_status()
                if status["seconds_left"] == 0 and not stop_event.wait(INTERVAL_SECONDS / 10):
                    peer.submit_update(status["committed_round"] + 1)

    cluster.stop_trainers([peer])
    thread = threading.Thread(target=submit_late)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def wait_for_download_fraction(peer, fraction):
    def get_progress():
        progress = peer.get_status()["catch_up"]
        return progress if progress and progress["bytes_done"] >= fraction * progress["bytes_total"] else None

    return wait_until(get_progress, f"{fraction:.0%} of the download of {peer.name}")


def wait_until_current(peer, reference):
    """Return the round whose model `peer` held while `reference` had committed no later one."""

    def get_current_round():
        model_round = peer.get_status()["model_round"]
        return model_round if model_round and model_round >= reference.get_status()["committed_round"] else None

    return wait_until(get_current_round, f"{peer.name} to hold the latest model", 30 * INTERVAL_SECONDS)


def list_extended_rounds(peer):
    with contextlib.closing(Database(LocalDisk(peer.data_path, read_only=True), read_only=True)) as database:
        entries = [committed.entry for committed in database.iterate_entries()]
    return [entry.round for entry in entries if entry.was_deadline_extended]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("start_fraction", "is_reset"), [(0, False), (0, True), (0.25, True), (0.5, True), (0.75, True)]
)
@pytest.mark.parametrize("role", ["joiner", "returning"])
def test_download_of_most_of_a_round_catches_up_within_three_rounds(create_study, role, start_fraction, is_reset):
    cluster = create_slow_study(create_study, 10)
    founders = cluster[:10]
    with run_straggler(cluster, founders[1]):
        if role == "joiner":
            peer = cluster.add_site()
            cluster.propose_change(founders[:6], "add", record=peer.record)
        else:
            peer = founders[-1]
            peer.kill()
        cluster.wait_for_more_rounds(2)
        set_download_time(cluster, peer, 0.9 * INTERVAL_SECONDS)
        time.sleep(start_fraction * INTERVAL_SECONDS)
        peer.start()
        cluster.start_trainers([peer])
        start_round = cluster.get_committed_round(founders[:1])
        if is_reset:
            wait_for_download_fraction(peer, 0.5)
            cluster.proxy.reset_connections(peer.index)
        round_count = wait_until_current(peer, founders[0]) - start_round
        print(f"rounds until current: {round_count}")
        assert round_count <= 3
        peer.wait_until_voting()
    check_invariants(cluster)


def test_joiner_reports_progress_and_resumes_from_many_holders(create_study):
    cluster = create_slow_study(create_study, 2, start=False, round_interval_seconds=600, start_paused=True)
    cluster.start()
    joiner = cluster.add_site()
    cluster.propose_change(cluster[:2], "add", record=joiner.record)
    # A second holder helps only if the first one cannot fill the joiner's link.
    for holder in cluster[:2]:
        cluster.proxy.limit_link_rate(holder.index, joiner.index, MODEL_BYTES / 8)
    joiner.start()
    progress = wait_for_download_fraction(joiner, 0.3)
    assert joiner.get_status()["state"] == "learner"
    assert progress["bytes_done"] < progress["bytes_total"] and progress["seconds_left"] > 0
    cluster.proxy.reset_connections(joiner.index)
    wait_for_download_fraction(joiner, 0.6)
    joiner.kill()
    joiner.start()
    joiner.wait_until_voting()
    assert joiner.holds_round(1)
    assert joiner.get_status()["bytes_received"] < 0.5 * MODEL_BYTES
    assert all(cluster.proxy.received_byte_counts[index, joiner.index] > 0.2 * MODEL_BYTES for index in range(2))


@pytest.mark.slow
@pytest.mark.timeout(1800)
@pytest.mark.long_running
def test_peer_1000_rounds_behind_downloads_one_model(create_study):
    cluster = create_study(3, close_early=True, retention={"keep_last": 50, "keep_every": 500})
    offline_peer = cluster[2]
    offline_peer.kill()
    cluster.wait_for_round(cluster.get_committed_round() + 1000, timeout_seconds=1500)
    last_entry = cluster.apply_change(cluster[:2], "set", settings={"round_interval_seconds": 600, "min_updates": 4})
    for old_hashes in (offline_peer.list_model_hashes(), set()):
        offline_peer.start()
        cluster.wait_for_round(last_entry["round"])
        new_paths = [path for path in offline_peer.data_path.glob("models/*") if path.stem not in old_hashes]
        assert min(new_paths, key=lambda path: path.stat().st_ctime_ns).stem == last_entry["model_hash"]
        wait_until(lambda: offline_peer.list_model_hashes() == cluster[0].list_model_hashes(), "the backfill")
        check_invariants(cluster)
        offline_peer.wipe()


@pytest.mark.slow
def test_early_close_waits_for_a_peer_that_is_catching_up(create_study):
    cluster = create_slow_study(create_study, 3, close_early=True, round_interval_seconds=30)
    joiner = cluster.add_site()
    cluster.propose_change(cluster[:2], "add", record=joiner.record)
    set_download_time(cluster, joiner, 4)
    joiner.start()
    cluster.start_trainers([joiner])
    wait_for_download_fraction(joiner, 0.01)
    start_round = cluster.get_committed_round(cluster[:1])
    assert wait_until_current(joiner, cluster[0]) - start_round <= 3


@pytest.mark.slow
def test_deadline_is_extended_at_most_once_in_three_rounds(create_study):
    cluster = create_slow_study(create_study, 3)
    peer = cluster[2]
    peer.wipe()
    set_download_time(cluster, peer, 0.9 * INTERVAL_SECONDS)
    # A download that starts in the middle of a round cannot end before its deadline.
    cluster.wait_for_more_rounds(2)
    peer.start()
    peer.pause()
    wait_until(lambda: cluster[0].get_status()["seconds_left"] < INTERVAL_SECONDS / 2)
    peer.resume()
    wait_until_current(peer, cluster[0])
    cluster.wait_for_more_rounds(4)
    extended_rounds = list_extended_rounds(cluster[0])
    assert extended_rounds
    assert cluster[1].get_entry(extended_rounds[0])["deadline_extended_for"] == [peer.name]
    assert f"extended its deadline for the catch-up of {peer.name}" in cluster[1].log_path.read_text()
    assert f"deadline extended for: {peer.name}" in run_command("log", cluster[1].path).stdout
    assert all(later - earlier >= 3 for earlier, later in itertools.pairwise(extended_rounds))


@pytest.mark.slow
def test_link_too_slow_finishes_models_and_does_not_delay_commits(create_study):
    cluster = create_slow_study(create_study, 3, round_interval_seconds=1)
    peer = cluster[2]
    peer.wipe()
    set_download_time(cluster, peer, 6)
    peer.start()
    model_rounds = set()

    def has_finished_three_models():
        model_rounds.add(peer.get_status()["model_round"])
        return len(model_rounds - {None}) >= 3

    start_round = cluster.get_committed_round(cluster[:1])
    wait_until(has_finished_three_models, "three complete models")
    assert cluster.get_committed_round(cluster[:1]) - start_round > 6
    assert not [number for number in list_extended_rounds(cluster[0]) if number > start_round + 3]
    wait_until(lambda: "link" in str(peer.get_status()["warnings"]), "a warning about the link")
    cluster.proxy.limit_download_rate(peer.index, None)
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


@pytest.mark.slow
def test_returning_peer_knows_the_deadline_when_it_is_ready(create_study):
    cluster = create_study(3, round_interval_seconds=20)
    peer = next(peer for peer in cluster[::-1] if peer.name != cluster[0].get_status()["leader"])
    open_round, latest_deadline = cluster.get_committed_round() + 1, time.monotonic() + 20
    # `seconds_left` is net of a 1 s margin, and the round opened shortly before `latest_deadline` was computed.
    earliest_deadline = latest_deadline - 4

    def get_reported_deadline(site):
        requested_at, status = time.monotonic(), site.get_status()
        return status["state"] == "ready" and (status["committed_round"], requested_at + status["seconds_left"])

    def assert_deadline(site):
        committed_round, reported_deadline = wait_until(lambda: get_reported_deadline(site), "a ready status")
        assert committed_round == open_round - 1 and earliest_deadline < reported_deadline < latest_deadline

    peer.kill()
    restart_at = time.monotonic() + 6
    # The wait for the dead chunk owner must not count as upload time of the other sites.
    while time.monotonic() < restart_at:
        for survivor in cluster.running_peers:
            assert_deadline(survivor)
        time.sleep(0.25)
    peer.start(wait=False)
    assert_deadline(peer)
