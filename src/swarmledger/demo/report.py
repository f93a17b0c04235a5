"""The demo's result, and its presentation."""

from dataclasses import asdict, dataclass
from typing import Any

from rich import box
from rich.console import Console
from rich.table import Table

from swarmledger.demo.scans import create_site_profile

_MAX_TABLE_ROW_COUNT = 10


@dataclass(frozen=True)
class DemoResult:
    round_count: int
    parameter_count: int
    model_hash: str
    test_scan_count: int
    swarm_auc: float
    """That of the first study."""
    study_aucs: dict[str, float]
    single_site_aucs: dict[str, float]
    elapsed_seconds: float

    @property
    def best_single_site_auc(self) -> float:
        return max(self.single_site_aucs.values())

    def to_dict(self) -> dict[str, Any]:
        return {**asdict(self), "best_single_site_auc": self.best_single_site_auc}


def format_round(entry: dict[str, Any]) -> str:
    """Return one line of progress. The entry of round r carries the sites' AUC for the model of round r-1."""
    updates = entry["updates"]
    line = f"round {entry['round']:>2}  leader {entry['leader']}  {len(updates)}/{len(entry['members'])} updates"
    if sample_count := sum(update["sample_count"] for update in updates):
        auc = sum(update["sample_count"] * update["base_model_metrics"]["auc"] for update in updates) / sample_count
        line += f"  base AUC {auc:.3f}"
    return f"{line}  model {entry['model_hash'][:12]}"


def print_result(result: DemoResult, console: Console) -> None:
    profiles = {name: create_site_profile(name) for name in result.single_site_aucs}
    table = Table("Trained by", box=box.SIMPLE_HEAD)
    table.add_column("Scans", justify="right")
    table.add_column(f"AUC on {result.test_scan_count:,} held-out scans", justify="right")
    total_sample_count = sum(profile.sample_count for profile in profiles.values())
    for name, auc in result.study_aucs.items():
        table.add_row(f"the swarm, study {name}", f"{total_sample_count:,}", f"{auc:.3f}", style="bold")
    for name, auc in sorted(result.single_site_aucs.items(), key=lambda item: -item[1])[:_MAX_TABLE_ROW_COUNT]:
        table.add_row(f"{name} alone", f"{profiles[name].sample_count:,}", f"{auc:.3f}")
    console.print(table)
    console.print(
        f"{result.parameter_count:,} parameters, {result.round_count} rounds, {result.elapsed_seconds:.0f} s. "
        f"All {len(profiles)} peers report model {result.model_hash[:12]}."
    )
