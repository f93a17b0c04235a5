"""What must happen after all faults have ended."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any

from simulator.faults import FaultInjector
from simulator.loop import Violation
from simulator.operators import apply_change
from simulator.schedule import Fault
from simulator.site import Site
from simulator.stored_models import holds_model
from simulator.study import POLL_SECONDS, Study
from simulator.trainer import download_model
from swarmledger.errors import RequestError
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.peer.view import create_view, get_peer_state
from swarmledger.storage.models import CorruptModelError

_CATCH_UP_ROUND_COUNT = 3
# A delayed frame or a stalled disk job persists for up to this long after its fault.
_DRAIN_SECONDS = 8
# A goal may wait for dial timeouts, failure detection and several elections, and then for a few rounds.
_GOAL_TIMEOUT_SECONDS = 60
_GOAL_TIMEOUT_INTERVALS = 6


class ProgressChecker:
    def __init__(self, study: Study) -> None:
        self._study = study
        self._checker = study.checker
        self._lagging_sites: dict[Site, int | None] = dict.fromkeys(study.members)
        """The members that are not current yet, with the latest round when they first reached a majority."""
        self._drained_at = study.loop.now + _DRAIN_SECONDS

    async def check_progress(self, change_tasks: list[asyncio.Task[Any]]) -> None:
        study = self._study
        await self._require_goal("changes", lambda: all(task.done() for task in change_tasks))
        await self._require_goal("trust", lambda: all(map(self._is_trusted, study.members)))
        first_round = self._checker.state.round + 1
        await self._require_goal("full_round", lambda: self._has_full_round(first_round))
        await self._require_goal("catch_up", lambda: not self._lagging_sites)
        await self._require_goal(
            "entries", lambda: all(site.peer and site.peer.history.is_complete for site in study.members)
        )
        readers = [
            study.loop.start_task(site.process, self._read_retained_models(site))
            for site in study.members
            if site.process
        ]
        await self._require_goal("backfill", lambda: all(task.done() for task in readers))
        await self._check_evaluations()
        if study.schedule.lasting_fault is not None:
            # An entry that was accepted during the faults may have superseded a running data directory since the
            # first check. Its member counts as faulty until it votes again, and the lasting fault must be the only one.
            await self._require_goal("trust", lambda: all(map(self._is_trusted, study.members)))
            await self._check_degraded_progress(study.schedule.lasting_fault)
        if study.schedule.should_finish:
            finishing = asyncio.ensure_future(apply_change(study, SetLifecycle("finish")))
            await self._require_goal("finish", lambda: finishing.done() and all(map(_is_finished, study.members)))

    async def _check_evaluations(self) -> None:
        study, requests = self._study, self._study.evaluations.list_acknowledged()

        def find_loss() -> str | None:
            peers = (site.peer for site in study.members if site.peer)
            return next((loss for peer in peers for loss in study.evaluations.find_lost_metrics(peer, requests)), None)

        try:
            await self._require_goal("evaluations", lambda: find_loss() is None)
        except Violation as violation:
            if (loss := find_loss()) and violation.invariant == "progress_evaluations":
                raise Violation("lost_evaluation", loss) from violation
            raise
        self._checker.counters["acknowledged evaluations read back"] += len(requests)

    async def _check_degraded_progress(self, fault: Fault) -> None:
        """Require merged rounds while a minority stays faulty, or while members need relays."""
        state = self._checker.state
        member_count = len(state.members)
        if member_count < 3 or state.min_updates == member_count:
            return
        # In a ring, a member reaches four others: its neighbors, and theirs.
        if fault.kind == "ring" and (member_count > 5 or len(self._study.sites) > member_count):
            return
        steps = await FaultInjector(self._study, fault).start_lasting_fault()
        first_round = self._checker.state.round + 2
        await self._require_goal(f"under_{fault.kind}", lambda: self._checker.state.round > first_round)
        list(steps)

    async def _require_goal(self, goal: str, predicate: Callable[[], bool]) -> None:
        loop, interval_seconds = self._study.loop, self._checker.state.settings.round_interval_seconds
        timeout_seconds = _GOAL_TIMEOUT_SECONDS + _GOAL_TIMEOUT_INTERVALS * interval_seconds
        deadline = loop.now + timeout_seconds
        while not predicate():
            self._check_catch_up()
            if loop.now > deadline:
                sites = "\n".join(map(_describe_site, self._study.active_sites))
                raise Violation(f"progress_{goal}", f"not reached within {timeout_seconds:.0f} s\n{sites}")
            await asyncio.sleep(POLL_SECONDS * min(interval_seconds, 2))

    def _check_catch_up(self) -> None:
        state = self._checker.state
        for site, first_round in list(self._lagging_sites.items()):
            peer = site.peer
            if site.key not in state.members or (peer and peer.store.newest_round == state.round):
                del self._lagging_sites[site]
            elif (
                first_round is None
                and peer
                and peer.replica.quorum.has_quorum
                and self._study.loop.now > self._drained_at
            ):
                self._lagging_sites[site] = state.round
            elif first_round is not None and state.round > first_round + _CATCH_UP_ROUND_COUNT:
                raise Violation("progress_three_rounds", f"behind round {state.round}: {_describe_site(site)}")

    def _is_trusted(self, site: Site) -> bool:
        return site.peer is not None and self._checker.state.is_trusted(
            site.key, site.peer.replica.voter.state.incarnation
        )

    def _has_full_round(self, first_round: int) -> bool:
        entries = self._checker.entries
        return any(not entries[number].excluded for number in range(first_round, len(entries) + 1))

    async def _read_retained_models(self, site: Site) -> None:
        """Return when `site` has served each retained model. Reading also reveals silent corruption."""
        study, retained = self._study, self._checker.history.retained.model_hashes
        assert site.peer is not None
        for round_number, model_hash in list(retained.items()):
            while round_number in retained and not self._is_destroyed(model_hash):
                with contextlib.suppress(RequestError, CorruptModelError):
                    await download_model(site, site.peer, study.checker, round_number)
                    break
                await asyncio.sleep(POLL_SECONDS)

    def _is_destroyed(self, model_hash: bytes) -> bool:
        """Replaced disks alone never lose a model. Silent corruption can, and so can a loss after a member change."""
        study, schedule = self._study, self._study.schedule
        if any(holds_model(site.disk, model_hash) for site in study.members):
            return False
        has_corruption = any(fault.kind == "corrupt_model" for fault in schedule.faults)
        if not has_corruption and len({frozenset(keys) for keys in self._checker.member_keys}) == 1:
            raise Violation("retained_model", f"no member holds the retained model {model_hash.hex()}")
        return model_hash in study.destroyed_hashes


def _is_finished(site: Site) -> bool:
    return site.peer is not None and get_peer_state(site.peer) == "finished"


def _describe_site(site: Site) -> str:
    if (peer := site.peer) is None:
        return f"{site.name}: stopped"
    view, leader = create_view(peer), peer.replica.election.leader
    return (
        f"{site.name}: {get_peer_state(peer)}, round {peer.history.state.round}, model {peer.store.newest_round}, "
        f"first round {peer.history.first_round}, missing {list(peer.store.missing)}, "
        f"trusted {peer.replica.voter.is_trusted}, "
        f"leader {leader and view.get_name(leader)}, hears {sorted(map(view.get_name, view.online))}"
    )
