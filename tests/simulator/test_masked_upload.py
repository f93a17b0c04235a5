"""A site masks its update ahead of the requests. The simulator compares every merge with the reference."""

import msgspec

from swarmledger import tuning
from swarmledger.merge.ring.scale import decode_scale, encode_scale
from swarmledger.round.secure.update import MaskedUpdate
from tests.simulator.coalition import Recording
from tests.simulator.scenarios import assert_scenario_passes, get_latest_entry, wait_for_full_round, wait_until


async def wait_for_masked_update(study, site):
    """Return the site's aggregation once it has masked a whole update."""

    def has_masked_update():
        aggregation = site.peer.data.session._aggregation
        submission = aggregation._publisher._submission
        return submission and submission.masked.chunks.has_chunks(range(aggregation._ring.chunk_count))

    await wait_for_full_round(study)
    await wait_until(study, lambda: site.peer.history.state.round == study.checker.state.round, "the commit")
    await wait_until(study, has_masked_update, "a masked update")
    return site.peer.data.session._aggregation


def read_served_chunks(aggregation):
    submission = aggregation._publisher._submission
    chunks = aggregation._round.inputs.get_chunks(aggregation.get_object_id(submission.update_id))
    indices = range(aggregation._ring.chunk_count)
    return [bytes(chunk.data) for chunk in chunks.load_chunks(indices)] if chunks.has_chunks(indices) else None


def test_clipped_update_is_never_served_with_its_unclipped_codes():
    async def run_scenario(study):
        # The recording fails if one object ID is served with two payloads.
        recording = Recording(study)
        for _ in range(3):
            await wait_for_full_round(study)
        assert all(update.distance > 1e-6 for update in get_latest_entry(study).updates)
        assert len({upload.round for upload in recording.uploads.values()}) >= 3

    settings = {"secure_aggregation": True, "merge": "clipped_mean", "clip_distance": 1e-6}
    assert_scenario_passes(run_scenario, 4, parameter_count=4000, **settings)


def test_return_to_an_earlier_scale_gives_the_same_masked_chunks():
    async def run_scenario(study):
        aggregation = await wait_for_masked_update(study, study.sites[0])
        publisher = aggregation._publisher
        submission = publisher._submission
        expected_chunks = read_served_chunks(aggregation)
        first_scale = aggregation.scale
        scale = decode_scale(first_scale)
        other_scale = encode_scale(msgspec.structs.replace(scale, steps=[2 * step for step in scale.steps]))
        for aggregation.scale in (other_scale, first_scale):
            aggregation.publish_update(submission)
        assert read_served_chunks(aggregation) is None
        submission._mask_staged_batch(submission.masked, list(range(len(expected_chunks))))
        assert read_served_chunks(aggregation) == expected_chunks
        assert len(set(publisher._self_seeds.values())) >= 2
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, 4, parameter_count=4000, secure_aggregation=True)


def test_masked_chunk_that_is_corrupt_on_the_disk_is_computed_again():
    async def run_scenario(study):
        tuning.SCRATCH_MEMORY_BYTES = 1
        store_payloads = MaskedUpdate.store_payloads
        store_counts = {}

        def store_and_corrupt(masked, payloads):
            store_payloads(masked, payloads)
            if 0 in payloads:
                store_counts[masked] = store_counts.get(masked, 0) + 1
                if store_counts[masked] == 1:
                    stored = masked.chunks.refer_to_chunks([0])[0].data
                    stored.file.write(stored.offset, bytes(8))

        for site in study.sites:
            site.stop_process(loses_power=False)
            study.start_site(site)
        await wait_for_full_round(study)
        MaskedUpdate.store_payloads = store_and_corrupt
        for _ in range(2):
            await wait_for_full_round(study)
        assert sum(count == 2 for count in store_counts.values()) >= len(study.sites)

    assert_scenario_passes(run_scenario, 4, parameter_count=4000, secure_aggregation=True)
