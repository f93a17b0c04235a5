"""Executes a command in a mount namespace without the site's files. journal/trainer-isolation.md has the design.

An empty file system covers each hidden directory, so it also hides the files that are created or replaced later. The
command runs in a second, nested user namespace, in which the kernel forbids even root to remove those mounts, or to
open /proc/PID/root of the peer.

Only a process with one thread can enter a user namespace. So this file runs as a script, with the standard library.
"""

import contextlib
import ctypes
import json
import os
import signal
import sys
from collections.abc import Sequence
from pathlib import Path

ISOLATION_EXIT_CODE = 126
NOT_EXECUTABLE_EXIT_CODE = 127

_CLONE_NEWNS, _CLONE_NEWUSER = 0x20000, 0x10000000
_MS_RDONLY, _MS_REMOUNT, _MS_BIND, _MS_REC = 0x1, 0x20, 0x1000, 0x4000


def create_isolated_command(
    command: Sequence[str], hidden_paths: Sequence[str], visible_paths: Sequence[str], list_path: Path
) -> list[str]:
    """`visible_paths` are inside `hidden_paths`. A path that does not exist is ignored.

    Both are written to `list_path`, because Linux limits an argument to 128 KiB.
    """
    list_path.write_text(json.dumps([hidden_paths, visible_paths]))
    return [sys.executable, "-I", "-S", __file__, str(list_path), *command]


def _check_result(function_name: str, result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}")


def _mount(source: str, target: Path, flags: int, file_system: bytes | None = None) -> None:
    arguments = os.fsencode(source), bytes(target), file_system, ctypes.c_ulong(flags), None
    _check_result(f"mount of {target}", ctypes.CDLL(None, use_errno=True).mount(*arguments))


def _create_id_map(name: str, own_id: int) -> str:
    """Root keeps all IDs, and so its access to other users' files. Any other user may map only itself."""
    if os.geteuid():
        return f"{own_id} {own_id} 1"
    ranges = map(str.split, Path("/proc/self", name).read_text().splitlines())
    return "\n".join(f"{first_id} {first_id} {id_count}" for first_id, _, id_count in ranges)


def _enter_namespaces() -> None:
    """Only a process outside the new user namespace may map several IDs, so a child writes the maps."""
    contents = {"setgroups": "deny"} if os.geteuid() else {}
    contents |= {
        name: _create_id_map(name, id_) for name, id_ in (("uid_map", os.geteuid()), ("gid_map", os.getegid()))
    }
    process_path, (read_descriptor, write_descriptor) = Path("/proc/self").resolve(), os.pipe()
    if not (child_pid := os.fork()):
        os.close(write_descriptor)
        os.read(read_descriptor, 1)
        try:
            for name, content in contents.items():
                (process_path / name).write_text(content)
        except OSError as error:
            os._exit(error.errno or 1)
        os._exit(0)
    try:
        _check_result("unshare", ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWUSER | _CLONE_NEWNS))
    finally:
        os.close(read_descriptor)
        os.close(write_descriptor)
        error_number = os.waitstatus_to_exitcode(os.waitpid(child_pid, 0)[1])
    if error_number:
        raise OSError(error_number, f"mapping the user and group IDs: {os.strerror(error_number)}")


def _replace_hidden_files(hidden_paths: set[Path], visible_paths: set[Path]) -> tuple[set[Path], set[Path]]:
    """Hide each file by its directory, whose other entries stay visible. A replaced file would lose its own mount."""
    directories = {path for path in hidden_paths if path.is_dir()}
    files, ruled_paths = hidden_paths - directories, directories | visible_paths
    parents, other_paths = set(), set[Path]()
    for parent in {path.parent for path in files}:
        if next((path for path in (parent, *parent.parents) if path in ruled_paths), None) not in directories:
            if parent == parent.parent:
                raise OSError("a key or token is directly in /, and needs a subdirectory")
            parents.add(parent)
            with contextlib.suppress(PermissionError):
                other_paths.update(parent.iterdir())
    return directories | parents, (visible_paths | other_paths) - files


def _hide_paths(hidden_paths: set[Path], visible_paths: set[Path]) -> None:
    working_directory = os.getcwd()
    hidden_paths, visible_paths = _replace_hidden_files(hidden_paths, visible_paths)
    _enter_namespaces()
    links = {path: os.readlink(path) for path in visible_paths if path.is_symlink()}
    mounted_paths = set(filter(os.path.exists, visible_paths - links.keys()))
    descriptors = {parent: os.open(parent, os.O_PATH) for parent in {path.parent for path in mounted_paths}}
    covered_paths = []
    # A directory precedes its contents, so the rule of the longest path applies.
    for path in sorted(hidden_paths | links.keys() | mounted_paths):
        if path in hidden_paths:
            if path.is_dir():
                _mount("swarmledger", path, 0, b"tmpfs")
                covered_paths.append(path)
        elif not os.path.lexists(path):
            path.parent.mkdir(parents=True, exist_ok=True)
            if path in links:
                path.symlink_to(links[path])
            elif os.path.exists(source := f"/proc/self/fd/{descriptors[path.parent]}/{path.name}"):
                (path.mkdir if os.path.isdir(source) else path.touch)()
                _mount(source, path, _MS_BIND | _MS_REC)
    # A file that the command wrote there would be lost at its exit.
    for path in covered_paths:
        _mount("", path, _MS_REMOUNT | _MS_BIND | _MS_RDONLY)
    _enter_namespaces()
    os.chdir(working_directory)


def main() -> None:
    (hidden_texts, visible_texts), command = json.loads(Path(sys.argv[1]).read_text()), sys.argv[2:]
    try:
        _hide_paths(set(map(Path, filter(os.path.exists, hidden_texts))), set(map(Path, visible_texts)))
    except (OSError, AttributeError) as error:
        print(
            f"cannot hide the site's key from the trainer ({error}); permit user namespaces for this user, or confine "
            "the trainer with command_prefix and set hide_site_directory = false in agent.toml",
            file=sys.stderr,
        )
        sys.exit(ISOLATION_EXIT_CODE)
    # Python ignores these signals, which the command would inherit.
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    try:
        os.execvp(command[0], command)
    except OSError as error:
        print(f"cannot execute {command[0]!r}: {error.strerror}", file=sys.stderr)
        sys.exit(NOT_EXECUTABLE_EXIT_CODE)


if __name__ == "__main__":
    main()
