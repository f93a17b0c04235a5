"""A leaver passes on the evaluations that no entry has, because all of their other holders may have left with it."""

import asyncio
from collections.abc import Callable, Iterable

from swarmledger.ledger.entry import MAX_ENTRY_EVALUATION_COUNT, Evaluation
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import ProposalRecords
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.runtime.context import TaskContext
from swarmledger.transport.rpc import Rpc


class EvaluationHandover:
    def __init__(
        self,
        key: Key,
        history: History,
        pending: PendingProposals,
        rpc: Rpc,
        context: TaskContext,
        get_linked_keys: Callable[[], Iterable[Key]],
    ) -> None:
        self._key = key
        self._history = history
        self._pending = pending
        self._rpc = rpc
        self._context = context
        self._get_linked_keys = get_linked_keys
        self._job = context.create_job()
        self._delivered_ids: set[bytes] = set()

    @property
    def is_complete(self) -> bool:
        return not self._select_evaluations()

    def start_job(self) -> None:
        if self._job.is_idle and (evaluations := self._select_evaluations()):
            self._job.start(self._push_evaluations(evaluations))

    def _select_evaluations(self) -> dict[bytes, Evaluation]:
        """Return the next batch. The members accept from a leaver only scores of the rounds up to its departure."""
        if (departure := self._history.departures.get(self._key)) is None:
            return {}
        items = [
            (evaluation_id, evaluation)
            for evaluation_id, evaluation in self._pending.evaluations.items()
            if evaluation.round <= departure.round and evaluation_id not in self._delivered_ids
        ]
        return dict(items[:MAX_ENTRY_EVALUATION_COUNT])

    async def _push_evaluations(self, evaluations: dict[bytes, Evaluation]) -> None:
        """A batch is delivered once at least half of the connected members, and at least one, have stored it."""
        records = ProposalRecords((), (), tuple(evaluations.values()))
        keys = [key for key in self._get_linked_keys() if key in self._history.state.members]
        pushes = [self._context.tasks.start_task(self._rpc.call(key, records, bool)) for key in keys]
        timeout_seconds = self._context.get_timeout_seconds()
        done = (await asyncio.wait(pushes, timeout=timeout_seconds))[0] if pushes else set()
        stored_count = sum(not (push.cancelled() or push.exception()) for push in done)
        if stored_count and 2 * stored_count >= len(keys):
            self._delivered_ids.update(evaluations)
        else:
            self._job.delay(timeout_seconds / 2)
