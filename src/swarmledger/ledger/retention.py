"""Which models the members keep.

The retained set is a pure function of the entries. A model that leaves it never returns, even under a wider policy,
because every member may have deleted it. The policy counts distinct models: a round without a merge displaces none.
"""

import itertools
from collections.abc import Container, Iterable, Sequence

import msgspec

from swarmledger.ledger.entry import Entry
from swarmledger.ledger.format_1_retention import Format1Retention
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.settings import KeepBest, Retention
from swarmledger.ledger.signing import Key


class RetentionSnapshot(msgspec.Struct):
    rounds: list[list[int]]
    policy: Retention | None
    candidates: list[bytes]
    format_1: Format1Retention


class RetainedModels:
    def __init__(self, round_number: int, model_hash: bytes, scoreboard: Scoreboard) -> None:
        self.model_hashes = {round_number: model_hash}
        """The model hash of each retained round, in ascending round order."""
        self._scoreboard = scoreboard
        self._rounds = {model_hash: [round_number]}
        """The retained rounds of each model. The models are in the order of their last rounds."""
        self._checkpoint_hash = model_hash if round_number else b""
        """The model of a checkpoint is never dropped, because `keep_every` may select an earlier round of it."""
        self._format_1 = Format1Retention()
        self._policy: Retention | None = None
        self._candidates: dict[bytes, None] = {}
        """The models that the policy has yet to drop or to keep permanently, so that an entry does not rescan all."""

    def __contains__(self, model_hash: object) -> bool:
        return model_hash in self._rounds

    def create_snapshot(self) -> RetentionSnapshot:
        """The result shares the state of format 1, so it must be encoded before the next entry."""
        return RetentionSnapshot(list(self._rounds.values()), self._policy, list(self._candidates), self._format_1)

    def restore_snapshot(self, snapshot: RetentionSnapshot, model_hashes: Sequence[bytes]) -> None:
        self._rounds = {model_hashes[rounds[0]]: rounds for rounds in snapshot.rounds}
        self.model_hashes = {number: model_hashes[number] for number in sorted(itertools.chain(*snapshot.rounds))}
        self._policy, self._format_1 = snapshot.policy, snapshot.format_1
        self._candidates = dict.fromkeys(snapshot.candidates)

    def has_score(self, metric: str) -> bool:
        rounds = reversed(self.model_hashes) if metric in self._scoreboard.index.metric_names else ()
        return any(self._scoreboard.get_values(number, metric) for number in rounds)

    def add_entry(self, entry: Entry, members: Container[Key], policy: Retention) -> list[tuple[int, bytes]]:
        """Retain the model of `entry`, and return the (round, model hash) pairs that `policy` drops.

        The scoreboard already includes `entry`. `members` are those of its round.
        """
        self.model_hashes[entry.round] = entry.model_hash
        rounds = self._rounds[entry.model_hash] = self._rounds.pop(entry.model_hash, [])
        rounds.append(entry.round)
        dropped: Iterable[int]
        if entry.format_version == 1:
            dropped = self._format_1.add_entry(entry, members, policy)
        else:
            self._format_1 = Format1Retention()
            dropped = [number for value in self._select_dropped_models(entry, policy) for number in self._rounds[value]]
        return [(round_number, self._drop_round(round_number)) for round_number in sorted(dropped)]

    def _select_dropped_models(self, entry: Entry, policy: Retention) -> list[bytes]:
        if policy != self._policy:
            self._policy, self._candidates = policy, dict.fromkeys(() if policy.keeps_everything else self._rounds)
        if policy.keeps_everything:
            return []
        self._candidates[entry.model_hash] = None
        # The metric may be misspelled, and any model may be the best by the intended one.
        if policy.keep_best and policy.keep_best.metric not in self._scoreboard.index.metric_names:
            return []
        protected = {self._checkpoint_hash, *itertools.islice(reversed(self._rounds), policy.keep_last or 1)}
        protected.update(self.model_hashes[number] for number in entry.pinned_rounds if number in self.model_hashes)
        dropped = []
        for model_hash in [value for value in self._candidates if value not in protected]:
            if policy.keep_best is None or not self._is_among_best(model_hash, policy.keep_best, entry.model_hash):
                del self._candidates[model_hash]
                if not (policy.keep_every and any(item % policy.keep_every == 0 for item in self._rounds[model_hash])):
                    dropped.append(model_hash)
        return dropped

    def _is_among_best(self, model_hash: bytes, keep_best: KeepBest, newest_hash: bytes) -> bool:
        """Return whether the model has a score, and fewer than `keep_best.count` retained models beat it.

        The newest model beats none, because most sites report on it only with their next updates.
        """
        round_number, metric = self._rounds[model_hash][-1], keep_best.metric
        if not self._scoreboard.get_values(round_number, metric):
            return False
        candidates = (self._rounds[value][-1] for value in self._candidates if value not in (model_hash, newest_hash))
        winners = (
            candidate
            for candidate in candidates
            if self._scoreboard.is_better(candidate, round_number, metric, keep_best.mode)
        )
        return len(list(itertools.islice(winners, keep_best.count))) < keep_best.count

    def _drop_round(self, round_number: int) -> bytes:
        model_hash = self.model_hashes.pop(round_number)
        self._rounds[model_hash].remove(round_number)
        if not self._rounds[model_hash]:
            del self._rounds[model_hash]
        return model_hash
