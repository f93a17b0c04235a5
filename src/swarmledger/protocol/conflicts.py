"""Which changes contradict each other. A site approves at most one of two such changes, so only one has a majority."""

from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.governance import Change, SetSettings, count_common_subjects
from swarmledger.ledger.settings import StudySettings, update_settings


def is_contradiction(settings: StudySettings, first: Change, second: Change) -> bool:
    """Two changes of one setting agree if their order has no effect on the result."""
    if not count_common_subjects(first, second) or encode_value(first) == encode_value(second):
        return False
    if not (isinstance(first, SetSettings) and isinstance(second, SetSettings)):
        return True
    try:
        forward = update_settings(update_settings(settings, first.values), second.values)
        backward = update_settings(update_settings(settings, second.values), first.values)
    except LedgerError:
        return True
    return encode_value(forward) != encode_value(backward)
