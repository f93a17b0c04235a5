"""The decisions and the entry of a round, their parts, and their commit certificates.

A round is a sequence of Paxos instances among its members: any number of decisions, and then the entry.
"""

import enum
import math
from collections.abc import Iterable, Mapping, Sequence

from swarmledger.ledger.commands.records import Command, list_evaluations
from swarmledger.ledger.encoding import LargeRecord, LedgerError, Record, hash_value
from swarmledger.ledger.evaluation import Evaluation as Evaluation
from swarmledger.ledger.formats.rules import FormatRules, get_format_rules
from swarmledger.ledger.governance import (
    MembershipChange,
    Proposal,
    Revert,
    SetFormatVersion,
    SetSettings,
    SignedApprovals,
    list_dropped_rounds,
)
from swarmledger.ledger.masked_sums import EarlierSum
from swarmledger.ledger.masking_keys import MaskingKeys
from swarmledger.ledger.members import MAX_MEMBER_COUNT, MemberSet
from swarmledger.ledger.signature_batches import verify_digests
from swarmledger.ledger.signing import (
    Key,
    SignedDigest,
    SignedRecord,
    Signer,
    compute_digest,
    verify_record,
    verify_value,
)

MAX_SAMPLE_COUNT = 2**40
MAX_METRIC_COUNT = 32
MAX_METRIC_NAME_BYTES = 128
MAX_ENTRY_EVALUATION_COUNT = MAX_MEMBER_COUNT
HIDDEN_INDEX_DIGEST = b"\0"
"""The `index_digest` of every masked update that changes an index tensor. A real one would confirm a guess."""

_VOTE_TYPE = "accept"

Position = tuple[int, int]
"""A Paxos instance: its round, and the number of decisions before it in that round."""


class UpdateHeader(SignedRecord, frozen=True):
    """A site's signed description of its update.

    `distance` is the Euclidean distance from the base model. In format 1 it is 0 unless the merge rule needs it.
    `update_id` names the chunks that the site sent before it knew their manifest. With secure aggregation,
    `amplitudes` has the size of the change in each part of the model, from which the leader chooses the ring's scale.
    `matrix_distance` covers only the floats with two or more dimensions, because running variances dominate `distance`.
    `earlier_sums` are the masked sums with an update of this site from the same base model.
    `evaluation_sample_count` is the number of samples behind `base_model_metrics`, if the trainer stated it.
    `sample_count` is the update's weight. It is a multiple of `reported_sample_count` if the site has reweighted it.
    `index_digest` identifies the values of all index tensors, and is empty if they are those of the base model.
    `sketch` lets the site of a masked update recognize a near repeat of it (`masking/sketches.py`).
    Only headers of format 4 have `matrix_digests`.
    `decayed_matrices` has the indices of the matrices that a masked update changes only by undeclared weight decay.
    It also has -1 - index for each shrunk tensor (`masking/shrinkage.py`).
    `code_bits` is the width of a narrow update (`ledger/narrow_updates.py`), and 0 for the study's encoding.
    `code_hash_prefix` is the start of the code hash that the trainer declared. The round's settings have all of it.
    """

    round: int
    base_model_hash: bytes
    update_hash: bytes
    manifest_hash: bytes
    sample_count: int
    step_count: int | None
    metrics: dict[str, float]
    base_model_metrics: dict[str, float]
    distance: float
    update_id: bytes = b""
    amplitudes: bytes = b""
    matrix_distance: float = 0.0
    earlier_sums: tuple[EarlierSum, ...] = ()
    evaluation_sample_count: int | None = None
    reported_sample_count: int | None = None
    index_digest: bytes = b""
    sketch: bytes = b""
    matrix_digests: bytes = b""
    decayed_matrices: tuple[int, ...] = ()
    code_bits: int = 0
    code_hash_prefix: bytes = b""


class ExclusionReason(enum.IntEnum):
    OFFLINE = 1
    DEADLINE_MISSED = 2
    UPLOAD_INCOMPLETE = 3
    UPLOAD_TOO_SLOW = 4
    CATCHING_UP = 5
    DISK_FULL = 6
    PAUSED = 7
    NO_MERGE = 8
    OUTLIER = 9
    TOO_FEW_UPDATES = 10
    SUM_UNRECOVERABLE = 11
    REPEATED_UPDATE = 12
    TRAINING_ENDED = 13
    TRAINER_LOST = 14
    UPDATE_REFUSED = 15


class IncarnationClaim(SignedRecord, frozen=True):
    """A request to record a new data directory. It names the incarnation it replaces, so it applies only once."""

    previous_incarnation: bytes
    incarnation: bytes


class MaskedList(Record, frozen=True):
    """The updates whose masked sum a round may unmask, and the `scale` of their codes (`merge/ring/scale.py`).

    The round's entry repeats `updates` and `excluded_updates`. The other fields say which members held the masked sums.
    """

    updates: tuple[UpdateHeader, ...]
    excluded_updates: tuple[UpdateHeader, ...]
    scale: bytes
    owner_weights: bytes
    excluded_owners: tuple[int, ...]


class Decision(LargeRecord, frozen=True):
    """What the members agree on inside a round. It changes neither the model, the members nor the round number.

    It takes effect with the next instance. `parent_hash` is that of the round's previous decision, or else of the
    previous entry. The fields after it are the payload: each has a default, and is applied by `apply_decision`.
    """

    round: int
    index: int
    parent_hash: bytes
    incarnation_claims: tuple[IncarnationClaim, ...] = ()
    masked_list: MaskedList | None = None
    commands: tuple[Command, ...] = ()

    @property
    def position(self) -> Position:
        return self.round, self.index


class Entry(Record, frozen=True):
    """Round `round`. Its members are those that the previous entry left, and are referred to by index or key.

    `owner_weights` has one byte for each member of the next round: its share of the chunks, from its link rate.
    `excluded_updates` has the headers of announced updates that were not merged, as evidence for the outlier rule.
    `decisions` repeats all of the round's decisions, so that the entry's certificate covers them.
    Since format 5, a leader writes commands in place of `approvals`, `evaluations` and `pending_proposals`.
    `pinned_rounds` are the targets of pending reverts, whose models this entry does not prune.
    `checkpoint_hash` and `membership_hash` are those of the state after `decisions`.
    """

    format_version: int
    round: int
    parent_hash: bytes
    leader: Key
    proposed_at_milliseconds: int
    updates: tuple[UpdateHeader, ...]
    excluded: tuple[tuple[int, ExclusionReason], ...]
    model_hash: bytes
    manifest_hash: bytes
    proposals: tuple[Proposal, ...]
    approvals: tuple[SignedApprovals, ...]
    incarnation_claims: tuple[IncarnationClaim, ...]
    next_leader: Key
    owner_weights: bytes
    was_deadline_extended: bool
    excluded_updates: tuple[UpdateHeader, ...] = ()
    decisions: tuple[Decision, ...] = ()
    evaluations: tuple[Evaluation, ...] = ()
    pinned_rounds: tuple[int, ...] = ()
    checkpoint_hash: bytes = b""
    membership_hash: bytes = b""
    awaited_keys: tuple[Key, ...] = ()
    """The recovering peers for which the deadline was extended."""
    pending_proposals: tuple[Proposal, ...] = ()
    """If the members change, the proposals that are not applied. `approvals` then has every member's record."""
    faulty_members: tuple[int, ...] = ()
    """The indices of the members at which a check of the merge has found a wrong value, in ascending order."""
    commands: tuple[Command, ...] = ()
    """Those that no decision has. `proposals` do not depend on them."""
    masking_keys: MaskingKeys = ()
    """Those of the next round's members."""

    def list_commands(self) -> list[Command]:
        return [*(command for decision in self.decisions for command in decision.commands), *self.commands]

    def list_evaluations(self) -> list[Evaluation]:
        return [*self.evaluations, *list_evaluations(self.list_commands())]

    @property
    def position(self) -> Position:
        return self.round, len(self.decisions)

    @property
    def rules(self) -> FormatRules:
        return get_format_rules(self.format_version)

    @property
    def next_format_version(self) -> int:
        versions = (item.change.format_version for item in self.proposals if isinstance(item.change, SetFormatVersion))
        return max(versions, default=self.format_version)

    @property
    def changes_members(self) -> bool:
        return any(isinstance(proposal.change, MembershipChange) for proposal in self.proposals)

    @property
    def needs_stored_model(self) -> bool:
        """Whether a voter must hold the model. A full disk must vote for the retention policy that makes room for it.

        Such an entry keeps the members and the model, so a majority of its members has stored that model before.
        That is not true of the initial model, which may be at one founder only.
        """
        changes = [proposal.change for proposal in self.proposals]
        names = [name for change in changes if isinstance(change, SetSettings) for name in change.values]
        keeps_model = self.round > 1 and not self.updates and not any(isinstance(change, Revert) for change in changes)
        frees_space = any(name.startswith("retention") for name in names) or bool(list_dropped_rounds(self.proposals))
        return self.changes_members or not keeps_model or not frees_space


class Ballot(Record, frozen=True, order=True):
    """A Paxos ballot. The incarnation keeps it unique even if its proposer lost its disk."""

    number: int
    proposer: Key
    incarnation: bytes


class Certificate(Record, frozen=True):
    """Signed accepts of one decision or entry in one ballot, as (member index, signature) in ascending order."""

    ballot: Ballot
    votes: tuple[tuple[int, bytes], ...]


class CommittedEntry(Record, frozen=True):
    entry: Entry
    certificate: Certificate

    @property
    def value(self) -> Entry:
        return self.entry


class CommittedDecision(Record, frozen=True):
    decision: Decision
    certificate: Certificate

    @property
    def value(self) -> Decision:
        return self.decision


def has_index_conflict(updates: Iterable[UpdateHeader]) -> bool:
    """Return whether the headers show that two updates change the index tensors differently."""
    return len({update.index_digest for update in updates if update.index_digest}) > 1


def compute_merge_id(parent_hash: bytes, updates: Sequence[UpdateHeader], scale: bytes = b"") -> bytes:
    """Return the hash of a sealed update list. Equal IDs mean bit-identical merged models.

    An update ID stands for one body and sample count, so the result is known before the updates are signed.
    Only a conflict of the index tensors is not, so a list that has one differs from its prediction.
    """
    inputs = parent_hash, [update.update_id or update.signature for update in updates], scale
    return hash_value((*inputs, True) if has_index_conflict(updates) else inputs)


def find_masked_list(decisions: Iterable[Decision]) -> MaskedList | None:
    return next((decision.masked_list for decision in decisions if decision.masked_list), None)


def check_sample_count(name: str, count: int | None) -> None:
    if count is not None and not 1 <= count <= MAX_SAMPLE_COUNT:
        raise LedgerError(f"{name} must be from 1 to {MAX_SAMPLE_COUNT}, got {count}")


def check_update_fields(sample_count: int | None, step_count: int | None, **metric_tables: Mapping[str, float]) -> None:
    check_sample_count("sample_count", sample_count)
    if step_count is not None and not 0 <= step_count < 2**63:
        raise LedgerError(f"step_count must be from 0 to {2**63 - 1}, got {step_count}")
    for table_name, metrics in metric_tables.items():
        if len(metrics) > MAX_METRIC_COUNT:
            raise LedgerError(f"{table_name} has {len(metrics)} values; the limit is {MAX_METRIC_COUNT}")
        for name, value in metrics.items():
            if len(name.encode()) > MAX_METRIC_NAME_BYTES:
                raise LedgerError(f"{table_name} has a name of more than {MAX_METRIC_NAME_BYTES} bytes: {name[:40]!r}")
            if not math.isfinite(value):
                raise LedgerError(f"{table_name}[{name!r}] must be finite, got {value}")


def check_evaluation(study_id: bytes, evaluation: Evaluation) -> None:
    check_update_fields(evaluation.sample_count, None, metrics=evaluation.metrics)
    if evaluation.round < 0 or evaluation.sequence < 0 or not verify_record(study_id, evaluation):
        raise LedgerError(f"an evaluation of round {evaluation.round} is malformed or has an invalid signature")


def sign_vote(signer: Signer, ballot: Ballot, entry_hash: bytes) -> bytes:
    return signer.sign_value(_VOTE_TYPE, (ballot, entry_hash))


def verify_vote(study_id: bytes, ballot: Ballot, entry_hash: bytes, key: Key, signature: bytes) -> bool:
    return verify_value(study_id, _VOTE_TYPE, (ballot, entry_hash), key, signature)


def check_certificate(study_id: bytes, members: MemberSet, entry_hash: bytes, certificate: Certificate) -> None:
    """Require valid accepts from a majority of `members`, the members of the entry's own round."""
    indices = [index for index, _ in certificate.votes]
    if len(indices) < members.majority:
        raise LedgerError(f"the certificate has {len(indices)} votes, and needs {members.majority}")
    if indices != sorted(set(indices)) or indices[0] < 0 or indices[-1] >= len(members):
        raise LedgerError("the certificate's member indices are not distinct, ascending and in range")
    digest = compute_digest(study_id, _VOTE_TYPE, (certificate.ballot, entry_hash))
    results = verify_digests([SignedDigest(digest, members.keys[index], vote) for index, vote in certificate.votes])
    for index, is_valid in zip(indices, results, strict=True):
        if not is_valid:
            raise LedgerError(f"the certificate has an invalid signature of {members[index].name!r}")
