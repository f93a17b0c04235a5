"""A site's requests that replaced its approvals of other proposals, and the renewal of those requests.

The other sites' approvals may apply a mistake that this site has already corrected. That entry ends the correction's
proposal, but the correction is the site's newer request, so the site approves it again. Any other change of its
subjects ends it. The site's approval record carries its corrections, so a majority stores them.
"""

from collections.abc import Collection, Container, Iterable

import msgspec

from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.governance import (
    AddMember,
    Change,
    Correction,
    Proposal,
    Revert,
    apply_proposal,
    compute_proposal_id,
    count_common_subjects,
)
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.conflicts import find_incompatibility, is_contradiction
from swarmledger.protocol.proposals import PendingProposals, create_proposal, list_proposal_ids

_CONFIRMATION_ROUND_COUNT = 2
"""The open round may be about to commit, so the other sites get the next one too."""

Corrections = tuple[Correction, ...]


def add_corrections(
    history: History,
    corrections: Corrections,
    approved_ids: Container[bytes],
    replaced: Iterable[Proposal],
    approve: Collection[Proposal],
    confirm: Collection[Change],
) -> Corrections:
    """Return `corrections` after a request that has `replaced` some approvals, and leaves those of `approved_ids`."""
    state, changes = history.state, [*confirm, *(proposal.change for proposal in approve)]
    mistakes, unlisted, remaining = list(replaced), list[tuple[Change, Proposal]](), dict[bytes, Correction]()
    for correction in corrections:
        proposal_id = compute_proposal_id(state.study_id, correction.proposal)
        # The request may correct another key of a mistake that has already lost this site's approval.
        earlier = [*correction.replaced, *(item for item in correction.inherited if _is_current(history, item))]
        mistakes += earlier
        if any(is_contradiction(state.settings, correction.proposal.change, change) for change in changes):
            unlisted += [(correction.proposal.change, item) for item in earlier]
            continue
        if correction.is_confirmation or proposal_id in approved_ids:
            remaining[proposal_id] = correction
    # A renewal would repeat a revert, or readmit a member whose own removal has the ID of the mistaken one.
    confirmed = [create_proposal(history, change) for change in confirm if not isinstance(change, Revert | AddMember)]
    for proposal_id, proposal in _index_proposals(history, (*approve, *confirmed)).items():
        corrected = [item for item in mistakes if is_contradiction(state.settings, item.change, proposal.change)]
        corrected += remaining[proposal_id].replaced if proposal_id in remaining else ()
        distinct = _index_proposals(history, corrected)
        others = [item for ended, item in unlisted if is_contradiction(state.settings, ended, proposal.change)]
        others += remaining[proposal_id].inherited if proposal_id in remaining else ()
        is_confirmation = proposal_id not in approved_ids
        listed_ids = {*distinct} if is_confirmation else {*distinct, proposal_id}
        inherited = tuple(item for key, item in _index_proposals(history, others).items() if key not in listed_ids)
        # A request that ends a confirmation replaces no approval, but inherits its mistakes.
        if distinct or inherited:
            remaining[proposal_id] = Correction(
                proposal, tuple(distinct.values()), is_confirmation, inherited=inherited
            )
    return tuple(remaining.values())


def update_corrections(
    history: History, pending: PendingProposals, key: Key, corrections: Corrections
) -> tuple[dict[bytes, Proposal], Corrections]:
    """Return the proposals that the site `key` must approve again, and its corrections once it has done so."""
    state, renewals, remaining = history.state, list[Proposal](), list[Correction]()
    for correction in () if state.is_finished else corrections:
        if correction.proposal.generation > state.configuration.get_generation(correction.proposal.change):
            # An earlier disk of the site had entries that this one still lacks.
            remaining.append(correction)
        elif not _is_current(history, correction.proposal):
            renewal = _create_renewal(history, correction)
            if renewal is not None and _is_compatible(history, pending, key, renewal, renewals):
                renewals.append(renewal)
                # The other sites may go on to the site's next earlier request, which that entry has ended too.
                changes = (item.change for item in correction.replaced if not _is_applied(history, item))
                replaced = tuple(create_proposal(history, change) for change in changes)
                if replaced or correction.inherited:
                    remaining.append(Correction(renewal, replaced, inherited=correction.inherited))
        elif not correction.is_confirmation or pending.proposals.keys() & _index_mistakes(history, correction):
            remaining.append(msgspec.structs.replace(correction, last_round=None))
        elif state.round < (last_round := correction.last_round or state.round + _CONFIRMATION_ROUND_COUNT):
            remaining.append(msgspec.structs.replace(correction, last_round=last_round))
    return _index_proposals(history, renewals), tuple(remaining)


def list_renewable_reverts(history: History, pending: PendingProposals) -> list[Revert]:
    """Return the reverts that an entry has ended, and that their sites will approve again once they are online."""
    return [
        change
        for record in pending.approval_records.values()
        for correction in record.corrections
        if isinstance(change := correction.proposal.change, Revert) and _create_renewal(history, correction)
    ]


def _index_proposals(history: History, proposals: Iterable[Proposal]) -> dict[bytes, Proposal]:
    return {compute_proposal_id(history.state.study_id, proposal): proposal for proposal in proposals}


def _index_mistakes(history: History, correction: Correction) -> dict[bytes, Proposal]:
    """After an upgrade, the other sites may approve a replaced change under its other ID."""
    return {key: proposal for proposal in correction.replaced for key in list_proposal_ids(history, proposal)}


def _is_current(history: History, proposal: Proposal) -> bool:
    return proposal.generation == history.state.configuration.get_generation(proposal.change)


def _create_renewal(history: History, correction: Correction) -> Proposal | None:
    """Return the correction's next proposal, if only the replaced changes, once each, have changed its subjects."""
    proposal, rounds = correction.proposal, history.applied_proposal_rounds
    if (last_round := correction.last_round) is not None:
        if not any(key in rounds and rounds[key] <= last_round for key in _index_mistakes(history, correction)):
            return None
    applied = {encode_value(item.change): item.change for item in correction.replaced if _is_applied(history, item)}
    increment = sum(count_common_subjects(change, proposal.change) for change in applied.values())
    renewal = create_proposal(history, proposal.change)
    return renewal if renewal.generation == proposal.generation + increment else None


def _is_applied(history: History, proposal: Proposal) -> bool:
    """Return whether its change was applied in its generation or a later one. That needs no entry, only the state."""
    generation = history.state.configuration.find_applied_generation(proposal.change)
    return generation is not None and generation >= proposal.generation


def _is_compatible(
    history: History, pending: PendingProposals, key: Key, renewal: Proposal, renewals: Collection[Proposal]
) -> bool:
    """A renewal must be valid now, and after the changes that the site `key` or a majority approves."""
    configuration = history.state.configuration
    try:
        apply_proposal(configuration, renewal)
    except LedgerError:
        return False
    majority_proposals = {item: pending.approved[item] for item in pending.approved if pending.has_majority(item)}
    others = [*(majority_proposals | pending.select_approved_by(key)).values(), *renewals]
    return find_incompatibility(configuration, renewal.change, [item.change for item in others]) is None
