"""Everything that peers send to each other."""

import enum

import msgspec

from swarmledger.consensus.acceptor import Prepare
from swarmledger.consensus.proposer import VoterReport
from swarmledger.ledger.commands.records import Command
from swarmledger.ledger.encoding import BASE_FORMAT_VERSION, Record, hash_value
from swarmledger.ledger.entry import (
    Ballot,
    Certificate,
    CommittedEntry,
    Decision,
    Entry,
    ExclusionReason,
    IncarnationClaim,
    Position,
    UpdateHeader,
)
from swarmledger.ledger.masking_keys import MaskingKeyOffer
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.no_merge import NoMergeReport
from swarmledger.ledger.segment import Segment
from swarmledger.ledger.shared_files import FileId
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import Checkpoint, StudyState
from swarmledger.merge.layout import ModelLayout
from swarmledger.protocol.agent_report import AgentReport
from swarmledger.protocol.attestations import Attestation
from swarmledger.versions import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION

MAX_REQUEST_BYTES = 4 * 1024 * 1024
"""The limit on the decoded size of the chunks in one request. `get_max_request_chunks` raises it for a large model."""
_LARGE_MODEL_REQUEST_COUNT = 128
_MAX_LARGE_REQUEST_BYTES = 4 * MAX_REQUEST_BYTES


class ModelId(Record, frozen=True):
    model_hash: bytes
    manifest_hash: bytes


class MergeResult(Record, frozen=True):
    """`distance` is the model's distance from its base (`merge/distance.py`), or None if a value is not finite.

    `farthest_owner` is the index of the member that served the most distant chunk.
    """

    merge_id: bytes
    model: ModelId
    distance: float | None = 0.0
    farthest_owner: int = 0

    def is_within(self, max_distance: float) -> bool:
        return self.distance is not None and self.distance <= max_distance


def compute_attempt_id(object_id: bytes, merge_attempt: int) -> bytes:
    """Return the ID of a merge or a partial sum in an attempt, so that no attempt reuses the results of another."""
    return hash_value((object_id, merge_attempt)) if merge_attempt else object_id


class Announcement(Record, frozen=True):
    """An update whose chunks can be pulled. It may still be arriving from the trainer, and may never be signed."""

    update_id: bytes
    sample_count: int
    min_matrix_distance: float = 0.0
    """That of a large update's first part, once it is known."""


class PredictedUpdate(Record, frozen=True):
    """What a merge needs of an update that may be unsigned. `distance` is 0 unless the merge rule reads it."""

    member_index: int
    update_id: bytes
    sample_count: int
    distance: float

    def create_header(self, members: MemberSet, round_number: int) -> UpdateHeader:
        """Return an unsigned header with the only fields that a merge reads."""
        return UpdateHeader(
            signer=members.keys[self.member_index],
            signature=b"",
            round=round_number,
            base_model_hash=b"",
            update_hash=b"",
            manifest_hash=b"",
            sample_count=self.sample_count,
            step_count=None,
            metrics={},
            base_model_metrics={},
            distance=self.distance,
            update_id=self.update_id,
        )


class TrainerState(enum.IntEnum):
    """Whether a site will submit updates. See `peer/trainer.py`."""

    TRAINING = 0
    ENDED = 1
    LOST = 2
    REFUSED = 3
    """The study's settings do not meet the site's `require_*` settings."""


class DataStatus(Record, frozen=True):
    """The part of a status that describes the peer's update and models.

    `model_hashes` lists verified, durable models: the newest committed one and those of the open round.
    `stored_plan_id` names the plan of a secure round whose shares and masked sums the peer holds.
    """

    is_receiving_update: bool
    announcement: Announcement | None
    update: UpdateHeader | None
    merge_result: MergeResult | None
    model_round: int
    model_hashes: tuple[bytes, ...]
    can_store_model: bool
    is_catching_up: bool
    is_link_too_slow: bool
    stored_plan_id: bytes | None = None
    masking_key_offer: MaskingKeyOffer | None = None
    has_lost_masking_key: bool = False
    is_disk_stalled: bool = False
    trainer_state: TrainerState = TrainerState.TRAINING
    awaits_model_copies: bool = False
    """Whether a joiner lacks an older model that too few members hold. See `archive/model_handover.py`."""
    has_disk_failed: bool = False
    """Whether the stalled disk refuses its writes. Unlike a slow one, it cannot store a vote that the quorum needs."""
    verified_removal_prefixes: tuple[bytes, ...] = ()
    accepted_removal_prefixes: tuple[bytes, ...] = ()
    """The approved removals and replacements that may rely on this peer. See `archive/removal_readiness.py`."""
    degraded_links: tuple[int, ...] = ()
    """The indices of the members whose direct links to this peer carry no chunks. See `transfer/health.py`."""
    non_serving_members: tuple[int, ...] = ()
    """Those of `degraded_links` from which no chunk has arrived on any route since an earlier round."""
    has_had_trainer: bool = False
    has_mismatch: bool = False
    has_faulty_kernels: bool = False
    """`round/checks/health.py` defines both."""
    file_prefixes: tuple[bytes, ...] = ()
    """The shared files that the ledger names and the peer holds. See `archive/file_replication.py`."""
    agent: AgentReport | None = None
    lost_update_ids: tuple[bytes, ...] = ()
    """See `RoundSession.lost_update_ids`."""

    @property
    def is_trainer_queued(self) -> bool:
        """The first merge waits for such a site, so that a study does not run without a site that has fewer slots."""
        return self.agent is not None and self.agent.state.is_queued and self.trainer_state is not TrainerState.REFUSED

    def has_space_for(self, model_hash: bytes) -> bool:
        has_merged = self.merge_result is not None and self.merge_result.model.model_hash == model_hash
        return self.can_store_model or has_merged or model_hash in self.model_hashes


class LeaderFailure(Record, frozen=True):
    """A majority of a group has confirmed that the leader of `ballot` failed. A later heartbeat refutes that."""

    ballot: Ballot
    heartbeat_counter: int


class Status(DataStatus, frozen=True, kw_only=True):
    """A peer's state in the round after `committed_round`. A change is sent to the leader at once.

    `has_quorum` counts only heartbeats that the sender got. `silent_members` and `disconnected_members` hold member
    indices.
    """

    committed_round: int
    head_prefix: bytes
    is_forked: bool
    is_recovered: bool
    has_quorum: bool
    voter: VoterReport
    incarnation_claim: IncarnationClaim | None
    is_candidate: bool
    led_ballot: Ballot | None
    followed_leader: Key | None
    silent_members: tuple[int, ...]
    software_version: str
    is_history_complete: bool = True
    disconnected_members: tuple[int, ...] = ()
    leader_failure: LeaderFailure | None = None
    nominee: Key | None = None
    """The voter that campaigns in place of the sender, a candidate that hears a quorum but cannot lead it."""
    hears_lost_majority: bool = False
    protocol_versions: tuple[int, int] = MIN_PROTOCOL_VERSION, PROTOCOL_VERSION
    """The oldest and the newest of the sender's release. A relayed sender shows them in no `Hello`."""
    max_format_version: int = BASE_FORMAT_VERSION
    attestation: Attestation | None = None
    """Of the sender's group in the sealed list."""

    @property
    def is_coordinator(self) -> bool:
        return self.is_candidate or self.led_ballot is not None

    def has_entries(self, last_round: int) -> bool:
        """Return whether the sender stores every entry up to `last_round`."""
        return self.is_history_complete and self.committed_round >= last_round


def get_head_prefix(state: StudyState) -> bytes:
    """Return enough of the ledger's last hash to notice a fork."""
    return state.head_hash[:8]


def get_proposal_prefix(proposal_id: bytes) -> bytes:
    return proposal_id[:8]


class ModelCopyCount(Record, frozen=True):
    """Each round's model state (`protocol/model_copy_count.py`), from the heartbeats of `member_count` members.

    `hop_count` is 0 at the peer that counted.
    """

    states: bytes
    member_count: int
    hop_count: int = 0


class MergeProgress(Record, frozen=True):
    """What a member still waits for in each stage of the sealed merge `plan_id`.

    Each stage maps the member index of every source, also a finished one, to the percentage of its chunks that is
    missing. The receivers report this, because the heartbeats of a slow or failed source are outdated.
    """

    plan_id: bytes
    inputs: dict[int, int]
    partial_sums: dict[int, int]
    merged_chunks: dict[int, int]


def compute_plan_id(merge_id: bytes, owner_weights: bytes, excluded_owners: tuple[int, ...]) -> bytes:
    return hash_value((merge_id, owner_weights, excluded_owners))[:8]


class UploadProfile(Record, frozen=True):
    """A site's last update with 8 bits per code. It was announced `lead_seconds` before the seal of its round.

    `link_bytes_per_second` would not do for the rates: a gather that follows the slowest upload measures that upload.
    """

    update_bytes: int
    bytes_per_code_bit: int
    lead_seconds: float
    upload_bytes_per_second: float
    capacity_bytes_per_second: float


class DataProgress(Record, frozen=True):
    """The part of a peer's progress that describes its transfers and stored models."""

    submit_seconds: float
    upload_remaining_fraction: float
    upload_seconds_left: float
    processed_chunk_count: int
    catch_up_seconds_left: float | None
    link_bytes_per_second: float | None
    missing_rounds: bytes
    """See `encode_missing_rounds`."""
    replica_count: ModelCopyCount | None
    merge: MergeProgress | None = None
    model_download_seconds: float | None = None
    """How long one model takes at the rate of the last catch-up."""
    disk_delay_seconds: float = 0.0
    """See `DiskWatchdog.delay_seconds`."""
    slow_links: tuple[int, ...] = ()
    """The member indices of `LinkHealth.list_slow_keys`."""
    upload_profile: UploadProfile | None = None
    """Only in an `int8` study, at a peer that has measured its link."""


class Progress(DataProgress, frozen=True, kw_only=True):
    """A peer's estimates and counters. A change is sent with the next heartbeat; see `replica/heartbeats.py`."""

    directive_version: tuple[int, Ballot, int] | None
    quorum_margin: int
    heard_columns: bytes = b""
    """One byte for each member of the sender's group: 1 if the sender hears it."""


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
    attestations: tuple[Attestation, ...] = ()
    """Those that the members had reported when `entry` was proposed."""
    narrow_code_bits: tuple[tuple[int, int], ...] = ()
    """By member index, the width for an update whose submission has not started. See `planning/code_widths.py`."""
    refuses_narrow_updates: bool = False
    """Whether the sites have to replace their narrow updates by the 8-bit encodings."""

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
    """What a former member gets instead of heartbeats."""

    committed_round: int
    is_confirmed: bool
    """Whether the sender is a member that has caught up with a majority, and would know of a readmission."""


class ForkNotice(Record, frozen=True, tag=5):
    """The proof of a fork, for a peer that is a member only on the other branch and so may request nothing."""

    evidence: Segment


class CommandBatch(Record, frozen=True, tag=9):
    """The sender's next commands, for the leader. It is repeated until they are committed."""

    commands: tuple[Command, ...]


class EntriesRequest(Record, frozen=True, tag=10):
    """`max_bytes` lowers the size limit of the reply, which always has at least one entry."""

    first_round: int
    max_bytes: int | None = None
    decision_count: int | None = None
    """How many decisions of `first_round` the sender has. If None, the size limit does not apply to decisions."""


class EntriesReply(Record, frozen=True):
    segment: Segment
    fork_evidence: Segment | None


class CheckpointRequest(Record, frozen=True, tag=16):
    first_round: int


class CheckpointReply(Record, frozen=True):
    """The entries that change the members, from `first_round` on. With `checkpoint`, the last entry follows that."""

    entries: tuple[CommittedEntry, ...] = ()
    checkpoint: Checkpoint | None = None


class AcceptedValueRequest(Record, frozen=True, tag=13):
    pass


class AcceptedValue(Record, frozen=True):
    entry: Entry | None
    decision: Decision | None


class RoundReportRequest(Record, frozen=True, tag=14):
    """The reply is a `VoterReport`."""


class LatestRoundRequest(Record, frozen=True, tag=15):
    """The reply is a round after which none was committed before this request arrived."""


class DeferralRequest(Record, frozen=True, tag=18):
    """The reply has the IDs of the approved proposals that the next entry cannot apply."""


class DraftRequest(Record, frozen=True, tag=70):
    """The reply is the draft of a consortium's study, if that invites the caller."""

    draft_hash: bytes


class ResumeRequest(Record, frozen=True, tag=71):
    """Resumes a consortium's suspended study at a site that cannot be dialed. The reply is empty."""

    study_id: bytes


ConsortiumRequest = DraftRequest | ResumeRequest


class ModelCopiesRequest(Record, frozen=True, tag=40):
    """Asks a member which of `rounds` it holds, with an entry and a model that it read at most this long ago.

    `rounds` is a result of `encode_round_set`.
    """

    rounds: bytes
    max_age_seconds: float
    membership_hash: bytes


class ModelSurveyRequest(Record, frozen=True, tag=41):
    """Asks a member which of `rounds` a majority holds in that way, and at least `min_copy_count` members."""

    rounds: bytes
    max_age_seconds: float
    min_copy_count: int
    excluded_keys: tuple[Key, ...] = ()
    """The members whose copies do not count."""


class ModelCopiesReply(Record, frozen=True):
    """While `is_verifying`, a later request may confirm further rounds."""

    rounds: bytes
    is_verifying: bool


class RoundChunkRequest(Record, frozen=True, tag=21):
    """Asks for chunks of the receiver's update or partial sum in the open round. The reply waits until they exist."""

    object_id: bytes
    indices: list[int]


class SharesRequest(Record, frozen=True, tag=22):
    """The reply is the caller's encrypted shares of the seeds of the receiver's masked update."""

    object_id: bytes
    transport_key: bytes
    """The caller's `Keyring.transport_key`."""


class ReleaseRequest(Record, frozen=True, tag=25):
    """The reply is the receiver's shares that unmask the round's decided list. It waits for the decision."""

    round: int


class ModelManifestRequest(Record, frozen=True, tag=23):
    model_hash: bytes


class ModelChunkRequest(Record, frozen=True, tag=24):
    """Names a model by its merge ID, its hash or both. An owner replies when it has merged the chunks.

    The reply may be encoded against the model `base_hash`. Backfill is sent after the receiver's own update.
    """

    merge_id: bytes
    model_hash: bytes
    indices: list[int]
    base_hash: bytes
    is_backfill: bool = False


class FileManifestRequest(Record, frozen=True, tag=80):
    """The reply has the digest of each chunk of a shared file."""

    file_id: FileId


class FileChunkRequest(Record, frozen=True, tag=81):
    file_id: FileId
    indices: list[int]
    is_backfill: bool


class FileCopiesRequest(Record, frozen=True, tag=82):
    """The reply is the number of members of which the receiver hears that they hold the shared file."""

    file_id: FileId


class ProbeRequest(Record, frozen=True, tag=26):
    """The reply is `padding` itself."""

    padding: bytes


class ChunkProbeRequest(Record, frozen=True, tag=51):
    """The reply is one chunk of padding."""


class ChunkReply(Record, frozen=True):
    """The header of a payload of concatenated chunks: the size, the digest and the encoding of each."""

    chunks: list[tuple[int, bytes, str]]
    matrix_distance: float = 0.0
    """Of a plain update: the distance of the part that its site has encoded so far, which includes these chunks."""


def get_max_request_chunks(layout: ModelLayout) -> int:
    byte_count = min(max(layout.data_size // _LARGE_MODEL_REQUEST_COUNT, MAX_REQUEST_BYTES), _MAX_LARGE_REQUEST_BYTES)
    return max(1, byte_count // layout.chunk_size)


Message = Heartbeat | ReportRequest | Directive | Commit | LeaverNotice | ForkNotice | CommandBatch
FileRequest = FileManifestRequest | FileChunkRequest
ChunkRequest = RoundChunkRequest | ModelChunkRequest | FileChunkRequest
SeedRequest = SharesRequest | ReleaseRequest
DataRequest = ChunkRequest | SeedRequest | FileManifestRequest | ModelManifestRequest | ProbeRequest | ChunkProbeRequest


class ForwardedRequest(Record, frozen=True, tag=27):
    """A request of `caller` that the leader passes on to `destination`. The reply is that of `request`."""

    caller: Key
    destination: Key
    request: DataRequest


RoundRequest = EntriesRequest | CheckpointRequest | RoundReportRequest | LatestRoundRequest
ReplicaRequest = RoundRequest | AcceptedValueRequest
Request = (
    ReplicaRequest
    | DeferralRequest
    | ConsortiumRequest
    | DataRequest
    | ForwardedRequest
    | ModelCopiesRequest
    | ModelSurveyRequest
    | FileCopiesRequest
)

MESSAGE_DECODER: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)
REQUEST_DECODER: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
