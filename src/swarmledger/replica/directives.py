"""Sends no peer the large parts of a proposal that it already has.

With 1,000 members, the sealed list is 99% of a directive's bytes. An entry also repeats its round's decisions, which
can have megabytes of statistics. A message names the omitted ones by the hash of the last, which covers the others.
"""

from msgspec.structs import replace

from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import Entry, UpdateHeader, compute_merge_id
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.messages import Directive


def abbreviate_directive(directive: Directive) -> Directive:
    """Return the form of `directive` for a peer whose previous directive had the same list."""
    return _replace_updates(directive, (), compute_merge_id(b"", directive.sealed_updates))


def omit_decisions(entry: Entry, decision_count: int, head_hash: bytes) -> tuple[Entry, bytes]:
    """Return the form of `entry` for a peer whose ledger ends with `head_hash`, and that hash if it omits any."""
    if 0 < decision_count <= len(entry.decisions) and hash_value(entry.decisions[decision_count - 1]) == head_hash:
        return replace(entry, decisions=entry.decisions[decision_count:]), head_hash
    return entry, b""


def restore_decisions(entry: Entry, omitted_hash: bytes, state: StudyState) -> Entry | None:
    """Return the complete entry, or None if the open round of `state` lacks the omitted decisions."""
    if not omitted_hash:
        return entry
    hashes = _list_decision_hashes(state)
    if omitted_hash not in hashes:
        return None
    return replace(entry, decisions=state.decisions[: hashes.index(omitted_hash) + 1] + entry.decisions)


def omit_directive_decisions(directive: Directive, decision_count: int, state: StudyState) -> Directive:
    """Omit the first `decision_count` decisions of `state`. A peer that lacks one of them ignores the result."""
    if directive.entry is None or not decision_count:
        return directive
    entry = replace(directive.entry, decisions=directive.entry.decisions[decision_count:])
    return replace(directive, entry=entry, omitted_decisions_hash=_list_decision_hashes(state)[decision_count - 1])


def expand_directive(directive: Directive, previous: Directive | None, state: StudyState) -> Directive | None:
    """Return the complete directive, or None if it omits another list than that of `previous`, or other decisions.

    An unchanged proposal keeps its identity, so that the voter does not validate it again.
    """
    if directive.entry is not None and directive.omitted_decisions_hash:
        if (entry := restore_decisions(directive.entry, directive.omitted_decisions_hash, state)) is None:
            return None
        directive = replace(directive, entry=entry, omitted_decisions_hash=b"")
    if directive.omitted_list_id:
        if previous is None or compute_merge_id(b"", previous.sealed_updates) != directive.omitted_list_id:
            return None
        directive = _replace_updates(directive, previous.sealed_updates, b"")
    if previous is not None and (previous.prepare, previous.value) == (directive.prepare, directive.value):
        return replace(directive, entry=previous.entry, decision=previous.decision)
    return directive


def _list_decision_hashes(state: StudyState) -> list[bytes]:
    return [*(decision.parent_hash for decision in state.decisions[1:]), state.head_hash] if state.decisions else []


def _replace_updates(directive: Directive, updates: tuple[UpdateHeader, ...], list_id: bytes) -> Directive:
    if directive.entry is None:
        return replace(directive, updates=updates, omitted_list_id=list_id)
    return replace(directive, entry=replace(directive.entry, updates=updates), omitted_list_id=list_id)
