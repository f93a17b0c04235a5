"""Counts the copies of each round's model from the members' heartbeats.

Both the input and the result have one byte per round, from round 0, and are compressed. They are exact for any set of
rounds, and take a few bytes in a healthy study.
"""

import collections
import enum
import functools
import zlib
from collections.abc import Collection, Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from swarmledger.ledger.shared_files import FileId
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.failure_detector import Observation
from swarmledger.protocol.reports import ModelCopyCount

_HELD, _MISSING, _UNKNOWN = range(3)

CopyId = int | FileId
"""What a member can confirm a copy of: a round, with its entry and its retained model, or a shared file."""


class ModelCopyState(enum.IntEnum):
    REPLICATED = 0
    """A majority reports the model."""
    UNCONFIRMED = 1
    """Whether a majority holds it depends on members that have not reported."""
    UNDER_REPLICATED = 2
    """So many members lack it that no majority holds it."""
    UNAVAILABLE = 3
    """No online peer holds it, and a majority with intact disks lacks it: no recent disk loss explains that."""
    LOST = 4
    """Every member lacks it, and so does every online joiner."""


def encode_missing_rounds(last_round: int, missing_rounds: Iterable[int], first_round: int = 0) -> bytes:
    """A round outside `first_round` to `last_round` counts as neither held nor missing, and a pruned round as held.

    A peer that reports a round as held therefore stores its entry.
    """
    flags = np.zeros(last_round + 1, np.uint8)
    flags[list(missing_rounds)] = _MISSING
    flags[:first_round] = _UNKNOWN
    return zlib.compress(flags.tobytes())


@functools.lru_cache(maxsize=64)
def decode_rounds(encoded: bytes, last_round: int) -> NDArray[np.uint8]:
    """Return the values up to `last_round`. Invalid input has no rounds."""
    try:
        return np.frombuffer(zlib.decompressobj().decompress(encoded, last_round + 1), np.uint8)
    except zlib.error:
        return np.zeros(0, np.uint8)


def decode_missing_rounds(encoded: bytes, last_round: int) -> set[int]:
    return set(np.flatnonzero(decode_rounds(encoded, last_round) == _MISSING).tolist())


def encode_copy_ids(copy_ids: Collection[CopyId]) -> tuple[bytes, tuple[FileId, ...]]:
    """Return the encoded rounds and the sorted files, so that equal sets have equal results."""
    rounds = [item for item in copy_ids if isinstance(item, int)]
    flags = np.zeros(max(rounds, default=-1) + 1, np.uint8)
    flags[rounds] = 1
    return zlib.compress(flags.tobytes()), tuple(sorted({item for item in copy_ids if isinstance(item, FileId)}))


def decode_copy_ids(encoded_rounds: bytes, file_ids: Iterable[FileId], last_round: int) -> list[CopyId]:
    return [*decode_rounds(encoded_rounds, last_round).nonzero()[0].tolist(), *dict.fromkeys(file_ids)]


def classify_missing_rounds(report: bytes, count: ModelCopyCount | None, last_round: int) -> tuple[list[int], bool]:
    """Return the replicated rounds that `report` lacks, and whether it lacks another that a peer may yet supply."""
    flags = decode_rounds(report, last_round)
    known_states = decode_rounds(count.states if count else b"", last_round)[: len(flags)]
    states = np.full(len(flags), ModelCopyState.UNCONFIRMED)
    states[: len(known_states)] = known_states
    is_needed = (flags == _UNKNOWN) | ((flags == _MISSING) & (states < ModelCopyState.UNAVAILABLE))
    is_replicated = states == ModelCopyState.REPLICATED
    return (is_needed & is_replicated).nonzero()[0].tolist(), bool((is_needed & ~is_replicated).any())


def count_reports(reports: Iterable[Observation], last_round: int) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
    """Return for each round how many of `reports` hold its model, and how many lack it."""
    held_counts, missing_counts = np.zeros((2, last_round + 1), np.int32)
    for encoded, report_count in collections.Counter(report.progress.missing_rounds for report in reports).items():
        flags = decode_rounds(encoded, last_round)
        held_counts[: len(flags)] += report_count * (flags == _HELD)
        missing_counts[: len(flags)] += report_count * (flags == _MISSING)
    return held_counts, missing_counts


def count_replicas(state: StudyState, online: Mapping[Key, Observation]) -> ModelCopyCount | None:
    """Return the state of each round up to the last that a majority reports, or None if no majority is online."""
    members = state.members
    reports = {key: report for key, report in online.items() if key in members}
    if len(reports) < members.majority:
        return None
    held_counts, missing_counts = count_reports(reports.values(), state.round)
    states = np.where(held_counts >= members.majority, ModelCopyState.REPLICATED, ModelCopyState.UNCONFIRMED)
    if (is_under_replicated := missing_counts > len(members) - members.majority).any():
        has_no_source = count_reports(online.values(), state.round)[0] == 0
        intact_reports = (report for report in reports.values() if not report.status.voter.has_lost_state)
        states[is_under_replicated] = ModelCopyState.UNDER_REPLICATED
        states[has_no_source & (count_reports(intact_reports, state.round)[1] >= members.majority)] = (
            ModelCopyState.UNAVAILABLE
        )
        states[has_no_source & (missing_counts == len(members))] = ModelCopyState.LOST
    round_count = np.flatnonzero(held_counts + missing_counts >= members.majority).max(initial=-1) + 1
    encoded_states = zlib.compress(states[:round_count].astype(np.uint8).tobytes())
    return ModelCopyCount(encoded_states, len(reports))
