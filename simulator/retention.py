"""The invariant of `keep_best`: each pruned model is justified by the documented rules, applied to the entries."""

from fractions import Fraction

from simulator.checker import Checker
from simulator.loop import Violation
from swarmledger.ledger.governance import Revert
from swarmledger.ledger.history import History
from swarmledger.ledger.settings import KeepBest

_SCORE_TIMEOUT_MERGES = 20

_Values = dict[bytes, tuple[int, float]]
"""The weight and the value of each site."""


def check_retention(checker: Checker) -> None:
    history = History(checker.history.genesis)
    lineages = [[history.state.model_hash]]
    for entry in checker.entries.values():
        targets = [item.change.round for item in entry.proposals if isinstance(item.change, Revert)]
        lineages.append([*lineages[targets[0] if targets else -1], entry.model_hash])
        retained_hashes = set(history.retained.model_hashes.values())
        dropped = history.append_entry(entry)
        if (policy := history.state.settings.retention.keep_best) is None:
            continue
        for model_hash, last_round in {model_hash: number for number, model_hash in dropped}.items():
            checker.counters["models pruned under keep_best"] += 1
            if model_hash in lineages[-1]:
                rivals = retained_hashes.intersection(lineages[-1]) - {model_hash}
                _check_pruned_model(checker, policy, entry.round, last_round, rivals)


def _check_pruned_model(
    checker: Checker, policy: KeepBest, round_number: int, last_round: int, rivals: set[bytes]
) -> None:
    """`last_round` is the last round that had the model, and `rivals` are the retained models that are not reverted."""
    subject = f"entry {round_number} prunes the model of round {last_round}"
    values = _collect_values(checker, policy.metric, checker.states[last_round].model_hash, round_number)
    age = sum(bool(checker.entries[number].updates) for number in range(last_round + 1, round_number + 1))
    if age < _SCORE_TIMEOUT_MERGES and checker.member_keys[round_number - 1] - values.keys():
        raise Violation("retention", f"{subject} before every member has scored it")
    others = (_collect_values(checker, policy.metric, model_hash, round_number) for model_hash in rivals)
    if values and sum(_is_at_least_as_good(other, values, policy.mode) for other in others) < policy.count:
        raise Violation("retention", f"{subject}, which is among the best {policy.count}")


def _collect_values(checker: Checker, metric: str, model_hash: bytes, last_round: int) -> _Values:
    """If several merges produced the model, a site's score of the last one counts."""
    entries = [checker.entries[number] for number in range(1, last_round + 1)]
    origin_rounds = [0]
    for entry in entries:
        targets = [item.change.round for item in entry.proposals if isinstance(item.change, Revert)]
        origin_rounds.append(entry.round if entry.updates else origin_rounds[targets[0] if targets else -1])
    values = {
        (origin_rounds[entry.round - 1], update.signer): (
            update.evaluation_sample_count or update.sample_count,
            update.base_model_metrics[metric],
        )
        for entry in entries
        for update in entry.updates
        if update.base_model_hash == model_hash and metric in update.base_model_metrics
    }
    evaluations = [item for entry in entries for item in entry.evaluations if item.model_hash == model_hash]
    for item in sorted(evaluations, key=lambda item: (item.sequence, item.signature)):
        if metric in item.metrics:
            values[origin_rounds[item.round], item.signer] = item.sample_count, item.metrics[metric]
    return {key: value for (_, key), value in sorted(values.items())}


def _is_at_least_as_good(first: _Values, second: _Values, mode: str) -> bool:
    keys = first.keys() & second.keys()
    lead = sum((first[key][0] + second[key][0]) * (Fraction(first[key][1]) - Fraction(second[key][1])) for key in keys)
    return bool(keys) and (lead >= 0 if mode == "max" else lead <= 0)
