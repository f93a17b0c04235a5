"""The weight limits of spec/merge.md, from the JSON of an entry. It imports nothing from swarmledger."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

from harness.reference_merge import get_step_scale

LIMIT_FIELDS = ("step_scale", "merged_sample_count")


def compute_limit_fields(entry: Mapping[str, Any], max_distance_ratio: float) -> list[dict[str, float]]:
    """Return the `LIMIT_FIELDS` that each update of `entry` must have."""
    results: list[dict[str, float]] = [{} for _ in entry["updates"]]
    if entry.get("format_version", 2) < 6:
        return results
    updates = [{name: item[name] for name in item.keys() - LIMIT_FIELDS} for item in entry["updates"]]
    if entry["merge"] == "mean" and max_distance_ratio:
        for index, step_scale in _compute_step_scales(updates).items():
            updates[index]["step_scale"] = results[index]["step_scale"] = step_scale
    changes = [_read_distance(item, "matrix_distance") * get_step_scale(entry, item) for item in updates]
    for index, update in enumerate(updates if entry["secure_aggregation"] else ()):
        others = [i for i, item in enumerate(updates) if i != index and item["group"] == update["group"]]
        max_change = 25 * math.fsum(changes[i] * updates[i]["sample_count"] for i in others)
        if 0 < max_change < changes[index] * update["sample_count"] < math.inf and update["sample_count"] > 1:
            counts = (2**exponent for exponent in range(41) if changes[index] * 2**exponent <= max_change)
            results[index]["merged_sample_count"] = max(counts, default=1)
    return results


def _compute_step_scales(updates: Sequence[Mapping[str, Any]]) -> dict[int, float]:
    field = "matrix_distance" if any(_read_distance(item, "matrix_distance") for item in updates) else "distance"
    changes = {index: change for index, item in enumerate(updates) if (change := _read_distance(item, field))}
    sizes = {index: updates[index]["step_count"] for index in changes}
    if not all(sizes.values()):
        sizes = {
            index: updates[index].get("reported_sample_count") or updates[index]["sample_count"] for index in sizes
        }
    middle, step_scales = (len(changes) - 1) // 2, {}
    for index, change in changes.items():
        expected = sorted(changes.values())[middle] * max(1, sizes[index] / sorted(sizes.values())[middle])
        if (ratio := change / expected) > 12:
            max_divisor = min(ratio, 2 * (ratio / 12) * (ratio / 12))
            step_scales[index] = min(2.0**-shift for shift in range(1001) if 2.0**shift <= max_divisor)
    return step_scales


def _read_distance(update: Mapping[str, Any], field: str) -> float:
    return math.inf if update[field] is None else float(update[field])
