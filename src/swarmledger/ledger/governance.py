"""Changes to a study, the proposals that carry them, and the approvals that they need.

A proposal names how often the identical change was applied before. Its ID therefore never recurs after it is
applied, and its approvals cannot be replayed.
"""

import dataclasses
from collections.abc import Iterable, Mapping
from typing import Any

from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION, LedgerError, Record, hash_value
from swarmledger.ledger.masked_sums import check_masking_members
from swarmledger.ledger.members import MAX_MEMBER_COUNT, Member, MemberSet, check_member
from swarmledger.ledger.settings import StudySettings, update_settings
from swarmledger.ledger.signing import Key, SignedRecord


class AddMember(Record, frozen=True, tag="add_member"):
    member: Member


class RemoveMember(Record, frozen=True, tag="remove_member"):
    name: str
    key: Key


class ReplaceMember(Record, frozen=True, tag="replace_member"):
    name: str
    key: Key
    member: Member


class SetSettings(Record, frozen=True, tag="set_settings"):
    values: dict[str, Any]


class SetLifecycle(Record, frozen=True, tag="set_lifecycle"):
    action: str


class Revert(Record, frozen=True, tag="revert"):
    """The entry that applies it merges nothing, and has the model of the earlier round `round`."""

    round: int
    model_hash: bytes
    manifest_hash: bytes


LIFECYCLE_ACTIONS = ("pause", "resume", "finish")

JoinChange = AddMember | ReplaceMember
MembershipChange = AddMember | ReplaceMember | RemoveMember
Change = AddMember | ReplaceMember | RemoveMember | SetSettings | SetLifecycle | Revert


class Proposal(Record, frozen=True):
    change: Change
    generation: int


class SignedApprovals(SignedRecord, frozen=True):
    """A member's address and all proposals that it approves. A higher `sequence` supersedes a lower one."""

    sequence: int
    address: str | None
    proposal_ids: tuple[bytes, ...]

    @classmethod
    def get_signature_type(cls) -> str:
        """Stored signatures cover this name."""
        return "Declaration"


@dataclasses.dataclass(frozen=True)
class Configuration:
    """Everything that proposals change. `generations` counts the applications of each change, by its hash."""

    settings: StudySettings
    members: MemberSet
    is_paused: bool
    is_finished: bool
    generations: Mapping[bytes, int]

    def get_generation(self, change: Change) -> int:
        return self.generations.get(hash_value(change), 0)


def compute_proposal_id(study_id: bytes, proposal: Proposal) -> bytes:
    return hash_value((study_id, "proposal", proposal))


def find_revert(proposals: Iterable[Proposal]) -> Revert | None:
    return next((proposal.change for proposal in proposals if isinstance(proposal.change, Revert)), None)


def index_approvals(approval_records: Iterable[SignedApprovals]) -> dict[bytes, set[Key]]:
    """Return the approvers of each proposal ID."""
    approvers: dict[bytes, set[Key]] = {}
    for approval_record in approval_records:
        for proposal_id in approval_record.proposal_ids:
            approvers.setdefault(proposal_id, set()).add(approval_record.signer)
    return approvers


def count_required_approvals(change: Change, members: MemberSet) -> int:
    """Turning secure aggregation off exposes the updates of every member, so every member must approve it."""
    is_exposing = isinstance(change, SetSettings) and change.values.get("secure_aggregation", True) is not True
    return len(members) if is_exposing else members.majority


def is_approved(change: Change, approvers: set[Key], members: MemberSet) -> bool:
    if isinstance(change, RemoveMember) and change.key in approvers:
        return True
    required_count = count_required_approvals(change, members)
    return len(approvers) >= required_count and len(approvers.intersection(members.keys)) >= required_count


def apply_proposal(
    configuration: Configuration, proposal: Proposal, format_version: int = LEDGER_FORMAT_VERSION
) -> Configuration:
    """Return the configuration after `proposal`, or raise LedgerError with the reason why it does not apply."""
    change = proposal.change
    if proposal.generation != configuration.get_generation(change):
        raise LedgerError(f"proposal generation {proposal.generation} is not the current one")
    if configuration.is_finished:
        raise LedgerError("the study is finished")
    generations = {**configuration.generations, hash_value(change): proposal.generation + 1}
    if isinstance(change, Revert):
        return dataclasses.replace(configuration, generations=generations)
    if isinstance(change, SetLifecycle):
        return dataclasses.replace(_apply_lifecycle(configuration, change.action), generations=generations)
    settings, members = configuration.settings, list(configuration.members)
    if isinstance(change, SetSettings):
        settings = update_settings(settings, change.values, format_version)
        if settings == configuration.settings:
            raise LedgerError("the settings already have these values")
    else:
        apply_membership_change(members, change)
    member_set = create_member_set(members, settings)
    return dataclasses.replace(configuration, settings=settings, members=member_set, generations=generations)


def is_in_effect(configuration: Configuration, model_hash: bytes, change: Change) -> bool:
    """Return whether `configuration` and the newest model already are what `change` asks for."""
    match change:
        case AddMember(member):
            return member.key in configuration.members
        case RemoveMember(_, key):
            return key not in configuration.members
        case ReplaceMember(_, key, member):
            return key not in configuration.members and member.key in configuration.members
        case SetSettings(values):
            return update_settings(configuration.settings, values) == configuration.settings
        case Revert():
            return model_hash == change.model_hash
        case SetLifecycle("finish"):
            return configuration.is_finished
        case _:
            return configuration.is_paused == (change.action == "pause")


def create_member_set(members: Iterable[Member], settings: StudySettings) -> MemberSet:
    member_set = MemberSet(list(members), settings.max_group_size)
    if len(member_set) > MAX_MEMBER_COUNT:
        raise LedgerError(f"the study would have {len(member_set)} members; the limit is {MAX_MEMBER_COUNT}")
    if settings.merge == "median" and member_set.group_count > 1:
        raise LedgerError(
            f'merge = "median" supports at most {settings.max_group_size} members, because it cannot be computed '
            f'across groups, and the study would have {len(member_set)}; use "clipped_mean" or "mean"'
        )
    if settings.secure_aggregation:
        check_masking_members(member_set)
    return member_set


def _apply_lifecycle(configuration: Configuration, action: str) -> Configuration:
    if action not in LIFECYCLE_ACTIONS:
        raise LedgerError(f"unknown action {action!r}: expected one of {', '.join(LIFECYCLE_ACTIONS)}")
    if action == "finish":
        return dataclasses.replace(configuration, is_finished=True)
    if configuration.is_paused == (action == "pause"):
        raise LedgerError("the study is already paused" if configuration.is_paused else "the study is not paused")
    return dataclasses.replace(configuration, is_paused=action == "pause")


def apply_membership_change(members: list[Member], change: MembershipChange) -> None:
    """Change `members` in place. At most one other member changes its index, which keeps the groups stable."""
    if isinstance(change, AddMember):
        index = len(members)
    else:
        index = next((index for index, member in enumerate(members) if member.key == change.key), -1)
        if index < 0 or members[index].name != change.name:
            raise LedgerError(f"{change.name!r} is not a member")
    if isinstance(change, RemoveMember):
        if len(members) == 1:
            raise LedgerError(f"{change.name!r} is the last member; finish the study instead")
        members[index] = members[-1]
        members.pop()
        return
    check_member(change.member)
    for other_index, other in enumerate(members):
        if other.key == change.member.key:
            raise LedgerError(f"the key of {change.member.name!r} already belongs to the member {other.name!r}")
        if other.name == change.member.name and other_index != index:
            raise LedgerError(f"a member is already named {other.name!r}")
    members[index : index + 1] = [change.member]
