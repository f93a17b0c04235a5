"""Planted bugs that each delete one guard of the data path, by patching the product in the current process.

A random schedule corrupts no message and interleaves no thread, so tests/simulator/test_guards.py catches these.
"""

import functools
from collections.abc import Callable
from typing import Any

from swarmledger.archive.model_store import ModelStore
from swarmledger.merge import checksums
from swarmledger.peer.driver import Driver
from swarmledger.planning.prediction import ListPredictor
from swarmledger.round import inputs
from swarmledger.storage.extents import ExtentAllocator
from swarmledger.storage.scratch import ChunkHandle, Scratch
from swarmledger.transfer.assembly import ModelAssembly


class _AnyDigest(bytes):
    """Equals every digest."""

    def __ne__(self, other: object) -> bool:
        return False


def _replace_attribute(owner: object, name: str, value: object) -> None:
    assert hasattr(owner, name), f"{owner} has no attribute {name}"
    setattr(owner, name, value)


def delete_input_digest_check() -> None:
    _replace_attribute(inputs, "hash_chunks", lambda chunks: [_AnyDigest()] * len(chunks))


def delete_read_back_check() -> None:
    def read_chunks(assembly: Any, indices: range) -> Any:
        return assembly.content.read_chunks(indices.start, len(indices))

    _replace_attribute(ModelAssembly, "_read_chunks", read_chunks)


def delete_download_digest_check() -> None:
    """The read-back compares the same digests, so it has to go too."""
    delete_read_back_check()
    _replace_attribute(checksums.ChunkVerifier, "find_wrong_received_chunk", lambda *arguments: None)


def delete_update_origin_check() -> None:
    _replace_attribute(inputs.Inputs, "_check_origin", lambda *arguments: None)


def delete_buffer_reference_count() -> None:
    """Free a chunk's space with its handle, although a reader may still have a view of it."""
    free_chunks = Scratch.free_chunks
    finalizers: dict[int, Callable[[], None]] = {}

    def record_owner(allocator: ExtentAllocator, owner: object, offset: int, byte_count: int) -> None:
        finalizers[id(owner)] = functools.partial(allocator.free_extent, offset, byte_count)

    def free_at_once(scratch: Scratch, handles: list[ChunkHandle]) -> None:
        for chunk in map(scratch.get_chunk, handles):
            # Small chunks share an extent.
            finalizers.pop(id(chunk.obj if isinstance(chunk, memoryview) else chunk), lambda: None)()
        free_chunks(scratch, handles)

    _replace_attribute(ExtentAllocator, "free_with_owner", record_owner)
    _replace_attribute(Scratch, "free_chunks", free_at_once)


def delete_merge_before_the_seal() -> None:
    _replace_attribute(ListPredictor, "update_prediction", lambda *arguments: None)


def delete_pin_before_a_vote() -> None:
    start_actions = Driver.start_actions

    def start_without_pin(driver: Any) -> None:
        driver._store.pin_model = lambda *arguments: None
        start_actions(driver)
        driver._store.pin_model = ModelStore.pin_model.__get__(driver._store)

    _replace_attribute(Driver, "start_actions", start_without_pin)


DELETED_GUARDS: dict[str, Callable[[], None]] = {
    "no_input_digest_check": delete_input_digest_check,
    "no_download_digest_check": delete_download_digest_check,
    "no_read_back_check": delete_read_back_check,
    "no_update_origin_check": delete_update_origin_check,
    "no_buffer_reference_count": delete_buffer_reference_count,
    "no_merge_before_the_seal": delete_merge_before_the_seal,
    "no_pin_before_a_vote": delete_pin_before_a_vote,
}
