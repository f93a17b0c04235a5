from hypothesis import given
from hypothesis import strategies as st

from swarmledger.storage.extents import ExtentAllocator

CAPACITY_BYTES = 200


@given(st.lists(st.tuples(st.integers(1, 40), st.none() | st.integers(0, 20))))
def test_allocator_matches_a_first_fit_search_of_a_byte_map(operations):
    allocator = ExtentAllocator(CAPACITY_BYTES)
    used_map = bytearray(CAPACITY_BYTES)
    extents = []
    for byte_count, freed_index in operations:
        if freed_index is not None and extents:
            freed_offset, freed_byte_count = extents.pop(freed_index % len(extents))
            allocator.free_extent(freed_offset, freed_byte_count)
            used_map[freed_offset : freed_offset + freed_byte_count] = bytes(freed_byte_count)
        expected_offset = used_map.find(bytes(byte_count))
        offset = allocator.allocate_extent(byte_count)
        assert offset == (None if expected_offset < 0 else expected_offset)
        if offset is not None:
            used_map[offset : offset + byte_count] = b"\1" * byte_count
            extents.append((offset, byte_count))
        assert allocator.end_offset == len(used_map.rstrip(b"\0"))
