"""A scripted one-site HTTP API, for failures that a real peer cannot produce on demand.

A commit adopts the pending update's bytes as the model, which is the mean of one update.
"""

import hashlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import msgspec

from swarmledger.ledger.reverts import list_reverted_ranges
from swarmledger.ledger.tensor_catalog import CATALOG_METADATA_KEY, decode_catalog

TOKEN = "test-token"


def hash_bytes(content):
    return hashlib.sha256(content).hexdigest()


def remove_metadata(content, header):
    """Return the canonical form of a file of `save_model`, which is what a peer serves."""
    tensors = msgspec.json.encode({name: entry for name, entry in header.items() if name != "__metadata__"})
    tensors += b" " * (-len(tensors) % 8)
    return len(tensors).to_bytes(8, "little") + tensors + content[8 + int.from_bytes(content[:8], "little") :]


class FakePeer:
    def __init__(self, site_directory, initial_model, *, auto_commit=False, max_rounds=None):
        self.site_directory = site_directory
        header = json.loads(initial_model[8 : 8 + int.from_bytes(initial_model[:8], "little")])
        self.catalog = decode_catalog(header.get("__metadata__", {}).get(CATALOG_METADATA_KEY))
        self.models = [remove_metadata(initial_model, header)]
        self.format_version = 3
        self.predecessor = None
        self.retained_rounds = None
        self.encoding = "lossless"
        self.auto_commit = auto_commit
        self.max_rounds = self.initial_max_rounds = max_rounds
        self.state = "ready"
        self.seconds_left = 60.0
        self.training = {"learning_rate": 0.5}
        self.max_steps = None
        self.updates = {}
        self.evaluations = {}
        self.changes = {}
        self.queries = []
        self.scores = {}
        """The `sample_count` and `base_model_metrics` of the updates of each round."""
        self.trainer_requests = []
        self.download_faults = []
        self.upload_faults = []
        self.changed = threading.Condition()
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), _Handler)
        self._server.peer = self
        self.port = self._server.server_port
        site_directory.mkdir(parents=True)
        (site_directory / "peer.toml").write_text(f'api_listen = "127.0.0.1:{self.port}"\n')
        (site_directory / "api.token").write_text(f"{TOKEN}\n")
        threading.Thread(target=self._server.serve_forever, args=(0.01,), daemon=True).start()

    def stop(self):
        self._server.shutdown()
        self._server.server_close()

    def commit(self):
        with self.changed:
            self.models.append(self.updates.get(len(self.models), self.models[-1]))
            if len(self.models) - 1 == self.max_rounds:
                self.state = "finished"
            self.changed.notify_all()

    def become_successor(self, round_number, max_rounds):
        """Replace the study by one that continues from `round_number`."""
        self.predecessor = {"study_id": hash_bytes(self.models[0]), "round": round_number}
        self.models, self.updates, self.scores = [self.models[round_number]], {}, {}
        self.state, self.max_rounds = "ready", max_rounds

    def wait_until(self, predicate):
        with self.changed:
            assert self.changed.wait_for(predicate, timeout=60)

    def describe_entry(self, round_number):
        updates = [
            {"member": f"site-{index}", "sample_count": sample_count, "base_model_metrics": metrics}
            for index, (sample_count, metrics) in enumerate(self.scores.get(round_number, []))
        ]
        entry = {"round": round_number, "model_hash": hash_bytes(self.models[round_number]), "updates": updates}
        entry |= {"compression": self.encoding, "secure_aggregation": False}
        entry["members"] = [f"site-{index}" for index in range(max(map(len, self.scores.values()), default=1))]
        return entry | {"changes": self.changes.get(round_number, [])}

    def get_status(self):
        return {
            "name": self.site_directory.name,
            "state": self.state,
            "committed_round": len(self.models) - 1,
            "model_round": len(self.models) - 1,
            "seconds_left": self.seconds_left if self.state == "ready" else None,
            "round_interval_seconds": 60.0,
            "training": self.training,
            "max_rounds": self.max_rounds,
            "max_steps_per_round": self.max_steps,
            "initial_max_rounds": self.initial_max_rounds,
            "initial_max_steps_per_round": self.max_steps,
        }


class _Handler(BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def send_body(self, status_code, body, headers=None, sent_size=None):
        self.send_response(status_code)
        for name, value in {"Content-Length": len(body), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body[:sent_size])

    def send_json(self, value, status_code=200):
        self.send_body(status_code, json.dumps(value).encode())

    def send_refusal(self, status_code, code, message=None):
        self.send_json({"error": code, "message": message or f"refused: {code}"}, status_code)

    def do_GET(self):
        peer = self.server.peer
        if self.headers["Authorization"] != f"Bearer {TOKEN}":
            return self.send_refusal(401, "unauthorized")
        match urlsplit(self.path).path.split("/")[2:]:
            case ["status"]:
                with peer.changed:
                    self.send_json(peer.get_status())
            case ["tensor-catalog"]:
                identity = {"study_id": hash_bytes(peer.models[0]), "member_key": peer.site_directory.name}
                history = {"format_version": peer.format_version, "has_contributed": bool(peer.updates)}
                history["last_merged_round"] = max(peer.updates.keys() & range(len(peer.models)), default=0)
                history |= {"committed_round": len(peer.models) - 1, "retained_models": None}
                if peer.retained_rounds is not None:
                    hashes = {number: hash_bytes(peer.models[number]) for number in peer.retained_rounds}
                    history |= {"retained_models": list(hashes.values()), "retained_rounds": list(hashes.items())}
                history |= {"predecessor": peer.predecessor, "former_keys": []}
                history["initial_model_hash"] = hash_bytes(peer.models[0])
                reverts = {
                    number: change.get("round", 0)
                    for number, changes in sorted(peer.changes.items())
                    for change in changes
                    if change["type"] == "revert" and number < len(peer.models)
                }
                history["reverted_ranges"] = [[rounds.start, rounds.stop] for rounds in list_reverted_ranges(reverts)]
                self.send_json(identity | history | {"tensor_catalog": msgspec.to_builtins(peer.catalog)})
            case ["rounds", "latest"]:
                self.send_json({"round": len(peer.models) - 1})
            case ["rounds", number, "update"] if int(number) in peer.updates:
                self.send_json({"state": "merged" if int(number) < len(peer.models) else "pending", "reason": None})
            case ["rounds", _, "update"]:
                self.send_refusal(404, "no_update")
            case ["rounds", number, *_] if int(number) >= len(peer.models):
                with peer.changed:
                    peer.changed.wait(0.02)
                self.send_refusal(404, "not_committed")
            case ["rounds", number]:
                self.send_json(peer.describe_entry(int(number)))
            case ["rounds", number, "model"]:
                self.send_model(peer, peer.models[int(number)])

    def send_model(self, peer, model):
        fault = peer.download_faults.pop(0) if peer.download_faults else None
        if fault in ("commit", "prune"):
            peer.commit()
        if fault == "prune":
            return self.send_refusal(410, "pruned")
        body = model[:-1] + bytes([model[-1] ^ 1]) if fault == "corrupt" else model
        self.send_body(200, body, {"X-Model-Hash": hash_bytes(model)}, -3 if fault == "truncate" else None)

    def do_POST(self):
        if self.path.startswith("/v1/trainer/channels"):
            self.send_refusal(503, "no_channel")
            return
        self.server.peer.trainer_requests.append(self.path.rpartition("/")[2])
        self.send_json({})

    def do_PUT(self):
        peer, url = self.server.peer, urlsplit(self.path)
        round_number = int(url.path.split("/")[3])
        fault = peer.upload_faults.pop(0) if peer.upload_faults else None
        # These refusals precede the body, and the connection then closes with unread data.
        if isinstance(fault, tuple):
            return self.send_refusal(*fault)
        if url.path.endswith("/evaluation"):
            peer.evaluations[round_number] = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            return self.send_json(peer.evaluations[round_number])
        if round_number < len(peer.models):
            return self.send_refusal(409, "stale_round")
        body = self.rfile.read(int(self.headers["Content-Length"]))
        with peer.changed:
            if peer.updates.setdefault(round_number, body) != body:
                return self.send_refusal(409, "conflicting_update")
            peer.queries.append(query := dict(parse_qsl(url.query)))
            score = int(query["sample_count"]), json.loads(query.get("base_model_metrics", "{}"))
            peer.scores.setdefault(round_number, []).append(score)
            if peer.auto_commit:
                peer.commit()
            peer.changed.notify_all()
        if fault != "drop_response":
            self.send_json({"update_hash": hash_bytes(body)}, 202)
