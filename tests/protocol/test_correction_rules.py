"""When a site remembers, renews and forgets a correction."""

import pytest

from swarmledger.ledger.governance import AddMember, Correction, Proposal, SetSettings, compute_proposal_id
from swarmledger.protocol.corrections import add_corrections, update_corrections
from swarmledger.protocol.proposals import create_proposal
from tests.ledger.builders import Study
from tests.ledger.test_generations import MEMBER
from tests.protocol.test_proposal_rules import INT8, MEDIAN, REMOVAL, create_pending_by_site

MISTAKE, FIRST, SECOND = (Proposal(SetSettings({"training.rate": value}), 0) for value in (9, 1, 2))
UNRELATED = Proposal(SetSettings({"max_rounds": 9}), 0)


def add_request(study, corrections, approved, replaced=(), approve=()):
    approved_ids = {compute_proposal_id(study.state.study_id, proposal) for proposal in approved}
    return add_corrections(study.history, corrections, approved_ids, replaced, approve, ())


def select_renewals(study, correction, proposals_by_site=None):
    pending = create_pending_by_site(study, proposals_by_site or {})
    renewals, corrections = update_corrections(study.history, pending, study.keys[0], (correction,))
    return [proposal.change for proposal in renewals.values()], corrections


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
    study, correction = Study(), Correction(FIRST, (MISTAKE,))
    assert select_renewals(study, correction) == ([], (correction,))
    for proposal in applied:
        study.commit_change(proposal.change)
    assert select_renewals(study, correction) == ([FIRST.change] * is_renewed, ())


@pytest.mark.parametrize(("empty_entry_count", "is_renewed"), [(0, True), (1, True), (2, False)])
def test_confirmation_lasts_for_two_rounds_once_its_mistake_has_no_approver(empty_entry_count, is_renewed):
    study = Study()
    _, (confirmation,) = select_renewals(study, Correction(FIRST, (MISTAKE,), True))
    for _ in range(empty_entry_count):
        study.commit_entry(study.create_entry())
    assert select_renewals(study, confirmation)[1] == (confirmation,) * is_renewed
    study.commit_change(MISTAKE.change)
    assert select_renewals(study, confirmation)[0] == [FIRST.change] * is_renewed


@pytest.mark.parametrize(("approvers", "is_renewed"), [((1,), True), ((0,), False), ((1, 2), False)])
def test_renewal_must_be_valid_after_what_the_site_or_a_majority_approves(approvers, is_renewed):
    study, mistake = Study(), Proposal(SetSettings({"merge": "clipped_mean", "clip_distance": 1}), 0)
    study.commit_change(mistake.change)
    proposals_by_site = {index: [Proposal(INT8, 0)] for index in approvers}
    assert (
        select_renewals(study, Correction(Proposal(MEDIAN, 0), (mistake,)), proposals_by_site)[0]
        == [MEDIAN] * is_renewed
    )


def test_another_members_own_removal_does_not_end_a_correction():
    study, change = Study(), SetSettings({"secure_aggregation": True, "training.rate": 1})
    study.commit_change(MISTAKE.change)
    proposals_by_site = {2: [create_proposal(study.history, REMOVAL)]}
    assert select_renewals(study, Correction(Proposal(change, 0), (MISTAKE,)), proposals_by_site)[0] == [change]


def test_confirmation_has_no_last_round_while_its_mistake_has_an_approver():
    study, confirmation = Study(), Correction(FIRST, (MISTAKE,), True)
    _, (expiring,) = select_renewals(study, confirmation)
    assert select_renewals(study, expiring, {1: [MISTAKE]}) == ([], (confirmation,)) != ([], (expiring,))


def test_correction_outlasts_a_ledger_that_lacks_its_entries():
    correction = Correction(Proposal(FIRST.change, 1), (Proposal(MISTAKE.change, 1),))
    assert select_renewals(Study(), correction) == ([], (correction,))


def test_addition_that_is_in_effect_is_never_renewed():
    assert add_corrections(Study().history, (), (), [Proposal(REMOVAL, 0)], (), [AddMember(MEMBER)]) == ()
