"""The approvals of an upgrade in a study that has finished before format 6.

Release 0.5.0 commits such an approval, and leaves it out of the command state. So every release does, and they all
compute the same state until the upgrade's entry, which 0.5.0 refuses. The approvals follow from the signed commands
instead, which the decisions since the finish hold, and which that entry repeats.
"""

from collections.abc import Sequence

from swarmledger.ledger.commands.records import ChangeApprovals, CommandState, OpenProposal
from swarmledger.ledger.governance import Proposal, SetFormatVersion
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState

UNRECORDED_NUMBER = -1
"""The `OpenProposal.number` of such an upgrade. No command can approve it by its number."""


def list_open_proposals(state: StudyState, command_state: CommandState) -> Sequence[OpenProposal]:
    """Return those of `command_state`, and the upgrades. Each site approves at most one, that of its last request."""
    if not state.is_closed:
        return command_state.proposals
    upgrades = [item for item in command_state.proposals if isinstance(item.proposal.change, SetFormatVersion)]
    approvals = {key: item.proposal for item in upgrades for key in item.approvers}
    for command in state.list_commands():
        if isinstance(operation := command.operation, ChangeApprovals):
            if command.signer in approvals and approvals[command.signer].change in operation.withdrawn:
                del approvals[command.signer]
            for proposal in operation.approved:
                if _is_current_upgrade(state, proposal):
                    approvals[command.signer] = proposal
    approvers: dict[Proposal, list[Key]] = {}
    for key, proposal in sorted(approvals.items()):
        approvers.setdefault(proposal, []).append(key)
    others = (item for item in command_state.proposals if item not in upgrades)
    return [*others, *(OpenProposal(UNRECORDED_NUMBER, item, tuple(keys)) for item, keys in approvers.items())]


def _is_current_upgrade(state: StudyState, proposal: Proposal) -> bool:
    change = proposal.change
    return isinstance(change, SetFormatVersion) and proposal.generation == state.configuration.get_generation(change)
