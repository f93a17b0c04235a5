"""Injects one fault of `harness/compute_faults.py` per round into real peers, and checks every committed model.

`python -m checker.campaign --faults 1000` spreads the faults over all `STUDIES`. The exit code is 1 if a model differs
from the reference merge of its entry's updates, if an entry names a healthy member as faulty, or if a round stalls.
"""

import argparse
import collections
import contextlib
import functools
import itertools
import random
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from checker.disks import remove_markers
from checker.site import set_parent_death_signal
from checker.workload import INITIAL_MODEL_SEED, Tensors, Workload, encode_body, hash_model
from harness import HarnessError
from harness.cluster import StudyDirectory
from harness.compute_faults import BIT_FLIP_KINDS, MASKED_BIT_FLIP_KINDS, WRONG_KERNEL_KINDS, get_fault_path
from harness.polling import wait_until
from harness.reference_ring import reproduce_model
from harness.site import Site
from swarmledger.errors import SwarmLedgerError

PEER_COMMAND = [sys.executable, "-m", "harness.compute_faults"]
_PORTS_PER_STUDY = 30


class Study(NamedTuple):
    peer_count: int
    lines: tuple[str, ...]


STUDIES = {
    "lossless": Study(5, ()),
    "median": Study(5, ('merge = "median"',)),
    "int8": Study(5, ('compression = "int8"',)),
    "int4-clipped": Study(5, ('compression = "int4"', 'merge = "clipped_mean"', "clip_distance = 100.0")),
    "int2": Study(5, ('compression = "int2"',)),
    "groups": Study(8, ("max_group_size = 2",)),
    "secure": Study(5, ("secure_aggregation = true",)),
    "secure-groups": Study(12, ("secure_aggregation = true", "max_group_size = 8")),
}


class Campaign:
    """One study. This process is the trainer of every site."""

    def __init__(self, sites: list[Site], workload: Workload, generator: random.Random) -> None:
        self.counters = collections.Counter[str]()
        self._sites = sites
        self._workload = workload
        self._generator = generator
        self._model = workload.generate_tensors(INITIAL_MODEL_SEED)
        self._faulty_names: set[str] = set()

    def inject_fault(self, kind: str) -> None:
        """Run one round with the fault at a random site. It counts only if that site ran the affected code."""
        site = self._generator.choice(self._sites)
        self._faulty_names.add(site.name)
        (path := get_fault_path(site.path, kind)).touch()
        entry = self._run_round()
        is_named = site.name in entry["faulty_members"]
        if is_named if kind in WRONG_KERNEL_KINDS else not path.exists():
            self.counters.update({"faults": 1, f"faults: {kind}": 1, "faults named in their round": is_named})
        path.unlink(missing_ok=True)
        if not entry["updates"]:
            self.counters[f"rounds without a merge: {kind}"] += 1

    def _run_round(self) -> Any:
        self.counters["rounds"] += 1
        round_number, base_hash = self.counters["rounds"], hash_model(self._model)
        updates = {site.name: self._workload.generate_tensors(self._generator.getrandbits(40)) for site in self._sites}

        def submit_updates() -> Any:
            """A peer refuses or withdraws an update that has changed in its memory, so each poll submits again."""
            for index, site in enumerate(self._sites):
                site.check_process()
                with contextlib.suppress(SwarmLedgerError):
                    body = encode_body(updates[site.name])
                    site.put_update(round_number, body, base_model_hash=base_hash, sample_count=100 + index)
            with contextlib.suppress(SwarmLedgerError):
                return self._sites[0].get_entry(round_number)

        entry = wait_until(submit_updates, f"round {round_number}")
        listed: list[Tensors] = [updates[item["member"]] for item in entry["updates"]]
        self._model = reproduce_model(entry, self._model, listed)
        if entry["model_hash"] != (expected_hash := hash_model(self._model)):
            raise HarnessError(f"round {round_number} has the model {entry['model_hash']}, expected {expected_hash}")
        if healthy_names := set(entry["faulty_members"]) - self._faulty_names:
            raise HarnessError(f"round {round_number} names the healthy members {sorted(healthy_names)} as faulty")
        return entry


@contextlib.contextmanager
def _run_peers(path: Path, study: Study, workload: Workload, base_port: int) -> Iterator[list[Site]]:
    directory = StudyDirectory(path)
    lines = 'name = "campaign"', "round_interval_seconds = 5", "close_early = true", *study.lines
    directory.study_path.write_text("\n".join(lines))
    directory.model_path.write_bytes(workload.encode_update(INITIAL_MODEL_SEED))
    paths = directory.create_loopback_sites(path / "sites", study.peer_count, base_port)
    sites = [Site(site_path, PEER_COMMAND) for site_path in paths]
    try:
        for site in sites:
            site.start(wait=False, preexec_fn=set_parent_death_signal)
        for site in sites:
            site.wait_for_api()
        yield sites
    finally:
        for site in sites:
            site.kill()
        remove_markers(path)


def run_campaign(name: str, base_port: int, *, path: Path, fault_count: int, seed: int) -> collections.Counter[str]:
    """Return the counters of the study `name`, whose sites are created below `path`, or raise HarnessError."""
    study, workload, generator = STUDIES[name], Workload(seed, 8000), random.Random(f"{seed}/{name}")
    kinds = [*BIT_FLIP_KINDS, *WRONG_KERNEL_KINDS]
    kinds += MASKED_BIT_FLIP_KINDS if "secure_aggregation = true" in study.lines else ()
    with _run_peers(path / name, study, workload, base_port) as sites:
        campaign = Campaign(sites, workload, generator)
        # A member with a wrong kernel owns no chunks for many rounds.
        kinds = [kind for kind in kinds for _ in range(1 if kind in WRONG_KERNEL_KINDS else 4)]
        generator.shuffle(kinds)
        for kind in itertools.takewhile(lambda _: campaign.counters["faults"] < fault_count, itertools.cycle(kinds)):
            campaign.inject_fault(kind)
    print(f"{name}: {dict(sorted(campaign.counters.items()))}", flush=True)
    return campaign.counters


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m checker.campaign", description=__doc__)
    parser.add_argument("--faults", type=int, default=1000, help="number of faults in all studies")
    parser.add_argument("--studies", nargs="+", choices=STUDIES, default=[*STUDIES])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="concurrent studies")
    parser.add_argument("--base-port", type=int, default=10_000, help=f"each study takes {_PORTS_PER_STUDY} ports")
    parser.add_argument("--directory", type=Path, help="keep the sites and their logs here")
    options = parser.parse_args()
    ports = [options.base_port + _PORTS_PER_STUDY * index for index in range(len(options.studies))]
    with tempfile.TemporaryDirectory() as temporary_path, ProcessPoolExecutor(options.jobs) as executor:
        path, fault_count = options.directory or Path(temporary_path), -(-options.faults // len(ports))
        run_study = functools.partial(run_campaign, path=path, fault_count=fault_count, seed=options.seed)
        totals = sum(executor.map(run_study, options.studies, ports), collections.Counter[str]())
    print(f"Every model is right: {dict(sorted(totals.items()))}")


if __name__ == "__main__":
    main()
