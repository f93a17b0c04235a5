import pytest

from swarmledger.ledger.settings import StudySettings
from swarmledger.protocol.deadlines import compute_lead_seconds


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
