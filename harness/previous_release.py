"""Extracts the previous release from the repository's history, so that tests can run it beside the installed one."""

import subprocess
from pathlib import Path

from harness import HarnessError
from harness.processes import Command, run_command

PREVIOUS_COMMIT = "0b10ace2"
PREVIOUS_SOFTWARE_VERSION = "0.5.0"


def extract_previous_release(directory: Path) -> Command:
    """Return a prefix with which a Python command imports that release. It has no native modules, and uses NumPy."""
    archive_path = directory / "source.tar"
    arguments = "-C", Path(__file__).parents[1], "archive", "--output", archive_path, PREVIOUS_COMMIT, "src"
    try:
        run_command(*arguments, command=["git"])
    except HarnessError as error:
        raise HarnessError(f"the tests of upgrades need a clone with the commit {PREVIOUS_COMMIT}: {error}") from None
    subprocess.run(["tar", "--extract", "--file", archive_path, "--directory", directory], check=True)
    # The package reads its version from the first distribution on the path.
    metadata_path = directory / "src" / f"swarmledger-{PREVIOUS_SOFTWARE_VERSION}.dist-info" / "METADATA"
    metadata_path.parent.mkdir()
    metadata_path.write_text(f"Name: swarmledger\nVersion: {PREVIOUS_SOFTWARE_VERSION}\n", encoding="utf-8")
    return "env", f"PYTHONPATH={directory / 'src'}"
