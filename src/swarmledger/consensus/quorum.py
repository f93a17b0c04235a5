"""Which ballots a set of voters can complete."""

from collections.abc import Mapping

from swarmledger.consensus.acceptor import is_trusted_voter
from swarmledger.consensus.proposer import (
    VoterReport,
    count_blocking_members,
    count_reboot_quorum,
    select_ordinary_voters,
)
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState


class QuorumCounter:
    """Classifies the members' reports for the open instance of `state`. Replacing a report takes constant time."""

    def __init__(self, state: StudyState, reports: Mapping[Key, VoterReport] = {}) -> None:
        self.trusted_keys: set[Key] = set()
        self._state = state
        self._reports: dict[Key, VoterReport] = {}
        self._all_member_keys: set[Key] = set()
        """The trusted voters that have promised an all-member ballot."""
        self._replaced_keys: set[Key] = set()
        self._lost_keys: set[Key] = set()
        for key, report in reports.items():
            self.set_report(key, report)

    @property
    def has_quorum(self) -> bool:
        return self._has_ordinary_quorum or self._has_all_member_quorum

    @property
    def has_lost_majority(self) -> bool:
        return len(self._lost_keys) >= self._state.members.majority

    @property
    def has_reboot_quorum(self) -> bool:
        return len(self._reports) - len(self._replaced_keys) >= count_reboot_quorum(self._state)

    @property
    def _has_ordinary_quorum(self) -> bool:
        voters = self._list_ordinary_voters() if self._all_member_keys else self.trusted_keys
        return len(voters) >= self._state.members.majority

    @property
    def _has_all_member_quorum(self) -> bool:
        """Each earlier majority must have a member with its vote; see `Proposer.evaluate_promises`."""
        if self.has_reboot_quorum:
            return True
        if len(self._reports) < len(self._state.members):
            return False
        return len(select_ordinary_voters(self._state, self._reports)) >= count_blocking_members(self._state)

    def set_report(self, key: Key, report: VoterReport | None) -> None:
        for keys in (self.trusted_keys, self._all_member_keys, self._replaced_keys, self._lost_keys):
            keys.discard(key)
        if report is None or key not in self._state.members:
            self._reports.pop(key, None)
            return
        self._reports[key] = report
        if is_trusted_voter(self._state, key, report):
            self.trusted_keys.add(key)
            if report.has_promised_all_member_ballot:
                self._all_member_keys.add(key)
        elif report.is_replaced:
            self._replaced_keys.add(key)
            if report.has_lost_state:
                self._lost_keys.add(key)

    def find_quorum_incarnations(self) -> dict[Key, bytes] | None:
        """Return the incarnations that a ballot must name, or None without a quorum. An ordinary ballot names none."""
        if self._has_ordinary_quorum:
            return {}
        if not self._has_all_member_quorum:
            return None
        return self._find_untrusted_incarnations() or {key: report.incarnation for key, report in self._reports.items()}

    def find_rebooted_incarnations(self) -> dict[Key, bytes]:
        """Return the untrusted incarnations, if the disks that were at most rebooted are a quorum."""
        return self._find_untrusted_incarnations() if self.has_reboot_quorum else {}

    def list_possible_originals(self) -> list[Key]:
        """Return the trusted members that ordinary ballots leave out, because a copy of their disk may have voted."""
        voters = set(map(id, self._list_ordinary_voters()))
        return [key for key, report in self._reports.items() if key in self.trusted_keys and id(report) not in voters]

    def _find_untrusted_incarnations(self) -> dict[Key, bytes]:
        return {key: report.incarnation for key, report in self._reports.items() if key not in self.trusted_keys}

    def _list_ordinary_voters(self) -> list[VoterReport]:
        return select_ordinary_voters(self._state, {key: self._reports[key] for key in self.trusted_keys})
