"""The options of `close_round`, and everything that all processes on all hosts derive from them."""

import argparse
import functools
import math
import random
import re
import sys
from dataclasses import dataclass
from pathlib import Path

from benchmarks.workload import Workload

DEFAULT_INTERVAL_SECONDS = 600
# A peer's limit for the full owner weight. It is not imported, because the drivers also run on earlier releases.
SIMILAR_RATE_RATIO = 2 / 3
# With continuous churn, a change must be applied within this many rounds, including that of its proposal.
MAX_CHANGE_ROUND_COUNT = 2
_LARGEST_SITE_SHARE = 0.52
_SAMPLE_COUNT_SPAN = 94
_MAX_SITES_WITH_OWN_BUFFERS = 64
_MAX_BUFFER_BYTES = 4 * 2**30
_SAMPLED_SITES_PER_HOST = 32
_EMULATED_HOST_COUNT = 20


@dataclass(frozen=True)
class Fault:
    round: int
    action: str
    target: str

    def is_victim(self, site_index: int, leader_index: int, peer_count: int, host_count: int) -> bool:
        """Sites are listed fastest first, so the first one that does not lead owns chunks."""
        if self.target.endswith("%"):
            return 100 * (peer_count - site_index) <= int(self.target[:-1]) * peer_count
        if self.target == "leader-host":
            host_count = host_count if host_count > 1 else _EMULATED_HOST_COUNT
            return site_index * host_count // peer_count == leader_index * host_count // peer_count
        return site_index == (leader_index if self.target == "leader" else int(leader_index == 0))


@dataclass(frozen=True)
class Churn:
    """In each of `join_rounds`, `site_count` spares are proposed. Their removal is due `member_round_count` later."""

    site_count: int
    join_rounds: range
    member_round_count: int

    @property
    def is_continuous(self) -> bool:
        return len(self.join_rounds) > 1

    def get_due_round(self, kind: str, spare_index: int) -> int:
        """Return the round in which the "join" or "removal" of a spare is due. `spare_index` counts from 0."""
        return self.join_rounds.start + spare_index // self.site_count + self.member_round_count * (kind == "removal")

    def count_due_changes(self, kind: str, last_round: int) -> int:
        delay = self.member_round_count * (kind == "removal")
        return self.site_count * len(self.join_rounds[: max(0, last_round - delay - self.join_rounds.start + 1)])


@dataclass(frozen=True)
class Scenario:
    peers: int
    parameters: int
    rounds: int
    spread_seconds: float
    training_seconds: float
    stragglers: float
    interval: float | None
    sample_counts: str
    compression: str
    secure_aggregation: bool
    program: Path | None
    step_scale: float
    seed: int
    link_mbit: list[float] | None
    faults: list[Fault]
    fault_delay_seconds: float
    churn: Churn | None
    batch_approvals: bool
    keep_last: int
    max_group_size: int | None
    hosts: list[str]
    host_index: int
    base_port: int
    directory: Path | None
    log_directory: Path | None
    sample_activity: bool
    timeout_seconds: float

    @property
    def is_synchronized(self) -> bool:
        return self.interval is None

    @property
    def local_sites(self) -> list[int]:
        return list_local_sites(self.peers, len(self.hosts), self.host_index)

    @property
    def local_spares(self) -> range:
        spare_count = self.churn.count_due_changes("join", self.rounds) if self.churn else 0
        return range(self.peers + self.host_index, self.peers + spare_count, len(self.hosts))

    @property
    def study_settings(self) -> dict[str, object]:
        settings = {
            "round_interval_seconds": self.interval
            or DEFAULT_INTERVAL_SECONDS + self.spread_seconds + self.training_seconds,
            "close_early": self.is_synchronized,
            "retention.keep_last": self.keep_last,
        }
        if self.compression != "lossless":
            settings["compression"] = self.compression
        if self.secure_aggregation:
            settings["secure_aggregation"] = True
        return settings | ({"max_group_size": self.max_group_size} if self.max_group_size else {})

    @functools.cached_property
    def workload(self) -> Workload:
        site_count = self.peers / len(self.hosts)
        is_large = site_count > _MAX_SITES_WITH_OWN_BUFFERS and site_count * 8 * self.parameters > _MAX_BUFFER_BYTES
        return Workload(self.parameters, self.step_scale, self.seed, shares_variants=is_large)

    @functools.cached_property
    def sampled_sites(self) -> range:
        """The sites that keep their downloads for checking. The others discard the bytes."""
        stride = self.peers // len(self.hosts) // _SAMPLED_SITES_PER_HOST if self.workload.shares_variants else 1
        return range(0, self.peers, stride)

    @functools.cached_property
    def site_sample_counts(self) -> list[int]:
        """If uneven, one site holds 52% of the samples. The sites are listed from the fastest link to the slowest."""
        if self.sample_counts == "equal":
            return [1000] * self.peers
        generator = random.Random(self.seed)
        counts = [round(100 * _SAMPLE_COUNT_SPAN ** generator.random()) for _ in range(self.peers - 1)]
        largest_count = max(1, round(sum(counts) * _LARGEST_SITE_SHARE / (1 - _LARGEST_SITE_SHARE)))
        if self.sample_counts == "descending":
            return sorted([largest_count, *counts], reverse=True)
        return [largest_count, *counts] if self.sample_counts == "largest-first" else [*counts, largest_count]

    def get_checked_blocks(self, site_index: int) -> list[int]:
        """Divide the model among the sampled sites. With faults two sites check each block, as one may be down."""
        if site_index not in self.sampled_sites:
            return []
        site_count, rank = len(self.sampled_sites), self.sampled_sites.index(site_index)
        copy_count = 2 if self.faults else 1
        # The surplus blocks start at the second site, because the first and the last may share a driver process.
        return [index for index in range(self.workload.block_count) if (rank - 1 - index) % site_count < copy_count]

    def get_stragglers(self, round_number: int) -> set[int]:
        generator = random.Random(f"stragglers {self.seed} {round_number}")
        return set(generator.sample(range(self.peers), round(self.stragglers * self.peers)))

    def get_lead_seconds(self, round_number: int, site_index: int) -> float:
        """Return how long before the round's last submission a site submits. The order changes every round."""
        order = random.Random(f"order {self.seed} {round_number}").sample(range(self.peers), self.peers)
        return self.spread_seconds * order[site_index] / max(1, self.peers - 1)

    def has_slowest_link(self, site_index: int) -> bool:
        """Return whether to time the site's upload. That needs deadlines, and a link too slow for a full share."""
        rates = self.link_mbit
        return bool(self.interval and rates) and rates[site_index] == rates[-1] < SIMILAR_RATE_RATIO * rates[0]

    def get_fault(self, round_number: int) -> Fault | None:
        return next((fault for fault in self.faults if fault.round == round_number), None)


def list_local_sites(peer_count: int, host_count: int, host_index: int) -> list[int]:
    return [index for index in range(peer_count) if index * host_count // peer_count == host_index]


def parse_link_rates(text: str) -> list[float]:
    """Parse `100` or `22x1000,14x100,4x30`."""
    rates = []
    for item in text.split(","):
        count, _, rate = item.rpartition("x")
        rates += [parse_positive_float(rate)] * parse_positive_integer(count or "1")
    return sorted(rates, reverse=True)


def parse_positive_integer(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected an integer of at least 1, got {text}")
    return int(text)


def parse_positive_float(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"expected a positive number, got {text}")
    return float(text)


def parse_fault(text: str) -> Fault:
    match text.split(":"):
        case [round_text, "kill" | "pause" | "cut" as action, target]:
            if re.fullmatch("leader|owner|leader-host|[1-4][0-9]%|[1-9]%", target):
                return Fault(parse_positive_integer(round_text), action, target)
    raise argparse.ArgumentTypeError(f"expected ROUND:kill|pause|cut:leader|owner|leader-host|1%..49%, got {text!r}")


def parse_churn(text: str) -> Churn:
    match [parse_positive_integer(field) for field in text.split(":")]:
        case [site_count]:
            return Churn(site_count, range(1, sys.maxsize), MAX_CHANGE_ROUND_COUNT)
        case [site_count, join_round, removal_round] if join_round < removal_round:
            return Churn(site_count, range(join_round, join_round + 1), removal_round - join_round)
    raise argparse.ArgumentTypeError(f"expected SITES or SITES:JOIN_ROUND:LATER_REMOVAL_ROUND, got {text!r}")


def add_shared_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that `close_round` and `gloo_all_reduce` have in common."""
    add = parser.add_argument
    add("--peers", type=parse_positive_integer, help="sites on all hosts; default: 40, or one per host")
    add("--parameters", type=parse_positive_integer, default=5_000_000, help="float32 values; default: %(default)s")
    add("--rounds", type=parse_positive_integer, default=6, help="including the first; default: %(default)s")
    add(
        "--link-mbit",
        type=parse_link_rates,
        help="RATE or COUNTxRATE,...; on one host each site gets a rate-limited network namespace (requires root); "
        "on several hosts it only states the rates, for the floor",
    )
    add("--hosts", type=lambda text: text.split(","), default=["127.0.0.1"], help="H0,H1,...; run once on each")
    add("--host-index", type=int, default=0, help="this machine's index in --hosts")
    add("--base-port", type=int, default=7000, help="uses the ports from BASE_PORT - 1 to BASE_PORT + 2 * PEERS")
    add("--timeout-seconds", type=parse_positive_float, default=300, help="for each step, in addition to its schedule")


def parse_shared_options(parser: argparse.ArgumentParser, arguments: list[str] | None) -> argparse.Namespace:
    options = parser.parse_args(arguments)
    host_count = len(options.hosts)
    options.peers = options.peers or (host_count if host_count > 1 else 40)
    if not 0 <= options.host_index < host_count:
        parser.error(f"--host-index must be from 0 to {host_count - 1}, got {options.host_index}")
    if options.peers < host_count:
        parser.error(f"--peers is {options.peers}, but --hosts lists {host_count} hosts")
    if options.link_mbit and len(options.link_mbit) == 1:
        options.link_mbit *= options.peers
    if options.link_mbit and len(options.link_mbit) != options.peers:
        parser.error(f"--link-mbit lists {len(options.link_mbit)} links, but --peers is {options.peers}")
    return options


def parse_scenario(description: str, arguments: list[str] | None = None) -> Scenario:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.close_round",
        description=description,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add_shared_options(parser)
    add = parser.add_argument
    add("--spread-seconds", type=float, default=0, help="spread the submissions evenly over this time")
    add("--training-seconds", type=float, default=0, help="idle time before each round without --interval")
    add("--interval", type=parse_positive_float, help="seconds between deadlines; trainers then use `seconds_left`")
    add("--stragglers", type=float, default=0, help="fraction of sites that miss each deadline; requires --interval")
    add(
        "--sample-counts",
        choices=["uneven", "largest-first", "descending", "equal"],
        default="uneven",
        help="uneven, the default: they span a factor of 94, and the site with the slowest link holds 52%% of all "
        "samples; largest-first: that site has the fastest link; descending: slower links have smaller sites",
    )
    add("--compression", choices=["lossless", "int8", "int4", "int2"], default="lossless", help="the study setting")
    add("--secure-aggregation", action="store_true", help="the study setting")
    add("--program", type=Path, help="the `swarmledger` program of another installation, to run its peers")
    add("--step-scale", type=parse_positive_float, default=0.01, help="noise / weight scale; default: %(default)s")
    add("--seed", type=int, default=0)
    add(
        "--fault",
        dest="faults",
        type=parse_fault,
        action="append",
        default=[],
        metavar="ROUND:kill|pause|cut:leader|owner|leader-host|PERCENT%",
        help="repeatable; undone once the other sites have adopted that round; cut requires root; one "
        f"host counts as {_EMULATED_HOST_COUNT} for leader-host; a percentage selects the last sites",
    )
    add(
        "--churn",
        type=parse_churn,
        metavar="SITES[:JOIN_ROUND:REMOVAL_ROUND]",
        help="sites without trainers join and are removed; without the rounds, SITES join in every round and are "
        f"removed {MAX_CHANGE_ROUND_COUNT} rounds later; every founder approves one by one; requires --interval",
    )
    add("--batch-approvals", action="store_true", help="each founder approves the churn of a round in one request")
    add("--fault-delay-seconds", type=float, default=0.1, help="after the last submission starts; default: %(default)s")
    add("--keep-last", type=parse_positive_integer, default=1, help="models that a peer retains; default: %(default)s")
    add("--max-group-size", type=parse_positive_integer, help="the study setting; default: the product's")
    add("--directory", type=Path, help="parent of the temporary site directories; default: the system's")
    add("--log-directory", type=Path, help="keep the peers' logs here")
    add("--sample-activity", action="store_true", help="add the input of `time_table` to --log-directory")
    scenario = Scenario(**vars(parse_shared_options(parser, arguments)))
    if problem := _find_problem(scenario):
        parser.error(problem)
    return scenario


def _find_problem(scenario: Scenario) -> str | None:
    fault_rounds = [fault.round for fault in scenario.faults]
    if min(scenario.spread_seconds, scenario.training_seconds, scenario.fault_delay_seconds, scenario.seed) < 0:
        return "--spread-seconds, --training-seconds, --fault-delay-seconds and --seed must not be negative"
    if not 0 <= round(scenario.stragglers * scenario.peers) < scenario.peers:
        return f"--stragglers must be a fraction that leaves at least one site, got {scenario.stragglers}"
    if scenario.sample_activity and not (scenario.log_directory and scenario.link_mbit):
        return "--sample-activity requires --log-directory and --link-mbit"
    if scenario.stragglers and scenario.is_synchronized:
        return "--stragglers requires --interval"
    if scenario.batch_approvals and not scenario.churn:
        return "--batch-approvals requires --churn"
    if churn := scenario.churn:
        if scenario.is_synchronized or scenario.link_mbit:
            return "--churn requires --interval, and does not support --link-mbit"
        if (removal_round := churn.get_due_round("removal", 0)) > scenario.rounds:
            return f"--churn removes sites in round {removal_round}, but --rounds is {scenario.rounds}"
    if len(set(fault_rounds)) < len(fault_rounds) or max(fault_rounds, default=0) > scenario.rounds:
        return f"--fault rounds must be distinct and at most {scenario.rounds}, got {fault_rounds}"
    if scenario.faults and scenario.peers < 3:
        return f"--fault requires at least 3 peers, got {scenario.peers}"
    can_cut = scenario.link_mbit if len(scenario.hosts) == 1 else len(set(scenario.hosts)) == scenario.peers
    if any(fault.action == "cut" for fault in scenario.faults) and not can_cut:
        return "--fault ROUND:cut requires --link-mbit on one host, or one machine for each peer"
    return None
