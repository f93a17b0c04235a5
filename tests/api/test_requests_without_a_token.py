"""Requests that need no token, or fail before it is checked."""

from tests.api.test_connections import read_status_code
from tests.faults.test_stored_models import connect_to_api


def test_expect_header_that_is_not_utf_8_is_a_client_error(create_cluster):
    (peer,) = create_cluster(1)
    with connect_to_api(peer) as connection:
        connection.sendall(b"GET /v1/status HTTP/1.1\r\nHost: a\r\nExpect: \xff\r\n\r\n")
        assert read_status_code(connection) == 417
