"""A transformer of 202 million parameters that predicts the next byte of installed Python packages. It needs a GPU.

It is first trained on the standard library, once. Each site then fine-tunes it on another package, with a new AdamW in
each round. The last 5% of each package's text is held out.
"""

import importlib.util
import sysconfig
from pathlib import Path

import torch
from safetensors.torch import load_file, save_file
from torch import nn

PACKAGES = ("sympy", "torch", "transformers", "numpy", "networkx")
WIDTH = 1024
LAYER_COUNT = 16
HEAD_COUNT = 16
CONTEXT_LENGTH = 256
BATCH_SIZE = 32
PRETRAINING_STEP_COUNT = 1000
STEP_COUNT = 30
TEST_BATCH_COUNT = 16
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


def read_text(directory):
    paths = [
        path for path in sorted(directory.rglob("*.py")) if "site-packages" not in path.relative_to(directory).parts
    ]
    return torch.frombuffer(bytearray(b"".join(path.read_bytes() for path in paths)), dtype=torch.uint8).to(DEVICE)


class Transformer(nn.Module):
    def __init__(self):
        super().__init__()
        self.tokens, self.positions = nn.Embedding(256, WIDTH), nn.Embedding(CONTEXT_LENGTH, WIDTH)
        options = {"dropout": 0.0, "activation": "gelu", "batch_first": True, "norm_first": True}
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(WIDTH, HEAD_COUNT, 4 * WIDTH, **options) for _ in range(LAYER_COUNT)
        )
        self.norm, self.head = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 256)

    def forward(self, text, generator):
        """Return the loss and the accuracy for one random batch of `text`."""
        starts = torch.randint(len(text) - CONTEXT_LENGTH, (BATCH_SIZE, 1), generator=generator)
        windows = text[(starts + torch.arange(CONTEXT_LENGTH + 1)).to(DEVICE)].long()
        mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT_LENGTH, DEVICE)
        with torch.autocast(DEVICE, torch.bfloat16):
            values = self.tokens(windows[:, :-1]) + self.positions.weight
            for layer in self.layers:
                values = layer(values, mask, is_causal=True)
            logits = self.head(self.norm(values)).flatten(0, 1).float()
        labels = windows[:, 1:].flatten()
        return nn.functional.cross_entropy(logits, labels), (logits.argmax(1) == labels).float().mean()


class LanguageModel:
    def __init__(self, site_count, round_count, seed, data_directory):
        torch.set_num_threads(1)
        torch.manual_seed(0)
        self.round_count, self.seed = round_count, seed
        with torch.device(DEVICE):
            self.network = Transformer()
        if not (path := Path(data_directory, "language-model.safetensors")).exists():
            self._train(read_text(Path(sysconfig.get_path("stdlib"))), PRETRAINING_STEP_COUNT, 4e-4, 0)
            path.parent.mkdir(parents=True, exist_ok=True)
            save_file(self.network.state_dict(), path)
        self.initial_weights = {name: value.numpy() for name, value in load_file(path).items()}
        texts = [read_text(Path(importlib.util.find_spec(name).origin).parent) for name in PACKAGES[:site_count]]
        parts = [text.tensor_split([len(text) * 19 // 20]) for text in texts]
        self.training_texts, self.test_texts = zip(*parts, strict=True)
        self.sample_counts = [len(text) // CONTEXT_LENGTH for text in self.training_texts]
        self._initial_loss = self._score_model(self.initial_weights)[0]

    def train_site(self, weights, site_index, round_number):
        self._load_weights(weights)
        seed = (self.seed * len(PACKAGES) + site_index) * self.round_count + round_number
        self._train(self.training_texts[site_index], STEP_COUNT, 2e-4, seed)
        return {name: value.to("cpu", copy=True).numpy() for name, value in self.network.state_dict().items()}

    def evaluate_model(self, weights):
        loss, accuracy = self._score_model(weights)
        return {"accuracy": accuracy, "loss": loss, "initial_loss": self._initial_loss}

    def _load_weights(self, weights):
        self.network.load_state_dict({name: torch.from_numpy(values) for name, values in weights.items()})

    def _score_model(self, weights):
        self._load_weights(weights)
        generator = torch.Generator().manual_seed(0)
        with torch.no_grad():
            scores = [self.network(text, generator) for text in self.test_texts for _ in range(TEST_BATCH_COUNT)]
        return torch.tensor(scores).mean(0).tolist()

    def _train(self, text, step_count, rate, seed):
        generator = torch.Generator().manual_seed(seed)
        optimizer = torch.optim.AdamW(self.network.parameters(), rate, fused=True)
        scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, rate, step_count, cycle_momentum=False)
        for _ in range(step_count):
            optimizer.zero_grad()
            self.network(text, generator)[0].backward()
            nn.utils.clip_grad_norm_(self.network.parameters(), 1.0)
            optimizer.step()
            scheduler.step()
