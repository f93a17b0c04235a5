"""Who gets this peer's status: its group, its neighbors and the leader, and from a leader or candidate everyone."""

from collections.abc import Callable

from msgspec.structs import replace

from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import Heartbeat, LeaverNotice, Status
from swarmledger.protocol.status_table import StatusTable
from swarmledger.replica.actions import Action, Environment, Send


class Heartbeats:
    """Sends every heartbeat interval, and a change at once to the peers that act on it."""

    def __init__(
        self,
        history: History,
        table: StatusTable,
        environment: Environment,
        is_participant: Callable[[Key], bool],
        actions: list[Action],
    ) -> None:
        self.new_neighbors: dict[Key, None] = {}
        """These get the next status, even if it is unchanged."""
        self._history = history
        self._table = table
        self._environment = environment
        self._is_participant = is_participant
        self._actions = actions
        self._status: Status | None = None
        self.next_broadcast_at = 0.0
        self._coordinators: list[Key] = []

    def is_due(self, status: Status, expected_leader: Key, now: float) -> bool:
        """Return False only if `send_heartbeat` would send nothing."""
        has_new_receiver = self.new_neighbors or self._list_coordinators(expected_leader) != self._coordinators
        return bool(has_new_receiver) or now >= self.next_broadcast_at or status != self._status

    def send_heartbeat(self, heartbeat: Heartbeat, expected_leader: Key, now: float) -> None:
        detector, members, linked_keys = (
            self._table.detector,
            self._history.state.members,
            self._environment.get_linked_keys(),
        )
        previous, self._status = self._status, (status := heartbeat.status)
        coordinators = self._list_coordinators(expected_leader)
        destinations = [*self.new_neighbors, *(key for key in coordinators if key not in self._coordinators)]
        self._coordinators, self.new_neighbors = coordinators, {}
        if previous is None or now >= self.next_broadcast_at or _get_role(status) != _get_role(previous):
            # On an overloaded machine, heartbeats take processor time from the round.
            self.next_broadcast_at = now + detector.heartbeat_seconds + detector.lag_seconds
            destinations += [*coordinators, *members.get_group(members.get_group_index(detector.key)), *linked_keys]
            if status.is_coordinator or (previous is not None and previous.is_coordinator):
                destinations += [*members.keys, *detector.online]
        elif status != previous:
            destinations += coordinators
            if _get_advertised_data(status) != _get_advertised_data(previous):
                destinations += members.get_group(members.get_group_index(detector.key))
                destinations += [key for key in linked_keys if key not in members]
        keys = dict.fromkeys(destinations)
        participants = [key for key in keys if self._is_participant(key)]
        if heartbeat.progress.merge is not None:
            # Only a leader reads the merge's progress, which is most of a heartbeat's fields.
            self._actions.append(Send([key for key in participants if key in coordinators], heartbeat))
            participants = [key for key in participants if key not in coordinators]
            heartbeat = replace(heartbeat, progress=replace(heartbeat.progress, merge=None))
        if participants:
            self._actions.append(Send(participants, heartbeat))
        if leavers := [key for key in keys if key in self._history.departures and not self._is_participant(key)]:
            self._actions.append(Send(leavers, LeaverNotice(status.committed_round, heartbeat.progress.replica_count)))

    def _list_coordinators(self, expected_leader: Key) -> list[Key]:
        return list(self._table.coordinators) or [expected_leader]


def _get_role(status: Status) -> object:
    """Return the part of a coordinator's status whose change all members need at once."""
    return (status.is_candidate, status.led_ballot, status.has_quorum) if status.is_coordinator else None


def _get_advertised_data(status: Status) -> object:
    """Return the part of a status whose change the group needs at once."""
    return status.announcement, status.model_round, status.merge_result, status.silent_members
