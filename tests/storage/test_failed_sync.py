"""A real peer whose SQLite writes or syncs fail reveals no vote and no round that a power loss would undo."""

import contextlib
import shutil
import subprocess
from pathlib import Path

import pytest

from swarmledger.consensus.recovery import VoteWitness
from swarmledger.site.directory import Site, read_member
from swarmledger.storage.data_directory import WITNESSES_NAME, load_history
from swarmledger.storage.database import Database
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from swarmledger.storage.votes import read_voter
from tests.support.cluster import run_command, wait_until

pytestmark = pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")


class FailingDisk:
    def __init__(self, directory, peer):
        self._directory, self._peer = directory, peer
        directory.mkdir()
        library_path = directory / "failing_disk.so"
        source_path = Path(__file__).with_name("failing_disk.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        shutil.copy(peer.path / "data" / DATABASE_NAME, directory)
        self.environment = {"LD_PRELOAD": str(library_path), "FAILING_DISK": str(directory)}

    def start_failing(self, call):
        (self._directory / f"fail-{call}").touch()

    def wait_for_failures(self, call):
        wait_until(lambda: (self._directory / f"fail-{call}").stat().st_size >= 3, f"three failures of {call}")

    def stop_failing(self, call):
        (self._directory / f"fail-{call}").unlink()

    def read_durable_state(self):
        """Return the committed round and the vote sequence after a power loss."""
        copy_path = shutil.copytree(self._directory, self._directory.with_name("after-power-loss"))
        with contextlib.closing(Database(LocalDisk(copy_path))) as database:
            history = load_history(database, Site(self._peer.path).read_genesis())
            state = history.state.round, read_voter(database).sequence
        shutil.rmtree(copy_path)
        return state


def read_witnessed_sequence(witness, voter):
    with contextlib.closing(Database(LocalDisk(witness.path / "data", read_only=True), read_only=True)) as database:
        witnesses = dict(database.read_value(WITNESSES_NAME, list[tuple[bytes, VoteWitness]]))
    return witnesses[read_member(voter.path / "member.json").key].sequence


def assert_revealed_state_is_durable(cluster, disk):
    reported_round = cluster[0].get_status()["committed_round"]
    witnessed_sequence = read_witnessed_sequence(cluster[1], cluster[0])
    durable_round, durable_sequence = disk.read_durable_state()
    assert durable_round >= reported_round
    assert durable_sequence >= witnessed_sequence


def commit_round(cluster, round_number):
    for peer in cluster:
        peer.wait_for_state("ready")
        if not peer.has_update(round_number):
            wait_until(lambda peer=peer: peer.submit_update(round_number))
    cluster.wait_for_round(round_number)


@pytest.fixture
def cluster(create_cluster):
    """Both members are needed for a majority."""
    return create_cluster(2, start=False, round_interval_seconds=600, close_early=True, min_updates=2)


@pytest.fixture
def disk(cluster, tmp_path):
    disk = FailingDisk(tmp_path / "disk", cluster[0])
    cluster[0].start(environment=disk.environment)
    cluster[1].start()
    return disk


@pytest.mark.parametrize("is_killed", [False, True], ids=["retried", "killed"])
@pytest.mark.parametrize("call", ["sync", "write"])
def test_failed_call_is_never_taken_as_durable(cluster, disk, call, is_killed):
    commit_round(cluster, 1)
    cluster[0].submit_update(2)
    disk.start_failing(call)
    cluster[1].submit_update(2)
    disk.wait_for_failures(call)
    assert cluster.get_committed_round() == 1
    assert_revealed_state_is_durable(cluster, disk)
    if is_killed:
        cluster[0].kill()
    disk.stop_failing(call)
    if is_killed:
        cluster[0].start(environment=disk.environment)
    commit_round(cluster, 2)
    commit_round(cluster, 3)
    assert_revealed_state_is_durable(cluster, disk)
    cluster.assert_agreement()


def test_start_on_a_failing_disk_names_the_cause(cluster, disk):
    cluster[0].kill()
    disk.start_failing("sync")
    result = run_command("run", cluster[0].path, check=False, env=disk.environment)
    assert result.stderr == f"error: cannot sync {cluster[0].path / 'data' / 'ledger.sqlite3'}: Input/output error\n"
