"""When a site remembers, renews and forgets a correction."""

import pytest

from swarmledger.ledger.commands.corrections import add_corrections
from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.governance import AddMember, Correction, Proposal, SetSettings
from swarmledger.protocol.proposals import PendingProposals
from tests.ledger.builders import Study
from tests.ledger.test_generations import MEMBER
from tests.protocol.test_proposal_rules import INT8, MEDIAN, REMOVAL

MISTAKE, FIRST, SECOND = (Proposal(SetSettings({"training.rate": value}), 0) for value in (9, 1, 2))
UNRELATED = Proposal(SetSettings({"max_rounds": 9}), 0)


def add_request(study, corrections, approved, replaced=(), approve=()):
    return add_corrections(study.state, corrections, approved, replaced, approve, ())


def approve_in_order(study, site_indices, *changes):
    for change in changes:
        study.commit_operation(site_indices, ChangeApprovals((study.create_proposal(change),)))


def list_approved_changes(study):
    return [item.change for item in PendingProposals(study.history).select_approved_by(study.keys[0]).values()]


def test_second_correction_takes_over_the_mistakes_of_the_first():
    corrections = add_request(
        Study(), (Correction(FIRST, (MISTAKE,)),), [SECOND, UNRELATED], [FIRST], [SECOND, UNRELATED]
    )
    assert corrections == (Correction(SECOND, (FIRST, MISTAKE)),)


def test_correction_ends_with_its_approval_and_a_confirmation_with_a_contradiction():
    study, correction, confirmation = Study(), Correction(FIRST, (MISTAKE,)), Correction(FIRST, (MISTAKE,), True)
    assert add_request(study, (correction,), [FIRST], approve=[FIRST]) == (correction,)
    assert add_request(study, (correction,), [FIRST]) == (correction,)
    assert add_request(study, (correction,), []) == ()
    assert add_request(study, (confirmation,), [UNRELATED], approve=[UNRELATED]) == (confirmation,)
    assert add_request(study, (confirmation,), [MISTAKE], approve=[MISTAKE]) == ()


@pytest.mark.parametrize(
    ("applied", "is_renewed"), [([MISTAKE], True), ([FIRST], False), ([SECOND], False), ([MISTAKE, SECOND], False)]
)
def test_correction_is_renewed_only_after_its_mistake_alone(applied, is_renewed):
    study = Study()
    approve_in_order(study, [0], MISTAKE.change, FIRST.change)
    for proposal in applied:
        study.commit_change(proposal.change, (1, 2))
    assert list_approved_changes(study) == [FIRST.change] * is_renewed
    assert not study.state.command_state.corrections


@pytest.mark.parametrize(
    ("approvers", "empty_entry_count", "is_renewed"),
    [([0], 0, True), ([0], 1, True), ([0], 2, False), ([0, 1], 5, True)],
)
def test_confirmation_lasts_for_two_rounds_once_its_mistake_has_no_approver(approvers, empty_entry_count, is_renewed):
    study = Study(training={"rate": 1})
    approve_in_order(study, approvers, MISTAKE.change)
    study.commit_operation([0], ChangeApprovals(confirmed=(FIRST.change,)))
    for _ in range(empty_entry_count):
        study.commit_entry(study.create_entry())
    study.commit_change(MISTAKE.change, (1, 2))
    assert list_approved_changes(study) == [FIRST.change] * is_renewed


@pytest.mark.parametrize(("approvers", "is_renewed"), [((1,), True), ((0,), False), ((1, 2), False)])
def test_renewal_must_be_valid_after_what_the_site_or_a_majority_approves(approvers, is_renewed):
    study, mistake = Study(), SetSettings({"merge": "clipped_mean", "clip_distance": 1})
    approve_in_order(study, [0], mistake, MEDIAN)
    approve_in_order(study, approvers, INT8)
    study.commit_change(mistake, (1, 2))
    assert (MEDIAN in list_approved_changes(study)) == is_renewed


def test_another_members_own_removal_does_not_end_a_correction():
    study, change = Study(), SetSettings({"secure_aggregation": True, "training.rate": 1})
    approve_in_order(study, [0], MISTAKE.change, change)
    approve_in_order(study, [2], REMOVAL)
    study.commit_change(MISTAKE.change, (1, 2))
    assert list_approved_changes(study) == [change]


def test_addition_that_is_in_effect_is_never_renewed():
    assert add_corrections(Study().state, (), (), [Proposal(REMOVAL, 0)], (), [AddMember(MEMBER)]) == ()
