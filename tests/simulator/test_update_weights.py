"""A list that the members merge before a distant update is signed is merged again, with the step's scale."""

import asyncio
import hashlib

import safetensors.numpy

from simulator.checker import Submission
from simulator.reference import train_model
from swarmledger.peer.submission import UpdateRequest, submit_update
from tests.simulator.scenarios import assert_scenario_passes, get_latest_entry, wait_for_more_rounds, wait_until
from tests.simulator.test_predicted_lists import (
    MEMBER_COUNT,
    STUDY,
    count_peers_with_merged_chunks,
    each_group_count,
    stop_trainer_after_a_round,
)


@each_group_count
def test_predicted_merge_of_a_distant_update_is_not_committed(max_group_size):
    async def run_scenario(study):
        site = await stop_trainer_after_a_round(study)
        state, may_finish = study.checker.state, asyncio.Event()
        tensors = train_model(study.checker.models[-1], site.generator)
        # The distance bound alone would reject the predicted merge of a much longer step.
        tensors["weights"] += 25
        content, fields = safetensors.numpy.save(tensors), (state.round + 1, state.model_hash, 500)
        study.checker.submissions[hashlib.sha256(content).digest()] = Submission(site.key, *fields, tensors)

        async def send_body():
            yield content[:1000]
            yield content[1000:-1]
            await may_finish.wait()
            yield content[-1:]

        await asyncio.sleep(5)
        study.loop.start_task(site.process, submit_update(site.peer, UpdateRequest(*fields), send_body()))
        await wait_until(study, lambda: count_peers_with_merged_chunks(study), "the predicted merge")
        await asyncio.sleep(2)
        may_finish.set()
        await wait_for_more_rounds(study, 1)
        # The checker has compared the model with the reference's.
        updates = get_latest_entry(study).updates
        assert len(updates) == MEMBER_COUNT and site.key in state.contribution_rule.compute_weight_limits(updates)

    assert_scenario_passes(run_scenario, max_group_size=max_group_size, **STUDY | {"parameter_count": 100_000})
