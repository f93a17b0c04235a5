"""This site's evaluations of committed models, and the scores that the peer knows of."""

import functools
from typing import Any

from swarmledger.consensus.recovery import is_known_lost, is_unrecorded_copy
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.records import Evaluate, list_evaluations
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import MAX_METRIC_COUNT, check_update_fields
from swarmledger.ledger.scores import Scoreboard, SiteScores
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.views import describe_site_scores
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import (
    get_round,
    is_log_confirmed,
    require_admission,
    require_history,
    require_own_records,
    require_recovery,
)

MAX_PENDING_EVALUATIONS = 256
"""How many models one site may have evaluated without an entry, which no evaluation after the final round gets."""


def create_scoreboard(peer: Peer) -> Scoreboard:
    """Return a snapshot of all scores that this peer knows of, which a worker thread may read."""
    evaluations = peer.record_import.evaluations + list_evaluations(peer.history.state.list_commands())
    return peer.history.scoreboard.copy_with_evaluations(evaluations)


async def submit_evaluation(
    peer: Peer, round_number: int, sample_count: int | None, metrics: dict[str, float]
) -> dict[str, Any]:
    """Return all of this site's evaluated metrics of the model, once the log has `metrics`."""
    try:
        check_update_fields(sample_count, None, metrics=metrics)
    except LedgerError as error:
        raise RequestError("invalid_evaluation", str(error)) from error
    if not metrics:
        raise RequestError("invalid_evaluation", "metrics must have at least one value")
    require_admission(peer)
    require_recovery(peer)
    await require_scores(peer, round_number)
    await peer.commands.submit_command(functools.partial(_create_operation, peer, round_number, sample_count, metrics))
    await _wait_for_recorded_disk(peer)
    reports = _get_own_scores(peer, peer.history.state, round_number)
    scores = {name: report for name, report in reports.items() if report.is_evaluation}
    return describe_site_scores(peer.config.name, scores)


async def require_scores(peer: Peer, round_number: int) -> None:
    """Require a committed round, and the entries since the round that produced its model."""
    await get_round(peer, round_number)
    await require_history(peer, peer.history.scoreboard.origin_rounds[round_number])


async def require_own_evaluations(peer: Peer) -> None:
    """At a member, a reboot alone refuses no read, because the others of a finished study are usually stopped."""
    replica, voter, state = peer.replica, peer.replica.voter.state, peer.history.state
    is_replaced = is_known_lost(voter, state, peer.key) or is_unrecorded_copy(voter, state, peer.key)
    if peer.key not in state.members and not peer.history.has_left(peer.key):
        # An evaluator casts no vote, so neither its marker nor another peer shows a rollback of its disk.
        if not await peer.stepper.wait_until(
            lambda: is_log_confirmed(peer) or replica.removal_confirmed_at is not None, replica.detector.timeout_seconds
        ):
            message = "this data directory may have lost scores, and has not read them from a majority of the members"
            raise RequestError("recovering", message)
    # Before format 5, a finished study recorded no new disk.
    if is_replaced and not (state.is_finished and state.needs_import and peer.record_import.has_read_records):
        await require_own_records(peer)
        await _wait_for_recorded_disk(peer)


async def _wait_for_recorded_disk(peer: Peer) -> None:
    """The other members may stop after the answer. A new disk that is unrecorded by then refuses later reads."""
    replica = peer.replica
    if peer.history.state.is_finished and replica.quorum.has_quorum and peer.key in peer.history.state.members:
        await peer.stepper.wait_until(lambda: replica.voter.is_trusted, replica.detector.timeout_seconds)


def _get_own_scores(peer: Peer, state: StudyState, round_number: int) -> SiteScores:
    """Return this site's scores of a round's model in `state`, including those of its former keys."""
    scoreboard = peer.history.scoreboard
    site_key = scoreboard.get_site_key(peer.key)
    evaluations = list_evaluations(state.list_commands())
    admission = state.former_evaluators.get(peer.key)
    if (evaluator := admission.evaluator if admission else state.evaluators.get(peer.key)) is not None:
        return scoreboard.copy_with_evaluations(evaluations).get_evaluator_scores(round_number).get(evaluator.name, {})
    own_evaluations = (item for item in evaluations if scoreboard.get_site_key(item.signer) == site_key)
    return scoreboard.copy_with_evaluations(own_evaluations).get_site_scores(round_number).get(site_key, {})


def _create_operation(
    peer: Peer, round_number: int, sample_count: int | None, metrics: dict[str, float], state: StudyState
) -> Evaluate:
    _check_limits(peer, state, round_number, metrics)
    weight = sample_count or peer.history.sample_counts.get(peer.key, 1)
    model_hash, evaluator = peer.history.model_hashes[round_number], state.evaluators.get(peer.key)
    name = "" if evaluator is None else evaluator.name
    return Evaluate(round_number, model_hash, weight, metrics, sample_count is not None, name)


def _check_limits(peer: Peer, state: StudyState, round_number: int, metrics: dict[str, float]) -> None:
    pending_rounds = {item.round for item in list_evaluations(state.list_commands()) if item.signer == peer.key}
    if len(pending_rounds - {round_number}) >= MAX_PENDING_EVALUATIONS:
        raise RequestError(
            "too_many_requests",
            f"{peer.config.name!r} has evaluated {len(pending_rounds)} models since the last committed round, which "
            "is the limit",
        )
    scores = _get_own_scores(peer, state, round_number)
    names = set(metrics).union(name for name, report in scores.items() if report.is_evaluation)
    if len(names) > MAX_METRIC_COUNT and not names <= scores.keys():
        raise RequestError(
            "invalid_evaluation",
            f"with this site's earlier scores, the model of round {round_number} would have {len(names)} "
            f"metrics; the limit is {MAX_METRIC_COUNT}",
        )
