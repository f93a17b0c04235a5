"""Which changes are in effect, conflict, or wait for each other."""

import pytest
from msgspec.structs import replace

from swarmledger.ledger.commands.conflicts import find_incompatibility, is_combination_valid, is_contradiction
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.formats import format_3_proposals
from swarmledger.ledger.governance import (
    AddMember,
    Proposal,
    RemoveMember,
    ReplaceMember,
    SetLifecycle,
    SetSettings,
    is_in_effect,
)
from swarmledger.protocol.changes import select_changes, select_revert
from swarmledger.protocol.proposals import create_proposal
from tests.ledger.builders import Study, create_member
from tests.ledger.test_generations import JOINER, MEMBER, OTHER_JOINER, commit_format_3_change, create_pending
from tests.ledger.test_restored_settings import FINISH, create_revert

MEDIAN, INT8 = SetSettings({"merge": "median"}), SetSettings({"compression": "int8"})
PAUSE, RESUME = SetLifecycle("pause"), SetLifecycle("resume")
REMOVAL = RemoveMember(MEMBER.name, MEMBER.key)


def create_trained_study(merge_count, **settings):
    study = Study(**settings)
    for _ in range(merge_count):
        study.commit_entry(study.create_entry([study.create_update(0)]))
    return study


@pytest.mark.parametrize(
    ("change", "is_expected"),
    [
        (AddMember(MEMBER), True),
        (AddMember(JOINER), False),
        (AddMember(replace(MEMBER, name="other")), False),
        (RemoveMember(JOINER.name, JOINER.key), True),
        (RemoveMember("other", MEMBER.key), False),
        (RemoveMember(MEMBER.name, JOINER.key), False),
        (ReplaceMember(JOINER.name, JOINER.key, MEMBER), True),
        (ReplaceMember(JOINER.name, JOINER.key, OTHER_JOINER), False),
        (ReplaceMember(MEMBER.name, MEMBER.key, create_member(1)), False),
    ],
)
def test_change_of_the_members_is_in_effect_only_if_every_key_and_name_agrees(change, is_expected):
    state = Study().state
    assert is_in_effect(state.configuration, state.model_hash, change) == is_expected


def test_resume_is_not_in_effect_in_a_finished_study():
    study = Study()
    study.commit_change(FINISH)
    assert not is_in_effect(study.state.configuration, study.state.model_hash, RESUME)


@pytest.mark.parametrize(
    ("change", "is_expected"),
    [
        (ReplaceMember(JOINER.name, JOINER.key, OTHER_JOINER), True),
        (AddMember(replace(MEMBER, name="other")), True),
        (ReplaceMember(MEMBER.name, MEMBER.key, replace(JOINER, name="site-1")), True),
        (ReplaceMember(MEMBER.name, MEMBER.key, replace(JOINER, name=MEMBER.name)), False),
    ],
)
def test_change_of_the_members_is_a_leftover_if_its_key_or_name_has_changed(change, is_expected):
    state = Study(format_version=3).state
    assert format_3_proposals.is_leftover(state.configuration, state.model_hash, (), change) == is_expected


def test_format_3_refuses_a_replayed_or_redundant_proposal_and_remembers_the_applied_one():
    study = Study(format_version=3)
    for change in (PAUSE, RESUME):
        commit_format_3_change(study, change)
    configuration = study.state.configuration
    assert configuration.find_applied_generation(PAUSE) == 0
    for proposal, message in ((Proposal(PAUSE, 0), "generation"), (Proposal(RESUME, 1), "not paused")):
        with pytest.raises(LedgerError, match=message):
            format_3_proposals.apply_proposal(configuration, proposal, 3)


def test_new_study_does_not_mark_a_setting_as_deliberate():
    assert create_proposal(Study().history, MEDIAN) == Proposal(MEDIAN, 0)


def test_incompatibility_ignores_the_change_itself_and_those_that_it_replaces():
    configuration = Study().state.configuration
    assert "lossless" in find_incompatibility(configuration, MEDIAN, [INT8])
    assert find_incompatibility(configuration, REMOVAL, [REMOVAL, FINISH]) is None
    assert find_incompatibility(configuration, REMOVAL, [ReplaceMember(MEMBER.name, MEMBER.key, JOINER)]) is None
    assert not is_combination_valid(configuration, [MEDIAN, INT8])
    assert is_combination_valid(configuration, [FINISH, MEDIAN])
    assert is_contradiction(configuration.settings, PAUSE, FINISH)


def test_revert_is_selected_only_if_it_is_retained_current_and_uncontradicted():
    study = create_trained_study(4, retention={"keep_last": 3})
    pruned, first, second = (Proposal(create_revert(number), 0) for number in (1, 2, 3))
    assert select_revert(study.history, create_pending(study, [first])) == first.change
    for proposals in ([pruned], [replace(first, generation=1)], [first, second]):
        assert select_revert(study.history, create_pending(study, proposals)) is None


def test_revert_to_a_pruned_model_does_not_delay_the_finish():
    study = create_trained_study(3, retention={"keep_last": 1})
    pending = create_pending(study, [Proposal(create_revert(1), 0), Proposal(FINISH, 0)])
    assert list(select_changes(study.history, pending, {}).proposals.values()) == [Proposal(FINISH, 0)]


def test_resume_does_not_wait_for_an_absent_joiner():
    study = Study(start_paused=True)
    pending = create_pending(study, [Proposal(AddMember(JOINER), 0), Proposal(RESUME, 0)])
    assert list(select_changes(study.history, pending, {}).proposals.values()) == [Proposal(RESUME, 0)]


def test_changes_of_the_members_wait_for_the_model_and_additions_come_first():
    study = Study()
    proposals = [Proposal(change, 0) for change in (AddMember(JOINER), REMOVAL)]
    pending = create_pending(study, proposals)
    reasons = select_changes(study.history, pending, {}, allows_membership=False).deferral_reasons
    assert [pending.proposals[proposal_id] for proposal_id in reasons] == proposals
    assert all("has not stored the model" in reason for reason in reasons.values())


def test_removal_and_replacement_by_two_majorities_contradict_unless_the_member_approves_its_removal():
    study = Study()
    proposals = [Proposal(REMOVAL, 0), Proposal(ReplaceMember(MEMBER.name, MEMBER.key, JOINER), 0)]
    for approvers, is_contradicted in (((0, 1), True), ((0, 1, 2), False)):
        reasons = select_changes(study.history, create_pending(study, proposals, approvers), {}).deferral_reasons
        assert ["contradicts" in reason for reason in reasons.values()] == [is_contradicted] * 2


def test_peer_that_lacks_the_later_rounds_keeps_a_revert_to_its_newest_model():
    study, proposal = create_trained_study(2), Proposal(create_revert(2), 0)
    assert list(create_pending(study, [proposal], [0]).proposals.values()) == [proposal]


def test_equal_value_of_another_type_is_a_change():
    study, change = Study(training={"shuffle": 1}), SetSettings({"training.shuffle": True})
    assert not is_in_effect(study.state.configuration, study.state.model_hash, change)
    study.commit_change(change)
    assert study.state.settings.training["shuffle"] is True
