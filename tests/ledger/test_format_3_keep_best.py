"""`keep_best` in ledger format 3, where pruning waits for the scores that can still arrive."""

import dataclasses
import random

import msgspec
import pytest
from msgspec.structs import replace

from swarmledger.ledger.formats import format_3_keep_best
from swarmledger.ledger.formats.format_3_keep_best import MAX_SCORE_TIMEOUT_MERGES, SCORE_TIMEOUT_MERGES
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.ledger.history import History, Snapshot
from tests.ledger import builders
from tests.ledger.test_retention import KEEP_BEST, commit_round


class Study(builders.Study):
    """Its entries have `format_version`."""

    format_version = 3

    def __init__(self, *arguments, **settings):
        super().__init__(*arguments, **settings)
        self.history.state = dataclasses.replace(self.state, format_version=3)

    def create_entry(self, *arguments, **fields):
        return replace(super().create_entry(*arguments, **fields), format_version=self.format_version)


def commit_evaluations(study, round_number, *aucs):
    """Merge a round whose entry has site i's score `aucs[i]` of the model of `round_number`."""
    evaluations = [study.create_evaluation(i, round_number, auc=auc) for i, auc in enumerate(aucs) if auc is not None]
    return commit_round(study, evaluations=tuple(evaluations))


def test_fully_scored_model_is_pruned_at_once():
    study = Study(2, retention={"keep_best": KEEP_BEST})
    assert [commit_round(study, auc, auc) for auc in (0.5, 0.9, 0.7)] == [[0, 1], [1, 2], [1, 3]]


@pytest.mark.parametrize("delay", [1, SCORE_TIMEOUT_MERGES - 1])
def test_best_model_survives_until_its_late_scores_arrive(delay):
    study = Study(2, retention={"keep_best": KEEP_BEST})
    commit_round(study, 0.5, 0.5)
    commit_round(study)
    for _ in range(delay - 1):
        commit_round(study, 0.6, 0.6)
    commit_evaluations(study, 1, 0.9, 0.9)
    for _ in range(SCORE_TIMEOUT_MERGES + 1):
        rounds = commit_round(study, 0.6, 0.6)
    assert rounds == [1, study.state.round]


@pytest.mark.parametrize(
    ("first", "second", "best_round"), [((0.8, None), (0.9, 0.5), 0), ((0.8, 0.5), (0.7, None), 1)]
)
def test_partial_score_neither_wins_nor_loses(first, second, best_round):
    study = Study(2, retention={"keep_best": KEEP_BEST})
    commit_round(study, *first)
    assert commit_round(study, *second) == [0, 1, 2]
    assert commit_evaluations(study, best_round, None, 1.0) == [best_round, 2, 3]


@pytest.mark.parametrize(
    ("first", "second", "expected_rounds"),
    [((0.85, 0.85, None), (0.88, 0.88, 0.55), [1]), ((0.9, None, None), (None, 0.5, None), [0, 1])],
    ids=["common_sites", "no_common_site"],
)
def test_models_are_compared_on_their_common_sites_after_the_timeout(first, second, expected_rounds):
    study = Study(retention={"keep_best": KEEP_BEST})
    commit_round(study, *first)
    commit_round(study, *second)
    for _ in range(SCORE_TIMEOUT_MERGES + 1):
        rounds = commit_round(study)
    assert [number for number in rounds if number < 2] == expected_rounds


def test_member_that_never_scores_delays_pruning_by_the_timeout_in_merges():
    study = Study(2, retention={"keep_best": KEEP_BEST})
    commit_round(study, 0.9, None)
    for _ in range(SCORE_TIMEOUT_MERGES):
        commit_round(study, 0.5, None)
        study.commit_entry(study.create_entry())
    study.commit_change(SetLifecycle("pause"))
    hashes = study.history.model_hashes
    assert set(study.history.retained.model_hashes.values()) == set(hashes) - {hashes[1]}


@pytest.mark.parametrize(("lag", "is_kept"), [(3 * SCORE_TIMEOUT_MERGES, True), (MAX_SCORE_TIMEOUT_MERGES + 1, False)])
def test_member_that_works_through_a_backlog_is_awaited_up_to_the_limit(lag, is_kept):
    study, target_round = Study(2, retention={"keep_best": KEEP_BEST}), 30
    commit_round(study, 0.9, 0.9)
    while study.state.round < target_round + lag:
        evaluation = study.create_evaluation(1, study.state.round // 10, sequence=study.state.round, auc=0.1)
        rounds = commit_round(study, 0.5, None, evaluations=(evaluation,))
    assert (target_round in rounds) == is_kept and 1 not in rounds


def test_reverted_model_is_never_the_best_and_displaces_none():
    study = Study(retention={"keep_last": 3, "keep_best": KEEP_BEST})
    for auc in (0.5, 0.9, 0.6, 0.7, 0.99):
        commit_round(study, auc, auc, auc)
    study.commit_entry(study.create_revert(3))
    scoreboard = study.history.scoreboard
    assert [scoreboard.find_reverting_round(number) for number in range(3, 7)] == [None, 6, 6, None]
    for _ in range(4):
        rounds = commit_round(study, 0.7, 0.7, 0.7)
    assert rounds == [1, 8, 9, 10] and scoreboard.find_best_round("auc", "max") == 1


def test_revert_to_an_undone_round_restores_it():
    study = Study()
    for auc in (0.5, 0.6, 0.9):
        commit_round(study, auc)
    study.commit_entry(study.create_revert(1))
    commit_round(study)
    study.commit_entry(study.create_revert(2))
    scoreboard = study.history.scoreboard
    assert [scoreboard.find_reverting_round(number) for number in range(7)] == [None, None, None, 6, None, 6, None]
    assert scoreboard.find_best_round("auc", "max") == 2


def test_comparisons_per_entry_grow_linearly_with_the_count(monkeypatch):
    study, generator, count = Study(1, retention={"keep_best": KEEP_BEST | {"count": 50}}), random.Random(0), 50
    for _ in range(2 * count):
        commit_round(study, generator.random())
    comparisons, find_winner = [], format_3_keep_best.find_winner
    monkeypatch.setattr(
        format_3_keep_best, "find_winner", lambda *arguments: comparisons.append(1) or find_winner(*arguments)
    )
    assert len(commit_round(study, generator.random())) == count + 1
    assert 0 < len(comparisons) <= 2 * count


@pytest.mark.parametrize("seed", range(10))
def test_restart_from_a_snapshot_drops_the_same_models(seed):
    study, generator = Study(retention={"keep_last": 2, "keep_best": KEEP_BEST | {"count": 3}}), random.Random(seed)
    restarted = History(study.genesis)
    restarted.state = study.state
    for round_number in range(80):
        updates = [study.create_update(i, base_model_metrics={"auc": generator.random()}) for i in range(3)]
        evaluation = study.create_evaluation(
            2, generator.randint(0, round_number), round_number, auc=generator.random()
        )
        entry = replace(study.create_entry(updates[: generator.randint(0, 3)]), evaluations=(evaluation,))
        assert restarted.append_entry(entry) == study.commit_entry(entry)
        snapshot = msgspec.msgpack.decode(restarted.encode_snapshot(), type=Snapshot)
        restarted = History(study.genesis, restarted.rows)
        restarted.restore_snapshot(snapshot, entry)
    assert len(restarted.retained.model_hashes) < 60


def test_upgrade_prunes_no_model_that_format_3_ranked():
    study = Study(2, retention={"keep_best": KEEP_BEST})
    # The weights of a reweighted round made model 0 the best, and format 4 prefers model 1.
    for counts, aucs in (((800, 100), (0.9, 0.3)), ((100, 100), (0.7, 0.7))):
        updates = [
            study.create_update(index, sample_count=count, reported_sample_count=100, base_model_metrics={"auc": auc})
            for index, (count, auc) in enumerate(zip(counts, aucs, strict=True))
        ]
        study.commit_entry(replace(study.create_entry(updates), pinned_rounds=(1,)))
    study.format_version = 4
    study.commit_entry(study.create_entry([study.create_update(0)]))
    for _ in range(2 * SCORE_TIMEOUT_MERGES):
        rounds = commit_round(study, 0.1, 0.1)
    assert rounds[:2] == [0, 1]
    for _ in range(MAX_SCORE_TIMEOUT_MERGES):
        rounds = commit_round(study, 1.0, 1.0)
    assert rounds[0] > 1
