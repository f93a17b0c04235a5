"""The invariant of `keep_best`: each pruned model is justified by the documented rules, applied to the entries."""

from fractions import Fraction

from simulator.checker import Checker
from simulator.loop import Violation
from swarmledger.ledger.governance import Revert
from swarmledger.ledger.history import History
from swarmledger.ledger.settings import KeepBest

_Values = dict[str, tuple[int, float]]
"""The weight and the value of each site, by its name."""


def check_retention(checker: Checker, timeout_merges: tuple[int, int]) -> None:
    history = History(checker.history.genesis)
    lineages = [[0]]
    """For each round, the merges that its model descends from, and its own."""
    for entry in checker.entries.values():
        targets = [item.change.round for item in entry.proposals if isinstance(item.change, Revert)]
        lineages.append([*lineages[targets[0] if targets else -1], *([entry.round] if entry.updates else [])])
        rival_rounds = {lineages[number][-1] for number in history.retained.model_hashes}
        dropped = history.append_entry(entry)
        if (policy := history.state.settings.retention.keep_best) is None:
            continue
        scores = _collect_values(checker, policy.metric, lineages) if dropped else {}
        for origin_round, last_round in {lineages[number][-1]: number for number, _ in dropped}.items():
            checker.counters["models pruned under keep_best"] += 1
            subject, values = f"entry {entry.round} prunes the model of round {last_round}", scores[origin_round]
            if not _is_wait_over(checker, timeout_merges, last_round, entry.round, values):
                raise Violation("retention", f"{subject} while a score of it is awaited")
            hashes = history.model_hashes
            winners = {number for number in scores if _is_winner(scores[number], values, policy)}
            winners = {number for number in winners if hashes[number] != hashes[origin_round]}
            if values and origin_round in lineages[-1]:
                if len({hashes[number] for number in winners.intersection(rival_rounds, lineages[-1])}) < policy.count:
                    raise Violation("retention", f"{subject}, which is among the best {policy.count}")
            for target_round in history.retained.model_hashes if values else ():
                if origin_round in lineages[target_round] and winners.isdisjoint(lineages[target_round]):
                    raise Violation("retention", f"{subject}, the best one after a revert to round {target_round}")


def _is_wait_over(
    checker: Checker, timeout_merges: tuple[int, int], last_round: int, round_number: int, values: _Values
) -> bool:
    """`last_round` is the last round that had the model, and `round_number` the one that prunes it."""
    entries = [checker.entries[number] for number in range(1, round_number + 1)]
    merge_rounds = [entry.round for entry in entries[:-1] if entry.updates]
    age = sum(number > last_round for number in merge_rounds)
    if age < timeout_merges[0]:
        return False
    recent_entries = entries[merge_rounds[-timeout_merges[0]] - 1 :]
    keys = {item.signer for entry in recent_entries for item in entry.list_evaluations()}
    keys.update(item.signer for entry in recent_entries for item in entry.updates if item.base_model_metrics)
    member_names = set(checker.history.list_names(checker.member_keys[round_number - 1]))
    return age >= timeout_merges[1] or member_names.intersection(checker.history.list_names(keys)) <= values.keys()


def _collect_values(checker: Checker, metric: str, lineages: list[list[int]]) -> dict[int, _Values]:
    """Return the values of each merge's model, as of the last round of `lineages`."""
    entries = [checker.entries[number] for number in range(1, len(lineages))]
    scores: dict[int, _Values] = {lineage[-1]: {} for lineage in lineages}
    for entry in entries:
        for update in (item for item in entry.updates if metric in item.base_model_metrics):
            weight = update.evaluation_sample_count or update.reported_sample_count or update.sample_count
            (name,) = checker.history.list_names([update.signer])
            scores[lineages[entry.round - 1][-1]].setdefault(name, (weight, update.base_model_metrics[metric]))
    admission_rounds = {key: number for number, keys in reversed(list(enumerate(checker.member_keys))) for key in keys}
    evaluations = [item for entry in entries for item in entry.list_evaluations() if metric in item.metrics]
    for item in sorted(evaluations, key=lambda item: (admission_rounds[item.signer], item.sequence, item.signature)):
        (name,) = checker.history.list_names([item.signer])
        scores[lineages[item.round][-1]][name] = item.sample_count, item.metrics[metric]
    return scores


def _is_winner(first: _Values, second: _Values, policy: KeepBest) -> bool:
    """Return whether `first` has at least as many sites, and is at least as good on the common ones."""
    keys = first.keys() & second.keys()
    lead = sum((first[key][0] + second[key][0]) * (Fraction(first[key][1]) - Fraction(second[key][1])) for key in keys)
    return bool(keys) and len(first) >= len(second) and (lead >= 0 if policy.mode == "max" else lead <= 0)
