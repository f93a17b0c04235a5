"""The prediction of pauses, on a simulated clock."""

import itertools
import random
from collections import Counter
from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

import torch

from swarmledger.torch import callback as torch_callback
from swarmledger.torch import pacing
from swarmledger.torch.pacing import GapPredictor

ROUND_SECONDS = 600


def simulate_rounds(gaps, round_count=60):
    """Return the indices of the missed rounds, and of those that ended although the next gap would have fitted."""
    predictor, missed_rounds, shortened_rounds = GapPredictor(), [], []
    gap_pairs = itertools.pairwise(gaps)
    for round_index in range(round_count):
        predictor.begin_round(ROUND_SECONDS)
        seconds_left = ROUND_SECONDS
        while True:
            gap, next_gap = next(gap_pairs)
            seconds_left -= gap
            predictor.record_gap(gap)
            if seconds_left <= predictor.predict_next_gap():
                break
        if seconds_left < 0:
            missed_rounds.append(round_index)
        elif seconds_left > next_gap:
            shortened_rounds.append(round_index)
    return missed_rounds, shortened_rounds


@pytest.mark.parametrize(("step_count", "pause_seconds"), [(450, 300), (100, 40), (2000, 200), (500, 400)])
def test_periodic_pause_is_predicted_after_its_third_occurrence(step_count, pause_seconds):
    missed_rounds, shortened_rounds = simulate_rounds(itertools.cycle([1] * step_count + [pause_seconds]))
    # While the period is unknown, a round trains for at least half of its time.
    learning_round_count = 3 * (step_count + pause_seconds) / (ROUND_SECONDS / 2)
    assert max(missed_rounds + shortened_rounds, default=0) <= learning_round_count
    assert len(missed_rounds) <= 2


def test_irregular_pause_is_reserved_in_later_rounds():
    generator = random.Random(0)
    missed_rounds, _ = simulate_rounds(120 if generator.random() < 0.004 else 1 for _ in itertools.count())
    assert missed_rounds in ([], [0])


@pytest.mark.parametrize("first_gaps", [[500], [1, 1, 1, 5000]])
def test_compilation_or_suspension_does_not_shorten_later_rounds(first_gaps):
    missed_rounds, shortened_rounds = simulate_rounds(itertools.chain(first_gaps, itertools.repeat(1)))
    assert set(missed_rounds + shortened_rounds) <= {0}


def test_only_a_repeated_long_preparation_takes_the_whole_round():
    assert pacing.predict_preparation([1, 450, 1], ROUND_SECONDS) == ROUND_SECONDS / 2
    assert pacing.predict_preparation([1, 450, 450], ROUND_SECONDS) > ROUND_SECONDS


@pytest.mark.parametrize(
    ("stalled_rounds", "expected_scored_rounds"), [({2}, [1, 2, 3, 4, 5]), ({2, 3}, [1, 2, 3]), ({1}, [1, 3, 4, 5])]
)
def test_slow_evaluation_of_the_local_weights_displaces_no_step(
    start_fake_peer, serialize_model, monkeypatch, stalled_rounds, expected_scored_rounds
):
    def evaluate_model(module):
        if step_counts.get(callback.round) and callback.round in stalled_rounds:
            clock.seconds += 0.75 * peer.seconds_left
        return {"loss": 1.0}

    clock = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(torch_callback, "time", clock)
    monkeypatch.setattr(pacing, "time", clock)
    peer = start_fake_peer(serialize_model(model := torch.nn.Linear(1, 1)), auto_commit=True, max_rounds=5)
    peer.max_steps, peer.seconds_left, step_counts = 4, 10**6, Counter()
    callback = torch_callback.SwarmCallback(model, peer.site_directory, sample_count=1, evaluate_model=evaluate_model)
    callback.on_train_begin()
    while not callback.should_stop:
        step_counts[callback.round] += 1
        callback.on_batch_end()
    callback.on_train_end()
    assert list(step_counts.values()) == [4] * 5
    scored_rounds = [number for number, query in enumerate(peer.queries, 1) if "loss" in query.get("metrics", "")]
    assert scored_rounds == expected_scored_rounds


@pytest.mark.parametrize(("evaluation_seconds", "reserved_seconds"), [(0, 0), (100, 150), (450, 0)])
def test_only_a_short_evaluation_of_the_local_weights_is_reserved(monkeypatch, evaluation_seconds, reserved_seconds):
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: 0))
    pacer = pacing.RoundPacer(None)
    pacer.begin_round(None, ROUND_SECONDS)
    pacer.begin_training(ROUND_SECONDS)
    pacer.record_hook()
    pacer.evaluation_seconds.extend([evaluation_seconds] * 2)
    assert pacer.compute_round_fraction(reserved_seconds + 1) < 1
    assert pacer.compute_round_fraction(reserved_seconds) == 1


def test_round_that_leaves_time_for_few_steps_is_logged(start_fake_peer, serialize_model, caplog):
    peer = start_fake_peer(serialize_model(model := torch.nn.Linear(1, 1)), auto_commit=True, max_rounds=1)
    peer.max_steps, peer.seconds_left = 50, 0.0
    callback = torch_callback.SwarmCallback(model, peer.site_directory, sample_count=1)
    callback.on_train_begin()
    callback.on_batch_end()
    callback.on_train_end()
    assert "submits only 1 of 50 steps" in caplog.text
