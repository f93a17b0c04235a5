"""The tensors that an update declares as untrained. The peer replaces them with those of the base model.

Weight decay moves a tensor without a gradient by a step that every member can compute. In a masked sum, that step
would count as a contribution, although it hides no other site's. The declaration is in the file's metadata, which
has room for the names of all tensors and is covered by the update's hash.
"""

from collections.abc import Collection, Container, Iterable

import msgspec

from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, METADATA_KEY, Buffer, SchemaError, describe_tensor


class _Metadata(msgspec.Struct):
    untrained_tensors: str = "[]"


class _Header(msgspec.Struct):
    metadata: _Metadata | None = msgspec.field(name=METADATA_KEY, default=None)


def declare_untrained_tensors(layout: ModelLayout, names: Collection[str]) -> bytes:
    """Return the header of `layout`, with its length prefix, that declares `names`."""
    if not names:
        return layout.header
    _check_names(layout, names)
    metadata = _Metadata(msgspec.json.encode(sorted(names)).decode())
    header = msgspec.json.encode({METADATA_KEY: metadata, **msgspec.json.decode(layout.header[HEADER_PREFIX_BYTES:])})
    header += b" " * (-len(header) % HEADER_PREFIX_BYTES)
    return len(header).to_bytes(HEADER_PREFIX_BYTES, "little") + header


def parse_untrained_tensors(layout: ModelLayout, header: bytes) -> frozenset[str]:
    """`header` has its length prefix, and has passed `layout.map_header`."""
    if b"untrained_tensors" not in header:
        return frozenset()
    try:
        metadata = msgspec.json.decode(header[HEADER_PREFIX_BYTES:], type=_Header).metadata or _Metadata()
        names = msgspec.json.decode(metadata.untrained_tensors, type=list[str])
    except (msgspec.DecodeError, UnicodeError) as error:
        raise SchemaError(
            f"the metadata untrained_tensors must be a string with a JSON array of tensor names: {error}"
        ) from error
    _check_names(layout, names)
    return frozenset(names)


def restore_base_tensors(layout: ModelLayout, names: Container[str], index: int, chunk: Buffer, base: Buffer) -> Buffer:
    """Return `chunk`, the one at `index`, with the bytes of `base` in the tensors `names`."""
    ranges = [slice(begin, end) for spec, begin, end in layout.iterate_tensor_ranges(index) if spec.name in names]
    if not ranges:
        return chunk
    restored = bytearray(chunk)
    for byte_range in ranges:
        restored[byte_range] = memoryview(base)[byte_range]
    return restored


def _check_names(layout: ModelLayout, names: Iterable[str]) -> None:
    known_names = {spec.name for spec in layout.tensors}
    for name in names:
        if not isinstance(name, str) or name not in known_names:
            raise SchemaError(f"untrained_tensors names {describe_tensor(str(name))}, which the model does not have")
