"""The allocation of narrow updates. An 8-bit upload takes 4 s on a slow link, and 0.4 s on a fast one."""

import random

import pytest

from swarmledger.ledger.narrow_updates import compute_variance_ratio
from swarmledger.planning.code_widths import PLANNED_VARIANCE_RATIO, allocate_code_bits
from swarmledger.protocol.reports import UploadProfile


def create_upload(seconds, lead_seconds=0.0, bytes_per_code_bit=1000):
    return UploadProfile(8000, bytes_per_code_bit, lead_seconds, 8000 / seconds, 8000 / seconds)


FAST_UPLOADS = {f"fast-{index}": create_upload(0.4) for index in range(5)}


@pytest.mark.parametrize(
    ("uploads", "shares", "expected_widths"),
    [
        ({"a": create_upload(4)}, {"a": 1e-5}, {"a": 3}),
        ({"a": create_upload(4)}, {"a": 1e-3}, {"a": 5}),
        ({"a": create_upload(4)}, {"a": 0.5}, {}),
        ({"a": create_upload(4)}, {}, {}),
        ({"a": create_upload(4), "b": create_upload(4)}, {"a": 1e-5, "b": 0.5}, {}),
        ({"a": create_upload(4), "b": create_upload(4)}, {"a": 1e-5}, {}),
        ({"a": create_upload(4), "b": create_upload(3)}, {"a": 1e-5, "b": 0.5}, {"a": 6}),
        ({"a": create_upload(4), "b": create_upload(2)}, {"a": 1e-5, "b": 1e-5}, {"a": 3, "b": 6}),
        ({"a": create_upload(4), "b": create_upload(4, lead_seconds=9)}, {"a": 1e-5, "b": 0.5}, {"a": 3}),
        ({"a": create_upload(4, lead_seconds=3.5)}, {"a": 1e-5}, {}),
        ({"a": create_upload(0.7)}, {"a": 1e-5}, {}),
        ({"a": create_upload(4, bytes_per_code_bit=100)}, {"a": 1e-5}, {}),
    ],
)
def test_site_loses_bits_only_if_that_shortens_the_round(uploads, shares, expected_widths):
    assert allocate_code_bits(FAST_UPLOADS | uploads, shares) == expected_widths


def test_equal_links_keep_8_bits():
    uploads = {index: create_upload(seconds) for index, seconds in enumerate([90, 95, 100, 110, 125, 140])}
    assert allocate_code_bits(uploads, dict.fromkeys(uploads, 1e-6)) == {}


def test_every_allocation_is_within_the_planned_ratio():
    generator, narrow_count = random.Random(0), 0
    for _ in range(300):
        uploads = {key: create_upload(30 ** generator.random(), generator.random()) for key in range(12)}
        shares = {key: 1e-6 ** generator.random() / 12 for key in uploads}
        widths = allocate_code_bits(uploads, shares)
        assert compute_variance_ratio(shares, widths) <= PLANNED_VARIANCE_RATIO
        narrow_count += bool(widths)
    assert narrow_count > 100
