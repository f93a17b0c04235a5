"""Whether a site's disk may lack scores. Only its running peer can know that."""

import contextlib
import time

from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError
from swarmledger.site.directory import Site
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.last_vote import is_original_directory

OUTDATED_SCORES_NOTE = (
    "The scores may be outdated, because no running peer of this directory has caught up with a majority of the "
    "members. Repeat the command while they are online."
)

# The request resumes a suspended study, whose peer must then reach the other members.
_CONFIRMATION_TIMEOUT_SECONDS = 3.0
_REQUEST_TIMEOUT_SECONDS = 15.0
_POLL_SECONDS = 0.1


def are_scores_confirmed(site: Site) -> bool:
    """Return the API's `is_confirmed`. Call it before reading the disk, which then has what the peer had."""
    deadline = time.monotonic() + _CONFIRMATION_TIMEOUT_SECONDS
    with contextlib.suppress(SwarmLedgerError, OSError):
        # A copy has the address and the token of the original's peer.
        if not is_original_directory(LocalDisk(site.data_path, read_only=True)):
            return False
        connection = ApiConnection.from_site(site.path).limit_timeouts(_REQUEST_TIMEOUT_SECONDS)
        while not connection.request_json("GET", "/v1/rounds/0/evaluations").get("is_confirmed"):
            if time.monotonic() > deadline:
                return False
            time.sleep(_POLL_SECONDS)
        return True
    return False


def create_outdated_field(is_confirmed: bool) -> dict[str, bool]:
    return {} if is_confirmed else {"may_lack_scores": True}
