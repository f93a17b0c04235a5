"""The values of a module's local tensors that belong to the committed model, and which of them have changed.

A tensor counts as trained once its bytes change. Neither `requires_grad` nor `_version` tells that: scripts switch the
flag within a round, and buffers and writes to `.data` have neither. See journal/bug-trained-local-tensors-are-lost.md.
"""

import logging
from collections.abc import Callable, Collection
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, Literal

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.schema import describe_tensor
from swarmledger.torch.base_weights import group_quantized_names, list_dense_parts
from swarmledger.torch.disk_copies import copy_to_disk
from swarmledger.torch.dtensors import get_dtensor
from swarmledger.torch.loading import load_tensors
from swarmledger.torch.local_files import STATE_DIRECTORY_VARIABLE
from swarmledger.torch.state import (
    Tensors,
    are_identical,
    copy_to_cpu,
    get_parameters,
    get_state,
    hash_tensors,
    is_dense_tensor,
    is_finite,
)

logger = logging.getLogger("swarmledger.torch")

# Frozen parameters beyond this total size, such as a large backbone, have a copy on the disk until they
# change. If that fails, they have only a hash.
_MAX_FROZEN_COPY_BYTES = 256 * 1024**2


Version = Literal["current", "committed", "untrained"]


def watch_gradient(parameter: torch.Tensor, function: Callable[[], None]) -> Callable[[], None]:
    """Call `function` at each gradient of a plain `parameter`, frozen now or not, until the result is called."""
    if type(parameter) is not torch.nn.Parameter or parameter.is_inference() or not parameter.is_floating_point():
        return lambda: None
    requires_grad, hook = parameter.requires_grad, torch.utils.hooks.unserializable_hook(lambda gradient: function())
    remove_hook: Callable[[], None] = parameter.requires_grad_(True).register_hook(hook).remove
    parameter.requires_grad_(requires_grad)
    return remove_hook


class LocalState:
    """Construct it once the module holds the first committed model."""

    def __init__(
        self,
        module: torch.nn.Module,
        shared_names: Collection[str],
        trained_names: Collection[str],
        directory: Path | None,
    ) -> None:
        self._module = module
        self._shared_names = set(shared_names)
        self.is_empty = False
        """Set it if the module can have no local tensor. Each use would otherwise read its `state_dict`."""
        self.snapshot: Tensors = {}
        self.trained_names = set(trained_names)
        """The tensors that have changed, in this process or an earlier one."""
        self.trainable_names: set[str] = set()
        """The parameters that required gradients at any snapshot."""
        self.is_modified = False
        """Whether a hook has changed the snapshot since the caller reset this flag."""
        self.untrained_values: Tensors = {}
        """The values that tensors had before their first change, until the caller has stored and removed them."""
        self._quantized_names = {name for names in group_quantized_names(module) for name in names} - self.trained_names
        self._unstorable_digests = self._hash_unstorable_tensors()
        tensors = self.get_current_tensors()
        parameter_names = self._record_trainable_parameters() & tensors.keys()
        frozen_names = parameter_names - self.trainable_names - self.trained_names
        byte_count, large_names = 0, []
        for name in sorted(frozen_names, key=lambda name: (tensors[name].nbytes, name)):
            byte_count += tensors[name].nbytes
            if byte_count > _MAX_FROZEN_COPY_BYTES:
                large_names.append(name)
        self._disk_copies = copy_to_disk({name: tensors[name] for name in large_names}, directory)
        self._digests = hash_tensors(tensors, large_names - self._disk_copies.keys())
        self._gradient_hooks = ExitStack()
        self._watch_gradients()
        self.take_snapshot()

    def release(self) -> None:
        self._gradient_hooks.close()

    def get_current_tensors(self) -> Tensors:
        return {name: value for name, value in self._get_local_state().items() if is_dense_tensor(value)}

    def take_snapshot(self) -> None:
        self._record_trainable_parameters()
        # The history of a score needs each trainable tensor.
        self._disk_copies = {
            name: value for name, value in self._disk_copies.items() if name not in self.trainable_names
        }
        skipped_names = (self._digests.keys() - self.trainable_names) | self._disk_copies.keys()
        tensors = self.get_current_tensors()
        self.snapshot = copy_to_cpu({name: tensors[name] for name in tensors.keys() - skipped_names})

    def list_changed_names(self) -> set[str]:
        """Return the tensors that differ from the snapshot or are new. Large frozen ones are not compared."""
        large_names = self._digests.keys() | self._disk_copies.keys()
        return {
            name
            for name, value in self.get_current_tensors().items()
            if (not are_identical(value, self.snapshot[name]) if name in self.snapshot else name not in large_names)
        }

    def compare_disk_copies(self) -> None:
        """Move the copy of each large parameter that has changed into the snapshot."""
        names = self.select_differing_copies(self._disk_copies)
        self.snapshot |= copy_to_cpu({name: self._disk_copies.pop(name) for name in names})

    def get_disk_copies(self) -> Tensors:
        return dict(self._disk_copies)

    def select_differing_copies(self, copies: Tensors) -> Tensors:
        tensors = self.get_current_tensors() if copies else {}
        return {
            name: value for name, value in copies.items() if name in tensors and not are_identical(tensors[name], value)
        }

    def check_restorable(self) -> None:
        """Raise if a parameter has changed whose committed values have only a hash."""
        names = self._digests.keys() - self.snapshot.keys()
        tensors = self.get_current_tensors() if names else {}
        for name, digest in hash_tensors(tensors, names & tensors.keys()).items():
            if digest != self._digests[name]:
                raise SwarmLedgerError(
                    f"the script has overwritten the frozen local {describe_tensor(name)}, whose committed values have "
                    f"no copy; set {STATE_DIRECTORY_VARIABLE} to a directory with room for four copies of the frozen "
                    "parameters and 1 GiB, and restart the trainer"
                )

    def check_storable(self) -> None:
        """Raise if a local tensor has changed that no file can hold."""
        for name, digests in self._hash_unstorable_tensors().items():
            if digests != self._unstorable_digests.get(name, []):
                raise SwarmLedgerError(
                    f"the local {describe_tensor(name)} has changed, but sparse and quantized tensors cannot be stored "
                    "for a restart; keep it dense, or if the script restores it, register it with persistent=False"
                )

    def compare_hashes(self) -> None:
        """Mark the large frozen parameters that have changed as trained. The next snapshot copies them."""
        self._record_trainable_parameters()
        tensors = self.get_current_tensors()
        for name, digest in hash_tensors(tensors, self._digests.keys() & tensors.keys()).items():
            if digest != self._digests[name]:
                if get_dtensor(tensors[name]) is not None:
                    # FSDP calls no gradient hook, which would have copied it in time.
                    self.check_restorable()
                if name not in self.snapshot and not is_finite(tensors[name]):
                    raise SwarmLedgerError(
                        f"the local {describe_tensor(name)} was frozen at the start of this round, and now has a "
                        "non-finite value; restart the trainer, which continues from the stored local tensors"
                    )
                del self._digests[name]
                self.trained_names.add(name)

    def list_non_finite_names(self) -> list[str]:
        """A mask or an unused observer is infinite from the start, so only a new NaN counts there."""
        tensors = self.get_current_tensors()
        return sorted(
            name
            for name, previous in self.snapshot.items()
            if name in tensors
            and not is_finite(tensors[name])
            and (is_finite(previous) or (tensors[name].isnan().any() and not previous.isnan().any()))
        )

    def record_changes(self) -> set[str]:
        """Mark the tensors that differ from the snapshot as trained, and return them. Undo non-finite changes."""
        self.compare_disk_copies()
        if names := self.list_non_finite_names():
            logger.warning("an evaluation or a hook made local tensors non-finite; restored %s", ", ".join(names[:10]))
            load_tensors(self._module, {name: self.snapshot[name] for name in names}, allow_resize=True)
        changed_names = self.list_changed_names()
        new_names = (changed_names - self.trained_names) & self.snapshot.keys()
        self.untrained_values |= {name: self.snapshot[name] for name in new_names}
        self.trained_names |= changed_names
        return changed_names

    def mark_trained(self, names: set[str]) -> None:
        """Record that other ranks' shards of `names` have changed."""
        tensors = self.get_current_tensors() if names - self.trained_names else {}
        for name in names - self.trained_names:
            self._digests.pop(name, None)
            if name not in self.snapshot:
                self.snapshot |= copy_to_cpu({name: self._disk_copies.pop(name, tensors[name])})
            self.untrained_values[name] = self.snapshot[name]
        self.trained_names |= names

    def get_version(self, version: Version) -> Tensors:
        """A tensor without a copy has not changed."""
        tensors = self.get_current_tensors() | ({} if version == "current" else self.snapshot)
        return tensors | self.untrained_values if version == "untrained" else tensors

    def adopt_changes(self, excluded_names: Collection[str] = ()) -> Tensors:
        """Put what a hook has changed into the snapshot, and return those values."""
        self.compare_hashes()
        tensors = self.get_current_tensors()
        changes = copy_to_cpu({name: tensors[name] for name in self.record_changes().difference(excluded_names)})
        self.snapshot |= changes
        self.is_modified |= bool(changes)
        return changes

    def _get_local_state(self) -> dict[str, Any]:
        state = {} if self.is_empty else get_state(self._module)
        quantized_names = self._quantized_names - self.trainable_names
        return {name: state[name] for name in state.keys() - self._shared_names - quantized_names}

    def _hash_unstorable_tensors(self) -> dict[str, list[str]]:
        """`ExtraState` stores the results of `get_extra_state`."""
        digests = {}
        for name, value in self._get_local_state().items():
            if isinstance(value, torch.Tensor) and not is_dense_tensor(value) and not name.endswith("_extra_state"):
                parts = {str(index): part for index, part in enumerate(list_dense_parts(value))}
                digests[name] = list(hash_tensors(parts, parts).values())
        return digests

    def _watch_gradients(self) -> None:
        """Copy a large parameter at its first gradient, which precedes its first step."""
        for name, parameter in get_parameters(self._module).items():
            if name in self._digests:
                self._gradient_hooks.callback(watch_gradient(parameter, partial(self._copy_parameter, name, parameter)))

    def _copy_parameter(self, name: str, parameter: torch.Tensor) -> None:
        if name not in self.snapshot:
            self.trainable_names.add(name)
            self.snapshot |= copy_to_cpu({name: parameter.detach()})

    def _record_trainable_parameters(self) -> set[str]:
        """Return the names of all parameters."""
        parameters = {} if self.is_empty else get_parameters(self._module)
        self.trainable_names |= {name for name, value in parameters.items() if value.requires_grad} - self._shared_names
        return set(parameters)
