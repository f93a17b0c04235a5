"""The warning about a collapse of the study's metric. It reads only the ledger, so every peer shows the same one."""

import functools
import math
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
# The distance between the compared models grows by this factor, so that a long study costs only about 50 rows.
_SAMPLE_GROWTH = 1.25


def check_score_drop(history: History) -> tuple[Alert, ...]:
    return _find_drops(history, history.first_round, history.state.round)


@functools.lru_cache(maxsize=1)
def _find_drops(history: History, _first_round: int, _last_round: int) -> tuple[Alert, ...]:
    """Without `keep_best`, each metric counts whose name shows its direction. The rounds are only the cache's key."""
    keep_best = history.state.settings.retention.keep_best
    names = sorted(history.scoreboard.index.metric_names)
    modes = {keep_best.metric: keep_best.mode} if keep_best else {name: infer_mode(name) for name in names}
    candidates: dict[str, list[Candidate]] = {name: [] for name, mode in modes.items() if mode}
    for round_number in _select_rounds(history) if candidates else ():
        for name, items in candidates.items():
            if values := history.scoreboard.get_values(round_number, name):
                items.append(Candidate(round_number, values))
    return tuple(
        alert
        for name, mode in modes.items()
        if mode and candidates[name]
        for alert in _check_metric(history, name, mode, candidates[name])
    )[:1]


def _select_rounds(history: History) -> list[int]:
    """Return ascending origin rounds that are not reverted: the first, a sample of the others, and the ranked best."""
    scoreboard = history.scoreboard
    scored_rounds = scoreboard.index.scored_rounds
    rounds = {*scored_rounds[:1], scoreboard.origin_rounds[-1], *history.retained.best.list_unbeaten_rounds()}
    offset = 1
    while offset <= len(scored_rounds):
        rounds.add(scored_rounds[-offset])
        offset = math.floor(offset * _SAMPLE_GROWTH) + 1
    return [number for number in sorted(rounds) if scoreboard.find_reverting_round(number) is None]


def _check_metric(history: History, metric: str, mode: str, candidates: list[Candidate]) -> Iterator[Alert]:
    """Compare the best model with the newest later one that at least half of its sites have scored."""
    best = find_best_candidate(candidates, mode)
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
        is_retained = best.origin_round in history.retained.model_hashes
        yield Alert(
            "score_dropped",
            f"the metric {metric!r} went from {best_value:.4g} for the model of round {best.origin_round} to "
            f"{value:.4g} for that of round {later[-1].origin_round}, on the same sites; compare the sites in "
            "`swarmledger log SITE_DIR --csv`, correct the data or the trainer, and run `swarmledger study revert "
            f"SITE_DIR --round {best.origin_round if is_retained else 'N'}`",
        )
