"""The ring arithmetic of one round with secure aggregation, in the ledger's terms: headers, and the scale's bytes."""

from collections.abc import Collection, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Decision, MaskedList, UpdateHeader
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.update_weights import limit_weight_ratios
from swarmledger.masking.matrix_differences import find_repeated_matrices, omit_attenuated_matrices
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.codec import RingCodec, UpdateProfile
from swarmledger.merge.ring.fitting import ScaleFitter, choose_code_bits, find_inaccurate_matrices
from swarmledger.merge.ring.lanes import EXTENDED_CODE_BITS, NARROW_CODE_BITS
from swarmledger.merge.ring.scale import RingScale, WeightedUpdates, check_range, decode_scale, encode_scale
from swarmledger.merge.ring.withholding import ExposureRule, omit_shrunk_steps
from swarmledger.merge.schema import SchemaError

# Extended codes end only if narrow codes would be accurate for steps that are smaller by this factor.
_NARROW_CODE_MARGIN = 2
# Below this model size the third byte of a first round costs less than the risk of a second upload.
MIN_NARROW_START_BYTES = 4 * 2**20


class _Format2Scale(msgspec.Struct):
    limits: dict[str, int]


def has_format_2_scale(masked_list: MaskedList) -> bool:
    """Return whether the list was proposed before the upgrade to ledger format 3. Its codes are never merged."""
    return _is_format_2_scale(masked_list.scale)


def _is_format_2_scale(data: bytes) -> bool:
    try:
        msgspec.msgpack.decode(data, type=_Format2Scale)
    except msgspec.DecodeError:
        return False
    return True


def _copy_weight_limits(source: RingScale, scale: RingScale) -> RingScale:
    return replace(scale, max_sample_counts=source.max_sample_counts, step_scales=source.step_scales)


def decode_previous_scale(state: StudyState) -> RingScale | None:
    """Return the scale of the last round that decided a list."""
    previous = state.previous_masked_list
    return None if previous is None or has_format_2_scale(previous) else decode_scale(previous.scale)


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
        self._contribution_rule = state.contribution_rule
        self._groups = {member.name: members.get_group_index(member.key) for member in members}
        self._previous_scale = previous_scale = decode_previous_scale(state)
        self._previous_profiles: dict[str, UpdateProfile] = {}
        known_counts: dict[str, int] = {}
        if state.previous_masked_list and previous_scale:
            self._previous_profiles = _list_profiles(state.previous_masked_list.updates, members)
            recorded_counts = previous_scale.sample_counts
            known_counts = {name: count for name, count in recorded_counts.items() if name in self._groups}
            known_counts |= {
                name: previous_scale.limit_sample_count(name, profile.sample_count)
                for name, profile in self._previous_profiles.items()
            }
        self._was_extended = previous_scale is not None and previous_scale.needs_extended_codes
        code_bits = EXTENDED_CODE_BITS if self._was_extended else choose_code_bits(known_counts, self._groups)
        self._exposure_rule = ExposureRule(state.contribution_rule.min_group_updates, settings.max_distance_ratio)
        self._has_row_flags = state.rules.has_row_flags
        self._requires_attenuation_rule = state.rules.limits_update_weights
        self._requires_shrinkage_rule = state.rules.requires_shrinkage_rule
        self._fitter = ScaleFitter(code_bits, self._groups, known_counts, self._has_row_flags)
        may_start_narrow = not (known_counts or self._was_extended) and layout.data_size >= MIN_NARROW_START_BYTES
        self._codecs = {
            bits: RingCodec(
                layout,
                settings.merge,
                settings.clip_distance,
                state.entry_hash,
                bits,
                settings.merged_encoding,
                self._has_row_flags,
                state.rules.limits_dither,
                state.rules.separates_large_values,
            )
            for bits in {code_bits, NARROW_CODE_BITS if may_start_narrow else code_bits}
        }
        self.codec = self._codecs[code_bits]
        """That of the largest codes which the round can have."""
        self.narrowest_codec = self._codecs[min(self._codecs)]
        self.clip_distance = settings.effective_clip_distance
        self.has_lane_checksums = state.rules.has_lane_checksums
        self.chunk_count = layout.chunk_count

    def get_codec(self, scale: RingScale) -> RingCodec:
        return self._codecs.get(scale.code_bits, self.codec)

    def decode_scale(self, data: bytes) -> RingScale:
        scale = decode_scale(data)
        self.get_codec(scale).check_scale(scale)
        return scale

    def check_list(self, masked_list: MaskedList) -> None:
        """Raise SchemaError unless the list's scale is for this round, and no group's sum overflows or exposes a site.

        A scale of format 3 may have been chosen before the upgrade.
        """
        scale = self.decode_scale(masked_list.scale)
        limits = self._compute_weight_limits(masked_list.updates)
        if scale != _copy_weight_limits(limits, scale):
            raise SchemaError(
                f"the scale's max_sample_counts and step_scales are {scale.max_sample_counts} and {scale.step_scales}, "
                f"expected {limits.max_sample_counts} and {limits.step_scales}"
            )
        updates = self._weigh_updates(masked_list.updates, scale)
        check_range(scale, updates)
        if scale.index_sites != (expected := self._list_index_sites(masked_list.updates)):
            raise SchemaError(f"the scale's index_sites are {scale.index_sites}, expected {expected}")
        if scale.format_version >= 4:
            rule = self._exposure_rule
            repeated_names = self._find_repeated_matrices(masked_list.updates, updates)
            if not self._requires_attenuation_rule:
                # A leader of 0.5.0 counts every clipped change.
                updates = updates._replace(unlimited_weights=updates.weights)
            reasons = rule.find_exposed_matrices(updates) | rule.find_exposed_vectors(updates)
            if self._requires_shrinkage_rule:
                unshrunk = omit_shrunk_steps(updates)
                reasons |= rule.find_exposed_matrices(unshrunk) | rule.find_exposed_vectors(unshrunk)
            for name, reason in (*reasons.items(), *dict.fromkeys(repeated_names, "repeated_update").items()):
                if name not in scale.withheld_tensors:
                    raise SchemaError(f"the sum of tensor {name!r} would expose a site ({reason}), and is not withheld")

    def list_index_keys(self, scale: RingScale) -> list[Key]:
        names = set(scale.index_sites)
        return [member.key for member in self._members if member.name in names]

    def predict_scale(self) -> bytes:
        """Return the scale that suits the last decided list, so that the sites can upload before all have trained."""
        if self._previous_scale is None:
            return b""
        previous_updates = self.codec.weigh_updates(self._previous_profiles, self._groups, self._previous_scale)
        if (scale := self._fitter.predict_scale(previous_updates, self._previous_scale)) is None:
            return b""
        is_extended = self._was_extended and self._needs_extended_codes(previous_updates)
        reasons = self._previous_scale.withheld_tensors
        withheld = {name: item for name, item in reasons.items() if item not in ("inaccurate", "repeated_update")}
        scale = _copy_weight_limits(self._previous_scale, scale)
        return encode_scale(replace(scale, withheld_tensors=withheld, needs_extended_codes=is_extended))

    def select_scale(
        self,
        data: bytes,
        updates: Collection[UpdateHeader],
        *,
        is_final: bool,
        pending_counts: Mapping[Key, int] | None = None,
    ) -> bytes:
        """Return the scale `data` if it suits `updates`, or else a new one. `is_final` means that no more come.

        `pending_counts` has the sample counts of the updates that are being submitted, if no other site is training.
        """
        if _is_format_2_scale(data):
            # A new leader has adopted the directive of a list that was decided before the upgrade.
            return data
        current = decode_scale(data) if data else None
        # The first updates would often dominate their groups, so the predicted limits last until the list is final.
        limits = self._compute_weight_limits(updates) if is_final else current
        weighted_updates = self._weigh_updates(updates, limits)
        if (scale := self._fit_scale(current, weighted_updates, is_final, pending_counts)) is None:
            return b""
        if limits is not None:
            scale = _copy_weight_limits(limits, scale)
        if current is not None:
            scale = replace(
                scale, withheld_tensors=current.withheld_tensors, needs_extended_codes=current.needs_extended_codes
            )
        if is_final:
            rule = self._exposure_rule
            repeated_names = self._find_repeated_matrices(updates, weighted_updates)
            withheld = rule.find_withheld_tensors(scale, weighted_updates, repeated_names)
            needs_extended_codes = scale.needs_extended_codes or "inaccurate" in withheld.values()
            if scale.code_bits == EXTENDED_CODE_BITS:
                needs_extended_codes = needs_extended_codes or self._needs_extended_codes(weighted_updates)
            scale = replace(scale, withheld_tensors=withheld, needs_extended_codes=needs_extended_codes)
            scale = replace(scale, index_sites=self._list_index_sites(updates))
        # Another zlib could encode the previous leader's scale differently, and every site would upload again.
        return data if scale == current else encode_scale(scale)

    def _fit_scale(
        self,
        current: RingScale | None,
        updates: WeightedUpdates,
        is_final: bool,
        pending_counts: Mapping[Key, int] | None,
    ) -> RingScale | None:
        """A first round has narrow codes if all sites submit at once.

        Their sample counts then predict the sum, and a wrong prediction shows before much is uploaded.
        """
        is_narrow = current.code_bits == NARROW_CODE_BITS if current else pending_counts is not None
        if len(self._codecs) == 1 or not is_narrow:
            return self._fitter.select_scale(current, updates, is_final)
        counts = {self._members.get_member(key).name: count for key, count in (pending_counts or {}).items()}
        is_even = current or choose_code_bits(counts | updates.sample_counts, self._groups) == NARROW_CODE_BITS
        if not is_even or self._needs_extended_codes(updates):
            return self._fitter.select_scale(None, updates, is_final)
        fitter = ScaleFitter(NARROW_CODE_BITS, self._groups, counts, self._has_row_flags)
        return (
            fitter.select_scale(current, updates, is_final)
            if current or is_final
            else fitter.extrapolate_scale(updates)
        )

    def _list_index_sites(self, updates: Collection[UpdateHeader]) -> list[str]:
        """A minority changes no element, so its values need no comparison."""
        names = sorted(self._members.get_member(item.signer).name for item in updates if item.index_digest)
        return names if 2 * len(names) > len(updates) else []

    def _needs_extended_codes(self, updates: WeightedUpdates) -> bool:
        """A 16-bit matrix that `updates` leave unchanged may be the one that needed them in an earlier round."""
        if self._was_extended and not updates.norms[:, updates.layout.is_16_bit_matrix].any(axis=0).all():
            return True
        updates = updates._replace(norms=updates.norms / _NARROW_CODE_MARGIN)
        scale = ScaleFitter(NARROW_CODE_BITS, self._groups, {}).select_scale(None, updates, True)
        return scale is not None and bool(find_inaccurate_matrices(scale, updates))

    def _compute_weight_limits(self, updates: Collection[UpdateHeader]) -> RingScale:
        """Return a scale that has nothing but the limits of the list `updates`."""
        limits, scale = self._contribution_rule.compute_weight_limits(updates), RingScale(0, [], [])
        for update in sorted((item for item in updates if item.signer in limits), key=lambda item: item.signer):
            name, limit = self._members.get_member(update.signer).name, limits[update.signer]
            if limit.sample_count != update.sample_count:
                scale.max_sample_counts[name] = limit.sample_count
            if limit.step_scale != 1:
                scale.step_scales[name] = limit.step_scale
        return scale

    def _find_repeated_matrices(self, updates: Collection[UpdateHeader], weighted: WeightedUpdates) -> list[str]:
        """An attenuated change must be hidden but hides no other, so the rule applies both with and without it."""
        headers = limit_weight_ratios(updates, self._contribution_rule.compute_weight_limits(updates))
        arguments = self._members, weighted.layout, self._exposure_rule
        names = find_repeated_matrices(headers, *arguments)
        if self._requires_attenuation_rule and any(update.earlier_sums for update in headers):
            if (unattenuated := [*omit_attenuated_matrices(headers, weighted)]) != headers:
                names += find_repeated_matrices(unattenuated, *arguments)
        return names

    def _weigh_updates(self, updates: Iterable[UpdateHeader], scale: RingScale | None) -> WeightedUpdates:
        return self.codec.weigh_updates(_list_profiles(updates, self._members), self._groups, scale)


def weigh_masked_list(
    masked_list: MaskedList, members: MemberSet, settings: StudySettings, layout: ModelLayout
) -> WeightedUpdates:
    """`members` and `settings` are those of the list's round."""
    scale = decode_scale(masked_list.scale)
    codec = RingCodec(layout, settings.merge, settings.clip_distance, b"", scale.code_bits)
    groups = {member.name: members.get_group_index(member.key) for member in members}
    return codec.weigh_updates(_list_profiles(masked_list.updates, members), groups, scale)


def _list_profiles(updates: Iterable[UpdateHeader], members: MemberSet) -> dict[str, UpdateProfile]:
    return {
        members.get_member(item.signer).name: UpdateProfile(
            item.sample_count, item.distance, item.amplitudes, item.decayed_matrices
        )
        for item in updates
        if item.signer in members
    }
