"""A study that release 0.1.0 ran upgrades in place. Never regenerate `format-1-study`.

Its keys are throwaways. alpha, beta and gamma founded it; it admitted delta, removed gamma, paused and resumed. The
members' approval records were deleted from its databases, because they name the ports of that run.
"""

import contextlib
import json
import shutil
import socket
from pathlib import Path

import pytest
import tomlkit

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.genesis import parse_genesis
from swarmledger.ledger.settings import update_settings
from swarmledger.ledger.views import describe_evaluations
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from tests.support.cluster import Cluster, PeerProcess, run_command, run_json_command, wait_until

FIXTURE_PATH = Path(__file__).with_name("format-1-study")
STUDY_ID = "f5f5763bbc6d71fa3f47a8b82737cda635f02abe3b7f6d2014577e2bbbe897fb"
LAST_ROUND = 11
LAST_ENTRY_HASH = "dce3d6ce71916be71c00c68e250e3f552831a4fc94ba301f02d61cb7fd7e9055"
GAMMA_ADDRESS = "127.80.59.1", 17059


class StoredCluster(Cluster):
    """The fixture's sites on free ports."""

    def __init__(self, directory, fixture_path=FIXTURE_PATH):
        super().__init__(shutil.copytree(fixture_path, directory))
        self.peers = [PeerProcess(directory / name) for name in ("alpha", "beta", "delta")]
        self._unconfirmed_peers = self.peers[:2]
        ports = [self.ports.reserve(2) for _ in self.peers]
        self.addresses = [f"127.0.0.1:{port}" for port in ports]
        for peer, address, port in zip(self.peers, self.addresses, ports, strict=True):
            config = {"name": peer.name, "address": address, "listen": address, "api_listen": f"127.0.0.1:{port + 1}"}
            seeds = [other for other in self.addresses if other != address]
            (peer.path / "peer.toml").write_text(tomlkit.dumps(config | {"seeds": seeds}))
            for name in ("api.token", "read.token"):
                (peer.path / name).write_text(f"test-{name}")

    def start(self, *arguments, **options):
        """The sites are copies, so a majority is confirmed before the first start."""
        unconfirmed_peers, self._unconfirmed_peers = self._unconfirmed_peers, []
        for peer in unconfirmed_peers:
            run_command("confirm-disk", peer.path)
        super().start(*arguments, **options)


@contextlib.contextmanager
def open_stored_cluster(directory, fixture_path, recorded_addresses):
    """The peers dial `recorded_addresses` until they learn the new ones, so closed ports hold those."""
    with contextlib.ExitStack() as stack:
        for address in recorded_addresses:
            closed_port = stack.enter_context(socket.socket())
            closed_port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            closed_port.bind(address)
        cluster = StoredCluster(directory, fixture_path)
        stack.callback(lambda: print(cluster.format_logs()))
        stack.callback(cluster.close)
        yield cluster


def read_metrics(site_path, last_round):
    with SiteReader(Site(site_path)) as reader:
        scoreboard = reader.create_scoreboard()
        return [
            {item["member"]: item["metrics"] for item in describe_evaluations(reader.history, scoreboard, number)}
            for number in range(last_round + 1)
        ]


@pytest.fixture
def cluster(tmp_path):
    # A joiner dials the founders of the genesis, including the one that left.
    with open_stored_cluster(tmp_path / "study", FIXTURE_PATH, [GAMMA_ADDRESS]) as cluster:
        yield cluster


def test_study_continues_admits_a_site_and_verifies_old_and_new_bundles(cluster, tmp_path):
    assert run_json_command("verify", cluster[0].path)["missing_model_rounds"] == []
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(LAST_ROUND + 2)
    assert cluster[0].get_status()["min_updates"] == 1
    joiner = cluster.add_site("epsilon", seeds=cluster.addresses)
    joiner.start()
    for peer in cluster[:2]:
        wait_until(lambda peer=peer: peer.get_status()["voting"])
        run_command("member", "add", peer.path, joiner.path / "member.json")
    cluster.start_trainers([joiner])
    merged_round = wait_until(lambda: joiner.get_status()["last_merged_round"], "the joiner's update to be merged")
    for peer in cluster[:3]:
        run_command("study", "finish", peer.path)
    joiner.wait_for_state("finished")
    chain = cluster.assert_agreement()
    assert chain[LAST_ROUND + 1]["parent_hash"] == LAST_ENTRY_HASH and len(chain) > merged_round

    old_summary = run_json_command("verify", joiner.path, "--bundle", FIXTURE_PATH / "bundle.json")
    assert (old_summary["study_id"], old_summary["round"]) == (STUDY_ID, LAST_ROUND)
    model_path, bundle_path = tmp_path / "model.safetensors", tmp_path / "bundle.json"
    run_command("export", joiner.path, "--output", model_path)
    run_command("audit", joiner.path, "--model", model_path, "--output", bundle_path)
    summary = run_json_command("verify", "--bundle", bundle_path, "--study-id", STUDY_ID)
    assert [item["member"] for item in summary["contributors"]] == ["alpha", "beta", "delta", "epsilon", "gamma"]


def test_edited_old_bundle_is_refused(tmp_path):
    bundle = json.loads((FIXTURE_PATH / "bundle.json").read_text())
    del bundle["summary"]["entry"]["voters"]
    (tmp_path / "bundle.json").write_text(json.dumps(bundle))
    assert "'entry' differs" in run_command("verify", "--bundle", tmp_path / "bundle.json", check=False).stderr


def test_format_1_keeps_its_defaults_and_cannot_gain_a_setting_outside_its_study_id():
    document = json.loads((FIXTURE_PATH / "alpha" / "genesis.json").read_text())
    settings = parse_genesis(document).settings
    assert (settings.min_updates, settings.max_distance_ratio, settings.compression) == (1, 0, "lossless")
    reset = {"min_updates": None, "retention.keep_best.mode": None}
    assert update_settings(settings, reset, format_version=1) == settings
    with pytest.raises(LedgerError, match="mode"):
        update_settings(settings, reset)
    document["settings"]["compression"] = "int8"
    with pytest.raises(LedgerError, match="format version 1 lacks"):
        parse_genesis(document)
