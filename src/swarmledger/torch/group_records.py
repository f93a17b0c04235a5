"""Restores the callback's keys of an optimizer's parameter groups, which a distributed checkpoint drops.

`torch.distributed.checkpoint` loads only the keys that the new optimizer already has. So each `state_dict()` also
writes them to the site's state directory, under a fingerprint of the state that such a load does restore.
"""

import hashlib
import json
import logging
import os
import sys
import weakref
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import torch
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import SECRET_MODE, write_file
from swarmledger.torch.dtensors import get_local_tensor
from swarmledger.torch.parameter_groups import KEY_PREFIX, LOADED_RATE_KEY, REVERT_KEY, SCHEDULED_KEY, Group
from swarmledger.torch.shards import ShardGroup
from swarmledger.torch.state import is_dense_tensor

logger = logging.getLogger("swarmledger.torch")

_MAX_RECORD_COUNT = 256

Records = dict[str, list[Group]]
"""The groups' keys by fingerprint, the oldest first."""

_record_hooks = weakref.WeakKeyDictionary[Optimizer, RemovableHandle]()


class GroupRecords:
    """Construction is collective. Only rank 0 reads `path`, and writes it unless `is_read_only`."""

    def __init__(self, path: Path | None, shards: ShardGroup, is_read_only: bool) -> None:
        is_writer = path is not None and not (is_read_only or shards.ranks.rank) and os.access(path.parent, os.W_OK)
        self._path = path if is_writer else None
        # The hooks outlive the callback, and must not keep its copies of the model.
        self._get_shards = weakref.ref(shards)
        self._records = shards.ranks.run_on_rank_zero(lambda: _read_records(path))

    def watch_optimizer(self, optimizer: Optimizer) -> None:
        """Record each `state_dict()`, also after the training, until another callback watches the optimizer."""
        if hook := _record_hooks.pop(optimizer, None):
            hook.remove()
        _record_hooks[optimizer] = optimizer.register_state_dict_post_hook(self._record_groups)

    def _record_groups(self, optimizer: Optimizer, state_dict: object) -> None:
        """A failed write does not fail the script's checkpoint."""
        if self._path is None or "torch.distributed.checkpoint" not in sys.modules:
            return
        groups = [_select_keys(group) for group in optimizer.param_groups]
        earlier_groups = self._records.get(fingerprint := _compute_fingerprint(optimizer), [])
        # Of two checkpoints with one fingerprint, the earlier must not pass for one that follows a revert.
        for group, earlier_group in zip(groups, earlier_groups, strict=False):
            if REVERT_KEY in group:
                group[REVERT_KEY] = min(group[REVERT_KEY], earlier_group.get(REVERT_KEY, 0))
        if groups == earlier_groups:
            return
        self._records = dict([*self._records.items(), (fingerprint, groups)][-_MAX_RECORD_COUNT:])
        try:
            write_file(self._path, json.dumps(self._records).encode(), SECRET_MODE, overwrite=True)
        except (OSError, SwarmLedgerError) as error:
            logger.warning("a distributed checkpoint of this optimizer may not resume exactly: %s", error)

    def restore_groups(self, optimizer: Optimizer) -> None:
        """Call after a load. It is collective for a sharded module, whose fingerprint only rank 0 can compute."""

        def find_groups() -> list[Group]:
            return self._records.get(_compute_fingerprint(optimizer), []) if self._records else []

        shards = self._get_shards()
        records = shards.ranks.run_on_rank_zero(find_groups) if shards and shards.is_sharded else find_groups()
        for group, record in zip(optimizer.param_groups, records, strict=False):
            if SCHEDULED_KEY in record and SCHEDULED_KEY not in group:
                # Attaching a scheduler has taken the loaded rate for one from outside the study, or for the first one.
                group.pop(LOADED_RATE_KEY, None)
                if "initial_lr" in record and group.get("initial_lr") == group["lr"]:
                    del group["initial_lr"]
            group.update({key: value for key, value in record.items() if key not in group})


def _read_records(path: Path | None) -> Records:
    try:
        return {} if path is None or not path.exists() else dict(json.loads(path.read_bytes()))
    except (OSError, ValueError, TypeError) as error:
        raise SwarmLedgerError(f"cannot read {path}: {error}; restore it from a backup, or delete it") from error


def _select_keys(group: Mapping[str, Any]) -> Group:
    keys = {key: value for key, value in group.items() if str(key).startswith(KEY_PREFIX) and key != LOADED_RATE_KEY}
    return keys | ({"initial_lr": float(group["initial_lr"])} if group.get("initial_lr") is not None else {})


def _compute_fingerprint(optimizer: Optimizer) -> str:
    """Hash the rates and the first element of each state tensor, which rank 0 holds with any number of ranks."""
    states = [state for state in optimizer.state.values() if isinstance(state, dict)]
    tensors = [get_local_tensor(value) for state in states for value in state.values() if torch.is_tensor(value)]
    # A quantized subclass may support no indexing.
    tensors = [value for value in tensors if type(value) is torch.Tensor and is_dense_tensor(value) and value.numel()]
    samples = [repr(value[(0,) * value.ndim].item()) for value in tensors]
    # Adafactor has no rate.
    rates = [float(group.get("lr") or 0) for group in optimizer.param_groups]
    return hashlib.sha256(repr((rates, sorted(samples))).encode()).hexdigest()
