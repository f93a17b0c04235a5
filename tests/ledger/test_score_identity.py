"""A score keeps its site, its weight and its model through reverts, reweighted rounds and replaced keys."""

import pytest
from msgspec.structs import replace

from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember
from swarmledger.ledger.history import History
from swarmledger.ledger.views import describe_best_round, describe_evaluations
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


@pytest.mark.xfail(strict=True, reason="the sequence numbers of release 0.3.0 do not order the scores of two keys")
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
    assert describe_best_round(study.history, study.history.scoreboard, "auc", "max")["members_without_score"] == [
        "site-2"
    ]


def test_history_from_a_checkpoint_links_the_same_keys():
    study = Study(2)
    replace_key(study, 0, 5)
    replace_key(study, 5, 6)
    history = History(study.genesis)
    history.start_at_state(study.state, study.history.departures)
    expected = [(study.keys[0], study.keys[6]), (study.keys[5], study.keys[6])]
    for scoreboard in (history.scoreboard, study.history.scoreboard):
        assert list(scoreboard.index.successor_keys.items()) == expected


def test_round_that_restored_a_model_is_reverted_by_a_later_round():
    study = Study()
    for _ in range(2):
        commit_round(study)
    for target_round in (1, 2, 4):
        study.commit_entry(study.create_revert(target_round))
        commit_round(study)
    reverting_rounds = [study.history.scoreboard.find_reverting_round(number) for number in range(9)]
    assert reverting_rounds == [None, None, 3, None, None, 7, 7, None, None]
