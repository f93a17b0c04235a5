"""Several studies on the same sites, whose connections share each site's link.

Each direction of a link is one queue that drops nothing, so the times show the scheduling and not TCP. Processing takes
no time. Like every simulation, this patches the product and needs its own OS process.
"""

import asyncio
import collections
import contextlib
import logging
import random
from collections.abc import AsyncIterator, Sequence
from typing import Any, NamedTuple
from unittest import mock

import safetensors.numpy

from simulator.compute_faults import skip_needless_self_tests
from simulator.disk import Inode, SimulatedFile
from simulator.loop import Violation, VirtualLoop
from simulator.network import SimulatedConnection
from simulator.reference import train_model
from simulator.schedule import create_scripted_schedule
from simulator.site import Site
from simulator.study import Study
from swarmledger import tuning
from swarmledger.errors import RequestError
from swarmledger.peer.peer import Peer
from swarmledger.peer.submission import UpdateRequest, submit_update
from swarmledger.peer.view import get_peer_state
from swarmledger.transfer.sharing import SharedLink
from swarmledger.transport.network import Buffer, Traffic

_POLL_SECONDS = 0.005
_SETTINGS = {"round_interval_seconds": 600.0, "close_early": True, "compression": "int8", "retention": {"keep_last": 1}}


class RoundResult(NamedTuple):
    commit_seconds: float
    merged_count: int


class SharedSites:
    """Create it inside the running `loop`. Without `is_coordinated`, each study schedules as if it were alone."""

    def __init__(
        self, loop: VirtualLoop, site_count: int, bytes_per_second: float, *, is_coordinated: bool = True
    ) -> None:
        self.link_rates = [bytes_per_second] * site_count
        """In bytes per second, by site index. It applies to the studies that start later."""
        self.round_trip_seconds = 0.008
        logging.disable()
        skip_needless_self_tests()
        _queue_frames_by_site(loop)
        _write_files_in_place()
        self._loop, self._site_count, self._is_coordinated = loop, site_count, is_coordinated
        self._links = collections.defaultdict[bytes, SharedLink](SharedLink)
        self._traffic = collections.defaultdict[bytes, Traffic](Traffic)

    async def start_studies(self, parameter_counts: Sequence[int], **settings: Any) -> list[Study]:
        """Equal seeds give the studies the same keys."""
        studies = []
        for index, parameter_count in enumerate(parameter_counts):
            table = _SETTINGS | {"name": f"study-{index}", "min_updates": self._site_count // 2} | settings
            schedule = create_scripted_schedule(0, self._site_count, table, parameter_count=parameter_count)
            studies.append(study := Study(self._loop, schedule))
            for site, rate in zip(study.sites, self.link_rates, strict=True):
                site.host.bytes_per_second, site.host.latency_seconds = rate, self.round_trip_seconds / 4
                site.traffic = self._traffic[site.key]
                site.shared_link = self._links[site.key] if self._is_coordinated else None
                site.start_process(study.genesis, lambda *_: None)
        await asyncio.gather(*map(wait_for_models, studies))
        # The probes of the link continue after the peers are ready.
        await asyncio.sleep(tuning.PROBE_SECONDS)
        return studies

    async def run_round(self, study: Study) -> RoundResult:
        """Submit at all sites at once, and return the time until the first commit."""
        peers, started_at = list(map(_get_peer, study.sites)), self._loop.now
        state = peers[0].history.state
        content = safetensors.numpy.save(train_model(study.checker.models[0], random.Random(state.round)))

        async def send_body() -> AsyncIterator[bytes]:
            yield content

        async def submit_at_site(peer: Peer) -> None:
            with contextlib.suppress(RequestError):
                await submit_update(peer, UpdateRequest(state.round + 1, state.model_hash, 1), send_body())

        for site, peer in zip(study.sites, peers, strict=True):
            assert site.process is not None
            self._loop.start_task(site.process, submit_at_site(peer))
        while not (histories := [peer.history for peer in peers if peer.history.state.round > state.round]):
            await asyncio.sleep(_POLL_SECONDS)
        assert histories[0].last_entry is not None
        return RoundResult(self._loop.now - started_at, len(histories[0].last_entry.updates))


async def wait_for_models(study: Study) -> None:
    """Return once every site holds the newest model, and require that they agree on it."""
    await study.wait_until(lambda: all(site.peer and get_peer_state(site.peer) == "ready" for site in study.sites))
    peers = list(map(_get_peer, study.sites))
    round_number = max(peer.history.state.round for peer in peers)
    await study.wait_until(lambda: all(peer.store.newest_round == round_number for peer in peers))
    if len({peer.history.state.entry_hash for peer in peers}) > 1:
        raise Violation("fork", f"the sites of {study.genesis.settings.name} differ in round {round_number}")


def _get_peer(site: Site) -> Peer:
    assert site.peer is not None, f"{site.name} is not running"
    return site.peer


def _write_files_in_place() -> None:
    """No site crashes here, so a write need not copy the whole file."""
    read_file = SimulatedFile.read

    def write_file(file: SimulatedFile, offset: int, data: Buffer) -> None:
        inode, content = file._inode, bytes(data)
        buffer: Any = inode.data if isinstance(inode.data, bytearray) else bytearray(inode.data)
        buffer += bytes(max(0, offset - len(buffer)))
        buffer[offset : offset + len(content)] = content
        inode.data, inode.size = buffer, max(inode.size, len(buffer))

    mock.patch.multiple(SimulatedFile, write=write_file, read=lambda *arguments: bytes(read_file(*arguments))).start()
    mock.patch.object(Inode, "sync_data", lambda _: None).start()


def _queue_frames_by_site(loop: VirtualLoop) -> None:
    """A frame enters its receiver's queue when it starts to leave its sender's."""
    enqueue_frame, count_bytes = SimulatedConnection._enqueue_frame, SimulatedConnection.count_unacknowledged_bytes
    upload_times, download_times = (
        collections.defaultdict[bytes, float](float),
        collections.defaultdict[bytes, float](float),
    )
    queued_counts = collections.Counter[SimulatedConnection]()

    def enqueue_upload(connection: SimulatedConnection, header: bytes | None, payload: bytes, _seconds: float) -> None:
        key, seconds = connection.host.key, (len(header or b"") + len(payload)) / connection.host.bytes_per_second
        starts_at = max(upload_times[key], loop.now)
        upload_times[key] = starts_at + seconds
        queued_counts[connection] += len(payload)
        loop.call_at(starts_at, enqueue_download, connection, header, payload, seconds)

    def enqueue_download(connection: SimulatedConnection, header: bytes | None, payload: bytes, seconds: float) -> None:
        host = connection.remote.host
        download_seconds = seconds * connection.host.bytes_per_second / host.bytes_per_second
        download_times[host.key] = max(download_times[host.key], loop.now) + download_seconds
        queued_counts[connection] -= len(payload)
        arrives_at = max(download_times[host.key], loop.now + seconds)
        enqueue_frame(connection, header, payload, max(0, arrives_at - max(connection._drained_at, loop.now)))

    mock.patch.multiple(
        SimulatedConnection,
        _enqueue_frame=enqueue_upload,
        count_unacknowledged_bytes=lambda connection: count_bytes(connection) + queued_counts[connection],
    ).start()
