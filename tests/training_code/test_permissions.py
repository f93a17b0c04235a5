"""A site's decisions about code and its trainers' tokens, under read errors, links and restores."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from harness.processes import run_command, run_json_command
from swarmledger.code.approvals import ApprovalStore
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.code import compute_code_hash, sign_code
from swarmledger.ledger.settings import StudyCode
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.site import tokens
from swarmledger.site.directory import Site
from swarmledger.site.permissions import check_restored_permissions
from swarmledger.site.studies import update_study_config

CODE, OTHER_CODE = (StudyCode(("python", name), "0" * 64, 1) for name in ("train.py", "other.py"))
CODE_HASH = compute_code_hash(CODE).hex()


@pytest.fixture
def site(tmp_path):
    run_command("init", tmp_path / "site", "--name", "a", "--outbound-only")
    check_restored_permissions(site := Site(tmp_path / "site"), is_restored=False, is_data_copy=False)
    return site


def read_approval(site, code=CODE):
    return ApprovalStore(site).read_approval(code, b"", "study")[0]


def list_valid_tokens(site):
    return sorted(item.name for item in tokens.list_tokens(site).values() if not tokens.is_suspended(site.path, item))


def trust_own_key(site):
    """Return OTHER_CODE with the site's signature."""
    setting = f'trusted_code_authors = ["{format_fingerprint(site.read_public_key())}"]\n'
    site.config_path.write_text(setting + site.config_path.read_text())
    return sign_code(OTHER_CODE, site.read_private_key(), b"", "study")


def test_read_error_permits_no_code_and_cancels_no_revocation(site):
    store, trusted_code = ApprovalStore(site), trust_own_key(site)
    store.revoke_code(CODE, "study")
    (site.path / f"code-approvals/{CODE_HASH}.json").write_text("")
    assert (read_approval(site), read_approval(site, trusted_code)) == ("unreadable", "trusted")
    assert store.find_prohibition(CODE) and not store.list_decisions()
    store.revoke_code(CODE, "study")
    site.config_path.write_text("misspelled_key = 1\n" + site.config_path.read_text())
    assert (read_approval(site), read_approval(site, trusted_code)) == ("revoked", "none")
    shutil.rmtree(site.path / "code-approvals")
    (site.path / "code-approvals").symlink_to("unmounted")
    assert read_approval(site) == "unreadable"


def test_revocation_of_an_unknown_hash_holds_until_an_approval(site):
    (store := ApprovalStore(site)).revoke_hash(CODE_HASH)
    assert read_approval(site) == "revoked"
    store.approve_code(CODE, None, "study")
    assert read_approval(site) == "approved"


def test_study_behind_a_link_uses_the_directory_of_its_site(site, tmp_path, monkeypatch):
    (tmp_path / "disk/studies/tumor").mkdir(parents=True)
    site.studies_path.symlink_to(tmp_path / "disk/studies")
    update_study_config(site, study_path := site.studies_path / "tumor")
    monkeypatch.chdir(study_path)
    with pytest.raises(SwarmLedgerError, match="cannot find the site"):
        ApprovalStore(Site(Path()))
    with pytest.raises(SwarmLedgerError, match="cannot find the site"):
        tokens.list_tokens(Site(Path()))
    monkeypatch.setenv("PWD", str(study_path))
    ApprovalStore(Site(Path())).revoke_code(CODE, "tumor")
    assert read_approval(site) == "revoked"

    site.studies_path.unlink()
    (tmp_path / "disk/studies").rename(site.studies_path)
    (tmp_path / "current").symlink_to(study_path)
    tokens.create_token(Site(tmp_path / "current"), "gpu", tmp_path / "gpu.token")
    assert [item.study for item in tokens.list_tokens(site).values()] == ["tumor"]


@pytest.mark.parametrize("method", ["replace", "overwrite_changed_files", "snapshot", "backup_without_stamp"])
def test_restore_suspends_the_permissions_until_they_are_confirmed(site, tmp_path, method):
    store, trusted_code, backup_path = ApprovalStore(site), trust_own_key(site), tmp_path / "backup"
    store.approve_code(CODE, None, "study")
    tokens.create_token(site, "old", tmp_path / "old.token")
    check_restored_permissions(site, is_restored=False, is_data_copy=True)
    assert (read_approval(site), list_valid_tokens(site)) == ("approved", ["old"])
    shutil.copytree(site.path, backup_path)
    if method != "snapshot":
        store.revoke_code(CODE, "study")
        tokens.revoke_token(site, "old")
    if method == "overwrite_changed_files":
        # Without the markers, only the stamp shows the restore.
        for path in site.path.glob("*/*.revoked"):
            path.unlink()
        for path in filter(Path.is_file, backup_path.rglob("*")):
            target_path = site.path / path.relative_to(backup_path)
            if not target_path.exists() or target_path.read_bytes() != path.read_bytes():
                target_path.write_bytes(path.read_bytes())
    elif method != "snapshot":
        site.path.rename(tmp_path / "previous")
        shutil.copytree(backup_path, site.path)
    if method == "backup_without_stamp":
        (site.path / "permissions.json").unlink()
    # A revocation before the start must not hide the restore.
    store.revoke_hash("0" * 64)
    check_restored_permissions(site, is_restored=method == "snapshot", is_data_copy=method == "backup_without_stamp")
    assert (read_approval(site), read_approval(site, trusted_code)) == ("suspended", "suspended")

    tokens.create_token(site, "new", tmp_path / "new.token")
    check_restored_permissions(site, is_restored=False, is_data_copy=False)
    listing = run_json_command("confirm-permissions", site.path)
    assert ([item["hash"] for item in listing["code"]], listing["is_suspended"]) == ([CODE_HASH], True)
    assert ([item["name"] for item in listing["tokens"]], list_valid_tokens(site)) == (["old"], ["new"])
    store.approve_code(CODE, None, "study")
    assert (read_approval(site), read_approval(site, trusted_code)) == ("approved", "suspended")
    assert "valid again" in run_command("confirm-permissions", site.path, "--yes").stdout
    assert (read_approval(site, trusted_code), list_valid_tokens(site)) == ("trusted", ["new", "old"])


def start_site(site, is_restored=False):
    """Return the tokens that the peer would accept."""
    check_restored_permissions(site, is_restored=is_restored, is_data_copy=False)
    return {path.read_text() for path in site.path.rglob("*.token")}


@pytest.mark.parametrize("method", ["replace", "overwrite", "snapshot"])
def test_restore_replaces_the_tokens_of_the_site_and_its_studies_once(site, tmp_path, method):
    (study_path := site.studies_path / "tumor").mkdir(parents=True)
    update_study_config(site, study_path)
    (study_path / "api.token").write_text("a" * 64)
    (site.path / "read.token").chmod(0o640)
    previous_tokens = start_site(site)
    assert len(previous_tokens) == 3 and start_site(site) == previous_tokens
    shutil.copytree(site.path, backup_path := tmp_path / "backup")
    if method != "snapshot":
        (study_path / "api.token").write_text("b" * 64)
        start_site(site)
        if method == "replace":
            site.path.rename(tmp_path / "previous")
        shutil.copytree(backup_path, site.path, dirs_exist_ok=True)
        ApprovalStore(site).revoke_hash("0" * 64)
    new_tokens = start_site(site, is_restored=method == "snapshot")
    assert len(new_tokens - previous_tokens) == 3 and start_site(site) == new_tokens
    assert (site.path / "read.token").stat().st_mode & 0o777 == 0o640
    assert read_approval(site) == "suspended"
    run_command("confirm-permissions", site.path, "--yes")
    assert (read_approval(site), start_site(site)) == ("none", new_tokens)


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_later_start_replaces_the_tokens_that_a_full_disk_has_kept(site, tmp_path, monkeypatch, is_snapshot):
    sync_file, previous_tokens = os.fsync, start_site(site)

    def sync_on_full_disk(descriptor):
        if os.path.isfile(descriptor) and os.fstat(descriptor).st_size:
            raise OSError(errno.ENOSPC, "No space left on device")
        sync_file(descriptor)

    site = site if is_snapshot else Site(shutil.copytree(site.path, tmp_path / "restored"))
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", sync_on_full_disk)
        assert start_site(site, is_restored=is_snapshot) == previous_tokens
    run_command("confirm-permissions", site.path, "--yes")
    assert (new_tokens := start_site(site)).isdisjoint(previous_tokens) and start_site(site) == new_tokens


def test_confirmation_before_the_start_keeps_the_tokens_of_a_moved_site(site, tmp_path):
    previous_tokens = start_site(site)
    run_command("confirm-permissions", moved_path := shutil.copytree(site.path, tmp_path / "moved"), "--yes")
    assert start_site(Site(moved_path)) == previous_tokens


@pytest.mark.parametrize("has_stamp", [False, True])
def test_copy_over_the_site_undoes_no_revocation(site, tmp_path, has_stamp):
    (store := ApprovalStore(site)).approve_code(CODE, None, "study")
    tokens.create_token(site, "old", tmp_path / "old.token")
    shutil.copytree(site.path, backup_path := tmp_path / "backup")
    if not has_stamp:
        (backup_path / "permissions.json").unlink()
    store.revoke_code(CODE, "study")
    tokens.revoke_token(site, "old")
    shutil.copytree(backup_path, site.path, dirs_exist_ok=True)
    check_restored_permissions(site, is_restored=False, is_data_copy=True)
    assert (read_approval(site), list_valid_tokens(site)) == ("revoked", [])
    listing = run_json_command("confirm-permissions", site.path, "--yes")
    assert (listing["code"], listing["tokens"]) == ([], [])
    assert (read_approval(site), list_valid_tokens(site)) == ("revoked", [])
    store.approve_code(CODE, None, "study")
    assert read_approval(site) == "approved"


@pytest.mark.parametrize("has_stamp", [False, True])
def test_copy_over_the_site_undoes_no_revocation_of_the_previous_release(site, tmp_path, has_stamp):
    """That release deletes a token's record, and leaves no marker. Its backups have no stamp and an empty lock."""
    tokens.create_token(site, "old", tmp_path / "old.token")
    with site.lock():
        start_site(site)
    shutil.copytree(site.path, backup_path := tmp_path / "backup")
    if not has_stamp:
        (backup_path / "permissions.json").unlink()
        (backup_path / "peer.lock").write_bytes(b"")
    tokens.delete_record(*tokens.list_tokens(site))
    start_site(site)
    shutil.copytree(backup_path, site.path, dirs_exist_ok=True)
    ApprovalStore(site).revoke_hash("0" * 64)
    check_restored_permissions(site, is_restored=False, is_data_copy=True)
    assert (list_valid_tokens(site), read_approval(site)) == ([], "suspended")
    assert (site.path / "read.token").read_text() != (backup_path / "read.token").read_text()


def test_deleted_lock_or_new_data_disk_suspends_nothing(site):
    with site.lock():
        previous_tokens = start_site(site)
    (site.path / "peer.lock").unlink()
    with site.lock():
        start_site(site)
        check_restored_permissions(site, is_restored=False, is_data_copy=True)
    assert (read_approval(site), start_site(site)) == ("none", previous_tokens)
