"""The example of a site's own differential privacy, on real peers with secure aggregation."""

import argparse
import runpy
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from safetensors.numpy import load_file

from swarmledger.demo.model import compute_auc
from tests.client.test_examples import EXAMPLES_DIRECTORY, run_example  # noqa: F401

NAME = "opacus_private_training.py"


@pytest.mark.slow
@pytest.mark.long_running
def test_model_learns_within_the_budget_and_a_restart_does_not_renew_it(create_cluster, run_example, tmp_path):  # noqa: F811
    accountants = pytest.importorskip("opacus.accountants")
    safetensors_torch = pytest.importorskip("safetensors.torch")
    run_example(NAME, "--write-initial-model", "initial.safetensors")
    settings = {"secure_aggregation": True, "close_early": True, "round_interval_seconds": 120}
    cluster = create_cluster(3, weights=load_file(tmp_path / "initial.safetensors"), **settings)
    with ThreadPoolExecutor(3) as executor:
        outputs = list(executor.map(lambda peer: run_example(NAME, peer.path), cluster))
    cluster.wait_for_round(10)
    updates = [update for entry in cluster.assert_agreement() for update in entry["updates"]]
    assert [update["step_count"] for update in updates] == [20] * 30
    assert not any(update["metrics"] or update["base_model_metrics"] for update in updates)

    # Another accountant than the example's confirms the budget for the steps in the ledger.
    accountant = accountants.PRVAccountant()
    accountant.history = [(float(outputs[0].split()[-1]), 100 / 2000, 200)]
    assert 6 < accountant.get_epsilon(delta=1e-5) <= 8

    example = runpy.run_path(str(EXAMPLES_DIRECTORY / NAME))
    model = example["create_model"]()
    model.load_state_dict(safetensors_torch.load(cluster[0].get_model(10)))
    scans, labels = example["load_dataset"](cluster[0].name, "validation").tensors
    auc = compute_auc(model(scans)[:, 0].detach().numpy(), labels.numpy())
    assert auc > 0.75

    with pytest.raises(subprocess.CalledProcessError):
        run_example(NAME, cluster[0].path)
    assert not cluster[0].has_update(11)


def test_example_takes_the_budget_of_a_private_study(create_cluster):
    pytest.importorskip("opacus")
    pytest.importorskip("dp_accounting")
    example = runpy.run_path(str(EXAMPLES_DIRECTORY / NAME))
    weights = {name: value.numpy() for name, value in example["create_model"]().state_dict().items()}
    (peer,) = create_cluster(1, weights=weights, privacy={"epsilon": 3, "delta": 1e-6}, close_early=True).peers
    example["train_site"](argparse.Namespace(site_directory=peer.path, epsilon=8.0, delta=1e-5, max_steps=5))
    (site,) = peer.get_status()["privacy"]["sites"]
    assert 2.8 < site["epsilon"] <= 3 and site["steps"][0]["step_count"] in (4, 5)
    assert not (peer.path / "private_steps.log").exists()


def test_successor_continues_the_budget_of_its_predecessor(start_fake_peer, serialize_model, tmp_path):
    pytest.importorskip("opacus")
    example = runpy.run_path(str(EXAMPLES_DIRECTORY / NAME))
    peer = start_fake_peer(serialize_model(example["create_model"]()), auto_commit=True)
    arguments = argparse.Namespace(site_directory=peer.site_directory, epsilon=8.0, delta=1e-5, max_steps=2)
    example["train_site"](arguments)
    backup_path = (peer.site_directory / "private_steps.log").rename(tmp_path / "private_steps.log")
    peer.predecessor, peer.updates = {"study_id": "ab", "round": 1}, {}
    with pytest.raises(SystemExit, match="copy its log"):
        example["train_site"](arguments)
    backup_path.rename(peer.site_directory / backup_path.name)
    with pytest.raises(SystemExit, match="is spent"):
        example["train_site"](arguments)
    arguments.max_steps = 4
    with pytest.raises(SystemExit, match="counts steps for the budget"):
        example["train_site"](arguments)
