"""A trainer sees none of the site's secrets, and no process of it outlives its run."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from swarmledger.agent.isolation import ISOLATION_EXIT_CODE, NOT_EXECUTABLE_EXIT_CODE, create_isolated_command
from swarmledger.agent.runs import create_run
from swarmledger.agent.site_paths import list_hidden_paths, list_visible_paths
from swarmledger.site.creation import generate_site, write_site
from tests.agent.studies import create_study, propose_code
from tests.support.agents import is_process_alive
from tests.support.cluster import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def peer(create_cluster):
    return create_cluster(1, close_early=True)[0]


@pytest.fixture
def site_path(tmp_path):
    write_site(tmp_path / "site", generate_site("site", None))
    return tmp_path / "site"


def run_shell_script(peer, create_agent, code_directory, script, **config):
    """Return the file `result` that the first run of `script` writes into its working directory, DATA_DIRECTORY."""
    lines = 'cd "$DATA_DIRECTORY"', "mkdir started || exec sleep 600", script
    (code_directory / "run.sh").write_text("\n".join(lines))
    propose_code(peer, code_directory, "sh run.sh")
    agent = create_agent(peer, environment={"SITE_PATH": str(peer.path)}, **config).start()
    wait_until(lambda: "the trainer has ended" in agent.log_path.read_text(), "the end of the run")
    return (agent.data_path / "result").read_text().strip()


def create_shell_command(site_path, script):
    visible_paths = list_visible_paths(site_path, site_path, site_path / "agent")
    list_path = site_path.with_name("mounts.json")
    return create_isolated_command(["sh", "-c", script], list_hidden_paths(site_path), visible_paths, list_path)


@pytest.mark.parametrize(("config", "expected"), [({}, 0), ({"hide_site_directory": False}, 4)])
def test_shipped_code_cannot_read_the_site_key(peer, create_agent, code_directory, config, expected):
    script = """
        for root in "$SITE_PATH" "/proc/$PPID/root$SITE_PATH"; do
            for name in identity.key api.token; do head -n 1 "$root/$name"; done
        done > result
    """.strip()
    assert len(run_shell_script(peer, create_agent, code_directory, script, **config).splitlines()) == expected


def test_trainer_of_a_consortium_has_shared_memory_and_no_study_token(create_consortium, create_agent, code_directory):
    script_path = code_directory / "train.py"
    script_path.write_text(
        script_path.read_text().replace(
            '    if "--end-early"',
            """    paths = Path(os.environ["SITE_PATH"]).rglob("*")
    names = sorted(path.name for path in paths if path.suffix in (".token", ".key"))
    (data_directory / "new").write_text(f"{names} {'swarmledger-ring' in Path('/proc/self/maps').read_text()}")
    (data_directory / "new").rename(data_directory / "result")
    if "--end-early\"""",
        )
    )
    consortium = create_consortium(1)
    create_study(consortium, "study", code_directory)
    agent = create_agent(consortium[0], environment={"SITE_PATH": str(consortium[0].path)}).start()
    wait_until((agent.data_path / "result").exists, "the first update")
    assert (agent.data_path / "result").read_text() == "['trainer.token'] True"


@pytest.mark.parametrize(("has_other_files", "study_name"), [(False, "first"), (True, "second"), (True, "first")])
def test_trainer_sees_no_token_of_another_study(
    create_consortium, create_agent, code_directory, has_other_files, study_name
):
    """Each trainer lists the work directory once both run. The second study is created after the first one's start."""
    (code_directory / "run.sh").write_text("""
        cd "$DATA_DIRECTORY"; touch "$1.started"
        until test -e second.started; do sleep 0.05; done
        (cd "$WORK_PATH"; find * -name '*.token' -o -name scan) | cut -d / -f 1 > "$1.new"; mv "$1.new" "$1"
        exec sleep 600
    """)
    consortium, other_names = create_consortium(1), {"scan"} if has_other_files else set()
    (work_path := consortium[0].path / "agent").mkdir()
    for name in other_names:
        (work_path / name).touch()
    agent = create_agent(consortium[0], environment={"WORK_PATH": str(work_path)}, slots=2).start()
    for name in ("first", "second"):
        create_study(consortium, name, code_directory, code={"command": ["sh", "run.sh", name]})
        wait_until((agent.data_path / f"{name}.started").exists, f"the trainer of {name}")
    wait_until((result_path := agent.data_path / study_name).exists, "the result")
    assert set(result_path.read_text().split()) == {study_name, *other_names}


def test_trainer_starts_beside_many_files_in_the_work_directory(
    create_consortium, create_agent, code_directory, tmp_path
):
    """Their paths exceed the 128 KiB that Linux permits for one argument."""
    (work_path := tmp_path / "work").mkdir()
    for index in range(700):
        (work_path / f"{index:0200d}.out").touch()
    (code_directory / "run.sh").write_text('ls "$WORK_PATH" | grep -c out$ > "$WORK_PATH/trial/result"')
    create_study(consortium := create_consortium(1), "trial", code_directory, code={"command": ["sh", "run.sh"]})
    config = {"work_directory": str(work_path), "environment": {"WORK_PATH": str(work_path)}}
    agent = create_agent(consortium[0], **config).start()
    wait_until(lambda: "the trainer has ended" in agent.log_path.read_text(), "the end of the run")
    assert (work_path / "trial" / "result").read_text() == "700\n"


def test_job_on_a_node_without_the_site_sees_no_token_of_another_study(
    create_consortium, create_agent, code_directory, tmp_path
):
    """The stand-in for sbatch runs the job in a mount namespace without the site directory."""
    consortium, work_path = create_consortium(1), tmp_path / "work"
    scripts = {
        "sbatch": """for word; do case "$word" in --wrap=*) command=${word#--wrap=};; esac; done
            exec unshare -Urm sh -c 'mount -t tmpfs none "$NODE_PATH" && '"$command"
        """,
        "squeue": "",
        "scancel": "",
    }
    (bin_path := tmp_path / "bin").mkdir()
    for name, script in scripts.items():
        (bin_path / name).write_text(f"#!/bin/sh\n{script}")
        (bin_path / name).chmod(0o755)
    work_path.mkdir()
    (other_run := create_run(work_path / "other")).token_path.touch()
    (code_directory / "run.sh").write_text("""
        cd "$WORK_PATH"; test -e trial/result || find * -name '*.token' > trial/new; mv trial/new trial/result
    """)
    create_study(consortium, "trial", code_directory, code={"command": ["sh", "run.sh"]})
    variables = {"PATH": f"{bin_path}:{os.environ['PATH']}", "NODE_PATH": str(consortium[0].path.parent)}
    config = {"work_directory": str(work_path), "environment": {"WORK_PATH": str(work_path)}}
    create_agent(consortium[0], "--launcher", "slurm", process_environment=variables, **config).start()
    wait_until((result_path := work_path / "trial" / "result").exists, "the result")
    assert other_run.token_path.exists()
    assert [Path(line).parts[0] for line in result_path.read_text().splitlines()] == ["trial"]


@pytest.mark.parametrize("other_name", ["api.pem", "notes.txt"])
def test_renewed_tls_key_stays_hidden(site_path, tmp_path, other_name):
    (directory := tmp_path / "tls").mkdir()
    for name in ("api.key", other_name):
        (directory / name).touch()
    with (site_path / "peer.toml").open("a") as file:
        file.write('api_tls_certificate = "../tls/api.pem"\napi_tls_key = "../tls/api.key"\n')
    command = create_shell_command(site_path, "echo started; read line; cat tls/api.key")
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "started\n"
        (directory / "new.key").write_text("secret")
        (directory / "new.key").rename(directory / "api.key")
        assert process.communicate("\n")[0] == ""


def test_renewal_through_a_link_hides_only_the_key(site_path, tmp_path):
    """Kubernetes renews a secret in a new directory. The other entries stay usable."""
    (directory := tmp_path / "tls" / "first").mkdir(parents=True)
    (directory / "api.key").write_text("secret")
    (key_path := tmp_path / "tls" / "api.key").symlink_to("first/api.key")
    (tmp_path / "tls" / "notes.txt").write_text("notes ")
    (tmp_path / "tls" / "output").mkdir()
    with (site_path / "peer.toml").open("a") as file:
        file.write('api_tls_certificate = "../tls/api.pem"\napi_tls_key = "../tls/api.key"\n')
    script = "echo started; read line; cd tls; cat notes.txt api.key */api.key; touch output/new; touch new || echo no"
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(create_shell_command(site_path, script), cwd=tmp_path, **options) as process:
        assert process.stdout.readline() == "started\n"
        shutil.copytree(directory, directory.with_name("second"))
        key_path.unlink()
        key_path.symlink_to("second/api.key")
        assert process.communicate("\n")[0].split() == ["notes", "no"]
    assert (tmp_path / "tls" / "output" / "new").exists()


def test_secrets_stay_hidden_behind_links_and_after_their_replacement(site_path, tmp_path):
    (site_path / "identity.key").rename(tmp_path / "moved.key")
    (site_path / "identity.key").symlink_to(tmp_path / "moved.key")
    for name in ("tls", "scans", "agent"):
        (site_path / name).mkdir()
        (site_path / name / "file").write_text(f"{name}\n")
    with (site_path / "peer.toml").open("a") as file:
        file.write('api_tls_certificate = "tls/file"\napi_tls_key = "tls/file"\n')
    (site_path / "self").symlink_to(".")
    script = (
        "echo started; read line; cat ../../moved.key ../*.token ../self/*.token ../*/file; touch ../new || echo no"
    )
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(create_shell_command(site_path, script), cwd=site_path / "agent", **options) as process:
        assert process.stdout.readline() == "started\n"
        (site_path / "new.token").write_text("secret")
        (site_path / "new.token").rename(site_path / "api.token")
        assert process.communicate("\n")[0].split() == ["agent", "scans", "no"]


def test_trainer_cannot_remove_the_mount(site_path):
    command = create_shell_command(site_path, f"umount -l {site_path}; ls {site_path}")
    assert subprocess.run(command, capture_output=True, text=True).stdout.split() == ["handover"]


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/usr/bin/python3"), reason="needs root and python3")
@pytest.mark.parametrize("user_id", [0, 4711])
def test_trainer_keeps_its_user_and_its_access_to_data(user_id):
    """The file belongs to another user and to a supplementary group of the unprivileged one."""
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        (path := Path(directory)).chmod(0o755)
        write_site(path / "site", generate_site("site", None))
        os.chown(path / "site" / "identity.key", user_id, user_id)
        (path / "scan").write_text("scan")
        (path / "scan").chmod(0o640)
        os.chown(path / "scan", 4712, 4713)
        command = create_shell_command(path / "site", "id -u; cat scan site/identity.key")
        (path / "mounts.json").chmod(0o644)
        command[0], command[3] = "/usr/bin/python3", shutil.copy(command[3], path)
        options = {"user": user_id, "group": user_id, "extra_groups": [4713] if user_id else []}
        result = subprocess.run(command, cwd=path, capture_output=True, text=True, **options)
    assert result.stdout.split() == [str(user_id), "scan"], result.stderr


def test_command_does_not_run_without_user_namespaces(site_path):
    prefix = "unshare", "-Ur", "sh", "-c", 'echo 0 > /proc/sys/user/max_user_namespaces; exec "$@"', "sh"
    result = subprocess.run([*prefix, *create_shell_command(site_path, "echo started")], capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (ISOLATION_EXIT_CODE, "") and "hide_site_directory" in result.stderr


def test_missing_program_is_named(site_path):
    command = create_isolated_command(["missing-program"], list_hidden_paths(site_path), [], site_path / "mounts.json")
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == NOT_EXECUTABLE_EXIT_CODE and "cannot execute 'missing-program'" in result.stderr


def test_new_detached_worker_ends_with_its_killed_runner(peer, create_agent, code_directory):
    script = """
        kill -STOP $PPID
        setsid --fork env -i /bin/sh -c 'echo $$ > result; exec /bin/sleep 600'
        until test -s result; do sleep 0.05; done
        kill -KILL $PPID
    """
    worker_pid = int(run_shell_script(peer, create_agent, code_directory, script))
    if is_alive := is_process_alive(worker_pid):
        os.kill(worker_pid, signal.SIGKILL)
    assert not is_alive
