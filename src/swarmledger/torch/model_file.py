"""Model files of PyTorch modules.

A file needs any one name of a tied tensor. `save_model` uses the names of the file or committed model that was last
loaded into the module, and otherwise the first in sort order, as the safetensors library does.
"""

import logging
import os
from pathlib import Path

import msgspec
import torch
from safetensors.torch import load_file

from swarmledger.client.update import encode_weights
from swarmledger.files import attribute_errors, open_atomically
from swarmledger.ledger.tensor_catalog import encode_catalog
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, METADATA_KEY, check_header_length
from swarmledger.site.checkpoints import find_checkpoint, list_checkpoint_files, read_catalog
from swarmledger.site.directory import read_genesis
from swarmledger.torch.frozen_tensors import check_frozen_tensors, create_catalog, describe_unrecorded_tensors
from swarmledger.torch.saved_names import has_pretrained_model
from swarmledger.torch.selection import Patterns, TensorSelection
from swarmledger.torch.state import convert_to_array, unwrap_model

logger = logging.getLogger("swarmledger.torch")

# Transformers 4 refuses a file that has metadata without this key.
_FORMAT_METADATA = {"format": "pt"}


def save_model(model: torch.nn.Module, path: str | os.PathLike[str], local_tensors: Patterns = ()) -> None:
    """Write the state of `model`, without its local tensors, as a safetensors file. Replaces `path`.

    The metadata has the tensor catalog, if there are local or renamed tensors. A module that was loaded from a file
    reproduces that file's canonical form instead, unless it has frozen local tensors.
    """
    module = unwrap_model(model)
    selection = TensorSelection(module, local_tensors)
    tensors = selection.select_file_tensors()
    _, parts = encode_weights({name: convert_to_array(name, tensor) for name, tensor in tensors.items()})
    catalog = create_catalog(module, selection, tensors)
    has_aliases = bool(catalog.aliases) and has_pretrained_model(module)
    is_needed_by_study = not selection.has_file_record and bool(catalog.local_tensors or has_aliases)
    if is_needed_by_study or catalog.list_frozen_tensors():
        parts[0] = memoryview(_add_metadata(bytes(parts[0]), _FORMAT_METADATA | encode_catalog(catalog)))
    with open_atomically(Path(path), overwrite=True) as file:
        file.writelines(parts)
    if random_names := sorted(selection.random_backbone_names & tensors.keys()):
        logger.warning(
            "%s includes %d frozen tensors that from_pretrained drew at random (%s), so that all sites use the same "
            "values. A PEFT adapter omits them: to deploy one, list their modules in modules_to_save",
            os.fspath(path),
            len(random_names),
            ", ".join(random_names[:10]),
        )


def load_model(
    model: torch.nn.Module,
    path: str | os.PathLike[str],
    local_tensors: Patterns = (),
    *,
    genesis_path: str | os.PathLike[str] | None = None,
) -> None:
    """Load a checkpoint into `model` in place, casting to its dtypes. A mismatch raises and changes nothing.

    The frozen local tensors must be those of `genesis_path`, or else those that `save_model` recorded in the file.
    """
    checkpoint_path, module = find_checkpoint(Path(path)), unwrap_model(model)
    sources = {
        name: value for file in list_checkpoint_files(checkpoint_path) for name, value in load_file(file).items()
    }
    selection = TensorSelection(module, local_tensors)
    match = selection.match_file(sources, allow_cast=True)
    catalog = read_genesis(Path(genesis_path)).tensor_catalog if genesis_path else read_catalog(checkpoint_path)
    with attribute_errors(checkpoint_path):
        check_frozen_tensors(module, selection, catalog)
    if problem := describe_unrecorded_tensors(selection, catalog, sources):
        logger.warning("%s", problem)
    selection.load_file(match)


def _add_metadata(header: bytes, metadata: dict[str, str]) -> bytes:
    header_json = msgspec.json.encode({METADATA_KEY: metadata} | msgspec.json.decode(header[HEADER_PREFIX_BYTES:]))
    header_json += b" " * (-len(header_json) % 8)
    check_header_length(len(header_json))
    return len(header_json).to_bytes(HEADER_PREFIX_BYTES, "little") + header_json
