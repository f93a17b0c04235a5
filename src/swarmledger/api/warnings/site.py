"""The warnings that this site's operator can resolve alone."""

import statistics
from collections.abc import Iterator

from swarmledger import tuning
from swarmledger.api.warnings.alert import Alert
from swarmledger.consortium.membership import opens_second_account
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import apply_change
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.ledger.views import describe_change
from swarmledger.peer.view import PeerView
from swarmledger.protocol.changes import list_blocking_ids
from swarmledger.protocol.proposals import is_unsupported, list_proposal_ids, needs_repetition
from swarmledger.protocol.reports import TrainerState
from swarmledger.storage.capacity import compute_required_link_rate, estimate_rounds_until_full
from swarmledger.storage.compression_advice import describe_advice
from swarmledger.text import format_bytes, format_change, format_duration, format_list, format_rate

DISK_REMEDY = "free disk space, or propose a retention policy with `swarmledger study set`"
END_TRAINING_REMEDY = "if the site has finished training, run `swarmledger end-training SITE_DIR` there"


def get_required_link_rate(view: PeerView) -> float:
    settings = view.state.settings
    byte_count = view.model_bytes if settings.update_encoding == "lossless" else view.update_bytes
    return compute_required_link_rate(byte_count, settings.round_interval_seconds)


def get_catch_up_link_rate(view: PeerView) -> float:
    """A catch-up downloads a whole model within one interval, in any encoding."""
    return max(get_required_link_rate(view), view.model_bytes / view.state.settings.round_interval_seconds)


def suggest_compression(view: PeerView, link_rate: float | None) -> str:
    """Return a suffix for a message about a slow link, which is empty if no compression would help."""
    advice = describe_advice(view.layout, view.state.settings, link_rate)
    return f"; {advice}" if advice else ""


def forecast_disk(view: PeerView) -> int | None:
    available_bytes = view.free_bytes + view.partial_bytes
    return estimate_rounds_until_full(view.history, available_bytes, view.model_bytes, len(view.missing_models))


def check_admission(view: PeerView) -> Iterator[Alert]:
    """Members accept any connection, but send heartbeats only to a joiner that is approved."""
    if view.state_name != "learner" or view.get_online_members():
        return
    if any(view.now - link.opened_at > view.timeout_seconds / 2 for link in view.links.values()):
        is_name_taken = any(member.name == view.name for member in view.state.members)
        yield Alert(
            "not_approved",
            f"{view.name} (fingerprint {format_fingerprint(view.key)}) is not approved yet; send its "
            "member.json to the members, of whom a majority must run "
            f"`swarmledger member {'replace' if is_name_taken else 'add'}`"
            + ("" if is_name_taken else ", with `--role evaluator` if this site only scores models"),
        )


def check_evaluator(view: PeerView) -> Iterator[Alert]:
    """The members of a consortium run no peer for a deleted study, so none can report the deletion."""
    if not (view.has_quorum or view.is_starting):
        deletion_text = (
            "if they have deleted the study, stop this peer; otherwise " if view.history.genesis.origin else ""
        )
        yield Alert(
            "no_quorum",
            f"the evaluator {view.name} does not reach a majority of the members, so it can neither download nor score "
            f"a model; {deletion_text}ask them to start their peers, or add a current member's address to `seeds` in "
            "peer.toml",
        )


def check_former_member(view: PeerView) -> Iterator[Alert]:
    if not view.history.has_left(view.key):
        # The study has removed an earlier key of this site, which the members have confirmed through the consortium.
        return
    confirmed_at = view.removal_confirmed_at
    is_confirmed = confirmed_at is not None and view.now - confirmed_at < tuning.STALL_TIMEOUTS * view.timeout_seconds
    if is_confirmed or view.is_starting or view.get_online_members():
        return
    if view.state_name == "leaving":
        yield Alert(
            "members_unknown",
            f"{view.name} is leaving and reaches no member with a quorum, so its removal is unconfirmed; keep this "
            "peer running, and if the members have changed, add a current member's "
            "address to `seeds` in peer.toml and restart the peer",
        )
    else:
        yield Alert(
            "members_unknown",
            f"{view.name} is removed and reaches no current member, so it cannot learn of a readmission; to rejoin, "
            "add a current member's address to `seeds` in peer.toml and restart the peer",
        )


def check_trainer(view: PeerView) -> Iterator[Alert]:
    status = view.status
    if status.trainer_state is TrainerState.REFUSED and view.key in view.state.members:
        yield Alert("requirement_unmet", f"{view.name} refuses its trainer's updates: {view.unmet_requirement}")
    if view.state_name != "ready" or status.update is not None or status.is_receiving_update:
        return
    if status.trainer_state in (TrainerState.ENDED, TrainerState.REFUSED):
        return
    count = tuning.MISSED_MERGE_COUNT
    overdue_seconds = view.now - view.deadline
    if view.has_missed_merges and (view.last_submitted_round or 0) <= view.state.round - count:
        cause = f"submitted no update in time for the last {count} rounds"
    elif overdue_seconds > max(view.state.settings.round_interval_seconds, view.timeout_seconds):
        cause = f"submitted no update for round {view.state.round + 1}, due {format_duration(overdue_seconds)} ago"
    else:
        return
    if (code := view.state.settings.code) and view.code_approvals.get(code) not in ("approved", "trusted"):
        cause += ", and this site has not approved the study's code (see `swarmledger code show`)"
    yield Alert(
        "trainer_stopped",
        f"the trainer of {view.name} has {cause}; start it, or check its log and that it stops training "
        f"within seconds_left, or {END_TRAINING_REMEDY}",
    )


def check_disk(view: PeerView) -> Iterator[Alert]:
    free_bytes = view.free_bytes
    round_count = forecast_disk(view) if view.status.can_store_model else 0
    if round_count is None:
        return
    if round_count:
        seconds = round_count * _estimate_round_seconds(view)
        alert = Alert("disk_filling", f"will be full in about {format_duration(seconds)}, after {round_count} rounds")
    else:
        alert = Alert("disk_full", "is full, with no space for another round")
    sizes = f"{format_bytes(free_bytes)} free, {format_bytes(view.model_bytes)} per model"
    yield alert._replace(message=f"the disk of {view.name} {alert.message} ({sizes}); {DISK_REMEDY}")


def check_link_rate(view: PeerView) -> Iterator[Alert]:
    """A measured rate can be too low, so this warns only if one transfer alone takes longer than the interval."""
    rate, required_rate = view.link_rate, get_required_link_rate(view)
    min_rate = required_rate / 2
    if view.status.is_link_too_slow and view.download_seconds:
        rate = view.model_bytes / view.download_seconds
        min_rate = required_rate = get_catch_up_link_rate(view)
    if rate is not None and rate < min_rate:
        yield Alert(
            "slow_link",
            f"the link of {view.name} is too slow: it reaches {format_rate(rate)} and needs more than "
            f"{format_rate(required_rate)}; use a faster link, or propose a longer round_interval_seconds"
            + suggest_compression(view, rate),
        )


def _check_format_3_proposals(view: PeerView) -> Iterator[Alert]:
    pending, blocking_ids = view.pending, list_blocking_ids(view.history, view.pending)
    for proposal_id, proposal in ({} if view.state.is_finished else pending.proposals).items():
        if proposal_id in blocking_ids:
            cause = "may have been overruled, so no round commits until its approvers decide"
        elif view.key in pending.approvers[proposal_id] and needs_repetition(view.history, proposal):
            if all(view.key in pending.approvers.get(key, ()) for key in list_proposal_ids(view.history, proposal)):
                continue
            cause = "may have been overruled, so this site's approval does not count"
        else:
            continue
        yield Alert(
            "proposal_waiting",
            f"the proposal to {format_change(describe_change(proposal.change))} precedes the upgrade and {cause}; "
            f"run `swarmledger proposal approve SITE_DIR {proposal_id.hex()[:12]}` if it still holds, or else "
            f"`swarmledger proposal withdraw SITE_DIR {proposal_id.hex()[:12]}`",
            [proposal_id.hex()],
        )


def check_proposals(view: PeerView) -> Iterator[Alert]:
    """A batch of proposals is one warning."""
    pending = view.pending
    unsupported_ids = [key.hex() for key, item in pending.proposals.items() if is_unsupported(item.change)]
    if unsupported_ids and not view.state.is_finished:
        yield Alert(
            "upgrade_required",
            f"a member proposes a ledger format that the release of {view.name} does not support; install a newer "
            "release, because this peer stops if the study upgrades without it",
            unsupported_ids,
        )
    if lapsed_ids := [key.hex() for key in sorted(pending.lapsed_ids) if view.key in pending.approvers[key]]:
        yield Alert(
            "proposal_waiting",
            f"the members have changed, so {format_list([item[:12] for item in lapsed_ids])} no longer has the "
            "approval of a majority; ask the sites that `swarmledger proposal list SITE_DIR` names to approve",
            lapsed_ids,
        )
    for proposal_id, proposal in ({} if view.state.is_finished else pending.approved).items():
        try:
            apply_change(view.state.configuration, proposal.change)
        except LedgerError as error:
            yield Alert(
                "proposal_waiting",
                f"the approved proposal to {format_change(describe_change(proposal.change))} has become invalid: "
                f"{error}; it applies as soon as it is valid again, unless its approvers run "
                f"`swarmledger proposal withdraw SITE_DIR {proposal_id.hex()[:12]}`",
                [proposal_id.hex()],
            )
    yield from _check_format_3_proposals(view)
    yield from check_waiting_proposals(view)


def check_waiting_proposals(view: PeerView) -> Iterator[Alert]:
    pending = view.pending
    own_changes = [proposal.change for proposal in pending.select_approved_by(view.key).values()]
    proposal_ids = [
        key
        for key, proposal in pending.proposals.items()
        if key not in pending.approved and view.key not in pending.approvers[key]
        if view.state.can_apply(proposal.change) and not needs_repetition(view.history, proposal)
        if not opens_second_account(view.history, proposal.change, own_changes)
    ]
    if not proposal_ids or view.key not in view.state.members:
        return
    if len(proposal_ids) == 1:
        message = (
            f"the proposal to {format_change(describe_change(pending.proposals[proposal_ids[0]].change))} is waiting "
            f"for {view.name}; to agree, run `swarmledger proposal approve SITE_DIR {proposal_ids[0].hex()[:12]}`"
        )
    else:
        message = (
            f"{len(proposal_ids)} proposals are waiting for {view.name}; `swarmledger proposal list SITE_DIR` shows "
            "them, and `swarmledger proposal approve` agrees"
        )
    yield Alert("proposal_waiting", message, [proposal_ids[0].hex()] if len(proposal_ids) == 1 else ())


def _estimate_round_seconds(view: PeerView) -> float:
    durations = [times.duration_seconds for times in view.recent_rounds]
    return statistics.median(durations) if durations else view.state.settings.round_interval_seconds
