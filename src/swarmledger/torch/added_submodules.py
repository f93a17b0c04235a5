"""The stored tensors of submodules that a script adds after `on_train_begin`, which a new module may lack."""

import json
import logging
from collections.abc import Collection

import torch

from swarmledger.text import format_list
from swarmledger.torch.state import Tensors, get_state, map_modules_by_prefix

logger = logging.getLogger("swarmledger.torch")

_ADDED_SUBMODULES_KEY = "added_submodules"


def describe_added_submodules(module: torch.nn.Module, initial_paths: Collection[str]) -> dict[str, str]:
    """Return the metadata for a file of local tensors."""
    paths = sorted(map_modules_by_prefix(module).keys() - initial_paths)
    return {_ADDED_SUBMODULES_KEY: json.dumps(paths)} if paths else {}


def omit_absent_submodules(module: torch.nn.Module, tensors: Tensors, metadata: dict[str, str]) -> Tensors:
    """Return `tensors` without those of the added submodules in `metadata` that `module` lacks."""
    paths = set(json.loads(metadata.get(_ADDED_SUBMODULES_KEY, "[]"))) - map_modules_by_prefix(module).keys()
    names = {name for name in tensors if name.rpartition(".")[0] in paths} - get_state(module).keys()
    if names:
        logger.warning(
            "the stored local tensors %s are not loaded, because the module lacks their submodules; to load them, "
            "create those before on_train_begin or load_model, and list them in local_tensors",
            format_list(sorted(names)),
        )
    return {name: value for name, value in tensors.items() if name not in names}
