"""Fine-tunes the pretrained DINOv2-small (Meta, Apache 2.0 license; 22M parameters) on Fashion-MNIST."""

import peft
import torch
import transformers
from torch import nn

from benchmarks.fashion_mnist_variants import EvenSites

DEFAULT_MODEL = "facebook/dinov2-small"
IMAGE_SIZE = 56


class Classifier(nn.Module):
    def __init__(self, backbone):
        super().__init__()
        self.backbone = backbone
        self.head = nn.Linear(backbone.config.hidden_size, 10)

    def forward(self, images):
        images = nn.functional.interpolate(images, IMAGE_SIZE, mode="bilinear").expand(-1, 3, -1, -1)
        return self.head(self.backbone(pixel_values=images).pooler_output)


class FullFineTuning(EvenSites):
    """The study's model is the trainable parameters."""

    step_count = 15
    learning_rate = 2e-5
    thread_count = 2
    model_name = DEFAULT_MODEL

    def create_backbone(self):
        return transformers.AutoModel.from_pretrained(self.model_name)

    def create_network(self):
        return Classifier(self.create_backbone())

    def create_optimizer(self, learning_rate):
        groups = [
            {"params": self.network.backbone.parameters()},
            {"params": self.network.head.parameters(), "lr": 1e-3},
        ]
        return torch.optim.AdamW(groups, learning_rate, fused=True)

    def export_weights(self):
        return {
            name: item.detach().numpy().copy() for name, item in self.network.named_parameters() if item.requires_grad
        }

    def import_weights(self, weights):
        for name, values in weights.items():
            self.network.get_parameter(name).data.copy_(torch.tensor(values))


class LoraFineTuning(FullFineTuning):
    """Adapters of rank 8 on every linear layer of the backbone."""

    learning_rate = 5e-4

    def create_backbone(self):
        return peft.get_peft_model(super().create_backbone(), peft.LoraConfig(r=8, target_modules="all-linear"))
