"""The members' public masking keys, from which the pair seeds of a secure round are derived.

Each entry replaces the keys of the online members, which then erase the old private keys. So a key that is stolen
later reproduces no mask. Only entries change the keys, because all masks of a round must use the same ones.
"""

from collections.abc import Mapping

from swarmledger.ledger.encoding import LedgerError, Record
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key

MASKING_KEY_SIZE = 32

MaskingKeys = tuple[bytes, ...]
"""The X25519 key of each member by its index, or b"" for a member without one. It is empty if none has one."""


class MaskingKeyOffer(Record, frozen=True):
    """A site's request to record `public_key`. It names the key that it replaces, so it applies only once."""

    previous_public_key: bytes
    public_key: bytes


def select_masking_keys(
    recorded_keys: Mapping[Key, bytes], offers: Mapping[Key, MaskingKeyOffer | None], next_members: MemberSet
) -> MaskingKeys:
    """A member without a current offer keeps its recorded key."""
    public_keys = []
    for key in next_members.keys:
        public_key, offer = recorded_keys.get(key, b""), offers.get(key)
        if offer and offer.previous_public_key == public_key and len(offer.public_key) == MASKING_KEY_SIZE:
            public_key = offer.public_key
        public_keys.append(public_key)
    return tuple(public_keys) if any(public_keys) else ()


def check_masking_keys(public_keys: MaskingKeys, next_members: MemberSet) -> None:
    """The keys are unsigned. A pair seed also depends on both identity keys, so a wrong one reveals no mask."""
    if len(public_keys) not in (0, len(next_members)) or not set(map(len, public_keys)) <= {0, MASKING_KEY_SIZE}:
        raise LedgerError(f"masking_keys must have 0 or {MASKING_KEY_SIZE} bytes for each of the next members")
