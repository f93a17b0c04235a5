"""The native merge of batches against the codecs' separate operations, and each check of an owner's native call."""

import ctypes
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge import native
from swarmledger.merge.checksums import compute_checksums
from swarmledger.merge.codecs import COMPRESSION_NAMES, MergeInput, create_codec
from swarmledger.merge.codecs.batch_merger import create_batch, merge_batches
from swarmledger.merge.manifest import hash_chunk, hash_chunks
from swarmledger.merge.schema import NUMPY_DTYPES
from swarmledger.round.checks import self_test
from swarmledger.round.checks.health import MismatchError
from swarmledger.round.checks.stage import StageCheck
from swarmledger.round.reduce import PlainReducer
from swarmledger.storage.models import CorruptModelError, StoredModel
from swarmledger.storage.scratch import Scratch
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk, LoadedChunks
from tests.merge.helpers import create_layout, seeded, split_chunks
from tests.merge.test_batch_decoder import create_file
from tests.merge.test_codecs import SEED, create_steps, draw_round, run_round

pytestmark = pytest.mark.skipif(not (native.IS_AVAILABLE and native.HAS_BATCH_DIGESTS), reason="needs C and AVX2")


class Inputs:
    """The encoded updates of a round."""

    def __init__(self, compression, base, updates, sample_counts=None, clip_distance=None, widths=()):
        rule = "clipped_mean" if clip_distance else "mean"
        entry, _, encodings = run_round(compression, base, updates, sample_counts, rule, clip_distance, widths=widths)
        self.layout, self.updates = create_layout(base), [list(chunks) for chunks in encodings[:-1]]
        self.bases = dict(enumerate(split_chunks(self.layout, base)))
        self.codec = create_codec(self.layout, compression, rule, clip_distance, SEED)
        self.weights = [(fields["sample_count"], fields["distance"]) for fields in entry["updates"]]
        self.sample_count = sum(count for count, _ in self.weights)

    def merge_separately(self, index):
        items = [MergeInput(chunks[index], *weight) for chunks, weight in zip(self.updates, self.weights, strict=True)]
        try:
            sums = self.codec.sum_inputs(index, items, self.bases[index])
            encoded = self.codec.combine_sums(index, [sums], self.sample_count, self.bases[index])
        except SwarmLedgerError:
            return None
        decoded = self.codec.decode_merged(index, encoded, self.bases[index])
        return encoded, decoded, hash_chunk(decoded), hash_chunk(encoded)

    def merge_natively(self):
        parameters = self.codec.get_merge_parameters(self.weights, self.sample_count)
        buffers = [data for chunks in self.updates for data in chunks]
        batch = create_batch(self.layout, parameters, buffers, self.bases)._replace(with_digests=True)
        first, second = merge_batches(
            batch._replace(with_encoded=True, with_decoded=True), batch._replace(with_input_digests=True)
        )
        assert first.list_digests() == second.list_digests()
        assert second.input_digests == b"".join(hash_chunks(buffers))
        assert second.base_checksums == compute_checksums([*self.bases.values()])
        return first.chunks


def change_encoding(generator, data):
    data = bytearray(data)
    match generator.integers(8):
        case 0:
            data[generator.integers(min(len(data), 24))] = generator.choice([0, 1, 0x80, 0xFE, 0xFF])
        case 1:
            return data[: generator.choice([generator.integers(16), generator.integers(len(data))])]
        case 2:
            return bytes([generator.choice([0xFE, 0xFF]), 255, 255, 255, generator.integers(10)]) + data[:20]
    return data


@pytest.mark.parametrize("compression", COMPRESSION_NAMES)
@seeded
@given(inputs=draw_round(), clip_distance=st.sampled_from([None, 0.5]), seed=st.integers(0, 2**32))
def test_native_result_is_that_of_the_separate_operations(compression, inputs, clip_distance, seed):
    generator = np.random.default_rng(seed)
    inputs = Inputs(compression, *inputs, clip_distance, [generator.integers(3, 8)] * (compression == "int8"))
    inputs.updates[-1] = [change_encoding(generator, data) for data in inputs.updates[-1]]
    for index, chunk in enumerate(inputs.merge_natively()):
        dtypes = [segment.dtype for segment in inputs.layout.get_segments(index)]
        if chunk is not None or dtypes in (["F32"], ["BF16"], ["F16"]):
            assert chunk == inputs.merge_separately(index)


@pytest.mark.parametrize("compression", ["int8", "int4", "int2"])
def test_updates_that_arrive_as_deltas_are_merged_natively(compression):
    base, updates = create_steps(3, lambda generator, size: generator.random(size) < 0.01)
    base, *updates = (
        {"a": model["w"][0, :37], "w": model["w"].astype(NUMPY_DTYPES["BF16"])} for model in (base, *updates)
    )
    inputs = Inputs(compression, base, updates)
    chunks = inputs.merge_natively()
    assert any(data.startswith(b"\xff" * 4) for data in inputs.updates[0])
    assert chunks == [*map(inputs.merge_separately, inputs.bases)]


class Owner:
    """One batch of an owner's stage, which has no sample and no other way to compute than the native call."""

    def __init__(self):
        self.inputs = inputs = Inputs("int2", *create_steps(3, shape=(4, 256)))
        self.health = mock.Mock(is_faulty=False, get_merge_test=lambda: self_test.get_merge_test("int2", "mean"))
        self.health.record_fault = MismatchError
        headers = [SimpleNamespace(update_id=b"", sample_count=count, distance=size) for count, size in inputs.weights]
        merge = mock.Mock(layout=inputs.layout, health=self.health, group_updates=headers, sum_ids={}, step_scales={})
        merge.sample_count, merge.keeps_indices = inputs.sample_count, False
        self.reducer = PlainReducer(merge, mock.Mock(), inputs.codec, "int2")
        chunk_sets = [ChunkSet(Scratch(None, 2**20)) for _ in inputs.updates]
        for chunks, update in zip(chunk_sets, inputs.updates, strict=True):
            chunks.store_chunks({index: EncodedChunk(data, hash_chunk(data)) for index, data in enumerate(update)})
        self.loaded, bases = LoadedChunks(chunk_sets, [*inputs.bases]), [*inputs.bases.values()]
        self.base = StoredModel(bytes(32), b"".join(hash_chunks(bases)), create_file(inputs.layout, bases))
        assert self.base.has_chunks(inputs.bases) and self.health.get_merge_test()

    def merge_chunks(self, change_batches):
        """`change_batches` takes the batches of each native call, and returns those to run."""
        run_batches, check = native.kernels.merge_batches, StageCheck(self.health, is_merge=True)
        with (
            mock.patch.object(native.kernels, "merge_batches", lambda batches: run_batches(change_batches(batches))),
            mock.patch.object(StageCheck, "_select_sample", return_value=set()),
            mock.patch("swarmledger.round.checks.stage._MAX_ATTEMPT_COUNT", 1),
        ):
            return check.compute_chunks(
                self.base,
                [*self.inputs.bases],
                mock.Mock(side_effect=AssertionError),
                -1,
                self.loaded.verify_buffers,
                lambda bases: self.reducer.merge_natively(self.loaded, bases),
            )


def test_owner_merges_a_batch_in_one_native_call():
    owner, calls = Owner(), []
    results = owner.merge_chunks(lambda batches: calls.append(batches) or batches)
    expected = [*map(owner.inputs.merge_separately, owner.inputs.bases)]
    assert [result.chunk[:2] for result in results.values()] == [chunk[::2] for chunk in expected]
    assert len(calls) == 1 and not owner.health.record_mismatch.called


@pytest.mark.parametrize(
    ("positions", "cause"),
    [([0], "two computations"), ([3], "two computations"), ([1], "self-test"), ([2], "self-test")],
    ids=["first_run", "second_run", "lossless_test", "int2_test"],
)
def test_wrong_sum_in_any_part_of_the_native_call_is_detected(positions, cause):
    def change_divisor(batches):
        wrong = [batch._replace(parameters=batch.parameters._replace(total_sample_count=7)) for batch in batches]
        return tuple((wrong if position in positions else batches)[position] for position in range(len(batches)))

    with pytest.raises(MismatchError, match=cause):
        Owner().merge_chunks(change_divisor)


@pytest.mark.parametrize(
    ("field", "error_type", "cause"),
    [("bases", MismatchError, "base model's chunks"), ("inputs", CorruptModelError, "changed after it was written")],
)
def test_changed_buffer_that_both_native_runs_read_is_detected(field, error_type, cause):
    def flip_bit(batches):
        address = np.frombuffer(getattr(batches[0], field)[-1], np.uint8)[-9:].ctypes.data
        ctypes.c_ubyte.from_address(address).value ^= 1
        return batches

    with pytest.raises(error_type, match=cause):
        Owner().merge_chunks(flip_bit)


def test_merge_test_that_wrong_kernels_build_is_not_kept(monkeypatch):
    run_batches = native.kernels.merge_batches

    def change_divisor(batches):
        return run_batches(
            tuple(batch._replace(parameters=batch.parameters._replace(total_sample_count=7)) for batch in batches)
        )

    monkeypatch.setattr(self_test, "_merge_tests", {})
    with mock.patch.object(native.kernels, "merge_batches", change_divisor):
        assert self_test.get_merge_test("int8", "mean") is None
    test = self_test.get_merge_test("int8", "mean")
    assert test.has_passed(merge_batches(*test.batches))
    assert [sum(map(bool, digests)) for digests in test.expected_digests] == [3, 4]
