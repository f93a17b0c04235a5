"""The trainer's client.

A task is created only from a status that was read after its model's download, so its `seconds_left` is current and its
base model is the newest committed one. All state of a training loop lives in the `iter_tasks` generator.
"""

import contextlib
import functools
import os
import time
from collections.abc import Generator, Iterable, Mapping
from pathlib import Path
from typing import Any, Self, SupportsFloat, SupportsIndex

from numpy.typing import ArrayLike, NDArray

from swarmledger.client.buffers import prepare_spare_buffer
from swarmledger.client.http import DEFAULT_TIMEOUT_SECONDS, ApiConnection, HttpStatusError
from swarmledger.client.model import (
    Model,
    WeightReceiver,
    Weights,
    download_model,
    download_published_model,
    format_model_path,
    read_into_arrays,
    read_weights,
)
from swarmledger.client.presence import TrainerLease, announce_training
from swarmledger.client.privacy import PrivacyRun
from swarmledger.client.retry import MIN_DELAY_SECONDS, Backoff, logger
from swarmledger.client.score_histograms import DEFAULT_BIN_COUNT, create_score_histograms
from swarmledger.client.statistics import create_submission, fetch_total, send_submission
from swarmledger.client.task import Outcome, Task, fetch_outcome
from swarmledger.client.update import Metrics, create_evaluation
from swarmledger.code_hash import check_code_hash, get_declared_code_hash
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.preprocessing import check_preprocessing_fingerprint
from swarmledger.text import format_evaluator_refusal

TERMINAL_STATES = frozenset({"finished", "leaving", "removed"})
_LONG_POLL_SECONDS = 5.0
# The peer ends a longer wait by itself.
_MAX_POLL_SECONDS = 300.0
_UNCOMMITTED_CODES = frozenset({"not_committed", "recovering", "no_quorum"})

Status = dict[str, Any]


class Scores(list[dict[str, Any]]):
    """They may be outdated unless `is_confirmed`, which means that the peer has caught up since its start."""

    is_confirmed: bool


class Client:
    """Connects to the peer of `site_directory`, or without it to SWARMLEDGER_URL with SWARMLEDGER_TOKEN_FILE.

    With `dry_run`, `Task.submit` and the `submit_*` methods check their arguments and send nothing.
    Unless `preprocessing_fingerprint` equals the study's setting, the client gets no task and reports no score.
    """

    def __init__(
        self,
        site_directory: str | os.PathLike[str] | None = None,
        *,
        dry_run: bool = False,
        preprocessing_fingerprint: str | None = None,
    ) -> None:
        if not isinstance(preprocessing_fingerprint, str | None):
            raise TypeError(
                f"preprocessing_fingerprint must be a str, got {type(preprocessing_fingerprint).__name__}; "
                "convert it with swarmledger.preprocessing.hash_preprocessing"
            )
        self._preprocessing_fingerprint = preprocessing_fingerprint
        if site_directory is None:
            self._connection = ApiConnection.from_environment()
        else:
            self._connection = ApiConnection.from_site(Path(site_directory).expanduser())
        self.dry_run = dry_run
        self.receive_weights: WeightReceiver = read_weights
        """The callbacks replace it, to stream each model into their module."""
        self._is_closed = False
        self._has_warned = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """End `iter_tasks` after its current request. Another thread may call this."""
        self._is_closed = True

    def get_status(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Status:
        """Return `GET /v1/status`. Raises PeerUnreachableError if the peer is down."""
        status: Status = self._connection.request_json("GET", "/v1/status", timeout_seconds=timeout_seconds)
        return status

    def get_entry(self, round_number: int, wait_seconds: float = 0) -> dict[str, Any] | None:
        """Return the ledger entry of `round_number`, or None if it is not committed within `wait_seconds`.

        A peer that has not caught up by then cannot know that, and its `recovering` or `no_quorum` is raised.
        """
        deadline = time.monotonic() + wait_seconds
        while True:
            poll_seconds = min(max(deadline - time.monotonic(), 0), _MAX_POLL_SECONDS)
            path = f"/v1/rounds/{round_number}?wait={poll_seconds:.3f}"
            try:
                return dict(self._connection.request_json("GET", path, None, poll_seconds + DEFAULT_TIMEOUT_SECONDS))
            except HttpStatusError as error:
                if error.code not in _UNCOMMITTED_CODES:
                    raise
                if time.monotonic() >= deadline:
                    if error.code == "not_committed":
                        return None
                    raise
            time.sleep(MIN_DELAY_SECONDS)

    def get_tensor_catalog(self) -> dict[str, Any]:
        """Return `GET /v1/tensor-catalog`, which describes the study's local tensors. Waits through outages."""
        return dict(Backoff().retry_call(lambda: self._connection.request_json("GET", "/v1/tensor-catalog")))

    def get_outcome(self, round_number: int) -> Outcome | None:
        """Return the outcome of this site's update for `round_number`, or None if the peer has none."""
        return fetch_outcome(self._connection, round_number)

    def get_model(
        self,
        round_number: int | None = None,
        timeout_seconds: float | None = 300,
        *,
        destination: Weights | None = None,
    ) -> Model:
        """Download the model of a committed round, by default the newest. Retries outages for `timeout_seconds`.

        With a `destination`, the model overwrites those arrays. After an error they may hold a part of it.
        """
        backoff, receive_weights = Backoff(timeout_seconds), self._select_receiver(destination)
        selected_round = pruned_round = None
        while True:
            try:
                connection = self._connection.limit_timeouts(backoff.attempt_timeout_seconds)
                selected_round = self._get_latest_round(connection) if round_number is None else round_number
                return download_model(connection, selected_round, 0, receive_weights)
            except SwarmLedgerError as error:
                # Retention can prune the newest model between the two requests. The next one is then a later round's.
                is_pruned = round_number is None and isinstance(error, HttpStatusError) and error.code == "pruned"
                if is_pruned and selected_round != pruned_round and not backoff.is_expired:
                    pruned_round = selected_round
                else:
                    backoff.handle_error(error)

    def submit_evaluation(
        self,
        round_number: int,
        metrics: Metrics,
        sample_count: SupportsIndex | None = None,
        timeout_seconds: float | None = 300,
    ) -> None:
        """Report this site's score of the model of `round_number`. Retries outages for `timeout_seconds`.

        `sample_count` is the number of samples behind `metrics`. Without it, the score has the weight of the site's
        last merged update, and no output states a count.
        """
        self._send_evaluation(f"/v1/rounds/{round_number}", create_evaluation(metrics, sample_count), timeout_seconds)

    def get_evaluations(self, round_number: int) -> Scores:
        """Return the `member`, `sample_count` and `metrics` of every member's score of a round's model."""
        return self._fetch_scores(round_number, "evaluations")

    def get_evaluator_scores(self, round_number: int) -> Scores:
        """Return the evaluators' scores of the model of `round_number`, with the fields of `get_evaluations`."""
        return self._fetch_scores(round_number, "evaluator_scores")

    def list_published_models(self) -> list[dict[str, Any]]:
        """Return the `name`, `model_hash`, `publisher`, `is_retracted` and `evaluations` of each published model."""
        return list(self._connection.request_json("GET", "/v1/models")["models"])

    def get_published_weights(
        self, name: str, timeout_seconds: float | None = 300, *, destination: Weights | None = None
    ) -> Weights:
        """Download a published model. The other parameters are those of `get_model`."""
        backoff, receive_weights = Backoff(timeout_seconds), self._select_receiver(destination)
        while True:
            try:
                connection = self._connection.limit_timeouts(backoff.attempt_timeout_seconds)
                return download_published_model(connection, name, receive_weights)
            except SwarmLedgerError as error:
                backoff.handle_error(error)

    def submit_published_evaluation(
        self,
        name: str,
        metrics: Metrics,
        sample_count: SupportsIndex | None = None,
        timeout_seconds: float | None = 300,
    ) -> None:
        """Report this site's score of a published model. Retries outages for `timeout_seconds`."""
        self._send_evaluation(format_model_path(name), create_evaluation(metrics, sample_count), timeout_seconds)

    def submit_statistics(
        self,
        name: str,
        arrays: Mapping[str, ArrayLike],
        members: Iterable[str] | None = None,
        timeout_seconds: float | None = 300,
    ) -> None:
        """Add this site's counts or sums, masked, to the statistic `name`. Retries outages for `timeout_seconds`.

        `members` names the contributors, by default every member. The call may be repeated, but not with other values.
        """
        body = create_submission(name, arrays, members)
        if not self.dry_run:
            send_submission(self._connection, name, body, timeout_seconds)

    def submit_score_histogram(
        self,
        name: str,
        labels: ArrayLike,
        scores: ArrayLike,
        *,
        from_logits: bool = False,
        bin_count: int = DEFAULT_BIN_COUNT,
        sample_set: str | None = None,
        members: Iterable[str] | None = None,
        timeout_seconds: float | None = 300,
    ) -> None:
        """Add this site's samples to the statistic `name`, from which `report` computes a pooled ROC curve and AUC.

        `labels` are 0 or 1, and `scores` the probabilities of 1, or its logits with `from_logits`. Only two histograms
        leave the site, under the rules of `submit_statistics`. `sample_set` names the samples, if they are not those of
        the earlier curves. Only curves of different sample sets may differ by one or two contributors.
        """
        arrays = create_score_histograms(
            labels, scores, from_logits=from_logits, bin_count=bin_count, sample_set=sample_set
        )
        self.submit_statistics(name, arrays, members, timeout_seconds)

    def get_statistics(self, name: str, timeout_seconds: float | None = 300) -> dict[str, NDArray[Any]]:
        """Return the totals of the statistic `name`. Waits up to `timeout_seconds` for the last contributor."""
        return fetch_total(self._connection, name, timeout_seconds)

    def create_privacy_run(self, noise_multiplier: SupportsFloat, sampling_rate: SupportsFloat) -> PrivacyRun:
        """For a study with `[privacy]`: return the counter of this process's DP-SGD steps, which `submit` declares."""
        return PrivacyRun(self._connection, noise_multiplier, sampling_rate, self.dry_run)

    def poll_task(self) -> Task | None:
        """Return the open round's task if the peer has no update for it, and otherwise None. Does not wait or retry.

        The client keeps no reference to the task: if the peer loses the update, the next call returns a new task.
        """
        status = self._fetch_trainer_status()
        if not self._can_train(status) or self.get_outcome(status["committed_round"] + 1) is not None:
            return None
        if not self.dry_run:
            announce_training(self._connection)
        model = self._download_base_model(status, 0, self.receive_weights)
        return self._create_task(model, self._fetch_trainer_status(), self.receive_weights)

    def iter_tasks(self, *, destination: Weights | None = None) -> Generator[Task, None, None]:
        """Yield one task per open round until the study finishes or this site leaves it. Waits through outages.

        A round gets another task if its update was submitted, but neither the peer nor this client has it any more.
        With a `destination`, each task's `weights` are those arrays, which have a whole model only when it is yielded.
        """
        previous_task, receive_weights = None, self._select_receiver(destination)
        lease = TrainerLease(self._connection)
        with contextlib.ExitStack() as on_exit:
            on_exit.callback(lease.close)
            while (task := self._wait_for_task(previous_task, lease, receive_weights)) is not None:
                is_first_task = previous_task is None
                previous_task = task
                try:
                    yield task
                except GeneratorExit:
                    # `next(client.iter_tasks())` closes the generator too, and is no training loop.
                    if not is_first_task:
                        self.warn_about_early_stop(task)
                    elif not self.dry_run:
                        on_exit.pop_all()
                        task.adopt_lease(lease)
                    raise

    def end_training(self) -> None:
        """State that this site submits no more updates, until a trainer starts here again. Call it after the last one.

        Rounds with `close_early` then do not wait for the site, and nobody warns about its trainer. An outage of the
        peer is logged, and not raised.
        """
        self._has_warned = True
        if self.dry_run:
            return
        try:
            self._connection.request_json("POST", "/v1/trainer/end")
        except SwarmLedgerError as error:
            logger.warning("the end of training was not reported: %s; run `swarmledger end-training SITE_DIR`", error)

    def warn_about_early_stop(self, task: Task) -> None:
        """Log once what it means for the study that `task` is this script's last one."""
        if self.dry_run or self._is_closed or self._has_warned or task.round == task.max_rounds:
            return
        self._has_warned = True
        logger.warning(
            "this script stops training in round %d, but the study %s. Later models lack this site's data, and the "
            "other sites stall if fewer than min_updates of them are left. Train until the study ends the loop, "
            "or end the study with `swarmledger study finish`.",
            task.round,
            "has no max_rounds" if task.max_rounds is None else f"runs until round {task.max_rounds}",
        )

    def _fetch_scores(self, round_number: int, field_name: str) -> Scores:
        document = self._connection.request_json("GET", f"/v1/rounds/{round_number}/evaluations")
        scores = Scores(document.get(field_name, ()))
        scores.is_confirmed = document["is_confirmed"]
        if not scores.is_confirmed:
            logger.warning(
                "the scores of round %d may be outdated: the peer has not caught up with a majority since its start",
                round_number,
            )
        return scores

    def _send_evaluation(self, model_path: str, evaluation: dict[str, Any], timeout_seconds: float | None) -> None:
        backoff = Backoff(timeout_seconds)
        if self._preprocessing_fingerprint is not None:
            evaluation["preprocessing_fingerprint"] = self._preprocessing_fingerprint
        while not self.dry_run:
            try:
                connection = self._connection.limit_timeouts(backoff.attempt_timeout_seconds)
                connection.request_command("PUT", f"{model_path}/evaluation", evaluation)
                return
            except SwarmLedgerError as error:
                backoff.handle_error(error)

    def _fetch_trainer_status(self) -> Status:
        """Refuse other preprocessing or code before any training. A peer that is behind may have outdated settings."""
        status = self.get_status()
        if status.get("role") == "evaluator" and status["state"] not in ("recovering", "no_quorum"):
            raise RequestError("not_member", format_evaluator_refusal(status["name"]))
        if status["state"] in ("ready", "paused", "finished") or self._can_train(status):
            check_preprocessing_fingerprint(self._preprocessing_fingerprint, status.get("preprocessing_fingerprint"))
        # A dry run may test code that is not proposed yet.
        if status["state"] in ("ready", "paused") and not self.dry_run:
            check_code_hash(get_declared_code_hash(), (status.get("code") or {}).get("hash"))
        return status

    def _select_receiver(self, destination: Weights | None) -> WeightReceiver:
        if not isinstance(destination, Mapping | None):
            raise TypeError(f"destination must map tensor names to arrays, got {type(destination).__name__}")
        return self.receive_weights if destination is None else functools.partial(read_into_arrays, destination)

    def _wait_for_task(
        self, previous_task: Task | None, lease: TrainerLease, receive_weights: WeightReceiver
    ) -> Task | None:
        backoff = Backoff()
        model = None
        is_first_task = previous_task is None
        while not self._is_closed:
            try:
                status = self._fetch_trainer_status()
                if status["state"] in TERMINAL_STATES:
                    break
                # A new lease would undo `end_training`.
                if not self.dry_run and (is_first_task or status.get("trainer") != "ended"):
                    lease.renew(is_lost=status.get("trainer") == "lost")
                if status["state"] == "forked":
                    raise SwarmLedgerError(status["warnings"][0])
                if previous_task is not None and status["committed_round"] < previous_task.round:
                    if status["state"] == "ready":
                        if previous_task.resubmit_if_lost():
                            self._wait_for_commit(previous_task.round)
                        else:
                            previous_task = None
                        backoff = Backoff()
                        continue
                elif (task := self._create_task(model, status, receive_weights)) is not None:
                    return task
                elif self._should_download(model, status):
                    model = None  # Frees the outdated model before the next one is allocated.
                    model = self._download_base_model(status, _LONG_POLL_SECONDS, receive_weights)
                    continue
                backoff.sleep(f"the peer's state is {status['state']}")
            except SwarmLedgerError as error:
                backoff.handle_error(error)
        return None

    def _wait_for_commit(self, round_number: int) -> None:
        """Wait for one long poll, without the entry, whose size grows with the number of members."""
        path = f"/v1/rounds/{round_number}?wait={_LONG_POLL_SECONDS:g}&brief=true"
        try:
            self._connection.request_json("GET", path, None, _LONG_POLL_SECONDS + DEFAULT_TIMEOUT_SECONDS)
        except HttpStatusError as error:
            if error.code != "not_committed":
                raise

    def _should_download(self, model: Model | None, status: Status) -> bool:
        is_current = model is not None and model.round == status["committed_round"]
        return not is_current and (status["state"] in ("ready", "catching_up") or self._can_train(status))

    def _download_base_model(
        self, status: Status, wait_seconds: float, receive_weights: WeightReceiver
    ) -> Model | None:
        try:
            return download_model(self._connection, status["committed_round"], wait_seconds, receive_weights)
        except HttpStatusError as error:
            # A newer round was committed, or the peer restarted, after `status` was read.
            if error.code in ("pruned", "not_committed"):
                return None
            raise

    def _create_task(self, model: Model | None, status: Status, receive_weights: WeightReceiver) -> Task | None:
        if model is None or model.round != status["committed_round"] or not self._can_train(status):
            return None
        if receive_weights is read_weights:
            prepare_spare_buffer(model.layout.data_size)
        return Task(self._connection, model, status, self.dry_run)

    def _can_train(self, status: Status) -> bool:
        """A dry run needs no open round, so that a site can test its script before the study starts or admits it."""
        if status["model_round"] != status["committed_round"]:
            return False
        if self.dry_run and status["state"] in ("paused", "learner", "no_quorum"):
            return True
        return bool(status["state"] == "ready" and status["seconds_left"] is not None)

    def _get_latest_round(self, connection: ApiConnection) -> int:
        status = self.get_status(min(DEFAULT_TIMEOUT_SECONDS, connection.max_timeout_seconds))
        if status["state"] in TERMINAL_STATES:
            # The other members may have stopped, and /v1/rounds/latest needs a majority.
            uses_held_model = status["state"] != "finished" and status["model_round"] is not None
            return int(status["model_round" if uses_held_model else "committed_round"])
        return int(connection.request_json("GET", "/v1/rounds/latest")["round"])
