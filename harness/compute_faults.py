"""Bit flips in each buffer and stage of a merge, and kernels that are wrong in every call.

`python -m harness.compute_faults ARGUMENTS` runs `swarmledger ARGUMENTS`, whose second is the site directory. A file
`fault-KIND` there activates a fault. A bit flip happens once and removes the file, and a kernel stays wrong until the
file is removed.
"""

import ctypes
import random
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

from swarmledger.cli.main import main
from swarmledger.merge import native
from swarmledger.merge.codecs import Codec, batch_merger
from swarmledger.merge.codecs.batch_decoder import DecodingJob
from swarmledger.merge.codecs.batch_encoder import EncodingBatch
from swarmledger.merge.codecs.batch_merger import MergeBatch
from swarmledger.merge.codecs.lossless import LosslessCodec
from swarmledger.merge.codecs.quantized import QuantizedCodec
from swarmledger.merge.manifest import DIGEST_SIZE, hash_chunk
from swarmledger.merge.ring.codec import RingCodec
from swarmledger.merge.ring.decoding import PayloadDecoding
from swarmledger.merge.ring.payloads import PayloadEncoding
from swarmledger.merge.schema import Buffer
from swarmledger.round.reduce import PlainReducer
from swarmledger.round.secure import reduce, site_masks
from swarmledger.round.submit import Submission
from swarmledger.storage.models import StoredModel
from swarmledger.storage.scratch import FileChunk
from swarmledger.transfer import decoding
from swarmledger.transfer.chunks import ChunkSet

BIT_FLIP_KINDS = (
    *("received_block", "base_buffer", "encoding", "stored_chunk", "copied_chunk"),
    *("partial_sum", "difference", "decoding"),
)
MASKED_BIT_FLIP_KINDS = ("masked_sum", "mask")
"""Only secure rounds have these."""
WRONG_KERNEL_KINDS = ("sum_kernel", "encoding_kernel", "shared_sum", "shared_encoding")
"""The last two change the results of the native and the NumPy kernels alike, as a wrong CPU does."""


class ComputeFaults:
    """Patches this process permanently. `take_fault(KIND)` says whether the running code has that fault now."""

    def __init__(self, take_fault: Callable[[str], bool], generator: random.Random) -> None:
        self._take_fault = take_fault
        self._generator = generator

    def install_faults(self) -> None:
        flip_bit, copy_flipped, choose = self._flip_bit, self._copy_flipped, self._generator.choice

        def flip_mapped_value(values: dict[int, Any]) -> None:
            index = choose([*values])
            values[index] = copy_flipped(values[index])

        def flip_encoding(encodings: dict[int, Any], *_: object) -> None:
            index = choose([*encodings])
            encodings[index] = copy_flipped(encodings[index][0]), encodings[index][1]

        def flip_merged_chunk(
            merged: dict[int, Any], _layout: object, codec: Codec, _: object, bases: dict[int, Buffer], *__: Any
        ) -> None:
            """A study with one group has no partial sum. A flip in its sums gives a valid encoding of other values."""
            index = choose([*merged])
            encoded, _ = codec.encode_chunks({index: bases[index]}, bases, 1, "")[index]
            merged[index] = encoded, codec.decode_merged(index, encoded, bases[index])

        def flip_stored_chunk(_: object, chunks: ChunkSet, stored: dict[int, Any]) -> None:
            data = chunks.refer_to_chunks([choose([*stored])])[0].data
            if isinstance(data, FileChunk):
                data.file.write(data.offset, copy_flipped(data.file.read(data.offset, data.byte_count)))
            else:
                flip_bit(data)

        def flip_copied_chunk(_: ChunkSet, chunks: dict[int, Any]) -> None:
            """A pair mask has no digest yet, and its flip is the fault `mask`."""
            if (chunk := chunks[index := choose([*chunks])]).digest:
                chunks[index] = chunk._replace(data=copy_flipped(chunk.data))

        def flip_result(result: Buffer, *_: object) -> Buffer:
            return copy_flipped(result)

        before, after = self._patch_arguments, self._patch_result
        before("received_block", Submission, "_encode_chunks", lambda _, chunks: flip_mapped_value(chunks))
        before("copied_chunk", ChunkSet, "store_chunks", flip_copied_chunk)
        after("stored_chunk", ChunkSet, "store_chunks", flip_stored_chunk)
        after("base_buffer", StoredModel, "read_unverified_chunks", lambda data, *_: [copy_flipped(data[0]), *data[1:]])
        after("encoding", Codec, "encode_chunks", flip_encoding)
        after("encoding", RingCodec, "measure_chunks", self._flip_measured_chunk)
        after("mask", site_masks, "apply_masks", lambda _, payloads, __: flip_bit(choose([*payloads.values()])))
        after("masked_sum", reduce, "_add_masked_updates", lambda sums, *_: flip_bit(choose([*sums.values()]).data))
        after("decoding", decoding, "run_batch", lambda chunks, _: flip_mapped_value(chunks))
        after("partial_sum", PlainReducer, "sum_inputs", flip_result)
        after("partial_sum", reduce.MaskedReducer, "_unmask_chunks", lambda totals, *_: flip_mapped_value(totals))
        after("difference", RingCodec, "combine_sums", flip_encoding)
        for codec in (LosslessCodec, QuantizedCodec):
            after("difference", codec, "combine_sums", flip_result)
            self._replace_arguments("shared_sum", codec, "sum_inputs", _repeat_last_input)
        after("difference", batch_merger, "merge_chunks", flip_encoding)
        after("partial_sum", batch_merger, "merge_chunks", flip_merged_chunk)
        self._patch_batch_merger()
        self._replace_arguments("shared_sum", RingCodec, "combine_sums", _increment_sample_count)
        self._replace_arguments("shared_encoding", Codec, "encode_chunks", _skip_first_chunk)
        self._replace_arguments("shared_encoding", RingCodec, "measure_chunks", _skip_first_chunk)
        for name in ("sum_deltas", "sum_codes"):
            after("sum_kernel", native.kernels, name, lambda sums, *_: sums and (1.25 * np.frombuffer(sums)).tobytes())
        decode_payloads = native.kernels.decode_payloads
        mock.patch.object(
            native.kernels, "decode_payloads", lambda jobs: decode_payloads(tuple(map(self._negate_differences, jobs)))
        ).start()
        after("encoding_kernel", native.kernels, "encode_payloads", _change_payloads)
        after("encoding_kernel", native.kernels, "run_calls", _change_encodings)
        if native.HAS_BATCH_DIGESTS:
            self._patch_batch_encoder()
            self._patch_batch_decoder()

    def _patch_batch_decoder(self) -> None:
        """The decoded bytes never leave the native call, so the flip is in the codes that it reads."""
        decode_chunks = native.kernels.decode_chunks

        def decode_with_flip(jobs: tuple[DecodingJob, ...], *arguments: Any) -> Any:
            if self._take_fault("decoding"):
                plan, offset, encoding, data, digest = jobs[position := self._generator.randrange(len(jobs))]
                job = plan, offset, encoding, self._copy_flipped(data), digest
                jobs = *jobs[:position], job, *jobs[position + 1 :]
            return decode_chunks(jobs, *arguments)

        mock.patch.object(native.kernels, "decode_chunks", decode_with_flip).start()

    def _patch_batch_encoder(self) -> None:
        """A submission's call has its first run, the self-test and its second run."""
        encode_batches = native.kernels.encode_batches

        def encode_with_faults(batches: tuple[EncodingBatch, ...]) -> list[Any]:
            if self._take_fault("shared_encoding"):
                batches = tuple(batch._replace(chunks=(batch.bases[0], *batch.chunks[1:])) for batch in batches)
            if self._take_fault("encoding_kernel"):
                results = encode_batches(tuple(batch._replace(with_outputs=True) for batch in batches))
                return [_change_output(result, 0, _flip_middle_bit) for result in results]
            results = encode_batches(batches)
            if batches[0].with_outputs and self._take_fault("encoding"):
                position = self._generator.randrange(len(batches[0].plans))
                results[0] = _change_output(results[0], position, self._copy_flipped)
            return results

        mock.patch.object(native.kernels, "encode_batches", encode_with_faults).start()

    def _patch_batch_merger(self) -> None:
        """An owner's call has its first run, the self-test and its second run, which digests the inputs."""
        merge_batches = native.kernels.merge_batches

        def merge_with_faults(batches: tuple[MergeBatch, ...]) -> list[Any]:
            is_checked, changed = batches[-1].with_input_digests, [*batches]
            if self._take_fault("shared_sum"):
                changed = [*map(_repeat_last_update, changed)]
            for position, batch in enumerate(changed):
                is_lossless = not batch.parameters.default_flags
                if self._take_fault("sum_kernel") or (is_lossless and self._take_fault("encoding_kernel")):
                    changed[position] = _scale_sums(batch)
            results = merge_batches(tuple(changed))
            if is_checked and changed[-1].inputs is not batches[-1].inputs:
                results[-1] = results[-1][0], *merge_batches(batches[-1:])[0][1:]
            chunks = results[0][0]
            positions = [position for position, chunk in enumerate(chunks) if chunk] if is_checked else []
            if positions and self._take_fault("partial_sum"):
                position = self._generator.choice(positions)
                chunks[position] = merge_batches((_scale_sums(changed[0]),))[0][0][position]
            if positions and self._take_fault("difference"):
                position = self._generator.choice(positions)
                encoded, decoded, digest, _ = chunks[position] or (b"",) * 4
                encoded = bytes(self._copy_flipped(encoded))
                chunks[position] = encoded, decoded, digest, hash_chunk(encoded)
            return results

        mock.patch.object(native.kernels, "merge_batches", merge_with_faults).start()

    def _negate_differences(self, job: PayloadDecoding) -> PayloadDecoding:
        return job._replace(factors=(-np.frombuffer(job.factors)).tobytes()) if self._take_fault("sum_kernel") else job

    def _flip_bit(self, data: Buffer) -> None:
        """Write through the address, as a faulty memory cell does, because `data` may be read-only."""
        address = np.frombuffer(data, np.uint8).ctypes.data + self._generator.randrange(len(data))
        ctypes.c_ubyte.from_address(address).value ^= 1 << self._generator.randrange(8)

    def _copy_flipped(self, data: Buffer) -> Buffer:
        self._flip_bit(copy := bytearray(data))
        return copy

    def _flip_measured_chunk(self, chunks: dict[int, Any], *_: object) -> None:
        chunk = chunks[index := self._generator.choice([*chunks])]
        if chunk.payload:
            self._flip_bit(chunk.payload)
        else:
            chunks[index] = chunk._replace(squared_distance=2 * chunk.squared_distance)

    def _patch_arguments(self, kind: str, owner: object, name: str, corrupt: Callable[..., None]) -> None:
        function = getattr(owner, name)

        def call_function(*arguments: Any, **options: Any) -> Any:
            if arguments[1] and self._take_fault(kind):
                corrupt(*arguments)
            return function(*arguments, **options)

        mock.patch.object(owner, name, call_function).start()

    def _replace_arguments(self, kind: str, owner: object, name: str, replace: Callable[..., tuple[Any, ...]]) -> None:
        function = getattr(owner, name)

        def call_method(instance: object, *arguments: Any, **options: Any) -> Any:
            return function(instance, *(replace(*arguments) if self._take_fault(kind) else arguments), **options)

        mock.patch.object(owner, name, call_method).start()

    def _patch_result(self, kind: str, owner: object, name: str, corrupt: Callable[..., Any]) -> None:
        """`corrupt` takes the result and the arguments. It changes one in place, or returns another result."""
        function = getattr(owner, name)

        def call_function(*arguments: Any, **options: Any) -> Any:
            result = function(*arguments, **options)
            has_input = all(item for item in arguments if isinstance(item, dict | list))
            return (corrupt(result, *arguments) or result) if has_input and self._take_fault(kind) else result

        mock.patch.object(owner, name, call_function).start()


def _repeat_last_input(index: int, inputs: list[Any], *arguments: Any) -> tuple[Any, ...]:
    return index, [inputs[0]._replace(data=inputs[-1].data), *inputs[1:]], *arguments


def _repeat_last_update(batch: MergeBatch) -> MergeBatch:
    chunk_count = len(batch.plans)
    return batch._replace(inputs=batch.inputs[-chunk_count:] + batch.inputs[chunk_count:])


def _scale_sums(batch: MergeBatch) -> MergeBatch:
    """A kernel that sums and combines has no sums to change, but a smaller divisor has the same effect."""
    divisor: Any = batch.parameters.total_sample_count / 1.25
    return batch._replace(parameters=batch.parameters._replace(total_sample_count=divisor))


def _increment_sample_count(*arguments: Any) -> tuple[Any, ...]:
    return *arguments[:3], arguments[3] + 1, *arguments[4:]


def _skip_first_chunk(chunks: dict[int, Buffer], bases: dict[int, Buffer], *arguments: Any) -> tuple[Any, ...]:
    return chunks | {index: bases[index] for index in sorted(chunks)[:1]}, bases, *arguments


def _change_payloads(_: object, jobs: Iterable[PayloadEncoding]) -> None:
    for job in jobs:
        np.frombuffer(job.payload, np.uint8)[:1] ^= 0x10


def _flip_middle_bit(data: Buffer) -> Buffer:
    (copy := bytearray(data))[len(data) // 2] ^= 0x10
    return copy


def _change_output(result: Any, position: int, change: Callable[[Buffer], Buffer]) -> Any:
    """The change precedes the digest, which is the start of the output's figures."""
    outputs, figures, *checksums = result
    outputs[position] = bytes(change(outputs[position]))
    offset = position * len(figures) // len(outputs)
    return outputs, figures[:offset] + hash_chunk(outputs[position]) + figures[offset + DIGEST_SIZE :], *checksums


def _change_encodings(results: list[Any], calls: Any) -> None:
    for index, (name, _) in enumerate(calls):
        if name in ("encode_delta", "quantize_update") and (encoded := bytearray(results[index][0])):
            encoded[len(encoded) // 2] ^= 0x10
            results[index] = bytes(encoded), results[index][1]


def get_fault_path(site_path: Path, kind: str) -> Path:
    return site_path / f"fault-{kind}"


def _take_requested_fault(kind: str) -> bool:
    path = get_fault_path(Path(sys.argv[2]), kind)
    if kind in WRONG_KERNEL_KINDS:
        return path.exists()
    try:
        path.unlink()
    except FileNotFoundError:
        return False
    return True


if __name__ == "__main__":
    ComputeFaults(_take_requested_fault, random.Random(Path(sys.argv[2]).name)).install_faults()
    main(sys.argv[1:])
