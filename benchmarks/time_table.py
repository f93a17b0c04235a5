"""Print where each round's time went, as Markdown: when the sites finished each phase, and how busy they were.

python -m benchmarks.close_round --link-mbit 24x100,40x30,8x10 --peers 72 --sample-activity --log-directory logs
python -m benchmarks.time_table logs

With several hosts, copy their log directories into one first. Their clocks must agree.
"""

import collections
import json
import math
import statistics
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path

from benchmarks.activity import Sample, read_samples
from benchmarks.phase_times import read_phase_times

_PHASES = ("started", "submitted", "uploaded", "reduced", "gathered", "stored", "committed", "adopted")
_STATES = ("link", "cores", "disk", "waiting for others")
_BUSY_FRACTION = 0.85

SiteTimes = Mapping[str, float]
"""When each site finished one phase for the last time."""


def _get_percentile(times: Iterable[float], fraction: float) -> float:
    ordered = sorted(times)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def _classify_sample(sample: Sample, link_bytes_per_second: float) -> str:
    """Return the first of `_STATES` that was saturated."""
    fractions = (
        max(sample.sent_bytes_per_second, sample.received_bytes_per_second) / link_bytes_per_second,
        max(sample.busiest_thread_fraction, sample.cpu_fraction + sample.stolen_cpu_fraction),
        sample.disk_fraction,
        1,
    )
    return next(state for state, fraction in zip(_STATES, fractions, strict=True) if fraction >= _BUSY_FRACTION)


def _print_table(header: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    header = list(header)
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def _print_phases(phases: Mapping[str, SiteTimes], sites_by_rate: Mapping[float, list[str]], origin: float) -> None:
    rows = []
    for phase in filter(phases.get, _PHASES):
        cells = []
        for sites in (phases[phase], *sites_by_rate.values()):
            times = [phases[phase][site] - origin for site in sites if site in phases[phase]]
            cells.append(" / ".join(f"{_get_percentile(times, part):.1f}" for part in (0.5, 0.9, 1) if times))
        rows.append([phase, *cells, max(phases[phase], key=phases[phase].get)])
    _print_table(["Half / 90% / last", "All", *(f"{rate:g} Mbit/s" for rate in sites_by_rate), "Last site"], rows)


def _print_activity(
    phases: Mapping[str, SiteTimes], sites_by_rate: Mapping[float, list[str]], samples: Mapping[str, list[Sample]]
) -> None:
    """A site counts from its submit call, until 90% of the sites with its link rate have the model."""
    rows = []
    for rate, sites in sites_by_rate.items():
        # The victim of a fault has no phases.
        end_times = [phases["gathered"].get(site, math.inf) for site in sites if site in phases["adopted"]]
        end_time = _get_percentile(end_times or [math.inf], 0.9)
        selected = [
            sample
            for site in sites
            for sample in samples[site]
            if phases["started"].get(site, math.inf) < sample.unix_time <= end_time
        ]
        if selected:
            mean, link_rate = Sample(*map(statistics.mean, zip(*selected, strict=True))), rate * 1e6 / 8
            counts = collections.Counter(_classify_sample(sample, link_rate) for sample in selected)
            fractions = [counts[state] / len(selected) for state in _STATES]
            fractions += [mean.sent_bytes_per_second / link_rate, mean.received_bytes_per_second / link_rate]
            fractions += [mean.cpu_fraction, mean.stolen_cpu_fraction, mean.disk_fraction]
            rows.append([f"{rate:g} Mbit/s", *(f"{fraction:.0%}" for fraction in fractions)])
    means = ("uplink", "downlink", "cores", "stolen", "disk")
    _print_table(["Sites", *(f"Bound by: {state}" for state in _STATES), *(f"Mean: {name}" for name in means)], rows)


def print_time_table(log_directory: Path) -> None:
    timeline = json.loads((log_directory / "timeline.json").read_text())
    sites_by_rate = collections.defaultdict(list)
    for site, rate in timeline["link_mbit"].items():
        sites_by_rate[rate].append(site)
    logs = {site: read_phase_times([log_directory / f"{site}.log"]) for site in timeline["link_mbit"]}
    samples = {site: read_samples(log_directory / f"{site}.activity") for site in logs}
    for description in timeline["rounds"]:
        phases = collections.defaultdict(dict, adopted=description["adoption_times"])
        for site in description["adoption_times"]:
            for phase, times in logs[site][description["round"]].items():
                phases[phase][site] = times[-1]
        print("Round {round} ({kind}): commit {commit_seconds:.1f} s, inclusion {inclusion:.0%}".format(**description))
        print()
        _print_phases(phases, sites_by_rate, description["origin_time"])
        _print_activity(phases, sites_by_rate, samples)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print_time_table(Path(sys.argv[1]))
