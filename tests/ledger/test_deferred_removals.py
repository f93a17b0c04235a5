"""The approvals of a study's own removal, after the consortium's removal of the same key."""

import pytest
from msgspec.structs import replace

from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.governance import RemoveMember
from tests.ledger.builders import Study


def approve_change(study, indices, change):
    study.commit_operation(indices, ChangeApprovals((study.create_proposal(change),)))


def list_approvers(study):
    return sorted(study.keys.index(key) for key, _ in study.state.command_state.deferred_removals)


@pytest.mark.parametrize(("format_version", "expected"), [(5, []), (6, [0, 1])])
def test_approval_is_deferred_when_a_command_or_an_entry_ends_it(format_version, expected):
    study = Study(6, format_version)
    removal = RemoveMember(study.records[5].name, study.keys[5])
    approve_change(study, [0, 1], removal)
    study.commit_change(replace(removal, follows_consortium=True), [0, 2, 3, 4])
    assert list_approvers(study) == expected
    study.commit_operation([0], ChangeApprovals(withdrawn=(removal,)))
    assert list_approvers(study) == expected[1:]
    study.commit_change(RemoveMember(study.records[1].name, study.keys[1]), [0, 2, 3])
    assert list_approvers(study) == []


def test_applied_removal_ends_its_deferred_approvals():
    study = Study(5)
    removal = RemoveMember(study.records[4].name, study.keys[4])
    approve_change(study, [0], removal)
    approve_change(study, [0], replace(removal, follows_consortium=True))
    assert list_approvers(study) == [0]
    study.commit_change(removal, [1, 2, 3])
    assert list_approvers(study) == []
