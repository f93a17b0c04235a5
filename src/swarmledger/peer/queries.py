"""Committed entries and models, as the local API reads them."""

import asyncio
import contextlib
import math
from collections.abc import AsyncGenerator, AsyncIterator, Coroutine
from typing import Any

from swarmledger.consensus.proposer import VoterReport
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.records import Command
from swarmledger.ledger.entry import CommittedEntry
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.views import describe_entry, describe_genesis
from swarmledger.peer.peer import Peer
from swarmledger.peer.view import get_peer_state, is_removal_unconfirmed
from swarmledger.protocol.requests import RoundReportRequest
from swarmledger.runtime.pipeline import run_pipeline
from swarmledger.storage.models import CorruptModelError, StoredModel
from swarmledger.text import format_evaluator_refusal
from swarmledger.transport.rpc import RpcError

_STREAM_BLOCK_BYTES = 2 * 1024 * 1024
_MAX_STREAM_BLOCK_CHUNKS = 16


def refuse_if_forked(peer: Peer) -> None:
    if (fork := peer.replica.replication.fork) is not None:
        raise RequestError("forked", f"the ledger has forked: {fork.describe()}")


def require_quorum(peer: Peer) -> None:
    refuse_if_forked(peer)
    quorum = peer.replica.quorum
    if get_peer_state(peer) == "no_quorum" or (quorum.is_recovered and not quorum.has_quorum):
        raise RequestError("no_quorum", "this peer does not reach a majority of the members")
    if not quorum.is_recovered or peer.replica.is_far_behind:
        raise RequestError("recovering", "this peer has not caught up with a majority of the members")


def require_recovery(peer: Peer) -> None:
    """Require that this peer has caught up since its start. Unlike `require_quorum`, this permits a minority."""
    if not peer.replica.quorum.is_recovered or peer.replica.is_far_behind:
        require_quorum(peer)


def require_known_end(peer: Peer) -> None:
    """Require that this peer knows where its ledger ends, before an answer that says what the ledger lacks.

    The members send a former member nothing after its last round, so it never catches up with them.
    """
    has_left = peer.history.has_left(peer.key)
    if not has_left or is_removal_unconfirmed(peer):
        require_recovery(peer)


async def require_known_decisions(peer: Peer) -> None:
    """The same as `require_known_end`, before an answer that a decision after the finish could contradict.

    A finished study counts as recovered without a majority, but may have committed decisions in this peer's absence.
    """
    require_known_end(peer)
    history, replica = peer.history, peer.replica
    if history.state.is_finished and not (history.has_left(peer.key) or peer.consortium.is_disconnected(peer.key)):
        if not await peer.stepper.wait_until(lambda: replica.quorum.has_caught_up, replica.detector.timeout_seconds):
            raise RequestError("recovering", "this peer has not caught up with a majority of the members")


def is_log_confirmed(peer: Peer) -> bool:
    """Return whether this peer has every command that was committed before its start."""
    return peer.replica.log_confirmed_at > -math.inf


def has_own_records(peer: Peer) -> bool:
    """A new or restored disk may lack approvals and scores that this site has acknowledged."""
    voter = peer.replica.voter
    return is_log_confirmed(peer) or (voter.is_trusted and voter.distrust_cause is None)


async def require_own_records(peer: Peer) -> None:
    """Wait for up to one failure timeout until `has_own_records`."""
    if has_own_records(peer):
        return
    require_known_end(peer)
    if peer.key in peer.history.state.members:
        if not await peer.stepper.wait_until(lambda: has_own_records(peer), peer.replica.detector.timeout_seconds):
            raise RequestError(
                "recovering",
                "this data directory may have lost approvals and scores, and has not read them from enough members; "
                "start the absent members, or run `swarmledger confirm-disk` where a disk was only rebooted or moved",
            )


async def wait_for_proposed_commands(peer: Peer) -> None:
    """Another site may have committed and acknowledged them already, so a read waits for up to one heartbeat."""
    history, directive = peer.history, peer.replica.election.directive
    if directive is not None:
        # The directive of the next instance can arrive before this peer has stored the decision.
        round_number, decision_count = directive.prepare.position
        position = round_number, decision_count + bool(directive.value and directive.value.commands)
        timeout_seconds = peer.replica.detector.heartbeat_seconds
        await peer.stepper.wait_until(lambda: history.state.position >= position, timeout_seconds)


async def wait_for_leader_log(peer: Peer) -> None:
    """Wait for up to two heartbeats, so that a request's checks see the other sites' acknowledged commands."""
    if peer.replica.quorum.has_quorum and (leader := peer.replica.election.expected_leader) != peer.key:
        with contextlib.suppress(RpcError, TimeoutError):
            async with asyncio.timeout(peer.replica.detector.heartbeat_seconds):
                report, _ = await peer.rpc.call(leader, RoundReportRequest(), VoterReport)
                await peer.stepper.wait_until(lambda: peer.history.state.position >= report.position)
    await wait_for_proposed_commands(peer)


async def are_decisions_stored(peer: Peer, copy_count: int) -> bool:
    """Return whether `copy_count` members report all of this peer's decisions within one failure timeout."""
    state, detector, holder_keys = peer.history.state, peer.replica.detector, {peer.key}

    async def poll_member(key: bytes) -> None:
        while key not in holder_keys:
            with contextlib.suppress(RpcError):
                if (await peer.rpc.call(key, RoundReportRequest(), VoterReport))[0].position >= state.position:
                    holder_keys.add(key)
                    peer.stepper.wake()
            await asyncio.sleep(detector.heartbeat_seconds)

    keys = (key for key in state.members.keys if not peer.consortium.has_removed(key))
    polls = [peer.tasks.start_task(poll_member(key)) for key in keys]
    try:
        return await peer.stepper.wait_until(lambda: len(holder_keys) >= copy_count, detector.timeout_seconds)
    finally:
        for poll in polls:
            poll.cancel()


def has_left_study(peer: Peer) -> bool:
    """Return whether this site is a former member that gets no further entries or records."""
    return get_peer_state(peer) in ("leaving", "removed")


def refuse_evaluator(peer: Peer) -> None:
    if peer.is_evaluator:
        raise RequestError("not_member", format_evaluator_refusal(peer.config.name))


def require_admission(peer: Peer) -> None:
    """Require a member or an evaluator. A finished study's entries may lack the decision that admitted this site."""
    if not peer.is_evaluator:
        is_unknown = peer.key not in peer.history.state.members and not peer.history.has_left(peer.key)
        if is_unknown and peer.history.state.is_finished and not peer.replica.quorum.has_caught_up:
            raise RequestError("recovering", "this peer has not caught up with a majority of the members")
        require_membership(peer)


def require_membership(peer: Peer) -> None:
    """A new or restored disk may lack the entry that admitted this site."""
    refuse_evaluator(peer)
    if peer.consortium.is_disconnected(peer.key):
        raise RequestError("not_member", f"the consortium has removed {peer.config.name!r}")
    if peer.key not in peer.history.state.members:
        require_known_end(peer)
        if peer.key in peer.history.state.former_evaluators:
            # Unlike a member, an evaluator can be readmitted while it is offline.
            if not peer.replica.quorum.has_caught_up and peer.replica.removal_confirmed_at is None:
                message = f"the members had removed the evaluator {peer.config.name!r}, and none has confirmed that"
                raise RequestError("recovering", f"{message} since this peer's start")
            raise RequestError("not_member", f"the members have removed the evaluator {peer.config.name!r}")
        message = f"{peer.config.name!r} is not a member of round {peer.history.state.round + 1}"
        raise RequestError("not_member", message)


async def require_history(peer: Peer, round_number: int) -> None:
    """Wait for up to one failure timeout if a checkpoint has skipped `round_number`."""
    history, timeout_seconds = peer.history, peer.replica.detector.timeout_seconds
    if not await peer.stepper.wait_until(lambda: history.first_round <= round_number, timeout_seconds):
        raise RequestError("catching_up", f"this peer is still fetching the entries before round {history.first_round}")


async def read_entry(peer: Peer, round_number: int) -> CommittedEntry:
    """Return the entry of a committed round after the genesis."""
    await require_history(peer, round_number)
    return (await peer.driver.read_entries(round_number, round_number))[0]


async def read_commands(peer: Peer, state: StudyState, operation_type: type) -> list[Command]:
    """Return the study's commands of one type up to `state`, in order. This reads the whole ledger."""
    await require_history(peer, 0)
    commands: list[Command] = []
    round_number = 1
    while round_number <= state.round:
        if not (entries := await peer.driver.read_entries(round_number, state.round)):
            raise RequestError("catching_up", f"this peer has not stored the entry of round {round_number} yet")
        batch = (command for item in entries for command in item.entry.list_commands())
        commands += (command for command in batch if isinstance(command.operation, operation_type))
        round_number += len(entries)
    return commands + [command for command in state.list_commands() if isinstance(command.operation, operation_type)]


async def get_round(peer: Peer, round_number: int, wait_seconds: float = 0) -> dict[str, Any]:
    await wait_for_commit(peer, round_number, wait_seconds)
    if round_number == 0:
        return describe_genesis(peer.history)
    return describe_entry(peer.history, await read_entry(peer, round_number))


async def get_latest_round(peer: Peer) -> dict[str, Any]:
    """Return the newest entry, once a poll has shown that no later one was committed before the call.

    A finished study returns that of its `final_round`, which needs no majority because it never changes.
    """
    history, detector, latest_round = peer.history, peer.replica.detector, peer.replica.latest_round
    refuse_if_forked(peer)
    if not history.state.is_finished:
        require_quorum(peer)
        poll, quorum = latest_round.request_poll(), peer.replica.quorum
        peer.stepper.wake()
        # A poll that is running already can take one failure timeout.
        await peer.stepper.wait_until(
            lambda: poll.latest_round is not None or not quorum.has_quorum or history.state.is_finished,
            2 * detector.timeout_seconds,
        )
        if poll.latest_round is None and not history.state.is_finished:
            require_quorum(peer)
            message = f"round {history.state.round + 1} may have been committed without this peer"
            raise RequestError("recovering", message)
        known_round = max(poll.latest_round or 0, *(seen.status.committed_round for seen in detector.online.values()))
        if not await peer.stepper.wait_until(lambda: history.state.round >= known_round, detector.timeout_seconds):
            raise RequestError("recovering", f"this peer is fetching the entries up to round {known_round}")
    return await get_round(peer, history.state.final_round)


async def open_round_model(peer: Peer, round_number: int, wait_seconds: float = 0) -> StoredModel:
    end_time = peer.now + wait_seconds
    await wait_for_commit(peer, round_number, wait_seconds)
    while True:
        refuse_if_forked(peer)
        await require_history(peer, round_number)
        model_hash = peer.history.retained.model_hashes.get(round_number)
        if model_hash is None:
            raise RequestError("pruned", f"the retention policy has dropped the model of round {round_number}")
        if model_hash in peer.store.held:
            try:
                return await peer.store.open_model(model_hash)
            except CorruptModelError:
                continue
            except OSError as error:
                raise RequestError("catching_up", f"cannot read the model of round {round_number}: {error}") from error
        is_settled = await peer.stepper.wait_until(
            lambda: round_number not in peer.store.missing, max(0, end_time - peer.now)
        )
        if not is_settled:
            raise RequestError("catching_up", f"this peer does not hold the model of round {round_number} yet")


def stream_model(peer: Peer, model: StoredModel) -> AsyncGenerator[bytes, None]:
    """Yield the verified tensor data. Raises CorruptModelError instead of wrong bytes."""
    count = min(max(1, _STREAM_BLOCK_BYTES // peer.layout.chunk_size), _MAX_STREAM_BLOCK_CHUNKS)

    async def iterate_reads() -> AsyncIterator[Coroutine[Any, Any, bytes]]:
        for index in range(0, peer.layout.chunk_count, count):
            yield peer.store.read_chunks(model, index, count)

    return run_pipeline(iterate_reads())


async def wait_for_commit(peer: Peer, round_number: int, wait_seconds: float) -> None:
    history, replication = peer.history, peer.replica.replication
    await peer.stepper.wait_until(lambda: history.state.round >= round_number or replication.fork, wait_seconds)
    if history.state.round < round_number:
        refuse_if_forked(peer)
        require_known_end(peer)
        message = f"round {round_number} is not committed; this peer is at round {history.state.round}"
        raise RequestError("not_committed", message)
