"""The check before a disk is erased. It fails on any warning, and also on whatever this peer cannot confirm."""

import asyncio
import math
from collections.abc import Iterable
from typing import NamedTuple

from swarmledger.api.warnings import find_warnings
from swarmledger.api.warnings.alert import Alert
from swarmledger.ledger.shared_files import FileId, describe_file
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import are_decisions_stored
from swarmledger.peer.view import PeerView, create_view, get_peer_state
from swarmledger.protocol.model_copy_count import CopyId
from swarmledger.runtime.tasks import RETRY_SECONDS
from swarmledger.text import format_list


class CheckResult(NamedTuple):
    """The check has passed if there are no `alerts`. While it `is_verifying`, a repetition may pass."""

    alerts: list[Alert]
    is_verifying: bool = False


async def check_erasure(peer: Peer, max_age_seconds: float) -> CheckResult:
    """Wait for about one failure timeout until every round and file is safe, read at most `max_age_seconds` ago."""
    if get_peer_state(peer) == "removed":
        return CheckResult([])
    if peer.is_evaluator:
        # The members have all of its scores, and rely on none of its copies.
        return CheckResult(_find_faults(create_view(peer)))
    started_at, timeout_seconds = peer.now, peer.replica.detector.timeout_seconds
    # Monitoring reads no copy, and must not fail while one member is still downloading the newest model.
    is_erasing = max_age_seconds < math.inf
    unsafe_ids: set[CopyId] = {*range(peer.history.state.round + 1), *peer.data.files.index.required_ids}
    while not (alerts := _find_faults(view := create_view(peer))) and view.state_name != "removed":
        is_verifying = False
        if is_erasing and view.state.members.keys == (view.key,):
            message = f"{view.name} is the only member; move its disk by a copy, and monitor it with --no-verify"
            return CheckResult([Alert("under_replicated", message)])
        if (alert := _check_state(view)) is None:
            age_seconds = max_age_seconds + peer.now - started_at
            copy_count = _count_required_copies(view) if is_erasing else 0
            removed_keys = list(filter(peer.consortium.has_removed, view.state.members.keys)) if is_erasing else ()
            safe_ids, is_verifying = await peer.copy_survey.find_safe_copies(
                unsafe_ids, age_seconds, copy_count, excluded_keys=removed_keys
            )
            if not (unsafe_ids := unsafe_ids - safe_ids):
                score_alerts = await _check_decision_copies(peer, copy_count)
                return CheckResult(_find_faults(create_view(peer)) or score_alerts)
            alert = Alert(
                "under_replicated",
                f"too few members have confirmed {_describe_copies(view, unsafe_ids)}; erase no disk, and keep every "
                "peer running until they are copied",
            )
        if is_verifying or peer.now > started_at + timeout_seconds:
            return CheckResult([alert], is_verifying)
        await asyncio.sleep(RETRY_SECONDS)
    return CheckResult(alerts)


def omit_final_notes(alerts: Iterable[Alert]) -> list[Alert]:
    """Return the warnings of a finished study that an operator can still end. The others fail no check."""
    return [alert for alert in alerts if alert.code != "withheld_tensors"]


def _find_faults(view: PeerView) -> list[Alert]:
    return omit_final_notes(find_warnings(view)) if view.state.is_finished else find_warnings(view)


def _describe_copies(view: PeerView, copy_ids: set[CopyId]) -> str:
    if rounds := sorted(item for item in copy_ids if isinstance(item, int)):
        return f"the entries and retained models of these rounds: {format_list(rounds)}"
    hashes = sorted(item.content_hash for item in copy_ids if isinstance(item, FileId))
    return f"these files: {format_list([describe_file(item, view.state.command_state) for item in hashes])}"


async def _check_decision_copies(peer: Peer, copy_count: int) -> list[Alert]:
    """Return no alert once `copy_count` members have stored the decisions that no surveyed entry contains."""
    state = peer.history.state
    # No acknowledgement has counted a learner's copy.
    if not copy_count or peer.key not in state.members or not (state.needs_import or state.list_commands()):
        return []
    if not state.needs_import and await are_decisions_stored(peer, copy_count):
        return []
    message = (
        "too few members have confirmed the scores that no entry has recorded; erase no disk, and keep every "
        "peer running until they are copied"
    )
    return [Alert("under_replicated", message)]


def _count_required_copies(view: PeerView) -> int:
    """A majority must remain without this disk, or the other one of two members."""
    members = view.state.members
    return min(members.majority + (view.key in members), len(members))


def _check_state(view: PeerView) -> Alert | None:
    if view.state_name == "leaving":
        return Alert(
            "under_replicated",
            f"no majority of the members has confirmed the removal of {view.name}; keep its peer running until its "
            "state is `removed`",
        )
    if view.state.is_finished:
        return None
    if not view.has_quorum or view.state_name == "recovering":
        return Alert("no_quorum", f"{view.name} has not caught up with a majority yet; repeat the check")
    if view.thin_quorum_since is not None:
        return Alert("thin_quorum", f"thin quorum: quorum_margin is {view.quorum_margin}; postpone maintenance")
    return None
