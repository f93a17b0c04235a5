"""Which files of a directory are its code. The result leaves the site, so it must have no data and no secrets."""

import contextlib
import fnmatch
import os
import re
import stat
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import load_der_private_key

from swarmledger.code.archive import MAX_FILE_COUNT, RESERVED_NAMES, CodeFile, check_sizes
from swarmledger.code.ignore_rules import IgnoreRule, parse_rules
from swarmledger.errors import SwarmLedgerError
from swarmledger.site import directory
from swarmledger.site.directory import Site

_GENERATED_NAMES = *RESERVED_NAMES, "*.pyc", ".DS_Store"
_SECRET_NAMES = (
    *(directory.IDENTITY_KEY_NAME, directory.CONFIG_NAME, directory.AGENT_CONFIG_NAME),
    *("*.token", "local-tensors-*", "local-tensor-history"),
    *("*.env", ".env.*", ".envrc", ".netrc", ".ssh", "*.p12", "*.pfx", "*.jks"),
)
# Wherever it is in a file, also in a string literal or in JSON. The label without a Base64 body is no key.
_PEM_KEY_PATTERN = re.compile(rb"-----BEGIN [A-Z0-9 ]*PRIVATE KEY[A-Z ]*-----((?:(?!-----).){,65536})", re.DOTALL)
_BASE64_LINE_PATTERN = re.compile(rb"[A-Za-z0-9+/]{40,}")
_TRAINER_TOKEN_PATTERN = re.compile(rb"trainer-[0-9a-f]{64}")
# A shorter token, which an operator may have chosen, could occur in any file.
_MIN_SECRET_BYTES = 16


class Selection(NamedTuple):
    files: dict[str, CodeFile]
    secret_paths: list[str]
    """What was left out because it has secrets of the site."""


class _IgnoreFile(NamedTuple):
    base_directory: Path
    rules: list[IgnoreRule]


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
        if _has_private_key(content) or content.strip() in secrets or _TRAINER_TOKEN_PATTERN.fullmatch(content.strip()):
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
        if _match_name(path, _GENERATED_NAMES) or _is_ignored(path, is_directory, ignore_files):
            continue
        if is_directory and (path / "pyvenv.cfg").exists():
            continue
        if _match_name(path, _SECRET_NAMES) or (is_directory and _is_site_directory(path)):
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


def _match_name(path: Path, patterns: Sequence[str]) -> bool:
    return any(fnmatch.fnmatchcase(path.name, pattern) for pattern in patterns)


def _is_ignored(path: Path, is_directory: bool, ignore_files: Sequence[_IgnoreFile]) -> bool:
    """As in Git, the last matching pattern of the innermost file decides."""
    for base_directory, rules in reversed(ignore_files):
        relative_path = os.fsencode(path.relative_to(base_directory))
        for rule in reversed(rules):
            if rule.match_path(relative_path, is_directory):
                return not rule.is_negated
    return False


def _read_ignore_files(base_directory: Path) -> Iterator[_IgnoreFile]:
    for path in (base_directory / ".git/info/exclude", base_directory / ".gitignore"):
        if path.is_file():
            yield _IgnoreFile(base_directory, _read_rules(path))


def _read_rules(path: Path) -> list[IgnoreRule]:
    try:
        return parse_rules(path.read_bytes())
    except ValueError as error:
        raise SwarmLedgerError(f"{path}: {error}") from error


def _read_global_rules(repository_path: Path) -> list[IgnoreRule]:
    """Read Git's `core.excludesFile`, or its default. Git resolves the setting, which may be in an included file."""
    path = Path(os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config"), "git/ignore")
    arguments = ["git", "config", "--null", "--path", "--get", "core.excludesFile"]
    with contextlib.suppress(FileNotFoundError):
        result = subprocess.run(arguments, cwd=repository_path, capture_output=True, check=False)
        # Exit code 1 means that the setting is absent.
        if result.returncode > 1:
            raise SwarmLedgerError(f"cannot read Git's core.excludesFile: {os.fsdecode(result.stderr).strip()}")
        if not result.returncode:
            path = repository_path / os.fsdecode(result.stdout.rstrip(b"\0"))
    return _read_rules(path) if os.path.isfile(path) else []


def _read_outer_ignore_files(root: Path) -> list[_IgnoreFile]:
    """Return those of the repository around `root`. A directory that it ignores as a whole is no part of it.

    The user's global rules come first, and also apply outside a repository.
    """
    paths, ignore_files = [root, *root.parents], list[_IgnoreFile]()
    depth = next((index for index, path in enumerate(paths) if (path / ".git").exists()), 0)
    for path in reversed(paths[:depth]):
        ignore_files += _read_ignore_files(path.parent)
        if _is_ignored(path, True, ignore_files):
            depth, ignore_files = 0, []
            break
    return [_IgnoreFile(paths[depth], _read_global_rules(paths[depth])), *ignore_files]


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
