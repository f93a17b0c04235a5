"""The clients of one site: an observer of the ledger, a status poller and a trainer. They record and never judge.

A submission is recorded before it is sent, because it may be merged even if no answer arrives. Every attempt has its
own body, so an entry identifies the one request that it merged.
"""

import asyncio
import contextlib
import hashlib
import json
import random
from typing import Any

import aiohttp

from checker.history import get_time
from checker.machine import HASH_PREFIX_LENGTH, Machine, digest_json
from checker.site import Site
from checker.trainer import NO_ANSWER, LibraryTrainer
from checker.workload import (
    CHANGED_TENSORS,
    FIRST_OUTLIER_SEED,
    RANKED_METRIC,
    compute_model_score,
    encode_body,
    hash_bytes,
)
from harness.blinded_hash import blind_update_hash

BAD_SUBMISSION_KINDS = (
    *("stale", "wrong_base", "future", "zero_samples", "wrong_token"),
    *("non_finite", "wrong_shape", "missing_tensor", "truncated"),
)
# `Client` refuses the other kinds itself, or cannot express them.
LIBRARY_SUBMISSION_KINDS = ("valid", "stale", "non_finite")
LIBRARY_FRACTION = 0.5
# In an idle round, at most this many sites change a matrix, which is just above the default of `min_updates`.
MAX_IDLE_ROUND_TRAINER_COUNT = 4
# One in this many accepted updates is sent twice.
REPEAT_PERIOD = 20
EVALUATIONS_PER_ROUND = 3
MAX_EVALUATION_LAG_ROUNDS = 3
OTHER_METRICS = ("dice", "loss", "recall")
STATUS_FIELDS = ("state", "voting", "committed_round", "model_round", "training")


def list_scores(answer: dict[str, Any]) -> list[list[Any]]:
    """Return the member, the metric, the value and the sample count of each score in a round's evaluations."""
    return [
        [item["member"], metric, value, item.get("sample_counts", {}).get(metric, item["sample_count"])]
        for item in answer["evaluations"]
        for metric, value in item["metrics"].items()
    ]


class SiteClient:
    def __init__(self, machine: Machine, site: Site, session: aiohttp.ClientSession) -> None:
        self.machine, self.site, self.session = machine, site, session
        self.settings = machine.settings
        self.url = f"http://{self.settings.get_api_address(site.index)}/v1"
        self.token = (site.path / "api.token").read_text().strip()
        self.random = random.Random(f"{self.settings.seed}/{site.index}/{len(machine.recorder.previous_events)}")
        self.poll_seconds = min(self.settings.interval_seconds / 8, 1)
        self.trainer = LibraryTrainer(site, self.record)
        # Site sizes span two orders of magnitude.
        self.sample_count = int(20 * 100 ** random.Random(f"{self.settings.seed}/{site.index}").random())

    async def run(self, first_round: int | None = None) -> None:
        """After a restore, `first_round` is the last round of the backup."""
        observer = self.observe_rounds(first_round)
        await asyncio.gather(
            observer, self.poll_status(), self.probe_latest(), self.train_rounds(), self.evaluate_models()
        )

    def record(self, event_type: str, **fields: Any) -> None:
        self.machine.record(event_type, site=self.site.site_id, **fields)

    async def send_request(
        self, path: str, body: bytes | None = None, token: str | None = None, returns_hash: bool = False
    ) -> tuple[int, bytes]:
        """Return the status code and the response body, or its hex SHA-256 if `returns_hash`."""
        if not self.site.is_started:
            return NO_ANSWER, b""
        method, headers = "GET" if body is None else "PUT", {"Authorization": f"Bearer {token or self.token}"}
        try:
            async with self.session.request(method, self.url + path, data=body, headers=headers) as response:
                if returns_hash and response.status == 200:
                    digest = hashlib.sha256()
                    async for chunk in response.content.iter_any():
                        digest.update(chunk)
                    return 200, digest.hexdigest().encode()
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return NO_ANSWER, b""
        if response.status == 401 and token is None and self.reload_token(headers["Authorization"]):
            return NO_ANSWER, b""
        if response.status == 500:
            self.record("error", message=f"{method} {path} answered 500: {content[:300]!r}")
        return response.status, content

    def reload_token(self, refused_header: str) -> bool:
        """Return whether api.token differs from the refused one. Only a restore may replace it."""
        if self.site.has_lost_disk:
            with contextlib.suppress(FileNotFoundError):
                self.token = (self.site.path / "api.token").read_text().strip()
        return refused_header != f"Bearer {self.token}"

    async def observe_rounds(self, first_round: int | None) -> None:
        """Read every entry in order, by long polling. After a restart of the peer, read the last ones again."""
        next_round, start_count = max(self.machine.first_round, self.machine.latest_round), 0
        next_round = next_round if first_round is None else first_round
        while True:
            if start_count != self.site.start_count:
                next_round, start_count = max(0, next_round - 3), self.site.start_count
            status_code, body = await self.send_request(f"/rounds/{next_round}?wait=5")
            if status_code != 200:
                await asyncio.sleep(self.poll_seconds)
                continue
            if (reported_round := self.machine.record_report(self.site, body)) != next_round:
                self.record("error", message=f"GET /rounds/{next_round} returned round {reported_round}")
            if start_count == self.site.start_count:
                self.site.reported_round = max(self.site.reported_round, next_round)
            next_round += 1

    async def poll_status(self) -> None:
        previous: tuple[int, dict[str, Any]] | None = None
        while True:
            start_count = self.site.start_count
            status_code, body = await self.send_request("/status")
            if status_code == 200 and start_count == self.site.start_count and self.site.is_started:
                self.site.status = status = {**json.loads(body), "time": get_time()}
                if status["voting"]:
                    self.site.has_lost_disk = False
                    if status["state"] == "ready":
                        self.site.voting_rounds.add(status["committed_round"] + 1)
                fields = {key: status[key] for key in STATUS_FIELDS}
                fields["members_digest"] = digest_json(sorted(status["members"]))
                if previous != (start_count, fields):
                    previous = (start_count, fields)
                    self.record("status", bytes_received=status["bytes_received"], **fields)
            await asyncio.sleep(self.poll_seconds)

    async def probe_latest(self) -> None:
        """Ask once per round, and without a pause while a new process does not answer yet."""
        while True:
            sent_time, start_count = get_time(), self.site.start_count
            status_code, body = await self.send_request("/rounds/latest")
            if status_code != NO_ANSWER:
                round_number = self.machine.record_report(self.site, body) if status_code == 200 else None
                self.record("latest", sent_time=sent_time, status=status_code, round=round_number)
            await asyncio.sleep(self.poll_seconds)
            while status_code != NO_ANSWER and start_count == self.site.start_count:
                if get_time() > sent_time + self.settings.interval_seconds:
                    break
                await asyncio.sleep(self.poll_seconds)

    async def train_rounds(self) -> None:
        """A joiner trains in its first round even if it was refused as a learner, since `min_updates` may need it."""
        trained_round = refused_round = 0
        while True:
            is_outsider = self.site.status.get("state") in ("learner", "leaving", "removed")
            base_round = self.machine.latest_round if is_outsider else self.site.reported_round
            if not self.site.status or base_round < (refused_round if is_outsider else trained_round):
                await asyncio.sleep(self.poll_seconds / 4)
            elif is_outsider:
                if await self.submit_update(base_round + 1) != 202:
                    refused_round = base_round + 1
                await asyncio.sleep(self.poll_seconds)
            elif await self.read_model(base_round):
                await self.train_round(base_round + 1)
                trained_round = base_round + 1
            else:
                await asyncio.sleep(self.poll_seconds)

    async def read_model(self, round_number: int) -> bool:
        status_code, digest = await self.send_request(f"/rounds/{round_number}/model?wait=1", returns_hash=True)
        if status_code == 200:
            self.record("model", round=round_number, model_hash=digest.decode()[:HASH_PREFIX_LENGTH])
        elif status_code == 410:
            self.record("pruned", round=round_number)
        return status_code == 200

    def get_seconds_left(self, round_number: int) -> float | None:
        """Return the training time that the peer's last status leaves for the round, or None if it names none."""
        status = self.site.status
        if status.get("committed_round") != round_number - 1 or status["seconds_left"] is None:
            return None
        return float(round(status["time"] + status["seconds_left"] - get_time(), 3))

    def choose_content(self, round_number: int) -> str:
        """Some trainers change no matrix. All machines select the same idle rounds, in which hardly any does."""
        generator = random.Random(f"{self.settings.seed}/idle/{round_number}")
        if generator.random() < self.settings.bad_submission_fraction / 3:
            indices = range(self.settings.full_peer_count)
            trainer_count = generator.randint(0, min(len(indices), MAX_IDLE_ROUND_TRAINER_COUNT))
            is_idle = self.site.index not in generator.sample(indices, trainer_count)
        else:
            is_idle = self.random.random() < self.settings.bad_submission_fraction / 6
        return self.random.choice(list(CHANGED_TENSORS)) if is_idle else "trained"

    async def train_round(self, round_number: int) -> None:
        content = self.choose_content(round_number)
        if content != "trained" or self.random.random() < LIBRARY_FRACTION:
            await self.trainer.fetch_task()
        is_straggler = self.random.random() < self.settings.straggler_fraction
        delay_fraction = self.random.uniform(0.7, 1.5) if is_straggler else self.random.uniform(0, 0.4)
        await asyncio.sleep(delay_fraction * self.settings.interval_seconds)
        if self.random.random() < self.settings.bad_submission_fraction:
            await self.submit_update(round_number, self.random.choice(BAD_SUBMISSION_KINDS))
        outcome_path = f"/rounds/{round_number}/update"
        status_code = await self.submit_update(round_number, content=content)
        if status_code == 202 and self.random.random() < self.settings.bad_submission_fraction / 3:
            await self.submit_update(round_number)
        retry_time = get_time() + self.settings.interval_seconds / 2
        while self.site.reported_round < round_number:
            await asyncio.sleep(self.poll_seconds / 4)
            if get_time() > retry_time and self.site.reported_round < round_number:
                if (await self.send_request(outcome_path))[0] in (404, 503):
                    await self.submit_update(round_number, content=content)
                retry_time = get_time() + self.settings.interval_seconds / 2
        status_code, body = await self.send_request(outcome_path)
        if status_code == 200:
            self.record("outcome", round=round_number, state=json.loads(body)["state"])
        if self.random.random() < 0.05:
            await self.read_model(self.random.randrange(round_number))

    async def evaluate_models(self) -> None:
        """Score recent models with concurrent requests, and read the scores of random rounds."""
        generator = random.Random(self.random.random())
        while True:
            await asyncio.sleep(self.settings.interval_seconds)
            known_round = self.site.reported_round
            if known_round < 1 or generator.random() > EVALUATIONS_PER_ROUND / self.settings.full_peer_count:
                continue
            round_number = max(0, known_round - generator.randint(0, MAX_EVALUATION_LAG_ROUNDS))
            if round_number in self.machine.model_hashes and not self.settings.scores_every_model:
                metrics = [RANKED_METRIC, *generator.sample(OTHER_METRICS, 2)]
                value = compute_model_score(self.machine.model_hashes[round_number]) + self.site.index
                await asyncio.gather(*(self.send_evaluation(round_number, metric, value) for metric in metrics))
            round_number = generator.randrange(known_round)
            status_code, content = await self.send_request(f"/rounds/{round_number}/evaluations")
            if status_code == 200 and self.site.reported_round >= known_round:
                scores = list_scores(json.loads(content))
                self.record("evaluations", round=round_number, known_round=known_round, scores=scores)

    async def send_evaluation(self, round_number: int, metric: str, value: int) -> bool:
        """Return whether it was acknowledged. Each metric has its own sample count."""
        if not self.site.is_started:
            return False
        sample_count = self.sample_count + (RANKED_METRIC, *OTHER_METRICS).index(metric)
        body = json.dumps({"sample_count": sample_count, "metrics": {metric: value}}).encode()
        fields, sent_time = {"round": round_number, "score": [self.site.name, metric, value, sample_count]}, get_time()
        self.record("evaluation_request", time=sent_time, **fields)
        if is_acknowledged := (await self.send_request(f"/rounds/{round_number}/evaluation", body))[0] == 200:
            self.record("evaluation", sent_time=sent_time, **fields)
        return is_acknowledged

    async def submit_update(self, round_number: int, kind: str = "valid", content: str = "trained") -> int:
        model_hashes = self.machine.model_hashes
        base_hash = model_hashes.get(round_number - 1)
        if kind == "stale":
            round_number, base_hash = round_number - 1, model_hashes.get(round_number - 2)
        elif kind == "future":
            round_number += 1000
        elif kind == "wrong_base":
            older_hash = model_hashes.get(round_number - 2)
            base_hash = older_hash if older_hash != base_hash else None
        if base_hash is None or not self.site.is_started:
            return NO_ANSWER
        sample_count = 0 if kind == "zero_samples" else self.sample_count + self.random.randrange(10)
        update_seed = self.random.getrandbits(48)
        current_task = self.trainer.find_current_task(round_number)
        base_model = current_task.weights if current_task else {}
        content = content if base_model else "trained"
        may_diverge = (kind, content) == ("valid", "trained")
        if may_diverge and self.random.random() < self.settings.bad_submission_fraction / 3:
            update_seed += FIRST_OUTLIER_SEED
        async with self.machine.transfer_semaphore:
            generate_update = self.machine.workload.generate_update
            tensors = await asyncio.to_thread(generate_update, update_seed, kind, content, base_model)
            body = await asyncio.to_thread(encode_body, tensors, kind)
            full_hash = await asyncio.to_thread(hash_bytes, body)
        update_hash = full_hash[:HASH_PREFIX_LENGTH]
        blinded_hash = blind_update_hash(
            self.site.private_key, self.site.study_id, round_number, bytes.fromhex(full_hash)
        )
        self.record(
            "submit",
            round=round_number,
            kind=kind,
            content=content,
            base_model_hash=base_hash[:HASH_PREFIX_LENGTH],
            sample_count=sample_count,
            seed=update_seed,
            update_hash=update_hash,
            blinded_hash=blinded_hash.hex()[:HASH_PREFIX_LENGTH],
        )
        path = f"/rounds/{round_number}/update?base_model_hash={base_hash}&sample_count={sample_count}"
        if kind in LIBRARY_SUBMISSION_KINDS and (task := self.trainer.tasks.get(round_number)):
            status_code, answer = await self.trainer.submit_update(task, tensors, sample_count)
        else:
            status_code, answer = await self.put_update(path, body, "0" * 64 if kind == "wrong_token" else None)
        if status_code not in (NO_ANSWER, 500):
            fields = {"status": status_code, "error": answer.get("error")}
            seconds_left = self.get_seconds_left(round_number)
            self.record("answer", update_hash=update_hash, seconds_left=seconds_left, **fields)
            if status_code == 202 and (seconds_left or 0) > 0 and may_diverge and update_seed < FIRST_OUTLIER_SEED:
                self.machine.timely_rounds.append(round_number)
            if status_code == 202 and not answer["update_hash"].startswith(update_hash):
                self.record("error", message=f"update {update_hash} was acknowledged as {answer['update_hash']}")
        if status_code == 202 and update_seed % REPEAT_PERIOD == 0:
            repeat_status_code, answer = await self.put_update(path, body)
            if repeat_status_code not in (NO_ANSWER, 500):
                self.record("repeat", update_hash=update_hash, error=answer.get("error"))
        return status_code

    async def put_update(self, path: str, body: bytes, token: str | None = None) -> tuple[int, dict[str, Any]]:
        status_code, response_body = await self.send_request(path, body, token)
        return status_code, {} if status_code in (NO_ANSWER, 500) else json.loads(response_body)
