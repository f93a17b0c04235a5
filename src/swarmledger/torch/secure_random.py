"""Random values from OpenSSL's cryptographic generator, which has no seed that a script can set or restore.

PyTorch's generators cannot protect records: a seed has 32 bits on the CPU and 64 on a GPU, and the outputs of the
Mersenne Twister determine its state.
"""

import math
import ssl
from collections.abc import Callable, Sequence
from typing import Any

import blake3
import torch
from torch.overrides import TorchFunctionMode

# On the CPU, a chunk's temporary tensors stay in the cache. On an accelerator, each chunk launches several kernels.
_CPU_CHUNK_LENGTH = 2**15
_DEVICE_CHUNK_LENGTH = 2**22


def draw_uniform(value_count: int, device: torch.device | str = "cpu") -> torch.Tensor:
    """Return `value_count` > 0 float64 values with 52 random bits each. They lie in (0, 1), symmetrically about 0.5."""
    return _convert_to_uniform(ssl.RAND_bytes(8 * value_count), device)


def expand_uniform(value_count: int, key: bytes, counter: int) -> torch.Tensor:
    """Like `draw_uniform`, from the keyed BLAKE3 of `counter`. Use each `counter` once with the secret `key`."""
    return _convert_to_uniform(blake3.blake3(counter.to_bytes(8), key=key).digest(8 * value_count), "cpu")


def _convert_to_uniform(content: bytes, device: torch.device | str) -> torch.Tensor:
    words = torch.frombuffer(bytearray(content), dtype=torch.int64).to(device)
    return words.bitwise_and_(2**52 - 1).double().add_(0.5).mul_(2.0**-52)


def draw_normal(size: Sequence[int], deviation: float, dtype: torch.dtype | None, device: torch.device) -> torch.Tensor:
    values = torch.empty(math.prod(size), dtype=dtype, device=device)
    # Some accelerators lack float64.
    work_device, chunk_length = (device, _DEVICE_CHUNK_LENGTH) if values.is_cuda else ("cpu", _CPU_CHUNK_LENGTH)
    for chunk in values.split(chunk_length) if len(values) else ():
        uniform_values = draw_uniform(len(chunk), work_device).mul_(2).sub_(1)
        chunk.copy_(uniform_values.erfinv_().mul_(math.sqrt(2) * deviation).to(chunk.dtype))
    return values.view(tuple(size))


class SecureNormalMode(TorchFunctionMode):
    """In this thread's `with` block, `draw_normal` answers each `torch.normal(mean=..., std=..., size=...)`."""

    value_count = 0

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        options = kwargs or {}
        if func is not torch.normal:
            return func(*args, **options)
        values = draw_normal(options["size"], float(options["std"]), options.get("dtype"), options["device"])
        self.value_count += values.numel()
        return values.add_(options["mean"])
