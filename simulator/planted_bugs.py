"""Deliberate bugs, to show that the simulator and the black-box checker can fail.

Each function patches the product in the current process.

    python -m simulator --bug NAME --seeds 0:100
    python -m simulator.planted_bugs NAME -- <swarmledger arguments>
"""

import asyncio
import sys
from collections.abc import Callable, Mapping
from typing import Any

import click
import msgspec

from swarmledger.archive.model_store import ModelStore
from swarmledger.consensus.proposer import Proposer, VoterReport
from swarmledger.ledger import contributions
from swarmledger.ledger import reports as score_reports
from swarmledger.ledger import state as ledger_state
from swarmledger.ledger.entry import MaskedList
from swarmledger.ledger.keep_best import BestModels
from swarmledger.merge.ring.withholding import ExposureRule
from swarmledger.peer import driver, submission
from swarmledger.replica import voter
from swarmledger.round import submit
from swarmledger.round.reduce import PlainReducer
from swarmledger.round.secure.aggregation import MaskedAggregation
from swarmledger.round.secure.reduce import MaskedReducer
from swarmledger.storage import data_directory
from swarmledger.storage.differences import DifferenceWriter
from swarmledger.storage.models import ModelFiles, get_model_name


def _wrap_function(owner: object, name: str) -> Callable[[Callable[..., Any]], None]:
    """Replace `owner.name` by the decorated function, which gets the original as its first argument."""
    original = getattr(owner, name)
    return lambda wrapper: setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))


def plant_vote_before_fsync() -> None:
    """A vote is revealed at once, and reaches the disk only when the next one is cast."""
    buffered_writes: dict[object, tuple[Any, ...]] = {}

    @_wrap_function(driver, "write_voter")
    def write_previous_vote(write_voter: Any, disk: Any, *arguments: Any) -> None:
        if disk in buffered_writes:
            write_voter(disk, *buffered_writes[disk])
        buffered_writes[disk] = arguments


def plant_model_without_fsync() -> None:
    """A model file is renamed into place without an fsync of its data."""

    @_wrap_function(ModelFiles, "install_partial")
    def rename_partial(_: Any, files: Any, name: str, content: Any, model_hash: bytes) -> None:
        files._disk.rename_file(f"partial/{name}", get_model_name(model_hash))
        files._disk.sync_directory("models")


def plant_difference_without_fsync() -> None:
    """A difference file is renamed into place without an fsync of its data."""

    @_wrap_function(DifferenceWriter, "sync_file")
    def write_header(sync_file: Any, writer: Any) -> None:
        writer.file.sync = lambda: None
        sync_file(writer)


def plant_base_pruned_early() -> None:
    """A model is pruned although another one is stored as a difference against it."""
    _wrap_function(ModelStore, "_list_dependents")(lambda *arguments: [])


def plant_difference_chain() -> None:
    """A difference is stored against a base that is itself only a difference."""

    _wrap_function(ModelStore, "find_incomplete_model")(lambda *arguments: None)
    _wrap_function(ModelStore, "complete_model")(lambda *arguments: asyncio.sleep(0))

    @_wrap_function(ModelStore, "_can_store_difference")
    def ignore_base(_: Any, store: Any, model: Any, difference: Any) -> Any:
        return model.model_hash not in store.held and difference.has_model(model.manifest)


def plant_wrong_member_set() -> None:
    """After a join, the quorum is still counted over the earlier, smaller member set."""

    @_wrap_function(ledger_state, "apply_changes")
    def keep_majority(apply_changes: Any, configuration: Any, *arguments: Any) -> Any:
        result = apply_changes(configuration, *arguments)
        result.members.majority = min(result.members.majority, configuration.members.majority)
        return result


def plant_stale_update_merged() -> None:
    """An update for a committed round, or from an older model, is relabelled for the open round."""

    @_wrap_function(submission, "_check_round")
    def relabel_request(check_round: Any, peer: Any, request: Any) -> None:
        state = peer.history.state
        if request.round <= state.round + 1:
            vars(request).update(round=state.round + 1, base_model_hash=state.model_hash)
        check_round(peer, request)


def plant_chunk_from_old_list() -> None:
    """After a reseal, an owner reuses the first chunk that it merged from the previous update list."""

    def select_chunk(reducer: Any, index: int, chunk: Any) -> Any:
        cache = vars(reducer.merge._inputs).setdefault("merged_chunks", {})
        return cache.setdefault(index, chunk) if index in cache or not cache else chunk

    def reuse_first_chunk(combine_sums: Any, reducer: Any, index: int, *arguments: Any) -> Any:
        return select_chunk(reducer, index, combine_sums(reducer, index, *arguments))

    def reuse_first_batch_chunk(merge_chunks: Any, reducer: Any, *arguments: Any) -> Any:
        return {
            index: select_chunk(reducer, index, chunk) for index, chunk in merge_chunks(reducer, *arguments).items()
        }

    for reducer_class in (PlainReducer, MaskedReducer):
        _wrap_function(reducer_class, "combine_sums")(reuse_first_chunk)
        _wrap_function(reducer_class, "merge_chunks")(reuse_first_batch_chunk)
    _wrap_function(PlainReducer, "merge_natively")(lambda *_: None)


def plant_needless_withholding() -> None:
    """The leader also withholds the first matrix of every masked list."""

    @_wrap_function(ExposureRule, "find_withheld_tensors")
    def add_first_matrix(find_tensors: Any, rule: Any, scale: Any, updates: Any, *arguments: Any) -> Any:
        return {updates.layout.matrix_names[0]: "too_few_sites"} | find_tensors(rule, scale, updates, *arguments)


def plant_wrong_matrix_distance() -> None:
    """Every header understates its `matrix_distance` by the same factor, which changes no selection."""

    @_wrap_function(submit, "subtract_vector_distance")
    def halve_distance(subtract_distance: Any, *arguments: Any) -> Any:
        return subtract_distance(*arguments) / 4


def plant_wiped_voter_trusted() -> None:
    """An empty or restored data directory takes the recorded incarnation, and ignores evidence of lost votes."""

    @_wrap_function(data_directory, "renew_incarnation")
    def reuse_incarnation(renew: Any, voter_state: Any, state: Any, key: bytes, cause: Any, token: bytes) -> Any:
        incarnation = state.members.get_member(key).incarnation if key in state.members else token
        return renew(voter_state, state, key, cause, incarnation)

    _wrap_function(voter, "check_witness")(lambda *arguments: None)
    _wrap_function(voter, "check_committed_record")(lambda *arguments: None)


def plant_rolled_back_disk_trusted() -> None:
    """A disk is trusted although its marker is ahead of it."""
    _wrap_function(data_directory, "check_unknown_markers")(lambda *arguments: None)

    @_wrap_function(data_directory, "check_marker")
    def ignore_sequence(check_marker: Any, voter_state: Any, marker: Any) -> Any:
        return check_marker(voter_state, marker and msgspec.structs.replace(marker, sequence=0))


def plant_rebooted_disk_trusted() -> None:
    """A disk is trusted although it has no marker."""

    @_wrap_function(data_directory, "check_marker")
    def ignore_missing_marker(check_marker: Any, voter_state: Any, marker: Any) -> Any:
        return marker and check_marker(voter_state, marker)


def plant_copy_counted_as_reboot() -> None:
    """A file-level copy passes as the directory that stayed in place."""
    _wrap_function(voter, "is_unrecorded_copy")(lambda *arguments: False)


def plant_accepted_entry_ignored() -> None:
    """A successor proposes a new entry although a promise reports an accepted one."""

    @_wrap_function(Proposer, "evaluate_promises")
    def hide_votes(evaluate: Any, proposer: Proposer, reports: Mapping[bytes, VoterReport], *arguments: Any) -> Any:
        without_votes = {key: msgspec.structs.replace(report, acceptance=None) for key, report in reports.items()}
        return evaluate(proposer, without_votes, *arguments)


def plant_sealed_list_unmasked() -> None:
    """Members unmask the list that the leader has sealed without waiting for its decision, and again after a reseal."""

    @_wrap_function(MaskedReducer, "set_assignment")
    def keep_assignment(set_assignment: Any, reducer: Any, assignment: Any) -> None:
        reducer.assignment = assignment
        set_assignment(reducer, assignment)

    @_wrap_function(MaskedAggregation, "_get_decided_list")
    def take_sealed_list(get_decided_list: Any, aggregation: Any) -> Any:
        if (decided := get_decided_list(aggregation)) or not aggregation.stored_plan_id:
            return decided
        reducer = aggregation._reducer
        return MaskedList(reducer.merge.updates, (), aggregation.scale, *reducer.assignment.plan_inputs)

    @_wrap_function(MaskedAggregation, "apply_directive")
    def follow_reseal(apply_directive: Any, aggregation: Any, directive: Any) -> Any:
        reducer = aggregation._reducer
        if reducer and directive.updates and not reducer.merge.has_updates(directive.updates):
            reducer.plan_id = b""
        return apply_directive(aggregation, directive)


def plant_evaluation_replaces_metrics() -> None:
    """A newer evaluation supersedes all metrics of an earlier one, including those that it does not name."""

    @_wrap_function(score_reports, "is_superseded")
    def ignore_names(_: Any, report: Any, others: Any) -> bool:
        return any(other.version >= report.version for other in others)


def plant_prune_before_scores() -> None:
    """`keep_best` ranks and prunes a model without waiting for the members' scores."""

    @_wrap_function(BestModels, "_count_merges_after")
    def end_wait(count_merges: Any, best: Any, round_number: int) -> Any:
        return count_merges(best, round_number) * 1000


def plant_worst_model_kept() -> None:
    """`keep_best` ranks the models in the opposite direction."""

    @_wrap_function(BestModels, "add_entry")
    def swap_mode(add_entry: Any, best: Any, entry: Any, policy: Any) -> Any:
        return add_entry(
            best, entry, policy and msgspec.structs.replace(policy, mode="min" if policy.mode == "max" else "max")
        )


def plant_statistics_counted() -> None:
    """An update that changes only BatchNorm statistics counts toward `min_updates`."""

    @_wrap_function(contributions, "find_contributors")
    def ignore_matrices(_: Any, updates: Any, settings: Any) -> Any:
        return {update.signer for update in updates if update.distance}


def plant_earlier_sums_forgotten() -> None:
    """A site declares no earlier sum from the same base model."""
    _wrap_function(submission, "list_earlier_sums")(lambda *arguments: [])


PLANTED_BUGS: dict[str, Callable[[], None]] = {
    "vote_before_fsync": plant_vote_before_fsync,
    "model_without_fsync": plant_model_without_fsync,
    "difference_without_fsync": plant_difference_without_fsync,
    "base_pruned_early": plant_base_pruned_early,
    "difference_chain": plant_difference_chain,
    "wrong_member_set": plant_wrong_member_set,
    "stale_update_merged": plant_stale_update_merged,
    "chunk_from_old_list": plant_chunk_from_old_list,
    "needless_withholding": plant_needless_withholding,
    "wrong_matrix_distance": plant_wrong_matrix_distance,
    "wiped_voter_trusted": plant_wiped_voter_trusted,
    "rolled_back_disk_trusted": plant_rolled_back_disk_trusted,
    "rebooted_disk_trusted": plant_rebooted_disk_trusted,
    "copy_counted_as_reboot": plant_copy_counted_as_reboot,
    "accepted_entry_ignored": plant_accepted_entry_ignored,
    "statistics_counted": plant_statistics_counted,
    "earlier_sums_forgotten": plant_earlier_sums_forgotten,
    "sealed_list_unmasked": plant_sealed_list_unmasked,
    "evaluation_replaces_metrics": plant_evaluation_replaces_metrics,
    "prune_before_scores": plant_prune_before_scores,
    "worst_model_kept": plant_worst_model_kept,
}


@click.command()
@click.argument("name", type=click.Choice(list(PLANTED_BUGS)))
@click.argument("arguments", nargs=-1)
def run_with_bug(name: str, arguments: tuple[str, ...]) -> None:
    """Run `swarmledger ARGUMENTS` with the bug NAME planted. Put -- before the arguments."""
    from swarmledger.cli.main import main

    PLANTED_BUGS[name]()
    sys.argv = ["swarmledger", *arguments]
    main()


if __name__ == "__main__":
    run_with_bug()
