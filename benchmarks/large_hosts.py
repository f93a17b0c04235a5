"""What `benchmarks.large_model` needs on several hosts: their sites, a common barrier and the input of `time_table`."""

import argparse
import dataclasses
import json
from multiprocessing.synchronize import Barrier
from pathlib import Path

import numpy as np

from benchmarks.large_trainers import SiteRecord
from benchmarks.scenario import list_local_sites
from harness.cluster import StudyDirectory
from harness.rendezvous import Rendezvous
from harness.site import Site, format_site_name


def list_site_indices(options: argparse.Namespace) -> list[int]:
    return list_local_sites(options.sites, len(options.hosts), options.host_index)


def create_local_sites(study: StudyDirectory, options: argparse.Namespace, rendezvous: Rendezvous) -> list[Site]:
    parent_path, sites = study.directory / "sites", []
    if len(options.hosts) == 1:
        return [Site(path) for path in study.create_loopback_sites(parent_path, options.sites, options.base_port)]
    for index in list_site_indices(options):
        path, port = parent_path / format_site_name(index), options.base_port + 2 * index
        address = f"{options.hosts[options.host_index]}:{port}"
        study.initialize_site(path, path.name, address, f"127.0.0.1:{port + 1}", f"0.0.0.0:{port}")
        sites.append(Site(path))
    study.found_study(sites, sites, rendezvous)
    return sites


def relay_barrier(barrier: Barrier, rendezvous: Rendezvous, round_count: int) -> None:
    """Be the last party of `barrier`: hold this host's trainers in `TimedSite.wait_for_sites` until all hosts' wait."""
    for _ in range(2 * round_count + 1):
        barrier.wait()
        rendezvous.wait_for_hosts()
        barrier.wait()


def gather_records(records: list[SiteRecord], rank_count: int, rendezvous: Rendezvous) -> list[SiteRecord]:
    """Return all hosts' records on host 0. Only rank 0's samples of the values are checked, so only those are kept."""
    values = [
        dataclasses.asdict(record)
        | {
            name: [] if index % rank_count else [np.asarray(sample).tolist() for sample in getattr(record, name)]
            for name in ("models", "updates")
        }
        for index, record in enumerate(records)
    ]
    return [SiteRecord(**fields) for host_values in rendezvous.gather_values(values) for fields in host_values]


def write_timeline(path: Path, records: list[SiteRecord], commit_times: list[float], link_mbit: float) -> None:
    """`records` has one item per site. `check_models` has verified that each round merged all updates."""
    names, rounds = list(map(format_site_name, range(len(records)))), []
    for index, commit_time in enumerate(commit_times):
        origin_time = max(record.start_times[index] for record in records)
        end_times = [record.start_times[index] + record.blocked_seconds[index] for record in records]
        rounds.append(
            {"round": index + 1, "kind": "steady" if index else "first", "inclusion": 1, "origin_time": origin_time}
            | {"commit_seconds": commit_time - origin_time, "adoption_times": dict(zip(names, end_times, strict=True))}
        )
    path.write_text(json.dumps({"link_mbit": dict.fromkeys(names, link_mbit), "rounds": rounds}))
