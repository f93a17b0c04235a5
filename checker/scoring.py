"""The workload of `--scores`: sites that score every model, late or with corrections, and changes of `retention`."""

import asyncio
import contextlib
import itertools
import random
from collections.abc import Mapping
from typing import Any

from checker.client import SiteClient, list_scores
from checker.history import get_time
from checker.machine import Machine
from checker.membership import get_ready_members
from checker.site import Site
from checker.workload import RANKED_METRIC, compute_model_score
from harness import HarnessError
from swarmledger.errors import SwarmLedgerError

EVALUATOR_COUNT = 8
# Longer than the 20 merges that `keep_best` waits for any score.
SLOW_LAG_ROUNDS = 40
# Enough for every policy, and for slow scores of models that follow the other metric.
MIN_ROUND_COUNT = 120
SKIP_FRACTION = 0.05
CORRECTION_FRACTION = 0.2
# The sites disagree on the order of the models by this metric, so their weights decide.
DISPUTED_METRIC = "dice"
BEST_QUERIES = ((RANKED_METRIC, "max"), (DISPUTED_METRIC, "max"), (DISPUTED_METRIC, "min"))
READER_COUNT = 3
POLICY_PERIOD_ROUNDS = 14
INITIAL_POLICY_LINES = [f'retention.keep_best={{metric="{RANKED_METRIC}",mode="max",count=2}}', "retention.keep_last=2"]


def create_policy(count: int, keep_last: int, keep_every: int | None, metric: str = RANKED_METRIC) -> dict[str, Any]:
    keep_best = {"metric": metric, "mode": "max" if metric == RANKED_METRIC else "min", "count": count}
    return {"retention.keep_best": keep_best, "retention.keep_last": keep_last, "retention.keep_every": keep_every}


REPEATED_POLICIES = [create_policy(1, 4, None), create_policy(3, 2, 9), create_policy(2, 3, 18)]
# The other metric comes while slow scores are awaited, and only once, because it may prune the best model.
FIRST_POLICIES = [*REPEATED_POLICIES, create_policy(1, 2, None, DISPUTED_METRIC)]


class Scoring:
    def __init__(self, machine: Machine) -> None:
        self.machine, self.settings = machine, machine.settings
        self.is_ending = False
        # By member name, so that a replaced key's successor continues, and scores the last model again.
        self.scored_rounds: dict[str, int] = {}

    async def score_models(self, client: SiteClient) -> None:
        """Download and score each merged model in order. Every fourth evaluator lags by `SLOW_LAG_ROUNDS`."""
        site, name_index = client.site, int(client.site.name.removeprefix("site-"))
        generator = random.Random(client.random.random())
        while site not in self.machine.get_members():
            await asyncio.sleep(client.poll_seconds)
        first_round = self.scored_rounds.get(site.name, max(0, self.machine.latest_round - 1))
        for round_number in itertools.count(first_round) if name_index < EVALUATOR_COUNT else ():
            lag_rounds = SLOW_LAG_ROUNDS if name_index % 4 == 1 else 0
            while site.reported_round < round_number + (0 if self.machine.is_finished else lag_rounds):
                await asyncio.sleep(client.poll_seconds)
            hashes = self.machine.model_hashes
            if hashes[round_number] == hashes.get(round_number - 1) or generator.random() < SKIP_FRACTION:
                continue
            await client.read_model(round_number)
            value = compute_model_score(hashes[round_number]) + site.index
            scores = [(RANKED_METRIC, value), (DISPUTED_METRIC, generator.randrange(10**9))]
            if not lag_rounds and generator.random() < CORRECTION_FRACTION:
                scores.insert(0, (RANKED_METRIC, generator.choice((-(2**40), 2**40))))
            for metric, value in scores:
                while self.is_ending or not await client.send_evaluation(round_number, metric, value):
                    await asyncio.sleep(self.settings.interval_seconds / 2)
            self.scored_rounds[site.name] = round_number

    async def change_policies(self) -> None:
        """Each site sends the proposal itself. `training.policy` shows in every status which one is in effect."""
        machine = self.machine
        for index, policy in enumerate(itertools.chain(FIRST_POLICIES, itertools.cycle(REPEATED_POLICIES)), start=1):
            next_round, values = machine.latest_round + POLICY_PERIOD_ROUNDS, {**policy, "training.policy": index}
            while machine.latest_round < next_round:
                await asyncio.sleep(self.settings.interval_seconds)
            while not any(site.status.get("training", {}).get("policy") == index for site in machine.sites):
                if self.is_ending:
                    return
                await asyncio.gather(*(self.propose_policy(site, values) for site in get_ready_members(machine)))
                await asyncio.sleep(3 * self.settings.interval_seconds)

    async def propose_policy(self, site: Site, values: dict[str, Any]) -> None:
        self.machine.record("propose", site=site.site_id, kind="set", old=None, new=None, settings=values)
        # A fault may hit the site at any time; the proposal is repeated.
        with contextlib.suppress(SwarmLedgerError):
            await asyncio.to_thread(site.request, "POST", "/v1/proposals", {"type": "set", "settings": values})

    async def wait_for_min_round(self) -> None:
        await self.machine.wait_for_rounds(MIN_ROUND_COUNT - self.machine.latest_round)

    async def record_final_scores(self, clients: Mapping[Site, SiteClient]) -> None:
        """End the evaluations. A few members are then asked for all scores and models, and for `log --best`."""
        machine = self.machine
        if machine.is_finished:
            await asyncio.sleep(self.settings.refusal_limit_seconds)
        self.is_ending = True
        await (
            asyncio.sleep(self.settings.refusal_limit_seconds) if machine.is_finished else machine.wait_for_rounds(6)
        )
        for site in machine.get_members()[-READER_COUNT:]:
            try:
                await self.record_site_scores(site)
                for round_number in range(machine.latest_round):
                    await clients[site].read_model(round_number)
            except (HarnessError, SwarmLedgerError) as error:
                machine.record("error", site=site.site_id, message=str(error))

    async def record_site_scores(self, site: Site) -> None:
        def read_scores() -> list[list[list[Any]]]:
            rounds = range(site.get_status()["committed_round"] + 1)
            return [list_scores(site.request("GET", f"/v1/rounds/{number}/evaluations")) for number in rounds]

        sent_time, scores, answers = get_time(), await asyncio.to_thread(read_scores), []
        for metric, mode in BEST_QUERIES:
            answers.append(await self.machine.runner.run("log", site.path, "--best", metric, "--mode", mode))
        catalog = await asyncio.to_thread(site.request, "GET", "/v1/tensor-catalog")
        fields = {"scores": scores, "best": answers, "retained_models": catalog["retained_models"]}
        self.machine.record("final_scores", site=site.site_id, sent_time=sent_time, **fields)
