"""Takes a trainer's update for the open round, and reports what became of it."""

import hashlib
from collections.abc import AsyncIterator
from typing import Any

import msgspec

from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import UpdateHeader, check_update_fields, find_masked_list
from swarmledger.ledger.masked_sums import EarlierSum
from swarmledger.ledger.settings import StudySettings
from swarmledger.masking.ring import get_clip_distance
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, MAX_HEADER_BYTES, SchemaError
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import read_entry, require_history, require_quorum
from swarmledger.round.submit import Submission
from swarmledger.round.submit import UpdateRequest as UpdateRequest
from swarmledger.storage.disk import is_disk_full
from swarmledger.storage.models import CorruptModelError

_MAX_CONCURRENT_SUBMISSIONS = 3


async def submit_update(peer: Peer, request: UpdateRequest, body: AsyncIterator[bytes]) -> bytes:
    """Return the SHA-256 of `body` once the update is taken for merging, or raise RequestError."""
    started_at = peer.now
    max_byte_count = HEADER_PREFIX_BYTES + MAX_HEADER_BYTES + peer.layout.data_size
    _check_size(request.content_length or 0, max_byte_count)
    body = _limit_body(body, max_byte_count)
    if merged_hash := await _find_merged_repeat(peer, request, body):
        return merged_hash
    _check_round(peer, request)
    session = peer.data.session
    if session.receiving_count >= _MAX_CONCURRENT_SUBMISSIONS:
        raise RequestError("too_many_requests", f"{session.receiving_count} updates are already being received")
    with session.open_submission(request.sample_count) as submission:
        header = await _read_update(peer, submission, request, body)
        header = msgspec.structs.replace(header, earlier_sums=await _find_earlier_sums(peer, header))
        merged = await _find_merged_update(peer, request.round)
        if merged and merged.sample_count == header.sample_count and _has_update_hash(peer, merged, header.update_hash):
            return header.update_hash
        if (existing := session.update) is not None:
            if existing.sample_count == header.sample_count and _has_same_values(peer, existing, header):
                return peer.data.submitted_hashes[request.round]
        _check_round(peer, request)
        if existing is not None:
            message = f"this site already submitted another update for round {request.round}"
            raise RequestError("conflicting_update", message)
        session.sign_update(submission, header)
    peer.data.record_submission(request.round, header.update_hash, peer.now - started_at)
    return header.update_hash


async def get_update_outcome(peer: Peer, round_number: int) -> dict[str, Any]:
    """Return the state of this site's update for a round, or raise RequestError if the peer knows of none."""
    update = peer.data.session.update
    if update is not None and update.round == round_number:
        return {"state": "pending", "reason": None, "update_hash": peer.data.submitted_hashes[round_number].hex()}
    merged, submitted = await _find_merged_update(peer, round_number), peer.data.submitted_hashes.get(round_number)
    if merged is not None and (submitted is None or _has_update_hash(peer, merged, submitted)):
        update_hash = submitted if peer.history.get_settings(round_number).secure_aggregation else merged.update_hash
        return {"state": "merged", "reason": None, "update_hash": update_hash and update_hash.hex()}
    if submitted is None or round_number > peer.history.state.round:
        raise RequestError("not_found", f"this peer has no update for round {round_number}")
    entry, members = (await read_entry(peer, round_number)).entry, peer.history.get_members(round_number)
    reason = dict(entry.excluded).get(members.indices[peer.key])
    return {
        "state": "excluded",
        "reason": reason.name.lower() if reason else "superseded",
        "update_hash": submitted.hex(),
    }


def _check_round(peer: Peer, request: UpdateRequest) -> None:
    state = peer.history.state
    if peer.key not in state.members and (peer.replica.quorum.is_recovered or not peer.replica.quorum.is_behind):
        raise RequestError(
            "not_member", f"{peer.config.name!r} is not a member of round {peer.history.state.round + 1}"
        )
    if request.round <= state.round:
        raise RequestError("stale_round", f"round {request.round} is committed; the latest round is {state.round}")
    if state.is_finished:
        raise RequestError("finished", f"the study finished with round {state.round}")
    require_quorum(peer)
    if request.round > peer.history.state.round + 1:
        raise RequestError(
            "future_round", f"round {request.round} is not open; the open round is {peer.history.state.round + 1}"
        )
    if request.base_model_hash != state.model_hash:
        expected, actual = state.model_hash.hex(), request.base_model_hash.hex()
        raise RequestError("wrong_base_model", f"round {request.round} starts from model {expected}, not {actual}")
    if state.configuration.is_paused:
        raise RequestError("paused", "the study is paused")


async def _read_update(
    peer: Peer, submission: Submission, request: UpdateRequest, body: AsyncIterator[bytes]
) -> UpdateHeader:
    if (base := peer.store.get_model(request.base_model_hash)) is None:
        raise RequestError("recovering", f"this peer does not hold the model of round {request.round - 1} yet")
    try:
        check_update_fields(
            request.sample_count,
            request.step_count,
            metrics=request.metrics,
            base_model_metrics=request.base_model_metrics,
        )
        return await submission.read_update(request, body, base)
    except (LedgerError, SchemaError) as error:
        raise RequestError("invalid_update", str(error)) from error
    except CorruptModelError as error:
        raise RequestError("recovering", str(error)) from error
    except OSError as error:
        if not is_disk_full(error):
            raise
        peer.maintenance.record_full_disk()
        raise RequestError("disk_full", "the peer's disk has no space for the update") from error


async def _find_merged_update(peer: Peer, round_number: int) -> UpdateHeader | None:
    if not 0 < round_number <= peer.history.state.round:
        return None
    updates = (await read_entry(peer, round_number)).entry.updates
    return next((update for update in updates if update.signer == peer.key), None)


async def _find_merged_repeat(peer: Peer, request: UpdateRequest, body: AsyncIterator[bytes]) -> bytes | None:
    """A repeat of a merged update must not be refused, because a refusal promises that it is never merged."""
    merged = await _find_merged_update(peer, request.round)
    expected_fields = request.sample_count, request.base_model_hash
    if merged is None or (merged.sample_count, merged.base_model_hash) != expected_fields:
        return None
    body_hash = hashlib.sha256()
    async for data in body:
        body_hash.update(data)
    return body_hash.digest() if _has_update_hash(peer, merged, body_hash.digest()) else None


async def _find_earlier_sums(peer: Peer, header: UpdateHeader) -> tuple[EarlierSum, ...]:
    """A base model recurs after a revert or an unrecoverable sum, and a deterministic trainer then repeats itself."""
    history, state, earlier_sums = peer.history, peer.history.state, []
    if not (state.settings.secure_aggregation and header.distance) or header.round <= state.round:
        return ()
    last_update = state.previous_masked_list.updates[0] if state.previous_masked_list else None
    if last_update and last_update.round == state.round and last_update.base_model_hash != state.model_hash:
        return ()
    await require_history(peer, 0)
    for round_number, base_hash in enumerate(history.model_hashes[: state.round], 1):
        if base_hash != state.model_hash or not (settings := history.get_settings(round_number)).secure_aggregation:
            continue
        masked_list = find_masked_list((await read_entry(peer, round_number)).entry.decisions)
        updates = {update.signer: update for update in (masked_list.updates if masked_list else ()) if update.distance}
        if listed := updates.get(peer.key):
            get_group_index = history.get_members(round_number).get_group_index
            changed_count = [*map(get_group_index, updates)].count(group_index := get_group_index(peer.key))
            has_same_weight = _compute_weight(listed, settings) == _compute_weight(header, state.settings)
            is_repeated = has_same_weight and _has_same_values(peer, listed, header)
            earlier_sums.append(EarlierSum(round_number, group_index, changed_count, is_repeated))
    return tuple(earlier_sums)


def _compute_weight(header: UpdateHeader, settings: StudySettings) -> float:
    return header.sample_count * min(1, get_clip_distance(settings) / header.distance)


def _has_update_hash(peer: Peer, signed: UpdateHeader, update_hash: bytes) -> bool:
    return signed.update_hash == peer.data.compute_listed_hash(signed.round, update_hash)


def _has_same_values(peer: Peer, signed: UpdateHeader, unsigned: UpdateHeader) -> bool:
    """Unlike the hash of the body, that of the manifest does not depend on the tensor order or the metadata."""
    return signed.manifest_hash == peer.data.compute_listed_hash(signed.round, unsigned.manifest_hash)


async def _limit_body(body: AsyncIterator[bytes], max_byte_count: int) -> AsyncIterator[bytes]:
    byte_count = 0
    async for data in body:
        byte_count += len(data)
        _check_size(byte_count, max_byte_count)
        yield data


def _check_size(byte_count: int, max_byte_count: int) -> None:
    if byte_count > max_byte_count:
        raise RequestError("too_large", f"the update has more than {max_byte_count} bytes, the limit for this model")
