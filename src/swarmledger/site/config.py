"""peer.toml: the local settings of one site. The ledger records none of them."""

import logging
import re
import zlib
from collections.abc import Callable
from typing import Annotated, Any

import msgspec

from swarmledger.documents import convert_document
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import PUBLIC_MODE, SECRET_MODE
from swarmledger.ledger.members import MAX_MEMBER_COUNT, normalize_name, split_address
from swarmledger.site.addresses import join_address, parse_ip_address
from swarmledger.transport.network import describe_error
from swarmledger.transport.proxy import Proxy, parse_proxy
from swarmledger.transport.sockets import bind_sockets, is_loopback_name

logger = logging.getLogger(__name__)

LOOPBACK_HOST = "127.0.0.1"
# Below the ephemeral ports of Linux and macOS, which outgoing connections could occupy.
AUTOMATIC_PORTS = range(20000, 32768)

_STUDY_KEYS = {"name", "api_listen", "api_tls_certificate", "is_consortium_study"}
_COMMENTS = {
    "name": "The member name, as in member.json.",
    "address": "What other members dial. A restart announces a changed value.",
    "listen": "Where this peer accepts other members. Without address and listen, it only dials out.",
    "api_listen": "The HTTP API for trainers and commands. An address beyond loopback needs api_tls_certificate.",
    "api_tls_certificate": "The PEM certificate chain with which the API serves HTTPS.",
    "api_tls_key": "The unencrypted PEM key of api_tls_certificate.",
    "seeds": "Addresses of current members, for when the known addresses are outdated.",
    "proxy": "The HTTP proxy through which this peer dials. With a password, this file must not be world-readable.",
    "require_secure_aggregation": "Whether to refuse this site's updates while the study's secure_aggregation is off.",
    "require_min_updates": "Refuse this site's updates while the study's min_updates is lower.",
    "trusted_proposers": "The fingerprints of the members whose new studies this site approves by itself.",
    "trusted_code_authors": "The fingerprints of the keys whose training code this site runs without a review.",
    "max_memory_bytes": "The memory that a consortium's studies may reserve together.",
    "max_disk_bytes": "The disk space that a consortium's studies may take together.",
    "max_study_disk_bytes": "The disk space that one study of a consortium may take.",
    "is_consortium_study": "The peer writes this file. Its settings are in ../../peer.toml.",
    "vote_witness": "A directory outside this machine's snapshots and backups, in which each vote is also recorded.",
}
_FilePath = Annotated[str, msgspec.Meta(pattern=r"^[^\x00]+$")]


class SiteConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    address: str | None = None
    listen: str | None = None
    api_listen: str
    api_tls_certificate: _FilePath | None = None
    api_tls_key: _FilePath | None = None
    seeds: list[str] = []
    proxy: str | None = None
    require_secure_aggregation: bool | None = None
    require_min_updates: Annotated[int, msgspec.Meta(ge=1, le=MAX_MEMBER_COUNT)] | None = None
    trusted_proposers: list[str] | None = None
    trusted_code_authors: list[str] | None = None
    max_memory_bytes: Annotated[int, msgspec.Meta(ge=1)] | None = None
    max_disk_bytes: Annotated[int, msgspec.Meta(ge=1)] | None = None
    max_study_disk_bytes: Annotated[int, msgspec.Meta(ge=1)] | None = None
    is_consortium_study: bool | None = None
    vote_witness: str | None = None

    def __repr__(self) -> str:
        """Omit `proxy`, which may hold a password."""
        return f"SiteConfig(name={self.name!r})"

    def get_proxy(self) -> Proxy | None:
        return None if self.proxy is None else parse_proxy(self.proxy)

    def resolve_listen_address(self) -> str | None:
        """Return `listen`, or all interfaces if it is the site's public name and this machine maps that to loopback.

        Debian and Ubuntu write the line `127.0.1.1 HOST_NAME` to /etc/hosts.
        """
        if self.listen is None or self.listen != self.address:
            return self.listen
        host, port = split_address(self.listen)
        is_local = host.lower().rstrip(".").rpartition(".")[2] == "localhost"
        if is_local or parse_ip_address(host) is not None or not is_loopback_name(host):
            return self.listen
        logger.warning("%s is a loopback address on this machine, so port %d is opened on all interfaces", host, port)
        return join_address("::", port)

    def get_file_mode(self) -> int:
        proxy = self.get_proxy()
        return SECRET_MODE if proxy and proxy.credentials else PUBLIC_MODE


def parse_config(table: dict[str, Any]) -> SiteConfig:
    config = convert_document(table, SiteConfig)
    # Offline commands must open a site whatever its hosts are, so only `init` and `run` check their syntax.
    check_addresses(config, lambda address, _: split_address(address))
    config.get_proxy()
    config = msgspec.structs.replace(config, name=normalize_name(config.name), listen=config.listen or config.address)
    if config.is_consortium_study and (keys := table.keys() - _STUDY_KEYS):
        raise SwarmLedgerError(f"{min(keys)} has no effect in a study's directory; move it to the site's peer.toml")
    if not config.is_consortium_study and (config.api_tls_certificate is None) != (config.api_tls_key is None):
        raise SwarmLedgerError("set both api_tls_certificate and api_tls_key, or neither")
    for key in ("trusted_proposers", "trusted_code_authors"):
        if texts := getattr(config, key):
            config = msgspec.structs.replace(config, **{key: [_parse_fingerprint(key, text) for text in texts]})
    if not config.name:
        raise SwarmLedgerError("name must not be empty")
    if config.listen == config.api_listen:
        raise SwarmLedgerError(f"listen and api_listen need different ports, but both are {config.listen}")
    return config


def _parse_fingerprint(key: str, text: str) -> str:
    digits = re.sub(r"[-\s]", "", text)
    if not re.fullmatch("[0-9a-fA-F]{32}", digits):
        raise SwarmLedgerError(f"{key}: {text!r} is no fingerprint; `swarmledger member list` shows them")
    return bytes.fromhex(digits).hex("-", 2)


def check_addresses(config: SiteConfig, check: Callable[[str, bool], object]) -> None:
    """Call `check` with each address and whether it may be a wildcard, and add the key to its error."""
    addresses = [("address", config.address), ("listen", config.listen), ("api_listen", config.api_listen)]
    for key, address in addresses + [("seeds", seed) for seed in config.seeds]:
        try:
            if address is not None:
                check(address, key.endswith("listen"))
        except SwarmLedgerError as error:
            raise SwarmLedgerError(f"{key}: {error}") from None


def format_config(config: SiteConfig) -> str:
    # JSON strings and arrays of strings are valid TOML values.
    return "\n".join(
        f"# {_COMMENTS[key]}\n{key} = {msgspec.json.encode(value).decode()}\n"
        for key, value in msgspec.structs.asdict(config).items()
        if value is not None and (key in _STUDY_KEYS or not config.is_consortium_study)
    )


def find_bind_error(address: str) -> str | None:
    """Return why a server cannot listen on `address` now, or None if it can."""
    try:
        for listener in bind_sockets(address):
            listener.close()
    except OSError as error:
        return describe_error(error)
    return None


def choose_api_address(name: str, listen: str | None) -> str:
    """Return a free loopback address. Sites of one host that listen on nearby ports get distinct results."""
    host, listen_port = split_address(listen) if listen else (name, 0)
    start_index = zlib.crc32(ascii(host).encode()) + listen_port
    # The large stride keeps the alternative to an occupied port away from the ports of neighboring sites.
    for index in range(start_index, start_index + 100 * 1009, 1009):
        port = AUTOMATIC_PORTS[index % len(AUTOMATIC_PORTS)]
        address = join_address(LOOPBACK_HOST, port)
        if abs(port - listen_port) > 100 and find_bind_error(address) is None:
            return address
    raise SwarmLedgerError(f"found no free port on {LOOPBACK_HOST}; pass --api-listen")
