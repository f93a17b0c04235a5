"""Records which local tensors a validation overwrites with a constant.

A comparison misses a reset to the committed values, and cannot tell other resets from additions. A version counter
also counts a clamp. See journal/bug-trained-local-tensors-are-lost.md.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch

from swarmledger.torch.overrides import override_class_attribute
from swarmledger.torch.state import Tensors


class ResetWatcher:
    def __init__(self, tensors: Tensors, parameters: Iterable[torch.Tensor]) -> None:
        self.reset_names: set[str] = set()
        self._tensors = {name: value for name, value in tensors.items() if _is_plain(value) and value.numel()}
        self._addresses = {name: value.data_ptr() for name, value in self._tensors.items()}
        self._parameter_addresses = {item.data_ptr() for item in parameters if _is_plain(item)} if tensors else set()
        self._last_resets: dict[str, tuple[float, int]] = {}
        """The constant, and the tensor's version after the write."""

    @contextmanager
    def watch_tensors(self) -> Iterator[None]:
        """`torch.nn.init` and `reset_running_stats` call these methods too."""
        with ExitStack() as overrides:
            for name in ("zero_", "fill_") if self._tensors else ():
                method = self._wrap_method(getattr(torch.Tensor, name))
                overrides.enter_context(override_class_attribute(torch.Tensor, name, method))
            yield

    def list_final_resets(self, get_state: Callable[[], Tensors]) -> set[str]:
        """Return the tensors that no write has followed, unlike one that the block has restored from a backup."""
        state = get_state() if self._last_resets else {}
        return {
            name
            for name, (constant, version) in self._last_resets.items()
            if name in state and state[name].data_ptr() == self._addresses[name]
            if self._tensors[name]._version == version and self._tensors[name].eq(constant).all()
        }

    def _wrap_method(self, method: Callable[..., Any]) -> Callable[..., Any]:
        def fill_and_record(tensor: torch.Tensor, *arguments: Any, **options: Any) -> Any:
            result = method(tensor, *arguments, **options)
            if not torch.compiler.is_compiling() and _is_plain(tensor):
                self._record_fill(tensor, (*arguments, *options.values(), 0)[0])
            return result

        return fill_and_record

    def _record_fill(self, tensor: torch.Tensor, constant: object) -> None:
        """Any other number in a scalar may follow from its former value, as in `count.fill_(count.item() + 1)`."""
        if isinstance(constant, int | float) and (tensor.numel() > 1 or constant == 0):
            for name, value in self._tensors.items():
                if (self._addresses[name], value.nbytes) == (tensor.data_ptr(), tensor.nbytes):
                    self.reset_names.add(name)
                    # `.data` has its own version counter, so a parameter's restored backup would go unnoticed.
                    if tensor.data_ptr() not in self._parameter_addresses or tensor._version == value._version:
                        self._last_resets[name] = constant, value._version


def _is_plain(tensor: torch.Tensor) -> bool:
    if type(tensor) not in (torch.Tensor, torch.nn.Parameter) or torch._C._are_functorch_transforms_active():
        return False
    return tensor.layout is torch.strided and not (tensor.is_nested or tensor.is_inference())
