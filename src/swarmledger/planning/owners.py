"""Which members own chunks. The choice affects traffic only: the merged bytes do not depend on it."""

import collections
import heapq
import itertools
import math
import statistics
from collections.abc import Callable, Collection, Container, Iterable, Mapping

from swarmledger import tuning
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import FULL_OWNER_WEIGHT, StudyState
from swarmledger.protocol.deadlines import compute_median_link_rate
from swarmledger.protocol.failure_detector import Observation
from swarmledger.protocol.reports import Progress, Status


def can_own_chunks(status: Status, committed_round: int) -> bool:
    """A member that is one model behind qualifies, because the slower half is still gathering when a round opens."""
    has_base_model = status.model_round >= max(committed_round - 1, 0)
    return status.can_store_model and has_base_model and not (status.is_link_too_slow or status.has_faulty_kernels)


def compute_owner_weights(
    members: MemberSet,
    candidate_keys: Container[Key],
    online: Mapping[Key, Observation],
    has_address: Callable[[Key], bool],
    update_bytes: float = math.inf,
) -> bytes:
    """Return one weight per member, with which all owners of a group need about the same time."""
    is_small = update_bytes < tuning.MIN_WINDOW_BYTES
    similar_ratio = tuning.SMALL_UPDATE_SIMILAR_RATE_RATIO if is_small else tuning.SIMILAR_RATE_RATIO
    weights = bytearray(len(members))
    for group in map(members.get_group, range(members.group_count)):
        keys = [key for key in group if key in candidate_keys]
        ratios = _compute_rate_ratios([key for key in keys if has_address(key)] or keys, online, similar_ratio)
        load = _compute_fastest_load(ratios.values(), len(group))
        for key, ratio in ratios.items():
            weights[members.indices[key]] = max(0, round(FULL_OWNER_WEIGHT * (load * ratio - 1) / (load - 1)))
    return bytes(weights)


def _compute_rate_ratios(
    keys: Collection[Key], online: Mapping[Key, Observation], similar_ratio: float
) -> dict[Key, float]:
    """Return each link's rate relative to the fast links, which get 1. So do those without a rate."""
    rates = {key: rate for key in keys if (rate := online[key].progress.link_bytes_per_second)}
    fast_rate = sorted(rates.values(), reverse=True)[int(tuning.MIN_FAST_LINK_FRACTION * len(rates))] if rates else 1.0
    ratios = {key: rates.get(key, fast_rate) / fast_rate for key in keys}
    return {key: 1.0 if ratio >= similar_ratio else ratio for key, ratio in ratios.items()}


def _compute_fastest_load(ratios: Iterable[float], site_count: int) -> float:
    """Return how many updates a fast link carries in each direction, if every owner's load is proportional to its rate.

    An owner of the share s carries 1 + (`site_count` - 2) * s updates, and the shares add up to 1.
    """
    ratio_sums = enumerate(itertools.accumulate(sorted(ratios, reverse=True)), start=1)
    return min(((max(site_count - 2, 1) + count) / ratio_sum for count, ratio_sum in ratio_sums), default=math.inf)


def concentrate_weights(
    members: MemberSet, weights: bytes, leader: Key, online: Mapping[Key, Observation], update_bytes: int
) -> bytes:
    """In a large study, leave a small update to a few columns, because each owner costs every site two requests.

    The columns with the most weight own the chunks, and among equal ones those from that of `leader` on, so that the
    work and the leadership rotate. A group in which they have less than half of the full weight keeps all its owners.
    """
    group_count = members.group_count
    if group_count == 1 or len(members) <= tuning.MAX_SMALL_STUDY_MEMBER_COUNT:
        return weights
    width = len(members) // group_count
    rates = [seen.progress.link_bytes_per_second or math.inf for seen in online.values()]
    share_bytes = statistics.median_low(rates) * tuning.MAX_CONCENTRATION_SECONDS / width
    request_count = update_bytes / min(share_bytes, tuning.EFFICIENT_REQUEST_BYTES)
    column_count = math.ceil(max(request_count, tuning.MIN_OWNER_FRACTION * width, tuning.MIN_OWNER_COLUMN_COUNT))
    if 2 * column_count > width:
        return weights

    def sum_weights(column: int) -> int:
        return sum(weights[column * group_count : (column + 1) * group_count])

    first_column = members.indices.get(leader, 0) // group_count
    columns = heapq.nlargest(column_count, [(first_column + offset) % width for offset in range(width)], sum_weights)
    concentrated = bytearray(weights)
    for group_index in range(group_count):
        kept = [weight if column in columns else 0 for column, weight in enumerate(weights[group_index::group_count])]
        if 2 * sum(kept) >= FULL_OWNER_WEIGHT * column_count:
            concentrated[group_index::group_count] = kept
    return bytes(concentrated)


def find_slow_machines(state: StudyState, online: Mapping[Key, Observation], update_bytes: int) -> set[Key]:
    """Return the members whose last submission took unusually long, at most `MAX_SLOW_MACHINE_FRACTION` of them.

    Only those with fast links are compared, because the others own few chunks, which shortens their submissions.

    Every round waits for the slowest submission, and an owner's work would double it. Without that work a member's
    submission is shorter, so a member that owns no chunks must be nearly as fast as the median to get some again.

    A secure round also waits for every upload, so a submission that is shorter than its upload delays nothing. Nor
    does one that is shorter than the download of a majority with slower links.
    """
    members = state.members
    ratios = _compute_rate_ratios([key for key in online if key in members], online, tuning.SIMILAR_RATE_RATIO)
    progresses = {key: online[key].progress for key, ratio in ratios.items() if ratio == 1}
    seconds = {key: item.submit_seconds for key, item in progresses.items() if item.link_bytes_per_second}
    # With several groups, a moved chunk's partial sums need a relay. That pays only if the seal awaits the submission.
    if not seconds or (members.group_count > 1 and not state.settings.close_early):
        return set()
    median_seconds = statistics.median(seconds.values())
    median_rate = compute_median_link_rate(online.values()) or math.inf

    def is_slow(key: Key) -> bool:
        owner_seconds = seconds[key] * (1 if state.owner_weights[members.indices[key]] else 2)
        rate = progresses[key].link_bytes_per_second or math.inf
        if state.settings.secure_aggregation and owner_seconds < update_bytes / rate:
            return False
        if median_rate < tuning.SIMILAR_RATE_RATIO * rate and owner_seconds < update_bytes / median_rate:
            return False
        if not state.owner_weights[members.indices[key]]:
            return seconds[key] > median_seconds + tuning.RETURNING_OWNER_MARGIN_SECONDS
        min_seconds = median_seconds + tuning.MIN_SLOW_SUBMISSION_SECONDS
        return seconds[key] > max(tuning.SLOW_OWNER_FACTOR * median_seconds, min_seconds)

    max_count = int(tuning.MAX_SLOW_MACHINE_FRACTION * len(seconds))
    return set(heapq.nlargest(max_count, filter(is_slow, seconds), key=seconds.__getitem__))


class Owners:
    """The owner weights and exclusions of one round, by member index. An exclusion moves only that owner's chunks."""

    def __init__(self, members: MemberSet, weights: bytes, excluded: tuple[int, ...] = ()) -> None:
        self.weights = weights
        self.excluded = excluded
        self.indices = [index for index in range(len(members)) if weights[index] and index not in excluded]
        self.group_counts = collections.Counter(index % members.group_count for index in self.indices)
        self._members = members

    def exclude_owners(self, indices: Iterable[int]) -> "Owners":
        excluded = (*self.excluded, *indices)
        return self if excluded == self.excluded else Owners(self._members, self.weights, excluded)

    def move_chunks(
        self,
        delays: Mapping[int, float],
        sites: Mapping[int, Progress | None],
        update_bytes: int,
        missing_percents: Mapping[int, int],
    ) -> "Owners":
        """Exclude the owners whose delay, in seconds, exceeds the time that `sites` need to upload their chunks again.

        A group with one of `sites` keeps `MIN_OWNER_FRACTION` of its owners. An offline site has no `Progress`, and a
        move in its group loses its update, so that the whole merge is repeated. Of an owner in `missing_percents`, only
        that part is uploaded again.
        """
        group_count = self._members.group_count
        counts = self.group_counts.copy()
        moved: list[int] = []
        rates = (progress.link_bytes_per_second for progress in sites.values() if progress)
        upload_seconds = update_bytes / min(filter(None, rates), default=math.inf)
        # Peers without link rates share one machine. Many of them saturate it, so a lag says nothing about the owner,
        # and the members that inherit its chunks finish later. See journal/groups.md.
        if not upload_seconds and len(self._members) > tuning.MAX_SMALL_STUDY_MEMBER_COUNT:
            delays = {index: seconds for index, seconds in delays.items() if seconds == math.inf}
        groups = {index % group_count for index in sites}
        offline_groups = {index % group_count for index, progress in sites.items() if progress is None}
        for index in sorted(delays.keys() & self.indices, key=lambda index: (-delays[index], index)):
            group = index % group_count
            min_count = tuning.MIN_OWNER_FRACTION * sum(map(bool, self.weights[group::group_count]))
            is_removable = group not in groups or counts[group] - 1 >= min_count
            share_count = sum(missing_percents.get(owner, 100) for owner in (*moved, index)) / 100
            repeated_fraction = 1 if group in offline_groups else share_count / self.group_counts[group]
            if is_removable and delays[index] > repeated_fraction * upload_seconds:
                counts[group] -= 1
                moved.append(index)
        return self.exclude_owners(moved)


def assign_single_owners(members: MemberSet, candidate_keys: Container[Key], leader: Key) -> Owners:
    """Return one owner per group, in the leader's column if possible, because those are connected."""
    weights = bytearray(len(members))
    column = members.get_column(leader)
    for group in map(members.get_group, range(members.group_count)):
        if keys := [key for key in group if key in candidate_keys]:
            weights[members.indices[min(keys, key=lambda key: key not in column)]] = FULL_OWNER_WEIGHT
    return Owners(members, bytes(weights))
