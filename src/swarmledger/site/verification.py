"""Offline verification of a site's entries, models and shared files."""

import dataclasses

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.shared_files import FileIndex, describe_file
from swarmledger.ledger.state import create_initial_state
from swarmledger.site.entry_verification import verify_entries
from swarmledger.site.model_file import ProgressCallback, ignore_progress
from swarmledger.site.reader import SiteReader
from swarmledger.site.results import list_result_decisions, verify_decisions
from swarmledger.storage.models import CorruptModelError
from swarmledger.storage.shared_files import list_stored_hashes, read_stored_file


@dataclasses.dataclass
class ModelReport:
    valid_hashes: list[bytes] = dataclasses.field(default_factory=list)
    errors: dict[bytes, str] = dataclasses.field(default_factory=dict)


def verify_ledger(reader: SiteReader, on_progress: ProgressCallback = ignore_progress) -> None:
    """Check the hash chain from the genesis, every certificate and every rule that a voter checks."""
    contents, committed = reader.iterate_encoded_entries(reader.committed_round), None
    for _, committed in verify_entries(create_initial_state(reader.genesis), contents):  # noqa: B007
        on_progress(1)
    if committed is not None and hash_value(committed.entry) != reader.history.state.entry_hash:
        raise LedgerError(f"the stored entries end with round {committed.entry.round}, not {reader.committed_round}")
    verify_decisions(reader.history.state, list_result_decisions(reader))


def verify_models(reader: SiteReader, on_progress: ProgressCallback = ignore_progress) -> ModelReport:
    report = ModelReport()
    for model_hash in reader.models.list_models():
        try:
            reader.models.open_model(model_hash, lambda block: on_progress(len(block)))
            report.valid_hashes.append(model_hash)
        except CorruptModelError as error:
            # A running peer may have pruned the file since it was listed.
            if model_hash in reader.models.list_models():
                report.errors[model_hash] = str(error)
        except OSError as error:
            report.errors[model_hash] = f"cannot read the model {model_hash.hex()}: {error.strerror}"
    return report


def verify_shared_files(reader: SiteReader) -> tuple[list[str], list[bytes]]:
    """Return the errors of the stored files, and the hashes of the retained files that the site lacks."""
    errors, stored_hashes = list[str](), set[bytes]()
    for content_hash in list_stored_hashes(reader.disk):
        try:
            read_stored_file(reader.disk, content_hash, len)
        except FileNotFoundError:
            # A running peer has pruned the file since it was listed.
            continue
        except (OSError, SwarmLedgerError) as error:
            errors.append(f"{describe_file(content_hash, reader.command_state)} is corrupt or unreadable: {error}")
        stored_hashes.add(content_hash)
    index = FileIndex(reader.history)
    index.index_files((), reader.command_state)
    return errors, sorted({file_id.content_hash for file_id in index.retained_ids} - stored_hashes)
