"""The rules accept a change that a majority still requests, and find each kind of change that it does not."""

import pytest

from harness.request_rules import SettingsRequest, find_unrequested_changes

MISTAKE, CORRECTION, WIDER = {"rate": 10}, {"rate": 1}, {"rate": 10, "epochs": 2}


def create_request(values, round_number=1, is_withdrawal=False, is_acknowledged=True):
    return SettingsRequest(values, is_withdrawal, round_number, round_number, is_acknowledged, str(values))


@pytest.mark.parametrize(
    ("later_requests", "changes", "is_valid"),
    [
        ([], [(3, MISTAKE)], True),
        ([create_request(CORRECTION)], [(3, MISTAKE)], False),
        ([create_request(CORRECTION, is_acknowledged=False)], [(3, MISTAKE)], True),
        ([create_request(CORRECTION, round_number=3)], [(3, MISTAKE)], True),
        ([create_request(CORRECTION)], [(2, MISTAKE), (3, CORRECTION)], True),
        ([create_request(MISTAKE, is_withdrawal=True)], [(3, MISTAKE)], False),
        ([], [(2, WIDER), (3, MISTAKE)], False),
        ([], [(3, CORRECTION)], False),
    ],
)
def test_entry_must_follow_the_last_requests(later_requests, changes, is_valid):
    requests = {name: [create_request(MISTAKE), *later_requests] for name in ("first", "second")}
    assert (not list(find_unrequested_changes(3, requests, changes, 2))) == is_valid
