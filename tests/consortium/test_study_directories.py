"""A leftover in studies/ stops no start, and a backup needs the directory of each deleted study."""

import shutil

import pytest

from tests.consortium.test_deleted_ledgers import create_deleted_study, is_check_passed
from tests.consortium.test_founding import get_error
from tests.support.cluster import run_command, wait_until

pytestmark = pytest.mark.slow


def test_temporary_directory_of_a_killed_export_stops_no_start(create_consortium):
    site = create_consortium(1)[0]
    site.stop()
    (directory_path := site.path / "studies" / ".swarmledger-0a.tmp").mkdir(parents=True)
    (file_path := site.path / "studies" / ".swarmledger-0b.tmp").touch()
    site.start()
    site.wait_for_state("ready")
    assert directory_path.is_dir() and not file_path.exists()


def test_backup_without_a_deleted_study_fails_unless_no_member_has_its_ledger(create_consortium, tmp_path):
    consortium = create_consortium(3)
    study, site = create_deleted_study(consortium), consortium[0]
    wait_until((site.data_path / "deleted-studies").exists, "the record of the deletion")
    for peer in study:
        peer.site.stop()
    run_command("verify", backup_path := shutil.copytree(site.path, tmp_path / "backup"))
    shutil.rmtree(backup_path / "studies" / "tumor")
    assert "tumor is missing or incomplete" in get_error("verify", backup_path)
    for peer in study:
        shutil.rmtree(peer.path)
    consortium.start()
    wait_until(lambda: is_check_passed(site), "the check")
    wait_until(lambda: run_command("verify", site.path, check=False).returncode == 0, "the verification")
