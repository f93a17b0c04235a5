"""What one listed member learns from an unmasked sum alone. journal/secure-aggregation-review.md has the results.

    python -m experiments.sum_leakage

Values of a float dtype lie on a grid, and sample counts are public. A precise sum of two other sites' weighted
differences therefore often has only one plausible solution.
"""

import ml_dtypes
import numpy as np

from harness.reference_ring import _apply_hadamard, _list_windows, compute_codes, find_runs, split_codes
from tests.merge.ring_rounds import RingRound

SAMPLE_COUNTS = {"curious": 9001, "first": 20011, "second": 31517}
DTYPES = {"F32": np.float32, "BF16": ml_dtypes.bfloat16}
PARENT_HASH = bytes(32)


def create_entry(base, updates):
    models = [{"tensor": values} for values in updates.values()]
    counts = [SAMPLE_COUNTS[name] for name in updates]
    ring_round = RingRound({"tensor": base}, models, counts, names=list(updates), seed=PARENT_HASH)
    return ring_round.describe_entry(ring_round.choose_scale())


def decode_sum(entry, base, codes):
    """Return the sum of the weighted differences."""
    scale, parts = entry["ring_scale"], []
    runs = find_runs(entry, {"tensor": base})["tensor"]
    for run, run_codes in zip(runs, split_codes(entry, runs, codes), strict=True):
        values = run_codes[: run.stop - run.start].astype(np.float64)
        for window, signs in [] if run.segment is None else reversed(_list_windows(entry["parent_hash"], values.size)):
            values[window] = _apply_hadamard(values[window]) * signs
        parts.append(values * (scale["vector_steps"][0] if run.segment is None else scale["steps"][run.segment]))
    return np.concatenate(parts)


def measure_recovered_fraction(dtype_name, shape, step_size):
    generator, dtype = np.random.default_rng(0), DTYPES[dtype_name]
    base, spacing = generator.uniform(1.3, 1.7, shape).astype(dtype), float(ml_dtypes.finfo(dtype).eps)
    updates = {name: (base + generator.normal(0, step_size, shape)).astype(dtype) for name in SAMPLE_COUNTS}
    entry = create_entry(base, updates)
    codes = sum(
        compute_codes(entry, name, {"tensor": base}, {"tensor": updates[name]})["tensor"]
        for name in ("first", "second")
    )
    first_steps = np.arange(-(bound := int(5 * step_size / spacing)), bound + 1)
    expected_steps = (updates["first"].astype(np.float64) - base.astype(np.float64)).reshape(-1) / spacing
    totals = decode_sum(entry, base, codes)[:512, None] / spacing
    remainders = totals - SAMPLE_COUNTS["first"] * first_steps
    second_steps = np.rint(remainders / SAMPLE_COUNTS["second"])
    errors = remainders - SAMPLE_COUNTS["second"] * second_steps
    prior_costs = (first_steps**2 + second_steps**2) * (spacing / step_size) ** 2
    # The sum's noise is that of the rounding, or that of the dither.
    rounding_noise = max([*entry["ring_scale"]["vector_steps"], *entry["ring_scale"]["steps"]]) / spacing / 2
    return max(
        np.mean(first_steps[((errors / noise) ** 2 + prior_costs).argmin(axis=1)] == expected_steps[:512])
        for noise in (rounding_noise, SAMPLE_COUNTS["second"] / 3, SAMPLE_COUNTS["second"] * 3)
    )


if __name__ == "__main__":
    for case in (
        ("F32", (1024,), 3e-4),
        ("F32", (1024,), 1e-3),
        ("F32", (1024,), 1e-2),
        ("F32", (64, 64), 3e-4),
        ("BF16", (1024,), 2e-2),
        ("BF16", (64, 64), 2e-2),
        ("BF16", (64, 64), 6e-2),
    ):
        print(*case, f"{measure_recovered_fraction(*case):.1%} of the first site's values recovered bit for bit")
