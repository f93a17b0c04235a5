"""What a backup needs beside a valid ledger: the files that `run` reads, and no link into the site that it copies."""

import contextlib
import os
from pathlib import Path

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import read_token, write_file
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.site import directory
from swarmledger.site.directory import Site
from swarmledger.site.studies import list_study_paths

_SITE_PATH_NAME = "site-path"
_DELETED_STUDIES_NAME = "deleted-studies"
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
    path = _resolve_parent(site.path)
    with contextlib.suppress(SwarmLedgerError, OSError):
        if _read_site_path(site) != path:
            write_file(site.data_path / _SITE_PATH_NAME, os.fsencode(path), overwrite=True)


def record_deleted_names(site: Site, expected_names: set[str], stored_names: set[str]) -> None:
    """Store in data/ the deleted studies whose ledgers the site has had, and still expects to keep or to recover.

    The consortium's ledger cannot show that, because no member may have such a ledger any more.
    """
    with contextlib.suppress(SwarmLedgerError, OSError):
        previous_names = read_deleted_names(site)
        if (names := (previous_names & expected_names) | stored_names) != previous_names:
            write_file(site.data_path / _DELETED_STUDIES_NAME, "\n".join(sorted(names)).encode(), overwrite=True)


def read_deleted_names(site: Site) -> set[str]:
    try:
        return set((site.data_path / _DELETED_STUDIES_NAME).read_bytes().decode(errors="replace").splitlines())
    except FileNotFoundError:
        return set()


def find_restore_problems(site: Site, stored_key: Key | None, work_path: Path) -> list[str]:
    """`stored_key` is the database's owner, and `work_path` the agent's. A consortium's site covers its studies."""
    if site.config.is_consortium_study:
        return []
    problems = _find_shared_paths(site, work_path) + _find_broken_links(site, work_path)
    token_names = directory.API_TOKEN_NAME, directory.READ_TOKEN_NAME
    for token_path in (path / name for path in (site.path, *list_study_paths(site)) for name in token_names):
        try:
            read_token(token_path)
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


def _find_shared_paths(site: Site, work_path: Path) -> list[str]:
    original_path = _read_site_path(site)
    if original_path is None or original_path == _resolve_parent(site.path):
        return []
    paths = [path for pattern in _SITE_PATTERNS for path in sorted(site.path.glob(pattern))]
    agent_paths = {item for path in work_path.glob("*/state/local-tensor*") for item in (path, *path.parents)}
    paths += sorted(path for path in agent_paths if _is_inside_site(site, path))
    if os.path.realpath(original_path) == os.path.realpath(site.path):
        # Any other link to the original may be a backup that has copied only a link.
        paths = [site.path]
    return [
        f"{path} is a link to {target}, which the site {original_path} uses; repeat the backup with a tool that "
        "follows links, such as `cp -aL`, or pass that site's own path"
        for path in paths
        if path.is_symlink()
        if (target := os.path.realpath(path)) == os.path.realpath(Path(original_path, path.relative_to(site.path)))
    ]


def _find_broken_links(site: Site, work_path: Path) -> list[str]:
    """Return the links without a target that may lead to local tensors, whose absence no other check detects."""
    study_paths = list_study_paths(site)
    names = [directory.STANDALONE_WORK_NAME, *(path.name for path in study_paths)]
    state_paths = [work_path / name / "state" for name in names]
    paths = {item for path in state_paths for item in (path, *path.parents)}
    paths.update(item for path in (site.path, *study_paths, *state_paths) for item in path.glob("local-tensor*"))
    return [
        f"{path} is a link to {os.path.realpath(path)}, which does not exist and may have held local tensors; repeat "
        "the backup with a tool that follows links, such as `cp -aL`, or mount that path"
        for path in sorted(paths)
        if _is_inside_site(site, path) and os.path.islink(path) and not os.path.exists(path)
    ]


def _is_inside_site(site: Site, path: Path) -> bool:
    return site.path in path.parents and os.pardir not in path.relative_to(site.path).parts


def _resolve_parent(path: Path) -> str:
    """Return the real path, except that `path` itself stays unresolved if it is a link."""
    return str(path.parent.resolve() / path.name if path.is_symlink() else path.resolve())


def _read_site_path(site: Site) -> str | None:
    try:
        return os.fsdecode((site.data_path / _SITE_PATH_NAME).read_bytes())
    except FileNotFoundError:
        return None
