"""The remedy for each exclusion reason, and the warning about sites that the merges keep excluding."""

import collections
from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.api.warnings.site import (
    DISK_REMEDY,
    END_TRAINING_REMEDY,
    get_catch_up_link_rate,
    get_required_link_rate,
)
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.signing import Key
from swarmledger.peer.view import PeerView
from swarmledger.protocol.reports import TrainerState
from swarmledger.text import format_list, format_rate

SLOW_LINK_REMEDY = "the link needs more than {rate}, or the study a longer round_interval_seconds"
# Half of the recent merges, so that a site that misses every second round is reported too.
_MIN_EXCLUSION_COUNT = 3
# Only its own site can restart a trainer, and that site keeps the warning `trainer_stopped`.
_LOST_TRAINER_ROUND_COUNT = 20
_RETURNED_REMEDY = "the peer is online again; if this repeats, run `swarmledger doctor` at the site"
_REMEDY_BY_REASON = {
    ExclusionReason.OFFLINE: "the leaders got no heartbeat from the peer; run `swarmledger doctor` at the site",
    ExclusionReason.DEADLINE_MISSED: "no update arrived in time; check that the trainer runs and obeys seconds_left",
    ExclusionReason.TRAINER_LOST: f"the trainer has stopped; start it, or {END_TRAINING_REMEDY}",
    ExclusionReason.TRAINING_ENDED: "the site has ended its training or only evaluates; start a trainer there",
    ExclusionReason.UPDATE_REFUSED: (
        "the study does not meet the site's require_secure_aggregation or require_min_updates; "
        "`swarmledger status` there names the setting to change"
    ),
    ExclusionReason.UPLOAD_INCOMPLETE: "the upload was interrupted; check the site's connection and its peer's log",
    ExclusionReason.UPLOAD_TOO_SLOW: SLOW_LINK_REMEDY,
    ExclusionReason.CATCHING_UP: f"the peer lacked the newest model; {SLOW_LINK_REMEDY}",
    ExclusionReason.DISK_FULL: DISK_REMEDY,
    ExclusionReason.TOO_FEW_UPDATES: (
        "secure aggregation needs {group_count} changed updates in the site's group; start its other trainers"
    ),
    ExclusionReason.REPEATED_UPDATE: (
        "the trainer repeats earlier weights, which the next round reweights; if that does not help, derive its random "
        "seed from the round"
    ),
    ExclusionReason.SUM_UNRECOVERABLE: (
        "too many members failed before the masks were removed; keep the peers running, and the next round merges"
    ),
    ExclusionReason.OUTLIER: (
        "the update or its sample_count is far from the others'; check the site's trainer and data, or if they are "
        "right, raise max_distance_ratio or max_sample_count_ratio with `swarmledger study set`"
    ),
}


def describe_remedy(view: PeerView, reason: ExclusionReason) -> str:
    rate = get_catch_up_link_rate(view) if reason is ExclusionReason.CATCHING_UP else get_required_link_rate(view)
    return _REMEDY_BY_REASON.get(reason, "check the peer's log").format(
        rate=format_rate(rate), group_count=view.state.contribution_rule.min_group_updates
    )


def check_exclusions(view: PeerView, unreachable: list[Key]) -> Iterator[Alert]:
    """The warning ends once a site is merged twice in a row, or has declared the end of its training."""
    # Without merges, the last ones say nothing about the present.
    if view.state.configuration.is_paused or view.state_name == "no_quorum":
        return
    recent = list(view.history.recent_exclusions)
    keys_by_cause = collections.defaultdict(list)
    counts: dict[Key, int] = {}
    for key, last_reason in {key: reason for excluded in recent[-2:] for key, reason in excluded.items()}.items():
        reasons = [item[key] for item in recent if item.get(key) not in (None, ExclusionReason.TRAINING_ENDED)]
        is_reported = key in view.state.members and key not in unreachable and not _is_accepted(view, key, last_reason)
        if len(reasons) >= _MIN_EXCLUSION_COUNT and is_reported:
            counts[key] = len(reasons)
            keys_by_cause[_find_main_cause(reasons)].append(key)
    for (reason, qualifier), keys in sorted(keys_by_cause.items()):
        names = view.list_names(keys)
        count = min(counts[key] for key in keys)
        subject = (
            f"{names[0]} was excluded from" if len(names) == 1 else f"{format_list(names)} were excluded from at least"
        )
        message = f"{subject} {count} of the last {len(recent)} merges{qualifier} ({reason.name.lower()}): "
        is_back = reason is ExclusionReason.OFFLINE and all(key in view.online for key in keys)
        yield Alert("excluded", message + (_RETURNED_REMEDY if is_back else describe_remedy(view, reason)), names)


def check_unmerged_founders(view: PeerView) -> Iterator[Alert]:
    """Warn if a finished study has merged updates, but none of a founder whose peer was online."""
    history, names = view.history, []
    merged_sites = set(map(history.scoreboard.get_site_key, history.last_merged_rounds))
    for founder in history.genesis.founders if history.is_complete and merged_sites else ():
        key = history.scoreboard.get_site_key(founder.key)
        reasons = [reason for _, reason in history.absences[key].causes] if key in history.absences else []
        has_ended = key in view.online and view.online[key].status.trainer_state is TrainerState.ENDED
        is_expected = key in view.state.members and not has_ended and ExclusionReason.TRAINING_ENDED not in reasons
        if is_expected and key not in merged_sites and set(reasons) - {ExclusionReason.OFFLINE}:
            names.append(view.get_name(key))
    if names:
        yield Alert(
            "never_merged",
            f"the study finished without any update of {format_list(names)}; continue it in a successor with "
            "min_ready_trainers, or if a site is not meant to train, run `swarmledger end-training SITE_DIR` there",
            names,
        )


def _find_main_cause(reasons: list[ExclusionReason]) -> tuple[ExclusionReason, str]:
    """Return the last reason if it lasts, or else the most frequent one. A returning site misses one more deadline."""
    if len(set(reasons)) == 1:
        return reasons[0], ""
    if reasons[-1] is reasons[-2]:
        return reasons[-1], ", lately"
    return max(reversed(reasons), key=reasons.count), ", most often"


def _is_accepted(view: PeerView, key: Key, reason: ExclusionReason) -> bool:
    """Return whether the study goes on without the site, so that its exclusion needs no warning."""
    if reason is ExclusionReason.TRAINER_LOST:
        absence = view.history.absences.get(key)
        return absence is not None and view.state.round - absence.causes[-1][0] >= _LOST_TRAINER_ROUND_COUNT
    return reason is ExclusionReason.TRAINING_ENDED
