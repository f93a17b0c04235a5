"""Logistic regression in NumPy, trained by a study through `swarmledger.Client`.

python examples/numpy_logistic_regression.py --write-initial-model initial.safetensors
python examples/numpy_logistic_regression.py SITE_DIR
"""

import argparse
import zlib

import numpy as np
from safetensors.numpy import save_file

from swarmledger import Client

FEATURE_COUNT = 20


def load_dataset(site_name, split, row_count):
    """Generate synthetic patients. A real trainer reads its site's data here."""
    generator = np.random.default_rng(zlib.crc32(f"{site_name}/{split}".encode()))
    features = generator.normal(size=(row_count, FEATURE_COUNT)).astype(np.float32)
    risk = features @ np.linspace(-1, 1, FEATURE_COUNT) + generator.normal(scale=0.5, size=row_count)
    return features, (risk > 0).astype(np.float32)


def predict_probabilities(weights, features):
    return 0.5 + 0.5 * np.tanh(0.5 * (features @ weights["coefficients"] + weights["intercept"]))


def compute_metrics(weights, features, labels):
    return {"accuracy": np.mean((predict_probabilities(weights, features) > 0.5) == labels)}


def train_site(site_directory, dry_run):
    with Client(site_directory, dry_run=dry_run) as client:
        for task in client.iter_tasks():
            features, labels = load_dataset(task.site_name, "train", 200)
            validation_set = load_dataset(task.site_name, "validation", 500)
            weights = task.weights
            base_model_metrics = compute_metrics(weights, *validation_set)
            learning_rate = task.config.get("learning_rate", 0.5)
            step_count, max_steps = 0, task.max_steps or task.config.get("steps_per_round", 20)
            while step_count < max_steps:
                step_count += 1
                errors = predict_probabilities(weights, features) - labels
                weights["coefficients"] -= learning_rate * features.T @ errors / len(labels)
                weights["intercept"] -= learning_rate * errors.mean()
                if task.seconds_left == 0:
                    break
            outcome = task.submit(
                weights,
                sample_count=len(labels),
                step_count=step_count,
                metrics=compute_metrics(weights, *validation_set),
                base_model_metrics=base_model_metrics,
                evaluation_sample_count=500,
            )
            print(f"round {task.round}: base accuracy {base_model_metrics['accuracy']:.3f}, update {outcome.state}")
            if dry_run:
                return
        model, site_name = client.get_model(), client.get_status()["name"]
        # No update follows the final model, so its score is reported separately.
        final_metrics = compute_metrics(model.weights, *load_dataset(site_name, "validation", 500))
        client.submit_evaluation(model.round, final_metrics, sample_count=500)
        test_metrics = compute_metrics(model.weights, *load_dataset("any site", "test", 2000))
        print(f"final model of round {model.round}: accuracy {test_metrics['accuracy']:.3f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("site_directory", nargs="?", help="default: SWARMLEDGER_URL and SWARMLEDGER_TOKEN_FILE")
    parser.add_argument("--write-initial-model", metavar="FILE", help="write the untrained model and exit")
    parser.add_argument("--dry-run", action="store_true", help="check one update and submit nothing")
    arguments = parser.parse_args()
    if arguments.write_initial_model:
        weights = {"coefficients": np.zeros(FEATURE_COUNT, np.float32), "intercept": np.zeros((), np.float32)}
        save_file(weights, arguments.write_initial_model)
    else:
        train_site(arguments.site_directory, arguments.dry_run)


if __name__ == "__main__":
    main()
