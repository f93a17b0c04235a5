"""Damage to the 100 bytes of the database's header, which no checksum covers."""

import json
import secrets
import shutil
from contextlib import closing

import pytest

from swarmledger.consensus.recovery import DistrustCause
from swarmledger.ledger.genesis import format_genesis
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from swarmledger.storage.data_directory import open_data_directory
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from swarmledger.storage.last_vote import LAST_VOTE_NAME
from tests.ledger.builders import Study
from tests.support.cluster import run_command


def open_site(site, study):
    return open_data_directory(LocalDisk(site.data_path), study.genesis, study.keys[0], secrets.token_bytes)


def create_site(path, study):
    run_command("init", path, "--name", "site-0", "--address", "127.0.0.1:7400")
    site = Site(path)
    site.genesis_path.write_text(json.dumps(format_genesis(study.genesis)))
    shutil.rmtree(site.data_path)
    return site


def store_entry(database, study):
    entry = study.create_entry([study.create_update(0)])
    database.write({}, [study.certify_entry(entry)])
    study.commit_entry(entry)


def read_database_files(data_path):
    return {path.name: path.read_bytes() for path in data_path.glob(f"{DATABASE_NAME}*")}


def write_database_files(data_path, contents):
    for path in data_path.glob(f"{DATABASE_NAME}-*"):
        path.unlink()
    for name, content in contents.items():
        (data_path / name).write_bytes(content)


def flip_bit(content, offset, bit_index=0):
    return content[:offset] + bytes([content[offset] ^ 1 << bit_index]) + content[offset + 1 :]


@pytest.mark.parametrize("has_log", [False, True])
@pytest.mark.parametrize("first_offset", range(0, 100, 20))
def test_bit_flip_in_the_header_is_detected_or_harmless(tmp_path, has_log, first_offset):
    study = Study()
    site = create_site(tmp_path / "site", study)
    for _ in range(2):
        with closing(open_site(site, study).database) as database:
            database.write({"free_pages": bytes(30_000)})
            store_entry(database, study)
            database.write({"free_pages": None})
            contents = read_database_files(site.data_path)
    if not has_log:
        contents = read_database_files(site.data_path)
    for bit_number in range(8 * first_offset, 8 * (first_offset + 20)):
        position = divmod(bit_number, 8)
        write_database_files(site.data_path, contents | {DATABASE_NAME: flip_bit(contents[DATABASE_NAME], *position)})
        # The previous iteration's start has recorded a later vote, which would make `contents` a rollback.
        (site.data_path / LAST_VOTE_NAME).unlink()
        with SiteReader(site, is_thorough=True) as reader:
            assert not reader.is_empty, position
        stored = open_site(site, study)
        with closing(stored.database) as database:
            database.write({"new_pages": bytes(60_000)})
            database.check_integrity()
        assert (stored.distrust_cause is DistrustCause.CORRUPT) == (reader.database_error is not None), position
        if reader.database_error is None:
            assert reader.history.state.entry_hash == stored.history.state.entry_hash == study.state.entry_hash
        elif position[0] in (18, 60, 61, 62, 63):
            assert reader.committed_round == 2, position
