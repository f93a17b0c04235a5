"""How a run reaches the peer. A study has at most one valid token of the agent, so no earlier run can submit."""

import contextlib
import os
import socket
from pathlib import Path

from cryptography import x509

from swarmledger.agent.config import AgentConfig
from swarmledger.agent.runs import Run
from swarmledger.client.http import TOKEN_FILE_VARIABLE, URL_VARIABLE, check_url_encryption, parse_url
from swarmledger.client.tls import CA_FILE_VARIABLE, PIN_VARIABLE, read_certificates
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import read_text, write_file
from swarmledger.ledger.members import split_address
from swarmledger.site import tokens
from swarmledger.site.addresses import join_address, parse_ip_address
from swarmledger.site.directory import Site
from swarmledger.transport.sockets import is_loopback_name

_TOKEN_NAME_PREFIX = "agent:"
_CERTIFICATE_NAME = "ca.pem"


def grant_access(site: Site, config: AgentConfig, run: Run, is_remote: bool) -> dict[str, str]:
    """Return the environment variables of `run`. `site` is the study's directory."""
    revoke_access(site.root_path, tokens.get_study_name(site))
    tokens.create_token(site, _TOKEN_NAME_PREFIX + run.path.name, run.token_path)
    root = Site(site.root_path)
    variables = {URL_VARIABLE: config.url or choose_url(root, is_remote), TOKEN_FILE_VARIABLE: str(run.token_path)}
    if (certificate_path := find_certificate_path(root, config)) is not None:
        write_file(run.path / _CERTIFICATE_NAME, _encode_certificates(certificate_path))
        variables[CA_FILE_VARIABLE] = str(run.path / _CERTIFICATE_NAME)
        # As for the site's own commands, the certificate's names and dates then do not matter. `url` may be a proxy's.
        variables[PIN_VARIABLE] = str(int(config.url is None and config.ca_file is None))
    return variables


def find_certificate_path(root: Site, config: AgentConfig) -> Path | None:
    """A run gets a copy of this file without the key, which the same file may hold."""
    if config.ca_file is not None:
        return root.path.absolute() / config.ca_file
    return tls_paths[0] if (tls_paths := root.resolve_tls_paths()) else None


def update_certificate_copy(certificate_path: Path, run: Run) -> None:
    """Pass a renewed certificate on to a run that has a copy of it."""
    if (path := run.path / _CERTIFICATE_NAME).exists():
        content = _encode_certificates(certificate_path)
        if content != path.read_bytes():
            write_file(path, content, overwrite=True)


def check_access_config(root: Site, config: AgentConfig) -> None:
    if config.url is not None and parse_url(config.url.strip()) is None:
        raise SwarmLedgerError(f"url must be http://HOST:PORT or https://HOST:PORT, got {config.url!r}")
    if config.url is not None:
        check_url_encryption(config.url.strip(), os.environ)
    if config.ca_file is not None:
        read_certificates(root.path / config.ca_file)


def revoke_access(root_path: Path, study_name: str | None) -> None:
    for path, record in tokens.list_tokens(Site(root_path)).items():
        if record.study == study_name and record.name.startswith(_TOKEN_NAME_PREFIX):
            tokens.delete_record(path)


def choose_url(root: Site, is_remote: bool) -> str:
    """Return the URL of `api_listen`, with a host that the certificate names."""
    host, port = split_address(root.config.api_listen)
    if (address := parse_ip_address(host)) is not None and address.is_unspecified:
        host = socket.gethostname() if is_remote else "127.0.0.1"
    if (tls_paths := root.resolve_tls_paths()) is None:
        return f"http://{join_address(host, port)}"
    names = _list_certified_hosts(tls_paths[0])
    if host not in names:
        host = min(names, key=lambda name: is_loopback_name(name) == is_remote, default=host)
    return f"https://{join_address(host, port)}"


def _list_certified_hosts(certificate_path: Path) -> list[str]:
    with contextlib.suppress(ValueError, x509.ExtensionNotFound):
        certificate = x509.load_pem_x509_certificate(read_text(certificate_path).encode())
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        hosts = *names.get_values_for_type(x509.DNSName), *names.get_values_for_type(x509.IPAddress)
        return [str(host) for host in hosts if "*" not in str(host)]
    return []


def _encode_certificates(path: Path) -> bytes:
    return "\n".join(read_certificates(path)).encode()
