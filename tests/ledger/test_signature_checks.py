"""A voter verifies every signature of a certificate, and every one of a proposal that two members have not attested."""

import asyncio
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmledger.ledger import signing
from swarmledger.ledger.encoding import LedgerError
from swarmledger.peer.driver import Driver
from swarmledger.protocol import attestations
from swarmledger.replica.actions import ValidateRecords, ValidateValue
from tests.ledger import builders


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


@pytest.fixture(scope="module")
def large_study():
    """Return a study with 8 groups, in which only the site with the last index is no member, and its updates."""
    with mock.patch.object(builders, "SITE_COUNT", 161):
        study = builders.Study(160)
    members = study.state.members
    return study, sorted(map(study.create_update, range(160)), key=lambda item: members.get_merge_position(item.signer))


def attest_updates(study, updates):
    items = [
        attestations.create_attestation(signer, study.state, updates, study.state.owner_weights)
        for signer in study.signers
    ]
    return list(filter(None, items))


def test_voter_verifies_only_the_groups_without_two_attestations(large_study):
    study, updates = large_study
    members = study.state.members
    created = attest_updates(study, updates)
    assert len(created) == 3 * members.group_count
    selected = attestations.select_attestations(item for item in created if members.get_group_index(item.signer))
    signing.verify_digest.cache_clear()
    action = ValidateValue(study.state, study.create_entry(updates), selected)
    assert perform_action(action, study.keys[0]).round == 1
    assert signing.verify_digest.cache_info().misses == len(members.get_group(0)) + 2 * (members.group_count - 1)


@pytest.mark.parametrize("second_attestation", ["repeated", "forged", "of_valid_list", "of_non_member"])
def test_one_faulty_attester_gets_no_invalid_signature_accepted(large_study, second_attestation):
    study, valid_updates = large_study
    members = study.state.members
    updates = [replace(valid_updates[0], sample_count=101), *valid_updates[1:]]
    assert all(members.get_group_index(item.signer) for item in attest_updates(study, updates))
    with mock.patch.object(attestations, "verify_record", return_value=True):
        faulty, other = [item for item in attest_updates(study, updates) if not members.get_group_index(item.signer)][
            :2
        ]
    second = {
        "repeated": [faulty],
        "forged": [replace(other, signature=faulty.signature)],
        "of_valid_list": attest_updates(study, valid_updates),
        "of_non_member": [study.signers[-1].sign_record(faulty)],
    }[second_attestation]
    entry = study.create_entry(updates)
    with pytest.raises(LedgerError, match=r"the update of .* has an invalid signature"):
        perform_action(ValidateValue(study.state, entry, [faulty, *second]), study.keys[0])
    with pytest.raises(LedgerError, match=r"the update of .* has an invalid signature"):
        perform_action(ValidateRecords(study.state, [study.certify_entry(entry)], study.keys[0]), study.keys[0])
