"""The commands that a peer sends without a request: its records from before an upgrade, and its address."""

import math

from swarmledger.errors import RequestError
from swarmledger.ledger.commands.records import SetAddress
from swarmledger.peer.commands import CommandSubmitter, OperationFactory
from swarmledger.peer.record_import import RecordImport
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext


class SiteCommands:
    def __init__(
        self,
        address: str | None,
        record_import: RecordImport,
        replica: Replica,
        submitter: CommandSubmitter,
        context: TaskContext,
    ) -> None:
        self._address = address
        self._record_import = record_import
        self._replica = replica
        self._submitter = submitter
        self._job = context.create_job()

    def get_deadline(self) -> float:
        return -math.inf if self._find_operation() else math.inf

    def start_job(self) -> None:
        if self._job.is_idle and (create_operation := self._find_operation()):
            self._job.start(self._submit_command(create_operation))

    def _find_operation(self) -> OperationFactory | None:
        replica, state, voter = self._replica, self._replica.history.state, self._replica.voter
        if replica.key not in state.members or not (replica.quorum.has_caught_up and replica.quorum.has_quorum):
            return None
        if self._record_import.is_due(replica.key, is_intact=voter.is_trusted):
            return lambda base: self._record_import.create_operation(
                base, is_intact=voter.is_trusted and voter.distrust_cause is None
            )
        if not state.needs_import and replica.environment.get_pending().get_address(replica.key) != self._address:
            return lambda _: SetAddress(self._address)
        return None

    async def _submit_command(self, create_operation: OperationFactory) -> None:
        try:
            await self._submitter.submit_command(create_operation, is_import=self._replica.history.state.needs_import)
        except RequestError:
            self._job.delay(self._replica.detector.timeout_seconds / 2)
