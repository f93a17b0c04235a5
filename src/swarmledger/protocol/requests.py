"""The calls between peers, and their replies."""

import enum

import msgspec

from swarmledger.ledger.encoding import Record
from swarmledger.ledger.entry import (
    CommittedEntry,
    Decision,
    Entry,
    Position,
)
from swarmledger.ledger.segment import Segment
from swarmledger.ledger.shared_files import FileId
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import Checkpoint
from swarmledger.merge.layout import ModelLayout

MAX_REQUEST_BYTES = 4 * 1024 * 1024
"""The limit on the decoded size of the chunks in one request. `get_max_request_chunks` raises it for a large model."""
_LARGE_MODEL_REQUEST_COUNT = 128
_MAX_LARGE_REQUEST_BYTES = 4 * MAX_REQUEST_BYTES


class EntriesRequest(Record, frozen=True, tag=10):
    """`max_bytes` lowers the size limit of the reply, which always has at least one entry."""

    first_round: int
    max_bytes: int | None = None
    decision_count: int | None = None
    """How many decisions of `first_round` the sender has. If None, the size limit does not apply to decisions."""
    head_hash: bytes = b""
    """That of the sender's ledger. If it is a decision of the reply's first entry, the reply omits those up to it."""


class EntriesReply(Record, frozen=True):
    segment: Segment
    fork_evidence: Segment | None
    omitted_decisions_hash: bytes = b""
    """See `replica/directives.py`."""


class CheckpointRequest(Record, frozen=True, tag=16):
    first_round: int


class CheckpointReply(Record, frozen=True):
    """The entries that change the members, from `first_round` on. With `checkpoint`, the last entry follows that."""

    entries: tuple[CommittedEntry, ...] = ()
    checkpoint: Checkpoint | None = None


class AcceptedValueRequest(Record, frozen=True, tag=13):
    head_hash: bytes = b""
    """As in `EntriesRequest`."""


class AcceptedValue(Record, frozen=True):
    entry: Entry | None
    decision: Decision | None
    omitted_decisions_hash: bytes = b""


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


class AdmissionState(enum.IntEnum):
    UNKNOWN = 0
    DUE = 1
    """The study would admit the key now."""
    EXCLUDED = 2
    """The study has removed the key's site under another key."""


class AdmissionRequest(Record, frozen=True, tag=75):
    """The reply has one byte for each of the proposal's studies, its `AdmissionState`. Release 0.5.0 refuses it."""

    proposal_id: bytes


class DeletedLedgerRequest(Record, frozen=True, tag=77):
    """Asks for the records of a deleted study from `position` on. Release 0.5.0 refuses it."""

    study_id: bytes
    position: Position
    is_check: bool = False
    """Whether the receiver must first read and check its whole database."""


class DeletedLedgerReply(Record, frozen=True):
    """`segment` is empty only if the receiver has no such record. The other fields describe its whole ledger."""

    segment: Segment
    is_finished: bool
    position: Position = 0, 0


ConsortiumRequest = DraftRequest | ResumeRequest | AdmissionRequest | DeletedLedgerRequest


class ModelCopiesRequest(Record, frozen=True, tag=40):
    """Asks a member which of `rounds` it holds, with an entry and a model that it read at most this long ago.

    `rounds` and `file_ids` are the result of `encode_copy_ids`.
    """

    rounds: bytes
    max_age_seconds: float
    membership_hash: bytes
    file_ids: tuple[FileId, ...] = ()


class ModelSurveyRequest(Record, frozen=True, tag=41):
    """Asks a member which of `rounds` a majority holds in that way, and at least `min_copy_count` members."""

    rounds: bytes
    max_age_seconds: float
    min_copy_count: int
    excluded_keys: tuple[Key, ...] = ()
    """The members whose copies do not count."""
    file_ids: tuple[FileId, ...] = ()


class ModelCopiesReply(Record, frozen=True):
    """While `is_verifying`, a later request may confirm further rounds and files."""

    rounds: bytes
    is_verifying: bool
    file_ids: tuple[FileId, ...] = ()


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
    superseded_merge_id: bytes = b""
    """An earlier merge of the round whose chunks the caller holds. The reply may have patches of those."""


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
REQUEST_DECODER: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
