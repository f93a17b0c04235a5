"""Model files: immutable, named by their SHA-256, installed with fsync and rename, and verified when read."""

import contextlib
import errno
import hashlib
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

from swarmledger.errors import TransientError
from swarmledger.ledger.genesis import Genesis
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import get_digest, hash_chunk
from swarmledger.merge.schema import Buffer, TensorSpec
from swarmledger.storage.disk import Disk, File

LOST_MODELS_NAME = "lost_models"
"""The database value that lists the retained models that no member holds."""
_MODEL_NAME = re.compile(r"([0-9a-f]{64})\.safetensors")
_READ_BYTES = 1024 * 1024
# Below this size, a system call and its GIL handover cost more than a copy.
_MAX_COALESCED_BYTES = 64 * 1024


class CorruptModelError(TransientError):
    """A model file is missing or differs from its hash. `model_hash` is None for an incomplete one."""

    condition = "corrupt"

    def __init__(self, model_hash: bytes | None, cause: object) -> None:
        name = f"model {model_hash.hex()}" if model_hash else "a temporary file"
        super().__init__(f"{name} is {self.condition}: {cause}")
        self.model_hash = model_hash


class UnreadableModelError(CorruptModelError):
    """A model file cannot be read. It is no usable copy, but its bytes may be intact."""

    condition = "unreadable"


@contextlib.contextmanager
def _detect_unreadable_file(model_hash: bytes) -> Iterator[None]:
    """A lack of descriptors or memory says nothing about the file, and is raised as it is."""
    try:
        yield
    except FileNotFoundError as error:
        raise CorruptModelError(model_hash, error.strerror) from error
    except OSError as error:
        if error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
            raise
        raise UnreadableModelError(model_hash, error.strerror) from error


def create_layout(genesis: Genesis) -> ModelLayout:
    return ModelLayout(TensorSpec(*tensor) for tensor in genesis.tensors)


class ChunkFile:
    """A file in the canonical layout, addressed by chunk."""

    def __init__(self, file: File, layout: ModelLayout) -> None:
        self.file = file
        self.layout = layout

    def read_chunks(self, first_index: int, count: int = 1) -> bytes:
        offset, _ = self.layout.get_chunk_range(first_index)
        byte_count = min(count * self.layout.chunk_size, self.layout.data_size - offset)
        return self.file.read(len(self.layout.header) + offset, byte_count)

    def write_chunk(self, index: int, data: Buffer) -> None:
        self.file.write(len(self.layout.header) + self.layout.get_chunk_range(index)[0], data)

    def write_chunks(self, chunks: Mapping[int, Buffer]) -> None:
        for run in self.group_indices(chunks):
            self.write_chunk(run[0], b"".join(chunks[index] for index in run) if len(run) > 1 else chunks[run[0]])

    def group_indices(self, indices: Iterable[int]) -> list[range]:
        """Return the runs of consecutive small chunks that one system call should cover."""
        runs, max_count = list[range](), _MAX_COALESCED_BYTES // self.layout.chunk_size
        for index in sorted(set(indices)):
            if runs and runs[-1].stop == index and len(runs[-1]) < max_count:
                runs[-1] = range(runs[-1].start, index + 1)
            else:
                runs.append(range(index, index + 1))
        return runs

    def iterate_blocks(self, first_index: int = 0, end_index: int | None = None) -> Iterator[bytes]:
        """Yield the chunks of the range, several at a time."""
        end_index = self.layout.chunk_count if end_index is None else end_index
        step = max(1, _READ_BYTES // self.layout.chunk_size)
        for index in range(first_index, end_index, step):
            yield self.read_chunks(index, min(step, end_index - index))

    def rewrite_valid_chunks(self, manifest: bytes) -> dict[int, bytes]:
        """Return the digests of the chunks that match `manifest`, and make the next fsync cover those chunks.

        After a failed fsync, Linux serves the lost pages from its cache but considers them clean.
        """
        digests = {}
        for index in range(self.layout.chunk_count):
            try:
                chunk = self.read_chunks(index)
            except OSError:
                continue
            if (digest := hash_chunk(chunk)) == get_digest(manifest, index):
                self.write_chunk(index, chunk)
                digests[index] = digest
        return digests

    def hash_chunks(self, block: bytes) -> list[bytes]:
        view, size = memoryview(block), self.layout.chunk_size
        return [hash_chunk(view[offset : offset + size]) for offset in range(0, len(view), size)]


class StoredModel(NamedTuple):
    """A model file whose manifest was computed from bytes that match `model_hash`."""

    model_hash: bytes
    manifest: bytes
    content: ChunkFile

    def read_chunks(self, first_index: int, count: int = 1) -> bytes:
        """Return verified bytes, or raise CorruptModelError."""
        count = min(count, self.content.layout.chunk_count - first_index)
        with _detect_unreadable_file(self.model_hash):
            block = self.content.read_chunks(first_index, count)
        expected = [get_digest(self.manifest, index) for index in range(first_index, first_index + count)]
        if self.content.hash_chunks(block) != expected:
            raise CorruptModelError(self.model_hash, f"wrong bytes near chunk {first_index}")
        return block

    def read_chunk_set(self, indices: Iterable[int]) -> dict[int, bytes]:
        """Return verified chunks by their index, or raise CorruptModelError."""
        chunks, size = dict[int, bytes](), self.content.layout.chunk_size
        for run in self.content.group_indices(indices):
            block = self.read_chunks(run[0], len(run))
            chunks |= {index: block[number * size : (number + 1) * size] for number, index in enumerate(run)}
        return chunks


class ModelFiles:
    def __init__(self, disk: Disk, layout: ModelLayout) -> None:
        self._disk = disk
        self.layout = layout

    def list_models(self) -> list[bytes]:
        """Return the hashes in the names of the model files, without verifying the files."""
        matches = map(_MODEL_NAME.fullmatch, self._disk.list_files("models"))
        return [bytes.fromhex(match[1]) for match in matches if match]

    def open_model(self, model_hash: bytes, on_block: Callable[[bytes], object] = len) -> StoredModel:
        """Read and verify a whole model, passing all its bytes to `on_block`, or raise CorruptModelError."""
        return self._verify_file(get_model_name(model_hash), model_hash, on_block)

    def restore_model(self, model_hash: bytes) -> None:
        """Make a model file durable that the peer did not install, or raise CorruptModelError."""
        self.open_model(model_hash).content.file.sync()
        self.sync_models()

    def restore_partial(self, model_hash: bytes) -> None:
        """Install the partial file of a model if it is complete, or raise CorruptModelError."""
        name = model_hash.hex()
        manifest = self._verify_file(f"partial/{name}", model_hash, len).manifest
        content = ChunkFile(self._disk.open_file(f"partial/{name}", create=True), self.layout)
        content.file.write(0, self.layout.header)
        content.rewrite_valid_chunks(manifest)
        self.install_partial(name, content, model_hash)

    def open_partial(self, name: str) -> ChunkFile:
        """Open or create an incomplete model, with its full size reserved."""
        try:
            file = self._disk.open_file(f"partial/{name}", create=True)
            file.resize(self.layout.file_size)
            file.write(0, self.layout.header)
        except OSError:
            self.remove_partial(name)
            raise
        return ChunkFile(file, self.layout)

    def install_partial(self, name: str, content: ChunkFile, model_hash: bytes) -> None:
        """Make a complete file durable under `model_hash`."""
        content.file.sync()
        self._disk.rename_file(f"partial/{name}", get_model_name(model_hash))
        self._disk.sync_directory("models")

    def sync_models(self) -> None:
        """Make durable the renames of a process that was killed before it synced the directory."""
        self._disk.sync_directory("models")

    def demote_model(self, model_hash: bytes) -> None:
        """Turn a corrupt model into an incomplete one, so that a repair fetches only the damaged chunks."""
        self._disk.rename_file(get_model_name(model_hash), f"partial/{model_hash.hex()}")

    def get_free_bytes(self) -> int:
        return self._disk.get_free_bytes()

    def list_partials(self) -> list[str]:
        return self._disk.list_files("partial")

    def remove_partial(self, name: str) -> None:
        self._disk.remove_file(f"partial/{name}")

    def remove_model(self, model_hash: bytes) -> None:
        self._disk.remove_file(get_model_name(model_hash))

    def _verify_file(self, name: str, model_hash: bytes, on_block: Callable[[bytes], object]) -> StoredModel:
        header = self.layout.header
        with _detect_unreadable_file(model_hash):
            content = ChunkFile(self._disk.open_file(name), self.layout)
            if content.file.get_size() != self.layout.file_size or content.file.read(0, len(header)) != header:
                raise CorruptModelError(model_hash, "the file has another size or header")

        def read_blocks() -> Iterator[bytes]:
            with _detect_unreadable_file(model_hash):
                yield from content.iterate_blocks()

        digests, file_hash = [], hashlib.sha256(header)
        on_block(header)
        for block in read_blocks():
            file_hash.update(block)
            digests += content.hash_chunks(block)
            on_block(block)
        if file_hash.digest() != model_hash:
            raise CorruptModelError(model_hash, "the file has another SHA-256")
        return StoredModel(model_hash, b"".join(digests), content)


def parse_partial_name(name: str) -> bytes | None:
    """Return the model hash that names a partial file, or None for the file of a merge."""
    return bytes.fromhex(name) if _MODEL_NAME.fullmatch(f"{name}.safetensors") else None


def get_model_name(model_hash: bytes) -> str:
    return f"models/{model_hash.hex()}.safetensors"
