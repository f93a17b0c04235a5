"""Frozen local tensors are the same at every site, and trained ones survive a restart. The peers are real."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402
from torch import nn  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback, load_model, save_model  # noqa: E402
from tests.client.model_studies import create_lora_model, get_error, train_model, write_masked_language_model  # noqa: E402
from tests.support.cluster import PeerProcess, run_command, run_json_command  # noqa: E402

LORA_PATTERNS = ["*", "!*.lora_*", "!*.modules_to_save.*"]


def create_network(seed, is_frozen=True):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 2))
    model[:2].requires_grad_(not is_frozen)
    return model


def compute_loss(model):
    return model(torch.randn(8, 4)).square().mean()


@pytest.mark.parametrize("is_frozen_at_founding", [True, False])
def test_other_backbone_is_refused_and_the_remedies_work(found_study, tmp_path, is_frozen_at_founding):
    patterns = ["0.*", "1.*"]
    save_model(create_network(0, is_frozen_at_founding), tmp_path / "initial", patterns)
    site = found_study(tmp_path / "initial")[0].path
    with pytest.raises(SwarmLedgerError, match=r"frozen local tensor '0.bias' has other values.*2 of"):
        train_model(create_network(1), site, compute_loss, patterns)
    with pytest.raises(SwarmLedgerError, match=r"'0.bias' is float16 \[4\], but float32 \[4\]"):
        model = create_network(0)
        train_model(nn.Sequential(model[0].half(), *model[1:]), site, compute_loss, patterns)
    train_model(create_network(1), site, compute_loss, [*patterns, "~0.*"], dry_run=True)
    assert train_model(create_network(0), site, compute_loss, patterns).last_outcome.state == "pending"


def test_bundle_successor_and_load_model_identify_the_backbone(found_study, tmp_path):
    patterns, model, other_model = ["0.*", "1.*"], create_network(0), create_network(0)
    other_model[1].running_mean += 1
    save_model(model, tmp_path / "initial", patterns)
    cluster = found_study(tmp_path / "initial")
    site, bundle = cluster[0].path, tmp_path / "bundle.json"
    train_model(model, site, compute_loss, patterns)
    save_model(model, tmp_path / "whole")
    summary = run_json_command("audit", site, "--model", tmp_path / "whole", "--output", bundle)
    assert summary["round"] == 2
    expected_names = ["0.bias", "0.weight", "1.bias", "1.running_mean", "1.running_var", "1.weight"]
    assert [tensor["name"] for tensor in summary["frozen_tensors"]] == expected_names
    run_command("verify", "--bundle", bundle, "--model", tmp_path / "whole")
    run_command("export", site, "--output", tmp_path / "exported")
    save_model(model, tmp_path / "saved", patterns)
    successor = "--continue-from", site, "--round", "2", "--output", tmp_path / "successor.json"
    run_command("genesis", cluster.study_path, site / "member.json", *successor)
    for name, genesis_path in [("saved", None), ("exported", tmp_path / "successor.json")]:
        load_model(create_network(0), tmp_path / name, patterns, genesis_path=genesis_path)
        with pytest.raises(SwarmLedgerError, match=r"'1.running_mean' has other values"):
            load_model(other_model, tmp_path / name, patterns, genesis_path=genesis_path)
    safetensors.torch.save_file(model.state_dict() | {"0.bias": torch.zeros(4)}, tmp_path / "whole")
    assert "'0.bias' differs" in get_error("verify", "--bundle", bundle, "--model", tmp_path / "whole")
    document = json.loads(bundle.read_text())
    document["summary"]["frozen_tensors"].pop()
    bundle.write_text(json.dumps(document))
    assert "'frozen_tensors' differs" in get_error("verify", "--bundle", bundle)


def test_exported_lora_model_equals_the_sites_models(found_study, tmp_path):
    base_path = write_masked_language_model(tmp_path)
    founder_model, deployed_model, *models = (create_lora_model(base_path, seed) for seed in range(4))
    save_model(founder_model, tmp_path / "initial", LORA_PATTERNS)
    cluster, token_ids = found_study(tmp_path / "initial", site_count=2), torch.randint(50, (4, 8))

    def train_site(peer, model):
        train_model(model, peer.path, lambda module: module(token_ids).logits.square().mean(), LORA_PATTERNS)

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(train_site, cluster.peers, models))
    run_command("export", cluster[0].path, "--output", tmp_path / "final")
    load_model(deployed_model, tmp_path / "final", LORA_PATTERNS, genesis_path=cluster[0].path / "genesis.json")
    expected = deployed_model.eval()(token_ids).logits
    assert all(torch.equal(model.eval()(token_ids).logits, expected) for model in models)
    assert not torch.equal(founder_model.eval()(token_ids).logits, expected)
    deployed_model.save_pretrained(tmp_path / "adapter")
    error = get_error("audit", cluster[0].path, "--model", tmp_path / "adapter", "--output", tmp_path / "bundle")
    assert "pooler.dense.bias' of the study's model is missing" in error


@pytest.mark.parametrize("format_version", [2, 3])
def test_random_backbone_that_the_study_does_not_record(start_fake_peer, tmp_path, caplog, format_version):
    model = create_lora_model(write_masked_language_model(tmp_path), 0)
    adapter = {name: value for name, value in model.named_parameters() if value.requires_grad}
    peer = start_fake_peer(safetensors.torch.save(adapter))
    peer.format_version = format_version
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, local_tensors=LORA_PATTERNS)
    if format_version == 3:
        with pytest.raises(SwarmLedgerError, match=r"pooler.dense.bias' at random"):
            callback.on_train_begin()
    else:
        callback.on_train_begin()
        assert "pooler.dense.bias' at random" in caplog.text


def test_restarted_trainer_continues_from_its_local_tensors(found_study, tmp_path, monkeypatch):
    patterns, model = ["1.*", "2.*"], create_network(0, is_frozen=False)
    save_model(model, tmp_path / "initial", patterns)
    site = found_study(tmp_path / "initial")[0].path
    train_model(model, site, compute_loss, patterns)

    def restart_trainer(site_directory=site):
        restarted_model = create_network(1, is_frozen=False)
        SwarmCallback(restarted_model, site_directory, sample_count=1, local_tensors=patterns).on_train_begin()
        return restarted_model.state_dict()

    torch.testing.assert_close(restart_trainer(), model.state_dict(), rtol=0, atol=0)
    frozen_model = create_network(1).requires_grad_(False)
    SwarmCallback(frozen_model, site, sample_count=1, local_tensors=patterns).on_train_begin()
    assert torch.equal(frozen_model[2].bias, model[2].bias)
    (path,) = site.glob("local-tensors-*")
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(SwarmLedgerError, match=r"cannot read.*create the empty file"):
        restart_trainer()
    path.unlink()
    with pytest.raises(SwarmLedgerError, match=rf"has contributed before.*{path.stem}\.reset"):
        restart_trainer()
    path.with_suffix(".reset").touch()
    assert torch.equal(restart_trainer()["2.bias"], create_network(1)[2].bias)
    monkeypatch.setenv("SWARMLEDGER_STATE_DIRECTORY", str(tmp_path / "absent"))
    with pytest.raises(SwarmLedgerError, match="set SWARMLEDGER_STATE_DIRECTORY"):
        restart_trainer()


def test_local_tensors_from_an_old_backup_are_refused_until_accepted(found_study, tmp_path):
    patterns, model = ["2.*"], create_network(0, is_frozen=False)
    save_model(model, tmp_path / "initial", patterns)
    site, backups = found_study(tmp_path / "initial")[0].path, []

    def back_up_file(module, round_number):
        (path,) = site.glob("local-tensors-*")
        backups.append((path, path.read_bytes(), module[2].bias.detach().clone()))

    train_model(model, site, compute_loss, patterns, on_merged_model=back_up_file)
    path, content, expected_bias = backups[0]
    path.write_bytes(content)
    with pytest.raises(SwarmLedgerError, match=rf"from round 1, but round 2 has merged.*{path.stem}\.accept"):
        SwarmCallback(model, site, sample_count=1, local_tensors=patterns).on_train_begin()
    path.with_suffix(".accept").touch()
    SwarmCallback(model, site, sample_count=1, local_tensors=patterns).on_train_begin()
    assert torch.equal(model[2].bias, expected_bias)


def test_successor_needs_the_local_tensors_of_its_predecessor(found_study, tmp_path):
    patterns, model = ["2.*"], create_network(0, is_frozen=False)
    save_model(model, tmp_path / "initial", patterns)
    cluster = found_study(tmp_path / "initial")
    old_site = cluster[0].path
    train_model(model, old_site, compute_loss, patterns)
    site, genesis_path, port = tmp_path / "new-site", tmp_path / "successor.json", cluster.ports.reserve(1)
    assert cluster[0].get_status()["trainer"] == "ended"
    run_command("export", old_site, "--output", tmp_path / "last")
    run_command("init", site, "--name", "new", "--address", f"127.0.0.1:{port}")
    options = ["--continue-from", old_site, "--round", 2, "--output", genesis_path]
    run_command("genesis", cluster.study_path, *options, site / "member.json")
    run_command("join", site, genesis_path, "--model", tmp_path / "last")
    cluster.peers.append(PeerProcess(site))
    cluster.start(cluster.peers[1:])
    with pytest.raises(SwarmLedgerError, match="former directory") as refusal:
        train_model(create_network(1, is_frozen=False), site, compute_loss, patterns)
    reset_path = Path(re.search(r"\S+\.reset", str(refusal.value))[0])
    reset_path.touch()
    train_model(create_network(1, is_frozen=False), site, compute_loss, patterns)
    assert list(site.glob("local-tensors-*")) == [reset_path.with_suffix(".safetensors")]


def test_changed_statistics_of_an_unused_layer_without_parameters_are_refused(tmp_path):
    model, patterns = create_network(0), ["0.*", "1.*"]
    model[1] = nn.BatchNorm1d(4, affine=False)
    save_model(model, tmp_path / "model", patterns)
    model[1].running_var += 1
    with pytest.raises(SwarmLedgerError, match=r"lacks the trained local tensors.*1\.running_var"):
        load_model(model, tmp_path / "model", patterns)


@pytest.mark.parametrize("has_weight_buffer", [False, True])
def test_statistics_of_a_frozen_layer_without_parameters_are_compared(tmp_path, has_weight_buffer):
    model, patterns = create_network(0), ["0.*", "1.*"]
    model[1] = nn.BatchNorm1d(4, affine=False)
    if has_weight_buffer:
        del model[1].weight
        model[1].register_buffer("weight", torch.ones(4))
        model[0].requires_grad_(True)
    else:
        # Without a weight, only a layer with pretrained statistics is frozen.
        model[1].running_mean += 1
    save_model(model, tmp_path / "model", patterns)
    model[1].running_var += 1
    with pytest.raises(SwarmLedgerError, match=r"'1.running_var' has other values"):
        load_model(model, tmp_path / "model", patterns)


class WeightedLoss(nn.Module):
    def __init__(self, class_weight):
        super().__init__()
        self.alpha = nn.Parameter(torch.tensor(class_weight), requires_grad=False)
        self.register_buffer("prior", torch.tensor(class_weight))
        self.temperature = nn.Parameter(torch.tensor(class_weight))


def create_weighted_model(class_weight):
    model = nn.Sequential(nn.Linear(4, 2), WeightedLoss(class_weight))
    model.class_weight = nn.Parameter(torch.tensor(class_weight), requires_grad=False)
    return model


@pytest.mark.parametrize("has_whole_state", [False, True])
@pytest.mark.parametrize("patterns", [(), "class_weight"])
def test_site_specific_parameters_are_kept_or_reported(
    start_fake_peer, serialize_model, caplog, has_whole_state, patterns
):
    founder_model, model = create_weighted_model(1.0), create_weighted_model(30.0)
    whole_state = safetensors.torch.save(founder_model.state_dict())
    peer = start_fake_peer(whole_state if has_whole_state else serialize_model(founder_model, patterns))
    # The whole state has the founder's values of the loss's frozen parameter.
    site_patterns = ([patterns] if patterns else []) + (["1.alpha"] if has_whole_state else [])
    SwarmCallback(model, peer.site_directory, sample_count=1, local_tensors=site_patterns).on_train_begin()
    assert (model[1].alpha, model[1].prior, model[1].temperature) == (30, 30, 1)
    assert model.class_weight == (30 if patterns else 1)
    assert ("(class_weight)" in caplog.text) == (not patterns)
    assert all(tensor.sha256 is None for tensor in peer.catalog.local_tensors)
