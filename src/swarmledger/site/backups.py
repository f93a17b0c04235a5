"""What a backup needs beside a valid ledger: the files that `run` reads, and no link into the site that it copies."""

import contextlib
import os
from pathlib import Path

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import write_file
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.site import directory
from swarmledger.site.directory import Site

_SITE_PATH_NAME = "site-path"
_STUDY_PATTERNS = directory.GENESIS_NAME, directory.DATA_NAME, f"{directory.DATA_NAME}/*", "local-tensor*"
_SITE_PATTERNS = (
    directory.IDENTITY_KEY_NAME,
    *_STUDY_PATTERNS,
    directory.STUDIES_NAME,
    f"{directory.STUDIES_NAME}/*",
    *(f"{directory.STUDIES_NAME}/*/{pattern}" for pattern in _STUDY_PATTERNS),
)


def record_site_path(site: Site) -> None:
    """Store in data/ where the site runs, so that a copy can name its original. A full disk must not stop a start."""
    real_path = os.path.realpath(site.path)
    with contextlib.suppress(SwarmLedgerError, OSError):
        if _read_site_path(site) != real_path:
            write_file(site.data_path / _SITE_PATH_NAME, os.fsencode(real_path), overwrite=True)


def find_restore_problems(site: Site, stored_key: Key | None) -> list[str]:
    """`stored_key` is the database's owner. A study's directory gets its key and tokens from the consortium's site."""
    if site.config.is_consortium_study:
        return []
    problems = _find_shared_paths(site)
    for read_token in (site.read_api_token, site.read_read_token):
        try:
            read_token()
        except SwarmLedgerError as error:
            problems.append(str(error))
    try:
        if stored_key not in (key := site.read_public_key(), None):
            problems.append(
                f"{site.identity_key_path} has the key {format_fingerprint(key)}, but {site.data_path} belongs to "
                f"{format_fingerprint(stored_key)}"
            )
    except SwarmLedgerError as error:
        problems.append(str(error))
    return problems


def _find_shared_paths(site: Site) -> list[str]:
    original_path = _read_site_path(site)
    if original_path in (None, os.path.realpath(site.path)):
        return []
    return [
        f"{path} is a link to {target}, which the site {original_path} uses; repeat the backup with a tool that "
        "follows links, such as `cp -aL`"
        for pattern in _SITE_PATTERNS
        for path in sorted(site.path.glob(pattern))
        if path.is_symlink()
        if (target := os.path.realpath(path)) == os.path.realpath(Path(original_path, path.relative_to(site.path)))
    ]


def _read_site_path(site: Site) -> str | None:
    try:
        return os.fsdecode((site.data_path / _SITE_PATH_NAME).read_bytes())
    except FileNotFoundError:
        return None
