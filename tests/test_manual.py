"""The manual's single study from start to finish, through the command line only, and its links and options."""

import hashlib
import json
import re
import shlex
import shutil
import subprocess
import sys
import urllib.request
from pathlib import Path

import click
import pytest

from swarmledger.cli.main import root_command
from tests.support.cluster import wait_until
from tests.support.ports import PortReservations

ROOT_DIRECTORY = Path(__file__).parents[1]
PEER_COMMAND = [sys.executable, "-m", "swarmledger"]
TRAINER_COMMAND = [sys.executable, ROOT_DIRECTORY / "examples" / "numpy_logistic_regression.py"]
FOUNDERS = ["a", "b", "c", "d", "e"]
STUDY_TOML = """
name = "manual"
round_interval_seconds = 2
min_updates = 3

[retention]
keep_last = 6
keep_best = { metric = "accuracy", mode = "max" }
"""


class Consortium:
    """Site directories below the current directory, each named after its member, with their processes."""

    def __init__(self):
        self.ports = PortReservations()
        self.peers = {}
        self.trainers = {}

    def init_site(self, name, network_options=None):
        network_options = network_options or f"--address 127.0.0.1:{self.ports.reserve()}"
        return run_command(f"init {name} --name {name} {network_options} --api-listen 127.0.0.1:{self.ports.reserve()}")

    def start_site(self, name):
        with open(f"{name}.log", "a") as log_file:
            self.peers[name] = subprocess.Popen([*PEER_COMMAND, "run", name], stderr=log_file)
            self.trainers[name] = subprocess.Popen([*TRAINER_COMMAND, name], stdout=log_file, stderr=log_file)

    def stop_site(self, name):
        trainer, peer = self.trainers.pop(name), self.peers.pop(name)
        trainer.terminate()
        peer.terminate()
        trainer.wait(60)
        assert peer.wait(60) == 0

    def close(self):
        for process in [*self.peers.values(), *self.trainers.values()]:
            process.kill()
            process.wait()
        self.ports.release()


@pytest.fixture
def consortium(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    consortium = Consortium()
    yield consortium
    consortium.close()
    for path in sorted(tmp_path.glob("*.log")):
        print(path.name, path.read_text()[-3000:], sep="\n")


def invoke_command(arguments):
    return subprocess.run([*PEER_COMMAND, *shlex.split(arguments)], capture_output=True, text=True, timeout=120)


def run_command(arguments):
    result = invoke_command(f"{arguments} --json")
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(result.stdout)


def wait_for_merge(name):
    """Wait until the site `name` votes and a new round has merged its update."""
    first_round = run_command("log a --last 1")["entries"][0]["round"] + 1

    def is_merged_and_voting():
        result = invoke_command(f"status {name} --json")
        status = json.loads(result.stdout) if result.returncode == 0 else None
        return status and status["voting"] and (status["last_merged_round"] or 0) >= first_round

    wait_until(is_merged_and_voting, f"a merged update of {name}")


def found_study(consortium):
    for name in FOUNDERS:
        consortium.init_site(name, "--outbound-only" if name == "e" else None)
    Path("study.toml").write_text(STUDY_TOML)
    subprocess.run([*TRAINER_COMMAND, "--write-initial-model", "initial.safetensors"], check=True)
    member_files = " ".join(f"{name}/member.json" for name in FOUNDERS)
    genesis = run_command(f"genesis study.toml --model initial.safetensors --output genesis.json {member_files}")
    for name in FOUNDERS:
        model_option = "--model initial.safetensors" if name == "a" else ""
        run_command(f"join {name} genesis.json --study-id {genesis['study_id']} {model_option}")
        consortium.start_site(name)
    for name in FOUNDERS:
        wait_for_merge(name)
    return genesis["study_id"]


def check_monitoring():
    wait_until(lambda: invoke_command("status a --check").returncode == 0, "a status without warnings")
    run_command("doctor a")
    page_url, token = run_command("dashboard a")["url"].split("#token=")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(page_url) as response:
        assert response.headers.get_content_type() == "text/html"
    request = urllib.request.Request(f"{page_url}v1/status", headers={"Authorization": f"Bearer {token}"})
    with opener.open(request) as response:
        assert json.load(response)["members"] == run_command("status a")["members"]


def add_site(consortium):
    consortium.init_site("f")
    run_command("join f genesis.json")
    consortium.start_site("f")
    proposal_id = run_command("member add a f/member.json")["proposal_id"]
    for name in ("b", "c"):
        wait_until(lambda name=name: run_command(f"proposal list {name}")["proposals"], f"the proposal at {name}")
        run_command(f"proposal approve {name} {proposal_id[:16]}")
    wait_for_merge("f")


def replace_site_with_lost_key(consortium):
    consortium.stop_site("d")
    assert "start it with `swarmledger run`" in invoke_command("status d").stderr
    address = json.loads(Path("d/member.json").read_text())["address"]
    shutil.rmtree("d")
    wait_until(lambda: invoke_command("status a --check").returncode == 1, "a warning about the stopped site")
    fingerprint = consortium.init_site("d", f"--address {address}")["fingerprint"]
    run_command("join d genesis.json")
    consortium.start_site("d")
    wait_until(lambda: "`swarmledger member replace`" in invoke_command("status d").stdout, "the advice to replace d")
    assert "cannot connect to d" not in invoke_command("status d").stdout
    members = json.loads(invoke_command("doctor d --json").stdout)["members"]
    assert [member["outcome"] for member in members if member["name"] == "e"] == ["unknown"]
    for name in ("a", "b", "c", "e"):
        run_command(f"member replace {name} d d/member.json")
    wait_for_merge("d")
    members = run_command("member list a")["members"]
    assert [member["fingerprint"] for member in members if member["name"] == "d"] == [fingerprint]


def restore_site(consortium):
    consortium.stop_site("c")
    shutil.rmtree("c")
    shutil.copytree("backup-c", "c")
    assert run_command("inspect c")["data_directory"] == "copy"
    consortium.start_site("c")
    wait_for_merge("c")


def finish_study(consortium):
    for name in ("a", "b", "c", "d"):
        run_command(f"study finish {name}")
    for name in list(consortium.peers):
        assert consortium.trainers[name].wait(90) == 0
        assert run_command(f"status {name}")["state"] == "finished"
    assert len({run_command(f"verify {name}")["entry_hash"] for name in consortium.peers}) == 1
    for name in list(consortium.peers):
        consortium.stop_site(name)


@pytest.mark.slow
@pytest.mark.long_running
def test_study_from_founding_to_offline_audit(consortium):
    study_id = found_study(consortium)
    check_monitoring()
    consortium.stop_site("c")
    shutil.copytree("c", "backup-c")
    consortium.start_site("c")
    wait_for_merge("c")
    add_site(consortium)
    replace_site_with_lost_key(consortium)
    restore_site(consortium)
    check_monitoring()
    finish_study(consortium)

    best = run_command("log a --best accuracy --mode max")
    assert best["value"] > 0.9
    # Every trainer scores the final model, which no entry follows.
    next_entries = run_command("log a")["entries"][best["round"] + 1 : best["round"] + 2]
    assert best["members_without_score"] == [item["member"] for entry in next_entries for item in entry["excluded"]]
    run_command(f"export a --round {best['round']} --output best.safetensors")
    assert hashlib.sha256(Path("best.safetensors").read_bytes()).hexdigest() == best["model_hash"]
    run_command("export f --output final.safetensors")
    run_command("audit f --model final.safetensors --output bundle.json")
    for name in [*FOUNDERS, "f", "backup-c"]:
        shutil.rmtree(name)
    summary = run_command(f"verify --bundle bundle.json --model final.safetensors --study-id {study_id}")
    assert sorted(contributor["member"] for contributor in summary["contributors"]) == list("abcddef")
    assert invoke_command("verify --bundle bundle.json --model initial.safetensors").returncode == 1


@pytest.mark.slow
def test_two_ddp_ranks_train_with_real_peers(create_cluster, tmp_path):
    pytest.importorskip("torch")
    from tests.client import ddp_trainer
    from tests.client.test_torch import run_two_ranks

    weights = {name: tensor.numpy() for name, tensor in ddp_trainer.create_model().state_dict().items()}
    cluster = create_cluster(3, weights=weights, min_updates=3, max_rounds=3, round_interval_seconds=2)
    cluster.start_trainers(cluster.peers[1:])
    exit_codes, errors = run_two_ranks(tmp_path, cluster[0].path)
    assert exit_codes == [0, 0], errors
    entry = cluster.assert_agreement()[3]
    assert [update["sample_count"] for update in entry["updates"] if update["member"] == cluster[0].name] == [16]
    rank_hashes = {hashlib.sha256((tmp_path / f"rank-{rank}").read_bytes()).hexdigest() for rank in (0, 1)}
    assert rank_hashes == {entry["model_hash"]}


def list_anchors(path):
    headings = re.findall(r"^#+ (.+)", path.read_text(), re.MULTILINE)
    anchors = [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]
    # GitHub appends -1, -2 and so on to a repeated anchor.
    return [*anchors, *(f"{anchor}-{anchors[:index].count(anchor)}" for index, anchor in enumerate(anchors))]


@pytest.mark.parametrize(
    "page",
    sorted([*ROOT_DIRECTORY.glob("*.md"), *ROOT_DIRECTORY.glob("[a-z]*/*.md")]),
    ids=lambda page: str(page.relative_to(ROOT_DIRECTORY)),
)
def test_links_resolve(page):
    for file_name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / file_name if file_name else page
        assert target.exists(), file_name
        assert not anchor or anchor in list_anchors(target), f"{file_name}#{anchor}"


@pytest.mark.parametrize(
    "page", [ROOT_DIRECTORY / "README.md", *sorted(ROOT_DIRECTORY.glob("docs/*.md"))], ids=lambda page: page.name
)
def test_documented_commands_and_options_exist(page):
    code = "\n".join(re.findall(r"`+([^`]+)`+", page.read_text()))
    for command_line in re.findall(r"(?:^|\(|bin/)swarmledger ([a-z][^#)&\n]*)", code, re.MULTILINE):
        command, arguments = root_command, command_line.split()
        while isinstance(command, click.Group):
            command = command.get_command(click.Context(command), arguments.pop(0))
            assert command is not None, command_line
        known_options = {option for parameter in command.params for option in parameter.opts}
        assert {argument for argument in arguments if argument.startswith("--")} <= known_options, command_line
