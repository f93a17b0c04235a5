"""The checker's consortium mode passes on real peers, and each of its own checks fails on a doctored history."""

import pytest

from checker.consortium.analysis import analyze_consortium
from checker.history import find_histories, read_events
from tests.checker.test_real_peers import run_checker

pytestmark = [pytest.mark.slow, pytest.mark.long_running]


def list_failed_checks(events):
    return {violation.check for violation in analyze_consortium(events, merge_limit=2).violations}


def test_consortium_passes_and_doctored_histories_fail(tmp_path):
    options = "--studies", 2, "--peers", 4, "--seconds", 1, "--parameters", 2000, "--faults", "wipe,restore,kill"
    assert run_checker("run", "--directory", tmp_path, *options) == 0
    events = read_events(find_histories([tmp_path]))

    def change_last_event(event_type, **fields):
        last = [event for event in events if event["type"] == event_type and "study" in event][-1]
        return [event | fields if event is last else event for event in events]

    assert list_failed_checks(change_last_event("isolation", found=["secret"])) == {"isolation"}
    assert "model_bytes" in list_failed_checks(change_last_event("model", model_hash="0" * 16))
    for event_type in ("consent", "invitation"):
        kept = [event for event in events if (event["type"], event.get("site")) != (event_type, "site-0004")]
        assert list_failed_checks(kept) == {"consent"}
    without_admission = [
        event for event in events if "study" in event or event["type"] != "entry" or not event["entry"]["changes"]
    ]
    assert "consent" in list_failed_checks(without_admission)
