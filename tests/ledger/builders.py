"""A study in memory, with fixed keys, that builds valid signed entries."""

import hashlib

from msgspec.structs import replace

from swarmledger.ledger.commands.machine import CommandChecker
from swarmledger.ledger.commands.records import ChangeApprovals, sign_command
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION, hash_value
from swarmledger.ledger.entry import (
    Ballot,
    Certificate,
    CommittedEntry,
    Decision,
    Entry,
    Evaluation,
    ExclusionReason,
    IncarnationClaim,
    UpdateHeader,
    sign_vote,
)
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.governance import Proposal, Revert, SignedApprovals, compute_proposal_id
from swarmledger.ledger.history import History
from swarmledger.ledger.members import INCARNATION_SIZE, Member
from swarmledger.ledger.settings import parse_settings
from swarmledger.ledger.signing import Signer
from swarmledger.ledger.state import apply_changes, apply_decision
from swarmledger.ledger.validation import validate_committed_entry, validate_decision

SITE_COUNT = 12


def hash_text(text):
    return hashlib.sha256(text.encode()).digest()


def create_member(site_index):
    key = Signer(hash_text(f"key {site_index}"), b"").key
    return Member(
        f"site-{site_index}", key, f"127.0.0.1:{7000 + site_index}", bytes([site_index % 256]) * INCARNATION_SIZE
    )


class Study:
    """Sites 0 to `founder_count - 1` are the founders. All `SITE_COUNT` sites have a record and a signer."""

    def __init__(self, founder_count=3, format_version=LEDGER_FORMAT_VERSION, **settings):
        self.records = [create_member(index) for index in range(SITE_COUNT)]
        self.keys = [record.key for record in self.records]
        self.genesis = Genesis(
            format_version=format_version,
            created_at_milliseconds=0,
            settings=parse_settings({"name": "test-study", "min_updates": 1, "max_group_size": 64, **settings}),
            founders=tuple(self.records[:founder_count]),
            tensors=(("weight", "F32", (1024,)),),
            model_hash=hash_text("model 0"),
            manifest_hash=hash_text("manifest 0"),
        )
        self.history = History(self.genesis)
        self.signers = [Signer(hash_text(f"key {index}"), self.state.study_id) for index in range(SITE_COUNT)]

    @property
    def state(self):
        return self.history.state

    def create_update(self, site_index, **fields):
        hashes = self.state.model_hash, hash_text("update"), hash_text("manifest")
        header = UpdateHeader(b"", b"", self.state.round + 1, *hashes, 100, None, {}, {}, 0.0)
        return self.signers[site_index].sign_record(replace(header, **fields))

    def create_evaluation(self, site_index, round_number, sequence=1, **metrics):
        evaluation = Evaluation(b"", b"", round_number, self.history.model_hashes[round_number], sequence, 100, metrics)
        return self.signers[site_index].sign_record(evaluation)

    def create_revert(self, round_number, approvers=(0, 1)):
        hashes = hash_text(f"model {round_number}"), hash_text(f"manifest {round_number}")
        entry = self.create_entry(proposals=[self.create_proposal(Revert(round_number, *hashes))], approvers=approvers)
        return replace(entry, model_hash=hashes[0], manifest_hash=hashes[1])

    def create_proposal(self, change):
        return Proposal(change, self.state.configuration.get_generation(change))

    def create_approvals(self, proposals, site_indices, sequence=1):
        proposal_ids = tuple(compute_proposal_id(self.state.study_id, proposal) for proposal in proposals)
        generations = {index: self.state.configuration.get_key_generation(self.keys[index]) for index in site_indices}
        return tuple(
            self.signers[index].sign_record(SignedApprovals(b"", b"", sequence, None, proposal_ids, generations[index]))
            for index in site_indices
        )

    def create_command(self, site_index, operation):
        sequence = CommandChecker(self.state).get_next_sequence(self.keys[site_index])
        return sign_command(self.signers[site_index], sequence, operation)

    def commit_commands(self, commands):
        decision = Decision(*self.state.position, self.state.head_hash, commands=tuple(commands))
        self.history.append_decision(decision, validate_decision(self.state, decision))

    def commit_operation(self, site_indices, operation):
        self.commit_commands(self.create_command(index, operation) for index in site_indices)

    def create_claim(self, site_index, incarnation):
        previous_incarnation = self.state.members.get_member(self.keys[site_index]).incarnation
        return self.signers[site_index].sign_record(IncarnationClaim(b"", b"", previous_incarnation, incarnation))

    def create_entry(self, updates=(), proposals=(), approvers=(), claims=(), *, has_commands=None):
        """With `has_commands`, by default that of the state's format, a new decision in the entry has the approvals."""
        state, merged_keys = self.state, {update.signer for update in updates}
        has_commands = state.rules.has_commands if has_commands is None else has_commands
        if has_commands and approvers:
            commands = (self.create_command(index, ChangeApprovals(tuple(proposals))) for index in approvers)
            state = apply_decision(state, Decision(*state.position, state.head_hash, commands=tuple(commands)))
        next_members = apply_changes(state.configuration, proposals, claims).members
        excluded_indices = [index for index, key in enumerate(state.members.keys) if key not in merged_keys]
        return Entry(
            format_version=self.state.configuration.next_format_version,
            round=state.round + 1,
            parent_hash=state.entry_hash,
            leader=state.members[0].key,
            proposed_at_milliseconds=0,
            updates=tuple(updates),
            excluded=tuple((index, ExclusionReason.OFFLINE) for index in excluded_indices),
            model_hash=hash_text(f"model {state.round + 1}") if updates else state.model_hash,
            manifest_hash=hash_text(f"manifest {state.round + 1}") if updates else state.manifest_hash,
            proposals=tuple(proposals),
            approvals=() if has_commands else self.create_approvals(proposals, approvers),
            incarnation_claims=tuple(claims),
            next_leader=next_members[0].key,
            owner_weights=bytes(len(next_members)),
            was_deadline_extended=False,
            decisions=state.decisions,
            checkpoint_hash=state.checkpoint_hash,
            membership_hash=state.membership_hash,
        )

    def certify_entry(self, entry, voter_indices=None):
        return CommittedEntry(entry, self.create_certificate(entry, voter_indices))

    def create_certificate(self, value, voter_indices=None):
        """`voter_indices` are member indices; by default those of the first majority."""
        members = self.state.members
        ballot = Ballot(1, members[0].key, bytes(INCARNATION_SIZE))
        votes = tuple(
            (index, sign_vote(self.signers[self.keys.index(members[index].key)], ballot, hash_value(value)))
            for index in (range(members.majority) if voter_indices is None else voter_indices)
        )
        return Certificate(ballot, votes)

    def commit_entry(self, entry):
        """Validate and append `entry`, and return the (round, model hash) pairs that leave retention."""
        return self.history.append_entry(entry, validate_committed_entry(self.state, self.certify_entry(entry)))

    def commit_change(self, change, approvers=(), **options):
        approvers = approvers or [self.keys.index(key) for key in self.state.members.keys]
        entry = self.create_entry(proposals=[self.create_proposal(change)], approvers=approvers, **options)
        self.commit_entry(entry)
        return entry
