"""What the other peers' statuses say about a member's failure. One stalled link makes it silent at only one peer."""

import collections
from collections.abc import Collection, Iterable

from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.reports import LeaderFailure, Status


def is_disconnection_reported(state: StudyState, statuses: Iterable[Status], key: Key) -> bool:
    index = state.members.indices[key]
    return any(index in status.disconnected_members and status.committed_round == state.round for status in statuses)


class FailureReports:
    """The reports in the other peers' `statuses`, and this peer's own `disconnected_members`."""

    def __init__(self, state: StudyState, statuses: Iterable[Status], disconnected_members: Collection[int]) -> None:
        self._members: MemberSet = state.members
        self._group_size = max(2, len(state.members) // state.members.group_count)
        self._silence_counts = collections.Counter[int]()
        self._disconnection_counts = collections.Counter(disconnected_members)
        self._leader_failures: set[LeaderFailure] = set()
        for status in statuses:
            if status.leader_failure is not None:
                self._leader_failures.add(status.leader_failure)
            if (status.silent_members or status.disconnected_members) and status.committed_round == state.round:
                self._silence_counts.update(status.silent_members)
                self._disconnection_counts.update(status.disconnected_members)

    def find_reported_keys(self, min_count: int) -> set[Key]:
        return self._select_keys(self._silence_counts + self._disconnection_counts, min_count)

    def find_silent_keys(self, own_count: int) -> set[Key]:
        """Return the members for which the reports and `own_count` are as many as a majority of a group."""
        return self._select_keys(self._silence_counts, self._group_size // 2 + 1 - own_count)

    def find_disconnected_keys(self) -> set[Key]:
        return self._select_keys(self._disconnection_counts, self._group_size // 2 + 1)

    def find_leader_failure(self, last_heard: LeaderFailure) -> LeaderFailure | None:
        """Return a report that the leader has failed, unless `last_heard` is a later heartbeat than the report's."""
        failures = (item for item in self._leader_failures if item.ballot == last_heard.ballot)
        newest = max(failures, key=lambda item: item.heartbeat_counter, default=None)
        return newest if newest and newest.heartbeat_counter >= last_heard.heartbeat_counter else None

    def _select_keys(self, counts: collections.Counter[int], min_count: int) -> set[Key]:
        keys = self._members.keys
        return {keys[index] for index, count in counts.items() if count >= min_count and 0 <= index < len(keys)}
