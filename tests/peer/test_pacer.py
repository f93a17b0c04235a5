import asyncio
from types import SimpleNamespace

import pytest

from simulator.loop import VirtualLoop
from swarmledger.transfer.pacer import BACKFILL_RANK, Pacer, TokenBucket
from swarmledger.transport.rpc import BulkReply

CAPACITY_BYTES_PER_SECOND = 1_000_000


def measure_pace(backlog_bytes, is_live):
    """Return the pace as a fraction of the capacity, in virtual time. The path and a reply each have 100,000 bytes."""
    loop, times = VirtualLoop(), []
    link = SimpleNamespace(
        is_live=is_live, connection=SimpleNamespace(count_unacknowledged_bytes=lambda: backlog_bytes)
    )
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
