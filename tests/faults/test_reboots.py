"""Reboots that need no operator, because of `max_rollback_count` or a `vote_witness`."""

import pytest

from tests.faults.test_rollbacks import assert_recovery, roll_back_with_one_witness
from tests.support.cluster import run_command
from tests.support.invariants import check_invariants

pytestmark = pytest.mark.slow


def set_vote_witness(peer, path):
    with open(peer.path / "peer.toml", "a") as file:
        file.write(f'vote_witness = "{path}"\n')


def test_rounds_resume_after_all_sites_reboot_and_one_stays_down(create_study):
    cluster = create_study(5, max_rollback_count=1)
    round_number = cluster.get_committed_round()
    for peer in cluster:
        peer.reboot()
    cluster.start(cluster[:4])
    for peer in cluster[:4]:
        peer.wait_until_voting()
    cluster.wait_for_round(round_number + 4)
    cluster[4].start()
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


def test_vote_witness_confirms_a_reboot_and_detects_a_rollback(create_study, tmp_path):
    cluster = create_study(3, start=False)
    (tmp_path / "witness").mkdir()
    set_vote_witness(cluster[1], tmp_path / "witness")
    cluster.start()
    cluster.start_trainers()
    cluster.wait_until_merged(cluster)
    cluster[2].kill()
    cluster[1].reboot()
    cluster[1].start()
    cluster.wait_for_more_rounds(2)
    roll_back_with_one_witness(cluster)
    cluster[1].reboot()
    result = run_command("confirm-disk", cluster[1].path, "--accept-vote-loss", check=False)
    assert "known to have lost votes" in result.stderr
    cluster.start()
    assert_recovery(cluster, cluster[1])


def test_unusable_vote_witness_is_refused(create_study, tmp_path):
    cluster = create_study(2, start=False)
    cases = ("data/witness", "inside the site directory"), (tmp_path / "missing", "is no directory")
    for peer, (path, expected) in zip(cluster, cases, strict=True):
        set_vote_witness(peer, path)
        assert expected in run_command("run", peer.path, check=False).stderr
