"""An index of the committed entries: the current state, past members, scores and retained models."""

import bisect
import collections
import functools
from collections.abc import Iterable, Mapping
from typing import NamedTuple, Self

import msgspec

from swarmledger.ledger.checkpoint import Departure, record_departures
from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.entry import Decision, Entry, Evaluation, ExclusionReason, Position, UpdateHeader
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.governance import (
    Change,
    MembershipChange,
    Proposal,
    ReplaceMember,
    compute_proposal_id,
    find_revert,
)
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.outliers import Divergence, find_divergences
from swarmledger.ledger.reports import get_data_size
from swarmledger.ledger.retention import RetainedModels, RetentionSnapshot
from swarmledger.ledger.rows import RowStore
from swarmledger.ledger.scores import Scoreboard, ScoreIndex
from swarmledger.ledger.settings import Retention, StudySettings
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.ledger.state import (
    Checkpoint,
    StudyState,
    apply_decision,
    apply_decisions,
    apply_entry,
    create_checkpoint,
    create_initial_state,
    restore_state,
)

RECENT_MERGE_COUNT = 6
# These describe a round without a merge, and not the member.
_ROUND_REASONS = ExclusionReason.NO_MERGE, ExclusionReason.PAUSED, ExclusionReason.SUM_UNRECOVERABLE

_REMOVAL_CONFIRMATION_FORMAT_VERSION = 5


class Absence(NamedTuple):
    first_round: int
    causes: tuple[tuple[int, ExclusionReason], ...]
    """The first round of each reason, and then that of the latest change if it repeats a reason."""

    def add_exclusion(self, round_number: int, reason: ExclusionReason) -> "Absence":
        if self.causes and self.causes[-1][1] is reason:
            return self
        first_causes = self.causes[: len({cause for _, cause in self.causes})]
        return Absence(self.first_round, (*first_causes, (round_number, reason)))


class Snapshot(msgspec.Struct, forbid_unknown_fields=True):
    """What a complete `History` holds in memory after the entry that follows `checkpoint`. It is local to one peer."""

    checkpoint: Checkpoint
    scores: ScoreIndex
    retention: RetentionSnapshot
    recent_exclusions: list[dict[Key, ExclusionReason]]
    recent_divergences: list[list[Divergence]]
    # The other fields equal the attributes of the same names.
    model_hashes: list[bytes]
    departures: dict[Key, Departure]
    replaced_keys: dict[Key, Key]
    last_merged_rounds: dict[Key, int]
    absences: dict[Key, Absence]
    applied_proposal_rounds: dict[bytes, int]
    change_rounds: list[int]
    membership_rounds: list[int]
    settings_rounds: list[int]
    format_3_changes: list[tuple[int, Change]]
    last_updates: tuple[UpdateHeader, ...]
    sample_counts: dict[Key, int]


_PLAIN_FIELDS = Snapshot.__struct_fields__[Snapshot.__struct_fields__.index("model_hashes") :]


class History:
    """It holds a few hundred bytes per round in memory. Each site's scores and past member lists are in `rows`.

    A history that starts at a checkpoint is incomplete: it knows no round before `first_round`, and drops a model
    only if those rounds cannot affect the retention policy's choice.
    """

    def __init__(self, genesis: Genesis, rows: RowStore | None = None) -> None:
        self.genesis = genesis
        self.start_at_state(create_initial_state(genesis), {}, rows)

    def start_at_state(
        self, state: StudyState, departures: Mapping[Key, Departure], rows: RowStore | None = None
    ) -> None:
        """Forget everything but `state`."""
        self.state = self.previous_state = state
        """`previous_state` is the one before `last_entry`, with that entry's decisions."""
        self.last_entry: Entry | None = None
        self.first_round = state.round + 1 if state.round else 0
        self.rows = rows or RowStore()
        self.model_hashes = [b""] * state.round + [state.model_hash]
        """The model hash of each round, retained or not, or b"" if it is unknown."""
        self.scoreboard = Scoreboard(self.rows, ScoreIndex(list(range(state.round + 1))))
        self.retained = RetainedModels(state.round, state.model_hash, self.scoreboard)
        self._is_retention_known = self.is_complete or not state.settings.retention.needs_all_rounds
        self.departures = dict(departures)
        self.replaced_keys: dict[Key, Key] = {}
        """For each key that was first admitted as a replacement, the key that it replaced."""
        self.last_merged_rounds: dict[Key, int] = {}
        self.absences: dict[Key, Absence] = {}
        """Each member's exclusions since its last merged update."""
        self.applied_proposal_rounds: dict[bytes, int] = {}
        self.change_rounds: list[int] = []
        """The rounds whose entries carry a proposal or an incarnation claim."""
        self.membership_rounds: list[int] = []
        """The rounds whose entries change the members. `rows` has the checkpoint of each."""
        self.settings_rounds: list[int] = []
        """The rounds whose entries change the settings. `rows` has the settings of each."""
        self.format_3_changes: list[tuple[int, Change]] = []
        """The changes that entries of formats 1 to 3 have applied, with their rounds, except those of the members."""
        self.recent_exclusions = collections.deque[dict[Key, ExclusionReason]](maxlen=RECENT_MERGE_COUNT)
        """The excluded members of the last rounds that merged updates, oldest first."""
        self.recent_divergences = collections.deque[list[Divergence]](maxlen=RECENT_MERGE_COUNT)
        """The divergent updates of the last rounds that had updates, oldest first, unless they were reverted."""
        self.last_updates: tuple[UpdateHeader, ...] = ()
        """Those of the last merge."""
        self.sample_counts: dict[Key, int] = {}
        self._record_evaluator_changes(0)

    @property
    def is_complete(self) -> bool:
        return self.first_round == 0

    def may_retain(self, model_hash: bytes) -> bool:
        """Return whether the model is retained, or may be that of a round before `first_round`."""
        is_known = self.is_complete or model_hash in self.model_hashes[self.first_round :]
        return model_hash in self.retained or not is_known

    def encode_snapshot(self) -> bytes:
        """Encode a complete history that has an entry. It refers to `rows`, which must be saved with it."""
        snapshot = Snapshot(
            self.get_checkpoint(self.state.round),
            self.scoreboard.index,
            self.retained.create_snapshot(),
            list(self.recent_exclusions),
            list(self.recent_divergences),
            *(getattr(self, name) for name in _PLAIN_FIELDS),
        )
        return msgspec.msgpack.encode(snapshot)

    def restore_snapshot(self, snapshot: Snapshot, entry: Entry) -> None:
        """Advance an empty history to `entry`, the last one that `snapshot` includes."""
        self.previous_state = restore_state(snapshot.checkpoint, entry.decisions)
        self.state = apply_entry(self.previous_state, entry)
        self.last_entry = entry
        for name in _PLAIN_FIELDS:
            setattr(self, name, getattr(snapshot, name))
        self.rows.saved_round, self.scoreboard.index = entry.round, snapshot.scores
        self.retained.restore_snapshot(snapshot.retention, self.model_hashes)
        self.recent_exclusions.extend(snapshot.recent_exclusions)
        self.recent_divergences.extend(snapshot.recent_divergences)

    def adopt_history(self, complete: Self) -> None:
        """Take the content of `complete`, which ends with the same entry and must not be used again."""
        if complete.state.entry_hash != self.state.entry_hash:
            raise LedgerError(f"the entries up to round {complete.state.round} lead to another entry than this peer's")
        vars(self).update(vars(complete), state=self.state)
        self._record_evaluator_changes(0)

    def append_decision(self, decision: Decision, next_state: StudyState | None = None) -> None:
        known_count = len(self.state.command_state.evaluator_changes)
        self.state = next_state or apply_decision(self.state, decision)
        self._record_evaluator_changes(known_count)

    def append_entry(self, entry: Entry, next_state: StudyState | None = None) -> list[tuple[int, bytes]]:
        """Advance by one committed entry, and return the (round, model hash) pairs that leave retention."""
        revert = find_revert(entry.proposals)
        if revert and self.model_hashes[revert.round] not in (revert.model_hash, b""):
            raise LedgerError(f"entry {entry.round} reverts to a model that round {revert.round} does not have")
        next_state = next_state or apply_entry(self.state, entry)
        previous = self.previous_state = apply_decisions(self.state, entry)
        known_count = len(self.state.command_state.evaluator_changes)
        self.state = next_state
        self._record_evaluator_changes(known_count)
        self.last_entry = entry
        self.model_hashes.append(entry.model_hash)
        self.scoreboard.add_entry(entry)
        self._record_updates(entry, previous.members)
        has_claims = entry.incarnation_claims or any(item.incarnation_claims for item in entry.decisions)
        if entry.proposals or has_claims or self.list_evaluator_proposals(entry.round):
            self.change_rounds.append(entry.round)
        if entry.proposals:
            self._record_proposals(entry, previous)
        if not self.is_complete and (revert or previous.settings.retention != next_state.settings.retention):
            self._is_retention_known = False
        # The finish has decided the retained models, so a closing entry applies only a new policy.
        is_decided = previous.is_finished and previous.settings.retention == next_state.settings.retention
        policy = next_state.settings.retention if self._is_retention_known and not is_decided else Retention()
        return self.retained.add_entry(entry, previous.members, policy)

    def get_checkpoint(self, round_number: int) -> Checkpoint:
        """Return the checkpoint of the newest entry, or of one of `membership_rounds`."""
        if round_number == self.state.round:
            return create_checkpoint(self.previous_state)
        return _decode_checkpoint(self.rows.get_row(f"checkpoint/{round_number}"))

    def get_members(self, round_number: int) -> MemberSet:
        """Return the members of a round from `first_round` to the open one. Their incarnations may be outdated."""
        members, position = self.state.members, bisect.bisect_left(self.membership_rounds, round_number)
        is_current = position == len(self.membership_rounds)
        records = tuple(members) if is_current else self.get_checkpoint(self.membership_rounds[position]).members
        return MemberSet(records, self.get_settings(round_number).effective_group_size)

    def get_settings(self, round_number: int) -> StudySettings:
        settings, position = self.state.settings, bisect.bisect_left(self.settings_rounds, round_number)
        if position == len(self.settings_rounds):
            return settings
        content = self.rows.get_row(f"settings/{self.settings_rounds[position]}") or b""
        return msgspec.msgpack.decode(content, type=StudySettings)

    def find_name(self, key: Key) -> str | None:
        """Return the name of a member or a former member."""
        if key in self.state.members:
            return self.state.members.get_member(key).name
        return self.departures[key].name if key in self.departures else None

    def has_left(self, key: Key) -> bool:
        """Return whether `key` is that of a former member or a former evaluator."""
        return key in self.departures or key in self.state.former_evaluators

    def find_pending_removal_round(self, key: Key, replicated_round: int) -> int | None:
        """Return the round that removed member `key`, unless it is `replicated_round` or needs no confirmation.

        The release that removed a site from a study with an earlier format stored no confirmation, and all members that
        the site knows may have left since.
        """
        state, departure = self.state, self.departures.get(key)
        if departure is None or state.format_version < _REMOVAL_CONFIRMATION_FORMAT_VERSION:
            return None
        is_pending = departure.round == state.round != replicated_round and not state.decisions
        return departure.round if is_pending else None

    def get_removal_end(self, key: Key) -> Position:
        """Return the round that removed a former member or evaluator, and how many of its decisions it may read."""
        if key in self.departures:
            return self.departures[key].round, 0
        removal = self.state.former_evaluators[key].removal
        assert removal is not None
        return removal.round, removal.index + 1

    def list_evaluator_proposals(self, round_number: int) -> list[Proposal]:
        """Return the changes of the evaluators that a round's decisions and its entry have applied."""
        return [item.proposal for item in self.state.command_state.evaluator_changes if item.round == round_number]

    def list_names(self, keys: Iterable[Key]) -> list[str]:
        """A learner has no name in the ledger yet, so it is listed by its fingerprint."""
        return [self.find_name(key) or format_fingerprint(key) for key in keys]

    def is_recorded(self, evaluation: Evaluation) -> bool:
        """Return whether an entry has `evaluation`, or newer ones with all of its metrics."""
        is_committed = evaluation.round <= self.state.round
        return is_committed and self.scoreboard.has_evaluation(evaluation)

    def _record_evaluator_changes(self, first_index: int) -> None:
        for item in self.state.command_state.evaluator_changes[first_index:]:
            self.applied_proposal_rounds[compute_proposal_id(self.state.study_id, item.proposal)] = item.round

    def _record_updates(self, entry: Entry, members: MemberSet) -> None:
        if revert := find_revert(entry.proposals):
            for items in self.recent_divergences:
                items[:] = [item for item in items if item.round <= revert.round]
        if entry.updates or entry.excluded_updates:
            max_ratio = self.previous_state.settings.effective_sample_count_ratio
            divergences = find_divergences(entry.updates, entry.excluded_updates, self.sample_counts, max_ratio)
            if entry.model_hash == self.previous_state.model_hash:
                # A secure round has withheld every tensor.
                divergences = (item._replace(is_merged=False) for item in divergences)
            self.recent_divergences.append(list(divergences))
        for update in entry.updates:
            self.last_merged_rounds[update.signer] = entry.round
            self.sample_counts[update.signer] = get_data_size(update)
        if entry.updates:
            self.last_updates = entry.updates
            self.recent_exclusions.append({members[index].key: reason for index, reason in entry.excluded})
            self.absences = {key: item for key, item in self.absences.items() if key in self.recent_exclusions[-1]}
        for index, reason in entry.excluded:
            if entry.updates or reason not in _ROUND_REASONS:
                absence = self.absences.get(key := members[index].key, Absence(entry.round, ()))
                self.absences[key] = absence.add_exclusion(entry.round, reason)

    def _record_proposals(self, entry: Entry, previous: StudyState) -> None:
        for proposal in entry.proposals:
            self.applied_proposal_rounds[compute_proposal_id(self.state.study_id, proposal)] = entry.round
            if not entry.rules.has_subject_generations and not isinstance(proposal.change, MembershipChange):
                self.format_3_changes.append((entry.round, proposal.change))
        if previous.settings is not self.state.settings:
            self.rows.set_row(f"settings/{entry.round}", msgspec.msgpack.encode(previous.settings))
            self.settings_rounds.append(entry.round)
        if entry.changes_members:
            self.rows.set_row(f"checkpoint/{entry.round}", encode_value(create_checkpoint(previous)))
            self.membership_rounds.append(entry.round)
            for change in (proposal.change for proposal in entry.proposals):
                if isinstance(change, ReplaceMember) and change.member.key not in self.departures:
                    self.replaced_keys[change.member.key] = change.key
            record_departures(self.departures, entry, previous.members, self.state.members)
            self.scoreboard.link_keys(self.departures, self.state.members, entry)


@functools.lru_cache(maxsize=2)
def _decode_checkpoint(content: bytes) -> Checkpoint:
    return msgspec.msgpack.decode(content, type=Checkpoint)
