"""study.toml and member.json, as people mistype them."""

import json
from pathlib import Path

import pytest

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.genesis import format_member
from swarmledger.site.creation import generate_site
from swarmledger.site.directory import read_member
from swarmledger.site.study_file import read_study_settings


def read_study(tmp_path, text):
    (tmp_path / "study.toml").write_text(f'name = "trial"\n{text}\n', encoding="utf-8")
    return read_study_settings(tmp_path / "study.toml")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("[training]\nmax_rounds = 5", r"max_rounds has no effect below \[training\]: move it above"),
        ("max_rounds = 9\n[training.optimizer]\nmax_rounds = 5", r"below \[training.optimizer\]"),
        ('[[training.stages]]\nmerge = "median"', r"merge has no effect below \[training.stages\]"),
        ("[training]\nretention.keep_last = 5", "retention has no effect"),
        ("[training]\nkeep_last = 5", r"move it below \[retention\]"),
        ("[retention]\nclose_early = true", r"close_early has no effect below \[retention\]"),
        ("[training]\nsecure-aggregation = true", "move it above .* as secure_aggregation"),
        ("[training]\nSecureAggregation = true", "as secure_aggregation"),
        ("[training]\nsecure_agregation = true", "as secure_aggregation"),
        ("[training]\nKeepLast = 5", r"below \[retention\], as keep_last"),
        ("keep_last = 5", r"move it below \[retention\]"),
        ("round_interval = 5", "unknown key 'round_interval'; did you mean round_interval_seconds"),
        ("[Retention]", "did you mean retention"),
        ("[retention]\nx = 1", "unknown key 'retention.x'; the keys are keep_last, "),
        ('merge = "average"', 'merge: expected one of "clipped_mean", "mean", "median", got \'average\''),
        ('max_rounds = "5"', "max_rounds: expected an integer, got a string"),
        ("max_rounds = 1e3", "max_rounds: expected an integer, got a decimal number"),
        ("max_rounds = 0", "max_rounds: expected an integer >= 1"),
        ("close_early = True", "line 2, .*true or false"),
        ("merge = \u201cmean\u201d", "line 2, .*U.201C LEFT DOUBLE QUOTATION MARK"),
        ("round_interval_seconds = 0,5", "line 2, .*decimal point"),
        ("[training]\nseed = 0x" + "f" * 5000, "training.seed does not fit in a 64-bit integer"),
        ("[training]\nseed = " + "9" * 5000, "does not fit in a 64-bit integer"),
        ("[training]\nx = " + "[" * 40 + "]" * 40, "nested too deeply"),
        ("[training]\nx = " + "[" * 100_000, "nested too deeply"),
        ("[training]\n" + "x." * 200_000 + "x = 1", "nested too deeply"),
        ("#" * 600_000, "the limit is 524288"),
    ],
    ids=lambda text: ascii(text[:40]),
)
def test_invalid_study_names_the_cause(tmp_path, text, message):
    with pytest.raises(SwarmLedgerError, match=f"study.toml.*{message}"):
        read_study(tmp_path, text)


def test_trainers_may_get_a_copy_of_a_setting_or_use_a_common_word(tmp_path):
    settings = read_study(tmp_path, 'max_rounds = 5\n[training]\nmax_rounds = 5\nname = "unet"\nmerge = "concat"')
    assert (settings.max_rounds, settings.merge) == (5, "mean")
    assert settings.training == {"max_rounds": 5, "name": "unet", "merge": "concat"}


def test_endless_file_is_refused():
    with pytest.raises(SwarmLedgerError, match="more than 524288 bytes"):
        read_study_settings(Path("/dev/zero"))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"key": "xyz"}, "the key of 'a' must be 64 hexadecimal digits, got 'xyz'"),
        ({"key": None}, "key: expected a string, got null"),
        ({"name": "\ud800"}, "name is not valid Unicode"),
        ({"address": float("nan")}, "address must be finite"),
        ({"address": "0.0.0.0:7400"}, "cannot dial"),
        ({"format_version": 99, "key": 1}, "format version 99"),
    ],
)
def test_invalid_member_record_names_the_cause(tmp_path, fields, message):
    (tmp_path / "member.json").write_text(json.dumps(format_member(generate_site("a", None).member) | fields))
    with pytest.raises(SwarmLedgerError, match=f"member.json.*{message}"):
        read_member(tmp_path / "member.json")


@pytest.mark.parametrize("key", ["max_steps_per_epoch", "keep_last_n", "max_steps", "min_lr", "names", "clip_norm"])
def test_training_key_that_only_resembles_a_setting_is_accepted(tmp_path, key):
    assert read_study(tmp_path, f"[training]\n{key} = 5").training == {key: 5}
