"""The checksum of a masked payload: its last lane, which is otherwise 0, holds the sum of the other lanes modulo 2^48.

The checksum is linear, so it survives the masks and the owner's sum, and reveals nothing that the sum does not.
"""

from collections.abc import Sequence

from swarmledger.merge.ring.lanes import LANE_BITS, LANE_BYTES, read_last_lane, sum_lanes


def apply_checksums(payloads: Sequence[bytearray], *, is_removal: bool = False) -> None:
    """Add each payload's checksum to its last lane, or subtract it. That lane is then 0 unless a lane was changed."""
    for payload, total in zip(payloads, sum_lanes(payloads), strict=True):
        low_end = 4 * len(payload) // LANE_BYTES
        lane = 2 * read_last_lane(payload) - total if is_removal else total
        data = (lane % 2**LANE_BITS).to_bytes(LANE_BYTES, "little")
        payload[low_end - 4 : low_end], payload[-2:] = data[:4], data[4:]
