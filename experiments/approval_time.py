"""Times `cluster approve --all` for a setting, joins and removals, in an idle study on one machine.

Usage: python -m experiments.approval_time FOUNDER_COUNT JOINER_COUNT. See journal/cost-of-the-fixes.md.
"""

import contextlib
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from harness.cluster import StudyDirectory, map_in_parallel
from harness.polling import wait_until
from harness.processes import raise_open_file_limit, run_command, run_json_command
from harness.site import Site, format_site_name

_BASE_PORT = 10000


def create_joiner(study: StudyDirectory, founder: Site, index: int) -> Site:
    name, port = format_site_name(index), _BASE_PORT + 2 * index
    path = study.directory / "joiners" / name
    study.initialize_site(path, name, f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}")
    run_command("join", path, founder.path / "genesis.json", "--model", study.model_path)
    return Site(path)


def measure_step(name: str, proposer: Site, bodies: list[dict], is_applied: Callable[[], bool]) -> None:
    start_time = time.monotonic()
    for body in bodies:
        wait_until(lambda body=body: proposer.request("POST", "/v1/proposals", body, 60), "a proposal", 120)
    print(f"{name}: proposed in {time.monotonic() - start_time:.0f} s", flush=True)
    first_round, start_time = proposer.get_status()["committed_round"], time.monotonic()
    approved_count = run_json_command("cluster", "approve", proposer.path.parent, "--all")["approved_count"]
    print(f"{name}: {approved_count} approvals in {time.monotonic() - start_time:.0f} s", flush=True)
    wait_until(is_applied, name, 120, poll_seconds=1)
    entry_count = proposer.get_status()["committed_round"] - first_round
    print(f"{name}: applied within {time.monotonic() - start_time:.0f} s and {entry_count} entries", flush=True)


def run_experiment(founder_count: int, joiner_count: int) -> None:
    raise_open_file_limit()
    with contextlib.ExitStack() as stack:
        study = StudyDirectory(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        study.study_path.write_text('name = "approvals"\nround_interval_seconds = 20\n')
        save_file({"weight": np.zeros(20_000, np.float32)}, study.model_path)
        founders = list(map(Site, study.create_loopback_sites(study.directory / "founders", founder_count, _BASE_PORT)))
        proposer, indices = founders[0], range(founder_count, founder_count + joiner_count)
        joiners = map_in_parallel(lambda index: create_joiner(study, proposer, index), indices)
        for sites in (founders, joiners):
            stack.callback(stack.enter_context(study.start_launcher(sites)).terminate)
        for site in founders:
            wait_until(lambda site=site: site.get_status()["state"] == "ready", site.name, 300)

        def has_no_proposals() -> bool:
            return not proposer.request("GET", "/v1/proposals", timeout_seconds=60)["proposals"]

        for name, bodies in {
            "setting": [{"type": "set", "settings": {"retention.keep_last": 3}}],
            "joins": [{"type": "add", "record": site.record} for site in joiners],
            "removals": [{"type": "remove", "member": site.name} for site in joiners],
        }.items():
            measure_step(name, proposer, bodies, has_no_proposals)
            print(f"{name}: {len(proposer.request('GET', '/v1/members')['members'])} members", flush=True)


if __name__ == "__main__":
    run_experiment(int(sys.argv[1]), int(sys.argv[2]))
