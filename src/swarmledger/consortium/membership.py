"""Makes a study's members follow the consortium, through the study's ordinary approvals.

| The consortium's ledger | Each member of the study approves |
|---|---|
| A site has consented after the founding | Its admission, in place of the member that it has replaced, if any |
| A member of the study has been removed | Its removal |

A site that the study itself has removed is not admitted again, under any key. The study's ledger has every change
with its approvals, and so verifies without the consortium's.
"""

import asyncio
from collections.abc import Callable

from swarmledger.consortium.consent import submit_operation
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.study_records import Consent, RecordFinish, StudyProposal
from swarmledger.ledger.governance import AddMember, JoinChange, MembershipChange, RemoveMember, ReplaceMember
from swarmledger.ledger.history import History
from swarmledger.ledger.members import Member
from swarmledger.ledger.signing import Key
from swarmledger.peer.approvals import propose_change, withdraw_approval
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import get_latest_round, has_left_study
from swarmledger.text import format_list

_POLL_SECONDS = 0.5


def list_removed_members(consortium: History, study: History) -> list[Member]:
    """Return the members of `study` that have left the consortium."""
    members = study.state.members
    return [members.get_member(key) for key in consortium.departures if key in members]


def plan_changes(consortium: History, study: History, proposal: StudyProposal, index: int) -> list[MembershipChange]:
    """`index` is that of `study` in `proposal`."""
    removed = {member.key: member for member in list_removed_members(consortium, study)}
    changes: list[MembershipChange] = []
    if consortium.is_complete:
        get_site_id = consortium.scoreboard.index.sites.get_site_id
        founder_ids = {get_site_id(consent.key) for consent in proposal.consents[: proposal.founder_count]}
        for consent in proposal.consents[proposal.founder_count :]:
            # The first sum must be from the founders' sites (`first_sums.py`).
            may_join = not study.state.needs_first_updates or get_site_id(consent.key) in founder_ids
            if may_join and not consent.has_left and consent.key not in study.state.members:
                if change := _plan_admission(consortium, study, proposal, consent, index, removed):
                    changes.append(change)
    return changes + [RemoveMember(member.name, member.key, follows_consortium=True) for member in removed.values()]


def _is_removed_by_study(study: History, key: Key) -> bool:
    """Return whether the last removal of the former member `key` was the study's own decision."""
    find_generation, name = study.state.configuration.find_applied_generation, study.departures[key].name
    own_generation, other_generation = (find_generation(RemoveMember(name, key, flag)) for flag in (False, True))
    return own_generation is not None and (other_generation is None or other_generation < own_generation)


def _plan_admission(
    consortium: History,
    study: History,
    proposal: StudyProposal,
    consent: Consent,
    index: int,
    removed: dict[Key, Member],
) -> JoinChange | None:
    """A member that the admission replaces is taken out of `removed`."""
    member, get_site_id = consent.create_member(index), consortium.scoreboard.index.sites.get_site_id
    site_keys = [
        other.key
        for other in proposal.consents
        if get_site_id(other.key) == get_site_id(member.key)
        if other.key in study.state.members or other.key in study.departures
    ]
    if site_keys and all(key in study.departures for key in site_keys):
        if _is_removed_by_study(study, max(site_keys, key=lambda key: study.departures[key].round)):
            return None
    if member.key in study.departures:
        return AddMember(member)
    replaced_key: Key | None = next((key for key in site_keys if key in removed), member.key)
    replaced_keys = dict(consortium.replaced_keys)
    while replaced_key is not None and replaced_key not in removed:
        replaced_key = replaced_keys.pop(replaced_key, None)
    if replaced_key is None:
        return AddMember(member, site_keys[0] if site_keys else b"")
    return ReplaceMember(
        removed.pop(replaced_key).name, replaced_key, member, site_keys[0] if site_keys else member.key
    )


class MemberReconciler:
    def __init__(self, root: Peer, peer: Peer, find_study: Callable[[], tuple[StudyProposal, int] | None]) -> None:
        """`find_study` returns the study's proposal and its index in that, unless `root` is still catching up."""
        self.obstacle: str | None = None
        """Why the last approval has failed."""
        self._root = root
        self._peer = peer
        self._find_study = find_study
        self._last_permitted_round = 0

    async def run(self) -> None:
        root, peer, handled_version = self._root, self._peer, None

        def get_version() -> object:
            return root.history.state.position, peer.history.state.position, root.history.is_complete

        def needs_poll() -> bool:
            return not peer.replica.idleness.is_sleeping or get_version() != handled_version

        while True:
            if (version := get_version()) != handled_version:
                if not list_removed_members(root.history, peer.history):
                    self._last_permitted_round = peer.history.state.round + 1
                try:
                    await self._reconcile_study()
                    handled_version, self.obstacle = version, None
                except RequestError as error:
                    self.obstacle = str(error)
                    await asyncio.sleep(peer.replica.detector.timeout_seconds / 2)
            await asyncio.sleep(_POLL_SECONDS)
            await root.stepper.wait_until(needs_poll)

    def find_update_hold(self, round_number: int) -> str | None:
        """Return why this site sends no update for a round.

        A removed site sends none. The others finish the open round, whose entry normally removes it.
        """
        state, removed = self._peer.history.state, list_removed_members(self._root.history, self._peer.history)
        is_removed = any(member.key == self._peer.key for member in removed)
        if (
            not removed
            or state.is_finished
            or round_number <= (state.round if is_removed else self._last_permitted_round)
        ):
            return None
        return (
            f"the consortium has removed {format_list([member.name for member in removed])}, so this site sends no "
            f"update until the study has applied that{f': {self.obstacle}' if self.obstacle else ''}"
        )

    def describe_delay(self) -> str | None:
        """Return why the study's members differ from the consortium's, unless the open round will resolve that."""
        state = self._peer.history.state
        if state.needs_first_updates and state.is_training and len(state.members) < state.min_updates:
            return (
                f"the first merge needs all {state.min_updates} founders, and one has left; its new key can approve "
                "the study, or a majority can run `swarmledger study set STUDY_DIR min_first_updates=` if no other "
                "secure study with this initial model has merged, and do so in all of them"
            )
        return self.find_update_hold(state.round + 1 + bool(self.obstacle))

    async def _reconcile_study(self) -> None:
        root, peer = self._root, self._peer
        if (found := self._find_study()) is None:
            return
        proposal, index = found
        if (state := peer.history.state).is_finished:
            if not proposal.studies[index].final_keys and proposal.find_consent(root.key):
                await submit_operation(root, RecordFinish(state.study_id, state.members.keys), self._is_finish_recorded)
        elif peer.key in state.members and (self._list_missing_changes() or self._list_obsolete_ids()):
            # A restored site would otherwise approve members that have left, or remove one that has returned.
            if not has_left_study(root):
                await get_latest_round(root)
            for proposal_id in self._list_obsolete_ids():
                await withdraw_approval(peer, proposal_id.hex())
            errors = []
            for change in self._list_missing_changes():
                try:
                    await propose_change(peer, change)
                except RequestError as error:
                    errors.append(error)
            if errors:
                raise errors[0]

    def _is_finish_recorded(self) -> bool:
        found = self._find_study()
        return found is None or bool(found[0].studies[found[1]].final_keys)

    def _list_missing_changes(self) -> list[MembershipChange]:
        """A removed site's ledger of the consortium has ended, so that site approves only its own removal."""
        root, peer, found = self._root, self._peer, self._find_study()
        changes = plan_changes(root.history, peer.history, *found) if found else []
        if root.key not in root.history.state.members:
            changes = (
                [RemoveMember(peer.history.find_name(peer.key) or "", peer.key, True)] if has_left_study(root) else []
            )
        approved = [proposal.change for proposal in peer.pending.select_approved_by(peer.key).values()]
        # An operator's own removal of that member, such as one that accepts a model loss, must not be replaced.
        approved += [RemoveMember(item.name, item.key, True) for item in approved if isinstance(item, RemoveMember)]
        return [change for change in changes if change not in approved]

    def _list_obsolete_ids(self) -> list[bytes]:
        """Return the admissions that this site approves although their sites have left the consortium."""
        return [
            proposal_id
            for proposal_id, proposal in self._peer.pending.select_approved_by(self._peer.key).items()
            if isinstance(proposal.change, JoinChange) and proposal.change.member.key in self._root.history.departures
        ]
