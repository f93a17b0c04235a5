"""Which entries of a module's state are shared with the study, and which stay at the site.

| Entry | Written to a new model file | If the model file has it |
|---|---|---|
| Trainable parameter that matches `local_tensors` | no | an error |
| Frozen parameter that matches | if `from_pretrained` drew it at random | loaded; updates repeat the file's value |
| Buffer that matches, or constant of a loss | no | never loaded; updates repeat the file's value |
| Constant with an infinity | no | shared |
| Buffer of a quantization observer | once calibrated | shared |
| Any other | yes | shared, and an error if the file lacks it |
"""

import functools
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import torch

from swarmledger.merge.schema import SchemaError, describe_tensor
from swarmledger.torch.base_weights import group_quantized_names
from swarmledger.torch.dtensors import get_class_names, select_shard
from swarmledger.torch.loading import load_tensors
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.roles import Patterns, list_bare_parameters, list_loss_constants, match_patterns
from swarmledger.torch.saved_names import find_random_parameter_names, find_saved_names, has_pretrained_model
from swarmledger.torch.shards import ShardGroup
from swarmledger.torch.state import (
    Tensors,
    are_identical,
    get_parameters,
    get_state,
    group_aliases,
    is_dense_tensor,
    is_finite,
    map_modules_by_prefix,
    normalize_name,
    remove_wrapper_components,
)

__all__ = ["FileMatch", "Patterns", "TensorSelection"]

_OBSERVER_CLASSES = {"ObserverBase", "FakeQuantizeBase"}
_FUSION_ADVICE = "; if from_pretrained splits, fuses or drops it, write the file with swarmledger.torch.save_model"
# An attribute, unlike a registry, is carried along by `copy.deepcopy` and pickling.
_FILE_RECORD_ATTRIBUTE = "_swarmledger_file_record"


class FileMatch(NamedTuple):
    """A model file, paired with a module."""

    shared_names: dict[str, str]
    """The module's name for each shared tensor of the file."""
    values: Tensors
    """The shared tensors, under all their names in the module."""
    constants: Tensors
    """The file's other tensors, which the site never changes in the study."""
    backbone_values: Tensors = {}  # noqa: RUF012
    """The constants that are loaded, under their names in the module."""


class TensorSelection:
    """The classification of an unwrapped module's state. All names of a tied tensor have the same class."""

    def __init__(self, module: torch.nn.Module, local_tensors: Patterns, ranks: RankGroup | None = None) -> None:
        self._module = module
        self.shards = ShardGroup(module, ranks)
        self._state = get_state(module)
        self.groups = group_aliases(self._state)
        parameters = get_parameters(module)
        self.parameter_names = parameters.keys() & self._state.keys()
        self.trainable_names = {name for name in self.parameter_names if parameters[name].requires_grad}
        pattern_match = match_patterns(self.groups, local_tensors)
        self.matched_names = pattern_match.local_names
        self._explicitly_shared_names = pattern_match.shared_names
        self.literal_names = pattern_match.literal_names
        self.constant_parameter_names = (list_bare_parameters(module) & self.parameter_names) - self.trainable_names
        """The frozen parameters outside any layer, which serve as buffers."""
        self.loss_buffer_names: set[str] = set()
        """The buffers and frozen parameters of losses."""
        self.has_file_record = _FILE_RECORD_ATTRIBUTE in vars(module)
        self._observer_names: set[str] = set()
        self.allow_differing_ties = False
        self._recorded_names: dict[str, str]
        self._recorded_constants: Tensors
        self._recorded_names, self._recorded_constants, omitted_names = vars(module).get(
            _FILE_RECORD_ATTRIBUTE, ({}, {}, ())
        )
        # A buffer that was omitted for its infinity stays omitted after training has made it finite.
        self._omitted_names = set(omitted_names)
        for path, submodule in module.named_modules(remove_duplicate=False):
            self.loss_buffer_names |= list_loss_constants(path, submodule) & self._state.keys()
            if get_class_names(submodule) & _OBSERVER_CLASSES:
                names = self._get_buffer_names(path, submodule)
                self._observer_names |= names
                # Before its first batch, an observer's range is infinite or empty.
                if any(_has_infinity(buffer) or buffer.numel() == 0 for buffer in submodule.buffers()):
                    self._omitted_names |= names
        for name in self._state.keys() - self.trainable_names - self.matched_names:
            if _has_infinity(self._state[name]):
                self._omitted_names.add(name)
        for aliases in self.groups:
            # A perceptual loss may hold a reference to a part of the network.
            if not self.loss_buffer_names.issuperset(aliases):
                self.loss_buffer_names.difference_update(aliases)
        self._omitted_names |= self.loss_buffer_names
        self.site_specific_names = pattern_match.site_specific_names | self.loss_buffer_names
        """The local tensors that may differ between sites although they are not trained."""
        self.site_specific_names |= pattern_match.literal_names & self.constant_parameter_names
        self.unused_names: set[str] = set()
        """PEFT keeps the original of each of its `modules_to_save`, and does not use it."""
        for aliases in self.groups:
            if all("original_module" in name.split(".") for name in aliases):
                self.unused_names.update(self.matched_names.intersection(aliases))
        self.site_specific_names |= self.unused_names
        self.quantized_names: set[str] = set()
        """The local entries of frozen, quantized layers. They are never copied, stored or restored."""
        for layer_names in group_quantized_names(module):
            self.quantized_names |= self.matched_names.intersection(layer_names)
            self.site_specific_names |= self.matched_names.intersection(layer_names[1:])
        self.backbone_names = (self.matched_names & self.parameter_names) - self.trainable_names
        self.backbone_names -= self.site_specific_names
        self.random_backbone_names = self.backbone_names & find_random_parameter_names(module)
        """The frozen local parameters that no other process can reproduce."""

    @functools.cached_property
    def saved_names(self) -> dict[str, str]:
        """The module's name for each other name in the files of `save_pretrained`."""
        return find_saved_names(self._module, self._state)

    def select_file_tensors(self) -> Tensors:
        """Return the content of a model file. It has the names of the file that was last loaded into the module."""
        file_names = defaultdict(list)
        for file_name, name in self._recorded_names.items():
            file_names[name].append(file_name)
        tensors = dict(self._recorded_constants)
        # A file that the module was loaded from has already settled which random parameters are shared.
        skipped_names = self.matched_names - (set() if self.has_file_record else self.random_backbone_names)
        for aliases in self.groups:
            if aliases[0] in skipped_names:
                continue
            names = [file_name for name in aliases for file_name in file_names[name]]
            if not names and self._omitted_names.isdisjoint(aliases):
                names = aliases[:1]
            tensors |= {name: self._get_dense_tensor(aliases[0]) for name in names}
        if not tensors:
            raise SchemaError("the model has no tensor to share: all of its state is local")
        return tensors

    def omit_buffers(self, names: Iterable[str]) -> None:
        """Keep buffers local that the founder's file omitted, such as one whose infinity a checkpoint has replaced."""
        self._omitted_names |= (self._state.keys() & names) - (self.parameter_names - self.constant_parameter_names)

    def share_loss_parameters(self, file_names: Iterable[str]) -> None:
        """Treat a loss's frozen parameter like any other if the file has it: it was trainable for `save_model`."""
        self.loss_buffer_names -= self.parameter_names.intersection(self.resolve_names(file_names).values())

    def is_recorded_file(self, file_names: Collection[str]) -> bool:
        """Return whether `file_names` are those of the file that was last loaded into the module."""
        return self.has_file_record and set(file_names) == {*self._recorded_names, *self._recorded_constants}

    def check_whole_shapes(self, shapes: Mapping[str, tuple[int, ...]]) -> None:
        """Raise SchemaError unless a file's `shapes`, by the module's names, fit the sharded tensors."""
        for name, whole_shape in self.shards.whole_shapes.items():
            if shapes.get(name, whole_shape) != whole_shape:
                raise SchemaError(
                    f"{describe_tensor(name)} is {list(shapes[name])} in the file, "
                    f"but {list(whole_shape)} in the module"
                )

    def select_shards(self, tensors: Tensors, names: Mapping[str, str]) -> Tensors:
        """Return this rank's part of each of a file's `tensors`, which have the module's `names` or are unknown."""
        self.check_whole_shapes({names[key]: tuple(value.shape) for key, value in tensors.items()})
        return {key: select_shard(value, self._state.get(names[key])) for key, value in tensors.items()}

    def match_file(self, sources: Mapping[str, torch.Tensor], allow_cast: bool) -> FileMatch:
        """Pair the tensors of a model file with the module's, or raise SchemaError. `sources` are shards."""
        match = FileMatch({}, {}, {}, {})
        for file_name, name in self.resolve_names(sources).items():
            if name in self.backbone_names:
                _check_source(file_name, sources[file_name], self._get_dense_tensor(name), allow_cast=True)
                match.constants[file_name] = match.backbone_values[name] = sources[file_name].clone()
                continue
            if name in self.matched_names and name in self.trainable_names:
                raise SchemaError(
                    f"{describe_tensor(name)} matches local_tensors, but the model file has it; every site must pass "
                    "the local_tensors with which save_model wrote the study's initial model"
                )
            if name in self.loss_buffer_names and name in self.parameter_names and name not in self.matched_names:
                self._classify_loss_parameter(name, sources[file_name])
            if name in self.matched_names or name in self.loss_buffer_names:
                match.constants[file_name] = sources[file_name].clone()
            else:
                # An observer takes the shape of the values that it loads.
                if name not in self._observer_names:
                    _check_source(file_name, sources[file_name], self._get_dense_tensor(name), allow_cast)
                match.shared_names[file_name] = name
                match.values[name] = sources[file_name]
        for aliases in self.groups:
            if present := [name for name in aliases if name in match.values]:
                self._check_tied_values(present, match.values)
                match.values.update(dict.fromkeys(aliases, match.values[present[0]]))
            elif aliases[0] in self._observer_names:
                self._omitted_names.update(aliases)
            elif aliases[0] not in self.matched_names and self._omitted_names.isdisjoint(aliases):
                raise SchemaError(
                    f"{describe_tensor(aliases[0])} of the module is missing from the model file; "
                    "list it in local_tensors if it belongs to this site"
                )
        return match

    def check_local_tensors(self, tensors: Tensors, shared_names: Collection[str], path: Path, advice: str) -> None:
        """Raise SchemaError unless the stored `tensors` fit the module. The training may create and resize buffers."""
        owners = map_modules_by_prefix(self._module)
        for name, value in self.select_shards(tensors, {name: name for name in tensors}).items():
            prefix, _, attribute = name.rpartition(".")
            has_same_shape = is_dense_tensor(self._state.get(name)) and self._state[name].shape == value.shape
            owner = owners.get(prefix)
            can_be_buffer = owner is not None and (attribute in owner._buffers or not hasattr(owner, attribute))
            if name in shared_names or not (has_same_shape or can_be_buffer):
                raise SchemaError(f"{describe_tensor(name)} of {path} is no local tensor of this shape; {advice}")

    def load_file(self, match: FileMatch, skipped_names: Collection[str]) -> None:
        """Load the shared tensors, and record the file's names, so that `save_model` reproduces its hash."""
        values = match.values | match.backbone_values
        load_tensors(self._module, {name: value for name, value in values.items() if name not in skipped_names})
        vars(self._module)[_FILE_RECORD_ATTRIBUTE] = (match.shared_names, match.constants, self._omitted_names)

    def resolve_names(self, file_names: Iterable[str], subject: str = "the model file") -> dict[str, str]:
        """Return the module's name for each of `file_names`, which may have wrapper prefixes or be saved names."""
        candidates, file_names = defaultdict(list), list(file_names)
        for name in self._state.keys() - set(file_names):
            candidates[remove_wrapper_components(name)].append(name)
        names = {}
        for file_name in file_names:
            matches = (
                [file_name] if file_name in self._state else candidates.pop(remove_wrapper_components(file_name), [])
            )
            if not matches and file_name in self.saved_names:
                matches = [self.saved_names[file_name]]
            if len(matches) != 1:
                advice = _FUSION_ADVICE if has_pretrained_model(self._module) else ""
                raise SchemaError(f"{describe_tensor(file_name)} of {subject} does not exist in the module{advice}")
            names[file_name] = matches[0]
        return names

    def _classify_loss_parameter(self, name: str, file_value: torch.Tensor) -> None:
        """A frozen one in the file may have the study's trained values, or the founder's class weights."""
        value = self._get_dense_tensor(name)
        if name in self._explicitly_shared_names:
            self.loss_buffer_names.remove(name)
        elif not are_identical(value, file_value.to(value.dtype)):
            raise SchemaError(
                f"{describe_tensor(name)} is a frozen parameter of a loss, and the model file has other values; append "
                f"'!{name}' to local_tensors to load the study's values, or '{name}' to keep this site's"
            )

    def _check_tied_values(self, names: list[str], values: Tensors) -> None:
        """Separate rounding by a lossy encoding and separate training give the same values, so the script decides."""
        first = values[names[0]]
        for other in [values[name] for name in names[1:] if not torch.equal(first, values[name])]:
            problem = f"tensors {names} are tied in the module but differ in the model file"
            # Unrelated tensors are further from each other than from zero.
            norm = min(float(value.float().norm()) for value in (first, other))
            if not first.is_floating_point() or not float((first.float() - other.float()).norm()) < norm:
                raise SchemaError(f"{problem}; untie them")
            if not self.allow_differing_ties:
                raise SchemaError(
                    f"{problem}. If any site trains them separately, untie them. If all sites tie them, and a lossy "
                    f"encoding has rounded them separately, pass allow_differing_ties=True to use {names[0]!r} for all"
                )

    def _get_buffer_names(self, path: str, submodule: torch.nn.Module) -> set[str]:
        names = {normalize_name(name) for name, _ in submodule.named_buffers(path, remove_duplicate=False)}
        return names & self._state.keys()

    def _get_dense_tensor(self, name: str) -> torch.Tensor:
        value = self._state[name]
        if isinstance(value, torch.Tensor) and is_dense_tensor(value):
            return value
        if isinstance(value, torch.Tensor):
            kind = "on the meta device" if value.is_meta else "not dense"
        else:
            kind = f"a {type(value).__name__}"
        raise SchemaError(
            f"state_dict entry {name!r} is {kind}; only dense tensors with data can be merged, "
            "so convert it or list it in local_tensors"
        )


def _has_infinity(value: Any) -> bool:
    is_float = is_dense_tensor(value) and value.is_floating_point() and value.itemsize > 1
    return is_float and not is_finite(value) and bool(value.isinf().any())


def _check_source(name: str, source: torch.Tensor, target: torch.Tensor, allow_cast: bool) -> None:
    if source.shape != target.shape or (source.dtype != target.dtype and not allow_cast):
        remedy = "; keep the weights in the file's dtype, and use autocast" if source.shape == target.shape else ""
        raise SchemaError(
            f"{describe_tensor(name)} is {source.dtype} {list(source.shape)} in the model file, "
            f"but {target.dtype} {list(target.shape)} in the module{remedy}"
        )
