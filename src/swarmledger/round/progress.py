"""What this peer still waits for in the sealed merge. The leader's planner reads it from the heartbeats."""

import collections
import itertools
from collections.abc import Iterable, Mapping

from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.protocol.reports import MergeProgress, compute_plan_id
from swarmledger.round.assignment import Assignment
from swarmledger.round.gather import Gather
from swarmledger.round.inputs import Inputs
from swarmledger.round.merge import Merge
from swarmledger.transfer.scheduler import Priority


def describe_merge_progress(
    members: MemberSet,
    key: Key,
    assignment: Assignment,
    inputs: Inputs,
    merge: Merge,
    gather: Gather,
) -> MergeProgress:
    sources = collections.defaultdict[Priority, list[Key]](list)
    awaited_sources = collections.defaultdict[Priority, list[Key]](list)

    def add_chunks(priority: Priority, chunk_sources: Mapping[int, Key], missing_indices: Iterable[int]) -> None:
        sources[priority] += chunk_sources.values()
        awaited_sources[priority] += map(chunk_sources.__getitem__, missing_indices)

    def count_missing_percent(priority: Priority) -> dict[int, int]:
        """Return a stage of `MergeProgress`, rounded up."""
        missing_counts = collections.Counter(awaited_sources[priority])
        return {
            members.indices[source]: -(-100 * missing_counts[source] // count)
            for source, count in collections.Counter(sources[priority]).items()
            if source != key
        }

    for fetch_spec in inputs.fetch_specs.values():
        add_chunks(fetch_spec.priority, fetch_spec.sources, fetch_spec.chunks.find_missing(fetch_spec.sources))
    if (gathered_indices := gather.get_gathered_indices(merge.difference)) is not None:
        missing_indices = itertools.filterfalse(gathered_indices.__contains__, assignment.gather_sources)
        add_chunks(Priority.COMBINED_CHUNKS, assignment.gather_sources, missing_indices)
    stages = Priority.UPDATES, Priority.PARTIAL_SUMS, Priority.COMBINED_CHUNKS
    updates, partial_sums, merged_chunks = map(count_missing_percent, stages)
    return MergeProgress(compute_plan_id(merge.list_id, *assignment.plan_inputs), updates, partial_sums, merged_chunks)
