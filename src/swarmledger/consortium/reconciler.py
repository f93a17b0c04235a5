"""Keeps this site's approvals in a study equal to the plan of `membership.py`, and applies the consortium's removals.

A command is created from the state to which it applies, once both ledgers are known to be current. `peer/gateway.py`
says what a member still gets between its removal from the consortium and that from the study.
"""

import asyncio
import contextlib
import functools
import math
from collections.abc import Awaitable, Callable, Iterator
from typing import Any, NamedTuple

from msgspec.structs import replace

from swarmledger.consortium.admissions import confirm_admission_states, fetch_admission_states
from swarmledger.consortium.consent import submit_operation
from swarmledger.consortium.membership import (
    MembershipPlan,
    is_automatic_removal,
    list_removed_members,
    opens_second_account,
)
from swarmledger.consortium.missing_founders import (
    FounderAction,
    RelatedStudy,
    create_lowering,
    find_summed_site_ids,
    is_outdated_lowering,
    lacks_founder,
    select_action,
)
from swarmledger.consortium.study_endings import EndingReporter
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.approvals import has_capacity
from swarmledger.ledger.commands.conflicts import is_contradiction
from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.commands.studies import record_finish
from swarmledger.ledger.commands.study_records import RecordFinish, StudyProposal
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.governance import (
    AddMember,
    Change,
    JoinChange,
    MembershipChange,
    Proposal,
    RemoveMember,
    ReplaceMember,
    SetFormatVersion,
)
from swarmledger.ledger.members import Member
from swarmledger.ledger.signing import Key
from swarmledger.ledger.site_keys import find_site_keys
from swarmledger.ledger.state import StudyState
from swarmledger.peer.approval_checks import check_proposal
from swarmledger.peer.consortium_view import ConsortiumView
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import get_latest_round, has_left_study, wait_for_leader_log
from swarmledger.peer.view import get_peer_state
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.protocol.requests import AdmissionState
from swarmledger.text import format_list

_POLL_SECONDS = 0.5
_FOUNDER_CHECK_SECONDS = 5.0
_MAX_SEED_COUNT = 8


class _PlannedCommand(NamedTuple):
    operation: ChangeApprovals
    errors: list[RequestError]
    """Why further planned changes cannot be approved."""


def _has_exclusion(study_index: int, states: bytes) -> bool:
    return AdmissionState.EXCLUDED in states[study_index : study_index + 1]


class MemberReconciler(ConsortiumView):
    def __init__(
        self,
        root: Peer,
        peer: Peer,
        find_study: Callable[[], tuple[StudyProposal, int] | None],
        read_related: Callable[[Genesis], Awaitable[list[RelatedStudy]]],
    ) -> None:
        """`find_study` returns the study's proposal and its index in that, unless `root` is still catching up.

        Create it before `peer` handles its first request.
        """
        self.obstacle: str | None = None
        """Why the last approval has failed."""
        self._root = root
        self._peer = peer
        self._find_study = find_study
        self._read_related = read_related
        self._founder_action = FounderAction.WAIT
        """It applies while the study lacks a founder, and follows from the site's other ledgers too."""
        self._summed_site_ids = frozenset[Key]()
        """The sites that may join again whatever that action is."""
        self._founder_checked_at = -math.inf
        self._endings = EndingReporter(root, peer, find_study)
        self._removal_rounds = {member.key: 0 for member in list_removed_members(root.history, peer.history)}
        """The study's open round when this peer learned of each removal from the consortium, or 0 before its start."""
        self._passed_acceptance_times: dict[Key, float] = {}
        self._is_exclusion_confirmed = False
        self._upgraded_keys: set[Key] = set()
        self._outdated_names: list[str] = []
        """The joiners that would get a second privacy account, and are not known to add up both."""
        peer.consortium = self

    def has_removed(self, key: Key) -> bool:
        """A restored ledger of the consortium may end before this site's own readmission."""
        root = self._root
        is_removed = key in root.history.departures and key in self._peer.history.state.members
        return is_removed and (key != root.key or has_left_study(root))

    def is_disconnected(self, key: Key) -> bool:
        return self._peer.history.state.is_closed and self.has_removed(key)

    def has_left_before_upgrade(self, key: Key) -> bool:
        history = self._root.history
        if (departure := history.departures.get(key)) is None:
            return False
        version = history.get_checkpoint(departure.round).format_version if history.is_complete else 5
        return not get_format_rules(version).has_closing_entries

    def is_current_member(self, key: Key) -> bool:
        """A site that was offline may be about to learn of a removal."""
        return get_peer_state(self._root) != "recovering" and not self.has_removed(key)

    def is_excluded(self) -> bool:
        return self._is_exclusion_confirmed and not self._hears_members()

    def find_site_keys(self, key: Key) -> set[Key]:
        history = self._root.history
        if not history.is_complete or history.find_name(key) is None:
            raise RequestError(
                "recovering", "this peer is fetching the consortium's entries with the site's other keys"
            )
        return find_site_keys(history, key)

    def list_seeds(self) -> list[str]:
        found, root = self._find_study(), self._root
        keys = [consent.key for consent in found[0].consents if consent.key != root.key] if found else []
        keys.sort(key=lambda key: key not in root.replica.detector.online)
        return list(filter(None, map(root.pending.get_address, keys)))[:_MAX_SEED_COUNT]

    async def request_abandonment(self) -> dict[str, Any] | None:
        return await self._endings.request_abandonment()

    def check_request(self, change: Change) -> None:
        if isinstance(change, SetFormatVersion) and self._peer.history.state.is_finished:
            if change.format_version > self._root.history.state.format_version:
                raise RequestError(
                    "invalid_proposal",
                    "a finished study follows its consortium's format; repeat this with SITE_DIR instead of the "
                    "study's directory",
                )
        if isinstance(change, RemoveMember) and not change.follows_consortium and (found := self._find_study()):
            plan = MembershipPlan(self._root.history, self._peer.history, self._peer.pending, found[0])
            if successor := plan.find_successor(change.key):
                raise RequestError(
                    "invalid_proposal",
                    f"the consortium has replaced the key of {change.name!r}, which the study removes by itself; to "
                    f"exclude the site, remove {successor.name!r} once the study has admitted its new key",
                )

    def check_approval(self, change: Change) -> None:
        peer = self._peer
        if isinstance(change, AddMember):
            if opens_second_account(peer.history, change, self._plan_changes(peer.pending)):
                raise RequestError(
                    "invalid_proposal",
                    f"this admission would open a second privacy account for {change.member.name!r}; the study admits "
                    "that site by itself once the site and enough members are online with a release after 0.5.0",
                )

    def find_automatic_change(self, key: Key) -> Change | None:
        changes = self._plan_changes(self._peer.pending)
        return next((item for item in changes if not isinstance(item, AddMember) and item.key == key), None)

    def is_automatic(self, change: Change) -> bool:
        return change in (*self._plan_changes(self._peer.pending), *self._plan_upgrade())

    def has_closing_work(self) -> bool:
        """Return whether the finished study has yet to apply an approved change, or one of its consortium."""
        peer = self._peer
        has_change = bool(peer.pending.applicable or self._plan_changes(peer.pending) or self._plan_upgrade())
        return has_change and peer.history.state.is_finished and peer.key in peer.history.state.members

    async def report_finish(self, *, includes_decisions: bool) -> None:
        """Tell the consortium what its record of the finished study lacks.

        Only with `includes_decisions` is a higher count of records alone a reason for a command.
        """

        def is_reported() -> bool:
            return self._plan_finish_record(includes_decisions) is None

        if (operation := self._plan_finish_record(includes_decisions)) is not None:
            await submit_operation(self._root, operation, is_reported)

    async def run(self) -> None:
        root, peer, handled_version, disconnected_members = self._root, self._peer, None, list[Member]()

        def get_version() -> object:
            changes = (proposal.change for proposal in peer.pending.proposals.values())
            joiner_keys = {change.member.key for change in changes if isinstance(change, ReplaceMember)}
            return (
                root.history.state.position,
                peer.history.state.position,
                root.history.is_complete,
                peer.replica.quorum.has_quorum and peer.replica.quorum.is_current,
                {key for key in joiner_keys if key in root.replica.detector.online},
                dict(root.removal_readiness.acceptance_times),
            )

        def is_due() -> bool:
            is_founder_check_due = root.now > self._founder_checked_at + _FOUNDER_CHECK_SECONDS
            if is_founder_check_due and lacks_founder(peer.history):
                return True
            return get_version() != handled_version or bool(self._outdated_names)

        def needs_poll() -> bool:
            return not peer.replica.idleness.is_sleeping or is_due()

        peer.tasks.start_task(self._detect_exclusion())
        while True:
            if is_due():
                version, removed = get_version(), self._record_removals()
                if peer.history.state.is_closed and removed != disconnected_members:
                    disconnected_members = removed
                    peer.links.refresh_authorization()
                try:
                    await self._reconcile_study()
                    handled_version, self.obstacle = version, None
                except RequestError as error:
                    self.obstacle = str(error)
                    await asyncio.sleep(peer.replica.detector.timeout_seconds / 2)
                self._pass_loss_acceptances()
                try:
                    await self._endings.update_records()
                except RequestError:
                    handled_version = None
            await asyncio.sleep(_POLL_SECONDS)
            await root.stepper.wait_until(needs_poll)

    def find_update_hold(self, round_number: int) -> str | None:
        """Return why this site sends no update for a round.

        A removed site sends none. The others finish the open round, whose entry normally removes it.
        """
        state, removed, rounds = self._peer.history.state, self._record_removals(), self._removal_rounds
        if not removed or state.is_finished or self.is_excluded():
            return None
        if round_number <= (state.round if self._peer.key in rounds else min(rounds.values())):
            return None
        return (
            f"the consortium has removed {format_list([member.name for member in removed])}, so this site sends no "
            f"update until the study has applied that{f': {self.obstacle}' if self.obstacle else ''}"
        )

    def describe_delay(self) -> str | None:
        """Return why the study's members differ from the consortium's, unless the open round will resolve that."""
        state = self._peer.history.state
        if request := self._endings.describe_request():
            return request
        if self._outdated_names:
            return (
                f"the admission of {format_list(self._outdated_names)} waits until that site is online with a release "
                "after 0.5.0, or a majority of the members runs one; it could otherwise spend its privacy budget twice"
            )
        if not state.is_closed and state.is_finished and (removed := self._record_removals()):
            return (
                f"the consortium has removed {format_list([member.name for member in removed])}, and the study has "
                f"not applied that yet: {self.obstacle or 'see `swarmledger proposal list STUDY_DIR`'}"
            )
        is_stalled = state.needs_first_updates and state.is_training and len(state.members) < state.min_updates
        if is_stalled and self._founder_action is not FounderAction.LOWER:
            return (
                f"the first merge needs all {state.min_updates} founders, and one has left; that site's new key can "
                "approve the study. The others continue by themselves once the site has left the consortium or all "
                "studies with this initial model, unless one of those has merged with it; then use another model"
            )
        return self.find_update_hold(state.round + 1 + bool(self.obstacle))

    def _hears_members(self) -> bool:
        return any(key != self._peer.key for key in self._peer.replica.detector.online)

    async def _detect_exclusion(self) -> None:
        """A consent covers a whole sweep, and a study that excludes this site sends its new key no heartbeat."""
        peer = self._peer
        while peer.history.find_name(peer.key) is None:
            await asyncio.sleep(peer.replica.detector.timeout_seconds / 2)
            if self._hears_members():
                self._is_exclusion_confirmed = False
            elif not self._is_exclusion_confirmed and (found := self._find_study()):
                is_expected = functools.partial(_has_exclusion, found[1])
                self._is_exclusion_confirmed = await confirm_admission_states(self._root, found[0], is_expected)
                peer.stepper.wake()
        self._is_exclusion_confirmed = False

    def _record_removals(self) -> list[Member]:
        """Return the study's members that the consortium has removed."""
        removed, state = list_removed_members(self._root.history, self._peer.history), self._peer.history.state
        self._removal_rounds = {item.key: self._removal_rounds.get(item.key, state.round + 1) for item in removed}
        return removed

    async def _reconcile_study(self) -> None:
        root, peer = self._root, self._peer
        if (found := self._find_study()) is None:
            return
        proposal, _ = found
        if peer.history.state.settings.privacy is not None:
            await self._check_joiner_releases(proposal)
        await self._update_founder_action(proposal)
        await self.report_finish(includes_decisions=False)
        if self._plan_command(peer.history.state) != (ChangeApprovals(), []):
            # A restored site would otherwise approve members that have left, or remove one that has returned.
            if not has_left_study(root):
                await get_latest_round(root)
            await get_latest_round(peer)
            await wait_for_leader_log(peer)
            await self._update_founder_action(proposal)
            if self._plan_command(peer.history.state).operation != ChangeApprovals():
                await peer.commands.submit_command(lambda base: self._plan_command(base).operation)
            if errors := self._plan_command(peer.history.state).errors:
                raise errors[0]

    async def _update_founder_action(self, proposal: StudyProposal) -> None:
        root, history, action = self._root, self._peer.history, FounderAction.WAIT
        get_site_id, site_ids = root.history.scoreboard.index.sites.get_site_id, frozenset[Key]()
        if lacks_founder(history) and root.history.is_complete:
            related = await self._read_related(history.genesis)
            plan = MembershipPlan(root.history, history, self._peer.pending, proposal)
            may_return = any(map(plan.is_admission_due, root.history.state.members.keys))
            action = select_action(history, related, get_site_id, may_return)
            site_ids = find_summed_site_ids(history.state, related, get_site_id)
        self._founder_action, self._summed_site_ids, self._founder_checked_at = action, site_ids, root.now

    async def _check_joiner_releases(self, proposal: StudyProposal) -> None:
        root, peer, outdated_names = self._root, self._peer, []
        plan, changes = (
            MembershipPlan(root.history, peer.history, peer.pending, proposal),
            self._plan_changes(peer.pending),
        )
        for member in [
            item.member for item in changes if isinstance(item, AddMember) and plan.is_admission_split(item)
        ]:
            if await fetch_admission_states(root, proposal, member.key) is None:
                outdated_names.append(member.name)
            else:
                self._upgraded_keys.add(member.key)
        self._outdated_names = outdated_names

    def _plan_finish_record(self, includes_decisions: bool) -> RecordFinish | None:
        """Return None if the command would not change the consortium's record."""
        root, peer, state, found = self._root, self._peer, self._peer.history.state, self._find_study()
        if found is None or not state.is_finished or not found[0].find_consent(root.key):
            return None
        study, rules = found[0].studies[found[1]], root.history.state.rules
        if study.is_deleted or (study.final_keys and peer.key not in state.members):
            return None
        returning_keys = study.returning_keys
        if rules.replaces_final_keys and root.history.is_complete:
            returning_keys = MembershipPlan(root.history, peer.history, peer.pending, found[0]).list_returning_keys()
        operation = RecordFinish(state.study_id, state.members.keys, state.final_record_count, returning_keys)
        result = record_finish(study, operation, rules)
        result = result if includes_decisions else replace(result, decision_count=study.decision_count)
        return None if result == study else operation

    def _plan_upgrade(self) -> list[SetFormatVersion]:
        """A finished study follows its consortium's format, whose upgrade has stopped every outdated site."""
        state, root_state = self._peer.history.state, self._root.history.state
        change = SetFormatVersion(root_state.format_version, excludes_outdated=True)
        if not (state.is_finished and state.format_version < change.format_version and state.can_apply(change)):
            return []
        voter_keys = [key for key in state.members.keys if key in root_state.members]
        return [change] if self._peer.key in voter_keys and len(voter_keys) >= state.members.majority else []

    def _plan_changes(self, pending: PendingProposals) -> list[MembershipChange]:
        """A removed site's ledger of the consortium has ended, so that site approves only its own removal."""
        root, peer, found = self._root, self._peer, self._find_study()
        if found is None or peer.key not in peer.history.state.members or peer.history.state.is_closed:
            return []
        is_member = root.key in root.history.state.members
        plan = MembershipPlan(root.history, peer.history, pending, found[0])
        changes = plan.list_changes(found[1], root.replica.detector.online if is_member else (), self._upgraded_keys)
        if lacks_founder(peer.history) and self._founder_action is not FounderAction.ADMIT:
            get_site_id, site_ids = root.history.scoreboard.index.sites.get_site_id, self._summed_site_ids
            changes = [
                item for item in changes if not isinstance(item, AddMember) or get_site_id(item.member.key) in site_ids
            ]
        if is_member:
            return changes
        own_removals = [item for item in changes if isinstance(item, RemoveMember) and item.key == peer.key]
        return list(own_removals) if has_left_study(root) else []

    def _plan_command(self, state: StudyState) -> _PlannedCommand:
        """`state` differs from the peer's only by this site's uncommitted commands."""
        peer = self._peer
        pending = peer.pending if state is peer.history.state else PendingProposals(peer.history, state.command_state)
        own_changes = [proposal.change for proposal in pending.select_approved_by(peer.key).values()]
        changes, approved, errors = list[Change](self._plan_changes(pending)), list[Proposal](), []
        changes += self._plan_upgrade()
        if self._founder_action is FounderAction.LOWER and lacks_founder(peer.history) and peer.key in state.members:
            lowering = create_lowering(state)
            requests = (change for change in own_changes if not is_outdated_lowering(state, change))
            if not any(is_contradiction(state.settings, lowering, other) for other in requests):
                changes.append(lowering)
        proposal_count = len(pending.proposals)
        for proposal in (pending.select_proposal(change) for change in changes if change not in own_changes):
            # An approval would replace the operator's, so it is given only if the proposal needs it.
            is_replacing = any(is_contradiction(state.settings, proposal.change, other) for other in own_changes)
            if is_replacing and proposal in pending.approved.values():
                continue
            is_new = proposal not in pending.proposals.values()
            try:
                check_proposal(peer, proposal)
                if is_new and not has_capacity(proposal_count, proposal.change):
                    raise RequestError("too_many_requests", f"{proposal_count} proposals are pending")
            except RequestError as error:
                errors.append(error)
            else:
                approved.append(proposal)
                proposal_count += is_new
        obsolete = (change for change in own_changes if change not in changes and self._is_obsolete(change))
        withdrawn = tuple(filter(state.can_apply, obsolete))
        for deferred, removal in self._list_due_removals(state):
            withdrawn += (deferred,)
            proposal = pending.select_proposal(removal)
            # The operator's later request counts, and an invalid removal would be refused at its request too.
            requests = (change for change in own_changes if not is_automatic_removal(change))
            if not any(is_contradiction(state.settings, removal, other) for other in requests):
                with contextlib.suppress(RequestError):
                    check_proposal(peer, proposal)
                    approved.append(proposal)
        return _PlannedCommand(ChangeApprovals(tuple(approved), withdrawn=withdrawn), errors)

    def _list_due_removals(self, state: StudyState) -> Iterator[tuple[RemoveMember, RemoveMember]]:
        """Yield each deferred removal of this site whose subject is a member again, and that of its current key."""
        consortium = self._root.history
        if not consortium.is_complete or self._root.key not in consortium.state.members:
            return
        for key, deferred in state.command_state.deferred_removals:
            if key == self._peer.key:
                site_keys = find_site_keys(consortium, deferred.key)
                for member in state.members:
                    if member.key in site_keys and member.key in consortium.state.members:
                        yield deferred, RemoveMember(member.name, member.key)

    def _is_obsolete(self, change: Change) -> bool:
        """Return whether an approval of `change`, which is not planned, must end. Any other is the operator's."""
        has_joiner_left = isinstance(change, JoinChange) and change.member.key in self._root.history.departures
        return has_joiner_left or is_automatic_removal(change)

    def _pass_loss_acceptances(self) -> None:
        """Apply each `--accept-model-loss` of the consortium once, when this site approves that removal here."""
        peer, acceptance_times = self._peer, self._root.removal_readiness.acceptance_times
        for proposal in peer.pending.select_approved_by(peer.key).values() if acceptance_times else ():
            if isinstance(change := proposal.change, RemoveMember | ReplaceMember) and self.has_removed(change.key):
                if acceptance_times.get(change.key) not in (None, self._passed_acceptance_times.get(change.key)):
                    self._passed_acceptance_times[change.key] = acceptance_times[change.key]
                    peer.removal_readiness.accept_model_loss(change)
                    peer.stepper.wake()
