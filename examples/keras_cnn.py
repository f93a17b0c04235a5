"""A tumor detector in Keras, trained by a study through `swarmledger.Client`. KERAS_BACKEND defaults to torch.

python examples/keras_cnn.py --write-initial-model initial.safetensors
python examples/keras_cnn.py SITE_DIR [--output final.safetensors]
"""

import argparse
import math
import os
import time
from pathlib import Path

from safetensors.numpy import save_file

from swarmledger import Client
from swarmledger.demo.model import compute_auc
from swarmledger.demo.scans import SCAN_SIZE, create_site_profile, generate_dataset, get_site_name

os.environ.setdefault("KERAS_BACKEND", "torch")
# The network is small, and a trial runs several trainers on one machine.
os.environ.setdefault("OMP_NUM_THREADS", "1")

import keras

LEARNING_RATE = 0.005


class RoundLimit(keras.callbacks.Callback):
    """Ends `fit` at the study's step limit, or when only `reserve_seconds` of the round are left."""

    def __init__(self, task, reserve_seconds):
        super().__init__()
        self.step_count = 0
        self._task = task
        self._reserve_seconds = reserve_seconds

    def on_train_batch_end(self, batch, logs=None):
        self.step_count += 1
        if self.step_count == self._task.max_steps or self._task.seconds_left <= self._reserve_seconds:
            self.model.stop_training = True


def create_model():
    # The layers' names become the tensors' names, so they must not depend on Keras's automatic numbering.
    layers = [
        keras.Input((SCAN_SIZE, SCAN_SIZE, 1)),
        keras.layers.Conv2D(16, 5, name="convolution_1"),
        keras.layers.BatchNormalization(momentum=0.9, name="normalization_1"),
        keras.layers.ReLU(),
        keras.layers.Conv2D(32, 5, strides=2, name="convolution_2"),
        keras.layers.BatchNormalization(momentum=0.9, name="normalization_2"),
        keras.layers.ReLU(),
        keras.layers.GlobalMaxPooling2D(),
        keras.layers.Dense(1, name="classifier"),
    ]
    model = keras.Sequential(layers, name="detector")
    model.compile(keras.optimizers.Adam(LEARNING_RATE), keras.losses.BinaryCrossentropy(from_logits=True))
    return model


def export_weights(model):
    return {variable.path: variable.numpy() for variable in model.weights}


def load_weights(model, weights):
    model.set_weights([weights[variable.path] for variable in model.weights])


def load_dataset(site_name, split):
    """Generate synthetic scans. A real trainer reads its site's data here."""
    profile = create_site_profile(site_name)
    dataset = generate_dataset(profile, split, profile.sample_count if split == "train" else 200)
    return dataset.scans[..., None], dataset.labels


def train_site(arguments):
    site_name = get_site_name(arguments.site_directory)
    scans, labels = load_dataset(site_name, "train")
    validation_scans, validation_labels = load_dataset(site_name, "validation")
    model = create_model()

    def compute_metrics():
        return {"auc": compute_auc(model.predict(validation_scans, verbose=0)[:, 0], validation_labels)}

    with Client(arguments.site_directory) as client:
        for task in client.iter_tasks():
            start_time = time.monotonic()
            load_weights(model, task.weights)
            base_model_metrics = compute_metrics()
            limit = RoundLimit(task, reserve_seconds=time.monotonic() - start_time)
            model.optimizer.learning_rate = LEARNING_RATE * (1 + math.cos(math.pi * (task.progress or 0))) / 2
            model.fit(scans, labels, batch_size=16, epochs=10**9, callbacks=[limit], verbose=0)
            task.submit(
                export_weights(model),
                len(labels),
                step_count=limit.step_count,
                base_model_metrics=base_model_metrics,
                evaluation_sample_count=len(validation_labels),
            )
        final_model = client.get_model()
        load_weights(model, final_model.weights)
        metrics = compute_metrics()
        client.submit_evaluation(final_model.round, metrics, sample_count=len(validation_labels))
    print(f"final model: AUC {metrics['auc']:.3f}")
    if arguments.output:
        save_file(export_weights(model), arguments.output)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("site_directory", nargs="?", type=Path, help="default: SWARMLEDGER_URL, which the agent sets")
    mode.add_argument("--write-initial-model", metavar="FILE", help="write the untrained model and exit")
    parser.add_argument("--output", metavar="FILE", help="write the final model")
    arguments = parser.parse_args()
    keras.utils.set_random_seed(0)
    if arguments.write_initial_model:
        save_file(export_weights(create_model()), arguments.write_initial_model)
    else:
        train_site(arguments)


if __name__ == "__main__":
    main()
