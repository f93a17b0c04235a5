from typing import Any

from swarmledger.merge.codecs.batch_decoder import DecodingJob, DecodingResult
from swarmledger.merge.codecs.batch_encoder import EncodingBatch
from swarmledger.merge.codecs.batch_merger import MergeBatch
from swarmledger.merge.native import KernelInputs
from swarmledger.merge.quantization import Quantization
from swarmledger.merge.ring.decoding import PayloadDecoding
from swarmledger.merge.ring.payloads import PayloadEncoding
from swarmledger.merge.ring.rotation import RunInput, RunSampling
from swarmledger.merge.schema import Buffer
from swarmledger.merge.steps import KernelCall

def run_calls(calls: tuple[KernelCall, ...], /) -> list[Any]:
    """Return the result of each call. The kernels are:

    encode_delta(data, base, element_type) -> (encoded or b"", squared_distance)
    decode_delta(encoded, base, element_type) -> chunk or None
    quantize_update and apply_codes, as in quantization.py
    encode_flags and apply_flags, as in constraints.py. apply_codes takes flags to apply as a further argument.
    """

def encode_batches(
    batches: tuple[EncodingBatch, ...], /
) -> list[tuple[list[bytes], bytes, list[bytes], list[bytes]]]: ...
def decode_chunks(
    jobs: tuple[DecodingJob, ...],
    base_descriptor: int,
    target_descriptor: int,
    with_distances: bool,
    norm_types: int,
    /,
) -> list[DecodingResult | None]:
    """Write each chunk that has its expected digest, unless `target_descriptor` is negative. It needs AVX2.

    `norm_types` has a bit for each element type whose base's norm is measured.
    """

def decode_into(jobs: tuple[DecodingJob, ...], base_descriptor: int, output: Buffer, /) -> list[object | None]:
    """Join the unverified chunks in `output`. It needs AVX2."""

def merge_batches(batches: tuple[MergeBatch, ...], /) -> list[Any]:
    """Return the fields of a `MergedBatch` for each."""

def sum_deltas(inputs: KernelInputs, base: Buffer, element_type: int, /) -> bytes | None: ...
def quantize_differences(quantization: Quantization, differences: Buffer, base: Buffer, seed: int, /) -> bytes: ...
def sum_codes(quantization: Quantization, inputs: KernelInputs, base: Buffer, /) -> bytes | None: ...
def average_sums(inputs: KernelInputs, divisor: float, limit: float, /) -> bytes | None: ...
def round_means(inputs: KernelInputs, divisor: float, base: Buffer, element_type: int, /) -> bytes: ...
def intersect_flags(quantization: Quantization, inputs: KernelInputs, base: Buffer, /) -> tuple[bytes, bool] | None: ...
def count_close_zeros(runs: tuple[tuple[Buffer, int], ...], /) -> list[int]: ...
def measure_runs(runs: tuple[RunInput, ...], /) -> list[float]: ...
def encode_payloads(jobs: tuple[PayloadEncoding, ...], /) -> list[int]: ...
def sample_runs(runs: tuple[RunSampling, ...], /) -> list[None]: ...
def compute_crcs(buffers: tuple[Buffer, ...], /) -> list[int] | None:
    """Return the `zlib.crc32` of each, or None if the processor has no carry-less multiplication."""

def decode_payloads(jobs: tuple[PayloadDecoding, ...], /) -> list[bytes]: ...
def sum_lanes(payloads: tuple[Buffer, ...], /) -> list[int]: ...
def accumulate_payloads(jobs: tuple[tuple[bytearray | memoryview, Buffer, int], ...], /) -> list[None]: ...
