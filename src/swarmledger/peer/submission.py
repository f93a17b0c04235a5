"""Takes a trainer's update for the open round, and reports what became of it."""

import asyncio
import dataclasses
from collections.abc import AsyncIterator
from typing import Any

import msgspec

from swarmledger.code_hash import check_code_hash
from swarmledger.errors import RequestError
from swarmledger.ledger.code import compute_code_hash_prefix, find_code_hash
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import MAX_SAMPLE_COUNT, Entry, UpdateHeader, check_update_fields
from swarmledger.ledger.masked_sums import EarlierSum
from swarmledger.ledger.reports import get_data_size
from swarmledger.masking.earlier_sums import (
    RoundSummary,
    choose_weight_factor,
    find_overlapping_rounds,
    list_comparable_rounds,
    list_earlier_sums,
    may_have_earlier_sums,
    resumes_unmerged_matrix,
    summarize_round,
)
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, MAX_HEADER_BYTES, Buffer, SchemaError
from swarmledger.peer.peer import Peer
from swarmledger.peer.privacy import reserve_update
from swarmledger.peer.queries import read_entry, require_history, require_membership, require_quorum
from swarmledger.preprocessing import check_preprocessing_fingerprint
from swarmledger.round.blocks import BlockSource
from swarmledger.round.checks.health import MismatchError
from swarmledger.round.submit import Submission, hash_body
from swarmledger.round.submit import UpdateRequest as UpdateRequest
from swarmledger.storage.disk import is_disk_full
from swarmledger.storage.models import CorruptModelError

_MAX_CONCURRENT_SUBMISSIONS = 3


async def submit_update(peer: Peer, request: UpdateRequest, body: AsyncIterator[Buffer]) -> bytes:
    """Return the SHA-256 of `body` once the update is taken for merging, or raise RequestError."""
    await peer.trainer.record_training()
    started_at = peer.now
    max_byte_count = HEADER_PREFIX_BYTES + MAX_HEADER_BYTES + peer.layout.data_size
    _check_size(request.content_length or 0, max_byte_count)
    if not isinstance(body, BlockSource):
        body = _limit_body(body, max_byte_count)
    if merged_hash := await _find_merged_repeat(peer, request, body):
        return merged_hash
    _check_round(peer, request)
    if peer.consent.needs_history:
        await require_history(peer, 0)
        _check_round(peer, request)
    if peer.history.state.settings.privacy is not None or request.privacy is not None:
        await reserve_update(peer, request)
        _check_round(peer, request)
    own_update = peer.data.session.own_update
    if own_update.receiving_count >= _MAX_CONCURRENT_SUBMISSIONS:
        raise RequestError("too_many_requests", f"{own_update.receiving_count} updates are already being received")
    _check_fields(request)
    weighted_request = _apply_weight_factor(peer, request)
    with own_update.open_submission(weighted_request.sample_count) as submission:
        header = await _read_update(peer, submission, weighted_request, body)
        if request.update_hash not in (None, header.update_hash):
            raise RequestError("upload_interrupted", "the body does not have the SHA-256 that the trainer has stated")
        header = msgspec.structs.replace(
            header,
            earlier_sums=await _find_earlier_sums(peer, header, submission),
            reported_sample_count=None if header.sample_count == request.sample_count else request.sample_count,
        )
        merged = await _find_merged_update(peer, request.round)
        existing = own_update.header
        for signed in filter(None, (merged, existing)):
            if _has_parameters(signed, request) and _has_update_hash(peer, signed, header.update_hash):
                return header.update_hash
        _check_round(peer, request)
        if existing is not None:
            message = f"this site already submitted another update for round {request.round}"
            raise RequestError("conflicting_update", message)
        own_update.sign_update(submission, header)
    peer.trainer.last_declaration = None if request.privacy is None else (request.round, request.privacy)
    peer.data.record_submission(request.round, header.update_hash, peer.now - started_at)
    return header.update_hash


async def get_update_outcome(peer: Peer, round_number: int) -> dict[str, Any]:
    """Return the state of this site's update for a round, or raise RequestError if the peer knows of none."""
    update = peer.data.session.own_update.header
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
    require_membership(peer)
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
    check_preprocessing_fingerprint(request.preprocessing_fingerprint, state.settings.preprocessing_fingerprint)
    check_code_hash(request.code_hash, find_code_hash(state.settings))
    if state.configuration.is_paused:
        raise RequestError("paused", "the study is paused")
    if cause := peer.find_unmet_requirement():
        raise RequestError("requirement_unmet", f"the update for round {request.round} stays at this site: {cause}")
    if peer.data.masking_keys.is_recorded_key_lost:
        raise RequestError(
            "recovering", f"this peer has lost its masking key for round {request.round}, and takes part in the next"
        )


def _check_fields(request: UpdateRequest) -> None:
    try:
        check_update_fields(
            request.sample_count,
            request.step_count,
            metrics=request.metrics,
            base_model_metrics=request.base_model_metrics,
        )
    except LedgerError as error:
        raise RequestError("invalid_update", str(error)) from error


def _apply_weight_factor(peer: Peer, request: UpdateRequest) -> UpdateRequest:
    """Return `request` with the update's weight as its `sample_count`."""
    latest = peer.replica.replication.latest
    if latest is None:
        return request
    factor = choose_weight_factor(peer.history, latest.entry, peer.key)
    return dataclasses.replace(request, sample_count=min(factor * request.sample_count, MAX_SAMPLE_COUNT))


async def _read_update(
    peer: Peer, submission: Submission, request: UpdateRequest, body: AsyncIterator[Buffer]
) -> UpdateHeader:
    if (base := peer.store.get_model(request.base_model_hash)) is None:
        raise RequestError("recovering", f"this peer does not hold the model of round {request.round - 1} yet")
    try:
        # `_check_round` has compared the trainer's code hash with that of these settings.
        code_hash_prefix = compute_code_hash_prefix(peer.history.state.settings)
        return msgspec.structs.replace(
            await submission.read_update(request, body, base), code_hash_prefix=code_hash_prefix
        )
    except (LedgerError, SchemaError) as error:
        raise RequestError("invalid_update", str(error)) from error
    except (CorruptModelError, MismatchError) as error:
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


async def _find_merged_repeat(peer: Peer, request: UpdateRequest, body: AsyncIterator[Buffer]) -> bytes | None:
    """A repeat of a merged update must not be refused, because a refusal promises that it is never merged."""
    merged = await _find_merged_update(peer, request.round)
    if merged is None or not _has_parameters(merged, request):
        return None
    body_hash = await hash_body(body, peer.runtime)
    return body_hash if _has_update_hash(peer, merged, body_hash) else None


async def _find_earlier_sums(peer: Peer, header: UpdateHeader, submission: Submission) -> tuple[EarlierSum, ...]:
    history, state = peer.history, peer.history.state
    if not state.settings.secure_aggregation:
        return ()
    may_repeat = may_have_earlier_sums(state, header, history.model_hashes)
    if not (may_repeat or resumes_unmerged_matrix(state, peer.key, header, peer.layout)):
        return ()
    await require_history(peer, 0)

    async def load_entry(round_number: int) -> Entry:
        return (await read_entry(peer, round_number)).entry

    async def load_summary(round_number: int) -> RoundSummary:
        """A site that read a long series of rounds for every update would miss every deadline."""
        if round_number in (cache := peer.data.round_summaries):
            # A long search must not block the event loop.
            await asyncio.sleep(0)
        else:
            cache[round_number] = summarize_round(await load_entry(round_number), peer.key, peer.layout)
        return cache[round_number]

    distances = submission.compute_distances()
    earlier_sums: list[EarlierSum] = []
    overlapping_rounds: set[int] = set()
    for round_number in await list_comparable_rounds(history, header, load_entry, load_summary, peer.layout):
        entry = await load_entry(round_number)
        earlier_sums += list_earlier_sums(history, entry, peer.signer, header, distances, peer.layout)
        overlapping_rounds |= find_overlapping_rounds(history, entry)
    return tuple(
        msgspec.structs.replace(record, is_overlapping=record.round in overlapping_rounds) for record in earlier_sums
    )


def _has_update_hash(peer: Peer, signed: UpdateHeader, update_hash: bytes) -> bool:
    if peer.history.get_settings(signed.round).secure_aggregation:
        return peer.signer.is_blinded_hash(signed.update_hash, signed.round, update_hash)
    return signed.update_hash == update_hash


def _has_parameters(signed: UpdateHeader, request: UpdateRequest) -> bool:
    """Only a request with the same body and parameters is a repeat: a 202 for another would drop its score."""
    names = "round", "base_model_hash", "step_count", "metrics", "base_model_metrics", "evaluation_sample_count"
    is_same_count = get_data_size(signed) == request.sample_count
    return is_same_count and all(getattr(signed, name) == getattr(request, name) for name in names)


async def _limit_body(body: AsyncIterator[Buffer], max_byte_count: int) -> AsyncIterator[Buffer]:
    byte_count = 0
    async for data in body:
        byte_count += len(data)
        _check_size(byte_count, max_byte_count)
        yield data


def _check_size(byte_count: int, max_byte_count: int) -> None:
    if byte_count > max_byte_count:
        raise RequestError("too_large", f"the update has more than {max_byte_count} bytes, the limit for this model")
