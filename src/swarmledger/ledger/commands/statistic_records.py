"""The commands and the replicated state of pooled statistics. `statistics.py` has their rules."""

from swarmledger.ledger.encoding import Record
from swarmledger.ledger.signing import Key
from swarmledger.ledger.statistics import Layout

DIGEST_SIZE = 16
SALT_SIZE = 16


class Definition(Record, frozen=True):
    """What a statistic's first declaration fixes."""

    layout: Layout
    salt: bytes
    """Random, so that no mask recurs in a study that is restarted from its genesis."""
    members_hash: bytes
    """The hash of the member keys to which `selection` refers."""
    selection: bytes = b""
    """One bit per member index, little-endian, or b"" for every member."""


class DeclareStatistic(Record, frozen=True, tag=30):
    """Fixes the signer's values by their keyed `digest`. With a `definition`, it only opens a new name."""

    name: str
    digest: bytes
    definition: Definition | None = None


class AddStatistic(Record, frozen=True, tag=31):
    """The declared values under the signer's masks."""

    name: str
    payload: bytes


StatisticOperation = DeclareStatistic | AddStatistic


class Statistic(Record, frozen=True):
    name: str
    definition: Definition
    keys: tuple[Key, ...]
    """The contributors. The next three fields have one element for each."""
    member_names: tuple[str, ...]
    digests: tuple[bytes, ...]
    """An element is b"" until that contributor's declaration."""
    added_flags: bytes
    payload_sum: bytes = b""
    """The sum of the added payloads, while the statistic is open."""
    total: bytes = b""
    """The result of `decode_total`, once it is released."""
    release_round: int | None = None
    """The round whose entry has the last payload, or would have it if the study had not finished."""
    failure: str | None = None
    """Why it will never be released."""

    def list_missing_names(self) -> list[str]:
        return [name for name, is_added in zip(self.member_names, self.added_flags, strict=True) if not is_added]


Statistics = tuple[Statistic, ...]
