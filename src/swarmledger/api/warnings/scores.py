"""The warning about a collapse of the study's metric. It reads only the ledger, so every peer shows the same one."""

import functools
import itertools
from collections.abc import Iterator

from swarmledger.api.metric_modes import infer_mode
from swarmledger.api.warnings.alert import Alert
from swarmledger.ledger.history import History
from swarmledger.ledger.ranking import Candidate, compute_common_means, find_best_candidate

# A drop must exceed this fraction of the best value. For a loss, that means twice the best value.
_MIN_DROP_FRACTIONS = {"max": 0.2, "min": 1.0}
# A score such as an accuracy is noisy while it is near 0.
_MIN_DROPS = {"max": 0.05, "min": 0.0}
# A loss near 0 doubles by chance, so a drop must also undo this fraction of the gain since the first scored model.
_MIN_LOST_GAIN_FRACTION = 0.5
# Every peer reads the compared models' scores after each commit, so a large study compares fewer of the newest models.
_MAX_NEWEST_SCORE_COUNT = 4096
_MAX_NEWEST_MODEL_COUNT = 32
# Beyond the newest models, the distance between the compared ones starts at this many, and grows geometrically.
_FIRST_SAMPLE_GAP = 8


def check_score_drop(history: History) -> tuple[Alert, ...]:
    return _find_drops(history, history.first_round, history.state.round)


@functools.lru_cache(maxsize=1)
def _find_drops(history: History, _first_round: int, _last_round: int) -> tuple[Alert, ...]:
    """Without `keep_best`, each metric counts whose name shows its direction. The rounds are only the cache's key."""
    keep_best, rounds = history.state.settings.retention.keep_best, _select_rounds(history)
    candidates: dict[str, list[Candidate]] = {}
    for round_number in rounds:
        for name, values in history.scoreboard.get_metric_values(round_number).items():
            candidates.setdefault(name, []).append(Candidate(round_number, values))
    names = sorted(name for name, items in candidates.items() if len(items) > 1)
    modes = {keep_best.metric: keep_best.mode} if keep_best else {name: infer_mode(name) for name in names}
    alerts = (
        alert
        for name, mode in modes.items()
        if mode and name in candidates
        for alert in _check_metric(history, name, mode, candidates[name])
    )
    return tuple(itertools.islice(alerts, 1))


def _count_newest_models(history: History) -> int:
    return min(_MAX_NEWEST_MODEL_COUNT, _MAX_NEWEST_SCORE_COUNT // len(history.state.members))


def _select_rounds(history: History) -> list[int]:
    """Return ascending origin rounds that are not reverted: the first, a sample of the others, and the ranked ones."""
    scoreboard, newest_count = history.scoreboard, _count_newest_models(history)
    scored_rounds = scoreboard.index.scored_rounds
    rounds = {*scored_rounds[:1], *scored_rounds[-newest_count:], scoreboard.origin_rounds[-1]}
    rounds.update(history.retained.list_contending_rounds())
    offset = newest_count
    while offset <= len(scored_rounds):
        rounds.add(scored_rounds[-offset])
        offset += offset * _FIRST_SAMPLE_GAP // newest_count + 1
    return [number for number in sorted(rounds) if scoreboard.find_reverting_round(number) is None]


def _check_metric(history: History, metric: str, mode: str, candidates: list[Candidate]) -> Iterator[Alert]:
    """Compare the best model with the newest later one that at least half of its sites have scored."""
    best = find_best_candidate(lambda: candidates, mode)
    assert best is not None
    later = [
        item
        for item in candidates
        if item.origin_round > best.origin_round
        and 2 * len(item.values.keys() & best.values.keys()) >= len(best.values)
    ]
    if not later or (means := compute_common_means(best, later[-1])) is None:
        return
    best_value, value = means
    first_means = compute_common_means(best, candidates[0])
    gain = abs(first_means[0] - first_means[1]) if first_means else 0.0
    min_drop = max(_MIN_DROP_FRACTIONS[mode] * abs(best_value), _MIN_DROPS[mode], _MIN_LOST_GAIN_FRACTION * gain)
    if (best_value - value if mode == "max" else value - best_value) > min_drop:
        # A sample may lack the best model, which `keep_best` would have kept among the ranked ones.
        is_exhaustive = len(history.scoreboard.index.scored_rounds) <= _count_newest_models(history)
        is_best = is_exhaustive or history.state.settings.retention.keep_best is not None
        target = "N` with a retained round; `swarmledger log SITE_DIR --best METRIC --mode MODE` names the best one"
        if is_best and best.origin_round in history.retained.model_hashes:
            target_round = best.origin_round
            # Repeating an applied revert has no effect, but the round that applied it has the same model.
            for reverting_round, reverted_to in history.scoreboard.index.reverts.items():
                if reverted_to == target_round:
                    target_round = reverting_round
            target = f"{target_round}`"
        yield Alert(
            "score_dropped",
            f"the metric {metric!r} went from {best_value:.4g} for the model of round {best.origin_round} to "
            f"{value:.4g} for that of round {later[-1].origin_round}, on the same sites; compare the sites in "
            "`swarmledger log SITE_DIR --csv`, correct the data or the trainer, and run `swarmledger study revert "
            f"SITE_DIR --round {target}",
        )
