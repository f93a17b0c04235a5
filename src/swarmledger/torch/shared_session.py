"""Rank 0's session with the peer, called by all ranks. SIGTERM ends its waits."""

import logging
import os
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar, cast

from swarmledger.client.model import WeightReceiver
from swarmledger.client.task import Outcome, Task
from swarmledger.client.update import convert_sample_count
from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.session import StudySession
from swarmledger.torch.termination import TerminationGuard, WaitInterrupted

logger = logging.getLogger("swarmledger.torch")

# After SIGTERM, an unavailable peer may delay the last update by this long.
_TERMINATION_SUBMIT_SECONDS = 5.0

Result = TypeVar("Result")


class SharedSession:
    """All methods but `close` are collective, and return rank 0's result."""

    def __init__(
        self,
        site_directory: str | os.PathLike[str] | None,
        dry_run: bool,
        preprocessing_fingerprint: str | None,
        evaluation_sample_count: int | None,
        termination: TerminationGuard,
    ) -> None:
        if evaluation_sample_count is not None:
            evaluation_sample_count = convert_sample_count("evaluation_sample_count", evaluation_sample_count)
        self.termination, self._evaluation_sample_count = termination, evaluation_sample_count
        self._create_session = partial(StudySession, site_directory, dry_run, preprocessing_fingerprint)
        self._session: StudySession | None = None

    @property
    def seconds_left(self) -> float:
        """It is 0 on the other ranks."""
        return 0.0 if self._session is None or self._session.task is None else self._session.task.seconds_left

    @property
    def local_session(self) -> StudySession | None:
        """It is None on the other ranks."""
        return self._session

    def open(self, ranks: RankGroup, receive_weights: WeightReceiver) -> None:
        self._ranks = ranks
        ranks.run_on_rank_zero(lambda: setattr(self, "_session", self._create_session(receive_weights)))

    def close(self) -> None:
        if self._session is not None:
            self._session.close()

    def call_function(self, function: Callable[[StudySession], Result]) -> Result:
        return self._ranks.run_on_rank_zero(lambda: function(cast(StudySession, self._session)))

    def wait_for(self, function: Callable[[StudySession], Result]) -> Result:
        """`call_function` for a function that may wait without a limit."""
        return self.call_function(lambda session: self.termination.run_wait(lambda: function(session)))

    def submit_update(self, **arguments: Any) -> Outcome:
        """`arguments` are those of `Task.submit`."""

        def submit_unless_terminated(session: StudySession) -> Outcome:
            assert session.task is not None
            submit = partial(Task.submit, session.task, evaluation_sample_count=self._evaluation_sample_count)
            if not self.termination.is_terminating:
                return self.termination.run_wait(partial(submit, **arguments))
            try:
                return submit(**arguments, timeout_seconds=_TERMINATION_SUBMIT_SECONDS)
            except SwarmLedgerError as error:
                logger.warning("the update for round %s was not submitted: %s", session.task.round, error)
                raise WaitInterrupted from error

        return self.call_function(submit_unless_terminated)

    def report_evaluation(self, metrics: dict[str, float]) -> None:
        self.wait_for(lambda session: session.report_evaluation(metrics, self._evaluation_sample_count))
