"""Which approved proposals and incarnation claims the next entry may carry, and why the others must wait."""

import contextlib
from collections.abc import Collection, Iterator, Mapping, Set
from typing import NamedTuple

from swarmledger import tuning
from swarmledger.ledger.commands.conflicts import is_contradiction
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import IncarnationClaim
from swarmledger.ledger.formats.format_3_proposals import needs_entries
from swarmledger.ledger.governance import (
    AddMember,
    Change,
    Configuration,
    DropModels,
    JoinChange,
    MembershipChange,
    Proposal,
    RemoveMember,
    ReplaceMember,
    Revert,
    SetFormatVersion,
    SetLifecycle,
    SetSettings,
    apply_proposal,
    is_approved,
)
from swarmledger.ledger.history import History
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.secure_mode import check_mode_separation
from swarmledger.ledger.shared_files import list_settings_files
from swarmledger.ledger.signing import Key, verify_record
from swarmledger.ledger.state import StudyState, apply_changes, is_claim_applicable
from swarmledger.protocol.admissions import check_single_key
from swarmledger.protocol.failure_detector import Observation
from swarmledger.protocol.handover_copies import (
    MISSING_FILE_REASON,
    can_store_missing_models,
    check_file_copies,
    count_missing_models,
)
from swarmledger.protocol.proposals import PendingProposals, list_proposal_ids, needs_repetition
from swarmledger.protocol.reports import Status, get_proposal_prefix
from swarmledger.text import format_list

REPETITION_REASON = (
    "it precedes the upgrade, and an entry about its subject may have overruled it; "
    "its approvers must repeat the request or withdraw it"
)


class ChangeSet(NamedTuple):
    proposals: dict[bytes, Proposal]
    claims: tuple[IncarnationClaim, ...]
    configuration: Configuration
    """The result of applying `proposals` and `claims`."""
    deferral_reasons: dict[bytes, str]
    unprepared_keys: set[Key]
    """The next members of each change that is deferred until a majority of them has downloaded some model."""

    @property
    def changes_members(self) -> bool:
        return any(isinstance(proposal.change, MembershipChange) for proposal in self.proposals.values())


def select_changes(
    history: History,
    pending: PendingProposals,
    online: Mapping[Key, Observation],
    *,
    allows_membership: bool = True,
    revert: Revert | None = None,
    model_hash: bytes | None = None,
) -> ChangeSet:
    """`revert` is the one whose model the entry has. Other reverts wait. `model_hash` defaults to the base model's.

    An addition raises the majority, so it waits if an approved change of another kind waits and would then lack one.
    """
    arguments = history, pending, online, allows_membership, revert, model_hash or history.state.model_hash
    changes, waiting_ids = _select_changes(*arguments, ())
    protected_ids = [key for key in waiting_ids if not isinstance(pending.approved[key].change, AddMember)]
    if protected_ids:
        changes, _ = _select_changes(*arguments, protected_ids)
    return changes


def _select_changes(
    history: History,
    pending: PendingProposals,
    observations: Mapping[Key, Observation],
    allows_membership: bool,
    revert: Revert | None,
    model_hash: bytes,
    protected_ids: Collection[bytes],
) -> tuple[ChangeSet, list[bytes]]:
    """Return also the IDs of the deferred proposals that a later entry can apply."""
    state, selected, reasons = history.state, dict[bytes, Proposal](), {}
    configuration, waiting_ids = state.configuration, list[bytes]()
    online = {key: seen.status for key, seen in observations.items()}
    unprepared_keys = set[Key]()
    for proposal_id, proposal in sorted(pending.applicable.items(), key=lambda item: _get_order(state, item[1].change)):
        try:
            next_configuration = _apply_checked_proposal(history, configuration, proposal)
            if isinstance(proposal.change, JoinChange):
                admissions = [item.change for item in selected.values() if isinstance(item.change, JoinChange)]
                check_single_key(history, proposal.change, next_configuration.members, admissions)
            check_mode_separation(history, proposal.change, model_hash)
            check_dropped_rounds(history, proposal.change, model_hash)
            if needs_repetition(history, proposal):
                raise LedgerError(REPETITION_REASON)
            if isinstance(proposal.change, SetFormatVersion):
                _check_support(state, proposal.change, pending.approvers[proposal_id], configuration.members, online)
        except LedgerError as error:
            reasons[proposal_id] = str(error)
            continue
        try:
            if other_id := next(_iterate_contradicting_ids(state, pending, proposal), None):
                raise LedgerError(f"it contradicts the approved proposal {other_id.hex()}; withdraw one of the two")
            _check_order(state, pending, proposal.change, waiting_ids)
            if isinstance(proposal.change, AddMember):
                _check_majorities(pending, next_configuration.members, protected_ids)
            if isinstance(proposal.change, Revert) and proposal.change != revert:
                raise LedgerError(f"no online member has verified the model of round {proposal.change.round} yet")
            if isinstance(proposal.change, MembershipChange):
                if not allows_membership:
                    raise LedgerError("a majority of the next members has not stored the model")
                members = next_configuration.members
                _check_presence(proposal.change, members, online)
                missing_count = count_missing_models(state, members, observations)
                if missing_count and can_store_missing_models(state, members, observations):
                    unprepared_keys.update(members.keys)
                _check_readiness(state, proposal_id, proposal.change, members, online)
                if missing_count:
                    raise LedgerError(
                        f"a majority of the next members has not stored the models of {missing_count} rounds yet; "
                        "a site that lacks them may need disk space"
                    )
                _check_reachability(pending, members, online)
                is_removal = isinstance(proposal.change, RemoveMember | ReplaceMember)
                check_file_copies(state, members, online, get_proposal_prefix(proposal_id) if is_removal else None)
            _check_new_files(configuration, next_configuration, online)
        except LedgerError as error:
            reasons[proposal_id] = str(error)
            waiting_ids.append(proposal_id)
        else:
            configuration, selected[proposal_id] = next_configuration, proposal
    claims = select_claims(state.study_id, configuration.members, online)
    configuration = apply_changes(configuration, (), claims)
    return ChangeSet(selected, claims, configuration, reasons, unprepared_keys), waiting_ids


def select_revert(history: History, pending: PendingProposals) -> Revert | None:
    """Return an approved revert whose model is retained, and which `select_changes` accepts."""
    state = history.state
    for proposal in pending.approved.values():
        if isinstance(change := proposal.change, Revert):
            is_retained = history.retained.model_hashes.get(change.round) == change.model_hash
            is_current = proposal.generation == state.configuration.get_generation(change)
            is_deferred = needs_repetition(history, proposal) or any(
                _iterate_contradicting_ids(state, pending, proposal)
            )
            if is_retained and is_current and not is_deferred:
                with contextlib.suppress(LedgerError):
                    check_mode_separation(history, change, change.model_hash)
                    return change
    return None


def list_blocking_ids(history: History, pending: PendingProposals) -> list[bytes]:
    """Return the approved proposals of format 3 that the next entry can neither apply nor omit.

    Format 3 would apply them now. An entry without them may prune models, open a plain round or finish the study.
    """
    state, blocking_ids = history.state, []
    if state.rules.has_subject_generations and history.is_complete:
        return []
    for proposal_id, proposal in pending.approved.items():
        if proposal.is_deliberate or not needs_entries(history.genesis, proposal.change):
            continue
        is_repeated = all(item in pending.approved for item in list_proposal_ids(history, proposal))
        is_contradicted = any(_iterate_contradicting_ids(state, pending, proposal))
        if is_contradicted or (needs_repetition(history, proposal) and not is_repeated):
            with contextlib.suppress(LedgerError):
                _apply_checked_proposal(history, state.configuration, proposal)
                blocking_ids.append(proposal_id)
    return blocking_ids


def check_dropped_rounds(history: History, change: Change, model_hash: bytes) -> None:
    """Refuse to drop an uncommitted round, or `model_hash`, which is the newest model."""
    for number in change.rounds if isinstance(change, DropModels) else ():
        if number > history.state.round:
            raise LedgerError(f"round {number} is not committed; the newest round is {history.state.round}")
        if history.model_hashes[number] == model_hash:
            raise LedgerError(f"round {number} has the newest model, which a study cannot drop")


def is_target_pruned(history: History, round_number: int) -> bool:
    is_known = history.first_round <= round_number <= history.state.round
    return is_known and round_number not in history.retained.model_hashes


def describe_pruned_target(round_number: int) -> str:
    return f"the retention policy has pruned the model of round {round_number}; `swarmledger inspect` lists the others"


def is_final_change(state: StudyState, change: Change) -> bool:
    """Return whether the study ends with the open round if its entry applies `change`."""
    max_rounds = change.values.get("max_rounds") if isinstance(change, SetSettings) else None
    round_count = state.round + 1 - state.statistics_round_count
    return change == SetLifecycle("finish") or (isinstance(max_rounds, int) and max_rounds <= round_count)


def select_claims(study_id: bytes, members: MemberSet, online: Mapping[Key, Status]) -> tuple[IncarnationClaim, ...]:
    return tuple(
        claim
        for key, status in online.items()
        if (claim := _find_claim(members, status)) and claim.signer == key and verify_record(study_id, claim)
    )


def has_voting_majority(members: MemberSet, statuses: Mapping[Key, Status]) -> bool:
    """Return whether `statuses` include a majority of `members` that can vote once their claims are recorded."""
    voter_count = sum(
        members.get_member(key).incarnation == status.voter.incarnation or _find_claim(members, status) is not None
        for key, status in statuses.items()
        if key in members
    )
    return voter_count >= members.majority


def _check_presence(change: MembershipChange, members: MemberSet, online: Mapping[Key, Status]) -> None:
    if isinstance(change, JoinChange) and change.member.key not in online:
        raise LedgerError(f"{change.member.name!r} is not online")
    if not has_voting_majority(members, online):
        raise LedgerError("a majority of the next members is not online")


def _check_readiness(
    state: StudyState, proposal_id: bytes, change: MembershipChange, members: MemberSet, online: Mapping[Key, Status]
) -> None:
    if isinstance(change, JoinChange):
        status = online[change.member.key]
        if not status.is_recovered or status.model_round < state.round:
            raise LedgerError(f"{change.member.name!r} is catching up")
        if status.awaits_model_copies:
            raise LedgerError(f"{change.member.name!r} waits until a majority holds verified copies of older models")
    # A member's status may precede the last commit.
    if sum(key in members and status.has_entries(state.round - 1) for key, status in online.items()) < members.majority:
        raise LedgerError("a majority of the next members does not have all entries yet")
    if isinstance(change, RemoveMember | ReplaceMember):
        prefix, statuses = get_proposal_prefix(proposal_id), [online[key] for key in online if key in members]
        verified_count = sum(prefix in status.verified_removal_prefixes for status in statuses)
        accepting_count = sum(prefix in status.accepted_removal_prefixes for status in statuses)
        if min(verified_count, accepting_count) < members.majority:
            raise LedgerError(
                "a majority of the next members has not verified all retained models yet; if no other member has "
                f"them or a shared file, start {change.name!r}, or repeat the command with --accept-model-loss at a "
                "majority; a member that lacks models may need disk space"
            )


def _check_new_files(
    configuration: Configuration, next_configuration: Configuration, online: Mapping[Key, Status]
) -> None:
    new_ids = set(list_settings_files(next_configuration.settings)) - set(list_settings_files(configuration.settings))
    members = next_configuration.members
    for prefix in (file_id.prefix for file_id in new_ids):
        if sum(key in members and prefix in status.file_prefixes for key, status in online.items()) < members.majority:
            raise LedgerError(MISSING_FILE_REASON)


def _check_support(
    state: StudyState, change: SetFormatVersion, approvers: Set[Key], members: MemberSet, online: Mapping[Key, Status]
) -> None:
    """A release approves only the formats that it supports, so an offline member counts by its approval."""
    version = change.format_version
    if state.is_closed and sum(len(item.encoding) for item in state.decisions) > tuning.MAX_UPGRADED_DECISION_BYTES:
        raise LedgerError(f"the decisions since the finish exceed {tuning.MAX_UPGRADED_DECISION_BYTES} bytes")
    supporters = {key: status for key, status in online.items() if status.max_format_version >= version}
    # The outdated members stop at the entry, so the others must be able to commit both it and the next one.
    if not (has_voting_majority(state.members, supporters) and has_voting_majority(members, supporters)):
        raise LedgerError(f"no majority of the members is online with a release that supports format {version}")
    supporting_keys = supporters.keys() | (approvers - online.keys())
    if not change.excludes_outdated and (names := [item.name for item in members if item.key not in supporting_keys]):
        raise LedgerError(
            f"it waits for {format_list(names)} to run a release that supports format {version}; to continue without "
            "them, a majority can run `swarmledger study upgrade SITE_DIR --exclude-outdated`"
        )


def _check_order(state: StudyState, pending: PendingProposals, change: Change, waiting_ids: Collection[bytes]) -> None:
    """Nothing follows the final entry, and a revert after a resume would undo the resumed rounds."""
    for proposal_id in waiting_ids:
        # One member must not be able to veto the finish.
        if not pending.has_majority(proposal_id):
            continue
        # The members of a consortium's study approve its admissions automatically.
        if pending.is_consortium_study and isinstance(pending.approved[proposal_id].change, JoinChange):
            continue
        is_revert = isinstance(pending.approved[proposal_id].change, Revert)
        if is_final_change(state, change) or (is_revert and change == SetLifecycle("resume")):
            raise LedgerError(f"the approved proposal {proposal_id.hex()} must be applied or withdrawn first")


def _check_majorities(pending: PendingProposals, members: MemberSet, proposal_ids: Collection[bytes]) -> None:
    for proposal_id in proposal_ids:
        if not is_approved(pending.approved[proposal_id].change, pending.approvers[proposal_id], members):
            raise LedgerError(
                f"the deferred proposal {proposal_id.hex()} would lose its majority; it must be applied, withdrawn or "
                "approved by more members first"
            )


def _check_reachability(pending: PendingProposals, members: MemberSet, online: Mapping[Key, Status]) -> None:
    """Only members relay, so outbound-only sites need a member that accepts connections."""
    if len(members) > 1 and not any(key in members and pending.has_address(key) for key in online):
        raise LedgerError("no online next member has an address, so the next members could not reach each other")


def _iterate_contradicting_ids(state: StudyState, pending: PendingProposals, proposal: Proposal) -> Iterator[bytes]:
    """Two contradicting proposals both have a majority only if it was signed under format 3, in an unknown order.

    A member's own removal neither waits for a majority's change nor delays it.
    """
    if _is_own_removal(pending, proposal):
        return
    for other_id, other in pending.applicable.items():
        if is_contradiction(state.settings, proposal.change, other.change) and not _is_own_removal(pending, other):
            yield other_id


def _apply_checked_proposal(history: History, configuration: Configuration, proposal: Proposal) -> Configuration:
    next_configuration = apply_proposal(configuration, proposal, history.state.configuration)
    if isinstance(proposal.change, Revert) and is_target_pruned(history, proposal.change.round):
        raise LedgerError(describe_pruned_target(proposal.change.round))
    return next_configuration


def _is_own_removal(pending: PendingProposals, proposal: Proposal) -> bool:
    change = proposal.change
    return isinstance(change, RemoveMember) and proposal in pending.select_approved_by(change.key).values()


def _find_claim(members: MemberSet, status: Status) -> IncarnationClaim | None:
    claim = status.incarnation_claim
    return claim if claim is not None and is_claim_applicable(members, claim) else None


def _get_order(state: StudyState, change: Change) -> int:
    """Joins come before removals, so that the next majority is as large as possible. Nothing follows `finish`."""
    if is_final_change(state, change):
        return 5 if isinstance(change, SetLifecycle) else 4
    if isinstance(change, SetLifecycle | SetFormatVersion):
        return 3
    if isinstance(change, RemoveMember):
        return 2
    return 1 if isinstance(change, JoinChange) else 0
