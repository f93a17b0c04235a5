"""The safety invariants, checked after every callback of a peer.

The checker keeps its own ledger: the first entry that any peer reports for each round, its own member sets, and its
own merge of the bytes that trainers submitted. A site in `damaged` lost state to a fault, and counts as holding
whatever it may have lost.
"""

import collections
import contextlib
import hashlib
import math
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec
import safetensors.numpy

from harness.outlier_rules import SumLimits, UpdateChange, list_sum_outliers
from harness.reference_merge import get_merged_sample_count
from harness.reference_ring import reproduce_model
from harness.repeated_updates import EarlierRound
from harness.weight_limits import compute_limit_fields
from harness.withholding import WithholdingLimits, list_withholding_errors, may_refuse_repeats
from simulator.contributions import ContributionChecker, Term, compute_required_counts
from simulator.disk import SimulatedDisk
from simulator.loop import Violation, get_current_process
from simulator.reference import Tensors, compute_distance, compute_matrix_distance
from simulator.site import Site
from simulator.stored_models import DifferenceChecker, check_retained_copies, holds_model
from simulator.unmasking import UnmaskingChecker
from swarmledger.consensus.acceptor import VoterState
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import Ballot, CommittedEntry, Decision, Entry, ExclusionReason, Position, UpdateHeader
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.governance import AddMember, Change, RemoveMember, ReplaceMember, Revert, SetSettings
from swarmledger.ledger.history import History
from swarmledger.ledger.state import StudyState
from swarmledger.packing import expand_map
from swarmledger.peer.peer import Peer
from swarmledger.protocol.messages import Directive
from swarmledger.storage.database import CorruptDatabaseError, Database
from swarmledger.storage.votes import read_voter


class Submission(NamedTuple):
    key: bytes
    round: int
    base_model_hash: bytes
    sample_count: int
    tensors: Tensors


class Checker:
    def __init__(self, genesis: Genesis, initial_model: Tensors, sites: list[Site]) -> None:
        self.history = History(genesis)
        self.entries: dict[int, Entry] = {}
        self.states = [self.history.state]
        self.member_keys = [{founder.key for founder in genesis.founders}]
        """The members of the round after each committed one."""
        self.models = [initial_model]
        self.submissions: dict[bytes, Submission] = {}
        """The updates that a peer took, by the `update_hash` of their headers."""
        self.approvers: dict[bytes, set[bytes]] = collections.defaultdict(set)
        """The sites whose operator asked to approve each change, by its hash."""
        self.damaged: dict[Site, int] = {}
        """The open round when each site last lost state."""
        self.forgotten_positions: dict[Site, Position] = {}
        """The last instance for which each site may have forgotten a vote."""
        self.counters: collections.Counter[str] = collections.Counter()
        self.on_phase: Callable[[str, Site], None] = lambda phase, site: None
        self._sites = {site.key: site for site in sites}
        self._directives: dict[tuple[Position, Ballot], Directive] = {}
        self._voters: dict[tuple[Position, Ballot, bytes], set[bytes]] = collections.defaultdict(set)
        self._chosen_hashes: dict[Position, bytes] = {}
        self._median_distance = 0.0
        self._contributions = ContributionChecker(self.counters)
        self._earlier_rounds: dict[bytes, list[tuple[EarlierRound, dict[bytes, str]]]] = collections.defaultdict(list)
        """By the hash of the base model, each with its members' names."""
        self._differences = DifferenceChecker(self.counters)
        self._unmasking = UnmaskingChecker(self.counters)

    @property
    def state(self) -> StudyState:
        return self.history.state

    def record_lost_votes(self, site: Site) -> None:
        self.forgotten_positions[site] = self.state.position

    def watch_peer(self, site: Site, peer: Peer) -> None:
        voter, process = peer.replica.voter, get_current_process()
        append_decision = peer.history.append_decision
        append_entry, seen_vote, seen_directive = (
            peer.history.append_entry,
            voter.state,
            peer.replica.election.directive,
        )

        def check_and_append(entry: Entry, next_state: StudyState | None = None) -> list[tuple[int, bytes]]:
            dropped = append_entry(entry, next_state)
            if process.is_alive:
                assert peer.replica.replication.latest is not None
                self._check_report(site, peer.replica.replication.latest, peer.history.state)
            return dropped

        def check_and_append_decision(decision: Decision, next_state: StudyState | None = None) -> None:
            append_decision(decision, next_state)
            if process.is_alive:
                self._record_decision(decision)

        def check_changes() -> None:
            nonlocal seen_vote, seen_directive
            self._unmasking.watch_session(site, peer)
            if process.is_alive:
                self._differences.check_site(site, peer, is_damaged=site in self.damaged)
            if peer.replica.replication.fork is not None:
                raise Violation("agreement", f"{site.name} found that {peer.replica.replication.fork.describe()}")
            if peer.replica.election.directive is not seen_directive and (
                seen_directive := peer.replica.election.directive
            ):
                self._record_directive(site, seen_directive)
            if voter.state is not seen_vote:
                previous_vote, seen_vote = seen_vote, voter.state
                # A stored approval or score raises only the sequence.
                is_new_vote = seen_vote.promised is not None and _get_vote(seen_vote) != _get_vote(previous_vote)
                if seen_vote.sequence < previous_vote.sequence + is_new_vote:
                    raise Violation("lost_vote", f"the sequence of {site.name} does not cover its last vote")
                if seen_vote.position == previous_vote.position and previous_vote.promised is not None:
                    if seen_vote.promised is None or seen_vote.promised < previous_vote.promised:
                        raise Violation("lost_vote", f"{site.name} lowers its promise in round {seen_vote.round}")
                if is_new_vote:
                    self._check_vote(site, seen_vote)
                elif seen_vote.incarnation != previous_vote.incarnation:
                    self.counters["rollbacks detected while running"] += 1

        peer.history.append_entry = check_and_append  # type: ignore[method-assign]
        peer.history.append_decision = check_and_append_decision  # type: ignore[method-assign]
        process.after_callback = check_changes
        self._unmasking.watch_session(site, peer)
        self._check_stored_ledger(site, peer)
        if voter.is_trusted and peer.history.state.position <= self.forgotten_positions.get(site, (0, 0)):
            raise Violation("lost_vote", f"{site.name} starts as a voter with a disk that lacks votes")

    def check_latest_round(self, site: Site, round_number: int, committed_round: int) -> None:
        """`committed_round` was committed before the request."""
        if round_number < self.states[committed_round].final_round:
            raise Violation("outdated_answer", f"{site.name} says {round_number} after round {committed_round}")

    def check_served_model(self, site: Site, round_number: int, content: bytes) -> None:
        if hashlib.sha256(content).digest() != self.states[round_number].model_hash:
            raise Violation("agreement", f"{site.name} served wrong bytes as the model of round {round_number}")

    def _check_stored_ledger(self, site: Site, peer: Peer) -> None:
        """A peer may have stored entries and crashed before it reported them."""
        state = peer.history.state
        for committed in peer.database.read_entries(self.state.round + 1, state.round):
            self._record_entry(committed.entry)
        for decision in state.decisions:
            self._record_decision(decision)
        self._check_state(site, state)

    def _check_report(self, site: Site, committed: CommittedEntry, state: StudyState) -> None:
        entry, vote_count = committed.entry, len(committed.certificate.votes)
        if 2 * vote_count <= (member_count := len(self.member_keys[entry.round - 1])):
            raise Violation("quorum", f"round {entry.round} is certified by {vote_count} of {member_count} members")
        if entry.round > self.state.round:
            self._record_entry(entry)
            self.on_phase("committed", site)
        self._check_state(site, state)

    def _check_state(self, site: Site, state: StudyState) -> None:
        if state.entry_hash != self.states[state.round].entry_hash:
            raise Violation("agreement", f"{site.name} reports a second entry for round {state.round}")
        if set(state.members.keys) != self.member_keys[state.round]:
            raise Violation("membership", f"{site.name} has the wrong members after round {state.round}")

    def _record_decision(self, decision: Decision) -> None:
        self._check_choice(decision.position, hash_value(decision))
        if decision.position == self.state.position:
            if decision.masked_list:
                scale = msgspec.msgpack.decode(expand_map(decision.masked_list.scale))
                self._check_contributions(decision.masked_list.updates, scale.get("withheld_tensors", {}))
            self.history.append_decision(decision)
            self._unmasking.record_decision(decision)
            self.counters["decisions"] += 1
            self.counters["recorded incarnations"] += len(decision.incarnation_claims)

    def _record_entry(self, entry: Entry) -> None:
        for decision in entry.decisions:
            self._record_decision(decision)
        self._check_choice(entry.position, hash_value(entry))
        if self.state.is_finished:
            self.counters["closing entries"] += 1
            if entry.updates or entry.model_hash != self.state.model_hash:
                raise Violation("finish", f"entry {entry.round} follows the finish, and merges or reverts")
        self._check_selection(entry)
        if entry.updates and not self.state.masked_list:
            self._check_contributions(entry.updates, {})
        self.models.append(self._recompute_merge(entry))
        next_keys = self._compute_next_members(entry)
        self._check_durability(entry, next_keys)
        self.member_keys.append(next_keys)
        self.entries[entry.round] = entry
        self.counters["commits"] += 1
        if entry.updates and self.state.settings.secure_aggregation:
            self.counters["secure merges"] += 1
            self.counters["secure merges with several groups"] += self.state.members.group_count > 1
        elif entry.updates and (compression := self.state.settings.compression) != "lossless":
            self.counters[f"{compression} merges"] += 1
            self.counters[f"{compression} merges with several groups"] += self.state.members.group_count > 1
            self.counters["quantized merges after a change of compression"] += (
                compression != self.history.genesis.settings.compression
            )
        self.counters["commits without updates"] += not entry.updates
        self.counters["commits with several groups"] += self.state.members.group_count > 1
        self.counters["recorded incarnations"] += len(entry.incarnation_claims)
        self.counters.update(f"applied {type(proposal.change).__name__}" for proposal in entry.proposals)
        self.counters.update(f"excluded as {reason.name.lower()}" for _, reason in entry.excluded)
        self.counters["pruned models"] += len(self.history.append_entry(entry))
        self.states.append(self.state)
        if next_keys != self.member_keys[-2]:
            previous, members = ([self._sites[key] for key in keys] for keys in self.member_keys[-2:])
            check_retained_copies(self.history, previous, members, self.damaged)

    def _check_selection(self, entry: Entry) -> None:
        """Apply the documented rules for outliers and `min_updates` to the headers of `entry`."""
        settings, keys = self.state.settings, self.state.members.keys
        if 0 < len(entry.updates) < (settings.min_updates or min(3, len(keys) // 2 + 1)):
            raise Violation("merge", f"entry {entry.round} merges only {len(entry.updates)} updates")
        distances = {update.signer: update.distance for update in (*entry.updates, *entry.excluded_updates)}
        median = sorted(distances.values())[(len(distances) - 1) // 2] if distances else 0.0
        if len(distances) < 3 or median == 0:
            median = self._median_distance and max(median, self._median_distance)
        expected = {key for key, distance in distances.items() if distance >= settings.max_distance_ratio * median > 0}
        headers = (*entry.updates, *entry.excluded_updates)
        changes = sorted(update.matrix_distance for update in headers if update.matrix_distance)
        if len(changes) >= 3:
            limit = settings.max_distance_ratio * changes[(len(changes) - 1) // 2]
            expected |= {update.signer for update in headers if update.matrix_distance >= limit > 0}
        expected |= self._find_blocking_keys([update for update in headers if update.signer not in expected])
        if expected != {keys[index] for index, reason in entry.excluded if reason == ExclusionReason.OUTLIER}:
            raise Violation("merge", f"entry {entry.round} does not exclude exactly its {len(expected)} outliers")
        if merged := sorted(update.distance for update in entry.updates):
            self._median_distance = merged[(len(merged) - 1) // 2] or self._median_distance

    def _find_blocking_keys(self, headers: list[UpdateHeader]) -> set[bytes]:
        settings, members = self.state.settings, self.state.members
        min_updates, min_group_updates = compute_required_counts(self.state)
        limits = SumLimits(
            settings.max_distance_ratio,
            (settings.merge == "clipped_mean" and settings.clip_distance) or math.inf,
            min_updates,
            min_group_updates if settings.secure_aggregation else None,
        )
        changes = [
            UpdateChange(
                item.signer.hex(),
                members.get_group_index(item.signer),
                item.distance,
                item.matrix_distance,
                item.sample_count,
            )
            for item in headers
        ]
        return set(map(bytes.fromhex, list_sum_outliers(changes, limits)))

    def _get_submission(self, update: UpdateHeader) -> Submission:
        round_number = self.state.round + 1
        submission = self.submissions.get(update.update_hash)
        sample_count = update.reported_sample_count or update.sample_count
        expected = update.signer, round_number, self.state.model_hash, sample_count
        if submission is None or submission[:4] != expected or update.signer not in self.member_keys[-1]:
            raise Violation("merge", f"round {round_number} lists a refused, stale or non-member update")
        if update.sample_count != sample_count:
            self.counters["reweighted updates"] += 1
            if ExclusionReason.REPEATED_UPDATE not in dict(self.entries[self.state.round].excluded).values():
                raise Violation("merge", f"round {round_number} changes a sample count without repeated updates")
        return submission

    def _check_contributions(self, updates: tuple[UpdateHeader, ...], withheld_tensors: dict[str, str]) -> None:
        terms = {}
        for update, fields in zip(updates, self._describe_updates(updates), strict=True):
            weight = get_merged_sample_count(fields) * fields.get("step_scale", 1)
            self.counters["updates with a limited weight"] += weight != update.sample_count
            terms[update.signer] = Term(self._get_submission(update).tensors, weight)
        self._contributions.check_list(self.state, self.models[-1], terms, withheld_tensors)

    def _check_distances(self, update: UpdateHeader) -> None:
        """The outlier rule reads both distances, also those of an excluded update."""
        tensors = self.submissions[update.update_hash].tensors
        for name, measure in (("distance", compute_distance), ("matrix_distance", compute_matrix_distance)):
            distance = measure(tensors, self.models[-1])
            if self.state.settings.secure_aggregation:
                distance += -distance % 2.0 ** (math.frexp(distance)[1] - 8)
            if not math.isclose(recorded := getattr(update, name), distance):
                raise Violation("merge", f"entry {update.round} records the wrong {name} {recorded}")

    def _recompute_merge(self, entry: Entry) -> Tensors:
        state, base = self.state, self.models[-1]
        updates = [self._get_submission(update).tensors for update in entry.updates]
        for update in (*entry.updates, *entry.excluded_updates):
            self._check_distances(update)
        description = self._describe_merge(entry, entry.updates)
        names = {member.key: member.name for member in state.members}
        earlier_rounds = [
            earlier._replace(has_same_members=earlier_names == names)
            for earlier, earlier_names in self._earlier_rounds[state.model_hash]
        ]
        max_ratio = state.settings.max_distance_ratio
        limits = WithholdingLimits(compute_required_counts(state)[1], max_ratio, earlier_rounds)
        self._check_refused_repeats(entry, limits)
        listed = state.masked_list.updates if state.masked_list else ()
        if revealed := listed if state.settings.secure_aggregation else (*entry.updates, *entry.excluded_updates):
            tensors = [self.submissions[update.update_hash].tensors for update in revealed]
            earlier = EarlierRound(self._describe_merge(entry, revealed), tensors, max_ratio, has_same_members=True)
            self._earlier_rounds[state.model_hash].append((earlier, names))
        for error in list_withholding_errors(description, base, updates, limits):
            raise Violation("withholding", f"round {entry.round} {error}")
        model = reproduce_model(description, base, updates)
        for proposal in entry.proposals:
            if isinstance(proposal.change, Revert):
                model = self.models[proposal.change.round]
        if hashlib.sha256(safetensors.numpy.save(model)).digest() != entry.model_hash:
            raise Violation("merge", f"the model of round {entry.round} is not the merge of the listed updates")
        return model

    def _check_refused_repeats(self, entry: Entry, limits: WithholdingLimits) -> None:
        members = self.state.members
        reasons = {members.keys[index]: reason for index, reason in entry.excluded}
        refused = tuple(item for item in entry.excluded_updates if reasons[item.signer] != ExclusionReason.OUTLIER)
        # An update with another reason, such as DISK_FULL, may or may not be a part of the refused sum.
        if {reasons[update.signer] for update in refused} != {ExclusionReason.REPEATED_UPDATE}:
            return
        if not self.state.settings.secure_aggregation or members.group_count > 1:
            return
        # A new key may assume a repeat of a round from an equivalent base model, which `limits` lacks.
        if any(member_keys != self.member_keys[0] for member_keys in self.member_keys):
            return
        tensors = [self.submissions[update.update_hash].tensors for update in refused]
        self.counters["checked refusals of repeated updates"] += 1
        if not may_refuse_repeats(self._describe_merge(entry, refused), self.models[-1], tensors, limits):
            raise Violation("withholding", f"round {entry.round} excludes updates as repeated_update without cause")

    def _describe_updates(self, headers: tuple[UpdateHeader, ...]) -> list[dict[str, Any]]:
        members, settings = self.state.members, self.state.settings
        updates = [
            {"member": members.get_member(update.signer).name, "group": members.get_group_index(update.signer)}
            | {"sample_count": update.sample_count, "distance": update.distance, "code_bits": update.code_bits}
            | {name: getattr(update, name) for name in ("matrix_distance", "step_count", "reported_sample_count")}
            for update in headers
        ]
        entry = {"format_version": self.state.format_version, "updates": updates}
        entry |= {name: getattr(settings, name) for name in ("merge", "clip_distance", "secure_aggregation")}
        limits = compute_limit_fields(entry, settings.max_distance_ratio)
        return [fields | limit for fields, limit in zip(updates, limits, strict=True)]

    def _describe_merge(self, entry: Entry, headers: tuple[UpdateHeader, ...]) -> dict[str, object]:
        """Return the fields of the HTTP API's entry that define the merge."""
        settings = self.state.settings
        fields = {
            name: getattr(settings, name) for name in ("merge", "clip_distance", "compression", "secure_aggregation")
        }
        if masked_list := self.state.masked_list:
            fields["ring_scale"] = msgspec.msgpack.decode(expand_map(masked_list.scale))
        return fields | {
            "format_version": entry.format_version,
            "parent_hash": entry.parent_hash.hex(),
            "updates": self._describe_updates(headers),
        }

    def _compute_next_members(self, entry: Entry) -> set[bytes]:
        next_keys = set(self.member_keys[-1])
        for proposal in entry.proposals:
            self._check_approval(entry, proposal.change)
            if isinstance(proposal.change, RemoveMember | ReplaceMember):
                next_keys.remove(proposal.change.key)
            if isinstance(proposal.change, AddMember | ReplaceMember):
                next_keys.add(proposal.change.member.key)
        return next_keys

    def _check_approval(self, entry: Entry, change: Change) -> None:
        keys = self.member_keys[-1]
        approvers = self.approvers[hash_value(change)] & keys
        if 2 * len(approvers) <= len(keys) and not (isinstance(change, RemoveMember) and change.key in approvers):
            raise Violation("membership", f"entry {entry.round} applies a change with {len(approvers)} approvals")

    def _check_durability(self, entry: Entry, next_keys: set[bytes]) -> None:
        def count_holders(keys: set[bytes], needs_entry: bool, needs_model: bool) -> int:
            return sum(
                site in self.damaged
                or (
                    (not needs_model or holds_model(site.disk, entry.model_hash))
                    and (not needs_entry or _holds_entry(site.disk, entry))
                )
                for site in map(self._sites.__getitem__, keys)
            )

        # After a change of the retention policy alone, different majorities may hold the entry and the kept model.
        changes = [proposal.change for proposal in entry.proposals]
        names = {name.split(".")[0] for change in changes if isinstance(change, SetSettings) for name in change.values}
        keeps_model = entry.round > 1 and not entry.updates and entry.model_hash == self.state.model_hash
        is_split = "retention" in names and keeps_model and next_keys == self.member_keys[-1]
        checks = (self.member_keys[-1], True, not is_split, "members"), (next_keys, False, True, "next members")
        for keys, needs_entry, needs_model, subject in checks:
            if 2 * (count := count_holders(keys, needs_entry, needs_model)) <= len(keys):
                raise Violation("durability", f"round {entry.round} is durable on {count} of {len(keys)} {subject}")

    def _record_directive(self, site: Site, directive: Directive) -> None:
        prepare = directive.prepare
        if prepare.ballot.proposer != site.key:
            return
        previous = self._directives.get((prepare.position, prepare.ballot))
        self._directives[prepare.position, prepare.ballot] = directive
        # One directive seals a predicted masked list and proposes its decision.
        if previous is not None and directive.updates and directive.updates != previous.updates:
            self.counters["reseals"] += bool(previous.updates)
            self.on_phase("sealed", site)
        if previous is None:
            self.counters["ballots after the first"] += prepare.ballot.number > 1
            self.counters["all-member ballots"] += bool(prepare.named_incarnations)
        elif directive.value is not None and previous.value is None:
            self.counters["re-proposals"] += any(
                other is not directive and other.value == directive.value for other in self._directives.values()
            )
            self.on_phase("proposed", site)
        if previous is not None and len(directive.excluded_owners) > len(previous.excluded_owners):
            self.counters["owner exclusions"] += 1

    def _check_vote(self, site: Site, vote: VoterState) -> None:
        assert vote.promised is not None
        keys = self.member_keys[vote.round - 1]
        if site.key not in keys:
            raise Violation("membership", f"{site.name} votes in round {vote.round} without being a member")
        is_ordinary = not self._directives[vote.position, vote.promised].prepare.named_incarnations
        if is_ordinary and vote.position <= self.forgotten_positions.get(site, (0, 0)):
            raise Violation("lost_vote", f"{site.name} votes in round {vote.round}, whose votes it may have lost")
        if vote.accepted_ballot != vote.promised:
            self.on_phase("promised", site)
            return
        value_hash = hash_value(vote.accepted_value)
        voters = self._voters[vote.position, vote.promised, value_hash]
        voters.add(site.key)
        self.on_phase("voted", site)
        if len(voters) == len(keys) // 2 + 1:
            self._check_choice(vote.position, value_hash)
            self.on_phase("chosen", self._sites[vote.promised.proposer])

    def _check_choice(self, position: Position, value_hash: bytes) -> None:
        """A value that a majority accepted is decided, even if no peer has collected the votes yet."""
        if self._chosen_hashes.setdefault(position, value_hash) != value_hash:
            raise Violation("agreement", f"two values were chosen at position {position}")


def _get_vote(voter: VoterState) -> tuple[object, ...]:
    return voter.position, voter.promised, voter.accepted_ballot, voter.accepted_value


def read_stored_voter(disk: SimulatedDisk) -> VoterState | None:
    with contextlib.suppress(CorruptDatabaseError), contextlib.closing(Database(disk, read_only=True)) as database:
        return read_voter(database)
    return None


def _holds_entry(disk: SimulatedDisk, entry: Entry) -> bool:
    durable = disk.create_snapshot()
    durable.database = disk.synced_database
    with contextlib.closing(Database(durable, read_only=True)) as database:
        voter = read_voter(database)
        return (voter is not None and voter.accepted_entry == entry) or any(
            committed.entry == entry for committed in database.read_entries(entry.round, entry.round)
        )
