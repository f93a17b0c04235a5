"""The rules of published models and their scores."""

import msgspec
import pytest

from swarmledger.ledger.commands import published_models
from swarmledger.ledger.commands.model_records import PublishModel, RetractModel, ScoreModel
from swarmledger.ledger.commands.published_models import describe_published_model
from swarmledger.ledger.encoding import LedgerError, encode_value, hash_value
from swarmledger.ledger.governance import RemoveMember
from swarmledger.ledger.shared_files import FileId, FileIndex
from swarmledger.ledger.state import Checkpoint, create_checkpoint
from tests.ledger.builders import Study, hash_text

PUBLICATION = PublishModel("baseline", hash_text("baseline"), 100)


def list_required_files(study):
    (index := FileIndex(study.history)).index_files((), study.history.state.command_state)
    return list(index.required_ids)


def test_each_metric_keeps_its_last_score_through_a_checkpoint():
    study = Study()
    study.commit_operation([0], PUBLICATION)
    study.commit_operation([2, 1], ScoreModel("baseline", 40, {"auc": 0.5, "loss": 2.0}))
    study.commit_operation([1], ScoreModel("baseline", None, {"auc": 0.75}))
    checkpoint = msgspec.msgpack.decode(encode_value(create_checkpoint(study.state)), type=Checkpoint)
    assert hash_value(checkpoint) == study.state.checkpoint_hash
    first, second = describe_published_model(*checkpoint.command_state.published_models)["evaluations"]
    assert (first["metrics"], first["sample_counts"]) == ({"auc": 0.75, "loss": 2.0}, {"auc": None, "loss": 40})
    assert second == {"member": study.records[2].name, "sample_count": 40, "metrics": {"auc": 0.5, "loss": 2.0}}


def test_name_keeps_its_model_and_only_a_publisher_or_its_successors_retract_it():
    study = Study(4)
    study.commit_operation([3], PUBLICATION)
    expected = study.state.command_state.published_models
    for operation in (
        PublishModel("baseline", hash_text("other"), 100),
        RetractModel("baseline"),
        ScoreModel("unknown", None, {"auc": 1.0}),
    ):
        study.commit_operation([1], operation)
        assert study.state.command_state.published_models == expected
    study.commit_operation([3], RetractModel("baseline"))
    study.commit_operation([1], PUBLICATION)
    assert not list_required_files(study)
    study.commit_operation([3], PUBLICATION)
    study.commit_change(RemoveMember(study.records[3].name, study.keys[3]))
    assert list_required_files(study) == [FileId(PUBLICATION.model_hash, 100)]
    study.commit_operation([1], RetractModel("baseline"))
    assert not list_required_files(study)


def test_limits_refuse_further_models_and_scores(monkeypatch):
    monkeypatch.setattr(published_models, "MAX_STORED_MODEL_COUNT", 1)
    monkeypatch.setattr(published_models, "MAX_STATE_BYTES", 200)
    study = Study()
    study.commit_operation([0], PUBLICATION)
    for operation, message in (
        (PublishModel("second", hash_text("second"), 100), "retract one"),
        (ScoreModel("baseline", None, {f"metric-{index}": 0.0 for index in range(10)}), "200 bytes"),
    ):
        with pytest.raises(LedgerError, match=message):
            published_models.change_models(
                study.state, study.state.command_state.published_models, study.keys[0], operation
            )
    with pytest.raises(LedgerError, match="finite"):
        study.commit_operation([0], ScoreModel("baseline", None, {"auc": float("nan")}))
