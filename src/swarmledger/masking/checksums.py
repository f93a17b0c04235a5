"""The checksum of a masked payload: its last lane, which is otherwise 0, holds the sum of the other lanes modulo 2^48.

The checksum is linear, so it survives the masks and the owner's sum, and reveals nothing that the sum does not.
"""

import numpy as np

from swarmledger.merge.ring.lanes import LANE_BITS, LANE_BYTES


def apply_checksum(payload: bytearray, *, is_removal: bool = False) -> None:
    """Add the checksum to the last lane of `payload`, or subtract it. That lane is then 0 unless a lane was changed."""
    lane_count = len(payload) // LANE_BYTES
    low_bits = np.frombuffer(payload, "<u4", lane_count)
    high_bits = np.frombuffer(payload, "<u2", lane_count, low_bits.nbytes)
    checksum = int(low_bits[:-1].sum(dtype=np.uint64)) + (int(high_bits[:-1].sum(dtype=np.uint16)) << 32)
    lane = (int(low_bits[-1]) + (int(high_bits[-1]) << 32) + (-checksum if is_removal else checksum)) % 2**LANE_BITS
    high_bits[-1], low_bits[-1] = divmod(lane, 2**32)
