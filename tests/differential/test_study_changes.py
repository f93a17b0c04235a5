"""A small site that keeps running and a large one that restarts agree after each change of a study on real peers."""

import pytest

pytest.importorskip("lightning")
pytest.importorskip("transformers")

from swarmledger.torch.optimization import find_optimizers, unwrap_optimizers
from swarmledger.torch.state import convert_to_array
from tests.differential import workload
from tests.differential.test_matrix import FRAMEWORKS, TIMEOUT_SECONDS, import_script, run_script, workers  # noqa: F401
from tests.support.cluster import run_command, wait_until

pytestmark = pytest.mark.slow

# The settings of the genesis, and the change that a round applies.
CHANGES = {
    "without-max_rounds": ({}, ["set", "training.phase=2"]),
    "added-max_rounds": ({}, ["set", "max_rounds=5"]),
    "changed-max_rounds": ({"max_rounds": 5}, ["set", "max_rounds=12"]),
    "removed-max_rounds": ({"max_rounds": 5}, ["set", "max_rounds="]),
    "revert": ({"max_rounds": 5}, ["revert", "--round", "0"]),
}
# The rate of a long warm-up shows both the position and the length of a schedule, also without `max_rounds`.
WARM_UP_CASES = {
    "torch": {"scheduler": "warm-up"},
    "lightning": {"scheduler": "warm-up", "trainer": {"max_epochs": -1}},
    "transformers": {
        "arguments": import_script("transformers").CASES["resume"]["arguments"]
        | {"warmup_steps": workload.WARM_UP_STEP_COUNT}
    },
}


def run_site(framework, output_directory, site_index, site_directory, case_changes):
    """Return the rate, whether the optimizer has state, and the weights at each merged model.

    The site waits at the models of rounds 1 and 2 until the test has approved the next round's change.
    """
    records = {}

    def record_model(module, round_number):
        (optimizer,) = unwrap_optimizers(find_optimizers(module))
        has_state = any(optimizer.state.values())
        records[round_number] = float(optimizer.param_groups[0]["lr"]), has_state, workload.copy_weights(module)
        (output_directory / f"round-{round_number}").touch()
        next_path = output_directory.parent / f"approved-{round_number + 1}"
        wait_until(lambda: round_number > 2 or next_path.exists(), "the next change", TIMEOUT_SECONDS)

    workload.EXTRA_CALLBACK_OPTIONS["on_merged_model"] = record_model
    case_changes = case_changes | {"resumes": site_index == 1}
    trace = run_script(framework, "resume", output_directory, site_index, site_directory, **case_changes)
    assert trace.refusal is None, trace.refusal
    return records


@pytest.mark.parametrize(
    ("change_name", "change_round"),
    [(name, 2) for name in CHANGES] + [(name, 1) for name in CHANGES if name != "revert"],
)
@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_running_and_restarted_sites_agree(create_cluster, workers, tmp_path, framework, change_name, change_round):  # noqa: F811
    """The large site restarts after round 1, so it starts from a changed study only if that round has the change."""
    script, (settings, change) = import_script(framework), CHANGES[change_name]
    state = script.create_model(script.CASES["resume"]).state_dict()
    weights = {name: convert_to_array(name, value) for name, value in state.items()}
    settings = settings | {"max_steps_per_round": workload.STEPS_PER_ROUND, "round_interval_seconds": 3600}
    cluster = create_cluster(2, weights=weights, compression="lossless", close_early=True, min_updates=2, **settings)
    directories = [tmp_path / f"output-{index}" for index in range(2)]
    later_change, case_changes = change, {}
    if change_round == 1:
        later_change, case_changes = ["set", "training.phase=3"], WARM_UP_CASES[framework]
        for peer in cluster:
            run_command("study", change[0], peer.path, *change[1:])
    futures = [
        workers.submit(run_site, framework, directories[index], index, cluster[index].path, case_changes)
        for index in range(2)
    ]
    try:
        for round_number, (command, *arguments) in enumerate([later_change, ["finish"]], start=1):
            paths = [directory / f"round-{round_number}" for directory in directories]
            wait_until(
                lambda paths=paths: all(path.exists() for path in paths) or any(item.done() for item in futures),
                f"the model of round {round_number}",
                TIMEOUT_SECONDS,
            )
            for peer in cluster:
                run_command("study", command, peer.path, *arguments)
            if command == "revert":
                cluster.wait_for_round(round_number + 1)
            (tmp_path / f"approved-{round_number + 1}").touch()
    finally:
        for round_number in (2, 3):
            (tmp_path / f"approved-{round_number}").touch()
    running_site, restarted_site = (future.result(TIMEOUT_SECONDS) for future in futures)
    assert [item["type"] for item in cluster[0].get_entry(change_round)["changes"]] == change[:1]
    assert running_site == restarted_site
    rate, has_state, model = running_site[2]
    assert 0 < rate <= workload.LEARNING_RATE
    assert has_state == (change[0] != "revert")
    assert model != running_site[1][2]
