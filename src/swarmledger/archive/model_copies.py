"""This peer's view of where the retained models are. It directs the backfill, the warnings and the surveys.

A peer that gets heartbeats from a majority counts the replicas itself. With several groups that is only the leader,
and the other members use the count in its heartbeats, or in those of a neighbor that got it.
"""

from collections.abc import Callable, Mapping, Set

import msgspec

from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.failure_detector import Observation
from swarmledger.protocol.model_copy_count import (
    ModelCopyState,
    classify_missing_rounds,
    count_replicas,
    count_reports,
    decode_missing_rounds,
    decode_rounds,
    encode_missing_rounds,
)
from swarmledger.protocol.reports import ModelCopyCount

# Any two members have a common neighbor. The limit also lets a count expire with the heartbeats of its origin.
_MAX_HOP_COUNT = 2


class ModelCopyTracker:
    """`get_online` returns the latest heartbeat of each online peer, this one included."""

    def __init__(
        self,
        key: Key,
        history: History,
        store: ModelStore,
        get_online: Callable[[], Mapping[Key, Observation]],
        lost_hashes: frozenset[bytes],
    ) -> None:
        self.missing_rounds = encode_missing_rounds(history.state.round, store.missing, history.first_round)
        """This peer's report."""
        self.count: ModelCopyCount | None = None
        self.lost_hashes = lost_hashes
        """The retained models that every member lacked at one time, and that have not been found since."""
        self._key = key
        self._history = history
        self._store = store
        self._get_online = get_online
        self._reported = history.state.round, list(store.missing), history.first_round
        self._counted_inputs: object = None

    def update_count(self, report_version: int) -> None:
        """`report_version` changes with the result of `get_online`, except for the times in it."""
        state, missing, online = self._history.state, self._store.missing, self._get_online()
        self._update_report()
        if self._counted_inputs == (inputs := (report_version, state.position, self._reported)):
            return
        self._counted_inputs = inputs
        self.count = self._select_count(online)
        states = decode_rounds(self.count.states if self.count else b"", state.round)
        # A new disk may lack the model of every round, which is too many to visit in each tick.
        if not self.lost_hashes and not (states == ModelCopyState.LOST).any():
            return
        self.lost_hashes = frozenset(
            model_hash
            for round_number, model_hash in missing.items()
            if (replica_state := self.get_state(round_number)) == ModelCopyState.LOST
            or (model_hash in self.lost_hashes and replica_state != ModelCopyState.REPLICATED)
        )

    def create_report(self) -> bytes:
        """A change of the members waits for the report of the last committed round, which may be newer than a tick."""
        self._update_report()
        return self.missing_rounds

    def classify_missing_rounds(
        self, last_round: int, ignored_hashes: Set[bytes] = frozenset()
    ) -> tuple[list[int], bool]:
        """Return the replicated rounds that this peer lacks, and whether it lacks another obtainable one."""
        report = self.create_report()
        if ignored_hashes:
            rounds = [number for number, value in self._store.missing.items() if value not in ignored_hashes]
            report = encode_missing_rounds(self._history.state.round, rounds, self._history.first_round)
        return classify_missing_rounds(report, self.count, last_round)

    def find_endangered_models(self, leaver: Key) -> dict[int, bytes]:
        """Return by round the models that this peer lacks, that no majority holds, and that `leaver` may hold."""
        if not (missing := self._store.missing):
            return {}
        report = self._get_online().get(leaver)
        leaver_rounds = decode_missing_rounds(
            report.progress.missing_rounds if report else b"", self._history.state.round
        )
        rounds = (number for number in self.list_under_replicated_rounds() if number not in leaver_rounds)
        return {number: missing[number] for number in rounds if number in missing}

    def find_hashes_without_other_holder(self, leaver: Key) -> set[bytes]:
        """Return those of `find_endangered_models` that no online peer except `leaver` reports."""
        models = self.find_endangered_models(leaver)
        return {model_hash for number, model_hash in models.items() if set(self.list_holders(number)) <= {leaver}}

    def list_held_rounds(self, last_round: int) -> list[int]:
        """A pruned round counts as held, because of its entry."""
        return [number for number in range(last_round + 1) if number not in self._store.missing]

    def get_state(self, round_number: int) -> int:
        states = decode_rounds(self.count.states if self.count else b"", self._history.state.round)
        return int(states[round_number]) if round_number < len(states) else ModelCopyState.UNCONFIRMED

    def list_under_replicated_rounds(self) -> list[int]:
        """Return the retained rounds whose model is on no majority, except the lost ones."""
        retained = self._history.retained.model_hashes
        states = decode_rounds(self.count.states if self.count else b"", self._history.state.round)
        rounds = (states >= ModelCopyState.UNDER_REPLICATED).nonzero()[0].tolist()
        return [number for number in rounds if number in retained and retained[number] not in self.lost_hashes]

    def list_obtainable_rounds(self) -> list[int]:
        """Return one round for each missing model that an online peer holds, those with the fewest holders first."""
        held_counts, _ = count_reports(self._get_online().values(), self._history.state.round)
        rounds = {value: number for number, value in self._store.missing.items() if held_counts[number]}
        return sorted(rounds.values(), key=lambda number: (held_counts[number], -number))

    def list_holders(self, round_number: int) -> list[Key]:
        last_round = self._history.state.round
        return [
            key
            for key, report in self._get_online().items()
            if round_number < len(flags := decode_rounds(report.progress.missing_rounds, last_round))
            and not flags[round_number]
            and key != self._key
        ]

    def _update_report(self) -> None:
        history = self._history
        if self._reported != (reported := (history.state.round, list(self._store.missing), history.first_round)):
            self._reported, self.missing_rounds = reported, encode_missing_rounds(*reported)

    def _select_count(self, online: Mapping[Key, Observation]) -> ModelCopyCount | None:
        """Prefer the most complete count: a new or former leader hears only some of the members."""
        counts = [
            count
            for key, report in online.items()
            if (count := report.progress.replica_count) and count.hop_count < _MAX_HOP_COUNT and key != self._key
        ]
        count = min(dict.fromkeys(counts), key=lambda count: (-count.member_count, count.hop_count), default=None)
        own_count = count_replicas(self._history.state, online)
        if count is None or (own_count is not None and own_count.member_count >= count.member_count):
            return own_count
        return msgspec.structs.replace(count, hop_count=count.hop_count + 1)
