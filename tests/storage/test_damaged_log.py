"""Damage to a synced transaction in the write-ahead log is reported. What a crash or a writer leaves is not."""

import itertools
import json
import random
import secrets
import shutil
import sqlite3
import struct
from contextlib import closing, nullcontext, suppress

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from swarmledger.cli.verification import verify_command
from swarmledger.consensus.recovery import DistrustCause
from swarmledger.errors import RequestError
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from swarmledger.storage import data_directory, database_files, disk, votes
from swarmledger.storage.data_directory import confirm_data_directory, initialize_data_directory
from swarmledger.storage.database import Database
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from swarmledger.storage.last_commit import LAST_COMMIT_NAME, read_last_commit
from swarmledger.storage.marker import remove_markers
from tests.ledger.builders import Study
from tests.storage.test_damaged_header import (
    create_site,
    flip_bit,
    open_site,
    read_database_files,
    store_entry,
    write_database_files,
)
from tests.support.mounts import mount_privately

LOG_NAME, INDEX_NAME = f"{DATABASE_NAME}-wal", f"{DATABASE_NAME}-shm"
FRAME_BYTES, SECTOR_BYTES = 24 + 4096, 512


@pytest.fixture(scope="module")
def snapshots(tmp_path_factory):
    """The files after each transaction of three generations of the log."""
    path, generator, results = tmp_path_factory.mktemp("data"), random.Random(0), []
    with closing(Database(LocalDisk(path))) as database:
        for index in range(90):
            database.write({f"value/{index % 7}": generator.randbytes(generator.choice((8, 8, 9000)))})
            results.append(read_database_files(path))
    assert len({files[LOG_NAME][16:24] for files in results}) >= 3
    return results


def find_damage_in_copy(path, files, log):
    write_database_files(path, files | {LOG_NAME: log})
    return LocalDisk(path, read_only=True).find_log_damage()


def find_damage(path, files, log):
    """Require the same result in a copy and in the original directory."""
    damage = find_damage_in_copy(path, files, log)
    write_database_files(path, files | {LOG_NAME: log})
    assert LocalDisk(path, read_only=True).find_log_damage(is_original=True) == damage
    return damage


@pytest.mark.parametrize("has_index", [True, False])
def test_damage_to_a_synced_transaction_is_found(tmp_path, snapshots, has_index):
    """Without the index, only a later transaction proves the sync."""
    files, log = snapshots[3] | ({} if has_index else {INDEX_NAME: b""}), snapshots[3][LOG_NAME]
    end_offset = len(log if has_index else snapshots[1][LOG_NAME])
    frame_offsets = itertools.product(range(32, end_offset, FRAME_BYTES), (*range(25), 2000, FRAME_BYTES - 1))
    for offset in (*range(32), *map(sum, frame_offsets)):
        assert find_damage(tmp_path, files, flip_bit(log, offset)), offset
    for offset, value in itertools.product(range(0, end_offset - 4096, 4096), (b"\0", b"\xa5")):
        assert find_damage(tmp_path, files, log[:offset] + value * 8 + bytes(4088) + log[offset + 4096 :]), offset


def test_zeroed_sector_with_part_of_a_frame_header_is_found(tmp_path):
    """The headers of frames 42, 106 and 170 have a sector boundary before their salts."""
    with closing(Database(LocalDisk(tmp_path))) as database:
        database.write({"value": random.Random(0).randbytes(720_000)})
        files = read_database_files(tmp_path)
    log = files[LOG_NAME]
    header_offsets = range(32, len(log), FRAME_BYTES)
    for offset in (item for item in header_offsets if item % SECTOR_BYTES + 24 > SECTOR_BYTES):
        for start in (offset // SECTOR_BYTES * SECTOR_BYTES + shift for shift in (0, SECTOR_BYTES)):
            assert find_damage(tmp_path, files, log[:start] + bytes(SECTOR_BYTES) + log[start + SECTOR_BYTES :]), start


@pytest.mark.parametrize("first_salt", [1, 2**32 - 1])
def test_zeroed_frame_is_found_if_the_first_salt_is_near_zero(tmp_path, snapshots, first_salt):
    """SQLite draws the salts, so the test rewrites them with the checksums. Zeros resemble an adjacent generation."""
    files, salts = snapshots[3] | {INDEX_NAME: b""}, struct.pack(">2I", first_salt, 7)
    original = files[LOG_NAME]
    byte_order, log = ">" if original[3] & 1 else "<", original[:16] + salts
    checksum = database_files._compute_checksum(log, byte_order)
    log += struct.pack(">2I", *checksum)
    for offset in range(32, len(original), FRAME_BYTES):
        prefix, page = original[offset : offset + 8], original[offset + 24 : offset + FRAME_BYTES]
        checksum = database_files._compute_checksum(prefix + page, byte_order, checksum)
        log += prefix + salts + struct.pack(">2I", *checksum) + page
    assert find_damage(tmp_path, files, log) is None
    assert find_damage(tmp_path, files, log[:32] + bytes(FRAME_BYTES) + log[32 + FRAME_BYTES :])


def test_copy_of_a_frame_without_salts_is_no_damage(tmp_path, snapshots):
    """The copy reads frame 42 before the commit of a large transaction completes its header."""
    log, offset = snapshots[20][LOG_NAME], 32 + 41 * FRAME_BYTES + 8
    assert find_damage(tmp_path, snapshots[20], flip_bit(log, offset + 100))
    assert find_damage_in_copy(tmp_path, snapshots[20], log[:offset] + bytes(16) + log[offset + 16 :]) is None


def test_torn_transaction_is_no_damage(tmp_path, snapshots):
    """A power loss keeps any subset of the unsynced sectors. A new generation's header is synced before them."""
    for before, after in itertools.pairwise(snapshots[20:70]):
        new_log = after[LOG_NAME]
        old_log = new_log[:32] + before[LOG_NAME].ljust(len(new_log), b"\0")[32:]
        assert find_damage(tmp_path, after, new_log) is None
        header_offsets = range(32, len(new_log), FRAME_BYTES)
        for header_offset in (
            item for item in header_offsets if old_log[item : item + 24] != new_log[item : item + 24]
        ):
            for start in (header_offset // SECTOR_BYTES * SECTOR_BYTES + shift for shift in (0, SECTOR_BYTES)):
                log = new_log[:start] + old_log[start : start + SECTOR_BYTES] + new_log[start + SECTOR_BYTES :]
                assert find_damage(tmp_path, before, log) is None, start


def test_stale_commit_flag_in_a_torn_frame_header_is_no_proof(tmp_path):
    with closing(Database(LocalDisk(tmp_path))) as database:
        files = read_database_files(tmp_path)
        database.write({"value": bytes(200_000)})
        log = read_database_files(tmp_path)[LOG_NAME]
    sector_offset = 32 + 41 * FRAME_BYTES + 8
    assert sector_offset % SECTOR_BYTES == 0
    assert find_damage(tmp_path, files, flip_bit(log, sector_offset - 1)) is None


def test_rebuilt_index_proves_no_sync(tmp_path, snapshots):
    """A reader recovers the unsynced commit of a killed peer, and a power loss then tears it."""
    write_database_files(tmp_path, snapshots[3])
    Database(LocalDisk(tmp_path, read_only=True), read_only=True).close()
    files = read_database_files(tmp_path)
    assert find_damage(tmp_path, files, flip_bit(files[LOG_NAME], len(files[LOG_NAME]) - 1)) is None


def test_repeated_commit_frame_proves_no_sync(tmp_path):
    with closing(sqlite3.connect(f"file:{tmp_path / DATABASE_NAME}?psow=0", uri=True)) as connection:
        connection.executescript("PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; CREATE TABLE items (content)")
        files = read_database_files(tmp_path) | {INDEX_NAME: b""}
    assert len(files[LOG_NAME]) == 32 + 3 * FRAME_BYTES
    assert find_damage(tmp_path, files, flip_bit(files[LOG_NAME], 2000)) is None


def test_remainder_of_a_failed_commit_is_no_damage(tmp_path, snapshots):
    """After a failed sync, a shorter transaction overwrites the first frames of the failed one."""
    results = []
    for byte_count in (60_000, 30_000, 8):
        write_database_files(tmp_path, snapshots[3])
        with closing(sqlite3.connect(tmp_path / DATABASE_NAME, isolation_level=None)) as connection:
            connection.execute("INSERT INTO named_values VALUES ('name', zeroblob(?))", (byte_count,))
            results.append(read_database_files(tmp_path))
    log = b""
    for files in results:
        log = files[LOG_NAME] + log[len(files[LOG_NAME]) :]
        assert find_damage(tmp_path, files, log) is None


def test_copy_of_a_running_writer_is_no_damage(tmp_path, snapshots):
    """The writer commits several transactions between two reads of the copy, or before the copy reads the index."""
    for before, after in zip(snapshots[::3], snapshots[12::3], strict=False):
        for offset in (*range(131_072, len(before[LOG_NAME]), 131_072), len(before[LOG_NAME])):
            assert find_damage_in_copy(tmp_path, after, before[LOG_NAME][:offset] + after[LOG_NAME][offset:]) is None
        assert find_damage_in_copy(tmp_path, after, before[LOG_NAME]) is None


def test_frame_that_is_written_during_the_scan_is_no_damage(tmp_path, snapshots, monkeypatch):
    log, read_range = snapshots[3][LOG_NAME], database_files._read_range

    def read_and_complete_frame(path, offset, byte_count):
        content = read_range(path, offset, byte_count)
        if byte_count == FRAME_BYTES:
            path.write_bytes(log)
        return content

    monkeypatch.setattr(database_files, "_read_range", read_and_complete_frame)
    assert find_damage(tmp_path, snapshots[3], log[:56] + bytes(4096)) is None


def store_vote(database):
    voter = votes.read_voter(database)
    votes.write_voter(database._disk, database, replace(voter, sequence=voter.sequence + 1))


def read_database_error(site):
    with SiteReader(site) as reader:
        return reader.database_error


def create_crashed_site(path, study, damage_log, has_voted=False):
    """Return a site after a power loss, whose log has three entries."""
    site = create_site(path, study)
    initialize_data_directory(LocalDisk(site.data_path), study.keys[0], study.records[0].incarnation)
    with closing(open_site(site, study).database) as database:
        for _ in range(3):
            store_entry(database, study)
        if has_voted:
            store_vote(database)
        files = read_database_files(site.data_path)
    write_database_files(site.data_path, files | {LOG_NAME: damage_log(files[LOG_NAME])})
    remove_markers(path)
    return site


@pytest.mark.parametrize(("offset", "expected_round"), [(-100, 2), (0, 0), (17, 0)])
def test_readers_keep_the_evidence_and_the_peer_counts_its_state_as_lost(tmp_path, offset, expected_round):
    study = Study()
    site = create_crashed_site(tmp_path / "site", study, lambda log: flip_bit(log, offset % len(log)))
    for _ in range(2):
        with SiteReader(site) as reader:
            assert "write-ahead log is damaged" in reader.database_error and reader.committed_round == expected_round
    stored = open_site(site, study)
    stored.database.close()
    assert (stored.distrust_cause, stored.voter.has_lost_state) == (DistrustCause.CORRUPT, True)
    with SiteReader(site, is_thorough=True) as reader:
        assert (reader.database_error, reader.committed_round) == (None, expected_round)


def raise_interrupt(*_arguments, **_options):
    raise InterruptedError


@pytest.mark.parametrize("function_name", ["check_study", "write_voter"])
def test_interrupted_start_keeps_the_evidence(tmp_path, monkeypatch, function_name):
    study = Study()
    site = create_crashed_site(tmp_path / "site", study, lambda log: flip_bit(log, len(log) - 100))
    with monkeypatch.context() as patch:
        patch.setattr(data_directory, function_name, raise_interrupt)
        for _ in range(2):
            with pytest.raises(InterruptedError):
                open_site(site, study)
    with SiteReader(site) as reader:
        assert "write-ahead log" in str(reader.database_error)
    for expected_cause in (DistrustCause.CORRUPT, None):
        stored = open_site(site, study)
        stored.database.close()
        assert (stored.distrust_cause, stored.voter.has_lost_state) == (expected_cause, True)


def test_damaged_log_opens_without_a_free_inode_or_block(tmp_path):
    study = Study()
    with mount_privately(tmp_path, "-t", "tmpfs", "-o", "size=16m,nr_inodes=60", "tmpfs"):
        site = create_crashed_site(tmp_path / "site", study, lambda log: flip_bit(log, len(log) - 100))
        with suppress(OSError):
            (tmp_path / "filler").write_bytes(bytes(2**25))
        with suppress(OSError):
            for number in itertools.count():
                (tmp_path / str(number)).touch()
        stored = open_site(site, study)
        stored.database.close()
        assert (stored.voter.has_lost_state, stored.history.state.round) == (True, 2)


def test_interrupted_discard_leaves_no_database_without_its_log(tmp_path, monkeypatch):
    """If only the log has the corrupt value, such a database is intact, but lacks votes."""
    study = Study()
    site = create_crashed_site(tmp_path / "site", study, lambda log: log)
    disk = LocalDisk(site.data_path)
    monkeypatch.setattr(disk, "rename_file", lambda *names: raise_interrupt(LocalDisk.rename_file(disk, *names)))
    with pytest.raises(InterruptedError):
        disk.discard_database()
    stored = open_site(site, study)
    stored.database.close()
    assert stored.voter.has_lost_state


@pytest.mark.parametrize("offset", [0, 17, 25, 100, 5000, 30_000])
def test_writer_removes_the_frames_after_the_damage(tmp_path, snapshots, offset):
    """SQLite would reuse the salts of a log without a valid transaction, and so the damage would be found again."""
    # The generation's last transaction makes a checkpoint, after which a prefix of the log gives a corrupt database.
    files = [item for item in snapshots if int.from_bytes(item[LOG_NAME][12:16]) == 1][-2]
    assert find_damage(tmp_path, files, flip_bit(files[LOG_NAME], offset))
    disk = LocalDisk(tmp_path)
    assert disk.find_log_damage()
    with closing(Database(disk)) as database:
        database.write({"name": 1})
        assert database_files.find_log_damage(tmp_path / DATABASE_NAME) is None


@pytest.mark.parametrize("log_bytes", [-FRAME_BYTES, 0, None])
def test_truncated_log_that_lacks_a_vote_is_damage(tmp_path, log_bytes):
    """None deletes the log."""
    study = Study()
    site = create_crashed_site(tmp_path / "site", study, lambda log: log[:log_bytes], has_voted=True)
    if log_bytes is None:
        (site.data_path / LOG_NAME).unlink()
    for _ in range(2):
        assert "lacks later votes" in str(read_database_error(site))
    open_site(site, study).database.close()
    assert read_database_error(site) is None


def test_backup_with_a_later_vote_than_its_log_is_no_damage(tmp_path):
    site = create_crashed_site(tmp_path / "site", Study(), lambda log: log[:-FRAME_BYTES], has_voted=True)
    assert read_database_error(Site(shutil.copytree(site.path, tmp_path / "backup"))) is None


def test_votes_of_a_running_peer_are_no_damage(tmp_path, monkeypatch):
    study, read_last_vote = Study(), votes.read_last_vote
    site = create_crashed_site(tmp_path / "site", study, bytes)

    def read_between_votes(disk):
        store_vote(database)
        witness = read_last_vote(disk)
        store_vote(database)
        assert witness is not None
        return witness

    with closing(open_site(site, study).database) as database:
        # The connection stands for another process's.
        monkeypatch.setattr("swarmledger.storage.disk.exclude_connections", nullcontext)
        monkeypatch.setattr(votes, "read_last_vote", read_between_votes)
        assert read_database_error(site) is None


def test_log_that_is_truncated_after_the_last_vote_is_damage_until_the_peer_starts(tmp_path):
    """The peer has all of its votes, and fetches the lost entry as if it had never arrived."""
    site = create_crashed_site(tmp_path / "site", study := Study(), lambda log: log[:-FRAME_BYTES])
    with SiteReader(site) as reader:
        assert "lacks the last entries" in reader.database_error and reader.committed_round == 2
    stored = open_site(site, study)
    stored.database.close()
    assert not stored.voter.has_lost_state and read_database_error(site) is None


@pytest.mark.parametrize(
    "damage_log", [lambda log: log[:-FRAME_BYTES], lambda log: log[:-FRAME_BYTES] + bytes(FRAME_BYTES)]
)
def test_verify_reports_a_copy_that_lacks_its_last_commit(tmp_path, damage_log):
    site = create_crashed_site(tmp_path / "site", Study(), damage_log)
    copy_path = shutil.copytree(site.path, tmp_path / "copy", ignore=shutil.ignore_patterns(INDEX_NAME))
    assert "data/last-commit" in CliRunner().invoke(verify_command, [str(copy_path), "--json"]).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="last-commit is not synced")
def test_truncated_log_is_damage_after_a_power_loss(tmp_path, monkeypatch):
    """The record of a commit survives the power loss only if it was synced."""
    sync_count, write_record = 0, disk.write_last_commit

    def count_sync(_):
        nonlocal sync_count
        sync_count += 1

    def write_synced_record(data_path, position):
        previous_count = sync_count
        write_record(data_path, position)
        if sync_count == previous_count:
            (data_path / LAST_COMMIT_NAME).unlink()

    monkeypatch.setattr("os.fsync", count_sync)
    monkeypatch.setattr("os.fdatasync", count_sync)
    monkeypatch.setattr(disk, "write_last_commit", write_synced_record)
    assert read_database_error(create_crashed_site(tmp_path / "site", Study(), lambda log: log[:-FRAME_BYTES]))


def test_garbled_salts_are_damage_in_a_copy(tmp_path):
    site = create_crashed_site(tmp_path / "site", Study(), garble_salts)
    assert "write-ahead log" in read_database_error(Site(shutil.copytree(site.path, tmp_path / "copy")))


def test_damaged_record_of_the_last_commit_counts_as_absent(tmp_path):
    site = create_crashed_site(tmp_path / "site", Study(), bytes)
    content = (path := site.data_path / LAST_COMMIT_NAME).read_bytes()
    assert read_last_commit(site.data_path) == (4, 0)
    for index in range(len(content)):
        for damaged_content in (content[:index], flip_bit(content, index)):
            path.write_bytes(damaged_content)
            assert read_last_commit(site.data_path) == (0, 0)


def test_damage_is_found_with_pages_of_64_kib(tmp_path):
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection:
        connection.executescript("PRAGMA page_size=65536; PRAGMA journal_mode=WAL;")
    with closing(Database(LocalDisk(tmp_path))) as database:
        database.write({"value": 1})
        files = read_database_files(tmp_path)
    assert files[DATABASE_NAME][16:18] == b"\0\1"
    assert find_damage(tmp_path, files, files[LOG_NAME]) is None
    assert find_damage(tmp_path, files, flip_bit(files[LOG_NAME], 2000))


def test_index_of_an_unknown_version_proves_no_damage(tmp_path, snapshots):
    files, log = snapshots[3], flip_bit(snapshots[3][LOG_NAME], len(snapshots[3][LOG_NAME]) - 1)
    for version, is_known in ((3007000, True), (3007001, False)):
        header = struct.pack("=I", version) + files[INDEX_NAME][4:40]
        header += struct.pack("=2I", *database_files._compute_checksum(header, "="))
        assert bool(find_damage(tmp_path, files | {INDEX_NAME: header}, log)) == is_known


def garble_salts(log):
    """Give the last frame the salts of an earlier generation, as 1 in 4,096 random values does."""
    first_salt, second_salt = struct.unpack_from(">2I", log, 16)
    salts = struct.pack(">2I", (first_salt - 1000) % 2**32, second_salt ^ 1)
    return log[: 8 - FRAME_BYTES] + salts + log[16 - FRAME_BYTES :]


def test_garbled_salts_are_damage_in_the_original_directory(tmp_path):
    site = create_crashed_site(tmp_path / "site", study := Study(), garble_salts)
    assert "write-ahead log is damaged" in str(read_database_error(site))
    stored = open_site(site, study)
    stored.database.close()
    assert stored.distrust_cause is DistrustCause.CORRUPT


def garble_salts_and_page(log):
    """In a copy, the result equals a frame of an earlier generation."""
    return flip_bit(garble_salts(log), len(log) - 1)


@pytest.mark.parametrize("damage_log", [lambda log: log[:-FRAME_BYTES], garble_salts_and_page])
def test_verify_reports_a_copy_that_lacks_its_last_vote_until_the_loss_is_accepted(tmp_path, damage_log):
    site = create_crashed_site(tmp_path / "site", study := Study(), damage_log, has_voted=True)
    site = Site(shutil.copytree(site.path, tmp_path / "copy"))
    arguments = LocalDisk(site.data_path), study.genesis, study.keys[0], secrets.token_bytes

    def is_loss_reported():
        problems = json.loads(CliRunner().invoke(verify_command, [str(site.path), "--json"]).stdout)["problems"]
        return any("lacks the vote in data/last-vote" in problem for problem in problems)

    assert is_loss_reported()
    with pytest.raises(RequestError, match="--accept-vote-loss"):
        confirm_data_directory(*arguments)
    assert is_loss_reported()
    confirm_data_directory(*arguments, accepts_vote_loss=True)
    assert not is_loss_reported()


@pytest.mark.parametrize("damage_log", [lambda log: log[:-FRAME_BYTES], garble_salts, None])
def test_refused_confirmation_keeps_the_error_until_the_peer_starts(tmp_path, damage_log):
    """None deletes the database."""
    site = create_crashed_site(tmp_path / "site", study := Study(), damage_log or bytes, has_voted=True)
    if damage_log is None:
        (site.data_path / DATABASE_NAME).unlink()
    for _ in range(2):
        with pytest.raises(RequestError, match="known to have lost votes"):
            confirm_data_directory(LocalDisk(site.data_path), study.genesis, study.keys[0], secrets.token_bytes)
        with SiteReader(site) as reader:
            assert reader.database_error is not None
            assert reader.is_empty == (damage_log is None)
    open_site(site, study).database.close()
    assert read_database_error(site) is None
