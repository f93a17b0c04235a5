"""What differs between a plain and a masked round, and the plain implementation. round/secure/ has the masked one."""

import functools
from collections.abc import Hashable, Iterable, Mapping
from typing import Protocol

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.narrow_updates import allows_narrow_updates
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.merge.codecs import create_codec
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.reports import Announcement
from swarmledger.protocol.requests import SeedRequest
from swarmledger.round.inputs import Inputs
from swarmledger.round.merge import Merge
from swarmledger.round.narrow_submission import NarrowSubmission
from swarmledger.round.reduce import PlainReducer, Reducer
from swarmledger.round.services import RoundServices
from swarmledger.round.submit import PlainSubmission, Submission
from swarmledger.round.workspace import BufferSizes
from swarmledger.storage.scratch import Scratch
from swarmledger.transport.rpc import RpcError

Announcements = Mapping[Key, Announcement | None]
"""Has an item for each online member of this peer's group."""


class Aggregation(Protocol):
    """How one round's updates are encoded, published and added. `RoundSession` calls it, and it never calls back."""

    update_bytes: int
    """The size of an encoded update: an estimate, until this site has signed one."""
    merged_encoding: str
    """The compression of the merged chunks."""
    scale: bytes
    """The parameter of the encoding that the leader chooses. A change invalidates all published updates."""

    @property
    def is_encoding_known(self) -> bool:
        """Whether the announced updates can be pulled."""

    @property
    def can_gather(self) -> bool:
        """Whether the owners may produce merged chunks."""

    @property
    def stored_plan_id(self) -> bytes | None:
        """The plan whose shares and masked sums this peer holds, if any."""

    def apply_directive(self, directive: Directive) -> Directive:
        """Update `scale`, and return the directive that the session has to follow."""

    def create_submission(self, member_name: str, sample_count: int, scratch: Scratch) -> Submission: ...

    def get_object_id(self, update_id: bytes) -> bytes:
        """Return the ID under which the owners pull an update at the current `scale`."""

    def publish_update(self, submission: Submission) -> None:
        """Make this site's update available to the owners, at the current `scale`."""

    def finish_update(self, submission: Submission, header: UpdateHeader) -> UpdateHeader:
        """Take note of this site's complete update, and return the header to sign."""

    def create_reducer(self, merge: Merge) -> Reducer: ...

    def advance_round(self, announcements: Announcements) -> None:
        """Start the aggregation's own transfers and writes. The session calls it at the end of each step."""

    def list_incomplete_sites(self) -> list[Key]:
        """Return the listed sites from which this peer lacks anything other than chunks."""

    def list_chunk_counts(self) -> Iterable[tuple[Hashable, int]]:
        """Return the counters of `ProgressMarks` for the aggregation's own writes."""

    def prepare_round(self, expected_sizes: BufferSizes) -> BufferSizes:
        """Start the work that can be done while the site trains, and return the buffer sizes to prepare."""

    async def serve_seeds(self, source: Key, request: SeedRequest, timeout_seconds: float) -> object: ...

    def close(self, *, is_committed: bool) -> None: ...


class PlainAggregation:
    """Owners pull and add the updates as the study's codec encodes them."""

    scale = b""
    is_encoding_known = True
    can_gather = True
    stored_plan_id = None

    def __init__(self, state: StudyState, update_bytes: int | None, inputs: Inputs, services: RoundServices) -> None:
        """`update_bytes` is the size of the last update with the same encoding, if there was one."""
        settings = state.settings
        self._state = state
        self._inputs = inputs
        self._services = services
        self._layout = layout = services.store.files.layout
        self._create_codec = functools.partial(
            create_codec,
            layout,
            settings.compression,
            settings.merge,
            settings.clip_distance,
            state.entry_hash,
            marks_pruned_elements=state.rules.keeps_pruned_zeros,
        )
        self._codec = self._create_codec()
        self._narrow_code_bits = 0
        if update_bytes is None:
            # The size of a lossless update depends on the training, and a low guess would make a slow site late.
            fraction = 1.0 if settings.compression == "lossless" else self._codec.estimate_encoded_fraction()
            update_bytes = int(fraction * layout.data_size)
        self.update_bytes = update_bytes
        self.merged_encoding: str = settings.compression

    def apply_directive(self, directive: Directive) -> Directive:
        index = self._state.members.indices.get(self._services.signer.key, -1)
        self._narrow_code_bits = dict(directive.narrow_code_bits).get(index, 0)
        return directive

    def create_submission(self, member_name: str, sample_count: int, scratch: Scratch) -> Submission:
        services = self._services
        submission = PlainSubmission(member_name, sample_count, scratch, self._codec, services)
        if (code_bits := self._narrow_code_bits) and allows_narrow_updates(self._state):
            return NarrowSubmission(submission, code_bits, self._create_codec(code_bits), services)
        return submission

    def get_object_id(self, update_id: bytes) -> bytes:
        return update_id

    def publish_update(self, submission: Submission) -> None:
        assert not self._state.settings.secure_aggregation, "an unmasked update must not be served"
        self._inputs.add_object(submission.update_id, submission.chunks)

    def finish_update(self, submission: Submission, header: UpdateHeader) -> UpdateHeader:
        submission = submission.fallback if isinstance(submission, NarrowSubmission) else submission
        # A corrupt chunk has left the set, and the estimate must stay positive.
        self.update_bytes = submission.chunks.count_bytes(range(self._layout.chunk_count)) or self.update_bytes
        return header

    def create_reducer(self, merge: Merge) -> Reducer:
        codec, compression = self._codec, self._state.settings.compression
        if merge.step_scales:
            codec = create_codec(self._layout, compression, "clipped_mean", 1.0, self._state.entry_hash)
        return PlainReducer(merge, self._inputs, codec, compression)

    def advance_round(self, announcements: Announcements) -> None:
        """A plain round transfers nothing but chunks."""

    def list_incomplete_sites(self) -> list[Key]:
        return []

    def list_chunk_counts(self) -> Iterable[tuple[Hashable, int]]:
        return ()

    def prepare_round(self, expected_sizes: BufferSizes) -> BufferSizes:
        return expected_sizes

    async def serve_seeds(self, source: Key, request: SeedRequest, timeout_seconds: float) -> object:
        raise RpcError(f"this peer has no masks in round {self._state.round + 1}")

    def close(self, *, is_committed: bool) -> None:
        """A plain aggregation owns no task and no file."""
