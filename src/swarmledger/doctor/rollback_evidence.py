"""Checks of what shows a rollback of the data directory: the markers in shared memory, and the `vote_witness`."""

import os
import subprocess

from swarmledger.site.directory import Site

_MAX_SYSTEM_USER_ID = 999
_LOGIND_NAME = "org.freedesktop.login1"
_QUERY_TIMEOUT_SECONDS = 5


def describe_marker_removal() -> str | None:
    """Return a warning if systemd-logind deletes this user's files in /dev/shm at the user's last logout."""
    if os.geteuid() <= _MAX_SYSTEM_USER_ID:
        return None
    query = ["busctl", "get-property", _LOGIND_NAME, "/org/freedesktop/login1", f"{_LOGIND_NAME}.Manager", "RemoveIPC"]
    try:
        output = subprocess.run(query, capture_output=True, timeout=_QUERY_TIMEOUT_SECONDS, check=True).stdout
    except (OSError, subprocess.SubprocessError):
        return None
    if output.split() != [b"b", b"true"]:
        return None
    return (
        "systemd deletes this user's markers in /dev/shm at logout, and the peer's next start then counts as a reboot; "
        "run the peer as a system user, or set RemoveIPC=no in /etc/systemd/logind.conf"
    )


def describe_witness_problem(site: Site) -> str | None:
    if (path := site.resolve_vote_witness()) is None:
        return None
    if not path.is_dir():
        return f"{path} is no directory, so the peer cannot start; mount or create it"
    if site.data_path.exists() and path.stat().st_dev == site.data_path.stat().st_dev:
        return f"{path} is on the file system of data/, so a snapshot of that would roll back both; move it elsewhere"
    return None
