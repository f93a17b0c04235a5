import pytest
from msgspec.structs import replace

from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import (
    AddMember,
    RemoveMember,
    ReplaceMember,
    SetLifecycle,
    SetSettings,
    apply_proposal,
)
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.settings import parse_settings, update_settings
from tests.ledger.builders import Study, create_member
from tests.ledger.test_validation import assert_refused

MEMBER, JOINER = create_member(1), create_member(5)


def list_names(members):
    return [member.name for member in members]


class Format4Study(Study):
    """Its entries have the signed approvals that they rely on."""

    def __init__(self, *arguments, **settings):
        super().__init__(*arguments, format_version=4, **settings)

    def create_entry(self, *arguments, **fields):
        return replace(super().create_entry(*arguments, **fields), format_version=4)


@pytest.mark.parametrize(("approvers", "message"), [((0, 1), "lacks the approval"), ((0, 1, 5), "not from a member")])
def test_change_needs_the_commands_of_a_majority(approvers, message):
    study = Study(4)
    proposals = [study.create_proposal(AddMember(JOINER))]
    assert_refused(study, study.create_entry((), proposals, approvers), message)
    assert_refused(study, study.create_entry((), proposals, (0, 1, 3), has_commands=False), "outside commands")
    study.commit_operation([1], ChangeApprovals(tuple(proposals)))
    assert_refused(study, study.create_entry((), proposals, (0, 1)), "lacks the approval")
    study.commit_entry(study.create_entry((), proposals, (0, 3)))


@pytest.mark.parametrize("approvers", [(), (0, 1), (0, 1, 1), (0, 1, 5), (5, 6, 7)])
def test_change_needs_a_majority_of_distinct_current_members(approvers):
    study = Format4Study(4)
    proposals = [study.create_proposal(AddMember(JOINER))]
    assert_refused(study, study.create_entry((), proposals, approvers), "lacks the approval")
    study.commit_entry(study.create_entry((), proposals, (0, 1, 3)))
    assert JOINER.key in study.state.members


def test_approvals_are_counted_over_the_members_before_the_entry():
    study = Format4Study(4)
    pause, removal = study.create_proposal(SetLifecycle("pause")), RemoveMember("site-3", study.keys[3])
    entry = study.create_entry((), [study.create_proposal(removal), pause], (0, 3))
    assert_refused(study, entry, "lacks the approval")
    study.commit_change(removal)
    assert_refused(study, study.create_entry((), [pause], (0, 3)), "lacks the approval")


def test_member_may_leave_alone_but_not_replace_itself_or_remove_another():
    study = Study()
    removal = study.create_proposal(RemoveMember(MEMBER.name, MEMBER.key))
    replacement = study.create_proposal(ReplaceMember(MEMBER.name, MEMBER.key, JOINER))
    assert_refused(study, study.create_entry((), [removal], [0]), "lacks the approval")
    assert_refused(study, study.create_entry((), [replacement], [1]), "lacks the approval")
    study.commit_entry(study.create_entry((), [removal], [1]))
    assert list_names(study.state.members) == ["site-0", "site-2"]
    assert list_names(study.history.get_members(1)) == ["site-0", "site-1", "site-2"]
    assert study.history.departures[MEMBER.key].round == 1


def test_approvals_cannot_be_replayed():
    study = Format4Study()
    addition = study.commit_change(AddMember(JOINER))
    study.commit_change(RemoveMember(JOINER.name, JOINER.key))
    entry = study.create_entry((), [study.create_proposal(AddMember(JOINER))], (0, 1))
    assert_refused(study, replace(entry, approvals=addition.approvals), "lacks the approval")
    assert_refused(study, replace(entry, proposals=addition.proposals, approvals=addition.approvals), "generation")
    study.commit_entry(entry)
    assert JOINER.key not in study.history.departures


def test_approval_of_another_proposal_or_study_is_refused():
    study, other_study = Format4Study(), Format4Study(name="other-study")
    proposals = [study.create_proposal(SetLifecycle("finish"))]
    entry = study.create_entry((), proposals, (0, 1))
    other_approvals = study.create_approvals([study.create_proposal(SetLifecycle("pause"))], (0, 1))
    edited_approvals = tuple(replace(item, proposal_ids=entry.approvals[0].proposal_ids) for item in other_approvals)
    assert_refused(study, replace(entry, approvals=other_approvals), "lacks the approval")
    assert_refused(study, replace(entry, approvals=edited_approvals), "invalid signature")
    assert_refused(study, replace(entry, approvals=other_study.create_approvals(proposals, (0, 1))), "invalid sign")


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (AddMember(replace(JOINER, key=MEMBER.key)), "already belongs"),
        (AddMember(replace(JOINER, name=MEMBER.name)), "already named"),
        (AddMember(replace(JOINER, name="line\nbreak")), "invalid member name"),
        (AddMember(replace(JOINER, key=b"short")), "needs a key"),
        (AddMember(replace(JOINER, address="host:65536")), "invalid address"),
        (RemoveMember(JOINER.name, JOINER.key), "not a member"),
        (RemoveMember("site-0", MEMBER.key), "not a member"),
        (ReplaceMember(MEMBER.name, MEMBER.key, MEMBER), "already belongs"),
        (SetLifecycle("resume"), "not paused"),
        (SetLifecycle("restart"), "unknown action"),
        (SetSettings({"name": "other-study"}), "fixed by the genesis"),
        (SetSettings({"min_updates": 1}), "already have"),
        (SetSettings({"min_updates": 0}), "invalid study settings"),
        (SetSettings({"unknown": None}), "unknown key"),
        (SetSettings({"merge.rule": "mean"}), "not a table"),
        (SetSettings({"merge": "clipped_mean"}), "needs clip_distance"),
        (SetSettings({"merge": "median", "max_group_size": 2}), "at most 2 members"),
        (SetSettings({"training.note": "x" * 70_000}), "the limit is"),
    ],
)
def test_inapplicable_change_is_refused(change, message):
    study = Study()
    with pytest.raises(LedgerError, match=message):
        apply_proposal(study.state.configuration, study.create_proposal(change))


@pytest.mark.parametrize("format_version", [5, 6])
def test_last_member_cannot_leave_and_nothing_follows_finish(format_version):
    """In format 6, a closing entry may follow, and has no update."""
    study = Study(1, format_version)
    with pytest.raises(LedgerError, match="last member"):
        study.commit_change(RemoveMember("site-0", study.keys[0]))
    study.commit_change(SetLifecycle("finish"))
    assert_refused(study, study.create_entry([study.create_update(0)] if format_version == 6 else []), "finished")
    with pytest.raises(LedgerError, match="last member" if format_version == 6 else "finished"):
        apply_proposal(study.state.configuration, study.create_proposal(RemoveMember("site-0", study.keys[0])))


def test_replacement_keeps_the_index_and_may_keep_the_name():
    study = Study()
    study.commit_change(ReplaceMember(MEMBER.name, MEMBER.key, replace(JOINER, name=MEMBER.name)))
    assert study.state.members.keys == (study.keys[0], JOINER.key, study.keys[2])


def test_settings_apply_from_the_next_round_and_none_restores_the_default():
    study = Study(min_updates=2, training={"rate": 0.1, "epochs": 2})
    study.commit_change(SetSettings({"min_updates": None, "training.rate": 0.2}))
    assert study.history.get_settings(1) == study.genesis.settings
    expected = replace(study.genesis.settings, min_updates=None, training={"rate": 0.2, "epochs": 2})
    assert study.history.get_settings(2) == expected


@pytest.mark.parametrize(
    ("values", "format_version", "member_count", "group_count"),
    [
        ({}, 5, 96, 1),
        ({}, 5, 97, 4),
        ({}, 5, 1000, 32),
        ({"secure_aggregation": True}, 5, 72, 4),
        ({"max_group_size": None}, 4, 72, 4),
    ],
)
def test_default_group_count(values, format_version, member_count, group_count):
    settings = update_settings(parse_settings({"name": "study"}), values, format_version)
    members = [replace(MEMBER, key=index.to_bytes(32)) for index in range(member_count)]
    assert MemberSet(members, settings.effective_group_size).group_count == group_count


def test_group_above_64_members_needs_format_5():
    with pytest.raises(LedgerError, match="above 64 needs `study upgrade`"):
        parse_settings({"name": "study", "max_group_size": 65}, 4)


@pytest.mark.parametrize("max_group_size", [2, 3, 16, 64, 96])
def test_groups_partition_the_members_within_the_size_limit(max_group_size):
    for member_count in (*range(1, 140), 1000, 1280):
        members = MemberSet([replace(MEMBER, key=index.to_bytes(32)) for index in range(member_count)], max_group_size)
        groups = [members.get_group(index) for index in range(members.group_count)]
        assert sorted(key for group in groups for key in group) == list(members.keys)
        assert 1 <= min(map(len, groups)) <= max(map(len, groups)) <= max_group_size
