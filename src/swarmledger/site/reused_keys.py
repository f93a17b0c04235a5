"""A genesis records each founder's data directory, so a key that moves to another one counts as having lost state."""

import contextlib
import sqlite3

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.genesis import Genesis
from swarmledger.site.directory import IDENTITY_KEY_NAME, MEMBER_NAME, Site, read_member
from swarmledger.storage.data_directory import read_stored_key
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk


def check_founder_record(site: Site, genesis: Genesis) -> None:
    """Refuse a first join with the founder's record of another directory. A restore keeps this directory's record."""
    if not site.genesis_path.exists() and _has_copied_founder_record(site, genesis):
        raise SwarmLedgerError(
            f"{site.path / MEMBER_NAME} and its key belong to another site directory, so this founder would start as "
            "having lost its state; for a new study, run `swarmledger init` for a new key, and repeat `genesis` with "
            f"its {MEMBER_NAME}; to restore a lost site, run `init` again and copy only {IDENTITY_KEY_NAME}"
        )


def _has_copied_founder_record(site: Site, genesis: Genesis) -> bool:
    """A peer needs no readable member.json, and recovers from a missing or damaged database."""
    with contextlib.suppress(SwarmLedgerError, sqlite3.Error, OSError):
        member = read_member(site.path / MEMBER_NAME)
        if (member.key, member.incarnation) in {(founder.key, founder.incarnation) for founder in genesis.founders}:
            with contextlib.closing(Database(LocalDisk(site.data_path, read_only=True), read_only=True)) as database:
                return read_stored_key(database) not in (None, member.key)
    return False
