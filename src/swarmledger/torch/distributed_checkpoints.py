"""Makes `torch.distributed.checkpoint` load the callback's keys of the parameter groups, as `load_state_dict` does.

That package loads exactly the keys that the new optimizer has: it drops the others, and fails if one is missing.
"""

import functools
import importlib
from collections.abc import Mapping, Sequence
from typing import Any

import torch

from swarmledger.torch.parameter_groups import KEY_PREFIX

_GROUPS_NAME = "param_groups"


def patch_distributed_checkpoints() -> None:
    """A script may load its checkpoint before it constructs a callback, so the package's import calls this."""
    if not torch.distributed.is_available():
        return
    planner_class = importlib.import_module("torch.distributed.checkpoint.default_planner").DefaultLoadPlanner
    namespace = vars(importlib.import_module("torch.distributed.checkpoint.state_dict"))
    set_up_planner = planner_class.set_up_planner

    @functools.wraps(set_up_planner)
    def set_up_with_saved_keys(planner: Any, state_dict: Any, metadata: Any = None, *args: Any, **kwargs: Any) -> None:
        if isinstance(getattr(metadata, "planner_data", None), Mapping):
            _request_saved_keys(state_dict, metadata)
        set_up_planner(planner, state_dict, metadata, *args, **kwargs)

    planner_class.set_up_planner = set_up_with_saved_keys
    _patch_full_states(namespace)
    if (unflatten_state := namespace.get("_unflatten_optim_state_dict")) is None:
        return

    @functools.wraps(unflatten_state)
    def unflatten_with_saved_keys(optimizer: Any, state_dict: Any, info: Any) -> Any:
        """With `flatten_optimizer_state_dict`, each key has the form `param_groups.PARAMETER.KEY`."""
        for group in optimizer.param_groups:
            for parameter in group["params"][:1]:
                prefix = f"{_GROUPS_NAME}.{next(iter(info.fqn_param_mapping[parameter]))}."
                keys = [key.removeprefix(prefix) for key in state_dict if key.startswith(prefix)]
                _match_keys(group, {key: state_dict[prefix + key] for key in keys})
        return unflatten_state(optimizer, state_dict, info)

    namespace["_unflatten_optim_state_dict"] = unflatten_with_saved_keys


def _patch_full_states(namespace: dict[str, Any]) -> None:
    """With `full_state_dict`, the saved values are merged into the optimizer's own, and only rank 0 may have them."""
    load_state, split_state = namespace.get("_load_optim_state_dict"), namespace.get("_split_optim_state_dict")
    if load_state is None or split_state is None:
        return

    @functools.wraps(load_state)
    def load_with_saved_keys(model: Any, optimizers: Any, state_dict: Any, info: Any) -> None:
        for optimizer in optimizers if info.handle_optim and info.full_state_dict and not info.fsdp_modules else ():
            groups = (
                split_state(model, optimizer, state_dict, info)[_GROUPS_NAME] if "state" in (state_dict or ()) else []
            )
            message = [[{key: value for key, value in group.items() if key != "params"} for group in groups]]
            if info.broadcast_from_rank0:
                torch.distributed.broadcast_object_list(message, src=0)
            for group, saved_entries in zip(optimizer.param_groups, message[0], strict=False):
                # The merge flattens tuples, so the group's own values must not keep another structure.
                _match_keys(group, {})
                _match_keys(group, saved_entries)
        load_state(model, optimizers, state_dict, info)

    namespace["_load_optim_state_dict"] = load_with_saved_keys


def _request_saved_keys(state_dict: Any, metadata: Any) -> None:
    """`planner_data` has the path of each saved value in the nested `state_dict`."""
    entries_by_group: dict[tuple[Any, ...], dict[str, Any]] = {}
    for name, (*group_path, key) in metadata.planner_data.items():
        if group_path[-2:-1] == [_GROUPS_NAME] or str(key).startswith(f"{_GROUPS_NAME}."):
            # The load fills a tensor in place, and replaces any other value.
            entry = metadata.state_dict_metadata.get(name)
            value = torch.empty(entry.size, dtype=entry.properties.dtype) if hasattr(entry, "size") else None
            entries_by_group.setdefault(tuple(group_path), {})[key] = value
    for path, entries in entries_by_group.items():
        if isinstance(group := _find_value(state_dict, path), dict):
            _match_keys(group, entries)


def _match_keys(group: dict[str, Any], saved_entries: Mapping[str, Any]) -> None:
    """Give `group` exactly the callback's keys of `saved_entries`. Its schedules also need the saved `initial_lr`."""
    for key in [key for key in group if _is_callback_key(key) and key not in saved_entries]:
        del group[key]
    if any(map(_is_callback_key, saved_entries)):
        for key, value in saved_entries.items():
            if _is_callback_key(key) or str(key).rpartition(".")[2] == "initial_lr":
                group.setdefault(key, value)


def _is_callback_key(key: object) -> bool:
    return str(key).rpartition(".")[2].startswith(KEY_PREFIX)


def _find_value(value: Any, path: Sequence[Any]) -> Any:
    """The paths have the string of a dictionary's key."""
    for part in path:
        if isinstance(value, Mapping):
            value = next((item for key, item in value.items() if str(key) == str(part)), None)
        elif isinstance(value, list) and isinstance(part, int) and part < len(value):
            value = value[part]
        else:
            return None
    return value
