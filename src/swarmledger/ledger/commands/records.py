"""Commands, and the replicated state that they change."""

from collections.abc import Iterable

from msgspec.structs import replace

from swarmledger.ledger.commands.model_records import ModelOperation, PublishedModels
from swarmledger.ledger.commands.privacy_records import PrivacyAccounts, ReserveSteps
from swarmledger.ledger.commands.statistic_records import StatisticOperation, Statistics
from swarmledger.ledger.commands.study_records import StudyOperation, StudyProposal
from swarmledger.ledger.encoding import Record
from swarmledger.ledger.evaluation import Evaluation
from swarmledger.ledger.governance import Change, Correction, Proposal, RemoveMember, SignedApprovals
from swarmledger.ledger.signature_batches import verify_digests
from swarmledger.ledger.signing import Key, SignedRecord, Signer, create_signed_digest


class ChangeApprovals(Record, frozen=True, tag=0):
    """Gives and withdraws the signer's approvals. Those that contradict an approved or a confirmed change end."""

    approved: tuple[Proposal, ...] = ()
    approved_numbers: tuple[int, ...] = ()
    """Further proposals, by their `OpenProposal.number`."""
    withdrawn: tuple[Change, ...] = ()
    confirmed: tuple[Change, ...] = ()
    """Requested changes that are in effect, and need no proposal."""


class Evaluate(Record, frozen=True, tag=1):
    """The fields of an `Evaluation` that its command lacks."""

    round: int
    model_hash: bytes
    sample_count: int
    metrics: dict[str, float]
    is_count_stated: bool = True
    evaluator_name: str = ""


class SetAddress(Record, frozen=True, tag=2):
    address: str | None


class ImportRecords(Record, frozen=True, tag=3):
    """The records that the signer stored outside its ledger before format 5, as they are after the entry of `round`.

    `is_last` means that the signer has no further records, and `is_intact` that its disk has lost none.
    """

    round: int
    is_last: bool
    is_intact: bool
    approval_records: tuple[SignedApprovals, ...] = ()
    proposals: tuple[Proposal, ...] = ()
    evaluations: tuple[Evaluation, ...] = ()


Operation = (
    ChangeApprovals
    | Evaluate
    | SetAddress
    | ImportRecords
    | StudyOperation
    | StatisticOperation
    | ModelOperation
    | ReserveSteps
)


class Command(SignedRecord, frozen=True):
    """It is valid only with its signer's next `sequence`, so it applies once, and never after a later command."""

    sequence: int
    operation: Operation


class OpenProposal(Record, frozen=True):
    number: int
    """Unique in the study, and shorter than the proposal's ID."""
    proposal: Proposal
    approvers: tuple[Key, ...]


class AppliedChange(Record, frozen=True):
    """A change of the evaluators, and the position of the decision or entry that applied it."""

    round: int
    index: int
    proposal: Proposal


class ImportProgress(Record, frozen=True):
    """See `ledger/formats/format_4_import.py`."""

    is_complete: bool = False
    sources: tuple[tuple[Key, bool], ...] = ()
    """The members that have sent all of their records, each with its `is_intact`."""
    approval_records: tuple[SignedApprovals, ...] = ()
    proposals: tuple[Proposal, ...] = ()


DeferredRemovals = tuple[tuple[Key, RemoveMember], ...]
"""Each approver with its removal. See `deferred_removals.py`."""


class CommandState(Record, frozen=True):
    """The result of all committed commands. It is a part of each checkpoint, so its order is deterministic."""

    next_sequences: tuple[tuple[Key, int], ...] = ()
    addresses: tuple[tuple[Key, str | None], ...] = ()
    """They override those in the member records."""
    proposals: tuple[OpenProposal, ...] = ()
    next_proposal_number: int = 0
    corrections: tuple[tuple[Key, tuple[Correction, ...]], ...] = ()
    import_progress: ImportProgress = ImportProgress()
    studies: tuple[StudyProposal, ...] = ()
    """Those of a consortium."""
    statistics: Statistics = ()
    published_models: PublishedModels = ()
    evaluator_changes: tuple[AppliedChange, ...] = ()
    privacy_accounts: PrivacyAccounts = ()
    deferred_removals: DeferredRemovals = ()


def sign_command(signer: Signer, sequence: int, operation: Operation) -> Command:
    unsigned = Command(signer.key, b"", sequence, operation)
    return replace(unsigned, signature=signer.sign_record(_get_signed_record(unsigned)).signature)


def verify_commands(study_id: bytes, commands: Iterable[Command]) -> list[bool]:
    return verify_digests([create_signed_digest(study_id, _get_signed_record(command)) for command in commands])


def list_evaluations(commands: Iterable[Command]) -> list[Evaluation]:
    evaluations = []
    for command in commands:
        if isinstance(operation := command.operation, Evaluate):
            evaluations.append(_create_evaluation(command, operation))
        elif isinstance(operation, ImportRecords):
            evaluations += operation.evaluations
    return evaluations


def _create_evaluation(command: Command, operation: Evaluate) -> Evaluation:
    return Evaluation(
        command.signer,
        command.signature,
        operation.round,
        operation.model_hash,
        command.sequence,
        operation.sample_count,
        operation.metrics,
        operation.is_count_stated,
        operation.evaluator_name,
    )


def _get_signed_record(command: Command) -> SignedRecord:
    match operation := command.operation:
        case Evaluate():
            # An audit bundle holds the evaluation without its command, and one signature serves both.
            return _create_evaluation(command, operation)
        case ImportRecords():
            # The records have their own signatures, and the leader omits those that the log has already.
            return replace(command, operation=ImportRecords(operation.round, operation.is_last, operation.is_intact))
    return command
