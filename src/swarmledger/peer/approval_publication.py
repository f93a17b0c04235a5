"""Stores this site's approval record on a majority, and waits until no entry can ignore it.

A leader reads the approvals of enough members after their promises (`replica/entry_builder.py`), so every later ballot
has the record. The current ballot has it if its leader is among the holders. The value of an earlier ballot can succeed
until its instance ends, so a leader that is not the first ends it with an empty decision (`replica/leader.py`). An
entry that was proposed without the record is awaited if it affects the answer.

An entry that changes the members carries its leader's records to the next majority. One that lacks this record is
awaited too, and the next majority then stores the record.
"""

import asyncio
import contextlib
from collections.abc import Collection

from swarmledger import tuning
from swarmledger.errors import RequestError
from swarmledger.ledger.governance import (
    Change,
    MembershipChange,
    Proposal,
    Revert,
    compute_proposal_id,
    count_common_subjects,
)
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.peer.peer import Peer
from swarmledger.peer.record_quorum import Reports
from swarmledger.protocol.changes import is_final_change
from swarmledger.protocol.messages import LeaderReport
from swarmledger.transport.rpc import RpcError


async def publish_approvals(peer: Peer, approved: Collection[Proposal], other_changes: Collection[Change]) -> None:
    """Return once the ledger has each entry that affects `approved` or `other_changes` without this site's record."""
    history, quorum, detector = peer.history, peer.gossip.quorum, peer.replica.detector
    approved_ids = {compute_proposal_id(history.state.study_id, proposal) for proposal in approved}
    end_time = peer.now + tuning.STALL_TIMEOUTS * detector.timeout_seconds
    open_round: int | None = None
    """The last round whose entry may ignore the record."""
    stored_membership_hash = history.state.membership_hash
    """That of the members whose majority has set `open_round`."""

    def is_decided() -> bool:
        """A site that is removed gets no more reports, and its record no longer counts."""
        is_applied = bool(approved_ids) and approved_ids <= history.applied_proposal_rounds.keys()
        return is_applied or peer.key not in history.state.members

    def have_members_changed() -> bool:
        return history.state.membership_hash != stored_membership_hash

    def is_settled() -> bool:
        state = history.state
        is_committed = open_round is not None and (
            state.is_finished or (state.round >= open_round and not have_members_changed())
        )
        return is_committed or is_decided()

    while not is_settled():
        if peer.now >= end_time:
            subject = "is not yet on a majority of the members" if open_round is None else "awaits a leader's entry"
            raise RequestError("no_quorum", f"this site's decision {subject}, and may take effect; repeat the request")
        peer.gossip.request_leader_report()
        records = peer.own_records.get_approval_records()
        reports = await quorum.collect_reports(records, lambda items: quorum.has_majority(items) or is_decided())
        if (open_round is None or have_members_changed()) and quorum.has_majority(reports):
            stored_membership_hash = history.state.membership_hash
            open_round = max(report.voter.position[0] for report in reports.values())
        wait_seconds = detector.heartbeat_seconds / 2
        if leader := _find_leader(history.state, reports):
            if not _is_entry_awaited(history.state, leader[1], approved, other_changes):
                if await _pull_approvals(peer, leader[0], reports[leader[0]].approval_digest):
                    return
            else:
                wait_seconds = detector.timeout_seconds / 2
        await peer.stepper.wait_until(lambda: is_settled() or have_members_changed(), wait_seconds)


def _find_leader(state: StudyState, reports: Reports) -> tuple[Key, LeaderReport] | None:
    """Return the leader of the open instance, if a majority has promised its ballot and accepted nothing else."""
    for key, report in reports.items():
        if (leader := report.leader) is not None and report.voter.position == state.position:
            voters = (other.voter for other in reports.values() if other.voter.position == state.position)
            promise_count = sum(
                voter.promised == leader.ballot and (leader.has_value or voter.acceptance is None) for voter in voters
            )
            if promise_count >= state.members.majority:
                return key, leader
    return None


def _is_entry_awaited(
    state: StudyState, leader: LeaderReport, approved: Collection[Proposal], other_changes: Collection[Change]
) -> bool:
    waiting_changes = [proposal.change for proposal in approved if proposal not in leader.proposals]
    changes, is_last_round = [*waiting_changes, *other_changes], state.settings.max_rounds == state.round + 1
    target_rounds = {change.round for change in waiting_changes if isinstance(change, Revert)}
    if leader.pinned_rounds is None:
        return bool(target_rounds) and is_last_round and (leader.has_value or state.masked_list is not None)
    if not target_rounds.issubset(leader.pinned_rounds) or (waiting_changes and is_last_round):
        return True
    # The next members have another majority, which must store the record, and decides whether a proposal is approved.
    if any(isinstance(proposal.change, MembershipChange) for proposal in leader.proposals):
        return True
    return any(
        is_final_change(state, proposal.change) or count_common_subjects(proposal.change, change)
        for proposal in leader.proposals
        for change in changes
    )


async def _pull_approvals(peer: Peer, leader: Key, approval_digest: int) -> bool:
    """The leader has every acknowledged approval and withdrawal. Return whether this peer has them too."""
    if leader == peer.key or approval_digest == peer.gossip.pending.approval_digest:
        return True
    with contextlib.suppress(RpcError, TimeoutError):
        async with asyncio.timeout(peer.replica.detector.timeout_seconds):
            await peer.gossip.pull_all_records(leader, is_approvals_only=True)
            return True
    return False
