"""The approvals and evaluations that an earlier release stored outside this peer's ledger.

See `ledger/formats/format_4_import.py`. Until the log has them, this peer dials and answers from its own copies.
"""

import dataclasses

from msgspec.structs import replace

from swarmledger.ledger.commands.approvals import ApprovalTable
from swarmledger.ledger.commands.records import CommandState, ImportProgress, ImportRecords, list_evaluations
from swarmledger.ledger.entry import MAX_ENTRY_EVALUATION_COUNT
from swarmledger.ledger.formats.format_4_import import omit_known_records
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.proposals import may_be_leftover
from swarmledger.storage.data_directory import MEMBERSHIP_ROUND_NAME, RECOVERED_INCARNATION_NAME, StoredState


class RecordImport:
    def __init__(self, stored: StoredState) -> None:
        self.evaluations = stored.evaluations
        """Those that the log lacks."""
        self.has_read_records = stored.database.read_value(RECOVERED_INCARNATION_NAME, bytes) is not None
        self._history = history = stored.history
        self._approval_records, self._proposals = stored.approval_records, stored.proposals
        if history.state.needs_import and (number := stored.database.read_value(MEMBERSHIP_ROUND_NAME, int)):
            for committed in stored.database.read_entries(number, number):
                self._approval_records += committed.entry.approvals
                self._proposals += committed.entry.pending_proposals
        self._indexed_round = history.state.round
        self.handle_commit()

    def handle_commit(self) -> None:
        """An entry that changed the members may be this peer's only copy of the records that were pending then."""
        history, entry = self._history, self._history.last_entry
        if entry is not None and entry.round > self._indexed_round and entry.changes_members:
            self._indexed_round = entry.round
            self._approval_records += entry.approvals
            self._proposals += entry.pending_proposals
        if self.evaluations:
            signatures = {item.signature for item in list_evaluations(history.state.list_commands())}
            unknown = (item for item in self.evaluations if item.signature not in signatures)
            self.evaluations = [item for item in unknown if not history.is_recorded(item)]

    def is_due(self, key: bytes, *, is_intact: bool) -> bool:
        """A disk that its operator confirms after its import sends a second one, which counts as intact."""
        state = self._history.state
        if state.needs_import and dict(state.command_state.import_progress.sources).get(key) not in (True, is_intact):
            return True
        return self._history.is_complete and any(item.round <= state.round for item in self.evaluations)

    def create_operation(self, state: StudyState, *, is_intact: bool) -> ImportRecords:
        evaluations = [item for item in self.evaluations if item.round <= state.round]
        return replace(
            self._select_approvals(state, state.command_state.import_progress),
            is_last=len(evaluations) <= MAX_ENTRY_EVALUATION_COUNT,
            is_intact=is_intact,
            evaluations=tuple(evaluations[:MAX_ENTRY_EVALUATION_COUNT]),
        )

    def get_command_state(self) -> CommandState:
        """Return that of the log, or before the import the one that this peer's records alone give."""
        state = self._history.state
        if not state.needs_import:
            return state.command_state
        records = self._select_approvals(state, ImportProgress())
        addresses = tuple((record.signer, record.address) for record in records.approval_records)
        approvals = ApprovalTable(dataclasses.replace(state, command_state=CommandState(addresses=addresses)))
        approvals.import_approvals(records.approval_records, records.proposals)
        return approvals.create_state()

    def _select_approvals(self, state: StudyState, progress: ImportProgress) -> ImportRecords:
        ordered = sorted(self._approval_records, key=lambda record: (record.sequence, record.signature))
        proposals = (
            item for item in self._proposals if item.is_deliberate or not may_be_leftover(self._history, item.change)
        )
        records = ImportRecords(state.round, False, False, tuple(ordered), tuple(proposals))
        records = omit_known_records(state, progress, (), records)
        newest = {record.signer: record for record in records.approval_records}
        return replace(records, approval_records=tuple(newest.values()))
