"""Published models on real peers: their copies and scores survive wipes, and respect the disk's limits."""

import hashlib

import numpy as np
import pytest
import safetensors.numpy

from harness import HarnessError
from swarmledger import Client
from swarmledger.client.http import ApiConnection
from swarmledger.client.model import format_model_path
from swarmledger.errors import RequestError
from swarmledger.tuning import FREE_SPACE_MARGIN_BYTES
from tests.support.cluster import compute_update, create_weights, run_json_command, wait_until
from tests.support.consortium import Consortium

NAME = "größe {1}/local ?#"


def publish_weights(peer, weights, path, name=NAME):
    safetensors.numpy.save_file(weights, path, metadata={"ignored": "text"})
    return run_json_command("model", "publish", peer.path, path, "--name", name, "--all-tensors")


def assert_weights(client, expected, name=NAME):
    weights = client.get_published_weights(name, 60)
    assert weights.keys() == expected.keys() and all(np.array_equal(weights[key], expected[key]) for key in weights)


def list_scores(models):
    return {model["name"]: {item["member"]: item["metrics"] for item in model["evaluations"]} for model in models}


@pytest.mark.slow
def test_model_and_scores_survive_wipes_and_enter_the_bundle(create_cluster, tmp_path):
    initial_weights = create_weights(300_000)
    cluster = create_cluster(3, weights=initial_weights)
    cluster.start_trainers()
    weights, path = compute_update(initial_weights, "local", 1), tmp_path / "local.safetensors"
    result = publish_weights(cluster[0], weights, path)
    assert result["model_hash"] == hashlib.sha256(safetensors.numpy.save(weights)).hexdigest()
    for index, peer in enumerate(cluster.peers[:2]):
        Client(peer.path).submit_published_evaluation(NAME, {"auc": index / 2}, 40)
        peer.kill()
        peer.wipe()
        peer.start()
        assert_weights(Client(peer.path), weights)
        cluster.wait_for_all_voters()
    for peer in cluster.peers[:2]:
        run_json_command("study", "finish", peer.path)
    for peer in cluster:
        peer.wait_for_state("finished")
    publish_weights(cluster[2], initial_weights, path, "late")
    assert_weights(Client(cluster[1].path), initial_weights, "late")
    Client(cluster[1].path).submit_published_evaluation("late", {"auc": 0.25})
    run_json_command("model", "retract", cluster[0].path, NAME)
    with pytest.raises(RequestError, match="retracted"):
        Client(cluster[0].path).get_published_weights(NAME)

    models = Client(cluster[0].path).list_published_models()
    assert list_scores(models) == {
        NAME: {cluster[0].name: {"auc": 0.0}, cluster[1].name: {"auc": 0.5}},
        "late": {cluster[1].name: {"auc": 0.25}},
    }
    cluster[0].stop()
    assert run_json_command("model", "list", cluster[0].path) == {"models": models, "may_lack_scores": True}
    run_json_command("audit", cluster[0].path, "--model", cluster.model_path, "--output", tmp_path / "bundle.json")
    assert run_json_command("verify", "--bundle", tmp_path / "bundle.json")["published_models"] == models


@pytest.mark.slow
def test_invalid_models_are_refused_and_a_trainer_only_scores(create_cluster, tmp_path, monkeypatch):
    peer, weights, path = create_cluster(1)[0], create_weights(), tmp_path / "model.safetensors"
    publish_weights(peer, weights, path)
    for other_weights, message in (
        (compute_update(weights, "other", 1), "use a new name"),
        (create_weights(8), "in the study's model"),
        ({f"{name}_copy": array for name, array in weights.items()}, "is missing"),
        (weights | {"weight": weights["weight"] * np.float32("nan")}, "weight"),
    ):
        with pytest.raises(HarnessError, match=f"error: .*{message}"):
            publish_weights(peer, other_weights, path)
    connection, content = ApiConnection.from_site(peer.path), safetensors.numpy.save(weights)
    for body, message in ((content[:-1], "bytes"), (bytes(len(content)), "canonical"), (content, "SHA-256")):
        upload = "PUT", f"/v1/models/raw?model_hash={'0' * 64}", {"Content-Length": str(len(body))}, [body]
        with pytest.raises(RequestError, match=message), connection.open_response(*upload):
            pass

    run_json_command("token", "create", peer.path, "--role", "trainer", "--output", tmp_path / "token")
    monkeypatch.setenv("SWARMLEDGER_URL", connection.url)
    monkeypatch.setenv("SWARMLEDGER_TOKEN_FILE", str(tmp_path / "token"))
    assert_weights(Client(), weights)
    Client().submit_published_evaluation(NAME, {"auc": 0.5})
    with pytest.raises(RequestError, match="no model is published"):
        Client().submit_published_evaluation("raw", {"auc": 0.5})
    assert list_scores(Client().list_published_models()) == {NAME: {peer.name: {"auc": 0.5}}}


@pytest.mark.slow
def test_export_verify_and_check_read_a_published_model(create_cluster, tmp_path):
    cluster, path = create_cluster(2), tmp_path / "model.safetensors"
    weights = compute_update(create_weights(), "local", 1)
    model_hash = publish_weights(cluster[0], weights, path, "baseline")["model_hash"]
    export_arguments = "export", cluster[1].path, "--model-hash", model_hash, "--output", tmp_path / "export"
    run_json_command(*export_arguments)
    content = safetensors.numpy.save(weights)
    assert (tmp_path / "export").read_bytes() == content
    stored_paths = [peer.path / "data" / "files" / model_hash for peer in cluster]
    cluster[1].stop()
    for stored_path in stored_paths:
        stored_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    with pytest.raises(HarnessError, match=r"published model 'baseline' .* is corrupt"):
        run_json_command("verify", cluster[1].path)
    with pytest.raises(HarnessError, match="has the SHA-256"):
        run_json_command(*export_arguments)
    stored_paths[1].unlink()
    assert run_json_command("verify", cluster[1].path)["missing_file_hashes"] == [model_hash]
    cluster[1].start()

    def is_loss_reported():
        warnings = cluster[0].request("POST", "/v1/status/check?max_age_seconds=0", timeout_seconds=60)["warnings"]
        return "no online member has the published model 'baseline'" in str(warnings)

    wait_until(is_loss_reported, "the warning")


@pytest.mark.slow
def test_site_without_space_keeps_training_and_deletion_frees_the_files(tmp_path):
    consortium, weights = Consortium(tmp_path, 3), create_weights(250_000)
    try:
        consortium.set_config(consortium[2], max_study_disk_bytes=10**9)
        consortium.start()
        study = consortium.create_study("study", weights=weights, retention={"keep_last": 1})
        wait_until(lambda: all(len(peer.get_status()["members"]) == 3 for peer in study), "all members")
        data_path = study[2].path / "data"
        used_bytes = sum(path.stat().st_size for path in data_path.rglob("*"))
        with (data_path / "filler").open("wb") as filler:
            filler.truncate(10**9 - used_bytes - FREE_SPACE_MARGIN_BYTES - 3 * 10**6)
        model_hash = publish_weights(study[0], weights, tmp_path / "local.safetensors")["model_hash"]
        with pytest.raises(RequestError, match="of disk"):
            study[2].request("GET", f"{format_model_path(NAME)}/file", timeout_seconds=60)
        study.start_trainers()
        study.wait_for_more_rounds(2)
        (data_path / "filler").unlink()
        assert_weights(Client(study[2].path), weights)
        for peer in study.peers[:2]:
            run_json_command("study", "finish", peer.path)
        for peer in study:
            peer.wait_for_state("finished")
        study.stop_trainers()
        paths = [peer.path / "data" / "files" / model_hash for peer in study]
        assert paths[0].exists() and paths[2].exists()
        proposal_id = run_json_command("study", "delete", study[0].path)["proposal_id"]
        consortium.approve_proposal(proposal_id, consortium.peers[1:])
        wait_until(lambda: not any(path.exists() for path in paths), "the deletion of the published model")
    finally:
        consortium.close()


@pytest.mark.slow
def test_local_buffers_of_a_plain_state_dict_are_not_published(create_cluster, tmp_path):
    torch = pytest.importorskip("torch")
    from swarmledger.torch import save_model

    def create_module(class_weight):
        loss = torch.nn.CrossEntropyLoss(torch.full((3,), class_weight))
        module = torch.nn.ModuleDict({"layer": torch.nn.Linear(50_000, 3), "loss": loss})
        return module, {name: value.numpy() for name, value in module.state_dict().items()}

    (_, initial_weights), (module, weights) = create_module(1.0), create_module(7.0)
    peer, path = create_cluster(1, weights=initial_weights)[0], tmp_path / "model.safetensors"
    expected, arguments = (
        weights | {"loss.weight": initial_weights["loss.weight"]},
        ["model", "publish", peer.path, path],
    )
    safetensors.numpy.save_file(weights, path)
    for options, message in (([], "which tensors stay"), (["--local-tensors", "los"], "matches no tensor")):
        with pytest.raises(HarnessError, match=message):
            run_json_command(*arguments, "--name", "refused", *options)
    run_json_command(*arguments, "--name", "named", "--local-tensors", "loss.*")
    save_model(module, path)
    run_json_command(*arguments, "--name", "recorded")
    for name in ("named", "recorded"):
        assert_weights(Client(peer.path), expected, name)


@pytest.mark.slow
@pytest.mark.parametrize("is_same_site", [True, False])
def test_scores_and_retraction_follow_the_site_after_a_key_replacement(create_cluster, tmp_path, is_same_site):
    cluster = create_cluster(3, start_paused=True)
    publish_weights(cluster[2], create_weights(), tmp_path / "local.safetensors")
    Client(cluster[2].path).submit_published_evaluation(NAME, {"auc": 0.5, "loss": 2})
    cluster[2].kill()
    (new_peer := cluster.add_site(cluster[2].name)).start()
    options = () if is_same_site else ("--site-id", "new")
    for peer in cluster[:2]:
        run_json_command("member", "replace", peer.path, new_peer.name, new_peer.path / "member.json", *options)
    new_peer.wait_for_state("paused")
    Client(new_peer.path).submit_published_evaluation(NAME, {"auc": 0.75})
    expected = [{"auc": 0.75, "loss": 2}] if is_same_site else [{"auc": 0.75}, {"auc": 0.5, "loss": 2}]
    models = Client(cluster[0].path).list_published_models()
    assert list(list_scores(models)[NAME].values()) == expected
    assert run_json_command("model", "list", cluster[0].path)["models"] == models
    if is_same_site:
        with pytest.raises(HarnessError, match=f"only '{new_peer.name}' can retract"):
            run_json_command("model", "retract", cluster[0].path, NAME)
    run_json_command("model", "retract", (new_peer if is_same_site else cluster[0]).path, NAME)
