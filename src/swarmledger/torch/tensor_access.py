"""Access to this rank's part of a module's shared tensors: export, load and checksum."""

import operator
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.schema import describe_tensor
from swarmledger.torch.dtensors import get_local_tensor, is_dtensor
from swarmledger.torch.loading import load_tensors
from swarmledger.torch.state import Tensors, get_state, is_dense_tensor, normalize_name

_SAMPLE_LENGTH = 16
# `torch.cat` copies a contiguous sample several times faster, which matters only beside the step of a small tensor.
_MIN_STRIDED_ELEMENT_COUNT = 2**16

_Locations = dict[str, tuple[Any, str]]
"""For each name, its layer's `_parameters` or `_buffers` and its key there. A script may assign a new tensor."""


class Checksum(NamedTuple):
    """Sampled elements of each tensor, on the tensors' devices."""

    layout: Sequence[Sequence[tuple[str, int]]]
    """For each of `samples`, the name and the element count of each tensor in it."""
    samples: list[torch.Tensor]

    def list_changed_names(self, previous: "Checksum") -> set[str]:
        """Compares the tensors that both checksums cover, and waits for the devices."""
        if self.layout is previous.layout and all(map(torch.equal, self.samples, previous.samples)):
            return set()
        previous_values = previous.map_names_to_bytes()
        return {name for name, value in self.map_names_to_bytes().items() if previous_values.get(name, value) != value}

    def map_names_to_bytes(self) -> dict[str, bytes]:
        values = {}
        for lengths, sample in zip(self.layout, self.samples, strict=True):
            content, offset = sample.cpu().view(torch.uint8).numpy().tobytes(), 0
            for name, length in lengths:
                values[name] = content[offset : offset + length * sample.itemsize]
                offset += length * sample.itemsize
        return values


class ModuleTensors:
    def __init__(self, module: torch.nn.Module, shared_names: Collection[str]) -> None:
        self._module = module
        self._shared_names = list(shared_names)
        self._locations: _Locations = {}
        self._sampler = self._partial_sampler = _Sampler({})
        self._partial_names: frozenset[str] | None = None
        self.export_tensors()

    def export_tensors(self) -> Tensors:
        """The result shares memory with the module."""
        state = get_state(self._module)
        if missing_names := self._shared_names - state.keys():
            raise SwarmLedgerError(
                f"{describe_tensor(min(missing_names))} has left the module's state_dict during the training, as after "
                "torch.nn.utils.prune or a parametrization. A study's tensors are fixed: make such a change before "
                "save_model writes the initial model and at every site, or apply it to the final model"
            )
        tensors = {name: state[name] for name in self._shared_names}
        locations = self._locate_tensors(tensors)
        if _identify_locations(locations) != _identify_locations(self._locations):
            self._locations, self._sampler, self._partial_names = locations, _Sampler(locations), None
        return tensors

    def load_tensors(self, tensors: Mapping[str, torch.Tensor]) -> None:
        load_tensors(self._module, tensors, allow_resize=True)

    def compute_checksum(self, names: frozenset[str] | None = None) -> Checksum:
        """Covers `names`, or all shared parameters and buffers. It does not wait for a device."""
        try:
            return self._get_sampler(names).compute_checksum()
        except (KeyError, TypeError):
            # A tensor has left its layer. The export names it, or finds it again.
            self.export_tensors()
            return self._get_sampler(names).compute_checksum()

    def _get_sampler(self, names: frozenset[str] | None) -> "_Sampler":
        if names is None:
            return self._sampler
        if names is not self._partial_names:
            self._partial_names = names
            self._partial_sampler = _Sampler({name: item for name, item in self._locations.items() if name in names})
        return self._partial_sampler

    def _locate_tensors(self, tensors: Tensors) -> _Locations:
        """A hook of `state_dict` may rename a tensor, but keeps its address."""
        names_by_address = {value.data_ptr(): name for name, value in tensors.items() if value.numel()}
        locations: _Locations = {}
        for path, layer in self._module.named_modules():
            for registry in (layer._parameters, layer._buffers):
                for key, value in registry.items():
                    name = normalize_name(f"{path}.{key}".removeprefix("."))
                    if name not in tensors and is_dense_tensor(shard := get_local_tensor(value)):
                        name = names_by_address.get(shard.data_ptr(), name)
                    if name in tensors and value is not None:
                        locations[name] = (_ShardLocation(value) if is_dtensor(value) else registry), key
        return locations


class _ShardLocation(NamedTuple):
    """FSDP registers a gathered copy instead of `parameter` from a forward pass until it reshards."""

    parameter: Any

    def __getitem__(self, key: object) -> Any:
        return self.parameter._local_tensor


class _Sampler:
    """Keeps views of the sampled elements, so that a checksum takes one `torch.cat` per device and dtype."""

    def __init__(self, locations: _Locations) -> None:
        self._names = list(locations)
        self._registries = [registry for registry, _ in locations.values()]
        self._keys = [key for _, key in locations.values()]
        self._addresses: list[int] = []
        self._views: dict[tuple[str, int], torch.Tensor] = {}
        """By name and address. A view keeps its storage allocated, so that no other tensor can get that address."""
        self._view_groups: list[list[torch.Tensor]] = []
        self._layout: list[list[tuple[str, int]]] = []

    def compute_checksum(self) -> Checksum:
        addresses = list(map(torch.Tensor.data_ptr, map(operator.getitem, self._registries, self._keys)))
        if addresses != self._addresses:
            self._create_views(addresses)
        # Autocast would convert or refuse some dtypes.
        with torch._C._DisableAutocast():
            return Checksum(self._layout, list(map(torch.cat, self._view_groups)))

    def _create_views(self, addresses: list[int]) -> None:
        previous_views, self._views, self._addresses = self._views, {}, addresses
        groups: dict[object, Tensors] = defaultdict(dict)
        for name, address, registry, key in zip(self._names, addresses, self._registries, self._keys, strict=True):
            if (view := previous_views.get((name, address))) is None:
                view = _create_sample_view(registry[key])
            self._views[name, address] = view
            if view.numel():
                groups[view.device, view.dtype, view.is_contiguous()][name] = view
        self._view_groups = [list(views.values()) for views in groups.values()]
        layout = [[(name, view.numel()) for name, view in views.items()] for views in groups.values()]
        if layout != self._layout:
            self._layout = layout


def _identify_locations(locations: _Locations) -> list[tuple[str, int]]:
    return [(name, id(getattr(registry, "parameter", registry))) for name, (registry, _) in locations.items()]


def _create_sample_view(tensor: torch.Tensor) -> torch.Tensor:
    values = tensor.detach().permute(sorted(range(tensor.ndim), key=tensor.stride, reverse=True))
    while values.ndim > 1 and not values.is_contiguous():
        values = values[0]
    values = values.view(-1)
    if len(values) < _MIN_STRIDED_ELEMENT_COUNT:
        # The first row of an embedding is often padding, which never changes.
        return values[max(0, (len(values) - _SAMPLE_LENGTH) // 2) :][:_SAMPLE_LENGTH]
    return values[:: len(values) // _SAMPLE_LENGTH + 1]
