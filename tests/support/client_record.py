"""What the clients of a study sent and received, and a check of that record against every peer."""

import collections
import contextlib
import hashlib

import numpy as np
import safetensors.numpy

from harness.polling import wait_until
from swarmledger import Client
from swarmledger.client.http import HttpStatusError
from tests.support.cluster import compute_update


class ClientRecord:
    """Records the requests of the study's stand-in trainers, which also declare `code_hash` if there is one."""

    def __init__(self, study, code_hash=None):
        self.study = study
        self.model_hashes, self.update_hashes = collections.defaultdict(set), {}
        self.merged_updates, self.scores, self.totals = set(), collections.defaultdict(dict), {}
        for peer in study.peers:
            self._intercept_requests(peer, {"code_hash": code_hash} if code_hash else {})

    def _intercept_requests(self, peer, code_query):
        get_model, put_update = peer.get_model, peer.put_update

        def record_model(round_number):
            content = get_model(round_number)
            self.model_hashes[round_number].add(hashlib.sha256(content).hexdigest())
            with contextlib.suppress(HttpStatusError):
                if peer.request("GET", f"/v1/rounds/{round_number}/update")["state"] == "merged":
                    self.merged_updates.add((round_number, peer.name))
            return content

        def record_update(round_number, content, **query):
            self.update_hashes[round_number, peer.name] = hashlib.sha256(content).hexdigest()
            return put_update(round_number, content, **query, **code_query)

        peer.get_model, peer.put_update = record_model, record_update

    def submit_scores(self, peers, round_number, metric):
        for index, peer in enumerate(peers):
            Client(peer.path).submit_evaluation(round_number, {metric: index / 8}, timeout_seconds=60)
            self.scores[round_number][peer.name, metric] = index / 8

    def submit_statistic(self, peers, name):
        for index, peer in enumerate(peers):
            arrays, members = {name: [100 + index, 50]}, [item.name for item in peers]
            Client(peer.path).submit_statistics(name, arrays, members, timeout_seconds=60)
        self.totals[name] = [sum(range(100, 100 + len(peers))), 50 * len(peers)]
        for peer in peers:
            assert _get_total(peer, name) == self.totals[name]

    def check_record(self, base_round=0):
        """Check the rounds after `base_round`. The trainers must have stopped, and every peer must run."""
        self.study.wait_for_round(self.study.get_committed_round())
        entries = self.study.assert_agreement()
        merged_updates = {
            (entry["round"], item["member"]): item for entry in entries[base_round + 1 :] for item in entry["updates"]
        }
        confirmed_updates = {item for item in self.merged_updates if item[0] > base_round}
        assert confirmed_updates and confirmed_updates <= merged_updates.keys() <= self.update_hashes.keys()
        for (round_number, name), update in merged_updates.items():
            assert entries[round_number]["secure_aggregation"] or (
                update["update_hash"] == self.update_hashes[round_number, name]
            )
        for round_number, model_hashes in self.model_hashes.items():
            assert model_hashes == {entries[round_number]["model_hash"]}
        for entry in entries[base_round + 1 :]:
            self._check_merge(entry)
        for peer in self.study.peers:
            for round_number, scores in self.scores.items():
                wait_until(
                    lambda peer=peer, number=round_number, scores=scores: (
                        scores.items() <= _get_scores(peer, number).items()
                    ),
                    f"the scores of round {round_number} at {peer.name}",
                )
            assert {name: _get_total(peer, name) for name in self.totals} == self.totals

    def _check_merge(self, entry):
        base, merged = (self._load_model(number) for number in (entry["round"] - 1, entry["round"]))
        peers = [self.study.get_peer(item["member"]) for item in entry["updates"]]
        updates = [compute_update(base, peer.name, entry["round"])["weight"] for peer in peers]
        # A secure round that repeats updates changes their weights.
        reported_counts = [item.get("reported_sample_count", item["sample_count"]) for item in entry["updates"]]
        assert reported_counts == [peer.sample_count for peer in peers]
        sample_counts = [item["sample_count"] for item in entry["updates"]]
        expected = np.average(updates, 0, sample_counts) if peers else base["weight"]
        # A site's step has a standard deviation of 0.01, and a secure round rounds the merged step to 8 bits.
        tolerance = 1e-3 if entry["secure_aggregation"] else 1e-6
        np.testing.assert_allclose(merged["weight"], expected, 0, tolerance, err_msg=f"round {entry['round']}")

    def _load_model(self, round_number):
        peer = self.study[round_number % len(self.study)]
        return safetensors.numpy.load(wait_until(lambda: peer.get_model(round_number), f"model {round_number}"))


def _get_total(peer, name):
    return Client(peer.path).get_statistics(name, timeout_seconds=60)[name].tolist()


def _get_scores(peer, round_number):
    evaluations = Client(peer.path).get_evaluations(round_number)
    return {(item["member"], metric): value for item in evaluations for metric, value in item["metrics"].items()}
