"""The warnings about shared files, such as the archives of the study's code."""

from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.peer.view import PeerView


def check_files(view: PeerView) -> Iterator[Alert]:
    """With several groups, a peer hears too few members to count the copies."""
    files, members = view.files, view.state.members
    if view.is_starting or view.key not in members:
        return
    for file_id in files.index.required_ids:
        name, copy_count = file_id.content_hash.hex(), files.count_copies(file_id)
        if not copy_count:
            yield Alert(
                "code_missing",
                f"no online member has the code archive {name}; start a site that has it, or copy it to data/files/ "
                "at any site, or repeat the `swarmledger study create` or `swarmledger code propose` that supplied it",
                [name],
            )
        elif file_id not in files.store.manifests or _is_under_replicated(view, copy_count):
            yield Alert(
                "under_replicated",
                f"the code archive {name} is still being copied; erase no disk, and keep every peer running with free "
                "disk space",
                [name],
            )


def _is_under_replicated(view: PeerView, copy_count: int) -> bool:
    """An offline member may have a copy."""
    members = view.state.members
    return copy_count + len(members) - len(view.get_online_members()) < members.majority
