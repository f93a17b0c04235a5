"""Directives that omit the sealed list or the decisions."""

import msgspec
import pytest
from msgspec.structs import replace

from swarmledger.consensus.acceptor import Prepare
from swarmledger.ledger.entry import Ballot, Decision, Entry, UpdateHeader
from swarmledger.ledger.state import apply_decision
from swarmledger.protocol.messages import MESSAGE_DECODER, Directive
from swarmledger.replica.directives import (
    abbreviate_directive,
    expand_directive,
    omit_decisions,
    omit_directive_decisions,
    restore_decisions,
)
from tests.ledger.builders import Study

STATE = Study().state
UPDATES = tuple(UpdateHeader(b"key", bytes([index]) * 64, 1, b"", b"", b"", 1, None, {}, {}, 0.0) for index in range(9))
SEALED = Directive(Prepare((1, 0), Ballot(1, b"key", b""), {}), 1, b"", (), UPDATES)
ENTRY = Entry(2, 1, b"", b"key", 0, UPDATES, (), b"", b"", (), (), (), b"key", b"", False)
PROPOSED = replace(SEALED, sequence=2, updates=(), entry=ENTRY)


def transmit_directive(directive):
    return MESSAGE_DECODER.decode(msgspec.msgpack.encode(directive))


def test_later_directives_reuse_the_list_of_the_previous_one():
    for directive in (replace(SEALED, sequence=2, excluded_owners=(1,)), PROPOSED):
        message = transmit_directive(abbreviate_directive(directive))
        assert message.sealed_updates == ()
        assert expand_directive(message, SEALED, STATE) == directive


def test_directive_is_ignored_without_its_list():
    message = abbreviate_directive(PROPOSED)
    assert expand_directive(message, None, STATE) is None
    assert expand_directive(message, replace(SEALED, updates=UPDATES[1:]), STATE) is None


def test_repeated_proposal_keeps_its_identity():
    message = transmit_directive(replace(PROPOSED, sequence=3, successor=b"other"))
    assert expand_directive(message, PROPOSED, STATE).entry is ENTRY


def create_states(decision_count):
    """Return the states of one round after 0 to `decision_count` decisions."""
    states = [STATE]
    for _ in range(decision_count):
        states.append(apply_decision(states[-1], Decision(*states[-1].position, states[-1].head_hash)))
    return states


@pytest.mark.parametrize("omitted_count", range(4))
def test_directive_needs_exactly_the_decisions_that_it_omits(omitted_count):
    states = create_states(3)
    directive = replace(PROPOSED, entry=replace(ENTRY, decisions=states[3].decisions))
    message = transmit_directive(omit_directive_decisions(abbreviate_directive(directive), omitted_count, states[3]))
    assert len(message.entry.decisions) == 3 - omitted_count
    for held_count, state in enumerate(states):
        assert expand_directive(message, SEALED, state) == (directive if held_count >= omitted_count else None)


def test_decisions_of_another_ledger_are_neither_omitted_nor_restored():
    states, other = create_states(2), Study(name="other").state
    other = apply_decision(other, Decision(*other.position, other.head_hash))
    entry = replace(ENTRY, decisions=states[2].decisions)
    assert omit_decisions(entry, 1, other.head_hash) == (entry, b"")
    shorter_entry, omitted_hash = omit_decisions(entry, 1, states[1].head_hash)
    assert shorter_entry.decisions == entry.decisions[1:]
    assert restore_decisions(shorter_entry, omitted_hash, states[1]) == entry
    assert restore_decisions(shorter_entry, omitted_hash, other) is None
