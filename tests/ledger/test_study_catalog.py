"""The consortium's state machine for its studies."""

import random

import msgspec
import pytest

from swarmledger.ledger.commands import studies
from swarmledger.ledger.commands.records import CommandState
from swarmledger.ledger.commands.study_records import (
    ApproveStudies,
    DeclineStudies,
    FoundStudies,
    ProposeStudies,
    RecordExclusions,
    RecordFinish,
    RenewConsent,
    SetAbandonmentApproval,
    SetDeletionApproval,
    SetExtensionApproval,
)
from swarmledger.ledger.encoding import LedgerError, encode_value, hash_value
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.governance import Proposal, ReplaceMember
from swarmledger.ledger.members import Member, MemberSet
from tests.ledger.builders import Study

STUDY_ID = bytes(32)
RULES = get_format_rules(6)
SITES = [Member(f"site-{index}", bytes([index]) * 32, f"host:{index + 1}", bytes(16)) for index in range(7)]


def create_operation(generator, catalog):
    incarnations = (generator.randbytes(16),)
    if not catalog or generator.random() < 0.1:
        invited_keys = tuple(site.key for site in generator.sample(SITES, generator.choice([0, 3, 5])))
        name = generator.choice(["a", "A", "b", "c", "d"])
        return ProposeStudies((name,), (generator.randbytes(32),), invited_keys, generator.randint(1, 3), incarnations)
    proposal = generator.choice(catalog)
    # The sender of a founding may not know the newest consent.
    consents = proposal.consents[: len(proposal.consents) - generator.choice([0, 0, 1])]
    study_id = proposal.studies[0].study_id or b"unknown"
    return generator.choice(
        [
            *3 * [ApproveStudies(proposal.proposal_id, incarnations)],
            DeclineStudies(proposal.proposal_id),
            FoundStudies(proposal.proposal_id, hash_value(consents), (hash_value((proposal.proposal_id, consents)),)),
            RecordFinish(study_id, tuple(consent.key for consent in proposal.consents)),
            SetDeletionApproval(study_id, generator.random() < 0.8),
            *2
            * [
                SetExtensionApproval(
                    proposal.proposal_id, SITES[generator.choice([0, 1])].key, generator.random() < 0.8
                )
            ],
        ]
    )


def count_deletions(catalog):
    return sum(proposal.studies[0].is_deleted for proposal in catalog)


def check_transition(previous, proposal, members):
    study, keys = proposal.studies[0], [consent.key for consent in proposal.consents if not consent.has_left]
    assert len(set(keys)) == len(keys) and all(key in members and proposal.is_invited(key) for key in keys)
    if previous is None or not proposal.founder_count:
        assert not (proposal.founder_count or study.study_id or study.final_keys)
    elif not previous.founder_count:
        invited_count = sum(map(proposal.is_invited, members.keys))
        assert 2 * proposal.founder_count > invited_count and proposal.founder_count >= proposal.min_founder_count
        assert study.study_id == hash_value((proposal.proposal_id, proposal.consents))
    else:
        assert (proposal.founder_count, study.study_id) == (previous.founder_count, previous.studies[0].study_id)
        recorded, current = ([item.create_member(0) for item in value.consents] for value in (previous, proposal))
        assert current[: len(recorded)] == recorded
        for key in set(proposal.invited_keys) - set(previous.invited_keys):
            (approver_keys,) = (item.approver_keys for item in proposal.extensions if item.key == key)
            assert key in members and 2 * len(set(approver_keys) & set(keys)) > len(keys)
        assert bool(proposal.invited_keys) == bool(previous.invited_keys)
        assert study.is_deleted >= previous.studies[0].is_deleted
        if study.is_deleted > previous.studies[0].is_deleted:
            is_unanimous = set(study.final_keys) & set(members.keys) <= set(study.deletion_keys)
            assert is_unanimous or 2 * len(study.deletion_keys) > len(study.final_keys)


def test_random_commands_and_member_changes_keep_the_invariants():
    founded_count = deleted_count = extended_count = 0
    for seed in range(120):
        generator, catalog, sites = random.Random(seed), (), SITES[:5]
        for _ in range(150):
            previous = catalog
            if generator.random() < 0.05:
                members = MemberSet(sites := generator.sample(SITES, generator.randint(3, 7)), 64)
                catalog = studies.follow_members(catalog, members, ())
                assert count_deletions(catalog) == count_deletions(previous)
            else:
                members, operation = MemberSet(sites, 64), create_operation(generator, catalog)
                catalog = studies.apply_study_operation(catalog, members, generator.choice(sites), operation, RULES)
            for proposal in catalog:
                check_transition(studies.find_proposal(previous, proposal.proposal_id), proposal, members)
            assert all(studies.find_proposal(catalog, item.proposal_id) for item in previous if item.founder_count)
            assert len({proposal.studies[0].name.lower() for proposal in catalog}) == len(catalog)
        state = CommandState(studies=catalog)
        assert msgspec.msgpack.decode(encode_value(state), type=CommandState) == state
        founded_count += sum(proposal.founder_count > 0 for proposal in catalog)
        deleted_count += count_deletions(catalog)
        extended_count += sum(len(proposal.invited_keys) in (4, 6) for proposal in catalog)
    assert founded_count > 30 and deleted_count > 0 and extended_count > 0


def found_study(members):
    operation = ProposeStudies(("a",), (bytes(32),), members.keys[:4], 1, (bytes(16),))
    catalog = studies.apply_study_operation((), members, SITES[0], operation, RULES)
    for site in SITES[1:4]:
        approval = ApproveStudies(catalog[0].proposal_id, (bytes(16),))
        catalog = studies.apply_study_operation(catalog, members, site, approval, RULES)
    founding = FoundStudies(catalog[0].proposal_id, hash_value(catalog[0].consents), (STUDY_ID,))
    return studies.apply_study_operation(catalog, members, SITES[0], founding, RULES)


def test_random_exclusions_and_abandonments_keep_the_invariants():
    abandoned_count = invited_count = 0
    for seed in range(300):
        generator, catalog = random.Random(seed), found_study(members := MemberSet(SITES[:5], 64))
        for _ in range(40):
            (previous,), signer = catalog, generator.choice(list(members))
            keys = tuple(site.key for site in generator.sample(SITES, generator.randint(0, 2)))
            operation = generator.choice(
                [
                    RecordExclusions(STUDY_ID, (generator.randint(0, 5), generator.randint(0, 1)), keys),
                    *2 * [SetAbandonmentApproval(STUDY_ID, generator.random() < 0.8)],
                    SetExtensionApproval(previous.proposal_id, SITES[4].key, True),
                    RenewConsent(previous.proposal_id, (generator.randbytes(16),)),
                    *[None] * (generator.random() < 0.1 and len(members) > 1),
                ]
            )
            if operation is None:
                members = MemberSet([member for member in members if member is not signer], 64)
                catalog = studies.follow_members(catalog, members, ())
            else:
                catalog = studies.apply_study_operation(catalog, members, signer, operation, RULES)
            (proposal,), old, new = catalog, previous.studies[0], catalog[0].studies[0]
            voter_keys = {key for key in members.keys if proposal.find_consent(key) and key not in new.excluded_keys}
            assert {item.incarnations for item in proposal.consents} == {(bytes(16),)}
            assert new.exclusion_position >= old.exclusion_position and (not old.is_abandoned or new == old)
            assert new.exclusion_position > old.exclusion_position or set(new.excluded_keys) >= set(old.excluded_keys)
            if new.is_abandoned > old.is_abandoned:
                assert operation == SetAbandonmentApproval(STUDY_ID, True) and signer.key in voter_keys
                assert set(new.final_keys) == voter_keys <= {*old.abandonment_keys, signer.key}
            if proposal.invited_keys != previous.invited_keys:
                assert isinstance(operation, SetExtensionApproval)
                assert 2 * len(voter_keys.intersection(proposal.extensions[0].approver_keys)) > len(voter_keys)
        state = CommandState(studies=catalog)
        assert msgspec.msgpack.decode(encode_value(state), type=CommandState) == state
        abandoned_count += new.is_abandoned
        invited_count += len(proposal.invited_keys) > 4
    assert abandoned_count > 30 and invited_count > 30


@pytest.mark.parametrize(
    "operation",
    [RecordExclusions(STUDY_ID, (1, 0), ()), SetAbandonmentApproval(STUDY_ID, True), RenewConsent(STUDY_ID, ())],
)
def test_format_5_refuses_the_commands_of_format_6(operation):
    Study().commit_operation([0], operation)
    with pytest.raises(LedgerError, match="has no command"):
        Study(format_version=5).commit_operation([0], operation)


def test_replacement_inherits_the_invitation_but_no_consent():
    members, (proposer, replaced, _, replacement) = MemberSet(SITES[:3], 64), SITES[:4]
    operation = ProposeStudies(("a",), (bytes(32),), (proposer.key, replaced.key), 2, (bytes(16),))
    catalog = studies.apply_study_operation((), members, proposer, operation, RULES)
    catalog = studies.apply_study_operation(
        catalog, members, replaced, ApproveStudies(catalog[0].proposal_id, (bytes(16),)), RULES
    )
    change = Proposal(ReplaceMember(replaced.name, replaced.key, replacement), 0)
    (proposal,) = studies.follow_members(catalog, MemberSet([proposer, replacement, SITES[2]], 64), [change])
    assert proposal.is_invited(replacement.key) and not proposal.is_invited(SITES[2].key)
    assert [consent.key for consent in proposal.consents] == [proposer.key]


@pytest.mark.parametrize(
    "name", ["", "..", ".a", "a/b", "a\\b", "a\0", " a", "a\n", "e\u0301", "\u00e9" * 101, "\ud800"]
)
def test_name_that_is_no_portable_directory_name_is_refused(name):
    with pytest.raises(LedgerError, match="invalid study name"):
        studies.check_study_name(name)


@pytest.mark.parametrize("name", ["cv-0.001", "Tumor detection (2027)", "肿瘤", "a..b"])
def test_ordinary_name_is_accepted(name):
    studies.check_study_name(name)
