"""The sites' evaluators, and the invariant that every member serves each acknowledged metric with its sample count."""

import asyncio
import dataclasses
import itertools
import math
import random
import sqlite3
from collections.abc import Iterator

from simulator.checker import Checker
from simulator.disk import is_injected_error
from simulator.site import Site
from swarmledger.errors import RequestError
from swarmledger.ledger.views import describe_evaluations
from swarmledger.peer.evaluations import create_scoreboard, submit_evaluation
from swarmledger.peer.peer import Peer

RANKED_METRIC = "accuracy"
_METRICS = (RANKED_METRIC, "dice", "loss", "recall")
_MAX_LAG_ROUNDS = 3
_MAX_SLOW_LAG_ROUNDS = 7


@dataclasses.dataclass
class _Request:
    """`acknowledged_at` stays infinite if the outcome is unknown. Such a request may take effect at any time."""

    site: Site
    round: int
    sample_count: int
    metrics: dict[str, float]
    started_at: int
    acknowledged_at: float = math.inf


class Evaluations:
    def __init__(self, checker: Checker, seed: int) -> None:
        self._checker = checker
        self._generator = random.Random(f"{seed}/evaluator")
        self._clock = itertools.count()
        self._requests: list[_Request] = []

    async def run_evaluator(self, site: Site, peer: Peer) -> None:
        """Send up to three concurrent requests about a recent model, so that metrics arrive late and are replaced."""
        generator = self._generator
        while True:
            state = peer.history.state
            await asyncio.sleep(generator.uniform(0.1, 1) * min(state.settings.round_interval_seconds, 60))
            lag_rounds = generator.randint(0, _MAX_SLOW_LAG_ROUNDS if site.is_slow_evaluator else _MAX_LAG_ROUNDS)
            round_number = max(0, state.round - lag_rounds)
            await asyncio.gather(
                *(self._send_request(site, peer, round_number) for _ in range(generator.randint(1, 3)))
            )

    def list_acknowledged(self) -> list[_Request]:
        return [request for request in self._requests if request.acknowledged_at < math.inf]

    def find_lost_metrics(self, peer: Peer, requests: list[_Request]) -> Iterator[str]:
        scoreboard = create_scoreboard(peer)
        for request in requests:
            is_known = request.round <= peer.history.state.round
            items = describe_evaluations(peer.history, scoreboard, request.round) if is_known else []
            item, *duplicates = [item for item in items if item["member"] == request.site.member.name] or [{}]
            if duplicates:
                yield f"{peer.config.name} lists {request.site.member.name} twice for round {request.round}"
            for name in request.metrics:
                count = item and item.get("sample_counts", {}).get(name, item["sample_count"])
                actual = item and (item["metrics"].get(name), count)
                if actual not in self._list_allowed_results(request, name):
                    yield f"{peer.config.name} serves {actual} as {name} of {request.site.name}, round {request.round}"

    def _list_allowed_results(self, request: _Request, name: str) -> list[tuple[float, int]]:
        """A request overrides those that were acknowledged before it started.

        The requests of a key that has replaced the site's override all of its own.
        """
        states = self._checker.states
        return [
            (other.metrics[name], other.sample_count)
            for other in self._requests
            if name in other.metrics
            if states[other.round].model_hash == states[request.round].model_hash
            if (
                other.acknowledged_at > request.started_at
                if other.site is request.site
                else other.site.member.name == request.site.name
            )
        ]

    async def _send_request(self, site: Site, peer: Peer, round_number: int) -> None:
        generator = self._generator
        metrics = {name: generator.random() for name in generator.sample(_METRICS, generator.randint(1, 2))}
        request = _Request(site, round_number, generator.randint(1, 1000), metrics, next(self._clock))
        self._requests.append(request)
        try:
            await submit_evaluation(peer, round_number, request.sample_count, metrics)
        except RequestError as error:
            self._checker.counters[f"evaluations refused as {error.code}"] += 1
        except (OSError, sqlite3.OperationalError) as error:
            if not is_injected_error(error):
                raise
        else:
            request.acknowledged_at = next(self._clock)
            self._checker.counters["acknowledged evaluations"] += 1
