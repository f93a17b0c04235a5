"""The seeds of secure aggregation: how a site derives and shares them, and what is released for a list. No I/O.

A masked update is its codes, plus the keystream of a fresh self seed, plus or minus the keystream of the pair seed
with each other member of its group. The pair masks of two listed sites cancel in the sum. What remains is removed with
the listed sites' self seeds, and their pair seeds with the members that are not listed. So a listed update stays hidden
by the pair masks among the listed sites, and any other by its self mask. That holds only if one list is ever released.

A site's seeds form a vector in the order of its group, with the self seed at its own index.
"""

import hmac
import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NamedTuple

import nacl.secret
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from nacl.public import Box, PrivateKey, PublicKey

from swarmledger.ledger.encoding import encode_value
from swarmledger.ledger.signing import Key, Signer
from swarmledger.ledger.state import StudyState
from swarmledger.masking.secret_sharing import SECRET_SIZE, SHARE_SIZE, combine_shares, split_secret
from swarmledger.merge.schema import Buffer

ShareVector = Sequence[bytes]
"""One holder's share of each seed of a site."""

_DISTANCE_BITS = 8


class Mask(NamedTuple):
    """The keystream of `seed`, which was added to an update if `is_added`, and otherwise subtracted."""

    seed: bytes
    is_added: bool


def get_share_threshold(group_size: int) -> int:
    """Return how many members of a group together can recover the seeds of a site that has failed."""
    return group_size // 2 + 1


def round_up_distance(distance: float) -> float:
    """Return the public distance of an update. With all of its 53 bits, it would identify the update like a hash."""
    if not math.isfinite(distance):
        return distance
    fraction, exponent = math.frexp(distance)
    return math.ldexp(math.ceil(fraction * 2**_DISTANCE_BITS), exponent - _DISTANCE_BITS)


def write_keystream(seed: bytes, chunk_index: int, zeros: Buffer, output: bytearray) -> None:
    """Write `len(zeros)` bytes of AES-256 in counter mode. `output` needs one more cipher block than that.

    The chunk index is the nonce, so the keystreams of two chunks never overlap. GCM's ciphertext of zeros is that
    keystream, and OpenSSL computes it twice as fast as that of CTR (journal/ring-arithmetic.md). The tag is unused.
    """
    Cipher(algorithms.AES256(seed), modes.GCM(chunk_index.to_bytes(12))).encryptor().update_into(zeros, output)


class Keyring:
    """The keys of one member with the others of its group, in the round after `state`.

    `masking_key` is the member's private key of that round. The masks of two members depend on their identity keys, and
    on their masking keys if the ledger has both. Without its recorded key, a member can still hold and release shares.
    """

    def __init__(
        self,
        signer: Signer,
        state: StudyState,
        create_token: Callable[[int], bytes],
        masking_key: PrivateKey | None = None,
    ) -> None:
        self.group = state.members.get_group(state.members.get_group_index(signer.key))
        self._signer = signer
        self._own_index = self.group.index(signer.key)
        self._round = state.round + 1
        self._parent_hash = state.entry_hash
        self._threshold = get_share_threshold(len(self.group))
        self._create_token = create_token
        self._masking_key = masking_key
        self._public_masking_keys = state.masking_keys_by_member
        self._masking_secrets: dict[Key, bytes] = {}
        self._private_transport_key = PrivateKey(create_token(PrivateKey.SIZE))
        self.transport_key = bytes(self._private_transport_key.public_key)
        """Encrypts the shares on their way to this member. Its private key is never stored."""

    def list_pair_masks(self) -> list[Mask]:
        """They are the same for all of the site's submissions in a round, which differ in their self seeds."""
        return [
            Mask(self._derive_pair_key("pair seed", key), self._own_index < index)
            for index, key in enumerate(self.group)
            if index != self._own_index
        ]

    def list_index_masks(self, sites: Collection[Key], index_digest: bytes) -> list[Mask]:
        """Return masks that cancel with those of the other `sites` if all have the same `index_digest`.

        The term of two sites with different digests is random to all others, so the sum confirms no guess.
        """
        own_key, masks = self._signer.key, []
        for key in set(sites) - {own_key}:
            pair_key = self._derive_pair_key("index code", key)
            masks.append(Mask(hmac.digest(pair_key, index_digest, "sha256"), own_key < key))
        return masks

    def derive_flag_seed(self) -> bytes:
        """Return the seed of this round's row flags. Unlike a self seed, it is never released."""
        return self._signer.derive_secret(self._round, b"row flags " + self._parent_hash)

    def share_seeds(self, self_seed: bytes) -> list[ShareVector]:
        """Return the share vector of each member of the group. This site's own is the seeds themselves."""
        seeds = [mask.seed for mask in self.list_pair_masks()]
        seeds.insert(self._own_index, self_seed)
        shares = [split_secret(seed, self._threshold, len(self.group), self._create_token) for seed in seeds]
        return [
            [values[_get_coordinate(index, self._own_index)] for values in shares] for index in range(len(self.group))
        ]

    def encrypt_shares(self, holder: Key, object_id: bytes, shares: ShareVector) -> bytes:
        """Only `holder` can decrypt the result. It leaves the site only through `seal_shares`."""
        cipher = nacl.secret.Aead(self._derive_key("share key", holder, (self._signer.key, holder)))
        return bytes(cipher.encrypt(b"".join(shares), object_id, self._create_token(cipher.NONCE_SIZE)))

    def decrypt_shares(self, site: Key, object_id: bytes, ciphertext: bytes) -> ShareVector:
        """Raises nacl.exceptions.CryptoError unless `site` encrypted it for this member, round and `object_id`."""
        cipher = nacl.secret.Aead(self._derive_key("share key", site, (site, self._signer.key)))
        data = cipher.decrypt(ciphertext, object_id)
        return [data[offset : offset + SHARE_SIZE] for offset in range(0, len(data), SHARE_SIZE)]

    def seal_shares(self, transport_key: bytes, ciphertext: bytes) -> bytes:
        """Encrypt the result of `encrypt_shares` again, so that no identity key decrypts a relay's copy."""
        box = Box(self._private_transport_key, PublicKey(transport_key))
        return self.transport_key + box.encrypt(ciphertext, self._create_token(Box.NONCE_SIZE))

    def unseal_shares(self, sealed: bytes) -> bytes:
        """Raises nacl.exceptions.CryptoError unless they were sealed for `transport_key`."""
        return Box(self._private_transport_key, PublicKey(sealed[: PublicKey.SIZE])).decrypt(sealed[PublicKey.SIZE :])

    def select_release(self, listed_keys: Collection[Key], site: Key, shares: ShareVector) -> ShareVector:
        """Return the part of the `shares` of a listed `site` that unmasks the sum of the decided `listed_keys`."""
        return [shares[index] for index in self._list_released_indices(listed_keys, site)]

    def can_recover(self, site: Key, holders: Collection[Key]) -> bool:
        return site in holders or len(holders) >= self._threshold

    def recover_masks(self, listed_keys: Collection[Key], site: Key, releases: Mapping[Key, ShareVector]) -> list[Mask]:
        """Return the masks of `site` that remain in the sum, given releases by their holders that `can_recover` it."""
        site_index = self.group.index(site)
        vectors = {
            _get_coordinate(self.group.index(holder), site_index): releases[holder]
            for holder in ([site] if site in releases else sorted(releases)[: self._threshold])
        }
        return [
            Mask(combine_shares({key: vector[offset] for key, vector in vectors.items()}), site_index <= index)
            for offset, index in enumerate(self._list_released_indices(listed_keys, site))
        ]

    def _list_released_indices(self, listed_keys: Collection[Key], site: Key) -> list[int]:
        return [index for index, key in enumerate(self.group) if key == site or key not in listed_keys]

    def _derive_key(self, purpose: str, other_key: Key, keys: Sequence[Key], masking_secret: bytes = b"") -> bytes:
        """The previous entry's hash names the study and the round."""
        info = encode_value(("swarmledger secure aggregation", purpose, self._parent_hash, keys))
        secret = self._signer.exchange_secret(other_key) + masking_secret
        return HKDF(hashes.SHA256(), SECRET_SIZE, None, info).derive(secret)

    def _derive_pair_key(self, purpose: str, other_key: Key) -> bytes:
        if self._masking_key and other_key in self._public_masking_keys and other_key not in self._masking_secrets:
            public_key = PublicKey(self._public_masking_keys[other_key])
            self._masking_secrets[other_key] = Box(self._masking_key, public_key).shared_key()
        keys = sorted((other_key, self._signer.key))
        return self._derive_key(purpose, other_key, keys, self._masking_secrets.get(other_key, b""))


def _get_coordinate(holder_index: int, site_index: int) -> int:
    return 0 if holder_index == site_index else holder_index + 1
