"""See journal/bug-disk-estimate-assumes-equal-shares.md."""

import pytest

from swarmledger import tuning
from swarmledger.ledger.settings import StudySettings
from swarmledger.merge.codecs import estimate_update_size
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.storage.capacity import estimate_peak_bytes
from swarmledger.storage.differences import compute_difference_capacity


@pytest.mark.parametrize(
    "owner_count",
    [
        24,
        10,
        pytest.param(
            2, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="open ports are not counted")
        ),
    ],
)
def test_estimate_covers_the_inputs_of_an_owner_when_few_members_own_chunks(owner_count):
    layout, member_count = ModelLayout([TensorSpec("weight", "F32", (1_100_000, 1000))]), 72
    settings = StudySettings(name="uneven", round_interval_seconds=600, compression="int8")
    update_bytes = estimate_update_size(layout, "int8")
    required_bytes = 3 * layout.file_size + tuning.KEPT_DIFFERENCE_COUNT * compute_difference_capacity(layout, "int8")
    required_bytes += update_bytes + (member_count - 1) * update_bytes // owner_count
    assert estimate_peak_bytes(layout, settings, member_count) >= required_bytes
