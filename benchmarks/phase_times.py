"""Print when the peers reached each phase: the first, the median and the last, in seconds after the first submission.

SWARMLEDGER_LOG_LEVEL=DEBUG python -m benchmarks.close_round --peers 100 --log-directory logs
python -m benchmarks.phase_times logs
"""

import collections
import datetime
import re
import statistics
import sys
from collections.abc import Iterable
from pathlib import Path

_PHASES = (
    *("started", "submitted", "uploaded", "sealed", "copied", "saved", "released"),
    *("reduced", "gathered", "stored", "proposed", "voted", "decided", "committed"),
)
_PHASE_LINE = re.compile(rf"^(\S+ \S+) DEBUG round ([1-9]\d*): ({'|'.join(_PHASES)})", re.MULTILINE)


def read_phase_times(log_paths: Iterable[Path]) -> dict[int, dict[str, list[float]]]:
    """Return the Unix times at which the peers reached each phase of each round."""
    times: dict[int, dict[str, list[float]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    for path in log_paths:
        for timestamp, round_number, phase in _PHASE_LINE.findall(path.read_text()):
            times[int(round_number)][phase].append(datetime.datetime.fromisoformat(timestamp).timestamp())
    return times


def print_phase_times(log_directory: Path) -> None:
    for round_number, phases in sorted(read_phase_times(log_directory.glob("*.log")).items()):
        start_time = min(phases["submitted"], default=0.0)
        descriptions = []
        for phase in filter(phases.get, _PHASES):
            values = min(phases[phase]), statistics.median(phases[phase]), max(phases[phase])
            descriptions.append(f"{phase} " + "/".join(f"{value - start_time:.1f}" for value in dict.fromkeys(values)))
        print(f"round {round_number}: {', '.join(descriptions)}")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print_phase_times(Path(sys.argv[1]))
