"""Updates through the HTTP API of real peers: every refusal with its code, and real model state end to end."""

import hashlib
import json
import socket
import struct
import tomllib
from urllib.parse import urlencode

import ml_dtypes
import numpy as np
import pytest
import safetensors
import safetensors.numpy

from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.ledger.members import split_address
from tests.support.cluster import Cluster, create_weights, run_command, wait_until
from tests.support.faults import get_refusal

# Rounds close only when every site has submitted, so nothing here depends on time.
MANUAL_ROUNDS = {"round_interval_seconds": 86400, "close_early": True}
DTYPES = {
    "F64": np.float64,
    "F32": np.float32,
    "F16": np.float16,
    "BF16": ml_dtypes.bfloat16,
    "I64": np.int64,
    "I32": np.int32,
    "I8": np.int8,
    "U8": np.uint8,
    "BOOL": np.bool_,
}
WEIGHTS = create_weights()
CONTENT = safetensors.numpy.save(WEIGHTS)


def encode_header(fields):
    header = json.dumps(fields).encode()
    return struct.pack("<Q", len(header)) + header


def encode_in_order(tensors, metadata=None):
    """Return a safetensors file whose data has the order of `tensors`."""
    fields, offset = {"__metadata__": metadata} if metadata else {}, 0
    for name, values in tensors.items():
        dtype = next(key for key, value in DTYPES.items() if value == values.dtype)
        fields[name] = {"dtype": dtype, "shape": values.shape, "data_offsets": [offset, offset + values.nbytes]}
        offset += values.nbytes
    return encode_header(fields) + b"".join(values.tobytes() for values in tensors.values())


def decode_model(content):
    return {
        name: np.frombuffer(fields["data"], DTYPES[fields["dtype"]]).reshape(fields["shape"])
        for name, fields in safetensors.deserialize(content)
    }


def replace_value(value):
    weight = WEIGHTS["weight"].copy()
    weight[1234] = value
    return safetensors.numpy.save(WEIGHTS | {"weight": weight})


def submit_content(peer, round_number, content, **query):
    query = {"base_model_hash": peer.get_entry(round_number - 1)["model_hash"], "sample_count": 10} | query
    return peer.put_update(round_number, content, **query)


def start_manual_cluster(create_cluster, peer_count, **options):
    cluster = create_cluster(peer_count, min_updates=peer_count, **MANUAL_ROUNDS, **options)
    for peer in cluster:
        peer.wait_for_state("ready")
    return cluster


def send_raw_request(peer, request_line, headers, body=b""):
    """Return an open socket on which the request head and `body` have been sent."""
    connection, token = ApiConnection.from_site(peer.path), (peer.path / "api.token").read_text().strip()
    stream = socket.create_connection((connection.host, connection.port), timeout=60)
    lines = [f"{request_line} HTTP/1.1", "Host: peer", f"Authorization: Bearer {token}", *headers, "", ""]
    stream.sendall("\r\n".join(lines).encode() + body)
    return stream


def get_update_path(peer, round_number):
    query = {"base_model_hash": peer.get_entry(round_number - 1)["model_hash"], "sample_count": 10}
    return f"/v1/rounds/{round_number}/update?{urlencode(query)}"


def put_chunked(peer, round_number, parts):
    connection, headers = ApiConnection.from_site(peer.path), {"Transfer-Encoding": "chunked"}
    body_parts = [b"%x\r\n%b\r\n" % (len(part), part) for part in (*parts, b"")]
    with connection.open_response("PUT", get_update_path(peer, round_number), headers, body_parts) as response:
        return response.status, connection.read_json(response)


@pytest.fixture(scope="module")
def running_peer(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("updates"), 1, **MANUAL_ROUNDS)
    try:
        cluster.start()
        cluster[0].wait_for_state("ready")
        cluster[0].submit_update(1)
        cluster.wait_for_round(1)
        yield cluster[0]
    finally:
        cluster.close()


@pytest.fixture
def peer(running_peer):
    """The only member, in round 2. It would commit any update that it took, and no test may cause that."""
    yield running_peer
    assert get_refusal(lambda: running_peer.request("GET", "/v1/rounds/2/update"))[0] == 404
    assert (running_peer.get_status()["state"], running_peer.get_status()["committed_round"]) == ("ready", 1)
    assert "Traceback" not in running_peer.log_path.read_text()


def test_wrong_round_or_base_is_refused(peer):
    hashes = [peer.get_entry(round_number)["model_hash"] for round_number in range(2)]
    cases = [(0, 0, "stale_round"), (1, 0, "stale_round"), (3, 1, "future_round"), (2, 0, "wrong_base_model")]
    for round_number, base_round, code in cases:
        with pytest.raises(HttpStatusError) as caught:
            peer.put_update(round_number, CONTENT, base_model_hash=hashes[base_round], sample_count=10)
        assert (caught.value.status_code, caught.value.code) == (409, code)


INVALID_BODIES = {
    "missing_tensor": (safetensors.numpy.save({"weight": WEIGHTS["weight"]}), "step_count"),
    "extra_tensor": (safetensors.numpy.save(WEIGHTS | {"bias": np.zeros(1, np.float32)}), "bias"),
    "wrong_shape": (safetensors.numpy.save(WEIGHTS | {"weight": WEIGHTS["weight"].reshape(2, -1)}), "weight"),
    "wrong_dtype": (safetensors.numpy.save(WEIGHTS | {"weight": WEIGHTS["weight"].astype(np.float64)}), "weight"),
    "nan": (replace_value(np.nan), "weight"),
    "infinity": (replace_value(-np.inf), "weight"),
    "truncated_data": (CONTENT[:-1], "truncated"),
    "truncated_header": (CONTENT[:20], "truncated"),
    "empty": (b"", "truncated"),
    "trailing_byte": (CONTENT + b"\0", "bytes"),
    "zip_file": (b"PK\x03\x04" + bytes(range(256)), "safetensors"),
    "header_is_a_list": (encode_header([1, 2]), "header"),
}


@pytest.mark.parametrize("case", INVALID_BODIES)
def test_invalid_body_is_refused_with_its_cause(peer, case):
    content, expected_text = INVALID_BODIES[case]
    with pytest.raises(HttpStatusError, match=expected_text) as caught:
        submit_content(peer, 2, content)
    assert (caught.value.status_code, caught.value.code) == (422, "invalid_update")


INVALID_QUERY_VALUES = {
    "sample_count": [0, -1, 2**40 + 1, 10**30, 1.5, "many", "", "nan"],
    "step_count": [-1, 2**63, "x"],
    "base_model_hash": ["", "abc", "g" * 64],
    "metrics": ["{", "[1]", '{"a": {"b": 1}}', '{"a": "1"}', '{"a": NaN}', '{"a": 1e999}', '{"a": null}'],
    "base_model_metrics": [json.dumps({f"m{index}": 1 for index in range(33)}), json.dumps({"n" * 129: 1})],
}


@pytest.mark.parametrize("name", INVALID_QUERY_VALUES)
def test_invalid_query_value_is_refused_by_name(peer, name):
    for value in INVALID_QUERY_VALUES[name]:
        with pytest.raises(HttpStatusError, match=name) as caught:
            submit_content(peer, 2, CONTENT, **{name: value})
        assert (caught.value.status_code, caught.value.code) == (422, "invalid_update"), value


def test_missing_parameters_and_invalid_reads_are_refused(peer):
    assert get_refusal(lambda: peer.put_update(2, CONTENT, sample_count=1)) == (422, "invalid_update")
    expected_refusals = {
        "/v1/rounds/2?wait=0.05": (404, "not_committed"),
        "/v1/rounds/2/model": (404, "not_committed"),
        "/v1/rounds/2?wait=-1": (400, "bad_request"),
        "/v1/rounds/2?wait=nan": (400, "bad_request"),
        "/v1/rounds/-1": (404, "not_found"),
        f"/v1/rounds/{10**30}": (404, "not_found"),
    }
    for path, expected in expected_refusals.items():
        assert get_refusal(lambda path=path: peer.request("GET", path)) == expected, path


def test_oversized_update_is_refused_before_its_body(peer):
    with send_raw_request(peer, f"PUT {get_update_path(peer, 2)}", [f"Content-Length: {10**12}"]) as stream:
        assert stream.recv(4096).startswith(b"HTTP/1.1 413")
    assert get_refusal(lambda: submit_content(peer, 2, CONTENT + bytes(20 * 2**20))) == (413, "too_large")


def test_invalid_chunked_bodies_are_refused(peer):
    assert get_refusal(lambda: put_chunked(peer, 2, [CONTENT[:-1]])) == (422, "invalid_update")
    refusal = get_refusal(lambda: put_chunked(peer, 2, [CONTENT, *[bytes(2**20)] * 20]))
    assert refusal in ((413, "too_large"), (422, "invalid_update"))


def test_disconnected_uploads_release_their_slots(peer):
    for _ in range(10):
        headers = [f"Content-Length: {len(CONTENT)}"]
        send_raw_request(peer, f"PUT {get_update_path(peer, 2)}", headers, CONTENT[:-100]).close()
    wait_until(lambda: get_refusal(lambda: submit_content(peer, 2, b"")) == (422, "invalid_update"))


def test_tokens_limit_access(peer):
    connection = ApiConnection.from_site(peer.path)
    read_requests = [("GET", path) for path in ("/v1/status", "/v1/rounds/1", "/v1/rounds/latest")]
    full_requests = [("GET", "/v1/rounds/1/model"), ("PUT", get_update_path(peer, 2)), ("POST", "/v1/proposals")]
    for token in ("wrong", "", (peer.path / "api.token").read_text().strip()[:-1]):
        client = ApiConnection(connection.host, connection.port, token)
        for request in read_requests + full_requests:
            assert get_refusal(lambda client=client, request=request: client.request_json(*request))[0] == 401
    reader = ApiConnection(connection.host, connection.port, (peer.path / "read.token").read_text().strip())
    assert all(reader.request_json(*request) for request in read_requests)
    for request in full_requests:
        assert get_refusal(lambda request=request: reader.request_json(*request)) == (403, "forbidden")


def test_repeated_conflicting_and_non_member_updates(create_cluster):
    cluster = start_manual_cluster(create_cluster, 2)
    first, second, non_member = *cluster, cluster.add_site()
    non_member.start()
    assert get_refusal(lambda: submit_content(non_member, 1, CONTENT)) == (503, "recovering")
    assert get_refusal(lambda: submit_content(first, 1, replace_value(np.nan))) == (422, "invalid_update")
    reply = {"update_hash": hashlib.sha256(CONTENT).hexdigest()}
    assert put_chunked(first, 1, [CONTENT[:3], CONTENT[3:50], CONTENT[50:]]) == (202, reply)
    assert submit_content(first, 1, CONTENT) == reply
    assert get_refusal(lambda: submit_content(first, 1, replace_value(7))) == (409, "conflicting_update")
    assert get_refusal(lambda: submit_content(first, 1, CONTENT, sample_count=11)) == (409, "conflicting_update")
    assert first.request("GET", "/v1/rounds/1/update")["state"] == "pending"
    submit_content(second, 1, CONTENT)
    cluster.wait_for_round(1, [first, second])
    assert submit_content(first, 1, CONTENT) == reply
    assert first.request("GET", "/v1/rounds/1/update")["state"] == "merged"
    assert [update["update_hash"] for update in first.get_entry(1)["updates"]] == [reply["update_hash"]] * 2
    assert first.get_entry(1)["model_hash"] == first.get_entry(0)["model_hash"]


def test_restarted_peer_forgets_its_update_and_takes_another(create_cluster):
    cluster = start_manual_cluster(create_cluster, 2)
    submit_content(cluster[0], 1, replace_value(100))
    cluster[0].kill()
    cluster[0].start()
    assert get_refusal(lambda: cluster[0].request("GET", "/v1/rounds/1/update"))[0] == 404
    for peer in cluster:
        wait_until(lambda peer=peer: submit_content(peer, 1, replace_value(2)))
    cluster.wait_for_round(1)
    assert decode_model(cluster[1].get_model(1))["weight"][1234] == 2


def create_mixed_state(seed):
    generator = np.random.default_rng(seed)
    state = {name: (20 * generator.random((37, 11))).astype(dtype) for name, dtype in DTYPES.items()}
    state["BOOL"] = generator.random(13) < 0.3
    scalars = {"counter": np.array(2**60 + seed, np.int64), "température": np.array(seed / 3, np.float32)}
    counts = {f"{name}.counts": values for name, values in state.items() if values.dtype.kind in "iu"}
    return state | counts | scalars | {"empty": np.zeros((0, 4), np.float32)}


def round_once(values, dtype):
    """`astype(bfloat16)` rounds twice, through float32."""
    if dtype != ml_dtypes.bfloat16:
        return values.astype(dtype)
    mantissas, exponents = np.frexp(values)
    return np.ldexp(np.rint(mantissas * 256) / 256, exponents).astype(dtype)


def test_mixed_model_state_is_merged_exactly(create_cluster):
    model = create_mixed_state(0)
    cluster = start_manual_cluster(create_cluster, 3, weights=model)
    for round_number, sample_counts in enumerate([(1, 2**40, 2**40), (3, 1, 7)], 1):
        states = [create_mixed_state(3 * round_number + index) for index in range(3)]
        contents = [
            safetensors.numpy.save(states[0]),
            encode_in_order(states[1], {"format": "pt"}),
            encode_in_order(dict(reversed(states[2].items()))),
        ]
        for peer, content, sample_count in zip(cluster, contents, sample_counts, strict=True):
            submit_content(peer, round_number, content, sample_count=sample_count)
        cluster.wait_for_round(round_number)
        content = cluster[2].get_model(round_number)
        assert hashlib.sha256(content).hexdigest() == cluster[0].get_entry(round_number)["model_hash"]
        base, model = model, decode_model(content)
        assert model.keys() == states[0].keys()
        for name, values in model.items():
            inputs = [state[name] for state in states]
            if name == "counter":
                expected = np.max(inputs, axis=0)
            elif name in DTYPES and values.dtype.kind in "iu":
                expected = base[name]
            elif values.dtype.kind in "iub":
                changes = np.ma.masked_array(inputs, np.equal(inputs, base[name]))
                expected = np.where(changes.count(axis=0) >= 2, changes.max(axis=0).data, base[name])
            else:
                total = sum(count * item.astype(np.float64) for count, item in zip(sample_counts, inputs, strict=True))
                expected = round_once(np.asarray(total / sum(sample_counts)), inputs[0].dtype)
            assert (values.shape, values.tobytes()) == (inputs[0].shape, expected.tobytes()), name


@pytest.mark.parametrize("merge", ["median", "clipped_mean"])
def test_robust_rule_bounds_a_site_that_scales_its_update_by_1000(create_cluster, merge):
    settings = {"clip_distance": 1.0} if merge == "clipped_mean" else {}
    cluster = start_manual_cluster(create_cluster, 3, merge=merge, max_distance_ratio=0, **settings)
    base, generator = WEIGHTS["weight"], np.random.default_rng(1)
    updates = [base + generator.standard_normal(base.shape, np.float32) / 100 for _ in cluster]
    updates[1] *= 1000
    for peer, update in zip(cluster, updates, strict=True):
        submit_content(peer, 1, safetensors.numpy.save(WEIGHTS | {"weight": update}))
    cluster.wait_for_round(1)
    merged = decode_model(cluster[0].get_model(1))["weight"]
    if merge == "median":
        np.testing.assert_array_equal(merged, np.median(updates, axis=0))
    else:
        steps = np.array(updates, np.float64) - base
        steps /= np.maximum(1, np.linalg.norm(steps, axis=1, keepdims=True))
        np.testing.assert_allclose(merged, base + steps.mean(axis=0), atol=1e-6)
    assert np.linalg.norm(merged - base) < 1
    cluster.assert_agreement()


@pytest.mark.slow
@pytest.mark.long_running
def test_model_file_over_2_gb(create_cluster):
    element_count, block = 2**29 + 2**22, np.arange(2**22, dtype=np.float32)
    block_count = element_count // len(block)
    cluster = start_manual_cluster(create_cluster, 2, weights={"weight": np.zeros(element_count, np.float32)})
    header = encode_header(
        {"weight": {"dtype": "F32", "shape": [element_count], "data_offsets": [0, 4 * element_count]}}
    )

    def generate_update(offset):
        yield header
        yield from ((block + index + offset).tobytes() for index in range(block_count))

    for peer, offset in zip(cluster, (0, 2), strict=True):
        headers, connection = (
            {"Content-Length": str(len(header) + 4 * element_count)},
            ApiConnection.from_site(peer.path),
        )
        with connection.open_response("PUT", get_update_path(peer, 1), headers, generate_update(offset)) as response:
            assert response.status == 202
    cluster.wait_for_round(1, timeout_seconds=400)
    with ApiConnection.from_site(cluster[1].path).open_response("GET", "/v1/rounds/1/model") as response:
        file_hash = hashlib.sha256(prefix := response.read(8))
        file_hash.update(response.read(int.from_bytes(prefix, "little")))
        for index in range(block_count):
            file_hash.update(data := response.read(block.nbytes))
            assert np.array_equal(np.frombuffer(data, np.float32), block + index + 1)
    assert file_hash.hexdigest() == cluster[0].get_entry(1)["model_hash"]
    for peer in cluster:
        peer.wipe()
    cluster.model_path.unlink()


def test_second_peer_and_occupied_ports_give_one_line(create_cluster):
    (peer,) = create_cluster(1)
    results = {str(peer.path): run_command("run", peer.path, check=False)}
    peer.stop()
    config = tomllib.loads((peer.path / "peer.toml").read_text())
    for address in (config["listen"], config["api_listen"]):
        with socket.create_server(split_address(address)):
            results[address] = run_command("run", peer.path, check=False)
    for expected_text, result in results.items():
        assert result.returncode == 1 and result.stderr.count("\n") == 1 and expected_text in result.stderr


def test_same_values_with_another_body_or_score_are_no_repeat(create_cluster):
    cluster = start_manual_cluster(create_cluster, 2)
    first, second = cluster
    reply = submit_content(first, 1, CONTENT)
    others = [(safetensors.numpy.save(WEIGHTS, {"format": "pt"}), {}), (CONTENT, {"base_model_metrics": '{"auc":1}'})]

    def list_refusals():
        return [get_refusal(lambda item=item: submit_content(first, 1, item[0], **item[1])) for item in others]

    assert list_refusals() == [(409, "conflicting_update")] * 2
    submit_content(second, 1, CONTENT)
    cluster.wait_for_round(1)
    assert list_refusals() == [(409, "stale_round")] * 2
    assert submit_content(first, 1, CONTENT) == reply


@pytest.mark.parametrize("compression", ["lossless", "int8"])
def test_invalid_sample_count_is_refused_before_the_encoding_uses_it(create_cluster, compression):
    peer = create_cluster(1, compression=compression, **MANUAL_ROUNDS)[0]
    for sample_count in INVALID_QUERY_VALUES["sample_count"]:
        refusal = get_refusal(lambda count=sample_count: submit_content(peer, 1, CONTENT, sample_count=count))
        assert refusal == (422, "invalid_update"), sample_count
