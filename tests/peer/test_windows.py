from types import SimpleNamespace

import pytest

from swarmledger.transfer.windows import compute_request_bytes, compute_window_bytes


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


@pytest.mark.parametrize(
    ("download_rate", "round_trip_seconds", "expected_bytes"),
    [
        pytest.param(125e6, 0.05, 17.5e6, id="twice the path"),
        pytest.param(20e6, 0.0, 2**20, id="short path gets the minimum"),
        pytest.param(4e6, 0.0, 320_000, id="slow link gets what its router can queue"),
        pytest.param(1e5, 0.0, 3 * 2**16, id="at least three chunks"),
    ],
)
def test_window_follows_the_link(download_rate, round_trip_seconds, expected_bytes):
    layout = SimpleNamespace(chunk_size=2**16)
    assert compute_window_bytes(layout, download_rate, round_trip_seconds) == pytest.approx(expected_bytes)
