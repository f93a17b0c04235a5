"""Bounds the open round's decisions, which its entry repeats. A finished study of format 5 has no such entry.

| Commands | A decision takes them |
|---|---|
| Data: scores, statistics and publications | Until the log is full |
| Reservations of private steps | Also then, until the signer has used half of its budget |
| All others | Also then, until the signer has used its budget |

Incarnation claims have no limit. Only the leader and the signer apply these limits, so no voter refuses a record.
"""

import collections
from collections.abc import Iterable

from swarmledger import tuning
from swarmledger.ledger.commands.model_records import PublishModel, ScoreModel
from swarmledger.ledger.commands.privacy_records import ReserveSteps
from swarmledger.ledger.commands.records import Command, Evaluate, Operation
from swarmledger.ledger.commands.statistic_records import AddStatistic, StatisticOperation
from swarmledger.ledger.encoding import encode_value
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key

_VOTE_BYTES = 70
"""A member's index and signature in a certificate."""


def is_data_operation(operation: Operation) -> bool:
    return isinstance(operation, Evaluate | ScoreModel | PublishModel | StatisticOperation)


class CommandLimits:
    def __init__(self, history: History) -> None:
        self._history = history
        self._position = 0, 0
        self._decision_byte_count = 0
        """The size of the decisions before `_position`."""
        self._has_statistic = False
        self._control_commands = collections.defaultdict[Key, list[Command]](list)
        """Each site's commands that add no data."""

    @property
    def is_log_full(self) -> bool:
        """Each decision is stored with its certificate, but an entry repeats it without."""
        self._follow_log()
        state = self._history.state
        certificate_byte_count = len(state.decisions) * state.members.majority * _VOTE_BYTES
        is_entry_full = not state.is_closed and self._decision_byte_count >= tuning.MAX_ROUND_COMMAND_BYTES
        is_storage_full = self._decision_byte_count + certificate_byte_count >= tuning.MAX_STORED_DECISION_BYTES
        return not state.needs_import and (is_entry_full or is_storage_full)

    def needs_entry(self, command: Command) -> bool:
        """Return whether no decision may record `command`."""
        if not self.is_log_full:
            return False
        if is_data_operation(command.operation):
            return True
        budget_bytes = tuning.CONTROL_COMMAND_BYTES // len(self._history.state.members)
        if isinstance(command.operation, ReserveSteps):
            budget_bytes //= 2
        return sum(len(encode_value(item)) for item in self._control_commands[command.signer]) >= budget_bytes

    def may_end_round(self, commands: Iterable[Command]) -> bool:
        """Return whether an entry with `commands`, and without updates and changes, uses up none of `max_rounds`."""
        self._follow_log()
        state = self._history.state
        if state.is_finished:
            return not state.is_closed
        if state.last_round is None or state.rules.counts_only_merges:
            return True
        return self._has_statistic or _has_statistic(commands)

    def _follow_log(self) -> None:
        state = self._history.state
        if state.position[0] != self._position[0]:
            self._position, self._decision_byte_count, self._has_statistic = (state.position[0], 0), 0, False
            self._control_commands.clear()
        for decision in state.decisions[self._position[1] :]:
            self._decision_byte_count += len(encode_value(decision))
            self._has_statistic |= _has_statistic(decision.commands)
            for command in decision.commands:
                if not is_data_operation(command.operation):
                    self._control_commands[command.signer].append(command)
        self._position = state.position


def _has_statistic(commands: Iterable[Command]) -> bool:
    return any(isinstance(command.operation, AddStatistic) for command in commands)
