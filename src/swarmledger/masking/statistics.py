"""The masks of pooled statistics. No I/O.

Each pair of contributors shares a seed, whose keystream one adds and the other subtracts. The seeds depend only on the
identity keys and the statistic, so a site can submit at any time, also with a new disk (journal/pooled-statistics.md).
"""

from collections.abc import Iterator, Mapping

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from swarmledger.ledger.commands.statistic_records import DIGEST_SIZE, Statistic
from swarmledger.ledger.encoding import encode_value, hash_value
from swarmledger.ledger.signing import Signer
from swarmledger.ledger.statistics import ArrayValues, add_payloads, encode_arrays
from swarmledger.masking.secret_sharing import SECRET_SIZE
from swarmledger.masking.seeds import write_keystream

_CIPHER_BLOCK_BYTES = 16


def compute_digest(signer: Signer, statistic: Statistic, payload: bytes) -> bytes:
    """Return the keyed hash of an unmasked payload, which confirms no guess. Round 0 has no update with a hash."""
    return signer.blind_hash(0, hash_value((statistic.name, statistic.definition, payload)))[:DIGEST_SIZE]


def create_payload(
    signer: Signer, study_id: bytes, statistic: Statistic, arrays: Mapping[str, ArrayValues], *, has_dither: bool
) -> bytes:
    """Return the site's unmasked payload. Equal `arrays` give the payload that it has declared, in any format."""
    layout, count = statistic.definition.layout, len(statistic.keys)
    payload = encode_arrays(layout, arrays, count)
    if not has_dither or compute_digest(signer, statistic, payload) in statistic.digests:
        return payload
    label = b"statistic dither " + hash_value((study_id, statistic.name, statistic.definition, payload))
    return encode_arrays(layout, arrays, count, signer.derive_secret(0, label))


def mask_payload(signer: Signer, study_id: bytes, statistic: Statistic, payload: bytes) -> bytes:
    """The result may leave the site only if the committed `statistic` has the site's digest of `payload`."""
    statistic_hash = hash_value((study_id, statistic.name, statistic.definition, statistic.keys))
    zeros, output = bytes(len(payload)), bytearray(len(payload) + _CIPHER_BLOCK_BYTES)

    def iterate_masks() -> Iterator[int]:
        for key in set(statistic.keys) - {signer.key}:
            info = encode_value(("swarmledger statistics", statistic_hash, sorted((key, signer.key))))
            seed = HKDF(hashes.SHA256(), SECRET_SIZE, None, info).derive(signer.exchange_secret(key))
            write_keystream(seed, 0, zeros, output)
            yield int.from_bytes(output[: len(payload)]) * (1 if signer.key < key else -1)

    return add_payloads(payload, iterate_masks())
