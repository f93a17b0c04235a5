"""The study's state after a committed entry, and how decisions and entries change it."""

import dataclasses
import functools
from collections.abc import Collection, Iterable
from typing import Any

import msgspec

from swarmledger.ledger.commands.machine import apply_commands, end_round
from swarmledger.ledger.commands.privacy import open_accounts
from swarmledger.ledger.commands.records import Command, CommandState
from swarmledger.ledger.commands.statistic_records import AddStatistic
from swarmledger.ledger.contributions import ContributionRule
from swarmledger.ledger.encoding import (
    BASE_FORMAT_VERSION,
    DECODE_ERRORS,
    LedgerError,
    Record,
    check_format_version,
    hash_value,
)
from swarmledger.ledger.entry import (
    Decision,
    Entry,
    IncarnationClaim,
    MaskedList,
    Position,
    UpdateHeader,
    find_masked_list,
)
from swarmledger.ledger.evaluators import Admission, apply_evaluator_changes, list_admissions
from swarmledger.ledger.formats import format_3_proposals
from swarmledger.ledger.formats.rules import FormatRules, get_format_rules
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.governance import (
    Change,
    Configuration,
    EvaluatorChange,
    JoinChange,
    Proposal,
    apply_proposal,
    create_member_set,
)
from swarmledger.ledger.masked_sums import MIN_SUM_UPDATE_COUNT
from swarmledger.ledger.masking_keys import MaskingKeys
from swarmledger.ledger.members import INCARNATION_SIZE, Member, MemberSet
from swarmledger.ledger.outliers import (
    compute_median_distance,
    find_blocking_sites,
    find_dominant_changes,
    find_dominant_sites,
    find_dominant_unchanged_sites,
    find_matrix_outliers,
    find_outliers,
)
from swarmledger.ledger.settings import DEFAULT_MIN_UPDATES, StudySettings
from swarmledger.ledger.signing import Key

FULL_OWNER_WEIGHT = 4


class Checkpoint(Record, frozen=True):
    """The canonical encoding of a `StudyState` and its `Configuration`, without the decisions that its entry repeats.

    `settings` omits the values None and False, so that a setting that is added later changes no hash.
    `generations` is a MessagePack map, in the order in which the changes were first applied.
    """

    study_id: bytes
    round: int
    entry_hash: bytes
    model_hash: bytes
    manifest_hash: bytes
    next_leader: Key
    owner_weights: bytes
    last_extended_round: int | None
    format_version: int
    membership_hash: bytes
    median_distance: float
    previous_masked_list: MaskedList | None
    settings: dict[str, Any]
    members: tuple[Member, ...]
    is_paused: bool
    is_finished: bool
    generations: bytes
    command_state: CommandState = CommandState()
    masking_keys: MaskingKeys = ()
    statistics_round_count: int = 0
    evaluators: tuple[Member, ...] = ()
    closing_entry_count: int = 0
    closed_decision_count: int = 0


@dataclasses.dataclass(frozen=True)
class StudyState:
    """The result of entries 0 to `round`, and of the `decisions` of the open round, `round + 1`."""

    study_id: bytes
    round: int
    entry_hash: bytes
    model_hash: bytes
    manifest_hash: bytes
    configuration: Configuration
    next_leader: Key
    owner_weights: bytes
    last_extended_round: int | None
    format_version: int
    membership_hash: bytes
    """A hash chain over the entries that changed the members."""
    decisions: tuple[Decision, ...] = ()
    median_distance: float = 0.0
    """That of the last merge in which it was above 0."""
    previous_masked_list: MaskedList | None = None
    """That of the last round which had one. It predicts the open round's scale."""
    command_state: CommandState = dataclasses.field(default_factory=CommandState)
    masking_keys: MaskingKeys = ()
    statistics_round_count: int = 0
    """How many entries `max_rounds` omits: those without training, and in format 5 only those of statistics."""
    closing_entry_count: int = 0
    """How many entries follow the finish."""
    closed_decision_count: int = 0
    """How many decisions those entries repeat."""

    @property
    def needs_import(self) -> bool:
        """Whether the log may lack approvals and evaluations from before format 5 (`formats/format_4_import.py`)."""
        return not (self.rules.has_commands or self.command_state.import_progress.is_complete)

    @property
    def rules(self) -> FormatRules:
        """Those of the open round. Before `BASE_FORMAT_VERSION`, the round's entry can have a later format."""
        return get_format_rules(self.format_version)

    @functools.cached_property
    def position(self) -> Position:
        """The open Paxos instance."""
        return self.round + 1, len(self.decisions)

    @functools.cached_property
    def head_hash(self) -> bytes:
        """The hash of the last decision or entry. Peers at one position agree on it unless the ledger has forked."""
        return hash_value(self.decisions[-1]) if self.decisions else self.entry_hash

    @functools.cached_property
    def masked_list(self) -> MaskedList | None:
        """The only list whose masks the open round ever removes, once it is decided."""
        return find_masked_list(self.decisions)

    @functools.cached_property
    def masking_keys_by_member(self) -> dict[Key, bytes]:
        """Omits the members without a recorded masking key."""
        return {key: item for key, item in zip(self.members.keys, self.masking_keys, strict=False) if item}

    @functools.cached_property
    def checkpoint_hash(self) -> bytes:
        return hash_value(create_checkpoint(self))

    @functools.cached_property
    def members(self) -> MemberSet:
        return self.configuration.members

    @functools.cached_property
    def evaluators(self) -> dict[Key, Member]:
        return self.configuration.evaluators_by_key

    @functools.cached_property
    def former_evaluators(self) -> dict[Key, Admission]:
        """The last admission of each key that is neither an evaluator nor a member now."""
        admissions = list_admissions(self.command_state.evaluator_changes)
        return {item.evaluator.key: item for item in admissions if not self.configuration.find_name(item.evaluator.key)}

    @functools.cached_property
    def settings(self) -> StudySettings:
        return self.configuration.settings

    @functools.cached_property
    def min_updates(self) -> int:
        """The fewest updates that the open round may merge."""
        count = self.settings.min_updates or min(DEFAULT_MIN_UPDATES, self.members.majority)
        if self.needs_first_updates:
            count = max(count, self.settings.min_first_updates or 0)
        return max(count, MIN_SUM_UPDATE_COUNT) if self.settings.secure_aggregation else count

    @property
    def needs_first_updates(self) -> bool:
        """Whether `min_first_updates` applies, because no merged update has changed the model."""
        return self.settings.min_first_updates is not None and not self.median_distance

    @functools.cached_property
    def contribution_rule(self) -> ContributionRule:
        return ContributionRule(self.members, self.settings, self.min_updates, self.rules)

    @property
    def last_round(self) -> int | None:
        """The round with which `max_rounds` finishes the study."""
        max_rounds = self.settings.max_rounds
        return None if max_rounds is None else max_rounds + self.statistics_round_count

    @functools.cached_property
    def is_finished(self) -> bool:
        return self.configuration.is_finished or (self.last_round is not None and self.round >= self.last_round)

    @functools.cached_property
    def is_training(self) -> bool:
        return not (self.is_finished or self.configuration.is_paused)

    @property
    def is_closed(self) -> bool:
        """Whether no entry but an upgrade can follow. `is_finished` only means that no merge follows."""
        return self.is_finished and not self.rules.has_closing_entries

    @property
    def final_round(self) -> int:
        """The round that has finished the study, or `round` before the finish."""
        return self.round - self.closing_entry_count

    @property
    def final_record_count(self) -> int:
        """The number of decisions and entries after the finish. It orders the states of a finished study."""
        return self.closing_entry_count + self.closed_decision_count + len(self.decisions)

    def can_apply(self, change: Change) -> bool:
        """Return whether a later record can apply `change`."""
        is_closing_change = self.configuration.is_closing_change(change)
        return not self.is_finished or isinstance(change, EvaluatorChange) or is_closing_change

    def can_record_approval(self, change: Change) -> bool:
        """See `formats/format_5_upgrade.py` for the approvals that the command state omits."""
        return isinstance(change, EvaluatorChange) if self.is_closed else self.can_apply(change)

    def find_outliers(self, updates: Collection[UpdateHeader]) -> set[Key]:
        """Return the sites that the open round excludes, given all of its announced `updates`."""
        outliers = find_outliers(updates, self.settings.max_distance_ratio, self.median_distance)
        # The last entry's version decides, because a list that was decided before an upgrade must still be merged.
        if self.rules.limits_sample_count_ratio:
            outliers |= find_dominant_sites(updates, self.settings.effective_sample_count_ratio)
        if self.rules.has_matrix_distances:
            outliers |= find_matrix_outliers(updates, self.settings.max_distance_ratio)
            outliers |= find_dominant_unchanged_sites(updates, self.settings.effective_sample_count_ratio)
            admitted = [update for update in updates if update.signer not in outliers]
            outliers |= find_blocking_sites(admitted, self.contribution_rule)
            admitted = [update for update in admitted if update.signer not in outliers]
            outliers |= find_dominant_changes(admitted, self.contribution_rule)
        return outliers

    def list_commands(self) -> list[Command]:
        """Return those that no entry has yet."""
        return [command for decision in self.decisions for command in decision.commands]

    def is_trusted(self, key: Key, incarnation: bytes) -> bool:
        """Return whether the data directory `incarnation` of `key` is a voter of the open instance."""
        return key in self.members and self.members.get_member(key).incarnation == incarnation


def create_initial_state(genesis: Genesis) -> StudyState:
    study_id = hash_value(genesis)
    members = create_member_set(genesis.founders, genesis.settings)
    accounts = open_accounts(genesis.privacy_accounts, genesis.founders) if genesis.settings.privacy else ()
    return StudyState(
        study_id=study_id,
        round=0,
        entry_hash=study_id,
        model_hash=genesis.model_hash,
        manifest_hash=genesis.manifest_hash,
        configuration=Configuration(
            genesis.settings,
            members,
            genesis.settings.start_paused,
            False,
            {},
            next_format_version=max(genesis.format_version, BASE_FORMAT_VERSION),
        ),
        next_leader=members[0].key,
        owner_weights=bytes(FULL_OWNER_WEIGHT if member.address else 0 for member in members),
        last_extended_round=None,
        format_version=genesis.format_version,
        membership_hash=study_id,
        command_state=CommandState(privacy_accounts=accounts),
    )


def create_checkpoint(state: StudyState) -> Checkpoint:
    fields = _get_fields(state) | _get_fields(state.configuration)
    del fields["configuration"], fields["decisions"], fields["next_format_version"]
    table = msgspec.to_builtins(state.settings)
    fields["settings"] = {name: value for name, value in table.items() if value is not None and value is not False}
    fields["members"], fields["generations"] = tuple(state.members), msgspec.msgpack.encode(fields["generations"])
    return Checkpoint(**fields)


def restore_state(checkpoint: Checkpoint, decisions: tuple[Decision, ...]) -> StudyState:
    fields = msgspec.structs.asdict(checkpoint)
    try:
        settings = fields["settings"] = msgspec.convert(checkpoint.settings, StudySettings)
        fields["generations"] = msgspec.msgpack.decode(checkpoint.generations, type=dict[bytes, int])
    except DECODE_ERRORS as error:
        raise LedgerError(f"the checkpoint after round {checkpoint.round} is malformed: {error}") from None
    fields["members"] = MemberSet(checkpoint.members, settings.effective_group_size)
    fields["next_format_version"] = max(checkpoint.format_version, BASE_FORMAT_VERSION)
    configuration = Configuration(*[fields.pop(field.name) for field in dataclasses.fields(Configuration)])
    return StudyState(configuration=configuration, decisions=decisions, **fields)


def compute_membership_hash(previous_hash: bytes, entry_hash: bytes) -> bytes:
    return hash_value((previous_hash, entry_hash))


def _get_fields(value: StudyState | Configuration) -> dict[str, Any]:
    return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}


def apply_decisions(state: StudyState, entry: Entry) -> StudyState:
    """Return the state that `entry` applies to: that after the decisions which `state` still lacks."""
    return functools.reduce(apply_decision, entry.decisions[len(state.decisions) :], state)


def apply_decision(state: StudyState, decision: Decision) -> StudyState:
    """Return the state after `decision`. This checks the hash chain, but no signature."""
    if decision.position != state.position or decision.parent_hash != state.head_hash:
        raise LedgerError(f"the decision at position {decision.position} does not follow position {state.position}")
    if decision.masked_list and state.masked_list:
        raise LedgerError(f"round {decision.round} has already decided its list of masked updates")
    configuration, command_state = apply_evaluator_changes(
        apply_changes(state.configuration, (), decision.incarnation_claims),
        apply_commands(state, decision.commands),
        decision.position,
    )
    return dataclasses.replace(
        state, configuration=configuration, decisions=(*state.decisions, decision), command_state=command_state
    )


def apply_entry(state: StudyState, entry: Entry) -> StudyState:
    """Return the state after `entry`. This checks the hash chain, but no signature."""
    check_format_version(f"entry {entry.round}", entry.format_version)
    if entry.round != state.round + 1 or entry.parent_hash != state.entry_hash:
        raise LedgerError(f"entry {entry.round} is not the successor of entry {state.round}")
    if not state.format_version <= entry.format_version <= state.configuration.next_format_version:
        raise LedgerError(
            f"entry {entry.round} has format version {entry.format_version}, after version {state.format_version}"
        )
    if entry.next_format_version != entry.format_version and not entry.rules.has_upgrades:
        raise LedgerError(f"entry {entry.round} has an upgrade, which format {entry.format_version} lacks")
    if entry.decisions[: len(state.decisions)] != state.decisions:
        raise LedgerError(f"entry {entry.round} does not repeat the {len(state.decisions)} decisions of its round")
    state, entry_hash = apply_decisions(state, entry), hash_value(entry)
    next_state = StudyState(
        study_id=state.study_id,
        round=entry.round,
        entry_hash=entry_hash,
        model_hash=entry.model_hash,
        manifest_hash=entry.manifest_hash,
        configuration=apply_changes(
            state.configuration, entry.proposals, entry.incarnation_claims, entry.format_version
        ),
        next_leader=entry.next_leader,
        owner_weights=entry.owner_weights,
        last_extended_round=entry.round if entry.was_deadline_extended else state.last_extended_round,
        format_version=entry.next_format_version,
        membership_hash=(
            compute_membership_hash(state.membership_hash, entry_hash)
            if entry.changes_members
            else state.membership_hash
        ),
        median_distance=compute_median_distance(entry.updates) or state.median_distance,
        previous_masked_list=state.masked_list or state.previous_masked_list,
        command_state=apply_commands(state, entry.commands),
        masking_keys=entry.masking_keys,
        closing_entry_count=state.closing_entry_count + state.is_finished,
        closed_decision_count=state.closed_decision_count + (len(entry.decisions) if state.is_finished else 0),
        statistics_round_count=state.statistics_round_count + (not state.is_finished and _is_uncounted(state, entry)),
    )
    admitted_keys = [item.change.member.key for item in entry.proposals if isinstance(item.change, JoinChange)]
    # An upgrade's own entry follows the earlier format, also for the rules that end its round.
    context = dataclasses.replace(next_state, format_version=entry.format_version)
    command_state = end_round(context, admitted_keys, entry.proposals) if entry.rules.has_commands else CommandState()
    if state.is_closed:
        # The operators were told that these proposals would never apply.
        proposals = (item for item in command_state.proposals if state.can_record_approval(item.proposal.change))
        command_state = msgspec.structs.replace(command_state, proposals=tuple(proposals))
    configuration, command_state = apply_evaluator_changes(next_state.configuration, command_state, entry.position)
    if next_state.is_finished and next_state.rules.has_closing_entries:
        configuration = dataclasses.replace(configuration, is_finished=True)
    return dataclasses.replace(next_state, configuration=configuration, command_state=command_state)


def _is_uncounted(state: StudyState, entry: Entry) -> bool:
    # No earlier release stores an upgrade's entry, so that entry may follow the new rule.
    if get_format_rules(entry.next_format_version).counts_only_merges:
        return not (entry.updates or _has_only_refused_updates(state, entry))
    # The payloads of statistics can fill a round's commands, and only an entry makes space for more.
    if entry.updates or entry.proposals:
        return False
    return any(isinstance(command.operation, AddStatistic) for command in entry.list_commands())


def _has_only_refused_updates(state: StudyState, entry: Entry) -> bool:
    """Enough sites have trained, and the rules merge none. That may repeat forever, as at a learning rate of 0."""
    if entry.proposals or state.masked_list or not state.is_training:
        return False
    return len(entry.excluded_updates) >= state.min_updates


def apply_changes(
    configuration: Configuration,
    proposals: Iterable[Proposal],
    claims: Iterable[IncarnationClaim],
    format_version: int = BASE_FORMAT_VERSION,
) -> Configuration:
    entry_base = configuration
    for proposal in proposals:
        if get_format_rules(format_version).has_subject_generations:
            configuration = apply_proposal(configuration, proposal, entry_base)
        else:
            configuration = format_3_proposals.apply_proposal(configuration, proposal, format_version)
    incarnations: dict[Key, bytes] = {}
    for claim in claims:
        if not is_claim_applicable(configuration.members, claim) or claim.signer in incarnations:
            raise LedgerError("an incarnation claim does not replace the recorded incarnation of a member")
        incarnations[claim.signer] = claim.incarnation
    if not incarnations:
        return configuration
    members = [
        msgspec.structs.replace(member, incarnation=incarnations.get(member.key, member.incarnation))
        for member in configuration.members
    ]
    member_set = create_member_set(members, configuration.settings, is_finished=configuration.is_finished)
    return dataclasses.replace(configuration, members=member_set)


def is_claim_applicable(members: MemberSet, claim: IncarnationClaim) -> bool:
    return (
        claim.signer in members
        and members.get_member(claim.signer).incarnation == claim.previous_incarnation != claim.incarnation
        and len(claim.incarnation) == INCARNATION_SIZE
    )
