"""Only trainers with the study's `preprocessing_fingerprint` train and score."""

import importlib

import numpy as np
import pytest

from swarmledger import Client
from swarmledger.client.http import ApiConnection
from swarmledger.client.update import Update
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.preprocessing import hash_preprocessing
from tests.support.cluster import run_command, wait_until

STUDY_FINGERPRINT, OTHER_FINGERPRINT = (hash_preprocessing({"spacing": [value, 1.0]}) for value in (1.0, 2.5))


def test_fingerprint_depends_on_values_and_not_on_key_order():
    fingerprint = hash_preprocessing({"spacing": np.array([1.0, 2.0]), "window": {"low": np.int64(0), "high": 9}})
    assert fingerprint == hash_preprocessing({"window": {"high": 9, "low": 0}, "spacing": (1.0, np.float64(2))})
    values = [None, float("nan"), float("inf"), 1, "1", [1, 2], [2, 1]]
    assert len(set(map(hash_preprocessing, values))) == len(values)
    with pytest.raises(SwarmLedgerError, match="got a function"):
        hash_preprocessing({"transform": lambda scan: scan})
    with pytest.raises(TypeError, match="hash_preprocessing"):
        Client("site", preprocessing_fingerprint={"spacing": 1})


def test_other_preprocessing_gets_no_task_update_or_score(create_cluster):
    cluster = create_cluster(1, preprocessing_fingerprint=STUDY_FINGERPRINT, close_early=True)
    site = cluster[0].path
    client = Client(site, preprocessing_fingerprint=STUDY_FINGERPRINT)
    task = next(client.iter_tasks())
    update = Update(client.get_model(), task.weights, 1)
    for fingerprint in (None, OTHER_FINGERPRINT):
        other_client = Client(site, preprocessing_fingerprint=fingerprint)
        for function, *arguments in (
            (other_client.poll_task,),
            (next, other_client.iter_tasks()),
            (other_client.submit_evaluation, 0, {"dice": 0.0}),
            (update.upload, ApiConnection.from_site(site), fingerprint),
        ):
            with pytest.raises(RequestError, match=f"but the study's is '{STUDY_FINGERPRINT}'") as refusal:
                function(*arguments)
            assert refusal.value.code == "preprocessing_mismatch"
    assert (client.get_outcome(1), client.get_evaluations(0)) == (None, [])
    task.submit({name: value + 1 for name, value in task.weights.items()}, 1)
    cluster.wait_for_round(1)
    client.submit_evaluation(1, {"dice": 0.8})
    assert (client.get_outcome(1).state, len(client.get_evaluations(1))) == ("merged", 1)


def test_declared_fingerprint_is_refused_until_the_study_has_it(create_cluster):
    site = create_cluster(1)[0].path
    client = Client(site, preprocessing_fingerprint=STUDY_FINGERPRINT)
    task = next(Client(site).iter_tasks())
    for function, *arguments in (
        (next, client.iter_tasks()),
        (client.submit_evaluation, 0, {"dice": 0.0}),
        (Update(client.get_model(), task.weights, 1).upload, ApiConnection.from_site(site), STUDY_FINGERPRINT),
    ):
        with pytest.raises(RequestError, match="study set SITE_DIR preprocessing_fingerprint="):
            function(*arguments)
    run_command("study", "set", site, f"preprocessing_fingerprint={STUDY_FINGERPRINT}")
    wait_until(lambda: client.get_status()["preprocessing_fingerprint"] == STUDY_FINGERPRINT, "the setting")
    assert next(client.iter_tasks()).round == 2


@pytest.mark.slow
@pytest.mark.parametrize("framework", ["torch", "lightning", "transformers"])
def test_callback_declares_its_fingerprint(found_study, tmp_path, framework):
    package = pytest.importorskip(framework)
    from swarmledger.torch import save_model
    from tests.client.model_studies import train_model
    from tests.client.test_lightning import LOADER, CounterModule
    from tests.client.transformers_trainer import Counter, create_trainer

    def run_trainer(fingerprint):
        if framework == "torch":
            return train_model(Counter(), site, lambda model: model.weight.sum(), preprocessing_fingerprint=fingerprint)
        callback_class = importlib.import_module(f"swarmledger.{framework}").SwarmCallback
        callbacks = [callback_class(site, sample_count=1, preprocessing_fingerprint=fingerprint)]
        if framework == "transformers":
            return create_trainer(tmp_path, callbacks).train()
        trainer = package.Trainer(callbacks=callbacks, max_steps=4, logger=False, default_root_dir=tmp_path)
        return trainer.fit(CounterModule(), LOADER)

    save_model(CounterModule() if framework == "lightning" else Counter(), tmp_path / "initial")
    site = found_study(tmp_path / "initial", preprocessing_fingerprint=STUDY_FINGERPRINT)[0].path
    with pytest.raises(SwarmLedgerError, match=f"preprocessing_fingerprint is '{OTHER_FINGERPRINT}'"):
        run_trainer(OTHER_FINGERPRINT)
    run_trainer(STUDY_FINGERPRINT)
    assert Client(site).get_status()["committed_round"] == 2
