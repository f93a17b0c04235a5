"""Verifies the many signatures of a large study's certificate or decision, which are most of that record's cost.

The members' keys recur, but libsodium cannot prepare a key. So the optional csrc/ed25519.c evaluates libsodium's
equation for each signature with a table of its key. It accepts only what libsodium accepts: libsodium has accepted a
signature of that key before, s is canonical, and R has no small order. libsodium decides about every other signature.
See journal/approvals-at-scale.md.
"""

import hashlib
import importlib.util
from collections.abc import Sequence

from swarmledger.ledger.members import MAX_MEMBER_COUNT
from swarmledger.ledger.signing import Key, SignedDigest, verify_digest

HAS_KEY_TABLES = importlib.util.find_spec("swarmledger.ledger._ed25519") is not None
if HAS_KEY_TABLES:
    from swarmledger.ledger import _ed25519

MIN_BATCH_SIZE = 32
_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_SIGNATURE_SIZE = 64
_MAX_TABLE_COUNT = 2 * MAX_MEMBER_COUNT

_tables: dict[Key, bytes] = {}
"""For the keys that libsodium has accepted. A table has 8 kB, and is empty until the key's next signature."""


def verify_digests(items: Sequence[SignedDigest]) -> list[bool]:
    """Return the result of `verify_digest` for each of `items`."""
    if len(items) < MIN_BATCH_SIZE or not HAS_KEY_TABLES:
        return [verify_digest(*item) for item in items]
    tables = {index: table for index, item in enumerate(items) if (table := _find_table(item))}
    inputs = b"".join(_encode_inputs(items[index]) for index in tables)
    matches = dict(zip(tables, _ed25519.match_points(tuple(tables.values()), inputs), strict=True))
    return [bool(matches.get(index)) or _verify_and_record_key(item) for index, item in enumerate(items)]


def _find_table(item: SignedDigest) -> bytes | None:
    if len(item.signature) != _SIGNATURE_SIZE or int.from_bytes(item.signature[32:], "little") >= _GROUP_ORDER:
        return None
    if (table := _tables.get(item.key)) == b"":
        table = _tables[item.key] = _ed25519.create_table(item.key)
    return table


def _encode_inputs(item: SignedDigest) -> bytes:
    challenge = int.from_bytes(hashlib.sha512(item.signature[:32] + item.key + item.digest).digest(), "little")
    return item.signature + (challenge % _GROUP_ORDER).to_bytes(32, "little")


def _verify_and_record_key(item: SignedDigest) -> bool:
    if is_valid := verify_digest(*item):
        if len(_tables) >= _MAX_TABLE_COUNT:
            _tables.clear()
        _tables[item.key] = b""
    return is_valid
