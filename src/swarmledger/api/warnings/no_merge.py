"""The warning that rounds stall or commit without a merge. Every site shows the same causes and remedies."""

import collections
from collections.abc import Iterable, Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.api.warnings.exclusions import describe_remedy
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.masked_sums import MIN_SUM_UPDATE_COUNT
from swarmledger.ledger.no_merge import NoMergeReport, explain_entry
from swarmledger.ledger.state import StudyState
from swarmledger.peer.view import PeerView
from swarmledger.text import format_list

# The updates of these members are valid, and only lack others.
_WAITING_REASONS = ExclusionReason.NO_MERGE, ExclusionReason.TOO_FEW_UPDATES


def check_merges(view: PeerView) -> Iterator[Alert]:
    state = view.state
    if state.needs_first_updates and (state.settings.min_first_updates or 0) > len(state.members):
        yield Alert(
            "min_updates",
            f"min_first_updates is {state.settings.min_first_updates}, but the study has {len(state.members)} members, "
            "so no round can merge; a first sum from fewer sites could reveal an update beside that of another study. "
            "A consortium admits the founder's new key or lowers the count by itself where that is safe; otherwise "
            "finish this study, and propose it again with another initial model",
        )
    elif state.min_updates > len(state.members):
        yield Alert(
            "min_updates",
            f"min_updates is {state.min_updates}, but the study has {len(state.members)} members, so no round can "
            f"merge; add members or lower it with {_format_command('min_updates', 'N')}",
        )
    if not state.is_training:
        return
    if view.has_quorum and view.directive and (report := view.directive.stall):
        yield _create_alert(view, f"round {state.round + 1} cannot merge", report)
        if 0 < report.update_count < state.min_updates <= len(state.members):
            missing = (index for index, reason in report.excluded if reason not in _WAITING_REASONS)
            yield Alert(
                "min_updates",
                f"round {state.round + 1} is overdue with {report.update_count} updates, and min_updates is "
                f"{state.min_updates}; start the trainers of {_format_names(state, missing)}, or see the other "
                "remedies of the warning that the round cannot merge",
            )
    elif report := explain_entry(state, view.history.last_entry):
        yield _create_alert(view, f"round {state.round} committed without a merge", report)


def _create_alert(view: PeerView, subject: str, report: NoMergeReport) -> Alert:
    state = view.state
    indices_by_reason = collections.defaultdict(list)
    for index, reason in report.excluded:
        if reason not in _WAITING_REASONS and index not in report.dominant_indices:
            indices_by_reason[reason].append(index)
    causes = {
        reason.name.lower(): (indices, describe_remedy(view, reason))
        for reason, indices in sorted(indices_by_reason.items())
    }
    if report.dominant_indices:
        command = _format_command("max_sample_count_ratio", 0)
        remedy = f"its sample_count would outweigh all others; correct it, or if it is right, run {command}"
        causes["dominant sample_count"] = [*report.dominant_indices], remedy
    if report.repeating_indices:
        subject = "its weights, or only the length of its step," if report.has_assumed_repeats else "its weights"
        remedy = (
            f"each of these trainers repeats {subject} of an earlier round, and the sites are too few for reweighting "
            "to hide that; restart each with a random seed derived from the round"
        )
        if report.has_assumed_repeats:
            remedy += (
                ", and also change the length of its step by at least 2%, for example with the learning rate, because "
                "only that length can be compared with an update under release 0.3.0 or another key"
            )
        causes[ExclusionReason.REPEATED_UPDATE.name.lower()] = [*report.repeating_indices], remedy
    if report.unchanged_indices:
        remedy = "weights that hardly differ from the base model do not count; check that the trainer takes steps"
        causes["unchanged update"] = [*report.unchanged_indices], remedy
    parts = [f"{name} at {_format_names(state, indices)}: {remedy}" for name, (indices, remedy) in causes.items()]
    if (count := state.settings.min_ready_trainers) and view.history.is_complete and not view.history.last_updates:
        parts.append(f"the first merge needs trainers at {count} sites, which is min_ready_trainers")
    message = "; ".join([subject + _describe_shortfall(state, report), *parts, *_suggest_settings(state, report)])
    return Alert("no_merge", message, list(causes))


def _describe_shortfall(state: StudyState, report: NoMergeReport) -> str:
    if report.shortfall is None:
        return ""
    group_index, count, required_count = report.shortfall
    if group_index is None or state.members.group_count == 1:
        return f", with {count} of the {max(required_count, state.min_updates)} required updates"
    names = _format_names(state, map(state.members.indices.__getitem__, state.members.get_group(group_index)))
    return f", because secure aggregation needs {required_count} updates in one group, and that of {names} has {count}"


def _suggest_settings(state: StudyState, report: NoMergeReport) -> Iterator[str]:
    """Each suggested value would merge the round's updates."""
    if count := report.sufficient_min_updates:
        caveat = ", with which a member can compute another site's update" if count < MIN_SUM_UPDATE_COUNT else ""
        yield f"or run {_format_command('min_updates', count)}{caveat}"
    elif report.shortfall and state.settings.secure_aggregation:
        yield f"secure aggregation merges no fewer than {MIN_SUM_UPDATE_COUNT} updates, whatever min_updates is"
    if group_size := report.sufficient_group_size:
        yield f"or join the groups with {_format_command('max_group_size', group_size)}"


def _format_command(setting: str, value: object) -> str:
    return f"`swarmledger study set SITE_DIR {setting}={value}`"


def _format_names(state: StudyState, indices: Iterable[int]) -> str:
    return format_list([state.members[index].name for index in indices])
