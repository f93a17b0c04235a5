"""A consortium of the real previous release upgrades one site at a time, while its studies train."""

import json

import pytest
import safetensors.numpy

from harness.cluster import map_in_parallel
from harness.polling import wait_until
from harness.previous_release import PREVIOUS_SOFTWARE_VERSION, extract_previous_release
from harness.processes import run_command, run_json_command
from swarmledger import Client
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from tests.consortium.test_isolation import SHORT_IDLE_COMMAND, wait_for_suspension
from tests.support.client_record import ClientRecord
from tests.support.cluster import create_weights

pytestmark = [pytest.mark.slow, pytest.mark.long_running, pytest.mark.timeout(1200)]

NEW_COMMAND = SHORT_IDLE_COMMAND


@pytest.fixture
def old_command(tmp_path_factory):
    prefix = extract_previous_release(directory := tmp_path_factory.mktemp("previous-release"))
    script = "import swarmledger.versions as v; print(v.__file__, v.SOFTWARE_VERSION)"
    path, version = run_command("-c", script, command=(*prefix, NEW_COMMAND[0])).stdout.split()
    assert path.startswith(str(directory)) and version == PREVIOUS_SOFTWARE_VERSION
    return *prefix, *NEW_COMMAND


def create_study(consortium, name, sites, *options, **settings):
    """The first site proposes. Each study has its own initial model, as the rule for first sums requires."""
    weights = create_weights(4096 + len(list(consortium.directory.glob("*.safetensors"))))
    options += "--members", ",".join(site.name for site in sites)
    arguments = consortium.list_creation_arguments(name, *options, proposer=sites[0], weights=weights, **settings)
    consortium.approve_proposal(run_json_command(*arguments, command=sites[0].command)["proposal_id"], sites[1:])
    return consortium.get_study(name, sites)


def approve_code(study):
    """Return the hash."""
    for peer in study.peers:
        code = wait_until(lambda peer=peer: (item := peer.get_status()["code"])["is_stored"] and item, "the code")
        run_command("code", "approve", peer.path, "--hash", code["hash"], command=peer.site.command)
    return code["hash"]


def restart_site(site, command, studies):
    """Return once each study has merged a new update of the site."""
    if site.is_running:
        assert site.stop() == 0
    site.command = command
    site.start()
    for study in studies:
        peer, first_round = study.get_peer(site.name), wait_until(study.get_committed_round) + 1
        wait_until(
            lambda peer=peer, first_round=first_round: (peer.get_status()["last_merged_round"] or 0) > first_round,
            f"an update at {peer.path}",
        )


def train_under_both_leaders(record):
    """Return once each release has led two rounds that have a decision and updates of both releases.

    A round that needed an election does not count, because another leader hides a message that the voters refuse.
    """
    study = record.study
    commands = {peer.name: peer.site.command for peer in study.peers}
    round_counts = dict.fromkeys(commands.values(), 0)
    for index in range(60):
        round_number = study.get_committed_round(study[:1]) + 1
        record.submit_scores(study[:1], round_number - 1, f"round_{index}")
        study.wait_for_round(round_number)
        entry, election = study[0].get_entry(round_number), f"[{study[0].path.name}] leading round {round_number} in"
        had_election = any(election in peer.log_path.read_text() for peer in study.peers)
        if entry["decisions"] and len({commands[item["member"]] for item in entry["updates"]}) == 2:
            round_counts[commands[entry["leader"]]] += not had_election
        if min(round_counts.values()) >= 2:
            return
    pytest.fail(f"a release has led fewer than 2 of 60 rounds: {round_counts}")


def publish_model(study, publisher, name, path):
    weights = safetensors.numpy.load(publisher.get_model(0))
    weights["weight"] += len(name)
    safetensors.numpy.save_file(weights, path)
    run_command(
        "model", "publish", publisher.path, path, "--name", name, "--all-tensors", command=publisher.site.command
    )
    for peer in study.running_peers:
        wait_until(lambda peer=peer: name in json.dumps(peer.request("GET", "/v1/models")), f"{name} at {peer.name}")
        assert (Client(peer.path).get_published_weights(name, 60)["weight"] == weights["weight"]).all()


def approve_setting(study, key):
    """Three of five sites are a majority, so it needs both releases."""
    peers = study.running_peers
    change = {"type": "set", "settings": {f"training.{key}": 1}}
    study.approve_proposal(
        wait_until(lambda: peers[0].request("POST", "/v1/proposals", change))["proposal_id"], peers[2:]
    )
    for peer in peers:
        wait_until(lambda peer=peer: key in peer.get_status()["training"], f"training.{key} at {peer.name}")


def verify_bundle(writer, reader_command, directory):
    model_path, bundle_path = directory / "audited.safetensors", directory / "bundle.json"
    model_path.write_bytes(writer.get_model(2))
    bundle_path.unlink(missing_ok=True)
    run_command("audit", writer.path, "--model", model_path, "--output", bundle_path, command=writer.site.command)
    summary = run_json_command("verify", "--bundle", bundle_path, "--model", model_path, command=reader_command)
    assert summary["round"] == 2 and summary["evaluations"]


def test_consortium_upgrades_from_the_previous_release_under_load(create_consortium, old_command, tmp_path):
    consortium = create_consortium(5, command=old_command)
    *sites, down_site = consortium.peers
    (code_path := tmp_path / "code").mkdir()
    (code_path / "train.py").write_text("print('training')\n")
    code = {"command": ["python", "train.py"]}
    running = create_study(consortium, "running", consortium.peers, "--code", code_path, code=code)
    secure = create_study(consortium, "secure", consortium.peers, secure_aggregation=True, round_interval_seconds=2)
    finished = create_study(consortium, "finished", consortium.peers, max_rounds=3, min_updates=4)
    records = {running: ClientRecord(running, approve_code(running))}
    records |= {study: ClientRecord(study) for study in (secure, finished)}
    training = running, secure
    for study in records:
        study.start_trainers()
    for study, record in records.items():
        study.wait_for_round(3)
        record.submit_scores(study.peers, 2, "before")
        record.submit_statistic(study.peers, "before")
    finished.stop_trainers()
    publish_model(finished, finished[0], "before", tmp_path / "published.safetensors")
    wait_for_suspension(finished)

    down_site.kill()
    for site, command in ((sites[0], NEW_COMMAND), (sites[1], NEW_COMMAND), (sites[0], old_command)):
        restart_site(site, command, training)
    records[finished].submit_scores(finished[:4], 2, "returned")
    assert running[0].get_status()["code"]["is_approved"]
    restart_site(sites[0], NEW_COMMAND, training)

    for study in training:
        records[study].submit_scores(study[:4], 2, "mixed")
        records[study].submit_statistic(study[:4], "mixed")
        approve_setting(study, "mixed")
        train_under_both_leaders(records[study])
    records[finished].submit_scores(finished[:4], 3, "mixed")
    records[finished].submit_statistic(finished[:4], "mixed")
    publish_model(finished, finished[0], "from-new-site", tmp_path / "published.safetensors")
    publish_model(running, running[3], "from-an-old-site", tmp_path / "published.safetensors")
    for name, founders in (("from-new", sites), ("from-old", sites[::-1])):
        study = create_study(consortium, name, founders, max_rounds=2, min_updates=4)
        record = ClientRecord(study)
        study.start_trainers()
        study.wait_for_round(2)
        study.stop_trainers()
        record.check_record()
    for study in records:
        verify_bundle(study[0], old_command, tmp_path)
    verify_bundle(finished[3], NEW_COMMAND, tmp_path)

    for site in sites[2:]:
        restart_site(site, NEW_COMMAND, training)
    # The last old peer catches up from upgraded ones alone.
    restart_site(down_site, old_command, training)
    restart_site(down_site, NEW_COMMAND, training)
    for study, record in records.items():
        study.stop_trainers()
        record.check_record()
    assert all(peer.get_status()["code"]["is_approved"] for peer in running.peers)
    consortium.assert_agreement()
    for site in consortium.peers:
        assert site.stop() == 0
    arguments = [(site.path, command) for site in (sites[0], down_site) for command in (old_command, NEW_COMMAND)]
    map_in_parallel(lambda item: run_command("verify", item[0], command=item[1]), arguments)


def test_training_studies_get_the_newest_format_while_an_outdated_site_is_down(create_consortium, old_command):
    consortium = create_consortium(4, command=old_command)
    *sites, down_site = consortium.peers
    running = create_study(consortium, "running", consortium.peers)
    secure = create_study(consortium, "secure", consortium.peers, secure_aggregation=True, round_interval_seconds=2)
    records = {study: ClientRecord(study) for study in (running, secure)}
    for study, record in records.items():
        study.start_trainers()
        study.wait_for_round(2)
        record.submit_scores(study.peers, 1, "before")
    for site in sites:
        restart_site(site, NEW_COMMAND, records)
    down_site.kill()
    for cluster in (*records, consortium):
        for peer in cluster[:3]:
            run_command("study", "upgrade", peer.path, "--exclude-outdated")
        for peer in cluster[:3]:
            wait_until(lambda peer=peer: peer.get_status()["format_version"] == LEDGER_FORMAT_VERSION, "the upgrade")
    for study, record in records.items():
        record.submit_scores(study[:3], 1, "after")
        record.submit_statistic(study[:3], "after")

    assert "upgrade_required" in run_command("run", down_site.path, command=old_command, check=False).stderr
    restart_site(down_site, NEW_COMMAND, records)
    for study, record in records.items():
        study.stop_trainers()
        record.check_record()
        merges = [entry["format_version"] for entry in study.assert_agreement() if entry["updates"]]
        assert merges == sorted(merges) and set(merges) == {LEDGER_FORMAT_VERSION - 1, LEDGER_FORMAT_VERSION}
    for site in consortium.peers:
        assert site.stop() == 0
    map_in_parallel(lambda site: run_command("verify", site.path), [sites[0], down_site])
