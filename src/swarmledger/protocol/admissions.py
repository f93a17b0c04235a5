"""Which site an admission may name. `ledger/sites.py` defines the sites."""

import msgspec

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import AddEvaluator, JoinChange
from swarmledger.ledger.history import History
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import format_fingerprint

NEW_SITE = "new"


def assign_site(history: History, change: JoinChange, requested_id: str | None) -> JoinChange:
    """Return `change` with the `site_id` for an operator's `requested_id`: a fingerprint, `NEW_SITE` or None.

    It stays empty if the ledger's default is that site, so that equivalent requests approve the same proposal.
    """
    sites, key, name = history.scoreboard.index.sites, change.member.key, change.member.name
    known_keys = (*history.departures, *history.state.members.keys)
    default_id = sites.get_site_id(key) if key in known_keys else sites.resolve_site_id(change)
    if requested_id is None:
        former_ids = {sites.get_site_id(other) for other, item in history.departures.items() if item.name == name}
        if former_ids and default_id == key and key not in known_keys:
            raise LedgerError(
                f"a former member was named {name!r}; pass --site-id "
                f"{' or '.join(sorted(map(format_fingerprint, former_ids)))} if that site returns with a new key, or "
                f"--site-id {NEW_SITE} for another site"
            )
        return change
    site_ids = {format_fingerprint(other): sites.get_site_id(other) for other in known_keys} | {NEW_SITE: key}
    if (site_id := site_ids.get(requested_id.strip().lower())) is None:
        raise LedgerError(f"site_id {requested_id!r} is neither {NEW_SITE!r} nor that of a member or a former member")
    if key in known_keys and site_id != default_id:
        raise LedgerError(f"the key of {name!r} belongs permanently to the site {format_fingerprint(default_id)}")
    return change if site_id == default_id else msgspec.structs.replace(change, site_id=site_id)


def check_evaluator_key(history: History, change: AddEvaluator) -> None:
    """The members serve a former member by other rules, and its scores count in the means of earlier rounds."""
    if (departure := history.departures.get(change.member.key)) is not None:
        raise LedgerError(
            f"the key of {change.member.name!r} belongs to the former member {departure.name!r}; an evaluator needs a "
            "new key from `swarmledger init`"
        )


def check_single_key(history: History, change: JoinChange, members: MemberSet, earlier: list[JoinChange]) -> None:
    """Refuse a second key of one site in `members`, which result from the `earlier` admissions and `change`."""
    sites = history.scoreboard.index.sites
    site_id, admitted_ids = (
        sites.resolve_site_id(change),
        {item.member.key: sites.resolve_site_id(item) for item in earlier},
    )
    for key, other_id in ({site_id: site_id} | sites.site_ids | admitted_ids).items():
        if other_id == site_id and key != change.member.key and key in members:
            raise LedgerError(
                f"{change.member.name!r} and the member {members.get_member(key).name!r} are both the site "
                f"{format_fingerprint(site_id)}; replace that member, or admit a new key as another site"
            )
