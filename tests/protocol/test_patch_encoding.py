import zlib

import pytest
from hypothesis import given, seed
from hypothesis import strategies as st

from swarmledger.round.patches import apply_patch, encode_patch
from swarmledger.transport.rpc import RpcError


@seed(1)
@given(st.binary(max_size=300), st.binary(max_size=300))
def test_patch_gives_the_current_chunk(previous, current):
    assert bytes(apply_patch(previous, encode_patch(previous, current), len(current))) == current


@seed(2)
@given(st.binary(max_size=100), st.binary(max_size=100))
def test_arbitrary_patch_is_refused_or_bounded(previous, patch):
    try:
        current = apply_patch(previous, patch, 50)
    except RpcError:
        return
    assert len(current) <= 50


@pytest.mark.parametrize(
    "patch", [encode_patch(b"", bytes(51)), encode_patch(b"", bytes(50))[:-2], zlib.compress(b"a")]
)
def test_long_truncated_or_malformed_patch_is_refused(patch):
    with pytest.raises(RpcError, match="a patch is"):
        apply_patch(b"", patch, 50)


def test_equal_codes_after_a_longer_prefix_take_one_bit_each():
    codes = bytes(range(256)) * 32
    assert len(encode_patch(b"a" + codes, b"abc" + codes)) < len(codes) / 7
