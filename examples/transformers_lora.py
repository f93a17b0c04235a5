"""LoRA on a pretrained text encoder with Hugging Face's Trainer. Lines marked `swarm` are added.

Each site downloads the frozen encoder itself, and the study holds only the adapter and the classifier.

python examples/transformers_lora.py --write-initial-model initial.safetensors
python examples/transformers_lora.py SITE_DIR [--output final.safetensors]
"""

import argparse
import random
from pathlib import Path

import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForSequenceClassification, AutoTokenizer, Trainer, TrainingArguments

from swarmledger.demo.scans import get_site_name
from swarmledger.torch import save_model  # swarm
from swarmledger.transformers import SwarmCallback  # swarm

MODEL_NAME = "sentence-transformers/all-MiniLM-L6-v2"
LOCAL_TENSORS = ["*", "!*.lora_*", "!*.modules_to_save.*"]  # swarm
FINDINGS = ["mass", "nodule", "lesion", "opacity", "cyst", "calcification"]
ORGANS = ["liver", "left lung", "right kidney", "pancreas", "thyroid", "spleen"]
TEMPLATES_BY_LABEL = [
    ["No {} is seen in the {}.", "The earlier {} in the {} has resolved.", "A {} of the {} is ruled out."],
    ["A new {} is seen in the {}.", "The earlier {} in the {} has grown.", "A {} of the {} is confirmed."],
]


def create_model():
    model = AutoModelForSequenceClassification.from_pretrained(MODEL_NAME, num_labels=2)
    return get_peft_model(model, LoraConfig(task_type="SEQ_CLS", r=8, lora_alpha=16, target_modules=["query", "value"]))


def load_dataset(tokenizer, site_name, split, report_count):
    """Generate synthetic radiology findings. A real trainer reads its site's data here."""
    generator = random.Random(f"{site_name}/{split}")
    dataset = []
    for label in generator.choices([0, 1], k=report_count):
        text = generator.choice(TEMPLATES_BY_LABEL[label]).format(generator.choice(FINDINGS), generator.choice(ORGANS))
        dataset.append({**tokenizer(text), "labels": label})
    return dataset


def train_site(arguments):
    site_name = get_site_name(arguments.site_directory)
    tokenizer = AutoTokenizer.from_pretrained(MODEL_NAME)
    dataset = load_dataset(tokenizer, site_name, "train", 96)
    validation_batch = tokenizer.pad(load_dataset(tokenizer, site_name, "validation", 48), return_tensors="pt")

    def compute_metrics(model):
        batch = validation_batch.to(model.device)
        return {"accuracy": (model(**batch).logits.argmax(dim=1) == batch["labels"]).float().mean()}

    callback = SwarmCallback(  # swarm
        arguments.site_directory,
        sample_count=len(dataset),
        evaluate_model=compute_metrics,
        evaluation_sample_count=len(validation_batch["labels"]),
        local_tensors=LOCAL_TENSORS,
    )
    training_arguments = TrainingArguments(
        output_dir=f"transformers-runs/{site_name}", learning_rate=0.003, disable_tqdm=True, report_to=[]
    )
    trainer = Trainer(
        create_model(),
        training_arguments,
        train_dataset=dataset,
        processing_class=tokenizer,
        callbacks=[callback],  # swarm
    )
    trainer.train()
    if trainer.is_world_process_zero():
        print(f"final model: accuracy {callback.swarm.base_model_metrics['accuracy']:.3f}")
        if arguments.output:
            save_model(trainer.model, arguments.output, LOCAL_TENSORS)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("site_directory", nargs="?", type=Path, help="default: SWARMLEDGER_URL, which the agent sets")
    mode.add_argument("--write-initial-model", metavar="FILE", help="write the untrained adapter and exit")
    parser.add_argument("--output", metavar="FILE", help="write the final adapter")
    arguments = parser.parse_args()
    torch.manual_seed(0)
    # The network is small, and a trial runs several trainers on one machine.
    torch.set_num_threads(1)
    if arguments.write_initial_model:
        save_model(create_model(), arguments.write_initial_model, LOCAL_TENSORS)
    else:
        train_site(arguments)


if __name__ == "__main__":
    main()
