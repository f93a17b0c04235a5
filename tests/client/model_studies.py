"""Small models and a training loop for the tests of local tensors and saved models."""

import subprocess

import pytest
import torch

from swarmledger.torch import SwarmCallback
from tests.support.cluster import COMMAND

TINY_SIZES = {"hidden_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2, "intermediate_size": 16}


def get_error(*arguments):
    result = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True, check=False)
    assert result.returncode == 1, result.stdout
    return result.stderr


def train_model(model, site_directory, compute_loss, local_tensors=(), **options):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    callback = SwarmCallback(model, site_directory, sample_count=1, local_tensors=local_tensors, **options)
    callback.on_train_begin()
    while not callback.should_stop:
        optimizer.zero_grad()
        compute_loss(model).backward()
        optimizer.step()
        callback.on_batch_end()
    callback.on_train_end()
    return callback


def write_masked_language_model(directory):
    """Its checkpoint has no pooler, which a classifier needs."""
    transformers = pytest.importorskip("transformers")
    config = transformers.BertConfig(vocab_size=50, max_position_embeddings=8, **TINY_SIZES)
    transformers.BertForMaskedLM(config).save_pretrained(directory / "base")
    return directory / "base"


def create_lora_model(base_path, seed, **options):
    peft, transformers = pytest.importorskip("peft"), pytest.importorskip("transformers")
    torch.manual_seed(seed)
    model = transformers.AutoModelForSequenceClassification.from_pretrained(base_path)
    return peft.get_peft_model(model, peft.LoraConfig(task_type="SEQ_CLS", **options))
