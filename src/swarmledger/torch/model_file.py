"""Model files of PyTorch modules.

A file needs any one name of a tied tensor. `save_model` uses the names of the file or committed model that was last
loaded into the module, and otherwise the first in sort order, as the safetensors library does.
"""

import json
import logging
import os
from pathlib import Path

import msgspec
import torch
from safetensors.torch import load_file

from swarmledger.client.update import LazyWeights
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import attribute_errors, open_atomically
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.tensor_catalog import TensorCatalog, encode_catalog
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, METADATA_KEY, check_header_length
from swarmledger.site.checkpoints import find_checkpoint, list_checkpoint_files, read_catalog
from swarmledger.site.directory import MEMBER_NAME, read_genesis, read_member
from swarmledger.site.model_file import ModelFile
from swarmledger.text import format_list
from swarmledger.torch.base_weights import ComparableState
from swarmledger.torch.evaluation import use_mode
from swarmledger.torch.extra_state import ExtraState, select_extra_state
from swarmledger.torch.frozen_tensors import (
    check_frozen_tensors,
    compare_with_catalog,
    create_catalog,
    describe_unrecorded_tensors,
    list_comparable_names,
    list_founder_trainable_names,
    list_frozen_names,
    list_new_statistics_names,
    list_trainable_names,
)
from swarmledger.torch.loading import load_tensors
from swarmledger.torch.local_files import (
    DIGESTS_KEY,
    STATE_DIRECTORY_VARIABLE,
    LocalFiles,
    find_state_directory,
    list_member_keys,
    read_tensor_file,
)
from swarmledger.torch.saved_names import has_pretrained_model
from swarmledger.torch.selection import Patterns, TensorSelection
from swarmledger.torch.state import Tensors, are_identical, get_state, unwrap_model
from swarmledger.torch.streams import offer_tensors

logger = logging.getLogger("swarmledger.torch")

# Transformers 4 refuses a file that has metadata without this key.
_FORMAT_METADATA = {"format": "pt"}
_GENESIS_ADVICE = ". If forward passes had rounded it before save_model, pass genesis_path=SITE_DIR/genesis.json"
_KEEP_ADVICE = "pass keep_local_tensors=True to leave the module's own values in them"


def save_model(model: torch.nn.Module, path: str | os.PathLike[str], local_tensors: Patterns = ()) -> None:
    """Write the state of `model`, without its local tensors, as a safetensors file. Replaces `path`.

    The metadata has the tensor catalog, if there are local or renamed tensors. A module that was loaded from a file
    reproduces that file's canonical form instead, unless it has frozen local tensors. For a sharded module, all ranks
    call this, and rank 0 writes.
    """
    module = unwrap_model(model)
    with use_mode(module, is_training=True):
        selection = TensorSelection(module, local_tensors)
        tensors = selection.select_file_tensors()
        weights = offer_tensors(selection.shards, tensors, selection.resolve_names(tensors))
        selection.shards.ranks.run_on_rank_zero(lambda: _write_model(module, Path(path), selection, weights))


def _write_model(module: torch.nn.Module, path: Path, selection: TensorSelection, weights: LazyWeights) -> None:
    tensors, layout = weights.types, ModelLayout(weights.list_specs())
    header = layout.header
    catalog = create_catalog(module, selection, tensors)
    has_aliases = bool(catalog.aliases) and has_pretrained_model(module)
    is_needed_by_study = not selection.is_recorded_file(tensors) and bool(catalog.local_tensors or has_aliases)
    if is_needed_by_study or catalog.list_frozen_tensors():
        header = _add_metadata(header, _FORMAT_METADATA | encode_catalog(catalog))
    with open_atomically(path, overwrite=True) as file:
        file.write(header)
        file.writelines(weights.iterate_parts(layout))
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
    keep_local_tensors: bool = False,
    allow_differing_ties: bool = False,
) -> None:
    """Load a checkpoint into `model` in place, casting to its dtypes. A mismatch raises and changes nothing.

    The frozen local tensors must be those of `genesis_path`, or else those that `save_model` recorded in the file.
    The trained ones come from the checkpoint, or else are those with which the site scored that model, from the
    directory of `genesis_path` or SWARMLEDGER_STATE_DIRECTORY. `keep_local_tensors` leaves them unchanged instead.
    With `allow_differing_ties`, a tied tensor whose names have close values in the file gets its first name's.
    For a sharded module, all ranks call this, and each reads its own shards.
    """
    checkpoint_path, module = find_checkpoint(Path(path)), unwrap_model(model)
    sources = {
        name: value for file in list_checkpoint_files(checkpoint_path) for name, value in load_file(file).items()
    }
    genesis = read_genesis(Path(genesis_path)) if genesis_path else None
    catalog = read_catalog(checkpoint_path) if genesis is None else genesis.tensor_catalog
    with use_mode(module, is_training=True):
        selection = TensorSelection(module, local_tensors)
        selection.allow_differing_ties = allow_differing_ties
        sources = selection.select_shards(sources, selection.resolve_names(sources))
        trained_tensors = _extract_site_tensors(module, selection, sources, genesis, keep_local_tensors)
        if not selection.trainable_names or (
            genesis and get_format_rules(genesis.format_version).shares_loss_parameters
        ):
            # In a module that is frozen for inference, a loss's frozen parameter may be one that the study has trained.
            selection.share_loss_parameters(sources)
        match = selection.match_file(sources, allow_cast=True)
        # `select_shards` has checked the sharded ones.
        unsharded_tensors = {
            name: trained_tensors[name] for name in trained_tensors.keys() - selection.shards.whole_shapes.keys()
        }
        selection.check_local_tensors(unsharded_tensors, match.values, checkpoint_path, _KEEP_ADVICE)
        # A script may have frozen the module for inference.
        missing_names = list_founder_trainable_names(selection, catalog) - match.backbone_values.keys()
        missing_names |= list_trainable_names(selection)
        new_names = list_new_statistics_names(selection, get_state(module) | match.backbone_values)
        # The hashes in a file of `save_model` describe that model, and those of a genesis the initial one.
        results = {} if genesis or not new_names else compare_with_catalog(module, selection, catalog, new_names)
        missing_names |= {name for name in new_names if not results.get(name)}
        advice = "pass genesis_path=SITE_DIR/genesis.json of the site that trained them"
        files = _find_local_files(Path(genesis_path).parent, genesis) if genesis_path and genesis else None
        if files is not None:
            last_tensors, metadata = read_tensor_file(files.path, "delete it")
            missing_names = {*last_tensors, *select_extra_state(metadata)}
            advice = (
                f"{files.history_directory} has no file for this model, as for one that the site's trainer never "
                f"loaded. To use the site's latest ones, first load {files.path} with load_state_dict(strict=False)"
            )
        record = None
        compared_names: set[str] = set()
        if files and genesis and not keep_local_tensors and not missing_names <= trained_tensors.keys():
            model_hash = ModelFile(checkpoint_path, genesis).compute_digest().model_hash.hex()
            record = files.read_history(model_hash, metadata)
            if record is not None:
                scored_tensors = record[0]
                selection.check_local_tensors(scored_tensors, match.values, files.history_directory, _KEEP_ADVICE)
                trained_tensors = scored_tensors | trained_tensors
                later_names, missing_names = missing_names - trained_tensors.keys(), set()
                _check_untrained_tensors(module, selection, catalog, later_names, record[1])
                compared_names = later_names
        missing_names -= trained_tensors.keys()
        with attribute_errors(checkpoint_path):
            frozen_names = list_frozen_names(selection) | (
                set() if keep_local_tensors else list_comparable_names(selection)
            )
            frozen_names -= compared_names
            frozen_names -= missing_names | trained_tensors.keys()
            check_frozen_tensors(module, selection, catalog, frozen_names, "" if genesis else _GENESIS_ADVICE)
            if missing_names and not keep_local_tensors:
                raise SwarmLedgerError(
                    f"the file lacks the trained local tensors {format_list(sorted(missing_names))}, and {advice}; "
                    f"{'then' if files else 'or'} {_KEEP_ADVICE}"
                )
        omitted_names = selection.matched_names - trained_tensors.keys() - match.backbone_values.keys()
        if genesis_path and genesis and files is None and not keep_local_tensors and omitted_names:
            _report_missing_site_file(Path(genesis_path).parent, genesis, checkpoint_path)
        if problem := describe_unrecorded_tensors(selection, catalog, sources):
            logger.warning("%s", problem)
        verified_names = list_frozen_names(selection) if catalog.list_frozen_tensors() else set()
        unknown_names = omitted_names - verified_names - selection.quantized_names
        if unknown_names and files is None and not keep_local_tensors:
            logger.warning(
                "%s lacks the local tensors %s, so they keep the module's values; to load those that a site has "
                "trained and compare the others with the study's, pass genesis_path=SITE_DIR/genesis.json",
                checkpoint_path,
                format_list(sorted(unknown_names)),
            )
        selection.load_file(match, trained_tensors)
        load_tensors(module, trained_tensors, allow_resize=True)
        if record is not None:
            ExtraState(module, selection).load_metadata(record[1])


def _report_missing_site_file(site_directory: Path, genesis: Genesis, checkpoint_path: Path) -> None:
    """Only a site's file tells whether it has trained a local tensor that was frozen for the founder."""
    if not (site_directory / MEMBER_NAME).exists():
        return
    catalog = read_catalog(checkpoint_path)
    if catalog.local_tensors and catalog == genesis.tensor_catalog:
        return
    problem = (
        f"{find_state_directory(site_directory)} has no local-tensors-*.safetensors of this site, so it is unknown "
        f"whether the site has trained local tensors; set {STATE_DIRECTORY_VARIABLE} to the directory that its trainer "
        "used, or if it has trained none, pass keep_local_tensors=True"
    )
    if get_format_rules(genesis.format_version).requires_local_tensor_files:
        raise SwarmLedgerError(problem)
    logger.warning("%s", problem)


def _check_untrained_tensors(
    module: torch.nn.Module,
    selection: TensorSelection,
    catalog: TensorCatalog,
    names: set[str],
    metadata: dict[str, str],
) -> None:
    """The site first trained `names` after it had scored the model, so the history's file has only their hashes."""
    state, digests = ComparableState(module), json.loads(metadata.get(DIGESTS_KEY, "{}"))
    results = compare_with_catalog(module, selection, catalog, names)
    current_digests = selection.shards.hash_tensors(state, names & digests.keys() & set(state))
    results |= {name: digest == digests[name] for name, digest in current_digests.items()}
    if differing_names := sorted(name for name, is_equal in results.items() if not is_equal):
        raise SwarmLedgerError(
            f"the local tensors {format_list(differing_names)} were first trained after this model, and the module "
            f"lacks their earlier values; load the model into a newly initialized module, or {_KEEP_ADVICE}"
        )


def _extract_site_tensors(
    module: torch.nn.Module, selection: TensorSelection, sources: Tensors, genesis: Genesis | None, is_kept: bool
) -> Tensors:
    """Remove from `sources` the local tensors that a site has saved, and return those to load, by the module's names.

    A study's model may contain local buffers too, but has the founder's values in them.
    """
    names = selection.resolve_names(sources)
    site_names = selection.matched_names - selection.backbone_names - selection.loss_buffer_names
    site_names -= selection.quantized_names
    if genesis is not None:
        site_names -= set(selection.resolve_names([name for name, _, _ in genesis.tensors], "the study").values())
    tensors = {name: sources[file_name] for file_name, name in names.items() if name in site_names}
    if genesis is None and selection.trainable_names.isdisjoint(tensors):
        state = get_state(module)
        differing_names = [name for name, value in tensors.items() if not are_identical(value, state[name])]
        if differing_names and not is_kept:
            raise SwarmLedgerError(
                f"the file has other values in the local tensors {format_list(sorted(differing_names))}, which may be "
                f"the site's or the founder's; pass genesis_path=SITE_DIR/genesis.json, or {_KEEP_ADVICE}"
            )
        return {} if is_kept else tensors
    for file_name in [file_name for file_name, name in names.items() if name in site_names]:
        del sources[file_name]
    aliases = {name: group for group in selection.groups for name in group}
    return {} if is_kept else {alias: value for name, value in tensors.items() for alias in aliases[name]}


def _find_local_files(site_directory: Path, genesis: Genesis) -> LocalFiles | None:
    """Several sites may share a state directory, and a trainer's container has no member.json."""
    directory, study_id = find_state_directory(site_directory), hash_value(genesis).hex()
    assert directory is not None
    if (site_directory / MEMBER_NAME).exists():
        keys = [read_member(site_directory / MEMBER_NAME).key.hex()]
    else:
        keys = list_member_keys(directory, study_id)
    files = LocalFiles(directory, study_id, keys[0]) if len(keys) == 1 else None
    return files if files is not None and files.path.exists() else None


def _add_metadata(header: bytes, metadata: dict[str, str]) -> bytes:
    header_json = msgspec.json.encode({METADATA_KEY: metadata} | msgspec.json.decode(header[HEADER_PREFIX_BYTES:]))
    header_json += b" " * (-len(header_json) % 8)
    check_header_length(len(header_json))
    return len(header_json).to_bytes(HEADER_PREFIX_BYTES, "little") + header_json
