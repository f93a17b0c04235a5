"""The privacy budget on real peers: its refusals, and the spending through kills, wipes, restores and successors."""

import json
import shutil
import subprocess
import sys
from urllib.parse import urlencode

import numpy as np
import pytest
import safetensors.numpy

from harness import HarnessError
from swarmledger import Client
from swarmledger.client.http import ApiConnection
from swarmledger.errors import RequestError
from tests.support.cluster import run_command, run_json_command, wait_until
from tests.support.consortium import Consortium

pytest.importorskip("dp_accounting")

BUDGET = {"epsilon": 0.95, "delta": 1e-5}
MECHANISM = {"noise_multiplier": 2.0, "sampling_rate": 0.1}
MAX_STEP_COUNT = 10
"""Within `BUDGET`."""
SETTINGS = {"privacy": BUDGET, "close_early": True, "round_interval_seconds": 120}
WEIGHTS = {"weight": np.zeros(8, np.float32), "norm.running_mean": np.zeros(2, np.float32), "ids": np.arange(2)}


def get_step_counts(privacy):
    return {site["member"]: sum(item["step_count"] for item in site["steps"]) for site in privacy["sites"]}


def take_steps(peer, step_count):
    return Client(peer.path).create_privacy_run(**MECHANISM).take_steps(step_count, 120)


def assert_refused(code, message, function, *arguments, **options):
    with pytest.raises(RequestError, match=message) as error:
        function(*arguments, **options)
    assert error.value.code == code


def test_peer_takes_only_declared_updates_within_the_budget(create_cluster, tmp_path):
    cluster = create_cluster(1, weights=WEIGHTS, **SETTINGS)
    peer, client = cluster[0], Client(cluster[0].path)
    run, task = client.create_privacy_run(**MECHANISM), wait_until(client.poll_task, "a task")
    weights = WEIGHTS | {"weight": np.ones(8, np.float32)}
    assert_refused("privacy_violation", "without a declaration", task.submit, weights, 100)
    assert run.take_steps(3) == 3
    for options in ({"metrics": {"loss": 1}}, {"base_model_metrics": {"loss": 1}}, {"evaluation_sample_count": 5}):
        assert_refused("privacy_violation", "refuses metrics", task.submit, weights, 100, privacy_run=run, **options)
    for name in ("norm.running_mean", "ids"):
        assert_refused("invalid_update", name, task.submit, weights | {name: weights[name] + 1}, 100, privacy_run=run)
    assert_refused("privacy_violation", "scores", client.submit_evaluation, 0, {"auc": 0.5})
    assert_refused("privacy_violation", "statistics", client.submit_statistics, "labels", {"counts": [1]})
    with pytest.raises(HarnessError, match="refuses published models"):
        run_command("model", "publish", peer.path, cluster.model_path, "--name", "local", "--all-tensors")
    with pytest.raises(HarnessError, match="fixed by the genesis"):
        run_command("study", "set", peer.path, "privacy.epsilon=100")
    task.submit(weights, 100, privacy_run=run)
    cluster.wait_for_round(1)
    task = wait_until(client.poll_task, "a task")
    assert_refused("privacy_violation", "total of all rounds", task.submit, weights, 100, privacy_run=run)

    def put_update(step_count):
        privacy = json.dumps({"run_id": "plain-http-client", **MECHANISM, "step_count": step_count})
        content = safetensors.numpy.save(WEIGHTS)
        peer.put_update(2, content, base_model_hash=task.base_model_hash, sample_count=100, privacy=privacy)

    assert_refused("invalid_update", "step_count", put_update, 0)
    assert_refused("budget_spent", "the budget is 0.95", put_update, MAX_STEP_COUNT - 2)
    assert not peer.has_update(2)
    put_update(4)
    put_update(4)
    cluster.wait_for_round(2)
    assert [run.take_steps(100), run.take_steps(1)] == [MAX_STEP_COUNT - 7, 0]
    privacy = peer.get_status()["privacy"]
    assert get_step_counts(privacy) == {peer.name: MAX_STEP_COUNT}
    assert 0.9 < (epsilon := privacy["sites"][0]["epsilon"]) <= 0.95
    assert str(epsilon) in run_command("status", peer.path).stdout

    # The last reservation follows the audited model, and is in no entry yet.
    path = tmp_path / "bundle.json"
    assert str(epsilon) in run_command("audit", peer.path, "--model", cluster.model_path, "--output", path).stdout
    assert run_json_command("verify", "--bundle", path)["privacy"] == privacy
    bundle = json.loads(path.read_text())
    bundle["summary"]["privacy"]["sites"][0]["epsilon"] = 0.5
    path.write_text(json.dumps(bundle))
    with pytest.raises(HarnessError, match="'privacy' differs"):
        run_json_command("verify", "--bundle", path)


def test_genesis_of_a_standalone_successor_has_the_spending(create_cluster, tmp_path):
    cluster, path = create_cluster(1, privacy=BUDGET), tmp_path / "successor.json"
    (peer,) = cluster.peers
    assert take_steps(peer, 4) == 4
    run_command("study", "finish", peer.path)
    peer.wait_for_state("finished")
    options = "--continue-from", peer.path, "--round", 0, "--output", path
    run_command("genesis", cluster.study_path, peer.path / "member.json", *options)
    assert [account["totals"] for account in json.loads(path.read_text())["privacy_accounts"]] == [[[2.0, 0.1, 4]]]


def test_peer_process_starts_without_the_accountant():
    code = "import sys, swarmledger.api.daemon; sys.exit(bool({'dp_accounting', 'scipy'} & sys.modules.keys()))"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


@pytest.mark.slow
def test_killed_wiped_or_restored_site_loses_no_acknowledged_spending(create_cluster, tmp_path):
    cluster = create_cluster(3, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    cluster.wait_for_all_voters()
    cluster[0].kill()
    shutil.copytree(cluster[0].path / "data", tmp_path / "backup")

    def restore_backup(peer):
        shutil.rmtree(peer.path / "data")
        shutil.copytree(tmp_path / "backup", peer.path / "data")

    cluster[0].start()
    for lose_state in (lambda peer: None, restore_backup, lambda peer: peer.wipe()):
        cluster.wait_for_all_voters()
        assert take_steps(cluster[0], 2) == 2
        cluster[0].kill()
        lose_state(cluster[0])
        cluster[0].start()
    assert take_steps(cluster[0], 100) == MAX_STEP_COUNT - 6

    # Another site knows of an update's spending before the peer has the update's first byte.
    cluster.wait_for_all_voters()
    peer, content = cluster[1], safetensors.numpy.save(WEIGHTS | {"weight": np.ones(8, np.float32)})
    privacy = json.dumps({"run_id": "plain-http-client", **MECHANISM, "step_count": 5})
    query = urlencode({"base_model_hash": peer.get_entry(0)["model_hash"], "sample_count": 100, "privacy": privacy})

    def iterate_body():
        wait_until(lambda: get_step_counts(cluster[2].get_status()["privacy"])[peer.name] == 5, "the spending")
        yield content

    connection, headers = ApiConnection.from_site(peer.path), {"Content-Length": str(len(content))}
    with connection.open_response("PUT", f"/v1/rounds/1/update?{query}", headers, iterate_body()) as response:
        assert response.status == 202
    peer.kill()
    peer.wipe()
    peer.start()
    assert take_steps(peer, 100) == MAX_STEP_COUNT - 5
    expected = {cluster[0].name: MAX_STEP_COUNT, peer.name: MAX_STEP_COUNT, cluster[2].name: 0}
    wait_until(lambda: get_step_counts(cluster[2].get_status()["privacy"]) == expected, "the spending at a third site")


@pytest.mark.slow
def test_consortium_continues_a_budget_only_in_a_successor(tmp_path):
    consortium = Consortium(tmp_path, 2)
    try:
        consortium.trust_proposer(consortium[0])
        consortium.start()
        consortium.propose_study("first", min_updates=2, privacy=BUDGET)
        first = consortium.get_study("first")
        assert take_steps(first[1], 4) == 4
        with pytest.raises(HarnessError, match="'first' holds the budget"):
            consortium.propose_study("concurrent", privacy=BUDGET)
        options = "--continue-from", first[0].path, "--round", 0
        with pytest.raises(HarnessError, match="can still spend"):
            consortium.propose_study("second", *options, min_updates=2, privacy=BUDGET)
        for peer in first:
            run_command("study", "finish", peer.path)
        first[0].wait_for_state("finished")
        with pytest.raises(HarnessError, match="its predecessor's privacy budget"):
            consortium.propose_study("second", *options, "--allow-setting-changes")
        proposal_id = consortium.propose_study("second", *options, min_updates=2, privacy=BUDGET)
        wait_until(lambda: "not approved automatically" in consortium[1].log_path.read_text(), "the refusal")
        consortium.approve_proposal(proposal_id, [consortium[1]])
        assert take_steps(consortium.get_study("second")[1], 100) == MAX_STEP_COUNT - 4
        with pytest.raises(HarnessError, match="'second' holds the budget"):
            consortium.propose_study("sibling", *options, min_updates=2, privacy=BUDGET)
    finally:
        consortium.close()


@pytest.mark.slow
@pytest.mark.parametrize("has_new_model", [False, True])
def test_next_study_of_a_data_set_inherits_the_last_spending_whatever_its_model(tmp_path, has_new_model):
    consortium = Consortium(tmp_path, 1)
    try:
        consortium.start()
        options = ()
        for name in ("first", "second"):
            consortium.propose_study(name, *options, privacy=BUDGET)
            (peer,) = consortium.get_study(name)
            assert take_steps(peer, 3) == 3
            run_command("study", "finish", peer.path)
            peer.wait_for_state("finished")
            options = options or ("--continue-from", peer.path, "--round", 0)
        with pytest.raises(HarnessError, match="'second' holds the budget"):
            consortium.propose_study("third", privacy=BUDGET | {"epsilon": 9.0})
        options = () if has_new_model else options
        proposal_id = consortium.propose_study("third", *options, privacy=BUDGET)
        assert consortium.propose_study("third", *options, privacy=BUDGET) == proposal_id
        assert take_steps(consortium.get_study("third")[0], 100) == MAX_STEP_COUNT - 6
    finally:
        consortium.close()
