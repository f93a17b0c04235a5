"""The commands that wait at a leader for a decision or an entry. It is volatile, because the sites resend them."""

import math
from collections.abc import Callable, Container, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from swarmledger import tuning
from swarmledger.ledger.commands.machine import CommandChecker
from swarmledger.ledger.commands.records import ChangeApprovals, Command, Evaluate, ImportRecords, list_evaluations
from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.formats import format_4_import
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.replica.command_limits import CommandLimits


class _Batch(NamedTuple):
    commands: tuple[Command, ...]
    first_received_at: float
    last_received_at: float


def compute_decision_bytes(member_count: int) -> int:
    """Return the size from which a decision takes no further batch, and a batch no further command."""
    min_bytes = member_count * tuning.MIN_DECISION_BYTES_PER_MEMBER
    return min(max(tuning.MAX_DECISION_BROADCAST_BYTES // member_count, min_bytes), tuning.MAX_DECISION_COMMAND_BYTES)


class CommandQueue:
    """Holds one batch per member, the oldest first. Each is valid in the newest state, and is proposed whole."""

    def __init__(self, history: History, detector: FailureDetector) -> None:
        self.limits = CommandLimits(history)
        self._history = history
        self._detector = detector
        self._batches: dict[Key, _Batch] = {}
        self._last_added_at = -math.inf
        self._position = 0, 0
        self._last_signers: set[Key] = set()

    def add_batch(self, key: Key, commands: tuple[Command, ...], now: float) -> bool:
        """Replace the batch of `key` unless `commands` are invalid. Return whether they are valid and new."""
        self._follow_log()
        if (batch := self._batches.get(key)) is not None and batch.commands == commands:
            self._batches[key] = batch._replace(last_received_at=now)
            return False
        is_own = 0 < len(commands) <= tuning.MAX_BATCH_COMMAND_COUNT and all(item.signer == key for item in commands)
        if not is_own or not self._is_valid(CommandChecker(self._history.state), commands):
            return False
        self._batches[key] = _Batch(commands, batch.first_received_at if batch else now, now)
        self._last_added_at = now
        return True

    def get_commands(self, key: Key) -> tuple[Command, ...]:
        self._follow_log()
        return batch.commands if (batch := self._batches.get(key)) else ()

    def renew_batch(self, key: Key, signature: bytes, now: float) -> bool:
        """Postpone the expiry of the batch of `key`, and return False unless its last command has `signature`."""
        commands = self.get_commands(key)
        if is_queued := bool(commands) and commands[-1].signature == signature:
            self.add_batch(key, commands, now)
        return is_queued

    def get_first_arrival(self) -> float:
        self._follow_log()
        return next((batch.first_received_at for batch in self._batches.values()), math.inf)

    def get_due_time(self) -> float:
        """A decision costs each peer time in proportion to the members, and so does the wait for more commands.

        Sites that send one request after another do not wait once all signers of the last decision have sent the next.
        """
        first_arrival, member_count = self.get_first_arrival(), len(self._history.state.members)
        if len(self._batches) == member_count or (self._last_signers and self._last_signers <= self._batches.keys()):
            return first_arrival
        return min(
            first_arrival + member_count * tuning.MAX_COMMAND_DELAY_SECONDS_PER_MEMBER,
            max(first_arrival, self._last_added_at) + member_count * tuning.COMMAND_GAP_SECONDS_PER_MEMBER,
        )

    def has_only_evaluations_of(self, keys: Container[Key]) -> bool:
        return all(isinstance(item.operation, Evaluate) and item.signer in keys for item in self._iterate_commands())

    def may_delay_update(self, submitters: Container[Key]) -> bool:
        """Return whether a trainer may be waiting for a command before it submits."""
        commands = self._iterate_commands()
        return not all(isinstance(item.operation, ChangeApprovals) or item.signer in submitters for item in commands)

    def select_commands(
        self, now: float, is_excluded: Callable[[Command], bool] = lambda _: False
    ) -> tuple[Command, ...]:
        """Return the oldest batches that fit in a decision or an entry. They stay queued until they are committed."""
        self._follow_log()
        # A site stops resending a command once its request has failed. The command must not take effect much later.
        expired_at = now - self._detector.timeout_seconds
        self._batches = {key: batch for key, batch in self._batches.items() if batch.last_received_at > expired_at}
        selected, byte_count = list[Command](), 0
        for commands in self._iterate_batches():
            if any(map(is_excluded, commands)):
                continue
            selected += commands
            if (byte_count := byte_count + len(encode_value(commands))) >= compute_decision_bytes(
                len(self._history.state.members)
            ):
                break
        return tuple(selected)

    def _iterate_commands(self) -> Iterator[Command]:
        self._follow_log()
        return (command for batch in self._batches.values() for command in batch.commands)

    def _iterate_batches(self) -> Iterator[list[Command]]:
        """Omit the imported records that the log or an earlier batch has. Most members send the same ones."""
        state = self._history.state
        progress, signatures = state.command_state.import_progress, None
        for batch in self._batches.values():
            commands = list(batch.commands)
            for index, command in enumerate(commands):
                if isinstance(command.operation, ImportRecords):
                    signatures = signatures or {item.signature for item in list_evaluations(state.list_commands())}
                    records = format_4_import.omit_known_records(state, progress, signatures, command.operation)
                    progress = format_4_import.add_records(state, progress, command.signer, records)
                    signatures.update(item.signature for item in records.evaluations)
                    commands[index] = replace(command, operation=records)
            yield commands

    def _follow_log(self) -> None:
        state = self._history.state
        if state.position == self._position:
            return
        self._position, checker = state.position, CommandChecker(state)
        self._last_signers = {command.signer for decision in state.decisions[-1:] for command in decision.commands}
        self._batches = {key: batch for key, batch in self._batches.items() if self._is_valid(checker, batch.commands)}

    def _is_valid(self, checker: CommandChecker, commands: tuple[Command, ...]) -> bool:
        try:
            checker.check_commands(commands)
        except LedgerError:
            return False
        is_import = all(isinstance(command.operation, ImportRecords) for command in commands)
        return is_import or not self._history.state.needs_import
