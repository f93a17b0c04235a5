"""Which paths Git ignores. Git itself decides in a repository, and Dulwich's patterns decide outside one."""

import codecs
import contextlib
import io
import os
import re
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from dulwich.config import StackedConfig
from dulwich.ignore import Pattern, read_ignore_patterns
from dulwich.wildmatch import MalformedPattern

from swarmledger.errors import SwarmLedgerError

# Git sets the first four for a hook, in which they select the hook's repository. The others change Git's output.
_OMITTED_VARIABLE_PREFIXES = (
    *("GIT_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE", "GIT_COMMON_DIR"),
    *("GIT_TRACE", "GIT_LITERAL_PATHSPECS", "GIT_GLOB_PATHSPECS", "GIT_NOGLOB_PATHSPECS", "GIT_ICASE_PATHSPECS"),
)
# A final unpaired backslash and `//` match nothing in Git, and `a**/b` does not match what Git's manual says.
_AMBIGUOUS_LINE_PATTERN = re.compile(rb"(?<!\\)(\\\\)*\\/?\r?$|[^/*!]\*{2,}/|//")


class _IgnoreFile(NamedTuple):
    base_directory: Path
    patterns: list[Pattern]


class IgnoreRules(NamedTuple):
    """The rules for the entries of one directory. A nested repository is subject to the enclosing rules too."""

    ignore_files: tuple[_IgnoreFile, ...] = ()
    """Those outside any repository, by increasing precedence."""
    repository_paths: tuple[Path, ...] = ()
    is_strict: bool = True
    """Whether a malformed pattern is an error. Git skips it, and so includes the files that it was meant for."""

    def enter_directory(self, path: Path) -> "IgnoreRules":
        """Return the rules for the entries of `path`."""
        ignore_file = _IgnoreFile(path, _read_patterns(path / ".gitignore", self.is_strict))
        if is_repository(path):
            exclude_name = _run_git(path, ["rev-parse", "--git-path", "info/exclude"]).removesuffix(b"\n")
            for exclude_path in (path / os.fsdecode(exclude_name), _find_excludes_file(path)):
                _read_patterns(exclude_path, self.is_strict)
            return self._replace(repository_paths=(*self.repository_paths, path))
        return self if self.repository_paths else self._replace(ignore_files=(*self.ignore_files, ignore_file))

    def find_ignored_paths(self, paths: Sequence[Path]) -> set[Path]:
        """Return those of `paths` that a pattern excludes, whether or not Git tracks them."""
        ignored_paths = set(filter(self._match_ignore_files, paths))
        for repository_path in self.repository_paths:
            # The prefix keeps Git from parsing a leading colon as pathspec magic.
            names = b"".join(b"./" + os.fsencode(path.relative_to(repository_path)) + b"\0" for path in paths)
            ignored_paths.update(_list_git_paths(repository_path, ["check-ignore", "--no-index", "--stdin"], names))
        return ignored_paths

    def _match_ignore_files(self, path: Path) -> bool:
        """As in Git, the last matching pattern of the innermost file decides."""
        is_directory = path.is_dir() and not path.is_symlink()
        for base_directory, patterns in reversed(self.ignore_files):
            relative_path = os.fsencode(path.relative_to(base_directory))
            for pattern in reversed(patterns):
                if pattern.matches(relative_path, is_directory):
                    return pattern.is_exclude
        return False


def is_repository(path: Path) -> bool:
    return os.path.lexists(path / ".git")


def find_repository(path: Path) -> Path | None:
    """Return the root of the innermost working tree that contains `path`."""
    return next(filter(is_repository, [path, *path.parents]), None)


def read_global_rules(base_directory: Path, is_strict: bool) -> IgnoreRules:
    """Return the user's `core.excludesFile`, for a `base_directory` that is in no repository."""
    patterns = _read_patterns(_find_excludes_file(base_directory), is_strict)
    return IgnoreRules((_IgnoreFile(base_directory, patterns),), is_strict=is_strict)


def list_tracked_paths(repository_path: Path) -> list[Path]:
    return _list_git_paths(repository_path, ["ls-files", "--cached"])


def _find_excludes_file(directory: Path) -> Path:
    """Return `core.excludesFile` for `directory`. Dulwich reads fewer sources, so it only replaces a missing Git."""
    name = os.fsencode(Path(os.environ.get("XDG_CONFIG_HOME") or "~/.config", "git/ignore"))
    if shutil.which("git"):
        output = _run_git(directory, ["config", "--null", "--path", "--get", "core.excludesFile"])
        name = output.removesuffix(b"\0") if output else name
    else:
        try:
            with contextlib.suppress(KeyError):
                name = StackedConfig.default().get((b"core",), b"excludesFile")
        except ValueError as error:
            raise SwarmLedgerError(f"cannot read core.excludesFile from Git's configuration: {error}") from error
    return directory / os.path.expanduser(os.fsdecode(name))


def _read_patterns(path: Path, is_strict: bool) -> list[Pattern]:
    content = path.read_bytes().removeprefix(codecs.BOM_UTF8) if os.path.isfile(path) else b""
    patterns = list[Pattern]()
    for line_number, line in enumerate(io.BytesIO(content), 1):
        if b"\0" in line and is_strict:
            raise SwarmLedgerError(f"{path}: line {line_number} is no text; save the file as UTF-8")
        try:
            if not line.startswith(b"#") and (match := _AMBIGUOUS_LINE_PATTERN.search(line)):
                raise MalformedPattern(f"{os.fsdecode(match[0])!r} is ambiguous")
            patterns += map(Pattern, read_ignore_patterns(io.BytesIO(line)))
        except MalformedPattern as error:
            if is_strict:
                raise SwarmLedgerError(
                    f"{path}: line {line_number} is malformed ({error}); correct or remove it"
                ) from None
    return patterns


def _list_git_paths(repository_path: Path, arguments: list[str], input_bytes: bytes = b"") -> list[Path]:
    output = _run_git(repository_path, [*arguments, "-z"], input_bytes)
    return [repository_path / os.fsdecode(name) for name in output.split(b"\0")[:-1]]


def _run_git(repository_path: Path, arguments: list[str], input_bytes: bytes = b"") -> bytes:
    """Return Git's output. A warning is an error, because Git only warns of an unreadable ignore file."""
    environment = {name: text for name, text in os.environ.items() if not name.startswith(_OMITTED_VARIABLE_PREFIXES)}
    command = ["git", "-c", "core.fsmonitor=", *arguments]
    try:
        result = subprocess.run(command, cwd=repository_path, env=environment, input=input_bytes, capture_output=True)
    except OSError as error:
        raise SwarmLedgerError(
            f"{repository_path} is a Git repository, and `git` cannot be executed ({error.strerror}); install Git, or "
            "copy the code out of the repository"
        ) from error
    # `check-ignore` exits with code 1 if no path is ignored, and `config` if the setting is absent.
    if result.stderr or result.returncode not in (0, 1):
        cause = " ".join(os.fsdecode(result.stderr).split()) or f"exit code {result.returncode}"
        raise SwarmLedgerError(f"cannot determine which files Git ignores in {repository_path}: {cause}")
    return result.stdout
