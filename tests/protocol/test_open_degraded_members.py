"""A known issue of the reports of undelivered chunks. The test states the right behavior."""

import pytest

from swarmledger.planning.degraded_members import find_degraded_members


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a report counts against both of its ends")
def test_owners_that_report_two_slow_sources_are_not_degraded():
    """A round ignores the update of a degraded member, even if `min_updates` needs it."""
    assert find_degraded_members({1: [3, 4], 2: [3, 4]}) == {3, 4}
