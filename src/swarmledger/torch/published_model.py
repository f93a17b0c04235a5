"""Loads a model that a site has published into a PyTorch module."""

import msgspec
import torch

from swarmledger.client.client import Client
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.tensor_catalog import TensorCatalog
from swarmledger.text import format_list
from swarmledger.torch.evaluation import use_mode
from swarmledger.torch.frozen_tensors import (
    check_frozen_tensors,
    compare_with_catalog,
    list_comparable_names,
    list_founder_trainable_names,
    list_frozen_names,
    list_trainable_names,
)
from swarmledger.torch.selection import Patterns, TensorSelection
from swarmledger.torch.state import convert_to_tensor, unwrap_model


def load_published_model(
    model: torch.nn.Module,
    client: Client,
    name: str,
    local_tensors: Patterns = (),
    *,
    keep_local_tensors: bool = False,
    allow_differing_ties: bool = False,
) -> None:
    """Download the published model `name`, and load it into `model` in place. A mismatch raises and changes nothing.

    A published model has no local tensors. Trained ones raise, unless `keep_local_tensors` keeps the module's values.
    The other arguments are those of `load_model`.
    """
    sources = {key: convert_to_tensor(array) for key, array in client.get_published_weights(name).items()}
    study, module = client.get_tensor_catalog(), unwrap_model(model)
    catalog = msgspec.convert(study["tensor_catalog"], TensorCatalog)
    with use_mode(module, is_training=True):
        selection = TensorSelection(module, local_tensors)
        selection.allow_differing_ties = allow_differing_ties
        selection.omit_buffers([item.name for item in catalog.local_tensors if item.sha256 is None])
        if get_format_rules(study["format_version"]).shares_loss_parameters:
            selection.share_loss_parameters(sources)
        match = selection.match_file(selection.select_shards(sources, selection.resolve_names(sources)), True)
        trained_names = list_trainable_names(selection) | list_founder_trainable_names(selection, catalog)
        trained_names -= match.backbone_values.keys()
        frozen_names = list_frozen_names(selection) - trained_names - match.backbone_values.keys()
        if keep_local_tensors:
            check_frozen_tensors(module, selection, catalog, frozen_names, "")
        else:
            # The training may also have changed a tensor that looks frozen.
            names = (list_comparable_names(selection) | frozen_names) - trained_names - match.backbone_values.keys()
            results = compare_with_catalog(module, selection, catalog, names)
            if trained_names := trained_names | {key for key, is_equal in results.items() if not is_equal}:
                raise SwarmLedgerError(
                    f"the published model {name!r} lacks the local tensors {format_list(sorted(trained_names))}, and "
                    "the module's values were not trained for it. Pass keep_local_tensors=True, and then fit them to "
                    "the loaded model before you score it; its publisher can score its own module instead"
                )
        selection.load_file(match, ())
