"""Read-only access to a site's data directory, whether its peer is running or stopped.

A reader sees the entries that were stored when it was opened. If the database is corrupt, it sees the intact prefix.
"""

import contextlib
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Self

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.commands.records import CommandState, list_evaluations
from swarmledger.ledger.commands.studies import Catalog
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import CommittedDecision, CommittedEntry, Entry, Evaluation
from swarmledger.ledger.governance import SignedApprovals
from swarmledger.ledger.history import History
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.segment import Fork
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState, apply_decision
from swarmledger.ledger.views import describe_entry, describe_genesis
from swarmledger.site.directory import ABANDONED_NAME, DELETED_NAME, Site
from swarmledger.storage.data_directory import (
    APPROVALS_PREFIX,
    EVALUATION_PREFIX,
    FORK_NAME,
    OFFLINE_LOSS_NAME,
    OfflineLoss,
    check_directory_markers,
    check_study,
    is_copy_without_last_vote,
    read_stored_key,
)
from swarmledger.storage.database import CorruptDatabaseError, Database
from swarmledger.storage.decisions import read_decisions
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.history import create_history, load_history, replay_entries
from swarmledger.storage.last_commit import read_last_commit
from swarmledger.storage.last_vote import is_original_directory
from swarmledger.storage.models import LOST_MODELS_NAME, ModelFiles, StoredModel, create_layout
from swarmledger.storage.removal import read_replicated_removal_round
from swarmledger.storage.shared_files import list_stored_hashes, read_stored_file
from swarmledger.storage.votes import lacks_last_vote, read_voter

_NO_LEDGER_ERROR = "the data directory has no ledger: its database is missing or empty"
LOST_VOTE_ERROR = "the database lacks later votes of this site"


class SiteReader:
    """Opening it reads a snapshot and the later entries, and checks the pages. `is_thorough` adds all checksums."""

    def __init__(self, site: Site, *, is_thorough: bool = False) -> None:
        self.site = site
        self.genesis = site.read_genesis()
        self.disk = LocalDisk(site.data_path, read_only=True)
        self.models = ModelFiles(self.disk, create_layout(self.genesis))
        self.history = History(self.genesis)
        self.voter = None
        self.stored_key: Key | None = None
        """That of the site that wrote the database."""
        self.is_current = False
        """Whether the volatile marker shows that the directory holds all of its votes."""
        self.is_rolled_back = False
        """Whether the marker has a later vote, as after a restore or after damage to the write-ahead log."""
        self.is_incomplete_copy = False
        """Whether the files are a copy whose database lacks the last vote. Its entries are valid nevertheless."""
        self.lacks_last_commit = False
        """Whether data/last-commit is ahead of the database. Except in a copy, that is a `database_error`."""
        self.lost_hashes: list[bytes] = []
        """The models that the peer found on no member's disk."""
        self.fork: Fork | None = None
        self.pending_evaluations: list[Evaluation] = []
        """Those that may be in no entry yet."""
        self.addresses: dict[Key, str | None] = {}
        """The addresses that members have announced, which override those in the ledger."""
        self.studies: Catalog = ()
        """A consortium's proposals, with the decisions of the open round."""
        self.decisions: list[CommittedDecision] = []
        """Those of the open round."""
        self.replicated_removal_round = 0
        self.database_error: str | None = None
        self._database: Database | None = None
        self._open_state = self.history.state
        try:
            # This is read before the database, so that a commit of a running peer is no loss.
            recorded_position = read_last_commit(site.data_path)
            is_original = is_original_directory(self.disk)
            file_damage = self.disk.find_header_damage() or self.disk.find_log_damage(is_original=is_original)
            self._database = Database(self.disk, read_only=True)
            check_study(self._database, self.genesis)
            self.stored_key = read_stored_key(self._database)
            self.fork = self._database.read_value(FORK_NAME, Fork)
            self._database.check_index_size()
            # The vote is read before the entries, so a vote that a running peer replaces meanwhile is in `history`.
            self.is_current, self.is_rolled_back = check_directory_markers(self.disk, self._database)
            self.voter = read_voter(self._database)
            decisions = read_decisions(self._database)
            self.history = load_history(self._database, self.genesis)
            self._read_pending_records(self._database, decisions)
            self.lost_hashes = self._database.read_value(LOST_MODELS_NAME, list[bytes]) or []
            self.replicated_removal_round = read_replicated_removal_round(self._database)
            if is_thorough:
                self._database.check_integrity()
            else:
                self._database.check_pages()
            if loss := self._database.read_value(OFFLINE_LOSS_NAME, OfflineLoss):
                self.is_current, self.is_rolled_back = False, True
            self.is_incomplete_copy = is_copy_without_last_vote(self.disk, self._database, self.history.state)
            self.lacks_last_commit = self.open_state.position < recorded_position
            if file_damage is not None:
                self.database_error = str(CorruptDatabaseError(file_damage))
            elif self.voter is None or (loss and loss.is_empty):
                self.database_error = _NO_LEDGER_ERROR
            elif (is_original and lacks_last_vote(self.disk, self._database)) or (loss and loss.is_damaged):
                self.database_error = LOST_VOTE_ERROR
            elif is_original and self.lacks_last_commit:
                self.database_error = "the database lacks the last entries or decisions that this site has stored"
            elif self._lacks_final_records():
                self.database_error = "the study is deleted, and this site lacks the last records of its ledger"
        except CorruptDatabaseError as error:
            self.database_error = str(error)
            if self._database is None:
                with contextlib.suppress(CorruptDatabaseError):
                    self._database = Database(self.disk, read_only=True, may_be_truncated=True)
                    self.fork = self._database.read_value(FORK_NAME, Fork)
            self._load_intact_prefix()
        except sqlite3.Error as error:
            raise SwarmLedgerError(f"cannot read the database in {site.data_path}: {error}") from error

    def _lacks_final_records(self) -> bool:
        """See `record_final_decisions`. The file is empty at a former member, and after a deletion by release 0.5.0."""
        try:
            content, state = (self.site.path / DELETED_NAME).read_bytes(), self.history.state
        except FileNotFoundError:
            return False
        if (self.site.path / ABANDONED_NAME).exists():
            return False
        if content.isdigit():
            record_count = state.final_record_count - len(state.decisions) + len(self.decisions)
            return not state.is_finished or record_count < int(content)
        return not state.is_finished and self.stored_key in state.members.keys

    def _read_pending_records(self, database: Database, decisions: tuple[CommittedDecision, ...]) -> None:
        """`decisions` were read before the entries, so a running peer may have replaced them with one."""
        state = self.history.state
        with contextlib.suppress(LedgerError):
            for committed in decisions:
                state = apply_decision(state, committed.decision)
                self.decisions.append(committed)
        evaluations = database.read_values(EVALUATION_PREFIX, Evaluation) + list_evaluations(state.list_commands())
        self.pending_evaluations = list({item.signature: item for item in evaluations}.values())
        records = database.read_values(APPROVALS_PREFIX, SignedApprovals) if state.needs_import else []
        self.addresses = {record.signer: record.address for record in records} | dict(state.command_state.addresses)
        self.studies, self._open_state = state.command_state.studies, state

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        if self._database is not None:
            self._database.close()

    @property
    def committed_round(self) -> int:
        return self.history.state.round

    @property
    def open_state(self) -> StudyState:
        """That after `decisions`."""
        return self._open_state if self.decisions else self.history.state

    @property
    def command_state(self) -> CommandState:
        return self.open_state.command_state

    @property
    def is_empty(self) -> bool:
        return self.database_error == _NO_LEDGER_ERROR

    def check_database(self) -> None:
        if self.database_error is not None:
            raise SwarmLedgerError(
                f"{self.site.data_path}: {self.database_error}; the entries up to round {self.committed_round} are "
                "readable, and `swarmledger run` recovers from the other members"
            )

    def check_history(self, first_round: int) -> None:
        """Require the entries from `first_round` on."""
        if first_round < self.history.first_round:
            raise SwarmLedgerError(
                f"{self.site.data_path} started from a checkpoint at round {self.history.first_round}, and does not "
                "have all earlier entries yet; repeat this after `swarmledger run` has fetched them"
            )

    def scan_entries(self, first_round: int) -> None:
        """Fall back to the intact prefix if an entry from `first_round` on is corrupt, which a snapshot hides."""
        self.check_history(first_round)
        try:
            for _ in self.iterate_encoded_entries(self.committed_round, first_round):
                pass
        except CorruptDatabaseError as error:
            self.database_error = str(error)
            self._load_intact_prefix()

    def discard_forked_entries(self) -> None:
        """Fall back to the entries that both branches of a known fork have."""
        if self.fork is not None and self.fork.position[0] <= self.committed_round:
            self._load_intact_prefix(self.fork.position[0] - 1)

    def iterate_entries(self, first_round: int = 1) -> Iterator[CommittedEntry]:
        self.check_history(first_round)
        return self._database.iterate_entries(first_round, self.committed_round) if self._database else iter(())

    def iterate_encoded_entries(self, last_round: int, first_round: int = 0) -> Iterator[bytes]:
        self.check_history(first_round)
        return self._database.iterate_encoded_entries(max(1, first_round), last_round) if self._database else iter(())

    def create_scoreboard(self) -> Scoreboard:
        self.check_history(0)
        return self.history.scoreboard.copy_with_evaluations(self.pending_evaluations)

    def describe_round(self, round_number: int) -> dict[str, Any]:
        if round_number == 0:
            return describe_genesis(self.history)
        if round_number > self.committed_round:
            self.check_database()
            raise SwarmLedgerError(
                f"round {round_number} is not committed on this site: its newest round is {self.committed_round}"
            )
        return describe_entry(self.history, next(self.iterate_entries(round_number)))

    def get_accepted_entry(self) -> Entry | None:
        """Return the entry that this site voted for in a round whose certificate it does not hold."""
        entry = self.voter.accepted_entry if self.voter else None
        return entry if entry is not None and entry.round > self.committed_round else None

    def open_round_model(self, round_number: int, on_block: Callable[[bytes], object]) -> StoredModel:
        """Read and verify the model of a committed round. `on_block` receives bytes before they are verified."""
        if (entry := self.get_accepted_entry()) is not None and entry.round == round_number:
            raise SwarmLedgerError(
                f"round {round_number} is not committed on this site, which has only voted for the model "
                f"{entry.model_hash.hex()}; if `log` at another site shows that hash, export it with --model-hash"
            )
        model_hash = bytes.fromhex(self.describe_round(round_number)["model_hash"])
        if model_hash in self.models.list_models():
            return self.models.open_model(model_hash, on_block)
        if model_hash not in self.history.retained and self.history.is_complete:
            raise SwarmLedgerError(f"the model of round {round_number} was pruned by the study's retention policy")
        stored_rounds = self.list_retained_rounds(self.models.list_models())
        alternative = f"the newest one is of round {stored_rounds[-1]}" if stored_rounds else "it has no model"
        raise SwarmLedgerError(f"this site has not downloaded the model of round {round_number} yet; {alternative}")

    def read_stored_model(self, hex_hash: str, on_block: Callable[[bytes], object]) -> bytes:
        """The same for a published model, or a model file without an entry, and return its hash.

        A backup may have copied the database before the file.
        """
        published_hashes = {model.model_hash for model in self.command_state.published_models}
        for content_hash in published_hashes.intersection(list_stored_hashes(self.disk)):
            if content_hash.hex() == hex_hash.lower():
                read_stored_file(self.disk, content_hash, on_block)
                return content_hash
        model_hash = next((value for value in self.models.list_models() if value.hex() == hex_hash.lower()), None)
        if model_hash is None:
            raise SwarmLedgerError(f"{self.site.data_path} has no model with the hash {hex_hash!r}")
        return self.models.open_model(model_hash, on_block).model_hash

    def list_retained_rounds(self, model_hashes: Iterable[bytes]) -> list[int]:
        """Return the retained rounds whose model is one of `model_hashes`, in ascending order."""
        stored_hashes = set(model_hashes)
        retained_hashes = self.history.retained.model_hashes
        return [round_number for round_number, model_hash in retained_hashes.items() if model_hash in stored_hashes]

    def _load_intact_prefix(self, last_round: int = 2**62) -> None:
        if self._database is not None:
            self.history, self.decisions = create_history(self._database, self.genesis), []
            with contextlib.suppress(CorruptDatabaseError):
                replay_entries(self._database, self.history, last_round)
