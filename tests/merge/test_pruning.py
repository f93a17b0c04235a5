"""A lossy encoding gives exactly 0 for the elements that every update sets to 0."""

import numpy as np
import pytest

from swarmledger.merge.codecs import MergeInput, create_codec
from swarmledger.merge.schema import SchemaError
from tests.merge.helpers import FLOAT_NAMES, create_layout, split_chunks
from tests.merge.test_codecs import requires_native, run_round
from tests.merge.test_invariants import SHAPE, create_models, merge_updates


def create_pruned_models(dtype_name, seed=0, pruned_fraction=0.5):
    """Return the models and the mask. A product with the mask leaves zeros of both signs."""
    generator = np.random.default_rng(seed)
    values, is_kept = generator.normal(size=SHAPE), generator.random(SHAPE) >= pruned_fraction
    return create_models(dtype_name, values, lambda: is_kept * (values + generator.normal(0, 0.1, SHAPE))), is_kept


@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
@pytest.mark.parametrize("encoding", ["int8", "int4", "int2"])
def test_weights_that_every_site_prunes_become_zero(encoding, dtype_name):
    (base, *updates), is_kept = create_pruned_models(dtype_name)
    merged = merge_updates(encoding, base, updates)["w"]
    assert not merged[~is_kept].any() and np.mean(merged[is_kept] != 0) > 0.95


@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
@pytest.mark.parametrize("encoding", ["int8", "int2"])
def test_zeros_of_either_sign_remain_while_other_zeros_are_trained_again(encoding, dtype_name):
    generator = np.random.default_rng(0)
    was_kept, is_kept = generator.random((2, *SHAPE)) < 0.5
    values = was_kept * generator.normal(size=SHAPE)
    base, *updates = create_models(dtype_name, values, lambda: is_kept * (values + generator.normal(0, 0.1, SHAPE)))
    merged = merge_updates(encoding, base, updates)["w"]
    assert not merged[~is_kept].any() and np.mean(merged[is_kept] != 0) > 0.9


@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
def test_sparse_masks_merge_like_the_reference_also_with_narrow_updates(dtype_name):
    (base, *updates), is_kept = create_pruned_models(dtype_name, pruned_fraction=0.01)
    merge_updates("int8", base, updates)
    merged = run_round("int8", base, updates, widths=[3], format_version=6)[1]["w"]
    assert np.mean(merged[~is_kept] == 0) >= (1 if merged.itemsize > 2 else 0.5)


@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
def test_sparse_zeros_that_change_their_sign_merge_like_the_reference(dtype_name):
    generator = np.random.default_rng(0)
    was_kept = generator.random(SHAPE) > 0.02
    values, is_kept = was_kept * generator.normal(size=SHAPE), was_kept | (generator.random(SHAPE) < 0.5)
    base, *updates = create_models(dtype_name, values, lambda: is_kept * (values + generator.normal(0, 0.1, SHAPE)))
    merged = merge_updates("int2", base, updates)["w"]
    assert np.mean(merged[~is_kept] == 0) >= (1 if merged.itemsize > 2 else 0.5)


def test_element_that_one_site_keeps_or_that_is_clipped_is_not_zero():
    (base, *updates), is_kept = create_pruned_models("F32")
    is_large = ~is_kept & (abs(base["w"]) > 0.5)
    assert merge_updates("int8", base, updates, clip_distance=10.0)["w"][is_large].all()
    updates[1]["w"][0] = base["w"][0]
    merged = merge_updates("int8", base, updates)["w"]
    assert merged[0][is_large[0]].all() and not merged[1:][~is_kept[1:]].any()


@requires_native
@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
@pytest.mark.parametrize("seed", range(5))
def test_every_chunk_with_a_prefix_bypasses_the_batch_encoder(dtype_name, seed):
    (base, update, *_), _ = create_pruned_models(dtype_name, seed, pruned_fraction=0.004)
    layout = create_layout(base)
    chunks, bases = (dict(enumerate(split_chunks(layout, model))) for model in (update, base))
    codec, earlier_codec = (create_codec(layout, "int8", "mean", None, b"", 0, flag) for flag in (True, False))
    encoded, earlier = (item.encode_chunks(chunks, bases, 1, "a") for item in (codec, earlier_codec))
    assert {index for index in chunks if encoded[index] != earlier[index]} <= codec.find_unbatched_chunks(chunks)
    assert codec.find_unbatched_chunks(bases) == earlier_codec.find_unbatched_chunks(chunks) == set()


@pytest.mark.parametrize("seed", range(20))
def test_damaged_prefix_is_refused_or_gives_a_chunk_of_the_right_size(seed):
    (base, *updates), _ = create_pruned_models("F32", seed, pruned_fraction=[0.02, 0.5][seed % 2])
    layout, generator = create_layout(base), np.random.default_rng(seed)
    codec, base_chunk = create_codec(layout, "int8", "mean", None, b""), split_chunks(layout, base)[1]
    encoded = run_round("int8", base, updates, format_version=6)[2][-1][1]
    for _ in range(50):
        data = bytearray(encoded[: generator.choice([generator.integers(1, 60), len(encoded)])])
        data[generator.integers(min(len(data), 40))] = generator.integers(256)
        try:
            codec.sum_inputs(1, [MergeInput(data, 1, 1.0)], base_chunk)
            assert len(codec.decode_merged(1, data, base_chunk)) == len(base_chunk)
        except SchemaError as error:
            assert "malformed" in str(error)
