"""The versions of this release and of its wire protocol."""

import importlib.metadata

SOFTWARE_VERSION = importlib.metadata.version("swarmledger")
PROTOCOL_VERSION = 8
MIN_PROTOCOL_VERSION = 7
"""The oldest version with which this release runs one study. spec/upgrades.md says how two such versions differ."""
OMITTED_DECISIONS_VERSION = 8
"""The first version that completes a proposed entry from its own decisions."""
BATCH_RENEWAL_VERSION = 8
"""The first version that understands a `BatchRenewal`."""
BACKFILL_SPACE_VERSION = 8
"""The first version that reports `lacks_backfill_space`."""
SLOT_RANK_VERSION = 8
"""The first version whose agent ranks a study by its merges instead of its rounds."""


def has_common_protocol(min_version: int, max_version: int) -> bool:
    return max(min_version, MIN_PROTOCOL_VERSION) <= min(max_version, PROTOCOL_VERSION)
