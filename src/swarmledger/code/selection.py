"""Which files of a directory are its code. The result leaves the site, so it must have no data and no secrets."""

import contextlib
import os
import re
import stat
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from pathspec import GitIgnoreSpec

from swarmledger.code.archive import MAX_FILE_COUNT, RESERVED_NAMES, CodeFile, check_sizes
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import read_text
from swarmledger.site import directory
from swarmledger.site.directory import Site

_GENERATED_FILES = GitIgnoreSpec.from_lines([*RESERVED_NAMES, "*.pyc", ".DS_Store"])
_SECRET_FILES = GitIgnoreSpec.from_lines(
    [
        directory.IDENTITY_KEY_NAME,
        directory.CONFIG_NAME,
        "*.token",
        "local-tensors-*",
        "local-tensor-history",
        ".env",
        ".netrc",
        ".ssh",
    ]
)
_PRIVATE_KEY_PATTERN = re.compile(rb"^-----BEGIN [A-Z ]*PRIVATE KEY-----\r?$", re.MULTILINE)
_TRAINER_TOKEN_PATTERN = re.compile(rb"trainer-[0-9a-f]{64}")
# No file name has this character.
_END_MARKER = "\0"
# A shorter token, which an operator may have chosen, could occur in any file.
_MIN_SECRET_BYTES = 16


class Selection(NamedTuple):
    files: dict[str, CodeFile]
    secret_paths: list[str]
    """What was left out because it has secrets of the site."""


class _IgnoreFile(NamedTuple):
    base_directory: Path
    spec: GitIgnoreSpec


def select_files(code_directory: Path, site: Site | None) -> Selection:
    """Read the files that Git would not ignore. `site` is the one whose tokens and key the content must not have."""
    root = Path(os.path.realpath(code_directory))
    if not root.is_dir():
        raise SwarmLedgerError(f"the code's directory {code_directory} does not exist")
    if _is_site_directory(root):
        raise SwarmLedgerError(f"{code_directory} is a site directory; keep the code in a directory of its own")
    secret_paths, statuses = list[str](), dict[str, os.stat_result]()
    for path, status in _iterate_files(root, root, _read_outer_ignore_files(root), secret_paths):
        statuses[path] = status
        if len(statuses) > MAX_FILE_COUNT:
            break
    check_sizes({path: status.st_size for path, status in statuses.items()})
    secrets, files = _read_secrets(site) if site else {}, dict[str, CodeFile]()
    for path, status in statuses.items():
        content = (root / path).read_bytes()
        is_key_file = content.lstrip().startswith(b"-----BEGIN") and _PRIVATE_KEY_PATTERN.search(content)
        if is_key_file or content.strip() in secrets or _TRAINER_TOKEN_PATTERN.fullmatch(content.strip()):
            secret_paths.append(path)
        elif source := next((source for secret, source in secrets.items() if secret in content), None):
            raise SwarmLedgerError(f"{code_directory / path} contains the secret in {source}; remove it from the code")
        else:
            files[path] = CodeFile(content, bool(status.st_mode & stat.S_IXUSR))
    return Selection(files, sorted(secret_paths))


def _iterate_files(
    root: Path, parent: Path, ignore_files: Sequence[_IgnoreFile], secret_paths: list[str]
) -> Iterator[tuple[str, os.stat_result]]:
    """Yield the relative path and the status of each file below `parent`, and add to `secret_paths`."""
    ignore_files = [*ignore_files, *_read_ignore_files(parent)]
    for path in sorted(parent.iterdir()):
        status, relative_path = path.lstat(), path.relative_to(root).as_posix()
        is_directory = stat.S_ISDIR(status.st_mode)
        if _GENERATED_FILES.match_file(path.name) or _is_ignored(path, is_directory, ignore_files):
            continue
        if is_directory and (path / "pyvenv.cfg").exists():
            continue
        if _SECRET_FILES.match_file(path.name) or (is_directory and _is_site_directory(path)):
            secret_paths.append(relative_path)
        elif is_directory:
            yield from _iterate_files(root, path, ignore_files, secret_paths)
        elif stat.S_ISREG(status.st_mode):
            yield relative_path, status
        else:
            kind = "a symbolic link" if stat.S_ISLNK(status.st_mode) else "no regular file"
            raise SwarmLedgerError(f"{path} is {kind}; replace it with a file, or list it in a .gitignore file")


def _is_site_directory(path: Path) -> bool:
    names = directory.IDENTITY_KEY_NAME, directory.API_TOKEN_NAME, directory.GENESIS_NAME
    return (path / directory.CONFIG_NAME).exists() and any((path / name).exists() for name in names)


def _is_ignored(path: Path, is_directory: bool, ignore_files: Sequence[_IgnoreFile]) -> bool:
    """As in Git, the innermost file with a matching pattern decides."""
    for base_directory, spec in reversed(ignore_files):
        relative_path = f"{path.relative_to(base_directory).as_posix()}/{_END_MARKER}{'d' if is_directory else 'f'}"
        if (is_ignored := spec.check_file(relative_path).include) is not None:
            return is_ignored
    return False


def _read_ignore_files(base_directory: Path) -> Iterator[_IgnoreFile]:
    for path in (base_directory / ".git/info/exclude", base_directory / ".gitignore"):
        if path.is_file():
            try:
                yield _IgnoreFile(
                    base_directory, GitIgnoreSpec.from_lines(map(_terminate_pattern, read_text(path).split("\n")))
                )
            except (ValueError, re.error) as error:
                raise SwarmLedgerError(f"{path}: {error}") from error


def _terminate_pattern(line: str) -> str:
    """Return a pattern that matches only a whole path, followed by `_END_MARKER` and its type.

    pathspec also applies a directory's pattern to everything below it, so that `!*/` would include every data file.
    """
    negation, pattern = re.findall(r"\A(!?)((?:\\.|[^\\]|\\\Z)*?) *\Z", line)[0]
    if line.startswith("#") or not pattern.strip("/"):
        return ""
    type_pattern, pattern = "d" if pattern.endswith("/") else "?", pattern.removesuffix("/")
    pattern = pattern if "/" in pattern else f"**/{pattern}"
    return f"{negation}{pattern}{'/*' * pattern.endswith('/**')}/{_END_MARKER}{type_pattern}"


def _read_outer_ignore_files(root: Path) -> list[_IgnoreFile]:
    """Return those of the repository around `root`. A directory that it ignores as a whole is no part of it."""
    paths, ignore_files = [root, *root.parents], list[_IgnoreFile]()
    depth = next((index for index, path in enumerate(paths) if (path / ".git").exists()), 0)
    for path in reversed(paths[:depth]):
        ignore_files += _read_ignore_files(path.parent)
        if _is_ignored(path, True, ignore_files):
            return []
    return ignore_files


def _read_secrets(site: Site) -> dict[bytes, Path]:
    """Return the file of each line of the site's key and tokens. A study's user may lack access to some."""
    paths = [site.identity_key_path, *site.root_path.glob("*.token")]
    paths += site.root_path.glob(f"{directory.STUDIES_NAME}/*/*.token")
    secrets = dict[bytes, Path]()
    for path in paths:
        with contextlib.suppress(OSError):
            lines = (line.strip() for line in path.read_bytes().splitlines() if not line.startswith(b"-----"))
            secrets |= {line: path for line in lines if len(line) >= _MIN_SECRET_BYTES}
    return secrets
