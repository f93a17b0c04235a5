"""The demo's held-out test set, and the comparison with sites that train alone.

`python -m swarmledger.demo.evaluation SITE_NAME...` prints one JSON line per site with its AUC after training alone.
"""

import json
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import click
import numpy as np

from swarmledger.demo.model import evaluate_auc
from swarmledger.demo.scans import Dataset, create_site_profile, generate_dataset
from swarmledger.demo.trainer import TrainingConfig, train_alone
from swarmledger.processes import get_core_count

TEST_SCAN_COUNT = 2000


def generate_test_set(site_names: Sequence[str], seed: int) -> Dataset:
    """Return an equal number of scans from every site. No site trains or validates on them."""
    scan_count = max(2, TEST_SCAN_COUNT // len(site_names))
    parts = [generate_dataset(create_site_profile(name), "test", scan_count, seed) for name in site_names]
    return Dataset(np.concatenate([part.scans for part in parts]), np.concatenate([part.labels for part in parts]))


@click.command()
@click.argument("site_names", nargs=-1, required=True)
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=10, show_default=True)
@click.option("--seed", default=0, show_default=True)
def evaluate_single_sites(site_names: tuple[str, ...], round_count: int, seed: int) -> None:
    """Train each site alone with the steps and batches that it has in the swarm, and test it on all sites' scans."""
    test_set = generate_test_set(site_names, seed)

    def evaluate_site(site_name: str) -> float:
        return evaluate_auc(train_alone(site_name, round_count, TrainingConfig(seed=seed)), test_set)

    with ThreadPoolExecutor(min(get_core_count(), 8)) as executor:
        for site_name, auc in zip(site_names, executor.map(evaluate_site, site_names), strict=True):
            click.echo(json.dumps({"site": site_name, "auc": auc}))


if __name__ == "__main__":
    evaluate_single_sites()
