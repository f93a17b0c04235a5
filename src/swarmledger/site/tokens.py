"""Trainers' tokens. A token is valid exactly while its record exists in SITE/tokens, so no restart is needed.

A record is named by the token's SHA-256, and the site stores the token itself nowhere. The records of a consortium's
studies are in the site's directory too, where one lookup finds a token's study.
"""

import hashlib
import os
import re
import secrets
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Literal

import msgspec

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import SECRET_MODE, encode_json, sync_directory, write_file
from swarmledger.site import permissions
from swarmledger.site.directory import TOKENS_NAME, Site

TOKEN_PATTERN = re.compile(rb"trainer-[0-9a-f]{64}")
_ID_LENGTH = 16
# The marker of a revocation, which stays if an earlier backup is copied over the site.
_MARKER_SUFFIX = ".revoked"


class TokenRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    token_id: str
    role: Literal["trainer"]
    study: str | None
    """The name of a consortium's study, or None at a standalone site."""
    name: str
    created_at: str
    suspension_id: str | None = None
    """See `site/permissions.py`."""


def describe_token(record: TokenRecord) -> dict[str, Any]:
    return {name: value for name, value in msgspec.structs.asdict(record).items() if name != "suspension_id"}


def is_suspended(root_path: Path, record: TokenRecord) -> bool:
    return permissions.is_suspended(root_path, record.suspension_id)


def get_study_name(site: Site) -> str | None:
    return Path(os.path.abspath(site.canonical_path or site.path)).name if site.config.is_consortium_study else None


def get_record_path(root_path: Path, token: bytes) -> Path | None:
    """Return None if `token` does not have the format of a trainer's token."""
    if not TOKEN_PATTERN.fullmatch(token):
        return None
    return root_path / TOKENS_NAME / f"{hashlib.sha256(token).hexdigest()}.json"


def read_record(path: Path) -> TokenRecord | None:
    """Return None for a revoked token. A corrupt record authorizes nothing either."""
    if path.with_suffix(_MARKER_SUFFIX).exists():
        return None
    try:
        return msgspec.json.decode(path.read_bytes(), type=TokenRecord)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


def create_token(site: Site, name: str, output_path: Path) -> TokenRecord:
    """Write a new trainer's token for the study of `site` to `output_path`, which must not exist."""
    token = f"trainer-{secrets.token_hex(32)}".encode()
    path = get_record_path(site.require_root_path(), token)
    assert path is not None
    created_at = datetime.now(UTC).isoformat(timespec="seconds")
    suspension_id = permissions.read_suspension_id(site.root_path)
    record = TokenRecord(path.name[:_ID_LENGTH], "trainer", get_study_name(site), name, created_at, suspension_id)
    write_file(output_path, token + b"\n", SECRET_MODE)
    path.parent.mkdir(exist_ok=True)
    sync_directory(site.root_path)
    write_file(path, encode_json(msgspec.to_builtins(record)))
    return record


def list_tokens(site: Site) -> dict[Path, TokenRecord]:
    """Return the tokens of one study, or of all studies if `site` is a consortium's, in the order of creation."""
    study_name = get_study_name(site)
    records = {path: read_record(path) for path in (site.require_root_path() / TOKENS_NAME).glob("*.json")}
    items = [(path, record) for path, record in records.items() if record and study_name in (None, record.study)]
    return dict(sorted(items, key=lambda item: (item[1].created_at, item[1].token_id)))


def revoke_token(site: Site, selector: str) -> TokenRecord:
    """`selector` is the token's name, or a prefix of its ID."""
    records = list_tokens(site)
    paths = [path for path, record in records.items() if record.name == selector]
    paths = paths or [path for path in records if selector and path.name.startswith(selector.lower())]
    if len(paths) != 1:
        raise SwarmLedgerError(
            f"{len(paths)} tokens have the name or ID prefix {selector!r}, expected 1; see `swarmledger token list`"
        )
    delete_record(paths[0])
    try:
        write_file(paths[0].with_suffix(_MARKER_SUFFIX), b"", overwrite=True)
        permissions.record_revocation(site.root_path)
    except SwarmLedgerError as error:
        raise SwarmLedgerError(f"the token is revoked, but a restore could undo that undetected: {error}") from error
    return records[paths[0]]


def delete_record(path: Path) -> None:
    path.unlink(missing_ok=True)
    sync_directory(path.parent)
