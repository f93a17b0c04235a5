"""A site that trains with differential privacy (DP-SGD, from Opacus), whatever the other sites do.

python examples/opacus_private_training.py --write-initial-model initial.safetensors
python examples/opacus_private_training.py SITE_DIR [--epsilon 8] [--delta 1e-5] [--max-steps 200]

The budget covers all updates of the study and its successors, for one scan added or removed. The trainer ends when it
is spent. It reports no metrics, which would be computed from the scans without noise. Its sample count is public.
A study with [privacy] sets the budget, and counts the steps in its ledger. In any other study, a local file does.
"""

import argparse
import contextlib
import os
from pathlib import Path

import torch
from opacus import PrivacyEngine
from opacus.accountants.utils import get_noise_multiplier
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from swarmledger import Client
from swarmledger.client.retry import Backoff
from swarmledger.demo.scans import create_site_profile, generate_dataset, get_site_name
from swarmledger.torch import SwarmCallback, save_model

SCAN_COUNT = 2000
BATCH_SIZE = 100


def create_model():
    """BatchNorm would mix the scans of a batch, and its statistics would leave the site without noise."""
    return nn.Sequential(
        nn.Conv2d(1, 8, kernel_size=5),
        nn.GroupNorm(2, 8),
        nn.ReLU(),
        nn.AdaptiveMaxPool2d(1),
        nn.Flatten(),
        nn.Linear(8, 1),
    )


def load_dataset(site_name, split):
    """Generate synthetic scans. A real trainer reads its site's data here."""
    dataset = generate_dataset(create_site_profile(site_name), split, SCAN_COUNT)
    return TensorDataset(torch.from_numpy(dataset.scans)[:, None], torch.from_numpy(dataset.labels))


def read_step_count(step_log_path, arguments):
    """The log has a line with the budget, and then one byte per step, so that no restart renews the budget."""
    budget = f"--epsilon {arguments.epsilon} --delta {arguments.delta} --max-steps {arguments.max_steps}"
    if not step_log_path.exists():
        study = Client(arguments.site_directory).get_tensor_catalog()
        if study["has_contributed"] or study["predecessor"]:
            raise SystemExit(
                f"earlier training may have spent this site's privacy budget; copy its log to {step_log_path}, "
                "or create that file empty if these scans have never been trained on"
            )
    if not step_log_path.exists() or not step_log_path.stat().st_size:
        step_log_path.write_text(f"{budget}\n")
    logged_budget, _, steps = step_log_path.read_text().rpartition("\n")
    # The noise of the earlier steps was calibrated for their own budget.
    if logged_budget not in ("", budget):
        raise SystemExit(f"{step_log_path} counts steps for the budget {logged_budget}, not {budget}")
    return len(steps)


@contextlib.contextmanager
def open_step_log(arguments):
    """Yield a function that records one further step, or returns False if the budget is spent."""
    state_directory = arguments.site_directory or os.environ.get("SWARMLEDGER_STATE_DIRECTORY")
    if not state_directory:
        raise SystemExit("pass SITE_DIR, or set SWARMLEDGER_STATE_DIRECTORY to a directory for the privacy budget")
    step_log_path = Path(state_directory) / "private_steps.log"
    step_count = read_step_count(step_log_path, arguments)
    if step_count >= arguments.max_steps:
        raise SystemExit(f"the privacy budget of {arguments.max_steps} steps is spent; see {step_log_path}")
    with step_log_path.open("ab", buffering=0) as step_log:

        def record_step():
            nonlocal step_count
            if step_count >= arguments.max_steps:
                return False
            step_count += step_log.write(b".")
            os.fsync(step_log)
            return True

        yield record_step


def train_site(arguments):
    if budget := Backoff().retry_call(Client(arguments.site_directory).get_status).get("privacy"):
        arguments.epsilon, arguments.delta = budget["epsilon"], budget["delta"]
        train_model(arguments, lambda: True)
    else:
        with open_step_log(arguments) as record_step:
            train_model(arguments, record_step)


def train_model(arguments, record_step):
    dataset = load_dataset(get_site_name(arguments.site_directory), "train")
    loader = DataLoader(dataset, batch_size=BATCH_SIZE)
    noise_multiplier = get_noise_multiplier(
        target_epsilon=arguments.epsilon,
        target_delta=arguments.delta,
        sample_rate=1 / len(loader),
        steps=arguments.max_steps,
        accountant="rdp",
    )
    # A member that knows the seed can subtract the noise, so the seed comes from the operating system.
    torch.seed()
    model = create_model()
    model, optimizer, loader = PrivacyEngine(accountant="rdp").make_private(
        module=model,
        optimizer=torch.optim.Adam(model.parameters(), lr=0.03),
        data_loader=loader,
        noise_multiplier=noise_multiplier,
        max_grad_norm=1.0,
    )
    callback = SwarmCallback(model, arguments.site_directory, sample_count=len(dataset), sync_frequency=len(loader))
    callback.on_train_begin()
    step_count = 0
    while not callback.should_stop and record_step():
        scans, labels = next(iter(loader))
        optimizer.zero_grad()
        nn.functional.binary_cross_entropy_with_logits(model(scans)[:, 0], labels).backward()
        optimizer.step()
        callback.on_batch_end()
        step_count += 1
    callback.on_train_end()
    print(f"took {step_count} steps with a noise multiplier of {noise_multiplier:.3f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("site_directory", nargs="?", type=Path, help="default: SWARMLEDGER_URL, which the agent sets")
    mode.add_argument("--write-initial-model", metavar="FILE", help="write the untrained model and exit")
    parser.add_argument("--epsilon", type=float, default=8.0, help="the budget of the whole study (default: 8)")
    parser.add_argument("--delta", type=float, default=1e-5, help="below 1 / the number of scans (default: 1e-5)")
    parser.add_argument("--max-steps", type=int, default=200, help="the steps that spend the budget (default: 200)")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    if arguments.write_initial_model:
        torch.manual_seed(0)
        save_model(create_model(), arguments.write_initial_model)
    else:
        train_site(arguments)


if __name__ == "__main__":
    main()
