"""`keep_before_first_contribution` and the contributors of each model, against explicit sets."""

import contextlib
import random
import shlex
from types import SimpleNamespace

import click
import msgspec
import pytest
from msgspec.structs import replace

from swarmledger.cli.options import parse_round_range
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.governance import (
    AddMember,
    DropModels,
    RemoveMember,
    ReplaceMember,
    SetFormatVersion,
    SetLifecycle,
    SetSettings,
)
from swarmledger.ledger.history import History, Snapshot
from swarmledger.ledger.settings import parse_settings, update_settings
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.site import withdrawal
from swarmledger.text import format_ranges
from tests.ledger.builders import Study

POLICY = {"keep_before_first_contribution": True}


def merge_updates(study, indices, *, keeps_model=False):
    updates = [
        study.create_update(study.keys.index(key))
        for key in study.state.members.keys
        if study.keys.index(key) in indices
    ]
    entry = study.create_entry(updates)
    return replace(entry, model_hash=study.state.model_hash) if keeps_model else entry


@pytest.mark.parametrize("seed", range(30))
def test_retention_keeps_exactly_the_newest_model_and_each_base_without_a_site(seed):
    generator, study = random.Random(seed), Study(5, retention=POLICY)
    key_indices, unused_indices = list(range(5)), list(range(5, 12))
    sites_by_key, sites_by_round, base_hashes = dict(zip(study.keys, range(5), strict=False)), [set()], set()
    for round_number in range(1, 40):
        history, choice, sites = study.history, generator.random(), sites_by_round[-1]
        if choice < 0.15:
            target = generator.choice(list(history.retained.model_hashes))
            origin_round = history.scoreboard.origin_rounds[target]
            origin_round = history.model_hashes.index(history.model_hashes[origin_round])
            history.append_entry(study.create_revert(origin_round, approvers=key_indices[:3]))
            sites = sites_by_round[target]
        elif choice < 0.25 and unused_indices:
            site, index = generator.randrange(5), unused_indices.pop()
            old_member = study.records[key_indices[site]]
            study.commit_change(ReplaceMember(old_member.name, old_member.key, study.records[index], study.keys[site]))
            key_indices[site], sites_by_key[study.keys[index]] = index, site
        else:
            merged_sites = {site for site in range(5) if generator.random() < 0.3 / (site + 1) or not site}
            history.append_entry(
                merge_updates(study, [key_indices[site] for site in merged_sites], keeps_model=choice > 0.9)
            )
            if choice <= 0.9:
                base_hashes |= {history.model_hashes[-2]} if merged_sites - sites else set()
                sites = sites | merged_sites
        sites_by_round.append(sites)
        if round_number == 20:
            study.history = History(study.genesis, history.rows)
            study.history.restore_snapshot(
                msgspec.msgpack.decode(history.encode_snapshot(), type=Snapshot), history.last_entry
            )
        assert set(study.history.retained.model_hashes.values()) == base_hashes | {study.state.model_hash}
    lineage, reverts = study.history.retained.lineage, study.history.scoreboard.index.reverts
    for round_number, sites in enumerate(sites_by_round):
        assert {sites_by_key[key] for key in lineage.find_contributors(study.keys, round_number, reverts)} == sites


def test_peer_that_starts_at_a_checkpoint_prunes_nothing_before_it_has_all_entries():
    study = Study(retention=POLICY)
    study.commit_entry(merge_updates(study, [0]))
    study.history.start_at_state(study.state, {})
    assert [study.commit_entry(merge_updates(study, [0])) for _ in range(4)] == [[]] * 4


def test_rule_is_absent_from_hashes_unless_set_and_false_selects_nothing():
    settings = parse_settings({"name": "study"})
    assert list(msgspec.to_builtins(settings.retention)) == ["keep_last", "keep_every", "keep_best"]
    enabled, disabled, reset = (
        update_settings(settings, {"retention.keep_before_first_contribution": value}).retention
        for value in (True, False, None)
    )
    assert (enabled.keeps_everything, disabled.keeps_everything, reset) == (False, True, settings.retention)
    assert not replace(disabled, keep_last=5).includes_policy(replace(enabled, keep_last=1))


@pytest.fixture
def find_model(monkeypatch, tmp_path):
    def find_model_without(study, *site_texts):
        reader = SimpleNamespace(
            site=SimpleNamespace(path=tmp_path, config=SimpleNamespace(is_consortium_study=False)),
            genesis=study.genesis,
            history=study.history,
            command_state=study.state.command_state,
            models=SimpleNamespace(list_models=lambda: study.history.model_hashes),
            fork=None,
            check_database=lambda: None,
            check_history=lambda _: None,
        )
        monkeypatch.setattr(withdrawal, "SiteReader", lambda _: contextlib.nullcontext(reader))
        return withdrawal.find_model_without(reader.site, site_texts, [])

    return find_model_without


def test_site_is_found_by_any_of_its_names_and_keys(find_model):
    study = Study(retention=POLICY)
    for indices in ([0], [0, 1], [0, 1, 2]):
        study.commit_entry(merge_updates(study, indices))
    study.commit_change(ReplaceMember("site-1", study.keys[1], study.records[3], study.keys[1]))
    study.commit_change(ReplaceMember("site-2", study.keys[2], study.records[4]))
    study.commit_entry(merge_updates(study, [0, 3, 4]))
    for text in ("site-1", "site-3", format_fingerprint(study.keys[3]).upper()):
        result = find_model(study, text)
        assert (result["round"], result["without"]) == (1, ["site-1", "site-3"])
    result = find_model(study, "site-4")
    assert result["round"] == 5 and f"--without {format_fingerprint(study.keys[2])}" in result["notes"][1]

    study.commit_change(RemoveMember("site-4", study.keys[4]))
    study.commit_change(AddMember(replace(study.records[5], name="site-4"), study.keys[5]))
    with pytest.raises(SwarmLedgerError, match="2 sites of test-study have had the name 'site-4'"):
        find_model(study, "site-4")
    assert find_model(study, format_fingerprint(study.keys[5]))["next_step"] == "none"


def test_model_from_before_the_switch_to_secure_rounds_needs_a_successor(find_model):
    study = Study(retention=POLICY)
    study.commit_entry(merge_updates(study, [0, 1, 2]))
    assert find_model(study, "site-2")["next_step"] == "revert"
    study.commit_change(SetSettings({"secure_aggregation": True, "min_updates": 3}))
    assert find_model(study, "site-2")["next_step"] == "successor"


def test_pruned_base_model_is_an_error(find_model):
    study = Study(retention={"keep_last": 1})
    study.commit_entry(merge_updates(study, [0, 1]))
    with pytest.raises(SwarmLedgerError, match="no retained model of test-study is without site-1"):
        find_model(study, "site-1")


def test_reverted_model_is_prescribed_only_as_the_last_one_and_with_a_note(find_model):
    study = Study(retention={"keep_last": 2, "keep_every": 2})
    for _ in range(2):
        study.commit_entry(merge_updates(study, [0]))
    study.commit_entry(study.create_revert(1))
    for _ in range(3):
        study.commit_entry(merge_updates(study, [0, 1]))
    result = find_model(study, "site-1")
    assert 2 in study.history.retained.model_hashes and (result["round"], result["reverted_by"]) == (0, None)
    del study.history.retained.model_hashes[0]
    result = find_model(study, "site-1")
    assert (result["round"], result["reverted_by"]) == (2, 3) and "Round 3 reverted" in result["notes"][-1]


def apply_deletion_steps(study, result):
    for arguments in (shlex.split(step["command"]) for step in result["deletion_steps"]):
        if arguments[1:3] == ["study", "upgrade"]:
            study.commit_change(SetFormatVersion(6))
        else:
            assert arguments[1:3] == ["study", "drop"]
            study.commit_change(
                DropModels(tuple(number for text in arguments[4:] for number in parse_round_range(text)))
            )


def test_deletion_of_an_affected_base_model_keeps_the_others(find_model):
    study = Study(4, retention=POLICY)
    for indices in ([0], [0, 1], [0, 1, 2]):
        study.commit_entry(merge_updates(study, indices))
    study.commit_entry(study.create_revert(1, approvers=(0, 1, 2)))
    apply_deletion_steps(study, find_model(study, "site-1"))
    assert 0 in study.history.retained.model_hashes


@pytest.mark.parametrize("format_version", [5, 6])
@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize(
    ("merged_site_counts", "target_round"), [([1, 2, 3, 3], 2), ([1, 2, 3, 4], 2), ([1, 1, 2, 3, 3, 4], 3)]
)
def test_deletion_drops_exactly_the_affected_models(
    find_model, merged_site_counts, target_round, is_finished, format_version
):
    """With [1, 2, 3, 4], no retention policy keeps round 1, which is a base model, and drops round 3, which is too."""
    study = Study(4, format_version, retention=POLICY | {"keep_last": 20})
    for site_count in merged_site_counts:
        study.commit_entry(merge_updates(study, range(site_count)))
    study.commit_change(RemoveMember("site-2", study.keys[2]))
    study.commit_entry(study.create_revert(target_round))
    if is_finished:
        study.commit_change(SetLifecycle("finish"))
    apply_deletion_steps(study, find_model(study, "site-2"))
    assert study.state.settings == study.genesis.settings and find_model(study, "site-2")["affected_rounds"] == {}
    assert set(study.history.retained.model_hashes.values()) == set(study.history.model_hashes[: target_round + 1])


@pytest.mark.parametrize("seed", range(20))
def test_printed_ranges_parse_to_their_rounds(seed):
    rounds = sorted((generator := random.Random(seed)).sample(range(30), generator.randint(1, 30)))
    assert [number for text in format_ranges(rounds) for number in parse_round_range(text)] == rounds


@pytest.mark.parametrize("text", ["", "-1", "3-", "5-4", "1-2-3", "1,2", " 1", "\u0663", "9" * 5000])
def test_malformed_range_is_refused(text):
    with pytest.raises(click.UsageError, match="ROUNDS must be"):
        parse_round_range(text)
