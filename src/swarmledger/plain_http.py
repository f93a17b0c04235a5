"""Where a peer and its clients may use the API without TLS."""

import ipaddress
import socket
from collections.abc import Mapping

from swarmledger.errors import SwarmLedgerError

PLAIN_HTTP_VARIABLE = "SWARMLEDGER_ALLOW_PLAIN_HTTP"


def check_plain_http_host(host: str, environment: Mapping[str, str], subject: str) -> None:
    """Refuse a `host` beyond loopback. A name that does not resolve passes, so a client also checks each connection."""
    if environment.get(PLAIN_HTTP_VARIABLE) == "1":
        return
    try:
        address_infos = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError):
        return
    if not all(ipaddress.ip_address(info[4][0]).is_loopback for info in address_infos):
        raise SwarmLedgerError(
            f"{subject} is no loopback address, so tokens and models would cross the network unencrypted; set "
            "api_tls_certificate and api_tls_key in peer.toml and use https://, or set "
            f"{PLAIN_HTTP_VARIABLE}=1 if that network stays inside one machine"
        )
