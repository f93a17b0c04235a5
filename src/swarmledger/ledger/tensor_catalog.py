"""What a genesis records about a model besides its shared tensors: its local tensors, and other names of its tensors.

`swarmledger.torch.save_model` writes the catalog into the metadata of a model file, from which `genesis` copies it.
"""

import hashlib
from collections.abc import Iterable
from typing import Annotated, Any

import msgspec

from swarmledger.documents import convert_document, decode_json
from swarmledger.ledger.encoding import Record

CATALOG_METADATA_KEY = "swarmledger.tensor_catalog"
FIRST_CATALOG_FORMAT_VERSION = 3

_Digest = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class LocalTensor(Record, frozen=True):
    """A tensor of the founder's model that the study does not merge."""

    name: str
    dtype: str
    """As PyTorch names it, because a local tensor may have a dtype that model files do not support."""
    shape: tuple[int, ...]
    sha256: _Digest | None
    """Of its bytes in row-major order. None for a tensor with site-specific values, which a hash could reveal."""
    is_frozen: bool


class TensorCatalog(Record, frozen=True):
    local_tensors: tuple[LocalTensor, ...] = ()
    aliases: tuple[tuple[str, str], ...] = ()
    """Pairs of a name in the files that a framework saves, and the name of that shared or local tensor in the study."""

    def list_frozen_tensors(self) -> list[LocalTensor]:
        return [tensor for tensor in self.local_tensors if tensor.is_frozen and tensor.sha256 is not None]


EMPTY_CATALOG = TensorCatalog()


class _Document(msgspec.Struct):
    tensor_catalog: TensorCatalog


def hash_tensor_bytes(blocks: Iterable[bytes | memoryview]) -> str:
    digest = hashlib.sha256()
    for block in blocks:
        digest.update(block)
    return digest.hexdigest()


def encode_catalog(catalog: TensorCatalog) -> dict[str, str]:
    """Return the metadata of a model file."""
    return {CATALOG_METADATA_KEY: msgspec.json.encode({"tensor_catalog": catalog}).decode()}


def decode_catalog(text: str | None) -> TensorCatalog:
    return EMPTY_CATALOG if text is None else convert_document(decode_json(text), _Document).tensor_catalog


def describe_frozen_tensors(catalog: TensorCatalog) -> list[dict[str, Any]]:
    return [
        {"name": tensor.name, "dtype": tensor.dtype, "shape": list(tensor.shape), "sha256": tensor.sha256}
        for tensor in catalog.list_frozen_tensors()
    ]
