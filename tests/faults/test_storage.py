"""Retention, corrupt model files and full disks."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

from swarmledger.ledger.keep_best import SCORE_TIMEOUT_MERGES
from tests.support.cluster import create_weights, run_command, wait_until
from tests.support.faults import get_refusal
from tests.support.invariants import check_invariants
from tests.support.mounts import mount_privately

MODEL_PARAMETER_COUNT = 128 * 1024
KILLED_RUN = """
import os, signal, sys
from tests.support.mounts import mount_privately
with mount_privately(sys.argv[1], "-t", "tmpfs", "tmpfs"):
    assert os.path.ismount(sys.argv[1])
    os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture
def mount_small_disk():
    """Return a function that moves a data directory to a tmpfs, or to ext4 with `block_bytes`.

    List this fixture first, so that it ends last.
    """

    def mount(peer, size, block_bytes=None):
        original_path = peer.data_path.rename(peer.path / "original")
        peer.data_path.mkdir()
        options = "-t", "tmpfs", "-o", f"size={size}", "tmpfs"
        if block_bytes and shutil.which("mkfs.ext4"):
            image_path = peer.path / "disk.img"
            subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", str(block_bytes), image_path, size], check=True)
            options = "-o", "loop", image_path
        elif block_bytes:
            pytest.skip("needs mkfs.ext4")
        mounts.enter_context(mount_privately(peer.data_path, *options))
        shutil.copytree(original_path, peer.data_path, dirs_exist_ok=True)
        run_command("confirm-disk", peer.path)

    with contextlib.ExitStack() as mounts:
        yield mount


def start_on_small_disks(create_study, mount_small_disk, small_count, size):
    cluster = create_study(3, start=False, weights=create_weights(MODEL_PARAMETER_COUNT))
    for peer in cluster[:small_count]:
        mount_small_disk(peer, size)
    cluster.start()
    cluster.start_trainers()
    cluster.wait_until_merged(cluster)
    return cluster


def use_all_inodes(peer):
    with contextlib.suppress(OSError):
        while True:
            (peer.data_path / f"other-{uuid.uuid4()}").touch()


def fill_disk(peer):
    with open(peer.data_path / "other-application", "ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(4096))


def wait_until_rounds_stop(cluster):
    def is_open_round_stuck():
        round_number = cluster.get_committed_round() + 1
        with contextlib.suppress(AssertionError):
            return get_refusal(lambda: cluster[0].request("GET", f"/v1/rounds/{round_number}?wait=4"))

    assert wait_until(is_open_round_stuck, "the rounds to stop") == (404, "not_committed")


def damage_model(peer, model_hash):
    with (peer.data_path / "models" / f"{model_hash}.safetensors").open("r+b") as file:
        file.seek(-5000, 2)
        file.write(b"damaged")


def test_failed_or_killed_run_leaves_no_mount(tmp_path):
    with contextlib.ExitStack() as files, mount_privately(tmp_path, "-t", "tmpfs", "tmpfs"):
        files.enter_context((tmp_path / "open-file").open("w"))
    assert not tmp_path.is_mount()
    result = subprocess.run([sys.executable, "-c", KILLED_RUN, tmp_path], cwd=Path(__file__).parents[2])
    assert result.returncode == -signal.SIGKILL
    assert not tmp_path.is_mount()


def test_retention_keeps_the_last_periodic_and_best_models(create_study):
    retention = {"keep_last": 2, "keep_every": 5, "keep_best": {"metric": "mean", "mode": "max", "count": 2}}
    final_round = 18 + SCORE_TIMEOUT_MERGES
    cluster = create_study(2, start=False, close_early=True, max_rounds=final_round, retention=retention)
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(final_round)
    cluster[1].wipe()
    cluster[1].start()
    cluster.wait_for_round(final_round)
    chain = check_invariants(cluster)
    scores = {entry["round"] - 1: entry["updates"][0]["base_model_metrics"]["mean"] for entry in chain[1:19]}
    # The scores of the models after round 17 can still be corrected.
    best_rounds = sorted(scores, key=scores.get)[-2:]
    expected_rounds = {0, 5, 10, 15, *best_rounds, *range(18, final_round + 1)}
    # A revert to a multiple of 5 needs the best model up to that round.
    expected_rounds |= {max(range(target + 1), key=scores.get) for target in (5, 10, 15)}
    expected_hashes = {chain[round_number]["model_hash"] for round_number in expected_rounds}
    for peer in cluster:
        wait_until(lambda peer=peer: peer.list_model_hashes() == expected_hashes, f"the models of {peer.name}")
        for round_number in set(range(18)) - expected_rounds:
            assert get_refusal(lambda peer=peer, number=round_number: peer.get_model(number)) == (410, "pruned")
        assert all(peer.holds_round(round_number) for round_number in expected_rounds)


def test_corrupt_model_files_are_never_served_and_are_repaired(create_study):
    cluster = create_study(2, start=False, close_early=True, max_rounds=8)
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(8)
    peer, chain = cluster[0], check_invariants(cluster)
    damage_model(peer, chain[8]["model_hash"])
    damage_model(peer, chain[1]["model_hash"])
    (peer.data_path / "models" / f"{chain[2]['model_hash']}.safetensors").unlink()
    (peer.data_path / "models" / f"{chain[3]['model_hash']}.safetensors").write_bytes(b"short")
    for round_number in (8, 1, 2, 3):
        # A response with wrong bytes returns False and fails the test; a refusal is retried.
        assert wait_until(lambda number=round_number: [peer.holds_round(number)]) == [True]
    wait_until(lambda: run_command("verify", peer.path, check=False).returncode == 0, "the repair")


@pytest.mark.slow
def test_scrub_repairs_an_unread_model(create_study):
    cluster = create_study(2, start=False, close_early=True, max_rounds=2)
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(2)
    damage_model(cluster[0], cluster[0].get_entry(1)["model_hash"])
    wait_until(lambda: "it will be fetched again" in cluster[0].log_path.read_text(), "the scrub")
    wait_until(lambda: run_command("verify", cluster[0].path, check=False).returncode == 0, "the repair")


@pytest.mark.parametrize("cause", ["models", pytest.param("other_application", marks=pytest.mark.slow)])
def test_retention_change_commits_on_full_disks(mount_small_disk, create_study, cause):
    cluster = start_on_small_disks(create_study, mount_small_disk, 3, "16m" if cause == "models" else "64m")
    cluster.wait_for_round(8)
    if cause == "other_application":
        for peer in cluster:
            fill_disk(peer)
    wait_until_rounds_stop(cluster)
    for peer in cluster:
        fill_disk(peer)
    entry = cluster.apply_change(cluster[:2], "set", settings={"retention.keep_last": 1})
    assert not entry["updates"]
    cluster.wait_for_round(entry["round"] + 15)
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("limit", ["bytes", "inodes", "quota"])
def test_peers_restart_and_verify_on_full_disks(mount_small_disk, create_study, monkeypatch, tmp_path, limit):
    if limit == "quota":
        if not shutil.which("cc"):
            pytest.skip("needs a C compiler")
        source_path, library_path = Path(__file__).with_name("quota.c"), tmp_path / "quota.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        monkeypatch.setenv("LD_PRELOAD", str(library_path))
    cluster = start_on_small_disks(
        create_study, mount_small_disk, 3, "64m,nr_inodes=36" if limit == "inodes" else "16m"
    )
    wait_until_rounds_stop(cluster)
    for peer in cluster:
        assert "the disk of" in "".join(peer.get_status()["warnings"])
    for peer in cluster:
        assert peer.stop() == 0
        (use_all_inodes if limit == "inodes" else fill_disk)(peer)
    run_command("verify", cluster[0].path)
    for peer in cluster:
        with monkeypatch.context() as patch:
            patch.setenv("TMPDIR", str(peer.data_path))
            peer.start()
    for peer in cluster:
        (use_all_inodes if limit == "inodes" else fill_disk)(peer)
    run_command("verify", cluster[1].path)
    cluster.apply_change(cluster[:2], "set", settings={"retention.keep_last": 1})
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


@pytest.mark.slow
def test_one_full_disk_does_not_delay_commits_and_recovers(mount_small_disk, create_study):
    cluster = start_on_small_disks(create_study, mount_small_disk, 1, "64m")
    fill_disk(cluster[0])
    cluster.wait_for_more_rounds(15, cluster[1:])
    cluster[0].wait_for_state("catching_up")
    (cluster[0].data_path / "other-application").unlink()
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


def list_deleted_open_files(peer):
    targets = []
    for path in Path(f"/proc/{peer.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(path))
    return [target for target in targets if target.startswith(str(peer.data_path)) and target.endswith("(deleted)")]


def test_pruned_models_free_their_disk_space(create_study):
    """An idle peer runs no garbage collection, so a file that a reference cycle holds would stay open."""
    cluster = create_study(3, start=False, close_early=True, max_rounds=10, retention={"keep_last": 1})
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(10)
    cluster.stop_trainers()
    for peer in cluster:
        wait_until(lambda peer=peer: len(peer.list_model_hashes()) == 1, f"{peer.name} to prune")
        wait_until(lambda peer=peer: not list_deleted_open_files(peer), f"{peer.name} to close the pruned files")


def test_killed_peer_restarts_and_verifies_on_a_full_disk_with_small_blocks(mount_small_disk, create_study):
    (peer,) = cluster = create_study(1, start=False)
    mount_small_disk(peer, "48m", block_bytes=1024)
    cluster.start()
    for _ in range(2):
        peer.kill()
        for block_bytes in (65536, 1024, 1024):
            with open(peer.data_path / "other-application", "ab", buffering=0) as file:
                with contextlib.suppress(OSError):
                    while file.write(bytes(block_bytes)):
                        pass
                os.fsync(file.fileno())
        assert run_command("verify", peer.path, check=False).returncode == 0
        peer.start()
