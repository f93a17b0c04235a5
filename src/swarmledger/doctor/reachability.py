"""Whether this site and each member can connect, in both directions where that can be known."""

import asyncio
import contextlib
import signal
from collections.abc import Collection
from typing import NamedTuple

from swarmledger.doctor.checks import Inspection, Outcome, Target
from swarmledger.doctor.probes import Prober, ProbeResult, answer_probes
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.site.directory import Site
from swarmledger.transport.frames import find_mismatch
from swarmledger.transport.proxy import Proxy
from swarmledger.transport.tls import TlsNetwork

_MAX_CONCURRENT_PROBES = 128
_RETRY_SECONDS = 1.0


class Reachability(NamedTuple):
    """`outbound` is whether this site can dial the member, and `inbound` the reverse. None means unknown."""

    name: str
    address: str | None
    outcome: Outcome
    outbound: bool | None
    inbound: bool | None
    message: str


async def check_members(
    site: Site, inspection: Inspection, timeout_seconds: float, listen_seconds: float | None
) -> list[Reachability]:
    test = _ConnectionTest(inspection, site.config.get_proxy(), timeout_seconds)
    if listen_seconds is None or site.config.listen is None:
        await test.run(listen_seconds)
    elif inspection.is_running:
        raise SwarmLedgerError("the running peer already answers probes; omit --listen")
    else:
        network = TlsNetwork(site.read_private_key(), site.config.resolve_listen_address())
        keys = {member.key for member in inspection.members}
        async with answer_probes(network, inspection.study_id, keys, timeout_seconds) as test.callers:
            await test.run(listen_seconds)
    return test.describe_targets()


class _ConnectionTest:
    def __init__(self, inspection: Inspection, proxy: Proxy | None, timeout_seconds: float) -> None:
        self.callers: Collection[bytes] | None = None
        """The keys that have connected, if this process listens."""
        self._inspection = inspection
        self._proxy = proxy
        self._prober = Prober(inspection.key, proxy, timeout_seconds)
        self._results: dict[Target, ProbeResult] = {}
        self._slots = asyncio.Semaphore(_MAX_CONCURRENT_PROBES)

    async def run(self, retry_seconds: float | None) -> None:
        """Probe once. Then retry for `retry_seconds`, until every direction works or SIGINT arrives."""
        await self._probe_failed_targets()
        if retry_seconds is not None:
            task = asyncio.create_task(self._retry_probes())
            asyncio.get_running_loop().add_signal_handler(signal.SIGINT, task.cancel)
            with contextlib.suppress(TimeoutError, asyncio.CancelledError):
                await asyncio.wait_for(task, retry_seconds)

    def describe_targets(self) -> list[Reachability]:
        callers = {format_fingerprint(key) for key in self.callers or ()}
        return [self._describe_target(target, target.fingerprint in callers) for target in self._inspection.targets]

    async def _retry_probes(self) -> None:
        while not self._inspection.targets or any(
            item.outbound is False or (self.callers is not None and not item.inbound)
            for item in self.describe_targets()
        ):
            await asyncio.sleep(_RETRY_SECONDS)
            await self._probe_failed_targets()

    async def _probe_failed_targets(self) -> None:
        async def probe_target(target: Target, address: str) -> None:
            async with self._slots:
                self._results[target] = await self._prober.probe_address(address)

        targets = [
            target for target in self._inspection.targets if self._results.get(target, ProbeResult()).hello is None
        ]
        await asyncio.gather(*(probe_target(target, target.address) for target in targets if target.address))

    def _describe_target(self, target: Target, has_called: bool) -> Reachability:
        result = self._results.get(target)
        inbound = True if has_called or target.link == "inbound" else None
        outbound = None if result is None else result.hello is not None
        outcome, message = self._evaluate_target(target, result, bool(inbound))
        return Reachability(target.name, target.address, outcome, outbound, inbound, message)

    def _evaluate_target(self, target: Target, result: ProbeResult | None, has_inbound: bool) -> tuple[Outcome, str]:
        if result is None:
            if has_inbound or target.link:
                return "ok", "it only dials out, and " + ("has connected" if has_inbound else "a relay reaches it")
            # Members do not dial a joiner before its approval.
            is_member = any(member.key == self._inspection.key for member in self._inspection.members)
            is_expected = (self._inspection.is_running and is_member) or self.callers is not None
            return "failed" if is_expected else "unknown", "it only dials out, and has not connected"
        if result.hello is None:
            if has_inbound or target.link:
                route = "it connects to this site" if has_inbound else f"the peer's route to it is: {target.link}"
                return "warning", f"{result.error}, but {route}; check its listen address and the firewalls"
            if result.is_refused:
                return "failed", result.error
            return "failed", f"{result.error}; start its peer or `swarmledger doctor --listen`, or open the firewalls"
        if (fingerprint := format_fingerprint(result.remote_key)) != target.fingerprint:
            return "failed", f"the address answers with another key, {fingerprint}; expected {target.fingerprint}"
        # Before `join`, either end has no study to compare.
        study_id = self._inspection.study_id if self._inspection.study_id and result.hello.study_id else None
        if mismatch := find_mismatch(result.hello, study_id or result.hello.study_id):
            return "failed", mismatch
        if result.drops_large_packets:
            return "failed", (
                "small packets pass, but large ones are lost (an MTU black hole); lower the MTU of the interface or "
                "the VPN, clamp the TCP MSS, or let the firewalls pass ICMP"
            )
        if self.callers is not None and not has_inbound:
            return "warning", "reachable, but it has not connected to this site; check the inbound firewall here"
        route = f" through the proxy {self._proxy.address}" if self._proxy else ""
        return "ok", f"{'a listening doctor' if result.is_doctor else 'its peer'} answers{route}"
