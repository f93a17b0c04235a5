"""Ed25519 signatures. Every signature covers the study ID and a message type, so it is valid for nothing else."""

import functools
import hashlib
import hmac
from typing import NamedTuple, TypeVar

import msgspec
from nacl.exceptions import CryptoError
from nacl.public import Box
from nacl.signing import SigningKey, VerifyKey

from swarmledger.ledger.encoding import Record, hash_value

Key = bytes
"""A 32-byte Ed25519 public key, which identifies a site."""

KEY_SIZE = 32
# Holds the update headers and votes of one round with the largest member count.
_VERIFICATION_CACHE_SIZE = 4096


class SignedRecord(Record, frozen=True):
    """A record that `signer` signed. The signature covers `get_signature_type()` and all other fields."""

    signer: Key
    signature: bytes

    @classmethod
    def get_signature_type(cls) -> str:
        """Stored signatures cover this name, so a renamed class must keep returning its released name."""
        return cls.__name__


SignedRecordT = TypeVar("SignedRecordT", bound=SignedRecord)


class SignedDigest(NamedTuple):
    digest: bytes
    key: Key
    signature: bytes


class Signer:
    """A site's private key, bound to one study."""

    def __init__(self, private_key: bytes, study_id: bytes) -> None:
        self._signing_key = SigningKey(private_key)
        self._study_id = study_id
        self._shared_secrets: dict[Key, bytes] = {}
        self.key: Key = bytes(self._signing_key.verify_key)

    def exchange_secret(self, key: Key) -> bytes:
        """Return the secret that only this site and `key` can compute: X25519 on the converted Ed25519 keys."""
        if key not in self._shared_secrets:
            box = Box(self._signing_key.to_curve25519_private_key(), VerifyKey(key).to_curve25519_public_key())
            self._shared_secrets[key] = box.shared_key()
        return self._shared_secrets[key]

    def blind_hash(self, round_number: int, digest: bytes) -> bytes:
        """Return a keyed hash, which no other site can test against a guess, or link across rounds or studies."""
        return self.derive_secret(round_number, self._study_id + digest)

    def is_blinded_hash(self, blinded_hash: bytes, round_number: int, digest: bytes) -> bool:
        """A header that was signed before format 5 omits the study ID. An entry of format 5 may still list it."""
        return blinded_hash in (self.blind_hash(round_number, digest), self.derive_secret(round_number, digest))

    def derive_secret(self, round_number: int, label: bytes) -> bytes:
        """Return 32 bytes that only this site can compute. `label` must not recur in another study."""
        return hmac.digest(bytes(self._signing_key), b"swarmledger update %d " % round_number + label, "sha256")

    def sign_value(self, message_type: str, value: object) -> bytes:
        return self._signing_key.sign(compute_digest(self._study_id, message_type, value)).signature

    def sign_record(self, record: SignedRecordT) -> SignedRecordT:
        """Return `record` with `signer` and `signature` filled in."""
        unsigned = msgspec.structs.replace(record, signer=self.key, signature=b"")
        return msgspec.structs.replace(unsigned, signature=self.sign_value(record.get_signature_type(), unsigned))


def compute_digest(study_id: bytes, message_type: str, value: object) -> bytes:
    return hash_value((study_id, message_type, value))


def create_signed_digest(study_id: bytes, record: SignedRecord) -> SignedDigest:
    digest = compute_digest(study_id, record.get_signature_type(), msgspec.structs.replace(record, signature=b""))
    return SignedDigest(digest, record.signer, record.signature)


def verify_value(study_id: bytes, message_type: str, value: object, key: Key, signature: bytes) -> bool:
    return verify_digest(compute_digest(study_id, message_type, value), key, signature)


def verify_record(study_id: bytes, record: SignedRecord) -> bool:
    return verify_digest(*create_signed_digest(study_id, record))


@functools.lru_cache(maxsize=_VERIFICATION_CACHE_SIZE)
def verify_digest(digest: bytes, key: Key, signature: bytes) -> bool:
    try:
        VerifyKey(key).verify(digest, signature)
    except CryptoError:
        return False
    return True


@functools.lru_cache(maxsize=_VERIFICATION_CACHE_SIZE)
def is_exchange_key(key: Key) -> bool:
    """Return whether `Signer.exchange_secret` accepts `key`. libsodium refuses points outside the main subgroup."""
    try:
        VerifyKey(key).to_curve25519_public_key()
    except CryptoError:
        return False
    return True


def format_fingerprint(key: Key) -> str:
    """Return 128 bits of the key's SHA-256 in groups of four digits, for comparison by phone."""
    return hashlib.sha256(key).digest()[:16].hex("-", 2)
