import hashlib
import json
import os
import subprocess
import sys
from pathlib import Path

import click
import numpy as np
import pytest
import safetensors.numpy

from swarmledger.cli.main import root_command
from swarmledger.doctor.checks import inspect_site
from swarmledger.site.directory import Site
from tests.site.test_checkpoints import FIRST_SHARD, WEIGHTS, write_shards
from tests.support.cluster import COMMAND, create_weights

GENESIS = ("genesis", "study.toml", "--model", "initial.safetensors", "--output", "genesis.json")
MEMBERS = ("a/member.json", "b/member.json")


@pytest.fixture(autouse=True)
def create_inputs(cli):
    Path("study.toml").write_text('name = "trial"\n')
    safetensors.numpy.save_file(create_weights(), "initial.safetensors")
    cli.get_output("init", "a", "--name", "[red]a[/red]", "--address", "127.0.0.1:7400")
    cli.get_output("init", "b", "--name", "東京", "--outbound-only")


def list_command_paths(command, path=()):
    yield path
    if isinstance(command, click.Group):
        context = click.Context(command)
        for name in command.list_commands(context):
            yield from list_command_paths(command.get_command(context, name), (*path, name))


def test_every_command_has_help(cli):
    paths = list(list_command_paths(root_command))
    assert {("doctor",), ("study", "finish"), ("cluster", "approve")} <= set(paths)
    for path in paths:
        assert cli.get_output(*path, "--help").startswith(" ".join(["Usage: swarmledger", *path]))


def test_status_imports_neither_numpy_nor_the_peer():
    command = [sys.executable, "-X", "importtime", "-m", "swarmledger", "status", "--help"]
    imports = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert "swarmledger.client.http" in imports
    assert "numpy" not in imports
    assert "aiohttp" not in imports


def test_genesis_prints_names_as_text_and_the_disk_use(cli):
    output = cli.get_output(*GENESIS, *MEMBERS)
    assert "[red]a[/red]" in output
    assert "東京" in output
    assert f"{144 * Path('initial.safetensors').stat().st_size / 1e6:.1f} MB per day" in output


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ([], 'from 22.4 Mbit/s, and with compression = "int8" from 8.13 Mbit/s, "int4" from 4.13 Mbit/s, "int2" from'),
        (["--link-mbit", "3"], 'about 4 s (37% of a round); set compression = "int2", with which they take 0 s (3% of'),
        (["--link-mbit", "10", "--json"], '"recommended_compression": "int8"'),
    ],
)
def test_genesis_recommends_the_compression_that_fits_the_links(cli, options, expected):
    safetensors.numpy.save_file({"w": create_weights(250_000)["weight"].reshape(500, 500)}, "initial.safetensors")
    Path("study.toml").write_text('name = "trial"\nround_interval_seconds = 10\n')
    assert expected in " ".join(cli.get_output(*GENESIS, *MEMBERS, *options).split())


@pytest.mark.parametrize("compression", ["lossless", "int8"])
def test_genesis_prints_the_size_of_a_masked_update(cli, compression):
    safetensors.numpy.save_file({"w": create_weights(250_000)["weight"].reshape(500, 500)}, "initial.safetensors")
    Path("study.toml").write_text(f'name = "trial"\nsecure_aggregation = true\ncompression = "{compression}"\n')
    cli.get_output("init", "c", "--name", "c", "--outbound-only")
    assert "masked; an update takes about 500.0 kB" in cli.get_output(*GENESIS, *MEMBERS, "c/member.json")


@pytest.mark.parametrize("is_secure", [True, False])
def test_genesis_names_the_tensors_that_a_secure_sum_can_expose_or_withhold(cli, is_secure):
    matrix = np.ones((8, 8), np.float32)
    tensors = {"embed_tokens.weight": matrix, "member.weight": matrix, "head": matrix.astype(np.float16)}
    tensors |= {"class_counts": np.zeros(4, np.int32), "is_seen": np.zeros(2, bool), "steps": np.zeros((), np.int64)}
    safetensors.numpy.save_file(tensors, "initial.safetensors")
    Path("study.toml").write_text(f'name = "trial"\nsecure_aggregation = {json.dumps(is_secure)}\n')
    cli.get_output("init", "c", "--name", "c", "--outbound-only")
    warnings = json.loads(cli.get_output(*GENESIS, *MEMBERS, "c/member.json", "--json")).get("warnings", [])
    expected = ["tensor 'head'.", "tensor 'embed_tokens.weight'.", "tensor 'class_counts' and 1 more."]
    assert [item.partition("That concerns ")[2] for item in warnings] == (expected if is_secure else [])


@pytest.mark.parametrize(
    ("setting", "rate"), [("", "16"), ('compression = "int8"', "4.07"), ("secure_aggregation = true", "8")]
)
def test_doctor_derives_the_link_rate_from_the_encoding(cli, setting, rate):
    safetensors.numpy.save_file({"w": create_weights(250_000)["weight"].reshape(500, 500)}, "initial.safetensors")
    Path("study.toml").write_text(f'name = "trial"\nround_interval_seconds = 1\n{setting}\n')
    cli.get_output("cluster", "init", "trial", "--peers", "3", "--study", "study.toml", "--model=initial.safetensors")
    messages = {check.name: check.message for check in inspect_site(Site(Path("trial/site-0000")), (), 10).checks}
    assert f"needs more than {rate} Mbit/s" in messages["link"]


def test_genesis_refuses_a_quantized_median(cli):
    Path("study.toml").write_text('name = "trial"\nmerge = "median"\ncompression = "int8"\n')
    assert '"median" needs compression = "lossless"' in cli.get_error(*GENESIS, *MEMBERS)


def test_join_installs_the_model_and_can_be_repeated(cli):
    study_id = cli.get_json(*GENESIS, *MEMBERS)["study_id"]
    assert cli.get_json("join", "a", "genesis.json", "--study-id", study_id.upper())["is_founder"]
    assert cli.get_json("inspect", "a")["model_hashes"] == []
    with open("a/peer.toml", "a") as file:
        file.write("# Firewall ticket 17\n")
    cli.get_output("join", "a", "genesis.json", "--model", "initial.safetensors", "--seed", "127.0.0.1:7402")
    expected_hash = hashlib.sha256(Path("initial.safetensors").read_bytes()).hexdigest()
    assert cli.get_json("inspect", "a")["model_hashes"] == [expected_hash]
    assert Site(Path("a")).config.seeds == ["127.0.0.1:7402"]
    assert "# Firewall ticket 17" in Path("a/peer.toml").read_text()


def test_join_refuses_another_study_or_model(cli):
    cli.get_output(*GENESIS, *MEMBERS)
    safetensors.numpy.save_file(create_weights(8), "other.safetensors")
    assert "not the expected study" in cli.get_error("join", "a", "genesis.json", "--study-id", "0" * 64)
    assert "tensor 'weight' has shape [8]" in cli.get_error("join", "a", "genesis.json", "--model", "other.safetensors")
    assert not Path("a/genesis.json").exists()
    cli.get_output("join", "a", "genesis.json")
    assert "already exists" in cli.get_error(*GENESIS, *MEMBERS)
    cli.get_output(*GENESIS[:-1], "other.json", MEMBERS[0])
    assert "already belongs to the study" in cli.get_error("join", "a", "other.json")
    assert Path("a/genesis.json").read_bytes() == Path("genesis.json").read_bytes()


@pytest.mark.parametrize("field", ["name", "key", "address"])
def test_genesis_refuses_duplicate_founders(cli, field):
    first, second = (json.loads(Path(path).read_bytes()) for path in MEMBERS)
    Path(MEMBERS[1]).write_text(json.dumps(second | {field: first[field]}))
    assert f"duplicate {field}" in cli.get_error(*GENESIS, *MEMBERS)
    assert not Path("genesis.json").exists()


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b'name = "a"\nround_interval = 5', "round_interval"),
        (b'name = "a"\n[retention]\nkeep_last = 0', "keep_last"),
        (b'name = "a"\n[retention]\nkeep_best = { metric = "loss" }', "needs retention.keep_best.mode"),
        (b'name = "a"\n[training]\nlimits = [1, inf]', "training.limits.1 must be finite"),
        (b'name = "a', "not valid TOML"),
        ('name = "a"'.encode("utf-16"), "not UTF-8"),
    ],
)
def test_invalid_study_settings_name_the_cause(cli, content, message):
    Path("study.toml").write_bytes(content)
    error = cli.get_error(*GENESIS, *MEMBERS)
    assert "study.toml" in error
    assert message in error


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["init", "c", "--name", "c"], "--outbound-only"),
        (["init", "c", "--name", "c", "--outbound-only", "--listen", "127.0.0.1:1"], "cannot be combined"),
        (["init", "c", "--name", "c\x1b[2J\n2", "--outbound-only"], r"c\x1b[2J\n2"),
        (["init", "c", "--name", "c", "--address", "localhost"], "HOST:PORT"),
        (["log", "c"], "not a site directory"),
        (["run", "a"], "swarmledger join"),
        (["export", "a"], "--output"),
        (["study", "set", "a", "min_updates"], "KEY=VALUE"),
        (["proposal", "approve", "a", "all"], "hexadecimal"),
    ],
)
def test_wrong_arguments_give_one_line(cli, arguments, message):
    assert message in cli.get_error(*arguments)
    assert not Path("c").exists()


def test_sharded_checkpoint_founds_the_same_model(cli):
    index_path = write_shards(Path())
    safetensors.numpy.save_file(WEIGHTS, "initial.safetensors")
    arguments = "genesis", "study.toml", *MEMBERS, "--output", "genesis.json", "--model"
    assert index_path.name in cli.get_error(*arguments, FIRST_SHARD)
    model_hash = cli.get_json(*arguments, index_path)["model_hash"]
    assert "is missing" in cli.get_error("join", "a", "genesis.json", "--model", FIRST_SHARD)
    for site, model_path in (("a", index_path), ("b", "initial.safetensors")):
        cli.get_output("join", site, "genesis.json", "--model", model_path)
        assert cli.get_json("inspect", site)["model_hashes"] == [model_hash]


@pytest.mark.parametrize("encoding", ["ascii", "latin-1", "cp1252", "utf-8"])
def test_any_terminal_encoding_prints_any_name_and_path(encoding):
    def run_in_terminal(*arguments):
        environment = os.environ | {"PYTHONIOENCODING": encoding}
        return subprocess.run([*COMMAND, *arguments], capture_output=True, env=environment, check=True).stdout

    site = os.fsdecode(b"c\xe9 %41?#")
    output = run_in_terminal("init", site, "--name", "大阪", "--outbound-only")
    assert "大阪".encode() in output or rb"\u5927\u962a" in output
    run_in_terminal(*GENESIS, f"{site}/member.json")
    run_in_terminal("join", site, "genesis.json", "--model", "initial.safetensors")
    assert json.loads(run_in_terminal("inspect", site, "--json"))["data_directory"] == "original"


def test_pasted_name_equals_the_typed_one(cli):
    name = "\ufeffUni\u00adklinik\u00a0Bonn\u200b"
    assert cli.get_json("init", "c", "--name", name, "--outbound-only")["name"] == "Uniklinik Bonn"
    assert "invalid member name" in cli.get_error("init", "d", "--name", "\u200b", "--outbound-only")


def test_empty_site_directory_argument_is_refused(cli):
    assert "the path is empty" in cli.get_error("init", "", "--name", "c", "--outbound-only")
    assert not Path("identity.key").exists()


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [('name = " "', "name is blank"), ('name = "a"\nclip_distance = 1.0', "clip_distance has no effect")],
)
def test_setting_without_meaning_is_refused(cli, content, expected_message):
    Path("study.toml").write_text(content)
    assert expected_message in cli.get_error(*GENESIS, *MEMBERS)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ("", ["preprocessing_fingerprint", "max_steps_per_round"]),
        ("max_steps_per_round = 200", ["preprocessing_fingerprint"]),
        ('max_steps_per_round = 200\npreprocessing_fingerprint = "v1"', []),
    ],
)
def test_genesis_warns_of_each_missing_safeguard(cli, settings, expected):
    Path("study.toml").write_text(f'name = "trial"\n{settings}\n')
    lines = cli.get_output(*GENESIS, *MEMBERS).splitlines()
    assert [line.split()[2] for line in lines if line.startswith("Warning: without")] == expected
    Path("genesis.json").unlink()
    assert cli.get_json(*GENESIS, *MEMBERS).get("missing_safeguards", []) == expected
