"""A score keeps its site, its weight and its model through reverts, reweighted rounds and replaced keys."""

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember, apply_change
from swarmledger.ledger.history import History, Snapshot
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.ledger.sites import SiteRegistry
from swarmledger.ledger.views import describe_best_round, describe_evaluations
from swarmledger.protocol.admissions import assign_site, check_single_key
from swarmledger.site.site_rounds import iterate_site_rounds
from tests.ledger.builders import Study
from tests.ledger.test_retention import commit_round


def replace_key(study, site_index, new_index):
    member = study.state.members.get_member(study.keys[site_index])
    study.commit_change(ReplaceMember(member.name, member.key, replace(study.records[new_index], name=member.name)))


def commit_unweighted_evaluations(study, round_number, aucs):
    """A peer that knows no update of its site signs the weight 1."""
    evaluations = [
        study.signers[index].sign_record(
            replace(study.create_evaluation(index, round_number, auc=auc), sample_count=1, is_count_stated=False)
        )
        for index, auc in aucs.items()
    ]
    study.commit_entry(replace(study.create_entry(), evaluations=tuple(evaluations)))


def list_weights(study, round_number):
    return [weight for weight, _ in study.history.scoreboard.get_values(round_number, "auc").values()]


def test_weight_excludes_the_factor_of_a_reweighted_round():
    study = Study()
    update = study.create_update(0, sample_count=800, reported_sample_count=100, base_model_metrics={"auc": 0.5})
    study.commit_entry(study.create_entry([update]))
    commit_unweighted_evaluations(study, 1, {0: 0.5})
    assert list_weights(study, 0) == list_weights(study, 1) == [100]


def test_evaluation_without_a_count_has_the_size_of_the_data_as_its_weight():
    study = Study()
    commit_unweighted_evaluations(study, 0, {0: 0.5, 1: 0.5, 2: 0.5})
    study.commit_entry(study.create_entry([study.create_update(i, sample_count=n) for i, n in enumerate((900, 100))]))
    assert list_weights(study, 0) == [900, 100, 500]
    replace_key(study, 0, 5)
    commit_unweighted_evaluations(study, 2, {5: 0.5})
    assert list_weights(study, 2) == [900]


def test_update_after_a_revert_replaces_no_score_of_the_target():
    study = Study()
    commit_round(study)
    commit_round(study, 0.99, 0.99)
    study.commit_entry(study.create_revert(1))
    commit_round(study, 0.4, 0.4, 0.98)
    assert [value for _, value in study.history.scoreboard.get_values(1, "auc").values()] == [0.99, 0.99, 0.98]


def test_new_key_corrects_and_extends_the_scores_of_its_site():
    study = Study(2)
    commit_round(study, 0.5, 0.5, evaluations=(study.create_evaluation(0, 0, 9, auc=0.99, dice=0.5),))
    commit_round(study, 0.6, 0.6)
    replace_key(study, 0, 5)
    study.commit_entry(replace(study.create_entry(), evaluations=(study.create_evaluation(5, 0, auc=0.5, f1=0.25),)))
    history, expected = study.history, {"auc": 0.5, "dice": 0.5, "f1": 0.25}
    scores = describe_evaluations(history, history.scoreboard, 0)
    assert [(item["member"], item["metrics"]) for item in scores] == [("site-0", expected), ("site-1", {"auc": 0.5})]
    entry = dict.fromkeys(["round", "proposed_at", "leader", "model_hash"], 0)
    row, _ = iterate_site_rounds([entry | {"updates": [], "excluded": [], "members": []}], history, history.scoreboard)
    assert {name: value for (group, name), value in row.values.items() if group == "evaluation"} == expected
    assert history.scoreboard.find_best_round("auc", "max") == 1


def test_return_to_a_former_key_keeps_a_correction_of_the_previous_release():
    study = Study(2)
    commit_round(study, 0.5, 0.5, evaluations=(study.create_evaluation(0, 0, 9, auc=0.4),))
    replace_key(study, 0, 5)
    study.commit_entry(replace(study.create_entry(), evaluations=(study.create_evaluation(5, 0, auc=0.9),)))
    study.commit_change(ReplaceMember("site-0", study.keys[5], study.records[0]))
    assert study.history.scoreboard.get_values(0, "auc")[study.keys[0]][1] == 0.9


def test_replaced_key_stays_with_its_site_after_a_readmission_under_another_name():
    study = Study()
    commit_round(study, 0.1)
    replace_key(study, 0, 5)
    study.commit_entry(replace(study.create_entry(), evaluations=(study.create_evaluation(5, 0, auc=0.9),)))
    name_reuse = AddMember(replace(study.records[6], name="site-0"))
    for change in (RemoveMember("site-0", study.keys[5]), AddMember(study.records[5]), name_reuse):
        study.commit_change(change)
        assert study.history.scoreboard.get_values(0, "auc") == {study.keys[5]: (100, 0.9)}
    replace_key(study, 5, 7)
    assert study.history.scoreboard.get_values(0, "auc") == {study.keys[7]: (100, 0.9)}


def admit_key(study, index, name, replaced_index=None, site_index=None):
    record, site_id = replace(study.records[index], name=name), b"" if site_index is None else study.keys[site_index]
    if replaced_index is None:
        study.commit_change(AddMember(record, site_id))
    else:
        key = study.keys[replaced_index]
        study.commit_change(ReplaceMember(study.history.find_name(key), key, record, site_id))


def remove_key(study, index):
    study.commit_change(RemoveMember(study.history.find_name(study.keys[index]), study.keys[index]))


def commit_score(study, index, auc):
    """The sequence number increases across keys, as a peer's does."""
    evaluation = study.create_evaluation(index, 0, 2**50 + study.state.round, auc=auc)
    study.commit_entry(replace(study.create_entry(), evaluations=(evaluation,)))


def get_scores(study):
    return {study.keys.index(key): auc for key, (_, auc) in study.history.scoreboard.get_values(0, "auc").items()}


@pytest.mark.parametrize("is_replacement", [False, True])
def test_return_to_an_earlier_key_under_another_name_keeps_the_correction(is_replacement):
    study = Study()
    commit_score(study, 0, 0.99)
    replace_key(study, 0, 5)
    commit_score(study, 5, 0.1)
    if not is_replacement:
        remove_key(study, 5)
    admit_key(study, 0, "renamed", 5 if is_replacement else None)
    assert get_scores(study) == {0: 0.1}


def test_replacement_with_a_new_key_and_another_name_is_another_site():
    study = Study()
    commit_score(study, 0, 0.99)
    admit_key(study, 5, "renamed", 0)
    commit_score(study, 5, 0.1)
    assert get_scores(study) == {0: 0.99, 5: 0.1}


def test_return_under_the_name_of_an_intermediate_key_keeps_the_newest_key():
    study = Study()
    replace_key(study, 0, 5)
    remove_key(study, 5)
    admit_key(study, 6, "site-0", site_index=0)
    remove_key(study, 6)
    admit_key(study, 6, "renamed")
    commit_score(study, 6, 0.1)
    remove_key(study, 6)
    admit_key(study, 0, "site-0")
    assert get_scores(study) == {0: 0.1}


@pytest.mark.parametrize("correcting_index", [6, 5])
def test_removed_key_is_corrected_after_two_keys_have_taken_its_name(correcting_index):
    study = Study()
    commit_score(study, 0, 0.99)
    remove_key(study, 0)
    admit_key(study, 5, "site-0", site_index=0 if correcting_index == 5 else None)
    remove_key(study, 5)
    admit_key(study, 5, "site-5")
    admit_key(study, 6, "site-0", site_index=0 if correcting_index == 6 else None)
    commit_score(study, correcting_index, 0.1)
    assert get_scores(study) == {correcting_index: 0.1}


@pytest.mark.parametrize("is_same_site", [False, True])
def test_removed_key_returns_after_the_next_holder_of_its_name(is_same_site):
    study = Study()
    commit_score(study, 0, 0.99)
    remove_key(study, 0)
    for name in ("site-0", "site-5"):
        admit_key(study, 5, name, site_index=0 if is_same_site else None)
        commit_score(study, 5, 0.1)
        remove_key(study, 5)
    admit_key(study, 0, "site-0")
    assert get_scores(study) == ({0: 0.1} if is_same_site else {0: 0.99, 5: 0.1})


@settings(max_examples=200, deadline=None, derandomize=True, database=None)
@given(st.data())
def test_each_site_counts_once_with_its_last_score_across_keys_and_names(data):
    """Sites 0 and 1 change keys and names.

    Key 7 is another site, which takes an absent site's name by mistake and then returns under its own.
    """
    study, expected = Study(), {}
    key_indices, last_indices = [(0, 3, 4), (1, 5, 6)], [0, 1]
    for step in range(8):
        site = data.draw(st.integers(0, 1))
        last_index, index = last_indices[site], data.draw(st.sampled_from(key_indices[site]))
        last_name = study.history.find_name(study.keys[last_index])
        name = data.draw(st.sampled_from([f"site-{site}", f"second-{site}", f"third-{site}"]))
        operation = data.draw(st.sampled_from(["replace", "add", "add_after_mistake"]))
        if operation == "replace" and index != last_index:
            admit_key(study, index, name, last_index, site)
        else:
            remove_key(study, last_index)
            if operation == "add_after_mistake":
                for other_name in (last_name, "other"):
                    if study.keys[7] in study.state.members:
                        remove_key(study, 7)
                    admit_key(study, 7, other_name)
            admit_key(study, index, name, site_index=site)
        last_indices[site] = index
        if data.draw(st.booleans()):
            expected[site] = step / 8
            commit_score(study, index, expected[site])
        assert get_scores(study) == {last_indices[item]: auc for item, auc in expected.items()}


def test_models_are_compared_across_the_replacement_of_all_keys():
    study = Study(2)
    commit_round(study, 0.5, 0.5)
    replace_key(study, 0, 2)
    replace_key(study, 1, 3)
    commit_round(study, None, None, 0.75)
    best = describe_best_round(study.history, study.history.scoreboard, "auc", "max")
    assert (best["round"], best["value"], best["estimated_members"]) == (1, 0.625, ["site-1"])


def test_sites_without_a_score_are_current_members():
    study = Study(2)
    commit_round(study, 0.5, 0.5)
    replace_key(study, 1, 5)
    study.commit_change(AddMember(study.records[2]))
    best = describe_best_round(study.history, study.history.scoreboard, "auc", "max")
    assert best["members_without_score"] == ["site-2"]


def test_site_that_format_4_linked_by_name_continues_in_format_5():
    study, sites, departures = Study(), SiteRegistry(), {}
    changes = [RemoveMember("site-0", study.keys[0]), AddMember(replace(study.records[5], name="site-0"))]
    changes += [RemoveMember("site-0", study.keys[5]), AddMember(replace(study.records[6], name="site-0"))]
    for change, format_version in zip(changes, (4, 4, 5, 5), strict=True):
        study.commit_change(change)
        departures = study.history.departures
        sites.add_entry(
            replace(study.history.last_entry, format_version=format_version), departures, study.state.members
        )
    assert sites.find_successor_keys(departures, study.state.members.keys) == {study.keys[0]: study.keys[5]}


def test_snapshot_restores_the_site_ids():
    study = Study(2)
    replace_key(study, 0, 5)
    history, snapshot = History(study.genesis), msgspec.msgpack.decode(study.history.encode_snapshot(), type=Snapshot)
    history.restore_snapshot(snapshot, study.history.last_entry)
    assert history.scoreboard.index.sites.get_site_id(study.keys[5]) == study.keys[0]


def test_reused_name_requires_a_choice_of_the_site():
    study = Study()
    remove_key(study, 0)
    change, site_id = AddMember(replace(study.records[5], name="site-0")), format_fingerprint(study.keys[0])
    with pytest.raises(LedgerError, match=f"--site-id {site_id}"):
        assign_site(study.history, change, None)
    with pytest.raises(LedgerError, match="neither 'new' nor"):
        assign_site(study.history, change, "site-0")
    assert assign_site(study.history, change, "new") == change
    assert assign_site(study.history, AddMember(study.records[0]), None).site_id == b""
    study.commit_change(assign_site(study.history, change, site_id))
    assert study.history.scoreboard.get_site_key(study.keys[0]) == study.keys[5]
    with pytest.raises(LedgerError, match="belongs permanently"):
        assign_site(study.history, change, "new")


def test_site_cannot_be_a_member_with_two_keys():
    study = Study()
    replace_key(study, 0, 5)
    change = AddMember(replace(study.records[0], name="other"))
    with pytest.raises(LedgerError, match="'other' and the member 'site-0' are both the site"):
        check_single_key(study.history, change, apply_change(study.state.configuration, change).members, [])


def test_round_that_restored_a_model_is_reverted_by_a_later_round():
    study = Study()
    for _ in range(2):
        commit_round(study)
    for target_round in (1, 2, 4):
        study.commit_entry(study.create_revert(target_round))
        commit_round(study)
    reverting_rounds = [study.history.scoreboard.find_reverting_round(number) for number in range(9)]
    assert reverting_rounds == [None, None, 3, None, None, 7, 7, None, None]
