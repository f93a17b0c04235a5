"""This site's evaluations of committed models, and the scores that the peer knows of."""

import functools
from typing import Any

from swarmledger.consensus.recovery import is_known_lost, is_unrecorded_copy
from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import MAX_METRIC_COUNT, check_update_fields
from swarmledger.ledger.scores import Scoreboard, SiteScores
from swarmledger.ledger.views import describe_site_scores
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import (
    get_round,
    require_history,
    require_membership,
    require_own_records,
    require_recovery,
)
from swarmledger.runtime.tasks import run_shielded_request

MAX_PENDING_EVALUATIONS = 256
"""How many models one site may have evaluated without an entry, which no evaluation after the final round gets."""


def create_scoreboard(peer: Peer) -> Scoreboard:
    """Return a snapshot of all scores that this peer knows of, which a worker thread may read."""
    return peer.history.scoreboard.copy_with_evaluations(peer.gossip.pending.evaluations.values())


async def submit_evaluation(
    peer: Peer, round_number: int, sample_count: int | None, metrics: dict[str, float]
) -> dict[str, Any]:
    """Return all of this site's evaluated metrics of the model, once a majority of the members has `metrics`."""
    try:
        check_update_fields(sample_count, None, metrics=metrics)
    except LedgerError as error:
        raise RequestError("invalid_evaluation", str(error)) from error
    if not metrics:
        raise RequestError("invalid_evaluation", "metrics must have at least one value")
    require_membership(peer)
    require_recovery(peer)
    await require_scores(peer, round_number)
    await run_shielded_request(_store_evaluation(peer, round_number, sample_count, metrics))
    scores = {name: report for name, report in _get_own_scores(peer, round_number).items() if report.is_evaluation}
    return describe_site_scores(peer.config.name, scores)


async def require_scores(peer: Peer, round_number: int) -> None:
    """Require a committed round, and the entries since the round that produced its model."""
    await get_round(peer, round_number)
    await require_history(peer, peer.history.scoreboard.origin_rounds[round_number])


async def require_own_evaluations(peer: Peer) -> None:
    """A reboot alone refuses no read, because the other members of a finished study are usually stopped."""
    voter, state = peer.replica.voter.state, peer.history.state
    is_replaced = is_known_lost(voter, state, peer.key) or is_unrecorded_copy(voter, state, peer.key)
    if is_replaced and not peer.gossip.has_only_rebooted:
        await require_own_records(peer)


def _get_own_scores(peer: Peer, round_number: int) -> SiteScores:
    """Return this site's scores of a round's model, including those of its former keys."""
    scoreboard = create_scoreboard(peer)
    return scoreboard.get_site_scores(round_number).get(scoreboard.get_site_key(peer.key), {})


async def _store_evaluation(peer: Peer, round_number: int, sample_count: int | None, metrics: dict[str, float]) -> None:
    quorum, check_limits = peer.gossip.quorum, functools.partial(_check_limits, peer, round_number, metrics)
    records = await peer.own_records.sign_evaluation(round_number, sample_count, metrics, check_limits)
    # This peer may see a change of the members after a majority's reports, and the calls are then repeated.
    end_time = peer.now + peer.replica.detector.timeout_seconds
    while True:
        membership_hash = peer.history.state.membership_hash
        if quorum.has_majority(reports := await quorum.collect_reports(records, quorum.has_majority)):
            return
        state = peer.history.state
        is_outdated = state.membership_hash != membership_hash or len(reports) >= state.members.majority
        if not is_outdated or peer.now >= end_time:
            message = "the evaluation is not yet on a majority of the members; repeat the request"
            raise RequestError("no_quorum", message)


def _check_limits(peer: Peer, round_number: int, metrics: dict[str, float]) -> None:
    pending = [item for item in peer.gossip.pending.evaluations.values() if item.signer == peer.key]
    pending_rounds = {item.round for item in pending}
    if len(pending_rounds - {round_number}) >= MAX_PENDING_EVALUATIONS:
        raise RequestError(
            "too_many_requests",
            f"{peer.config.name!r} has evaluated {len(pending_rounds)} models since the last committed round, which "
            "is the limit",
        )
    scores = _get_own_scores(peer, round_number)
    names = set(metrics).union(name for name, report in scores.items() if report.is_evaluation)
    if len(names) > MAX_METRIC_COUNT and not names <= scores.keys():
        raise RequestError(
            "invalid_evaluation",
            f"with this site's earlier scores, the model of round {round_number} would have {len(names)} "
            f"metrics; the limit is {MAX_METRIC_COUNT}",
        )
