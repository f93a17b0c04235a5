"""`confirm-disk` for a site directory whose peer is stopped."""

import secrets

from swarmledger.site.directory import Site
from swarmledger.storage.data_directory import confirm_data_directory
from swarmledger.storage.disk import LocalDisk


def confirm_stopped_site(site: Site) -> None:
    with site.lock():
        confirm_data_directory(
            LocalDisk(site.data_path), site.read_genesis(), site.read_public_key(), secrets.token_bytes
        )
