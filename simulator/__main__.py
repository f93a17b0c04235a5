"""The command line: `python -m simulator --seeds 0:1000 --jobs 8`, and `--seed 17 --log` to replay one schedule."""

import collections
import sys
import time

import click

from simulator.planted_bugs import PLANTED_BUGS
from simulator.runner import run_seeds


def _parse_range(context: click.Context, parameter: click.Parameter, text: str | None) -> range:
    if text is None:
        return range(0)
    first, _, end = text.partition(":")
    if not (first.isdecimal() and end.isdecimal() and int(first) < int(end)):
        raise click.BadParameter(f"expected FIRST:END with FIRST below END, such as 0:1000, got {text!r}")
    return range(int(first), int(end))


@click.command()
@click.option("--seeds", "seed_range", metavar="FIRST:END", callback=_parse_range, help="Run FIRST up to END - 1.")
@click.option("--seed", "single_seeds", type=int, multiple=True, help="Run this seed. May be repeated.")
@click.option("--jobs", "job_count", type=click.IntRange(1), default=1, help="The number of parallel processes.")
@click.option("--log", "should_log", is_flag=True, help="Print the faults and the peers' logs with virtual times.")
@click.option("--consortium", "is_consortium", is_flag=True, help="Create studies and change members under faults.")
@click.option("--bug", "bug_name", type=click.Choice(list(PLANTED_BUGS)), help="Plant this bug first.")
def main(
    seed_range: range,
    single_seeds: tuple[int, ...],
    job_count: int,
    should_log: bool,
    is_consortium: bool,
    bug_name: str,
) -> None:
    """Run seeded fault schedules against the product's peers. The exit code is 1 if any schedule fails."""
    seeds = [*single_seeds, *seed_range]
    if not seeds:
        raise click.UsageError("pass --seeds FIRST:END or --seed SEED")
    if bug_name:
        PLANTED_BUGS[bug_name]()
    started_at, checksum = time.monotonic(), 0
    counters: collections.Counter[str] = collections.Counter()
    failed_seeds = collections.defaultdict(list)
    for result in run_seeds(seeds, job_count, should_log=should_log, is_consortium=is_consortium):
        counters += result.counters
        checksum ^= result.checksum
        if result.invariant is not None:
            failed_seeds[result.invariant].append(result.seed)
            print(f"seed {result.seed} failed: {result.invariant}: {result.message}", flush=True)
    for name, count in sorted(counters.items()):
        print(f"{count:12} {name}")
    for invariant, group in sorted(failed_seeds.items()):
        print(f"{invariant}: {len(group)} seeds: {' '.join(map(str, sorted(group)))}")
    failure_count, elapsed_seconds = sum(map(len, failed_seeds.values())), time.monotonic() - started_at
    print(f"{len(seeds)} schedules, {failure_count} failed, {elapsed_seconds:.1f} s, checksum {checksum:08x}")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
