"""Which models of a simulated disk survive any power loss, and the invariant for those that are differences."""

import collections
import hashlib
import random
from collections.abc import Container

import safetensors

from harness.stalling_faults import WRONG_HASH_PREFIX
from simulator.disk import Inode, SimulatedDisk, SimulatedFile
from simulator.loop import Violation
from simulator.site import Site
from swarmledger.ledger.history import History
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.peer.peer import Peer
from swarmledger.storage.differences import DifferenceView, read_base_hash
from swarmledger.storage.models import get_difference_name, get_model_name


class DifferenceChecker:
    """From the creation of a difference file to the end of it, a model that the peer counts as held is durable."""

    def __init__(self, counters: collections.Counter[str]) -> None:
        self._counters = counters
        self._damage_counts: dict[Site, dict[bytes, int]] = collections.defaultdict(dict)
        """For each watched model, the site's `damage_count` when its difference file appeared."""
        self._checked_states: dict[Site, tuple[int, int]] = {}

    def check_site(self, site: Site, peer: Peer, *, is_damaged: bool) -> None:
        state = site.hardware.disk_operation_count, len(peer.store.held)
        if self._checked_states.get(site) == state:
            return
        self._checked_states[site] = state
        watched = self._damage_counts[site]
        for name in site.disk.files:
            if name.endswith(".difference") and (model_hash := bytes.fromhex(name[7:71])) not in watched:
                watched[model_hash] = -1 if is_damaged else site.damage_count
                self._counters["stored differences"] += 1
        for model_hash, damage_count in list(watched.items()):
            is_intact = damage_count == site.damage_count and not is_damaged
            is_intact &= not model_hash.startswith(WRONG_HASH_PREFIX)
            if is_intact and model_hash in peer.store.held and not holds_model(site.disk, model_hash):
                raise Violation("stored_difference", f"a power loss at {site.name} may lose {model_hash.hex()}")
            if get_difference_name(model_hash) not in site.disk.files:
                del watched[model_hash]


def check_retained_copies(
    history: History, previous: list[Site], members: list[Site], damaged: Container[Site]
) -> None:
    """A retained model that a majority of the `previous` members holds is also on a majority of the new `members`."""
    for round_number, model_hash in history.retained.model_hashes.items():
        names = {get_model_name(model_hash), get_difference_name(model_hash)}
        count = sum(site in damaged or not names.isdisjoint(site.disk.files) for site in members)
        if 2 * count <= len(members) and 2 * sum(holds_model(site.disk, model_hash) for site in previous) > len(
            previous
        ):
            message = f"entry {history.state.round} leaves model {round_number} on {count} of {len(members)} members"
            raise Violation("durability", message)


def holds_model(disk: SimulatedDisk, model_hash: bytes) -> bool:
    """Return whether the intact model would survive a power loss now: in full, or as a difference to a full base."""
    return _read_full_model(disk, model_hash) is not None or _holds_difference(disk, model_hash)


def _holds_difference(disk: SimulatedDisk, model_hash: bytes) -> bool:
    difference_file = _create_file(_read_durable_file(disk, get_difference_name(model_hash)))
    base_hash = read_base_hash(difference_file)
    if base_hash is None or (base := _read_full_model(disk, base_hash)) is None:
        return False
    tensors = safetensors.deserialize(base)  # type: ignore[no-untyped-call]
    layout = ModelLayout(TensorSpec(name, tensor["dtype"], tuple(tensor["shape"])) for name, tensor in tensors)
    content = DifferenceView(difference_file, _create_file(base), layout).read(0, layout.file_size)
    return hashlib.sha256(content).digest() == model_hash


def _read_full_model(disk: SimulatedDisk, model_hash: bytes) -> bytes | None:
    content = _read_durable_file(disk, get_model_name(model_hash))
    return content if hashlib.sha256(content).digest() == model_hash else None


def _read_durable_file(disk: SimulatedDisk, name: str) -> bytes:
    """Return b"" for a file that a power loss may remove."""
    inode = disk.synced_files.get(name)
    if inode is None or name not in disk.files:
        return b""
    data, size = inode.synced
    return data.ljust(size, b"\0")


def _create_file(content: bytes) -> SimulatedFile:
    return SimulatedFile(SimulatedDisk(random.Random(0)), Inode(content, len(content)))
