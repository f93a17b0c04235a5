"""`verify` passes only a backup from which the site can be restored."""

import shutil

import pytest

from harness.polling import wait_until
from harness.processes import run_command
from tests.consortium.test_founding import get_error

pytestmark = pytest.mark.slow


def finish_study(consortium):
    study = consortium.create_study("study", max_rounds=1)
    study.start_trainers()
    for peer in study.peers:
        peer.wait_for_state("finished")
    study.stop_trainers()
    return study


def test_backup_with_a_link_into_the_running_site_fails(create_consortium, tmp_path):
    consortium = create_consortium(2)
    finish_study(consortium)
    site = consortium[0]
    site.stop()
    for index, name in enumerate(("studies/study/data", "studies/study", "studies", "data", "identity.key")):
        (site.path / name).rename(target_path := tmp_path / f"other-disk-{index}")
        (site.path / name).symlink_to(target_path)
        run_command("verify", site.path)
        linked_path = shutil.copytree(site.path, tmp_path / f"linked-{index}", symlinks=True)
        assert f"{linked_path / name} is a link to {target_path}" in get_error("verify", linked_path)
        run_command("verify", shutil.copytree(site.path, tmp_path / f"complete-{index}"))
    run_command("verify", site.path.rename(tmp_path / "renamed"))


def test_backup_without_a_file_that_the_peer_needs_fails(create_cluster, tmp_path):
    cluster = create_cluster(2)
    cluster.wait_for_round(0)
    cluster[0].wait_for_state("ready")
    cluster[0].stop()
    backup_path = shutil.copytree(cluster[0].path, tmp_path / "backup")
    for name in ("identity.key", "api.token", "read.token"):
        run_command("verify", backup_path)
        (backup_path / name).write_bytes(b"")
        assert name in get_error("verify", backup_path)
        (backup_path / name).unlink()
        assert name in get_error("verify", backup_path)
        shutil.copy2(cluster[0].path / name, backup_path)
    shutil.copy2(cluster[1].path / "identity.key", backup_path)
    assert "belongs to" in get_error("verify", backup_path)


def test_copy_of_the_link_to_a_site_is_no_backup(create_cluster, tmp_path):
    site = create_cluster(1)[0]
    site.stop()
    (site.path / "data").symlink_to((site.path / "data").rename(tmp_path / "data"))
    site.path.symlink_to(real_path := site.path.rename(tmp_path / "moved"))
    run_command("verify", real_path)
    site.start()
    wait_until(site.get_status, "the peer's start")
    for path in (site.path, real_path):
        run_command("verify", path)
    (backup_path := tmp_path / "backup").symlink_to(real_path)
    assert f"{backup_path} is a link to {real_path}" in get_error("verify", backup_path)


def test_link_to_a_site_that_runs_by_its_real_path_is_no_backup(create_cluster, tmp_path):
    site = create_cluster(1)[0]
    site.wait_for_state("ready")
    site.stop()
    (backup_path := tmp_path / "backup").symlink_to(site.path)
    assert f"{backup_path} is a link to {site.path}" in get_error("verify", backup_path)
    (tmp_path / "parent").symlink_to(site.path.parent)
    for path in (site.path, tmp_path / "parent" / site.path.name):
        run_command("verify", path)


def test_backup_without_a_token_of_a_study_fails(create_consortium, tmp_path):
    consortium = create_consortium(2)
    finish_study(consortium)
    consortium[0].stop()
    for name in ("api.token", "read.token"):
        run_command("verify", backup_path := shutil.copytree(consortium[0].path, tmp_path / name))
        (token_path := backup_path / "studies" / "study" / name).unlink()
        assert str(token_path) in get_error("verify", backup_path)


@pytest.mark.parametrize("work_directory", ["agent", "cluster/work"])
def test_backup_with_a_link_to_the_local_tensors_of_the_agent_fails(create_cluster, tmp_path, work_directory):
    site = create_cluster(1)[0]
    site.wait_for_state("ready")
    site.stop()
    (site.path / "agent.toml").write_text(f'work_directory = "{work_directory}"\n')
    (state_path := site.path / work_directory / "study" / "state").mkdir(parents=True)
    (tensor_path := state_path / "local-tensors-study-key.safetensors").write_bytes(b"head")
    for index, path in enumerate((tensor_path, state_path, site.path / work_directory)):
        path.symlink_to(target_path := path.rename(tmp_path / f"other-disk-{index}"))
        run_command("verify", site.path)
        linked_path = shutil.copytree(site.path, tmp_path / f"linked-{index}", symlinks=True)
        assert f"{linked_path / path.relative_to(site.path)} is a link to {target_path}" in get_error(
            "verify", linked_path
        )
        run_command("verify", shutil.copytree(site.path, tmp_path / f"complete-{index}"))


def test_backup_with_a_broken_link_to_local_tensors_fails(create_cluster, tmp_path):
    """As on a backup server, which has neither the original nor the link's target."""
    site = create_cluster(1)[0]
    site.wait_for_state("ready")
    site.stop()
    backup_path = shutil.copytree(site.path, tmp_path / "backup")
    (backup_path / "agent").mkdir()
    (backup_path / "agent" / "notes").symlink_to(tmp_path / "absent")
    run_command("verify", backup_path)
    shutil.rmtree(backup_path / "agent")
    tensor_name = "agent/study/state/local-tensors-study-key.safetensors"
    for name in ("local-tensor-history", "agent", "agent/study", "agent/study/state", tensor_name):
        (path := backup_path / name).parent.mkdir(exist_ok=True)
        path.symlink_to(tmp_path / "absent")
        assert f"{path} is a link to {tmp_path / 'absent'}, which does not exist" in get_error("verify", backup_path)
        path.unlink()
    run_command("verify", backup_path)


def test_link_outside_the_site_fails_no_backup(create_cluster, tmp_path):
    site = create_cluster(1)[0]
    site.wait_for_state("ready")
    site.stop()
    (site.path / "agent.toml").write_text('work_directory = "../work"\n')
    (state_path := tmp_path / "other-disk" / "study" / "state").mkdir(parents=True)
    (state_path / "local-tensors-study-key.safetensors").write_bytes(b"head")
    site.path.with_name("work").symlink_to(tmp_path / "other-disk")
    run_command("verify", backup_path := shutil.copytree(site.path, site.path.with_name("backup")))
    shutil.rmtree(tmp_path / "other-disk")
    run_command("verify", backup_path)
