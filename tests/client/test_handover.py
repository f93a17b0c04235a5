"""The shared-memory hand-over, with real peers. With one member and `lossless`, the merged model is the update."""

import contextlib
import fcntl
import hashlib
import os
import pickle
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from swarmledger import Client, channels, tuning
from swarmledger.client import handover, http, model
from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.client.update import encode_weights
from swarmledger.merge.checksums import compute_checksums
from tests.faults.test_stored_models import start_with_patch
from tests.support.cluster import wait_until

MANUAL_ROUNDS = {"round_interval_seconds": 600, "close_early": True}
ELEMENT_COUNT = 2_500_003


def create_weights():
    generator = np.random.default_rng(0)
    return {"matrix": generator.standard_normal((1, ELEMENT_COUNT), np.float32), "vector": np.ones(7, np.float16)}


def add_step(weights, step=1):
    return {name: array + step for name, array in weights.items()}


def hash_weights(weights):
    return hashlib.sha256(safetensors.numpy.save(weights)).hexdigest()


@pytest.fixture
def peer(create_cluster):
    cluster = create_cluster(1, weights=create_weights(), min_updates=1, retention={"keep_last": 1}, **MANUAL_ROUNDS)
    cluster[0].wait_for_state("ready")
    return cluster[0]


@pytest.fixture
def bulk_requests(monkeypatch):
    """The transfers that had their bytes in an HTTP body."""
    directions = []
    read_stream, send_body = model._read_stream, http._send_until_response

    def record_download(*arguments):
        directions.append("download")
        return read_stream(*arguments)

    def record_upload(stream, parts, *arguments):
        if sum(map(len, parts := list(parts))) > ELEMENT_COUNT:
            directions.append("upload")
        send_body(stream, parts, *arguments)

    monkeypatch.setattr(model, "_read_stream", record_download)
    monkeypatch.setattr(http, "_send_until_response", record_upload)
    return directions


def complete_round(client, step=1):
    task = wait_until(client.poll_task)
    update = add_step(task.weights, step)
    assert task.submit(update, 1).update_hash == hash_weights(update)
    assert client.get_entry(task.round, 60)["model_hash"] == hash_weights(update)
    return task


@contextlib.contextmanager
def open_channel(peer):
    with ApiConnection.from_site(peer.path).use_channel() as channel:
        yield channel


def put_update(peer, channel, on_sent, length=None):
    query = f"base_model_hash={peer.get_entry(0)['model_hash']}&sample_count=1"
    length = length or str(encode_weights(create_weights())[0].file_size)
    headers = {**channel.headers, channels.UPDATE_LENGTH_HEADER: length}
    connection = ApiConnection.from_site(peer.path)
    with connection.open_response("PUT", f"/v1/rounds/1/update?{query}", headers, on_sent=on_sent) as response:
        return connection.read_json(response)


def test_rounds_use_shared_memory_and_leave_no_special_file(peer, bulk_requests, tmp_path):
    client = Client(peer.path)
    for _ in range(3):
        complete_round(client)
    assert bulk_requests == []
    peer.kill()
    shutil.copytree(peer.path, tmp_path / "backup")


def test_client_with_a_copy_of_the_token_uses_shared_memory(peer, bulk_requests, tmp_path, monkeypatch):
    monkeypatch.setenv("SWARMLEDGER_URL", ApiConnection.from_site(peer.path).url)
    monkeypatch.setenv("SWARMLEDGER_TOKEN_FILE", str(shutil.copy(peer.path / "api.token", tmp_path)))
    complete_round(Client())
    assert bulk_requests == []


def test_site_path_may_exceed_a_socket_address(peer, bulk_requests):
    peer.kill()
    peer.path = peer.path.rename(peer.path.with_name("x" * 150))
    peer.start()
    complete_round(Client(peer.path))
    assert bulk_requests == []


def test_client_uses_http_if_the_peer_cannot_create_a_socket(peer, bulk_requests):
    (peer.path / channels.SOCKET_DIRECTORY_NAME).touch()
    complete_round(Client(peer.path))
    assert bulk_requests == ["download", "upload"]


def test_client_uses_http_if_it_cannot_reach_the_socket(peer, bulk_requests, monkeypatch):
    connect = handover.ChannelPool._connect
    monkeypatch.setattr(handover.ChannelPool, "_connect", lambda pool, offer: connect(pool, offer | {"socket": "/a/b"}))
    complete_round(Client(peer.path))
    assert bulk_requests == ["download", "upload"]


def test_client_survives_a_peer_restart_a_refusal_and_pickling(peer, bulk_requests):
    client = Client(peer.path)
    first_task = complete_round(client)
    assert first_task.submit(add_step(first_task.weights, 5), 1).reason == "stale_round"
    complete_round(client)
    peer.kill()
    peer.start()
    complete_round(client)
    complete_round(pickle.loads(pickle.dumps(client)))
    assert bulk_requests == []


def test_brief_round_request_waits_like_the_full_one(peer):
    with pytest.raises(HttpStatusError, match="not committed"):
        peer.request("GET", "/v1/rounds/1?brief=true&wait=0.01")
    complete_round(Client(peer.path))
    assert peer.request("GET", "/v1/rounds/1?brief=true") == {"round": 1}


def test_threads_share_a_client(peer):
    client = Client(peer.path)
    with ThreadPoolExecutor(12) as executor:
        hashes = set(executor.map(lambda _: hash_weights(client.get_model(0).weights), range(36)))
    assert hashes == {hash_weights(create_weights())}


def test_forked_process_does_not_use_the_channel_of_its_parent(peer):
    with open_channel(peer) as channel:
        assert channel.is_usable
        if (child_pid := os.fork()) == 0:
            os._exit(channel.is_usable)
        assert os.waitpid(child_pid, 0)[1] == 0
        assert channel.is_usable


def test_channel_grants_nothing_without_the_token(peer):
    address = ApiConnection.from_site(peer.path)
    read_token = (peer.path / "read.token").read_text().strip()
    with open_channel(peer) as channel:
        for token, status_code in (("wrong", 401), (read_token, 403)):
            connection = ApiConnection(address.host, address.port, token)
            for request in (f"POST {channels.OPEN_PATH}", "GET /v1/rounds/0/model", "PUT /v1/rounds/1/update"):
                with (
                    pytest.raises(HttpStatusError) as error,
                    connection.open_response(*request.split(), channel.headers),
                ):
                    pass
                assert error.value.status_code == status_code
        channel._stream.setblocking(False)
        with pytest.raises(BlockingIOError):
            channel._stream.recv(1)


def test_socket_serves_only_the_holder_of_the_channel_id(peer):
    offer = peer.request("POST", channels.OPEN_PATH)
    with pytest.raises(ConnectionError, match="no descriptor"):
        handover.Channel("0" * len(offer["channel"]), Path(offer["socket"]))
    assert handover.Channel(offer["channel"], Path(offer["socket"])).is_usable
    assert not Path(offer["socket"]).exists()


def test_ring_is_private_and_cannot_be_truncated(peer):
    with open_channel(peer):
        # The peer closes a second descriptor after sending it, and before it answers the next request.
        peer.request("GET", "/v1/status")
        descriptors = Path(f"/proc/{peer.process.pid}/fd").iterdir()
        (ring_path,) = (path for path in descriptors if "swarmledger-ring" in os.path.realpath(path))
        assert ring_path.stat().st_mode & 0o077 == 0
        with pytest.raises(PermissionError):
            os.truncate(ring_path, 0)


def test_descriptor_of_a_merged_model_is_read_only(peer):
    complete_round(Client(peer.path))
    connection = ApiConnection.from_site(peer.path)
    with (
        connection.use_channel() as channel,
        connection.open_response("GET", "/v1/rounds/1/model?wait=30", channel.headers),
        channel.receive_descriptor() as descriptor,
    ):
        assert fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
        assert not os.get_inheritable(descriptor)


def test_weights_and_the_peers_file_do_not_affect_each_other(peer):
    client = Client(peer.path)
    kept_weights, changed_weights = client.get_model(0).weights, client.get_model(0).weights
    changed_weights["matrix"][:] = 0
    (path,) = (peer.data_path / "models").iterdir()
    assert hashlib.sha256(path.read_bytes()).hexdigest() == path.stem
    path.write_bytes(bytes(1000))
    assert hash_weights(kept_weights) == path.stem


def test_view_of_old_weights_survives_later_rounds_and_pruning(peer):
    client = Client(peer.path)
    complete_round(client)
    task = complete_round(client)
    view = task.weights["matrix"][0, 1000:].data
    expected, base_model_hash = bytes(view), task.base_model_hash
    del task
    for _ in range(4):
        complete_round(client)
    wait_until(lambda: not list((peer.data_path / "models").glob(f"{base_model_hash}*")), "the pruning")
    assert bytes(view) == expected


def test_memory_of_freed_weights_is_reused(peer):
    client = Client(peer.path)
    weights = client.get_model(0).weights
    mapping = weights["matrix"].base.base.obj
    del weights
    assert client.get_model(0).weights["matrix"].base.base.obj is mapping


@pytest.mark.parametrize("offset", [0, 20, 5_000_000, -1])
def test_damaged_file_is_repaired_and_never_returned(create_cluster, offset):
    cluster = create_cluster(2, weights=create_weights(), min_updates=2, **MANUAL_ROUNDS)
    client = Client(cluster[0].path)
    expected_hash = client.get_model(0).model_hash
    path = cluster[0].data_path / "models" / f"{expected_hash}.safetensors"
    with path.open("r+b") as file:
        file.seek(offset % path.stat().st_size)
        file.write(b"\xff")
    assert hash_weights(client.get_model(0).weights) == expected_hash
    if offset not in (0, 20):
        wait_until(lambda: path.exists() and hashlib.sha256(path.read_bytes()).hexdigest() == expected_hash)


def test_peer_signs_no_block_that_changed_after_the_trainer_sent_it(peer, monkeypatch):
    """The slot gets other finite values between the trainer's checksum and the peer's copy."""
    parts = encode_weights(add_step(create_weights()))[1]

    def sum_and_overwrite(blocks):
        checksums = compute_checksums(blocks)
        blocks[0][0] ^= blocks[0] != parts[0]
        return checksums

    with monkeypatch.context() as patch, pytest.raises(HttpStatusError) as error, open_channel(peer) as channel:
        patch.setattr("swarmledger.merge.checksums.compute_checksums", sum_and_overwrite)
        put_update(peer, channel, lambda request: channel.send_update(parts, 60, request))
    assert error.value.code == "upload_interrupted" and not peer.has_update(1)
    complete_round(Client(peer.path))


def request_descriptor(peer, channel):
    """Leave a descriptor in `channel`, as a request does whose response a proxy has replaced or repeated."""
    with ApiConnection.from_site(peer.path).open_response("GET", "/v1/rounds/0/model", channel.headers):
        pass


@pytest.mark.parametrize("has_failed", [True, False])
def test_channel_with_an_unread_descriptor_carries_no_update(peer, has_failed):
    client = Client(peer.path)
    task = wait_until(client.poll_task)
    with contextlib.suppress(HttpStatusError), client._connection.use_channel() as channel:
        request_descriptor(peer, channel)
        if has_failed:
            raise HttpStatusError(504, "http_504", "gateway timeout")
    assert not channel.is_usable
    update = add_step(task.weights)
    assert task.submit(update, 1).update_hash == hash_weights(update)


def test_descriptor_that_arrives_late_is_no_acknowledgement(peer):
    parts = encode_weights(add_step(create_weights()))[1]
    with pytest.raises(HttpStatusError) as error, open_channel(peer) as channel:
        request_descriptor(peer, channel)
        put_update(peer, channel, lambda request: channel.send_update(parts, 60, request))
    assert error.value.code == "upload_interrupted" and not peer.has_update(1)


@pytest.mark.parametrize("action", ["os._exit(1)", "print(flush=True), time.sleep(600)"], ids=["crash", "hang"])
def test_trainer_that_stops_inside_its_update_blocks_no_other(peer, action):
    script = f"""
import os, sys, time
from swarmledger import Client
from swarmledger.client.handover import Channel
send_block, blocks = Channel._send_block, iter(range(6))
Channel._send_block = lambda *arguments: ({action}) if next(blocks, None) is None else send_block(*arguments)
task = Client(sys.argv[1]).poll_task()
task.submit({{name: array + 9 for name, array in task.weights.items()}}, 1)
"""
    with subprocess.Popen([sys.executable, "-c", script, peer.path], stdout=subprocess.PIPE) as trainer:
        try:
            has_hung = bool(trainer.stdout.readline())
            assert has_hung == ("sleep" in action)
            assert not peer.has_update(1)
            complete_round(Client(peer.path))
        finally:
            trainer.kill()


@pytest.mark.parametrize(
    "message",
    [
        b"x",
        b"12345" * 9,
        channels.BLOCK_MESSAGE.pack(0, 0, *compute_checksums([b""])),
        channels.BLOCK_MESSAGE.pack(0, 2**31, b""),
        channels.BLOCK_MESSAGE.pack(8, 8, *compute_checksums([bytes(8)])),
        channels.BLOCK_MESSAGE.pack(0, 8, *compute_checksums([b"other"])),
        None,
    ],
)
def test_malformed_block_ends_the_update_and_the_channel(peer, message):
    with open_channel(peer) as channel:
        stream = channel._stream
        with pytest.raises(HttpStatusError) as error:
            put_update(peer, channel, lambda _: stream.send(message) if message else stream.shutdown(socket.SHUT_WR))
        assert error.value.code == "upload_interrupted"
        assert not channel.is_usable
    complete_round(Client(peer.path))


@pytest.mark.parametrize(("length", "code"), [("0", "bad_request"), ("x", "bad_request"), ("9" * 15, "too_large")])
def test_invalid_update_length_is_refused(peer, length, code):
    with open_channel(peer) as channel, pytest.raises(HttpStatusError) as error:
        put_update(peer, channel, None, length)
    assert error.value.code == code


def test_peer_keeps_a_bounded_number_of_channels(peer):
    connections = [ApiConnection.from_site(peer.path) for _ in range(12)]
    for connection in connections:
        model.download_model(connection, 0, 0)
    descriptors = Path(f"/proc/{peer.process.pid}/fd").iterdir()
    assert sum("swarmledger-ring" in os.path.realpath(path) for path in descriptors) == 8
    assert model.download_model(connections[0], 0, 0).round == 0


def test_large_update_is_processed_in_order_by_several_threads(create_cluster):
    weights = {"matrix": np.random.default_rng(0).standard_normal((3001, 3333), np.float32)}
    peer = create_cluster(1, weights=weights, min_updates=1, **MANUAL_ROUNDS)[0]
    with open_channel(peer) as channel:
        assert channel._slot_bytes > tuning.INLINE_WORK_BYTES
    client = Client(peer.path)
    task = wait_until(client.poll_task)
    task.weights["matrix"][1000, 0] = np.inf
    with pytest.raises(HttpStatusError, match=f"flat index {1000 * 3333} has the non-finite value"):
        task.submit(task.weights, 1)
    for _ in range(2):
        complete_round(client)


def test_base_model_that_a_submit_finds_damaged_is_repaired(create_cluster):
    cluster = create_cluster(2, weights=create_weights(), min_updates=2, **MANUAL_ROUNDS)
    task = wait_until(Client(cluster[0].path).poll_task)
    with (cluster[0].data_path / "models" / f"{task.base_model_hash}.safetensors").open("r+b") as file:
        file.seek(5_000_000)
        file.write(b"damage")
    update = add_step(task.weights)
    assert task.submit(update, 1, timeout_seconds=60).update_hash == hash_weights(update)
    wait_until(Client(cluster[1].path).poll_task).submit(update, 1)
    assert Client(cluster[0].path).get_entry(1, 60)["model_hash"] == hash_weights(update)


def test_stalled_update_gets_the_code_that_the_client_retries(create_cluster):
    peer = create_cluster(1, start=False, weights=create_weights(), min_updates=1, **MANUAL_ROUNDS)[0]
    patch = "from swarmledger.api import handover; handover.BODY_IDLE_TIMEOUT_SECONDS = 0.2"
    start_with_patch(peer, patch)
    peer.wait_for_state("ready")
    header = encode_weights(create_weights())[1][:1]
    with open_channel(peer) as channel, pytest.raises(HttpStatusError) as error:
        put_update(peer, channel, lambda request: channel.send_update(header, 60, request))
    assert error.value.code == "upload_interrupted"


@pytest.mark.parametrize("has_libc_function", [True, False])
def test_peer_runs_on_a_python_without_memfd_create(create_cluster, bulk_requests, has_libc_function):
    """The builds of conda-forge lack these names. Without the C library's function too, the client uses HTTP."""
    peer = create_cluster(1, start=False, weights=create_weights(), min_updates=1, **MANUAL_ROUNDS)[0]
    names = ["memfd_create", "MFD_CLOEXEC", "MFD_ALLOW_SEALING", "F_ADD_SEALS"]
    names += ["F_SEAL_SEAL", "F_SEAL_SHRINK", "F_SEAL_GROW"]
    patch = f"import fcntl, os; [vars(module).pop(name, None) for module in (fcntl, os) for name in {names}]"
    if not has_libc_function:
        patch += "; from swarmledger.api import handover; handover._LIBC = None"
    start_with_patch(peer, patch)
    peer.wait_for_state("ready")
    complete_round(Client(peer.path))
    assert bulk_requests == ([] if has_libc_function else ["download", "upload"])


def test_channel_with_unacknowledged_blocks_is_not_reused(peer):
    offer = peer.request("POST", channels.OPEN_PATH)
    channel = handover.Channel(offer["channel"], Path(offer["socket"]))
    request, server = socket.socketpair()
    with request, server:
        server.send(b"HTTP/1.1 202")
        channel.send_update([memoryview(b"header"), memoryview(b"data")], 60, request)
    assert not channel.is_usable
