"""The rules of the privacy accounts, and their inheritance by a successor."""

import json
import random

import msgspec
import pytest
from msgspec.structs import replace

from swarmledger.api.privacy import parse_declaration
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.ledger.commands.model_records import PublishModel, ScoreModel
from swarmledger.ledger.commands.privacy import MAX_MECHANISM_COUNT, add_reservation, describe_privacy, find_account
from swarmledger.ledger.commands.privacy_records import NoisySteps, PrivacyAccount, ReserveSteps
from swarmledger.ledger.commands.records import Evaluate
from swarmledger.ledger.commands.statistic_records import AddStatistic
from swarmledger.ledger.commands.studies import apply_study_operation
from swarmledger.ledger.commands.study_records import DataSetClaim, ProposeStudies
from swarmledger.ledger.encoding import LedgerError, encode_value, hash_value
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.genesis import format_genesis, parse_genesis
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember, SetLifecycle, SetSettings
from swarmledger.ledger.settings import parse_settings
from swarmledger.ledger.state import Checkpoint, create_checkpoint, create_initial_state, restore_state
from swarmledger.site.successor import inherit_spending
from tests.ledger.builders import Study, hash_text

BUDGET = {"epsilon": 8, "delta": 1e-5}
RUN_ID = "a" * 16


def get_account(study, index):
    return find_account(study.state.command_state.privacy_accounts, study.keys[index])


def get_spending(study, index):
    account = get_account(study, index)
    return account.epsilon, sum(steps.step_count for steps in account.totals)


def create_reservation(study, index, step_count, epsilon, run_id=RUN_ID):
    return ReserveSteps(run_id, NoisySteps(1.0, 0.01, step_count), hash_value(get_account(study, index)), epsilon)


def reserve_steps(study, index, *arguments):
    study.commit_operation([index], create_reservation(study, index, *arguments))
    return get_spending(study, index)


def test_account_only_grows_and_stays_within_the_budget():
    study = Study(privacy=BUDGET)
    outdated = create_reservation(study, 0, 50, 3.0, "b" * 16)
    assert reserve_steps(study, 0, 10, 1.0) == reserve_steps(study, 0, 5, 1.0) == (1.0, 10)
    study.commit_operation([0], outdated)
    assert reserve_steps(study, 0, 30, 2.0) == (2.0, 30)
    for epsilon in (1.9, 8.000001, float("nan")):
        assert reserve_steps(study, 0, 40, epsilon) == (2.0, 30)
    assert reserve_steps(study, 0, 30, 4.0, "b" * 16) == (4.0, 60)
    study.commit_entry(study.create_entry([study.create_update(0)]))
    study.commit_entry(study.create_revert(0))
    assert (get_spending(study, 0), get_spending(study, 1)) == ((4.0, 60), (0.0, 0))
    checkpoint = msgspec.msgpack.decode(encode_value(create_checkpoint(study.state)), type=Checkpoint)
    assert restore_state(checkpoint, ()).checkpoint_hash == study.state.checkpoint_hash
    study.commit_change(SetLifecycle("finish"))
    assert reserve_steps(study, 0, 40, 5.0) == (4.0, 60)


def test_totals_cover_every_run_in_any_order_of_reservations():
    generator, account, run_totals = random.Random(0), PrivacyAccount("site", ()), {}
    for _ in range(500):
        run = f"{generator.randrange(6):016}", generator.choice([1.0, 2.0])
        steps = NoisySteps(run[1], 0.01, generator.randint(1, 1000))
        account, run_totals[run] = (
            add_reservation(account, run[0], steps),
            max(run_totals.get(run, 0), steps.step_count),
        )
        for total in account.totals:
            assert total.step_count >= sum(n for key, n in run_totals.items() if key[1] == total.noise_multiplier)
    with pytest.raises(LedgerError, match="cannot have a total"):
        add_reservation(account, RUN_ID, NoisySteps(1.0, 0.01, 10**9))
    with pytest.raises(LedgerError, match="which is the limit"):
        for index in range(MAX_MECHANISM_COUNT):
            account = add_reservation(account, RUN_ID, NoisySteps(3.0 + index, 0.01, 1))


def test_spending_follows_a_site_to_its_next_keys():
    study = Study(privacy=BUDGET)
    records, keys, name = study.records, study.keys, study.records[2].name
    study.commit_change(ReplaceMember(name, keys[2], replace(records[3], name=name)))
    reserve_steps(study, 3, 10, 1.0)
    study.commit_change(RemoveMember(name, keys[3]))
    study.commit_change(AddMember(records[4], site_id=keys[2]))
    assert reserve_steps(study, 4, 20, 2.0) == (2.0, 20)
    study.commit_change(ReplaceMember(records[4].name, keys[4], records[2]))
    assert get_spending(study, 2) == (2.0, 20)
    study.commit_change(ReplaceMember(name, keys[2], records[5]))
    study.commit_change(AddMember(replace(records[6], name=name), site_id=keys[6]))
    study.commit_change(AddMember(records[7]))
    assert [get_spending(study, index) for index in (5, 6, 7)] == [(2.0, 20), (2.0, 20), (0.0, 0)]


@pytest.mark.parametrize("returns_in_successor", [False, True])
def test_site_that_returns_to_its_first_name_keeps_the_spending_under_its_second(returns_in_successor):
    study = Study(privacy=BUDGET)
    records, keys, name = study.records, study.keys, study.records[2].name
    reserve_steps(study, 2, 10, 1.0)
    study.commit_change(ReplaceMember(name, keys[2], records[3]))
    reserve_steps(study, 3, 30, 4.0, "b" * 16)
    sites = describe_privacy(study.state.settings.privacy, study.state.command_state.privacy_accounts)["sites"]
    assert [(site["member"], site["epsilon"]) for site in sites[2:]] == [(name, 4.0), (records[3].name, 4.0)]
    returned = replace(records[4], name=name)
    if returns_in_successor:
        study.commit_change(SetLifecycle("finish"))
        genesis = inherit_spending(study.state, replace(study.genesis, founders=(*records[:2], returned)))
        state = create_initial_state(parse_genesis(json.loads(json.dumps(format_genesis(genesis)))))
    else:
        study.commit_change(ReplaceMember(records[3].name, keys[3], returned, keys[2]))
        state = study.state
    account = find_account(state.command_state.privacy_accounts, returned.key)
    assert (account.epsilon, account.totals[0].step_count) == (4.0, 40)


@pytest.mark.parametrize("values", [{"privacy": None}, {"privacy.epsilon": 9}, {"privacy": BUDGET | {"data_set": "b"}}])
def test_no_proposal_changes_the_budget(values):
    with pytest.raises(LedgerError, match="fixed by the genesis"):
        Study(privacy=BUDGET).commit_change(SetSettings(values))


@pytest.mark.parametrize(
    "values",
    [
        {"privacy": {"epsilon": 1}},
        {"privacy": BUDGET | {"epsilon": float("inf")}},
        {"privacy": BUDGET | {"delta": 1}},
        {"privacy": BUDGET, "retention": {"keep_best": {"metric": "auc", "mode": "max"}}},
    ],
)
def test_invalid_budget_is_refused(values):
    with pytest.raises(LedgerError, match="privacy"):
        parse_settings({"name": "study", **values})


def test_voters_refuse_values_without_noise_and_updates_without_a_reservation():
    study = Study(privacy=BUDGET)
    for operation in (
        Evaluate(0, study.state.model_hash, 1, {"auc": 0.5}),
        AddStatistic("labels", b""),
        PublishModel("local", hash_text("model"), 100),
        ScoreModel("local", 1, {"auc": 0.5}),
    ):
        with pytest.raises(LedgerError, match="without noise"):
            study.commit_operation([0], operation)
    with pytest.raises(LedgerError, match="without a reservation"):
        study.commit_entry(study.create_entry([study.create_update(0)]))
    reserve_steps(study, 0, 1, 1.0)
    for name in ("metrics", "base_model_metrics"):
        with pytest.raises(LedgerError, match="without noise"):
            study.commit_entry(study.create_entry([study.create_update(0, **{name: {"loss": 1.0}})]))


def test_successor_inherits_the_final_spending_by_name():
    study = Study(privacy=BUDGET)
    reserve_steps(study, 0, 10, 1.0)
    founders = replace(study.records[3], name=study.records[0].name), study.records[4]
    genesis = replace(study.genesis, founders=founders)
    with pytest.raises(SwarmLedgerError, match="can still spend"):
        inherit_spending(study.state, genesis)
    study.commit_change(SetLifecycle("finish"))
    successor = inherit_spending(study.state, genesis)
    assert hash_value(parse_genesis(json.loads(json.dumps(format_genesis(successor))))) == hash_value(successor)
    accounts = create_initial_state(successor).command_state.privacy_accounts
    assert [find_account(accounts, founder.key).epsilon for founder in founders] == [1.0, 0.0]
    with pytest.raises(SwarmLedgerError, match="may be the absent sites"):
        inherit_spending(study.state, replace(genesis, founders=founders[1:]))
    for budget in (None, replace(genesis.settings.privacy, epsilon=9.0)):
        with pytest.raises(SwarmLedgerError, match="its predecessor's privacy budget"):
            inherit_spending(study.state, replace(genesis, settings=replace(genesis.settings, privacy=budget)))


def test_founder_with_a_new_key_and_name_continues_its_account_in_a_consortium():
    study, consortium = Study(privacy=BUDGET), Study()
    old, new = study.records[0], study.records[3]
    reserve_steps(study, 0, 10, 1.0)
    study.commit_change(SetLifecycle("finish"))
    consortium.commit_change(ReplaceMember(old.name, old.key, new))
    genesis = replace(study.genesis, founders=(new, *study.records[1:3]))
    state = create_initial_state(inherit_spending(study.state, genesis, consortium.history))
    account = find_account(accounts := state.command_state.privacy_accounts, new.key)
    assert (len(accounts), account.epsilon, account.other_names) == (3, 1.0, ((old.name, old.key),))


def test_consortium_records_one_chain_of_studies_for_each_data_set():
    members = Study().state.members

    def propose_studies(catalog, name, *claims):
        names = tuple(f"{name}-{index}" for index in range(len(claims)))
        operation = ProposeStudies(names, tuple(map(hash_text, names)), (), 1, (bytes(16),) * len(names), claims)
        return apply_study_operation(catalog, members, members[0], operation, get_format_rules(5))

    assert not propose_studies((), "sweep", DataSetClaim(b"scans"), DataSetClaim(b"scans"))
    (first,) = propose_studies((), "first", DataSetClaim(b"scans"))
    assert len(propose_studies((first,), "rival", DataSetClaim(b"scans"))) == 1
    assert len(propose_studies((first,), "other", DataSetClaim(b"reports"), DataSetClaim())) == 2
    first = replace(first, studies=(replace(first.studies[0], study_id=b"id"),))
    assert len(catalog := propose_studies((first,), "successor", DataSetClaim(b"scans", b"id"))) == 2
    assert propose_studies(catalog, "sibling", DataSetClaim(b"scans", b"id")) == catalog


def test_mutated_declaration_is_valid_or_refused_with_a_request_error():
    text = json.dumps({"run_id": RUN_ID, "noise_multiplier": 1.1, "sampling_rate": 0.01, "step_count": 20})
    generator, parts = random.Random(0), ["", "-", "0", "e999", "NaN", "null", '"', "[", "{", "\ud800", "\\ud800", "."]
    for _ in range(3000):
        index = generator.randrange(len(text))
        try:
            declaration = parse_declaration(
                text[:index] + generator.choice(parts) + text[index + generator.randrange(4) :]
            )
        except RequestError:
            continue
        assert msgspec.msgpack.decode(encode_value(declaration.steps), type=NoisySteps) == declaration.steps
