"""The vector kernels of `_batch` against the libraries that they replace."""

import random

import pytest

from swarmledger.masking.seeds import Mask
from swarmledger.merge import native
from swarmledger.merge.checksums import compute_checksums
from swarmledger.merge.manifest import hash_chunk, hash_chunks
from swarmledger.merge.ring.lanes import LANE_BYTES
from swarmledger.round.secure.masks import apply_masks

pytestmark = pytest.mark.skipif(not native.HAS_BATCH_KERNELS, reason="needs the native module and AVX-512 with VAES")


def test_digests_equal_those_of_the_library_for_every_tree_shape():
    data = memoryview(random.Random(0).randbytes(2**20 + 2))
    leaf_boundaries = [1024 * count + extra for count in (*range(3, 70), 511, 512, 1024) for extra in (-1, 0, 1)]
    chunks = [data[1 : 1 + size] for size in (*range(2100), *leaf_boundaries)]
    assert hash_chunks(chunks) == [hash_chunk(chunk) for chunk in chunks]


def test_copy_has_the_checksum_of_its_source():
    generator = random.Random(0)
    for size in (0, 1, 100, 2**17, 2**18 + 77):
        data = generator.randbytes(size)
        for part_bytes in (32, 4096, 2**18, size + 1):
            parts = [data[offset : offset + part_bytes] for offset in range(0, size, part_bytes)]
            expected = data, *compute_checksums([data]), compute_checksums(parts)
            assert native.batch.copy_and_sum(data, part_bytes) == expected


@pytest.mark.parametrize("target_size", [5, 2**20])
def test_copy_fills_only_its_ranges_and_refuses_one_outside_the_target(target_size):
    target = memoryview(bytearray(target_size))
    native.batch.copy_ranges(target, ((b"ab", 1), (b"c", target_size - 1)))
    for offset in (-1, target_size - 1):
        with pytest.raises(ValueError, match="outside the target"):
            native.batch.copy_ranges(target, ((b"x", 0), (b"yz", offset)))
    assert target == b"\0ab" + bytes(target_size - 4) + b"c"


@pytest.mark.parametrize("lane_count", [0, 1, 3, 127, 2047, 2048, 2049, 43_692])
@pytest.mark.parametrize("chunk_index", [0, 16_383])
@pytest.mark.parametrize("is_removal", [False, True])
@pytest.mark.parametrize("mask_count", [1, 70])
def test_masks_equal_those_of_the_library(monkeypatch, lane_count, chunk_index, is_removal, mask_count):
    generator = random.Random(lane_count)
    masks = [Mask(generator.randbytes(32), index % 2 == 0) for index in range(mask_count)]
    payload = bytearray(generator.randbytes(LANE_BYTES * lane_count))
    expected_payload, narrow_payloads = payload.copy(), {bits: payload.copy() for bits in (128, 256)}
    seeds, are_added = b"".join(mask.seed for mask in masks), bytes(mask.is_added != is_removal for mask in masks)
    for vector_bits, narrow_payload in narrow_payloads.items():
        native.batch.add_keystreams(((narrow_payload, chunk_index),), seeds, are_added, vector_bits)
    apply_masks({chunk_index: payload}, masks, is_removal=is_removal)
    monkeypatch.setattr(native, "HAS_BATCH_KERNELS", False)
    apply_masks({chunk_index: expected_payload}, masks, is_removal=is_removal)
    assert payload == narrow_payloads[128] == narrow_payloads[256] == expected_payload


@pytest.mark.parametrize(("payload_size", "seed_size"), [(7, 32), (6, 31), (6, 64)])
def test_wrong_sizes_are_refused(payload_size, seed_size):
    with pytest.raises(ValueError, match="wrong size"):
        native.batch.add_keystreams(((bytearray(payload_size), 0),), bytes(seed_size), b"\1")


def test_item_that_is_no_buffer_is_refused_and_earlier_buffers_are_released():
    data = bytearray(8)
    with pytest.raises(TypeError):
        hash_chunks([data, "text"])
    data.append(0)
    assert len(data) == 9
