"""A seeded float32 model of matrices and about 0.2% vectors, the sites' updates, and their expected merge.

An update is its base model plus Gaussian noise. Each block's noise is a slice of one pool, at an offset derived from
(round, variant, block), so any process can regenerate any block of any update with one addition. A site's variant is
its index. With `shares_variants`, each tensor of a site's update comes from one of a few variants instead: updates
still differ, and a process that drives many sites needs only a few model-sized buffers.
"""

import functools
import hashlib
import itertools
import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from harness.reference_merge import merge_slice
from harness.reference_ring import Run, compute_run_codes, find_runs, merge_run_codes

# The largest chunk of a model up to 8 GB, so that a block holds whole runs of secure aggregation.
BLOCK_LENGTH = 131072
SHARED_VARIANT_COUNT = 4
WEIGHT_SCALE = 0.02
_POOL_LENGTH = 2**22
_LAYER_COUNT = 12
# The reference's temporary arrays then fit a core's cache, which matters when all cores compute it.
_SLICE_LENGTH = 32768

Weights = dict[str, np.ndarray]


def get_site_index(site_name: str) -> int:
    return int(site_name.removeprefix("site-"))


@dataclass(frozen=True)
class Workload:
    parameter_count: int
    step_scale: float = 0.01
    seed: int = 0
    shares_variants: bool = False

    @property
    def block_count(self) -> int:
        return -(-self.parameter_count // BLOCK_LENGTH)

    @functools.cached_property
    def _noise_pool(self) -> np.ndarray:
        noise = np.random.default_rng([self.seed, 1]).standard_normal(_POOL_LENGTH + BLOCK_LENGTH, np.float32)
        return noise * np.float32(WEIGHT_SCALE * self.step_scale)

    @functools.cached_property
    def _tensors(self) -> list[tuple[str, int, int, tuple[int, ...]]]:
        """The name, first element, end and shape of each tensor, in file order. Layers grow in size."""
        bounds = [self.parameter_count * index**2 // _LAYER_COUNT**2 for index in range(_LAYER_COUNT + 1)]
        tensors = []
        for index, (begin, end) in enumerate(itertools.pairwise(bounds)):
            column_count = max(1, math.isqrt(end - begin))
            row_count = max(0, (end - begin) // column_count - 1)
            middle = end - row_count * column_count
            tensors.append((f"layer{index:02d}.bias", begin, middle, (middle - begin,)))
            tensors.append((f"layer{index:02d}.weight", middle, end, (row_count, column_count)))
        return tensors

    @functools.cached_property
    def _runs(self) -> dict[int, list[Run]]:
        """The runs of each block."""
        model = {name: np.broadcast_to(np.float32(0), shape) for name, _, _, shape in self._tensors}
        runs = [run for runs in find_runs({"format_version": 3}, model).values() for run in runs if run.stop]
        return {
            index: list(group) for index, group in itertools.groupby(runs, lambda run: run.position // BLOCK_LENGTH)
        }

    def write_initial_model(self, path: Path) -> None:
        values = np.random.default_rng([self.seed, 0]).standard_normal(self.parameter_count, np.float32)
        values *= np.float32(WEIGHT_SCALE)
        save_file(self.view_tensors(values), path)

    def allocate_values(self) -> np.ndarray:
        return np.empty(self.parameter_count, np.float32)

    def view_tensors(self, values: np.ndarray) -> Weights:
        return {name: values[begin:end].reshape(shape) for name, begin, end, shape in self._tensors}

    def copy_block(self, weights: Weights, block_index: int) -> np.ndarray:
        offset = block_index * BLOCK_LENGTH
        parts = [
            weights[name].reshape(-1)[max(0, offset - begin) : max(0, offset + BLOCK_LENGTH - begin)]
            for name, begin, _, _ in self._tensors
        ]
        return np.concatenate(parts)

    def fill_variant(self, base: Weights, round_number: int, variant: int, output_values: np.ndarray) -> None:
        np.concatenate([base[name].reshape(-1) for name, _, _, _ in self._tensors], out=output_values)
        for block_index in range(self.block_count):
            block = output_values[block_index * BLOCK_LENGTH : (block_index + 1) * BLOCK_LENGTH]
            block += self.get_noise(round_number, variant, block_index, len(block))

    def assemble_update(self, variants: list[np.ndarray], round_number: int, site_index: int) -> Weights:
        """Return a site's update as views of the shared variants."""
        return {
            name: variants[self._select_variant(round_number, site_index, name)][begin:end].reshape(shape)
            for name, begin, end, shape in self._tensors
        }

    def merge_block(self, base: np.ndarray, block_index: int, entry: dict) -> np.ndarray:
        """Return one block of the model that the updates listed in `entry` must produce."""
        site_indices = [get_site_index(update["member"]) for update in entry["updates"]]
        noises = [self._get_site_noise(entry["round"], index, block_index, len(base)) for index in site_indices]
        offset, merged = block_index * BLOCK_LENGTH, np.empty_like(base)
        if entry.get("ring_scale") and entry["updates"]:
            for run in self._runs[block_index]:
                part = slice(run.position - offset, run.position - offset + run.stop - run.start)
                sums = sum(
                    compute_run_codes(entry, fields["member"], run, base[part], base[part] + noise[part])
                    for fields, noise in zip(entry["updates"], noises, strict=True)
                )
                name = next(name for name, begin, end, _ in self._tensors if begin <= run.position < end)
                is_withheld = name in entry["ring_scale"].get("withheld_tensors", ())
                merged[part] = base[part] if is_withheld else merge_run_codes(entry, run, base[part], sums)
            return merged
        for _, begin, end, shape in self._tensors:
            for start in range(0, len(base), _SLICE_LENGTH):
                part = slice(max(start, begin - offset), min(start + _SLICE_LENGTH, end - offset, len(base)))
                if part.start < part.stop:
                    updates = (base[part] + noise[part] for noise in noises)
                    merged[part] = merge_slice(entry, base[part], updates, offset + part.start, len(shape))
        return merged

    def _get_site_noise(self, round_number: int, site_index: int, block_index: int, length: int) -> np.ndarray:
        if not self.shares_variants:
            return self.get_noise(round_number, site_index, block_index, length)
        offset = block_index * BLOCK_LENGTH
        parts = []
        for name, begin, end, _ in self._tensors:
            if max(begin, offset) < min(end, offset + length):
                variant = self._select_variant(round_number, site_index, name)
                noise = self.get_noise(round_number, variant, block_index, length)
                parts.append(noise[max(0, begin - offset) : end - offset])
        return parts[0] if len(parts) == 1 else np.concatenate(parts)

    def _select_variant(self, round_number: int, site_index: int, tensor_name: str) -> int:
        return self._derive_integer("variant", round_number, site_index, tensor_name) % SHARED_VARIANT_COUNT

    def get_noise(self, round_number: int, variant: int, block_index: int, length: int) -> np.ndarray:
        offset = self._derive_integer("noise", round_number, variant, block_index) % _POOL_LENGTH
        return self._noise_pool[offset : offset + length]

    def _derive_integer(self, *key: object) -> int:
        return int.from_bytes(hashlib.blake2b(repr((self.seed, key)).encode(), digest_size=8).digest())
