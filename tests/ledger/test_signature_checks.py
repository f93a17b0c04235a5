"""A voter verifies every signature of a certificate, and every one of a proposal."""

import asyncio
import hashlib
import random
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from swarmledger.consensus.acceptor import Prepare
from swarmledger.ledger import signing
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Ballot
from swarmledger.peer.driver import Driver
from swarmledger.protocol.messages import MESSAGE_DECODER, Directive
from swarmledger.replica.actions import ValidateRecords, ValidateValue
from swarmledger.replica.voter import Voter
from tests.ledger import builders

ATTESTATIONS_INDEX = 1 + Directive.__struct_fields__.index("merge_attempt") + 1


class Attestation(signing.SignedRecord, frozen=True):
    """The record with which a member of protocol 7 confirms the signatures of its group's updates."""

    digest: bytes


def perform_action(action, own_key, validated=None):
    driver = Driver.__new__(Driver)
    runtime = mock.Mock(run_blocking=asyncio.to_thread, random=random.Random(0))
    vars(driver).update(_context=mock.Mock(runtime=runtime), _replica=mock.Mock(key=own_key), _validated=validated)
    return asyncio.run(driver._perform_action(action))


def test_one_forged_signature_among_500_is_refused():
    with mock.patch.object(builders, "SITE_COUNT", 500):
        study = builders.Study(500)
    state, key = study.state, study.keys[0]
    updates = sorted(
        map(study.create_update, range(500)), key=lambda item: state.members.get_merge_position(item.signer)
    )
    forged_entry = study.create_entry([replace(updates[0], signature=bytes(64)), *updates[1:]])
    with pytest.raises(LedgerError, match=r"the update of .* has an invalid signature"):
        perform_action(ValidateValue(state, forged_entry), key)

    committed = study.certify_entry(study.create_entry(updates))
    assert perform_action(ValidateRecords(state, [committed], key), key)[0].round == 1
    certificate = replace(committed.certificate, votes=((0, bytes(64)), *committed.certificate.votes[1:]))
    with pytest.raises(LedgerError, match="the certificate has an invalid signature"):
        perform_action(ValidateRecords(state, [replace(committed, certificate=certificate)], key), key)


def test_validated_proposal_does_not_stand_for_an_equal_entry_with_another_encoding():
    study = builders.Study()
    state, key = study.state, study.keys[0]
    committed = study.certify_entry(study.create_entry([study.create_update(0, metrics={"loss": 0.0})]))
    proposal = ValidateValue(state, committed.entry)
    validated = proposal, perform_action(proposal, key)
    assert perform_action(ValidateRecords(state, [committed], key), key, validated)[0] is validated[1]
    changed_entry = replace(committed.entry, updates=(replace(committed.entry.updates[0], metrics={"loss": -0.0}),))
    with pytest.raises(LedgerError, match="the certificate has an invalid signature"):
        perform_action(ValidateRecords(state, [replace(committed, entry=changed_entry)], key), key, validated)


def test_voter_ignores_the_attestations_of_a_leader_of_protocol_7():
    """Two faulty members of the group have attested an invalid signature. The later validations use the key tables."""
    with mock.patch.object(builders, "SITE_COUNT", 160):
        study = builders.Study(160)
    state, members = study.state, study.state.members
    updates = sorted(map(study.create_update, range(160)), key=lambda item: members.get_merge_position(item.signer))
    updates[0] = replace(updates[0], sample_count=101)
    digest = hashlib.sha256(msgspec.msgpack.encode(updates[: len(members.get_group(0))])).digest()
    signers = [signer for signer in study.signers if signer.key in members.get_group(0)][:2]
    prepare = Prepare(state.position, Ballot(1, study.keys[0], b""), {})
    fields = msgspec.msgpack.decode(
        msgspec.msgpack.encode(Directive(prepare, 0, b"", (), entry=study.create_entry(updates)))
    )
    fields = [*fields[:ATTESTATIONS_INDEX], [signer.sign_record(Attestation(b"", b"", digest)) for signer in signers]]
    directive, actions = MESSAGE_DECODER.decode(msgspec.msgpack.encode(fields)), []
    voter = Voter(study.signers[0], study.history, mock.Mock(), mock.Mock(accepted_ballot=None), {}, actions)
    voter.validate_proposal(directive)
    for _ in range(3):
        with pytest.raises(LedgerError, match=r"the update of .* has an invalid signature"):
            perform_action(actions[0], study.keys[0])
