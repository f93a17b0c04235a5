import errno
import json
import socket
import threading
import time

import pytest

from tests.operations.sites import UNUSUAL_NAMES, create_patched_command, wait_for_warning, wait_until_healthy
from tests.support.cluster import create_weights, run_command, wait_until

SMALL_DISK_PATCH = """
import errno, pathlib, swarmledger.storage.disk as disk
def get_free_bytes(self):
    return int(pathlib.Path({path!r}).read_text() or 0)
def resize_file(self, byte_count, resize=disk.LocalFile.resize, **options):
    if byte_count - self.get_size() > get_free_bytes(self):
        raise OSError(errno.ENOSPC, "No space left on device")
    resize(self, byte_count, **options)
disk.LocalDisk.get_free_bytes, disk.LocalFile.resize = get_free_bytes, resize_file
"""
HUNG_DISK_PATCH = """
import pathlib, time, swarmledger.storage.disk as disk
def sync_file(self, sync=disk.LocalFile.sync):
    while pathlib.Path({path!r}).exists():
        time.sleep(0.05)
    sync(self)
disk.LocalFile.sync = sync_file
disk.LocalDisk.get_device_write_count = lambda self: 0
"""


def found_study(cluster, names=("a", "b", "c"), **settings):
    for name in names:
        cluster.create_site(name)
    cluster.found_study(**{"round_interval_seconds": 0.5} | settings)


def start_study(cluster, *names, **settings):
    found_study(cluster, *names, **settings)
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(2)
    wait_until_healthy(cluster)


def test_stopped_trainer_is_reported_at_every_site_and_logged(cluster):
    start_study(cluster, UNUSUAL_NAMES[:3])
    observer, silent = cluster[0], cluster[1]
    cluster.stop_trainers([silent])
    wait_for_warning(silent, "trainer_stopped", silent.name, "start it")
    wait_for_warning(silent, "excluded", silent.name, "trainer_lost")
    wait_for_warning(observer, "excluded", silent.name, "trainer_lost")
    assert run_command("status", observer.path, "--check", check=False).returncode == 1
    wait_until(lambda: f"WARNING the trainer of {silent.name} has" in silent.log_path.read_text(encoding="utf-8"))
    cluster.start_trainers([silent])
    wait_until_healthy(cluster)


def test_hung_disk_is_reported_at_every_site_and_logged(cluster):
    found_study(cluster)
    observer, hung = cluster[0], cluster[2]
    flag_path = cluster.directory / "hung"
    cluster.start(cluster[:2])
    hung.start(command=create_patched_command(HUNG_DISK_PATCH.format(path=str(flag_path))))
    cluster.start_trainers()
    cluster.wait_for_round(2)
    flag_path.touch()
    for peer in (hung, observer):
        wait_for_warning(peer, "disk_stalled", "no writes at c,", "frozen")
        result = run_command("status", peer.path, "--check", check=False)
        assert result.returncode == 1
        assert "no writes at c," in result.stdout
    wait_until(lambda: "WARNING the disk completes no writes at c," in hung.log_path.read_text(encoding="utf-8"))
    flag_path.unlink()
    wait_until_healthy(cluster)


def test_no_quorum_names_a_member_whose_disk_has_failed(cluster):
    found_study(cluster)
    flag_path = cluster.directory / "failed"
    patch = HUNG_DISK_PATCH.replace("time.sleep(0.05)", f"raise OSError({errno.EROFS}, 'Read-only file system')")
    cluster.start(cluster[:2])
    cluster[2].start(command=create_patched_command(patch.format(path=str(flag_path))))
    cluster.start_trainers()
    cluster.wait_for_round(2)
    cluster[1].kill()
    flag_path.touch()
    wait_for_warning(cluster[0], "no_quorum", "not voting: b, c)")


def test_lost_members_thin_the_quorum_and_then_end_it(cluster):
    start_study(cluster)
    cluster[2].kill()
    wait_for_warning(cluster[0], "unreachable", "c is unreachable", f"127.0.0.1:{cluster[2].port}", "refused")
    wait_for_warning(cluster[0], "thin_quorum", "one more voter", ": c)")
    cluster[1].kill()
    wait_for_warning(cluster[0], "no_quorum", "2 voters of the 3 members", "b, c")
    cluster.start(cluster[1:])
    wait_until_healthy(cluster)


@pytest.mark.slow
def test_joiner_and_members_are_told_of_a_missing_approval(cluster):
    start_study(cluster, ("a", "b"))
    joiner = cluster.add_site("joiner")
    joiner.start()
    wait_for_warning(joiner, "not_approved", "joiner", "member add")
    record = json.loads((joiner.path / "member.json").read_text())
    cluster[0].request("POST", "/v1/proposals", {"type": "add", "record": record})
    message = wait_for_warning(cluster[1], "proposal_waiting", "add joiner", "waiting for b")
    assert not any("proposal" in warning for warning in cluster[0].get_status()["warnings"])
    run_command("proposal", "approve", cluster[1].path, message.rstrip("`").split()[-1])
    cluster.start_trainers([joiner])
    wait_until_healthy(cluster)


def test_misspelled_best_metric_is_reported_until_it_is_corrected(cluster):
    found_study(cluster, ("a",), retention={"keep_best": {"metric": "maen", "mode": "max"}})
    cluster.start()
    cluster.start_trainers()
    wait_for_warning(cluster[0], "best_metric_missing", "'maen'")
    run_command("study", "set", cluster[0].path, "retention.keep_best.metric=mean", "retention.keep_best.mode=min")
    wait_until_healthy(cluster)


def test_min_updates_above_the_member_count_and_a_trainer_that_never_started(cluster):
    found_study(cluster, ("a",), min_updates=2)
    cluster.start()
    wait_for_warning(cluster[0], "min_updates", "min_updates is 2", "1 members", "study set")
    wait_for_warning(cluster[0], "trainer_stopped", "no update for round 1")
    wait_until(lambda: "the trainer of a" in cluster[0].log_path.read_text())
    # Two more passes of the log, in which the time since the deadline changes the message.
    time.sleep(6)
    assert [cluster[0].log_path.read_text().count(text) for text in ("the trainer of a", "min_updates is")] == [1, 1]


@pytest.mark.slow
def test_wrong_clock_is_attributed_to_its_site(cluster):
    found_study(cluster, start_paused=True)
    cluster.start(cluster[:2])
    patch = (
        "import time, swarmledger.runtime.threads as runtime\n"
        "runtime.ThreadRuntime.get_wall_time = lambda self: time.time() + 7300"
    )
    cluster[2].start(command=create_patched_command(patch))
    for peer in cluster:
        wait_for_warning(peer, "clock", "at c (2 h ahead);")


@pytest.mark.slow
def test_overdue_round_names_the_missing_trainers(cluster):
    found_study(cluster, min_updates=3)
    cluster.start()
    cluster.start_trainers(cluster[:2])
    wait_for_warning(cluster[0], "min_updates", "overdue with 2 updates", "trainers of c,")


@pytest.mark.slow
def test_restored_peer_is_reported_as_not_voting_until_a_quorum_records_it(cluster):
    found_study(cluster, round_interval_seconds=600)
    cluster[0].start()
    cluster[2].start("--restored")
    for peer in (cluster[0], cluster[2]):
        wait_for_warning(peer, "not_voting", "lost disk: c;")
    cluster[1].start()
    wait_until_healthy(cluster)


@pytest.mark.slow
def test_majority_that_lost_its_state_is_pointed_to_a_successor_study(cluster):
    start_study(cluster)
    for peer in cluster[1:]:
        peer.wipe()
    cluster.start(cluster[1:])
    for peer in cluster:
        wait_for_warning(peer, "lost_majority", "genesis --continue-from")


@pytest.mark.slow
def test_disk_warns_before_it_is_full_and_then_at_every_site(cluster):
    found_study(cluster, weights=create_weights(50_000), round_interval_seconds=600, close_early=True)
    free_bytes_path = cluster.directory / "free_bytes"
    # The open round has allocated one of its two models.
    free_bytes_path.write_text(str(101 * 200_200))
    patch = SMALL_DISK_PATCH.format(path=str(free_bytes_path))
    cluster.start(cluster[:2])
    cluster[2].start(command=create_patched_command(patch))
    wait_for_warning(cluster[2], "disk_filling", "disk of c", "17 h", "100 rounds", "retention")
    free_bytes_path.write_text("1000")
    wait_for_warning(cluster[2], "disk_full", "disk of c is full")
    # The open round may have reserved its file already, so the other sites learn of it one round later.
    cluster.start_trainers()
    wait_for_warning(cluster[0], "disk_full", "full at c;")


@pytest.mark.slow
def test_member_with_another_key_or_study_or_without_tls_is_named(cluster):
    cluster.start_mismatched_sites("no-tls")
    cluster[0].start()
    wait_for_warning(cluster[0], "incompatible", "other-study: it runs another study")
    wait_for_warning(cluster[0], "incompatible", "other-key: the peer at", "another key")
    with socket.create_server(("127.0.0.1", cluster[3].port)) as server:
        thread = threading.Thread(target=refuse_with_http, args=(server,))
        thread.start()
        try:
            wait_for_warning(cluster[0], "incompatible", "no-tls: TLS with")
        finally:
            server.shutdown(socket.SHUT_RDWR)
            thread.join()


def refuse_with_http(server):
    while True:
        try:
            with server.accept()[0] as stream:
                stream.recv(65536)
                stream.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n")
        except ConnectionError:
            continue
        except OSError:
            return


@pytest.mark.slow
def test_healthy_study_with_several_groups_never_warns(create_cluster):
    cluster = create_cluster(9, max_group_size=6, close_early=True, round_interval_seconds=60, min_updates=9)
    cluster.start_trainers()
    cluster.wait_for_round(2)
    wait_until_healthy(cluster)
    last_round = cluster.get_committed_round() + 10
    while cluster.get_committed_round() < last_round:
        assert [warning for peer in cluster for warning in peer.get_status()["warnings"]] == []
