"""The history: gzip-compressed JSON lines, one file for each start of an agent.

Every event reaches the operating system before `record` returns, so a killed agent loses at most a partial line.
Times are Unix times that ignore later steps of the wall clock, so a run may set that clock. README.md lists the event
types.
"""

import gzip
import json
import time
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Event = dict[str, Any]

# Smaller differences are taken as corrections of the wall clock, and followed.
MIN_CLOCK_STEP_SECONDS = 10
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class Clock:
    def __init__(self) -> None:
        self.boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)

    def restore_boot_time(self, record_directory: Path) -> None:
        """Keep the boot time of the first agent, because the wall clock may be wrong when a later one starts."""
        path = record_directory / f"boot-time-{BOOT_ID_PATH.read_text().strip()}"
        if content := path.exists() and path.read_text():
            self.boot_time = float(content)
        else:
            path.write_text(str(self.boot_time))

    def read_time_and_offset(self) -> tuple[float, float]:
        """Return the correct time, and the seconds by which the wall clock is ahead of it."""
        wall_time, correct_time = time.time(), self.boot_time + time.clock_gettime(time.CLOCK_BOOTTIME)
        if abs(wall_time - correct_time) < MIN_CLOCK_STEP_SECONDS:
            return wall_time, 0.0
        return correct_time, wall_time - correct_time


CLOCK = Clock()


class Recorder:
    def __init__(self, record_directory: Path, host_index: int) -> None:
        record_directory.mkdir(parents=True, exist_ok=True)
        CLOCK.restore_boot_time(record_directory)
        previous_paths = sorted(record_directory.glob(f"history-{host_index:03d}-*.jsonl.gz"))
        self.previous_events = read_events(previous_paths)
        self.file = gzip.GzipFile(
            record_directory / f"history-{host_index:03d}-{len(previous_paths):04d}.jsonl.gz", "xb"
        )
        self.host_index = host_index

    def record(self, event_type: str, **fields: Any) -> None:
        event = {"type": event_type, "host": self.host_index, "time": get_time(), **fields}
        self.file.write(json.dumps(event, separators=(",", ":")).encode() + b"\n")
        self.file.flush()


def get_time() -> float:
    return round(CLOCK.read_time_and_offset()[0], 4)


def read_events(paths: Iterable[Path]) -> list[Event]:
    """Return the events in time order. A file without a gzip trailer yields its complete lines."""
    events: list[Event] = []
    for path in paths:
        content = zlib.decompressobj(wbits=31).decompress(path.read_bytes())
        events.extend(json.loads(line) for line in content.split(b"\n")[:-1])
    return sorted(events, key=lambda event: event["time"])


def find_histories(directories: Iterable[Path]) -> list[Path]:
    return sorted({path.resolve() for directory in directories for path in directory.rglob("history-*.jsonl.gz")})
