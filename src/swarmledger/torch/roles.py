"""The roles that a module's structure and the `local_tensors` patterns give to the entries of its state."""

import fnmatch
import re
from collections.abc import Iterable
from typing import NamedTuple

import torch

from swarmledger.merge.schema import SchemaError
from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.state import normalize_name, remove_wrapper_components

Patterns = str | Iterable[str]

_LOSS_NAME = re.compile(r"(?:^|_)(?i:loss|losses|criterion)(?:$|_)|Loss(?![a-z])|Criterion")


class PatternMatch(NamedTuple):
    local_names: set[str]
    site_specific_names: set[str]
    """The local names whose last matching pattern starts with `~`."""
    literal_names: set[str]
    """The names that a pattern spells out in full."""
    shared_names: set[str]
    """The names whose last matching pattern starts with `!`."""


def match_patterns(groups: list[list[str]], patterns: Patterns) -> PatternMatch:
    """Apply glob patterns in order. One that starts with `!` makes its matches shared again."""
    match = PatternMatch(set(), set(), set(), set())
    spellings = [{*aliases, *map(remove_wrapper_components, aliases)} for aliases in groups]
    for pattern in [patterns] if isinstance(patterns, str) else patterns:
        glob = pattern[1:] if pattern.startswith(("!", "~")) else pattern
        expression = re.compile(fnmatch.translate(glob))
        names = {
            name
            for aliases, candidates in zip(groups, spellings, strict=True)
            if any(map(expression.match, candidates))
            for name in aliases
        }
        if not names:
            examples = ", ".join(repr(aliases[0]) for aliases in groups[:3])
            raise SchemaError(f"the local_tensors pattern {pattern!r} matches no tensor; names look like {examples}")
        match.local_names.difference_update(names)
        match.site_specific_names.difference_update(names)
        match.shared_names.difference_update(names)
        if pattern.startswith("!"):
            match.shared_names.update(names)
        else:
            match.local_names.update(names)
            match.literal_names.update(names & {glob})
        if pattern.startswith("~"):
            match.site_specific_names.update(names)
    return match


def list_loss_constants(path: str, module: torch.nn.Module) -> set[str]:
    """Return the buffers and own frozen parameters of `module` if it is a loss.

    A name alone counts only if no child has a parameter: `NetworkWithLoss` contains the network.
    """
    has_loss_name = _LOSS_NAME.search(type(module).__name__) or _LOSS_NAME.search(path.rpartition(".")[2])
    is_loss = "_Loss" in get_class_names(module) or (has_loss_name and not _has_layers(module))
    if not path or not is_loss:
        return set()
    buffers = module.named_buffers(path, remove_duplicate=False)
    parameters = module.named_parameters(path, recurse=False, remove_duplicate=False)
    return {normalize_name(name) for name, value in (*buffers, *parameters) if not value.requires_grad}


def list_bare_parameters(module: torch.nn.Module) -> set[str]:
    """Return the parameters that belong to no layer, such as class weights in an attribute of the model."""
    return {
        normalize_name(name)
        for path, owner in module.named_modules(remove_duplicate=False)
        for name, _ in owner.named_parameters(path, recurse=False, remove_duplicate=False)
        if not _is_layer(owner)
    }


def _is_layer(module: torch.nn.Module) -> bool:
    """`Conv1D` is the linear layer of GPT-2."""
    return hasattr(module, "reset_parameters") or bool(get_class_names(module) & {"MultiheadAttention", "Conv1D"})


def _has_layers(module: torch.nn.Module) -> bool:
    has_own_weights = _is_layer(module) and next(module.parameters(), None) is not None
    return has_own_weights or any(next(child.parameters(), None) is not None for child in module.children())
