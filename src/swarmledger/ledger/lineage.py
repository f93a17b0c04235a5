"""Which keys have contributed to the model of each round.

A model contains the updates of the merges from which it descends, so not those that a revert has undone. A merge that
keeps the model's bytes, as a secure round that withholds every tensor does, adds no contributor.
"""

from collections.abc import Iterable, Mapping

import msgspec

from swarmledger.ledger.entry import Entry
from swarmledger.ledger.governance import find_revert
from swarmledger.ledger.reverts import list_reverted_ranges
from swarmledger.ledger.scores import ScoreIndex
from swarmledger.ledger.signing import Key


class Lineage(msgspec.Struct):
    first_rounds: dict[Key, list[int]] = {}
    """The rounds that merged an update of each key into a model without one. Only a revert causes a second."""
    contributor_keys: set[Key] = set()
    """Those of the newest model."""
    base_rounds: set[int] = set()
    """The rounds whose next round merged an update of a site into a model without one of any of its keys."""

    def add_entry(self, entry: Entry, base_model_hash: bytes, index: ScoreIndex) -> None:
        """`index` already includes `entry`."""
        if find_revert(entry.proposals):
            self.contributor_keys = self.find_contributors(self.first_rounds, entry.round, index.reverts)
        new_keys = [update.signer for update in entry.updates if update.signer not in self.contributor_keys]
        if new_keys and entry.model_hash != base_model_hash:
            site_ids = set(map(index.sites.get_site_id, self.contributor_keys))
            if not site_ids.issuperset(map(index.sites.get_site_id, new_keys)):
                self.base_rounds.add(entry.round - 1)
            self.contributor_keys.update(new_keys)
            for key in new_keys:
                self.first_rounds.setdefault(key, []).append(entry.round)

    def find_contributors(self, keys: Iterable[Key], model_round: int, reverts: Mapping[int, int]) -> set[Key]:
        """Return those of `keys` that have contributed to the model of `model_round`."""
        ranges = list_reverted_ranges({number: target for number, target in reverts.items() if number <= model_round})
        return {
            key
            for key in keys
            for number in self.first_rounds.get(key, ())
            if number <= model_round and not any(number in rounds for rounds in ranges)
        }
