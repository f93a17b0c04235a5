"""A site's stand-in trainer, as one thread that reports what it observes as events.

It uses `Client.iter_tasks` and `Task.submit`, as a training script does, and only what every release's client offers.
Updates are generated before the timed window, and models are checked after it.
A site that was down rejoins by itself, from the newest model. Keys of events that end in `_time` are monotonic times.
"""

import contextlib
import hashlib
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from benchmarks.scenario import Scenario
from benchmarks.slowest_link import find_upload_end
from benchmarks.workload import SHARED_VARIANT_COUNT, Weights, get_site_index
from swarmledger import Client
from swarmledger.client.http import HttpStatusError, PeerUnreachableError
from swarmledger.client.update import encode_weights

_LONG_POLL_SECONDS = 5
_RETRY_SECONDS = 0.1
_SAMPLE_SECONDS = 0.1


class Schedule:
    """What the controller has announced to one process: ("start", round) with a time, and ("finished", round)."""

    def __init__(self) -> None:
        self._values: dict[tuple[str, int], float | None] = {}
        self._condition = threading.Condition()

    def set_value(self, key: tuple[str, int], value: float | None) -> None:
        with self._condition:
            self._values[key] = value
            self._condition.notify_all()

    def wait_for_value(self, key: tuple[str, int], timeout_seconds: float | None = None) -> float | None:
        with self._condition:
            self._condition.wait_for(lambda: key in self._values, timeout_seconds)
            return self._values.get(key)


class SharedVariants:
    """The newest round's update variants, generated once for all sites of one process."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.round = 0
        self.values: list[np.ndarray] = []


class SiteDriver:
    def __init__(
        self,
        scenario: Scenario,
        site_index: int,
        site_directory: Path,
        schedule: Schedule,
        variants: SharedVariants,
        send_event: Callable[[dict], None],
    ) -> None:
        self._scenario, self._workload = scenario, scenario.workload
        self._site_index = site_index
        self._schedule, self._variants, self._send_event = schedule, variants, send_event
        self._client = Client(site_directory)
        self._tasks = self._client.iter_tasks()
        self._task = None
        self._weights: Weights = {}
        self._is_sampled = site_index in scenario.sampled_sites
        self._update_values = None if self._workload.shares_variants else self._workload.allocate_values()
        self._model_round = 0
        self._checked_round = -1
        self._base_blocks: dict[int, np.ndarray] = {}
        self._traffic_samples: list[tuple[float, int]] = []
        self._pending_checks: list[tuple[dict, str, dict, dict]] = []

    def run_rounds(self) -> None:
        self._adopt_model(0)
        while self._model_round < self._scenario.rounds:
            if self._scenario.is_synchronized:
                self._train_until_start_time(self._model_round + 1)
            else:
                self._train_until_deadline(self._model_round + 1)
            self._adopt_model(self._model_round + 1)
        self._schedule.wait_for_value(("finished", self._scenario.rounds))
        self._check_model()
        self._reproduce_blocks()
        self._client.close()
        self._report_event("prepared", self._model_round)

    def _train_until_start_time(self, round_number: int) -> None:
        self._schedule.wait_for_value(("finished", round_number - 1))
        status = self._wait_for_status()
        update = self._prepare_update(round_number)
        self._report_event("prepared", round_number - 1)
        start_time = self._schedule.wait_for_value(("start", round_number))
        self._submit_on_schedule(round_number, update, status, start_time + self._scenario.spread_seconds)

    def _train_until_deadline(self, round_number: int) -> None:
        status = self._wait_for_status()
        seconds_left = (status["seconds_left"] or 0) if status["committed_round"] < round_number else 0
        last_submit_time = time.monotonic() + seconds_left
        # The `baseline` commit does not report the deadline; the end of `seconds_left` is a lower bound on it.
        deadline_time = time.monotonic() + status.get("seconds_to_deadline", seconds_left)
        # Hashing and generating would take CPU from sites that are still adopting the model.
        free_seconds = max(0, seconds_left - self._scenario.spread_seconds)
        self._schedule.wait_for_value(("finished", round_number - 1), free_seconds / 2)
        update = self._prepare_update(round_number)
        self._report_event("prepared", round_number - 1)
        if status["committed_round"] < round_number:
            self._report_event("deadline", round_number, deadline_time=deadline_time)
        self._submit_on_schedule(round_number, update, status, last_submit_time)

    def _submit_on_schedule(self, round_number: int, update: Weights | None, status: dict, last_time: float) -> None:
        if status["committed_round"] >= round_number or update is None:
            return
        fault, counts = self._scenario.get_fault(round_number), (self._scenario.peers, len(self._scenario.hosts))
        if fault and fault.is_victim(self._site_index, get_site_index(status["leader"]), *counts):
            self._report_event("victim", round_number, fault_time=last_time + self._scenario.fault_delay_seconds)
        if self._site_index in self._scenario.get_stragglers(round_number):
            return
        submit_time = last_time - self._scenario.get_lead_seconds(round_number, self._site_index)
        time.sleep(max(0, submit_time - time.monotonic()))
        if self._scenario.has_slowest_link(self._site_index):
            self._traffic_samples = [self._sample_traffic()]
        start_time = time.monotonic()
        self._task.submit(update, self._scenario.site_sample_counts[self._site_index])
        self._report_event("submitted", round_number, start_time=start_time, end_time=time.monotonic())

    def _adopt_model(self, round_number: int) -> None:
        """Obtain the model of `round_number`, or a newer one if the peer has skipped it, and read all its bytes."""
        commit_time = self._wait_for_commit(round_number) if self._is_sampled else None
        self._weights = {}
        self._task = task = next(self._tasks, None)
        if task is None:
            model = self._client.get_model(timeout_seconds=None)
            self._weights, self._model_round, model_hash = model.weights, model.round, model.model_hash
        else:
            self._weights, self._model_round, model_hash = task.weights, task.round - 1, task.base_model_hash
        for array in self._weights.values():
            array.view(np.uint32).max(initial=0)
        end_time = time.monotonic()
        if not self._is_sampled:
            self._weights.clear()
        if commit_time is None or self._model_round != round_number:
            commit_time = end_time
        self._report_event(
            "adopted", self._model_round, commit_time=commit_time, end_time=end_time, model_hash=model_hash
        )

    def _wait_for_commit(self, round_number: int) -> float | None:
        """Return None after an outage, which the client then waits through."""
        samples, self._traffic_samples = self._traffic_samples, []
        with contextlib.suppress(HttpStatusError, PeerUnreachableError):
            while self._client.get_entry(round_number, _SAMPLE_SECONDS if samples else _LONG_POLL_SECONDS) is None:
                if samples:
                    samples.append(self._sample_traffic())
            if samples:
                self._report_event(
                    "uploaded", round_number, start_time=samples[0][0], end_time=find_upload_end(samples)
                )
            return time.monotonic()
        return None

    def _sample_traffic(self) -> tuple[float, int]:
        return time.monotonic(), retry_request(self._client.get_status)["bytes_sent"]

    def _prepare_update(self, round_number: int) -> Weights | None:
        """Check the base model and generate the update. Return None if a later round is already open."""
        self._check_model()
        if self._update_values is not None:
            self._workload.fill_variant(self._weights, round_number, self._site_index, self._update_values)
            return self._workload.view_tensors(self._update_values)
        with self._variants.lock:
            if self._variants.round < round_number:
                self._generate_variants(round_number)
            round_of_values, values = self._variants.round, self._variants.values
        is_current = round_of_values == round_number
        return self._workload.assemble_update(values, round_number, self._site_index) if is_current else None

    def _generate_variants(self, round_number: int) -> None:
        try:
            base = self._client.get_model(round_number - 1, _LONG_POLL_SECONDS).weights
        except (HttpStatusError, PeerUnreachableError):
            return
        variants = [self._workload.allocate_values() for _ in range(SHARED_VARIANT_COUNT)]
        for variant, values in enumerate(variants):
            self._workload.fill_variant(base, round_number, variant, values)
        self._variants.round, self._variants.values = round_number, variants

    def _check_model(self) -> None:
        """Report the entries since the last check, and the hash and this site's blocks of the downloaded model."""
        for round_number in range(self._checked_round + 1, self._model_round + 1):
            entry = retry_request(lambda round_number=round_number: self._client.get_entry(round_number))
            summary = _summarize_entry(entry) if self._is_sampled else None
            hashes = {name: entry[name] for name in ("entry_hash", "model_hash")}
            self._report_event("entry", round_number, **hashes, summary=summary)
        if self._is_sampled:
            base_blocks = self._base_blocks if self._checked_round == self._model_round - 1 else {}
            self._base_blocks = {
                index: self._workload.copy_block(self._weights, index)
                for index in self._scenario.get_checked_blocks(self._site_index)
            }
            model_hash = hashlib.sha256()
            for part in encode_weights(self._weights)[1]:
                model_hash.update(part)
            self._pending_checks.append((entry, model_hash.hexdigest(), base_blocks, self._base_blocks))
        self._checked_round = self._model_round
        # With deadlines or a recovering site the next round does not wait, so this is left to the end of the run.
        if self._scenario.is_synchronized and not self._scenario.faults:
            self._reproduce_blocks()

    def _reproduce_blocks(self) -> None:
        while self._pending_checks:
            entry, model_hash, base_blocks, blocks = self._pending_checks.pop(0)
            wrong_blocks = [
                index
                for index, base in base_blocks.items()
                if self._workload.merge_block(base, index, entry).tobytes() != blocks[index].tobytes()
            ]
            fields = {"model_hash": model_hash, "blocks": list(base_blocks), "wrong_blocks": wrong_blocks}
            self._report_event("verified", entry["round"], **fields)

    def _wait_for_status(self) -> dict:
        while (status := retry_request(self._client.get_status))["state"] != "ready":
            if status["committed_round"] > self._model_round:
                break
            time.sleep(_RETRY_SECONDS)
        return status

    def _report_event(self, event_type: str, round_number: int, **fields: object) -> None:
        self._send_event({"type": event_type, "site": self._site_index, "round": round_number, **fields})


def _summarize_entry(entry: dict) -> dict:
    return {
        "leader": entry["leader"],
        "changes": [change["type"] for change in entry["changes"]],
        "merged": [(get_site_index(update["member"]), update["sample_count"]) for update in entry["updates"]],
        "narrow_code_bits": [update["code_bits"] for update in entry["updates"] if "code_bits" in update],
        "excluded": [(get_site_index(item["member"]), item["reason"]) for item in entry["excluded"]],
    }


def retry_request(send_request: Callable[[], dict | None]) -> dict:
    while True:
        try:
            if (response := send_request()) is not None:
                return response
        except HttpStatusError as error:
            if error.status_code not in (404, 503):
                raise
        except PeerUnreachableError:
            pass
        time.sleep(_RETRY_SECONDS)
