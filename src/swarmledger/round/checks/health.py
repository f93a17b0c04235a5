"""Whether this peer computes correctly.

A *mismatch* is any wrong value that the peer has found in its own memory or results. The next entry records it. The
peer is *faulty* from a mismatch that a repetition did not correct, or from a failed self-test, until a later self-test
passes. A faulty peer owns no chunks, and the leader repeats a merge in which it did (`planning/mismatches.py`).
"""

import asyncio
import collections
import logging
from collections.abc import Callable

from swarmledger.errors import TransientError
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import Key
from swarmledger.protocol.reports import ModelId
from swarmledger.round.checks import self_test
from swarmledger.runtime.context import TaskContext

logger = logging.getLogger(__name__)

# The first delay lets the leader see the fault. It doubles, because the self-test may miss a data-dependent fault.
_MIN_RETEST_TIMEOUTS = 2
_MAX_RETEST_SECONDS = 600.0
_RECENT_MODEL_COUNT = 8


class MismatchError(TransientError):
    """This peer could not compute a result that passes its checks."""


class KernelHealth:
    """Worker threads may call `record_mismatch` and `record_fault`. The self-test runs when it is created."""

    def __init__(self, key: Key, get_settings: Callable[[], StudySettings], context: TaskContext) -> None:
        self.is_faulty = False
        self.recorded_rounds: dict[Key, int] = {}
        """The last round whose entry names each member as faulty, of those that this process has committed."""
        self._has_mismatch = False
        self._key = key
        self._get_settings = get_settings
        self._context = context
        self._recent_models = collections.deque[ModelId](maxlen=_RECENT_MODEL_COUNT)
        self._retest_seconds = 0.0
        self._retest_job = context.create_job()
        self.test_kernels()

    @property
    def has_mismatch(self) -> bool:
        """Whether the next entry must name this peer."""
        return self._has_mismatch or self.is_faulty

    def record_mismatch(self, cause: str) -> None:
        """Record a wrong value that has not left this peer. The first one that an entry lacks runs the self-test."""
        logger.error("this machine has computed or stored a wrong value: %s", cause)
        if not self.has_mismatch:
            self._has_mismatch = True
            self.test_kernels()
            self._context.tasks.loop.call_soon_threadsafe(self._context.on_change)

    def record_fault(self, cause: str) -> MismatchError:
        """Make this peer faulty, and return the error to raise."""
        logger.error("this peer merges no chunks until it passes a self-test: %s", cause)
        self.is_faulty = self._has_mismatch = True
        self._context.tasks.loop.call_soon_threadsafe(self._context.on_change)
        return MismatchError(cause)

    def record_model(self, model: ModelId) -> None:
        """Take a model that this peer has hashed or that other members agree on. Its manifest determines its hash."""
        if any(other.manifest_hash == model.manifest_hash and other != model for other in self._recent_models):
            self._recent_models.clear()
            self.record_mismatch(f"the model with the manifest {model.manifest_hash.hex()} gave two hashes")
        else:
            self._recent_models.append(model)

    def handle_commit(self, round_number: int, faulty_keys: list[Key]) -> None:
        self.recorded_rounds.update(dict.fromkeys(faulty_keys, round_number))
        if self._key in faulty_keys:
            self._has_mismatch = False

    def schedule_retest(self) -> None:
        """Call at each step."""
        if self.is_faulty and self._retest_job.is_idle:
            self._retest_job.start(self._retest_kernels())

    def test_kernels(self) -> None:
        if failed_names := self_test.run_self_test():
            self.record_fault(f"the kernel self-test failed for {', '.join(failed_names)}")

    def get_encoding_test(self) -> self_test.EncodingTest:
        return self_test.get_encoding_test(self._get_settings().merged_encoding)

    def get_merge_test(self) -> self_test.MergeTest | None:
        settings = self._get_settings()
        return self_test.get_merge_test(settings.merged_encoding, settings.merge)

    def verify_study_kernels(self, *, code_bits: int, is_merge_tested: bool) -> None:
        """Raise MismatchError unless a stage's cases of the self-test pass. A single failure is only a mismatch."""
        settings = self._get_settings()
        for is_last_attempt in (False, True):
            failed_names = self_test.run_self_test(settings, code_bits=code_bits, is_merge_tested=is_merge_tested)
            if not failed_names:
                return
            cause = f"the kernel self-test failed for {', '.join(failed_names)}"
            if is_last_attempt:
                raise self.record_fault(cause)
            self.record_mismatch(cause)

    async def _retest_kernels(self) -> None:
        min_seconds = _MIN_RETEST_TIMEOUTS * self._context.get_timeout_seconds()
        self._retest_seconds = min(max(2 * self._retest_seconds, min_seconds), _MAX_RETEST_SECONDS)
        await asyncio.sleep(self._retest_seconds)
        if not await self._context.runtime.run_blocking(self_test.run_self_test):
            logger.info("the kernel self-test passed, so this peer may own chunks again")
            self.is_faulty = False
