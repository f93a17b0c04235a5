"""The directories SITE/studies/NAME of a consortium's site. The peer writes them, and each is a site directory.

A directory has no identity.key, so a trainer can be given the directory of its study alone. It gets its draft when the
site consents, and its genesis when the study is founded. Every function can be repeated after a crash.
"""

import hashlib
import os
import secrets
import shutil
from pathlib import Path

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import (
    SECRET_MODE,
    encode_json,
    read_json,
    sync_directory,
    write_file,
)
from swarmledger.ledger.genesis import Genesis, format_member, parse_member
from swarmledger.ledger.members import INCARNATION_SIZE, Member
from swarmledger.ledger.shared_files import get_model_id
from swarmledger.site import directory
from swarmledger.site.config import SiteConfig, format_config
from swarmledger.site.creation import generate_token
from swarmledger.site.directory import Site
from swarmledger.site.founding import encode_genesis
from swarmledger.site.reader import SiteReader
from swarmledger.storage import shared_files
from swarmledger.storage.data_directory import initialize_data_directory
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from swarmledger.storage.last_vote import is_original_directory
from swarmledger.storage.marker import remove_markers

MODEL_PATTERNS = "models/*", "partial/*", "scratch/*", "masked/*"
"""The files of a data directory that hold the rounds' models and updates."""


def list_study_paths(site: Site) -> list[Path]:
    return sorted(path.parent for path in site.studies_path.glob(f"*/{directory.CONFIG_NAME}"))


def list_archived_paths(site: Site) -> list[Path]:
    """Return the records of the abandoned studies whose directories are gone. Each has the genesis as its draft."""
    paths = (path.parent for path in site.path.glob(f"{directory.ABANDONED_STUDIES_NAME}/*/{directory.DRAFT_NAME}"))
    return sorted(path for path in paths if not (site.studies_path / path.name / directory.CONFIG_NAME).exists())


def list_founded_paths(site: Site) -> list[Path]:
    return list(filter(has_genesis, list_study_paths(site)))


def list_voting_paths(site: Site) -> list[Path]:
    """Return the directories of the studies whose peers can run."""
    names = directory.DELETED_NAME, directory.ABANDONED_NAME
    return [path for path in list_founded_paths(site) if not any((path / name).exists() for name in names)]


def list_study_names(site: Site) -> tuple[set[str], set[str]]:
    """Return the names of all complete study directories, and of those that have a genesis."""
    paths = list_study_paths(site)
    return {path.name for path in paths}, {path.name for path in paths if has_genesis(path)}


def read_draft_content(path: Path, draft_hash: bytes) -> bytes | None:
    """Return None if the study directory `path` has no intact draft with that SHA-256."""
    try:
        content = (path / directory.DRAFT_NAME).read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return None
    return content if hashlib.sha256(content).digest() == draft_hash else None


def has_genesis(path: Path) -> bool:
    return (path / directory.GENESIS_NAME).exists()


def has_database(path: Path) -> bool:
    return (path / directory.DATA_NAME / DATABASE_NAME).exists()


def read_unfounded_incarnation(path: Path) -> bytes | None:
    """Return None if the data directory of an unfounded study is missing, a copy or restored."""
    if not (has_database(path) and (path / directory.MEMBER_NAME).exists()):
        return None
    if (path / directory.RESTORED_NAME).exists() or not is_original_directory(LocalDisk(path / directory.DATA_NAME)):
        return None
    return read_json(path / directory.MEMBER_NAME, parse_member).incarnation


def prepare_consent(site: Site, name: str, draft_content: bytes) -> bytes:
    """Create a study's directory with a new data directory, and return the incarnation that the consent must name.

    An earlier consent may still be committed, so a repetition returns the same one, unless that could not vote.
    """
    path = site.studies_path / name
    if has_genesis(path):
        if read_draft_content(path, hashlib.sha256(draft_content).digest()) is None:
            raise SwarmLedgerError(f"{path} holds another study; move it out of {site.studies_path}")
        # A returning site keeps its data directory, which the members record after the admission.
        return secrets.token_bytes(INCARNATION_SIZE)
    if has_database(path) and not (path / directory.CONFIG_NAME).exists():
        # No consent names an incomplete directory. A crash may have left its database without a marker.
        remove_unfounded_study(path)
    _write_draft(site, path, draft_content)
    if read_unfounded_incarnation(path) is None:
        # The mark makes the next call repeat these steps after a crash. No ledger has the new incarnation yet.
        if has_database(path):
            mark_restored(path)
        member = _write_member(site, path)
        initialize_data_directory(LocalDisk(path / directory.DATA_NAME), member.key, member.incarnation)
        if (path / directory.RESTORED_NAME).exists():
            (path / directory.RESTORED_NAME).unlink()
            sync_directory(path)
    _write_access_files(site, path)
    return read_json(path / directory.MEMBER_NAME, parse_member).incarnation


def install_genesis(
    site: Site, draft_content: bytes, genesis: Genesis, incarnation: bytes, *, is_deleted: bool = False
) -> None:
    """Complete a founded study's directory. `incarnation` is that of the site's first recorded consent.

    This creates no data directory: one that replaces a lost disk must start as an untrusted voter.
    """
    path = site.studies_path / genesis.settings.name
    if has_genesis(path) and directory.read_genesis(path / directory.GENESIS_NAME) != genesis:
        raise SwarmLedgerError(f"{path} holds another study; move it out of {site.studies_path}")
    _write_draft(site, path, draft_content)
    if is_deleted:
        _mark_deleted(path)
    if not (path / directory.MEMBER_NAME).exists():
        _write_member(site, path)
    if not has_genesis(path):
        # The site may have lost an earlier directory, and then repeated its consent.
        if has_database(path) and read_json(path / directory.MEMBER_NAME, parse_member).incarnation != incarnation:
            mark_restored(path)
        write_file(path / directory.GENESIS_NAME, encode_genesis(genesis))
    _write_access_files(site, path)


def update_study_config(site: Site, path: Path) -> None:
    """Copy the site's name and API address to the study's peer.toml, where commands and trainers read them."""
    tls_paths = site.resolve_tls_paths()
    config = SiteConfig(
        name=site.config.name,
        api_listen=site.config.api_listen,
        api_tls_certificate=None if tls_paths is None else str(tls_paths[0]),
        is_consortium_study=True,
    )
    config_path = path / directory.CONFIG_NAME
    previous_config = Site(path).config if config_path.exists() else None
    if previous_config is not None and not previous_config.is_consortium_study:
        raise SwarmLedgerError(f"{path} holds no study of this consortium; move it out of {site.studies_path}")
    if previous_config != config:
        write_file(config_path, format_config(config).encode(), overwrite=True)


def remove_unfounded_study(path: Path) -> None:
    """Remove what the peer has written for a proposal that has ended. Files of the operator stay."""
    if has_genesis(path):
        return
    remove_markers(path)
    names = directory.CONFIG_NAME, directory.API_TOKEN_NAME, directory.READ_TOKEN_NAME, directory.MEMBER_NAME
    for name in (*names, directory.RESTORED_NAME):
        (path / name).unlink(missing_ok=True)
    shutil.rmtree(path / directory.DATA_NAME, ignore_errors=True)
    (path / directory.DRAFT_NAME).unlink(missing_ok=True)
    if path.is_dir() and not path.is_symlink() and not os.path.ismount(path) and not any(path.iterdir()):
        path.rmdir()


def mark_restored(path: Path) -> None:
    """Make the study's next start count as one with --restored, also if that is in a later process."""
    write_file(path / directory.RESTORED_NAME, b"", overwrite=True)


def mark_abandoned(site_path: Path, path: Path) -> None:
    """The directory `path` may then be archived, so the site keeps what the rule for first sums needs of it."""
    record_path = site_path / directory.ABANDONED_STUDIES_NAME / path.name
    if not (record_path / directory.DRAFT_NAME).exists():
        record_path.mkdir(parents=True, exist_ok=True)
        for parent_path in (site_path, record_path.parent):
            sync_directory(parent_path)
        if (path / directory.SECURE_NAME).exists():
            write_file(record_path / directory.SECURE_NAME, b"", overwrite=True)
        write_file(record_path / directory.DRAFT_NAME, (path / directory.GENESIS_NAME).read_bytes(), SECRET_MODE)
    if not (path / directory.ABANDONED_NAME).exists():
        write_file(path / directory.ABANDONED_NAME, b"")


def delete_models(path: Path) -> int:
    """Return the freed bytes. The marker is first, so that `verify` never takes a deleted model for a lost one."""
    _mark_deleted(path)
    byte_count, patterns = 0, list(MODEL_PATTERNS)
    if any((path / directory.DATA_NAME / shared_files.DIRECTORY).glob("*")):
        with SiteReader(Site(path)) as reader:
            models = reader.command_state.published_models
        patterns += (f"{shared_files.get_file_name(get_model_id(model))}*" for model in models)
    for pattern in patterns:
        for file_path in (path / directory.DATA_NAME).glob(pattern):
            byte_count += file_path.stat().st_size
            file_path.unlink()
    return byte_count


def record_final_decisions(path: Path, decision_count: int) -> None:
    """Tell offline commands that this site's ledger needs the finish, and `decision_count` records after that."""
    if (path / directory.DELETED_NAME).read_bytes() != (content := str(decision_count).encode()):
        write_file(path / directory.DELETED_NAME, content, overwrite=True)


def _mark_deleted(path: Path) -> None:
    """An empty file needs no block of a full disk."""
    if not (path / directory.DELETED_NAME).exists():
        write_file(path / directory.DELETED_NAME, b"")


def _write_draft(site: Site, path: Path, draft_content: bytes) -> None:
    if read_draft_content(path, hashlib.sha256(draft_content).digest()) is None:
        if (path / directory.DRAFT_NAME).exists():
            remove_unfounded_study(path)
        path.mkdir(parents=True, exist_ok=True)
        for parent_path in (site.path, site.studies_path):
            sync_directory(parent_path)
        write_file(path / directory.DRAFT_NAME, draft_content, SECRET_MODE, overwrite=True)


def _write_member(site: Site, path: Path) -> Member:
    config = site.config
    member = Member(config.name, site.read_public_key(), config.address, secrets.token_bytes(INCARNATION_SIZE))
    write_file(path / directory.MEMBER_NAME, encode_json(format_member(member)), overwrite=True)
    return member


def _write_access_files(site: Site, path: Path) -> None:
    """peer.toml is last, because it marks the directory as complete."""
    for name in (directory.API_TOKEN_NAME, directory.READ_TOKEN_NAME):
        if not (path / name).exists():
            write_file(path / name, generate_token(), SECRET_MODE)
    update_study_config(site, path)
