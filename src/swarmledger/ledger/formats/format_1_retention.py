"""The retention rule of ledger format 1, which counted rounds and compared scores of different sites.

Members deleted the models that this rule dropped, so a replay of format-1 entries must drop exactly those.
"""

from collections.abc import Container

import msgspec

from swarmledger.ledger.entry import Entry
from swarmledger.ledger.scores import average_metrics
from swarmledger.ledger.settings import Retention
from swarmledger.ledger.signing import Key


class Format1Retention(msgspec.Struct):
    """It is encodable, because a peer that has just been upgraded saves a snapshot before its first own entry."""

    latest_reports: dict[Key, tuple[int, dict[str, float]]] = {}
    scores: dict[int, dict[str, float]] = {}
    policy: Retention = Retention()
    retained_rounds: set[int] = msgspec.field(default_factory=lambda: {0})
    candidates: set[int] = msgspec.field(default_factory=lambda: {0})

    def add_entry(self, entry: Entry, members: Container[Key], policy: Retention) -> set[int]:
        """Return the rounds that `policy` drops. `members` are those of the entry's round."""
        self._score_previous_model(entry, members)
        self.retained_rounds.add(entry.round)
        if policy != self.policy:
            self.policy, self.candidates = policy, set(self.retained_rounds)
        if policy.keeps_everything:
            return set()
        self.candidates.add(entry.round)
        if policy.keep_every:
            self.candidates = {number for number in self.candidates if number % policy.keep_every}
        dropped = {number for number in self.candidates if number <= entry.round - (policy.keep_last or 1)}
        if best := policy.keep_best:
            sign = -1 if best.mode == "max" else 1
            ranks = [(sign * item[best.metric], number) for number, item in self.scores.items() if best.metric in item]
            dropped -= {number for _, number in sorted(ranks)[: best.count]}
        self.candidates -= dropped
        self.retained_rounds -= dropped
        for number in dropped:
            self.scores.pop(number, None)
        return dropped

    def _score_previous_model(self, entry: Entry, members: Container[Key]) -> None:
        reports = {
            update.signer: (update.sample_count, update.base_model_metrics)
            for update in entry.updates
            if update.base_model_metrics
        }
        self.latest_reports = {key: item for key, item in self.latest_reports.items() if key in members} | reports
        if names := {name for _, metrics in reports.values() for name in metrics}:
            averages = average_metrics(self.latest_reports.values())
            self.scores[entry.round - 1] = {name: averages[name] for name in names}
