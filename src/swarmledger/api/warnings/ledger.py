"""The warnings about agreement: a forked ledger, and disks that cannot vote without an operator."""

from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.ledger.signing import Key
from swarmledger.peer.view import PeerView
from swarmledger.text import format_bytes, format_list
from swarmledger.tuning import FREE_SPACE_MARGIN_BYTES


def check_fork(view: PeerView) -> Iterator[Alert]:
    if (fork := view.fork) is not None:
        yield Alert(
            "forked",
            f"the ledger has forked: {fork.describe()}; this peer no longer votes or serves models; keep every data "
            "directory as evidence, and start a successor study from an agreed round with `swarmledger genesis "
            "--continue-from`",
        )


def check_unconfirmed_disks(view: PeerView) -> Iterator[Alert]:
    """After a copy or a loss, even a ballot of all members needs voters that intersect every majority."""
    reports = {key: observation.status.voter for key, observation in view.get_online_members().items()}
    names = [
        view.get_name(key)
        for key, report in reports.items()
        if view.can_vote(key) is False and not report.has_lost_state
    ]
    has_lost_model = bool(find_lost_voted_models(view))
    if names and (view.state_name == "no_quorum" or has_lost_model):
        replaced_count = sum(report.is_replaced for report in reports.values())
        is_reboot = not has_lost_model and len(view.state.members) - replaced_count >= view.reboot_quorum_size
        yield Alert(
            "unconfirmed_disks",
            f"rounds stall, and after a reboot or a copy nothing shows that the disks of {format_list(names)} are "
            f"current; {'start the absent members, or ' if is_reboot else ''}run `swarmledger confirm-disk SITE_DIR` "
            "at each of those sites whose disk was not restored from a snapshot or backup, and whose other copies "
            "never run again",
            names,
        )


def check_undecidable_round(view: PeerView) -> Iterator[Alert]:
    """The online voters are a majority, but cannot exclude that the absent ones have committed the open round."""
    if view.state_name == "no_quorum" and (names := view.list_names(view.list_possible_originals())):
        yield Alert(
            "undecidable_round",
            f"rounds stall, because another copy of the data directory of {format_list(names)} may have voted in round "
            f"{view.state.round + 1}; start the absent members, or run that copy again in place of this directory",
            names,
        )
    if lost_hashes := find_lost_voted_models(view):
        names = view.list_names(lost_hashes)
        yield Alert(
            "undecidable_round",
            f"round {view.state.round + 1} may stall, because the model {min(lost_hashes.values()).hex()} has a vote "
            f"of {format_list(names)}, but no online member holds it; start the absent members",
            names,
        )
    if names := view.list_names(_find_full_voters(view)):
        yield Alert(
            "undecidable_round",
            f"round {view.state.round + 1} stalls, because an absent or lost disk may have voted for its merge, and "
            f"the disk is too full for that model at {format_list(names)}; start any absent members, or free "
            f"{format_bytes(view.model_bytes + FREE_SPACE_MARGIN_BYTES)} there outside the data directory; a change of "
            "`retention` waits too",
            names,
        )


def _find_full_voters(view: PeerView) -> list[Key]:
    """Return the members whose full disks keep a voted model from a majority. Only a leader hears several groups."""
    members, directive = view.state.members, view.directive
    statuses = {key: observation.status for key, observation in view.get_online_members().items()}
    if directive is None or not view.has_quorum:
        return []
    # With a reboot quorum, an all-member ballot lets the rebooted ones vote.
    if sum(not status.voter.is_replaced for status in statuses.values()) < view.reboot_quorum_size:
        statuses = {key: status for key, status in statuses.items() if view.can_vote(key) is not False}
    if len(statuses) == len(members):
        return []
    if members.group_count == 1 or directive.prepare.ballot.proposer == view.key:
        for model_hash in directive.voted_model_hashes:
            keys = [key for key, status in statuses.items() if not status.has_space_for(model_hash)]
            if len(statuses) - len(keys) < members.majority:
                return keys
    return []


def find_lost_voted_models(view: PeerView) -> dict[Key, bytes]:
    """Return the members that have lost the model of their vote in the open round, if no online peer holds it."""
    statuses = {key: observation.status for key, observation in view.get_online_members().items()}
    held_hashes = {model_hash for status in statuses.values() for model_hash in status.model_hashes}
    return {
        key: vote.model_hash
        for key, status in statuses.items()
        if status.voter.has_lost_model and status.voter.position == view.state.position
        if (vote := status.voter.acceptance) and vote.model_hash and vote.model_hash not in held_hashes
    }
