"""A running peer uses its data directory only in worker threads, so that a frozen volume cannot block its API."""

import functools
import sys

import pytest

from simulator.disk import SimulatedDisk, SimulatedFile
from simulator.loop import get_current_process
from simulator.runner import run_seeds
from swarmledger.storage.database import Database
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds
from tests.simulator.test_evaluations import report_score

# `get_size` and the counters come from the kernel's memory. tests/storage/test_row_reads.py covers `read_row`.
BLOCKING_METHODS = {
    SimulatedFile: "read write resize start_writeback finish_writeback sync",
    SimulatedDisk: "open_file rename_file remove_file list_files sync_directory sync_stored_files renew_identity "
    "read_identities read_marker write_marker read_site_marker write_site_marker get_free_bytes",
    Database: "_query check_integrity read_value read_values write refill_reserve get_reserve_bytes",
}


def is_peer_on_event_loop(frame):
    """Return whether the callers are the product's code, outside a worker's job and the peer's constructor."""
    while frame and not frame.f_globals["__name__"].startswith("simulator."):
        if frame.f_code.co_qualname == "Peer.__init__":
            return False
        frame = frame.f_back
    if frame.f_code.co_name == "run_compute":
        return not frame.f_locals["byte_count"]
    return frame.f_globals["__name__"] in ("simulator.loop", "simulator.trainer", "simulator.network")


def forbid_on_event_loop(method):
    @functools.wraps(method)
    def call_method(*arguments, **options):
        if is_peer_on_event_loop(sys._getframe(1)):
            raise AssertionError(f"{get_current_process().name} calls {method.__qualname__} on its event loop")
        return method(*arguments, **options)

    return call_method


@pytest.fixture(autouse=True)
def forbid_blocking_methods(monkeypatch):
    for owner, names in BLOCKING_METHODS.items():
        for name in names.split():
            monkeypatch.setattr(owner, name, forbid_on_event_loop(getattr(owner, name)))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(100_000, 100_006))
def test_schedule_uses_no_file_on_the_event_loop(seed):
    (result,) = run_seeds([seed])
    assert result.invariant is None, result.message


def test_access_in_a_step_is_found(monkeypatch):
    monkeypatch.setattr("swarmledger.peer.peer.Peer._check_disk", lambda peer: peer.database.get_reserve_bytes())
    (result,) = run_seeds([100_000])
    assert "calls Database.get_reserve_bytes on its event loop" in result.message


@pytest.mark.xfail(strict=True, reason="signing a score and applying an entry read saved rows synchronously")
def test_saved_rows_are_not_read_on_the_event_loop(monkeypatch):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        await report_score(study.sites[0], 0.5)
        await wait_for_more_rounds(study, 2)

    monkeypatch.setattr(Database, "read_row", forbid_on_event_loop(Database.read_row))
    assert_scenario_passes(run_scenario, 3, checkpoint_round_count=2)
