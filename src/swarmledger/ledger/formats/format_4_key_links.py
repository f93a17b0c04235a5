"""Which keys are one site up to format 4, whose admissions have no `site_id`.

Each member is its own site, and a former key belongs to the site of its successor. That is its replacement, if this
had its name or was a former key of its site. Otherwise it is the last key that was admitted under its name, or that
returned to its site while that had no member. A link is only ever set to a member, which has none, so no cycle forms.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from swarmledger.ledger.checkpoint import Departure
from swarmledger.ledger.governance import JoinChange, Proposal, ReplaceMember
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key


class KeyLink(NamedTuple):
    successor_key: Key
    name: str | None
    """The name whose next admission changes the successor, or None for a replaced key."""


def update_links(
    links: dict[Key, KeyLink], proposals: Iterable[Proposal], departures: Mapping[Key, Departure], members: MemberSet
) -> None:
    """Apply the admissions of one entry. `departures` and `members` are those after it."""
    changes = [item.change for item in proposals]
    admissions = [change for change in changes if isinstance(change, JoinChange) and change.member.key in members]
    admitted_keys = {change.member.name: change.member.key for change in admissions}
    replacement_links = {
        change.key: KeyLink(change.member.key, None)
        for change in admissions
        if isinstance(change, ReplaceMember) and change.key in departures
        if change.member.name == departures[change.key].name or find_site_key(links, change.member.key) == change.key
    }
    # A key that returns under the name which alone linked it ends that link, as any other key with that name does.
    returning_keys = [key for name, key in admitted_keys.items() if key in links and links[key].name != name]
    site_keys = {key: find_site_key(links, key) for key in returning_keys}
    for key in admitted_keys.values():
        links.pop(key, None)
    links.update(replacement_links)
    for key, departure in departures.items():
        if departure.name in admitted_keys and (key not in links or links[key].name is not None):
            links[key] = KeyLink(admitted_keys[departure.name], departure.name)
    for key, site_key in site_keys.items():
        if site_key in departures and site_key not in links:
            links[site_key] = KeyLink(key, departures[site_key].name)


def find_site_key(links: Mapping[Key, KeyLink], key: Key) -> Key:
    """Return the newest key of the site of `key`."""
    while key in links:
        key = links[key].successor_key
    return key
