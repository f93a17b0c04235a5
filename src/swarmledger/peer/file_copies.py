"""Whether a majority holds a shared file. A request that adds a file is acknowledged only then."""

import asyncio
import contextlib

from swarmledger.ledger.entry import Position
from swarmledger.ledger.shared_files import FileId
from swarmledger.peer.peer import Peer
from swarmledger.protocol.requests import FileCopiesRequest
from swarmledger.transport.rpc import RpcError

_POLL_SECONDS = 0.1


async def wait_for_copies(peer: Peer, file_id: FileId, timeout_seconds: float) -> int:
    """Return how many members hold the file, once that is a majority or `timeout_seconds` have passed."""
    copy_count, position = 0, peer.history.state.position
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            while (copy_count := await _count_copies(peer, file_id, position)) < peer.history.state.members.majority:
                await asyncio.sleep(_POLL_SECONDS)
    return copy_count


async def _count_copies(peer: Peer, file_id: FileId, min_position: Position) -> int:
    leader = peer.replica.election.expected_leader
    if peer.history.state.members.group_count > 1 and leader != peer.key:
        with contextlib.suppress(RpcError):
            return (await peer.rpc.call(leader, FileCopiesRequest(file_id), int))[0]
    return peer.data.files.count_copies(file_id, min_position)
