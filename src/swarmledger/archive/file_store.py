"""The shared files on this peer's disk. A file is *held* once this process has verified it and made it durable.

The manifest of a held file has the digest of each chunk. Every read is checked against it.
"""

import asyncio
import contextlib
import functools
import hashlib
import logging
from collections.abc import AsyncIterator, Callable, Collection, Sequence

from swarmledger.errors import RequestError, TransientError
from swarmledger.ledger.shared_files import FileId
from swarmledger.merge.manifest import get_digest, hash_chunks
from swarmledger.protocol.requests import MAX_REQUEST_BYTES
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.disk import Disk, File
from swarmledger.storage.shared_files import DIRECTORY, get_file_name, get_partial_name, install_file
from swarmledger.transfer.chunks import EncodedChunk

logger = logging.getLogger(__name__)

CHUNK_BYTES = 64 * 1024
BATCH_SIZE = MAX_REQUEST_BYTES // CHUNK_BYTES
"""The most chunks of one read or request."""


class MissingFileError(TransientError):
    """This peer does not hold the file, or has just found its copy corrupt."""


class FileStore:
    def __init__(self, disk: Disk, context: TaskContext) -> None:
        self.disk = disk
        self.manifests: dict[FileId, bytes] = {}
        """Those of the held files."""
        self._context = context
        self._run_blocking = context.runtime.run_blocking
        self._lock = asyncio.Lock()
        """Orders installations and removals, and leaves all worker threads but one to the ledger."""
        self._upload_names: set[str] = set()
        self._unused_names: set[str] = set()

    def count_chunks(self, file_id: FileId) -> int:
        return -(-file_id.byte_count // CHUNK_BYTES)

    def get_manifest(self, file_id: FileId) -> bytes:
        if file_id not in self.manifests:
            raise MissingFileError(f"this peer does not hold the file {file_id.content_hash.hex()}")
        return self.manifests[file_id]

    async def scan_file(self, file: File) -> tuple[FileId, bytes]:
        """Read all of `file`, and return its ID and its manifest."""
        content_hash, digests = hashlib.sha256(), list[bytes]()
        byte_count, batch_bytes = await self._run_blocking(file.get_size), BATCH_SIZE * CHUNK_BYTES

        def hash_batch(offset: int) -> None:
            content_hash.update(data := memoryview(file.read(offset, batch_bytes)))
            digests.extend(hash_chunks([data[i : i + CHUNK_BYTES] for i in range(0, len(data), CHUNK_BYTES)]))

        for offset in range(0, byte_count, batch_bytes):
            async with self._lock:
                await self._run_blocking(functools.partial(hash_batch, offset))
        return FileId(content_hash.digest(), byte_count), b"".join(digests)

    async def load_file(self, file_id: FileId) -> None:
        """Hold the file if an intact copy is on the disk. An operator may have put it there."""
        name = get_file_name(file_id)
        try:
            # A file that is opened during its removal would count as held.
            async with self._lock:
                file = await self._run_blocking(lambda: self.disk.open_file(name))
            if await self._run_blocking(file.get_size) != file_id.byte_count:
                return
            actual_id, manifest = await self.scan_file(file)
        except OSError:
            # A download replaces an unreadable file like a missing one.
            return
        if actual_id == file_id:
            await self._run_blocking(file.sync)
            await self._run_blocking(lambda: self.disk.sync_directory(DIRECTORY))
            self._add_file(file_id, manifest)
            return
        logger.warning("the file %s is corrupt; this peer fetches the damaged chunks again", name)
        async with self._lock:
            if file_id not in self.manifests:
                await self._run_blocking(lambda: self.disk.rename_file(name, get_partial_name(file_id)))

    async def install_partial(self, partial_name: str, file_id: FileId) -> bool:
        """Hold the file `partial_name` if it has the content of `file_id`. Otherwise remove it, and return False."""
        actual_id, manifest = await self.scan_file(await self._run_blocking(lambda: self.disk.open_file(partial_name)))
        async with self._lock:
            if actual_id != file_id:
                await self._run_blocking(lambda: self.disk.remove_file(partial_name))
                return False
            await self._run_blocking(lambda: install_file(self.disk, partial_name, file_id))
            self._add_file(file_id, manifest)
        return True

    async def store_upload(self, file_id: FileId, blocks: AsyncIterator[bytes]) -> None:
        """Hold a file from this site's operator. It is pruned unless the ledger names it soon."""
        name, offset = get_partial_name(file_id, self._context.runtime.create_token(8)), 0
        self._upload_names.add(name)
        try:
            file = await self._run_blocking(lambda: self.disk.open_file(name, create=True))
            async for block in blocks:
                await self._run_blocking(functools.partial(file.write, offset, block))
                offset += len(block)
            if not await self.install_partial(name, file_id):
                raise RequestError("bad_request", f"the body does not have the SHA-256 {file_id.content_hash.hex()}")
        finally:
            self._upload_names.remove(name)
            await self._run_blocking(lambda: self.disk.remove_file(name))

    async def read_chunks(self, file_id: FileId, indices: Sequence[int]) -> list[EncodedChunk]:
        """A file that cannot be read, or has changed, is no longer held."""
        manifest = self.get_manifest(file_id)

        def read_batch() -> list[EncodedChunk]:
            file = self.disk.open_file(get_file_name(file_id))
            if (byte_count := file.get_size()) != file_id.byte_count:
                raise OSError(f"it has {byte_count} bytes, expected {file_id.byte_count}")
            buffers = [file.read(index * CHUNK_BYTES, CHUNK_BYTES) for index in indices]
            return list(map(EncodedChunk, buffers, hash_chunks(buffers)))

        try:
            chunks = await self._run_blocking(read_batch)
            if [chunk.digest for chunk in chunks] == [get_digest(manifest, index) for index in indices]:
                return chunks
            cause = "its content has changed"
        except OSError as error:
            cause = str(error)
        message = f"this peer has lost the file {file_id.content_hash.hex()}, and fetches it again: {cause}"
        if self.manifests.pop(file_id, None) is not None:
            logger.warning("%s", message)
            self._context.on_change()
        raise MissingFileError(message)

    async def iterate_content(self, file_id: FileId) -> AsyncIterator[bytes]:
        indices = range(self.count_chunks(file_id))
        for start in indices[::BATCH_SIZE]:
            chunks = await self.read_chunks(file_id, indices[start : start + BATCH_SIZE])
            yield b"".join(chunk.data for chunk in chunks)

    async def verify_file(self, file_id: FileId) -> None:
        """Read the whole file. It is still held afterwards only if it is intact."""
        with contextlib.suppress(MissingFileError):
            async for _ in self.iterate_content(file_id):
                pass

    async def prune_files(self, required_ids: Collection[FileId]) -> None:
        """Remove what was not required at the previous call either, and has not been stored again since then."""
        async with self._lock:
            names = {
                f"{DIRECTORY}/{name}" for name in await self._run_blocking(lambda: self.disk.list_files(DIRECTORY))
            }
            names -= {get_file_name(item) for item in required_ids} | self._upload_names
            names -= {get_partial_name(item) for item in required_ids if item not in self.manifests}
            expired_names, self._unused_names = names & self._unused_names, names
            self.manifests = {
                item: manifest for item, manifest in self.manifests.items() if get_file_name(item) not in expired_names
            }
            for name in sorted(expired_names):
                await self._run_blocking(functools.partial(self.disk.remove_file, name))

    async def remove_files(self, select_ids: Callable[[], set[FileId]]) -> set[FileId]:
        """Remove and return the files that `select_ids` names under the lock. Also remove their partial downloads."""

        def remove_stored_files() -> None:
            for item in sorted(file_ids):
                self.disk.remove_file(get_file_name(item))
                self.disk.remove_file(get_partial_name(item))

        async with self._lock:
            file_ids = select_ids()
            self.manifests = {item: manifest for item, manifest in self.manifests.items() if item not in file_ids}
            await self._run_blocking(remove_stored_files)
        return file_ids

    def _add_file(self, file_id: FileId, manifest: bytes) -> None:
        self.manifests[file_id] = manifest
        self._unused_names.discard(get_file_name(file_id))
        self._context.on_change()
