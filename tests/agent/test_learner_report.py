"""An agent starts no trainer at a learner, but tells the leader that it would."""

from unittest import mock

import pytest

from swarmledger.agent.study import StudyTrainer
from swarmledger.client.http import ApiConnection


@pytest.mark.parametrize(
    ("code", "expected_report"),
    [(None, None), ({"is_approved": False}, None), ({"is_approved": True}, {"state": "waiting", "exit_code": None})],
)
def test_learner_with_approved_code_reports_a_waiting_trainer(code, expected_report, tmp_path):
    trainer = StudyTrainer("study", mock.Mock(), tmp_path, tmp_path / "work", {})
    with mock.patch.object(ApiConnection, "from_site") as create_connection:
        request_json = create_connection.return_value.request_json
        request_json.return_value = {"status": {"state": "learner", "code": code}, "is_viable": False}
        trainer.exchange_status()
        trainer.exchange_status()
    assert request_json.call_args.args[2] == {"report": expected_report}
    assert not trainer.can_start and trainer.create_slot_request() is None
