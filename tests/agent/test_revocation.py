"""Only reviewed code runs, and a revocation of code or of a token holds under faults."""

import secrets
import shutil
import urllib.error
import urllib.request

import psutil
import pytest
import safetensors.numpy

from swarmledger.cli import code as code_commands
from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.code.approvals import ApprovalStore
from swarmledger.site.directory import Site
from tests.agent.studies import approve_code, create_study, propose_code, wait_for_agent_state
from tests.support.cluster import compute_update, create_weights, run_command, run_json_command, wait_until

pytestmark = pytest.mark.slow


def get_error(*arguments):
    result = run_command(*arguments, check=False)
    assert result.returncode == 1 and "Traceback" not in result.stderr
    return result.stderr


def request_status_code(peer, token):
    url = f"http://{Site(peer.path).config.api_listen}/v1/status"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.status
    except urllib.error.HTTPError as error:
        with error:
            return error.code


def set_command(peer, *command):
    """Replace the code without a decision of the site, as the other members can. Return its hash."""
    peer.request("POST", "/v1/proposals", {"type": "set", "settings": {"code.command": command}})
    wait_until(lambda: peer.get_status()["code"]["command"] == list(command), "the new command")
    return peer.get_status()["code"]["hash"]


def submit_update(peer):
    status = peer.get_status()
    query = {"base_model_hash": peer.get_entry(0)["model_hash"], "sample_count": 1, "code_hash": status["code"]["hash"]}
    peer.put_update(status["committed_round"] + 1, peer.get_model(0), **query)


def test_unreviewed_code_and_its_command_are_not_approved(create_consortium, code_directory):
    consortium = create_consortium(1)
    peer = create_study(consortium, "trial", code_directory)[0]
    peer.wait_for_state("ready")
    # The site has then reviewed nothing in this study, as in the second fold of a sweep.
    next(consortium[0].path.glob("code-approvals/*.review")).unlink()
    first_hash, second_hash = set_command(peer, "sh", "first"), set_command(peer, "sh", "second")
    assert "has not shown it" in get_error("code", "approve", peer.path)
    assert "has not shown it" in get_error("code", "approve", peer.path, "--hash", second_hash[:8])
    assert "pass --command" in get_error("code", "propose", peer.path, code_directory)
    assert run_json_command("code", "approve", peer.path, "--hash", second_hash[:16])["command"] == ["sh", "second"]
    assert "sh second" in run_command("code", "propose", peer.path, code_directory).stderr

    assert run_json_command("code", "show", peer.path, "--hash", first_hash[:8])["command"] == ["sh", "first"]
    assert run_json_command("code", "revoke", peer.path, "--hash", first_hash[:8])["hash"] == first_hash
    assert [item["approval"] for item in peer.request("GET", "/v1/code")["earlier"]] == ["approved", "revoked"]


def test_revocation_names_no_code_of_an_outdated_ledger(create_consortium, code_directory, tmp_path):
    consortium = create_consortium(1)
    peer = create_study(consortium, "trial", code_directory)[0]
    consortium[0].kill()
    shutil.copytree(peer.data_path, tmp_path / "outdated")
    consortium[0].start()
    propose_code(peer, code_directory, "python train.py second")
    prefix = peer.get_status()["code"]["hash"][:16]
    consortium[0].kill()
    shutil.rmtree(peer.data_path)
    assert f"{prefix} (trial)" in get_error("code", "revoke", peer.path)
    shutil.copytree(tmp_path / "outdated", peer.data_path)
    assert f"{prefix} (trial)" in get_error("code", "revoke", peer.path)
    assert run_json_command("code", "revoke", peer.path, "--hash", prefix)["hash"].startswith(prefix)
    assert "knows no code" in run_command("code", "revoke", peer.path, "--hash", "0" * 64).stderr


def test_unreadable_decision_refuses_updates(create_cluster, code_directory):
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory)
    code_hash = run_json_command("code", "revoke", peer.path)["hash"]
    (peer.path / f"code-approvals/{code_hash}.json").write_text("")
    assert peer.request("GET", "/v1/code")["code"]["approval"] == "unreadable"
    with pytest.raises(HttpStatusError, match="cannot read its decision"):
        submit_update(peer)


def test_agent_stops_revoked_code_of_a_failed_study(create_consortium, create_agent, code_directory, tmp_path):
    consortium = create_consortium(1)
    peer = create_study(consortium, "trial", code_directory)[0]
    agent = create_agent(consortium[0])
    (agent.data_path / "block").touch()
    agent.start().wait_for_run(1)
    peer.data_path.rename(tmp_path / "detached")
    peer.data_path.symlink_to(tmp_path / "unmounted/data")
    wait_until(lambda: consortium[0].get_status()["studies"][0]["state"] == "failed", "the failure of the study")
    store = ApprovalStore(Site(peer.path))
    store.revoke_code(store.list_decisions()[0].code, "trial")
    agent.wait_for_no_run()


@pytest.mark.parametrize("is_runner_killed", [False, True])
def test_revocation_ends_detached_workers_without_agent_and_peer(
    create_cluster, create_agent, code_directory, is_runner_killed
):
    script_path = code_directory / "train.py"
    script_path.write_text(script_path.read_text().replace("start_new_session=True", "start_new_session=True, env={}"))
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory)
    agent = create_agent(peer).start()
    run = agent.wait_for_run(1)
    agent.kill()
    peer.kill()
    if is_runner_killed:
        (trainer := psutil.Process(run["pid"])).parent().kill()
        trainer.kill()
    run_command("code", "revoke", peer.path)
    assert not agent.list_live_runs()


def test_wrapped_trainer_completes_its_signal_handler(create_cluster, create_agent, code_directory):
    handler = "lambda *_: (time.sleep(1), (data_directory / 'checkpoint').touch(), os._exit(0))"
    source = (code_directory / "train.py").read_text()
    installation = f"import signal; signal.signal(signal.SIGTERM, {handler})\nworker = "
    (code_directory / "train.py").write_text(source.replace("worker = ", installation))
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory, "sh -c 'python train.py; true'")
    (agent := create_agent(peer)).start().wait_for_run(1)
    assert agent.stop() == 0
    assert (agent.data_path / "checkpoint").exists()


def test_restore_undoes_no_revocation(create_cluster, create_agent, code_directory, tmp_path):
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory)
    run_command("token", "create", peer.path, "--role", "trainer", "--output", tmp_path / "gpu.token")
    token = (tmp_path / "gpu.token").read_text().strip()
    peer.kill()
    shutil.copytree(peer.path, tmp_path / "backup", ignore=shutil.ignore_patterns("handover"))
    run_command("code", "revoke", peer.path)
    run_command("token", "revoke", peer.path, "gpu.token")
    shutil.rmtree(peer.path)
    shutil.copytree(tmp_path / "backup", peer.path)
    run_command("confirm-disk", peer.path)
    peer.start()
    agent = create_agent(peer).start()
    wait_for_agent_state(peer, "unapproved")
    assert (agent.list_runs(), request_status_code(peer, token)) == ([], 401)
    assert any("confirm-permissions" in warning for warning in peer.get_status()["warnings"])
    with pytest.raises(HttpStatusError, match="is suspended"):
        submit_update(peer)
    run_command("confirm-permissions", peer.path, "--yes")
    agent.wait_for_run(1)
    assert request_status_code(peer, token) == 200


@pytest.mark.parametrize("token_name", ["read.token", "api.token"])
def test_changed_site_token_invalidates_the_links_of_the_dashboard(create_consortium, code_directory, token_name):
    consortium = create_consortium(1)
    peer = create_study(consortium, "trial", code_directory)[0]
    peer.wait_for_state("ready")
    link_token = consortium[0].request("GET", "/v1/studies/dashboard")["studies"][0]["read_token"]
    assert request_status_code(peer, link_token) == 200
    consortium[0].kill()
    (consortium[0].path / token_name).write_text(secrets.token_hex(32))
    consortium[0].start()
    wait_until(lambda: request_status_code(peer, Site(peer.path).read_read_token()) == 200, "the study's own token")
    assert request_status_code(peer, link_token) == 401


def test_restore_undoes_no_change_of_the_read_token(create_cluster, tmp_path):
    peer = create_cluster(1, start=False)[0]
    previous_token = Site(peer.path).read_read_token()
    shutil.copytree(peer.path, tmp_path / "backup")
    (peer.path / "read.token").write_text(secrets.token_hex(32))
    shutil.rmtree(peer.path)
    shutil.copytree(tmp_path / "backup", peer.path)
    peer.start()
    wait_until(peer.get_status, "the restored peer")
    assert request_status_code(peer, previous_token) == 401


def test_open_connection_of_a_local_client_follows_the_token_of_a_restored_site(create_cluster):
    peer = create_cluster(1)[0]
    connection = ApiConnection.from_site(peer.path)
    previous_token = Site(peer.path).read_api_token()
    peer.kill()
    peer.start("--restored")
    wait_until(lambda: connection.request_json("GET", "/v1/status"), "the restored peer")
    assert request_status_code(peer, previous_token) == 401


def test_revocation_requests_the_stop_before_it_contacts_the_peer(
    create_cluster, create_agent, code_directory, monkeypatch
):
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory)
    (agent := create_agent(peer)).start().wait_for_run(1)
    code_hash = peer.get_status()["code"]["hash"]
    agent.kill()
    peer.kill()

    def simulate_hung_peer(_):
        agent.wait_for_no_run()
        return {}

    monkeypatch.setattr(code_commands, "_notify_peer", simulate_hung_peer)
    code_commands.revoke_code.callback(peer.path, code_hash, as_json=True)
    assert not agent.list_live_runs()


def test_restore_undoes_no_revocation_of_unapproved_code(create_cluster, code_directory, tmp_path):
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory)
    code_hash = set_command(peer, "python", "train.py", "manual")
    peer.kill()
    shutil.copytree(peer.path, tmp_path / "backup", ignore=shutil.ignore_patterns("handover"))
    run_command("code", "revoke", peer.path, "--hash", code_hash)
    shutil.rmtree(peer.path)
    shutil.copytree(tmp_path / "backup", peer.path)
    run_command("confirm-disk", peer.path)
    peer.start()
    peer.wait_for_state("ready")
    with pytest.raises(HttpStatusError, match="is suspended"):
        submit_update(peer)


@pytest.mark.parametrize("is_secure", [False, True])
def test_pending_update_of_revoked_code_is_not_merged(create_consortium, code_directory, is_secure):
    settings = {"round_interval_seconds": 600, "secure_aggregation": is_secure, "min_updates": 3}
    study = create_study(create_consortium(4), "study", code_directory, **settings)
    for peer in study[1:]:
        approve_code(peer)
    wait_until(lambda: all(len(peer.get_status()["members"]) == 4 for peer in study), "all members")
    round_number, code_hash = study.get_committed_round() + 1, study[0].get_status()["code"]["hash"]
    base_model_hash = study[0].get_entry(round_number - 1)["model_hash"]

    def submit_update(peer):
        body = safetensors.numpy.save(compute_update(create_weights(), peer.name, round_number))
        query = {"base_model_hash": base_model_hash, "sample_count": 100, "code_hash": code_hash}
        wait_until(lambda: peer.put_update(round_number, body, **query))

    submit_update(study[0])
    wait_until(lambda: study[0].has_update(round_number), "the pending update")
    run_json_command("code", "revoke", study[0].path)
    for peer in study[1:]:
        submit_update(peer)
    wait_until(lambda: study[0].get_status()["committed_round"] >= round_number, "the entry")
    merged_names = {update["member"] for update in study[0].get_entry(round_number)["updates"]}
    assert merged_names == {peer.name for peer in study[1:]}
    assert study[0].request("GET", f"/v1/rounds/{round_number}/update")["state"] == "excluded"


def test_revocation_withdraws_the_pending_updates_of_all_studies(create_consortium, code_directory):
    consortium, code = create_consortium(2), {"command": ["python", "train.py"]}
    peers = [create_study(consortium, name, code_directory, code=code, round_interval_seconds=600)[0] for name in "abc"]

    def submit_pending_update(peer):
        round_number, code_hash = (status := peer.get_status())["committed_round"] + 1, status["code"]["hash"]
        body = safetensors.numpy.save(compute_update(create_weights(), peer.name, round_number))
        query = {"base_model_hash": peer.get_entry(round_number - 1)["model_hash"], "code_hash": code_hash}
        wait_until(lambda: peer.put_update(round_number, body, sample_count=100, **query))
        return round_number

    # The peer also polls the decisions, which could hide the fault in one attempt.
    for _ in range(3):
        round_numbers = list(map(submit_pending_update, peers))
        run_json_command("code", "revoke", peers[0].path)
        assert not any(peer.has_update(number) for peer, number in zip(peers, round_numbers, strict=True))
        approve_code(peers[0])
