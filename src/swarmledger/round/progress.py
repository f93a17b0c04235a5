"""What this peer still waits for in the sealed merge. The leader's planner reads it from the heartbeats."""

import itertools
from collections.abc import Container, Iterable, Mapping

from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import MergeProgress, compute_plan_id, count_missing_percent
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
    def list_chunks(sources: Mapping[int, Key], held_chunks: Container[int]) -> Iterable[tuple[int, bool]]:
        return (
            (members.indices[source], index not in held_chunks) for index, source in sources.items() if source != key
        )

    stages: dict[Priority, list[Iterable[tuple[int, bool]]]] = {priority: [] for priority in Priority}
    for fetch_spec in inputs.fetch_specs.values():
        stages[fetch_spec.priority].append(list_chunks(fetch_spec.sources, fetch_spec.chunks))
    if (gathered_indices := gather.get_gathered_indices(merge.difference)) is not None:
        stages[Priority.COMBINED_CHUNKS].append(list_chunks(assignment.gather_sources, gathered_indices))
    updates, partial_sums, merged_chunks = (
        count_missing_percent(itertools.chain.from_iterable(stages[priority]))
        for priority in (Priority.UPDATES, Priority.PARTIAL_SUMS, Priority.COMBINED_CHUNKS)
    )
    return MergeProgress(compute_plan_id(merge.list_id, *assignment.plan_inputs), updates, partial_sums, merged_chunks)
