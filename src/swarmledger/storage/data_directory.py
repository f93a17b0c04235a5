"""Creating and opening a data directory, including the decision whether its votes can be trusted."""

import contextlib
import dataclasses
import errno
import time
from collections.abc import Callable

import msgspec

from swarmledger.consensus.acceptor import VoterState
from swarmledger.consensus.recovery import (
    DistrustCause,
    VoteWitness,
    check_marker,
    confirm_disk,
    is_incomplete_copy,
    renew_incarnation,
)
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.encoding import LedgerError, Record, hash_value
from swarmledger.ledger.entry import CommittedDecision, Evaluation
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.governance import Proposal, SignedApprovals
from swarmledger.ledger.history import History
from swarmledger.ledger.members import INCARNATION_SIZE
from swarmledger.ledger.segment import Fork
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.storage.database import CorruptDatabaseError, Database
from swarmledger.storage.decisions import read_decisions
from swarmledger.storage.disk import Disk
from swarmledger.storage.history import load_history
from swarmledger.storage.last_vote import is_original_directory
from swarmledger.storage.reserve import retry_with_reserve
from swarmledger.storage.scratch import clear_scratch
from swarmledger.storage.votes import (
    WITNESS_TOKENS_NAME,
    build_known_sequences,
    check_unknown_markers,
    check_vote_witness,
    find_identity_index,
    lacks_last_vote,
    read_marker,
    read_voter,
    write_voter,
)

WITNESSES_NAME = "witnesses"
RECOVERED_INCARNATION_NAME = "records_incarnation"
"""Set by release 0.4.0 on a replaced disk that has read the approvals and scores of the other members."""
MEMBERSHIP_ROUND_NAME = "membership_round"
"""The last entry that changed the members and that this disk has applied. See `peer/record_import.py`."""
FORK_NAME = "fork"
OFFLINE_LOSS_NAME = "offline_loss"
"""The `OfflineLoss` that a refused `confirm-disk` has stored. The peer's next start deletes it."""
APPROVALS_PREFIX = "declaration/"
EVALUATION_PREFIX = "evaluation/"
PROPOSAL_PREFIX = "proposal/"
_OWNER_NAME = "owner"
_INITIAL_KEY_NAME = "initial_key"
"""The key for which the directory was created. Its first start, which knows the study, stores the owner."""
_READ_RETRY_SECONDS = (0.5, 1, 2, 4)


class OfflineLoss(Record, frozen=True):
    """Replaces the evidence that opening the directory has erased. Without either flag, it is a rollback."""

    is_empty: bool
    is_damaged: bool


@dataclasses.dataclass
class StoredState:
    database: Database
    history: History
    decisions: tuple[CommittedDecision, ...]
    fork: Fork | None
    voter: VoterState
    witnesses: dict[Key, VoteWitness]
    approval_records: list[SignedApprovals]
    proposals: list[Proposal]
    evaluations: list[Evaluation]
    distrust_cause: DistrustCause | None


def initialize_data_directory(disk: Disk, key: Key, incarnation: bytes) -> None:
    """Create the data directory that a new member record names."""
    disk.open_marker(key)
    with contextlib.closing(Database(disk)) as database:
        write_voter(disk, database, VoterState(incarnation), {_INITIAL_KEY_NAME: key}, is_start=True)


def check_directory_markers(disk: Disk, database: Database) -> tuple[bool, bool]:
    """Return whether the markers show that the directory has all of its votes, and whether they show a rollback.

    The marker is read before the voter, so that a vote of a running peer does not look like a rollback.
    """
    owner, voter = database.read_value(_OWNER_NAME, tuple[bytes, Key]), read_voter(database)
    disk.open_marker(read_stored_key(database) or b"", owner[0] if owner else b"", voter.incarnation if voter else b"")
    marker, voter = read_marker(disk), read_voter(database)
    if voter is None:
        return False, False
    causes = {check_marker(voter, marker), check_unknown_markers(disk, database)}
    return causes == {None}, DistrustCause.ROLLED_BACK in causes


def is_copy_without_last_vote(disk: Disk, database: Database, state: StudyState) -> bool:
    """Return whether the directory is a copy that lacks a vote, and is neither recorded nor confirmed."""
    voter, key = read_voter(database), read_stored_key(database) or b""
    # A start overwrites data/last-vote, and keeps its evidence in the voter.
    is_recorded_in_voter = voter is not None and is_incomplete_copy(voter, state, key)
    return is_recorded_in_voter or (lacks_last_vote(disk, database) and not is_original_directory(disk))


def check_study(database: Database, genesis: Genesis) -> None:
    owner, study_id = database.read_value(_OWNER_NAME, tuple[bytes, Key]), hash_value(genesis)
    if owner is not None and owner[0] != study_id:
        raise SwarmLedgerError(
            f"the data directory belongs to the study {owner[0].hex()}, but genesis.json describes {study_id.hex()}"
        )


def open_data_directory(
    disk: Disk,
    genesis: Genesis,
    key: Key,
    create_token: Callable[[int], bytes],
    *,
    is_restored: bool = False,
    is_offline: bool = False,
) -> StoredState:
    """Load a peer's state. If the directory is untrusted, a new incarnation is stored before this returns."""
    retry_with_reserve(disk, disk.create_directories)
    clear_scratch(disk)
    disk.sync_stored_files()
    if has_damaged_log := _find_log_damage(disk):
        # The connection keeps the transactions before the damage, and removes the others with the evidence.
        retry_with_reserve(disk, disk.set_log_damage_flag)
    disk.reset_log_index()
    stored = _read_or_discard_state(disk, genesis, key)
    if has_damaged_log:
        stored.distrust_cause = DistrustCause.CORRUPT
    if is_restored:
        stored.distrust_cause = DistrustCause.RESTORED
    try:
        _record_start(disk, stored, key, create_token, is_offline=is_offline, has_damaged_log=has_damaged_log)
    except BaseException:
        stored.database.close()
        raise
    return stored


def _record_start(
    disk: Disk,
    stored: StoredState,
    key: Key,
    create_token: Callable[[int], bytes],
    *,
    is_offline: bool,
    has_damaged_log: bool,
) -> None:
    state = stored.history.state
    stored.distrust_cause, witness_tokens = check_vote_witness(
        disk, stored.database, hash_value((state.study_id, key)).hex(), stored.distrust_cause, create_token
    )
    values = build_known_sequences(disk, stored.database)
    if not is_offline:
        values[OFFLINE_LOSS_NAME] = None
    elif (cause := stored.distrust_cause) is not None and cause.shows_lost_state:
        is_damaged = cause is DistrustCause.CORRUPT or lacks_last_vote(disk, stored.database)
        values[OFFLINE_LOSS_NAME] = OfflineLoss(cause is DistrustCause.EMPTY, is_damaged)
    if stored.distrust_cause is not None:
        incarnation = create_token(INCARNATION_SIZE)
        stored.voter = renew_incarnation(stored.voter, state, key, stored.distrust_cause, incarnation)
    if (marker := read_marker(disk)) is not None and marker.sequence > stored.voter.sequence:
        # The marker must also be ahead of the same snapshot after a second rollback.
        stored.voter = msgspec.structs.replace(stored.voter, sequence=marker.sequence)
    values |= {_OWNER_NAME: (state.study_id, key), "opened": create_token(8), WITNESS_TOKENS_NAME: witness_tokens}
    # A killed process may have left a vote unsynced or its marker behind. This write completes both.
    write_voter(disk, stored.database, stored.voter, values, is_start=True)
    if disk.vote_witness and witness_tokens and not witness_tokens.previous:
        disk.vote_witness.create_record(witness_tokens.current)
        stored.database.write({WITNESS_TOKENS_NAME: disk.vote_witness.prepare_tokens(witness_tokens.current)})
    if has_damaged_log:
        disk.clear_log_damage_flag()
    if not is_offline:
        stored.database.record_position(state.position)
    stored.database.refill_reserve()
    if has_other_members(state, key):
        disk.set_other_members_flag()
    else:
        disk.clear_other_members_flag()


def has_other_members(state: StudyState, key: Key) -> bool:
    """The members of a finished study do not count, because they are usually stopped."""
    return not state.is_finished and (len(state.members) > 1 or key not in state.members)


def confirm_data_directory(
    disk: Disk, genesis: Genesis, key: Key, create_token: Callable[[int], bytes], accepts_vote_loss: bool = False
) -> None:
    """Store the operator's statement that the directory of a stopped peer was not rolled back."""
    stored = open_data_directory(disk, genesis, key, create_token, is_offline=True)
    with contextlib.closing(stored.database):
        write_voter(disk, stored.database, confirm_disk(stored.voter, stored.history.state, key, accepts_vote_loss))


def read_stored_key(database: Database) -> Key | None:
    owner = database.read_value(_OWNER_NAME, tuple[bytes, Key])
    return owner[1] if owner else database.read_value(_INITIAL_KEY_NAME, Key)


def _belongs_to_other_key(database: Database, genesis: Genesis, key: Key, voter: VoterState) -> bool:
    """`init` of an earlier release stored no key. Before its first start, a founder has the genesis's incarnation."""
    if (stored_key := read_stored_key(database)) is not None:
        return stored_key != key
    return any(member.key == key and member.incarnation != voter.incarnation for member in genesis.founders)


def _read_or_discard_state(disk: Disk, genesis: Genesis, key: Key) -> StoredState:
    """A read error looks like corruption and may be transient, so it must not discard what may be the only ledger.

    The further attempts cover a read error that has ended before or during `_wait_until_readable`.
    """
    for _ in range(3):
        with contextlib.suppress(CorruptDatabaseError):
            return _read_state(disk, genesis, key)
        if not _wait_until_readable(disk):
            break
    disk.discard_database()
    try:
        stored = _read_state(disk, genesis, key)
    except CorruptDatabaseError as error:
        # A restart would only set another empty database aside.
        raise SwarmLedgerError(
            f"a new database fails too, so the disk or SQLite is at fault ({error}); the previous one is kept under a "
            "name that starts with `corrupt-` in the data directory"
        ) from error
    stored.distrust_cause = DistrustCause.CORRUPT
    return stored


def _find_log_damage(disk: Disk) -> bool:
    """Treat an unreadable sector of the log or of the database's header like one of any other page."""
    is_original = is_original_directory(disk)
    try:
        disk.find_header_damage()
        return disk.find_log_damage(is_original=is_original) is not None
    except OSError as error:
        if error.errno != errno.EIO:
            raise
    if not _wait_until_readable(disk):
        # This synced write fails if the whole device does, and the database may then be intact.
        retry_with_reserve(disk, disk.set_log_damage_flag)
        disk.discard_database()
    return disk.find_log_damage(is_original=is_original) is not None


def _wait_until_readable(disk: Disk) -> bool:
    """Return False if a read error of the database lasts, or raise it unless another member has the ledger."""
    for delay_seconds in _READ_RETRY_SECONDS:
        with contextlib.suppress(OSError):
            disk.check_database_readable()
            return True
        time.sleep(delay_seconds)
    try:
        disk.check_database_readable()
    except OSError:
        if disk.has_other_members_flag():
            return False
        raise
    return True


def _read_state(disk: Disk, genesis: Genesis, key: Key) -> StoredState:
    if damage := disk.find_header_damage():
        raise CorruptDatabaseError(damage)
    with contextlib.ExitStack() as stack:
        database = stack.enter_context(contextlib.closing(Database(disk)))
        check_study(database, genesis)
        database.check_integrity()
        history = load_history(database, genesis)
        decisions = read_decisions(database)
        try:
            for committed in decisions:
                history.append_decision(committed.decision)
        except LedgerError as error:
            raise CorruptDatabaseError(error) from error
        voter = read_voter(database)
        disk.open_marker(key, history.state.study_id, voter.incarnation if voter else b"")
        cause: DistrustCause | None
        if voter is None or _belongs_to_other_key(database, genesis, key, voter):
            voter, cause = VoterState(b""), DistrustCause.EMPTY
        else:
            cause = check_marker(voter, read_marker(disk))
            if read_stored_key(database) is None and key not in history.state.members:
                # The key may have been restored. For a joiner, the admission of this incarnation ends the distrust.
                voter = msgspec.structs.replace(voter, has_lost_state=True)
        if cause in (None, DistrustCause.UNCONFIRMED):
            cause = check_unknown_markers(disk, database) or cause
        if cause is DistrustCause.UNCONFIRMED and find_identity_index(disk, database) is None:
            cause = DistrustCause.COPIED
        stored = StoredState(
            database=database,
            history=history,
            decisions=decisions,
            fork=database.read_value(FORK_NAME, Fork),
            voter=voter,
            witnesses=dict(database.read_value(WITNESSES_NAME, list[tuple[Key, VoteWitness]]) or ()),
            approval_records=database.read_values(APPROVALS_PREFIX, SignedApprovals),
            proposals=database.read_values(PROPOSAL_PREFIX, Proposal),
            evaluations=database.read_values(EVALUATION_PREFIX, Evaluation),
            distrust_cause=cause,
        )
        stack.pop_all()
    return stored
