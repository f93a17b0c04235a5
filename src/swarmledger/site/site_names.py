"""The keys and the names that each site of a study has had. `ledger/sites.py` decides which keys are one site."""

import collections
from collections.abc import Iterable

from swarmledger.ledger.history import History
from swarmledger.ledger.members import Member
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.ledger.sites import SiteRegistry


class SiteNameIndex:
    """`member_sets` has the last round and the members of each period, in ascending order."""

    def __init__(self, registry: SiteRegistry, member_sets: Iterable[tuple[int, Iterable[Member]]]) -> None:
        self._registry = registry
        self.keys = collections.defaultdict[Key, set[Key]](set)
        """By site ID, as are `names`."""
        self.names = collections.defaultdict[Key, set[str]](set)
        self._last_uses: dict[str, tuple[int, Key]] = {}
        """By name and by label."""
        last_names: dict[Key, str] = {}
        last_uses: dict[Key, tuple[int, Key]] = {}
        for round_number, members in member_sets:
            for member in members:
                site_id = self._registry.get_site_id(member.key)
                self.keys[site_id].add(member.key)
                self.names[site_id].add(member.name)
                self._last_uses[member.name] = last_uses[site_id] = round_number, member.key
                last_names[site_id] = member.name
        self._labels = {
            site_id: name
            if self.get_last_key(name) in self.keys[site_id]
            else f"{name} (former site {format_fingerprint(site_id)})"
            for site_id, name in last_names.items()
        }
        self.has_reused_name = sum(map(len, self.names.values())) > len(self._last_uses)
        """Whether two sites have had one name."""
        self._last_uses |= {label: last_uses[site_id] for site_id, label in self._labels.items()}

    def has_key(self, key: Key) -> bool:
        return key in self.keys.get(self._registry.get_site_id(key), ())

    def get_label(self, key: Key) -> str:
        """Return the last name of the key's site, and its site ID if a later site has taken that name."""
        return self._labels.get(self._registry.get_site_id(key)) or format_fingerprint(key)

    def get_last_key(self, name: str) -> Key:
        return self._last_uses[name][1]

    def get_last_round(self, name: str) -> int:
        return self._last_uses[name][0]


class SiteNames(SiteNameIndex):
    """`history` must be complete."""

    def __init__(self, history: History) -> None:
        rounds = [*history.membership_rounds, history.state.round + 1]
        super().__init__(history.scoreboard.index.sites, ((number, history.get_members(number)) for number in rounds))
