"""Which end the reports of undelivered chunks blame. A round ignores the update of a degraded member."""

from swarmledger.planning.degraded_members import find_degraded_members


def test_owners_that_report_two_slow_sources_are_not_degraded():
    assert find_degraded_members({1: [3, 4], 2: [3, 4]}) == {3, 4}


def test_receiver_whose_probes_pass_is_never_degraded():
    for reports, expected in (({1: [3, 4]}, set()), ({1: [3, 4, 5], 2: [3, 4, 5]}, {3, 4, 5})):
        assert find_degraded_members(reports, reports) == expected


def test_receiver_whose_probes_fail_is_degraded():
    assert find_degraded_members({1: [0, 3, 4]}, {1: [0]}) == {1}
