from types import SimpleNamespace

import pytest

from swarmledger.peer.control.relief import find_late_owners

MODEL_BYTES = 800_000_000
OWNER_COUNT = 20
LATE_UPLOAD = {"upload_remaining_fraction": 1.0, "upload_seconds_left": 4.0}


def create_site(link_mbit=1000, **fields):
    defaults = {"submit_seconds": 1.2, "upload_remaining_fraction": 0.0, "upload_seconds_left": 0.0}
    return SimpleNamespace(link_bytes_per_second=link_mbit and link_mbit * 1e6 / 8, **defaults | fields)


@pytest.mark.parametrize(
    ("usual_fields", "unusual_sites", "expected_keys"),
    [
        ({}, {3: LATE_UPLOAD}, [3]),
        (LATE_UPLOAD, {}, []),
        (LATE_UPLOAD, {3: LATE_UPLOAD | {"submit_seconds": 3.0}}, [3]),
        ({}, {3: {"submit_seconds": 3.0}}, []),
        (LATE_UPLOAD | {"link_mbit": 100}, {3: {"link_mbit": 100, "submit_seconds": 8.0}}, []),
        ({}, {3: LATE_UPLOAD, OWNER_COUNT: {"link_mbit": 30}}, []),
        ({"link_mbit": None}, {3: LATE_UPLOAD | {"link_mbit": None}}, []),
        ({}, dict.fromkeys(range(8), LATE_UPLOAD), [0, 1, 2, 3, 4]),
    ],
    ids=[
        "last_upload",
        "simultaneous_uploads",
        "slow_machine",
        "slow_machine_that_holds_its_inputs",
        "slow_machine_behind_a_slower_link",
        "slow_link_would_upload_again",
        "loopback",
        "at_most_a_quarter",
    ],
)
def test_owner_is_relieved_if_that_saves_time(usual_fields, unusual_sites, expected_keys):
    sites = {key: create_site(**unusual_sites.get(key, usual_fields)) for key in range(OWNER_COUNT + 1)}
    assert find_late_owners(sites, range(OWNER_COUNT), MODEL_BYTES) == expected_keys
