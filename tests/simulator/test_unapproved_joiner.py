"""A joiner that nobody has approved gets no model, so its requests for one should become rare."""

import asyncio

from swarmledger.protocol.requests import ModelChunkRequest
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds
from tests.simulator.test_catch_up import intercept_requests
from tests.simulator.test_proposal_requests import start_joiner


def test_unapproved_joiner_backs_off():
    async def run_scenario(study):
        joiner = study.sites[-1]
        chunk_requests = []

        async def record_request(_, request):
            if isinstance(request, ModelChunkRequest):
                chunk_requests.append(request)

        await wait_for_more_rounds(study, 1)
        intercept_requests(study, joiner, record_request)
        start_joiner(study, joiner)
        await asyncio.sleep(60)
        chunk_requests.clear()
        await asyncio.sleep(30)
        assert len(chunk_requests) < 30, f"{len(chunk_requests)} requests in 30 s"

    assert_scenario_passes(run_scenario, 3, joiner_count=1)
