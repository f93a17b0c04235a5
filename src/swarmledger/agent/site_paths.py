"""Which of the site's files a trainer sees. `isolation.py` enforces it."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

from swarmledger.agent.isolation import create_isolated_command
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
    return sorted(map(str, real_paths))


def _choose_tls_path(key_path: Path) -> Path:
    """Return the key's directory if that has only keys and certificates, because a renewal replaces the file."""
    with contextlib.suppress(OSError):
        if all(path.suffix in _TLS_SUFFIXES for path in key_path.parent.iterdir()):
            return key_path.parent
    return key_path


def list_hidden_work_paths(root_path: Path, work_path: Path) -> list[str]:
    """Return the other studies' directories beside `work_path`, which have the tokens of their runs.

    Their parent also covers later studies. It is left out if it has other files, which the trainer may need.
    """
    study_names = {path.name for path in Site(root_path).studies_path.glob("*")}
    paths = [path for path in work_path.parent.iterdir() if path != work_path and path.name != OWNER_NAME]
    study_paths = [path for path in paths if path.name in study_names]
    is_dedicated = bool(study_names) and study_paths == paths
    return [os.path.realpath(path) for path in (*study_paths, *([work_path.parent] if is_dedicated else []))]


def list_visible_paths(root_path: Path, site_path: Path, work_path: Path) -> list[str]:
    """Return the study's `work_path` and sockets, and the operator's own directories, such as a virtual environment."""
    socket_path = site_path / SOCKET_DIRECTORY_NAME
    with contextlib.suppress(OSError):
        socket_path.mkdir(mode=0o711, exist_ok=True)
    real_root = root_path.resolve()
    own_paths = [path for path in real_root.iterdir() if path.name not in _PRIVATE_NAMES and os.path.isdir(path)]
    # The peer names its socket by a path that may lead through a link in the hidden studies/.
    socket_paths = socket_path.resolve(), real_root / socket_path.relative_to(root_path)
    return sorted({str(path) for path in (work_path.absolute(), work_path.resolve(), *socket_paths, *own_paths)})


def check_isolation(root_path: Path) -> None:
    """Raise SwarmLedgerError if this machine cannot hide the site's files."""
    visible_paths = list_visible_paths(root_path, root_path, root_path)
    command = create_isolated_command([sys.executable, "-ISc", ""], list_hidden_paths(root_path), visible_paths)
    result = subprocess.run(command, cwd="/", stdin=subprocess.DEVNULL, capture_output=True, errors="replace")
    if result.returncode:
        raise SwarmLedgerError(result.stderr.strip())
