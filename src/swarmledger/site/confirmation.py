"""`confirm-disk` for a site directory whose peer is stopped."""

import secrets

from swarmledger.site.directory import Site
from swarmledger.storage.data_directory import confirm_data_directory
from swarmledger.storage.disk import LocalDisk


def confirm_stopped_site(site: Site, accepts_vote_loss: bool = False) -> None:
    with site.lock():
        disk = LocalDisk(site.data_path, vote_witness_path=site.resolve_vote_witness())
        confirm_data_directory(
            disk, site.read_genesis(), site.read_public_key(), secrets.token_bytes, accepts_vote_loss
        )
