"""The ring arithmetic of one round with secure aggregation, in the ledger's terms: headers, and the scale's bytes."""

import functools
import logging
from collections.abc import Iterable

import msgspec

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Decision, MaskedList, UpdateHeader
from swarmledger.ledger.state import StudyState
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.codec import RingCodec, UpdateProfile
from swarmledger.merge.ring.fitting import ScaleFitter, choose_code_bits, find_inaccurate_matrices
from swarmledger.merge.ring.scale import RingScale, WeightedUpdates, check_range, decode_scale, encode_scale
from swarmledger.merge.schema import SchemaError

logger = logging.getLogger(__name__)


class _Format2Scale(msgspec.Struct):
    limits: dict[str, int]


def has_format_2_scale(masked_list: MaskedList) -> bool:
    """Return whether the list was proposed before the upgrade to ledger format 3. Its codes are never merged."""
    try:
        msgspec.msgpack.decode(masked_list.scale, type=_Format2Scale)
    except msgspec.DecodeError:
        return False
    return True


def check_decided_scale(state: StudyState, decision: Decision, layout: ModelLayout) -> None:
    """The ledger's rules do not know the model's layout, so a voter checks the scale of a masked list beside them.

    A leader may have to propose a list of format 2 again, because it may have been chosen before the upgrade.
    """
    masked_list = decision.masked_list
    if masked_list is not None and not has_format_2_scale(masked_list):
        try:
            RoundRing(state, layout).check_list(masked_list)
        except SchemaError as error:
            raise LedgerError(f"the masked list of round {decision.round} is invalid: {error}") from error


class RoundRing:
    """Immutable. The scale `b""` stands for none: the study's first secure round has to wait for an update."""

    def __init__(self, state: StudyState, layout: ModelLayout) -> None:
        settings = state.settings
        members = state.members
        self._members = members
        self._groups = {member.name: members.get_group_index(member.key) for member in members}
        self._previous_scale: RingScale | None = None
        self._previous_profiles: dict[str, UpdateProfile] = {}
        known_counts: dict[str, int] = {}
        if (previous := state.previous_masked_list) is not None and not has_format_2_scale(previous):
            self._previous_profiles = self._list_profiles(previous.updates)
            self._previous_scale = decode_scale(previous.scale)
            recorded_counts = self._previous_scale.sample_counts
            known_counts = {name: count for name, count in recorded_counts.items() if name in self._groups}
            known_counts |= {name: profile.sample_count for name, profile in self._previous_profiles.items()}
        code_bits = choose_code_bits(known_counts, self._groups)
        self._fitter = ScaleFitter(code_bits, self._groups, known_counts)
        self.codec = RingCodec(
            layout, settings.merge, settings.clip_distance, state.entry_hash, code_bits, settings.merged_encoding
        )
        self.clip_distance = settings.effective_clip_distance
        self.chunk_count = layout.chunk_count

    @functools.cached_property
    def payload_bytes(self) -> int:
        """The size of a masked update."""
        return sum(map(self.codec.get_payload_size, range(self.chunk_count)))

    def decode_scale(self, data: bytes) -> RingScale:
        self.codec.check_scale(scale := decode_scale(data))
        return scale

    def check_list(self, masked_list: MaskedList) -> None:
        """Raise SchemaError unless the list's scale is for this round, and no group's sum can overflow."""
        check_range(self.decode_scale(masked_list.scale), self._weigh_updates(masked_list.updates))

    def predict_scale(self) -> bytes:
        """Return the scale that suits the last decided list, so that the sites can upload before all have trained."""
        if self._previous_scale is None:
            return b""
        previous_updates = self.codec.weigh_updates(self._previous_profiles, self._groups)
        scale = self._fitter.predict_scale(previous_updates, self._previous_scale)
        return encode_scale(scale) if scale else b""

    def select_scale(self, data: bytes, updates: Iterable[UpdateHeader], *, is_final: bool) -> bytes:
        """Return the scale `data` if it suits `updates`, or else a new one. `is_final` means that no more come."""
        weighted_updates = self._weigh_updates(updates)
        scale = self._fitter.select_scale(decode_scale(data) if data else None, weighted_updates, is_final)
        if scale and is_final and (names := find_inaccurate_matrices(scale, weighted_updates)):
            logger.warning("no scale bounds the merge error of %d tensors by 5%%, such as %r", len(names), names[0])
        return encode_scale(scale) if scale else b""

    def _weigh_updates(self, updates: Iterable[UpdateHeader]) -> WeightedUpdates:
        return self.codec.weigh_updates(self._list_profiles(updates), self._groups)

    def _list_profiles(self, updates: Iterable[UpdateHeader]) -> dict[str, UpdateProfile]:
        members = self._members
        return {
            members.get_member(item.signer).name: UpdateProfile(item.sample_count, item.distance, item.amplitudes)
            for item in updates
            if item.signer in members
        }
