"""Each script of the frameworks' own lists trains in a study on real peers as it does alone, or is refused."""

import contextlib
import importlib
import multiprocessing
import os
import warnings
from concurrent.futures import ProcessPoolExecutor

import pytest

pytest.importorskip("lightning")
pytest.importorskip("transformers")

import torch
from accelerate.state import AcceleratorState

from swarmledger import Client
from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.state import convert_to_array
from tests.differential import workload
from tests.differential.workload import ROUND_COUNT, STEP_COUNT, STEPS_PER_ROUND

pytestmark = pytest.mark.slow

FRAMEWORKS = ("torch", "lightning", "transformers")
TIMEOUT_SECONDS = 240


def import_script(framework):
    return importlib.import_module(f"tests.differential.{framework}_script")


def run_script(framework, case_name, output_directory, site_index=0, site_directory=None, **case_changes):
    """Runs in a worker process, because the random state and Accelerate's state are global."""
    torch.set_num_threads(1)
    warnings.simplefilter("ignore")
    # Accelerate keeps the precision and the compiler of the previous case.
    AcceleratorState._reset_state(reset_partial_state=True)
    for name in [name for name in os.environ if name.startswith("ACCELERATE_")]:
        del os.environ[name]
    script, trace = import_script(framework), workload.Trace()
    output_directory.mkdir()
    with contextlib.chdir(output_directory):
        try:
            case = script.CASES[case_name] | case_changes
            script.train_model(case, trace, site_index, site_directory, output_directory)
        except SwarmLedgerError as error:
            trace.refusal = str(error)
    return trace


@pytest.fixture(scope="module")
def workers():
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as executor:
        yield executor


@pytest.fixture
def run_study(create_cluster, workers, tmp_path):
    def run(framework, case_name, site_count):
        """Return each site's trace, and the committed models."""
        script = import_script(framework)
        state = script.create_model(script.CASES[case_name]).state_dict()
        cluster = create_cluster(
            site_count,
            weights={name: convert_to_array(name, value) for name, value in state.items()},
            compression="lossless",
            close_early=True,
            min_updates=site_count,
            max_rounds=ROUND_COUNT,
            max_steps_per_round=STEPS_PER_ROUND,
            round_interval_seconds=3600,
        )
        futures = [
            workers.submit(run_script, framework, case_name, tmp_path / f"{site_count}-{index}", index, peer.path)
            for index, peer in enumerate(cluster.peers)
        ]
        traces = [future.result(TIMEOUT_SECONDS) for future in futures]
        client = Client(cluster[0].path)
        models = [client.get_model(index).weights for index in range(client.get_status()["committed_round"] + 1)]
        return traces, [
            {name.removeprefix("network."): array.astype(float).tolist() for name, array in model.items()}
            for model in models
        ]

    return run


@pytest.mark.parametrize(
    ("framework", "case_name"), [(name, case_name) for name in FRAMEWORKS for case_name in import_script(name).CASES]
)
def test_script_trains_as_it_does_alone_or_is_refused(workers, run_study, tmp_path, framework, case_name):
    case = import_script(framework).CASES[case_name]
    future = workers.submit(run_script, framework, case_name, tmp_path / "alone")
    error = future.exception(TIMEOUT_SECONDS)
    if isinstance(error, ImportError) or (error is not None and case.get("needs_other_package")):
        pytest.skip(f"the script alone does not run with the installed packages: {error}")
    expected = future.result()
    (trace,), models = run_study(framework, case_name, 1)
    if "refusal" in case:
        assert case["refusal"] in trace.refusal
        assert (trace.rates, len(models)) == ({}, 1)
        return
    assert trace.refusal is None
    assert len(expected.rates) == STEP_COUNT
    assert expected.final_weights != expected.weights[0]
    if "study_rates" in case:
        assert list(trace.rates.values()) == case["study_rates"]
    else:
        assert trace.rates == expected.rates
        assert trace.weights == expected.weights
        assert trace.final_weights == expected.final_weights
    assert trace.final_settings == expected.final_settings

    (small_site, large_site), models = run_study(framework, case_name, 2)
    assert (small_site.refusal, large_site.refusal) == (None, None)
    assert small_site.rates == trace.rates
    assert large_site.rates == trace.rates
    assert small_site.weights[STEPS_PER_ROUND - 1] != large_site.weights[STEPS_PER_ROUND - 1]
    for site in (small_site, large_site):
        assert [site.weights[index] for index in range(0, STEP_COUNT, STEPS_PER_ROUND)] == models[:-1]
        assert site.final_weights in (models[1:] if case.get("keeps_best_model") else models[-1:])
