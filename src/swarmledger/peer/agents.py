"""What the members' agents report about a study, and whether their trainers suffice for a merge."""

from swarmledger.ledger.signing import Key
from swarmledger.peer.view import PeerView
from swarmledger.protocol.agent_report import AgentState
from swarmledger.protocol.reports import DataStatus, TrainerState
from swarmledger.versions import SLOT_RANK_VERSION


def list_member_statuses(view: PeerView) -> dict[Key, DataStatus]:
    """Return those of this site and of the members that it hears, in member order."""
    statuses: dict[Key, DataStatus] = {key: seen.status for key, seen in view.online.items()}
    statuses[view.key] = view.status
    indices = view.state.members.indices
    return {key: statuses[key] for key in sorted(statuses.keys() & indices.keys(), key=indices.__getitem__)}


def is_viable(view: PeerView) -> bool:
    """Return whether the study can merge once this site, and each member that waits for a slot, runs its trainer.

    With several groups, a peer hears too few members to count, and every site must reach the same answer.
    """
    state = view.state
    if not (state.is_training and view.has_quorum and view.key in state.members):
        return False
    if state.members.group_count > 1:
        return True
    statuses = list_member_statuses(view)
    training_keys = {view.key, *(key for key, status in statuses.items() if _will_train(status))}
    ready_keys = training_keys.union(key for key, status in statuses.items() if status.has_had_trainer)
    min_ready_count = 0 if view.history.last_updates else state.settings.min_ready_trainers or 0
    return len(training_keys) >= state.min_updates and len(ready_keys) >= min_ready_count


def is_in_progress(view: PeerView) -> bool:
    """Return whether the study has merged, and so gets a slot before a new one.

    Release 0.5.0 counts every round. Two sites that rank their studies differently wait for each other permanently, so
    that rule applies if a member may run that release.
    """
    members, history = view.state.members, view.history
    if history.last_updates or not view.state.round:
        return bool(history.last_updates)
    versions = (seen.status.protocol_versions[1] for key, seen in view.get_online_members().items() if key != view.key)
    return not history.is_complete or members.group_count > 1 or any(item < SLOT_RANK_VERSION for item in versions)


def is_study_queued(view: PeerView) -> bool:
    """Return whether the first merge only waits for a slot or a cluster's queue, which is no fault."""
    if view.history.last_updates:
        return False
    return any(status.is_trainer_queued for status in list_member_statuses(view).values()) and is_viable(view)


def _will_train(status: DataStatus) -> bool:
    """A trainer that no agent runs counts too."""
    if status.trainer_state is TrainerState.REFUSED:
        return False
    if status.agent is None or status.agent.state in (AgentState.UNAPPROVED, AgentState.OFFLINE):
        return status.update is not None or (status.has_had_trainer and status.trainer_state is TrainerState.TRAINING)
    return status.agent.state.will_train
