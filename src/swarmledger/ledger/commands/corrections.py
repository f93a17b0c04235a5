"""A site's requests that replaced its approvals of other proposals, and the renewal of those requests.

The other sites' approvals may apply a mistake that a site has already corrected. That entry ends the correction's
proposal. The correction is the site's newer request, so the same entry approves it again for the site. Any other
change of its subjects ends it.
"""

from collections.abc import Callable, Collection, Iterable, Set

from msgspec.structs import replace

from swarmledger.ledger.commands.conflicts import is_contradiction
from swarmledger.ledger.commands.context import CommandContext
from swarmledger.ledger.encoding import encode_value
from swarmledger.ledger.governance import (
    AddEvaluator,
    AddMember,
    Change,
    Correction,
    Proposal,
    Revert,
    count_common_subjects,
)
from swarmledger.ledger.signing import Key

Corrections = tuple[Correction, ...]


def add_corrections(
    context: CommandContext,
    corrections: Corrections,
    own_proposals: Iterable[Proposal],
    replaced: Iterable[Proposal],
    approved: Collection[Proposal],
    confirmed: Collection[Change],
) -> Corrections:
    """Return `corrections` after a request that has `replaced` some approvals, and leaves those of `own_proposals`."""
    settings, own_changes = context.configuration.settings, _index_by_change(own_proposals)
    changes = [*confirmed, *(proposal.change for proposal in approved)]
    mistakes, unlisted, remaining = list(replaced), list[tuple[Change, Proposal]](), dict[bytes, Correction]()
    for correction in corrections:
        encoded = encode_value(correction.proposal.change)
        # The request may correct another key of a mistake that has already lost this site's approval.
        earlier = [*correction.replaced, *(item for item in correction.inherited if _is_current(context, item))]
        mistakes += earlier
        if any(is_contradiction(settings, correction.proposal.change, change) for change in changes):
            unlisted += [(correction.proposal.change, item) for item in earlier]
        elif correction.is_confirmation or encoded in own_changes:
            remaining[encoded] = correction
    # A renewal would repeat a revert, or readmit a member whose own removal has the ID of the mistaken one.
    renewable = [
        _create_proposal(context, item) for item in confirmed if not isinstance(item, Revert | AddMember | AddEvaluator)
    ]
    for encoded, proposal in _index_by_change((*approved, *renewable)).items():
        corrected = [item for item in mistakes if is_contradiction(settings, item.change, proposal.change)]
        corrected += remaining[encoded].replaced if encoded in remaining else ()
        distinct = {encode_value(item): item for item in corrected}
        others = [item for ended, item in unlisted if is_contradiction(settings, ended, proposal.change)]
        others += remaining[encoded].inherited if encoded in remaining else ()
        is_confirmation = encoded not in own_changes
        listed = {*distinct} if is_confirmation else {*distinct, encode_value(proposal)}
        inherited = {content: item for item in others if (content := encode_value(item)) not in listed}
        # A request that ends a confirmation replaces no approval, but inherits its mistakes.
        if distinct or inherited:
            remaining[encoded] = Correction(
                proposal, tuple(distinct.values()), is_confirmation, inherited=tuple(inherited.values())
            )
    return tuple(remaining.values())


def update_corrections(
    context: CommandContext,
    key: Key,
    corrections: Corrections,
    pending_changes: Set[bytes],
    renew_approval: Callable[[Key, Proposal], bool],
) -> Corrections:
    """Return the corrections of the site `key` after an entry. `pending_changes` are encoded.

    `renew_approval` approves a proposal for the site, or returns False if the proposal has become invalid.
    """
    remaining = []
    for correction in (item for item in corrections if _may_renew(context, item.proposal.change)):
        if not _is_current(context, correction.proposal):
            renewal = _create_renewal(context, correction)
            if renewal is not None and renew_approval(key, renewal):
                # The other sites may go on to the site's next earlier request, which that entry has ended too.
                changes = (item.change for item in correction.replaced if not _is_applied(context, item))
                replaced = tuple(_create_proposal(context, change) for change in changes)
                if replaced or correction.inherited:
                    remaining.append(Correction(renewal, replaced, inherited=correction.inherited))
        elif not correction.is_confirmation or pending_changes & _index_by_change(correction.replaced).keys():
            remaining.append(replace(correction, last_round=None))
        # The entry may have been imminent at the request, so the other sites get the next round too.
        elif context.round < (last_round := correction.last_round or context.round + 1):
            remaining.append(replace(correction, last_round=last_round))
    return tuple(remaining)


def _may_renew(context: CommandContext, change: Change) -> bool:
    is_closing_change = context.configuration.is_closing_change(change) and context.can_record_approval(change)
    return not context.is_finished or is_closing_change


def _index_by_change(proposals: Iterable[Proposal]) -> dict[bytes, Proposal]:
    return {encode_value(proposal.change): proposal for proposal in proposals}


def _create_proposal(context: CommandContext, change: Change) -> Proposal:
    return Proposal(change, context.configuration.get_generation(change), is_deliberate=True)


def _is_current(context: CommandContext, proposal: Proposal) -> bool:
    return proposal.generation == context.configuration.get_generation(proposal.change)


def _create_renewal(context: CommandContext, correction: Correction) -> Proposal | None:
    """Return the correction's next proposal, if only the replaced changes, once each, have changed its subjects."""
    proposal = correction.proposal
    applied = _index_by_change(item for item in correction.replaced if _is_applied(context, item))
    increment = sum(count_common_subjects(item.change, proposal.change) for item in applied.values())
    renewal = _create_proposal(context, proposal.change)
    return renewal if renewal.generation == proposal.generation + increment else None


def _is_applied(context: CommandContext, proposal: Proposal) -> bool:
    """Return whether its change was applied in its generation or a later one."""
    generation = context.configuration.find_applied_generation(proposal.change)
    return generation is not None and generation >= proposal.generation
