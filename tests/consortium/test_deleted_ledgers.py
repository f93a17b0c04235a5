"""Every final member of a deleted study gets and keeps its whole ledger."""

import shutil

import pytest

from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from swarmledger.storage.disk import DATABASE_NAME
from tests.cli.test_withdrawal import merge_updates
from tests.consortium.test_open_site_bugs import create_replicated_study, delete_study, wait_for_study_state
from tests.support.cluster import run_command, wait_until

pytestmark = pytest.mark.slow


def read_ledger(study_peer):
    with SiteReader(Site(study_peer.path)) as reader:
        return reader.database_error, reader.history.state.entry_hash, reader.open_state.position


def put_score(study_peer):
    round_number = study_peer.get_status()["committed_round"]
    body = {"sample_count": 10, "metrics": {"auc": 0.5}}
    wait_until(lambda: study_peer.request("PUT", f"/v1/rounds/{round_number}/evaluation", body))


def create_deleted_study(consortium, offline_sites=()):
    study = create_replicated_study(consortium, max_rounds=1, min_updates=2)
    for site in offline_sites:
        site.stop()
    merge_updates(study, [peer for peer in study if peer.site not in offline_sites])
    put_score(study[0])
    delete_study(consortium, study[:2])
    return study


def wait_for_ledger(consortium, study_peer, expected_ledger):
    wait_for_study_state(consortium, study_peer.site, "deleted")
    wait_until(lambda: read_ledger(study_peer) == expected_ledger, "the whole ledger")
    run_command("verify", study_peer.site.path)


def is_check_passed(site):
    return run_command("status", site.path, "--check", check=False).returncode == 0


def test_member_that_was_offline_until_the_deletion_gets_the_whole_ledger(create_consortium):
    consortium = create_consortium(3)
    study = create_deleted_study(consortium, consortium[2:])
    consortium[2].start()
    wait_for_study_state(consortium, consortium[2], "deleted")
    assert read_ledger(study[2])[:2] == read_ledger(study[0])[:2]
    wait_for_ledger(consortium, study[2], read_ledger(study[0]))


def test_member_gets_the_scores_that_it_missed_between_the_finish_and_the_deletion(create_consortium):
    consortium = create_consortium(3)
    study = create_replicated_study(consortium, max_rounds=1, min_updates=2)
    merge_updates(study, study.peers)
    study[2].wait_for_state("finished")
    consortium[2].stop()
    put_score(study[0])
    delete_study(consortium, study[:2])
    consortium[2].start()
    wait_for_ledger(consortium, study[2], read_ledger(study[0]))


def test_ledger_survives_the_loss_of_each_copy_in_turn(create_consortium):
    consortium = create_consortium(3)
    study = create_deleted_study(consortium)
    expected_ledger = read_ledger(study[0])
    damages = (
        lambda peer: (shutil.rmtree(peer.path), shutil.rmtree(peer.site.data_path)),
        lambda peer: shutil.rmtree(peer.data_path),
        lambda peer: (peer.data_path / DATABASE_NAME).write_bytes(b"corrupt" * 1000),
    )
    for peer, damage_copy in zip(study, damages, strict=True):
        wait_for_ledger(consortium, peer, expected_ledger)
        peer.site.stop()
        damage_copy(peer)
        peer.site.start()
        wait_until(lambda peer=peer: is_check_passed(peer.site), "the check")
        assert read_ledger(peer)[:2] == expected_ledger[:2]
        wait_for_ledger(consortium, peer, expected_ledger)
        assert not any((peer.data_path / "models").iterdir())


def test_incomplete_ledger_is_reported_until_a_member_serves_it(create_consortium, tmp_path):
    consortium = create_consortium(3)
    study = create_deleted_study(consortium, consortium[2:])
    consortium[1].stop()
    study[0].path.rename(tmp_path / "first")
    consortium[2].start()
    wait_until(lambda: "up to round" in run_command("status", consortium[2].path, "--check", check=False).stdout)
    assert consortium.get_states(consortium[2])["tumor"] == "recovering"
    for arguments in (("verify",), ("log", "--best", "auc", "--mode", "max"), ("audit", "--without", "site-1")):
        assert "lacks the last records" in run_command(*arguments, study[2].path, check=False).stderr
    consortium[1].start()
    wait_for_ledger(consortium, study[2], read_ledger(study[1]))


def test_ledger_that_no_member_has_fails_no_check(create_consortium):
    consortium = create_consortium(3)
    study = create_deleted_study(consortium)
    for peer in study:
        peer.site.stop()
        shutil.rmtree(peer.path)
    consortium.start()
    for peer in study:
        wait_until(lambda peer=peer: is_check_passed(peer.site), "the check")
        assert not peer.path.exists()


def test_check_before_an_erasure_repairs_the_copies_that_running_members_have_lost(create_consortium):
    consortium = create_consortium(3)
    study = create_deleted_study(consortium)
    expected_ledger = read_ledger(study[0])
    for peer in study:
        wait_for_ledger(consortium, peer, expected_ledger)
    shutil.rmtree(study[1].data_path)
    (study[2].data_path / DATABASE_NAME).write_bytes(b"corrupt" * 1000)
    wait_until(lambda: is_check_passed(consortium[0]), "the check")
    assert [read_ledger(peer) for peer in study] == [expected_ledger] * 3


def test_check_before_an_erasure_fails_unless_a_majority_of_other_members_serves_the_ledger(create_consortium):
    consortium = create_consortium(3)
    study = create_deleted_study(consortium)
    wait_until(lambda: is_check_passed(consortium[0]), "the check")
    with Site(study[2].path).lock():
        result = run_command("status", consortium[0].path, "--check", check=False)
        assert result.returncode == 1 and "study tumor: too few members have confirmed" in result.stdout
        run_command("status", consortium[0].path, "--check", "--no-verify")


def test_site_creates_no_directory_until_a_member_has_the_ledger(create_consortium):
    """The third site has the study's draft, but not its finish."""
    consortium = create_consortium(3)
    study = create_deleted_study(consortium, consortium[2:])
    for peer in study[:2]:
        peer.site.stop()
    shutil.rmtree(study[0].path)
    consortium.start([consortium[0], consortium[2]])
    wait_until(lambda: "after 0.5.0" in run_command("status", consortium[0].path, "--check", check=False).stdout)
    shutil.rmtree(study[1].path)
    consortium[1].start()
    assert not study[0].path.exists()
    wait_until(lambda: is_check_passed(consortium[0]), "the check")
    run_command("verify", consortium[0].path)


def test_verify_lists_no_missing_model_of_a_deleted_study(create_consortium):
    consortium = create_consortium(3)
    create_deleted_study(consortium)
    result = run_command("verify", consortium[0].path)
    assert "tumor is valid" in result.stdout and "lacks" not in result.stdout
