"""The rules by which commands change the `CommandState`.

A command is valid if a member signed it with its next sequence number. An evaluator may sign only scores. A valid
command always applies. If an entry has made it obsolete it has no effect, which its signer sees in the resulting state.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from swarmledger.ledger.commands.approvals import ApprovalTable
from swarmledger.ledger.commands.context import CommandContext
from swarmledger.ledger.commands.model_records import ModelOperation, ScoreModel
from swarmledger.ledger.commands.privacy import admit_members, apply_reservation, check_private_operation
from swarmledger.ledger.commands.privacy_records import ReserveSteps
from swarmledger.ledger.commands.published_models import apply_model_operation, check_model_operation
from swarmledger.ledger.commands.records import (
    ChangeApprovals,
    Command,
    CommandState,
    Evaluate,
    ImportProgress,
    ImportRecords,
    Operation,
    SetAddress,
    verify_commands,
)
from swarmledger.ledger.commands.statistic_records import StatisticOperation
from swarmledger.ledger.commands.statistics import (
    abandon_statistics,
    apply_statistic_operation,
    check_statistic_operation,
)
from swarmledger.ledger.commands.studies import (
    apply_study_operation,
    check_operation_format,
    check_study_operation,
    follow_members,
)
from swarmledger.ledger.commands.study_records import StudyOperation
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import check_evaluation, check_update_fields
from swarmledger.ledger.formats import format_4_import
from swarmledger.ledger.governance import JoinChange, Proposal
from swarmledger.ledger.signing import Key, verify_record

FIRST_SEQUENCE = 2**52
"""It exceeds the sequence number of every evaluation that was signed before format 5."""


class CommandChecker:
    """Checks the commands of one decision or entry, in their order."""

    def __init__(self, context: CommandContext) -> None:
        self._context = context
        self._next_sequences = dict(context.command_state.next_sequences)

    def get_next_sequence(self, key: Key) -> int:
        return self._next_sequences.get(key, FIRST_SEQUENCE)

    def check_commands(self, commands: Collection[Command]) -> None:
        context = self._context
        for command, is_signed in zip(commands, verify_commands(context.study_id, commands), strict=True):
            if (name := context.configuration.find_name(command.signer)) is None:
                raise LedgerError(f"a command is not from a member of round {context.round + 1}")
            if command.sequence != (expected := self.get_next_sequence(command.signer)):
                raise LedgerError(f"a command of {name!r} has sequence {command.sequence}; expected {expected}")
            if not is_signed:
                raise LedgerError(f"a command of {name!r} has an invalid signature")
            _check_role(name, command.operation, is_evaluator=command.signer not in context.configuration.members)
            _check_operation(context, command.operation)
            self._next_sequences[command.signer] = expected + 1


def apply_commands(context: CommandContext, commands: Sequence[Command]) -> CommandState:
    state = context.command_state
    if not commands:
        return state
    addresses, approvals, progress = dict(state.addresses), ApprovalTable(context), state.import_progress
    studies, statistics, models = state.studies, state.statistics, state.published_models
    members, accounts = context.configuration.members, state.privacy_accounts
    for command in commands:
        match operation := command.operation:
            case ChangeApprovals():
                approvals.change_approvals(command.signer, operation)
            case SetAddress(address):
                addresses[command.signer] = address
            case ReserveSteps():
                accounts = apply_reservation(context, accounts, command.signer, operation)
            case ImportRecords() if context.needs_import and not progress.is_complete:
                progress = format_4_import.add_records(context, progress, command.signer, operation)
                if progress.is_complete:
                    addresses |= {record.signer: record.address for record in progress.approval_records}
                    approvals.import_approvals(progress.approval_records, progress.proposals)
            case _ if isinstance(operation, StudyOperation):
                signer = members.get_member(command.signer)
                signer = replace(signer, address=addresses.get(signer.key, signer.address))
                studies = apply_study_operation(studies, members, signer, operation, context.rules)
            case _ if isinstance(operation, StatisticOperation):
                statistics = apply_statistic_operation(context, statistics, command.signer, operation)
            case _ if isinstance(operation, ModelOperation):
                models = apply_model_operation(context, models, command.signer, operation)
    next_sequences = dict(state.next_sequences) | {command.signer: command.sequence + 1 for command in commands}
    return replace(
        approvals.create_state(),
        next_sequences=tuple(next_sequences.items()),
        addresses=tuple(addresses.items()),
        import_progress=progress,
        studies=studies,
        statistics=statistics,
        published_models=models,
        privacy_accounts=accounts,
    )


def end_round(context: CommandContext, admitted_keys: Collection[Key], applied: Collection[Proposal]) -> CommandState:
    """Adapt the state to the changes of an entry. `context` follows that entry and its commands."""
    state, members = context.command_state, context.configuration.members
    remaining_keys = members.indices.keys() - admitted_keys
    approvals, next_sequences = ApprovalTable(context), dict(state.next_sequences)
    approvals.end_round(remaining_keys, [item.change for item in applied])
    if (accounts := state.privacy_accounts) and applied:
        accounts = admit_members(accounts, (item.change for item in applied if isinstance(item.change, JoinChange)))
    # A site's evaluations under a new key must supersede those under its former keys.
    next_sequences |= dict.fromkeys(admitted_keys, max(next_sequences.values(), default=FIRST_SEQUENCE) + 1)
    return replace(
        approvals.create_state(),
        next_sequences=tuple(next_sequences.items()),
        addresses=tuple(item for item in state.addresses if item[0] in remaining_keys),
        import_progress=ImportProgress(),
        studies=follow_members(state.studies, members, applied) if applied else state.studies,
        statistics=abandon_statistics(state.statistics, members) if applied else state.statistics,
        privacy_accounts=accounts,
    )


def _check_role(name: str, operation: Operation, *, is_evaluator: bool) -> None:
    if is_evaluator and not isinstance(operation, Evaluate | ScoreModel):
        raise LedgerError(f"the evaluator {name!r} may sign only scores, got {type(operation).__name__}")
    if isinstance(operation, Evaluate) and operation.evaluator_name != (expected := name if is_evaluator else ""):
        raise LedgerError(f"a score of {name!r} has evaluator_name {operation.evaluator_name!r}; expected {expected!r}")


def _check_operation(context: CommandContext, operation: Operation) -> None:
    check_private_operation(context.configuration.settings, operation)
    match operation:
        case Evaluate():
            check_update_fields(operation.sample_count, None, metrics=operation.metrics)
            _check_evaluated_round(context, operation.round)
        case ImportRecords():
            if operation.round != context.round:
                raise LedgerError(f"an import follows round {operation.round}; expected {context.round}")
            if not all(verify_record(context.study_id, record) for record in operation.approval_records):
                raise LedgerError("an imported approval has an invalid signature")
            for evaluation in operation.evaluations:
                check_evaluation(context.study_id, evaluation)
                _check_evaluated_round(context, evaluation.round)
        case _ if isinstance(operation, StudyOperation):
            check_operation_format(context.rules, operation)
            check_study_operation(operation)
        case _ if isinstance(operation, StatisticOperation):
            check_statistic_operation(operation)
        case _ if isinstance(operation, ModelOperation):
            check_model_operation(operation)


def _check_evaluated_round(context: CommandContext, round_number: int) -> None:
    if not 0 <= round_number <= context.round:
        raise LedgerError(f"a command has an evaluation of the uncommitted round {round_number}")
