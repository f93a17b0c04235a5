"""Which models this peer holds, has verified, lacks or may delete. No I/O: `ModelStore` changes the files.

A model is kept while it is retained, is the newest one held, is pinned for an undecided round, is leased to a peer that
is downloading it, or is the base of a pending model.
"""

from collections.abc import Iterable, Mapping

from swarmledger.archive.writeback import PendingModel
from swarmledger.ledger.entry import Entry
from swarmledger.ledger.history import History
from swarmledger.merge.manifest import hash_manifest
from swarmledger.protocol.reports import ModelId
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.disk import File
from swarmledger.storage.models import StoredModel

_MAX_IDLE_OPEN_MODELS = 4
# Each open model holds up to two descriptors. A closed one stays leased, and its next request verifies it again.
_MAX_LEASED_OPEN_MODELS = 40


class ModelIndex:
    """A model is in `held` only while its bytes are durable. Verifying or invalidating one is reported as a change."""

    def __init__(
        self,
        base_hashes: Mapping[bytes, bytes],
        held_hashes: Iterable[bytes],
        writeback_delay_seconds: float,
        history: History,
        context: TaskContext,
    ) -> None:
        """`base_hashes` has the base of each model that has a difference file."""
        self.held = dict.fromkeys(held_hashes)
        """The hashes of the model files, of which only the open ones are verified."""
        self.missing: dict[int, bytes] = {}
        """The retained rounds whose model this peer lacks."""
        self.newest_round = -1
        self._newest_hash = b""
        self._pending = {value: PendingModel(base_hash) for value, base_hash in base_hashes.items()}
        """Each model that may have a difference file. One that was invalidated stays here, but is not held."""
        self._writeback_delay_seconds = writeback_delay_seconds
        self._history = history
        self._context = context
        self._open_models: dict[bytes, tuple[StoredModel, bytes]] = {}
        self._pinned_rounds = {value: history.state.round + 1 for value in self.held if value not in history.retained}
        self._lease_ends: dict[bytes, float] = {}
        self._prunable: dict[bytes, None] = {}
        self.index_history()

    def index_history(self) -> None:
        """Call after the history has changed other than by an entry."""
        retained = self._history.retained
        self.missing = {number: value for number, value in retained.model_hashes.items() if value not in self.held}
        self._prunable = {value: None for value in self.held if value not in retained}
        self._update_newest_model(*self._find_newest())

    def get_model(self, model_hash: bytes) -> StoredModel | None:
        """Return the model if it is verified."""
        return opened[0] if (opened := self._open_models.get(model_hash)) else None

    def get_newest_model(self) -> StoredModel | None:
        return self.get_model(self._newest_hash)

    def holds_model(self, model: ModelId) -> bool:
        opened = self._open_models.get(model.model_hash)
        return opened is not None and opened[1] == model.manifest_hash

    def list_current_hashes(self) -> tuple[bytes, ...]:
        """Return the verified models that other peers may need for the open round."""
        return tuple(value for value in self._open_models if value == self._newest_hash or value in self._pinned_rounds)

    def list_superseded_files(self) -> list[File]:
        """Return the files of the open models that the open round does not need."""
        decoded_hashes = [pending.base_hash for pending in self._pending.values() if pending.content is None]
        used_hashes = *self.list_current_hashes(), *decoded_hashes
        return [model.content.file for key, (model, _) in self._open_models.items() if key not in used_hashes]

    def is_disk_idle(self) -> bool:
        """Return whether no writeback is due that a vote could wait for: of a base, or of peers that share the disk."""
        return not self._pending and not self._writeback_delay_seconds

    def find_incomplete_model(self, is_round_busy: bool) -> bytes | None:
        """Return a pending model whose full file is due. The open round's votes need their base in full."""
        now = self._context.get_time()
        for model_hash, pending in self._pending.items():
            is_due = now >= pending.due_at or (is_round_busy and model_hash not in self._pinned_rounds)
            if is_due and now >= pending.retry_at and model_hash in self.held and not self._is_prunable(model_hash):
                return model_hash
        return None

    def pin_model(self, model_hash: bytes, round_number: int) -> None:
        if round_number > self._history.state.round:
            self._pinned_rounds[model_hash] = max(round_number, self._pinned_rounds.get(model_hash, 0))

    def renew_lease(self, model_hash: bytes) -> None:
        if model_hash in self.held:
            self._lease_ends[model_hash] = self._context.get_time() + 2 * self._context.get_timeout_seconds()

    def handle_commit(self, entry: Entry, dropped: list[tuple[int, bytes]]) -> None:
        for round_number, model_hash in dropped:
            self.missing.pop(round_number, None)
            if model_hash in self.held:
                self._prunable[model_hash] = None
        for model_hash in [value for value, number in self._pinned_rounds.items() if number <= entry.round]:
            del self._pinned_rounds[model_hash]
            self._prunable[model_hash] = None
        if entry.model_hash in self.held:
            self._update_newest_model(entry.round, entry.model_hash)
            self._schedule_writeback(entry.model_hash)
        else:
            self.missing[entry.round] = entry.model_hash

    def find_prunable(self) -> list[bytes]:
        self._lease_ends = {value: end for value, end in self._lease_ends.items() if end > self._context.get_time()}
        self._prunable = {
            value: None for value in self._prunable if value in self.held and value not in self._history.retained
        }
        return list(filter(self._is_prunable, self._prunable))

    def withdraw_model(self, model_hash: bytes) -> bool:
        """Stop counting a full file as a copy, unless it is in use. `restore_models` takes it back if it stays."""
        if is_withdrawn := self._is_unused(model_hash) and model_hash not in self._pending:
            self._invalidate_model(model_hash)
        return is_withdrawn

    def _is_prunable(self, model_hash: bytes) -> bool:
        return self._is_unused(model_hash) and not self._history.may_retain(model_hash)

    def _is_unused(self, model_hash: bytes) -> bool:
        users = self._pinned_rounds, self._lease_ends, (self._newest_hash,)
        is_used = any(model_hash in hashes for hashes in users)
        return model_hash in self.held and not is_used and not self._list_dependents(model_hash)

    def _schedule_writeback(self, model_hash: bytes) -> None:
        if (pending := self._pending.get(model_hash)) is not None:
            pending.due_at = min(pending.due_at, self._context.get_time() + self._writeback_delay_seconds)

    def _list_dependents(self, base_hash: bytes) -> list[bytes]:
        return [model_hash for model_hash, pending in self._pending.items() if pending.base_hash == base_hash]

    def _add_held_model(self, model_hash: bytes) -> None:
        self.held[model_hash] = self._prunable[model_hash] = None
        for number in [number for number, value in self.missing.items() if value == model_hash]:
            del self.missing[number]
            self._update_newest_model(number, model_hash)

    def _add_open_model(self, model: StoredModel) -> None:
        self._open_models[model.model_hash] = model, hash_manifest(model.manifest)
        self._close_surplus_models()
        self._context.on_change()

    def _close_surplus_models(self) -> None:
        """Close the idle models that were opened first, and the leased ones that were requested least recently."""
        current_hashes = self.list_current_hashes()
        other_hashes = [value for value in self._open_models if value not in current_hashes]
        idle_hashes = [value for value in other_hashes if value not in self._lease_ends]
        leased_hashes = sorted(filter(self._lease_ends.__contains__, other_hashes), key=self._lease_ends.__getitem__)
        for model_hash in idle_hashes[:-_MAX_IDLE_OPEN_MODELS] + leased_hashes[:-_MAX_LEASED_OPEN_MODELS]:
            del self._open_models[model_hash]

    def _invalidate_model(self, model_hash: bytes) -> None:
        del self.held[model_hash]
        self._open_models.pop(model_hash, None)
        for dependent_hash in self._list_dependents(model_hash):
            if dependent_hash in self.held:
                self._invalidate_model(dependent_hash)
        retained = self._history.retained.model_hashes
        self.missing |= {number: value for number, value in retained.items() if value == model_hash}
        if model_hash == self._newest_hash:
            self.newest_round, self._newest_hash = self._find_newest()
        self._context.on_change()

    def _update_newest_model(self, round_number: int, model_hash: bytes) -> None:
        if round_number > self.newest_round:
            self.newest_round, self._newest_hash = round_number, model_hash

    def _find_newest(self) -> tuple[int, bytes]:
        rounds = reversed(self._history.retained.model_hashes.items())
        return next((item for item in rounds if item[1] in self.held), (-1, b""))
