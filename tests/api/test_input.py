"""Malformed request bodies, and other members' text in the log."""

import logging

import pytest

from swarmledger.api.log_format import EscapingFormatter
from swarmledger.client.http import ApiConnection, HttpStatusError
from tests.support.cluster import wait_until

INVALID_BODIES = {
    b"": "it is empty",
    b"\xff": "not UTF-8",
    b"[" * 500_000: "nested too deeply",
    b'{"type": "set", "settings": {"training.x": ' + b"[" * 200 + b"]" * 200 + b"}}": "nested too deeply",
    b'{"type": "set", "settings": {"training' + b".x" * 200_000 + b'": 1}}': "nested too deeply",
    b'{"type": "set", "settings": {"training.x": NaN}}': "must be finite",
    b'{"type": "set", "settings": {"training.x": 99999999999999999999999}}': "64-bit",
    b'{"type": "set", "settings": {"' + b"x" * 500_000 + b'": 1}}': "unknown key",
    b'{"type": "pause", "type": "finish"}': "duplicate key 'type'",
    b'{"type": "stop"}': 'type: expected one of "add"',
    b'{"type": "add", "record": {"format_version": 1}}': "the key name is missing",
}


def post_proposal(connection, body, byte_count):
    headers = {"Content-Length": str(byte_count)}
    with (
        pytest.raises(HttpStatusError) as error_info,
        connection.open_response("POST", "/v1/proposals", headers, [body]),
    ):
        pass
    return error_info.value


def test_invalid_bodies_are_refused_and_valid_text_is_escaped_in_the_log(create_cluster):
    proposer, peer = cluster = create_cluster(2, round_interval_seconds=0.5)
    cluster.start_trainers()
    cluster.wait_for_round(1)
    connection = ApiConnection.from_site(proposer.path)
    for body, message in INVALID_BODIES.items():
        error = post_proposal(connection, body, len(body))
        code = "too_large" if body.count(b"[") > 32 else "invalid_proposal"
        assert (error.code, message in str(error), len(str(error)) < 3000) == (code, True, True), error
    assert post_proposal(connection, b"{", 10**9).code == "too_large"
    connection.request_json("POST", "/v1/proposals", {"type": "set", "settings": {"training.a\nb\x1b[2J": 1}})
    wait_until(lambda: r"training.a\nb\x1b[2J" in peer.log_path.read_text())
    assert "\x1b" not in peer.log_path.read_text()


def test_traceback_cannot_begin_a_log_record():
    error = ValueError("x\x1b[2J\nINFO forged")
    record = logging.makeLogRecord({"msg": "from %s", "args": ("a\r\nb",), "exc_info": (ValueError, error, None)})
    expected_lines = [r"from a\r\nb", r"    ValueError: x\x1b[2J", "    INFO forged"]
    assert EscapingFormatter().format(record).splitlines() == expected_lines
