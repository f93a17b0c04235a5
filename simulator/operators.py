"""The operators, who carry out the planned membership and setting changes, and confirm disks.

An operator repeats an approval only until a peer acknowledges it, or after that site lost state. So a change stalls
if an acknowledged approval is lost.
"""

import asyncio
import logging
import random
from collections.abc import Callable

from simulator.disk import is_injected_error
from simulator.loop import Violation
from simulator.schedule import PlannedChange
from simulator.site import Site
from simulator.stored_models import holds_model
from simulator.study import Study
from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import (
    AddMember,
    Change,
    RemoveMember,
    ReplaceMember,
    Revert,
    SetLifecycle,
    SetSettings,
)
from swarmledger.peer.approvals import confirm_disk, propose_change
from swarmledger.peer.peer import Peer
from swarmledger.peer.view import get_peer_state

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.3


async def run_planned_change(study: Study, planned: PlannedChange) -> None:
    """Return when the change is applied and its leaver is removed."""
    await asyncio.sleep(planned.start_seconds)
    logger.info("starting %s", planned)
    leaver = None if planned.site_index is None else study.sites[planned.site_index]
    joiner = None if planned.joiner_index is None else study.sites[planned.joiner_index]
    if joiner is not None:
        study.active_sites.append(joiner)
        study.start_site(joiner)
    if leaver and planned.kind == "replace_dead" and study.record_damage(leaver, is_permanent=True):
        study.retire_site(leaver)
    if leaver and joiner:
        await apply_change(study, ReplaceMember(leaver.name, leaver.key, joiner.member))
    elif leaver:
        await apply_change(study, RemoveMember(leaver.name, leaver.key), leaver if planned.kind == "leave" else None)
    elif joiner:
        await apply_change(study, AddMember(joiner.member))
    elif planned.kind == "revert":
        await _revert_study(study)
    elif planned.values:
        await apply_change(study, SetSettings(planned.values))
    else:
        await apply_change(study, SetLifecycle("pause"))
        await apply_change(study, SetLifecycle("resume"))
    if leaver and not leaver.is_retired:
        await study.wait_until(lambda: _is_removed(leaver) or _has_no_known_member(study, leaver))
        if _is_removed(leaver):
            _check_handover(study, leaver)
        study.retire_site(leaver)


async def confirm_disks(study: Study) -> None:
    """Run `confirm-disk` on intact disks that lack a quorum.

    Where the manual promises that rounds resume without it, it runs only in some schedules.
    """

    async def confirm_site(peer: Peer) -> None:
        try:
            await confirm_disk(peer)
            study.checker.counters["confirmed disks"] += 1
        except Exception as error:
            if not isinstance(error, RequestError) and not is_injected_error(error):
                raise

    is_eager = random.Random(f"{study.schedule.seed}/confirm").random() < 0.3
    while True:
        await asyncio.sleep(max(_RETRY_SECONDS, study.checker.state.settings.round_interval_seconds / 4))
        # A report counts only after an injected fault, so that `confirm-disk` hides no false detection.
        affected_sites = [site for site in study.members if site.damage_count or site.copy_count]
        reports = [site.peer.replica.voter.create_report() for site in affected_sites if site.peer]
        has_lost_model = any(report.has_lost_model for report in reports)
        untrusted_count = sum(not site.peer.replica.voter.is_trusted for site in study.members if site.peer)
        is_replaced = 2 * untrusted_count > len(study.members) and any(report.is_replaced for report in reports)
        is_needed = has_lost_model or is_replaced
        if is_eager or is_needed or any(site.is_retired for site in study.members):
            for site in study.members:
                peer, is_intact = site.peer, site not in study.checker.damaged
                if (
                    is_intact
                    and peer
                    and site.process
                    and (has_lost_model or not peer.replica.quorum.has_quorum)
                    and not peer.replica.voter.is_trusted
                ):
                    study.loop.start_task(site.process, confirm_site(peer))


async def _revert_study(study: Study) -> None:
    """Go back to the oldest retained model, unless it is pruned before a leader hears of the proposal, or lost."""
    history = study.checker.history
    await study.wait_until(lambda: history.state.model_hash != history.genesis.model_hash)
    target = study.checker.states[next(iter(history.retained.model_hashes))]

    def is_abandoned() -> bool:
        if target.settings.secure_aggregation != history.state.settings.secure_aggregation:
            return True
        is_current = target.model_hash == history.state.model_hash
        return is_current or target.model_hash in study.destroyed_hashes or target.model_hash not in history.retained

    await apply_change(study, Revert(target.round, target.model_hash, target.manifest_hash), None, is_abandoned)


async def apply_change(
    study: Study, change: Change, only_approver: Site | None = None, is_abandoned: Callable[[], bool] = lambda: False
) -> None:
    generator = random.Random(f"{study.schedule.seed}/{change}")
    absent_sites = [site for site in study.sites if generator.random() < 0.2]
    acknowledged: dict[Site, int] = {}
    requests: dict[Site, tuple[Peer, asyncio.Task[None]]] = {}

    async def approve_change(site: Site, peer: Peer) -> None:
        if peer.history.state.configuration.find_applied_generation(change) is not None:
            return
        study.checker.approvers[hash_value(change)].add(site.key)
        try:
            await propose_change(peer, change)
            acknowledged[site] = site.damage_count
        except Exception as error:
            if not isinstance(error, RequestError) and not is_injected_error(error):
                raise

    while study.checker.state.configuration.find_applied_generation(change) is None and not is_abandoned():
        for site in [only_approver] if only_approver else study.members:
            is_due = acknowledged.get(site) != site.damage_count and (study.is_healed or site not in absent_sites)
            is_running = site in requests and requests[site][0] is site.peer and not requests[site][1].done()
            if is_due and site.peer and site.process and not is_running and generator.random() < 0.7:
                requests[site] = site.peer, study.loop.start_task(site.process, approve_change(site, site.peer))
        await asyncio.sleep(_RETRY_SECONDS)


def _is_removed(leaver: Site) -> bool:
    return leaver.peer is not None and get_peer_state(leaver.peer) == "removed"


def _has_no_known_member(study: Study, leaver: Site) -> bool:
    """A leaver believes only the members that it knows, so it may not learn of its removal once they are gone."""
    known_keys = study.checker.member_keys[study.checker.history.departures[leaver.key].round]
    return not any(site.key in known_keys for site in study.active_sites)


def _check_handover(study: Study, leaver: Site) -> None:
    """`removed` tells the operator that the leaver's disk may be erased."""
    history = study.checker.history
    for round_number, model_hash in history.retained.model_hashes.items():
        if model_hash not in study.destroyed_hashes and holds_model(leaver.disk, model_hash):
            if not any(holds_model(site.disk, model_hash) for site in study.active_sites if site is not leaver):
                raise Violation("handover", f"{leaver.name} is removed with the only model of round {round_number}")
