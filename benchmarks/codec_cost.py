"""One peer's codec work in a round, on one thread: `python -m benchmarks.codec_cost`.

A peer encodes its update, sums its share of every site's update, and decodes the merged model. All inputs come from
main memory, as in a peer. The roofline rows are one pass over the same memory.
"""

import argparse
import itertools
import os
import statistics
import time
from collections.abc import Callable

import numpy as np

from swarmledger.api.process_tuning import tune_process
from swarmledger.masking.seeds import Mask
from swarmledger.merge import native
from swarmledger.merge.codecs import COMPRESSION_NAMES, MergeInput, create_codec
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.codec import RingCodec, UpdateProfile
from swarmledger.merge.ring.fitting import ScaleFitter
from swarmledger.merge.ring.lanes import NARROW_CODE_BITS, add_payload
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer, TensorSpec
from swarmledger.merge.steps import run_steps
from swarmledger.round.secure.masks import apply_masks

ENCODINGS = (*COMPRESSION_NAMES, "secure")
SITE_COUNT = 40
ROW_LENGTH = 500


def create_layout(dtype: str, parameter_count: int, layer_count: int) -> ModelLayout:
    """Each layer has a matrix and a vector."""
    shapes = {"weight": (parameter_count // layer_count // ROW_LENGTH - 1, ROW_LENGTH), "bias": (ROW_LENGTH,)}
    return ModelLayout(TensorSpec(f"{i}.{name}", dtype, shapes[name]) for i in range(layer_count) for name in shapes)


def create_chunks(layout: ModelLayout, step_scale: float) -> tuple[list[bytes], list[bytes]]:
    """Return the chunks of a base model and of an update."""
    generator, dtype = np.random.default_rng(0), NUMPY_DTYPES[layout.tensors[0].dtype]
    pool, base, update = 0.02 * generator.standard_normal(2**22), [], []
    for index in range(layout.chunk_count):
        count = layout.get_chunk_range(index)[1] // dtype.itemsize
        values, noise = (pool[start : start + count] for start in generator.integers(len(pool) - count, size=2))
        base.append(values.astype(dtype).tobytes())
        update.append((values.astype(dtype) + step_scale * noise).astype(dtype).tobytes())
    return base, update


def measure_cpu_seconds(process_chunk: Callable[[int], object], indices: range) -> float:
    """Return the median of three passes."""
    durations = []
    for _ in range(3):
        start = time.thread_time()
        for index in indices:
            process_chunk(index)
        durations.append(time.thread_time() - start)
    return statistics.median(durations)


def report_codec(layout: ModelLayout, compression: str, base: list[bytes], update: list[bytes]) -> None:
    codec = create_codec(layout, compression, "mean", None, bytes(32))
    all_indices, owned_indices = range(layout.chunk_count), range(0, layout.chunk_count, SITE_COUNT)

    def encode_chunk(index: int) -> bytes:
        return run_steps(codec.create_encoding_steps(index, update[index], base[index], 100, "site"))[0]

    encoded = [encode_chunk(index) for index in all_indices]
    inputs = {i: [MergeInput(bytearray(encoded[i]), 100, 1.0) for _ in range(SITE_COUNT)] for i in owned_indices}
    sums = {index: codec.sum_inputs(index, inputs[index], base[index]) for index in owned_indices}
    seconds = {
        "encode": measure_cpu_seconds(encode_chunk, all_indices),
        "sum": measure_cpu_seconds(lambda i: codec.sum_inputs(i, inputs[i], base[i]), owned_indices),
        "combine": measure_cpu_seconds(lambda i: codec.combine_sums(i, [sums[i]], 4000, base[i]), owned_indices),
        "decode": measure_cpu_seconds(lambda i: codec.decode_merged(i, encoded[i], base[i]), all_indices),
    }
    print_costs(compression, sum(map(len, encoded)) / layout.data_size, seconds)


def report_ring_codec(layout: ModelLayout, base: list[bytes], update: list[bytes]) -> None:
    """`encode` includes the measurement. `mask` is a keystream for each site, added to the whole payload."""
    codec = RingCodec(layout, "mean", None, bytes(32), NARROW_CODE_BITS)
    groups = {f"site-{index}": 0 for index in range(SITE_COUNT)}
    all_indices, owned_indices = range(layout.chunk_count), range(0, layout.chunk_count, SITE_COUNT)
    summary = codec.summarize([codec.measure_chunks({i: update[i]}, base, 100)[i].measurement for i in all_indices])
    updates = codec.weigh_updates(dict.fromkeys(groups, UpdateProfile(100, 1.0, summary)), groups)
    scale = ScaleFitter(codec.code_bits, groups, {}).select_scale(None, updates, is_final=True)

    def encode_chunk(index: int) -> bytearray:
        return codec.measure_chunks({index: update[index]}, base, 100, scale)[index].payload

    def combine_chunk(index: int) -> Buffer:
        return codec.combine_sums({index: [payloads[index]]}, base, SITE_COUNT, 4000, scale)[index][0]

    def mask_chunk(index: int) -> None:
        apply_masks({index: bytearray(payloads[index])}, masks)

    def sum_chunk(index: int) -> None:
        total = bytearray(len(payloads[index]))
        for payload in inputs[index]:
            add_payload(total, payload)

    payloads = [encode_chunk(index) for index in all_indices]
    inputs = {index: [bytearray(payloads[index]) for _ in range(SITE_COUNT)] for index in owned_indices}
    merged = [combine_chunk(index) for index in all_indices]
    decoder = create_codec(layout, codec.merged_encoding, "mean", None, b"")
    masks = [Mask(os.urandom(32), True) for _ in groups]
    seconds = {
        "encode": measure_cpu_seconds(encode_chunk, all_indices),
        "mask": measure_cpu_seconds(mask_chunk, all_indices),
        "sum": measure_cpu_seconds(sum_chunk, owned_indices),
        "combine": measure_cpu_seconds(combine_chunk, owned_indices),
        "decode": measure_cpu_seconds(lambda i: decoder.decode_merged(i, merged[i], base[i]), all_indices),
    }
    print_costs("secure", sum(map(len, payloads)) / layout.data_size, seconds)


def print_costs(encoding: str, encoded_fraction: float, seconds: dict[str, float]) -> None:
    columns = itertools.starmap("{} {:.3f}".format, [*seconds.items(), ("total", sum(seconds.values()))])
    print(f"{encoding:9} size {encoded_fraction:.4f}  CPU seconds:", ", ".join(columns))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=200_000_000)
    parser.add_argument("--layers", type=int, default=100)
    parser.add_argument("--dtype", choices=["F64", "F32", "BF16", "F16"], default="F32")
    parser.add_argument("--step-scale", type=float, default=0.01)
    parser.add_argument("--compression", nargs="+", choices=ENCODINGS, default=ENCODINGS)
    parser.add_argument("--numpy", action="store_true", help="do not use the native module")
    arguments = parser.parse_args()
    native.IS_AVAILABLE &= not arguments.numpy
    layout = create_layout(arguments.dtype, arguments.parameters, arguments.layers)
    tune_process(layout.data_size)
    base, update = create_chunks(layout, arguments.step_scale)
    copy_seconds = measure_cpu_seconds(lambda index: bytearray(base[index]), range(layout.chunk_count))
    print(f"roofline  reading {layout.data_size / 1e6:.0f} MB once: {copy_seconds:.3f} CPU seconds")
    for compression in arguments.compression:
        if compression == "secure":
            report_ring_codec(layout, base, update)
        else:
            report_codec(layout, compression, base, update)


if __name__ == "__main__":
    main()
