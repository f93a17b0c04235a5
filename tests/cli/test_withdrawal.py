"""The manual's procedure for a withdrawn consent, on real peers."""

import hashlib
from pathlib import Path

from tests.support.cluster import wait_until
from tests.support.consortium import Consortium

POLICY = {"keep_last": 1, "keep_before_first_contribution": True}


def merge_updates(study, peers):
    """Return the round that merges one update of each of `peers`."""
    round_number = study.get_committed_round(peers) + 1
    for peer in peers:
        peer.wait_for_state("ready")
        wait_until(lambda peer=peer: peer.submit_update(round_number), f"the update of {peer.name}")
    study.wait_for_round(round_number, peers)
    assert len(peers[0].get_entry(round_number)["updates"]) == len(peers)
    return round_number


def apply_change(cli, peers, group, command, *arguments):
    for peer in peers:
        proposal_id = cli.get_json(group, command, peer.path, *arguments)["proposal_id"]

    def is_applied():
        entries = cli.get_json("log", peers[0].path)["entries"]
        return any(change["proposal_id"] == proposal_id for entry in entries for change in entry["changes"])

    wait_until(is_applied, f"{group} {command}")


def test_audit_names_the_model_without_a_site_across_a_revert_and_a_successor(tmp_path, cli):
    consortium = Consortium(tmp_path / "consortium", 3)
    try:
        consortium.start()
        settings = {"min_updates": 2, "close_early": True, "round_interval_seconds": 60, "retention": POLICY}
        study = consortium.create_study("first", **settings)
        wait_until(lambda: all(len(peer.get_status()["members"]) == 3 for peer in study), "all members")
        path, peers, name = study[0].path, study.peers[:2], study[2].name
        cli.get_output("end-training", study[2].path)
        for _ in range(3):
            base_round = merge_updates(study, peers)
        assert cli.get_json("audit", path, "--without", name)["next_step"] == "none"
        for _ in range(2):
            last_round = merge_updates(study, study.peers[::-1])

        result = cli.get_json("audit", path, "--without", name)
        assert (result["round"], result["next_step"]) == (base_round, "revert")
        assert result["affected_rounds"] == {"first": [last_round]} and "Remove these members" in result["notes"][0]
        cli.get_output("export", path, "--round", base_round, "--output", "model.safetensors")
        assert hashlib.sha256(Path("model.safetensors").read_bytes()).hexdigest() == result["model_hash"]
        first_result = cli.get_json("audit", path, "--without", name, "--without", peers[1].name)
        assert first_result["model_hash"] == peers[0].get_entry(0)["model_hash"]
        assert "the names are site-0000" in cli.get_error("audit", path, "--without", "unknown")
        assert "either --model" in cli.get_error("audit", path)

        options = "--continue-from", path, "--round", last_round, "--members", ",".join(peer.name for peer in peers)
        Path("second.toml").write_text('name = "second"\nmin_updates = 2\n')
        proposal_id = cli.get_json("study", "create", consortium[0].path, "second.toml", *options)["proposal_id"]
        consortium.approve_proposal(proposal_id, [consortium[1]])
        successor_path = consortium.get_study("second", consortium.peers[:2])[0].path
        result = cli.get_json("audit", successor_path, "--without", name)
        assert (result["study"], result["round"], result["next_step"]) == ("first", base_round, "successor")
        assert result["affected_rounds"]["second"] == [0]

        # The changes then commit without waiting for a deadline.
        for peer in study:
            cli.get_output("end-training", peer.path)
        apply_change(cli, [study[2]], "member", "remove", name)
        apply_change(cli, peers, "study", "revert", "--round", base_round)
        result = cli.get_json("audit", path, "--without", name)
        assert (result["round"], result["next_step"]) == (result["committed_round"], "none")
        assert (result["affected_rounds"], result["notes"]) == ({"second": [0]}, [])
    finally:
        consortium.close()
    Path("other/studies").mkdir(parents=True)
    for file_name in ("peer.toml", "genesis.json"):
        (consortium[0].path / file_name).rename(Path("other") / file_name)
    successor_path.rename(moved_path := Path("other/studies/second"))
    assert "--predecessor" in cli.get_error("audit", moved_path, "--without", name)
    output = cli.get_output("audit", moved_path, "--without", name, "--predecessor", path)
    assert f"--members {peers[0].name},{peers[1].name}`" in output
    output = cli.get_output("audit", moved_path, "--without", name, "--without", peers[1].name, "--predecessor", path)
    assert f"--members {peers[0].name}`" in output
