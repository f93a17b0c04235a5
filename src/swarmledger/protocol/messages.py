"""The messages that need no reply. `reports` has the content of a heartbeat, and `requests` the calls."""

import msgspec

from swarmledger.consensus.acceptor import Prepare
from swarmledger.ledger.commands.records import Command
from swarmledger.ledger.encoding import Record
from swarmledger.ledger.entry import (
    Ballot,
    Certificate,
    Decision,
    Entry,
    ExclusionReason,
    Position,
    UpdateHeader,
)
from swarmledger.ledger.no_merge import NoMergeReport
from swarmledger.ledger.segment import Segment
from swarmledger.ledger.signing import Key
from swarmledger.protocol.reports import ModelId, PredictedUpdate, Progress, Status


class DeadlineExtension(Record, frozen=True):
    awaited_keys: tuple[Key, ...]
    elapsed_seconds: float


class Heartbeat(Record, frozen=True, tag=0):
    """`status` and `progress` are the sender's *report*. They are None if it has sent report `report_id` before."""

    process_id: bytes
    counter: int
    sent_at: float
    """On the sender's monotonic clock."""
    seconds_to_deadline: float
    wall_time_seconds: int
    link_delay_seconds: float
    was_deadline_postponed: bool = False
    report_id: int = 0
    status: Status | None = None
    progress: Progress | None = None
    extension: DeadlineExtension | None = None
    """That of the open round, for a leader that has restarted since it began."""
    progress_count: int = 0
    """See `Leader.progress_count`."""
    is_idle: bool = False
    """See `replica/idleness.py`."""


class ReportRequest(Record, frozen=True, tag=4):
    """Asks for a complete heartbeat, after one that omitted a report which the sender of this message lacks."""


class Directive(Record, frozen=True, tag=1):
    """The leader's complete instructions. A higher `sequence` in the same ballot supersedes a lower one.

    `updates` is the sealed list. `required_model` asks the next round's members to store the merged model.
    `entry` or `decision` is Paxos phase 2a; an entry replaces both of those fields.
    `successor` campaigns first if the leader fails. `scale` is that of the codes in a round with secure aggregation.
    """

    prepare: Prepare
    sequence: int
    owner_weights: bytes
    excluded_owners: tuple[int, ...]
    updates: tuple[UpdateHeader, ...] = ()
    required_model: ModelId | None = None
    entry: Entry | None = None
    successor: Key | None = None
    drop_reasons: tuple[tuple[int, ExclusionReason], ...] = ()
    decision: Decision | None = None
    omitted_list_id: bytes = b""
    """Set only in transit; see `replica/directives.py`."""
    scale: bytes = b""
    stall: NoMergeReport | None = None
    """Why the round is overdue. With several groups only the leader hears every member."""
    predicted_updates: tuple[PredictedUpdate, ...] = ()
    """The list to merge until one is sealed, in merge order."""
    max_predicted_distance: float = 0.0
    """The merge of `predicted_updates` pauses at an update whose `matrix_distance` so far reaches this."""
    is_unconstrained: bool = False
    """Whether phase 1 has shown that no lower ballot of the instance can commit."""
    voted_model_hashes: tuple[bytes, ...] = ()
    """Those in the promises of an unfinished phase 1. A member that has such a file verifies and announces it."""
    awaited_keys: tuple[Key, ...] = ()
    """The recovering peers for which the round's deadline was extended."""
    merge_attempt: int = 0
    """Counts the repetitions of the round's merge. See `planning/mismatches.py`."""
    unused_attestations: tuple[tuple[bytes, ...], ...] = ()
    """Keeps the position of a field of protocol 7. It is ignored, because a voter verifies every signature itself."""
    narrow_code_bits: tuple[tuple[int, int], ...] = ()
    """By member index, the width for an update whose submission has not started. See `planning/code_widths.py`."""
    refuses_narrow_updates: bool = False
    """Whether the sites have to replace their narrow updates by the 8-bit encodings."""
    omitted_decisions_hash: bytes = b""
    """Set only in transit; see `replica/directives.py`."""

    @property
    def version(self) -> tuple[int, Ballot, int]:
        """Orders the directives of one round."""
        return self.prepare.position[1], self.prepare.ballot, self.sequence

    @property
    def value(self) -> Entry | Decision | None:
        return self.entry or self.decision

    @property
    def sealed_updates(self) -> tuple[UpdateHeader, ...]:
        return self.entry.updates if self.entry else self.updates

    @property
    def model(self) -> ModelId | None:
        return ModelId(self.entry.model_hash, self.entry.manifest_hash) if self.entry else self.required_model


class Commit(Record, frozen=True, tag=2):
    """The certificate for the value of the sender's directive."""

    position: Position
    certificate: Certificate


class LeaverNotice(Record, frozen=True, tag=3):
    """What a former member or evaluator gets instead of heartbeats."""

    committed_round: int
    is_confirmed: bool
    """Whether the sender is a member that has caught up with a majority, and would know of a readmission."""
    decision_count: int = 0
    is_prepared: bool = False
    """Whether a phase 1 after `committed_round` has completed, so that a majority has committed that round."""


class ForkNotice(Record, frozen=True, tag=5):
    """The proof of a fork, for a peer that is a member only on the other branch and so may request nothing."""

    evidence: Segment


class CommandBatch(Record, frozen=True, tag=9):
    """The sender's next commands, for the leader. It is repeated until they are committed."""

    commands: tuple[Command, ...]


class BatchRenewal(Record, frozen=True, tag=10):
    """Replaces the repetition of a large `CommandBatch`, for a leader of protocol 8."""

    signature: bytes
    """That of the batch's last command."""
    copy_number: int
    """How many batches the sender's process has sent."""


class BatchRequest(Record, frozen=True, tag=11):
    """The leader lacks the batch of a `BatchRenewal` with this `copy_number`."""

    copy_number: int


Message = (
    Heartbeat
    | ReportRequest
    | Directive
    | Commit
    | LeaverNotice
    | ForkNotice
    | CommandBatch
    | BatchRenewal
    | BatchRequest
)
MESSAGE_DECODER: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)
