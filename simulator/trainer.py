"""A site's trainer. It runs in the peer's process, so after a restart it trains and submits a different update."""

import asyncio
import contextlib
import copy
import hashlib
import random
from collections.abc import AsyncIterator

import safetensors.numpy

from harness.blinded_hash import blind_update_hash
from simulator.checker import Checker, Submission
from simulator.disk import is_injected_error
from simulator.loop import Violation
from simulator.reference import Tensors, train_model
from simulator.schedule import Schedule
from simulator.site import Site
from swarmledger.errors import RequestError
from swarmledger.ledger.code import find_code_hash
from swarmledger.peer import queries
from swarmledger.peer.peer import Peer
from swarmledger.peer.submission import UpdateRequest, get_update_outcome, submit_update
from swarmledger.peer.view import get_peer_state, get_training_seconds
from swarmledger.storage.models import CorruptModelError

_MAX_TRAINING_SECONDS = 3.0
_OUTLIER_PROBABILITY = 0.2
_OUTLIER_STEP = 1e4
_IDLE_PROBABILITY = 0.4
_REPEAT_PROBABILITY = 0.75


class Trainer:
    def __init__(self, site: Site, peer: Peer, checker: Checker, stragglers: list[Site], schedule: Schedule) -> None:
        self._site = site
        self._peer = peer
        self._checker = checker
        self._stragglers = stragglers
        self._has_confirmed_round = False
        self._schedule = schedule
        self._generator = site.generator

    @property
    def _interval_seconds(self) -> float:
        return self._peer.history.state.settings.round_interval_seconds

    async def run_rounds(self) -> None:
        while True:
            try:
                await self._run_round()
            except RequestError as error:
                self._checker.counters[f"refused as {error.code}"] += 1
                await asyncio.sleep(min(self._interval_seconds / 10, 0.5))
            except CorruptModelError:
                self._checker.counters["aborted model downloads"] += 1
            except OSError as error:
                if not is_injected_error(error):
                    raise

    async def _run_round(self) -> None:
        base_round = await self._get_base_round()
        content = await download_model(self._site, self._peer, self._checker, base_round)
        base_model_hash, base = hashlib.sha256(content).digest(), safetensors.numpy.load(content)
        await asyncio.sleep(self._draw_training_seconds())
        generator = self._generator
        tensors, sample_count = self._train_update(base_round, base_model_hash, base)
        scores = {} if self._site.is_slow_evaluator else {"accuracy": generator.random()}
        code_hash = find_code_hash(self._peer.history.state.settings)
        request = UpdateRequest(
            base_round + 1, base_model_hash, sample_count, base_model_metrics=scores, code_hash=code_hash
        )
        update_hash = await self._submit_update(request, tensors)
        while (outcome := await get_update_outcome(self._peer, request.round))["state"] == "pending":
            with contextlib.suppress(RequestError):
                await queries.get_round(self._peer, request.round, max(self._interval_seconds, 1))
        if outcome["state"] == "merged" and not self._is_merged(request.round, update_hash):
            raise Violation(
                "outcome", f"{self._site.name} reports an unlisted update of round {request.round} as merged"
            )
        if outcome["state"] == "excluded" and self._is_merged(request.round, update_hash):
            raise Violation(
                "outcome", f"{self._site.name} reports a merged update of round {request.round} as excluded"
            )
        if self._site in self._stragglers:
            # A confused trainer offers the previous round's update for the next round.
            await self._submit_update(
                UpdateRequest(request.round + 1, base_model_hash, 1), train_model(base, generator)
            )

    def _train_update(self, base_round: int, base_model_hash: bytes, base: Tensors) -> tuple[Tensors, int]:
        """Return the tensors and the sample count."""
        generator = self._generator
        if base_round < self._schedule.repeating_round_count and generator.random() < _REPEAT_PROBABILITY:
            generator = random.Random(self._site.key + base_model_hash)
        tensors = train_model(base, generator)
        if base_round < self._schedule.outlier_round_count and generator.random() < _OUTLIER_PROBABILITY:
            tensors["weights"] += _OUTLIER_STEP
        if base_round < self._schedule.idle_round_count and generator.random() < _IDLE_PROBABILITY:
            # The vector stands for BatchNorm statistics, which change without a training step.
            tensors = generator.choice((base, base | {"bias": tensors["bias"]}))
        return tensors, generator.randint(1, 1000)

    async def _get_base_round(self) -> int:
        """The client trains whenever the status is `ready`, even while the latest round is unconfirmed.

        Each request for the latest round is a poll, so only the trainers of a random schedule repeat it.
        """
        if self._has_confirmed_round and not self._schedule.faults:
            queries.require_quorum(self._peer)
            return self._peer.history.state.round
        committed_round = self._checker.state.round
        try:
            latest_round: int = (await queries.get_latest_round(self._peer))["round"]
        except RequestError:
            if get_peer_state(self._peer) != "ready":
                raise
            return self._peer.history.state.round
        self._checker.check_latest_round(self._site, latest_round, committed_round)
        self._has_confirmed_round = True
        return latest_round

    def _draw_training_seconds(self) -> float:
        if self._site in self._stragglers:
            return self._generator.uniform(0.7, 1.6) * min(self._interval_seconds, 60)
        allowed_seconds = get_training_seconds(self._peer) or 0.0
        return self._generator.uniform(0.3, 0.7) * min(allowed_seconds, _MAX_TRAINING_SECONDS)

    async def _submit_update(self, request: UpdateRequest, tensors: Tensors) -> bytes:
        """Return the hash by which an entry lists the update."""
        # Idle and repeating trainers submit equal tensors, which the checker must tell apart by the hash of the file.
        needs_label = self._schedule.idle_round_count or self._schedule.repeating_round_count
        label = {"request": f"{self._site.name} {request.round} {request.sample_count}"} if needs_label else None
        content = safetensors.numpy.save(tensors, label)

        async def send_body() -> AsyncIterator[bytes]:
            split_offset = self._generator.randrange(len(content))
            yield content[:split_offset]
            is_slow = self._site in self._stragglers
            await asyncio.sleep(self._generator.random() * min(self._interval_seconds, 4) * (0.3 if is_slow else 0.01))
            yield content[split_offset:]

        update_hash = await submit_update(self._peer, copy.copy(request), send_body())
        if update_hash != hashlib.sha256(content).digest():
            raise Violation("outcome", f"{self._site.name} acknowledged another update for round {request.round}")
        if self._peer.history.get_settings(request.round).secure_aggregation:
            study_id = self._peer.history.state.study_id
            update_hash = blind_update_hash(self._site.private_key, study_id, request.round, update_hash)
        self._checker.submissions[update_hash] = Submission(
            self._site.key, request.round, request.base_model_hash, request.sample_count, tensors
        )
        return update_hash

    def _is_merged(self, round_number: int, update_hash: bytes) -> bool:
        return any(update.update_hash == update_hash for update in self._checker.entries[round_number].updates)


async def download_model(site: Site, peer: Peer, checker: Checker, round_number: int) -> bytes:
    model = await queries.open_round_model(peer, round_number, wait_seconds=2)
    blocks = [block async for block in queries.stream_model(peer, model)]
    content = b"".join((peer.layout.header, *blocks))
    checker.check_served_model(site, round_number, content)
    return content
