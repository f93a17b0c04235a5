"""The ring arithmetic of one round with secure aggregation, in the ledger's terms: headers, and the scale's bytes."""

import functools
import math
from collections.abc import Iterable

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Decision, UpdateHeader
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.state import StudyState
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.codec import RingCodec, UpdateProfile
from swarmledger.merge.ring.scale import RingScale, decode_scale, encode_scale
from swarmledger.merge.schema import SchemaError


def get_clip_distance(settings: StudySettings) -> float:
    return (settings.merge == "clipped_mean" and settings.clip_distance) or math.inf


def check_decided_scale(state: StudyState, decision: Decision, layout: ModelLayout) -> None:
    """The ledger's rules do not know the model's layout, so a voter checks the scale of a masked list beside them."""
    if decision.masked_list is not None:
        try:
            RoundRing(state, layout).decode_scale(decision.masked_list.scale)
        except SchemaError as error:
            raise LedgerError(f"the masked list of round {decision.round} is invalid: {error}") from error


class RoundRing:
    """Immutable. The scale `b""` stands for none: the study's first secure round has to wait for an update."""

    def __init__(self, state: StudyState, layout: ModelLayout) -> None:
        settings, members = state.settings, state.members
        self.codec = RingCodec(layout, settings.merge, settings.clip_distance, state.entry_hash)
        self.clip_distance = get_clip_distance(settings)
        self.chunk_count = layout.chunk_count
        self._state = state
        self._groups = {member.name: members.get_group_index(member.key) for member in members}

    @functools.cached_property
    def payload_bytes(self) -> int:
        """The size of a masked update."""
        return sum(map(self.codec.get_payload_size, range(self.chunk_count)))

    def decode_scale(self, data: bytes) -> RingScale:
        """Raises SchemaError if a group's sum could overflow."""
        self.codec.check_scale(scale := decode_scale(data), self._groups)
        return scale

    def predict_scale(self) -> bytes:
        """Return the scale that suits the last decided list, so that the sites can upload before all have trained."""
        if (previous := self._state.previous_masked_list) is None:
            return b""
        profiles = self._list_profiles(previous.updates)
        return encode_scale(self.codec.choose_scale(profiles, self._groups, decode_scale(previous.scale)))

    def select_scale(self, data: bytes, updates: Iterable[UpdateHeader], *, is_final: bool) -> bytes:
        """Return the scale `data` if it is accurate for `updates`, or else a new one. `is_final` means no more come."""
        scale, profiles = decode_scale(data) if data else None, self._list_profiles(updates)
        if scale is not None and self.codec.is_scale_accurate(scale, profiles, self._groups, is_final):
            return data
        return encode_scale(self.codec.choose_scale(profiles, self._groups, scale, is_final))

    def _list_profiles(self, updates: Iterable[UpdateHeader]) -> dict[str, UpdateProfile]:
        members = self._state.members
        return {
            members.get_member(item.signer).name: UpdateProfile(item.sample_count, item.distance, item.amplitudes)
            for item in updates
            if item.signer in members
        }
