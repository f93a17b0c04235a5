"""The statuses of the online peers, indexed for the open Paxos instance."""

from collections.abc import Iterable

from swarmledger.consensus.quorum import QuorumCounter
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.reports import Status

StatusIndex = dict[Key, Status]


class StatusTable:
    """Follows `detector` at a cost in proportion to the statuses that changed, and is rebuilt after each commit."""

    def __init__(self, history: History, detector: FailureDetector) -> None:
        self.ahead: StatusIndex = {}
        """The peers that have committed a later decision or round."""
        self.coordinators: StatusIndex = {}
        """The leaders and candidates, of the open round or a later one."""
        self.reporters: StatusIndex = {}
        """The other members that are not behind, and get heartbeats from a quorum."""
        self.claimants: StatusIndex = {}
        self.current: StatusIndex = {}
        """The members whose status refers to the open round."""
        self.submitters: StatusIndex = {}
        self.counter = QuorumCounter(history.state)
        self._history = history
        self.detector = detector
        self._state = history.state
        self._version = 0

    def record_changes(self) -> None:
        state, detector = self._history.state, self.detector
        if state is not self._state:
            self._state, self._version, self.counter = state, 0, QuorumCounter(state)
        for key in detector.list_changed_keys(self._version):
            for index in (self.ahead, self.coordinators, self.reporters, self.claimants, self.current, self.submitters):
                index.pop(key, None)
            observation = detector.online.get(key)
            can_vote = observation is not None and not observation.status.has_disk_failed
            self.counter.set_report(key, observation.status.voter if observation and can_vote else None)
            if observation is not None:
                self._index_status(key, observation.status)
        self._version = detector.version

    def list_storing_keys(self, keys: Iterable[Key], model_hash: bytes) -> list[Key]:
        """Return those of `keys` that are online, and hold the model or have space for it."""
        online = self.detector.online
        return [key for key in keys if key in online and online[key].status.has_space_for(model_hash)]

    def can_majority_store(self, keys: Iterable[Key], model_hash: bytes) -> bool:
        return len(self.list_storing_keys(keys, model_hash)) >= self._history.state.members.majority

    def is_model_held(self, model_hash: bytes) -> bool:
        members, online = self._history.state.members, self.detector.online
        return any(model_hash in seen.status.model_hashes for key, seen in online.items() if key in members)

    def _index_status(self, key: Key, status: Status) -> None:
        state = self._state
        is_member, round_offset = key in state.members, status.committed_round - state.round
        for index, is_included in (
            (self.ahead, status.voter.position > state.position),
            (self.coordinators, status.is_coordinator and round_offset >= 0),
            (self.reporters, is_member and status.has_quorum and round_offset >= 0 and key != self.detector.key),
            (self.claimants, status.incarnation_claim is not None),
            (self.current, is_member and round_offset == 0),
            (self.submitters, is_member and round_offset == 0 and status.update is not None),
        ):
            if is_included:
                index[key] = status
