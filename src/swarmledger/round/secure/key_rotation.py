"""Keeps a new masking key on offer while the study is secure, and erases each key once the ledger has replaced it."""

import functools
from collections.abc import Callable

from nacl.public import PrivateKey

from swarmledger.ledger.history import History
from swarmledger.ledger.masking_keys import MASKING_KEY_SIZE, MaskingKeyOffer
from swarmledger.ledger.signing import Key
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.disk import Disk
from swarmledger.storage.masking_keys import MaskingKeyFile


class MaskingKeyRotation:
    """The constructor blocks. A key is offered only once it is durable, and stays on offer until it is recorded."""

    def __init__(self, key: Key, history: History, disk: Disk, context: TaskContext) -> None:
        self.offer: MaskingKeyOffer | None = None
        self._key = key
        self._history = history
        self._runtime = context.runtime
        self._job = context.create_job()
        self._file = MaskingKeyFile(disk)
        self._index_keys()

    @property
    def is_recorded_key_lost(self) -> bool:
        """Whether this site cannot mask an update for the open round, as after the loss of its disk."""
        return bool(self._get_recorded_key()) and self.get_private_key() is None

    def get_private_key(self) -> PrivateKey | None:
        """Return the key of the open round, or None if the ledger has none for this site or it is lost."""
        return self._private_keys.get(self._get_recorded_key())

    def advance_rotation(self, *, is_needed: bool) -> None:
        """Call at each step. `is_needed` says that this site may be a member of a next secure round."""
        history, own_key = self._history, self._key
        recorded_key, newest_key = self._get_recorded_key(), next(reversed(self._private_keys), None)
        if not is_needed or history.state.is_finished:
            self.offer = None
            has_left = own_key in history.departures and own_key not in history.state.members
            if newest_key and (has_left or history.state.is_finished) and self._job.is_idle:
                self._job.start(self._write_file(self._file.erase_keys))
        elif newest_key is None or newest_key == recorded_key or not self._job.is_idle:
            self.offer = None
            if self._job.is_idle:
                private_key = self._runtime.create_token(MASKING_KEY_SIZE)
                self._job.start(self._write_file(functools.partial(self._file.add_key, private_key)))
        else:
            self.offer = MaskingKeyOffer(recorded_key, newest_key)

    def _get_recorded_key(self) -> bytes:
        return self._history.state.masking_keys_by_member.get(self._key, b"")

    async def _write_file(self, operation: Callable[[], None]) -> None:
        await self._runtime.run_blocking(operation)
        self._index_keys()

    def _index_keys(self) -> None:
        self._private_keys = {bytes(key.public_key): key for key in map(PrivateKey, self._file.private_keys)}
