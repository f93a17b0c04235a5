"""The length that the callbacks for Lightning and Hugging Face give to a schedule of steps."""

import pytest

pytest.importorskip("torch")

import torch

from swarmledger.torch.frameworks import FrameworkAdapter
from tests.support.cluster import run_command, wait_until


def fetch_step_count(site_directory, **options):
    return FrameworkAdapter(site_directory, 1, True, None, options).fetch_study_step_count()


@pytest.mark.parametrize(
    ("max_rounds", "max_steps", "sync_frequency", "expected_count"),
    [(10, 20, None, 200), (10, 20, 5, 200), (10, None, 5, 50), (10, None, None, 10_000), (None, 20, 5, 10_000)],
)
def test_step_count_follows_the_settings(
    start_fake_peer, serialize_model, max_rounds, max_steps, sync_frequency, expected_count
):
    peer = start_fake_peer(serialize_model(torch.nn.Linear(1, 1)), max_rounds=max_rounds)
    peer.max_steps = max_steps
    assert fetch_step_count(peer.site_directory, sync_frequency=sync_frequency) == expected_count


def test_restarted_trainer_of_an_extended_study_gets_the_original_count(create_cluster):
    cluster = create_cluster(1, max_rounds=1000, max_steps_per_round=2)
    run_command("study", "set", cluster[0].path, "max_rounds=4000", "max_steps_per_round=3")
    # The entry of the change merges nothing, so it raises the number of the last round.
    wait_until(lambda: cluster[0].get_status()["max_rounds"] == 4001, "the new max_rounds")
    assert fetch_step_count(cluster[0].path) == 2000
