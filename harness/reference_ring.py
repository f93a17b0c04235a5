"""Secure aggregation's arithmetic from spec/merge.md, in NumPy. It imports nothing from swarmledger.

A site computes its codes from its own update. The codes of all listed sites, or only their sum, give the model.
`entry` is an entry as the HTTP API returns it. Codes map each tensor's name to a flat array of integers.
"""

import functools
import hashlib
import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from harness.reference_merge import (
    Array,
    add_difference,
    clamp_negatives,
    count_dimensions,
    get_merged_sample_count,
    get_step_scale,
    merge_model,
    needs_vote,
    quantize,
    select_index_tensors,
    sort_tensor_names,
    transform_columns,
)

WIDE_CODE_UNIT = 2**41
VOTE_UNIT = 2**80
NON_NEGATIVE_UNIT = 2**16


class Run(NamedTuple):
    """The flat elements `start` to `stop` of a tensor. `position` is as in `merge_slice`, for element `start`.

    `segment` indexes the scale's `steps` for a matrix, and `vector` its `vector_steps` for another float tensor.
    For integers and booleans, `has_votes` is the result of `needs_vote`. `row_size` is that of a matrix.
    """

    start: int
    stop: int
    position: int
    segment: int | None
    vector: int | None
    has_votes: bool
    row_size: int


def reproduce_model(
    entry: Mapping[str, Any], base_model: Mapping[str, Array], updates: Sequence[Mapping[str, Array]]
) -> dict[str, Array]:
    """Like `merge_model`, for an entry with or without secure aggregation."""
    if not entry.get("secure_aggregation"):
        return merge_model(entry, base_model, updates)
    pairs = zip(entry["updates"], updates, strict=True)
    site_codes = (compute_codes(entry, fields["member"], base_model, update) for fields, update in pairs)
    return merge_codes(entry, base_model, site_codes)


def compute_codes(
    entry: Mapping[str, Any], member_name: str, base_model: Mapping[str, Array], update: Mapping[str, Array]
) -> dict[str, Array]:
    """Return the integers that `member_name` masked and sent, given the previous model and its submitted tensors."""
    codes, zeroed_names = {}, set(entry["ring_scale"].get("withheld_tensors", ()))
    if any("index_digest" in fields for fields in entry["updates"]) and not entry["ring_scale"].get("index_sites"):
        zeroed_names.update(select_index_tensors(base_model))
    for name, runs in find_runs(entry, base_model).items():
        parts = _split_runs(runs, base_model[name], update[name])
        codes[name] = np.concatenate([compute_run_codes(entry, member_name, *part) for part in parts])
        if name in zeroed_names:
            codes[name][:] = 0
    return codes


def merge_codes(
    entry: Mapping[str, Any], base_model: Mapping[str, Array], site_codes: Iterable[Mapping[str, Array]]
) -> dict[str, Array]:
    """Return the model of `entry`, given the previous model and the codes of all listed sites, in any order."""
    if not entry["updates"]:
        return dict(base_model)
    indices = select_index_tensors(base_model) if entry["ring_scale"].get("index_sites") else {}
    sums: dict[str, Array] = {}
    variants = set()
    for codes in site_codes:
        sums = {name: sums.get(name, 0) + values for name, values in codes.items()}
        if any(variant := tuple(code for name in indices for code in codes[name].tolist())):
            variants.add(variant)
    model = {}
    for name, runs in find_runs(entry, base_model).items():
        base = base_model[name].reshape(-1)
        pairs = zip(runs, split_codes(entry, runs, sums[name]), strict=True)
        merged = [merge_run_codes(entry, run, base[run.start : run.stop], item) for run, item in pairs]
        model[name] = np.concatenate(merged).reshape(base_model[name].shape)
    kept_names = [*entry["ring_scale"].get("withheld_tensors", ()), *(indices if len(variants) > 1 else ())]
    return model | {name: base_model[name] for name in kept_names if name in base_model}


def split_codes(entry: Mapping[str, Any], runs: Sequence[Run], codes: Array) -> list[Array]:
    """Return the part of a tensor's `codes` for each of its `runs`."""
    has_flags = runs[0].segment is not None and "limits" not in entry["ring_scale"]
    counts = [run.stop - run.start + has_flags * (1 + _count_row_flags(entry, run)) for run in runs]
    return np.split(codes, np.cumsum(counts)[:-1])


def find_runs(entry: Mapping[str, Any], model: Mapping[str, Array]) -> dict[str, list[Run]]:
    """Return the runs of each tensor. Only shapes, dtypes and the entry's `format_version` are read."""
    data_size, chunk_size = sum(tensor.nbytes for tensor in model.values()), 1024
    while (chunk_size < 2**19 and 512 * chunk_size <= data_size) or 16384 * chunk_size < data_size:
        chunk_size *= 2
    span = max(2, 4096 // chunk_size, -(-data_size // (512 * chunk_size)))
    runs, offset, first_segment, vector_count = {}, 0, 0, 0
    for name in sort_tensor_names(model):
        tensor = model[name]
        position, run_size = offset // tensor.itemsize, chunk_size // tensor.itemsize
        bounds = [0, *range(run_size - position % run_size, tensor.size, run_size), tensor.size]
        run_count, is_float = len(bounds) - 1, tensor.dtype.kind not in "iub" and tensor.size > 0
        is_rotated = is_float and count_dimensions(entry, name, tensor.shape) >= 2
        segment_count = max(1, run_count // span) if is_rotated else 0
        segments = [first_segment + i * segment_count // run_count if is_rotated else None for i in range(run_count)]
        vector = vector_count if is_float and not is_rotated else None
        has_votes = needs_vote(entry, tensor.dtype, count_dimensions(entry, name, tensor.shape))
        row_size = tensor.size // next((length for length in tensor.shape if length > 1), 1)
        runs[name] = [
            Run(start, stop, position + start, segment, vector, has_votes, row_size)
            for (start, stop), segment in zip(itertools.pairwise(bounds), segments, strict=True)
        ]
        offset, first_segment = offset + tensor.nbytes, first_segment + segment_count
        vector_count += vector is not None
    return runs


def compute_run_codes(entry: Mapping[str, Any], member_name: str, run: Run, base: Array, values: Array) -> Array:
    """Return the codes of one run, given only its elements. Those of vectors and integers are Python integers.

    A matrix's codes are followed by its row flags, and by one more, which is 1 if `values` changes a zero of `base`,
    plus NON_NEGATIVE_UNIT if the site merges no negative value. A row flag is 1 where a peer sends a random value.
    """
    if base.dtype.kind in "iub":
        integers = values.astype(object) + 0
        return np.where(values != base, integers + VOTE_UNIT, 0) if run.has_votes else np.asarray(integers)
    if not base.size:
        return np.zeros(0, np.int64)
    scale, weight = entry["ring_scale"], _get_weight(entry, member_name)
    is_format_2 = "limits" in scale
    difference = values.astype(np.float64) - base.astype(np.float64)
    is_format_4 = scale.get("format_version", 3) >= 4
    is_changed = difference.any() if is_format_4 else values.tobytes() != base.tobytes()
    if run.segment is None or (values.itemsize == 2 and is_changed):
        uses_blake3 = run.segment is not None and scale.get("format_version", 3) >= 5
        max_spacing = np.inf
        if run.segment is not None and entry.get("format_version", 2) >= 6:
            with np.errstate(over="ignore"):
                max_spacing = float(np.float32(4) * abs(values.astype(np.float32) - base.astype(np.float32)).max())
        noise_bytes = 8 if run.segment is None and not is_format_2 else 4
        difference += _create_dither(values, noise_bytes, uses_blake3, max_spacing)
    if not is_format_2:
        difference = difference.clip(-(2.0**200), 2.0**200)
    if run.segment is None:
        factor = weight / _get_vector_step(scale, run, base) * (1 - 2.0**-48)
        limit = float((WIDE_CODE_UNIT - 1) * (1 if is_format_2 else WIDE_CODE_UNIT))
        return np.array([int(value) for value in _scale_difference(difference, factor, limit)], object)
    rotated = _scale_difference(difference, weight / scale["steps"][run.segment], 2.0**30).astype(np.float32)
    for window, multipliers in _list_windows(entry["parent_hash"], rotated.size):
        rotated[window] = _apply_hadamard(rotated[window] * multipliers)
    if is_format_2:
        return np.asarray(np.rint(rotated).clip(-scale["limits"][member_name], scale["limits"][member_name]), np.int64)
    # Since format 3 no code has a limit. A peer's model therefore differs if it clamps a code or a sum overflows.
    flag = int(np.any(values[base == 0] != 0))
    is_clipped = weight != get_merged_sample_count(_get_update_fields(entry, member_name))
    if is_format_4 and not np.any((values < 0) | is_clipped & (base < 0)):
        flag += NON_NEGATIVE_UNIT
    row_flags = np.bincount(_list_rows(run), values != base)[: _count_row_flags(entry, run)] > 0
    return np.concatenate([np.rint(rotated).astype(np.int64), row_flags, [flag]])


def merge_run_codes(entry: Mapping[str, Any], run: Run, base: Array, sums: Array) -> Array:
    """Return the merged elements of one run, given the sum of the listed sites' codes."""
    if not base.size:
        return base
    if base.dtype.kind in "iub" and run.has_votes:
        votes = (sums + VOTE_UNIT // 2) // VOTE_UNIT
        means = -((votes * VOTE_UNIT - sums) // np.maximum(votes, 1))
        return np.where(2 * votes > len(entry["updates"]), means.astype(base.dtype), base)
    if base.dtype.kind in "iub":
        return (-(-sums // len(entry["updates"]))).astype(base.dtype)
    scale, total_sample_count = entry["ring_scale"], sum(map(get_merged_sample_count, entry["updates"]))
    if run.segment is None:
        factor = _get_vector_step(scale, run, base) / total_sample_count
        mean = sums.astype(np.float64) * factor
        value = base.astype(np.float64) + mean
        is_zero = (mean > 0) & (value < 0) & (-value <= len(entry["updates"]) * factor + mean * 2.0**-47)
        return np.where(
            is_zero & (scale.get("format_version", 3) >= 4), np.zeros_like(base), add_difference(base, mean)
        )
    values = sums[: base.size].astype(np.float32)
    for window, multipliers in reversed(_list_windows(entry["parent_hash"], values.size)):
        values[window] = _apply_hadamard(values[window]) * multipliers
    non_negative_count, zero_change_count = (0, 1) if "limits" in scale else divmod(int(sums[-1]), NON_NEGATIVE_UNIT)
    if not zero_change_count:
        values[base == 0] = 0
    is_unchanged = sums[base.size + _list_rows(run)] == 0 if scale.get("has_row_flags") else np.zeros(base.size, bool)
    values[is_unchanged] = 0
    mean = values.astype(np.float64) * (scale["steps"][run.segment] / total_sample_count)
    is_non_negative = non_negative_count == len(entry["updates"])
    if base.itemsize == 2 and scale.get("format_version", 3) >= 4:
        mean = add_difference(base, mean).astype(np.float64) - base.astype(np.float64)
        is_unchanged |= (mean == 0) & ~(is_non_negative & (base < 0))
    encoding = entry if entry["compression"] == "int2" else {"compression": "int8"}
    merged = add_difference(base, quantize(encoding, "", mean, base, run.position))
    return np.where(is_unchanged, base, clamp_negatives(merged, is_non_negative))


def _list_rows(run: Run) -> Array:
    """Return the row of each element, counted from the run's first."""
    return np.arange(run.start, run.stop) // run.row_size - run.start // run.row_size


def _count_row_flags(entry: Mapping[str, Any], run: Run) -> int:
    has_row_flags = run.segment is not None and entry["ring_scale"].get("has_row_flags")
    return (run.stop - 1) // run.row_size - run.start // run.row_size + 1 if has_row_flags else 0


def _split_runs(runs: list[Run], base: Array, values: Array) -> Iterator[tuple[Run, Array, Array]]:
    return ((run, base.reshape(-1)[run.start : run.stop], values.reshape(-1)[run.start : run.stop]) for run in runs)


@functools.lru_cache(maxsize=8)
def _list_windows(parent_hash: str, count: int) -> list[tuple[slice, Array]]:
    size = 2 ** (count.bit_length() - 1)
    bits = np.unpackbits(np.frombuffer(hashlib.shake_128(bytes.fromhex(parent_hash)).digest(count // 8 + 1), np.uint8))
    multipliers = (np.where(bits, -1, 1) * np.sqrt(1 / size)).astype(np.float32)
    return [(slice(start, start + size), multipliers[start : start + size]) for start in sorted({0, count - size})]


def _apply_hadamard(values: Array) -> Array:
    """Transform the rows of a matrix, then its columns. Transposing keeps NumPy's inner loops long."""
    matrix = values.reshape(-1, min(values.size, 256))
    return transform_columns(transform_columns(matrix.T).T).reshape(-1)


def _create_dither(values: Array, noise_bytes: int, uses_blake3: bool, max_spacing: float) -> Array:
    stream = blake3(blake3(values.tobytes()).digest(16)) if uses_blake3 else hashlib.shake_128(values.tobytes())
    integers = np.frombuffer(stream.digest(noise_bytes * values.size), f"<i{noise_bytes}")
    spacings = abs(values.astype(np.float64) - np.nextafter(values, np.zeros_like(values)).astype(np.float64))
    return np.asarray(integers * ((1 - 2.0**-16) / 256**noise_bytes) * np.where(spacings > max_spacing, 0, spacings))


def _scale_difference(difference: Array, factor: float, limit: float) -> Array:
    with np.errstate(over="ignore"):
        return (difference * factor).clip(-limit, limit)


def _get_vector_step(scale: Mapping[str, Any], run: Run, base: Array) -> Any:
    step = float(scale["vector_step"] if "vector_step" in scale else scale["vector_steps"][run.vector])
    large_steps = scale.get("large_value_steps")
    return np.where(abs(base.astype(np.float64)) > 2**24, large_steps[run.vector], step) if large_steps else step


def _get_update_fields(entry: Mapping[str, Any], member_name: str) -> Any:
    (fields,) = (fields for fields in entry["updates"] if fields["member"] == member_name)
    return fields


def _get_weight(entry: Mapping[str, Any], member_name: str) -> float:
    fields = _get_update_fields(entry, member_name)
    return get_merged_sample_count(fields) * get_step_scale(entry, fields)
