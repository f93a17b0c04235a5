import pytest

from swarmledger.transfer.windows import compute_request_bytes


@pytest.mark.parametrize(
    ("share_bytes", "download_rate", "round_trip_seconds", "expected_bytes"),
    [
        pytest.param(320_000, 12e6, 0.0, 40_000, id="small share is split into eight rows"),
        pytest.param(32_000, 12e6, 0.0, 16_384, id="tiny share gets the minimum size"),
        pytest.param(1.3e6, 60e6, 0.05, 300_000, id="long round trip raises the minimum size"),
        pytest.param(12e6, 120e6, 0.05, 1.2e6, id="large share gets 10 ms of the link"),
        pytest.param(float("inf"), 12e6, 0.0, 120_000, id="download without assigned sources"),
        pytest.param(5_000, 0, 0.1, 16_384, id="unmeasured link gets the minimum size"),
        pytest.param(1e6, 100e3, 0.02, 16_384, id="slow link gets the minimum size"),
    ],
)
def test_request_size_follows_the_share_and_the_link(share_bytes, download_rate, round_trip_seconds, expected_bytes):
    assert compute_request_bytes(share_bytes, download_rate, round_trip_seconds) == pytest.approx(expected_bytes)
