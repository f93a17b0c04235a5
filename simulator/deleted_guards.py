"""Planted bugs that each delete one guard of the data path, by patching the product in the current process.

A random schedule corrupts no message and interleaves no thread, so tests/simulator/test_guards.py catches these.
"""

from collections.abc import Callable
from typing import Any

from swarmledger.archive.model_store import ModelStore
from swarmledger.peer.driver import Driver
from swarmledger.round import inputs
from swarmledger.round.aggregation import PlainAggregation
from swarmledger.transfer import decoding
from swarmledger.transfer.chunks import ChunkSet


class _AnyDigest(bytes):
    """Equals every digest."""

    def __ne__(self, other: object) -> bool:
        return False


def _replace_attribute(owner: object, name: str, value: object) -> None:
    assert hasattr(owner, name), f"{owner} has no attribute {name}"
    setattr(owner, name, value)


def delete_input_digest_check() -> None:
    _replace_attribute(inputs, "hash_chunk", lambda data: _AnyDigest())


def delete_download_digest_check() -> None:
    _replace_attribute(decoding, "hash_chunk", lambda data: _AnyDigest())


def delete_update_origin_check() -> None:
    _replace_attribute(inputs.Inputs, "_check_origin", lambda *arguments: None)


def delete_reused_buffer_check() -> None:
    _replace_attribute(ChunkSet, "check_usable", lambda chunks: None)


def delete_merge_before_the_seal() -> None:
    _replace_attribute(PlainAggregation, "predict_updates", lambda *arguments: ())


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
    "no_update_origin_check": delete_update_origin_check,
    "no_reused_buffer_check": delete_reused_buffer_check,
    "no_merge_before_the_seal": delete_merge_before_the_seal,
    "no_pin_before_a_vote": delete_pin_before_a_vote,
}
