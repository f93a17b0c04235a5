"""The dashboard's model scores and best round, from the functions that `log --best` uses."""

import asyncio
from collections.abc import Callable, Hashable, Iterable
from functools import partial
from typing import Any, Literal, NamedTuple

from swarmledger.api.metric_modes import infer_mode
from swarmledger.ledger.history import History
from swarmledger.ledger.scores import Score, Scoreboard
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.views import describe_best_round, describe_evaluator_scores
from swarmledger.peer.evaluations import create_scoreboard
from swarmledger.peer.peer import Peer
from swarmledger.runtime.tasks import wait_for_futures

_MAX_WAIT_SECONDS = 0.5
_MAX_RESULT_COUNT = 8
_SERIES_ROUND_COUNT = 50
_EMPTY_FIELDS: dict[str, Any] = {
    "scores": None,
    "estimate_counts": [],
    "evaluator_scores": [],
    "selected_score": None,
    "selected_evaluator_scores": None,
    "score_names": [],
    "reverted_by": [],
    "best": None,
    "ranking": None,
}

_FieldFunction = Callable[[StudyState, Scoreboard], dict[str, Any]]


class Ranking(NamedTuple):
    metric: str
    mode: Literal["max", "min"]


class _Result(NamedTuple):
    version: object
    fields: dict[str, Any]


class ScoreCache:
    """The selected round has a cache of its own, because its score is cheap and the user changes it often."""

    def __init__(self) -> None:
        self._summaries = _FieldCache()
        self._selections = _FieldCache()

    async def get_fields(
        self, peer: Peer, ranking: Ranking | None, round_count: int, selected_round: int | None
    ) -> dict[str, Any]:
        """Return the scores of the newest `round_count` rounds, of a sample of the others, and of `selected_round`."""
        summarize_scores = partial(_summarize_scores, peer.history, ranking, round_count)
        requests = [self._summaries.get_fields(peer, ranking, summarize_scores)]
        if selected_round is not None:
            requests.append(
                self._selections.get_fields(peer, selected_round, partial(_score_round, peer.history, selected_round))
            )
        results = await asyncio.gather(*requests)
        reverting_rounds = dict(pair for fields in results for pair in fields.get("reverted_by", ()))
        return _EMPTY_FIELDS | results[0] | results[-1] | {"reverted_by": sorted(reverting_rounds.items())}


class _FieldCache:
    """Scoring reads the whole history, so it runs in one thread at a time, and only after the ledger has changed.

    A request that would wait long gets the previous result, because a slow response makes the whole page stale.
    """

    def __init__(self) -> None:
        self._results: dict[Hashable, _Result] = {}
        self._task: asyncio.Task[None] | None = None

    async def get_fields(self, peer: Peer, key: Hashable, compute_fields: _FieldFunction) -> dict[str, Any]:
        version = peer.history.state.position
        result = self._results.get(key)
        if self._task is None and peer.history.is_complete and (result is None or result.version != version):
            self._task = asyncio.create_task(self._update_result(peer, key, compute_fields, version))
        if (task := self._task) is not None:
            await wait_for_futures([task], timeout_seconds=_MAX_WAIT_SECONDS)
            if task.done():
                task.result()
        result = self._results.get(key) or next(reversed(self._results.values()), None)
        return result.fields if result else {}

    async def _update_result(self, peer: Peer, key: Hashable, compute_fields: _FieldFunction, version: object) -> None:
        try:
            state, scoreboard = peer.history.state, create_scoreboard(peer)
            fields = await peer.runtime.run_blocking(lambda: compute_fields(state, scoreboard))
        finally:
            self._task = None
        other_items = [item for item in self._results.items() if item[0] != key]
        self._results = dict([*other_items, (key, _Result(version, fields))][-_MAX_RESULT_COUNT:])


async def compute_score_series(peer: Peer) -> tuple[dict[str, list[tuple[int, float]]], dict[str, list[int]]]:
    """Return a sample of each metric's scores without the reverted rounds, and its rounds that include estimates.

    They are for the chart that compares a consortium's studies.
    """
    state, scoreboard = peer.history.state, create_scoreboard(peer)
    summarize_scores = partial(_summarize_scores, peer.history, None, _SERIES_ROUND_COUNT, state, scoreboard)
    fields = await peer.runtime.run_blocking(summarize_scores)
    reverting_rounds, estimate_counts = dict(fields["reverted_by"]), dict(fields["estimate_counts"])
    series: dict[str, list[tuple[int, float]]] = {}
    estimated_rounds: dict[str, list[int]] = {}
    for round_number, values in fields["scores"]:
        if round_number not in reverting_rounds:
            for name, value in values.items():
                series.setdefault(name, []).append((round_number, value))
            for name in estimate_counts.get(round_number, ()):
                estimated_rounds.setdefault(name, []).append(round_number)
    return series, estimated_rounds


def sample_rounds(rounds: range, max_count: int) -> range:
    return rounds[:: len(rounds) // max_count + 1]


def _summarize_scores(
    history: History, ranking: Ranking | None, round_count: int, state: StudyState, scoreboard: Scoreboard
) -> dict[str, Any]:
    names = sorted(scoreboard.index.metric_names)
    if names and (ranking is None or ranking.metric not in names):
        ranking = _choose_default_ranking(state, names)
    best = describe_best_round(history, scoreboard, *ranking) if ranking else None
    rounds = range(len(scoreboard.origin_rounds))
    numbers = {*sample_rounds(rounds[: -round_count - 1], round_count), *rounds[-round_count - 1 :]}
    numbers.update([best["round"]] if best else [])
    evaluator_rounds = sorted(scoreboard.index.evaluator_rounds)[-round_count:]
    origin_rounds = [(number, scoreboard.origin_rounds[number]) for number in sorted(numbers)]
    origins = {origin for _, origin in origin_rounds}
    scores = {origin: table for origin, table in scoreboard.iterate_scores(history, 0) if origin in origins}
    tables = [(number, *_split_scores(scores[origin])) for number, origin in origin_rounds if origin in scores]
    return {
        "reverted_by": _list_reverts(scoreboard, sorted(numbers)),
        "scores": [(round_number, values) for round_number, values, _ in tables],
        "estimate_counts": [(round_number, counts) for round_number, _, counts in tables if counts],
        "evaluator_scores": [
            (number, descriptions)
            for number in dict.fromkeys([*evaluator_rounds, rounds[-1]])
            if (descriptions := describe_evaluator_scores(scoreboard, number))
        ],
        "score_names": names,
        "best": best,
        "ranking": ranking and ranking._asdict(),
    }


def _score_round(history: History, round_number: int, state: StudyState, scoreboard: Scoreboard) -> dict[str, Any]:
    if round_number >= len(scoreboard.origin_rounds):
        return {}
    origin = scoreboard.origin_rounds[round_number]
    scores = dict(scoreboard.iterate_scores(history, origin, origin)).get(origin, {})
    return {
        "selected_score": (round_number, *_split_scores(scores)),
        "selected_evaluator_scores": (round_number, describe_evaluator_scores(scoreboard, round_number)),
        "reverted_by": _list_reverts(scoreboard, [round_number]),
    }


def _split_scores(scores: dict[str, Score]) -> tuple[dict[str, float], dict[str, int]]:
    """Return each metric's value, and the number of estimates of each metric that has any."""
    counts = {name: score.estimate_count for name, score in scores.items() if score.estimate_count}
    return {name: score.value for name, score in scores.items()}, counts


def _list_reverts(scoreboard: Scoreboard, round_numbers: Iterable[int]) -> list[tuple[int, int]]:
    """Return each reverted round among `round_numbers` with the round that reverted it."""
    return [(number, reverting) for number in round_numbers if (reverting := scoreboard.find_reverting_round(number))]


def _choose_default_ranking(state: StudyState, names: list[str]) -> Ranking | None:
    """Return None if no metric has a known direction. The user must then choose one."""
    if (keep_best := state.settings.retention.keep_best) is not None and keep_best.metric in names:
        return Ranking(keep_best.metric, keep_best.mode)
    return next((Ranking(name, mode) for name in names if (mode := infer_mode(name))), None)
