"""Stores the confirmation of this site's removal, because no member may be reachable after a restart."""

from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.database import Database
from swarmledger.storage.removal import read_replicated_removal_round, write_replicated_removal_round


class RemovalRecord:
    def __init__(self, replica: Replica, database: Database, context: TaskContext) -> None:
        self._replica = replica
        self._database = database
        self._runtime = context.runtime
        self._job = context.create_job()
        self._stored_round = replica.own_removal.replicated_round = read_replicated_removal_round(database)

    @property
    def is_pending(self) -> bool:
        """Whether this former member is `leaving`. It is `removed` only once the confirmation is durable."""
        return self._replica.history.find_pending_removal_round(self._replica.key, self._stored_round) is not None

    def start_job(self) -> None:
        if (round_number := self._replica.own_removal.replicated_round) != self._stored_round and self._job.is_idle:
            self._job.start(self._store_round(round_number))

    async def _store_round(self, round_number: int) -> None:
        await self._runtime.run_blocking(lambda: write_replicated_removal_round(self._database, round_number))
        self._stored_round = round_number
