"""Which of the site's files a trainer sees. `isolation.py` enforces it."""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from swarmledger.agent.isolation import create_isolated_command
from swarmledger.agent.runs import find_newest_run
from swarmledger.channels import SOCKET_DIRECTORY_NAME
from swarmledger.errors import SwarmLedgerError
from swarmledger.site import directory
from swarmledger.site.directory import Site

_PRIVATE_NAMES = (
    directory.IDENTITY_KEY_NAME,
    directory.API_TOKEN_NAME,
    directory.READ_TOKEN_NAME,
    directory.CONFIG_NAME,
    directory.DATA_NAME,
    directory.STUDIES_NAME,
    directory.TOKENS_NAME,
    directory.CODE_APPROVALS_NAME,
)
OWNER_NAME = ".site"
"""The file in `work_directory` that names its site."""
_TLS_SUFFIXES = ".cer", ".crt", ".csr", ".key", ".pem"


def list_hidden_paths(root_path: Path) -> list[str]:
    """Return the site directory, the API's TLS key, and each private file that a link has moved out of the site."""
    root = Site(root_path.resolve())
    site_paths = [root.path, *root.studies_path.glob("*")]
    paths = [*site_paths, *(path / name for path in site_paths for name in _PRIVATE_NAMES)]
    real_paths = {Path(os.path.realpath(path)) for path in paths if path == root.path or path.is_symlink()}
    if tls_paths := root.resolve_tls_paths():
        real_paths.add(_choose_tls_path(Path(os.path.realpath(tls_paths[1]))))
        if tls_paths[1].is_symlink():
            real_paths.add(tls_paths[1].parent.resolve() / tls_paths[1].name)
    return sorted(map(str, real_paths))


def _choose_tls_path(key_path: Path) -> Path:
    """Return the key's directory if that has only keys and certificates, because the others may be earlier keys."""
    with contextlib.suppress(OSError):
        if all(path.suffix in _TLS_SUFFIXES for path in key_path.parent.iterdir()):
            return key_path.parent
    return key_path


def list_hidden_work_paths(root_path: Path, work_path: Path) -> list[str]:
    """Return a consortium's `work_directory`, which has the tokens of other studies' runs, and its links to those."""
    if not any(Site(root_path).studies_path.glob("*")):
        return []
    paths = [path for path in work_path.parent.iterdir() if path != work_path and _is_study_path(root_path, path)]
    return [os.path.realpath(path) for path in (work_path.parent, *paths)]


def _is_study_path(root_path: Path, path: Path) -> bool:
    return os.path.lexists(Site(root_path).studies_path / path.name) or find_newest_run(path) is not None


def _list_own_work_paths(root_path: Path, work_directory: Path) -> list[Path]:
    """Return the operator's entries. The agent lists them, because it creates no study's directory meanwhile."""
    if work_directory == root_path or any(work_directory.is_relative_to(root_path / name) for name in _PRIVATE_NAMES):
        return []
    return [path for path in work_directory.iterdir() if not _is_study_path(root_path, path)]


def list_visible_paths(root_path: Path, site_path: Path, work_path: Path) -> list[str]:
    """Return the study's `work_path` and sockets, and the operator's own directories, such as a virtual environment."""
    socket_path = site_path / SOCKET_DIRECTORY_NAME
    with contextlib.suppress(OSError):
        socket_path.mkdir(mode=0o711, exist_ok=True)
    real_root = root_path.resolve()
    own_paths = [path for path in real_root.iterdir() if path.name not in _PRIVATE_NAMES and os.path.isdir(path)]
    if site_path != root_path:
        own_paths += _list_own_work_paths(real_root, work_path.parent.resolve())
    # The peer names its socket by a path that may lead through a link in the hidden studies/.
    socket_paths = socket_path.resolve(), real_root / socket_path.relative_to(root_path)
    return sorted({str(path) for path in (work_path.absolute(), work_path.resolve(), *socket_paths, *own_paths)})


def check_isolation(root_path: Path) -> None:
    """Raise SwarmLedgerError if this machine cannot hide the site's files."""
    hidden_paths, visible_paths = list_hidden_paths(root_path), list_visible_paths(root_path, root_path, root_path)
    with tempfile.NamedTemporaryFile() as file:
        command = create_isolated_command([sys.executable, "-ISc", ""], hidden_paths, visible_paths, Path(file.name))
        result = subprocess.run(command, cwd="/", stdin=subprocess.DEVNULL, capture_output=True, errors="replace")
    if result.returncode:
        raise SwarmLedgerError(result.stderr.strip())
