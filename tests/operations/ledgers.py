"""A signed ledger of many members in one site's data directory, without a process for each member."""

import contextlib
import json
import random
import secrets

from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION, hash_value
from swarmledger.ledger.entry import (
    Ballot,
    Certificate,
    CommittedEntry,
    Entry,
    ExclusionReason,
    UpdateHeader,
    sign_vote,
)
from swarmledger.ledger.genesis import format_member
from swarmledger.ledger.governance import Proposal, SetSettings
from swarmledger.ledger.members import INCARNATION_SIZE, Member
from swarmledger.ledger.signing import Signer
from swarmledger.ledger.state import apply_entry, create_initial_state
from swarmledger.ledger.validation import validate_committed_entry
from swarmledger.site.directory import Site
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk


def write_large_study(cluster, member_count, round_count, names=None, exclusions=None):
    """Return the only real site. `names` replaces the names at some indices, and `exclusions` adds some by round.

    Every tenth member is often late, the last one is offline from round 5, and member 4 is an outlier in round 40.
    Every second round changes a setting.
    """
    names = {index: f"site-{index:04d}" for index in range(member_count)} | (names or {})
    peer = cluster.create_site(names[0])
    site, member_paths = Site(peer.path), []
    private_keys = [site.read_private_key(), *(secrets.token_bytes(32) for _ in range(member_count - 1))]
    for index, private_key in enumerate(private_keys[1:], 1):
        member = Member(names[index], Signer(private_key, b"").key, None, bytes(INCARNATION_SIZE))
        member_paths.append(cluster.directory / f"member-{index}.json")
        member_paths[-1].write_text(json.dumps(format_member(member)))
    cluster.found_study(extra_member_paths=member_paths, round_interval_seconds=600, max_group_size=64)
    state, generator = create_initial_state(site.read_genesis()), random.Random(0)
    signers = [Signer(private_key, state.study_id) for private_key in private_keys]
    with contextlib.closing(Database(LocalDisk(site.data_path))) as database:
        for round_number in range(1, round_count + 1):
            late = (index for index in range(3, member_count - 1, 10) if generator.random() < 0.4)
            excluded = dict.fromkeys(late, ExclusionReason.DEADLINE_MISSED)
            if round_number >= 5:
                excluded[member_count - 1] = ExclusionReason.OFFLINE
            if round_number == 40:
                excluded[4] = ExclusionReason.OUTLIER
            excluded |= (exclusions or {}).get(round_number, {})
            committed = _create_entry(state, signers, excluded)
            database.write({}, [committed])
            state = apply_entry(state, committed.entry) if state.round else validate_committed_entry(state, committed)
    return peer


def _create_entry(state, signers, excluded):
    round_number, leader = state.round + 1, signers[state.round % len(signers)].key
    metrics = {"loss": round_number**-0.5}, {"auc": 0.95 - 0.4 / round_number}
    header = UpdateHeader(b"", b"", round_number, state.model_hash, bytes(32), bytes(32), 100, None, *metrics, 0.0)
    updates = [signer.sign_record(header) for index, signer in enumerate(signers) if index not in excluded]
    change = SetSettings({"training.epoch": round_number})
    entry = Entry(
        format_version=LEDGER_FORMAT_VERSION,
        round=round_number,
        parent_hash=state.entry_hash,
        leader=leader,
        proposed_at_milliseconds=0,
        updates=tuple(sorted(updates, key=lambda update: state.members.get_merge_position(update.signer))),
        excluded=tuple(sorted(excluded.items())),
        model_hash=state.model_hash,
        manifest_hash=state.manifest_hash,
        proposals=() if round_number % 2 else (Proposal(change, state.configuration.get_generation(change)),),
        approvals=(),
        incarnation_claims=(),
        next_leader=leader,
        owner_weights=state.owner_weights,
        was_deadline_extended=False,
        checkpoint_hash=state.checkpoint_hash,
        membership_hash=state.membership_hash,
    )
    ballot, entry_hash = Ballot(1, leader, bytes(INCARNATION_SIZE)), hash_value(entry)
    # The real site signs no vote, since its data directory would lack that vote.
    voter_indices = range(1, state.members.majority + 1)
    votes = tuple((index, sign_vote(signers[index], ballot, entry_hash)) for index in voter_indices)
    return CommittedEntry(entry, Certificate(ballot, votes))
