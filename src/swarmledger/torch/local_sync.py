"""Keeps the ranks' local tensors equal, and stores them through rank 0's keeper. Methods are collective."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch

from swarmledger.torch.evaluation import use_mode
from swarmledger.torch.loading import load_tensors
from swarmledger.torch.local_files import retry_while_disk_is_full
from swarmledger.torch.local_reverts import Revert
from swarmledger.torch.local_tensors import LocalTensorKeeper
from swarmledger.torch.replica import Replica
from swarmledger.torch.session import RoundPlan, StudySession
from swarmledger.torch.shared_session import SharedSession


class LocalTensorSync:
    keeper: LocalTensorKeeper

    def __init__(
        self, module: torch.nn.Module, replica: Replica, session: SharedSession, directory: Path | None, dry_run: bool
    ) -> None:
        self.disk_wait_seconds = 0.0
        """How long the last write waited for space. Later rounds need not reserve that time."""
        self._module, self._replica, self._session = module, replica, session
        self._directory, self._dry_run = directory, dry_run
        self._shards = replica.selection.shards
        self._ranks = self._shards.ranks

    def start(self, study: dict[str, Any]) -> set[str]:
        """Restore the tensors that an earlier process has trained, and return their names."""
        self.keeper = LocalTensorKeeper(self._module, self._replica.selection, study, self._directory, self._dry_run)
        return self.keeper.start(self._replica.receiver.tensors)

    def follow_revert(self, study: dict[str, Any], revert_round: int) -> None:
        if revert_round:
            entry = self._session.wait_for(lambda session: session.fetch_entry(revert_round))
            revert = Revert(revert_round, entry["model_hash"], study["reverted_ranges"], self._has_merged_update)
            self.keeper.follow_revert(revert)

    def _has_merged_update(self, round_number: int) -> bool:
        """For rank 0 alone."""
        session = self._session.local_session
        assert session is not None
        return self._session.termination.run_wait(lambda: session.has_merged_update(round_number))

    def watch_untrained_layers(self) -> None:
        if self._ranks.rank == 0:
            self.keeper.watch_untrained_layers(self._replica.local_state, self._replica.unfrozen_mean_names)

    def prune_history(self) -> None:
        def prune_files(session: StudySession) -> None:
            if self.keeper.has_history:
                self.keeper.prune_history(session.fetch_site_history())

        self._session.wait_for(prune_files)

    def keep_final_changes(self, is_untrained: bool) -> None:
        """Without any training since the last model, a change is the script's own, such as a calibration."""
        self._replica.check_tensor_names()
        with use_mode(self._module, is_training=True):
            if is_untrained and all(self._shards.run_on_owners(self._replica.has_committed_model)):
                self._replica.local_state.compare_hashes()
                self.adopt_changes()
            else:
                self.store_changes()

    def store_update(self, round_number: int, list_optimizers: Callable[[], list[torch.optim.Optimizer]]) -> None:
        """Store the local tensors that belong to the update for `round_number`."""
        local_state = self._replica.local_state
        local_state.compare_hashes()
        local_state.record_changes()
        self._exchange_trained_names()

        def write_files() -> None:
            if self.keeper.has_unchecked_tensors and not self._replica.has_committed_model():
                self.keeper.check_unchanged_tensors(local_state, list_optimizers())
            self._write_files(self.keeper.save, "current", round_number)

        self._ranks.run_on_rank_zero(write_files)

    def record_score(self, plan: RoundPlan, metrics: dict[str, float]) -> dict[str, float]:
        """Return the metrics for the ledger."""
        arguments = plan.model_hash, plan.model_round, metrics
        return self._ranks.run_on_rank_zero(lambda: dict(self._write_files(self.keeper.record_score, *arguments)))

    def confirm_round(self, round_number: int) -> None:
        self._ranks.run_on_rank_zero(lambda: self._write_files(self.keeper.confirm_round, round_number))

    def adopt_changes(self) -> None:
        """Make what hooks have written to local tensors part of the committed state. Rank 0's replicas count."""
        local_state, sharded_names = self._replica.local_state, self._shards.whole_shapes.keys()
        with use_mode(self._module, is_training=True):
            changes = self._ranks.broadcast_tensors(
                lambda: {
                    name: value for name, value in local_state.adopt_changes().items() if name not in sharded_names
                }
            )
            if self._ranks.rank:
                load_tensors(self._module, changes, allow_resize=True)
                local_state.adopt_changes()
        self.store_changes()

    def store_changes(self) -> None:
        """Store a committed state that a hook has changed. It is collective only for a sharded module."""
        local_state = self._replica.local_state
        if self._shards.is_sharded:
            if any(self._shards.run_on_owners(lambda: local_state.is_modified)):
                self._exchange_trained_names()
                self._ranks.run_on_rank_zero(lambda: self._write_files(self.keeper.save, "committed", 0))
        elif local_state.is_modified and self._ranks.rank == 0:
            self._write_files(self.keeper.save, "committed", 0)
        local_state.is_modified = False

    def _exchange_trained_names(self) -> None:
        """The training may have changed only some shards of a tensor."""
        if self._shards.is_sharded:
            local_state = self._replica.local_state
            for names in self._shards.run_on_owners(lambda: local_state.trained_names):
                local_state.mark_trained(names & self._shards.whole_shapes.keys())

    def _write_files(self, function: Callable[..., Any], *arguments: object) -> Any:
        """Call a method of the keeper with the local state and `arguments`."""

        def run_attempt() -> Any:
            self.disk_wait_seconds = time.monotonic() - start_time
            return function(self._replica.local_state, *arguments)

        start_time = time.monotonic()
        return retry_while_disk_is_full(run_attempt, lambda: self._session.termination.is_terminating)
