"""Model files: immutable, named by their SHA-256, installed with fsync and rename, and verified when read.

Until its full file is synced, a merged model may be stored as a difference file against the full file of its base.
"""

import contextlib
import errno
import hashlib
import itertools
import random
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from swarmledger.errors import TransientError
from swarmledger.ledger.genesis import Genesis
from swarmledger.merge.checksums import ChunkVerifier
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import get_digest, hash_chunks
from swarmledger.merge.schema import Buffer, TensorSpec
from swarmledger.storage.differences import DifferenceView, DifferenceWriter, read_base_hash
from swarmledger.storage.disk import DirtyPages, Disk, File
from swarmledger.storage.ranges import ReadRanges, choose_batch_bytes, read_ranges, write_ranges

LOST_MODELS_NAME = "lost_models"
"""The database value that lists the retained models that no member holds."""
_MODEL_NAME = re.compile(r"([0-9a-f]{64})\.safetensors")
_DIFFERENCE_NAME = re.compile(r"([0-9a-f]{64})\.difference")
_READ_BYTES = 1024 * 1024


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
        self.verifier = ChunkVerifier()

    @property
    def is_view(self) -> bool:
        """Whether each read decodes a difference file. Such a file cannot be written."""
        return isinstance(self.file, DifferenceView)

    def read_chunks(self, first_index: int, count: int = 1) -> bytes:
        offset, _ = self.layout.get_chunk_range(first_index)
        byte_count = min(count * self.layout.chunk_size, self.layout.data_size - offset)
        return self.file.read(self.layout.header_size + offset, byte_count)

    def write_chunk(self, index: int, data: Buffer) -> None:
        self.file.write(self._get_file_range(index)[0], data)

    def read_chunk_list(
        self, indices: Iterable[int], *, with_digests: bool = False, with_checksums: bool = False
    ) -> ReadRanges:
        indices = [*indices]
        ranges = [*map(self._get_file_range, indices)]
        if isinstance(self.file, DifferenceView) and (block := self.file.decode_natively(indices)) is not None:
            bounds = itertools.accumulate((byte_count for _, byte_count in ranges), initial=0)
            buffers = [block[start:stop] for start, stop in itertools.pairwise(bounds)]
            return ReadRanges(buffers, hash_chunks(buffers) if with_digests else [], [block], [])
        return read_ranges(self.file, ranges, with_digests=with_digests, with_checksums=with_checksums)

    def write_chunks(self, chunks: Mapping[int, Buffer]) -> None:
        write_ranges(self.file, [(self._get_file_range(index)[0], data) for index, data in chunks.items()])

    def iterate_blocks(self, first_index: int = 0, end_index: int | None = None) -> Iterator[bytes]:
        """Yield the chunks of the range, several at a time."""
        end_index = self.layout.chunk_count if end_index is None else end_index
        step = max(1, _READ_BYTES // self.layout.chunk_size)
        for index in range(first_index, end_index, step):
            yield self.read_chunks(index, min(step, end_index - index))

    def list_batches(self) -> list[range]:
        """Divide the chunk indices among jobs."""
        indices, length = range(self.layout.chunk_count), choose_batch_bytes(self.layout) // self.layout.chunk_size
        return [indices[start : start + length] for start in indices[::length]]

    def rewrite_valid_chunks(self, manifest: bytes, indices: range) -> dict[int, bytes]:
        """Return the digests of those chunks that match `manifest`, and make the next fsync cover those chunks.

        After a failed fsync, Linux serves the lost pages from its cache but considers them clean.
        """
        try:
            chunks, digests, *_ = self.read_chunk_list(indices, with_digests=True)
        except OSError:
            parts = [range(index, index + 1) for index in indices] if len(indices) > 1 else []
            return {
                index: digest for part in parts for index, digest in self.rewrite_valid_chunks(manifest, part).items()
            }
        valid = {
            index: digest
            for index, digest in zip(indices, digests, strict=True)
            if digest == get_digest(manifest, index)
        }
        self.write_chunks({index: chunks[index - indices.start] for index in valid})
        return valid

    def hash_chunks(self, block: bytes) -> list[bytes]:
        view, size = memoryview(block), self.layout.chunk_size
        return hash_chunks([view[offset : offset + size] for offset in range(0, len(view), size)])

    def _get_file_range(self, index: int) -> tuple[int, int]:
        offset, byte_count = self.layout.get_chunk_range(index)
        return self.layout.header_size + offset, byte_count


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

    def read_unverified_chunks(self, indices: Sequence[int]) -> Sequence[Buffer]:
        """Return chunks of the right sizes for a caller that verifies its result, or raise CorruptModelError."""
        with _detect_unreadable_file(self.model_hash):
            chunks = self.content.read_chunk_list(indices).buffers
        layout = self.content.layout
        for index, chunk in zip(indices, chunks, strict=True):
            if len(chunk) != layout.chunk_size and len(chunk) != layout.get_chunk_range(index)[1]:
                raise CorruptModelError(self.model_hash, f"the file ends before the end of chunk {index}")
        return chunks

    def has_chunks(self, chunks: Mapping[int, Buffer], checksums: Sequence[bytes] = ()) -> bool:
        """Return whether `chunks` are those of this model. `checksums` are theirs, if the caller has computed them."""
        digests = [get_digest(self.manifest, index) for index in chunks]
        return self.content.verifier.find_wrong_chunk([*chunks.values()], digests, checksums) is None

    def read_chunk_set(self, indices: Iterable[int]) -> dict[int, Buffer]:
        """Return verified chunks by their index, or raise CorruptModelError."""
        sorted_indices = sorted(set(indices))
        with _detect_unreadable_file(self.model_hash):
            chunks, digests, *_ = self.content.read_chunk_list(sorted_indices, with_digests=True)
        for index, digest in zip(sorted_indices, digests, strict=True):
            if digest != get_digest(self.manifest, index):
                raise CorruptModelError(self.model_hash, f"wrong bytes near chunk {index}")
        return dict(zip(sorted_indices, chunks, strict=True))


class ModelFiles:
    def __init__(self, disk: Disk, layout: ModelLayout) -> None:
        self._disk = disk
        self.layout = layout

    def list_models(self) -> list[bytes]:
        """Return the models that have a full file, or a difference file and its base, without verifying the files."""
        names = self._disk.list_files("models")
        model_hashes = _parse_hashes(_MODEL_NAME, names)
        base_hashes = {None, *model_hashes}
        for model_hash in _parse_hashes(_DIFFERENCE_NAME, names):
            if model_hash not in base_hashes and self._read_base_hash(model_hash) in base_hashes:
                model_hashes.append(model_hash)
        return model_hashes

    def recover_differences(self) -> dict[bytes, bytes]:
        """Remove each difference file that has a full file. Return the others' base hashes, or b"" if unreadable."""
        names = self._disk.list_files("models")
        full_hashes = set(_parse_hashes(_MODEL_NAME, names))
        base_hashes = {}
        for model_hash in _parse_hashes(_DIFFERENCE_NAME, names):
            if model_hash in full_hashes:
                self.remove_difference(model_hash)
            else:
                base_hashes[model_hash] = self._read_base_hash(model_hash) or b""
        return base_hashes

    def open_model(self, model_hash: bytes, on_block: Callable[[bytes], object] = len) -> StoredModel:
        """Read and verify a whole model, passing all its bytes to `on_block`, or raise CorruptModelError."""
        with _detect_unreadable_file(model_hash):
            file = self._open_model_file(model_hash)
        return self._verify_file(file, model_hash, on_block)

    def restore_model(self, model_hash: bytes) -> None:
        """Make a model file durable that the peer did not install, or raise CorruptModelError."""
        self.open_model(model_hash).content.file.sync()
        self.sync_models()

    def verify_partial(self, model_hash: bytes) -> bytes:
        """Return the manifest of a model whose partial file is complete, or raise CorruptModelError."""
        with _detect_unreadable_file(model_hash):
            file = self._disk.open_file(f"partial/{model_hash.hex()}")
        return self._verify_file(file, model_hash, len).manifest

    def restore_partial(self, model_hash: bytes) -> None:
        """Install the partial file of a model if it is complete, or raise CorruptModelError."""
        name = model_hash.hex()
        manifest = self.verify_partial(model_hash)
        content = ChunkFile(self._disk.open_file(f"partial/{name}", create=True), self.layout)
        content.file.write(0, self.layout.header)
        for indices in content.list_batches():
            content.rewrite_valid_chunks(manifest, indices)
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

    def open_difference(
        self, model_name: str, capacity_bytes: int, base_hash: bytes, token: str = ""
    ) -> DifferenceWriter:
        """Open or create the partial difference file that belongs to the partial file `model_name`.

        With a unique `token`, it replaces the others. No name returns, so a late job cannot swap a writer's file.
        """
        partial_names = self.list_partials()
        # A round can do without the difference, so it must not take the model's space.
        if model_name not in partial_names:
            self.open_partial(model_name)
        for other_name in partial_names if token else ():
            if other_name != model_name == get_owning_partial(other_name):
                self.remove_partial(other_name)
        name = f"{model_name}.{token or capacity_bytes}"
        file = self._disk.open_file(f"partial/{name}", create=True)
        file.resize(capacity_bytes)
        return DifferenceWriter(name, file, capacity_bytes, self.layout, base_hash)

    def install_difference(self, writer: DifferenceWriter, model_hash: bytes) -> None:
        """Make a complete difference file durable under `model_hash`."""
        writer.sync_file()
        self._disk.rename_file(f"partial/{writer.name}", get_difference_name(model_hash))
        self._disk.sync_directory("models")

    def rename_partial(self, name: str, new_name: str) -> None:
        self._disk.rename_file(f"partial/{name}", f"partial/{new_name}")

    def remove_difference(self, model_hash: bytes) -> None:
        self._disk.remove_file(get_difference_name(model_hash))

    def sync_models(self) -> None:
        """Make durable the renames of a process that was killed before it synced the directory."""
        self._disk.sync_directory("models")

    def demote_model(self, model_hash: bytes) -> None:
        """Turn a corrupt model into an incomplete one, so that a repair fetches only the damaged chunks."""
        self._disk.rename_file(get_model_name(model_hash), f"partial/{model_hash.hex()}")

    def get_free_bytes(self) -> int:
        return self._disk.get_free_bytes()

    def measure_partial_bytes(self) -> int:
        """Return the space that is allocated for incomplete models and differences."""
        byte_count = 0
        for name in self._disk.list_files("partial"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += self._disk.open_file(f"partial/{name}").get_size()
        return byte_count

    def get_dirty_pages(self) -> DirtyPages:
        return self._disk.get_dirty_pages()

    def create_probe_file(self, byte_count: int) -> File:
        """Return an unnamed file with `byte_count` unsynced bytes, which no file system can compress."""
        file = self._disk.open_file("scratch/rate-probe", create=True)
        self._disk.remove_file("scratch/rate-probe")
        block = random.Random(0).randbytes(min(byte_count, _READ_BYTES))
        for offset in range(0, byte_count, len(block)):
            file.write(offset, block)
        return file

    def list_partials(self) -> list[str]:
        return self._disk.list_files("partial")

    def remove_partial(self, name: str) -> None:
        self._disk.remove_file(f"partial/{name}")

    def remove_model(self, model_hash: bytes) -> None:
        self._disk.remove_file(get_model_name(model_hash))

    def _read_base_hash(self, model_hash: bytes) -> bytes | None:
        """Return None for an unreadable difference file. `open_model` then reports the cause."""
        with contextlib.suppress(CorruptModelError), _detect_unreadable_file(model_hash):
            return read_base_hash(self._disk.open_file(get_difference_name(model_hash)))
        return None

    def _open_model_file(self, model_hash: bytes) -> File:
        """A running peer may install the full file, and then remove the difference and its base, between two calls."""
        with contextlib.suppress(FileNotFoundError):
            return self._disk.open_file(get_model_name(model_hash))
        with contextlib.suppress(FileNotFoundError):
            difference_file = self._disk.open_file(get_difference_name(model_hash))
            if (base_hash := read_base_hash(difference_file)) is None:
                raise CorruptModelError(model_hash, "its difference file has another header")
            return DifferenceView(difference_file, self._disk.open_file(get_model_name(base_hash)), self.layout)
        return self._disk.open_file(get_model_name(model_hash))

    def _verify_file(self, file: File, model_hash: bytes, on_block: Callable[[bytes], object]) -> StoredModel:
        header = self.layout.header
        content = ChunkFile(file, self.layout)
        with _detect_unreadable_file(model_hash):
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


def get_owning_partial(name: str) -> str:
    """Return the name of the partial model file to which a partial difference file belongs, or else `name`."""
    return name.partition(".")[0]


def _parse_hashes(pattern: re.Pattern[str], names: list[str]) -> list[bytes]:
    return [bytes.fromhex(match[1]) for match in map(pattern.fullmatch, names) if match]


def get_difference_name(model_hash: bytes) -> str:
    return f"models/{model_hash.hex()}.difference"


def get_model_name(model_hash: bytes) -> str:
    return f"models/{model_hash.hex()}.safetensors"
