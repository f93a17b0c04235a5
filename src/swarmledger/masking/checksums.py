"""The checksum of a masked payload: its last lane, which is otherwise 0, holds the sum of the other lanes modulo 2^48.

The checksum is linear, so it survives the masks and the owner's sum, and reveals nothing that the sum does not.
`RingCodec.measure_chunks` writes it.
"""

from collections.abc import Sequence

from swarmledger.merge.ring.lanes import read_last_lane, sum_lanes, write_last_lane


def remove_checksums(payloads: Sequence[bytearray]) -> None:
    """Subtract each payload's checksum from its last lane, which is then 0 unless a lane was changed."""
    for payload, total in zip(payloads, sum_lanes(payloads), strict=True):
        write_last_lane(payload, 2 * read_last_lane(payload) - total)
