from types import SimpleNamespace

import pytest

from swarmledger.ledger.settings import StudySettings
from swarmledger.protocol.deadlines import compute_common_lead_seconds, compute_lead_seconds


@pytest.mark.parametrize(
    ("submit_seconds", "upload_seconds", "expected_seconds"),
    [
        pytest.param(1.5, 15.0, 17.0, id="slow link hides the submission"),
        pytest.param(1.5, 100.0, 110.0, id="long upload gets a tenth of its time"),
        pytest.param(1.5, 0.5, 3.5, id="submission hides a fast link"),
        pytest.param(0.0, 0.5, 6.0, id="first submission is assumed to be slow"),
    ],
)
def test_lead_is_the_margin_and_the_longer_of_submission_and_upload(submit_seconds, upload_seconds, expected_seconds):
    settings = StudySettings(name="study", round_interval_seconds=600.0)
    lead_seconds = compute_lead_seconds(settings, 2**30, submit_seconds, upload_seconds, is_deferred=False)
    assert lead_seconds == pytest.approx(expected_seconds)


@pytest.mark.parametrize(
    ("submit_seconds", "upload_seconds", "expected_seconds"), [(1.5, 15.0, 18.5), (1.5, 100.0, 111.5), (0.0, 5.0, 11.0)]
)
def test_lead_of_a_deferred_upload_includes_the_whole_submission(submit_seconds, upload_seconds, expected_seconds):
    settings = StudySettings(name="study", round_interval_seconds=600.0)
    lead_seconds = compute_lead_seconds(settings, 2**30, submit_seconds, upload_seconds, is_deferred=True)
    assert lead_seconds == pytest.approx(expected_seconds)


@pytest.mark.parametrize(
    ("rates", "is_secure", "expected_seconds"),
    [
        pytest.param([100, 100, 30, 30, 10], False, 44.0, id="slowest link of the fastest majority"),
        pytest.param([100, 100, 1, 1, 1], False, 75.0, id="at most an eighth of the interval"),
        pytest.param([None, None, None], False, 0.0, id="loopback"),
        pytest.param([100, 100, 30, 30, 10], True, 0.0, id="secure round"),
    ],
)
def test_common_lead_is_the_download_of_the_median_member(rates, is_secure, expected_seconds):
    settings = StudySettings(name="study", round_interval_seconds=600.0, secure_aggregation=is_secure)
    observations = [SimpleNamespace(progress=SimpleNamespace(link_bytes_per_second=rate)) for rate in rates]
    assert compute_common_lead_seconds(settings, 1200, observations) == pytest.approx(expected_seconds)
