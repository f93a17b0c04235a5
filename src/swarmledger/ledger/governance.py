"""Changes to a study, the proposals that carry them, and the approvals that they need.

A change has *subjects*: settings, member keys, member names, the lifecycle or the model. A proposal's generation is the
sum of its subjects' counters, and an applied change raises those. So an entry ends every other proposal that shares a
subject with one of its own, the ID of that proposal never recurs, and its approvals cannot be replayed.
"""

import dataclasses
import functools
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from swarmledger.ledger.encoding import BASE_FORMAT_VERSION, LedgerError, Record, encode_value, hash_value
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.masked_sums import check_masking_members
from swarmledger.ledger.members import MAX_MEMBER_COUNT, Member, MemberSet, check_member
from swarmledger.ledger.settings import StudySettings, update_settings
from swarmledger.ledger.signing import Key, SignedRecord


class AddMember(Record, frozen=True, tag="add_member"):
    member: Member
    site_id: Key = b""
    """See `ledger/sites.py`."""


class RemoveMember(Record, frozen=True, tag="remove_member"):
    name: str
    key: Key
    follows_consortium: bool = False
    """Whether the site has left the study's consortium. Otherwise the study itself has decided to remove it."""


class ReplaceMember(Record, frozen=True, tag="replace_member"):
    name: str
    key: Key
    member: Member
    site_id: Key = b""


class AddEvaluator(Record, frozen=True, tag="add_evaluator"):
    """See `ledger/evaluators.py`."""

    member: Member


class RemoveEvaluator(Record, frozen=True, tag="remove_evaluator"):
    name: str
    key: Key


class SetSettings(Record, frozen=True, tag="set_settings"):
    values: dict[str, Any]


class SetLifecycle(Record, frozen=True, tag="set_lifecycle"):
    action: str


class Revert(Record, frozen=True, tag="revert"):
    """The entry that applies it merges nothing, and has the model of the earlier round `round`."""

    round: int
    model_hash: bytes
    manifest_hash: bytes


class SetFormatVersion(Record, frozen=True, tag="set_format_version"):
    """The entry that applies it has the earlier format, so that every member can validate it.

    It waits until every member's release supports `format_version`, or with `excludes_outdated` a majority's.
    """

    format_version: int
    excludes_outdated: bool = False


class DropModels(Record, frozen=True, tag="drop_models"):
    """Ends the retention of the models of `rounds`, which are ascending. No entry drops its own model."""

    rounds: tuple[int, ...]


LIFECYCLE_ACTIONS = ("pause", "resume", "finish")
# An evaluator connects to each member of one group.
MAX_EVALUATOR_COUNT = 32

JoinChange = AddMember | ReplaceMember
MembershipChange = AddMember | ReplaceMember | RemoveMember
EvaluatorChange = AddEvaluator | RemoveEvaluator
Change = MembershipChange | EvaluatorChange | SetSettings | SetLifecycle | Revert | SetFormatVersion | DropModels


class Proposal(Record, frozen=True):
    """`is_deliberate` marks a change that `ledger/formats/format_3_proposals.py` could take for a leftover of format 3.

    Such a change may admit a former member, or be in effect already and serve to end a contradicting proposal.
    """

    change: Change
    generation: int
    is_deliberate: bool = False


class Correction(Record, frozen=True):
    """A site's request, and its earlier proposals that it contradicts (`ledger/commands/corrections.py`).

    If `is_confirmation`, the change was in effect, and `proposal` was not approved. No list shows such a correction, so
    it expires: `last_round` is set while nobody approves a replaced proposal, and a later entry is a new decision.
    """

    proposal: Proposal
    replaced: tuple[Proposal, ...]
    is_confirmation: bool = False
    last_round: int | None = None
    inherited: tuple[Proposal, ...] = ()
    """The other mistakes of the corrections that it has ended. A later request may contradict them."""


class SignedApprovals(SignedRecord, frozen=True):
    """Before format 5, a member's address and all proposals that it approves. The highest `sequence` counts."""

    sequence: int
    address: str | None
    proposal_ids: tuple[bytes, ...]
    key_generation: int = 0
    """The counter of the signer's key. A removal raises it, which ends the record also for a readmitted site."""
    corrections: tuple[Correction, ...] = ()

    @classmethod
    def get_signature_type(cls) -> str:
        """Stored signatures cover this name."""
        return "Declaration"


@dataclasses.dataclass(frozen=True)
class Configuration:
    """Everything that proposals change.

    `generations` has the counter of each subject, the last applied generation of each change plus 1, and the counters
    of `ledger/formats/format_3_proposals.py`. Its keys are hashes.
    """

    settings: StudySettings
    members: MemberSet
    is_paused: bool
    is_finished: bool
    generations: Mapping[bytes, int]
    next_format_version: int = BASE_FORMAT_VERSION
    """The format in which a leader writes the next entry."""
    evaluators: tuple[Member, ...] = ()

    @functools.cached_property
    def evaluators_by_key(self) -> dict[Key, Member]:
        return {evaluator.key: evaluator for evaluator in self.evaluators}

    def find_name(self, key: Key) -> str | None:
        """Return the name of a member or an evaluator."""
        record = self.members.get_member(key) if key in self.members else self.evaluators_by_key.get(key)
        return None if record is None else record.name

    def is_closing_change(self, change: Change) -> bool:
        """Return whether an entry after the finish may apply `change`. Only a site that was a member can join then."""
        if isinstance(change, SetFormatVersion):
            return get_format_rules(change.format_version).has_closing_entries
        if not get_format_rules(self.next_format_version).has_closing_entries:
            return False
        if isinstance(change, AddMember):
            return bool(change.site_id or self.get_key_generation(change.member.key))
        if isinstance(change, SetSettings):
            return all(key.partition(".")[0] == "retention" for key in change.values)
        return isinstance(change, RemoveMember | ReplaceMember | DropModels)

    def get_generation(self, change: Change) -> int:
        counter_names = (change, *_iterate_counter_names(change, is_raised=False))
        return sum(self.generations.get(hash_value(name), 0) for name in counter_names)

    def get_key_generation(self, key: Key) -> int:
        return self.generations.get(hash_value(("member_key", key)), 0)

    def find_applied_generation(self, change: Change) -> int | None:
        """Return the generation of the last applied proposal of exactly `change`."""
        count = self.generations.get(hash_value(("applied", change))) or self.generations.get(hash_value(change))
        return count - 1 if count else None


def count_common_subjects(applied: Change, other: Change) -> int:
    """Return by how much the application of `applied` raises the generation of `other`."""
    raised_names = set(_iterate_counter_names(applied, is_raised=True))
    return sum(name in raised_names for name in _iterate_counter_names(other, is_raised=False))


def _iterate_counter_names(change: Change, *, is_raised: bool) -> Iterator[tuple[str, str | bytes]]:
    """Yield the counters that `change` raises, or else those that its generation sums.

    A setting has one counter for itself and one for the keys in it. So a table shares a subject with each of its keys,
    and two keys of one table share none.
    """
    if isinstance(change, SetSettings):
        for dotted_key in sorted(change.values):
            yield "setting", dotted_key
            if not is_raised:
                yield "setting_table", dotted_key
            while dotted_key := dotted_key.rpartition(".")[0]:
                yield "setting_table" if is_raised else "setting", dotted_key
    if isinstance(change, RemoveMember | ReplaceMember | RemoveEvaluator):
        yield from (("member_key", change.key), ("member_name", change.name))
    if isinstance(change, JoinChange | AddEvaluator):
        yield from (("member_key", change.member.key), ("member_name", change.member.name))
    if isinstance(change, SetLifecycle | Revert):
        yield "study", "model" if isinstance(change, Revert) else "lifecycle"
    if isinstance(change, SetFormatVersion):
        yield "study", "format"
    if isinstance(change, DropModels):
        yield "dropped_models", hash_value(change)


def compute_proposal_id(study_id: bytes, proposal: Proposal) -> bytes:
    return hash_value((study_id, "proposal", proposal))


def find_revert(proposals: Iterable[Proposal]) -> Revert | None:
    return next((proposal.change for proposal in proposals if isinstance(proposal.change, Revert)), None)


def list_dropped_rounds(proposals: Iterable[Proposal]) -> list[int]:
    return [number for item in proposals if isinstance(item.change, DropModels) for number in item.change.rounds]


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
    configuration: Configuration, proposal: Proposal, entry_base: Configuration | None = None
) -> Configuration:
    """Return the configuration after `proposal`, or raise LedgerError with the reason why it does not apply.

    `entry_base` is the configuration before the entry's first proposal. The proposals of one entry do not end each
    other, so that two overlapping changes of settings both take effect.
    """
    change, base = proposal.change, entry_base or configuration
    is_repeated = configuration.find_applied_generation(change) == proposal.generation
    if is_repeated or proposal.generation != base.get_generation(change):
        raise LedgerError(f"proposal generation {proposal.generation} is not the current one")
    if configuration.is_finished and not base.is_finished:
        raise LedgerError("the study is finished")
    next_configuration = apply_change(configuration, change, base.next_format_version)
    if not proposal.is_deliberate:
        check_difference(base, change, base.next_format_version)
    generations = {**configuration.generations, hash_value(("applied", change)): proposal.generation + 1}
    for counter_hash in map(hash_value, dict.fromkeys(_iterate_counter_names(change, is_raised=True))):
        generations[counter_hash] = generations.get(counter_hash, 0) + 1
    return dataclasses.replace(next_configuration, generations=generations)


def apply_change(configuration: Configuration, change: Change, format_version: int | None = None) -> Configuration:
    """Return the configuration after `change`, with the same `generations`. `format_version` is that of its entry."""
    if isinstance(change, EvaluatorChange):
        return dataclasses.replace(configuration, evaluators=_change_evaluators(configuration, change))
    if configuration.is_finished and not configuration.is_closing_change(change):
        raise LedgerError("the study is finished")
    if isinstance(change, DropModels):
        _check_drop(change, format_version or configuration.next_format_version)
    if isinstance(change, Revert | DropModels):
        return configuration
    if isinstance(change, SetLifecycle):
        return _apply_lifecycle(configuration, change.action)
    if isinstance(change, SetFormatVersion):
        if change.format_version < configuration.next_format_version:
            raise LedgerError(
                f"a study of format {configuration.next_format_version} cannot return to {change.format_version}"
            )
        return dataclasses.replace(configuration, next_format_version=change.format_version)
    settings, members = configuration.settings, list(configuration.members)
    if isinstance(change, SetSettings):
        if any(key.partition(".")[0] == "privacy" for key in change.values):
            raise LedgerError("the setting privacy is fixed by the genesis")
        settings = update_settings(settings, change.values, format_version or configuration.next_format_version)
    else:
        if isinstance(change, JoinChange):
            _check_distinct(change.member, configuration.evaluators, "evaluator")
        apply_membership_change(members, change)
    member_set = create_member_set(members, settings, is_finished=configuration.is_finished)
    return dataclasses.replace(configuration, settings=settings, members=member_set)


def _check_drop(change: DropModels, format_version: int) -> None:
    if not get_format_rules(format_version).has_model_drops:
        raise LedgerError(f"ledger format {format_version} cannot drop models; run `swarmledger study upgrade` first")
    if not change.rounds or change.rounds[0] < 0 or list(change.rounds) != sorted(set(change.rounds)):
        raise LedgerError("the rounds to drop must be one or more distinct, ascending round numbers")


def check_difference(configuration: Configuration, change: Change, format_version: int) -> None:
    """Refuse settings, a pause or a resume that `configuration` has already."""
    if isinstance(change, SetSettings):
        if _has_values(configuration.settings, change.values, format_version):
            raise LedgerError("the settings already have these values")
    elif change == SetLifecycle("pause" if configuration.is_paused else "resume"):
        raise LedgerError("the study is already paused" if configuration.is_paused else "the study is not paused")


def is_in_effect(configuration: Configuration, model_hash: bytes, change: Change) -> bool:
    """Return whether `configuration` and the newest model already are what `change` asks for."""
    members = configuration.members
    match change:
        case AddMember(member):
            return member.key in members and members.get_member(member.key).name == member.name
        case RemoveMember(name, key):
            return key not in members and members.find_by_name(name) is None
        case ReplaceMember(_, key, member):
            return key not in members and is_in_effect(configuration, model_hash, AddMember(member))
        case AddEvaluator(member):
            return any((item.name, item.key) == (member.name, member.key) for item in configuration.evaluators)
        case RemoveEvaluator(name, key):
            return not any(item.name == name or item.key == key for item in configuration.evaluators)
        case SetSettings(values):
            return _has_values(configuration.settings, values, configuration.next_format_version)
        case SetFormatVersion(format_version):
            return configuration.next_format_version >= format_version
        case Revert():
            return model_hash == change.model_hash
        case DropModels():
            return configuration.find_applied_generation(change) is not None
        case SetLifecycle("finish"):
            return configuration.is_finished
        case SetLifecycle("resume"):
            return not (configuration.is_paused or configuration.is_finished)
        case _:
            return configuration.is_paused


def _has_values(settings: StudySettings, values: Mapping[str, Any], format_version: int) -> bool:
    """Before format 4, the values 1, 1.0 and true of a `training` key were equal."""
    updated = update_settings(settings, values, format_version)
    compares_types = get_format_rules(format_version).compares_setting_types
    return updated == settings and (not compares_types or encode_value(updated) == encode_value(settings))


def create_member_set(members: Iterable[Member], settings: StudySettings, *, is_finished: bool = False) -> MemberSet:
    member_set = MemberSet(list(members), settings.effective_group_size)
    if len(member_set) > MAX_MEMBER_COUNT:
        raise LedgerError(f"the study would have {len(member_set)} members; the limit is {MAX_MEMBER_COUNT}")
    if settings.merge == "median" and member_set.group_count > 1:
        raise LedgerError(
            f'merge = "median" supports at most {settings.max_group_size} members, because it cannot be computed '
            f'across groups, and the study would have {len(member_set)}; use "clipped_mean" or "mean"'
        )
    if settings.secure_aggregation and not is_finished:
        check_masking_members(member_set)
    return member_set


def _apply_lifecycle(configuration: Configuration, action: str) -> Configuration:
    if action not in LIFECYCLE_ACTIONS:
        raise LedgerError(f"unknown action {action!r}: expected one of {', '.join(LIFECYCLE_ACTIONS)}")
    if action == "finish":
        return dataclasses.replace(configuration, is_finished=True)
    return dataclasses.replace(configuration, is_paused=action == "pause")


def _change_evaluators(configuration: Configuration, change: EvaluatorChange) -> tuple[Member, ...]:
    evaluators = configuration.evaluators
    if isinstance(change, RemoveEvaluator):
        remaining = tuple(item for item in evaluators if (item.name, item.key) != (change.name, change.key))
        if remaining == evaluators:
            raise LedgerError(f"{change.name!r} is not an evaluator")
        return remaining
    check_member(change.member)
    _check_distinct(change.member, configuration.members, "member")
    _check_distinct(change.member, evaluators, "evaluator")
    if len(evaluators) >= MAX_EVALUATOR_COUNT:
        raise LedgerError(f"the study has {len(evaluators)} evaluators, which is the limit")
    return (*evaluators, change.member)


def _check_distinct(record: Member, others: Iterable[Member], role: str) -> None:
    for other in others:
        if other.key == record.key:
            raise LedgerError(f"the key of {record.name!r} already belongs to the {role} {other.name!r}")
        if other.name == record.name:
            raise LedgerError(f"{'an' if role == 'evaluator' else 'a'} {role} is already named {other.name!r}")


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
    # A replacement may keep the name, but not the key.
    is_name_kept = isinstance(change, ReplaceMember) and change.key != change.member.key
    _check_distinct(change.member, members[:index] + members[index + is_name_kept :], "member")
    members[index : index + 1] = [change.member]
