"""A consortium of real peer processes, driven through the commands. `get_study` returns a study as a `Cluster`."""

import safetensors.numpy
import tomlkit

from harness.polling import wait_until
from harness.processes import COMMAND, run_command, run_json_command
from harness.site import format_site_name
from swarmledger.ledger.signing import format_fingerprint
from tests.support.cluster import Cluster, PeerProcess, create_weights


class StudyPeer(PeerProcess):
    """SITE/studies/NAME. It runs while the site's process does."""

    def __init__(self, site, name):
        self.site = site
        super().__init__(site.path / "studies" / name)
        self.log_path = site.log_path

    @property
    def has_exited(self):
        return not self.site.is_running


class Consortium(Cluster):
    def __init__(self, directory, peer_count, command=COMMAND):
        super().__init__(directory)
        self._studies = []
        base_port = self.ports.reserve(2 * peer_count)
        options = "--peers", peer_count, "--consortium", "--base-port", base_port
        run_command("cluster", "init", directory, *options, command=command)
        self.peers = [PeerProcess(directory / format_site_name(index), command) for index in range(peer_count)]
        safetensors.numpy.save_file(create_weights(), self.model_path)

    def start(self, peers=None):
        super().start(peers)
        for peer in peers or self.peers:
            peer.wait_for_state("ready", "learner")

    def set_config(self, peer, **values):
        path = peer.path / "peer.toml"
        path.write_text(tomlkit.dumps(tomlkit.parse(path.read_text()) | values))

    def trust_proposer(self, proposer, peers=None):
        """The peers must be stopped."""
        for peer in peers or self.peers:
            self.set_config(peer, trusted_proposers=[format_fingerprint(bytes.fromhex(proposer.record["key"]))])

    def list_creation_arguments(self, name, *options, proposer=None, weights=None, **settings):
        study_path, model_path = self.directory / f"{name}.toml", self.model_path
        study_path.write_text(tomlkit.dumps({"name": name, "round_interval_seconds": 1.0} | settings))
        if weights is not None:
            safetensors.numpy.save_file(weights, model_path := self.directory / f"{name}.safetensors")
        return "study", "create", (proposer or self[0]).path, study_path, "--model", model_path, *options

    def propose_study(self, name, *options, **settings):
        return run_json_command(*self.list_creation_arguments(name, *options, **settings))["proposal_id"]

    def create_study(self, name, peers=None, **settings):
        """Found a study of `peers`, the first of which proposes it."""
        options = ("--members", ",".join(peer.name for peer in peers)) if peers else ()
        peers = peers or self.peers
        self.approve_proposal(self.propose_study(name, *options, proposer=peers[0], **settings), peers[1:])
        return self.get_study(name, peers)

    def get_study(self, name, peers=None):
        study = Cluster(self.directory)
        for peer in peers or self.peers:
            self.add_study_peer(study, name, peer)
        self._studies.append(study)
        return study

    def add_study_peer(self, study, name, peer):
        for file_name in ("genesis.json", "peer.toml"):
            wait_until((peer.path / "studies" / name / file_name).exists, f"{file_name} of {name} at {peer.name}")
        study.peers.append(study_peer := StudyPeer(peer, name))
        wait_until(study_peer.get_status, f"the API of {name} at {peer.name}")
        return study_peer

    def extract_study_logs(self, study, name):
        """Give each of the study's peers the process of its site, and a log with only the study's lines."""
        for peer in study.peers:
            lines = peer.site.log_path.read_text().splitlines(keepends=True)
            peer.process, peer.log_path = peer.site.process, self.directory / f"{peer.name}-{name}.log"
            peer.log_path.write_text("".join(line for line in lines if f" [{name}] " in line))

    def get_states(self, peer):
        return {study["name"]: study["state"] for study in peer.request("GET", "/v1/studies")["studies"]}

    def close(self):
        super().close()
        for study in self._studies:
            study.stop_trainers()
