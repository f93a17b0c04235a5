"""An existing site directory. `init`, `join` and the operator write the files outside data/."""

import contextlib
import fcntl
import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import (
    MAX_GENESIS_BYTES,
    attribute_errors,
    encode_json,
    read_json,
    read_text,
    read_token,
    read_toml,
    sync_files,
    write_file,
)
from swarmledger.ledger.genesis import Genesis, format_member, parse_genesis, parse_member
from swarmledger.ledger.members import Member, normalize_name, split_address
from swarmledger.ledger.signing import Key
from swarmledger.site.addresses import check_address, join_address, parse_ip_address
from swarmledger.site.config import check_addresses, parse_config

CONFIG_NAME = "peer.toml"
MEMBER_NAME = "member.json"
IDENTITY_KEY_NAME = "identity.key"
API_TOKEN_NAME = "api.token"
READ_TOKEN_NAME = "read.token"
GENESIS_NAME = "genesis.json"
DATA_NAME = "data"
STUDIES_NAME = "studies"
ABANDONED_STUDIES_NAME = "abandoned-studies"
TOKENS_NAME = "tokens"
CODE_APPROVALS_NAME = "code-approvals"
PERMISSIONS_NAME = "permissions.json"
AGENT_CONFIG_NAME = "agent.toml"
AGENT_LOCK_NAME = "agent.lock"
# The files that only the directory of a consortium's study has.
DRAFT_NAME = "draft.json"
SUSPENSION_NAME = "suspended.json"
RESTORED_NAME = "restored"
DELETED_NAME = "deleted"
ABANDONED_NAME = "abandoned"
SECURE_NAME = "secure"
GRANT_NAME = "reserved-bytes"
LOCK_NAME = "peer.lock"
# Its directory in the agent's work_directory, because the name of a standalone study may be no file name.
STANDALONE_WORK_NAME = "study"
_SEEDS_NAME = "seeds.txt"
_FILE_NAMES = CONFIG_NAME, MEMBER_NAME, IDENTITY_KEY_NAME, API_TOKEN_NAME, READ_TOKEN_NAME, GENESIS_NAME


class Site:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.data_path = path / DATA_NAME
        self.studies_path = path / STUDIES_NAME
        self.genesis_path = path / GENESIS_NAME
        self.config_path = path / CONFIG_NAME
        if not self.config_path.exists():
            raise SwarmLedgerError(f"{path} is not a site directory: it has no {CONFIG_NAME}; see `swarmledger init`")
        self.config = read_toml(self.config_path, parse_config)
        self.canonical_path = _find_canonical_path(path) if self.config.is_consortium_study else path
        """For a study of a consortium, SITE/studies/NAME, or None if `path` does not lead to its site."""
        root_path = Path(os.path.normpath((self.canonical_path or path) / "../.."))
        self.root_path = root_path if self.config.is_consortium_study else path
        """The directory that has the site's key and settings."""
        self.identity_key_path = self.root_path / IDENTITY_KEY_NAME
        if self.config_path.stat().st_mode & stat.S_IROTH & ~self.config.get_file_mode():
            raise SwarmLedgerError(
                f"{self.config_path} holds the proxy's credentials, and every user can read it; run `chmod 600` on it"
            )

    def require_root_path(self) -> Path:
        """Return `root_path`, for a file that takes effect only if the site's peer and agent read it."""
        if self.canonical_path is None:
            raise SwarmLedgerError(
                f"cannot find the site of the study directory {self.path.absolute()}, which a link may have hidden; "
                f"pass it as SITE_DIR/{STUDIES_NAME}/NAME"
            )
        return self.root_path

    def read_private_key(self) -> bytes:
        """Return the 32-byte Ed25519 seed."""
        try:
            key = load_pem_private_key(read_text(self.identity_key_path).encode(), password=None)
        except (ValueError, TypeError, UnsupportedAlgorithm):
            key = None
        if not isinstance(key, Ed25519PrivateKey):
            raise SwarmLedgerError(f"{self.identity_key_path} is not an unencrypted Ed25519 key in PKCS#8 PEM format")
        return key.private_bytes_raw()

    def read_public_key(self) -> Key:
        return Ed25519PrivateKey.from_private_bytes(self.read_private_key()).public_key().public_bytes_raw()

    def update_member_key(self) -> None:
        """Write the key of a restored identity.key to member.json. A peer needs no readable member.json."""
        path, key = self.path / MEMBER_NAME, self.read_public_key()
        try:
            member = read_json(path, parse_member)
        except SwarmLedgerError:
            return
        if member.key != key:
            write_file(path, encode_json(format_member(msgspec.structs.replace(member, key=key))), overwrite=True)

    def read_genesis(self) -> Genesis:
        if self.config.is_consortium_study and not self.genesis_path.exists():
            raise SwarmLedgerError(f"the study in {self.path} waits for approvals; see `swarmledger proposal list`")
        if not self.genesis_path.exists():
            raise SwarmLedgerError(f"{self.path} has no {GENESIS_NAME}; install one with `swarmledger join`")
        return read_genesis(self.genesis_path)

    def resolve_vote_witness(self) -> Path | None:
        """Return the `vote_witness` of peer.toml. A relative path starts at the site directory.

        The studies of a consortium use their site's witness, in which each has its own record.
        """
        if self.config.is_consortium_study:
            return Site(self.root_path).resolve_vote_witness()
        if (text := self.config.vote_witness) is None:
            return None
        if "\0" in text:
            raise SwarmLedgerError(f"{self.config_path}: vote_witness must not contain a NUL character")
        path = Path(os.path.realpath(self.path / text))
        if any(path.is_relative_to(os.path.realpath(parent)) for parent in (self.path, self.data_path)):
            raise SwarmLedgerError(
                f"{self.config_path}: vote_witness is {path}, inside the site directory, so a restore would roll it "
                "back too; choose a directory outside this site's snapshots and backups"
            )
        return path

    def resolve_tls_paths(self) -> tuple[Path, Path] | None:
        """Return `api_tls_certificate` and `api_tls_key`. A relative path starts at the site directory."""
        certificate, key = self.config.api_tls_certificate, self.config.api_tls_key
        if certificate is None or key is None:
            return None
        return self.path.absolute() / certificate, self.path.absolute() / key

    def read_api_token(self) -> str:
        return read_token(self.path / API_TOKEN_NAME)

    def read_read_token(self) -> str:
        return read_token(self.path / READ_TOKEN_NAME)

    def read_stored_seeds(self) -> list[str]:
        path = self.path / _SEEDS_NAME
        seeds = read_text(path).split() if path.exists() else []
        with attribute_errors(path):
            for address in seeds:
                split_address(address)
        return seeds

    def write_stored_seeds(self, seeds: list[str]) -> None:
        write_file(self.path / _SEEDS_NAME, "".join(f"{address}\n" for address in seeds).encode(), overwrite=True)

    def check_addresses(self) -> None:
        """Refuse a malformed address in peer.toml, except for the forms with which release 0.1 could run a site.

        Those are an IPv6 host without brackets, and whatever `init` recorded in member.json.
        """
        initial_address = None
        with contextlib.suppress(SwarmLedgerError):
            initial_address = read_json(self.path / MEMBER_NAME, parse_member).address

        def check_edited_address(address: str, may_be_wildcard: bool) -> None:
            if address != initial_address:
                host, port = split_address(address)
                is_ipv6 = ":" in host and parse_ip_address(host) is not None
                check_address(join_address(host, port) if is_ipv6 else address, may_be_wildcard)

        with attribute_errors(self.config_path):
            check_addresses(self.config, check_edited_address)

    def check_output_path(self, path: Path) -> None:
        """Refuse an output file that would replace a part of this site."""
        local_names = TOKENS_NAME, CODE_APPROVALS_NAME, AGENT_CONFIG_NAME, AGENT_LOCK_NAME, _SEEDS_NAME, LOCK_NAME
        names = *_FILE_NAMES, DATA_NAME, PERMISSIONS_NAME, *local_names
        study_names = *names, DRAFT_NAME, SUSPENSION_NAME, RESTORED_NAME, DELETED_NAME, SECURE_NAME, GRANT_NAME
        study_paths = {config_path.parent for config_path in self.root_path.glob(f"{STUDIES_NAME}/*/{CONFIG_NAME}")}
        own_paths = [parent / name for parent in {self.path, self.root_path} for name in names]
        own_paths += [parent / name for parent in study_paths for name in study_names]
        own_paths.append(self.root_path / ABANDONED_STUDIES_NAME)
        own_paths += self.resolve_tls_paths() or ()
        real_path = Path(os.path.realpath(path))
        if any(real_path.is_relative_to(os.path.realpath(own_path)) for own_path in own_paths):
            raise SwarmLedgerError(f"cannot write {path}: it belongs to the site directory {self.root_path}")
        # These may be in another directory, which SWARMLEDGER_STATE_DIRECTORY names.
        if any(
            item.name.startswith("local-tensors-") or "local-tensor-history" in item.parts for item in (path, real_path)
        ):
            raise SwarmLedgerError(f"cannot write {path}: the names local-tensor* belong to a site's local tensors")

    def sync_files(self) -> None:
        """Make the files outside data/ durable, which a copy of the directory has left in the page cache."""
        trainer_paths = [*self.path.glob("local-tensor*"), *self.path.glob("local-tensor-history/**/*")]
        sync_files([*(self.path / name for name in _FILE_NAMES), *trainer_paths, self.path, self.path / ".."])

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        """Exclude other writers of this directory. The kernel holds the lock, so no crash or copy leaves it set."""
        with contextlib.ExitStack() as stack:
            try:
                fcntl.flock(stack.enter_context(open(self.path / LOCK_NAME, "ab")), fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise SwarmLedgerError(f"a peer is already running on {self.path}") from None
            except OSError as error:
                raise SwarmLedgerError(f"cannot lock {self.path / LOCK_NAME}: {error.strerror}") from error
            yield


def _find_canonical_path(study_path: Path) -> Path | None:
    """The working directory has lost the links that led to it, which the shell's PWD still has."""
    for candidate in (study_path, Path(os.environ.get("PWD", ""), study_path), os.path.realpath(study_path)):
        path = Path(os.path.normpath(candidate))
        with contextlib.suppress(OSError):
            if (
                path.parent.name == STUDIES_NAME
                and path.samefile(study_path)
                and (path.parents[1] / CONFIG_NAME).exists()
            ):
                return path
    return None


def read_genesis(path: Path) -> Genesis:
    return read_json(path, parse_genesis, MAX_GENESIS_BYTES)


def read_member(path: Path) -> Member:
    return read_json(path, parse_new_member)


def parse_new_member(document: dict[str, Any]) -> Member:
    """Parse a member.json. Its name is normalized, because an editor may have saved it in another Unicode form."""
    if isinstance(document.get("name"), str):
        document["name"] = normalize_name(document["name"])
    member = parse_member(document)
    if member.address is not None:
        check_address(member.address)
    return member
