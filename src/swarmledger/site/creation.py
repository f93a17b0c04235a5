"""Creating a site directory. It is either created completely or left as it was."""

import contextlib
import re
import secrets
import shutil
from pathlib import Path
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import PUBLIC_MODE, SECRET_MODE, encode_json, sync_directory, write_file
from swarmledger.ledger.genesis import format_member
from swarmledger.ledger.members import INCARNATION_SIZE, Member, check_member, normalize_name
from swarmledger.site import directory
from swarmledger.site.addresses import check_address
from swarmledger.site.config import SiteConfig, choose_api_address, format_config, parse_config
from swarmledger.storage.data_directory import initialize_data_directory
from swarmledger.storage.disk import LocalDisk

_NO_BREAK_SPACE = re.compile("[\u00a0\u2007\u202f]")
# The soft hyphen, the zero-width space, the word joiner, the Hangul filler and the byte-order mark.
_INVISIBLE_CHARACTER = re.compile("[\u00ad\u200b\u2060\u3164\ufeff]")


class NewSite(NamedTuple):
    """A site that exists only in memory, so that a study can be validated before anything is written."""

    config: SiteConfig
    member: Member
    private_key_pem: bytes


def generate_site(
    name: str, address: str | None, listen: str | None = None, api_listen: str | None = None, proxy: str | None = None
) -> NewSite:
    # The other operators type the name as it looks. Joiners and direction marks stay, because some scripts need them.
    name = normalize_name(_INVISIBLE_CHARACTER.sub("", _NO_BREAK_SPACE.sub(" ", name)))
    for new_address, may_be_wildcard in ((address, False), (listen, True), (api_listen, True)):
        if new_address is not None:
            check_address(new_address, may_be_wildcard)
    private_key = Ed25519PrivateKey.generate()
    member = Member(name, private_key.public_key().public_bytes_raw(), address, secrets.token_bytes(INCARNATION_SIZE))
    check_member(member)
    api_listen = api_listen or choose_api_address(name, listen or address)
    config = parse_config(
        {"name": name, "address": address, "listen": listen, "api_listen": api_listen, "proxy": proxy}
    )
    return NewSite(config, member, private_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))


def write_site(path: Path, new_site: NewSite) -> None:
    files = {
        directory.IDENTITY_KEY_NAME: (new_site.private_key_pem, SECRET_MODE),
        directory.API_TOKEN_NAME: (generate_token(), SECRET_MODE),
        directory.READ_TOKEN_NAME: (generate_token(), SECRET_MODE),
        directory.MEMBER_NAME: (encode_json(format_member(new_site.member)), PUBLIC_MODE),
        directory.CONFIG_NAME: (format_config(new_site.config).encode(), new_site.config.get_file_mode()),
    }
    data_path = path / directory.DATA_NAME
    for name in files:
        if (path / name).exists():
            raise SwarmLedgerError(f"{path} already contains {name}; a site directory is never overwritten")
    # An empty data/ may be the mount point of a larger disk.
    if any(child.name != "lost+found" for child in data_path.glob("*")):
        raise SwarmLedgerError(f"{data_path} is not empty; a site directory is never overwritten")
    path.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as rollback:
        for name, (content, mode) in files.items():
            write_file(path / name, content, mode)
            rollback.callback((path / name).unlink)
        rollback.callback(shutil.rmtree, data_path, ignore_errors=True)
        initialize_data_directory(LocalDisk(data_path), new_site.member.key, new_site.member.incarnation)
        sync_directory(path.absolute().parent)
        rollback.pop_all()


def generate_token() -> bytes:
    return f"{secrets.token_hex(32)}\n".encode()
