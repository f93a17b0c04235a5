"""The warnings about retained models that are on too few disks."""

from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.peer.view import PeerView
from swarmledger.text import format_list


def check_replicas(view: PeerView) -> Iterator[Alert]:
    # In a running study, such a disk does not vote, which has its own warning.
    keys = [key for key in view.get_online_members() if view.state.is_finished and view.can_vote(key) is False]
    if names := view.list_names(keys):
        yield Alert(
            "under_replicated",
            f"the disks of {format_list(names)} may lack scores that no entry has recorded; erase no disk, and keep "
            "every peer running until they are copied",
            names,
        )
    lost_hashes = view.lost_hashes
    if rounds := sorted(number for number, value in view.missing_models.items() if value in lost_hashes):
        yield Alert(
            "model_lost",
            f"no member has the retained models of these rounds: {format_list(rounds)}; copy their files from a "
            "backup into data/models/ at any site, or propose a retention policy that drops them",
        )
    if rounds := view.list_under_replicated_rounds():
        yield Alert(
            "under_replicated",
            f"fewer than a majority of the members have the retained models of these rounds: {format_list(rounds)}; "
            "erase no disk, and keep every peer running with free disk space until they are copied",
        )
