"""Sends a round's sealed list to each peer once. With 1,000 members it is 99% of a directive's bytes."""

from msgspec.structs import replace

from swarmledger.ledger.entry import UpdateHeader, compute_merge_id
from swarmledger.protocol.messages import Directive


def abbreviate_directive(directive: Directive) -> Directive:
    """Return the form of `directive` for a peer whose previous directive had the same list."""
    return _replace_updates(directive, (), compute_merge_id(b"", directive.sealed_updates))


def expand_directive(directive: Directive, previous: Directive | None) -> Directive | None:
    """Return the complete directive, or None if it omits another list than that of `previous`.

    An unchanged proposal keeps its identity, so that the voter does not validate it again.
    """
    if directive.omitted_list_id:
        if previous is None or compute_merge_id(b"", previous.sealed_updates) != directive.omitted_list_id:
            return None
        directive = _replace_updates(directive, previous.sealed_updates, b"")
    if previous is not None and (previous.prepare, previous.value) == (directive.prepare, directive.value):
        return replace(directive, entry=previous.entry, decision=previous.decision)
    return directive


def _replace_updates(directive: Directive, updates: tuple[UpdateHeader, ...], list_id: bytes) -> Directive:
    if directive.entry is None:
        return replace(directive, updates=updates, omitted_list_id=list_id)
    return replace(directive, entry=replace(directive.entry, updates=updates), omitted_list_id=list_id)
