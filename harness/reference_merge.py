"""The merge of spec/merge.md in NumPy. It imports nothing from swarmledger, so it can check a peer.

`entry` is an entry as the HTTP API returns it, and `updates` has one item for each of its `updates`, in that order.
"""

import hashlib
import itertools
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
BLOCK_SIZE = 128
INT2_BLOCK_SIZE = 256
# The canonical file orders tensors by this list, and then by name.
DTYPE_ORDER = "uint64 int64 float64 float32 uint32 int32 bfloat16 float16 uint16 int16 int8 uint8 bool".split()  # noqa: SIM905


def merge_model(
    entry: Mapping[str, Any], base_model: Mapping[str, Array], updates: Sequence[Mapping[str, Array]]
) -> dict[str, Array]:
    """Return the model of `entry`, given the previous model and the submitted tensors."""
    model, offset = {}, 0
    for name in sort_tensor_names(base_model):
        base = base_model[name]
        values = (update[name].reshape(-1) for update in updates)
        ndim = count_dimensions(entry, name, base.shape)
        model[name] = merge_slice(entry, base.reshape(-1), values, offset // base.itemsize, ndim).reshape(base.shape)
        offset += base.nbytes
    indices = select_index_tensors(base_model)
    if any("index_digest" in fields for fields in entry["updates"]):
        variants = {tuple(update[name].tobytes() for name in indices) for update in updates}
        if len(variants - {tuple(tensor.tobytes() for tensor in indices.values())}) > 1:
            model |= indices
    return model


def select_index_tensors(model: Mapping[str, Array]) -> dict[str, Array]:
    names = (name for name in model if re.split(r"[._/]", name)[-1] not in ("count", "counts", "steps"))
    return {name: model[name] for name in names if model[name].dtype.kind in "iu" and model[name].size > 1}


def count_dimensions(entry: Mapping[str, Any], name: str, shape: Sequence[int]) -> int:
    """Return the number of dimensions that decides whether a tensor is rounded as a matrix."""
    if entry.get("format_version", 2) < 3:  # An entry of an earlier format does not report it.
        return len(shape)
    ndim = sum(length > 1 for length in shape)
    return min(ndim, 1) if re.split(r"[._/]", name)[-1] in ("var", "variance") else ndim


def needs_vote(entry: Mapping[str, Any], dtype: np.dtype, ndim: int) -> bool:
    """Return whether an integer or boolean tensor changes only with most updates. A counter does not."""
    return entry.get("format_version", 2) >= 3 and not (dtype == np.int64 and ndim == 0)


def sort_tensor_names(model: Mapping[str, Array]) -> list[str]:
    return sorted(model, key=lambda name: (DTYPE_ORDER.index(model[name].dtype.name), name))


def merge_slice(entry: Mapping[str, Any], base: Array, updates: Iterable[Array], position: int, ndim: int) -> Array:
    """Merge a flat slice of a tensor whose `count_dimensions` is `ndim`. Slices of about 65,536 elements are fastest.

    `position` is the slice's offset in the file's data section, divided by the element size. Each end of the slice
    must be an end of the tensor, or at a position that is a multiple of INT2_BLOCK_SIZE.
    """
    if not entry["updates"] or not base.size:
        return base
    if entry.get("secure_aggregation"):
        raise ValueError("the entry has secure_aggregation, whose merge is in reference_ring.py")
    if base.dtype.kind in "iub":
        values = np.stack(list(updates))
        if not needs_vote(entry, base.dtype, ndim):
            return np.asarray(values.max(axis=0))
        is_changed = values != base
        maxima = np.where(is_changed, values, values.min(axis=0)).max(axis=0)
        return np.where(2 * is_changed.sum(axis=0) > len(values), maxima, base)
    rule_name = entry.get("merge", "mean")  # Version 0.1 reports no settings with an entry.
    if rule_name == "median":
        return select_median(np.stack(list(updates)), [fields["sample_count"] for fields in entry["updates"]])
    is_quantized = entry.get("compression", "lossless") != "lossless" and ndim >= 2
    origin, group_sums = base.astype(np.float64), dict[int, Any]()
    is_unchanged, is_negative = np.ones(base.size, bool), np.zeros(base.size, bool)
    marks_zeros = is_quantized and entry.get("format_version", 2) >= 6
    is_pruned, min_zero_count = np.full(base.size, marks_zeros), 2 if base.itemsize == 2 else 1
    blocks = (position % BLOCK_SIZE + np.arange(base.size)) // BLOCK_SIZE
    for fields, update in zip(entry["updates"], updates, strict=True):
        value, weight = update.astype(np.float64), float(fields["sample_count"])
        step_scale, limit = get_step_scale(entry, fields), 2.0**1013 / weight
        if is_quantized:
            difference = (value - origin).clip(-limit, limit)
            value = quantize(entry, fields["member"], difference, base, position, fields.get("code_bits", 0))
            weight *= step_scale
        elif step_scale < 1:
            value = (origin + (value - origin) * step_scale).clip(-limit, limit)
        is_kept = view_bits(update) == view_bits(base) if is_quantized else value == origin
        if marks_zeros and entry["compression"] == "int2":
            is_kept |= (update == 0) & (base == 0) & (np.bincount(blocks, update == 0)[blocks] >= min_zero_count)
        is_unchanged &= is_kept
        is_negative |= (update < 0) | (step_scale < 1) & (base < 0)
        if is_pruned.any():
            is_new_zero = (update == 0) & (base != 0) & (step_scale == 1)
            is_pruned &= is_new_zero & (np.bincount(blocks, is_new_zero)[blocks] >= min_zero_count)
        group_sums[fields["group"]] = group_sums.get(fields["group"], 0.0) + weight * value
    total_sample_count = sum(fields["sample_count"] for fields in entry["updates"])
    mean: Any = sum(group_sums[group] for group in sorted(group_sums)) / total_sample_count
    if is_quantized:
        merged = add_difference(base, quantize(entry, "", mean, base, position))
    else:
        merged = round_to_dtype(mean, base.dtype)
    if entry.get("format_version", 2) < 4:
        return merged
    if not is_quantized:
        return np.where(is_unchanged | (merged == base), base, merged)
    merged = np.where(is_pruned, np.zeros_like(base), merged)
    return np.where(is_unchanged, base, clamp_negatives(merged, np.bincount(blocks, is_negative)[blocks] == 0))


def get_step_scale(entry: Mapping[str, Any], fields: Mapping[str, Any]) -> float:
    """Return the factor for the step of the update with `fields`."""
    if entry.get("merge") != "clipped_mean":
        return float(fields.get("step_scale", 1.0))
    distance = np.inf if fields.get("distance") is None else fields["distance"]
    return float(entry["clip_distance"] / distance) if distance > entry["clip_distance"] else 1.0


def get_merged_sample_count(fields: Mapping[str, Any]) -> int:
    """Only a secure round lowers a sample count."""
    return int(fields.get("merged_sample_count", fields["sample_count"]))


def view_bits(values: Array) -> Array:
    return values.view(f"u{values.itemsize}")


def clamp_negatives(values: Array, is_selected: Array | bool) -> Array:
    return np.where(is_selected & (values < 0), np.zeros_like(values), values)


def add_difference(base: Array, difference: Array) -> Array:
    limit = min(float(ml_dtypes.finfo(base.dtype).max), 2.0**1013)
    merged = (base.astype(np.float64) + difference).clip(-limit, limit)
    return np.where(difference == 0, base, round_to_dtype(merged, base.dtype))


def quantize(
    entry: Mapping[str, Any], member_name: str, difference: Array, base: Array, position: int, code_bits: int = 0
) -> Array:
    """Return the estimate of `difference` that the receiver decodes. Only a narrow update has `code_bits`."""
    if entry["compression"] == "int2":
        return quantize_int2(entry, member_name, difference, base, position)
    start = position % BLOCK_SIZE
    blocks = np.pad(difference, (start, -(start + difference.size) % BLOCK_SIZE)).reshape(-1, BLOCK_SIZE)
    max_code = 2 ** ((code_bits or {"int8": 8, "int4": 4}[entry["compression"]]) - 1) - 1
    fraction, exponent = np.frexp(np.maximum(np.abs(blocks).max(axis=1, keepdims=True) / max_code, 2.0**-1022))
    step = np.ldexp(np.ceil(fraction * 64), exponent - 6)
    scaled = blocks * (1 / step)
    if max_code < 127:
        positions = np.arange(blocks.size).reshape(blocks.shape) + position - start
        scaled += (hash_positions(entry, member_name, positions) | 1).view(np.int32) / 2**32
    return np.asarray(np.rint(scaled) * step).reshape(-1)[start : start + difference.size]


def hash_positions(entry: Mapping[str, Any], member_name: str, positions: Array) -> Array:
    seed = np.frombuffer(hashlib.sha256(bytes.fromhex(entry["parent_hash"]) + member_name.encode()).digest(), "<u4")
    bits = positions.astype(np.uint32) + seed[0]
    bits = (bits ^ bits >> 16) * 0x85EBCA6B + seed[1]
    bits = (bits ^ bits >> 13) * 0xC2B2AE35
    return np.asarray(bits ^ bits >> 16)


def quantize_int2(entry: Mapping[str, Any], member_name: str, difference: Array, base: Array, position: int) -> Array:
    """Estimate the partial block at each end by itself, and the whole blocks together."""
    size = min(INT2_BLOCK_SIZE, 1024 // base.itemsize)
    head_end = min(-position % size, base.size)
    tail_start = base.size - (base.size - head_end) % size
    estimates = []
    for start, stop in itertools.pairwise(sorted({0, head_end, tail_start, base.size})):
        count = min(size, stop - start)
        words = hash_positions(entry, member_name, position + np.arange(start, stop, count) + np.arange(16)[:, None])
        blocks, is_zero = (array[start:stop].reshape(-1, count).T.copy() for array in (difference, base == 0))
        estimates.append(np.where(find_kept_elements(blocks == 0, is_zero), 0.0, estimate_blocks(blocks, words)).T)
    return np.concatenate(estimates, axis=None)


def estimate_blocks(blocks: Array, words: Array) -> Array:
    """Each column of `blocks` is a block, and the same column of `words` has the 16 words of its signs."""
    count = len(blocks)
    size = 2 ** (count.bit_length() - 1)
    indices = np.arange(count, dtype=np.uint32)
    norm = np.float32(np.sqrt(1 / size))
    steps = []
    for first_bit in (0, 16):
        multipliers = norm - 2 * norm * (words[indices % 16] >> first_bit + indices[:, None] // 16 & 1).astype("f4")
        steps += [
            (slice(start, start + size), multipliers[start : start + size]) for start in sorted({0, count - size})
        ]
    blocks = blocks.clip(-(2.0**200), 2.0**200)
    amplitude = np.abs(blocks).max(axis=0)
    unit = np.ldexp(0.5, np.frexp(amplitude)[1])
    values = (blocks / unit).astype(np.float32)
    for window, multipliers in steps:
        values[window] = transform_columns(values[window] * multipliers)
    energy = fold_columns(values * values)
    is_large = values * values > energy * np.float32(0.9635) / np.float32(count)
    levels = (3 + 7 * is_large.astype(np.float32)) * (1 - 2 * (values < 0).astype(np.float32))
    ratio = np.divide(
        energy, fold_columns(values * levels), np.zeros_like(unit), where=amplitude >= 2.0**-200, dtype="f8"
    )
    fraction, exponent = np.frexp(ratio * unit)
    for window, multipliers in reversed(steps):
        levels[window] = transform_columns(levels[window]) * multipliers
    return np.asarray(levels * np.ldexp(np.floor(fraction * 128 + 0.5), exponent - 7))


def find_kept_elements(is_unchanged: Array, is_zero: Array) -> Array:
    """Return which elements of each column keep their bits under `int2`."""
    if not is_unchanged.any():
        return is_unchanged
    padded = np.pad(is_unchanged, ((15, 15), (0, 0)), constant_values=True)
    for width in (1, 2, 4, 8):
        padded = padded[:-width] & padded[width:]
    for width in (1, 2, 4, 8):
        padded = padded[:-width] | padded[width:]
    return np.asarray(padded | is_zero & (is_unchanged | ~is_zero).all(axis=0))


def transform_columns(matrix: Array) -> Array:
    """Return the Walsh-Hadamard transform of each column."""
    matrix = matrix.copy()
    for stage in range(len(matrix).bit_length() - 1):
        first, second = matrix.reshape(-1, 2, 2**stage * matrix.shape[1]).swapaxes(0, 1)
        first[:], second[:] = first + second, first - second
    return matrix


def fold_columns(terms: Array) -> Array:
    terms = np.pad(terms, ((0, INT2_BLOCK_SIZE - len(terms)), (0, 0)))
    while len(terms) > 1:
        terms = terms[: len(terms) // 2] + terms[len(terms) // 2 :]
    return np.asarray(terms[0])


def select_median(values: Array, sample_counts: Sequence[int]) -> Array:
    """Return the lower weighted median of each column, with -0.0 below +0.0."""
    order = np.lexsort((~np.signbit(values), values.astype(np.float64)), axis=0)
    rank = np.argmax(2 * np.array(sample_counts)[order].cumsum(axis=0) >= sum(sample_counts), axis=0)
    return np.take_along_axis(values, np.take_along_axis(order, rank[None], axis=0), axis=0)[0]  # type: ignore[no-any-return]


def round_to_dtype(values: Array, dtype: np.dtype) -> Array:
    """Round to nearest with ties to even. A plain cast to a 16-bit float may round twice."""
    if dtype.itemsize == 2:
        limits = ml_dtypes.finfo(dtype)
        spacing = np.ldexp(1.0, np.maximum(np.frexp(values)[1] - 1, limits.minexp) - limits.nmant)
        values = np.rint(values / spacing) * spacing
    return values.astype(dtype)
