"""Entries and changes as the JSON objects that the HTTP API and the commands print."""

import datetime
import math
from typing import Any

import msgspec

from swarmledger.ledger.code import find_code_hash
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import CommittedEntry, Decision, UpdateHeader, find_masked_list
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.governance import (
    AddEvaluator,
    AddMember,
    Change,
    DropModels,
    JoinChange,
    RemoveEvaluator,
    RemoveMember,
    ReplaceMember,
    Revert,
    SetFormatVersion,
    SetSettings,
    compute_proposal_id,
)
from swarmledger.ledger.history import History
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.scores import Scoreboard, SiteScores
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.ledger.update_weights import WeightLimits, compute_weight_limits
from swarmledger.packing import expand_map

_UNIX_EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)


def describe_genesis(history: History) -> dict[str, Any]:
    genesis = history.genesis
    names = [founder.name for founder in genesis.founders]
    return {
        "round": 0,
        "entry_hash": history.state.study_id.hex(),
        "parent_hash": None,
        "model_hash": genesis.model_hash.hex(),
        "leader": None,
        "proposed_at": _format_time(genesis.created_at_milliseconds),
        "members": names,
        "next_members": names,
        "updates": [],
        "excluded": [],
        "excluded_updates": [],
        "changes": [],
        "new_incarnations": [],
        "decisions": [],
        "voters": [],
        "merge": genesis.settings.merge,
        "clip_distance": genesis.settings.clip_distance,
        "compression": genesis.settings.compression,
        "secure_aggregation": genesis.settings.secure_aggregation,
        **describe_code(genesis.settings),
    }


def describe_entry(history: History, committed: CommittedEntry) -> dict[str, Any]:
    """Describe an entry that `history` includes."""
    entry = committed.entry
    members, next_members = history.get_members(entry.round), history.get_members(entry.round + 1)
    settings = history.get_settings(entry.round)
    code_hash = find_code_hash(settings)
    # A later entry may give a learner a name, which must not change this description.
    names = {member.key: member.name for member in (*members, *next_members)} if entry.awaited_keys else {}
    awaited_names = [names.get(key) or format_fingerprint(key) for key in entry.awaited_keys]
    decisions = [_describe_decision(decision, members) for decision in entry.decisions]
    limits = compute_weight_limits(entry.updates, members, settings, entry.rules)
    return {
        "round": entry.round,
        # An audit bundle holds these descriptions, so those of earlier formats must not change.
        **({"format_version": entry.format_version} if entry.rules.shows_format_version else {}),
        "entry_hash": hash_value(entry).hex(),
        "parent_hash": entry.parent_hash.hex(),
        "model_hash": entry.model_hash.hex(),
        "leader": members.get_member(entry.leader).name,
        "proposed_at": _format_time(entry.proposed_at_milliseconds),
        "members": [member.name for member in members],
        "next_members": [member.name for member in next_members],
        "updates": [
            _describe_update(update, members, entry.format_version, code_hash) | describe_weight_limit(update, limits)
            for update in entry.updates
        ],
        "excluded": [
            {"member": members[index].name, "reason": reason.name.lower()} for index, reason in entry.excluded
        ],
        "excluded_updates": [
            _describe_update(update, members, entry.format_version, code_hash) for update in entry.excluded_updates
        ],
        # An audit bundle of an earlier format stores this description, so a new field must be absent from it.
        **({"deadline_extended_for": awaited_names} if awaited_names else {}),
        **(
            {"faulty_members": [members[i].name for i in entry.faulty_members]}
            if entry.rules.records_faulty_members
            else {}
        ),
        "changes": [
            {
                "proposal_id": compute_proposal_id(history.state.study_id, proposal).hex(),
                **describe_change(proposal.change),
            }
            for proposal in (*history.list_evaluator_proposals(entry.round), *entry.proposals)
        ],
        "new_incarnations": [
            *(name for decision in decisions for name in decision["new_incarnations"]),
            *(next_members.get_member(claim.signer).name for claim in entry.incarnation_claims),
        ],
        "decisions": decisions,
        "voters": [members[index].name for index, _ in committed.certificate.votes],
        "merge": settings.merge,
        "clip_distance": settings.clip_distance,
        "compression": settings.compression,
        "secure_aggregation": settings.secure_aggregation,
        **describe_code(settings),
        **(
            {"ring_scale": msgspec.msgpack.decode(expand_map(masked.scale))}
            if (masked := find_masked_list(entry.decisions))
            else {}
        ),
    }


def describe_change(change: Change) -> dict[str, Any]:
    site = {"site_id": format_fingerprint(change.site_id)} if isinstance(change, JoinChange) and change.site_id else {}
    match change:
        case AddMember(member):
            return {"type": "add", "member": member.name, "fingerprint": format_fingerprint(member.key), **site}
        case RemoveMember(name, key):
            return {"type": "remove", "member": name, "fingerprint": format_fingerprint(key)}
        case ReplaceMember(name, _, member):
            fingerprint = format_fingerprint(member.key)
            return {"type": "replace", "member": name, "replacement": member.name, "fingerprint": fingerprint, **site}
        case AddEvaluator(member):
            return describe_change(AddMember(member)) | {"type": "add_evaluator"}
        case RemoveEvaluator(name, key):
            return describe_change(RemoveMember(name, key)) | {"type": "remove_evaluator"}
        case SetSettings(values):
            return {"type": "set", "settings": values}
        case Revert(round_number, model_hash):
            return {"type": "revert", "round": round_number, "model_hash": model_hash.hex()}
        case DropModels(rounds):
            return {"type": "drop", "rounds": list(rounds)}
        case SetFormatVersion(format_version, excludes_outdated):
            return {"type": "upgrade", "format_version": format_version, "exclude_outdated": excludes_outdated}
        case _:
            return {"type": change.action}


def describe_evaluations(history: History, scoreboard: Scoreboard, round_number: int) -> list[dict[str, Any]]:
    """Describe each site's score of a committed round's model, in the order of the names."""
    descriptions = [
        describe_site_scores(name, scores)
        for key, scores in scoreboard.get_site_scores(round_number).items()
        if (name := history.find_name(key)) is not None
    ]
    return sorted(descriptions, key=lambda description: str(description["member"]))


def describe_evaluator_scores(scoreboard: Scoreboard, round_number: int) -> list[dict[str, Any]]:
    """The same for the evaluators. No mean includes these scores."""
    items = sorted(scoreboard.get_evaluator_scores(round_number).items())
    return [describe_site_scores(name, scores) for name, scores in items]


def create_evaluator_field(scoreboard: Scoreboard, round_number: int) -> dict[str, Any]:
    """Return the field `evaluator_scores` of a document about a round's model. An empty one is omitted."""
    descriptions = describe_evaluator_scores(scoreboard, round_number)
    return {"evaluator_scores": descriptions} if descriptions else {}


def describe_site_scores(name: str, scores: SiteScores) -> dict[str, Any]:
    """`sample_count` is the count that all metrics share. If they differ, `sample_counts` has that of each."""
    counts = {metric: report.sample_count for metric, report in scores.items()}
    is_uniform = len(set(counts.values())) == 1
    return {
        "member": name,
        "sample_count": next(iter(counts.values())) if is_uniform else None,
        "metrics": {metric: report.metrics[metric] for metric, report in scores.items()},
        **({} if is_uniform else {"sample_counts": counts}),
    }


def describe_best_round(
    history: History,
    scoreboard: Scoreboard,
    metric: str,
    mode: str,
    first_round: int = 0,
) -> dict[str, Any] | None:
    """Describe the best retained model since `first_round` that has `metric` and is not reverted.

    If all such models are pruned, describe the best of them, with None as `best_retained_round`.
    """
    round_numbers = range(first_round, len(scoreboard.origin_rounds))
    if (overall_round := scoreboard.find_best_round(metric, mode, round_numbers)) is None:
        return None
    retained_rounds = (number for number in round_numbers if history.model_hashes[number] in history.retained)
    is_pruned = history.model_hashes[overall_round] not in history.retained
    retained_round = scoreboard.find_best_round(metric, mode, retained_rounds) if is_pruned else overall_round
    best_round = overall_round if retained_round is None else retained_round
    scoring_keys = scoreboard.get_values(best_round, metric)
    estimated_keys = scoreboard.find_estimated_keys(history, best_round, metric)
    names = {key: history.find_name(key) for key in scoreboard.list_model_sites(history, best_round)}
    return {
        "round": best_round,
        "metric": metric,
        "mode": mode,
        "value": scoreboard.compute_scores(history, best_round, best_round)[best_round][metric],
        "members_without_score": [member.name for member in history.state.members if member.key not in scoring_keys],
        "estimated_members": [name for key, name in names.items() if key in estimated_keys],
        "model_hash": history.model_hashes[best_round].hex(),
        "best_retained_round": retained_round,
        "better_pruned_round": overall_round if is_pruned else None,
        **create_evaluator_field(scoreboard, best_round),
    }


def _describe_decision(decision: Decision, members: MemberSet) -> dict[str, Any]:
    masked = decision.masked_list
    return {
        "decision_hash": hash_value(decision).hex(),
        "new_incarnations": [members.get_member(claim.signer).name for claim in decision.incarnation_claims],
        **({"masked_updates": [members.get_member(item.signer).name for item in masked.updates]} if masked else {}),
    }


def describe_code(settings: StudySettings) -> dict[str, Any]:
    if (code := settings.code) is None:
        return {}
    return {
        "code": {"hash": find_code_hash(settings), "command": list(code.command), "archive_hash": code.archive_hash}
    }


def _describe_update(
    update: UpdateHeader, members: MemberSet, format_version: int, code_hash: str | None
) -> dict[str, Any]:
    matrix_distance = update.matrix_distance if math.isfinite(update.matrix_distance) else None
    return {
        "member": members.get_member(update.signer).name,
        "group": members.get_group_index(update.signer),
        "update_hash": update.update_hash.hex(),
        "base_model_hash": update.base_model_hash.hex(),
        "sample_count": update.sample_count,
        **({"reported_sample_count": update.reported_sample_count} if update.reported_sample_count else {}),
        "step_count": update.step_count,
        "metrics": update.metrics,
        "base_model_metrics": update.base_model_metrics,
        **({"evaluation_sample_count": update.evaluation_sample_count} if update.evaluation_sample_count else {}),
        # JSON has no infinity.
        "distance": update.distance if math.isfinite(update.distance) else None,
        **({"matrix_distance": matrix_distance} if get_format_rules(format_version).has_matrix_distances else {}),
        **({"amplitudes": update.amplitudes.hex()} if update.amplitudes else {}),
        **({"code_bits": update.code_bits} if update.code_bits else {}),
        **({"code_hash": code_hash} if update.code_hash_prefix else {}),
        **({"index_digest": update.index_digest.hex()} if update.index_digest else {}),
    }


def describe_weight_limit(update: UpdateHeader, limits: WeightLimits) -> dict[str, float]:
    sample_count, step_scale = limits.get(update.signer, (update.sample_count, 1.0))
    return {
        **({"merged_sample_count": sample_count} if sample_count != update.sample_count else {}),
        **({"step_scale": step_scale} if step_scale != 1 else {}),
    }


def _format_time(milliseconds: int) -> str:
    return (_UNIX_EPOCH + datetime.timedelta(milliseconds=milliseconds)).isoformat(timespec="milliseconds")
