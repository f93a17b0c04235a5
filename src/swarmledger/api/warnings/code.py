"""The warnings about the shared files, and about the trainers that the agents run."""

from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.ledger.shared_files import describe_file
from swarmledger.peer.agents import is_study_queued, list_member_statuses
from swarmledger.peer.view import PeerView
from swarmledger.protocol.agent_report import AgentState
from swarmledger.text import format_list

_MAX_STARTING_SECONDS = 600.0


def check_files(view: PeerView) -> Iterator[Alert]:
    """With several groups, a peer hears too few members to count the copies."""
    files, members = view.files, view.state.members
    if view.is_starting or view.key not in members:
        return
    for file_id in files.index.required_ids:
        name, copy_count = file_id.content_hash.hex(), files.count_copies(file_id)
        description = describe_file(file_id.content_hash, view.state.command_state)
        if not copy_count and file_id in files.index.model_ids:
            yield Alert(
                "model_lost",
                f"no online member has {description}; start a site that has it, or copy it to data/files/ at any "
                "site, or let its publisher repeat `swarmledger model publish` or run `swarmledger model retract`",
                [name],
            )
        elif not copy_count:
            yield Alert(
                "code_missing",
                f"no online member has {description}; start a site that has it, or copy it to data/files/ "
                "at any site, or repeat the `swarmledger study create` or `swarmledger code propose` that supplied it",
                [name],
            )
        elif file_id not in files.store.manifests or _is_under_replicated(view, copy_count):
            yield Alert(
                "under_replicated",
                f"{description} is still being copied; erase no disk, and keep every peer running with free disk space",
                [name],
            )


def check_agents(view: PeerView) -> Iterator[Alert]:
    """After the finish, only the site itself is warned."""
    report = view.status.agent
    if not view.state.is_finished:
        reports = {view.get_name(key): status.agent for key, status in list_member_statuses(view).items()}
        if names := [name for name, item in reports.items() if item and item.state is AgentState.FAILED]:
            yield Alert(
                "trainer_failed",
                f"the trainer keeps crashing at {format_list(names)}; read trainer.log in the agent's work_directory "
                "there, and correct agent.toml, or the code with `swarmledger code propose`",
                names,
            )
        if is_study_queued(view):
            yield from check_queued_trainers(view)
    elif report and report.state is AgentState.FINISHED and report.exit_code:
        yield Alert(
            "trainer_failed",
            f"the last trainer of {view.name} has ended with exit code {report.exit_code}, so it may not have scored "
            "the final model; read trainer.log in the agent's work_directory",
        )


def check_queued_trainers(view: PeerView) -> Iterator[Alert]:
    """Call while the first merge waits for them. If all sites wait for slots, as in a sweep, nothing is wrong."""
    statuses = list_member_statuses(view)
    states = {key: status.agent.state for key, status in statuses.items() if status.agent and status.is_trainer_queued}
    has_update = any(status.update is not None for status in statuses.values())
    is_overdue = has_update and view.now > view.deadline + view.state.settings.round_interval_seconds
    is_job_pending = states.get(view.key) is AgentState.STARTING and view.agent_state_seconds > _MAX_STARTING_SECONDS
    if is_overdue or is_job_pending:
        descriptions = {AgentState.WAITING: "has no slot", AgentState.STARTING: "is starting or in Slurm's queue"}
        causes = [
            f"{description} at {format_list(view.list_names(keys))}"
            for state, description in descriptions.items()
            if (keys := [key for key in states if states[key] is state])
        ]
        yield Alert(
            "trainer_queued",
            f"the first merge waits for a trainer that {', and '.join(causes)}; free a slot or check the queue, or "
            "run `swarmledger end-training STUDY_DIR` there to merge without that site until its trainer starts",
            view.list_names(states),
        )


def _is_under_replicated(view: PeerView, copy_count: int) -> bool:
    """An offline member may have a copy."""
    members = view.state.members
    return copy_count + len(members) - len(view.get_online_members()) < members.majority
