"""An applied change ends the other proposals about its subjects, including those that format 3 left pending."""

import pytest
from msgspec.structs import replace

from swarmledger.ledger.commands.approvals import ApprovalTable
from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import (
    AddMember,
    Proposal,
    RemoveMember,
    ReplaceMember,
    Revert,
    SetLifecycle,
    SetSettings,
    count_common_subjects,
)
from swarmledger.protocol.changes import select_changes
from swarmledger.protocol.proposals import PendingProposals, create_proposal, may_be_leftover
from tests.ledger.builders import Study, create_member
from tests.ledger.test_validation import assert_refused

MEMBER, JOINER, OTHER_JOINER = create_member(2), create_member(5), create_member(6)
REMOVAL = RemoveMember(JOINER.name, JOINER.key)


def create_pending(study, proposals, approvers=(0, 1, 2)):
    """Index approvals as an upgrade imports them. Unlike those of commands, they may contradict each other."""
    table = ApprovalTable(study.state)
    imported = [item for item in proposals if item.is_deliberate or not may_be_leftover(study.history, item.change)]
    table.import_approvals(study.create_approvals(proposals, approvers), imported)
    return PendingProposals(study.history, table.create_state())


def commit_format_3_change(study, change):
    proposals = (study.create_proposal(change),)
    entry = study.create_entry((), proposals, [study.keys.index(key) for key in study.state.members.keys])
    study.commit_entry(replace(entry, format_version=3))


@pytest.mark.parametrize(
    ("applied", "other", "is_ended"),
    [
        (SetSettings({"max_rounds": 40, "min_updates": 2}), SetSettings({"max_rounds": 40}), True),
        (SetSettings({"training": {"rate": 1}}), SetSettings({"training.rate": 2}), True),
        (SetSettings({"training.stage.rate": 2}), SetSettings({"training": {"rate": 1}}), True),
        (SetSettings({"training.rate": 2}), SetSettings({"training.epochs": 2}), False),
        (SetSettings({"training.rate": 2}), SetSettings({"training.rate_decay": 2}), False),
        (ReplaceMember(MEMBER.name, MEMBER.key, JOINER), AddMember(JOINER), True),
        (AddMember(JOINER), AddMember(replace(JOINER, name="other", address="other:1")), True),
        (AddMember(JOINER), AddMember(replace(OTHER_JOINER, name=JOINER.name)), True),
        (RemoveMember(MEMBER.name, MEMBER.key), ReplaceMember(MEMBER.name, MEMBER.key, JOINER), True),
        (AddMember(JOINER), AddMember(OTHER_JOINER), False),
        (SetLifecycle("pause"), SetLifecycle("finish"), True),
        (SetLifecycle("pause"), Revert(0, b"model", b"manifest"), False),
    ],
)
def test_applied_change_ends_exactly_the_proposals_that_share_a_subject(applied, other, is_ended):
    study = Study()
    proposal = study.create_proposal(other)
    study.commit_operation(range(3), ChangeApprovals((proposal,)))
    pending, approvals = PendingProposals(study.history), study.create_approvals([proposal], (0, 1))
    study.commit_change(applied)
    pending.index_state(study.state.command_state)
    assert study.create_proposal(other).generation == count_common_subjects(applied, other)
    assert list(pending.ended.values()) == [proposal] * is_ended
    assert list(pending.approved.values()) == [proposal] * (not is_ended)
    if is_ended:
        assert not pending.learners and not create_pending(study, [proposal]).proposals
        assert_refused(study, replace(study.create_entry(), proposals=(proposal,), approvals=approvals), "generation")


def test_overlapping_settings_that_agree_are_applied_by_one_entry():
    study = Study()
    tables = [{"max_rounds": 9}, {"max_rounds": 9, "min_updates": 2}, {"max_rounds": 9, "close_early": True}]
    proposals = [study.create_proposal(SetSettings(values)) for values in tables]
    selected = select_changes(study.history, create_pending(study, proposals), {}).proposals
    assert len(selected) == 3
    with pytest.raises(LedgerError, match="generation"):
        study.create_entry((), [proposals[0], proposals[0]], (0, 1))
    study.commit_entry(study.create_entry((), list(selected.values()), (0, 1)))
    settings = study.state.settings
    assert (settings.max_rounds, settings.min_updates, settings.close_early) == (9, 2, True)


@pytest.mark.parametrize(
    ("applied_changes", "leftover"),
    [
        ([SetSettings({"max_rounds": 40, "min_updates": 2})], SetSettings({"max_rounds": 40})),
        ([AddMember(JOINER)], ReplaceMember(MEMBER.name, MEMBER.key, JOINER)),
        ([AddMember(JOINER)], AddMember(replace(OTHER_JOINER, name=JOINER.name))),
        ([AddMember(JOINER), REMOVAL], AddMember(replace(JOINER, address="other:1"))),
        ([AddMember(JOINER), ReplaceMember(JOINER.name, JOINER.key, OTHER_JOINER)], REMOVAL),
    ],
)
def test_upgrade_ends_the_leftover_proposals_of_format_3_and_keeps_the_others(applied_changes, leftover):
    study = Study(format_version=3)
    for change in [*applied_changes, SetLifecycle("pause"), SetLifecycle("resume")]:
        commit_format_3_change(study, change)
    second_pause = Proposal(SetLifecycle("pause"), 1)
    pending = create_pending(study, [Proposal(leftover, 0), second_pause])
    assert list(pending.approved.values()) == [second_pause] == [create_proposal(study.history, second_pause.change)]
    assert not pending.learners
    study.commit_entry(study.create_entry((), [second_pause], (0, 1, 2), has_commands=True))


def test_setting_that_format_3_has_changed_can_be_proposed_again():
    study, change = Study(format_version=3), SetSettings({"retention.keep_last": 1})
    commit_format_3_change(study, SetSettings({"retention.keep_last": 10}))
    proposals = [create_proposal(study.history, change), Proposal(SetSettings({"retention.keep_every": 5}), 0)]
    assert len(create_pending(study, proposals).approved) == 2
    study.commit_entry(study.create_entry((), proposals, (0, 1), has_commands=True))


def test_site_that_left_under_format_3_can_be_admitted_again():
    study = Study(format_version=3)
    for change in (AddMember(JOINER), REMOVAL):
        commit_format_3_change(study, change)
    assert JOINER.key in create_pending(study, [create_proposal(study.history, AddMember(JOINER))]).learners


def test_contradicting_majorities_of_format_3_are_both_deferred():
    study = Study()
    proposals = [study.create_proposal(SetSettings({"retention.keep_last": count})) for count in (1, 100)]
    changes = select_changes(study.history, create_pending(study, proposals), {})
    assert not changes.proposals
    assert ["contradicts" in reason for reason in changes.deferral_reasons.values()] == [True, True]


@pytest.mark.parametrize("final_change", [SetLifecycle("finish"), SetSettings({"max_rounds": 2})])
def test_end_of_the_study_waits_for_a_deferred_revert(final_change):
    study = Study()
    revert = Revert(0, study.state.model_hash, study.state.manifest_hash)
    study.commit_entry(study.create_entry([study.create_update(0)]))
    pending = create_pending(study, [study.create_proposal(change) for change in (final_change, revert)])
    assert not select_changes(study.history, pending, {}).proposals
    selected = select_changes(study.history, pending, {}, revert=revert).proposals
    assert [proposal.change for proposal in selected.values()] == [revert, final_change]


def test_resume_waits_for_a_deferred_revert():
    study = Study()
    revert = Revert(0, study.state.model_hash, study.state.manifest_hash)
    study.commit_entry(study.create_entry([study.create_update(0)]))
    study.commit_change(SetLifecycle("pause"))
    pending = create_pending(study, [study.create_proposal(change) for change in (SetLifecycle("resume"), revert)])
    assert not select_changes(study.history, pending, {}).proposals
    assert len(select_changes(study.history, pending, {}, revert=revert).proposals) == 2
