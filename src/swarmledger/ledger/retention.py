"""Which models the members keep.

The retained set is a pure function of the entries. A model that leaves it never returns, even under a wider policy,
because every member may have deleted it. The policy counts distinct models: a round without a merge displaces none.
"""

import itertools
from collections.abc import Iterable, Sequence

import msgspec

from swarmledger.ledger.entry import Entry
from swarmledger.ledger.formats.format_1_retention import Format1Retention
from swarmledger.ledger.formats.format_3_keep_best import Format3BestModels, Format3BestModelsSnapshot
from swarmledger.ledger.governance import find_revert, list_dropped_rounds
from swarmledger.ledger.keep_best import BestModels, BestModelsState, Selection
from swarmledger.ledger.lineage import Lineage
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.settings import Retention


class RetentionSnapshot(msgspec.Struct):
    rounds: list[list[int]]
    policy: Retention | None
    candidates: list[bytes]
    format_1: Format1Retention
    format_3: Format3BestModelsSnapshot
    best: BestModelsState
    lineage: Lineage


class RetainedModels:
    def __init__(self, round_number: int, model_hash: bytes, scoreboard: Scoreboard) -> None:
        self.model_hashes = {round_number: model_hash}
        """The model hash of each retained round, in ascending round order."""
        self._scoreboard = scoreboard
        self._rounds = {model_hash: [round_number]}
        """The retained rounds of each model. The models are in the order of their last rounds."""
        self._checkpoint_hash = model_hash if round_number else b""
        """The model of a checkpoint is never dropped, because `keep_every` may select an earlier round of it."""
        self._format_1 = Format1Retention(retained_rounds={round_number}, candidates={round_number})
        self._format_3 = Format3BestModels(scoreboard)
        self._policy: Retention | None = None
        self._candidates: dict[bytes, None] = {}
        """The models that the policy has yet to drop or to keep permanently, so that an entry does not rescan all."""
        self.best = BestModels(scoreboard)
        self.lineage = Lineage()

    def __contains__(self, model_hash: object) -> bool:
        return model_hash in self._rounds

    def create_snapshot(self) -> RetentionSnapshot:
        """The result shares state with this object, so it must be encoded before the next entry."""
        rounds = list(self._rounds.values())
        return RetentionSnapshot(
            rounds,
            self._policy,
            list(self._candidates),
            self._format_1,
            self._format_3.create_snapshot(),
            self.best.state,
            self.lineage,
        )

    def restore_snapshot(self, snapshot: RetentionSnapshot, model_hashes: Sequence[bytes]) -> None:
        self._rounds = {model_hashes[rounds[0]]: rounds for rounds in snapshot.rounds}
        self.model_hashes = {number: model_hashes[number] for number in sorted(itertools.chain(*snapshot.rounds))}
        self._policy, self._format_1 = snapshot.policy, snapshot.format_1
        self._candidates = dict.fromkeys(snapshot.candidates)
        self._format_3.restore_snapshot(snapshot.format_3, self._rounds)
        self.best.state, self.lineage = snapshot.best, snapshot.lineage

    def has_score(self, metric: str) -> bool:
        rounds = reversed(self.model_hashes) if metric in self._scoreboard.index.metric_names else ()
        return any(self._scoreboard.get_values(number, metric) for number in rounds)

    def list_contending_rounds(self) -> list[int]:
        """Return the origin rounds of the models that `keep_best` ranks among the best, or awaits a score of."""
        model_hashes = self._candidates if self._policy and self._policy.keep_best else ()
        return [self._scoreboard.origin_rounds[self._rounds[model_hash][-1]] for model_hash in model_hashes]

    def add_entry(self, entry: Entry, members: MemberSet, policy: Retention) -> list[tuple[int, bytes]]:
        """Retain the model of `entry`, and return the (round, model hash) pairs that `policy` drops.

        The scoreboard already includes `entry`. `members` are those of its round.
        """
        self.lineage.add_entry(entry, self.model_hashes[entry.round - 1], self._scoreboard.index)
        self.model_hashes[entry.round] = entry.model_hash
        rounds = self._rounds[entry.model_hash] = self._rounds.pop(entry.model_hash, [])
        rounds.append(entry.round)
        requested_drops = self._drop_requested_models(entry)
        self.best.add_entry(entry, policy.keep_best)
        if not entry.rules.reopens_best_models:
            self._format_3.add_entry(entry, policy.keep_best)
        elif ranked_hashes := self._format_3.list_ranked_models():
            self.best.state.inherited_hashes = set(ranked_hashes)
            self._format_3 = Format3BestModels(self._scoreboard)
        dropped: Iterable[int]
        if not entry.rules.retains_by_model:
            dropped = self._format_1.add_entry(entry, members, policy)
        else:
            self._format_1 = Format1Retention()
            dropped_hashes = self._select_dropped_models(entry, members, policy)
            dropped = [number for model_hash in dropped_hashes for number in self._rounds[model_hash]]
        return sorted(requested_drops + [(number, self._drop_round(number)) for number in sorted(dropped)])

    def _drop_requested_models(self, entry: Entry) -> list[tuple[int, bytes]]:
        """This precedes the policy's selection, so that a dropped model displaces no other."""
        rounds = filter(self.model_hashes.__contains__, list_dropped_rounds(entry.proposals))
        model_hashes = {self.model_hashes[number] for number in rounds} - {entry.model_hash}
        for model_hash in model_hashes:
            self._candidates.pop(model_hash, None)
        dropped = [number for model_hash in model_hashes for number in self._rounds[model_hash]]
        return [(number, self._drop_round(number)) for number in dropped]

    def _select_dropped_models(self, entry: Entry, members: MemberSet, policy: Retention) -> list[bytes]:
        # After a revert, a model that was kept permanently can be among the best again.
        if policy != self._policy or (entry.rules.reopens_best_models and find_revert(entry.proposals)):
            self._policy, self._candidates = policy, dict.fromkeys(() if policy.keeps_everything else self._rounds)
        if policy.keeps_everything:
            return []
        self._candidates[entry.model_hash] = None
        newest_hashes = list(itertools.islice(reversed(self._rounds), policy.keep_last or 1))
        protected = {self._checkpoint_hash, *newest_hashes}
        protected.update(self.model_hashes[number] for number in entry.pinned_rounds if number in self.model_hashes)
        models = {model_hash: self._rounds[model_hash] for model_hash in self._candidates}
        if policy.keep_best is not None and entry.rules.reopens_best_models:
            selection = self.best.create_selection(models, self.model_hashes, newest_hashes, members)
            return self._apply_selection(selection, protected | selection.open_hashes, policy)
        if policy.keep_best is not None:
            protected |= self._format_3.rank_models(models, newest_hashes, members)
        dropped = []
        for model_hash in [value for value in self._candidates if value not in protected]:
            if not self._format_3.is_among_best(model_hash):
                self._format_3.discard_model(model_hash)
                del self._candidates[model_hash]
                if not self._is_permanent(model_hash, policy):
                    dropped.append(model_hash)
        return dropped

    def _apply_selection(self, selection: Selection, protected: set[bytes], policy: Retention) -> list[bytes]:
        """The newest model is decided first, because an older one may be needed only for a revert to it."""
        dropped = []
        for model_hash in sorted(self._candidates.keys() - protected, key=lambda value: -self._rounds[value][-1]):
            if selection.is_among_best(model_hash):
                continue
            if not self._is_permanent(model_hash, policy):
                if (target_hash := selection.find_dependent_model(model_hash)) is None:
                    selection.discard_model(model_hash)
                    dropped.append(model_hash)
                elif target_hash in self._candidates:
                    continue
            del self._candidates[model_hash]
        return dropped

    def _is_permanent(self, model_hash: bytes, policy: Retention) -> bool:
        rounds = self._rounds[model_hash]
        if policy.keeps_base_models and not self.lineage.base_rounds.isdisjoint(rounds):
            return True
        return bool(policy.keep_every and any(number % policy.keep_every == 0 for number in rounds))

    def _drop_round(self, round_number: int) -> bytes:
        model_hash = self.model_hashes.pop(round_number)
        self._rounds[model_hash].remove(round_number)
        if not self._rounds[model_hash]:
            del self._rounds[model_hash]
        return model_hash
