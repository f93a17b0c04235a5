"""What a peer reports about itself in its heartbeats: its status and its progress."""

import enum

from msgspec.structs import replace

from swarmledger.consensus.proposer import VoterReport
from swarmledger.ledger.encoding import BASE_FORMAT_VERSION, Record, hash_value
from swarmledger.ledger.entry import (
    Ballot,
    IncarnationClaim,
    UpdateHeader,
)
from swarmledger.ledger.masking_keys import MaskingKeyOffer
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.agent_report import AgentReport
from swarmledger.versions import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION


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
        is_awaited = self.trainer_state not in (TrainerState.ENDED, TrainerState.REFUSED)
        return is_awaited and self.agent is not None and self.agent.state.is_queued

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
    unused_attestation: tuple[bytes, ...] | None = None
    """Keeps the position of a field of protocol 7."""
    withholding_members: tuple[int, ...] = ()
    """Those of `non_serving_members` that pass the sender's probes. Protocol 7 does not report this."""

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
    lacks_backfill_space: bool = False
    """Whether the sender's disk has no space for an older model that it lacks. Protocol 7 does not report this."""


def omit_round_reports(status: Status, progress: Progress) -> tuple[Status, Progress]:
    """Return an evaluator's report without the fields that could delay a round or make a member suspected."""
    status = replace(
        status,
        merge_result=None,
        is_catching_up=False,
        is_disk_stalled=False,
        lost_update_ids=(),
        silent_members=(),
        disconnected_members=(),
        leader_failure=None,
        degraded_links=(),
    )
    return status, replace(progress, processed_chunk_count=0, link_bytes_per_second=None, disk_delay_seconds=0.0)
