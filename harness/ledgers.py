"""Writes a long, valid ledger into the data directories of a study's founders, without running its rounds.

Round 1 admits further members that have no site. One of them is replaced periodically, and all leave with the last
round. Only that round's model exists, so the study must have `retention.keep_last = 1`.
"""

import contextlib
import functools
import hashlib
import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from swarmledger.ledger.commands.machine import CommandChecker
from swarmledger.ledger.commands.records import ChangeApprovals, sign_command
from swarmledger.ledger.entry import Ballot, Certificate, CommittedEntry, Decision, Entry, UpdateHeader, sign_vote
from swarmledger.ledger.governance import (
    AddMember,
    Change,
    Proposal,
    RemoveMember,
    ReplaceMember,
)
from swarmledger.ledger.members import INCARNATION_SIZE, Member
from swarmledger.ledger.signing import Key, Signer
from swarmledger.ledger.state import FULL_OWNER_WEIGHT, apply_changes, apply_decision, apply_entry, create_initial_state
from swarmledger.merge.manifest import hash_manifest
from swarmledger.site.directory import Site
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.models import ModelFiles, StoredModel, create_layout, get_model_name

_BATCH_UPDATE_COUNT = 40_000

_get_signer = functools.cache(Signer)


def write_ledger(site_paths: Sequence[Path], member_count: int, round_count: int, change_period: int = 1000) -> None:
    """Every member has an update with two metrics in every round, and a majority signs each certificate."""
    sites, batch_size = [Site(path) for path in site_paths], _BATCH_UPDATE_COUNT // member_count
    with contextlib.ExitStack() as stack:
        context = multiprocessing.get_context("spawn")
        builder = _LedgerBuilder(sites, stack.enter_context(ProcessPoolExecutor(len(os.sched_getaffinity(0)), context)))
        databases = [stack.enter_context(contextlib.closing(Database(LocalDisk(site.data_path)))) for site in sites]
        change_rounds = range(change_period, round_count, change_period)
        for last_round in sorted({1, *change_rounds, *range(batch_size, round_count, batch_size), round_count}):
            guests, changes = list(builder.state.members)[len(sites) :], list[Change]()
            if last_round == round_count:
                changes += (RemoveMember(guest.name, guest.key) for guest in guests)
            elif last_round == 1:
                changes += (AddMember(builder.create_member()) for _ in range(member_count - len(sites)))
            elif last_round in change_rounds and guests:
                changes.append(ReplaceMember(guests[0].name, guests[0].key, builder.create_member()))
            entries = builder.create_entries(last_round, changes, is_final=last_round == round_count)
            for database in databases:
                database.write({}, entries)


class _LedgerBuilder:
    def __init__(self, sites: Sequence[Site], pool: ProcessPoolExecutor) -> None:
        self._genesis = sites[0].read_genesis()
        self.state = create_initial_state(self._genesis)
        self._last_model, *_ = map(_write_changed_model, sites)
        self._pool = pool
        self._private_keys = {Signer(key, b"").key: key for key in (site.read_private_key() for site in sites)}

    def create_member(self) -> Member:
        key = Signer(private_key := os.urandom(32), b"").key
        self._private_keys[key] = private_key
        return Member(f"guest-{len(self._private_keys)}", key, None, bytes(INCARNATION_SIZE))

    def create_entries(self, last_round: int, changes: Sequence[Change], *, is_final: bool) -> list[CommittedEntry]:
        """Only the entry of `last_round` has `changes`."""
        state, members, rounds = self.state, self.state.members, range(self.state.round + 1, last_round + 1)
        model_hashes = [hashlib.sha256(b"%d" % number).digest() for number in rounds]
        model_hashes[-1] = self._last_model.model_hash if is_final else model_hashes[-1]
        private_keys = [self._private_keys[key] for key in sorted(members.keys, key=members.get_merge_position)]
        sign_updates = functools.partial(_sign_updates, state.study_id, private_keys)
        update_lists = self._pool.map(sign_updates, rounds, [state.model_hash, *model_hashes], chunksize=4)
        entries, entry_hashes = [], []
        for round_number, updates, model_hash in zip(rounds, update_lists, model_hashes, strict=True):
            entries.append(self._create_entry(updates, model_hash, changes if round_number == last_round else ()))
            self.state = apply_entry(self.state, entries[-1])
            entry_hashes.append(self.state.entry_hash)
        private_keys = [self._private_keys[key] for key in members.keys[: members.majority]]
        sign_votes = functools.partial(_sign_votes, state.study_id, private_keys)
        return list(map(CommittedEntry, entries, self._pool.map(sign_votes, entry_hashes, chunksize=4)))

    def _create_entry(self, updates: tuple[UpdateHeader, ...], model_hash: bytes, changes: Sequence[Change]) -> Entry:
        state = self.state
        proposals = tuple(Proposal(change, state.configuration.get_generation(change)) for change in changes)
        if proposals:
            state = apply_decision(state, self._create_approval_decision(proposals))
        next_members = apply_changes(state.configuration, proposals, ()).members
        return Entry(
            format_version=state.configuration.next_format_version,
            round=state.round + 1,
            parent_hash=state.entry_hash,
            leader=state.next_leader,
            proposed_at_milliseconds=self._genesis.created_at_milliseconds,
            updates=updates,
            excluded=(),
            model_hash=model_hash,
            manifest_hash=hash_manifest(self._last_model.manifest),
            proposals=proposals,
            approvals=(),
            incarnation_claims=(),
            next_leader=state.next_leader,
            owner_weights=bytes([FULL_OWNER_WEIGHT]) * len(next_members),
            was_deadline_extended=False,
            decisions=state.decisions,
            checkpoint_hash=state.checkpoint_hash,
            membership_hash=state.membership_hash,
        )

    def _create_approval_decision(self, proposals: Sequence[Proposal]) -> Decision:
        state, members, proposals_by_key = self.state, self.state.members, dict[Key, list[Proposal]]()
        for proposal in proposals:
            change = proposal.change
            for key in (change.key,) if isinstance(change, RemoveMember) else members.keys[: members.majority]:
                proposals_by_key.setdefault(key, []).append(proposal)
        checker = CommandChecker(state)
        commands = tuple(
            sign_command(
                _get_signer(self._private_keys[key], state.study_id),
                checker.get_next_sequence(key),
                ChangeApprovals(tuple(approved)),
            )
            for key, approved in proposals_by_key.items()
        )
        return Decision(*state.position, state.head_hash, commands=commands)


def _write_changed_model(site: Site) -> StoredModel:
    """Store the initial model with the lowest bit of its first value flipped."""
    layout = create_layout(genesis := site.read_genesis())
    content = bytearray((site.data_path / get_model_name(genesis.model_hash)).read_bytes())
    content[len(layout.header)] ^= 1
    (site.data_path / get_model_name(model_hash := hashlib.sha256(content).digest())).write_bytes(content)
    return ModelFiles(LocalDisk(site.data_path), layout).open_model(model_hash)


def _sign_updates(
    study_id: bytes, private_keys: Sequence[bytes], round_number: int, base_model_hash: bytes
) -> tuple[UpdateHeader, ...]:
    updates = []
    for private_key in private_keys:
        digest = hashlib.sha512(private_key + base_model_hash).digest()
        loss = round_number**-0.5 + int.from_bytes(digest[:6]) / 2**52
        fields = (
            round_number,
            base_model_hash,
            digest[:32],
            digest[32:],
            100,
            500,
            {"loss": loss},
            {"auc": 1 - loss / 2},
        )
        updates.append(_get_signer(private_key, study_id).sign_record(UpdateHeader(b"", b"", *fields, 1 + loss)))
    return tuple(updates)


def _sign_votes(study_id: bytes, private_keys: Sequence[bytes], entry_hash: bytes) -> Certificate:
    signers = [_get_signer(private_key, study_id) for private_key in private_keys]
    ballot = Ballot(1, signers[0].key, bytes(INCARNATION_SIZE))
    return Certificate(ballot, tuple(enumerate(sign_vote(signer, ballot, entry_hash) for signer in signers)))
