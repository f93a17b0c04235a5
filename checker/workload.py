"""Updates that can be regenerated from a seed.

The float64 tensor exposes the order of summation, and the 16-bit tensors expose double rounding. Each float
dtype has a matrix, which `int8`, `int4` and `int2` quantize; `encoder.bias` stays exact.
"""

import functools
import hashlib
from typing import Any

import ml_dtypes
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from harness.reference_merge import round_to_dtype

Tensors = dict[str, NDArray[Any]]

POOL_OFFSET_COUNT = 65_536
INITIAL_MODEL_SEED = 0
FIRST_OUTLIER_SEED = 2**48
"""Updates from this seed on are those of a diverged trainer."""
_OUTLIER_SCALE = 1e6
RANKED_METRIC = "score"
CHANGED_TENSORS = {"vectors": ("encoder.bias", "batch_count"), "counter": ("batch_count",)}
"""What an update changes if its content is not `trained`. The counter gives each such body its own hash."""


class Workload:
    def __init__(self, seed: int, parameter_count: int) -> None:
        self.parameter_count = parameter_count
        # A scaled slice of this pool is much cheaper than new random values for every update.
        self.pool = np.random.default_rng(seed).standard_normal(parameter_count + POOL_OFFSET_COUNT, dtype=np.float32)

    def generate_tensors(self, update_seed: int) -> Tensors:
        generator = np.random.default_rng(update_seed)
        offset = int(generator.integers(POOL_OFFSET_COUNT))
        values = self.pool[offset : offset + self.parameter_count] * np.float32(generator.uniform(0.5, 2))
        if update_seed >= FIRST_OUTLIER_SEED:
            values *= np.float32(_OUTLIER_SCALE)
        matrix_size = 2 * (9 * self.parameter_count // 20)
        split_index = self.parameter_count - matrix_size
        return {
            "encoder.bias": values[:split_index],
            "decoder.weight": values[split_index:].reshape(2, -1),
            "float64": generator.standard_normal((7, 11)),
            "float16": generator.standard_normal((3, 43)).astype(np.float16),
            # Releases of ml_dtypes round float64 differently, and the analysis must regenerate the same bytes.
            "bfloat16": round_to_dtype(generator.standard_normal((131, 2)), np.dtype(ml_dtypes.bfloat16)),
            "batch_count": np.array(generator.integers(2**40), dtype=np.int64),
            "mask": generator.random(33) < 0.05,
        }

    def generate_update(self, update_seed: int, kind: str, content: str, base_model: Tensors) -> Tensors:
        """A `kind` that names a defect of the tensors has that defect."""
        tensors = self.generate_tensors(update_seed)
        if content != "trained":
            tensors = base_model | {name: tensors[name] for name in CHANGED_TENSORS[content]}
        if kind == "non_finite":
            matrix = tensors["decoder.weight"]
            matrix.flat[update_seed % matrix.size] = (np.nan, np.inf)[update_seed % 2]
        elif kind == "wrong_shape":
            tensors["float64"] = tensors["float64"].reshape(11, 7)
        elif kind == "missing_tensor":
            del tensors["mask"]
        return tensors

    def encode_update(self, update_seed: int) -> bytes:
        return encode_body(self.generate_tensors(update_seed))


class LazyUpdate(Tensors):
    """Regenerates a tensor at each access, so that a merge of 1,000 updates holds one at a time."""

    def __init__(self, workload: Workload, update_seed: int, content: str, base_model: Tensors) -> None:
        self._generate = functools.partial(workload.generate_update, update_seed, "valid", content, base_model)

    def __missing__(self, name: str) -> NDArray[Any]:
        return self._generate()[name]


def encode_body(tensors: Tensors, kind: str = "valid") -> bytes:
    body = safetensors.numpy.save(tensors)
    return body[:-5] if kind == "truncated" else body


def compute_model_score(model_hash: str) -> int:
    """Each site adds its own constant, so every set of sites ranks the models in the same order."""
    return int(model_hash[:8], 16)


def hash_bytes(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def hash_model(tensors: Tensors) -> str:
    return hash_bytes(encode_body(tensors))
