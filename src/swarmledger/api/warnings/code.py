"""The warnings about the shared files, and about the trainers that the agents run."""

from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.ledger.shared_files import describe_file
from swarmledger.peer.agents import list_member_statuses
from swarmledger.peer.view import PeerView
from swarmledger.protocol.agent_report import AgentState
from swarmledger.text import format_list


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
    elif report and report.state is AgentState.FINISHED and report.exit_code:
        yield Alert(
            "trainer_failed",
            f"the last trainer of {view.name} has ended with exit code {report.exit_code}, so it may not have scored "
            "the final model; read trainer.log in the agent's work_directory",
        )


def _is_under_replicated(view: PeerView, copy_count: int) -> bool:
    """An offline member may have a copy."""
    members = view.state.members
    return copy_count + len(members) - len(view.get_online_members()) < members.majority
