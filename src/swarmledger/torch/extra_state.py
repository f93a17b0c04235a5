"""Local results of `get_extra_state` that are no tensors. Once changed, they are stored with the site's updates."""

import base64
import io
import logging
import pickle

import torch

from swarmledger.torch.selection import TensorSelection
from swarmledger.torch.state import get_state, is_dense_tensor, map_modules_by_prefix

logger = logging.getLogger("swarmledger.torch")

_METADATA_PREFIX = "extra_state:"
# A safetensors header has at most 100 MB.
_MAX_TOTAL_BYTES = 48 * 1024**2


class ExtraState:
    """Construct it before the training."""

    def __init__(self, module: torch.nn.Module, selection: TensorSelection) -> None:
        state = get_state(module)
        self._module = module
        self._names = {
            name
            for name in selection.matched_names
            if name.rpartition(".")[2] == "_extra_state" and not is_dense_tensor(state[name])
        }
        self._initial_values = self._encode_values()

    def create_metadata(self) -> dict[str, str]:
        """Return the values that have changed, in this process or an earlier one."""
        values = {name: text for name, text in self._encode_values().items() if text != self._initial_values.get(name)}
        self._initial_values = {name: text for name, text in self._initial_values.items() if name not in values}
        return {_METADATA_PREFIX + name: text for name, text in values.items()}

    def create_full_metadata(self) -> dict[str, str]:
        """Return all values, because one that has not changed yet may do so in a later round."""
        return {_METADATA_PREFIX + name: text for name, text in self._encode_values().items()}

    def load_metadata(self, metadata: dict[str, str]) -> None:
        owners = map_modules_by_prefix(self._module)
        for name in sorted(self._names):
            if (text := metadata.get(_METADATA_PREFIX + name)) is not None:
                owners[name.rpartition(".")[0]].set_extra_state(_decode_value(base64.b64decode(text)))
                self._initial_values.pop(name, None)

    def _encode_values(self) -> dict[str, str]:
        state, values, byte_count = get_state(self._module) if self._names else {}, {}, 0
        for name in sorted(self._names):
            try:
                torch.save(state[name], buffer := io.BytesIO())
                _decode_value(buffer.getvalue())
                if byte_count + buffer.tell() > _MAX_TOTAL_BYTES:
                    raise ValueError(f"all extra state may have {_MAX_TOTAL_BYTES} bytes")
            except (pickle.PickleError, AttributeError, RuntimeError, TypeError, ValueError) as error:
                self._names.remove(name)
                logger.warning("%r is not stored, so the script's own checkpoint must restore it: %s", name, error)
            else:
                byte_count += buffer.tell()
                values[name] = base64.b64encode(buffer.getvalue()).decode()
        return values


def select_extra_state(metadata: dict[str, str]) -> dict[str, str]:
    """Return the encoded values in a file's `metadata`, by their names in the module's state."""
    return {
        key.removeprefix(_METADATA_PREFIX): text for key, text in metadata.items() if key.startswith(_METADATA_PREFIX)
    }


def _decode_value(content: bytes) -> object:
    return torch.load(io.BytesIO(content), weights_only=True)
