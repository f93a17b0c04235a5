"""Whether a longer wait of `keep_best` saves the model that a late score favors, and how many models it keeps.

python -m experiments.late_scores. journal/bug-keep-best-ends-its-wait.md has the results.
"""

import random
from unittest import mock

from msgspec.structs import replace

from swarmledger.ledger import keep_best
from tests.ledger.builders import Study

SITE_COUNT, MERGE_COUNT, SEED_COUNT = 4, 160, 20
OUTAGE_ROUNDS = range(30, 70)


def select_no_further_rounds(scored_rounds, rounds):
    return ()


def select_every_unscored_round(scored_rounds, rounds):
    return set(rounds) - scored_rounds


def select_rounds_after_a_scored_one(scored_rounds, rounds):
    """The models that a site had adopted, and had not scored, when it went offline."""
    return {number for number in rounds if number not in scored_rounds and number - 1 in scored_rounds}


def run_study(select_open_rounds, fault, seed):
    """Return whether the best model is pruned, and the most models that were retained."""
    generator = random.Random(seed)
    study = Study(SITE_COUNT, format_version=5, retention={"keep_best": {"metric": "auc", "mode": "max"}})
    scored_rounds, model_counts, selection_type = set(), [], keep_best.Selection

    def create_selection(scoreboard, state, policy, models, model_hashes, open_hashes, load_candidate):
        open_hashes |= {model_hashes[number] for number in select_open_rounds(scored_rounds, model_hashes)}
        return selection_type(scoreboard, state, policy, models, model_hashes, open_hashes, load_candidate)

    def draw_score(round_number):
        """The model overfits after the outage's start, which is the worst case."""
        return 0.9 - 0.002 * abs(round_number - OUTAGE_ROUNDS[0]) + generator.gauss(0, 0.01)

    with mock.patch.object(keep_best, "Selection", create_selection):
        for number in range(MERGE_COUNT):
            is_absent = (fault == "outage" and number in OUTAGE_ROUNDS) or (fault == "departure" and number >= 30)
            indices, evaluations = range(SITE_COUNT - is_absent), []
            scored_rounds.update(() if is_absent else [number])
            updates = [study.create_update(index, base_model_metrics={"auc": draw_score(number)}) for index in indices]
            if number == OUTAGE_ROUNDS.stop and fault == "outage":
                scored_rounds.add(OUTAGE_ROUNDS[0])
                evaluations = [study.create_evaluation(SITE_COUNT - 1, 30, auc=draw_score(30))]
            if number == OUTAGE_ROUNDS.stop and fault == "correction":
                best_round = study.history.scoreboard.find_best_round("auc", "max")
                evaluations = [study.create_evaluation(0, best_round, auc=draw_score(best_round))]
            study.history.append_entry(replace(study.create_entry(updates), evaluations=tuple(evaluations)))
            model_counts.append(len(study.history.retained.model_hashes))
    best_round = study.history.scoreboard.find_best_round("auc", "max")
    return best_round not in study.history.retained.model_hashes, max(model_counts)


def main():
    for rule in (select_no_further_rounds, select_rounds_after_a_scored_one, select_every_unscored_round):
        for fault in ("outage", "correction", "departure"):
            losses, counts = zip(*(run_study(rule, fault, seed) for seed in range(SEED_COUNT)), strict=True)
            print(f"{rule.__name__:34}{fault:12}{sum(losses):3} of {SEED_COUNT} lost{max(counts):5} models")


if __name__ == "__main__":
    main()
