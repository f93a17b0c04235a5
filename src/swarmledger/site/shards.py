"""Writes a model in the sharded layout of Hugging Face's `save_pretrained`, as its canonical bytes stream by."""

import collections
import contextlib
import os
import secrets
import shutil
from collections.abc import Callable, Generator, Iterator, Sequence
from pathlib import Path

import msgspec

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import TEMPORARY_NAME_PATTERN, check_absent, encode_json, sync_directory, write_file
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, METADATA_KEY, HeaderEntry, TensorSpec, compute_tensor_size

INDEX_NAME = "model.safetensors.index.json"


@contextlib.contextmanager
def open_shards(directory: Path, layout: ModelLayout, max_shard_bytes: int) -> Iterator[Callable[[bytes], int]]:
    """Yield a function that takes the blocks of the canonical file, and returns each one's size.

    `directory` appears, complete and durable, only if the block succeeds. A larger tensor has a shard of its own.
    """
    check_absent(directory)
    shards = _divide_tensors(layout.tensors, max_shard_bytes)
    temporary_directory = directory.parent / TEMPORARY_NAME_PATTERN.replace("*", secrets.token_hex(8))
    try:
        temporary_directory.mkdir()
        with contextlib.closing(_write_shards(temporary_directory, shards, len(layout.header))) as writer:
            next(writer)

            def write_block(block: bytes) -> int:
                writer.send(block)
                return len(block)

            yield write_block
        weight_map = {spec.name: name for name, specs in shards.items() for spec in specs}
        index = {"metadata": {"total_size": layout.data_size}, "weight_map": weight_map}
        write_file(temporary_directory / INDEX_NAME, encode_json(index))
        check_absent(directory)
        temporary_directory.rename(directory)
        sync_directory(directory.parent)
    except OSError as error:
        raise SwarmLedgerError(f"cannot write {directory}: {error.strerror}") from error
    finally:
        shutil.rmtree(temporary_directory, ignore_errors=True)


def _divide_tensors(specs: Sequence[TensorSpec], max_shard_bytes: int) -> dict[str, list[TensorSpec]]:
    """Return the tensors of each shard, by its file name."""
    shards = collections.defaultdict[int, list[TensorSpec]](list)
    number, shard_bytes = 1, 0
    for spec in specs:
        byte_count = compute_tensor_size(spec)
        if shard_bytes and byte_count and shard_bytes + byte_count > max_shard_bytes:
            number, shard_bytes = number + 1, 0
        shards[number].append(spec)
        shard_bytes += byte_count
    return {f"model-{number:05}-of-{len(shards):05}.safetensors": tensors for number, tensors in shards.items()}


def _write_shards(
    directory: Path, shards: dict[str, list[TensorSpec]], skipped_bytes: int
) -> Generator[None, bytes, None]:
    """Receives blocks, of which the first `skipped_bytes` are the canonical header."""
    block = memoryview(b"")
    while len(block) < skipped_bytes:
        skipped_bytes -= len(block)
        block = memoryview((yield))
    block = block[skipped_bytes:]
    for name, specs in shards.items():
        with (directory / name).open("xb") as file:
            file.write(_encode_header(specs))
            missing_bytes = sum(map(compute_tensor_size, specs))
            while missing_bytes:
                block = block or memoryview((yield))
                byte_count = file.write(block[:missing_bytes])
                block, missing_bytes = block[byte_count:], missing_bytes - byte_count
            file.flush()
            os.fsync(file.fileno())
    yield


def _encode_header(specs: Sequence[TensorSpec]) -> bytes:
    """`from_pretrained` of transformers 4 requires the metadata."""
    entries: dict[str, object] = {METADATA_KEY: {"format": "pt"}}
    offset = 0
    for spec in specs:
        entries[spec.name] = HeaderEntry(spec.dtype, spec.shape, (offset, offset := offset + compute_tensor_size(spec)))
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % HEADER_PREFIX_BYTES)
    return len(header).to_bytes(HEADER_PREFIX_BYTES, "little") + header
