"""What every peer logs about a committed round."""

import collections
import logging

from swarmledger.ledger.entry import Entry
from swarmledger.ledger.history import History
from swarmledger.text import format_list

logger = logging.getLogger(__name__)


def log_commit(history: History, entry: Entry) -> None:
    member_count = len(entry.updates) + len(entry.excluded)
    summary = f"{len(entry.updates)} of {member_count} updates, model {entry.model_hash[:6].hex()}"
    logger.info("round %d committed: %s", entry.round, summary)
    if names := history.list_names(entry.awaited_keys):
        logger.info("round %d extended its deadline for the catch-up of %s", entry.round, format_list(names))
    if not (entry.updates or entry.proposals):
        counts = collections.Counter(reason.name.lower() for _, reason in entry.excluded)
        reasons = ", ".join(f"{count} {reason}" for reason, count in counts.most_common())
        logger.warning("round %d kept its base model; the members' exclusions: %s", entry.round, reasons)
