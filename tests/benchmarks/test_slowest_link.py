import pytest

from benchmarks.slowest_link import describe_slowest_link, find_upload_end


def test_upload_ends_before_the_heartbeats_that_follow_it():
    samples = [(0.0, 5000), (1.0, 505_000), (2.0, 1_005_000), (3.0, 1_006_000), (4.0, 1_007_000)]
    assert find_upload_end(samples) == 2.0


def test_figures_are_those_of_the_worst_site_that_adopted_the_model():
    uploads = [
        {"site": 1, "start_time": 80.0, "end_time": 96.0},
        {"site": 2, "start_time": 84.0, "end_time": 99.0},
        {"site": 3, "start_time": 0.0, "end_time": 99.5},
    ]
    adoptions = [{"site": 0, "end_time": 150.0}, {"site": 1, "end_time": 114.0}, {"site": 2, "end_time": 115.0}]
    assert describe_slowest_link(uploads, adoptions, 100.0, 340.0) == {
        "slowest_link_upload_seconds": 16.0,
        "slowest_link_slack_seconds": 1.0,
        "slowest_link_download_seconds": 15.0,
        "slowest_link_idle_seconds": 34.0,
        "slowest_link_training_fraction": pytest.approx(0.9),
    }
