"""Rank 0's conversation with the peer: one task at a time, its update, and the score of the last model."""

import logging
import os
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from swarmledger.client.client import Client
from swarmledger.client.model import WeightReceiver
from swarmledger.client.retry import Backoff
from swarmledger.client.task import Task
from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.metric_schedule import RoundScore, ScoreHistory

logger = logging.getLogger("swarmledger.torch")

# The other members may already have stopped their peers, and the script still has to save its results.
_EVALUATION_TIMEOUT_SECONDS = 60.0


@dataclass(frozen=True)
class RoundPlan:
    """What every rank must know about the committed model and the open round. `round` is None if there is none."""

    model_round: int
    model_hash: str
    follows_revert: bool
    """Whether a round since the last loaded one is a revert."""
    round: int | None = None
    config: dict[str, Any] = field(default_factory=dict)
    max_rounds: int | None = None
    uncounted_round_count: int = 0
    max_steps: int | None = None
    is_secure: bool = False
    is_private: bool = False


def fetch_study_limits(site_directory: str | os.PathLike[str] | None) -> tuple[int | None, int | None]:
    """Return the `max_rounds` and `max_steps_per_round` with which the study was founded. Waits through outages.

    Later values do not count, because a restarted trainer must build the schedule of a running one.
    """
    status = Backoff().retry_call(Client(site_directory).get_status)
    return status["initial_max_rounds"], status["initial_max_steps_per_round"]


class StudySession:
    """`receive_weights` gets each model, last that of `model_round`. `task` is None once the study has ended here."""

    def __init__(
        self,
        site_directory: str | os.PathLike[str] | None,
        dry_run: bool,
        preprocessing_fingerprint: str | None,
        receive_weights: WeightReceiver,
    ) -> None:
        self.task: Task | None = None
        self.model_round = 0
        self._has_study_ended = False
        self._score_history = ScoreHistory(self.fetch_entry)
        self._client = Client(site_directory, dry_run=dry_run, preprocessing_fingerprint=preprocessing_fingerprint)
        self._client.receive_weights = receive_weights
        self._tasks = self._client.iter_tasks()
        self.create_privacy_run = self._client.create_privacy_run

    def wait_for_round(self, loaded_round: int | None, is_retry: bool) -> RoundPlan:
        """`loaded_round` is that of the last model that the trainer has received completely.

        A retry starts another generator, which downloads again and does not wait for the interrupted task's update.
        """
        interrupted_tasks = self._tasks if is_retry and self.task is not None else None
        try:
            if interrupted_tasks is not None:
                self._tasks = self._client.iter_tasks()
            self.task = None
            self.task = next(self._tasks, None)
            self._has_study_ended = self.task is None
        except BaseException:
            # An exception ends a generator, which would then look like the end of the study.
            self._tasks = self._client.iter_tasks()
            raise
        finally:
            if interrupted_tasks is not None:
                # `close` would warn that the script stops training.
                with suppress(InterruptedError):
                    interrupted_tasks.throw(InterruptedError())
        if (task := self.task) is None:
            model = self._client.get_model(timeout_seconds=None)
            self.model_round, model_hash = model.round, model.model_hash
            status = Backoff().retry_call(self._client.get_status)
            uncounted_round_count = status.get("uncounted_round_count", 0)
            settings: tuple[Any, ...] = None, status["training"], status["max_rounds"], uncounted_round_count
        else:
            self.model_round, model_hash = task.round - 1, task.base_model_hash
            limits = task.max_rounds, task.uncounted_round_count, task.max_steps
            settings = task.round, task.config, *limits, task.is_secure, task.is_private
        new_rounds = range(0) if loaded_round is None else range(loaded_round + 1, self.model_round + 1)
        return RoundPlan(self.model_round, model_hash, any(map(self._is_revert, new_rounds)), *settings)

    def fetch_site_history(self) -> dict[str, Any]:
        """Return `GET /v1/tensor-catalog`, once the peer knows all rounds up to the model that it has served."""
        backoff = Backoff()
        while (study := self._client.get_tensor_catalog())["committed_round"] < self.model_round:
            backoff.sleep(f"the peer has not caught up with round {self.model_round}")
        return study

    def fetch_scores(self) -> list[RoundScore]:
        """Return the ledger's scores of the models from which the committed one descends."""
        return self._score_history.fetch_scores(self.model_round)

    def has_merged_update(self, round_number: int) -> bool:
        """Return whether a committed round has merged an update of this site. Waits through outages."""
        outcome = Backoff().retry_call(lambda: self._client.get_outcome(round_number))
        return outcome is not None and outcome.state == "merged"

    def report_evaluation(self, metrics: dict[str, float], sample_count: int | None) -> None:
        """Report the score of a model that no update of this site follows."""
        if not metrics:
            return
        try:
            self._client.submit_evaluation(self.model_round, metrics, sample_count, _EVALUATION_TIMEOUT_SECONDS)
        except SwarmLedgerError as error:
            logger.warning(
                "the score of round %d, %s, was not reported: %s; a member can resend it with Client.submit_evaluation",
                self.model_round,
                metrics,
                error,
            )

    def announce_stop(self) -> None:
        """Make the client warn now, and not after the wait for the last commit, if the study goes on."""
        assert self.task is not None
        self._client.warn_about_early_stop(self.task)

    def end_training(self) -> None:
        """Tell the peer that the rounds need not wait for this site, unless the study has ended for it anyway."""
        if not self._has_study_ended:
            self._client.end_training()

    def close(self) -> None:
        """Close the trainer's lease, because the process may live on, as in a notebook."""
        self._tasks.close()
        if self.task is not None:
            self.task.close_lease()

    def fetch_entry(self, round_number: int) -> dict[str, Any]:
        """Return the entry of a committed round. Waits through outages."""
        backoff = Backoff()
        while (entry := backoff.retry_call(lambda: self._client.get_entry(round_number))) is None:
            backoff.sleep(f"the peer has not caught up with round {round_number}")
        return entry

    def _is_revert(self, round_number: int) -> bool:
        return any(change["type"] == "revert" for change in self.fetch_entry(round_number)["changes"])
