import asyncio
import random
from types import SimpleNamespace

import pytest

from simulator.loop import VirtualLoop
from swarmledger.transfer.pacer import BACKFILL_RANK, Pacer, TokenBucket
from swarmledger.transport.links import Link
from swarmledger.transport.rpc import BulkReply

CAPACITY_BYTES_PER_SECOND = 1_000_000


def measure_pace(backlog_bytes, is_live):
    """Return the pace as a fraction of the capacity, in virtual time. The path and a reply each have 100,000 bytes."""
    loop, times = VirtualLoop(), []
    connection = SimpleNamespace(count_unacknowledged_bytes=lambda: backlog_bytes, sent_byte_count=0, is_loopback=False)
    link = Link(connection, 0.0, is_live=is_live)
    links = SimpleNamespace(round_trip_seconds=0.06, by_key={b"owner": link})

    async def send_chunks():
        pacer = Pacer(SimpleNamespace(capacity=CAPACITY_BYTES_PER_SECOND), links)
        for index in range(101):
            await pacer.acquire_send_budget(index, CAPACITY_BYTES_PER_SECOND / 10)
            times.append(asyncio.get_running_loop().time())

    loop.run_simulation(send_chunks())
    return 10 / (times[-1] - times[0])


@pytest.mark.parametrize(
    ("backlog_bytes", "is_live", "expected_pace"),
    [(150_000, True, 1.25), (200_000, True, 1.0), (400_000, True, 0.5), (10**9, True, 0.25), (10**9, False, 1.25)],
)
def test_pace_falls_with_the_backlog_of_live_links(backlog_bytes, is_live, expected_pace):
    assert measure_pace(backlog_bytes, is_live) == pytest.approx(expected_pace, rel=0.01)


def measure_send_times(replies):
    """Return when each (rank, expected bytes, actual bytes) of `replies` is sent, if all are requested at once."""
    links = SimpleNamespace(round_trip_seconds=0.06, by_key={})
    times = {}

    async def send_reply(pacer, number, rank, expected_bytes, actual_bytes):
        async def produce_reply():
            return None, bytes(actual_bytes)

        reply = await pacer.pace_reply(BulkReply(produce_reply), rank, expected_bytes)
        await reply.produce()
        times[number] = asyncio.get_running_loop().time()

    async def send_replies():
        pacer = Pacer(SimpleNamespace(capacity=CAPACITY_BYTES_PER_SECOND), links)
        await asyncio.gather(*(send_reply(pacer, number, *reply) for number, reply in enumerate(replies)))

    VirtualLoop().run_simulation(send_replies())
    return [times[number] for number in range(len(replies))]


def test_replies_leave_by_rank_and_then_in_the_order_of_their_requests():
    times = measure_send_times([(rank, 100_000, 100_000) for rank in (0, 2, 1, 2, 1)])
    assert sorted(range(5), key=times.__getitem__) == [0, 2, 4, 1, 3]


@pytest.mark.parametrize("expected_bytes", [50_000, 100_000, 400_000])
def test_pace_follows_the_actual_size_of_the_replies(expected_bytes):
    times = measure_send_times([(0, expected_bytes, 100_000)] * 101)
    assert 10 / (times[-1] - times[0]) == pytest.approx(1.25, rel=0.01)


def measure_send_order(create_replies):
    """`create_replies` gets three pacers, of which the last knows no capacity, and returns the replies."""
    links, order = SimpleNamespace(round_trip_seconds=0.06, by_key={}), []

    async def send_reply(pacer, name, rank, byte_count, delay_seconds=0):
        await asyncio.sleep(delay_seconds)
        await pacer.acquire_send_budget(rank, byte_count)
        order.append(name)

    async def send_replies():
        bucket, capacities = TokenBucket(), (CAPACITY_BYTES_PER_SECOND, CAPACITY_BYTES_PER_SECOND, 0)
        pacers = (Pacer(SimpleNamespace(capacity=value), links, bucket) for value in capacities)
        await asyncio.gather(*(send_reply(*reply) for reply in create_replies(*pacers)))

    VirtualLoop().run_simulation(send_replies())
    return "".join(order)


def test_studies_get_equal_shares_and_the_backfill_the_rest():
    def create_replies(first, second, third):
        return 8 * [(first, "a", 0, 50_000)] + 4 * [(second, "b", 9, 100_000)] + [(third, "c", BACKFILL_RANK, 1)]

    assert measure_send_order(create_replies) == "abaabaabaabac"


def test_study_that_was_idle_goes_first_for_a_bounded_number_of_bytes():
    def create_replies(first, second, _):
        return 20 * [(first, "a", 0, 1_000_000)] + 8 * [(second, "b", 9, 1_000_000, 7.6)]

    assert measure_send_order(create_replies) == 10 * "a" + 6 * "b" + "abab" + 8 * "a"


class ModelLink:
    """A link with one queue, and its connection. A proxy acknowledges up to `proxy_bytes` of that queue."""

    is_live, is_loopback = True, False

    def __init__(self, rate, round_trip_seconds, proxy_bytes):
        self.connection, self.sent_byte_count, self.free_at, self.longest_delay = self, 0, 0.0, 0.0
        self._rate, self._round_trip_seconds, self._proxy_bytes = rate, round_trip_seconds, proxy_bytes
        self._loop, self._acknowledgments = asyncio.get_running_loop(), []

    def send_reply(self, byte_count):
        now = self._loop.time()
        self.longest_delay = max(self.longest_delay, self.free_at - now)
        self.free_at = max(self.free_at, now) + byte_count / self._rate
        self.sent_byte_count += byte_count
        self._acknowledgments.append((self.free_at + self._round_trip_seconds, byte_count))

    def count_unacknowledged_bytes(self):
        now = self._loop.time()
        counts = (min(count, (time - now) * self._rate) for time, count in self._acknowledgments if time > now)
        return max(0, sum(counts) - self._proxy_bytes)

    def request_delivery_confirmation(self, now, on_delivery):
        self._loop.call_at(max(self.free_at, now) + self._round_trip_seconds, on_delivery)


def measure_upload(capacity, link_rate, round_trip_seconds, reply_bytes, reply_count, proxy_bytes=0, max_lag_seconds=0):
    """Return the duration of an upload, and the longest delay in the link's queue.

    The pacer's timers are up to `max_lag_seconds` late.
    """
    generator, results = random.Random(0), []

    async def send_chunks():
        loop, link = asyncio.get_running_loop(), ModelLink(link_rate, round_trip_seconds, proxy_bytes)
        started_at, bucket = loop.time(), TokenBucket()
        bucket._loop = SimpleNamespace(
            time=loop.time,
            call_at=lambda time, callback: loop.call_at(time + generator.uniform(0, max_lag_seconds), callback),
        )
        links = SimpleNamespace(round_trip_seconds=round_trip_seconds, by_key={b"owner": link})
        pacer = Pacer(SimpleNamespace(capacity=capacity), links, bucket)
        for index in range(reply_count):
            await pacer.acquire_send_budget(index, reply_bytes)
            link.send_reply(reply_bytes)
        results.extend((link.free_at - started_at, link.longest_delay))

    VirtualLoop().run_simulation(send_chunks())
    return results


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.08])
@pytest.mark.parametrize("reply_bytes", [2**16, 2**19])
@pytest.mark.parametrize("capacity", [125, 1e5, 1e7], ids=["heartbeat_rate", "outage", "correct"])
def test_pace_rises_above_a_low_estimate_and_keeps_the_queue_short(capacity, reply_bytes, round_trip_seconds):
    link_rate, byte_count = 1e7, 2**27
    seconds, delay = measure_upload(capacity, link_rate, round_trip_seconds, reply_bytes, byte_count // reply_bytes)
    # A reply that takes most of a round trip looks like a queue, so the pace may end near half of the link's rate.
    assert seconds < byte_count / link_rate * (1.02 if capacity == link_rate else 2.5)
    assert delay < (0.1 if capacity == link_rate else 0.3)


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.08])
@pytest.mark.parametrize("capacity", [125, 4e6], ids=["heartbeat_rate", "correct"])
def test_proxy_that_hides_its_queue_raises_no_pace_above_the_link(capacity, round_trip_seconds):
    """At the highest pacing gain, a fifth of the upload is still queued at its end."""
    link_rate, byte_count = 4e6, 2**25
    seconds, delay = measure_upload(capacity, link_rate, round_trip_seconds, 2**16, 2**9, proxy_bytes=byte_count)
    assert seconds < byte_count / link_rate + (0.01 if capacity == link_rate else 5)
    assert delay < byte_count / link_rate * 0.21


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.08])
@pytest.mark.parametrize(("proxy_bytes", "max_lag_seconds"), [(2**21, 0), (0, 0.05), (0, 0.2), (2**21, 0.05)])
def test_correct_estimate_keeps_the_queue_short_with_a_proxy_or_late_timers(
    proxy_bytes, max_lag_seconds, round_trip_seconds
):
    link_rate = 4e6
    _, delay = measure_upload(link_rate, link_rate, round_trip_seconds, 2**16, 2**9, proxy_bytes, max_lag_seconds)
    assert delay < proxy_bytes / link_rate + 0.12
