"""The warnings about members that are online, but hold rounds up."""

from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.peer.view import PeerView


def check_overdue_rounds(view: PeerView) -> Iterator[Alert]:
    for key, suspension in view.leader_suspensions.items():
        name = view.get_name(key)
        yield Alert(
            "round_overdue",
            f"round {suspension.overdue_round} became overdue, because its leader {name} was online but made no "
            f"progress; other members lead until round {suspension.end_round}; read that peer's log, and restart it",
            [name],
        )
