"""Shared files: content-addressed files of which the ledger records the hash, and which every member stores.

This module says which files a ledger names. `archive/file_replication.py` copies them.
"""

from collections.abc import Iterable
from typing import NamedTuple

from swarmledger.ledger.code import find_proposed_code
from swarmledger.ledger.commands.model_records import PublishedModel
from swarmledger.ledger.commands.records import CommandState
from swarmledger.ledger.governance import Proposal
from swarmledger.ledger.history import History
from swarmledger.ledger.settings import StudyCode, StudySettings

_PREFIX_BYTES = 8


class FileId(NamedTuple):
    content_hash: bytes
    """The SHA-256 of the file."""
    byte_count: int

    @property
    def prefix(self) -> bytes:
        """What a status lists. It covers the size, so that a record with a wrong size matches no stored file."""
        return self.content_hash[:_PREFIX_BYTES] + self.byte_count.to_bytes(_PREFIX_BYTES).lstrip(b"\0")


def get_archive_id(code: StudyCode) -> FileId:
    return FileId(bytes.fromhex(code.archive_hash), code.archive_bytes)


def get_model_id(model: PublishedModel) -> FileId:
    return FileId(model.model_hash, model.byte_count)


def list_settings_files(settings: StudySettings) -> list[FileId]:
    return [] if settings.code is None else [get_archive_id(settings.code)]


def list_earlier_codes(history: History) -> list[StudyCode]:
    """Return the versions that the study has replaced, the oldest first."""
    codes = dict.fromkeys(history.get_settings(round_number).code for round_number in history.settings_rounds)
    return [code for code in codes if code and code != history.state.settings.code]


class FileIndex:
    """The files that a member must store."""

    def __init__(self, history: History) -> None:
        self.current_ids: dict[FileId, None] = {}
        """Those of the settings in effect and of the open proposals."""
        self.retained_ids: dict[FileId, None] = {}
        """`model_ids`, and those of the current and all earlier settings, so that every round can be reproduced."""
        self.required_ids: dict[FileId, None] = {}
        """`current_ids` and `retained_ids`."""
        self.model_ids: dict[FileId, None] = {}
        """Those of the published models."""
        self.retracted_ids: set[FileId] = set()
        """Those of the retracted models, unless they are required under another name."""
        self._history = history
        self._earlier_ids: dict[int, list[FileId]] = {}

    def index_files(self, proposals: Iterable[Proposal], command_state: CommandState) -> None:
        """Call this after each change of the history or of the open `proposals`."""
        history, settings = self._history, self._history.state.settings
        for round_number in history.settings_rounds:
            if round_number not in self._earlier_ids:
                self._earlier_ids[round_number] = list_settings_files(history.get_settings(round_number))
        proposed_codes = filter(None, (find_proposed_code(settings, proposal.change) for proposal in proposals))
        self.current_ids = dict.fromkeys([*list_settings_files(settings), *map(get_archive_id, proposed_codes)])
        self.model_ids = {get_model_id(item): None for item in command_state.published_models if not item.is_retracted}
        earlier_ids = {item: None for items in self._earlier_ids.values() for item in items}
        self.retained_ids = dict.fromkeys(list_settings_files(settings)) | earlier_ids | self.model_ids
        self.required_ids = self.current_ids | self.retained_ids
        required_hashes = {item.content_hash for item in self.required_ids}
        self.retracted_ids = {
            get_model_id(item) for item in command_state.published_models if item.model_hash not in required_hashes
        }


def describe_file(content_hash: bytes, command_state: CommandState) -> str:
    names = [model.name for model in command_state.published_models if model.model_hash == content_hash]
    return (
        f"the published model {names[-1]!r} ({content_hash.hex()})"
        if names
        else f"the code archive {content_hash.hex()}"
    )
