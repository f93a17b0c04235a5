"""A user's safetensors file, read in canonical order with bounded memory, whatever its tensor order and metadata."""

import hashlib
from collections.abc import Callable, Iterator
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import attribute_errors
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunk, hash_manifest
from swarmledger.merge.reorder import ChunkSplitter
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, Buffer, SchemaError, parse_header, parse_header_length
from swarmledger.merge.validation import check_chunk
from swarmledger.storage.models import ModelFiles

ProgressCallback = Callable[[int], object]
"""Receives the number of bytes or items completed since the previous call."""

_READ_BYTES = 1024 * 1024
_PARTIAL_NAME = "import"


def ignore_progress(_count: int) -> None:
    pass


class ModelDigest(NamedTuple):
    model_hash: bytes
    manifest_hash: bytes


class ModelFile:
    def __init__(self, path: Path) -> None:
        self.path = path
        with attribute_errors(path), path.open("rb") as file:
            header_length = parse_header_length(file.read(HEADER_PREFIX_BYTES))
            self._header_json = file.read(header_length)
            self.layout = ModelLayout(spec for spec, _, _ in parse_header(self._header_json))
            self._data_start = HEADER_PREFIX_BYTES + header_length
            file_size, expected_size = path.stat().st_size, self._data_start + self.layout.data_size
            if file_size != expected_size:
                raise SchemaError(f"the file has {file_size} bytes, but its header describes {expected_size}")

    def compute_digest(
        self,
        on_progress: ProgressCallback = ignore_progress,
        on_chunk: Callable[[int, Buffer], None] | None = None,
    ) -> ModelDigest:
        """Return the hashes of the canonical form. Non-finite values raise an error that names the tensor."""
        file_hash, digests = hashlib.sha256(self.layout.header), []
        splitter = ChunkSplitter(self.layout, [(0, self.layout.data_size)])
        with attribute_errors(self.path):
            for block in self._iterate_canonical_blocks():
                file_hash.update(block)
                for index, chunk in splitter.feed(block):
                    check_chunk(self.layout, index, chunk)
                    digests.append(hash_chunk(chunk))
                    if on_chunk is not None:
                        on_chunk(index, chunk)
                on_progress(len(block))
        return ModelDigest(file_hash.digest(), hash_manifest(b"".join(digests)))

    def install(self, files: ModelFiles, model_hash: bytes, on_progress: ProgressCallback = ignore_progress) -> None:
        """Store the canonical form, if its hash is `model_hash`."""
        with attribute_errors(self.path):
            files.layout.map_header(self._header_json)
        content = files.open_partial(_PARTIAL_NAME)
        try:
            actual_hash = self.compute_digest(on_progress, content.write_chunk).model_hash
            if actual_hash != model_hash:
                raise SwarmLedgerError(
                    f"{self.path} is not the study's initial model: its hash is {actual_hash.hex()}, "
                    f"and the genesis has {model_hash.hex()}"
                )
            files.install_partial(_PARTIAL_NAME, content, model_hash)
        finally:
            files.remove_partial(_PARTIAL_NAME)

    def _iterate_canonical_blocks(self) -> Iterator[bytes]:
        runs = self.layout.map_header(self._header_json)
        file_offsets = accumulate((byte_count for _, byte_count in runs), initial=self._data_start)
        with self.path.open("rb") as file:
            for (_, byte_count), file_offset in sorted(zip(runs, file_offsets, strict=False)):
                file.seek(file_offset)
                while byte_count:
                    block = file.read(min(byte_count, _READ_BYTES))
                    if not block:
                        raise SchemaError("the file was truncated while it was read")
                    byte_count -= len(block)
                    yield block
