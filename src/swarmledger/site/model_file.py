"""A user's checkpoint, read in canonical order with bounded memory, whatever its shards, tensor order and metadata."""

import hashlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import attribute_errors
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.tensor_catalog import EMPTY_CATALOG, TensorCatalog
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunk, hash_manifest
from swarmledger.merge.reorder import ChunkSplitter
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, Buffer, SchemaError
from swarmledger.merge.validation import check_chunk
from swarmledger.site.checkpoints import locate_tensors, read_catalog
from swarmledger.site.tensor_names import match_study_tensors
from swarmledger.storage.models import ModelFiles

ProgressCallback = Callable[[int], object]
"""Receives the number of bytes or items completed since the previous call."""

_PARTIAL_NAME = "import"


def ignore_progress(_count: int) -> None:
    pass


class ModelDigest(NamedTuple):
    model_hash: bytes
    manifest_hash: bytes
    tensor_catalog: TensorCatalog = EMPTY_CATALOG


class ModelFile:
    """A checkpoint whose headers are valid. `path` is a safetensors file, an index of shards or their directory.

    With `genesis`, it is read as a model of that study: under the study's names, and without its local tensors.
    """

    def __init__(self, path: Path, genesis: Genesis | None = None, *, requires_names: bool = False) -> None:
        self.path = path
        self._locations = {location.spec.name: location for location in locate_tensors(path)}
        self.file_paths = {path, *(location.path for location in self._locations.values())}
        self.catalog = read_catalog(path)
        self.unverified_names: list[str] = []
        """The file's local tensors whose values the study does not fix."""
        with attribute_errors(path):
            if genesis is not None:
                self._locations, self.unverified_names = match_study_tensors(
                    self._locations, genesis, requires_names=requires_names
                )
            self.layout = ModelLayout(location.spec for location in self._locations.values())

    def compute_digest(
        self,
        on_progress: ProgressCallback = ignore_progress,
        on_chunk: Callable[[int, Buffer], None] | None = None,
    ) -> ModelDigest:
        """Return the hashes of the canonical form. Non-finite values raise an error that names the tensor."""
        file_hash, digests = hashlib.sha256(self.layout.header), []
        splitter = ChunkSplitter(self.layout, [(0, self.layout.data_size)])
        with attribute_errors(self.path):
            for block in self.iterate_canonical_blocks():
                file_hash.update(block)
                for index, chunk in splitter.feed(block):
                    self._check_chunk(index, chunk)
                    digests.append(hash_chunk(chunk))
                    if on_chunk is not None:
                        on_chunk(index, chunk)
                on_progress(len(block))
        return ModelDigest(file_hash.digest(), hash_manifest(b"".join(digests)), self.catalog)

    def install(self, files: ModelFiles, model_hash: bytes, on_progress: ProgressCallback = ignore_progress) -> None:
        """Store the canonical form, if its hash is `model_hash`."""
        with attribute_errors(self.path):
            files.layout.map_header(self.layout.header[HEADER_PREFIX_BYTES:])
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

    def _check_chunk(self, index: int, chunk: Buffer) -> None:
        try:
            check_chunk(self.layout, index, chunk)
        except SchemaError as error:
            raise SchemaError(
                f"{error}; if it is a constant mask or an observer, write the file with swarmledger.torch.save_model, "
                "which keeps such buffers local, or register the buffer with persistent=False"
            ) from None

    def iterate_canonical_blocks(self) -> Iterator[bytes]:
        for spec in self.layout.tensors:
            yield from self._locations[spec.name].iterate_blocks()
