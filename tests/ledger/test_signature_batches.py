"""The native verification with key tables gives libsodium's result for every signature."""

import hashlib
import random
from unittest import mock

import pytest
from nacl import bindings
from nacl.signing import SigningKey

from swarmledger.ledger import signature_batches
from swarmledger.ledger.signature_batches import MIN_BATCH_SIZE, verify_digests
from swarmledger.ledger.signing import SignedDigest, verify_digest

pytestmark = pytest.mark.skipif(not signature_batches.HAS_KEY_TABLES, reason="needs the native module")

MODULUS = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = (1).to_bytes(32, "little")
POINT_OF_ORDER_8 = bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")


@pytest.fixture(autouse=True)
def clear_tables():
    with mock.patch.dict(signature_batches._tables, clear=True):
        yield


def encode_scalar(value):
    return value.to_bytes(32, "little")


def multiply_base(scalar):
    return bindings.crypto_scalarmult_ed25519_base_noclamp(encode_scalar(scalar)) if scalar else IDENTITY


def list_small_order_points():
    points = [IDENTITY]
    for _ in range(7):
        points.append(bindings.crypto_core_ed25519_add(points[-1], POINT_OF_ORDER_8))
    assert len(set(points)) == 8
    return points


def sign_with_nonce(digest, key, secret, nonce, offset=IDENTITY):
    commitment = bindings.crypto_core_ed25519_add(multiply_base(nonce), offset)
    challenge = int.from_bytes(hashlib.sha512(commitment + key + digest).digest(), "little")
    return SignedDigest(digest, key, commitment + encode_scalar((nonce + challenge * secret) % GROUP_ORDER))


def sign_batch(generator, signing_keys):
    digests = [generator.randbytes(32) for _ in signing_keys]
    return [
        SignedDigest(digest, bytes(key.verify_key), key.sign(digest).signature)
        for digest, key in zip(digests, signing_keys, strict=True)
    ]


def create_known_keys(generator, count):
    signing_keys = [SigningKey(generator.randbytes(32)) for _ in range(count)]
    assert all(verify_digests(sign_batch(generator, signing_keys)))
    return signing_keys


def flip_bit(content, index):
    return (int.from_bytes(content, "little") ^ 1 << index).to_bytes(len(content), "little")


def test_valid_signatures_of_known_keys_need_no_libsodium():
    generator = random.Random(1)
    signing_keys = create_known_keys(generator, 500)
    with mock.patch.object(signature_batches, "verify_digest", side_effect=AssertionError):
        for _ in range(10):
            assert verify_digests(sign_batch(generator, signing_keys)) == [True] * 500


def test_each_flipped_bit_is_refused_among_valid_signatures():
    generator = random.Random(2)
    signing_keys = create_known_keys(generator, 1536)
    items = sign_batch(generator, signing_keys)
    for index in range(512):
        items[3 * index] = (item := items[3 * index])._replace(signature=flip_bit(item.signature, index))
    for index in range(256):
        items[6 * index + 1] = (item := items[6 * index + 1])._replace(digest=flip_bit(item.digest, index))
        items[6 * index + 4] = (item := items[6 * index + 4])._replace(key=items[6 * index + 2].key)
    assert verify_digests(items) == [False, False, True] * 512


def test_malformed_and_non_canonical_values_are_refused():
    generator = random.Random(3)
    items = sign_batch(generator, create_known_keys(generator, MIN_BATCH_SIZE))
    valid = items[0]
    scalar = int.from_bytes(valid.signature[32:], "little")
    signatures = [valid.signature[:32] + encode_scalar(scalar + count * GROUP_ORDER) for count in range(1, 15)]
    signatures += [b"", bytes(64), valid.signature[:63], valid.signature + b"\0"]
    keys = [b"", valid.key[:31], encode_scalar(2), encode_scalar(MODULUS + 1)]
    invalid = [valid._replace(signature=item) for item in signatures] + [valid._replace(key=key) for key in keys]
    for item in invalid:
        assert verify_digests([item, *items]) == [False] + [True] * len(items)


@pytest.mark.parametrize("key_offset", list_small_order_points())
@pytest.mark.parametrize("has_secret", [True, False])
def test_points_with_a_small_order_component_get_the_result_of_libsodium(key_offset, has_secret):
    generator = random.Random(key_offset)
    secret = generator.randrange(1, GROUP_ORDER) if has_secret else 0
    key = bindings.crypto_core_ed25519_add(multiply_base(secret), key_offset)
    items = [
        sign_with_nonce(generator.randbytes(32), key, secret, nonce, offset)
        for offset in list_small_order_points()
        for nonce in [0, generator.randrange(1, GROUP_ORDER)] * 16
    ]
    expected = [verify_digest(*item) for item in items]
    assert any(expected) == has_secret
    assert not all(expected)
    for _ in range(3):
        assert verify_digests(items) == expected


@pytest.mark.parametrize("damage", [bytes, lambda size: b"\xff" * size, random.Random(4).randbytes])
def test_damaged_table_accepts_no_invalid_signature_and_is_replaced(damage):
    generator = random.Random(5)
    signing_keys = create_known_keys(generator, MIN_BATCH_SIZE)
    items = sign_batch(generator, signing_keys)
    assert all(verify_digests(items))
    tables, key = signature_batches._tables, items[0].key
    table = tables[key]
    tables[key] = damage(len(table))
    assert verify_digests([items[0]._replace(signature=bytes(64)), *items]) == [False] + [True] * len(items)
    assert all(verify_digests(items))
    assert tables[key] == table
