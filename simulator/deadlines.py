"""Checks that a sleeping peer has missed no wake-up: a tick that is forced on it must find nothing to do."""

import asyncio

from simulator.checker import Checker
from simulator.loop import Violation
from swarmledger.peer.peer import Peer

_MAINTENANCE_TASK_NAMES = "DiskMaintenance.", "ModelStore.prune_models", "ModelStore.complete_model"


async def force_ticks(checker: Checker, peer: Peer) -> None:
    """Force a tick whenever the peer has been idle for one tick interval, and would sleep for another."""
    stepper, detector = peer.stepper, peer.replica.detector
    while True:
        await asyncio.sleep(detector.tick_seconds)
        if stepper.is_sleeping(detector.tick_seconds):
            before = _describe_peer(peer)
            stepper.run_tick()
            checker.counters["forced ticks"] += 1
            changes = [
                f"{name}: {before[name]} -> {value}"
                for name, value in _describe_peer(peer).items()
                if value != before[name]
            ]
            if changes:
                raise Violation("missed_wake_up", f"a forced tick of {peer.config.name} changed {'; '.join(changes)}")


def _describe_peer(peer: Peer) -> dict[str, object]:
    """Return what a tick changes if it has work. Pings and the periodic maintenance of the disk have no deadline."""
    detector = peer.replica.detector
    return {
        "status": detector.observations[peer.key].status,
        "online peers": set(detector.online),
        "observed peers": set(detector.observations),
        "delayed peers": set(detector.delayed_keys),
        "congested peers": set(detector.congested_keys),
        "reported peers": set(detector.reported_keys),
        "links": {
            key: (link.is_live, link.is_late, link.announced_neighbors) for key, link in peer.links.by_key.items()
        },
        "dials": [address for address, state in peer.dialer.states.items() if state.task],
        "tasks": [name for name in peer.tasks.list_task_names() if not name.startswith(_MAINTENANCE_TASK_NAMES)],
        "model copy count": peer.model_replicas.count,
    }
