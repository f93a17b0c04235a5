"""Whether a majority of the remaining members has committed this site's removal.

Until then, they may know only their votes, and a reboot or a lost disk among them can need this site's peer.
"""

from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import LeaverNotice


class OwnRemoval:
    def __init__(self, key: Key, history: History) -> None:
        self.replicated_round = 0
        """The round of the last removal of this site that a majority has committed, or 0."""
        self._key = key
        self._history = history
        self._reported_rounds: dict[Key, int] = {}

    def record_notice(self, source: Key, notice: LeaverNotice) -> bool:
        """Return whether `replicated_round` has changed.

        This site may be connected to no majority. But only a majority that has the removal can complete a later
        phase 1 or certify a later record, so one notice of either suffices.
        """
        round_number = self._history.find_pending_removal_round(self._key, self.replicated_round)
        if round_number is None or notice.committed_round < round_number:
            return False
        members = self._history.state.members
        if source in members:
            self._reported_rounds[source] = notice.committed_round
        holder_count = sum(value >= round_number for value in self._reported_rounds.values())
        has_later_record = (notice.committed_round, notice.decision_count) > (round_number, 0)
        if has_later_record or notice.is_prepared or holder_count >= members.majority:
            self.replicated_round = round_number
        return self.replicated_round == round_number
