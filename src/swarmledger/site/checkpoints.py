"""The files of a user's checkpoint: one safetensors file, or the shards that an index lists."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from swarmledger.documents import convert_document
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import attribute_errors, read_json
from swarmledger.ledger.encoding import DECODE_ERRORS
from swarmledger.ledger.tensor_catalog import CATALOG_METADATA_KEY, EMPTY_CATALOG, TensorCatalog, decode_catalog
from swarmledger.merge.schema import (
    HEADER_PREFIX_BYTES,
    MAX_HEADER_BYTES,
    METADATA_KEY,
    SchemaError,
    TensorSpec,
    describe_tensor,
    parse_header,
    parse_header_length,
)
from swarmledger.text import format_list

_INDEX_PATTERN = "*.safetensors.index*.json"
_SHARD_NAME = re.compile(r"-\d+-of-0*(?!1\.)([1-9]\d*)\.")
_PYTORCH_ADVICE = "load it into the model, and convert it with swarmledger.torch.save_model(model, path)"
_ARRAY_ADVICE = "convert its arrays with safetensors.numpy.save_file(arrays_by_name, path)"
_FORMAT_BY_SIGNATURE = {
    rb"PK\x03\x04": f"a ZIP archive. For a PyTorch checkpoint, {_PYTORCH_ADVICE}; for .npz or .keras, {_ARRAY_ADVICE}",
    rb"\x80[\x02-\x05]": f"a pickle. For a PyTorch checkpoint, {_PYTORCH_ADVICE}",
    rb"\x00\x05\x16\x07": 'an AppleDouble file of macOS; pass the file whose name lacks the leading "._"',
    rb"\x93NUMPY": f"a NumPy array; {_ARRAY_ADVICE}",
    rb"\x89HDF": f"an HDF5 file; {_ARRAY_ADVICE}",
    rb"\x1f\x8b|\x28\xb5\x2f\xfd|\xfd7zXZ|BZh": "a compressed file; extract the model from it",
    rb"version https://git-lfs": "a Git LFS pointer; download the model with `git lfs pull`",
    rb"(?i)\s*<(!doctype|html)": "a web page; download the model again",
}
_SIGNATURE_BYTES = 64
_READ_BYTES = 1024 * 1024


class TensorLocation(NamedTuple):
    spec: TensorSpec
    path: Path
    offset: int
    byte_count: int

    def iterate_blocks(self) -> Iterator[bytes]:
        byte_count = self.byte_count
        with self.path.open("rb") as file:
            file.seek(self.offset)
            while byte_count:
                block = file.read(min(byte_count, _READ_BYTES))
                if not block:
                    raise SchemaError(f"{self.path.name} was truncated while it was read")
                byte_count -= len(block)
                yield block


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, str]


class _Metadata(msgspec.Struct):
    catalog: str | None = msgspec.field(default=None, name=CATALOG_METADATA_KEY)


class _Header(msgspec.Struct):
    metadata: _Metadata | None = msgspec.field(default=None, name=METADATA_KEY)


def locate_tensors(path: Path) -> list[TensorLocation]:
    """Read the headers of a safetensors file, of an index's shards, or of the only checkpoint in a directory."""
    path = find_checkpoint(path)
    if path.suffix.lower() != ".json":
        return _read_header(path)
    weight_map, locations = _read_weight_map(path), []
    for shard_name in dict.fromkeys(weight_map.values()):
        shard_path = path.parent / shard_name
        if Path(shard_name).name != shard_name or not shard_path.is_file():
            raise SwarmLedgerError(f"{path} lists the shard {shard_name!r}, which is not a file in its directory")
        locations += _read_header(shard_path)
    stored = {(location.spec.name, location.path.name) for location in locations}
    if differences := stored ^ set(weight_map.items()):
        tensor_name, shard_name = min(differences)
        problem = "is not listed for" if (tensor_name, shard_name) in stored else "is missing from"
        raise SwarmLedgerError(f"{path}: {describe_tensor(tensor_name)} {problem} the shard {shard_name!r}")
    return locations


def check_complete_checkpoint(path: Path) -> None:
    """Refuse one shard of several. Only a new study needs this: elsewhere the ledger's hash identifies the model."""
    path = find_checkpoint(path)
    if path.suffix.lower() == ".json":
        return
    for index_path in _list_files(path.parent, _INDEX_PATTERN):
        try:
            shard_names = set(_read_weight_map(index_path).values())
        except SwarmLedgerError:
            continue
        if path.name in shard_names and len(shard_names) > 1:
            raise SwarmLedgerError(f"{path} is one of {len(shard_names)} shards; pass --model {index_path}")
    if match := _SHARD_NAME.search(path.name):
        raise SwarmLedgerError(
            f"{path} is named as one of {match[1]} shards; pass the checkpoint's model.safetensors.index.json, "
            "or rename the file if it is the whole model"
        )


def list_checkpoint_files(path: Path) -> list[Path]:
    return list(dict.fromkeys(location.path for location in locate_tensors(path)))


def read_catalog(path: Path) -> TensorCatalog:
    """Return what `save_model` recorded in a checkpoint that `locate_tensors` accepts."""
    path = find_checkpoint(path)
    if path.suffix.lower() == ".json":
        return EMPTY_CATALOG
    with attribute_errors(path), path.open("rb") as file:
        header_json = file.read(parse_header_length(file.read(HEADER_PREFIX_BYTES)))
        try:
            metadata = msgspec.json.decode(header_json, type=_Header).metadata
        except DECODE_ERRORS as error:
            raise SchemaError(f"the safetensors header has invalid metadata: {error}") from None
        return decode_catalog(metadata.catalog if metadata else None)


def find_checkpoint(path: Path) -> Path:
    """Return `path`, or for a directory its only safetensors file or index of shards."""
    return _find_in_directory(path) if path.is_dir() else path


def _list_files(directory: Path, pattern: str) -> list[Path]:
    """Skip directories and hidden files, such as the `._NAME` that macOS adds to a copy."""
    return sorted(path for path in directory.glob(pattern) if not path.name.startswith(".") and not path.is_dir())


def _find_in_directory(directory: Path) -> Path:
    index_paths = _list_files(directory, _INDEX_PATTERN)
    shard_names = {name for path in index_paths for name in _read_weight_map(path).values()}
    paths = index_paths + [path for path in _list_files(directory, "*.safetensors") if path.name not in shard_names]
    if len(paths) != 1:
        found = f"several checkpoints; pass one of {format_list(paths)}" if paths else "no .safetensors file"
        if not paths and (checkpoint_directories := sorted(directory.glob("checkpoint-*/"))):
            found += f"; pass one of {format_list(checkpoint_directories)}"
        raise SwarmLedgerError(f"the directory {directory} contains {found}")
    return paths[0]


def _read_weight_map(path: Path) -> dict[str, str]:
    def parse_index(document: dict[str, object]) -> dict[str, str]:
        if not document.get("weight_map"):
            raise SwarmLedgerError("not the index of a sharded checkpoint: it has no weight_map")
        return convert_document(document, _ShardIndex).weight_map

    return read_json(path, parse_index, MAX_HEADER_BYTES)


def _read_header(path: Path) -> list[TensorLocation]:
    if not path.is_file():
        raise SwarmLedgerError(f"{path} is not a regular file")
    with attribute_errors(path), path.open("rb") as file:
        prefix = file.read(_SIGNATURE_BYTES)
        # A header's length can begin with any signature, but only a safetensors file has a "{" after it.
        if not prefix[HEADER_PREFIX_BYTES - 4 :].startswith(b"\0\0\0\0{"):
            _check_signature(prefix)
        file.seek(HEADER_PREFIX_BYTES)
        header_length = parse_header_length(prefix)
        data_start, file_size = HEADER_PREFIX_BYTES + header_length, path.stat().st_size
        tensors = parse_header(file.read(header_length)) if file_size >= data_start else []
        expected_size = data_start + max((end for _, _, end in tensors), default=0)
        if file_size != expected_size:
            advice = "; it is truncated, so copy it again" if file_size < expected_size else ""
            raise SchemaError(f"the file has {file_size} bytes, but its header describes {expected_size}{advice}")
    return [TensorLocation(spec, path, data_start + begin, end - begin) for spec, begin, end in tensors]


def _check_signature(prefix: bytes) -> None:
    for signature, description in _FORMAT_BY_SIGNATURE.items():
        if re.match(signature, prefix):
            raise SchemaError(f"not a safetensors file, but {description}")
    if int.from_bytes(prefix[:HEADER_PREFIX_BYTES], "little") >= 2**32:
        raise SchemaError(f"not a safetensors file. For a PyTorch model, {_PYTORCH_ADVICE}; else {_ARRAY_ADVICE}")
