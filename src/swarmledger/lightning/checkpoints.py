"""The Trainer's checkpoints, which hold the committed model, and their ranking after a revert."""

import copy
import math
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch

from swarmledger.torch.callback import SwarmCallback
from swarmledger.torch.frameworks import FOREIGN_ROUND, FrameworkAdapter, is_reverted, select_best_key
from swarmledger.torch.overrides import override_members

# Lightning's finders continue the training from such a checkpoint, so it must have the local weights.
_FINDER_CHECKPOINT_PREFIXES = (".lr_find_", ".scale_batch_size_")
_HOOKS_BEFORE_BACKWARD = ("training_step", "on_before_zero_grad", "on_before_backward")


class Checkpoints:
    """Records the round of each checkpoint file."""

    def __init__(self) -> None:
        self._checkpoint_rounds: dict[str, int] = {}
        self._undone_scores: dict[str, dict[str, torch.Tensor]] = {}
        """For each checkpoint callback, the scores that a later revert may restore."""

    def get_state(self) -> dict[str, Any]:
        return {"checkpoint_rounds": dict(self._checkpoint_rounds), "undone_scores": copy.deepcopy(self._undone_scores)}

    def load_state(self, state: dict[str, Any]) -> None:
        self._checkpoint_rounds, self._undone_scores = dict(state["checkpoint_rounds"]), state.get("undone_scores", {})

    def override_saving(self, trainer: Any, swarm: SwarmCallback, adapter: FrameworkAdapter) -> None:
        """`on_save_checkpoint` may read the module itself. A background writer needs tensors that do not change."""
        save_checkpoint = type(trainer).save_checkpoint
        get_local_state_dict = type(trainer.strategy).lightning_module_state_dict

        def save_committed_model(trainer: Any, filepath: Any, *arguments: Any, **options: Any) -> None:
            # A requeue may interrupt the wait for the first committed model.
            if swarm.model_hash is None or os.path.basename(filepath).startswith(_FINDER_CHECKPOINT_PREFIXES):
                with override_members(trainer.strategy, lightning_module_state_dict=get_local_state_dict):
                    save_checkpoint(trainer, filepath, *arguments, **options)
                return
            self._checkpoint_rounds[str(filepath)] = swarm.model_round
            for scores in self._undone_scores.values():
                scores.pop(str(filepath), None)
            with (
                _preserve_pending_graph(trainer.lightning_module),
                swarm.use_committed_model(block_name="save_checkpoint"),
            ):
                save_checkpoint(trainer, filepath, *arguments, **options)

        def get_state_dict(strategy: Any) -> Any:
            """The strategy of a sharded module decides whether the checkpoint has shards or whole tensors."""
            return get_local_state_dict(strategy) if swarm.is_sharded else swarm.get_committed_state_dict()

        adapter.add_override(override_members(trainer.strategy, lightning_module_state_dict=get_state_dict))
        adapter.add_override(override_members(trainer, save_checkpoint=save_committed_model))
        adapter.share_method(swarm, trainer, "save_checkpoint")

    def mark_foreign_checkpoints(self) -> None:
        self._checkpoint_rounds = dict.fromkeys(self._checkpoint_rounds, FOREIGN_ROUND)

    def discard_best_scores(self, trainer: Any, reverted_ranges: list[range]) -> None:
        """The files of undone rounds stay on the disk, and count as the best only if a revert restores them."""
        for saver in [item for item in trainer.checkpoint_callbacks if getattr(item, "monitor", None)]:
            undone_scores = self._undone_scores.get(saver.state_key, {})
            all_scores = {path: score for path, score in undone_scores.items() if saver.file_exists(path, trainer)}
            all_scores |= saver.best_k_models
            paths = [path for path in all_scores if not is_reverted(self._checkpoint_rounds.get(path), reverted_ranges)]
            paths.sort(key=lambda path: float(all_scores[path]), reverse=saver.mode == "max")
            kept_paths = paths if saver.save_top_k == -1 else paths[: saver.save_top_k]
            scores = saver.best_k_models = {path: all_scores.pop(path) for path in kept_paths}
            self._undone_scores[saver.state_key] = all_scores
            saver.best_model_path = select_best_key(scores, saver.mode == "max") or ""
            saver.kth_best_model_path = select_best_key(scores, saver.mode != "max") or ""
            saver.best_model_score = scores.get(saver.best_model_path)
            saver.kth_value = scores.get(saver.kth_best_model_path, _create_worst_score(saver.mode))
        for stopper in trainer.early_stopping_callbacks:
            stopper.best_score, stopper.wait_count = _create_worst_score(stopper.mode), 0


@contextmanager
def _preserve_pending_graph(module: Any) -> Iterator[None]:
    """The block restores the tensors that it overwrites, but a pending backward pass would refuse their versions."""
    with ExitStack() as stack:
        if module._current_fx_name in _HOOKS_BEFORE_BACKWARD:
            for tensor in (*module.parameters(), *module.buffers()):
                if not tensor.is_inference():
                    stack.enter_context(torch.autograd.grad_mode._unsafe_preserve_version_counter(tensor))
        yield


def _create_worst_score(mode: str) -> torch.Tensor:
    return torch.tensor(-math.inf if mode == "max" else math.inf)
