"""Which keys are one site. A site's permanent ID is its first key, and a key never changes its site.

| Admission | Site of the admitted key |
|---|---|
| Of a former key | The one that it had |
| With a `site_id` | That one, or a new one if `site_id` is the key itself |
| Of a replacement with the name of the replaced member | That member's |
| Any other | A new one |
"""

from collections.abc import Iterable, Mapping

import msgspec

from swarmledger.ledger.checkpoint import Departure
from swarmledger.ledger.entry import Entry
from swarmledger.ledger.formats.format_4_key_links import KeyLink, find_site_key, update_links
from swarmledger.ledger.governance import JoinChange, ReplaceMember
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key


class SiteRegistry(msgspec.Struct):
    site_ids: dict[Key, Key] = {}
    """Of each former key and each admitted one. Any other key is the ID of its site."""
    key_links: dict[Key, KeyLink] = {}
    """The entries before format 5 record no site, so their keys are linked by name."""

    def get_site_id(self, key: Key) -> Key:
        return self.site_ids.get(key, key)

    def resolve_site_id(self, change: JoinChange) -> Key:
        """Return the site to which `change` admits its key."""
        key = change.member.key
        default_key = change.key if isinstance(change, ReplaceMember) and change.name == change.member.name else key
        return self.site_ids.get(key) or self.get_site_id(change.site_id or default_key)

    def add_entry(self, entry: Entry, departures: Mapping[Key, Departure], members: MemberSet) -> None:
        """`departures` and `members` are those after `entry`."""
        if entry.rules.has_site_ids:
            for proposal in entry.proposals:
                if isinstance(change := proposal.change, JoinChange):
                    self.site_ids[change.member.key] = self.resolve_site_id(change)
            self.site_ids |= {key: self.get_site_id(key) for key in departures}
            return
        update_links(self.key_links, entry.proposals, departures, members)
        first_keys: dict[Key, Key] = {}
        keys = (*_list_former_keys(departures), *(link.successor_key for link in self.key_links.values()))
        self.site_ids = {key: first_keys.setdefault(find_site_key(self.key_links, key), key) for key in keys}

    def find_successor_keys(self, departures: Mapping[Key, Departure], member_keys: Iterable[Key]) -> dict[Key, Key]:
        """Return the newest key of each former key's site, if that is another one. The oldest former key is first."""
        former_keys = _list_former_keys(departures)
        newest_keys = {self.get_site_id(key): key for key in (*former_keys, *member_keys)}
        return {key: newest_key for key in former_keys if (newest_key := newest_keys[self.get_site_id(key)]) != key}


def _list_former_keys(departures: Mapping[Key, Departure]) -> list[Key]:
    return sorted(departures, key=lambda key: (departures[key].round, key))
