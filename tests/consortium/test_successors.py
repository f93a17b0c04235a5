"""A successor keeps what its predecessor's `study.toml` does not say: the swept values and the invited sites."""

import pytest

from harness.polling import wait_until
from harness.processes import run_command, run_json_command
from tests.consortium.test_founding import get_error

pytestmark = pytest.mark.slow


def test_successor_keeps_its_fold_and_its_sites(create_consortium):
    consortium, members = create_consortium(3), ("--members", "site-0000,site-0001")
    proposal_id = consortium.propose_study("cv", "--sweep", "training.fold=0,1", *members, training={"fold": 0})
    consortium.approve_proposal(proposal_id, consortium[1:2])
    fold = consortium.get_study("cv-1", consortium[:2])
    fold.wait_for_round(0)
    path = consortium.directory / "next.toml"
    command = "study", "create", consortium[0].path, path, "--continue-from", fold[0].path, "--round", 0
    path.write_text('name = "next"\n[training]\nfold = 0\n')
    assert "training.fold from 1 to 0" in get_error(*command, *members)
    path.write_text('name = "next"\n[training]\nfold = 1\nrate = 2\n')
    assert " ".join(members) in get_error(*command)
    assert "training.rate from unset to 2" in run_command(*command, *members).stdout
    path.write_text('name = "other"\n[training]\nfold = 0\n')
    response = run_json_command(*command, *members, "--allow-setting-changes")
    assert "training.fold from 1 to 0" in response["changed_settings"]


def test_successor_invites_a_removed_site_only_by_name(create_consortium):
    consortium = create_consortium(3)
    study = consortium.create_study("first")
    study.start_trainers()
    wait_until(lambda: all(len(peer.get_status()["members"]) == 3 for peer in study), "all members")
    for peer in study[:2]:
        run_command("member", "remove", peer.path, study[2].name)
    wait_until(lambda: len(study[0].get_status()["members"]) == 2, "the removal")
    path = consortium.directory / "next.toml"
    path.write_text('name = "next"\n')
    command = "study", "create", consortium[0].path, path, "--continue-from", study[0].path, "--round", 0
    error = get_error(*command)
    assert "has removed site-0002" in error and "--members site-0000,site-0001," in error
    run_command(*command, "--members", "site-0000,site-0001,site-0002")
