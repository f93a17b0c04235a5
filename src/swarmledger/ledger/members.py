"""Members and their arrangement in groups.

Groups are a pure function of the member order: member i is in group i % group_count, at column i // group_count.
"""

import functools
import unicodedata
from collections.abc import Iterator, Sequence

from swarmledger.ledger.encoding import LedgerError, Record
from swarmledger.ledger.names import is_normalized, is_printable
from swarmledger.ledger.signing import KEY_SIZE, Key

MAX_MEMBER_COUNT = 1024 + 256
MAX_NAME_LENGTH = 100
INCARNATION_SIZE = 16
# The square root of the most members, which gives a peer the fewest neighbors.
_MAX_TARGET_GROUP_SIZE = 32


class Member(Record, frozen=True):
    """A site's public record. `address` is None for a site that only dials out."""

    name: str
    key: Key
    address: str | None
    incarnation: bytes


def split_address(address: str) -> tuple[str, int]:
    """Split HOST:PORT. An IPv6 host is written in brackets."""
    host, _, port = address.rpartition(":")
    has_valid_host = 0 < len(host) <= 255 and is_printable(host) and not set(host) & set(" /")
    if not (has_valid_host and port.isascii() and port.isdigit() and 0 < int(port[:6]) < 65536 and len(port) < 6):
        raise LedgerError(f"invalid address {address!r}: expected HOST:PORT with a port from 1 to 65535")
    return host.removeprefix("[").removesuffix("]"), int(port)


def normalize_name(name: str) -> str:
    return unicodedata.normalize("NFC", name.strip())


def check_member(member: Member) -> None:
    name = member.name
    has_control_character = any(unicodedata.category(character) in ("Cc", "Cs", "Zl", "Zp") for character in name)
    if not 0 < len(name) <= MAX_NAME_LENGTH or has_control_character or not is_normalized(name):
        raise LedgerError(
            f"invalid member name {name!r}: expected 1 to {MAX_NAME_LENGTH} characters in Unicode NFC form, "
            "without control characters or surrounding spaces"
        )
    if len(member.key) != KEY_SIZE or len(member.incarnation) != INCARNATION_SIZE:
        raise LedgerError(f"member {name!r} needs a key of {KEY_SIZE} bytes and an incarnation of {INCARNATION_SIZE}")
    if member.address is not None:
        split_address(member.address)


class MemberSet:
    """The ordered, immutable members of one round."""

    def __init__(self, members: Sequence[Member], max_group_size: int) -> None:
        self._members = tuple(members)
        self.majority = len(members) // 2 + 1
        self.group_count = _compute_group_count(len(members), max_group_size)

    def __len__(self) -> int:
        return len(self._members)

    def __iter__(self) -> Iterator[Member]:
        return iter(self._members)

    def __contains__(self, key: object) -> bool:
        return key in self.indices

    def __getitem__(self, index: int) -> Member:
        return self._members[index]

    @functools.cached_property
    def keys(self) -> tuple[Key, ...]:
        return tuple(member.key for member in self._members)

    @functools.cached_property
    def indices(self) -> dict[Key, int]:
        return {member.key: index for index, member in enumerate(self._members)}

    def get_member(self, key: Key) -> Member:
        return self._members[self.indices[key]]

    def find_by_name(self, name: str) -> Member | None:
        return next((member for member in self._members if member.name == name), None)

    def get_group_index(self, key: Key) -> int:
        """Return the group of a member, or the group that a non-member connects to."""
        index = self.indices.get(key)
        return (int.from_bytes(key[:2]) if index is None else index) % self.group_count

    def get_group(self, group_index: int) -> tuple[Key, ...]:
        return self.keys[group_index :: self.group_count]

    def get_column(self, key: Key) -> tuple[Key, ...]:
        """Return the members that have the same position in their groups as `key`."""
        start = self.indices[key] // self.group_count * self.group_count
        return self.keys[start : start + self.group_count]

    def get_merge_position(self, key: Key) -> tuple[int, int]:
        """Return the sort key of a member's update in an entry."""
        return self.get_group_index(key), self.indices[key]


def _compute_group_count(member_count: int, max_group_size: int) -> int:
    """Return 1 or a power of two, so that groups are rearranged only when the member count doubles or halves."""
    if member_count <= max_group_size:
        return 1
    target_size = min(max(2, max_group_size // 2), _MAX_TARGET_GROUP_SIZE)
    return 1 << (-(-member_count // target_size) - 1).bit_length()
