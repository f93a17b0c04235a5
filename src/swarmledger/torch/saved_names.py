"""What Transformers and PEFT know about a module's tensors: their names in saved files, and their origin.

The packages are imported only for a module that contains one of their models.
"""

import importlib
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Any

import torch

from swarmledger.torch.dtensors import get_class_names, get_local_tensor
from swarmledger.torch.state import group_aliases, is_dense_tensor, normalize_name

_PRETRAINED_CLASSES = {"PeftModel", "PreTrainedModel"}


def has_pretrained_model(module: torch.nn.Module) -> bool:
    return any(_iterate_outermost_modules(module, _PRETRAINED_CLASSES))


def find_saved_names(module: torch.nn.Module, state: Mapping[str, Any]) -> dict[str, str]:
    """Return the name in `state` for each other name under which `save_pretrained` stores exactly that tensor."""
    names_by_saved_name = defaultdict(set)
    for _, model in _iterate_outermost_modules(module, _PRETRAINED_CLASSES):
        for saved_state in _iterate_saved_states(model):
            new_state = {name: get_local_tensor(value) for name, value in saved_state.items() if name not in state}
            for aliases in group_aliases({**state, **new_state}):
                if own_names := [name for name in aliases if name in state]:
                    for saved_name in new_state.keys() & aliases:
                        names_by_saved_name[saved_name].add(own_names[0])
    return {saved_name: names.pop() for saved_name, names in names_by_saved_name.items() if len(names) == 1}


def find_random_parameter_names(module: torch.nn.Module) -> set[str]:
    """Return the parameters that `from_pretrained` did not find in its checkpoint, and so drew at random.

    Transformers 5 marks those that it loaded. A model without any mark has another origin, and gives no result.
    Quantizing or offloading a parameter removes its mark too, so only dense ones count.
    """
    names = set()
    for path, model in _iterate_outermost_modules(module, {"PreTrainedModel"}):
        parameters = dict(model.named_parameters(path, remove_duplicate=False))
        unmarked_names = {name for name, value in parameters.items() if not hasattr(value, "_is_hf_initialized")}
        if len(unmarked_names) < len(parameters):
            names |= {
                normalize_name(name)
                for name in unmarked_names
                if parameters[name].is_floating_point() and is_dense_tensor(parameters[name])
            }
    return names


def _iterate_outermost_modules(
    module: torch.nn.Module, class_names: set[str], path: str = ""
) -> Iterator[tuple[str, torch.nn.Module]]:
    if get_class_names(module) & class_names:
        yield path, module
    else:
        for name, child in module.named_children():
            yield from _iterate_outermost_modules(child, class_names, f"{path}.{name}" if path else name)


def _iterate_saved_states(model: Any) -> Iterator[dict[str, Any]]:
    """Yield what `save_pretrained` would store. A tensor that is only renamed shares memory with the model's."""
    if "PeftModel" in get_class_names(model):
        for adapter_name in model.peft_config:
            # The default of `save_embedding_layers` queries the Hugging Face Hub.
            adapter_state = importlib.import_module("peft").get_peft_model_state_dict(
                model, adapter_name=adapter_name, save_embedding_layers=False
            )
            if (prompt := adapter_state.get("prompt_embeddings")) is not None:
                # PEFT saves the prompt encoder's output, which determines its weights only if it is a bare embedding.
                weights = list(model.prompt_encoder[adapter_name].state_dict().values())
                if len(weights) == 1 and torch.equal(weights[0].cpu(), prompt.cpu()):
                    adapter_state["prompt_embeddings"] = weights[0]
            yield adapter_state
        return
    yield (state := model.state_dict())
    # Transformers 4 saves the names of `state_dict`.
    if revert := getattr(importlib.import_module("transformers.modeling_utils"), "revert_weight_conversion", None):
        yield revert(model, state)
