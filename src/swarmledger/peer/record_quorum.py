"""Calls the members until enough of them have stored this site's records, or have reported on their own."""

import contextlib
import itertools
import math
from collections.abc import Callable, Mapping

from swarmledger import tuning
from swarmledger.ledger.settings import DEFAULT_MAX_GROUP_SIZE
from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import ProposalRecords, RecordReport, StoreRequest
from swarmledger.protocol.proposals import list_records
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Signal
from swarmledger.transport.rpc import Rpc, RpcError

Reports = Mapping[Key, RecordReport]

NO_RECORDS = ProposalRecords((), ())


class RecordQuorum:
    """`create_own_report` describes this peer, which has stored the records before a call."""

    def __init__(
        self,
        replica: Replica,
        rpc: Rpc,
        context: TaskContext,
        request_link: Callable[[Key, bool], None],
        create_own_report: Callable[[], RecordReport],
    ) -> None:
        self._replica = replica
        self._detector = replica.detector
        self._rpc = rpc
        self._context = context
        self._request_link = request_link
        self._create_own_report = create_own_report

    def has_majority(self, reports: Reports) -> bool:
        """A member that has seen an entry with other members counts only once this peer has committed that round."""
        state = self._replica.history.state
        return sum(report.membership_round <= state.round for report in reports.values()) >= state.members.majority

    async def collect_reports(self, records: ProposalRecords, is_sufficient: Callable[[Reports], bool]) -> Reports:
        """Return the reports of the current members that have stored `records`, after at most one failure timeout.

        The other online members get half of that time, so that they usually serve `records` once this returns.
        """
        detector, history, started_at = self._detector, self._replica.history, self._context.get_time()
        reports, active_keys, replied = dict[Key, RecordReport](), set[Key](), Signal()

        async def call_member(key: Key) -> None:
            with contextlib.suppress(RpcError):
                reports[key], _ = await self._rpc.call(key, StoreRequest(records), RecordReport)
            active_keys.remove(key)
            replied.notify()

        def select_reports() -> Reports:
            member_indices = history.state.members.indices
            return {key: report for key, report in reports.items() if key in member_indices}

        def get_remaining_seconds(seconds: float) -> float:
            return max(0.0, started_at + seconds - self._context.get_time())

        keys = self._select_first_keys()
        for _ in range(math.ceil(detector.timeout_seconds / detector.heartbeat_seconds)):
            reports[detector.key] = self._create_own_report()
            for key in keys:
                # A decision may have discarded the member's vote for other members since its report.
                is_report_due = key not in reports or reports[key].membership_round > history.state.round
                if is_report_due and key != detector.key and key not in active_keys:
                    active_keys.add(key)
                    self._context.tasks.start_task(call_member(key))
            wait_seconds = min(get_remaining_seconds(detector.timeout_seconds), detector.heartbeat_seconds)
            if await replied.wait_until(lambda: is_sufficient(select_reports()), wait_seconds):
                break
            keys = list(history.state.members.keys)
            self._dial_shared_relays()
        if list_records(records):
            wait_seconds = get_remaining_seconds(detector.timeout_seconds / 2)
            await replied.wait_until(lambda: active_keys.isdisjoint(detector.online), wait_seconds)
        reports[detector.key] = self._create_own_report()
        return select_reports()

    def _select_first_keys(self) -> list[Key]:
        """Return the leader, the online members, and further members with a route up to a majority and a margin."""
        members, online = self._replica.history.state.members, self._detector.online
        keys = dict.fromkeys([self._replica.election.expected_leader, *(key for key in online if key in members)])
        # Each site starts at its own index, so that all members get about equally many calls.
        index = members.indices.get(self._detector.key, 0)
        other_keys = (key for key in members.keys[index:] + members.keys[:index] if key not in keys)
        missing_count = max(0, members.majority + DEFAULT_MAX_GROUP_SIZE - len(keys))
        return [*keys, *itertools.islice(filter(self._replica.environment.has_route, other_keys), missing_count)]

    def _dial_shared_relays(self) -> None:
        """Only those are certain to have links to the outbound-only members."""
        environment = self._replica.environment
        keys = filter(environment.get_pending().get_address, self._replica.history.state.members.keys)
        for key in itertools.islice(filter(environment.has_route, keys), tuning.SHARED_RELAY_COUNT):
            self._request_link(key, True)
