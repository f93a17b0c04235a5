"""examples/nnunet, from the planning to a prediction. `make test-nnunet` installs nnU-Net and runs it."""

import os
import shutil
import sys
import tomllib
from importlib.util import find_spec
from pathlib import Path

import pytest
import tomlkit

from tests.agent.studies import approve_code, assert_full_rounds, wait_for_agent_state
from tests.support.cluster import run_command, run_json_command, wait_until

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "nnunet"
ROUND_COUNT = 4
PREDICTION_SCRIPT = """
import sys, torch, SimpleITK
from nnunetv2.inference.predict_from_raw_data import nnUNetPredictor
predictor = nnUNetPredictor(device=torch.device("cpu"), perform_everything_on_device=False, allow_tqdm=False)
predictor.initialize_from_trained_model_folder(sys.argv[1], [0])
scan, properties = predictor.plans_manager.image_reader_writer_class().read_images([sys.argv[2]])
prediction = predictor.predict_single_npy_array(scan, properties)
mask = SimpleITK.GetArrayFromImage(SimpleITK.ReadImage(sys.argv[3]))
print(2 * (prediction * mask).sum() / (prediction.sum() + mask.sum()))
"""


def run_python(*arguments, **options):
    return run_command(*arguments, command=[sys.executable], **options).stdout


@pytest.mark.slow
@pytest.mark.skipif(not find_spec("nnunetv2"), reason="nnunetv2 is not installed")
def test_sites_train_one_network_from_shared_plans(create_consortium, create_agent, tmp_path):
    code_directory = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "code")
    consortium, environments = create_consortium(2), []
    for seed, dataset_name in enumerate(["Dataset001_Lesions", "Dataset042_Other"]):
        paths = {f"nnUNet_{name}": str(tmp_path / f"{name}-{seed}") for name in ("raw", "preprocessed")}
        options = {"NNUNET_DATASET": dataset_name, "nnUNet_def_n_proc": "1", "nnUNet_n_proc_DA": "1"}
        environments.append(paths | options)
        run_python(code_directory / "write_synthetic_data.py", Path(paths["nnUNet_raw"], dataset_name), "--seed", seed)
    model_path, study_path = tmp_path / "initial.safetensors", tmp_path / "study.toml"
    planning_options = "--plan", "Dataset001_Lesions", "--write-initial-model", model_path
    run_python(code_directory / "train.py", *planning_options, env=os.environ | environments[0])
    settings = tomllib.loads((code_directory / "study.toml").read_text())
    settings |= {"max_rounds": ROUND_COUNT, "max_steps_per_round": 20, "compression": "int8"}
    study_path.write_text(tomlkit.dumps(settings | {"training": {"fold": 0, "validation_batches": 3}}))

    agents = [create_agent(peer, environment=item).start() for peer, item in zip(consortium, environments, strict=True)]
    arguments = consortium[0].path, study_path, "--model", model_path, "--code", code_directory
    consortium.approve_proposal(run_json_command("study", "create", *arguments)["proposal_id"], consortium[1:])
    study = consortium.get_study("nnunet")
    approve_code(study[1])

    def has_finished():
        status = study[0].get_status()
        assert not any(agent["exit_code"] for agent in status["agents"])
        return status["state"] == "finished"

    wait_until(has_finished, "the finish", 480)
    assert_full_rounds(study, ROUND_COUNT)
    assert [wait_for_agent_state(peer, "finished") for peer in study] == [0, 0]
    evaluations = study[0].request("GET", f"/v1/rounds/{ROUND_COUNT}/evaluations")["evaluations"]
    assert [evaluation["metrics"]["dice"] > 0.6 for evaluation in evaluations] == [True, True], evaluations

    (results_path,) = agents[1].work_path.glob("nnunet/state/Dataset042_Other/*")
    dataset_path = Path(environments[0]["nnUNet_raw"], "Dataset001_Lesions")
    case_paths = dataset_path / "imagesTr/case0_0000.nii.gz", dataset_path / "labelsTr/case0.nii.gz"
    assert float(run_python("-c", PREDICTION_SCRIPT, results_path, *case_paths).split()[-1]) > 0.6
