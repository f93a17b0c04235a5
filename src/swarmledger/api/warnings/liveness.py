"""The warnings about members that are online, but hold rounds up."""

import collections
from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.peer.view import PeerView
from swarmledger.text import format_list


def check_overdue_rounds(view: PeerView) -> Iterator[Alert]:
    for key, suspension in view.leader_suspensions.items():
        name = view.get_name(key)
        yield Alert(
            "round_overdue",
            f"round {suspension.overdue_round} became overdue, because its leader {name} was online but made no "
            f"progress; other members lead until round {suspension.end_round}; read that peer's log, and restart it",
            [name],
        )


def check_degraded_links(view: PeerView) -> Iterator[Alert]:
    """Each receiver reports its own links. An offline source has the warning `unreachable` instead."""
    keys, receivers_by_source = view.state.members.keys, collections.defaultdict(list)
    for receiver, seen in view.observations.items():
        for index in seen.status.degraded_links:
            if index < len(keys) and (keys[index] in view.observations or keys[index] in view.links):
                receivers_by_source[keys[index]].append(receiver)
    sources_by_receivers = collections.defaultdict(list)
    for source, receivers in receivers_by_source.items():
        sources_by_receivers[tuple(view.list_names(receivers))].append(source)
    for receiver_names, sources in sources_by_receivers.items():
        source_names = view.list_names(sources)
        yield Alert(
            "link_degraded",
            f"small messages pass from {format_list(source_names)} to {format_list(receiver_names)}, but chunks do "
            "not, so rounds use a relay or exclude the site; check the path's MTU with `swarmledger doctor`, and if "
            "large packets pass, restart the sending peer; rounds use the link again by themselves",
            [*source_names, *receiver_names],
        )
