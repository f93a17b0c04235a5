"""Detects changes of a module's tensors outside the noised steps.

Local tensors count too: one without noise would make each record's gradient depend on the other records.
"""

from collections.abc import Sequence
from typing import Any

import torch

from swarmledger.merge.schema import describe_tensor
from swarmledger.torch.optimization import list_optimized_parameters
from swarmledger.torch.private_clipping import compute_checksums, create_refusal
from swarmledger.torch.state import get_state, map_parameters_to_state_names


class TensorChecksums:
    """The `optimizer` of each method is Opacus's."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self._constant_checksums: dict[str, int] = {}
        self._parameter_checksums: dict[torch.Tensor, int] = {}

    def record_tensors(self, optimizer: Any) -> None:
        self._constant_checksums, self._parameter_checksums = self._compute_constant_checksums(optimizer), {}
        # A script may add any parameter to the optimizer before the round ends.
        self.record_parameters([*{*self._module.parameters(), *list_optimized_parameters(optimizer)}])

    def record_parameters(self, parameters: Sequence[torch.Tensor]) -> None:
        self._parameter_checksums.update(zip(parameters, compute_checksums(parameters), strict=True))

    def verify_tensors(self, optimizer: Any) -> None:
        for name, checksum in self._compute_constant_checksums(optimizer).items():
            if checksum != self._constant_checksums.get(name, checksum):
                raise create_refusal(
                    f"a change of {describe_tensor(name)}, to which Opacus adds no noise; keep every buffer, and every "
                    "parameter outside the DPOptimizer, constant"
                )
        self.verify_parameters(list(self._parameter_checksums))

    def verify_parameters(self, parameters: Sequence[torch.Tensor]) -> None:
        for parameter, checksum in zip(parameters, compute_checksums(parameters), strict=True):
            if checksum != self._parameter_checksums.get(parameter):
                name = next((name for name, item in self._module.named_parameters() if item is parameter), None)
                raise create_refusal(
                    f"a change of {describe_tensor(name) if name else 'a parameter'} outside the optimizer's step, as "
                    "by an initialization from a batch or an embedding's max_norm. If the change does not depend on "
                    "the records, make it inside `with callback.modify_model():`"
                )

    def _compute_constant_checksums(self, optimizer: Any) -> dict[str, int]:
        state = get_state(self._module)
        names = map_parameters_to_state_names(self._module, state)
        # Tied parameters have several names.
        noised_addresses = {state[names[item]].data_ptr() for item in optimizer.params if names.get(item) in state}
        constants = {
            name: value
            for name, value in state.items()
            if isinstance(value, torch.Tensor) and value.layout is torch.strided and value.numel()
            if value.data_ptr() not in noised_addresses
        }
        return dict(zip(constants, compute_checksums(constants.values()), strict=True))
