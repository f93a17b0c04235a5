"""Which peers to ask for a model that has no assigned source, or whose source fails."""

from collections.abc import Iterable

from swarmledger import tuning
from swarmledger.archive.download import Download
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.reports import Status
from swarmledger.transport.links import Links


def find_holders(
    download: Download,
    statuses: Iterable[tuple[Key, Status]],
    history: History,
    links: Links,
    now: float,
    timeout_seconds: float,
) -> list[Key]:
    """Prefer the neighbors whose `statuses` announce the model.

    Heartbeats announce the holders. So a download that was idle for one heartbeat interval uses all holders.
    """
    model_hash = download.target.model_hash if download.target else None
    holders = [
        key
        for key, status in statuses
        if key != links.key
        and (
            model_hash in status.model_hashes
            or (status.merge_result is not None and status.merge_result.merge_id == download.merge_id)
            or (download.is_committed and status.model_round >= download.round_number)
        )
    ]
    linked_holders = [key for key in holders if key in links.by_key]
    heartbeat_seconds = timeout_seconds / tuning.HEARTBEATS_PER_TIMEOUT
    is_idle = download.idle_seconds + download.inherited_idle_seconds > heartbeat_seconds
    is_widened = download.max_idle_seconds > heartbeat_seconds
    members = history.state.members
    if members.group_count > 1 and not is_widened:
        group = members.get_group(members.get_group_index(links.key))
        if links.key in members:
            # Members that return together all hear the leader first, and it may have dialed each of them.
            neighbors = {*group, *members.get_column(links.key)}
            neighbor_holders = [key for key in linked_holders if key in neighbors]
            if neighbor_holders or (not is_idle and not neighbors.isdisjoint(links.by_key)):
                return neighbor_holders
        elif links.key not in history.departures and any(key in links.by_key for key in group):
            # All learners are connected to the same few relays, which hear of their admission early.
            return [key for key in linked_holders if key in group]
    if linked_holders and not is_widened:
        return linked_holders
    keys = linked_holders + [key for key in holders if key not in links.by_key][: tuning.FALLBACK_HOLDER_COUNT]
    if download.is_committed and (is_idle or (links.key in history.departures and not holders)):
        # No known holder delivers the model, but a majority holds it: try other members in turn.
        start = int(now / timeout_seconds) * tuning.FALLBACK_HOLDER_COUNT
        keys += [members.keys[(start + offset) % len(members)] for offset in range(tuning.FALLBACK_HOLDER_COUNT)]
    return [key for key in dict.fromkeys(keys) if key != links.key]
