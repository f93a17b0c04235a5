"""The dashboard's model scores and best round, from the functions that `log --best` uses."""

import asyncio
from typing import Any, Literal, NamedTuple

from swarmledger.api.metric_modes import infer_mode
from swarmledger.ledger.history import History
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.views import describe_best_round
from swarmledger.peer.evaluations import create_scoreboard
from swarmledger.peer.peer import Peer

_MAX_WAIT_SECONDS = 0.5
_MAX_RANKING_COUNT = 8
_EMPTY_FIELDS: dict[str, Any] = {
    "scores": None,
    "selected_score": None,
    "score_names": [],
    "reverted_by": [],
    "best": None,
}


class Ranking(NamedTuple):
    metric: str
    mode: Literal["max", "min"]


class _Summary(NamedTuple):
    version: object
    fields: dict[str, Any]


class ScoreCache:
    """Scoring reads the whole history, so it runs in one thread at a time, and only after the ledger has changed.

    A request that would wait long gets the previous result, because a slow response makes the whole page stale.
    """

    def __init__(self) -> None:
        self._summaries: dict[Ranking | None, _Summary] = {}
        self._task: asyncio.Task[None] | None = None

    async def get_fields(
        self, peer: Peer, ranking: Ranking | None, round_count: int, selected_round: int | None
    ) -> dict[str, Any]:
        """Return the scores of the newest `round_count` rounds and of `selected_round`, or None until they exist."""
        version = peer.history.state.round, peer.gossip.pending.digest, selected_round
        summary = self._summaries.get(ranking)
        if self._task is None and peer.history.is_complete and (summary is None or summary.version != version):
            self._task = asyncio.create_task(self._update_summary(peer, ranking, round_count, selected_round, version))
        if (task := self._task) is not None:
            await asyncio.wait([task], timeout=_MAX_WAIT_SECONDS)
            if task.done():
                task.result()
        summary = self._summaries.get(ranking) or next(reversed(self._summaries.values()), None)
        return summary.fields if summary else _EMPTY_FIELDS

    async def _update_summary(
        self, peer: Peer, ranking: Ranking | None, round_count: int, selected_round: int | None, version: object
    ) -> None:
        history, state, scoreboard = peer.history, peer.history.state, create_scoreboard(peer)
        try:
            fields = await peer.runtime.run_blocking(
                lambda: _summarize_scores(history, state, scoreboard, ranking, round_count, selected_round)
            )
        finally:
            self._task = None
        other_items = [item for item in self._summaries.items() if item[0] != ranking]
        self._summaries = dict([*other_items, (ranking, _Summary(version, fields))][-_MAX_RANKING_COUNT:])


def _summarize_scores(
    history: History,
    state: StudyState,
    scoreboard: Scoreboard,
    ranking: Ranking | None,
    round_count: int,
    selected_round: int | None,
) -> dict[str, Any]:
    names = sorted(scoreboard.index.metric_names)
    if names and (ranking is None or ranking.metric not in names):
        ranking = _choose_default_ranking(state, names)
    origin_rounds = list(enumerate(scoreboard.origin_rounds))[-round_count - 1 :]
    first_round = origin_rounds[0][0]
    scores = scoreboard.compute_scores(state.members, first_round)
    for origin in {origin for _, origin in origin_rounds if origin < first_round}:
        scores |= scoreboard.compute_scores(state.members, origin, origin)
    selected_score, shown_rounds = None, {round_number for round_number, _ in origin_rounds}
    if selected_round is not None and selected_round < len(scoreboard.origin_rounds):
        shown_rounds.add(selected_round)
        origin = scoreboard.origin_rounds[selected_round]
        selected_score = selected_round, scoreboard.compute_scores(state.members, origin, origin).get(origin, {})
    return {
        "selected_score": selected_score,
        "reverted_by": [
            (round_number, reverting_round)
            for round_number in sorted(shown_rounds)
            if (reverting_round := scoreboard.find_reverting_round(round_number))
        ],
        "scores": [(round_number, scores[origin]) for round_number, origin in origin_rounds if origin in scores],
        "score_names": names,
        "best": ranking and describe_best_round(history, scoreboard, *ranking),
    }


def _choose_default_ranking(state: StudyState, names: list[str]) -> Ranking:
    if (keep_best := state.settings.retention.keep_best) is not None and keep_best.metric in names:
        return Ranking(keep_best.metric, keep_best.mode)
    return Ranking(names[0], infer_mode(names[0]) or "max")
