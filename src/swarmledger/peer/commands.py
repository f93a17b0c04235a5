"""Signs this site's commands, and sends them to the leader until the log has them.

A site has one batch in flight. Each command is created from the state after the site's earlier ones, and its sequence
number makes it valid only there. If another command takes that number, such as one of a failed request or of a lost
disk, the command is created again. So no signed command needs to be stored, and a site's last request always wins.

A command that a full log blocks (`replica/command_limits.py`) waits for the entry, but never delays one that is not.
"""

import asyncio
import dataclasses
import math
from collections.abc import Callable, Iterable

from swarmledger import tuning
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.machine import CommandChecker
from swarmledger.ledger.commands.privacy import check_private_operation
from swarmledger.ledger.commands.records import Command, Operation, sign_command
from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.entry import Decision, Entry, Position
from swarmledger.ledger.signing import Key, Signer
from swarmledger.ledger.state import StudyState, apply_decision
from swarmledger.peer.consortium_view import ConsortiumView
from swarmledger.peer.stepper import Stepper
from swarmledger.protocol.messages import BatchRenewal, CommandBatch
from swarmledger.protocol.progress_marks import ProgressMarks
from swarmledger.replica.command_limits import is_data_operation
from swarmledger.replica.command_queue import compute_decision_bytes
from swarmledger.replica.replica import Replica
from swarmledger.transport.rpc import Rpc
from swarmledger.versions import BATCH_RENEWAL_VERSION

# A client waits for 300 s, and must get the error that names the cause.
_MAX_DOWNLOAD_WAIT_SECONDS = 270.0

OperationFactory = Callable[[StudyState], Operation]
"""Gets the state after the site's earlier commands. It may be called again, and may raise a RequestError."""


@dataclasses.dataclass(eq=False)
class _Request:
    create_operation: OperationFactory
    needs_retry: Callable[[], bool]
    is_import: bool
    created_at: float
    waiting_since: float
    download_marks: ProgressMarks = dataclasses.field(default_factory=ProgressMarks)
    missed_commit_count: int = 0
    full_commit_count: int = 0
    """The commits without room for a further batch. One per member may precede this command in the leader's queue."""
    is_committed: bool = False
    handover: tuple[Position, float] | None = None
    """If the command's entry changes the members, the position after it, and the time of its commit."""
    blocked_round: int | None = None
    """The last committed round when a full log blocked the command."""
    error: RequestError | None = None


class CommandSubmitter:
    def __init__(
        self, signer: Signer, replica: Replica, rpc: Rpc, stepper: Stepper, get_consortium: Callable[[], ConsortiumView]
    ) -> None:
        self._signer = signer
        self._replica = replica
        self._rpc = rpc
        self._stepper = stepper
        self._get_consortium = get_consortium
        self._get_time = asyncio.get_running_loop().time
        self._requests: dict[_Request, None] = {}
        """The unanswered ones, in their order."""
        self._batch: dict[_Request, Command] = {}
        self._checked_state: StudyState | None = None
        self._destination: object = None
        self._resend_at = 0.0
        self._copy_number = 0
        self._batch_holder: Key | None = None
        """The leader that was last sent the batch, if that is large enough to be renewed."""

    @property
    def request_count(self) -> int:
        return len(self._requests)

    async def submit_command(
        self,
        create_operation: OperationFactory,
        is_obsolete: Callable[[], bool] = lambda: False,
        needs_retry: Callable[[], bool] = lambda: False,
        *,
        is_import: bool = False,
    ) -> None:
        """Return once a majority of the members has the command, or `is_obsolete`. After an error it may commit.

        If `needs_retry` holds at the commit, the command is created again, before those that are not signed yet. So it
        may hold only for a command that was created at a `request_count` of 1.
        """
        request = _Request(create_operation, needs_retry, is_import, self._get_time(), self._get_time())
        self._requests[request] = None
        self._stepper.wake()
        try:
            while not await self._stepper.wait_until(
                lambda: self._is_durable(request) or is_obsolete() or request.error, self._replica.detector.tick_seconds
            ):
                self._check_timeout(request)
        finally:
            self._requests.pop(request, None)
        if request.error is not None and not is_obsolete():
            raise request.error

    def get_deadline(self) -> float:
        return -math.inf if self._requests else math.inf

    def handle_commit(self, value: Entry | Decision) -> None:
        if self._batch:
            commands = value.list_commands() if isinstance(value, Entry) else value.commands
            signatures = {command.signature for command in commands}
            for request in [request for request, command in self._batch.items() if command.signature in signatures]:
                del self._batch[request]
                request.waiting_since = self._get_time()
                if request.needs_retry():
                    continue
                request.is_committed = True
                if isinstance(value, Entry) and value.changes_members:
                    request.handover = (value.round + 1, 0), self._get_time()
                self._requests.pop(request, None)
        member_count = len(self._replica.history.state.members)
        is_full = self._requests and len(encode_value(value.commands)) >= compute_decision_bytes(member_count)
        for request in self._requests:
            if is_full and request.full_commit_count < member_count:
                request.full_commit_count += 1
            else:
                request.missed_commit_count += 1
            if request.missed_commit_count <= tuning.MAX_MISSED_COMMIT_COUNT:
                request.waiting_since = self._get_time()

    def send_batch(self) -> None:
        """Call this in each step."""
        replica, now = self._replica, self._get_time()
        if self._is_blocked(self._batch):
            self._refuse_blocked_batch()
        if self._requests.keys().isdisjoint(self._batch) or not self._is_batch_valid():
            self._batch, self._destination, self._batch_holder = self._create_batch(self._requests), None, None
        leader, directive = replica.election.expected_leader, replica.election.directive
        # A leader that lacks an entry or a decision refuses the batch, so each of its instances gets it again.
        destination = leader, directive.prepare if directive else None
        if self._batch_holder is not None and replica.requested_copy_number == self._copy_number:
            self._batch_holder = self._destination = None
        if self._batch and (destination != self._destination or now >= self._resend_at):
            self._destination, self._resend_at = destination, now + replica.detector.heartbeat_seconds
            message = CommandBatch(tuple(self._batch.values()))
            if leader != replica.key:
                if not self._get_consortium().is_disconnected(leader):
                    self._rpc.send_message([leader], self._abbreviate_batch(leader, message))
            elif replica.handle_message(leader, message, now):
                self._stepper.wake()

    def _abbreviate_batch(self, leader: Key, batch: CommandBatch) -> CommandBatch | BatchRenewal:
        """A leader gets a large batch again only if it requests that, in answer to a renewal of the last copy."""
        seen = self._replica.detector.observations.get(leader)
        if leader == self._batch_holder and seen and seen.status.protocol_versions[1] >= BATCH_RENEWAL_VERSION:
            return BatchRenewal(batch.commands[-1].signature, self._copy_number)
        self._copy_number += 1
        self._batch_holder = leader if len(encode_value(batch.commands)) >= tuning.MIN_RENEWED_BATCH_BYTES else None
        return batch

    def _is_durable(self, request: _Request) -> bool:
        """The voters of an entry that changes the members can be a minority of the next members.

        A majority of those has the entry once a leader has completed the next phase 1. A former member gets no
        directive, and relies on a member that has a quorum.
        """
        if request.handover is None:
            return request.is_committed
        replica, state, (position, committed_at) = self._replica, self._replica.history.state, request.handover
        if replica.key not in state.members and replica.key not in state.evaluators:
            return replica.removal_confirmed_at is not None and replica.removal_confirmed_at >= committed_at
        directive = replica.election.directive
        is_prepared = directive is not None and directive.prepare.position == position and directive.is_unconstrained
        return is_prepared or state.position > position

    def _check_timeout(self, request: _Request) -> None:
        replica, timeout_seconds = self._replica, self._replica.detector.timeout_seconds
        if replica.quorum.has_quorum:
            self._await_downloads(request)
            timeout_seconds = max(tuning.STALL_TIMEOUTS * timeout_seconds, tuning.MIN_COMMAND_TIMEOUT_SECONDS)
        if self._get_time() - request.waiting_since < timeout_seconds:
            return
        if request.blocked_round == replica.history.state.round:
            raise _create_limit_error(replica.history.state)
        raise RequestError(
            "no_quorum",
            "a majority of the members has not committed this request yet; it may take effect, so repeat it",
        )

    def _await_downloads(self, request: _Request) -> None:
        """No decision precedes a proposed entry, so the progress of its voters' downloads restarts the timeout."""
        directive, now = self._replica.election.directive, self._get_time()
        if directive is None or directive.entry is None:
            return
        ballot = directive.prepare.ballot
        seen = self._replica.detector.online.get(ballot.proposer)
        if seen is None or not request.download_marks.record_counts([(ballot, seen.heartbeat.progress_count)]):
            return
        request.waiting_since = now
        if now > request.created_at + _MAX_DOWNLOAD_WAIT_SECONDS:
            raise RequestError(
                "no_quorum",
                f"a majority of the members is still downloading the model of round {directive.entry.round}, which "
                "commits before this request; the request may take effect, so repeat it",
            )

    def _is_batch_valid(self) -> bool:
        """An invalid batch never becomes valid again, so its replacement cannot repeat a command."""
        if (state := self._replica.history.state) is not self._checked_state:
            try:
                CommandChecker(state).check_commands(self._batch.values())
            except LedgerError:
                return False
            self._checked_state = state
        return True

    def _is_blocked(self, batch: dict[_Request, Command]) -> bool:
        return any(map(self._replica.commands.limits.needs_entry, batch.values()))

    def _is_entry_expected(self, commands: Iterable[Command]) -> bool:
        return self._replica.history.state.is_training or self._replica.commands.limits.may_end_round(commands)

    def _refuse_blocked_batch(self) -> None:
        """Fail the requests in flight if no entry will carry them, or if they delay a command that is not blocked.

        They cannot be signed again, because the leader may still commit their batch.
        """
        state = self._replica.history.state
        for request in self._batch:
            request.blocked_round = state.round
        next_batch = self._create_batch(item for item in self._requests if item.blocked_round != state.round)
        if (next_batch and not self._is_blocked(next_batch)) or not self._is_entry_expected(self._batch.values()):
            for request in self._batch.keys() & self._requests.keys():
                self._fail_request(request, _create_limit_error(state))

    def _fail_request(self, request: _Request, error: RequestError) -> None:
        request.error = error
        del self._requests[request]

    def _create_batch(self, requests: Iterable[_Request]) -> dict[_Request, Command]:
        """The leader takes a batch whole, so it never mixes commands that add data with others."""
        state, batch, byte_count = self._replica.history.state, dict[_Request, Command](), 0
        if not self._replica.quorum.has_caught_up:
            return batch
        blocked_batch: dict[_Request, Command] = {}
        for request in [request for request in requests if request.is_import or not state.needs_import]:
            try:
                command = self._create_command(state, request)
            except RequestError as error:
                self._fail_request(request, error)
                continue
            if self._replica.commands.limits.needs_entry(command):
                if self._is_entry_expected([command]):
                    request.blocked_round, blocked_batch = state.round, blocked_batch or {request: command}
                else:
                    self._fail_request(request, _create_limit_error(state))
                continue
            if is_data_operation(command.operation) != is_data_operation(next(iter(batch.values()), command).operation):
                break
            batch[request] = command
            byte_count += len(encode_value(command))
            if len(batch) == tuning.MAX_BATCH_COMMAND_COUNT or byte_count >= compute_decision_bytes(len(state.members)):
                break
            state = apply_decision(state, Decision(*state.position, state.head_hash, commands=(command,)))
        return batch or blocked_batch

    def _create_command(self, state: StudyState, request: _Request) -> Command:
        key = self._signer.key
        if state.configuration.find_name(key) is None:
            former = state.former_evaluators.get(key)
            name = self._replica.history.find_name(key) or (former and former.evaluator.name)
            raise RequestError("not_member", f"{name!r} is not a member of round {state.round + 1}")
        operation = request.create_operation(state)
        if not self._get_consortium().may_sign(key, operation):
            raise RequestError("not_member", f"the consortium has removed {state.configuration.find_name(key)!r}")
        if state.is_closed and is_data_operation(operation):
            _check_finished_limit(state, key)
        try:
            check_private_operation(state.settings, operation)
        except LedgerError as error:
            raise RequestError("privacy_violation", str(error)) from error
        return sign_command(self._signer, CommandChecker(state).get_next_sequence(key), operation)


def _check_finished_limit(state: StudyState, key: Key) -> None:
    """No entry ends the decisions of a finished study, so one site must not use up their limit."""
    count = sum(command.signer == key and is_data_operation(command.operation) for command in state.list_commands())
    if count >= tuning.MAX_FINISHED_SITE_COMMAND_COUNT:
        message = f"this site has reached the limit of {count} scores, statistics and publications after the finish"
        raise RequestError("too_many_requests", f"{message}; `swarmledger study upgrade SITE_DIR` lifts it")


def _create_limit_error(state: StudyState) -> RequestError:
    message = "the members' requests since the last round exceed the limit"
    event = "`swarmledger study upgrade SITE_DIR`" if state.is_closed else "the next round"
    return RequestError("too_many_requests", f"{message}; repeat this one after {event}")
