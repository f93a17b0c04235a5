"""Rounds of 600 s, so the grace period is 30 s. The deadline and the seal are at time 0."""

from types import SimpleNamespace

import pytest

from swarmledger.peer.control.cutoff import UploadCutoff


@pytest.fixture
def find_slow_uploads():
    """Return a function of the time and each site's estimate. An estimate of 0 means that the upload is complete."""
    context = SimpleNamespace(
        now=0,
        timeout_seconds=5,
        round=SimpleNamespace(deadline=0),
        state=SimpleNamespace(settings=SimpleNamespace(round_interval_seconds=600)),
    )
    cutoff = UploadCutoff(context)
    cutoff.planned_at = -500

    def review_uploads(now, seconds_left):
        context.now = now
        cutoff.record_announcements(seconds_left)
        current = {
            key: SimpleNamespace(
                received_at=now,
                progress=SimpleNamespace(upload_remaining_fraction=0.5 if seconds else 0, upload_seconds_left=seconds),
            )
            for key, seconds in seconds_left.items()
        }
        return cutoff.find_slow_uploads(seconds_left, current, sealed_at=0)

    return review_uploads


def test_first_estimates_drop_no_upload(find_slow_uploads):
    assert find_slow_uploads(-1, {"a": 0, "b": 0, "c": 500}) == []
    assert find_slow_uploads(0, {"a": 0, "b": 0, "c": 500}) == []
    assert find_slow_uploads(10, {"a": 0, "b": 0, "c": 490}) == ["c"]


def test_upload_that_was_observed_before_the_seal_is_dropped_at_once(find_slow_uploads):
    find_slow_uploads(-60, {"c": 160})
    assert find_slow_uploads(0, {"a": 0, "b": 0, "c": 100}) == ["c"]


def test_dropped_uploads_do_not_lower_the_cutoff(find_slow_uploads):
    estimates = {"a": 0, "b": 0, "c": 0, "d": 60, "e": 60, "f": 900, "g": 950}
    find_slow_uploads(-20, estimates)
    assert find_slow_uploads(0, estimates) == ["g", "f"]
    assert find_slow_uploads(0.1, {key: estimates[key] for key in "abcde"}) == []


def test_upload_that_is_about_to_finish_is_kept_for_one_timeout(find_slow_uploads):
    find_slow_uploads(0, {"a": 0, "b": 0, "c": 31})
    assert find_slow_uploads(29, {"a": 0, "b": 0, "c": 3}) == []
    assert find_slow_uploads(35, {"a": 0, "b": 0, "c": 1}) == ["c"]
