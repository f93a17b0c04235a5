"""Gets a study's code from the site's peer. Both hashes are verified, so the files are those of the approved hash."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

from swarmledger.client.http import ApiConnection
from swarmledger.code.archive import hash_archive, parse_archive, write_files
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.code import compute_code_hash
from swarmledger.ledger.settings import StudyCode


def parse_description(description: Mapping[str, Any]) -> StudyCode:
    """`description` is the `code` of a status."""
    code = StudyCode(tuple(description["command"]), description["archive_hash"], description["archive_bytes"])
    if compute_code_hash(code).hex() != description["hash"]:
        raise SwarmLedgerError(f"the command and the archive of the code {description['hash']} give another hash")
    return code


def download_archive(connection: ApiConnection, code: StudyCode) -> bytes:
    with connection.open_response("GET", f"/v1/code/archives/{code.archive_hash}") as response:
        content = response.read()
    if hash_archive(content) != code.archive_hash:
        raise SwarmLedgerError(f"the download of the archive {code.archive_hash} has another hash")
    return content


def unpack_study_code(connection: ApiConnection, description: Mapping[str, Any], output_directory: Path) -> None:
    """Write the files of `description`, the `code` of a status, to a new or empty directory."""
    write_files(parse_archive(download_archive(connection, parse_description(description))), output_directory)
