"""The round of this site's last removal that a majority of the remaining members has committed."""

from swarmledger.storage.database import Database

_NAME = "replicated_removal_round"


def read_replicated_removal_round(database: Database) -> int:
    """Return 0 if none is stored."""
    return database.read_value(_NAME, int) or 0


def write_replicated_removal_round(database: Database, round_number: int) -> None:
    database.write({_NAME: round_number})
