import shutil
from pathlib import Path

import safetensors.numpy
from msgspec.structs import replace

from swarmledger.site.directory import read_member
from tests.support.cluster import create_weights


def found_study(cli):
    """Return the records of the founder's directory `old` and of `new`, which gets the founder's key."""
    Path("study.toml").write_text('name = "trial"\n')
    safetensors.numpy.save_file(create_weights(), "initial.safetensors")
    for directory in ("old", "new"):
        cli.get_output("init", directory, "--name", "a", "--address", "127.0.0.1:7400")
    old_member, new_member = (read_member(Path(name, "member.json")) for name in ("old", "new"))
    cli.get_output("genesis", "study.toml", "--model", "initial.safetensors", "--output", "g.json", "old/member.json")
    shutil.copy("old/identity.key", "new/identity.key")
    return old_member, new_member


def test_join_refuses_the_copied_key_and_record_of_a_founder(cli):
    found_study(cli)
    shutil.copy("old/member.json", "new/member.json")
    assert "belong to another site directory" in cli.get_error("join", "new", "g.json")
    assert not Path("new/genesis.json").exists()
    cli.get_output("join", "old", "g.json")


def test_join_writes_a_restored_key_to_the_member_file(cli):
    old_member, new_member = found_study(cli)
    cli.get_output("join", "new", "g.json")
    assert read_member(Path("new/member.json")) == replace(new_member, key=old_member.key)
