"""The invariant of `storage/votes.py`, over sequences of events on simulated disks with real marker files."""

import contextlib
import itertools
import random
import secrets
import tempfile
from pathlib import Path
from unittest import mock

import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from simulator.disk import SimulatedDisk
from swarmledger.consensus.acceptor import VoterState
from swarmledger.consensus.recovery import DistrustCause
from swarmledger.storage import marker
from swarmledger.storage.data_directory import initialize_data_directory, open_data_directory
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.votes import StoredVoter, read_voter, write_voter
from tests.ledger.builders import Study
from tests.storage.test_marker import encode_witness, write_legacy_marker

STUDY = Study()


class Directory(SimulatedDisk):
    """`path` stands for the inode and birth time. `vote_ids` are the votes that the database really holds."""

    read_marker, write_marker = LocalDisk.read_marker, LocalDisk.write_marker
    read_site_marker, write_site_marker = LocalDisk.read_site_marker, LocalDisk.write_site_marker
    is_marker_displaced = LocalDisk.is_marker_displaced

    def __init__(self, disk, path, vote_ids=frozenset(), device=0):
        vars(self).update(vars(disk))
        self.path, self.vote_ids, self.device = path, vote_ids, device

    def open_marker(self, *identifiers):
        # The name of a marker of 0.3.0 has the device.
        with (
            mock.patch.object(marker, "_find_legacy_marker", lambda *_: None)
            if self.device
            else contextlib.nullcontext()
        ):
            self._marker = marker.VolatileMarker(self.path, *identifiers, read_only=False)
        self._marker._device = self.device.to_bytes(8)

    def clone_blocks(self):
        return Directory(self.create_snapshot(), self.path, self.vote_ids, self.device)


class SiteModel:
    """Each start checks the invariant. `allowed_causes` limits the distrust after events that lose nothing."""

    def __init__(self, root, is_upgraded):
        self.root, self.generator, self.vote_count = root, random.Random(0), 0
        self.last_vote_ids = {}
        """By marker directory, of which each boot of each machine has its own."""
        marker.MARKER_DIRECTORY, self.other_marker_directory = self.create_path(), self.create_path()
        self.directory = Directory(SimulatedDisk(self.generator), self.create_path())
        self.allowed_causes, self.was_replaced, self.is_legacy = {None}, False, is_upgraded
        if not is_upgraded:
            initialize_data_directory(self.directory, STUDY.keys[0], STUDY.records[0].incarnation)
        for _ in range(3):
            self.take_snapshot()
            self.cast_legacy_vote() if is_upgraded else self.cast_vote()

    def create_path(self):
        return Path(tempfile.mkdtemp(dir=self.root))

    def record_vote(self):
        self.vote_count += 1
        self.directory.vote_ids |= {self.vote_count}
        self.last_vote_ids[marker.MARKER_DIRECTORY] = self.vote_count

    @contextlib.contextmanager
    def start_peer(self, directory):
        stored = open_data_directory(directory, STUDY.genesis, STUDY.keys[0], secrets.token_bytes)
        last_vote_id = self.last_vote_ids.get(marker.MARKER_DIRECTORY)
        if last_vote_id is not None and last_vote_id not in directory.vote_ids:
            assert stored.voter.is_copy or stored.voter.has_lost_state
        if len(directory.vote_ids) == self.vote_count:
            assert stored.distrust_cause is not DistrustCause.ROLLED_BACK
        if directory is self.directory:
            # Release 0.3.0 stored no identity, so its directory is a copy unless a marker matches.
            if self.is_legacy and self.allowed_causes != {None}:
                self.allowed_causes.add(DistrustCause.COPIED)
            assert stored.distrust_cause in self.allowed_causes
            self.allowed_causes, self.is_legacy = {None}, False
        with contextlib.closing(stored.database):
            yield stored

    def cast_legacy_vote(self):
        with contextlib.closing(Database(self.directory)) as database:
            voter = read_voter(database) or VoterState(STUDY.records[0].incarnation)
            database.write({"voter": StoredVoter(replace(voter, sequence=voter.sequence + 1))})
        write_legacy_marker(self.directory.path, encode_witness(voter.sequence + 1, voter.incarnation))
        self.record_vote()

    def cast_vote(self, crash=None):
        """The members record the directory first, which ends its distrust on every machine."""
        with self.start_peer(self.directory) as stored, crash or contextlib.nullcontext():
            if stored.voter.is_copy or stored.voter.has_lost_state:
                self.last_vote_ids.clear()
            voter = replace(stored.voter, sequence=stored.voter.sequence + 1, is_copy=False, has_lost_state=False)
            write_voter(self.directory, stored.database, voter)
        self.record_vote()

    @contextlib.contextmanager
    def crash_before(self, method_name):
        with mock.patch.object(Directory, method_name, side_effect=InterruptedError), pytest.raises(InterruptedError):
            yield

    def restart_peer(self):
        with self.start_peer(self.directory):
            pass

    def crash_during_start(self):
        with self.crash_before("write_marker"):
            self.restart_peer()
        if self.allowed_causes != {None}:
            self.allowed_causes.add(DistrustCause.UNCONFIRMED)

    def crash_before_markers(self):
        """The restart reveals the vote."""
        self.cast_vote(self.crash_before("write_site_marker"))
        self.restart_peer()

    def crash_between_markers(self):
        self.cast_vote(self.crash_before("write_marker"))
        self.restart_peer()

    def reboot_machine(self):
        marker.MARKER_DIRECTORY = self.create_path()
        self.allowed_causes.add(DistrustCause.UNCONFIRMED)

    def change_device(self):
        self.directory.device ^= 1
        self.allowed_causes.add(DistrustCause.UNCONFIRMED)

    def change_machine(self):
        marker.MARKER_DIRECTORY, self.other_marker_directory = self.other_marker_directory, marker.MARKER_DIRECTORY
        self.allowed_causes |= set(DistrustCause) if self.was_replaced else {DistrustCause.UNCONFIRMED}

    def take_snapshot(self):
        self.snapshot = self.directory.clone_blocks()

    def replace_directory(self, directory):
        self.directory, self.allowed_causes, self.was_replaced = directory, {None, *DistrustCause}, True

    def restore_snapshot(self):
        self.replace_directory(self.snapshot.clone_blocks())

    def delete_database(self):
        self.replace_directory(
            Directory(SimulatedDisk(self.generator), self.directory.path, device=self.directory.device)
        )

    def delete_directory(self):
        self.replace_directory(Directory(SimulatedDisk(self.generator), self.create_path()))

    def copy_directory(self):
        self.replace_directory(Directory(self.directory.copy_files(), self.create_path(), self.directory.vote_ids))

    def start_backup(self):
        with self.start_peer(Directory(self.snapshot.copy_files(), self.create_path(), self.snapshot.vote_ids)):
            pass

    def start_without_volume(self):
        with self.start_peer(Directory(SimulatedDisk(self.generator), self.create_path())):
            pass


EVENTS = (
    SiteModel.cast_vote,
    SiteModel.restart_peer,
    SiteModel.crash_during_start,
    SiteModel.crash_before_markers,
    SiteModel.crash_between_markers,
    SiteModel.reboot_machine,
    SiteModel.change_device,
    SiteModel.change_machine,
    SiteModel.take_snapshot,
    SiteModel.restore_snapshot,
    SiteModel.delete_database,
    SiteModel.delete_directory,
    SiteModel.copy_directory,
    SiteModel.start_backup,
    SiteModel.start_without_volume,
)


def check_events(events, is_upgraded):
    """Return the cause of distrust after `events` and a final rollback."""
    with tempfile.TemporaryDirectory() as root:
        site = SiteModel(root, is_upgraded)
        for apply_event in (*events, SiteModel.restart_peer, SiteModel.restore_snapshot):
            apply_event(site)
        with site.start_peer(site.directory) as stored:
            cause = stored.distrust_cause
        site.restart_peer()
        return cause


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize(
    ("events", "expected"),
    [
        ((SiteModel.reboot_machine, SiteModel.delete_database, SiteModel.cast_vote), DistrustCause.ROLLED_BACK),
        ((SiteModel.reboot_machine, SiteModel.delete_database), DistrustCause.COPIED),
        ((SiteModel.reboot_machine, SiteModel.delete_directory, SiteModel.cast_vote), DistrustCause.COPIED),
        ((SiteModel.take_snapshot, SiteModel.delete_directory, SiteModel.cast_vote), DistrustCause.COPIED),
    ],
)
def test_restarted_sequence_hides_no_rollback(events, expected, is_upgraded):
    assert check_events(events, is_upgraded) is expected


@settings(max_examples=60, deadline=None, derandomize=True)
@given(strategies.lists(strategies.sampled_from(EVENTS), min_size=4, max_size=16), strategies.booleans())
def test_invariant_holds_for_long_sequences(events, is_upgraded):
    check_events(events, is_upgraded)


@pytest.mark.slow
@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("first_event", EVENTS)
def test_invariant_holds_for_all_sequences_of_three_events(first_event, is_upgraded):
    for events in itertools.product(EVENTS, repeat=2):
        check_events((first_event, *events), is_upgraded)
