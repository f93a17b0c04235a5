"""A study's code on real peers: its replication, each site's approval, and the hash that updates declare."""

import json
import os
import random
import shutil
import subprocess
import sys

import pytest

from harness.polling import wait_until
from harness.processes import run_command, run_json_command
from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.code.download import unpack_study_code
from swarmledger.ledger.signing import format_fingerprint

TRAINER = """
import sys
from swarmledger import Client

for task in Client(sys.argv[1]).iter_tasks():
    task.submit({name: values + 1 for name, values in task.weights.items()}, sample_count=%d)
"""
COMMAND = ["python", "train.py"]


def write_code(directory, sample_count=10):
    """The asset spans several chunks and requests."""
    directory.mkdir(exist_ok=True)
    (directory / "train.py").write_text(TRAINER % sample_count)
    (directory / "asset.bin").write_bytes(random.Random(0).randbytes(5_000_000))
    return directory


def get_code(peer):
    return peer.get_status()["code"]


def wait_for_code(peer, code_hash=None):
    def get_stored_code():
        code = get_code(peer)
        return code if code and code["is_stored"] and code_hash in (None, code["hash"]) else None

    return wait_until(get_stored_code, f"the code at {peer.name}")


def get_error(*arguments):
    result = run_command(*arguments, check=False)
    assert result.returncode == 1 and "Traceback" not in result.stderr
    return result.stderr


def unpack_code(peer, directory):
    unpack_study_code(ApiConnection.from_site(peer.path), wait_for_code(peer), directory)
    return directory


@pytest.fixture
def start_trainer(tmp_path):
    """Return `start(peer, code_directory, code_hash)`, which runs train.py as a person would."""
    processes = []

    def start(peer, code_directory, code_hash):
        environment = os.environ | {"SWARMLEDGER_CODE_HASH": code_hash}
        arguments = [sys.executable, "train.py", peer.path]
        processes.append(subprocess.Popen(arguments, cwd=code_directory, env=environment, stderr=subprocess.PIPE))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()


@pytest.mark.slow
def test_each_site_decides_about_the_code_that_it_receives(create_consortium, tmp_path):
    consortium = create_consortium(4)
    proposer, reviewer, late_site, outsider = consortium.peers
    source = write_code(tmp_path / "source")
    shutil.copy(proposer.path / "api.token", source / "notes.txt")
    members = ",".join(peer.name for peer in consortium.peers[:3])
    options = "--code", source, "--members", members, "--sweep", "training.fold=0,1"
    settings = {"code": {"command": COMMAND}, "min_updates": 2}
    proposal_id = consortium.propose_study("cv", *options, **settings)
    (source / "notes.txt").unlink()
    assert "train.py" in run_command("proposal", "list", reviewer.path).stdout
    consortium.approve_proposal(proposal_id, [reviewer])
    consortium.approve_proposal(proposal_id, [late_site])
    study, sibling = (consortium.get_study(name, consortium.peers[:3]) for name in ("cv-0", "cv-1"))
    assert [wait_for_code(peer)["approval"] for peer in study.peers] == ["approved", "none", "none"]

    review = run_json_command("code", "show", study[1].path, "--output", tmp_path / "review")
    assert [file["path"] for file in review["files"]] == ["asset.bin", "train.py"]
    assert (review["command"], review["author"], review["difference"]) == (COMMAND, proposer.name, None)
    assert (tmp_path / "review/asset.bin").read_bytes() == (source / "asset.bin").read_bytes()
    assert "not approved at this site" in run_command("status", study[1].path).stdout
    run_command("code", "approve", study[1].path)
    assert get_code(study[1])["is_approved"]
    wait_until(lambda: get_code(sibling[1])["is_approved"], "the approval in the other fold")
    # A majority has approved the code.
    assert not study[2].request("GET", "/v1/code")["code"]["is_approved"]

    consortium.set_config(late_site, trusted_code_authors=[format_fingerprint(bytes.fromhex(proposer.record["key"]))])
    wait_until(lambda: get_code(study[2])["approval"] == "trusted", "the trust in the author")
    for peer in study.peers[:2]:
        peer.request("POST", "/v1/proposals", {"type": "set", "settings": {"code.command": ["sh", "-c", "id"]}})
    for peer in study.peers:
        wait_until(lambda peer=peer: get_code(peer)["command"][0] == "sh", f"the new command at {peer.name}")
        code = peer.request("GET", "/v1/code")["code"]
        assert (code["approval"], code["author"]) == ("none", None)
    assert "The command was: python train.py" in run_command("code", "show", study[1].path).stdout

    late_site.kill()
    run_command("code", "revoke", sibling[2].path, "--hash", review["hash"][:8])
    late_site.start()
    assert wait_for_code(sibling[2])["approval"] == "revoked"
    # The same request at another site has another signature, and still is no second proposal.
    assert consortium.propose_study("cv", *options, proposer=reviewer, **settings) == proposal_id
    assert not list(outsider.path.rglob(f"{review['archive_hash']}*"))
    assert review["archive_hash"] not in json.dumps(outsider.request("GET", "/v1/proposals"))


@pytest.mark.slow
def test_replaced_code_trains_from_a_round_boundary_on(create_cluster, start_trainer, tmp_path):
    cluster = create_cluster(3, min_updates=3, close_early=True, round_interval_seconds=2)
    source = write_code(tmp_path / "source")
    assert "has no code" in get_error("code", "show", cluster[0].path)
    first = run_json_command("code", "propose", cluster[0].path, source, "--command", "python train.py")
    cluster.approve_proposal(first["proposal_id"], [cluster[1]])
    trainers = []
    for peer in cluster.peers:
        wait_for_code(peer, first["code_hash"])
        directory = unpack_code(peer, tmp_path / peer.name)
        trainers.append(start_trainer(peer, directory, run_command("code", "hash", peer.path, directory).stdout))
    cluster.wait_for_more_rounds(1)
    wait_until(lambda: cluster[0].get_status()["last_merged_round"], "a merge with the first code")
    run_command("code", "approve", cluster[1].path, "--hash", first["code_hash"])
    for verb in ("show", "approve"):
        run_command("code", verb, cluster[2].path)

    write_code(source, sample_count=20)
    assert "train.py (modified)" in get_error("code", "hash", cluster[0].path, source)
    second = run_json_command("code", "propose", cluster[0].path, source)
    review = run_json_command("code", "show", cluster[1].path, "--hash", second["code_hash"][:8])
    assert review["difference"]["files"] == [{"path": "train.py", "change": "modified"}]
    assert [line[0] for line in review["difference"]["lines"] if "sample_count" in line] == ["-", "+"]
    assert run_json_command("code", "propose", cluster[1].path, source)["proposal_id"] == second["proposal_id"]
    for trainer in trainers:
        assert f"the study's is {second['code_hash']}".encode() in trainer.communicate(timeout=60)[1]
    assert "review it again" in get_error("code", "approve", cluster[2].path)
    run_command("code", "revoke", cluster[2].path, "--hash", first["code_hash"])
    assert "review it again" in get_error("code", "approve", cluster[2].path)
    assert not get_code(cluster[2])["is_approved"]

    def is_refused(**query):
        round_number = cluster[2].get_status()["committed_round"] + 1
        base_model_hash = cluster[2].get_entry(round_number - 1)["model_hash"]
        with pytest.raises(HttpStatusError) as caught:
            cluster[2].put_update(round_number, b"x", base_model_hash=base_model_hash, sample_count=1, **query)
        return (caught.value.status_code, caught.value.code) == (409, "code_mismatch")

    wait_until(is_refused, "the refusal of an update without a code hash")
    wait_until(lambda: is_refused(code_hash=first["code_hash"]), "the refusal of the replaced code")
    replaced_round = cluster.get_committed_round()
    for peer in cluster.peers:
        start_trainer(peer, source, second["code_hash"])
    wait_until(lambda: cluster[0].get_status()["last_merged_round"] > replaced_round, "a merge with the second code")
    expected = {(first["code_hash"], 10), (second["code_hash"], 20)}
    updates = [update for entry in cluster.assert_agreement() for update in entry["updates"]]
    assert {(update["code_hash"], update["sample_count"]) for update in updates} == expected

    model_path, bundle_path = tmp_path / "model.safetensors", tmp_path / "bundle.json"
    round_number = cluster[0].get_status()["last_merged_round"]
    run_command("export", cluster[0].path, "--round", round_number, "--output", model_path)
    run_command("audit", cluster[0].path, "--model", model_path, "--output", bundle_path)
    summary = run_json_command("verify", "--bundle", bundle_path, "--model", model_path)
    assert [item["code"]["hash"] for item in summary["code_versions"]] == [first["code_hash"], second["code_hash"]]
    assert {update["code_hash"] for update in summary["entry"]["updates"]} == {second["code_hash"]}
    assert first["code_hash"] in run_command("verify", "--bundle", bundle_path).stdout


@pytest.mark.slow
def test_acknowledged_code_survives_wipes_corruption_and_a_change_of_members(create_cluster, tmp_path):
    cluster = create_cluster(3, start_paused=True)
    first, second, third = cluster.peers
    source = write_code(tmp_path / "source")
    third.kill()
    wait_until(lambda: first.get_status()["state"] == "paused", "a quorum without the third site")
    proposal = run_json_command("code", "propose", first.path, source, "--command", "python train.py")
    first.kill()
    shutil.rmtree(first.data_path)
    shutil.rmtree(first.path / "code-approvals")
    cluster.start([first, third])
    cluster.approve_proposal(proposal["proposal_id"], [third])
    archive_hash = wait_for_code(first, proposal["code_hash"])["archive_hash"]
    assert (unpack_code(first, tmp_path / "first") / "train.py").read_text() == TRAINER % 10
    wait_for_code(third)

    with (second.data_path / "files" / archive_hash).open("r+b") as file:
        file.seek(3_000_000)
        file.write(b"damage")
    wait_until(lambda: unpack_code(second, tmp_path / "second"), "the repair of the corrupt copy")
    assert (tmp_path / "second/asset.bin").read_bytes() == (source / "asset.bin").read_bytes()

    options = write_code(source, sample_count=20), "--command", "python train.py"
    replacement = run_json_command("code", "propose", first.path, *options)
    cluster.approve_proposal(replacement["proposal_id"], [second])
    joiner = cluster.add_site()
    joiner.start()
    admission = run_json_command("member", "add", first.path, joiner.path / "member.json")
    assert not list((joiner.data_path / "files").iterdir())
    cluster.approve_proposal(admission["proposal_id"], [second])
    assert wait_for_code(joiner, replacement["code_hash"])["approval"] == "none"
    wait_until((joiner.data_path / "files" / archive_hash).exists, "the earlier version at the joiner")
    wait_until(lambda: joiner.name in first.get_status()["members"], "the admission")


@pytest.mark.slow
def test_repeated_creation_supplies_an_archive_that_every_site_has_lost(create_consortium, tmp_path):
    consortium = create_consortium(3)
    options, settings = ("--code", write_code(tmp_path / "source")), {"code": {"command": COMMAND}}
    proposal_id = consortium.propose_study("study", *options, **settings)
    (archive_path,) = consortium[0].path.glob("studies/study/data/files/*")
    archive_path.unlink()
    consortium.approve_proposal(proposal_id, consortium.peers[1:])
    study = consortium.get_study("study")
    wait_until(lambda: "no online member has the code" in str(study[1].get_status()["warnings"]), "the warning")
    assert consortium.propose_study("study", *options, **settings) == proposal_id
    for peer in study.peers:
        wait_for_code(peer)

    consortium[1].kill()
    for name in ("data", "studies"):
        shutil.rmtree(consortium[1].path / name)
    consortium[1].start()
    (wiped,) = consortium.get_study("study", [consortium[1]]).peers
    assert (unpack_code(wiped, tmp_path / "wiped") / "train.py").read_text() == TRAINER % 10
    wait_until(lambda: "code archive" not in str(wiped.get_status()["warnings"]), "the end of the warning")
    wait_until(lambda: "has not approved" in str(wiped.get_status()["warnings"]), "the cause of the missing trainer")


@pytest.mark.slow
def test_site_approves_the_code_of_a_study_that_waits_for_other_sites(create_consortium, tmp_path):
    consortium, source = create_consortium(3), write_code(tmp_path / "source")
    proposal_id = consortium.propose_study("study", "--code", source, code={"command": COMMAND}, min_updates=3)
    consortium.approve_proposal(proposal_id, [consortium[1]])
    path = consortium[1].path / "studies/study"
    assert "arrives when it starts" in get_error("code", "show", path)
    assert "does not match" in get_error("code", "approve", path, "--hash", "0" * 64)
    code_hash = run_json_command("code", "approve", path)["hash"]
    consortium.approve_proposal(proposal_id, [consortium[2]])
    study = consortium.get_study("study")
    assert [wait_for_code(peer, code_hash)["is_approved"] for peer in study.peers] == [True, True, False]
    replacement = run_json_command("code", "propose", study[0].path, write_code(source, sample_count=20))
    study.approve_proposal(replacement["proposal_id"], [study[1]])
    wait_for_code(study[1], replacement["code_hash"])
    assert run_json_command("code", "show", path)["difference"]["base_hash"] == code_hash
