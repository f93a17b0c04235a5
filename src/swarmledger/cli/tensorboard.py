"""`log --tensorboard`: one run per site, and one for the study's scores. The step is the round."""

import collections
import datetime
import hashlib
import itertools
import re
import sys
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.scores import Score
from swarmledger.site.site_rounds import EVALUATOR_OUTCOME, SiteRound
from swarmledger.text import escape_text

try:
    from tensorboard.compat.proto.event_pb2 import Event
    from tensorboard.summary.writer.record_writer import RecordWriter
except ImportError as error:
    raise SwarmLedgerError(f"--tensorboard needs `pip install 'swarmledger[tensorboard]'`: {error}") from error

_FILE_SUFFIX = ".swarmledger"
_UNSAFE_PATH_CHARACTER = re.compile(r'[/\\:*?"<>|]|^\.|\.$')
# At most 200 of a file name's 255 bytes.
_MAX_NAME_LENGTH = 50
_BATCH_EVENT_COUNT = 20_000


def write_runs(directory: Path, rows: Iterable[SiteRound], scores: Mapping[int, Mapping[str, Score]]) -> int:
    """Replace the event files of an earlier export, keep all other files, and return the number of runs."""
    outdated_paths = [
        path for run in ("study", "sites/*", "evaluators/*") for path in directory.glob(f"{run}/events.*{_FILE_SUFFIX}")
    ]
    file_name, events, runs = (
        f"events.out.tfevents.{time.time_ns()}{_FILE_SUFFIX}",
        _iterate_events(rows, scores),
        set(),
    )
    while batch := list(itertools.islice(events, _BATCH_EVENT_COUNT)):
        events_by_run: dict[str, list[bytes]] = collections.defaultdict(list)
        for run, content in batch:
            events_by_run[run].append(content)
        for run, contents in events_by_run.items():
            if run not in runs:
                runs.add(run)
                (directory / run).mkdir(parents=True, exist_ok=True)
                contents.insert(0, Event(wall_time=time.time(), file_version="brain.Event:2").SerializeToString())
            with (directory / run / file_name).open("ab") as file:
                for content in contents:
                    RecordWriter(file).write(content)
    for path in outdated_paths:
        path.unlink()
    return len(runs)


def _iterate_events(
    rows: Iterable[SiteRound], scores: Mapping[int, Mapping[str, Score]]
) -> Iterator[tuple[str, bytes]]:
    """Yield each encoded event with the name of its run. A reverted round keeps only the tags `update/*`."""
    times: dict[int, float] = {}
    reverted_rounds: set[int] = set()
    for row in rows:
        times[row.round] = datetime.datetime.fromisoformat(row.proposed_at).timestamp()
        scalars = {
            f"{group}/{name}": value for (group, name), value in row.values.items() if group != "base_model_metrics"
        }
        if row.reverted_by:
            reverted_rounds.add(row.round)
            scalars = {"update/reverted_by": row.reverted_by}
        fields = {"sample_count": row.sample_count, "step_count": row.step_count, "distance": row.distance}
        scalars |= {f"update/{name}": value for name, value in fields.items() if value is not None}
        parent = "evaluators" if row.outcome == EVALUATOR_OUTCOME else "sites"
        if row.outcome not in (None, EVALUATOR_OUTCOME):
            scalars["update/is_merged"] = row.outcome == "merged"
        yield f"{parent}/{_get_directory_name(row.member)}", _encode_event(row.round, times, scalars)
    for round_number in sorted((scores.keys() & times.keys()) - reverted_rounds):
        scalars = {f"evaluation/{name}": score.value for name, score in scores[round_number].items()}
        scalars |= {f"estimate_count/{name}": count for name, (_, count) in scores[round_number].items() if count}
        yield "study", _encode_event(round_number, times, scalars)


def _encode_event(round_number: int, times: Mapping[int, float], scalars: Mapping[str, float]) -> bytes:
    """An encoded event takes a fraction of the memory of its object."""
    values = [{"tag": escape_text(tag), "simple_value": float(value)} for tag, value in scalars.items()]
    return bytes(Event(step=round_number, wall_time=times[round_number], summary={"value": values}).SerializeToString())


def _get_directory_name(name: str) -> str:
    """Return `name` if it is a valid file name, and otherwise a similar one that no other name gets."""
    safe_name = _UNSAFE_PATH_CHARACTER.sub("_", escape_text(name))[:_MAX_NAME_LENGTH]
    # The locale's encoding may lack characters of another site's name.
    safe_name = safe_name.encode(encoding := sys.getfilesystemencoding(), "replace").decode(encoding).replace("?", "_")
    return name if safe_name == name else f"{safe_name}-{hashlib.sha256(name.encode()).hexdigest()[:8]}"
