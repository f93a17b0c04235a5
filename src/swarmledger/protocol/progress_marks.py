"""Progress is a high-water mark: work that is repeated, and a member that comes and goes, add nothing to it."""

from collections.abc import Hashable, Iterable, Mapping

from swarmledger.ledger.signing import Key
from swarmledger.protocol.failure_detector import Observation


class ProgressMarks:
    """`total` is the sum of the highest count that each counter has had."""

    def __init__(self) -> None:
        self.total = 0
        self._marks: dict[Hashable, int] = {}

    def record_counts(self, counts: Iterable[tuple[Hashable, int]]) -> bool:
        """Take (counter ID, count) pairs, and return whether `total` has risen."""
        previous_total = self.total
        for counter_id, count in counts:
            if (increase := count - self._marks.get(counter_id, 0)) > 0:
                self._marks[counter_id] = count
                self.total += increase
        return self.total > previous_total

    def record_reports(self, online: Mapping[Key, Observation], committed_round: int) -> bool:
        """Record the chunk counts of the peers in the round after `committed_round`. A new process starts at 0."""
        return self.record_counts(
            (seen.process_id + key, seen.progress.processed_chunk_count)
            for key, seen in online.items()
            if seen.status.committed_round == committed_round
        )
