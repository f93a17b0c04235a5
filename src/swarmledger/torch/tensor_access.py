"""Access to this rank's part of a module's shared tensors: export, load and checksum."""

import ctypes
import operator
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.schema import describe_tensor
from swarmledger.torch.dtensors import get_local_tensor, is_dtensor
from swarmledger.torch.host_buffers import view_bytes
from swarmledger.torch.loading import load_tensors
from swarmledger.torch.state import Tensors, are_identical, get_state, is_dense_tensor, map_tensors, normalize_name

_SAMPLE_LENGTH = 16
# A contiguous sample is several times faster to copy, which matters only beside the step of a small tensor.
_MIN_STRIDED_ELEMENT_COUNT = 2**16
_INTEGER_DTYPES = {8: torch.int64, 4: torch.int32, 2: torch.int16, 1: torch.uint8}

_Locations = dict[str, tuple[Any, str]]
"""For each name, its layer's `_parameters` or `_buffers` and its key there. A script may assign a new tensor."""


class Checksum(NamedTuple):
    """Sampled elements of each tensor, or the sum of its bytes. Those of an accelerator's tensors stay on it."""

    layout: Sequence[Sequence[tuple[str, int]]]
    """For each of `samples`, the name and the byte count of each tensor in it."""
    samples: Sequence[bytes | torch.Tensor]

    @property
    def is_on_cpu(self) -> bool:
        return all(type(sample) is bytes for sample in self.samples)

    def list_changed_names(self, previous: "Checksum") -> set[str]:
        """Compares the tensors that both checksums cover, and waits for the devices."""
        if self.layout is previous.layout and self._read_samples() == previous._read_samples():
            return set()
        previous_values = previous.map_names_to_bytes()
        return {name for name, value in self.map_names_to_bytes().items() if previous_values.get(name, value) != value}

    def map_names_to_bytes(self) -> dict[str, bytes]:
        values = {}
        for byte_counts, content in zip(self.layout, self._read_samples(), strict=True):
            offset = 0
            for name, byte_count in byte_counts:
                values[name] = content[offset : offset + byte_count]
                offset += byte_count
        return values

    def _read_samples(self) -> list[bytes]:
        return [item if isinstance(item, bytes) else view_bytes(item.cpu()).numpy().tobytes() for item in self.samples]


class ModuleTensors:
    def __init__(self, module: torch.nn.Module, shared_names: Collection[str]) -> None:
        self._module = module
        self._shared_names = list(shared_names)
        self._locations: _Locations = {}
        self._sampler = self._partial_sampler = _Sampler({})
        self._full_sampler = _FullSampler({})
        self._partial_names: frozenset[str] | None = None
        self.locate_tensors()

    def export_tensors(self, state: Tensors | None = None) -> Tensors:
        """The result shares memory with the module. `state` is a current result of `get_state`."""
        state = get_state(self._module) if state is None else state
        if missing_names := self._shared_names - state.keys():
            raise SwarmLedgerError(
                f"{describe_tensor(min(missing_names))} has left the module's state_dict during the training, as after "
                "torch.nn.utils.prune or a parametrization. A study's tensors are fixed: make such a change before "
                "save_model writes the initial model and at every site, or apply it to the final model"
            )
        return {name: state[name] for name in self._shared_names}

    def locate_tensors(self, state: Tensors | None = None) -> Tensors:
        """Like `export_tensors`, and later checksums follow the layers that the script has replaced."""
        tensors = self.export_tensors(state)
        locations = self._find_locations(tensors)
        if _identify_locations(locations) != _identify_locations(self._locations):
            self._locations, self._sampler, self._partial_names = locations, _Sampler(locations), None
            self._full_sampler = _FullSampler(locations)
        return tensors

    def select_differing_tensors(self, values: Tensors) -> Tensors:
        tensors = self.locate_tensors()
        results = map_tensors(lambda name: are_identical(tensors[name], values[name]), tensors)
        return {name: value for name, value in tensors.items() if not results[name]}

    def load_tensors(self, tensors: Mapping[str, torch.Tensor]) -> None:
        load_tensors(self._module, tensors, allow_resize=True)

    def compute_checksum(self, names: frozenset[str] | None = None) -> Checksum:
        """Covers `names`, or all shared parameters and buffers. It does not wait for a device."""
        try:
            return self._get_sampler(names).compute_checksum()
        except (KeyError, TypeError):
            # A tensor has left its layer. The export names it, or finds it again.
            self.locate_tensors()
            return self._get_sampler(names).compute_checksum()

    def compute_full_checksum(self) -> Checksum:
        """Covers every element, in one pass over the tensors. It does not wait for a device."""
        try:
            return self._full_sampler.compute_checksum()
        except (KeyError, TypeError):
            self.locate_tensors()
            return self._full_sampler.compute_checksum()

    def _get_sampler(self, names: frozenset[str] | None) -> "_Sampler":
        if names is None:
            return self._sampler
        if names is not self._partial_names:
            self._partial_names = names
            self._partial_sampler = _Sampler({name: item for name, item in self._locations.items() if name in names})
        return self._partial_sampler

    def _find_locations(self, tensors: Tensors) -> _Locations:
        """A hook of `state_dict` may rename a tensor, but keeps its address."""
        names_by_address: dict[int, str] = {}
        locations: _Locations = {}
        for path, layer in self._module.named_modules():
            for registry in (layer._parameters, layer._buffers):
                for key, value in registry.items():
                    name = normalize_name(f"{path}.{key}".removeprefix("."))
                    if name not in tensors and is_dense_tensor(shard := get_local_tensor(value)):
                        names_by_address = names_by_address or {
                            item.data_ptr(): item_name for item_name, item in tensors.items() if item.numel()
                        }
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
    """Keeps views of the sampled elements, so that a checksum takes one call for the CPU, and one per other dtype."""

    def __init__(
        self, locations: _Locations, create_view: Callable[[torch.Tensor], torch.Tensor] | None = None
    ) -> None:
        self._create_view = create_view or _create_sample_view
        self._names = list(locations)
        self._registries = [registry for registry, _ in locations.values()]
        self._keys = [key for _, key in locations.values()]
        self._addresses: list[int] = []
        self._views: dict[tuple[str, int], torch.Tensor] = {}
        """By name and address. A view keeps its storage allocated, so that no other tensor can get that address."""
        self._view_groups: list[list[torch.Tensor]] = []
        self._arrays: list[NDArray[np.uint8]] = []
        """The bytes of the views on the CPU. They are valid only while the addresses are unchanged."""
        self._layout: list[list[tuple[str, int]]] = []

    def compute_checksum(self) -> Checksum:
        addresses = list(map(torch.Tensor.data_ptr, map(operator.getitem, self._registries, self._keys)))
        if addresses != self._addresses:
            self._create_views(addresses)
        samples: list[bytes | torch.Tensor] = [b"".join(map(np.ndarray.tobytes, self._arrays))]
        if self._view_groups:
            # Autocast would convert or refuse some dtypes.
            with torch._C._DisableAutocast():
                samples += map(torch.cat, self._view_groups)
        return Checksum(self._layout, samples)

    def _create_views(self, addresses: list[int]) -> None:
        previous_views, self._views, self._addresses = self._views, {}, addresses
        groups: dict[object, Tensors] = defaultdict(dict, [("cpu", {})])
        for name, address, registry, key in zip(self._names, addresses, self._registries, self._keys, strict=True):
            if (view := previous_views.get((name, address))) is None:
                view = self._create_view(registry[key])
            self._views[name, address] = view
            if view.numel():
                is_plain = view.is_cpu and type(view) is torch.Tensor
                groups["cpu" if is_plain else (view.device, view.dtype, view.is_contiguous())][name] = view
        layout = [[(name, view.nbytes) for name, view in views.items()] for views in groups.values()]
        if layout != self._layout:
            self._layout = layout
        self._arrays = list(map(_view_as_array, groups.pop("cpu").values()))
        self._view_groups = [list(views.values()) for views in groups.values()]


class _FullSampler:
    """Copies the small tensors, which is faster than a sum of each, and adds up the bytes of the others."""

    def __init__(self, locations: _Locations) -> None:
        tensors = {name: registry[key] for name, (registry, key) in locations.items()}
        small_names = {name for name, value in tensors.items() if _is_copied(value)}
        self._sampler = _Sampler(
            {name: item for name, item in locations.items() if name in small_names}, _flatten_tensor
        )
        self._summed_locations = {name: item for name, item in locations.items() if name not in small_names}
        self._layout: list[Sequence[tuple[str, int]]] = []

    def compute_checksum(self) -> Checksum:
        groups: dict[torch.device, Tensors] = defaultdict(dict)
        for name, (registry, key) in self._summed_locations.items():
            value = sum_bytes(registry[key])
            groups[value.device][name] = value
        layout, samples = self._sampler.compute_checksum()
        layout = [*layout, *([(name, value.itemsize) for name, value in sums.items()] for sums in groups.values())]
        if layout != self._layout:
            self._layout = layout
        return Checksum(self._layout, [*samples, *(torch.stack(list(sums.values())) for sums in groups.values())])


def _is_copied(tensor: torch.Tensor) -> bool:
    """Up to 64 copies wait on an accelerator for their comparison."""
    return tensor.nbytes <= (2**16 if tensor.is_cpu else 2**13) and _order_by_stride(tensor).is_contiguous()


def _flatten_tensor(tensor: torch.Tensor) -> torch.Tensor:
    values = _order_by_stride(tensor)
    return values.view(-1) if values.is_contiguous() else _create_sample_view(tensor)


def _view_as_array(view: torch.Tensor) -> NDArray[np.uint8]:
    """`Tensor.numpy` would forbid the script to resize the tensor."""
    stride = view.stride(0) * view.itemsize
    memory: Any = (ctypes.c_char * ((len(view) - 1) * stride + view.itemsize)).from_address(view.data_ptr())
    return np.ndarray(len(view), f"V{view.itemsize}", memory, strides=(stride,))


def sum_bytes(tensor: torch.Tensor) -> torch.Tensor:
    """The sum wraps around. A wider result than the elements' would need a converted copy of the tensor."""
    values = view_bytes(_order_by_stride(tensor).contiguous())
    size = next(size for size in _INTEGER_DTYPES if len(values) % size == 0)
    if values.storage_offset() % size:
        # The sum must not depend on the offset, which `vector_to_parameters` changes.
        values = values.clone()
    return values.view(_INTEGER_DTYPES[size]).sum(dtype=_INTEGER_DTYPES[size]).long()


def _order_by_stride(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().permute(sorted(range(tensor.ndim), key=tensor.stride, reverse=True))


def _identify_locations(locations: _Locations) -> list[tuple[str, int]]:
    return [(name, id(getattr(registry, "parameter", registry))) for name, (registry, _) in locations.items()]


def _create_sample_view(tensor: torch.Tensor) -> torch.Tensor:
    values = _order_by_stride(tensor)
    while values.ndim > 1 and not values.is_contiguous():
        values = values[0]
    values = values.view(-1)
    if len(values) < _MIN_STRIDED_ELEMENT_COUNT:
        # The first row of an embedding is often padding, which never changes.
        return values[max(0, (len(values) - _SAMPLE_LENGTH) // 2) :][:_SAMPLE_LENGTH]
    return values[:: len(values) // _SAMPLE_LENGTH + 1]
