import collections

import pytest

from swarmledger import tuning
from swarmledger.transfer.windows import BackfillWindow

REQUEST_BYTES = 16 * tuning.KIB


def simulate_window(bytes_per_second, reply_count=3000):
    """Return the window after each reply of a link that serves the requests in order."""
    window = BackfillWindow(REQUEST_BYTES)
    start_times = collections.deque()
    byte_counts = []
    for index in range(reply_count):
        now = index * REQUEST_BYTES / bytes_per_second
        if start_times:
            window.record_reply(REQUEST_BYTES, now - start_times.popleft(), 8 * tuning.MIB)
        while len(start_times) * REQUEST_BYTES < window.byte_count:
            start_times.append(now)
        byte_counts.append(window.byte_count)
    return byte_counts


@pytest.mark.parametrize("megabits_per_second", [3, 10, 30])
def test_backfill_queues_a_bounded_time_on_a_slow_link(megabits_per_second):
    bytes_per_second = megabits_per_second * 1e6 / 8
    queue_seconds = max(simulate_window(bytes_per_second)) / bytes_per_second
    assert tuning.MAX_BACKFILL_QUEUE_SECONDS < queue_seconds < 2.5 * tuning.MAX_BACKFILL_QUEUE_SECONDS


def test_backfill_gets_the_whole_window_of_a_fast_link():
    assert simulate_window(1e9 / 8)[-1] == 8 * tuning.MIB


def test_backfill_stays_small_on_a_link_that_drops_packets_instead_of_queueing():
    window = BackfillWindow(REQUEST_BYTES)
    for index in range(1000):
        is_retransmitted = index % 5 == 0
        window.record_reply(REQUEST_BYTES, 0.5 if is_retransmitted else 0.1, 8 * tuning.MIB)
        assert window.byte_count <= 8 * REQUEST_BYTES
