"""Which changes make a study's members follow the consortium. The plan is a function of the two ledgers.

| The consortium's ledger | Each member of the study approves |
|---|---|
| A member of the study has been removed | Its removal, or its replacement if the study cannot continue without it |
| A site has consented after the founding | Its admission, once the study has removed the site's former key |

A site that the study itself has removed is not admitted again, under any key. A finished study admits only the sites
that it has had. The study's ledger has every change with its approvals, and so verifies without the consortium's.
"""

from collections.abc import Container, Iterable

from swarmledger.ledger.commands.conflicts import is_contradiction
from swarmledger.ledger.commands.privacy import find_account
from swarmledger.ledger.commands.study_records import StudyProposal
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import (
    AddMember,
    Change,
    Configuration,
    JoinChange,
    MembershipChange,
    RemoveMember,
    ReplaceMember,
    apply_change,
)
from swarmledger.ledger.history import History
from swarmledger.ledger.members import Member
from swarmledger.ledger.signing import Key
from swarmledger.ledger.site_keys import find_site_keys
from swarmledger.protocol.proposals import PendingProposals


def list_removed_members(consortium: History, study: History) -> list[Member]:
    """Return the members of `study` that have left the consortium, in the order of their departures."""
    members, departures = study.state.members, consortium.departures
    keys = sorted((key for key in departures if key in members), key=lambda key: (departures[key].round, key))
    return list(map(members.get_member, keys))


def is_automatic_removal(change: Change) -> bool:
    return isinstance(change, RemoveMember) and change.follows_consortium


def opens_second_account(study: History, change: Change, automatic_changes: Iterable[Change]) -> bool:
    """Return whether `change` admits a key without the `site_id` by which `automatic_changes` continue its account."""
    if study.genesis.origin is None or study.state.settings.privacy is None:
        return False
    admissions = (item for item in automatic_changes if isinstance(item, AddMember) and item.site_id)
    return any(change == AddMember(item.member) for item in admissions)


class MembershipPlan:
    """`pending` has the proposals of `study`, which is one of the studies of `proposal`."""

    def __init__(self, consortium: History, study: History, pending: PendingProposals, proposal: StudyProposal) -> None:
        self._consortium = consortium
        self._study = study
        self._pending = pending
        self._proposal = proposal
        self._get_site_id = consortium.scoreboard.index.sites.get_site_id
        self._removals = {
            member.key: RemoveMember(member.name, member.key, follows_consortium=True)
            for member in list_removed_members(consortium, study)
        }
        self._blocked_keys = self._find_blocked_keys()

    def list_changes(
        self, study_index: int, online_keys: Container[Key], upgraded_keys: Container[Key] = ()
    ) -> list[MembershipChange]:
        """`online_keys` are the consortium's members that this site hears. `upgraded_keys` do not run release 0.5.0."""
        changes: dict[Key, MembershipChange] = dict(self._removals)
        for consent in self._proposal.consents[self._proposal.founder_count :]:
            if not consent.has_left and self._may_join(consent.key):
                change = self._plan_admission(consent.create_member(study_index))
                if isinstance(change, AddMember):
                    # Only a later release adds up the site's two privacy accounts (`peer/privacy.py`).
                    is_unlinked = consent.key in upgraded_keys and self.is_admission_split(change)
                    changes[consent.key] = AddMember(change.member) if is_unlinked else change
                elif change.key in self._blocked_keys or (consent.key in online_keys and self._is_split(change)):
                    changes[change.key] = change
        return [item for item in changes.values() if self._study.state.can_apply(item) and not self._is_overruled(item)]

    def list_returning_keys(self) -> tuple[Key, ...]:
        """Return the consortium's members that the finished study would admit now, if they had consented."""
        keys = self._consortium.state.members.keys
        return tuple(key for key in keys if self._proposal.is_invited(key) and self.is_admission_due(key))

    def is_admission_due(self, key: Key) -> bool:
        """Return whether the study would approve the admission of `key` now, if that had consented."""
        if not self._may_join(key):
            return False
        replaced_key = self._find_replaced_key(key)
        return replaced_key is None or (
            replaced_key in self._blocked_keys and not self._is_overruled(self._removals[replaced_key])
        )

    def is_admission_split(self, change: AddMember) -> bool:
        """Return whether `change` continues a privacy account, and release 0.5.0 keeps it from getting a majority."""
        continues_account = bool(change.site_id) and not self._list_same_id_keys(change.member.key)
        return continues_account and self._has_blocking_approvals(AddMember(change.member))

    def is_excluded(self, key: Key) -> bool:
        """Return whether the study has removed the site of `key` under another key, and has not approved `key`."""
        study = self._study
        if study.find_name(key) is not None or key in self._pending.learners or not self._consortium.is_complete:
            return False
        return self._is_site_removed(key)

    def list_excluded_keys(self) -> list[Key]:
        """Return the consenting keys whose sites the study has removed. The consortium's ledger must be complete."""
        find_name, learners = self._study.state.configuration.find_name, self._pending.learners
        keys = dict.fromkeys(consent.key for consent in self._proposal.consents)
        return [key for key in keys if find_name(key) is None and key not in learners and self._is_site_removed(key)]

    def find_successor(self, key: Key) -> Member | None:
        """Return the consortium's member as which the site of the removed `key` may still join the study."""
        consortium = self._consortium
        if key not in consortium.departures or (key in self._removals and self._is_overruled(self._removals[key])):
            return None
        keys = (item for item in sorted(find_site_keys(consortium, key)) if item in consortium.state.members)
        successor_keys = (item for item in keys if self._proposal.is_invited(item) and self._may_join(item))
        return next(map(consortium.state.members.get_member, successor_keys), None)

    def _may_join(self, key: Key) -> bool:
        state, proposal = self._study.state, self._proposal
        if key in state.members or state.is_closed or not self._consortium.is_complete:
            return False
        if state.is_finished and not self._list_same_id_keys(key):
            return False
        if state.needs_first_updates:
            # The first sum must be from the founders' sites (`first_sums.py`).
            founders = proposal.consents[: proposal.founder_count]
            if all(self._get_site_id(founder.key) != self._get_site_id(key) for founder in founders):
                return False
        return not self._is_site_removed(key)

    def _is_site_removed(self, key: Key) -> bool:
        # A replaced key may have returned beside its replacement, whose membership does not readmit it.
        key_sets = find_site_keys(self._consortium, key), self._list_same_id_keys(key)
        return any(map(self._is_removed_by_study, key_sets))

    def _list_same_id_keys(self, key: Key) -> list[Key]:
        """Return the present and former members of the study that have the consortium's site ID of `key`."""
        study, site_id = self._study, self._get_site_id(key)
        keys = (consent.key for consent in self._proposal.consents if self._get_site_id(consent.key) == site_id)
        return [item for item in keys if item in study.state.members or item in study.departures]

    def _is_removed_by_study(self, keys: Iterable[Key]) -> bool:
        """Return whether none of `keys` is a member, and the last one left by the study's own decision."""
        study, keys = self._study, list(keys)
        former_keys = [key for key in keys if key in study.departures]
        if not former_keys or any(key in study.state.members for key in keys):
            return False
        last_round = max(study.departures[key].round for key in former_keys)
        return any(self._is_own_decision(key) for key in former_keys if study.departures[key].round == last_round)

    def _is_own_decision(self, key: Key) -> bool:
        """Return whether the last removal of the former member `key` was the study's own decision."""
        find_generation, name = (
            self._study.state.configuration.find_applied_generation,
            self._study.departures[key].name,
        )
        own_generation, other_generation = (find_generation(RemoveMember(name, key, flag)) for flag in (False, True))
        return own_generation is not None and (other_generation is None or other_generation < own_generation)

    def _find_replaced_key(self, key: Key) -> Key | None:
        """Return the site's former key that is still a member of the study."""
        site_keys = find_site_keys(self._consortium, key)
        return next((item for item in self._removals if item in site_keys), None)

    def _plan_admission(self, member: Member) -> JoinChange:
        same_id_keys = self._list_same_id_keys(member.key)
        if (replaced_key := self._find_replaced_key(member.key)) is not None:
            site_id = same_id_keys[0] if same_id_keys else member.key
            return ReplaceMember(self._removals[replaced_key].name, replaced_key, member, site_id)
        if member.key in self._study.departures:
            return AddMember(member)
        # Only `site_id` continues a privacy account under another name. Such a study has no scores that it would join.
        accounts, site_keys = self._study.state.command_state.privacy_accounts, set[Key]()
        if accounts and find_account(accounts, member.key) is None:
            site_keys = find_site_keys(self._consortium, member.key)
        account_keys = [key for account in accounts for key in account.keys if key in site_keys]
        return AddMember(member, next(iter(same_id_keys + account_keys), b""))

    def _has_blocking_approvals(self, change: Change) -> bool:
        """Return whether the members that do not approve `change` are no majority."""
        pending, members = self._pending, self._study.state.members
        return any(
            len(members) - len(pending.approvers[proposal_id]) < members.majority
            for proposal_id, proposal in pending.proposals.items()
            if proposal.change == change
        )

    def _find_blocked_keys(self) -> set[Key]:
        """Return the removed members without which the study would be invalid or have no address."""
        configuration, blocked_keys = self._study.state.configuration, set()
        for key, removal in self._removals.items():
            if next_configuration := self._apply_removal(configuration, removal):
                configuration = next_configuration
            else:
                blocked_keys.add(key)
        return blocked_keys

    def _apply_removal(self, configuration: Configuration, removal: RemoveMember) -> Configuration | None:
        try:
            result = apply_change(configuration, removal)
        except LedgerError:
            return None
        return result if len(result.members) == 1 or any(map(self._pending.has_address, result.members.keys)) else None

    def _is_split(self, replacement: ReplaceMember) -> bool:
        """Return whether the removal lacks its majority while other sites approve `replacement`, as 0.5.0 does."""
        pending = self._pending
        is_removal_approved = any(item.change == self._removals[replacement.key] for item in pending.approved.values())
        return not is_removal_approved and any(item.change == replacement for item in pending.proposals.values())

    def _is_overruled(self, change: MembershipChange) -> bool:
        """Return whether `change` contradicts an approved request of the operators, other than an admission."""
        return any(
            is_contradiction(self._study.state.settings, change, other.change)
            for other in self._pending.approved.values()
            if not (isinstance(other.change, JoinChange) or is_automatic_removal(other.change))
        )
