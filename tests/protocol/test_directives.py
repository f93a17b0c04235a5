"""Directives that omit the sealed list."""

import msgspec
from msgspec.structs import replace

from swarmledger.consensus.acceptor import Prepare
from swarmledger.ledger.entry import Ballot, Entry, UpdateHeader
from swarmledger.protocol.messages import MESSAGE_DECODER, Directive
from swarmledger.replica.directives import abbreviate_directive, expand_directive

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
        assert expand_directive(message, SEALED) == directive


def test_directive_is_ignored_without_its_list():
    message = abbreviate_directive(PROPOSED)
    assert expand_directive(message, None) is None
    assert expand_directive(message, replace(SEALED, updates=UPDATES[1:])) is None


def test_repeated_proposal_keeps_its_identity():
    message = transmit_directive(replace(PROPOSED, sequence=3, successor=b"other"))
    assert expand_directive(message, PROPOSED).entry is ENTRY
