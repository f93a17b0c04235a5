"""`audit` recognizes the files that the frameworks save, and a study can be founded from them."""

import itertools

import pytest

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")

import msgspec  # noqa: E402
import safetensors.torch  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.ledger.members import Member  # noqa: E402
from swarmledger.ledger.settings import StudySettings  # noqa: E402
from swarmledger.ledger.tensor_catalog import EMPTY_CATALOG  # noqa: E402
from swarmledger.site.founding import create_genesis  # noqa: E402
from swarmledger.site.model_file import ModelFile  # noqa: E402
from swarmledger.torch import load_model, save_model  # noqa: E402
from tests.client.model_studies import TINY_SIZES, create_lora_model, train_model, write_masked_language_model  # noqa: E402
from tests.support.cluster import run_command, run_json_command  # noqa: E402

ARCHITECTURES = {
    "ViTForImageClassification": TINY_SIZES | {"image_size": 8, "patch_size": 4},
    "Dinov2Model": TINY_SIZES | {"image_size": 8, "patch_size": 4},
    "GPT2LMHeadModel": {"vocab_size": 50, "n_embd": 16, "n_layer": 2, "n_head": 2, "n_positions": 50},
    "BertForMaskedLM": TINY_SIZES | {"vocab_size": 50},
    "T5ForConditionalGeneration": {"vocab_size": 50, "d_model": 16, "d_kv": 8, "d_ff": 16, "num_layers": 2},
}


def create_model(class_name):
    """Every tensor gets distinct values, so that an exchange of two changes the model."""
    model_class = getattr(transformers, class_name)
    model = model_class(model_class.config_class(**ARCHITECTURES[class_name]))
    for parameter in model.parameters():
        torch.nn.init.normal_(parameter, std=0.1)
    return model


def describe_study(path, has_catalog=True):
    model = ModelFile(path)
    founder = Member("site", bytes(32), "127.0.0.1:7400", bytes(16))
    genesis = create_genesis(StudySettings(name="study"), [founder], model.layout, model.compute_digest())
    return genesis if has_catalog else msgspec.structs.replace(genesis, tensor_catalog=EMPTY_CATALOG)


def is_recognized(path, genesis):
    try:
        return ModelFile(path, genesis).compute_digest().model_hash == genesis.model_hash
    except SwarmLedgerError:
        return False


@pytest.mark.parametrize("has_catalog", [True, False])
@pytest.mark.parametrize("class_name", ARCHITECTURES)
def test_every_writer_gives_the_same_model(tmp_path, class_name, has_catalog):
    model = create_model(class_name)
    save_model(model, tmp_path / "own")
    model.save_pretrained(tmp_path / "single")
    model.save_pretrained(tmp_path / "sharded", max_shard_size="4KB")
    safetensors.torch.save_file({name: value.clone() for name, value in model.state_dict().items()}, tmp_path / "state")
    assert len(list((tmp_path / "sharded").glob("*.safetensors"))) > 1
    for founding_name in ("own", "single", "sharded"):
        genesis, other_model = describe_study(tmp_path / founding_name, has_catalog), create_model(class_name)
        assert is_recognized(tmp_path / "own", genesis) and is_recognized(tmp_path / "sharded", genesis)
        load_model(other_model, tmp_path / founding_name)
        torch.testing.assert_close(other_model.state_dict(), model.state_dict(), rtol=0, atol=0)
    assert is_recognized(tmp_path / "state", describe_study(tmp_path / "own"))


@pytest.mark.parametrize("has_catalog", [True, False])
@pytest.mark.parametrize("class_name", ["ViTForImageClassification", "GPT2LMHeadModel"])
def test_exchanged_added_or_missing_tensors_are_refused(tmp_path, class_name, has_catalog):
    model = create_model(class_name)
    save_model(model, tmp_path / "own")
    model.save_pretrained(tmp_path / "saved")
    genesis = describe_study(tmp_path / "own", has_catalog)
    tensors = safetensors.torch.load_file(tmp_path / "saved/model.safetensors")
    variants = [
        tensors | {first: tensors[second], second: tensors[first]}
        for first, second in itertools.combinations(tensors, 2)
        if tensors[first].shape == tensors[second].shape and tensors[first].ndim == 2
    ]
    variants.append(tensors | {"lm_head.weight": torch.zeros(50, 16)})
    variants += ({name: value for name, value in tensors.items() if name != omitted} for omitted in tensors)
    for variant in [tensors, *variants]:
        safetensors.torch.save_file(variant, tmp_path / "variant")
        assert is_recognized(tmp_path / "variant", genesis) == (variant is tensors)


@pytest.mark.parametrize("is_founded_by_framework", [False, True])
@pytest.mark.parametrize("kind", ["renamed", "adapter"])
def test_saved_model_of_a_real_study_is_audited(found_study, tmp_path, kind, is_founded_by_framework):
    if kind == "adapter":
        base_path, inputs = write_masked_language_model(tmp_path), torch.randint(50, (4, 8))
        founder_model, model = (create_lora_model(base_path, seed, modules_to_save=["pooler"]) for seed in (0, 1))
        patterns = ["*", "!*.lora_*", "!*.modules_to_save.*"]
    else:
        founder_model, model = (create_model("ViTForImageClassification") for _ in range(2))
        inputs, patterns = torch.randn(2, 3, 8, 8), ()
    if is_founded_by_framework:
        founder_model.save_pretrained(tmp_path / "initial")
    else:
        save_model(founder_model, tmp_path / "initial", patterns)
    site = found_study(tmp_path / "initial", retention={"keep_last": 1})[0].path

    def save_checkpoint(module, round_number):
        module.save_pretrained(tmp_path / f"checkpoint-{round_number}")

    train_model(model, site, lambda module: module(inputs).logits.sum(), patterns, on_merged_model=save_checkpoint)
    for round_number in (1, 2):
        arguments = "--model", tmp_path / f"checkpoint-{round_number}"
        assert run_json_command("audit", site, *arguments, "--output", tmp_path / "bundle")["round"] == round_number
    run_command("verify", "--bundle", tmp_path / "bundle", *arguments)


def test_fused_tensors_are_refused_and_the_remedy_works(tmp_path):
    config = transformers.Dinov2Config(use_swiglu_ffn=True, image_size=8, patch_size=4, **TINY_SIZES)
    save_model(model := transformers.Dinov2Model(config), tmp_path / "own")
    genesis = describe_study(tmp_path / "own")
    model.save_pretrained(tmp_path / "fused")
    with pytest.raises(SwarmLedgerError, match="save_original_format=False"):
        ModelFile(tmp_path / "fused", genesis)
    model.save_pretrained(tmp_path / "split", save_original_format=False)
    assert is_recognized(tmp_path / "split", genesis)
