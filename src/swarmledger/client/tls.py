"""How a client verifies a peer's API over HTTPS. The files are read for each connection, so they can be renewed."""

import functools
import math
import re
import socket
import ssl
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import read_text

CA_FILE_VARIABLE = "SWARMLEDGER_CA_FILE"
PIN_VARIABLE = "SWARMLEDGER_PIN_CERTIFICATE"
"""The agent sets it to 1 if the file of `CA_FILE_VARIABLE` is its copy of the API's own certificate."""
RENEWAL_TIMEOUT_SECONDS = 300.0
_MAX_FILE_BYTES = 16 * 1024 * 1024
_CERTIFICATE_PATTERN = re.compile(f"{ssl.PEM_HEADER}[A-Za-z0-9+/=\\s]+{ssl.PEM_FOOTER}")
# What OpenSSL reports for a plaintext response, before and from release 3.2.
_PLAINTEXT_REASONS = "WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"


class TrustedAuthorities:
    """Accepts a certificate for the URL's host that is in `path` or issued by one in it. None means the system's."""

    def __init__(self, path: Path | None) -> None:
        self.path = path
        self._retry_deadline = -math.inf

    def start_tls(self, stream: socket.socket, host: str) -> ssl.SSLSocket:
        """After a success, a failure is transient for `RENEWAL_TIMEOUT_SECONDS`, because a renewal is not atomic."""
        try:
            tls_stream = self._verify_peer(stream, host)
        except SwarmLedgerError as error:
            self._retry_deadline = min(self._retry_deadline, time.monotonic() + RENEWAL_TIMEOUT_SECONDS)
            if time.monotonic() < self._retry_deadline:
                raise ConnectionError(str(error)) from error
            raise
        self._retry_deadline = math.inf
        return tls_stream

    def _verify_peer(self, stream: socket.socket, host: str) -> ssl.SSLSocket:
        try:
            context = _create_verifying_context(self.path and "\n".join(read_certificates(self.path)))
        except ssl.SSLError as error:
            raise SwarmLedgerError(f"{self.path} has an invalid certificate: {error}") from error
        try:
            return _perform_handshake(context, stream, host)
        except ssl.SSLCertVerificationError as error:
            source = self.path or f"the system's authorities, because {CA_FILE_VARIABLE} is not set"
            raise SwarmLedgerError(
                f"cannot verify the certificate of {host} with {source}: {error.verify_message}"
            ) from error


class PinnedCertificate(NamedTuple):
    """Accepts only the first certificate in `path`, whatever its names: `api_listen` need not be one of them."""

    path: Path
    is_copy: bool = False
    """A copy may miss a renewal, so it also accepts what `TrustedAuthorities` does, in a second connection."""

    def start_tls(self, stream: socket.socket, host: str) -> ssl.SSLSocket:
        certificate = read_certificates(self.path)[0]
        address, timeout_seconds = stream.getpeername()[:2], stream.gettimeout()
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        tls_stream = _perform_handshake(context, stream, host)
        presented = ssl.DER_cert_to_PEM_cert(tls_stream.getpeercert(binary_form=True) or b"")
        if "".join(presented.split()) != "".join(certificate.split()):
            tls_stream.close()
            if self.is_copy:
                with suppress(SwarmLedgerError), socket.create_connection(address, timeout_seconds) as stream:
                    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    return TrustedAuthorities(self.path).start_tls(stream, host)
            # This is transient during a renewal.
            raise ConnectionError(f"it presents another certificate than {self.path}; see the peer's log")
        return tls_stream


Verification = TrustedAuthorities | PinnedCertificate


def read_certificates(path: Path) -> list[str]:
    if not (certificates := _CERTIFICATE_PATTERN.findall(read_text(path, _MAX_FILE_BYTES))):
        raise SwarmLedgerError(f"{path} has no certificate in PEM format")
    return certificates


@functools.lru_cache(maxsize=4)
def _create_verifying_context(certificates: str | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    if certificates is None:
        context.load_default_certs()
    else:
        context.load_verify_locations(cadata=certificates)
    return context


def _perform_handshake(context: ssl.SSLContext, stream: socket.socket, host: str) -> ssl.SSLSocket:
    try:
        return context.wrap_socket(stream, server_hostname=host)
    except ssl.SSLError as error:
        if getattr(error, "reason", None) in _PLAINTEXT_REASONS:
            raise SwarmLedgerError(
                f"the API at {host} does not serve HTTPS; set api_tls_certificate and api_tls_key in its peer.toml, "
                "and restart the peer"
            ) from error
        raise
