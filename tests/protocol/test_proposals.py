"""The incremental index of pending records, against one that is rebuilt from nothing."""

import random

import pytest

from swarmledger.ledger.governance import Proposal, SetSettings, SignedApprovals, compute_proposal_id
from swarmledger.ledger.history import History
from swarmledger.protocol.proposals import PendingProposals, list_records
from tests.ledger.builders import Study

PROPOSALS = [Proposal(SetSettings({"min_updates": count}), 0) for count in (2, 3, 4)]


def create_approval_record(study, index, sequence, proposals):
    ids = sorted(compute_proposal_id(study.state.study_id, proposal) for proposal in proposals)
    return study.signers[index].sign_record(SignedApprovals(b"", b"", sequence, None, tuple(ids)))


def add_records(pending, records):
    pending.add_records(pending.select_new_records(records))


def describe_index(pending):
    return pending.approval_records, pending.approvers, list(pending.approved), pending.digest, pending.sequence_sum


@pytest.mark.parametrize("seed", range(5))
def test_approvals_and_withdrawals_in_any_order_give_the_newest_approval_records(seed):
    study, generator = Study(5), random.Random(seed)
    history = History(study.genesis)
    approval_records = [
        create_approval_record(study, index, sequence, generator.sample(PROPOSALS, generator.randint(0, 3)))
        for index in range(5)
        for sequence in range(4)
    ]
    newest, pending = approval_records[3::4], PendingProposals(history)
    for approval_record in generator.sample(approval_records, len(approval_records)):
        add_records(pending, [approval_record, *PROPOSALS])
    assert describe_index(pending) == describe_index(PendingProposals(history, [*newest, *PROPOSALS]))
    for proposal in PROPOSALS:
        proposal_id = compute_proposal_id(study.state.study_id, proposal)
        approvers = {
            approval_record.signer for approval_record in newest if proposal_id in approval_record.proposal_ids
        }
        assert pending.approvers.get(proposal_id, set()) == approvers
        assert (proposal_id in pending.approved) == (len(approvers) >= 3)


def test_sync_reply_has_only_the_changed_records():
    study = Study(5)
    history = History(study.genesis)
    records = [*PROPOSALS, *(create_approval_record(study, index, 1, PROPOSALS[:1]) for index in range(5))]
    source, receiver = PendingProposals(history, records), PendingProposals(history, records)
    changes = [create_approval_record(study, 0, 2, PROPOSALS[:2]), PROPOSALS[1]]
    add_records(source, changes)
    assert source.digest != receiver.digest and source.sequence_sum > receiver.sequence_sum
    assert list_records(source.select_missing_records(receiver.create_sync_request())) == changes
    add_records(receiver, changes)
    assert source.digest == receiver.digest


def test_proposal_without_an_approver_is_discarded():
    study = Study(3)
    pending = PendingProposals(
        History(study.genesis), [create_approval_record(study, 0, 1, PROPOSALS[:1]), *PROPOSALS[:2]]
    )
    assert pending.discarded == [PROPOSALS[1]]
    add_records(pending, [create_approval_record(study, 0, 2, [])])
    assert (pending.proposals, pending.discarded) == ({}, [PROPOSALS[1], PROPOSALS[0]])
