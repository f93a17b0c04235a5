"""Standalone studies share no ledger, so a site's peers add up its spending in a local file."""

import json
import os
import random
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from swarmledger.ledger.commands.privacy import add_reservation
from swarmledger.ledger.commands.privacy_records import NoisySteps, PrivacyAccount, ReserveSteps
from swarmledger.ledger.settings import PrivacyBudget
from swarmledger.peer import local_privacy_accounts
from tests.consortium.conftest import create_consortium  # noqa: F401
from tests.faults.test_privacy import BUDGET, MAX_STEP_COUNT, MECHANISM, assert_refused, take_steps
from tests.support.cluster import run_command

NAMED_BUDGET = BUDGET | {"data_set": "scans"}


@pytest.fixture
def accounts_path():
    return Path(os.environ["XDG_STATE_HOME"], "swarmledger/privacy-accounts.json")


@pytest.mark.slow
def test_concurrent_studies_of_one_data_set_share_each_sites_budget(create_cluster):
    first, second = create_cluster(2, privacy=NAMED_BUDGET), create_cluster(1, privacy=NAMED_BUDGET)
    with ThreadPoolExecutor() as executor:
        step_counts = sorted(executor.map(take_steps, [first[0], second[0]], [7, 7]))
    assert step_counts == [MAX_STEP_COUNT - 7, 7]
    epsilons = [cluster[0].get_status()["privacy"]["sites"][0]["epsilon"] for cluster in (first, second)]
    assert 0.9 < max(epsilons) <= BUDGET["epsilon"]
    assert take_steps(first[1], 100) == MAX_STEP_COUNT
    first.close()
    assert take_steps(create_cluster(1, privacy=NAMED_BUDGET)[0], 1) == 0
    assert take_steps(create_cluster(1, privacy=BUDGET | {"data_set": "notes"})[0], 100) == MAX_STEP_COUNT


@pytest.mark.slow
def test_successors_of_one_study_share_the_budget(create_cluster, tmp_path):
    cluster = create_cluster(1, privacy=BUDGET)
    assert take_steps(cluster[0], 4) == 4
    run_command("study", "finish", cluster[0].path)
    cluster[0].wait_for_state("finished")

    def start_successor(name):
        successor, path = create_cluster(1, start=False), tmp_path / f"{name}.json"
        (peer,) = successor.peers
        address, api_address = (f"127.0.0.1:{successor.ports.reserve()}" for _ in range(2))
        shutil.rmtree(peer.path)
        run_command("init", peer.path, "--name", peer.name, "--address", address, "--api-listen", api_address)
        options = "--continue-from", cluster[0].path, "--round", 0, "--output", path
        run_command("genesis", cluster.study_path, peer.path / "member.json", *options)
        run_command("join", peer.path, path, "--model", cluster.model_path)
        successor.start()
        return peer

    first, second = start_successor("first"), start_successor("second")
    assert [take_steps(first, 2), take_steps(second, 100), take_steps(first, 1)] == [2, MAX_STEP_COUNT - 6, 0]


@pytest.mark.slow
def test_standalone_study_and_consortium_share_the_budget(create_cluster, create_consortium):  # noqa: F811
    (standalone,), consortium = create_cluster(1, privacy=NAMED_BUDGET).peers, create_consortium(1)
    (first,) = consortium.create_study("first", privacy=NAMED_BUDGET).peers
    assert [take_steps(standalone, 2), take_steps(first, 3), take_steps(standalone, 1)] == [2, 3, 1]
    run_command("study", "finish", first.path)
    first.wait_for_state("finished")
    (second,) = consortium.create_study("second", privacy=NAMED_BUDGET).peers
    assert [take_steps(second, 100), take_steps(standalone, 1)] == [MAX_STEP_COUNT - 6, 0]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing links two names, or two users' files")
@pytest.mark.parametrize("difference", ["name", "user"])
def test_site_has_one_budget_under_another_name_or_user(create_cluster, monkeypatch, tmp_path, difference):
    take_steps(create_cluster(1, privacy=NAMED_BUDGET)[0], MAX_STEP_COUNT)
    if difference == "user":
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-user"))
    assert take_steps(create_cluster(2, privacy=NAMED_BUDGET)[difference == "name"], 1) == 0


def test_peer_reserves_nothing_without_the_file(create_cluster, accounts_path):
    (peer,) = create_cluster(1, privacy=NAMED_BUDGET).peers
    assert take_steps(peer, 4) == 4
    content = accounts_path.read_bytes()
    accounts_path.write_bytes(content[:-5])
    assert_refused("requirement_unmet", r"privacy-accounts\.json", take_steps, peer, 1)
    shutil.rmtree(accounts_path.parent)
    accounts_path.parent.touch()
    assert_refused("requirement_unmet", "XDG_STATE_HOME", take_steps, peer, 1)


def test_unrelated_studies_without_a_data_set_share_the_budget(create_cluster):
    assert take_steps(create_cluster(1, privacy=BUDGET)[0], 100) == MAX_STEP_COUNT
    assert take_steps(create_cluster(1, privacy=BUDGET)[0], 1) == 0


def test_refusal_names_the_spending_of_other_studies(create_cluster):
    assert take_steps(create_cluster(1, privacy=BUDGET)[0], 100) == MAX_STEP_COUNT
    cluster, cause = create_cluster(1, privacy=BUDGET), "10 steps that this site has reserved elsewhere"
    assert take_steps(cluster[0], 1) == 0
    assert cause in cluster.format_logs()
    privacy = json.dumps({"run_id": "plain-http-client", **MECHANISM, "step_count": 1})
    query = {"base_model_hash": cluster[0].get_entry(0)["model_hash"], "sample_count": 100, "privacy": privacy}
    assert_refused("budget_spent", cause, cluster[0].put_update, 1, cluster.model_path.read_bytes(), **query)


@pytest.mark.parametrize("seed", range(20))
def test_each_step_of_a_tree_of_studies_counts_once(monkeypatch, seed):
    monkeypatch.setattr(local_privacy_accounts, "hash_value", lambda genesis: genesis.study_id)
    generator, studies, spent_counts = random.Random(seed), [], Counter()
    for index in range(12):
        predecessor = generator.choice([None, *studies])
        data_set = predecessor.settings.privacy.data_set if predecessor else generator.choice(["default", "a", "b"])
        inherited_totals = predecessor.totals if predecessor else ()
        study = SimpleNamespace(
            study_id=bytes([index]),
            predecessor=predecessor,
            origin=None,
            settings=SimpleNamespace(privacy=PrivacyBudget(1, 1e-5, data_set)),
            privacy_accounts=(PrivacyAccount("site", (b"key",), totals=inherited_totals),),
            totals=inherited_totals,
        )
        studies.append(study)
        for run_id in ("first", "second"):
            account = PrivacyAccount("site", (b"key",), totals=study.totals)
            operation = ReserveSteps(run_id, NoisySteps(2.0, 0.1, generator.randint(1, 9)), b"", 0)
            plan_reservation = Mock(return_value=operation)
            local_privacy_accounts.LocalAccount(study, account).record_reservation(plan_reservation, [])
            all_totals = *study.totals, *plan_reservation.call_args.args[0]
            assert sum(steps.step_count for steps in all_totals) == spent_counts[data_set]
            study.totals = add_reservation(account, operation.run_id, operation.steps).totals
            spent_counts[data_set] += operation.steps.step_count


@pytest.mark.parametrize("seed", range(50))
def test_each_step_of_consortia_and_standalone_studies_counts_once(monkeypatch, seed):
    """A consortium's study inherits from its last one, whichever model it has, and may reserve nothing."""
    monkeypatch.setattr(local_privacy_accounts, "hash_value", lambda genesis: genesis.study_id)
    generator, recorded_studies, last_studies, spent_count = random.Random(seed), [], {}, 0
    for index in range(15):
        consortium_id = generator.choice([None, b"first", b"second"])
        source = predecessor = generator.choice([None, *recorded_studies])
        if consortium_id is not None and (last_study := last_studies.get(consortium_id)):
            source = last_study
            predecessor = generator.choice([None, *last_study.chain])
        inherited_totals = source.totals if source else ()
        study = SimpleNamespace(
            study_id=bytes([index]),
            predecessor=predecessor,
            origin=consortium_id and SimpleNamespace(consortium_id=consortium_id),
            settings=SimpleNamespace(privacy=PrivacyBudget(1, 1e-5)),
            privacy_accounts=(account := PrivacyAccount("site", (b"key",), totals=inherited_totals),),
            totals=inherited_totals,
        )
        is_continued = consortium_id is not None and consortium_id in last_studies
        study.chain = [*(source.chain if is_continued else ()), study]
        last_studies[consortium_id] = study
        if is_continued and generator.random() < 0.3:
            continue
        operation = ReserveSteps("run", NoisySteps(2.0, 0.1, generator.randint(1, 9)), b"", 0)
        plan_reservation = Mock(return_value=operation)
        local_privacy_accounts.LocalAccount(study, account).record_reservation(plan_reservation, [])
        assert sum(steps.step_count for steps in (*study.totals, *plan_reservation.call_args.args[0])) == spent_count
        study.totals = add_reservation(account, operation.run_id, operation.steps).totals
        spent_count += operation.steps.step_count
        recorded_studies.append(study)
