"""Performs the actions of the replica, and answers the requests of other replicas."""

import asyncio
import logging
from collections.abc import Callable, Sequence

from swarmledger import tuning
from swarmledger.archive.model_store import ModelStore
from swarmledger.consensus.proposer import VoterReport
from swarmledger.errors import RestartRequiredError, SwarmLedgerError
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION, LedgerError, encode_value, hash_value
from swarmledger.ledger.entry import CommittedDecision, CommittedEntry, Decision, Entry, check_certificate
from swarmledger.ledger.history import History
from swarmledger.ledger.segment import Committed, Fork, Segment, create_segment, find_fork, validate_records
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.validation import validate_decision, validate_entry
from swarmledger.masking.ring import check_decided_scale
from swarmledger.peer.checkpoints import fetch_checkpoint, serve_checkpoint
from swarmledger.peer.commit_log import log_commit
from swarmledger.peer.consortium_view import ConsortiumView
from swarmledger.peer.stepper import Stepper
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.requests import (
    AcceptedValue,
    AcceptedValueRequest,
    CheckpointRequest,
    EntriesReply,
    EntriesRequest,
    LatestRoundRequest,
    ReplicaRequest,
    RoundReportRequest,
)
from swarmledger.replica.actions import Call, FetchCheckpoint, FindFork, Send, ValidateRecords, ValidateValue, Write
from swarmledger.replica.command_limits import is_data_operation
from swarmledger.replica.directives import omit_decisions
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import RETRY_SECONDS, TRANSIENT_ERRORS
from swarmledger.storage.data_directory import (
    FORK_NAME,
    MEMBERSHIP_ROUND_NAME,
    WITNESSES_NAME,
    has_other_members,
)
from swarmledger.storage.database import Database
from swarmledger.storage.decisions import build_decision_values
from swarmledger.storage.disk import Disk
from swarmledger.storage.history import CHECKPOINT_NAME
from swarmledger.storage.votes import write_voter
from swarmledger.transport.rpc import Rpc, RpcError

logger = logging.getLogger(__name__)

_ConcurrentAction = Call | ValidateValue | ValidateRecords | FindFork | FetchCheckpoint | Write
_REPLY_TYPES: dict[type, type] = {
    EntriesRequest: EntriesReply,
    AcceptedValueRequest: AcceptedValue,
    RoundReportRequest: VoterReport,
    LatestRoundRequest: int,
}


class Driver:
    """Reports the end of every action exactly once. A failure is reported after a delay, which paces the retries.

    `on_commit` gets each committed entry, and the (round, model hash) pairs that it drops from retention.
    `on_decision` gets each committed decision.
    `on_checkpoint` is called when the history has skipped to a checkpoint, before `on_commit` for its entry.
    """

    def __init__(
        self,
        replica: Replica,
        disk: Disk,
        database: Database,
        store: ModelStore,
        rpc: Rpc,
        context: TaskContext,
        stepper: Stepper,
        on_commit: Callable[[Entry, list[tuple[int, bytes]]], None],
        on_decision: Callable[[Decision], None],
        on_checkpoint: Callable[[], None],
        get_consortium: Callable[[], ConsortiumView],
    ) -> None:
        self._replica = replica
        self._disk = disk
        self._database = database
        self._store = store
        self._rpc = rpc
        self._context = context
        self._stepper = stepper
        self._on_commit = on_commit
        self._on_decision = on_decision
        self._on_checkpoint = on_checkpoint
        self._get_consortium = get_consortium
        self._validated: tuple[ValidateValue, StudyState] | None = None

    def start_actions(self) -> None:
        for action in self._replica.take_actions():
            if isinstance(action, Send):
                self._send_message(action)
                continue
            if isinstance(action, Write) and action.voter and (entry := action.voter.accepted_entry):
                self._store.pin_model(entry.model_hash, entry.round)
            self._context.tasks.start_task(self._run_action(action))

    def _send_message(self, action: Send) -> None:
        """A directive contains commands, and a disconnected member counts as online until its heartbeat expires."""
        destinations = action.destinations
        if isinstance(action.message, Directive):
            destinations = [key for key in destinations if not self._get_consortium().is_disconnected(key)]
        self._rpc.send_message(destinations, action.message)

    async def serve_request(self, source: Key, request: ReplicaRequest) -> object:
        replica = self._replica
        match request:
            case EntriesRequest():
                return await self._serve_entries(source, request)
            case CheckpointRequest():
                return await serve_checkpoint(
                    replica.history, self._database, self._context.runtime, request.first_round
                )
            case RoundReportRequest():
                return replica.voter.create_report()
            case AcceptedValueRequest():
                if (entry := replica.voter.state.accepted_entry) is None:
                    return AcceptedValue(None, replica.voter.state.accepted_decision)
                entry, omitted_hash = omit_decisions(entry, len(entry.decisions), request.head_hash)
                return AcceptedValue(entry, replica.voter.state.accepted_decision, omitted_hash)
            case LatestRoundRequest():
                poll = replica.latest_round.request_poll()
                self._stepper.wake()
                await self._stepper.wait_until(
                    lambda: poll.latest_round is not None, 2 * replica.detector.timeout_seconds
                )
                if poll.latest_round is None:
                    raise RpcError("no majority confirmed the latest round")
                return poll.latest_round

    async def read_entries(
        self, first_round: int, last_round: int, max_bytes: int | None = None
    ) -> list[CommittedEntry]:
        """Return the stored entries of the inclusive range, or as many of the first ones as fit in a reply."""
        latest = self._replica.replication.latest
        if latest is not None and first_round == last_round == latest.entry.round:
            return [latest]
        if first_round > last_round:
            return []
        byte_limit = min(max_bytes or tuning.MAX_ENTRY_REPLY_BYTES, tuning.MAX_ENTRY_REPLY_BYTES)
        return await self._context.runtime.run_blocking(
            lambda: self._database.read_entries(first_round, last_round, byte_limit)
        )

    async def _serve_entries(self, source: Key, request: EntriesRequest) -> EntriesReply:
        """A former member or evaluator gets nothing after the round of its removal."""
        first_round, max_bytes = request.first_round, request.max_bytes
        history, replication = self._replica.history, self._replica.replication
        last_round, decisions, fork = history.state.round, replication.decisions, replication.fork
        if not self._replica.is_participant(source):
            removal_round, decision_count = history.get_removal_end(source)
            decisions = decisions[:decision_count] if removal_round > last_round else ()
            last_round, fork = min(last_round, removal_round), None
        if request.decision_count is not None:
            known_count = request.decision_count if first_round == last_round + 1 else 0
            decisions = limit_decisions(decisions[known_count:], max_bytes or tuning.MAX_ENTRY_REPLY_BYTES)
        if not history.is_complete and first_round < (gap_end := history.first_round):
            stored_round = await self._context.runtime.run_blocking(lambda: self._database.find_previous_round(gap_end))
            if first_round > stored_round:
                raise RpcError(f"the entries from round {stored_round + 1} to {gap_end - 1} are not fetched yet")
            last_round, decisions = min(last_round, stored_round), ()
        entries = await self.read_entries(max(first_round, 1), last_round, max_bytes)
        if entries and self._has_later_results(source, entries[-1].entry):
            entries = entries[:-1]
        for index, item in enumerate(entries):
            if item.entry.next_format_version != item.entry.format_version:
                # An outdated release must be able to decode the reply that has the upgrade.
                entries, decisions = entries[: index + 1], ()
                break
        is_complete = not entries or entries[-1].entry.round == last_round
        omitted_hash = b""
        if entries:
            entry, omitted_hash = omit_decisions(entries[0].entry, request.decision_count or 0, request.head_hash)
            entries = [CommittedEntry(entry, entries[0].certificate), *entries[1:]]
        segment = Segment(tuple(entries), decisions if is_complete else ())
        return EntriesReply(segment, fork.evidence if fork else None, omitted_hash)

    def _has_later_results(self, key: Key, entry: Entry) -> bool:
        """Return whether a closing entry repeats results from after the removal of the former evaluator `key`.

        A finished study's round has no deadline, so those can span years.
        """
        history = self._replica.history
        if key not in history.state.former_evaluators or self._replica.is_participant(key):
            return False
        removal_round, decision_count = history.get_removal_end(key)
        if not (history.state.final_round < entry.round == removal_round and decision_count <= len(entry.decisions)):
            return False
        batches = *(decision.commands for decision in entry.decisions[decision_count:]), entry.commands
        return any(is_data_operation(command.operation) for commands in batches for command in commands)

    async def _run_action(self, action: _ConcurrentAction) -> None:
        result = None
        try:
            result = await self._perform_action(action)
        except LedgerError as error:
            # Anybody can send invalid records, but only a member can propose.
            logger.log(logging.WARNING if isinstance(action, ValidateValue) else logging.DEBUG, "refused: %s", error)
        except TRANSIENT_ERRORS as error:
            self._context.tasks.on_transient_error(error)
            await asyncio.sleep(RETRY_SECONDS)
        self._replica.handle_result(action, result, self._context.get_time())
        if isinstance(action, Write) and result:
            try:
                self._apply_write(action)
            except TRANSIENT_ERRORS as error:
                self._context.tasks.report_failure(RestartRequiredError(f"cannot apply a stored entry: {error}"))
            except Exception as error:
                self._context.tasks.report_failure(error)
        self._stepper.wake()

    def _apply_write(self, write: Write) -> None:
        """An error leaves a record half applied, so this cannot be repeated. A start replays the stored records."""
        if write.checkpoint is not None:
            logger.info("skipped to the checkpoint of round %d", write.checkpoint.committed.entry.round)
            self._replica.commit_checkpoint(write.checkpoint)
            self._on_checkpoint()
        for record, state in write.records:
            dropped = self._replica.commit_record(record, state, self._context.get_time())
            if isinstance(record, CommittedEntry):
                log_commit(self._replica.history, record.entry)
                self._on_commit(record.entry, dropped)
            else:
                if claim_count := len(record.decision.incarnation_claims):
                    logger.info("round %d: decision %d records %d incarnations", *record.decision.position, claim_count)
                self._on_decision(record.decision)

    async def _perform_action(self, action: _ConcurrentAction) -> object:
        match action:
            case Call(destination, request):
                return (await self._rpc.call(destination, request, _REPLY_TYPES[type(request)]))[0]
            case ValidateValue():
                next_state = await self._context.runtime.run_blocking(lambda: self._validate_value(action))
                self._validated = action, next_state
                return next_state
            case ValidateRecords(state, records):
                return await self._context.runtime.run_blocking(lambda: self._validate_records(state, records))
            case FindFork(source):
                return await self.find_fork(source, self._replica.history)
            case FetchCheckpoint(source, chain):
                return await fetch_checkpoint(self._rpc, self._context.runtime, source, chain)
            case Write():
                _require_supported_format(action)
                await self._context.runtime.run_blocking(lambda: self._write_state(action))
                return True

    def _validate_value(self, action: ValidateValue) -> StudyState:
        state, value = action
        if isinstance(value, Entry):
            return validate_entry(state, value)
        next_state = validate_decision(state, value)
        check_decided_scale(state, value, self._store.files.layout)
        return next_state

    def _validate_records(self, state: StudyState, records: Sequence[Committed]) -> list[StudyState]:
        """The proposal that this peer has validated needs only its certificate checked."""
        validated, self._validated = self._validated, None
        # Equal values can have different hashes, because 0.0 == -0.0.
        if validated and len(records) == 1 and validated[0].state is state:
            if (next_state := validated[1]).head_hash == hash_value(records[0].value):
                check_certificate(state.study_id, state.members, next_state.head_hash, records[0].certificate)
                return [next_state]
        return validate_records(state, records)

    def _write_state(self, write: Write) -> None:
        entries = create_segment(record for record, _ in write.records).entries
        values: dict[str, object] = {WITNESSES_NAME: write.witnesses}
        if write.records:
            values |= build_decision_values(self._replica.replication.decisions, write.decisions)
        if membership_rounds := [item.entry.round for item in entries if item.entry.changes_members]:
            values[MEMBERSHIP_ROUND_NAME] = membership_rounds[-1]
        if write.fork is not None:
            values[FORK_NAME] = write.fork
        if write.checkpoint is not None:
            values[CHECKPOINT_NAME] = write.checkpoint
        changes_members = bool(write.records and (membership_rounds or write.checkpoint is not None))
        is_only_member = changes_members and not has_other_members(write.records[-1][1], self._replica.key)
        if is_only_member or (entries and write.records[-1][1].is_finished):
            self._disk.clear_other_members_flag()
        if write.voter is None:
            self._database.write(values, entries)
        else:
            write_voter(self._disk, self._database, write.voter, values, entries)
        if changes_members and not is_only_member:
            self._disk.set_other_members_flag()

    async def find_fork(self, source: Key, history: History) -> Fork | None:
        """Find the first round without a common entry, and return the fork if it has two certificates.

        The steps backwards double until a round is common, and a bisection follows.
        """
        common_round, other_round = max(history.first_round - 1, 0), history.state.round + 2
        fork, step = None, 1
        while fork is None and other_round - common_round > 1:
            round_number = max(other_round - step, (common_round + other_round) // 2)
            reply, _ = await self._rpc.call(source, EntriesRequest(round_number, 1), EntriesReply)
            remote = [record for record in reply.segment.list_records() if record.value.round == round_number]
            own = await self.read_entries(round_number, min(round_number, history.state.round))
            if own and remote and own[0].value == remote[0].value:
                common_round = round_number
            else:
                fork = find_fork(history, [*(own or self._replica.replication.decisions), *remote])
                other_round, step = round_number, 2 * step
        return fork


def _require_supported_format(write: Write) -> None:
    """Stop the peer before it stores an unsupported state, so that this release can still read the data directory."""
    for _, state in write.records:
        if state.format_version > LEDGER_FORMAT_VERSION:
            raise SwarmLedgerError(
                f"upgrade_required: the study has ledger format {state.format_version} after round {state.round}, and "
                f"this release supports formats up to {LEDGER_FORMAT_VERSION}; install a newer release, and start the "
                "peer on the same site directory"
            )


def limit_decisions(decisions: tuple[CommittedDecision, ...], max_bytes: int) -> tuple[CommittedDecision, ...]:
    """Return the first ones, up to that with which their size reaches `max_bytes`."""
    for index, committed in enumerate(decisions):
        if (max_bytes := max_bytes - len(encode_value(committed))) <= 0:
            return decisions[: index + 1]
    return decisions
