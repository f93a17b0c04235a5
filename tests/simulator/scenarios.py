"""Scripted scenarios in the simulator. Unlike a seed, a script keeps its meaning when the product's timing changes."""

import asyncio
import os

from simulator.runner import run_simulations
from simulator.schedule import create_scripted_schedule
from simulator.simulation import run_scenario


def assert_scenario_passes(
    scenario,
    founder_count,
    joiner_count=0,
    parameter_count=500,
    seed=0,
    outbound_only_indices=(),
    checkpoint_round_count=None,
    **settings,
):
    """Set SIMULATOR_LOG=1 and pass `-s` to pytest to see the peers' logs."""
    schedule = create_scripted_schedule(
        seed,
        founder_count,
        {"name": "scenario", "round_interval_seconds": 4.0} | settings,
        joiner_count=joiner_count,
        parameter_count=parameter_count,
        outbound_only_indices=outbound_only_indices,
        checkpoint_round_count=checkpoint_round_count,
    )
    (result,) = run_simulations([lambda: run_scenario(schedule, scenario, "SIMULATOR_LOG" in os.environ)])
    assert result.invariant is None, f"{result.invariant}: {result.message}"


async def wait_until(study, predicate, description, timeout_seconds=60):
    try:
        async with asyncio.timeout(timeout_seconds):
            await study.wait_until(predicate)
    except TimeoutError:
        raise AssertionError(f"{description}: not reached within {timeout_seconds} s") from None


async def wait_for_more_rounds(study, round_count, timeout_seconds=60):
    last_round = study.checker.state.round + round_count
    await wait_until(study, lambda: study.checker.state.round >= last_round, f"round {last_round}", timeout_seconds)


async def wait_for_leader(study, site):
    """Return when `site` has just started to lead a round."""
    await wait_until(study, lambda: site.peer and site.peer.replica.election.led_ballot is None, "another leader")
    await wait_until(
        study, lambda: site.peer.replica.election.led_ballot, f"a ballot of {site.name}", 20 * len(study.sites)
    )


async def wait_for_phase(study, phase, timeout_seconds=60):
    """Return the next site that reaches `phase`, at the same virtual instant."""
    future = study.loop.create_future()
    study.phase_waiters.append((phase, future))
    return await asyncio.wait_for(future, timeout_seconds)


def get_latest_entry(study):
    return study.checker.entries[study.checker.state.round]


async def wait_for_full_round(study, timeout_seconds=60):
    """Return when a later round has merged the update of every member."""
    first_round = study.checker.state.round + 1
    await wait_until(
        study,
        lambda: study.checker.state.round >= first_round and not get_latest_entry(study).excluded,
        "a round with every update",
        timeout_seconds,
    )


def isolate_site(study, site):
    """Return the blocked paths."""
    paths = [path for other in study.sites for path in ((site.host, other.host), (other.host, site.host))]
    study.fabric.block_paths(paths)
    return paths


async def wait_for_next_leader(study):
    """Return the leader of a round that has just opened."""
    await wait_for_phase(study, "committed")
    return next(site for site in study.sites if site.key == study.checker.state.next_leader)


def withhold_merged_chunks(site):
    """Make `site` upload its update but serve no merged chunk, so that no merge ends before a fault of `site`."""
    site.peer.data._serve_model_chunks = lambda source, request: asyncio.sleep(3600)


async def restore_with_earlier_clock(study, site, backup):
    site.stop_process(loses_power=True)
    assert study.record_damage(site)
    study.checker.record_lost_votes(site)
    site.disk = backup
    site.hardware.clock_offset_seconds -= 7200
    study.start_site(site)
    while site.peer is None:
        await asyncio.sleep(0.001)


def discard_messages(site, is_discarded):
    """Make the replica of `site` ignore the selected messages. Return a function that ends this."""
    replica = site.peer.replica
    handle_message = replica.handle_message
    replica.handle_message = lambda source, message, now: (
        not is_discarded(message) and handle_message(source, message, now)
    )
    return lambda: vars(replica).pop("handle_message")


def withhold_decisions(site):
    """Make `site` neither vote for nor commit a decision. Return a function that ends this."""
    replica = site.peer.replica
    replica.replication.advance_replication = lambda *_: None
    replica.voter.validate_proposal = lambda _: None
    return lambda: (vars(replica.replication).pop("advance_replication"), vars(replica.voter).pop("validate_proposal"))


def get_leader(study):
    return next(site for site in study.sites if site.peer and site.peer.replica.election.leadership)
