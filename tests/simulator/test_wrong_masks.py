"""A sum whose masks do not cancel never becomes a model. The simulator compares every merge with the reference."""

import asyncio

from swarmledger.masking.secret_sharing import SECRET_SIZE
from swarmledger.masking.seeds import Keyring, Mask
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_until


def test_owner_that_recovers_a_wrong_seed_once_collects_the_shares_again():
    async def run_scenario(study):
        recover_masks, wrong_masks = Keyring.recover_masks, [[Mask(bytes(SECRET_SIZE), True)]]
        Keyring.recover_masks = lambda *arguments: wrong_masks.pop() if wrong_masks else recover_masks(*arguments)
        await wait_for_full_round(study)
        assert not wrong_masks and study.checker.counters["excluded as sum_unrecoverable"] == 0

    assert_scenario_passes(run_scenario, 4, parameter_count=2000, secure_aggregation=True)


def test_masks_that_never_cancel_end_the_round():
    async def run_scenario(study):
        share_seeds = Keyring.share_seeds
        Keyring.share_seeds = lambda keyring, seed: share_seeds(keyring, bytes(SECRET_SIZE))
        await wait_until(study, lambda: study.checker.state.masked_list, "a decided list")
        await wait_until(study, lambda: study.checker.state.round, "the end of the round", 120)
        Keyring.share_seeds = share_seeds
        assert study.checker.counters["excluded as sum_unrecoverable"] == 4
        await wait_for_full_round(study, 120)

    assert_scenario_passes(run_scenario, 4, parameter_count=2000, secure_aggregation=True)


def test_site_that_shares_a_wrong_seed_stalls_the_round_until_it_restarts():
    async def run_scenario(study):
        share_seeds, site = Keyring.share_seeds, study.sites[3]
        Keyring.share_seeds = lambda keyring, seed: share_seeds(
            keyring, bytes(SECRET_SIZE) if study.get_current_site() is site else seed
        )
        await wait_until(study, lambda: study.checker.state.masked_list, "a decided list")
        await asyncio.sleep(10)
        Keyring.share_seeds = share_seeds
        site.stop_process(loses_power=False)
        study.start_site(site)
        await wait_for_full_round(study, 120)
        assert study.checker.counters["excluded as sum_unrecoverable"] == 4

    assert_scenario_passes(run_scenario, 4, parameter_count=2000, secure_aggregation=True)
