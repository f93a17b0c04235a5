"""One round's work for a trainer, and the delivery of its update.

The peer does not persist updates, so a task references the submitted arrays until the round is committed. It sends
them again only if their hash is unchanged: arrays that the trainer has reused are no longer that update.
"""

import time
import weakref
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Literal, SupportsIndex

from numpy.typing import ArrayLike

from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.client.model import Model
from swarmledger.client.presence import TrainerLease
from swarmledger.client.privacy import PrivacyRun
from swarmledger.client.retry import Backoff, logger
from swarmledger.client.update import LazyWeights, Metrics, Update
from swarmledger.errors import SwarmLedgerError

# Refusals that say nothing about the update's validity: the training loop continues.
_EXCLUSION_CODES = frozenset({"stale_round", "wrong_base_model", "conflicting_update", "not_member", "finished"})


@dataclass(frozen=True)
class Outcome:
    """`pending` means taken for merging, not merged. `reason` is set when `state` is `excluded`."""

    state: Literal["pending", "merged", "excluded"]
    reason: str | None = None
    update_hash: str | None = None


def fetch_outcome(connection: ApiConnection, round_number: int) -> Outcome | None:
    """Return None if the peer has no update from this site for `round_number`."""
    try:
        fields = connection.request_json("GET", f"/v1/rounds/{round_number}/update")
    except HttpStatusError as error:
        if error.status_code == 404:
            return None
        raise
    return Outcome(fields["state"], fields.get("reason"), fields.get("update_hash"))


class Task:
    """Train from `weights`, the model of the previous round, for at most `seconds_left` and `max_steps`."""

    def __init__(self, connection: ApiConnection, base_model: Model, status: Mapping[str, Any], dry_run: bool) -> None:
        self.round = base_model.round + 1
        self.weights = base_model.weights
        self.base_model_hash = base_model.model_hash
        self.site_name: str = status["name"]
        self.is_secure: bool = status.get("secure_aggregation", False)
        self.is_private: bool = status.get("privacy") is not None
        self.config: dict[str, Any] = status["training"]
        self.max_rounds: int | None = status.get("max_rounds")
        self.uncounted_round_count: int = status.get("uncounted_round_count", 0)
        self.max_steps: int | None = status.get("max_steps_per_round")
        # The client has compared it with the trainer's.
        self._preprocessing_fingerprint: str | None = status.get("preprocessing_fingerprint")
        self._connection = connection
        self._base_model = base_model
        self._dry_run = dry_run
        self._retained: tuple[Update, str] | None = None
        self._has_attempted_upload = False
        self._lease: TrainerLease | None = None
        seconds_left = status["round_interval_seconds"] if status["seconds_left"] is None else status["seconds_left"]
        self._interval_seconds: float = status["round_interval_seconds"]
        self._deadline: float = time.monotonic() + seconds_left

    @property
    def seconds_left(self) -> float:
        """The training time that remains now. At 0 the round may still be open: take one step and submit."""
        return max(0.0, self._deadline - time.monotonic())

    @property
    def progress(self) -> float | None:
        """The fraction of `max_rounds` that precedes this round, for a learning-rate schedule. None without a limit."""
        if self.max_rounds is None:
            return None
        return min(1.0, (self.round - 1 - self.uncounted_round_count) / (self.max_rounds - self.uncounted_round_count))

    def submit(
        self,
        weights: Mapping[str, ArrayLike] | LazyWeights,
        sample_count: SupportsIndex,
        *,
        step_count: SupportsIndex | None = None,
        metrics: Metrics | None = None,
        base_model_metrics: Metrics | None = None,
        evaluation_sample_count: SupportsIndex | None = None,
        untrained_tensors: Iterable[str] = (),
        privacy_run: PrivacyRun | None = None,
        timeout_seconds: float | None = None,
    ) -> Outcome:
        """Upload the full `weights`, and return once the peer has taken them or the round no longer can.

        `evaluation_sample_count` is the number of samples behind `base_model_metrics`.
        `untrained_tensors` names the tensors that had no gradient. They are merged with the base model's values.
        A study with `[privacy]` needs the `privacy_run` that has granted the steps of the training.
        An invalid update raises `RequestError`. Outages are retried, for at most `timeout_seconds` if that is given.
        """
        update = Update(
            self._base_model,
            weights,
            sample_count,
            step_count,
            metrics,
            base_model_metrics,
            evaluation_sample_count,
            untrained_tensors,
            None if privacy_run is None else privacy_run.create_declaration(),
        )
        if self._dry_run:
            update.check_values()
            logger.warning("dry run: the update for round %d is valid and was not submitted", self.round)
            return Outcome("excluded", "dry_run", update.compute_hash())
        self._has_attempted_upload = True
        outcome = self._upload_with_retries(update, Backoff(timeout_seconds))
        if self._lease is not None:
            self._lease.release()
        if outcome.update_hash is not None:
            self._retained = (update, outcome.update_hash)
        if outcome.state == "excluded":
            logger.warning("the update for round %d was not taken: %s", self.round, outcome.reason)
        return outcome

    def adopt_lease(self, lease: TrainerLease) -> None:
        """Hold `lease` until `submit` returns. It is lost if this task ends before, or is an interval late."""
        self._lease = lease
        if self._retained is not None:
            lease.release()
            return
        weakref.finalize(self, lease.close)
        lease.close_later(self.seconds_left + self._interval_seconds)

    def close_lease(self) -> None:
        """End an adopted lease now, because no update follows."""
        if self._lease is not None:
            self._lease.close()

    def resubmit_if_lost(self) -> bool:
        """Make one attempt to send the submitted update again if the peer no longer has it.

        Return False if that is impossible, so that the round has no update of this site unless it trains again.
        """
        if not self._has_attempted_upload or fetch_outcome(self._connection, self.round) is not None:
            return True
        if self._retained is None:
            return False
        update, submitted_hash = self._retained
        if update.compute_hash() != submitted_hash:
            logger.warning("the peer lost the update for round %d, and its arrays changed after submit", self.round)
            self._retained = None
        elif self._upload_once(update, self._connection).state == "excluded":
            self._retained = None
        return self._retained is not None

    def _upload_with_retries(self, update: Update, backoff: Backoff) -> Outcome:
        """Repeating an upload is harmless, also after the commit that merged it."""
        while True:
            try:
                return self._upload_once(update, self._connection.limit_timeouts(backoff.attempt_timeout_seconds))
            except SwarmLedgerError as error:
                backoff.handle_error(error)

    def _upload_once(self, update: Update, connection: ApiConnection) -> Outcome:
        try:
            return Outcome("pending", update_hash=update.upload(connection, self._preprocessing_fingerprint))
        except HttpStatusError as error:
            if error.code in _EXCLUSION_CODES:
                return Outcome("excluded", error.code)
            raise
