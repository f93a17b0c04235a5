"""Lost, restored, copied and corrupt data directories."""

import re
import shutil
import subprocess

import pytest

from tests.support.cluster import run_command, run_json_command, wait_until
from tests.support.faults import get_refusal
from tests.support.invariants import check_invariants

needs_rsync = pytest.mark.skipif(shutil.which("rsync") is None, reason="needs rsync")


def copy_directory(source, target):
    subprocess.run(["cp", "-a", source, target], check=True)


def restore_with_cp(backup_path, data_path):
    shutil.rmtree(data_path)
    copy_directory(backup_path, data_path)


def restore_with_rsync(backup_path, data_path):
    subprocess.run(["rsync", "-a", f"{backup_path}/", data_path], check=True)


def list_new_incarnations(cluster):
    # A peer votes once a decision has recorded its disk, and the round that lists the decision commits later.
    cluster.wait_for_more_rounds(1)
    return sorted(name for entry in check_invariants(cluster) for name in entry["new_incarnations"])


@pytest.mark.slow
def test_largest_minority_loses_its_disks_after_a_commit(create_study):
    cluster = create_study(5)
    entry = cluster[0].request("GET", f"/v1/rounds/{cluster.get_committed_round() + 2}?wait=30", timeout_seconds=40)
    wiped = [cluster.get_peer(name) for name in entry["voters"][:2]]
    survivors = [peer for peer in cluster if peer not in wiped]
    for peer in wiped:
        peer.wipe()
    cluster.wait_for_round(entry["round"] + 2)
    cluster.start(wiped)
    for peer in wiped:
        peer.wait_until_voting()
        wait_until(lambda peer=peer: peer.holds_round(entry["round"]), f"the backfill of {peer.name}")
    for peer in survivors[:2]:
        peer.kill()
    cluster.wait_for_more_rounds(3)
    assert list_new_incarnations(cluster) == sorted(peer.name for peer in wiped)
    assert wiped[0].get_entry(entry["round"])["entry_hash"] == entry["entry_hash"]


@pytest.mark.parametrize(
    "restore_backup",
    [pytest.param(restore_with_cp, marks=pytest.mark.slow), pytest.param(restore_with_rsync, marks=needs_rsync)],
)
def test_restored_backup_stalls_until_the_witness_returns(create_study, restore_backup):
    cluster = create_study(3)
    witness, restored, absent = cluster
    absent.kill()
    # After a kill the backup includes the write-ahead log, so that rsync also replaces that file.
    restored.kill()
    copy_directory(restored.data_path, restored.path / "backup")
    restored.start()
    lost_round = cluster.wait_for_more_rounds(3)
    witness.kill()
    restored.kill()
    restore_backup(restored.path / "backup", restored.data_path)
    cluster.start([restored, absent])
    assert cluster.assert_stall([restored, absent]) < lost_round
    witness.start()
    cluster.wait_for_round(lost_round + 2)
    restored.wait_until_voting()
    assert list_new_incarnations(cluster) == [restored.name]


@pytest.mark.slow
@needs_rsync
@pytest.mark.parametrize("round_count", [2, 60])
def test_rsync_leaves_a_newer_write_ahead_log_beside_an_old_database(create_study, round_count):
    cluster = create_study(3, close_early=True)
    witness, restored, absent = cluster
    absent.kill()
    restored.stop()
    copy_directory(restored.data_path, restored.path / "backup")
    restored.start()
    lost_round = cluster.wait_for_more_rounds(round_count)
    witness.kill()
    restored.kill()
    restore_with_rsync(restored.path / "backup", restored.data_path)
    cluster.start([restored, absent])
    # Depending on the last checkpoint, the log restores every vote, or the database is corrupt.
    wait_until(restored.get_status, "the restored peer to open its database")
    if restored.get_status()["committed_round"] >= lost_round:
        cluster.wait_for_round(lost_round + 2)
    else:
        assert cluster.assert_stall([restored, absent]) < lost_round
    witness.start()
    cluster.wait_for_round(lost_round + 2)
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


def overwrite_bytes(content, offset):
    return content[:offset] + b"\xa5" * 64 + content[offset + 64 :]


DAMAGE_FUNCTIONS = {
    "header": lambda content, model_hash: overwrite_bytes(content, 0),
    "entry": lambda content, model_hash: content.replace(model_hash, bytes(32)),
    "truncated": lambda content, model_hash: content[: len(content) // 2],
    "empty": lambda content, model_hash: b"",
}


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
@pytest.mark.slow
def test_corrupt_database_is_rebuilt(create_study, damage):
    cluster = create_study(3)
    peer, model_hash = cluster[0], bytes.fromhex(cluster[0].get_entry(1)["model_hash"])
    assert peer.stop() == 0
    database_path = peer.data_path / "ledger.sqlite3"
    database_path.write_bytes(DAMAGE_FUNCTIONS[damage](database_path.read_bytes(), model_hash))
    peer.start()
    peer.wait_until_voting()
    cluster.wait_until_merged(cluster)
    assert list_new_incarnations(cluster) == [peer.name]


@pytest.mark.slow
def test_database_is_corrupted_under_a_running_peer(create_study):
    cluster = create_study(3, close_early=True, retention={"keep_last": 1})
    peer, model_hash = cluster[0], bytes.fromhex(cluster[0].get_entry(1)["model_hash"])
    # The ledger must outgrow SQLite's page cache, so that entry 1 is read from the file.
    cluster.wait_for_round(500, timeout_seconds=500)
    with (peer.data_path / "ledger.sqlite3").open("r+b") as file:
        offsets = [match.start() for match in re.finditer(re.escape(model_hash), file.read())]
        for offset in offsets:
            file.seek(offset)
            file.write(bytes(32))
    assert get_refusal(lambda: peer.get_entry(1)) == (503, "recovering")
    wait_until(lambda: peer.get_entry(1)["model_hash"] == model_hash.hex(), "the intact entry")
    peer.wait_until_voting()
    assert list_new_incarnations(cluster) == [peer.name]


def test_all_directories_are_copied_and_need_a_confirmed_majority(create_study):
    cluster = create_study(3)
    for peer in cluster:
        peer.kill()
        peer.data_path.rename(peer.path / "original")
        copy_directory(peer.path / "original", peer.data_path)
    cluster.start()
    for peer in cluster[:2]:
        cluster.assert_stall(cluster.peers)
        run_command("confirm-disk", peer.path)
    for peer in cluster:
        peer.wait_until_voting()
    # A confirmed disk votes before it is recorded.
    wait_until(lambda: len(list_new_incarnations(cluster)) >= len(cluster), "the records of all disks")
    cluster[0].kill()
    cluster.wait_until_merged(cluster[1:])
    assert list_new_incarnations(cluster) == [peer.name for peer in cluster]


@pytest.mark.slow
def test_one_of_two_members_is_wiped(create_study):
    cluster = create_study(2)
    for peer in cluster:
        peer.wipe()
        peer.start()
        peer.wait_until_voting()
        cluster.wait_until_merged(cluster)
    assert list_new_incarnations(cluster) == [peer.name for peer in cluster]


@pytest.mark.slow
def test_wiped_majority_stalls_and_a_successor_study_continues(create_study, tmp_path):
    cluster = create_study(3)
    for peer in cluster[1:]:
        peer.kill()
    for peer in cluster[1:]:
        peer.wipe()
    cluster.start(cluster[1:])
    last_round = cluster.assert_stall(cluster)
    last_entry = check_invariants(cluster)[last_round]
    cluster.wait_for_round(last_round)
    for peer in cluster:
        peer.stop()

    successor = create_study(2, start=False)
    genesis_path, model_path = tmp_path / "genesis.json", tmp_path / "model.safetensors"
    successor.model_path = model_path
    member_paths = []
    for peer in successor:
        address, api_address = peer.address, f"127.0.0.1:{successor.ports.reserve()}"
        shutil.rmtree(peer.path)
        run_command("init", peer.path, "--name", peer.name, "--address", address, "--api-listen", api_address)
        member_paths.append(peer.path / "member.json")
    origin = "--continue-from", cluster[0].path, "--round", last_round
    study = run_json_command("genesis", cluster.study_path, "--output", genesis_path, *origin, *member_paths)
    run_command("export", cluster[0].path, "--round", last_round, "--output", model_path)
    run_command("join", successor[0].path, genesis_path, "--model", model_path)
    run_command("join", successor[1].path, genesis_path)
    successor.start()
    successor.start_trainers()
    successor.wait_until_merged(successor)
    first_entry = check_invariants(successor)[0]
    assert (first_entry["entry_hash"], first_entry["model_hash"]) == (study["study_id"], last_entry["model_hash"])
