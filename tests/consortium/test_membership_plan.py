"""Which changes a study's members approve automatically, given the two ledgers."""

import itertools
import random

import pytest
from msgspec.structs import replace

from swarmledger.consortium.membership import MembershipPlan
from swarmledger.ledger.commands.privacy import find_account
from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.commands.study_records import Consent, StudyProposal
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember
from swarmledger.ledger.site_keys import find_site_keys
from swarmledger.protocol.proposals import PendingProposals
from tests.ledger.builders import SITE_COUNT, Study, create_member

SITES = [create_member(index) for index in range(SITE_COUNT)]
OLD, NEW = SITES[3], replace(SITES[4], name=SITES[3].name)
RENAMED = SITES[5]


def create_removal(member, follows_consortium=True):
    return RemoveMember(member.name, member.key, follows_consortium)


class Ledgers:
    def __init__(self, founder_count=4, **settings):
        self.consortium, self.study = Study(founder_count), Study(founder_count, **settings)
        self.consenting_sites, self.founder_count = SITES[:founder_count], founder_count

    def replace_key(self, old, new, site_id=b""):
        self.consortium.commit_change(ReplaceMember(old.name, old.key, new, site_id))
        self.consenting_sites.append(new)

    def approve_change(self, change, site_indices):
        self.study.commit_operation(site_indices, ChangeApprovals((self.study.create_proposal(change),)))

    def create_plan(self):
        consents = tuple(
            Consent(
                site.key, site.name, site.address, (site.incarnation,), site.key not in self.consortium.state.members
            )
            for site in self.consenting_sites
        )
        proposal = StudyProposal(b"", (), (), 0, consents, founder_count=self.founder_count)
        history = self.study.history
        return MembershipPlan(self.consortium.history, history, PendingProposals(history), proposal)

    def list_changes(self, online_keys=(), upgraded_keys=(RENAMED.key,)):
        return self.create_plan().list_changes(0, online_keys, upgraded_keys)

    def apply_changes(self):
        while changes := self.list_changes():
            self.study.commit_change(changes[0])


def test_removal_of_a_replaced_key_does_not_wait_for_the_new_one():
    ledgers = Ledgers()
    ledgers.replace_key(OLD, NEW)
    assert ledgers.list_changes({NEW.key}) == [create_removal(OLD)]
    assert not ledgers.create_plan().is_admission_due(NEW.key)
    ledgers.study.commit_change(create_removal(OLD))
    assert ledgers.list_changes() == [AddMember(NEW, OLD.key)]
    assert ledgers.create_plan().is_admission_due(NEW.key)


def test_key_is_replaced_if_the_study_cannot_continue_without_it():
    ledgers = Ledgers(3, secure_aggregation=True, min_updates=3)
    ledgers.replace_key(SITES[2], RENAMED)
    assert ledgers.list_changes() == [ReplaceMember(SITES[2].name, SITES[2].key, RENAMED, RENAMED.key)]
    assert ledgers.create_plan().is_admission_due(RENAMED.key)


def test_replacement_by_an_earlier_release_is_approved_only_while_the_removal_lacks_its_majority():
    ledgers, replacement = Ledgers(), ReplaceMember(OLD.name, OLD.key, NEW, OLD.key)
    ledgers.replace_key(OLD, NEW)
    ledgers.approve_change(replacement, [0])
    assert ledgers.list_changes({NEW.key}) == [replacement]
    assert ledgers.list_changes() == [create_removal(OLD)]
    ledgers.approve_change(create_removal(OLD), [1, 2, 3])
    assert ledgers.list_changes({NEW.key}) == [create_removal(OLD)]


def test_removal_by_the_operators_stays_only_with_a_majority():
    ledgers, removal = Ledgers(), create_removal(OLD, follows_consortium=False)
    ledgers.replace_key(OLD, NEW)
    ledgers.approve_change(removal, [0, 1])
    assert ledgers.list_changes({NEW.key}) == [create_removal(OLD)]
    ledgers.approve_change(removal, [2])
    assert ledgers.list_changes({NEW.key}) == []
    assert not ledgers.create_plan().is_admission_due(NEW.key)


@pytest.mark.parametrize("seed", range(20))
def test_removal_by_the_study_holds_through_any_replacements(seed):
    generator, ledgers, current = random.Random(seed), Ledgers(), OLD
    removal_index, former_sites = generator.randrange(3), []
    for index, site in enumerate(SITES[4:10]):
        if index == removal_index:
            ledgers.apply_changes()
            ledgers.study.commit_change(create_removal(current, follows_consortium=False))
        site_id = generator.choice([b"", site.key, OLD.key])
        site = replace(site, name=generator.choice([site.name, current.name]))
        if former_sites and generator.random() < 0.2:
            site, site_id = former_sites.pop(), b""
        ledgers.replace_key(current, site, site_id)
        former_sites, current = [*former_sites, current], site
        if index >= removal_index:
            assert ledgers.list_changes({site.key}) == []
            assert not ledgers.create_plan().is_admission_due(site.key)
        elif generator.random() < 0.5:
            ledgers.apply_changes()
    assert find_site_keys(ledgers.consortium.history, OLD.key) == {item.key for item in (*former_sites, current)}


def test_returned_key_is_not_readmitted_because_its_replacement_was():
    ledgers = Ledgers()
    ledgers.study.commit_change(create_removal(OLD, follows_consortium=False))
    ledgers.replace_key(OLD, RENAMED)
    ledgers.study.commit_change(AddMember(RENAMED))
    ledgers.consortium.commit_change(AddMember(OLD))
    ledgers.consenting_sites.append(OLD)
    assert ledgers.list_changes() == []


@pytest.mark.parametrize("replacement_count", [1, 2])
def test_new_key_under_a_new_name_continues_the_privacy_account(replacement_count):
    ledgers, sites = Ledgers(privacy={"epsilon": 1.0, "delta": 1e-5}), [OLD, *SITES[5 : 5 + replacement_count]]
    for old, new in itertools.pairwise(sites):
        ledgers.replace_key(old, new)
    ledgers.apply_changes()
    assert find_account(ledgers.study.state.command_state.privacy_accounts, OLD.key).keys == (OLD.key, sites[-1].key)


def test_new_key_under_a_new_name_has_its_own_scores():
    ledgers = Ledgers()
    ledgers.replace_key(OLD, RENAMED)
    ledgers.apply_changes()
    assert RENAMED.key in ledgers.study.state.members
    assert ledgers.study.history.scoreboard.index.sites.get_site_id(RENAMED.key) == RENAMED.key


def test_admission_by_an_earlier_release_is_approved_only_if_the_linked_one_cannot_get_a_majority():
    ledgers = Ledgers(5, privacy={"epsilon": 1.0, "delta": 1e-5})
    ledgers.replace_key(SITES[4], RENAMED)
    ledgers.study.commit_change(create_removal(SITES[4]))
    ledgers.approve_change(AddMember(RENAMED), [0])
    assert ledgers.list_changes() == [AddMember(RENAMED, SITES[4].key)]
    ledgers.approve_change(AddMember(RENAMED), [1])
    assert ledgers.list_changes() == [AddMember(RENAMED)]
    assert ledgers.list_changes(upgraded_keys=()) == [AddMember(RENAMED, SITES[4].key)]
