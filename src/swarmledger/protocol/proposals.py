"""An index of the open proposals and the members' addresses, which follows the log."""

from swarmledger.ledger.commands.records import CommandState
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from swarmledger.ledger.formats.format_3_proposals import is_leftover, may_precede_change, needs_entries
from swarmledger.ledger.formats.format_5_upgrade import list_open_proposals
from swarmledger.ledger.governance import (
    Change,
    JoinChange,
    Proposal,
    SetFormatVersion,
    compute_proposal_id,
    is_approved,
)
from swarmledger.ledger.history import History
from swarmledger.ledger.members import Member
from swarmledger.ledger.signing import Key

_MAX_ENDED_PROPOSAL_COUNT = 1024


class PendingProposals:
    """Indexes `command_state`, which is by default that of `history`. The dictionaries are in the order of the IDs."""

    def __init__(self, history: History, command_state: CommandState | None = None) -> None:
        self.proposals: dict[bytes, Proposal] = {}
        self.approved: dict[bytes, Proposal] = {}
        self.ended: dict[bytes, Proposal] = {}
        """The proposals that were last applied, superseded or withdrawn by all, since this peer's start."""
        self.lapsed_ids: set[bytes] = set()
        """The pending proposals that lost their majority through a change of the members, since this peer's start."""
        self.is_consortium_study = history.genesis.origin is not None
        self._history = history
        self._membership_hash = history.state.membership_hash
        self.index_state(command_state or history.state.command_state)

    def index_state(self, command_state: CommandState) -> None:
        """Call this after each commit."""
        state, previous = self._history.state, self.proposals
        open_proposals = list_open_proposals(state, command_state)
        ids = (compute_proposal_id(state.study_id, item.proposal) for item in open_proposals)
        items = sorted(zip(ids, open_proposals, strict=True))
        if self._membership_hash != state.membership_hash:
            self.lapsed_ids.update(self.approved)
        self._membership_hash, self._addresses = state.membership_hash, dict(command_state.addresses)
        self.proposals = {proposal_id: item.proposal for proposal_id, item in items}
        self.numbers = {proposal_id: item.number for proposal_id, item in items}
        self.approvers = {proposal_id: set(item.approvers) for proposal_id, item in items}
        self.approved = {
            proposal_id: proposal
            for proposal_id, proposal in self.proposals.items()
            if is_approved(proposal.change, self.approvers[proposal_id], state.members)
        }
        # A consortium's study approves admissions automatically, so no operator would withdraw one after the finish.
        self.applicable = {key: proposal for key, proposal in self.approved.items() if state.can_apply(proposal.change)}
        """`approved` without those that the finish has ended."""
        changes = [item.change for item in (self.applicable if self.is_consortium_study else self.approved).values()]
        self.learners: dict[Key, Member] = {
            change.member.key: change.member for change in changes if isinstance(change, JoinChange)
        }
        self.non_member_keys = self.learners.keys() | state.evaluators.keys()
        """The keys outside the member set that may read the ledger and the models."""
        self.lapsed_ids &= self.proposals.keys() - self.approved.keys()
        self.ended |= {key: proposal for key, proposal in previous.items() if key not in self.proposals}
        while len(self.ended) > _MAX_ENDED_PROPOSAL_COUNT:
            del self.ended[next(iter(self.ended))]

    def select_proposal(self, change: Change) -> Proposal:
        """Return the pending proposal of `change` that an entry can apply, or else a new one."""
        proposal = create_proposal(self._history, change)
        pending = filter(None, map(self.proposals.get, list_proposal_ids(self._history, proposal)))
        return next((item for item in pending if not needs_repetition(self._history, item)), proposal)

    def select_approved_by(self, key: Key) -> dict[bytes, Proposal]:
        return {proposal_id: item for proposal_id, item in self.proposals.items() if key in self.approvers[proposal_id]}

    def has_majority(self, proposal_id: bytes) -> bool:
        """A member's own removal is in `approved` without one."""
        return len(self.approvers[proposal_id]) >= self._history.state.members.majority

    def get_address(self, key: Key) -> str | None:
        """Return where a member can be dialed."""
        members = self._history.state.members
        return self._addresses.get(key, members.get_member(key).address) if key in members else None

    def has_address(self, key: Key) -> bool:
        """Return whether a member or a learner accepts connections."""
        return (self.learners[key].address if key in self.learners else self.get_address(key)) is not None


def create_proposal(history: History, change: Change) -> Proposal:
    """Return the proposal that every site creates for `change` until an entry changes one of its subjects.

    It depends on no entry that a checkpoint skips.
    """
    generation = history.state.configuration.get_generation(change)
    return Proposal(change, generation, needs_entries(history.genesis, change) or may_be_leftover(history, change))


def needs_repetition(history: History, proposal: Proposal) -> bool:
    """Return whether `proposal` is of format 3, and may precede an entry that has changed one of its subjects.

    It may as well be the members' last decision. So it stays pending, but only its marked duplicate can be applied.
    """
    if proposal.is_deliberate or not needs_entries(history.genesis, proposal.change):
        return False
    return not history.is_complete or may_precede_change(proposal.change, history.format_3_changes)


def list_proposal_ids(history: History, proposal: Proposal) -> list[bytes]:
    """Return the unmarked and the marked ID of the proposal's change and generation. At most one is ever applied."""
    proposals = (Proposal(proposal.change, proposal.generation, is_deliberate) for is_deliberate in (False, True))
    return [compute_proposal_id(history.state.study_id, item) for item in proposals]


def is_unsupported(change: Change) -> bool:
    """Return whether `change` is an upgrade after which this release cannot run the study."""
    return isinstance(change, SetFormatVersion) and change.format_version > LEDGER_FORMAT_VERSION


def may_be_leftover(history: History, change: Change) -> bool:
    return is_leftover(history.state.configuration, history.state.model_hash, history.departures, change)
