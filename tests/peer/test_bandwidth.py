import asyncio
import itertools

import pytest

from swarmledger.protocol.requests import ProbeRequest
from swarmledger.round.upload import Upload
from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transfer.probe import LinkProbe
from swarmledger.transport.rpc import RpcError


@pytest.mark.parametrize(("model_bytes", "is_paced"), [(2**20, False), (2**26, True)])
def test_download_sets_the_pace_only_for_a_measurable_model(model_bytes, is_paced):
    bandwidth = BandwidthEstimator(model_bytes)
    bandwidth.record_download(0, 0.0)
    bandwidth.record_download(model_bytes, 32.0)
    bandwidth.open_round()
    assert bandwidth.download_rate == model_bytes / 32
    assert bandwidth.capacity == (model_bytes / 32 if is_paced else 0)


def test_small_update_is_sampled_apart_from_the_waits_of_its_round():
    bandwidth = BandwidthEstimator(800_000_000)
    bandwidth.update_bytes = 52_000_000
    for total_byte_count, now in [(0, 0.0), (20_000_000, 0.2), (52_000_000, 2.0), (104_000_000, 4.0)]:
        bandwidth.record_download(total_byte_count, now)
    assert bandwidth.download_rate == pytest.approx(100_000_000)


@pytest.mark.parametrize(("early_chunk_count", "expected_rate"), [(0, 1000), (70, None)])
def test_upload_is_measured_only_if_most_of_it_follows_the_signature(early_chunk_count, expected_rate):
    bandwidth = BandwidthEstimator(2**26)
    bandwidth.record_probe(5000)
    upload = Upload(b"site", 100, bandwidth)
    upload.set_owners(dict.fromkeys(range(100), b"owner"))
    upload.record_sent_chunks([*range(early_chunk_count)], b"owner", 1000 * early_chunk_count, 0.0)
    upload.start_measurement()
    for index in range(early_chunk_count, 100):
        upload.record_sent_chunks([index], b"owner", 1000, float(index))
    assert bandwidth.upload_rate == expected_rate


def test_upload_rate_includes_the_other_studies_but_the_remaining_time_does_not():
    bandwidth, other_byte_counts = BandwidthEstimator(2**26), itertools.count(10**6, 7000)
    upload = Upload(b"site", 100, bandwidth, lambda: next(other_byte_counts))
    upload.set_owners(dict.fromkeys(range(100), b"owner"))
    upload.start_measurement()
    for index in range(100):
        upload.record_sent_chunks([index], b"owner", 1000, float(index))
        if index == 49:
            assert upload.estimate_remaining_seconds(100_000, 49.0) == 50
    assert bandwidth.upload_rate == 8000


def test_probes_are_answered_up_to_two_models_per_round_and_each_neighbor_gets_its_share():
    async def send_probes():
        probe = LinkProbe(None, None, None, model_bytes=10_000)
        for _ in range(2):
            for _ in range(21):
                assert probe.serve_request(b"fast", ProbeRequest(bytes(1000)), 2) == bytes(1000)
            with pytest.raises(RpcError, match="21000 bytes in this round"):
                probe.serve_request(b"fast", ProbeRequest(bytes(1000)), 2)
            for _ in range(5):
                assert probe.serve_request(b"slow", ProbeRequest(bytes(1000)), 2) == bytes(1000)
            with pytest.raises(RpcError, match="26000 bytes in this round"):
                probe.serve_request(b"slow", ProbeRequest(bytes(1000)), 2)
            probe.open_round()

    asyncio.run(send_probes())


@pytest.mark.parametrize(
    ("download_rate", "expected_rate"),
    [
        pytest.param(60e6, 110e6, id="short transfer keeps the probed rate"),
        pytest.param(40e6, 80e6, id="short transfer bounds it"),
        pytest.param(10e6, 10e6, id="long transfer replaces it"),
    ],
)
def test_link_rate_after_a_round_with_a_small_update(download_rate, expected_rate):
    bandwidth = BandwidthEstimator(800_000_000)
    bandwidth.update_bytes = 52_000_000
    bandwidth.record_probe(110e6)
    bandwidth.record_download(0, 0.0)
    bandwidth.record_download(52_000_000, 52_000_000 / download_rate)
    bandwidth.open_round()
    assert bandwidth.link_rate == pytest.approx(expected_rate)


def test_download_lowers_the_link_rate_at_once_only_after_a_round_with_a_full_share():
    bandwidth = BandwidthEstimator(4_000_000_000)
    bandwidth.record_probe(100e6)
    for had_full_share, expected_rate in [(False, 95e6), (False, 90.25e6), (True, 30e6)]:
        bandwidth.record_idle_link()
        bandwidth.record_download(0, 0.0)
        bandwidth.record_download(300_000_000, 10.0)
        bandwidth.open_round(had_full_share=had_full_share)
        assert bandwidth.link_rate == pytest.approx(expected_rate)


def test_upload_does_not_count_the_moved_chunks_that_an_heir_skips():
    upload = Upload(b"site", 10, BandwidthEstimator(10**9))
    upload.set_owners({index: b"heir" if index % 2 else b"slow" for index in range(10)})
    upload.set_owners(dict.fromkeys(range(10), b"heir"))
    upload.record_sent_chunks([7], b"heir", 1, 0.0)
    assert upload.remaining_fraction == 0.9
    upload.record_sent_chunks([6], b"heir", 1, 0.0)
    assert upload.remaining_fraction == 0.5


def test_download_that_is_shorter_than_a_sample_replaces_the_rate_of_an_outage():
    bandwidth = BandwidthEstimator(8_000_000)
    for started_at, seconds in [(0.0, 80.0), (100.0, 0.05)]:
        bandwidth.record_idle_link()
        bandwidth.record_download(0, started_at)
        bandwidth.record_download(8_000_000, started_at + seconds)
        bandwidth.open_round()
    assert bandwidth.link_rate == bandwidth.capacity == pytest.approx(8_000_000 / 0.15)
