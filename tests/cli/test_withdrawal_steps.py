"""Runs the commands that `audit --without` prints, on real peers, until no affected model is left."""

import re
import shlex
import subprocess
from pathlib import Path

import pytest
import safetensors.numpy
import tomlkit

from swarmledger.consortium.withdrawal import apply_consortium_rules
from swarmledger.site.directory import Site
from tests.cli.test_withdrawal import apply_change, merge_updates
from tests.consortium.conftest import create_consortium  # noqa: F401
from tests.consortium.test_former_members import (  # noqa: F401
    create_versioned_consortium,
    format_version,
    old_command,
)
from tests.support.cluster import Cluster, create_weights, wait_until

pytestmark = pytest.mark.slow

SETTINGS = {"min_updates": 3, "close_early": True, "round_interval_seconds": 60}
RETENTION = {"keep_last": 6, "keep_best": {"metric": "mean", "mode": "max"}, "keep_before_first_contribution": True}


def train_study(study, round_count, peers=None):
    """Return the hashes of the merged models."""
    wait_until(lambda: all(len(peer.get_status()["members"]) == len(study) for peer in study), "all members")
    return {study[0].get_entry(merge_updates(study, peers or study.peers))["model_hash"] for _ in range(round_count)}


def pause_study(cli, study):
    """After the end of the training, the change waits for no deadline."""
    for peer in study:
        cli.get_output("end-training", peer.path)
    apply_change(cli, study.peers[:3], "study", "pause")


def list_model_paths(root, model_hashes):
    return [path for path in root.glob("**/data/models/*") if path.name[:64] in model_hashes]


def run_printed_command(cli, command, roots):
    """Run a command of the first site at each of `roots`, and wait until its proposal has ended everywhere."""
    arguments = shlex.split(command)[1:]
    directories = [arguments[2].replace(str(roots[0]), str(root)) for root in roots]
    for directory in directories[: len(roots) // 2 + 1]:
        proposal_id = cli.get_json(*arguments[:2], directory, *arguments[3:])["proposal_id"]

    def has_applied(root, directory):
        if arguments[1] in ("finish", "delete") and Path(directory) != root:
            states = {item["name"]: item["state"] for item in cli.get_json("study", "list", root)["studies"]}
            return states[Path(directory).name] == {"finish": "finished", "delete": "deleted"}[arguments[1]]
        entries = cli.get_json("log", directory)["entries"]
        return any(change["proposal_id"] == proposal_id for entry in entries for change in entry["changes"])

    wait_until(lambda: all(map(has_applied, roots, directories)), command)


def list_printed_commands(output):
    return re.findall(r"(?m)^  For .*? `(.*)`\.$", output)


def create_printed_study(cli, consortium, peers, output, **settings):
    Path("next.toml").write_text(tomlkit.dumps({"name": "next"} | SETTINGS | settings))
    safetensors.numpy.save_file(create_weights(1024), "NEW_MODEL")
    options = shlex.split(re.search("`(.*)`", output.splitlines()[-1])[1])
    proposal_id = cli.get_json("study", "create", peers[0].path, "next.toml", *options)["proposal_id"]
    consortium.approve_proposal(proposal_id, peers[1:])
    return consortium.get_study("next", peers)


def test_printed_steps_delete_the_affected_models_of_every_study(create_consortium, cli):  # noqa: F811
    consortium = create_consortium(4)
    peers, name = consortium.peers[:3], consortium[3].name
    first = consortium.create_study("first", max_rounds=1, **SETTINGS)
    model_hashes = train_study(first, 1)
    first[0].wait_for_state("finished")
    cli.get_output("export", first[0].path, "--round", 1, "--output", "export.safetensors")
    consortium.create_study("exported", peers, weights=safetensors.numpy.load_file("export.safetensors"))
    Path("second.toml").write_text(tomlkit.dumps({"name": "second"} | SETTINGS))
    arguments = "study", "create", peers[0].path, "second.toml", "--continue-from", first[0].path, "--round", 1
    consortium.approve_proposal(cli.get_json(*arguments)["proposal_id"], consortium.peers[1:])
    second = consortium.get_study("second")
    model_hashes |= train_study(second, 1)
    consortium.create_study("foreign", consortium.peers[1:], **SETTINGS)
    pause_study(cli, second)
    apply_change(cli, second.peers[:3], "member", "remove", name)

    wait_until(lambda: cli.get_json("audit", second[0].path, "--without", name)["unchecked_studies"], "the catalog")
    output = cli.get_output("audit", second[0].path, "--without", name)
    assert "The study foreign may have further affected models" in output
    successor = create_printed_study(cli, consortium, peers, output)
    result = cli.get_json("audit", successor[0].path, "--without", name)
    assert result["affected_rounds"].keys() == {"first", "second", "exported"}
    assert all(list_model_paths(peer.path, model_hashes) for peer in peers)
    for command in list_printed_commands(output):
        # A majority of the four members of `first` needs all three sites.
        roots = [peer.path for peer in (consortium.peers if command.endswith("first") else peers)]
        run_printed_command(cli, command, roots)
    wait_until(lambda: not any(list_model_paths(peer.path, model_hashes) for peer in peers), "the deletion")
    result = cli.get_json("audit", successor[0].path, "--without", name)
    assert (result["affected_rounds"], result["deletion_steps"]) == ({}, [])


def test_secure_founder_gets_a_new_model_without_former_members(create_consortium, cli):  # noqa: F811
    consortium = create_consortium(5)
    study = consortium.create_study("secure", max_rounds=1, secure_aggregation=True, **SETTINGS)
    train_study(study, 1)
    study[0].wait_for_state("finished")
    cli.get_output("member", "remove", consortium[4].path, consortium[4].name)
    wait_until(lambda: len(consortium[0].get_status()["members"]) == 4, "the removal")
    result = cli.get_json("audit", study[0].path, "--without", study[3].name)
    assert (result["next_step"], result["successor_members"]) == ("new_model", [peer.name for peer in study.peers[:3]])
    output = cli.get_output("audit", study[0].path, "--without", study[3].name)
    train_study(create_printed_study(cli, consortium, consortium.peers[:3], output, secure_aggregation=True), 1)


def test_printed_steps_in_a_standalone_study_before_and_after_its_finish(tmp_path, cli):
    study = Cluster(tmp_path / "a study", 4, retention=RETENTION, **SETTINGS)
    try:
        study.start()
        peers, name, roots = study.peers[:3], study[3].name, [peer.path for peer in study.peers[:3]]
        cli.get_output("end-training", study[3].path)
        earlier_hashes = train_study(study, 1, peers)
        model_hashes = train_study(study, 2, study.peers[::-1])
        pause_study(cli, study)
        apply_change(cli, peers, "member", "remove", name)
        output = cli.get_output("audit", roots[0], "--without", name)
        run_printed_command(cli, re.search("`(.*)`", output.splitlines()[-1])[1], roots)
        (audit_command,) = list_printed_commands(output)
        settings = cli.get_json("study", "show", roots[0])
        for command in list_printed_commands(cli.get_output(*shlex.split(audit_command)[1:])):
            run_printed_command(cli, command, roots)
        wait_until(lambda: not any(list_model_paths(root, model_hashes) for root in roots), "the deletion")
        assert cli.get_json("study", "show", roots[0]) == settings
        assert cli.get_json("audit", roots[0], "--without", name)["affected_rounds"] == {}

        # The initial model is still there for a founder's withdrawal.
        run_printed_command(cli, shlex.join(["swarmledger", "study", "finish", str(roots[0])]), roots)
        output = cli.get_output("audit", roots[0], "--without", peers[2].name)
        assert "--round 0`" in output and list_model_paths(roots[0], earlier_hashes)
    finally:
        study.close()
    (command,) = list_printed_commands(output)
    subprocess.run(command, shell=True, check=True)
    assert not list_model_paths(roots[0], earlier_hashes)
    assert cli.get_json("audit", roots[0], "--without", peers[2].name)["affected_rounds"] == {}


def test_private_study_continues_from_an_earlier_study_of_its_data_set(create_consortium, cli):  # noqa: F811
    pytest.importorskip("dp_accounting")
    from tests.faults.test_privacy import BUDGET

    consortium = create_consortium(3)
    settings, options = {"start_paused": True, "privacy": BUDGET}, ()
    for name in ("first", "second"):
        consortium.approve_proposal(consortium.propose_study(name, *options, **settings), consortium.peers[1:])
        study = consortium.get_study(name)
        for peer in study:
            peer.wait_for_state("paused")
        apply_change(cli, study.peers[:2], "study", "finish")
        options = options or ("--continue-from", study[0].path, "--round", 0)
    result = cli.get_json("audit", options[1], "--without", consortium[2].name) | {"next_step": "successor"}
    next_step = apply_consortium_rules(Site(study[0].path), result)["next_step"]
    exit_code, _, error = cli.invoke(*consortium.list_creation_arguments("third", *options, **settings))
    assert (next_step, exit_code) == ("successor", 0), error


def test_printed_steps_keep_the_unaffected_final_model(create_consortium, cli):  # noqa: F811
    consortium = create_consortium(4)
    study, roots = consortium.create_study("first", **SETTINGS), [peer.path for peer in consortium]
    cli.get_output("end-training", study[3].path)
    for _ in range(3):
        train_study(study, 1, study.peers[:3])
    base_round, model_hashes = study.get_committed_round(), train_study(study, 1, study.peers[::-1])
    final_model = study[0].get_model(base_round)
    pause_study(cli, study)
    apply_change(cli, study.peers[:3], "study", "revert", "--round", base_round)
    arguments = "audit", study[0].path, "--without", study[3].name
    run_printed_command(cli, f"swarmledger study finish {study[0].path}", roots)
    for rounds, message in ((base_round, "has the newest model"), ("1-999", "round 999 is not committed")):
        exit_code, _, error = cli.invoke("study", "drop", study[0].path, rounds)
        assert exit_code == 1 and message in error
    (command,) = list_printed_commands(cli.get_output(*arguments))
    run_printed_command(cli, command, roots)
    wait_until(lambda: not any(list_model_paths(root, model_hashes) for root in roots), "the deletion")
    assert cli.get_json(*arguments)["affected_rounds"] == {}
    assert study[0].get_model(study.get_committed_round()) == final_model
    assert all(study[0].get_model(number) for number in range(base_round))
    cli.get_output("verify", roots[0])


def test_printed_steps_export_and_delete_if_the_remaining_sites_are_no_majority(
    create_versioned_consortium,  # noqa: F811
    cli,
):
    consortium = create_versioned_consortium(3)
    study = consortium.create_study("first", consortium.peers[:2], **SETTINGS | {"min_updates": 1})
    cli.get_output("end-training", study[1].path)
    train_study(study, 1, study.peers[:1])
    base_round, model_hashes = study.get_committed_round(), train_study(study, 1, study.peers[::-1])
    final_model = study[0].get_model(base_round)
    pause_study(cli, study)
    apply_change(cli, study.peers, "study", "revert", "--round", base_round)
    apply_change(cli, study.peers, "study", "finish")
    consortium[1].stop()
    apply_change(cli, consortium.peers[::2], "member", "remove", consortium[1].name)

    arguments = "audit", study[0].path, "--without", study[1].name
    output = cli.get_output(*arguments)
    assert f"the unaffected rounds {study.get_committed_round()}, " in output
    export_command, deletion_command = list_printed_commands(output)
    cli.get_output(*shlex.split(export_command)[1:])
    run_printed_command(cli, deletion_command, [consortium[0].path])
    wait_until(lambda: not list_model_paths(consortium[0].path, model_hashes), "the deletion")
    assert Path(shlex.split(export_command)[-1]).read_bytes() == final_model
