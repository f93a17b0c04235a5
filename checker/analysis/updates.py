"""Promise 3: a model merges exactly the listed updates, each from a member and trained from the previous model."""

import math
import statistics
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from checker.analysis.report import Report
from checker.analysis.timeline import Timeline
from checker.history import Event
from checker.machine import HASH_PREFIX_LENGTH
from checker.workload import INITIAL_MODEL_SEED, LazyUpdate, Tensors, Workload, hash_model
from harness.outlier_rules import SumLimits, UpdateChange, list_sum_outliers
from harness.reference_ring import reproduce_model
from harness.repeated_updates import EarlierRound
from harness.weight_limits import LIMIT_FIELDS, compute_limit_fields
from harness.withholding import WithholdingLimits, list_withholding_errors

DEFECT_CODES = ("invalid_update", "too_large", "wrong_base_model")
MIN_MASKED_UPDATE_COUNT = 3
DEFAULT_MAX_GROUP_SIZE = 96
MAX_MASKED_GROUP_SIZE = 64
# Only these compute faults can hit a signed plain update. Masking can fail under each kind.
PLAIN_WITHDRAWAL_KINDS = ("stored_chunk", "copied_chunk")
# Stochastic rounding to 2^(bits - 1) - 1 levels, against rounding to the nearest of 127.
NARROW_VARIANCE_FACTORS = {bits: 2 * (127 / level_count) ** 2 for bits, level_count in enumerate((3, 7, 15, 31, 63), 3)}
MAX_VARIANCE_RATIO = 1.5
# After repeated updates, as in spec/repeated-updates.md.
MAX_WEIGHT_FACTOR = 12
MAX_RETRIED_WEIGHT_FACTOR = 68


def index_by_update_hash(timeline: Timeline, event_type: str) -> dict[str, Event]:
    return {event["update_hash"]: event for event in timeline.get_events(event_type)}


def find_revert(entry: dict[str, Any]) -> dict[str, Any] | None:
    return next((change for change in entry["changes"] if change["type"] == "revert"), None)


def describe_encoding(entry: dict[str, Any]) -> str:
    return "secure aggregation" if entry.get("secure_aggregation") else str(entry["compression"])


def list_outliers(entry: dict[str, Any]) -> list[str]:
    return sorted(exclusion["member"] for exclusion in entry["excluded"] if exclusion["reason"] == "outlier")


def _read_distances(entry: dict[str, Any], field: str) -> dict[str, float]:
    """Releases before 0.4.0 report no `matrix_distance`."""
    defaults = {"matrix_distance": 0.0} if entry.get("format_version", 2) < 4 else {}
    distances = {item["member"]: (defaults | item)[field] for item in entry["updates"] + entry["excluded_updates"]}
    return {name: math.inf if distance is None else distance for name, distance in distances.items()}


def _find_matrix_outliers(entry: dict[str, Any], max_ratio: float) -> set[str]:
    changes = {name: distance for name, distance in _read_distances(entry, "matrix_distance").items() if distance}
    median = statistics.median_low(changes.values()) if len(changes) >= 3 else 0
    return {name for name, distance in changes.items() if distance >= max_ratio * median > 0}


def _find_blocking_members(timeline: Timeline, entry: dict[str, Any], outliers: set[str]) -> set[str]:
    study = timeline.studies[entry["round"]]
    distances, matrix_distances = (_read_distances(entry, field) for field in ("distance", "matrix_distance"))
    changes = [
        UpdateChange(name, update["group"], distances[name], matrix_distances[name], update["sample_count"])
        for update in entry["updates"] + entry["excluded_updates"]
        if (name := update["member"]) not in outliers and "matrix_distance" in update
    ]
    limits = SumLimits(
        study.get("max_distance_ratio", 1000),
        study["clip_distance"] if study.get("merge") == "clipped_mean" else math.inf,
        get_min_updates(timeline, entry),
        get_min_group_updates(timeline, entry) if study.get("secure_aggregation") else None,
    )
    return list_sum_outliers(changes, limits)


def check_outliers(timeline: Timeline, report: Report) -> None:
    """Apply the outlier rules of spec/merge.md to the recorded distances."""
    previous_median = 0.0
    for round_number in range(1, len(timeline.members) - 1):
        entry, max_ratio = (
            timeline.entries[round_number],
            timeline.studies[round_number].get("max_distance_ratio", 1000),
        )
        distances = _read_distances(entry, "distance")
        median = statistics.median_low(distances.values() or [0])
        if len(distances) < 3 or median == 0:
            median = previous_median and max(median, previous_median)
        distant_names = {name for name, distance in distances.items() if distance >= max_ratio * median > 0}
        distant_names |= _find_matrix_outliers(entry, max_ratio)
        expected = sorted(distant_names | _find_blocking_members(timeline, entry, distant_names))
        report.coverage["outliers excluded"] += len(expected)
        if list_outliers(entry) != expected:
            message = f"round {round_number} excludes the outliers {list_outliers(entry)}; expected {expected}"
            report.add_violation("outlier", timeline.commit_times[round_number], message)
        limits = [{name: item[name] for name in LIMIT_FIELDS if name in item} for item in entry["updates"]]
        if limits != (expected_limits := compute_limit_fields(entry, max_ratio)):
            message = f"round {round_number} has the weight limits {limits}; expected {expected_limits}"
            report.add_violation("outlier", timeline.commit_times[round_number], message)
        merged_distances = [distances[update["member"]] for update in entry["updates"]]
        previous_median = statistics.median_low(merged_distances or [0]) or previous_median


def check_narrow_updates(timeline: Timeline, report: Report) -> None:
    """Apply the limit of docs/merge-rules.md to the recorded widths, weights and distances."""
    for round_number in range(1, len(timeline.members) - 1):
        entry, study = timeline.entries[round_number], timeline.studies[round_number]
        if not (widths := [update["code_bits"] for update in entry["updates"] if "code_bits" in update]):
            continue
        report.coverage["narrow updates merged"] += len(widths)
        clip_distance = study["clip_distance"] if study.get("merge") == "clipped_mean" else math.inf
        if describe_encoding(entry) != "int8" or not set(widths) <= NARROW_VARIANCE_FACTORS.keys():
            defect = f"has updates of {widths} bits with {describe_encoding(entry)}"
        elif (ratio := _compute_variance_ratio(entry["updates"], clip_distance)) > MAX_VARIANCE_RATIO + 1e-9:
            defect = f"has {ratio:.3f} times the rounding variance of 8 bits; expected at most {MAX_VARIANCE_RATIO}"
        else:
            continue
        report.add_violation("narrow_error", timeline.commit_times[round_number], f"round {round_number} {defect}")


def _compute_variance_ratio(updates: list[dict[str, Any]], clip_distance: float) -> float:
    """Return the mean of the variance factors, weighted by the squares of the weighted and clipped steps."""
    narrow_variance = full_variance = 0.0
    for update in updates:
        if update["distance"] is None or update["matrix_distance"] is None:
            return math.inf
        clip_factor = clip_distance / update["distance"] if update["distance"] > clip_distance else 1.0
        clip_factor *= update.get("step_scale", 1.0)
        step = update["sample_count"] * update["matrix_distance"] * clip_factor
        full_variance += step * step
        narrow_variance += step * step * NARROW_VARIANCE_FACTORS.get(update.get("code_bits", 8), 1.0)
    return narrow_variance / full_variance if full_variance else 1.0


def _take_withdrawal(timeline: Timeline, earlier: Event, end_time: float, unmatched_faults: list[Event]) -> bool:
    """Return whether a compute fault explains that the peer withdrew `earlier`, which is then never merged.

    The fault must have occurred between that submission and `end_time`. It is removed from `unmatched_faults`.
    """
    updates = timeline.entries.get(earlier["round"], {}).get("updates", [])
    if any(update["update_hash"].startswith(earlier["update_hash"]) for update in updates):
        return False
    is_secure = timeline.studies.get(earlier["round"], {}).get("secure_aggregation")
    for fault in unmatched_faults:
        if fault["site"] == earlier["site"] and (is_secure or fault["kind"] in PLAIN_WITHDRAWAL_KINDS):
            if fault["start_time"] <= end_time and fault["time"] >= earlier["time"]:
                unmatched_faults.remove(fault)
                return True
    return False


def check_answers(timeline: Timeline, report: Report) -> None:
    submissions = index_by_update_hash(timeline, "submit")
    accepted: dict[tuple[str, int], Event] = {}
    unmatched_faults = list(timeline.get_events("compute_fault"))
    for answer in timeline.get_events("answer"):
        submission = submissions[answer["update_hash"]]
        site, round_number, kind = submission["site"], submission["round"], submission["kind"]
        members = timeline.members.get(round_number)
        if kind == "valid" and members is not None and site not in members.values():
            kind = "non_member"
        if answer["status"] != 202:
            report.coverage[f"refusals: {answer['error']}"] += 1
            report.coverage["bad submissions refused"] += kind != "valid"
            if kind == "valid" and answer["error"] in DEFECT_CODES:
                report.add_violation("valid_refused", answer["time"], f"{submission} was refused as {answer['error']}")
            continue
        report.coverage["updates accepted"] += 1
        if kind != "valid":
            report.add_violation("bad_accepted", answer["time"], f"a {kind} update was accepted: {submission}")
        earlier = accepted.get((site, round_number))
        if (
            earlier
            and not timeline.get_events_between("start", site, earlier["time"], answer["time"])
            and not _take_withdrawal(timeline, earlier, answer["time"], unmatched_faults)
        ):
            report.add_violation("conflict_accepted", answer["time"], f"both {earlier} and {submission} were accepted")
        accepted[site, round_number] = submission
    for event in timeline.get_events("repeat"):
        report.coverage["updates repeated"] += 1
        if event["error"] in (*DEFECT_CODES, "conflicting_update"):
            report.add_violation("repeat_refused", event["time"], f"{event} repeats an accepted update")


def check_listed_updates(timeline: Timeline, report: Report) -> None:
    submissions, answers = index_by_update_hash(timeline, "submit"), index_by_update_hash(timeline, "answer")
    for round_number in range(1, len(timeline.members) - 1):
        entry, time = timeline.entries[round_number], timeline.commit_times[round_number]
        names = [update["member"] for update in entry["updates"]]
        excluded_names = {exclusion["member"] for exclusion in entry["excluded"]}
        if len(set(names)) < len(names) or excluded_names & set(names):
            report.add_violation("listed_update", time, f"round {round_number} lists a member twice")
        if unexplained_names := set(entry["members"]) - set(names) - excluded_names:
            message = f"round {round_number} has neither an update nor an exclusion of {sorted(unexplained_names)}"
            report.add_violation("silent_exclusion", time, message)
        if 0 < len(names) < get_min_updates(timeline, entry):
            report.add_violation("min_updates", time, f"round {round_number} merges only {len(names)} updates")
        for update in entry["updates"]:
            report.coverage["updates merged"] += 1
            update_hash = update["update_hash"][:HASH_PREFIX_LENGTH]
            if defect := find_defect(timeline, entry, update, submissions.get(update_hash), answers.get(update_hash)):
                report.add_violation("listed_update", time, f"round {round_number} merges {update}, {defect}")


def get_content(submission: Event) -> str:
    return str(submission.get("content", "trained"))


def _has_changed_model(timeline: Timeline, end_round: int) -> bool:
    """Return whether a round before `end_round` has merged updates with a median distance above 0."""
    merged = (timeline.entries[number]["updates"] for number in range(1, end_round))
    return any(statistics.median_low(update["distance"] != 0 for update in updates) for updates in merged if updates)


def get_min_updates(timeline: Timeline, entry: dict[str, Any]) -> int:
    study = timeline.studies[entry["round"]]
    min_updates = study.get("min_updates", min(3, len(entry["members"]) // 2 + 1))
    if "min_first_updates" in study and not _has_changed_model(timeline, entry["round"]):
        min_updates = max(min_updates, study["min_first_updates"])
    return int(max(min_updates, MIN_MASKED_UPDATE_COUNT if entry.get("secure_aggregation") else 0))


def count_groups(member_count: int, max_group_size: int) -> int:
    """Return those of a secure round: 1, or the least power of two that gives groups of at most half the limit."""
    max_group_size = min(max_group_size, MAX_MASKED_GROUP_SIZE)
    if member_count <= max_group_size:
        return 1
    return 1 << math.ceil(math.log2(member_count / max(2, max_group_size // 2)))


def get_min_group_updates(timeline: Timeline, entry: dict[str, Any]) -> int:
    """Return k of spec/secure-sums.md."""
    member_count = len(entry["members"])
    max_group_size = timeline.studies[entry["round"]].get("max_group_size", DEFAULT_MAX_GROUP_SIZE)
    group_count = count_groups(member_count, max_group_size)
    return max(MIN_MASKED_UPDATE_COUNT, min(get_min_updates(timeline, entry), member_count // group_count // 2 + 2))


def get_withholding_limits(timeline: Timeline, entry: dict[str, Any]) -> WithholdingLimits:
    """The trainers never repeat an update, so only a new key can assume a repeat."""
    *earlier_hashes, base_hash = (timeline.entries[number]["model_hash"] for number in range(entry["round"]))
    max_distance_ratio = timeline.studies[entry["round"]].get("max_distance_ratio", 1000)
    members = timeline.members[entry["round"]]
    earlier_rounds = [
        EarlierRound(earlier, None, max_distance_ratio, timeline.members[number] == members)
        for number, model_hash in enumerate(earlier_hashes, 1)
        if model_hash == base_hash and has_revealed_updates(earlier := timeline.entries[number])
    ]
    return WithholdingLimits(get_min_group_updates(timeline, entry), max_distance_ratio, earlier_rounds)


def has_revealed_updates(entry: dict[str, Any]) -> bool:
    """Return whether the members may have seen a sum or a plain update of the round."""
    is_unrecoverable = any(exclusion["reason"] == "sum_unrecoverable" for exclusion in entry["excluded"])
    has_plain_updates = entry["excluded_updates"] and not entry.get("secure_aggregation")
    return bool(entry["updates"] or is_unrecoverable or has_plain_updates)


def get_max_weight_factor(previous_entry: dict[str, Any]) -> int:
    """Return the largest factor of a sample count in the round after `previous_entry`."""
    if all(exclusion["reason"] != "repeated_update" for exclusion in previous_entry["excluded"]):
        return 1
    was_reweighted = any("reported_sample_count" in update for update in previous_entry["excluded_updates"])
    return MAX_RETRIED_WEIGHT_FACTOR if was_reweighted and not previous_entry["updates"] else MAX_WEIGHT_FACTOR


def check_contributions(timeline: Timeline, report: Report) -> None:
    """The model and each group's masked sum have no contributor or enough, as in spec/secure-sums.md."""
    submissions = index_by_update_hash(timeline, "submit")
    for round_number in range(1, len(timeline.members) - 1):
        entry, contents_by_group = timeline.entries[round_number], defaultdict(list)
        for update in entry["updates"]:
            submission = submissions.get(update["update_hash"][:HASH_PREFIX_LENGTH], {})
            contents_by_group[update["group"]].append(get_content(submission))
        merged_contents = [content for contents in contents_by_group.values() for content in contents]
        report.coverage["updates merged that change no matrix"] += len(merged_contents) - merged_contents.count(
            "trained"
        )
        report.coverage["rounds that kept the model for too few updates"] += not merged_contents and any(
            exclusion["reason"] == "too_few_updates" for exclusion in entry["excluded"]
        )
        min_updates = get_min_updates(timeline, entry)
        # `check_listed_updates` reports a list that is too short.
        sums = [(merged_contents, min_updates)] if len(merged_contents) >= min_updates else []
        if entry.get("secure_aggregation"):
            sums += [(contents, get_min_group_updates(timeline, entry)) for contents in contents_by_group.values()]
        for contents, minimum in sums:
            if 0 < (contributor_count := contents.count("trained") or contents.count("vectors")) < minimum:
                message = f"round {round_number} reveals a sum of {contributor_count} contributors; expected {minimum}"
                report.add_violation("contribution", timeline.commit_times[round_number], message)


def find_defect(
    timeline: Timeline, entry: dict[str, Any], update: dict[str, Any], submission: Event | None, answer: Event | None
) -> str | None:
    if submission is None:
        return "which nobody submitted"
    if answer is not None and answer["status"] != 202:
        return f"which was refused as {answer['error']}"
    if submission["site"] != timeline.members[entry["round"]].get(update["member"]):
        return f"which came from {submission['site']} and not from that member"
    if (submission["kind"], submission["round"]) != ("valid", entry["round"]):
        return f"which was a {submission['kind']} update for round {submission['round']}"
    base_hash = timeline.entries[entry["round"] - 1]["model_hash"]
    if update["base_model_hash"] != base_hash or not base_hash.startswith(submission["base_model_hash"]):
        return f"which was not trained from {base_hash}"
    if update.get("reported_sample_count", update["sample_count"]) != submission["sample_count"]:
        return f"whose sample_count was {submission['sample_count']}"
    max_factor = get_max_weight_factor(timeline.entries[entry["round"] - 1])
    factors = range(2, max_factor + 1) if "reported_sample_count" in update else [1]
    if update["sample_count"] not in (factor * submission["sample_count"] for factor in factors):
        return f"whose weight is not justified by its sample_count {submission['sample_count']}"
    return None


def check_outcomes(timeline: Timeline, report: Report) -> None:
    answers = index_by_update_hash(timeline, "answer")
    candidates = defaultdict(set)
    for submission in timeline.get_events("submit"):
        if answers.get(submission["update_hash"], {"status": 202})["status"] == 202 and submission["kind"] == "valid":
            candidates[submission["site"], submission["round"]].add(submission["update_hash"])
    merged_hashes = {
        round_number: {update["update_hash"][:HASH_PREFIX_LENGTH] for update in entry["updates"]}
        for round_number, entry in timeline.entries.items()
    }
    for event in timeline.get_events("outcome"):
        if event["round"] not in merged_hashes:
            continue
        report.coverage[f"outcomes: {event['state']}"] += 1
        hashes = candidates[event["site"], event["round"]]
        merged = hashes & merged_hashes[event["round"]]
        if (event["state"] == "merged" and not merged) or (event["state"] != "merged" and merged and merged == hashes):
            report.add_violation("outcome", event["time"], f"{event} contradicts the entry")


def check_merges(timeline: Timeline, report: Report, merge_limit: int | None, job_count: int) -> None:
    workload = Workload(timeline.settings.seed, timeline.settings.parameter_count)
    submissions = index_by_update_hash(timeline, "submit")
    initial_model = workload.generate_tensors(INITIAL_MODEL_SEED)

    def compare_hash(entry: dict[str, Any], expected_hash: str) -> None:
        study = timeline.studies[entry["round"]]
        rule = study.get("merge", "mean")
        has_other_limit = rule == "clipped_mean" and entry.get("clip_distance") != study["clip_distance"]
        compression = study.get("compression", "lossless")
        has_other_rule = (entry["merge"], entry["compression"]) != (rule, compression)
        has_other_rule |= entry.get("secure_aggregation", False) != study.get("secure_aggregation", False)
        if entry["model_hash"] != expected_hash or has_other_rule or has_other_limit:
            message = f"round {entry['round']} has the {entry['compression']} {entry['merge']} {entry['model_hash']}"
            time = timeline.commit_times[entry["round"]]
            report.add_violation(
                "merge", time, f"{message}; the {compression} {rule} of its updates is {expected_hash}"
            )

    def list_submissions(entry: dict[str, Any]) -> list[Event]:
        return [submissions[update["update_hash"][:HASH_PREFIX_LENGTH]] for update in entry["updates"]]

    def reads_base_model(entry: dict[str, Any]) -> bool:
        """Return whether the floats depend on the previous model. The vote on `mask` always does."""
        repeats_base_model = any(get_content(submission) != "trained" for submission in list_submissions(entry))
        return repeats_base_model or entry["merge"] == "clipped_mean" or describe_encoding(entry) != "lossless"

    def recompute_model(entry: dict[str, Any], base_model: Tensors) -> Tensors:
        updates = [
            LazyUpdate(workload, item["seed"], get_content(item), base_model) for item in list_submissions(entry)
        ]
        for error in list_withholding_errors(entry, base_model, updates, get_withholding_limits(timeline, entry)):
            report.add_violation(
                "withholding", timeline.commit_times[entry["round"]], f"round {entry['round']} {error}"
            )
        return reproduce_model(entry, base_model, updates)

    entries, previous_hash, target_hashes = [], hash_model(initial_model), set()
    for round_number in range(len(timeline.members) - 1):
        entry = timeline.entries[round_number]
        if revert := find_revert(entry):
            compare_hash(entry, timeline.entries[revert["round"]]["model_hash"])
            target_hashes.add(entry["model_hash"])
        elif not entry["updates"]:
            compare_hash(entry, previous_hash)
        elif all(update["update_hash"][:HASH_PREFIX_LENGTH] in submissions for update in entry["updates"]):
            entries.append(entry)
        previous_hash = entry["model_hash"]
    if any(map(reads_base_model, entries)):
        # Merges that read the previous model are recomputed in order. The keys are the entries' model hashes.
        candidates, entries, models = entries[:merge_limit], [], {hash_model(initial_model): initial_model}
        for entry in candidates:
            base_model = models.get(timeline.entries[entry["round"] - 1]["model_hash"])
            # The base is unknown after a round with an unrecorded update, which is a `listed_update` violation.
            if base_model is None and reads_base_model(entry):
                report.coverage["merges not recomputed for lack of the base model"] += 1
                continue
            model = recompute_model(entry, base_model or initial_model)
            models = {key: models[key] for key in models.keys() & target_hashes} | {entry["model_hash"]: model}
            compare_hash(entry, hash_model(model))
            entries.append(entry)
    else:
        # The masks are cheap to recompute in order, so that the other tensors can be sampled and run in parallel.
        masks, bases = {hash_model(initial_model): initial_model["mask"]}, {}
        for entry in entries:
            if (mask := masks.get(timeline.entries[entry["round"] - 1]["model_hash"])) is None:
                report.coverage["merges not recomputed for lack of the base model"] += 1
                continue
            bases[entry["round"]] = initial_model | {"mask": mask}
            masks[entry["model_hash"]] = recompute_model(entry, {"mask": mask})["mask"]
        entries = [entry for entry in entries if entry["round"] in bases]
        if merge_limit is not None and merge_limit < len(entries):
            entries = [entries[(index + 1) * len(entries) // merge_limit - 1] for index in range(merge_limit)]
        with ThreadPoolExecutor(job_count) as executor:
            hashes = executor.map(lambda entry: hash_model(recompute_model(entry, bases[entry["round"]])), entries)
            for entry, expected_hash in zip(entries, hashes, strict=True):
                compare_hash(entry, expected_hash)
    report.coverage["merges recomputed"] = len(entries)
    for entry in entries:
        report.coverage[f"merges recomputed with {describe_encoding(entry)}"] += 1
    report.coverage["merges recomputed with several groups"] = sum(
        len({update["group"] for update in entry["updates"]}) > 1 for entry in entries
    )
