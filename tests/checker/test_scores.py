"""The checks of scores and retention fail on a doctored history. The timeouts are scaled to its eight rounds."""

import pytest

from checker.analysis import retention, scores
from checker.workload import compute_model_score
from tests.checker.test_analysis import LAST_ROUND, OUTSIDER, SITES, History

KEEP_BEST = {"metric": "score", "mode": "max", "count": 2}


@pytest.fixture
def history(monkeypatch):
    monkeypatch.setattr(scores, "EVALUATION_ROUND_LIMIT", 1)
    monkeypatch.setattr(retention, "SCORE_TIMEOUT_MERGES", 3)
    monkeypatch.setattr(retention, "MAX_SCORE_TIMEOUT_MERGES", 6)
    return History()


def set_keep_best(history):
    history.find("agent")[0]["settings"]["study_lines"] = ['retention.keep_best={metric="score",mode="max",count=2}']


def add_evaluation(history, site, round_number, time, score, is_acknowledged=True):
    history.add("evaluation_request", time, site=site, round=round_number, score=score)
    if is_acknowledged:
        history.add("evaluation", time + 0.1, site=site, round=round_number, score=score, sent_time=time)


def score_models(history, site):
    for number in range(LAST_ROUND + 1):
        score = [site, "score", compute_model_score(history.entries[number]["model_hash"]), 30]
        add_evaluation(history, site, number, 101 + 10 * number, score)


def list_prunable_rounds(history):
    """Return the rounds for which a 410 passes while round 8 may be committed."""
    rounds = []
    for number in range(LAST_ROUND):
        event = history.add("pruned", 175, site=SITES[0], round=number)
        rounds += [] if "pruned" in history.get_failed_checks() else [number]
        history.events.remove(event)
    return rounds


def list_top_rounds(history):
    return sorted(range(LAST_ROUND + 1), key=lambda number: history.entries[number]["model_hash"])[-2:]


def test_best_and_recent_models_must_not_be_pruned(history):
    set_keep_best(history)
    score_models(history, SITES[0])
    assert history.get_failed_checks() == set()
    assert min(list_top_rounds(history)) < 6
    assert list_prunable_rounds(history) == [number for number in range(6) if number not in list_top_rounds(history)]


@pytest.mark.parametrize("new_policy", [KEEP_BEST, {"metric": "dice", "mode": "min", "count": 1}])
def test_model_that_a_reporting_site_has_not_scored_must_not_be_pruned(history, new_policy):
    set_keep_best(history)
    history.add_change(6, {"type": "set", "settings": {"retention.keep_best": new_policy}})
    for number in range(LAST_ROUND):
        add_evaluation(history, SITES[1], number, 101 + 10 * number, [SITES[1], "loss", 7, 30])
    assert list_prunable_rounds(history) == [0, 1, 2]


@pytest.mark.parametrize(
    ("served_scores", "expected_checks"),
    [
        ([[SITES[0], "dice", 7, 30]], set()),
        ([[SITES[0], "dice", 7, 31]], {"lost_evaluation", "unsent_evaluation"}),
        ([[SITES[0], "dice", 7, 30]] * 2, {"unsent_evaluation"}),
        ([], {"lost_evaluation"}),
    ],
)
def test_acknowledged_evaluation_must_be_kept(history, served_scores, expected_checks):
    add_evaluation(history, SITES[0], 2, 125, [SITES[0], "dice", 7, 30])
    history.add("evaluations", 180, site=SITES[1], round=2, known_round=8, scores=served_scores)
    assert history.get_failed_checks() == expected_checks


@pytest.mark.parametrize("site", [SITES[0], OUTSIDER], ids=["same_key", "new_key"])
@pytest.mark.parametrize(
    ("is_acknowledged", "value", "is_valid"), [(True, 8, True), (True, 7, False), (False, 7, True)]
)
def test_acknowledged_correction_must_replace_the_score(history, site, is_acknowledged, value, is_valid):
    add_evaluation(history, SITES[0], 2, 125, [SITES[0], "dice", 7, 30])
    add_evaluation(history, site, 2, 126, [SITES[0], "dice", 8, 30], is_acknowledged)
    history.add("evaluations", 180, site=SITES[1], round=2, known_round=8, scores=[[SITES[0], "dice", value, 30]])
    assert history.get_failed_checks() == (set() if is_valid else {"lost_evaluation"})


@pytest.mark.parametrize(
    ("mode", "named_round", "is_valid"),
    [("max", 2, True), ("max", 1, False), ("max", 3, False), ("min", 1, True), ("min", 2, False)],
)
def test_best_round_must_win_on_the_common_sites_by_their_weights(history, mode, named_round, is_valid):
    """Round 1 has the higher unweighted mean, and round 3 the highest mean over its own sites."""
    values = {1: {SITES[0]: 90, SITES[1]: 10}, 2: {SITES[0]: 80, SITES[1]: 15}}
    values[3] = {SITES[0]: 70 if mode == "max" else 95}
    table = [[] for _ in range(LAST_ROUND + 1)]
    for number, site_values in values.items():
        for site, value in site_values.items():
            table[number].append([site, "dice", value, 10 if site == SITES[0] else 100])
            add_evaluation(history, site, number, 140, table[number][-1])
    answer = {"metric": "dice", "mode": mode, "round": named_round, "best_retained_round": named_round}
    answer["model_hash"] = history.entries[named_round]["model_hash"]
    history.add("final_scores", 184, site=SITES[0], scores=table, best=[answer])
    assert history.get_failed_checks() == (set() if is_valid else {"best_model"})


@pytest.mark.parametrize(("pruned_round", "named_round", "is_valid"), [(1, 2, True), (1, 3, False), (3, 2, False)])
def test_best_pruned_round_and_best_retained_round_are_both_ranked(history, pruned_round, named_round, is_valid):
    table = [[] for _ in range(LAST_ROUND + 1)]
    for number in (1, 2, 3):
        table[number].append([SITES[0], "dice", 10 - number, 30])
    answer = {"metric": "dice", "mode": "max", "round": named_round, "best_retained_round": named_round}
    answer |= {"better_pruned_round": pruned_round, "model_hash": history.entries[named_round]["model_hash"]}
    retained_models = [history.entries[number]["model_hash"] for number in {1, 2, 3} - {pruned_round}]
    history.add("final_scores", 184, site=SITES[0], scores=table, best=[answer], retained_models=retained_models)
    assert ("best_model" not in history.get_failed_checks()) == is_valid


@pytest.mark.parametrize(("correcting_sites", "expected_checks"), [(SITES[1:2], set()), (SITES[1:], {"request"})])
def test_approval_of_all_proposals_ends_with_a_correction(history, correcting_sites, expected_checks):
    def add_request(site, time, round_number, value):
        request = {"values": {"training.choice": value}, "is_withdrawal": False, "is_acknowledged": True}
        history.add(
            "request", time, site=site, request=request | dict.fromkeys(("first_round", "last_round"), round_number)
        )

    add_request(SITES[0], 101.5, 0, 1)
    history.add_change(LAST_ROUND, {"type": "set", "settings": {"training.choice": 1}})
    for site in correcting_sites:
        add_request(site, 115, 1, 2)
    assert history.get_failed_checks() - {"status_settings"} == expected_checks


@pytest.mark.parametrize(("correction_time", "expected_checks"), [(101.6, {"request"}), (115, set())])
def test_approval_of_all_proposals_covers_only_standing_requests(history, correction_time, expected_checks):
    for time, value in ((101.5, 1), (correction_time, 2)):
        request = {"values": {"training.choice": value}, "is_withdrawal": False, "is_acknowledged": True}
        history.add("request", time, site=SITES[0], request=request | {"first_round": 0, "last_round": 0})
    history.add_change(LAST_ROUND, {"type": "set", "settings": {"training.choice": 1}})
    assert history.get_failed_checks() - {"status_settings"} == expected_checks


def test_second_approval_of_all_proposals_cannot_revive_a_corrected_one(history):
    def add_request(site, time, value):
        request = {"values": {"training.choice": value}, "is_withdrawal": False, "is_acknowledged": True}
        history.add("request", time, site=site, request=request | {"first_round": 0, "last_round": 0})

    add_request(SITES[0], 101.5, 1)
    history.add_change(LAST_ROUND, {"type": "set", "settings": {"training.choice": 1}})
    for site in SITES:
        add_request(site, 105, 2)
    history.add("approve", 108, sites=SITES)
    assert history.get_failed_checks() - {"status_settings"} == {"request"}
