"""No checksum covers the index of the database, so each read and each start compares it with the table."""

import contextlib
import sqlite3

import pytest

from swarmledger.storage.database import CorruptDatabaseError, Database
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk

ROWS = {f"reports/{number}": b"%d" % number for number in range(6)}


def read_all(database):
    """Return each result, or None where the read reports damage."""
    reads = [lambda name=name: database.read_row(name, 200) for name in ROWS]
    reads += [lambda: database.read_value("voter", int) or 0, lambda: database.read_values("proposal/", int)]
    results = []
    for read in reads:
        results.append(None)
        with contextlib.suppress(CorruptDatabaseError):
            results[-1] = read()
    return results


def test_bit_flip_in_the_index_gives_no_wrong_value_and_fails_the_check(tmp_path):
    with contextlib.closing(Database(LocalDisk(tmp_path))) as database:
        database.write_rows(100, dict.fromkeys(ROWS, b"outdated"), {})
        database.write_rows(200, ROWS, {"voter": 7, "proposal/a": 1, "proposal/b": 2})
        expected_results = read_all(database)
    assert expected_results == [*ROWS.values(), 7, [1, 2]]
    path = tmp_path / DATABASE_NAME
    with contextlib.closing(sqlite3.connect(path)) as connection:
        (page_number,) = connection.execute("SELECT rootpage FROM sqlite_schema WHERE type = 'index'").fetchone()
        (page_size,) = connection.execute("PRAGMA page_size").fetchone()
    content, page_offset = path.read_bytes(), (page_number - 1) * page_size
    cell_offset = page_offset + int.from_bytes(content[page_offset + 5 : page_offset + 7])
    damage_count = 0
    for offset in range(cell_offset, page_offset + page_size):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1 << offset % 7]) + content[offset + 1 :])
        with contextlib.closing(Database(LocalDisk(tmp_path, read_only=True), read_only=True)) as database:
            results = read_all(database)
            assert all(result in (None, expected) for result, expected in zip(results, expected_results, strict=True))
            if None in results:
                damage_count += 1
                with pytest.raises(CorruptDatabaseError):
                    database.check_integrity()
    assert damage_count > 100


def test_entry_that_the_index_has_lost_gives_no_older_version(tmp_path):
    with contextlib.closing(Database(LocalDisk(tmp_path))) as database:
        database.write_rows(100, {"scores": b"outdated"}, {})
        database.write_rows(200, {"scores": b"corrected"}, {})
        database.check_index_size()
    path = tmp_path / DATABASE_NAME
    content = bytearray(path.read_bytes())
    # The third page is the table of the named values, and the fourth is its index.
    cell_count_offset = 3 * 4096 + 4
    assert content[cell_count_offset - 4 : cell_count_offset + 1] == bytes([10, 0, 0, 0, 2])
    content[cell_count_offset] = 1
    path.write_bytes(content)
    with contextlib.closing(Database(LocalDisk(tmp_path, read_only=True), read_only=True)) as database:
        with pytest.raises(CorruptDatabaseError, match="scores is missing"):
            database.read_row("scores", 200)
        with pytest.raises(CorruptDatabaseError, match="1 entries for 2 values"):
            database.check_index_size()
