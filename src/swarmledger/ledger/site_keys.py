"""Which keys of a consortium are one site, for its studies' removals, invitations, privacy budgets and audits."""

from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key


def find_site_keys(consortium: History, key: Key) -> set[Key]:
    """Return `key` and every key that site IDs and replacements connect with it. `consortium` must be complete.

    A replacement with a new site ID may have the same records, so it counts too. That is the safe error.
    """
    links = [*consortium.scoreboard.index.sites.site_ids.items(), *consortium.replaced_keys.items()]
    keys = {key}
    while new_keys := {item for link in links if not keys.isdisjoint(link) for item in link} - keys:
        keys |= new_keys
    return keys
