"""Whether a site's disk may lack scores. Only its running peer can know that."""

import contextlib
import time

from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError
from swarmledger.site.directory import Site
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.last_vote import is_original_directory

OUTDATED_SCORES_NOTE = (
    "The scores may be outdated, because no running peer of this directory is up to date with a majority of the "
    "members. Unless the study is deleted or abandoned, repeat the command while they are online."
)

# The request resumes a suspended study, whose peer must then reach the other members.
_CONFIRMATION_TIMEOUT_SECONDS = 3.0
_REQUEST_TIMEOUT_SECONDS = 15.0
_POLL_SECONDS = 0.1


def are_scores_confirmed(site: Site) -> bool:
    """Call it before reading the disk, which then has what the peer had."""
    deadline = time.monotonic() + _CONFIRMATION_TIMEOUT_SECONDS
    with contextlib.suppress(SwarmLedgerError, OSError):
        # A copy has the address and the token of the original's peer.
        if not is_original_directory(LocalDisk(site.data_path, read_only=True)):
            return False
        connection = ApiConnection.from_site(site.path).limit_timeouts(_REQUEST_TIMEOUT_SECONDS)
        while not _is_peer_current(connection):
            if time.monotonic() > deadline:
                return False
            time.sleep(_POLL_SECONDS)
        return True
    return False


def _is_peer_current(connection: ApiConnection) -> bool:
    """`is_confirmed` stays true after the loss of the majority, which may then record further scores."""
    if not connection.request_json("GET", "/v1/rounds/0/evaluations").get("is_confirmed"):
        return False
    margin = connection.request_json("GET", "/v1/status")["quorum_margin"]
    return margin is None or margin >= 0


def create_outdated_field(is_confirmed: bool) -> dict[str, bool]:
    return {} if is_confirmed else {"may_lack_scores": True}
