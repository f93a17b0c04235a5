"""The rules of `retention.keep_best` in ledger formats 2 and 3. They must never change.

Pruning is irreversible. So a model enters the ranking, where it can displace another or be displaced, only once no
member's score of it is awaited. Entries of format 2 keep that format's rule, which ranked every model but the newest,
because the members have deleted what it dropped.
"""

import bisect
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import msgspec

from swarmledger.ledger.entry import Entry
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.ranking import Candidate, find_winner
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.settings import KeepBest
from swarmledger.ledger.signing import Key

SCORE_TIMEOUT_MERGES = 20
"""How long a member's score is awaited. That covers an outage of three hours at the default round interval."""
MAX_SCORE_TIMEOUT_MERGES = 100
"""The same for a member that is still scoring earlier models. It bounds the disk space that one member can occupy."""


class _Progress(NamedTuple):
    """The newest model that a site has scored, and the round whose entry recorded that score."""

    origin_round: int
    recorded_round: int


class _Ranking:
    """How many of the other candidates beat each one, by model hash. A change takes one comparison per candidate."""

    def __init__(self, mode: str) -> None:
        self.mode = mode
        self.candidates: dict[bytes, Candidate] = {}
        self.defeat_counts: dict[bytes, int] = {}

    def set_candidate(self, model_hash: bytes, candidate: Candidate) -> None:
        if self.candidates.get(model_hash) != candidate:
            self.discard_candidate(model_hash)
            self.defeat_counts[model_hash] = self._count_defeats(candidate, 1)
            self.candidates[model_hash] = candidate

    def discard_candidate(self, model_hash: bytes) -> None:
        if candidate := self.candidates.pop(model_hash, None):
            del self.defeat_counts[model_hash]
            self._count_defeats(candidate, -1)

    def _count_defeats(self, candidate: Candidate, increment: int) -> int:
        """Add `increment` to the count of each model that `candidate` beats, and return how many beat it."""
        defeat_count = 0
        for model_hash, other in self.candidates.items():
            winner = find_winner(candidate, other, self.mode)
            defeat_count += winner is other
            self.defeat_counts[model_hash] += increment * (winner is candidate)
        return defeat_count


class Format3BestModelsSnapshot(msgspec.Struct):
    policy: KeepBest | None
    is_format_2: bool
    last_format_2_round: int
    merge_rounds: list[int]
    progress: dict[Key, _Progress]
    defeat_counts: dict[bytes, int]


class Format3BestModels:
    def __init__(self, scoreboard: Scoreboard) -> None:
        self._scoreboard = scoreboard
        self._policy: KeepBest | None = None
        self._is_format_2 = False
        self._last_format_2_round = -1
        self._merge_rounds: list[int] = []
        """The last `MAX_SCORE_TIMEOUT_MERGES` rounds that merged updates."""
        self._progress: dict[Key, _Progress] = {}
        self._scored_rounds: set[int] = set()
        """The origin rounds that the newest entry has scores for."""
        self._candidates: dict[bytes, Candidate] = {}
        """A cache of the scoreboard's values."""
        self._ranking = _Ranking("max")

    def create_snapshot(self) -> Format3BestModelsSnapshot:
        return Format3BestModelsSnapshot(
            self._policy,
            self._is_format_2,
            self._last_format_2_round,
            self._merge_rounds,
            self._progress,
            self._ranking.defeat_counts,
        )

    def restore_snapshot(self, snapshot: Format3BestModelsSnapshot, models: Mapping[bytes, Sequence[int]]) -> None:
        """`models` has the retained rounds of each model."""
        self._reset_ranking(snapshot.policy, snapshot.is_format_2)
        self._last_format_2_round = snapshot.last_format_2_round
        self._merge_rounds = snapshot.merge_rounds
        self._progress = snapshot.progress
        self._ranking.defeat_counts = snapshot.defeat_counts
        self._ranking.candidates = {value: self._load_candidate(models[value]) for value in snapshot.defeat_counts}

    def add_entry(self, entry: Entry, policy: KeepBest | None) -> None:
        is_format_2 = not entry.rules.waits_for_scores
        if (policy, is_format_2) != (self._policy, self._is_format_2):
            self._reset_ranking(policy, is_format_2)
        if is_format_2:
            self._last_format_2_round = entry.round
        if entry.updates:
            self._merge_rounds = [*self._merge_rounds, entry.round][-MAX_SCORE_TIMEOUT_MERGES:]
        if policy is None:
            return
        reports = [(item.signer, item.round, item.metrics) for item in entry.evaluations]
        reports += ((item.signer, entry.round - 1, item.base_model_metrics) for item in entry.updates)
        self._scored_rounds = {self._scoreboard.origin_rounds[number] for _, number, _ in reports}
        for key, round_number, metrics in reports:
            origin_round, previous = self._scoreboard.origin_rounds[round_number], self._progress.get(key)
            if policy.metric in metrics and (previous is None or previous.origin_round < origin_round):
                self._progress[key] = _Progress(origin_round, entry.round)

    def rank_models(
        self, models: Mapping[bytes, Sequence[int]], newest_hashes: Sequence[bytes], members: MemberSet
    ) -> set[bytes]:
        """Update the ranking after `add_entry`, and return the models that it must not decide on yet.

        `models` has the retained rounds of each model. `newest_hashes` are those of `keep_last`, the newest first.
        """
        # The metric may be misspelled, and any model may be the best by the intended one.
        if self._policy is None or self._policy.metric not in self._scoreboard.index.metric_names:
            return set(models)
        # A revert to the oldest model of `keep_last` would undo the newer ones, so they displace no model yet.
        undecided = {newest_hashes[0], *(() if self._is_format_2 else newest_hashes[:-1])}
        cached_candidates, self._candidates = self._candidates, {}
        for model_hash, rounds in models.items():
            if model_hash in undecided:
                self._ranking.discard_candidate(model_hash)
                continue
            candidate = cached_candidates.get(model_hash)
            if candidate is None or not self._scored_rounds.isdisjoint(self._list_origin_rounds(rounds)):
                candidate = self._load_candidate(rounds)
            self._candidates[model_hash] = candidate
            is_reverted = not self._is_format_2 and all(map(self._scoreboard.find_reverting_round, rounds))
            if is_reverted:
                # An upgrade prunes nothing that format 2 retained, and that format ranked reverted models too.
                origin_round = self._scoreboard.origin_rounds[rounds[-1]]
                reverting_round = self._scoreboard.find_reverting_round(origin_round) or 0
                if reverting_round <= self._last_format_2_round and candidate.values:
                    undecided.add(model_hash)
            elif not self._is_format_2 and self._is_score_awaited(candidate, rounds[-1], members):
                undecided.add(model_hash)
            if is_reverted or model_hash in undecided or not candidate.values:
                self._ranking.discard_candidate(model_hash)
            else:
                self._ranking.set_candidate(model_hash, candidate)
        return undecided

    def is_among_best(self, model_hash: bytes) -> bool:
        """Return whether the model is ranked, and fewer than `keep_best.count` ranked models beat it."""
        defeat_count = self._ranking.defeat_counts.get(model_hash)
        return self._policy is not None and defeat_count is not None and defeat_count < self._policy.count

    def discard_model(self, model_hash: bytes) -> None:
        self._ranking.discard_candidate(model_hash)

    def list_ranked_models(self) -> list[bytes]:
        return list(self._ranking.defeat_counts)

    def _reset_ranking(self, policy: KeepBest | None, is_format_2: bool) -> None:
        self._policy = policy
        self._is_format_2 = is_format_2
        self._progress = {}
        self._candidates = {}
        self._ranking = _Ranking(policy.mode if policy else "max")

    def _is_score_awaited(self, candidate: Candidate, last_round: int, members: MemberSet) -> bool:
        """`last_round` is the last one that had the model."""
        age = self._count_merges_after(last_round)
        if age >= MAX_SCORE_TIMEOUT_MERGES:
            return False
        missing_keys = members.indices.keys() - candidate.values.keys()
        if age < SCORE_TIMEOUT_MERGES:
            return bool(missing_keys)
        return any(
            progress.origin_round < candidate.origin_round
            and self._count_merges_after(progress.recorded_round) < SCORE_TIMEOUT_MERGES
            for progress in filter(None, map(self._progress.get, missing_keys))
        )

    def _count_merges_after(self, round_number: int) -> int:
        return len(self._merge_rounds) - bisect.bisect_right(self._merge_rounds, round_number)

    def _list_origin_rounds(self, rounds: Sequence[int]) -> Collection[int]:
        """Several merges can produce the same model. Format 2 counted only the scores of the last one."""
        return {self._scoreboard.origin_rounds[number] for number in (rounds[-1:] if self._is_format_2 else rounds)}

    def _load_candidate(self, rounds: Sequence[int]) -> Candidate:
        assert self._policy is not None
        origin_rounds = sorted(self._list_origin_rounds(rounds))
        values: dict[Key, tuple[int, float]] = {}
        for origin_round in origin_rounds:
            values |= self._scoreboard.get_values(origin_round, self._policy.metric, 2 if self._is_format_2 else 3)
        return Candidate(origin_rounds[0], values)
