"""Which files of a directory are its code. The result leaves the site, so it must have no data and no secrets."""

import contextlib
import fnmatch
import os
import re
import stat
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import load_der_private_key

from swarmledger.code.archive import MAX_FILE_COUNT, RESERVED_NAMES, CodeFile, check_sizes
from swarmledger.code.ignore_rules import (
    IgnoreRules,
    find_repository,
    is_repository,
    list_tracked_paths,
    read_global_rules,
)
from swarmledger.errors import SwarmLedgerError
from swarmledger.site import directory
from swarmledger.site.directory import Site
from swarmledger.site.tokens import TOKEN_PATTERN
from swarmledger.text import format_list

_GENERATED_NAMES = *RESERVED_NAMES, "*.pyc", ".DS_Store"
# Git tracks these only to create an otherwise ignored directory.
_PLACEHOLDER_NAMES = ".gitkeep", ".keep", ".gitignore"
_SECRET_NAMES = (
    *(directory.IDENTITY_KEY_NAME, directory.CONFIG_NAME, directory.AGENT_CONFIG_NAME),
    *("*.token", "local-tensors-*", "local-tensor-history"),
    *("*.env", ".env.*", ".envrc", ".netrc", ".ssh", "*.p12", "*.pfx", "*.jks"),
)
# Wherever it is in a file, also in a string literal or in JSON. The label without a Base64 body is no key.
_PEM_KEY_PATTERN = re.compile(rb"-----BEGIN [A-Z0-9 ]*PRIVATE KEY[A-Z ]*-----((?:(?!-----).){,65536})", re.DOTALL)
_BASE64_LINE_PATTERN = re.compile(rb"[A-Za-z0-9+/]{40,}")
# A shorter token, which an operator may have chosen, could occur in any file.
_MIN_SECRET_BYTES = 16


class Selection(NamedTuple):
    files: dict[str, CodeFile]
    secret_paths: list[str]
    """What was left out because it has secrets of the site."""
    omitted_paths: list[str]
    """The other files that Git tracks, and that `files` lacks."""


class _DirectoryScan:
    """The paths below `root`, which is a resolved path."""

    def __init__(self, root: Path, is_strict: bool) -> None:
        self.root = root
        self.statuses: dict[Path, os.stat_result] = {}
        """Those of the files that no rule excludes. The scan ends once they exceed MAX_FILE_COUNT."""
        self.secret_paths: set[Path] = set()
        self.ignored_paths: set[Path] = set()
        self.tracked_paths: set[Path] = set()
        repository_path = find_repository(root)
        rules = IgnoreRules(is_strict=is_strict)
        for parent in reversed(root.parents):
            if repository_path and parent.is_relative_to(repository_path):
                rules = rules.enter_directory(parent)
        self.is_root_ignored = bool(rules.find_ignored_paths([root]))
        """If so, the scan treats `root` as a directory outside the repository."""
        if repository_path is None or self.is_root_ignored:
            rules = read_global_rules(root, is_strict)
        elif repository_path != root:
            self._add_tracked_paths(repository_path)
        self._scan_directory(root, rules)

    def format_paths(self, paths: Iterable[Path]) -> list[str]:
        return sorted(path.relative_to(self.root).as_posix() for path in paths)

    def list_ambiguous_paths(self) -> list[Path]:
        """Return the tracked files that an ignore pattern matches. Each may be code, or data that was once added."""
        return [
            path
            for path in self.tracked_paths
            if not self.ignored_paths.isdisjoint([path, *path.parents])
            and os.path.lexists(path)
            and not _match_name(path, (*_GENERATED_NAMES, *_SECRET_NAMES, *_PLACEHOLDER_NAMES))
        ]

    def _add_tracked_paths(self, repository_path: Path) -> None:
        self.tracked_paths.update(path for path in list_tracked_paths(repository_path) if self.root in path.parents)

    def _scan_directory(self, parent: Path, rules: IgnoreRules) -> None:
        rules = rules.enter_directory(parent)
        if is_repository(parent):
            self.tracked_paths.discard(parent)
            self._add_tracked_paths(parent)
        paths = [path for path in sorted(parent.iterdir()) if not _match_name(path, _GENERATED_NAMES)]
        self.ignored_paths |= rules.find_ignored_paths(paths)
        for path in paths:
            if path in self.ignored_paths or len(self.statuses) > MAX_FILE_COUNT:
                continue
            is_directory = stat.S_ISDIR((status := path.lstat()).st_mode)
            if is_directory and (path / "pyvenv.cfg").exists():
                continue
            if _match_name(path, _SECRET_NAMES) or (is_directory and _is_site_directory(path)):
                self.secret_paths.add(path)
            elif is_directory:
                self._scan_directory(path, rules)
            elif stat.S_ISREG(status.st_mode):
                self.statuses[path] = status
            else:
                kind = "a symbolic link" if stat.S_ISLNK(status.st_mode) else "no regular file"
                raise SwarmLedgerError(f"{path} is {kind}; replace it with a file, or list it in a .gitignore file")


def select_files(code_directory: Path, site: Site | None) -> Selection:
    """Read the files that Git does not ignore. `site` is the one whose tokens and key the content must not have."""
    scan = _scan_code_directory(code_directory, is_strict=True)
    if scan.is_root_ignored:
        raise SwarmLedgerError(
            f"the repository {find_repository(scan.root)} ignores all of {code_directory}, so its patterns do not "
            "separate code from data there; remove the pattern that `git check-ignore -v` shows, or move the code"
        )
    if paths := scan.format_paths(scan.list_ambiguous_paths()):
        raise SwarmLedgerError(
            f"Git tracks files in {code_directory} that an ignore pattern matches: {format_list(paths)}; to ship one, "
            "negate the pattern with '!' in .gitignore, and to keep it at this site, run `git rm --cached` on it"
        )
    return _read_selection(scan, site)


def read_installed_files(code_directory: Path, site: Site, expected_paths: Iterable[str]) -> dict[str, CodeFile]:
    """Read a copy of shipped code. This site's ignore rules exclude none of the archive's `expected_paths`."""
    scan = _scan_code_directory(code_directory, is_strict=False)
    paths = {path: scan.root / path for path in expected_paths}
    files = {name: _read_file(path, path.stat()) for name, path in paths.items() if path.is_file()}
    return _read_selection(scan, site).files | files


def _scan_code_directory(code_directory: Path, *, is_strict: bool) -> _DirectoryScan:
    root = Path(os.path.realpath(code_directory))
    if not root.is_dir():
        raise SwarmLedgerError(f"the code's directory {code_directory} does not exist")
    if _is_site_directory(root):
        raise SwarmLedgerError(f"{code_directory} is a site directory; keep the code in a directory of its own")
    return _DirectoryScan(root, is_strict)


def _read_selection(scan: _DirectoryScan, site: Site | None) -> Selection:
    names = {path: path.relative_to(scan.root).as_posix() for path in scan.statuses}
    check_sizes({names[path]: status.st_size for path, status in scan.statuses.items()})
    secrets, files, secret_paths = _read_secrets(site) if site else {}, dict[str, CodeFile](), set(scan.secret_paths)
    for path, status in scan.statuses.items():
        content = (file := _read_file(path, status)).content
        if _has_private_key(content) or content.strip() in secrets or TOKEN_PATTERN.fullmatch(content.strip()):
            secret_paths.add(path)
        elif source := next((source for secret, source in secrets.items() if secret in content), None):
            raise SwarmLedgerError(f"{path} contains the secret in {source}; remove it from the code")
        elif TOKEN_PATTERN.search(content):
            raise SwarmLedgerError(f"{path} contains a trainer's token; remove it from the code")
        else:
            files[names[path]] = file
    omitted_paths = scan.tracked_paths - scan.statuses.keys() - secret_paths
    return Selection(files, scan.format_paths(secret_paths), scan.format_paths(omitted_paths))


def _read_file(path: Path, status: os.stat_result) -> CodeFile:
    return CodeFile(path.read_bytes(), bool(status.st_mode & stat.S_IXUSR))


def _is_site_directory(path: Path) -> bool:
    names = directory.IDENTITY_KEY_NAME, directory.API_TOKEN_NAME, directory.GENESIS_NAME
    return (path / directory.CONFIG_NAME).exists() and any((path / name).exists() for name in names)


def _match_name(path: Path, patterns: Sequence[str]) -> bool:
    return any(fnmatch.fnmatchcase(path.name, pattern) for pattern in patterns)


def _list_pem_key_lines(content: bytes) -> list[bytes]:
    return [line for body in _PEM_KEY_PATTERN.findall(content) for line in _BASE64_LINE_PATTERN.findall(body)]


def _has_private_key(content: bytes) -> bool:
    try:
        load_der_private_key(content, password=None, unsafe_skip_rsa_key_validation=True)
    except ValueError:
        return bool(_list_pem_key_lines(content))
    except (TypeError, UnsupportedAlgorithm):
        # TypeError means an encrypted key.
        return True
    return True


def _read_secrets(site: Site) -> dict[bytes, Path]:
    """Return the file of each token and of each line of the site's keys. A study's user may lack access to some."""
    secrets, root_path = dict[bytes, Path](), site.root_path
    for path in (site.identity_key_path, *(Site(root_path).resolve_tls_paths() or ())):
        with contextlib.suppress(OSError):
            secrets |= dict.fromkeys(_list_pem_key_lines(path.read_bytes()), path)
    for path in (*root_path.glob("*.token"), *root_path.glob(f"{directory.STUDIES_NAME}/*/*.token")):
        with contextlib.suppress(OSError):
            secrets[path.read_bytes().strip()] = path
    return {secret: path for secret, path in secrets.items() if len(secret) >= _MIN_SECRET_BYTES}
