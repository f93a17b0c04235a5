"""Clusters of real peer processes, driven through the commands and the HTTP API.

def test_rounds_continue_without_one_site(create_cluster):
    cluster = create_cluster(3, round_interval_seconds=1)
    cluster.start_trainers()
    cluster.wait_for_round(2)
    cluster[0].kill()
    cluster.wait_for_more_rounds(2)
    cluster.assert_agreement()
"""

import contextlib
import json
import os
import threading
import zlib

import numpy as np
import safetensors.numpy
import tomlkit

from harness.cluster import StudyDirectory
from harness.polling import TIMEOUT_SECONDS, wait_until
from harness.processes import COMMAND, run_command, run_json_command  # noqa: F401
from harness.site import Site, format_site_name
from swarmledger.client.http import HttpStatusError
from swarmledger.errors import SwarmLedgerError
from tests.support.ports import PortReservations

DEFAULT_SETTINGS = {"name": "test-study", "round_interval_seconds": 1.0}


def create_weights(parameter_count=4096):
    generator = np.random.default_rng(0)
    return {"weight": generator.standard_normal(parameter_count, np.float32), "step_count": np.array(0, np.int64)}


def compute_update(weights, name, round_number):
    """Return the update of a site: a pure function of its arguments, so that a test can recompute any merge."""
    generator = np.random.default_rng([zlib.crc32(name.encode()), round_number])
    update = {}
    for key, values in sorted(weights.items()):
        step = generator.standard_normal(values.shape) / 100 if values.dtype.kind == "f" else 1
        update[key] = np.asarray(values + step).astype(values.dtype)
    return update


class PeerProcess(Site):
    """A site with a stand-in trainer. Its log is outside the site directory."""

    def __init__(self, path, command=COMMAND, namespace=None):
        super().__init__(path, command, namespace)
        self.log_path = path.with_name(f"{path.name}.log")
        self.sample_count = 100 + zlib.crc32(self.name.encode()) % 900

    def start(self, *arguments, environment=None, **options):
        super().start(*arguments, env=os.environ | (environment or {}), **options)

    def submit_update(self, round_number):
        """Submit `compute_update` of the previous model, whose mean weight is the base model metric `mean`."""
        base_model_hash = self.get_entry(round_number - 1)["model_hash"]
        weights = safetensors.numpy.load(self.get_model(round_number - 1))
        return self.put_update(
            round_number,
            safetensors.numpy.save(compute_update(weights, self.name, round_number)),
            base_model_hash=base_model_hash,
            sample_count=self.sample_count,
            metrics=json.dumps({"loss": 1 / round_number}),
            base_model_metrics=json.dumps({"mean": float(np.mean(weights[max(weights)]))}),
        )

    def has_update(self, round_number):
        with contextlib.suppress(HttpStatusError):
            return bool(self.request("GET", f"/v1/rounds/{round_number}/update"))
        return False


class Cluster(StudyDirectory):
    """The sites of one study, as a sequence of PeerProcess. `settings` are the keys of study.toml."""

    def __init__(self, directory, peer_count=0, weights=None, founder_command=COMMAND, **settings):
        super().__init__(directory, founder_command)
        self.ports = PortReservations()
        self.peers, self._trainers = [], {}
        if peer_count:
            self._found_loopback_study(peer_count, weights, settings)

    def _found_loopback_study(self, peer_count, weights, settings):
        safetensors.numpy.save_file(weights or create_weights(), self.model_path)
        self.study_path.write_text(tomlkit.dumps(DEFAULT_SETTINGS | settings), encoding="utf-8")
        paths = self.create_loopback_sites(self.directory, peer_count, self.ports.reserve(2 * peer_count))
        self.peers = [PeerProcess(path) for path in paths]

    def __getitem__(self, index):
        return self.peers[index]

    def __len__(self):
        return len(self.peers)

    @property
    def running_peers(self):
        return [peer for peer in self.peers if peer.is_running]

    def get_peer(self, name):
        return next(peer for peer in reversed(self.peers) if peer.name == name)

    def start(self, peers=None):
        peers = peers or self.peers
        for peer in peers:
            peer.start(wait=False)
        for peer in peers:
            peer.wait_for_api()

    def wait_for_all_voters(self):
        margin = (len(self.peers) - 1) // 2
        for peer in self.peers:
            wait_until(lambda peer=peer: peer.get_status()["quorum_margin"] == margin, f"all voters at {peer.name}")

    def add_site(self, name=None, seeds=(), outbound_only=False):
        """Create and return a site that has the genesis, but is neither running nor a member."""
        path, port = self.directory / format_site_name(len(self.peers)), self.ports.reserve(2)
        address = None if outbound_only else f"127.0.0.1:{port}"
        self.initialize_site(path, name or path.name, address, f"127.0.0.1:{port + 1}")
        run_command("join", path, self[0].path / "genesis.json", *(f"--seed={seed}" for seed in seeds))
        self.peers.append(PeerProcess(path))
        return self.peers[-1]

    def approve_proposal(self, proposal_id, peers):
        for peer in peers:
            path = f"/v1/proposals/{proposal_id}/approve"
            wait_until(lambda peer=peer, path=path: peer.request("POST", path), f"the approval of {peer.name}")

    def start_trainers(self, peers=None):
        """Submit an update in every open round of each peer, through its outages and restarts."""
        for peer in peers or self.peers:
            if peer not in self._trainers:
                stop_event = threading.Event()
                thread = threading.Thread(target=_run_trainer, args=(peer, stop_event), daemon=True)
                self._trainers[peer] = thread, stop_event
                thread.start()

    def stop_trainers(self, peers=None):
        trainers = [self._trainers.pop(peer) for peer in peers or self.peers if peer in self._trainers]
        for _, stop_event in trainers:
            stop_event.set()
        for thread, _ in trainers:
            thread.join()

    def get_committed_round(self, peers=None):
        return max(peer.get_status()["committed_round"] for peer in peers or self.running_peers)

    def wait_for_round(self, round_number, peers=None, timeout_seconds=TIMEOUT_SECONDS):
        """Wait until each peer, by default each running one, holds the model of this round or a later one."""
        for peer in peers or self.running_peers:
            wait_until(
                lambda peer=peer: (held := peer.get_status()["model_round"]) is not None and held >= round_number,
                f"the model of round {round_number} on {peer.name}",
                timeout_seconds,
            )

    def wait_for_more_rounds(self, round_count, peers=None):
        round_number = self.get_committed_round(peers) + round_count
        self.wait_for_round(round_number, peers)
        return round_number

    def assert_agreement(self, peers=None):
        """Require that the peers report one hash chain, and return its entries."""
        chain = []
        for peer in peers or self.running_peers:
            for round_number in range(peer.get_status()["committed_round"] + 1):
                entry = peer.get_entry(round_number)
                if round_number == len(chain):
                    assert not chain or entry["parent_hash"] == chain[-1]["entry_hash"]
                    chain.append(entry)
                for field in ("entry_hash", "model_hash"):
                    assert entry[field] == chain[round_number][field], f"{peer.name} forked in round {round_number}"
        assert chain, "no peer is running"
        return chain

    def format_logs(self, line_count=60):
        logs = {peer.name: peer.log_path.read_text(errors="replace") for peer in self.peers if peer.log_path.exists()}
        return "\n".join("\n".join([f"--- {name}", *log.splitlines()[-line_count:]]) for name, log in logs.items())

    def close(self):
        for peer in self.peers:
            peer.kill()
        self.stop_trainers()
        self.ports.release()


def _run_trainer(peer, stop_event):
    while not stop_event.wait(0.05):
        with contextlib.suppress(SwarmLedgerError):
            status = peer.get_status()
            if status["state"] == "ready" and not peer.has_update(status["committed_round"] + 1):
                peer.submit_update(status["committed_round"] + 1)
