"""Operators that make overlapping, corrected, redundant and withdrawn requests about a few keys of `training`."""

import asyncio
import itertools
import random
from collections.abc import Iterator

from harness.request_rules import SettingsRequest, Values, find_unrequested_changes
from simulator.disk import is_injected_error
from simulator.loop import Violation
from simulator.site import Site
from simulator.study import Study
from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import SetSettings, compute_proposal_id
from swarmledger.peer.approvals import propose_change, withdraw_approval
from swarmledger.peer.peer import Peer

FIRST_REQUEST_SEED = 100_000
"""The schedules from this seed on have these operators."""
FIRST_CORRECTION_SEED = 200_000
"""From this seed on, the first site corrects one request and sends no other, while the others repeat its mistake."""

_KEYS = ("training.first", "training.second", "training.third")
_VALUES = (1, 2, 3)
_WITHDRAWAL_PROBABILITY = 0.2
_REPETITION_PROBABILITY = 0.75
_MAX_PAUSE_INTERVALS = 0.25
_MAX_MISTAKE_DELAY_INTERVALS = 8
# The operators must have ended within the timeout of the progress check's first goal.
_MAX_MISTAKE_DELAY_SECONDS = 300
_SPREAD_TIMEOUT_SECONDS = 60


class SettingsOperators:
    def __init__(self, study: Study) -> None:
        self._study = study
        self._checker = study.checker
        self._generator = random.Random(f"{study.schedule.seed}/requests")
        self._requests: dict[Site, list[SettingsRequest]] = {site: [] for site in study.sites}
        self._last_values: Values = {_KEYS[0]: _VALUES[0]}

    async def run_operator(self, site: Site) -> None:
        """Send one request at a time until the faults have ended."""
        interval_seconds = min(self._checker.state.settings.round_interval_seconds, 60)
        if self._study.schedule.seed >= FIRST_CORRECTION_SEED:
            await self._run_correction(site, interval_seconds)
            return
        while not self._study.is_healed:
            await self._run_request(site)
            await asyncio.sleep(self._generator.uniform(0, _MAX_PAUSE_INTERVALS) * interval_seconds)

    async def check_requests(self) -> None:
        """Require that each entry follows the requests, and that every member has the approvals that still stand."""
        changes = self._list_changes()
        for round_number in sorted({number for number, _ in changes}):
            keys = self._checker.member_keys[round_number - 1]
            requests = {site.name: items for site, items in self._requests.items() if site.key in keys}
            for message in find_unrequested_changes(round_number, requests, changes, len(keys) // 2 + 1):
                raise Violation("request", message)
        self._checker.counters["requested changes checked"] += len(changes)
        end_time = self._study.loop.now + _SPREAD_TIMEOUT_SECONDS
        while loss := next(itertools.chain(self._find_lost_approvals(), self._find_lost_corrections()), None):
            if self._study.loop.now > end_time:
                raise Violation("lost_approval", loss)
            await asyncio.sleep(1)

    def _list_changes(self) -> list[tuple[int, Values]]:
        return [
            (round_number, proposal.change.values)
            for round_number, entry in self._checker.entries.items()
            for proposal in entry.proposals
            if isinstance(proposal.change, SetSettings) and proposal.change.values.keys() <= set(_KEYS)
        ]

    def _find_lost_approvals(self) -> Iterator[str]:
        """An acknowledged approval stands until a request of its site, or an entry, concerns one of its keys."""
        changes, members = self._list_changes(), self._study.members
        for site in members:
            for index, request in enumerate(requests := self._requests[site]):
                later_values = [item.values for item in requests[index + 1 :]]
                later_values += [values for number, values in changes if number > request.first_round]
                is_concerned = any(request.values.keys() & values.keys() for values in later_values)
                if request.proposal_id and not (request.is_withdrawal or is_concerned):
                    for member in members:
                        approvers = member.peer.pending.approvers if member.peer else {}
                        if site.key not in approvers.get(bytes.fromhex(request.proposal_id), ()):
                            yield f"{member.name} lacks the approval of {request.values} by {site.name}"

    def _find_lost_corrections(self) -> Iterator[str]:
        """A correction outlasts the entries that apply what it has withdrawn."""
        study_id = self._checker.state.study_id
        applied = [
            (round_number, compute_proposal_id(study_id, proposal).hex(), proposal.change.values.keys())
            for round_number, entry in self._checker.entries.items()
            for proposal in entry.proposals
            if isinstance(proposal.change, SetSettings)
        ]
        for site in self._study.members:
            for index, request in enumerate(requests := self._requests[site]):
                keys = request.values.keys()
                ids = {
                    item for number, item, other_keys in applied if number > request.first_round and keys & other_keys
                }
                is_last = not any(keys & later.values.keys() for later in requests[index + 1 :])
                if request.proposal_id and ids and ids.issubset(request.withdrawn_ids) and is_last:
                    self._checker.counters["renewals checked"] += 1
                    for member in self._study.members:
                        approved = member.peer.pending.select_approved_by(site.key) if member.peer else {}
                        if SetSettings(request.values) not in [proposal.change for proposal in approved.values()]:
                            yield f"{member.name} lacks the renewal of {request.values} by {site.name}"

    async def _run_correction(self, site: Site, interval_seconds: float) -> None:
        """The other sites start at random times, so that any of the schedule's faults may precede their entry."""
        mistake, correction = {_KEYS[0]: _VALUES[0]}, {_KEYS[0]: _VALUES[1]}
        is_first = site is self._study.sites[0]
        if not is_first:
            delay_seconds = self._generator.uniform(1, _MAX_MISTAKE_DELAY_INTERVALS) * interval_seconds
            await asyncio.sleep(min(delay_seconds, _MAX_MISTAKE_DELAY_SECONDS))
        for values in (mistake, correction) if is_first else (mistake,):
            is_acknowledged = False
            while not (is_acknowledged or self._study.is_healed):
                await self._submit_request(site, request := SettingsRequest(values, False, self._checker.state.round))
                is_acknowledged = request.is_acknowledged
                await asyncio.sleep(_MAX_PAUSE_INTERVALS * interval_seconds)

    async def _run_request(self, site: Site) -> None:
        """Most requests repeat the previous one of any site, so that majorities form."""
        if site.peer is None or site.process is None:
            return
        generator, requests = self._generator, self._requests[site]
        if generator.random() >= _REPETITION_PROBABILITY:
            keys = generator.sample(_KEYS, generator.randint(1, 2))
            self._last_values = {key: generator.choice(_VALUES) for key in sorted(keys)}
        request = SettingsRequest(self._last_values, False, self._checker.state.round)
        approvals = [item for item in requests[-3:] if item.proposal_id]
        if approvals and generator.random() < _WITHDRAWAL_PROBABILITY:
            approval = generator.choice(approvals)
            request = SettingsRequest(approval.values, True, request.first_round, proposal_id=approval.proposal_id)
        await self._submit_request(site, request)

    async def _submit_request(self, site: Site, request: SettingsRequest) -> None:
        if (peer := site.peer) is None or site.process is None:
            return
        self._requests[site].append(request)
        task = self._study.loop.start_task(site.process, self._send_request(peer, request))
        await self._study.wait_until(lambda: task.done() or site.peer is not peer)
        request.last_round = min(request.last_round, self._checker.state.round)

    async def _send_request(self, peer: Peer, request: SettingsRequest) -> None:
        checker, change = self._checker, SetSettings(request.values)
        try:
            if request.proposal_id is None:
                checker.approvers[hash_value(change)].add(peer.key)
                response = await propose_change(peer, change)
            else:
                response = await withdraw_approval(peer, request.proposal_id)
        except Exception as error:
            if not isinstance(error, RequestError) and not is_injected_error(error):
                raise
            checker.counters["refused requests"] += 1
            return
        request.is_acknowledged, request.last_round = True, peer.history.state.round
        checker.counters[f"{'withdrawals' if request.is_withdrawal else 'requests'} answered {response['state']}"] += 1
        request.withdrawn_ids = response.get("withdrawn_proposal_ids", ())
        checker.counters["corrections"] += "withdrawn_proposal_ids" in response
        if response["state"] != "applied":
            request.proposal_id = response["proposal_id"]
            return
        expected = {key.removeprefix("training."): value for key, value in request.values.items()}
        if not any(
            expected.items() <= state.settings.training.items() for state in checker.states[request.first_round :]
        ):
            raise Violation("request", f"{peer.config.name} calls {request.values} applied, which is not in effect")
