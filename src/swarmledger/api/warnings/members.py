"""The warnings about the quorum and the members. Sites with the same cause share one warning.

With several groups a peer gets heartbeats only from its neighbors. The ledger's exclusions cover the other members.
"""

import statistics
from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.api.warnings.exclusions import SLOW_LINK_REMEDY
from swarmledger.api.warnings.site import DISK_REMEDY, get_catch_up_link_rate, suggest_compression
from swarmledger.ledger.signing import Key
from swarmledger.peer.view import PeerView
from swarmledger.text import format_duration, format_list, format_rate

MAX_CLOCK_OFFSET_SECONDS = 120
_MIN_FAILED_DIAL_COUNT = 3
_SUCCESSOR_REMEDY = "start a successor study with `swarmledger genesis --continue-from`"


def find_unreachable_neighbors(view: PeerView) -> list[Key]:
    """A joiner's genesis may list members that have left, so a joiner reports them only if it reaches nobody."""
    if view.is_starting or (view.key not in view.state.members and view.links):
        return []
    return [key for key in dict.fromkeys(view.neighbors) if not view.is_reachable(key)]


def check_quorum(view: PeerView, unreachable: list[Key]) -> Iterator[Alert]:
    members, margin = view.state.members, view.quorum_margin
    online = view.get_online_members()
    lost = [key for key, observation in online.items() if observation.status.voter.has_lost_state]
    stalled_keys = [key for key in _find_stalled(view) if key in members]
    absent_names = view.list_names(dict.fromkeys([*unreachable, *_find_untrusted(view), *stalled_keys]))
    scope = "" if members.group_count == 1 else " among this site's neighbors"
    absent_text = f" (offline or not voting{scope}: {format_list(absent_names)})" if absent_names else ""
    thin_seconds = -1.0 if view.thin_quorum_since is None else view.now - view.thin_quorum_since
    if view.has_lost_majority:
        lost_text = f" ({format_list(view.list_names(lost))}{scope})" if lost else ""
        if view.state.round == 0:
            lost_text += ", or has copied the keys of an earlier study, in which case repeat `init` and `genesis`"
        yield Alert(
            "lost_majority",
            f"a majority of the members of round {view.state.round + 1} has lost its state{lost_text}; if the members "
            "have changed since that round, add a current member's address to `seeds` in peer.toml; otherwise no "
            f"further round can commit safely, so {_SUCCESSOR_REMEDY}",
        )
    elif view.state_name == "no_quorum":
        yield Alert(
            "no_quorum",
            f"no quorum: {view.name} does not reach {members.majority} voters of the {len(members)} members"
            f"{absent_text}, so rounds stall; start their peers or repair the network; if this site's ledger is "
            "outdated, add a current member's address to `seeds` in peer.toml; or if a majority is gone for good, "
            f"{_SUCCESSOR_REMEDY}",
        )
    # A new leader reports a low margin until all have reported, so without an absent neighbor it must persist.
    elif view.has_quorum and thin_seconds >= (0 if absent_names else 2 * view.timeout_seconds):
        failure_text = "one more voter fails" if margin <= 0 else f"{margin + 1} more voters fail"
        yield Alert(
            "thin_quorum",
            f"thin quorum: rounds stall if {failure_text}{absent_text}; postpone maintenance, and restart or replace "
            "the absent members",
        )


def check_stalled_disks(view: PeerView) -> Iterator[Alert]:
    """This site is included. The others count a stalled member as offline, but still get its heartbeats."""
    if names := view.list_names(_find_stalled(view)):
        yield Alert(
            "disk_stalled",
            f"the disk completes no writes at {format_list(names)}, so rounds exclude or await the site; check "
            "whether the volume of its data directory or its vote_witness is frozen, detached, read-only or failing; "
            "the peer resumes by itself",
            names,
        )


def check_best_metric(view: PeerView) -> Iterator[Alert]:
    history, keep_best = view.history, view.state.settings.retention.keep_best
    has_merges = history.is_complete and history.last_merged_rounds
    if keep_best is not None and has_merges and not history.retained.has_score(keep_best.metric):
        yield Alert(
            "best_metric_missing",
            f"no retained model has a score for the keep_best metric {keep_best.metric!r}, so the best model is "
            "unknown; make the trainers pass it in base_model_metrics, or correct it with `swarmledger study set`",
        )


def check_connections(view: PeerView, unreachable: list[Key]) -> Iterator[Alert]:
    """A relay hides a failed handshake from the rounds, so that is reported also for a member that is online."""
    offline_keys = []
    for key in dict.fromkeys((*view.neighbors, *view.link_mismatches)):
        # A site that replaces its lost key finds its own address under the old key.
        if key in view.state.members and view.get_name(key) == view.name:
            continue
        if key in view.state.members and key not in view.links and (cause := _find_refusal(view, key)):
            name = view.get_name(key)
            message = f"cannot connect to {name}: {cause}; compare the output of `swarmledger doctor` at both sites"
            yield Alert("incompatible", message, [name])
        elif key in unreachable:
            offline_keys.append(key)
    if names := view.list_names(offline_keys):
        cause = _describe_dial_failure(view, offline_keys[0]) if len(names) == 1 else "no connection and no relay"
        yield Alert(
            "unreachable",
            f"{format_list(names)} {'is' if len(names) == 1 else 'are'} unreachable ({cause}); start the peer there, "
            "or check the firewalls with `swarmledger doctor`",
            names,
        )


def check_reports(view: PeerView) -> Iterator[Alert]:
    """Repeat what the members report about themselves in their heartbeats."""
    others = {key: observation.status for key, observation in view.get_online_members().items() if key != view.key}
    if names := view.list_names(_find_untrusted(view)):
        yield Alert(
            "not_voting",
            f"not voting after a reboot, a restore, a move or a lost disk: {format_list(names)}; keep the peers "
            "running, and voting resumes once the members have recorded the directory",
            names,
        )
    if names := view.list_names((key for key, status in others.items() if not status.can_store_model)):
        yield Alert("disk_full", f"the disk is full at {format_list(names)}; {DISK_REMEDY}", names)
    if slow_keys := [key for key, status in others.items() if status.is_link_too_slow]:
        names = view.list_names(slow_keys)
        online = view.get_online_members()
        download_seconds = max(online[key].progress.model_download_seconds or 0 for key in slow_keys)
        remedy = SLOW_LINK_REMEDY.format(rate=format_rate(get_catch_up_link_rate(view)))
        remedy += suggest_compression(view, view.model_bytes / download_seconds if download_seconds else None)
        yield Alert("slow_link", f"the link is too slow to catch up at {format_list(names)}; {remedy}", names)


def check_clocks(view: PeerView) -> Iterator[Alert]:
    """A clock is compared with the median of the online members. Between two members, each reports the other."""
    clocks = {
        key: seen.heartbeat.wall_time_seconds - seen.received_at for key, seen in view.get_online_members().items()
    }
    if view.key not in clocks:
        return
    reference = statistics.median_low(clocks.values()) if len(clocks) > 2 else clocks[view.key]
    offsets = {
        key: clock - reference for key, clock in clocks.items() if abs(clock - reference) > MAX_CLOCK_OFFSET_SECONDS
    }
    if offsets:
        descriptions = [
            f"{view.get_name(key)} ({format_duration(abs(offset))} {'ahead' if offset > 0 else 'behind'})"
            for key, offset in offsets.items()
        ]
        yield Alert(
            "clock",
            f"the wall clock differs from the other members' at {format_list(descriptions)}; rounds are unaffected, "
            "but timestamps in logs and entries are wrong, so synchronize it with NTP",
            view.list_names(offsets),
        )


def _find_untrusted(view: PeerView) -> list[Key]:
    return [key for key in view.get_online_members() if view.can_vote(key) is False]


def _find_stalled(view: PeerView) -> list[Key]:
    return [key for key, seen in view.observations.items() if seen.status.is_disk_stalled]


def _find_refusal(view: PeerView, key: Key) -> str | None:
    """Return why no link to the member results, if the cause is neither an outage nor a packet filter."""
    address = view.pending.get_address(key)
    dial = view.dials.get(address or "")
    if dial and dial.is_refused and dial.attempt_count >= _MIN_FAILED_DIAL_COUNT:
        return dial.error
    return view.link_mismatches.get(key)


def _describe_dial_failure(view: PeerView, key: Key) -> str:
    if (address := view.pending.get_address(key)) is None:
        return "it only dials out, and has not connected"
    dial = view.dials.get(address)
    return f"{address}: {dial.error if dial and dial.error else 'no answer'}"
