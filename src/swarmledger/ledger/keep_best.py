"""The models that `retention.keep_best` keeps: the best ones, and those that could still become one of them.

Pruning is irreversible. So a model is open, and neither displaces another nor is displaced, while a score or a
correction of it is awaited. A model that a revert would make the best one is kept too. The constants are a part of the
ledger format.

An entry may lack a score that was acknowledged during its round. So the merge that ends a wait leaves the model open,
and the next entry, whose leader has read that score from a majority, decides it.
"""

import bisect
import itertools
import math
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence

import msgspec

from swarmledger.ledger.entry import MAX_ENTRY_EVALUATION_COUNT, Entry
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.ranking import Candidate, compute_precedence, is_outranked
from swarmledger.ledger.reverts import list_reverted_ranges
from swarmledger.ledger.scores import SCORE_TIMEOUT_MERGES as SCORE_TIMEOUT_MERGES
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.settings import KeepBest
from swarmledger.ledger.signing import Key

MAX_SCORE_TIMEOUT_MERGES = 100
"""How long a missing score of a member that still reports is awaited. It bounds that member's use of disk space."""
MAX_INTERRUPTED_MODEL_COUNT = 20
"""How many models stay for members that have stopped reporting. The newest ones are chosen."""


class BestModelsState(msgspec.Struct):
    """None of it depends on the policy, so a change of the policy ends no wait."""

    merge_rounds: list[int] = []
    """The last `MAX_SCORE_TIMEOUT_MERGES + 1` rounds that merged updates."""
    report_rounds: dict[Key, int] = {}
    """The last round that recorded any score of each key."""
    last_format_2_round: int = -1
    last_format_3_round: int = -1
    inherited_hashes: set[bytes] = set()
    """The best models by an earlier format's rule. Only newer models displace them, so an upgrade prunes none."""
    scored_rounds: dict[Key, int] = {}
    """The newest origin round of which an entry of format 6 has recorded a score by each key."""


class Selection:
    """The verdicts on the models after one entry.

    `models` has the retained rounds of each model that is yet to be decided, and `model_hashes` those of all models.
    """

    def __init__(
        self,
        scoreboard: Scoreboard,
        state: BestModelsState,
        policy: KeepBest,
        models: Mapping[bytes, Sequence[int]],
        model_hashes: Mapping[int, bytes],
        open_hashes: set[bytes],
        load_candidate: Callable[[int], Candidate],
    ) -> None:
        self.open_hashes = open_hashes
        self._scoreboard, self._state, self._policy = scoreboard, state, policy
        self._models, self._model_hashes, self._load_candidate = models, model_hashes, load_candidate
        self._retained_rounds = list(model_hashes)
        self._candidates = {
            model_hash: [item for item in map(load_candidate, _list_origin_rounds(scoreboard, rounds)) if item.values]
            for model_hash, rounds in models.items()
            if model_hash not in open_hashes
        }
        """The scored origin rounds of each model that is not open. Several merges can produce the same model."""
        pairs = [(item, model_hash) for model_hash, items in self._candidates.items() for item in items]
        pairs.sort(key=lambda pair: compute_precedence(pair[0], policy.mode), reverse=True)
        self._ranked = {item.origin_round: (item, model_hash) for item, model_hash in pairs}
        """By origin round, in descending order of precedence."""

    def is_among_best(self, model_hash: bytes) -> bool:
        return any(self._is_candidate_among_best(item, model_hash) for item in self._candidates[model_hash])

    def find_dependent_model(self, model_hash: bytes) -> bytes | None:
        """Return a retained model after a revert to which no model would outrank this one."""
        reverts = self._scoreboard.index.reverts
        for candidate in self._candidates[model_hash]:
            # Between two reverts, a later round descends from all that an earlier one does, so the first one decides.
            for first_round in [candidate.origin_round, *(item for item in reverts if item > candidate.origin_round)]:
                target_round = next(self._iterate_other_rounds(model_hash, first_round, 1), None)
                if target_round is not None and self._is_best_after_revert(candidate, model_hash, target_round):
                    return self._model_hashes[target_round]
        return None

    def discard_model(self, model_hash: bytes) -> None:
        for candidate in self._candidates[model_hash]:
            del self._ranked[candidate.origin_round]
        for round_number in self._models[model_hash]:
            del self._retained_rounds[bisect.bisect_left(self._retained_rounds, round_number)]

    def _is_candidate_among_best(self, candidate: Candidate, model_hash: bytes) -> bool:
        if reverting_round := self._scoreboard.find_reverting_round(candidate.origin_round):
            # Format 2 ranked reverted models too, and an upgrade prunes none.
            return reverting_round <= self._state.last_format_2_round
        first_round = self._state.last_format_3_round + 1 if model_hash in self._state.inherited_hashes else 0
        rivals = (
            (rival, rival_hash)
            for rival, rival_hash in self._iterate_rivals(candidate, model_hash)
            if rival.origin_round >= first_round and not self._scoreboard.find_reverting_round(rival.origin_round)
        )
        count = self._policy.count
        first_rivals, winner_hashes = list(itertools.islice(rivals, count)), set()
        # A model with too few rivals needs no comparison, so that a large `count` costs linear time.
        for rival, rival_hash in itertools.chain(first_rivals, rivals) if len(first_rivals) == count else ():
            if is_outranked(candidate, rival, self._policy.mode):
                winner_hashes.add(rival_hash)
                if len(winner_hashes) == count:
                    return False
        return True

    def _is_best_after_revert(self, candidate: Candidate, model_hash: bytes, target_round: int) -> bool:
        reverts = {key: value for key, value in self._scoreboard.index.reverts.items() if key <= target_round}
        reverted_ranges = list_reverted_ranges(reverts)

        def is_ancestor(item: Candidate) -> bool:
            return item.origin_round <= target_round and all(item.origin_round not in span for span in reverted_ranges)

        # A model that is kept permanently is no longer ranked, so the two adjacent models are read again.
        previous_rounds = itertools.islice(self._iterate_other_rounds(model_hash, candidate.origin_round, -1), 1)
        neighbors = (
            self._load_candidate(self._scoreboard.origin_rounds[number])
            for number in (target_round, *previous_rounds)
            if self._model_hashes[number] not in self.open_hashes
        )
        rivals = itertools.chain(neighbors, (rival for rival, _ in self._iterate_rivals(candidate, model_hash)))
        return is_ancestor(candidate) and not any(
            is_ancestor(rival) and is_outranked(candidate, rival, self._policy.mode) for rival in rivals
        )

    def _iterate_rivals(self, candidate: Candidate, model_hash: bytes) -> Iterator[tuple[Candidate, bytes]]:
        """Yield the other ranked models that have a higher precedence than `candidate`."""
        pairs = itertools.takewhile(lambda pair: pair[0] is not candidate, self._ranked.values())
        return (pair for pair in pairs if pair[1] != model_hash)

    def _iterate_other_rounds(self, model_hash: bytes, first_round: int, step: int) -> Iterator[int]:
        """Yield the retained rounds of other models: from `first_round` on, or with a `step` of -1 those before it."""
        rounds, position = self._retained_rounds, bisect.bisect_left(self._retained_rounds, first_round)
        positions = range(position, len(rounds)) if step > 0 else reversed(range(position))
        return (rounds[index] for index in positions if self._model_hashes[rounds[index]] != model_hash)


class BestModels:
    """Tracks which scores are awaited."""

    def __init__(self, scoreboard: Scoreboard) -> None:
        self.state = BestModelsState()
        self._scoreboard = scoreboard
        self._policy: KeepBest | None = None
        self._candidates: dict[int, Candidate] = {}
        """A cache of the scoreboard's values, by origin round."""
        self._known_size_count = self._entry_round = self._format_version = 0
        self._first_incomplete_round = math.inf
        """An entry of format 4 with the maximum number of evaluations may omit any from this round on."""

    def add_entry(self, entry: Entry, policy: KeepBest | None) -> None:
        state, known_size_count = self.state, len(self._scoreboard.index.first_data_sizes)
        self._entry_round = entry.round
        if not entry.rules.waits_for_scores:
            state.last_format_2_round = entry.round
        if not entry.rules.reopens_best_models:
            state.last_format_3_round = entry.round
        if entry.updates:
            state.merge_rounds = [*state.merge_rounds, entry.round][-MAX_SCORE_TIMEOUT_MERGES - 1 :]
        if entry.format_version != self._format_version:
            self._format_version, self._candidates = entry.format_version, {}
        if entry.changes_members or (policy, known_size_count) != (self._policy, self._known_size_count):
            self._policy, self._known_size_count, self._candidates = policy, known_size_count, {}
        is_full = len(entry.evaluations) == MAX_ENTRY_EVALUATION_COUNT
        self._first_incomplete_round = entry.evaluations[-1].round if is_full else math.inf
        reports = [(item.signer, item.round) for item in entry.list_evaluations() if not item.is_evaluator]
        reports += ((item.signer, entry.round - 1) for item in entry.updates if item.base_model_metrics)
        for key, round_number in reports:
            state.report_rounds[key], origin_round = entry.round, self._scoreboard.origin_rounds[round_number]
            self._candidates.pop(origin_round, None)
            if entry.rules.awaits_interrupted_scores:
                state.scored_rounds[key] = max(origin_round, state.scored_rounds.get(key, 0))

    def create_selection(
        self,
        models: Mapping[bytes, Sequence[int]],
        model_hashes: dict[int, bytes],
        newest_hashes: Sequence[bytes],
        members: MemberSet,
    ) -> Selection:
        """Call it after `add_entry` with a policy. `newest_hashes` are the models of `keep_last`, the newest first."""
        scoreboard, policy = self._scoreboard, self._policy
        assert policy is not None
        cached_candidates, self._candidates = self._candidates, {}

        def load_candidate(number: int) -> Candidate:
            candidate = self._candidates.get(number) or cached_candidates.get(number)
            self._candidates[number] = candidate or Candidate(
                number, scoreboard.get_values(number, policy.metric, self._format_version)
            )
            return self._candidates[number]

        reporting_keys = {
            scoreboard.get_site_key(key)
            for key, round_number in self.state.report_rounds.items()
            if self._count_merges_after(round_number) < SCORE_TIMEOUT_MERGES
        }.intersection(map(scoreboard.get_site_key, members.keys))

        def is_score_awaited(rounds: Sequence[int]) -> bool:
            if rounds[-1] >= self._first_incomplete_round:
                return True
            age = self._count_merges_after(rounds[-1])
            candidates = map(load_candidate, _list_origin_rounds(scoreboard, rounds))
            return age < SCORE_TIMEOUT_MERGES or (
                age < MAX_SCORE_TIMEOUT_MERGES and any(reporting_keys - item.values.keys() for item in candidates)
            )

        # The metric may be misspelled, and any model may be the best by the intended one.
        is_metric_known = policy.metric in scoreboard.index.metric_names and any(
            load_candidate(scoreboard.origin_rounds[number]).values for number in reversed(model_hashes)
        )
        # A revert to the oldest model of `keep_last` would undo the newer ones, so they displace no model yet.
        open_hashes = set(newest_hashes[:-1])
        open_hashes.update(key for key, rounds in models.items() if not is_metric_known or is_score_awaited(rounds))
        open_hashes.update(self._list_interrupted_models(model_hashes, members))
        return Selection(scoreboard, self.state, policy, models, model_hashes, open_hashes, load_candidate)

    def _list_interrupted_models(self, model_hashes: Mapping[int, bytes], members: MemberSet) -> list[bytes]:
        """A site that goes offline may hold the model after its newest scored one, and send that score at any time."""
        origin_rounds, scored_rounds = self._scoreboard.origin_rounds, self.state.scored_rounds
        rounds = []
        for scored_round in sorted({scored_rounds[key] for key in members.keys if key in scored_rounds}):
            later_rounds = range(scored_round + 1, len(origin_rounds))
            rounds.append(next((number for number in later_rounds if origin_rounds[number] == number), -1))
        return [model_hashes[number] for number in rounds if number in model_hashes][-MAX_INTERRUPTED_MODEL_COUNT:]

    def _count_merges_after(self, round_number: int) -> int:
        """Return the number of merges after `round_number` and before the last added entry."""
        rounds = self.state.merge_rounds
        return max(0, bisect.bisect_left(rounds, self._entry_round) - bisect.bisect_right(rounds, round_number))


def _list_origin_rounds(scoreboard: Scoreboard, rounds: Sequence[int]) -> Collection[int]:
    return {scoreboard.origin_rounds[number] for number in rounds}
