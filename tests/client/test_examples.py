import hashlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec
from pathlib import Path

import pytest
from safetensors.numpy import load_file, save

from swarmledger import Client
from swarmledger.client.http import ApiConnection
from tests.support.cluster import wait_until

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


@pytest.fixture
def run_example(tmp_path):
    def run(name, *arguments, **variables):
        command = [sys.executable, EXAMPLES_DIRECTORY / name, *arguments]
        return subprocess.check_output(command, text=True, timeout=300, cwd=tmp_path, env=os.environ | variables)

    return run


@pytest.fixture
def create_study(create_cluster, run_example, tmp_path):
    def create(name, round_count, step_count=20):
        run_example(name, "--write-initial-model", "initial.safetensors")
        settings = {"min_updates": 3, "max_rounds": round_count, "max_steps_per_round": step_count, "close_early": True}
        weights = load_file(tmp_path / "initial.safetensors")
        return create_cluster(3, weights=weights, round_interval_seconds=120, **settings)

    return create


def list_scoring_members(cluster, round_number):
    return sorted(evaluation["member"] for evaluation in Client(cluster[0].path).get_evaluations(round_number))


def test_numpy_example(create_study, run_example):
    name = "numpy_logistic_regression.py"
    cluster = create_study(name, round_count=3)
    with ThreadPoolExecutor(3) as executor:
        outputs = list(executor.map(lambda peer: run_example(name, peer.path), cluster))
    assert all(float(output.split()[-1]) > 0.9 for output in outputs), outputs
    wait_until(lambda: list_scoring_members(cluster, 3) == [peer.name for peer in cluster], "the final scores")


@pytest.mark.slow
@pytest.mark.long_running
@pytest.mark.parametrize(
    ("name", "package", "round_count", "step_count", "first_site_options"),
    [
        ("pytorch_cnn.py", "torch", 8, 20, []),
        ("monai_segmentation.py", "monai", 8, 20, []),
        ("lightning_classifier.py", "lightning", 8, 20, ["--devices", "2"]),
        ("transformers_lora.py", "peft", 5, 10, []),
        ("keras_cnn.py", "keras", 8, 20, []),
    ],
)
def test_framework_example(
    create_study, run_example, tmp_path, name, package, round_count, step_count, first_site_options
):
    if not find_spec(package):
        pytest.skip(f"{package} is not installed")
    cluster = create_study(name, round_count, step_count)
    if name == "pytorch_cnn.py":
        run_example(name, cluster[0].path, "--dry-run")
        assert not cluster[0].has_update(1)

    def train_site(peer):
        if peer is cluster[1]:
            # As under the agent.
            url, token_path = ApiConnection.from_site(peer.path).url, str(peer.path / "api.token")
            return run_example(name, "--output", peer.name, SWARMLEDGER_URL=url, SWARMLEDGER_TOKEN_FILE=token_path)
        return run_example(name, peer.path, "--output", peer.name, *(first_site_options if peer is cluster[0] else []))

    with ThreadPoolExecutor(3) as executor:
        outputs = list(executor.map(train_site, cluster))
    print(outputs)
    assert all(float(output.split()[-1]) > 0.85 for output in outputs), outputs
    entries = cluster.assert_agreement()
    # The hashes of frozen local tensors are metadata of the output, and no part of the model.
    model_hashes = {hashlib.sha256(save(load_file(tmp_path / peer.name))).hexdigest() for peer in cluster}
    assert model_hashes == {entries[round_count]["model_hash"]}
    assert [update["step_count"] for entry in entries for update in entry["updates"]] == [step_count] * 3 * round_count
    assert len(cluster[0].get_model(round_count)) < 1_000_000
    wait_until(
        lambda: list_scoring_members(cluster, round_count) == [peer.name for peer in cluster], "the final scores"
    )
