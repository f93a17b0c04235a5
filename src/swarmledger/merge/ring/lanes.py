"""The payload of a chunk: integers modulo 2^48, called lanes. Uniformly random bytes of its size are a valid mask.

A packed lane is the sum of `code[j] << code_bits * j`, and a wide lane is one value. Adding lanes adds their fields,
and each field's sum can be read back if it is within the field's signed range. A payload has the low 32 bits of all
lanes, then their high 16 bits, so that addition is vectorized. Only payloads of the same size can be added.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge import native
from swarmledger.merge.schema import Buffer, SchemaError

LANE_BYTES = 6
LANE_BITS = 8 * LANE_BYTES
# The two sizes of a matrix's codes. journal/ring-arithmetic.md compares them with 8 and 12 bits.
NARROW_CODE_BITS = 16
EXTENDED_CODE_BITS = 24
MAX_GROUP_SIZE = 64
MAX_WIDE_CODE = 2 ** (LANE_BITS - 1) // MAX_GROUP_SIZE - 1


def add_payload(total: bytearray | memoryview, term: Buffer) -> None:
    _accumulate_payloads([(total, term)], 1)


def add_payloads(pairs: Iterable[tuple[bytearray | memoryview, Buffer]]) -> None:
    """Add the term of each (total, term) to its total, in order."""
    _accumulate_payloads(pairs, 1)


def sum_payloads(term_lists: Sequence[Sequence[Buffer]]) -> list[bytearray]:
    """Return the sum of each non-empty list of terms."""
    totals = [native.allocate_buffer(len(terms[0])) for terms in term_lists]
    pairs = zip(totals, term_lists, strict=True)
    _run_accumulations(tuple((total, term, int(i > 0)) for total, terms in pairs for i, term in enumerate(terms)))
    return totals


def sum_lanes(payloads: Sequence[Buffer]) -> list[int]:
    """Return the sum of each payload's lanes, modulo 2^48."""
    if native.is_enabled():
        return native.kernels.sum_lanes(tuple(payloads))
    return [int(_decode_lanes(payload).sum()) % 2**LANE_BITS for payload in payloads]


def read_last_lane(payload: Buffer) -> int:
    low_end = 4 * len(payload) // LANE_BYTES
    return int.from_bytes(payload[low_end - 4 : low_end], "little") | int.from_bytes(payload[-2:], "little") << 32


def write_last_lane(payload: bytearray, lane: int) -> None:
    low_end, data = 4 * len(payload) // LANE_BYTES, (lane % 2**LANE_BITS).to_bytes(LANE_BYTES, "little")
    payload[low_end - 4 : low_end], payload[-2:] = data[:4], data[4:]


def subtract_payload(total: bytearray | memoryview, term: Buffer) -> None:
    _accumulate_payloads([(total, term)], -1)


def get_max_code_sum(code_bits: int) -> int:
    return (1 << code_bits - 1) - 1


def count_packed_lanes(code_count: int, code_bits: int) -> int:
    return -(-code_count * code_bits // LANE_BITS)


def pack_codes(codes: NDArray[np.int32], code_bits: int) -> NDArray[np.int64]:
    """Return the packed lanes. The codes are padded to whole lanes, whose field j holds their j-th contiguous part."""
    shifts = np.arange(0, LANE_BITS, code_bits)
    fields = np.zeros((len(shifts), count_packed_lanes(len(codes), code_bits)), np.int64)
    fields.reshape(-1)[: len(codes)] = codes
    return np.asarray((fields << shifts[:, None]).sum(axis=0))


def write_lanes(payload: bytearray, first_lane: int, lanes: NDArray[np.int64]) -> None:
    high_offset = 4 * (len(payload) // LANE_BYTES)
    np.frombuffer(payload, "<u4", len(lanes), 4 * first_lane)[:] = lanes
    np.frombuffer(payload, "<u2", len(lanes), high_offset + 2 * first_lane)[:] = lanes >> 32


def unpack_payload(payload: Buffer, packed_lane_count: int, code_bits: int) -> NDArray[np.int64]:
    """Return the padded codes followed by the wide codes."""
    lanes = _decode_lanes(payload)
    packed, fields = lanes[:packed_lane_count], []
    for _ in range(LANE_BITS // code_bits):
        fields.append(_extend_sign(packed, code_bits))
        packed = (packed - fields[-1]) >> code_bits
    return np.concatenate([*fields, wrap_lanes(lanes[packed_lane_count:])])


def wrap_lanes(values: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return `values` modulo 2^48, in a lane's signed range."""
    return _extend_sign(values, LANE_BITS)


def _accumulate_payloads(pairs: Iterable[tuple[bytearray | memoryview, Buffer]], sign: int) -> None:
    _run_accumulations(tuple((total, term, sign) for total, term in pairs))


def _run_accumulations(jobs: tuple[tuple[bytearray | memoryview, Buffer, int], ...]) -> None:
    """Each job is a total, a term and its sign. With the sign 0, the term replaces the total."""
    for total, term, _ in jobs:
        if len(term) != len(total) or len(total) % LANE_BYTES:
            raise SchemaError(f"cannot add payloads of {len(total)} and {len(term)} bytes: expected equal lane counts")
    if native.is_enabled():
        native.kernels.accumulate_payloads(jobs)
    else:
        for total, term, sign in jobs:
            total[:] = _encode_lanes(_decode_lanes(total) + sign * _decode_lanes(term)) if sign else term


def _encode_lanes(lanes: NDArray[np.int64]) -> bytes:
    return lanes.astype("<u4").tobytes() + (lanes >> 32).astype("<u2").tobytes()


def _decode_lanes(payload: Buffer) -> NDArray[np.int64]:
    lane_count = len(payload) // LANE_BYTES
    high_bits = np.frombuffer(payload, "<u2", lane_count, 4 * lane_count).astype(np.int64)
    return np.asarray(high_bits << 32 | np.frombuffer(payload, "<u4", lane_count))


def _extend_sign(values: NDArray[np.int64], bit_count: int) -> NDArray[np.int64]:
    return values << (64 - bit_count) >> (64 - bit_count)
