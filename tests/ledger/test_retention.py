import dataclasses
import random

import pytest
from msgspec.structs import replace

from swarmledger.ledger.governance import SetLifecycle, SetSettings
from swarmledger.ledger.history import History
from swarmledger.ledger.keep_best import MAX_SCORE_TIMEOUT_MERGES, SCORE_TIMEOUT_MERGES
from swarmledger.ledger.settings import KeepBest, Retention
from tests.ledger.builders import Study

KEEP_BEST = {"metric": "auc", "mode": "max"}


def commit_round(study, *aucs, **fields):
    """Site i reports `aucs[i]` for the previous model. None is an absent site."""
    updates = [
        study.create_update(index, base_model_metrics={"auc": auc}) for index, auc in enumerate(aucs) if auc is not None
    ]
    entry = study.create_entry(updates or [study.create_update(0)])
    study.commit_entry(replace(entry, format_version=study.state.format_version, **fields))
    return list(study.history.retained.model_hashes)


def create_format_2_study(**settings):
    study = Study(**settings)
    study.history.state = dataclasses.replace(study.state, format_version=2)
    return study


def create_policy(generator, format_version):
    """From format 3 on, `keep_best` waits for scores. test_keep_best.py and the simulator check that."""
    keep_best = KeepBest(generator.choice(["auc", "loss"]), generator.choice(["max", "min"]), generator.randint(1, 3))
    values = generator.randint(1, 5), generator.randint(1, 7), keep_best if format_version < 3 else None
    return Retention(*(generator.choice([None, value]) for value in values))


def select_rounds(rounds, models, scores, policy, format_version):
    """Apply the documented rules to the ascending `rounds`, without incremental state. `models` identifies each."""
    if policy == Retention():
        return rounds
    distinct = list(dict.fromkeys(models[number] for number in rounds))
    count = policy.keep_last or 1
    selected = set(range(rounds[-1] - count + 1, rounds[-1] + 1) if format_version == 1 else distinct[-count:])
    selected |= {models[number] for number in rounds if policy.keep_every and number % policy.keep_every == 0}
    if best := policy.keep_best:
        if format_version > 1 and not any(best.metric in metrics for metrics in scores.values()):
            return rounds
        scored = [model for model in distinct if best.metric in scores.get(model, {})]
        ranked = sorted(scored, key=lambda model: scores[model][best.metric], reverse=best.mode == "max")
        selected.update(ranked[: best.count])
    return [number for number in rounds if models[number] in selected]


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
@pytest.mark.parametrize("format_version", [1, 2, 3, 4])
def test_retention_matches_a_naive_implementation(format_version, first_seed):
    """Format 1 treats the model of each round as a distinct one."""
    for seed in range(first_seed, first_seed + 50):
        generator, study = random.Random(seed), Study(1)
        history = study.history = History(replace(study.genesis, format_version=format_version))
        header, policy = study.create_update(0), create_policy(generator, format_version)
        models, scores, expected_rounds = [0], {}, [0]
        for round_number in range(1, 60):
            policy = create_policy(generator, format_version) if generator.random() < 0.1 else policy
            updates = []
            if generator.random() < 0.8:
                metrics = {name: float(generator.randrange(6)) for name in ("auc", "loss") if generator.random() < 0.8}
                scores[models[-1]] = metrics
                updates.append(replace(header, base_model_metrics=metrics))
            models.append(round_number if updates or format_version == 1 else models[-1])
            changes = [SetSettings({"retention": policy})] if policy != history.state.settings.retention else []
            entry = study.create_entry(updates, [study.create_proposal(change) for change in changes])
            candidates = [*expected_rounds, round_number]
            expected_rounds = select_rounds(candidates, models, scores, policy, format_version)
            dropped, hashes = history.append_entry(replace(entry, format_version=format_version)), history.model_hashes
            assert dropped == [(number, hashes[number]) for number in candidates if number not in expected_rounds], seed
            assert list(history.retained.model_hashes.items()) == [(item, hashes[item]) for item in expected_rounds]
            assert {value for value in hashes if value in history.retained} == {
                hashes[item] for item in expected_rounds
            }


def test_pause_displaces_no_model():
    study = Study(retention={"keep_last": 2})
    for _ in range(4):
        commit_round(study)
    study.commit_change(SetLifecycle("pause"))
    study.commit_change(SetLifecycle("resume"))
    assert list(study.history.retained.model_hashes) == [3, 4, 5, 6]
    assert commit_round(study) == [4, 5, 6, 7]


def test_best_model_is_chosen_on_the_sites_that_scored_both():
    study = create_format_2_study(retention={"keep_best": KEEP_BEST})
    commit_round(study, 0.85, 0.85, None)
    assert commit_round(study, 0.88, 0.88, 0.55) == [1, 2]
    assert commit_round(study, 0.87, 0.87, None) == [1, 3]
    assert study.history.scoreboard.find_best_round("auc", "max") == 1


def test_misspelled_metric_prunes_nothing_until_it_is_corrected():
    study = Study(1, retention={"keep_best": {"metric": "acu", "mode": "max"}})
    for score in (0.5, 0.9, 0.6, 0.7):
        rounds = commit_round(study, score)
    assert rounds == [0, 1, 2, 3, 4]
    study.commit_change(SetSettings({"retention": Retention(keep_best=KeepBest("auc", "max"))}))
    for _ in range(SCORE_TIMEOUT_MERGES + 1):
        rounds = commit_round(study, 0.8)
    assert rounds == [1, *range(6, 7 + SCORE_TIMEOUT_MERGES)]


def test_metric_that_only_a_pruned_model_has_prunes_nothing():
    study = Study(1, retention={"keep_last": 1})
    assert commit_round(study, 0.5) == [1]
    study.commit_change(SetSettings({"retention.keep_best": KEEP_BEST}))
    for _ in range(MAX_SCORE_TIMEOUT_MERGES + 1):
        rounds = commit_round(study)
    assert not study.history.retained.has_score("auc") and rounds == list(range(1, study.state.round + 1))


def test_models_without_a_common_site_are_both_kept():
    study = create_format_2_study(retention={"keep_best": KEEP_BEST})
    commit_round(study, 0.9, None)
    assert commit_round(study, None, 0.5) == [0, 1, 2]
    assert commit_round(study, 0.91, 0.51) == [2, 3]


def test_evaluations_count_but_an_early_one_of_the_newest_model_prunes_nothing():
    study = Study(retention={"keep_best": KEEP_BEST})
    commit_round(study, evaluations=(study.create_evaluation(0, 0, auc=0.8), study.create_evaluation(1, 0, auc=0.8)))
    pause = study.create_entry(proposals=[study.create_proposal(SetLifecycle("pause"))], approvers=[0, 1])
    study.commit_entry(replace(pause, evaluations=(study.create_evaluation(0, 1, auc=0.81),)))
    study.commit_change(SetLifecycle("resume"))
    assert commit_round(study, None, 0.1) == [0, 1, 2, 3, 4]


def test_pinned_model_stays_until_its_revert_makes_it_the_newest():
    study = Study(retention={"keep_last": 1})
    commit_round(study)
    assert commit_round(study, pinned_rounds=(0, 1)) == [1, 2]
    assert commit_round(study, pinned_rounds=(1,)) == [1, 3]
    study.commit_entry(study.create_revert(1))
    assert list(study.history.retained.model_hashes) == [1, 4]
    assert commit_round(study) == [5]


def test_history_can_start_before_any_entry_of_format_1():
    """An audit describes its model's entry that way."""
    study = Study(1, retention={"keep_last": 2})
    study.history = History(replace(study.genesis, format_version=1))
    for _ in range(4):
        entry, history = replace(study.create_entry([study.create_update(0)]), format_version=1), History(study.genesis)
        history.start_at_state(study.state, {})
        assert history.append_entry(entry) == []
        study.history.append_entry(entry)
