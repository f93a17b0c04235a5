"""Rounds of secure aggregation in one process: the product's codec and scale policy, with random masks."""

import math

import msgspec
import numpy as np

from harness.reference_ring import reproduce_model
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.merge.codecs import create_codec
from swarmledger.merge.ring import lanes
from swarmledger.merge.ring.codec import RingCodec, UpdateProfile
from swarmledger.merge.ring.fitting import ScaleFitter, choose_code_bits
from swarmledger.merge.ring.scale import check_range, decode_scale, encode_scale
from swarmledger.packing import expand_map
from tests.merge.helpers import create_layout, split_chunks


class RingRound:
    """The updates of one round, measured but not yet encoded."""

    def __init__(
        self,
        base,
        updates,
        sample_counts=None,
        clip_distance=None,
        group_count=1,
        names=None,
        seed=bytes(range(32)),
        code_bits=lanes.NARROW_CODE_BITS,
        merged_encoding="int8",
        format_version=LEDGER_FORMAT_VERSION,
    ):
        self.base, self.layout = base, create_layout(base)
        rule = "clipped_mean" if clip_distance else "mean"
        rules = get_format_rules(format_version)
        flags = True, rules.limits_dither, rules.separates_large_values
        self.codec = RingCodec(self.layout, rule, clip_distance, seed, code_bits, merged_encoding, *flags)
        self.entry = {"merge": rule, "clip_distance": clip_distance, "parent_hash": seed.hex()}
        self.entry |= {"secure_aggregation": True, "format_version": format_version, "compression": merged_encoding}
        self.base_chunks = split_chunks(self.layout, base)
        self.updates = dict(zip(names or [f"sité-{number}" for number in range(len(updates))], updates, strict=True))
        self.chunks = {name: split_chunks(self.layout, update) for name, update in self.updates.items()}
        self.groups = {name: number % group_count for number, name in enumerate(self.updates)}
        self.profiles = {}
        for name, count in zip(self.updates, sample_counts or [1] * len(updates), strict=True):
            results = self.codec.measure_chunks(dict(enumerate(self.chunks[name])), self.base_chunks, count)
            measurements, shares, *_ = zip(*results.values(), strict=True)
            self.profiles[name] = UpdateProfile(count, math.sqrt(math.fsum(shares)), self.codec.summarize(measurements))

    def weigh_updates(self):
        return self.codec.weigh_updates(self.profiles, self.groups)

    def choose_scale(self, current=None):
        """Return the scale of the final list: `current` if the leader keeps it, or else a new one."""
        fitter = ScaleFitter(self.codec.code_bits, self.groups, {})
        scale = decode_scale(encode_scale(fitter.select_scale(current, self.weigh_updates(), True)))
        self.codec.check_scale(scale)
        check_range(scale, self.weigh_updates())
        assert fitter.select_scale(scale, self.weigh_updates(), True) is scale
        return scale

    def encode_chunk(self, name, index, scale):
        count, distance, *_ = self.profiles[name]
        chunks = {index: self.chunks[name][index]}
        return self.codec.measure_chunks(chunks, self.base_chunks, count, scale, distance, member_name=name)[
            index
        ].payload

    def merge_updates(self, scale=None):
        scale, generator, data = scale or self.choose_scale(), np.random.default_rng(0), b""
        total_sample_count = sum(
            scale.limit_sample_count(name, item.sample_count) for name, item in self.profiles.items()
        )
        for index, base_chunk in enumerate(self.base_chunks):
            size = self.codec.get_payload_size(index)
            sums, masks = {group: bytearray(size) for group in self.groups.values()}, {}
            for name in self.profiles:
                payload, masks[name] = self.encode_chunk(name, index, scale), generator.bytes(size)
                lanes.add_payload(payload, masks[name])
                lanes.add_payload(sums[self.groups[name]], payload)
            for name, mask in masks.items():
                lanes.subtract_payload(sums[self.groups[name]], mask)
            arguments = {index: [*sums.values()]}, {index: base_chunk}, len(masks), total_sample_count, scale
            encoded, chunk = self.codec.combine_sums(*arguments)[index]
            decoder = create_codec(self.layout, self.codec.merged_encoding, "mean", None, b"")
            assert decoder.decode_merged(index, encoded, base_chunk) == chunk
            data += chunk
        model, offset = {}, 0
        for spec in self.layout.tensors:
            base = self.base[spec.name]
            model[spec.name] = np.frombuffer(data, base.dtype, base.size, offset).reshape(spec.shape)
            offset += base.nbytes
        return model

    def describe_entry(self, scale):
        fields = [{"member": name, **profile._asdict()} for name, profile in self.profiles.items()]
        for item in fields:
            item["merged_sample_count"] = scale.limit_sample_count(item["member"], item["sample_count"])
            item["step_scale"] = scale.step_scales.get(item["member"], 1.0)
        ring_scale = msgspec.msgpack.decode(expand_map(encode_scale(scale)))
        return self.entry | {"updates": fields, "ring_scale": ring_scale}

    def compute_expected_model(self, scale):
        return reproduce_model(self.describe_entry(scale), self.base, [self.updates[name] for name in self.profiles])

    def measure_errors(self, model):
        """Return each changed float tensor's L2 error, divided by the weighted mean of the norms of the sites' steps.

        The second result is divided by the norm of the exact merged difference instead.
        """
        counts = [profile.sample_count for profile in self.profiles.values()]
        step_errors, difference_errors = {}, {}
        for tensor, base in self.base.items():
            steps = [self.updates[name][tensor].astype("f8") - base.astype("f8") for name in self.profiles]
            if base.dtype.kind not in "iub" and np.any(steps):
                mean = np.average(steps, 0, counts)
                error = np.linalg.norm(model[tensor].astype("f8") - base.astype("f8") - mean)
                step_errors[tensor] = error / np.average([np.linalg.norm(step) for step in steps], 0, counts)
                difference_errors[tensor] = error / (np.linalg.norm(mean) or math.nan)
        return step_errors, difference_errors

    def measure_max_error(self, scale=None):
        return max(self.measure_errors(self.merge_updates(scale))[0].values(), default=0.0)


class RingStudy:
    """Makes the leader's calls of masking/ring.py for consecutive rounds. `scale_counts` has an item for each."""

    def __init__(self, member_count, group_count=1):
        self.groups = {f"site-{index}": index % group_count for index in range(member_count)}
        self.scale_counts = []
        self._known_counts, self._previous_profiles, self._previous_scale = {}, {}, None

    def run_round(self, base, updates, sample_counts, site_indices, seed=bytes(32)):
        """The updates are announced in their order. Return the round and its final scale."""
        names, code_bits = (
            [f"site-{index}" for index in site_indices],
            choose_code_bits(self._known_counts, self.groups),
        )
        ring_round = RingRound(base, updates, sample_counts, names=names, seed=seed, code_bits=code_bits)
        ring_round.groups = {name: self.groups[name] for name in names}
        fitter, codec = ScaleFitter(code_bits, self.groups, self._known_counts), ring_round.codec
        previous_updates = codec.weigh_updates(self._previous_profiles, self.groups)
        scales = [self._previous_scale and fitter.predict_scale(previous_updates, self._previous_scale)]
        for count in range(1, len(names) + 1):
            announced = codec.weigh_updates({name: ring_round.profiles[name] for name in names[:count]}, self.groups)
            scales.append(fitter.select_scale(scales[-1], announced, False))
        scales.append(fitter.select_scale(scales[-1], announced, True))
        check_range(scales[-1], announced)
        self.scale_counts.append(len({encode_scale(scale) for scale in scales if scale}))
        self._known_counts = scales[-1].sample_counts | dict(zip(names, sample_counts, strict=True))
        self._previous_profiles, self._previous_scale = ring_round.profiles, scales[-1]
        return ring_round, scales[-1]
