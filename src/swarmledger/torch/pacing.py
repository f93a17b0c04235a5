"""Predicts the time until a training loop's next hook, so that the callback submits before the deadline.

A gap is the time between two hooks, and a pause is a gap far above the median, such as a validation. Reserving the
longest pause in every round would be safe, but would shorten every round by it. So a pause that recurs with a fixed
period, counted in hooks, is reserved only before its next occurrence. See journal/trainer-callbacks.md.
"""

import logging
import math
import statistics
import time
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass

from swarmledger.client.update import convert_count

logger = logging.getLogger("swarmledger.torch")

_GAP_HISTORY_LENGTH = 128
_PAUSE_HISTORY_LENGTH = 64
_PAUSE_TO_MEDIAN_RATIO = 4
# Scheduling noise can multiply a very short gap, and would fill the pause history.
_MIN_PAUSE_ROUND_FRACTION = 0.01
_IRREGULAR_PAUSE_MEMORY_ROUNDS = 20
# Above half of a round, reserving an irregular pause discards more training than the occasional missed deadline.
_MAX_IRREGULAR_ROUND_FRACTION = 0.5
_PREPARATION_MARGIN = 1.5
# The time to evaluate and store the local weights varies, so the reserve for it depends on several rounds.
_PREPARATION_HISTORY_LENGTH = 8
# The evaluation of the local weights is optional. It may displace this much of the training, or this many seconds.
_MAX_EVALUATION_ROUND_FRACTION = 0.5
_NEGLIGIBLE_EVALUATION_SECONDS = 1.0
_LOW_STEP_FRACTION = 0.1


@dataclass
class _Pause:
    seconds: float
    round_index: int
    is_periodic: bool


class GapPredictor:
    """The gap history of one training loop. It is kept across rounds."""

    def __init__(self) -> None:
        self._gaps: deque[float] = deque(maxlen=_GAP_HISTORY_LENGTH)
        self._pauses: dict[int, _Pause] = {}
        self._hook_index = 0
        self._round_index = 0
        self._round_seconds = 0.0

    def begin_round(self, training_seconds: float) -> None:
        self._round_index += 1
        self._round_seconds = training_seconds

    def record_gap(self, seconds: float) -> None:
        self._gaps.append(seconds)
        if seconds > self._compute_pause_threshold():
            predecessors = [pause for pause in self._find_predecessors() if _are_similar(pause.seconds, seconds)]
            for pause in predecessors:
                pause.is_periodic = True
            self._pauses[self._hook_index] = _Pause(seconds, self._round_index, is_periodic=bool(predecessors))
            if len(self._pauses) > _PAUSE_HISTORY_LENGTH:
                del self._pauses[min(self._pauses)]
        self._hook_index += 1

    def predict_next_gap(self) -> float:
        """Return the seconds to reserve. Call `record_gap` first."""
        threshold = self._compute_pause_threshold()
        irregular_pauses = [
            min(pause.seconds, _MAX_IRREGULAR_ROUND_FRACTION * self._round_seconds)
            for pause in self._pauses.values()
            # No reserve helps against a pause that is longer than the round.
            if not pause.is_periodic
            and pause.seconds < self._round_seconds
            and self._round_index - pause.round_index <= _IRREGULAR_PAUSE_MEMORY_ROUNDS
        ]
        periodic_pauses = [pause.seconds for pause in self._find_predecessors()]
        return max([gap for gap in self._gaps if gap <= threshold] + irregular_pauses + periodic_pauses)

    def _compute_pause_threshold(self) -> float:
        median_seconds = statistics.median_low(self._gaps)
        return max(_PAUSE_TO_MEDIAN_RATIO * median_seconds, _MIN_PAUSE_ROUND_FRACTION * self._round_seconds)

    def _find_predecessors(self) -> list[_Pause]:
        """Return the similar pauses that lie one and two periods before the next gap, for any period."""
        predecessors = []
        for index, pause in self._pauses.items():
            earlier_pause = self._pauses.get(2 * index - self._hook_index)
            if earlier_pause is not None and _are_similar(pause.seconds, earlier_pause.seconds):
                predecessors += [pause, earlier_pause]
        return predecessors


class RoundPacer:
    """Counts the training since the committed model was last loaded, and decides when an update is due."""

    def __init__(self, sync_frequency: int | None) -> None:
        if sync_frequency is not None and convert_count("sync_frequency", sync_frequency) < 1:
            raise ValueError(f"sync_frequency must be at least 1, got {sync_frequency}")
        self.sync_frequency = sync_frequency
        self.counts_steps = False
        """Whether the script has ever called `on_batch_end`."""
        self.load_seconds = 0.0
        """Exporting the local weights costs about as much as loading the merged ones."""
        self.base_evaluation_seconds = 0.0
        """The duration of `evaluate_model` for the merged model. `evaluation_seconds` are those for local weights."""
        self.evaluation_seconds: deque[float] = deque(maxlen=_PREPARATION_HISTORY_LENGTH)
        self.preparation_seconds: deque[float] = deque(maxlen=_PREPARATION_HISTORY_LENGTH)
        self._gaps = GapPredictor()
        self._step_limit: int | None = None
        self.begin_training(0.0)

    def begin_round(self, max_steps: int | None, seconds_left: float) -> None:
        self._step_limit = min(filter(None, (self.sync_frequency, max_steps)), default=None)
        self._gaps.begin_round(seconds_left)

    def begin_training(self, seconds_left: float) -> None:
        self.step_count, self.has_trained = 0, False
        self._last_hook_time, self._available_seconds = time.monotonic(), seconds_left

    def count_step(self) -> None:
        self.step_count += 1
        self.counts_steps = True

    def record_hook(self) -> None:
        previous_time, self._last_hook_time = self._last_hook_time, time.monotonic()
        self._gaps.record_gap(self._last_hook_time - previous_time)

    def warn_about_uncounted_steps(self) -> None:
        if self._step_limit is not None and not (self.counts_steps or self.has_trained):
            logger.warning("the limit of %d steps per round needs on_batch_end() after each step", self._step_limit)

    def compute_round_fraction(self, seconds_left: float) -> float:
        """Return the used fraction of the round's time or steps, whichever is larger. At 1 the update is due."""
        reserved_seconds = self._gaps.predict_next_gap() + self._predict_export()
        if self._is_evaluation_reserved():
            reserved_seconds += self._predict_evaluation()
        if seconds_left <= reserved_seconds:
            return 1.0
        return max(self.step_count / (self._step_limit or math.inf), 1 - seconds_left / self._available_seconds)

    def plan_evaluation(self, seconds_left: float) -> bool:
        """Call when an update is due. Return whether to evaluate the local weights."""
        if self._is_evaluation_reserved() or seconds_left > self._predict_export() + self._predict_evaluation():
            return True
        logger.warning(
            "this update has no metrics of the local weights, because evaluate_model would need %.3g of the round's "
            "%.3g s for training; the merged models are still scored",
            self._predict_evaluation(),
            self._available_seconds,
        )
        # The estimate must recover from slow evaluations although none runs.
        self.evaluation_seconds.append(self.base_evaluation_seconds)
        return False

    def warn_about_few_steps(self) -> None:
        """Call when the round's time is up."""
        if self.counts_steps and self.step_count < _LOW_STEP_FRACTION * (self._step_limit or 0):
            logger.warning(
                "this site submits only %d of %d steps: %.3g s were left for training, after %.3g s in evaluate_model",
                self.step_count,
                self._step_limit,
                self._available_seconds,
                self.base_evaluation_seconds,
            )

    def _predict_export(self) -> float:
        return max(self.load_seconds, predict_preparation(self.preparation_seconds, self._available_seconds))

    def _predict_evaluation(self) -> float:
        return max(self.base_evaluation_seconds, predict_preparation(self.evaluation_seconds, self._available_seconds))

    def _is_evaluation_reserved(self) -> bool:
        max_seconds = max(_NEGLIGIBLE_EVALUATION_SECONDS, _MAX_EVALUATION_ROUND_FRACTION * self._available_seconds)
        return self._predict_evaluation() <= max_seconds


def predict_preparation(durations: Collection[float], round_seconds: float) -> float:
    """Return the seconds to reserve for evaluating or storing the local weights, given the last rounds' `durations`.

    The longest of several may be a single stall, and so is limited like an irregular pause.
    """
    reserves = sorted(_PREPARATION_MARGIN * seconds for seconds in durations)
    if len(reserves) > 1:
        reserves[-1] = min(reserves[-1], _MAX_IRREGULAR_ROUND_FRACTION * round_seconds)
    return max(reserves, default=0.0)


def _are_similar(first_seconds: float, second_seconds: float) -> bool:
    return first_seconds / 2 <= second_seconds <= first_seconds * 2
