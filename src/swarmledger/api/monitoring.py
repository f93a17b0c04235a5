"""The endpoints that describe this peer and the members."""

from collections.abc import AsyncIterator
from typing import Any

from aiohttp import web

from swarmledger.api.code import describe_code
from swarmledger.api.handling import PEER, create_json_response, get_view
from swarmledger.api.warnings import find_warnings, log_warnings
from swarmledger.api.warnings.site import forecast_disk, get_required_link_rate
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.privacy import describe_privacy
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from swarmledger.ledger.history import History
from swarmledger.ledger.reverts import list_reverted_ranges
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.peer.agents import list_member_statuses
from swarmledger.peer.view import PeerView, create_view
from swarmledger.storage.compression_advice import describe_advice


def describe_status(view: PeerView) -> dict[str, Any]:
    state, budget = view.state, view.state.settings.privacy
    return {
        "name": view.name,
        "study_id": state.study_id.hex(),
        "state": "ready" if view.history.genesis.is_consortium and view.state_name == "paused" else view.state_name,
        "role": view.role,
        "voting": view.is_voting,
        "trainer": "ended" if state.is_finished or view.role == "evaluator" else view.status.trainer_state.name.lower(),
        "committed_round": state.round,
        "format_version": state.configuration.next_format_version,
        "max_format_version": LEDGER_FORMAT_VERSION,
        "first_round": view.history.first_round,
        "model_round": view.model_round,
        "leader": view.leader and view.get_name(view.leader),
        "members": [member.name for member in state.members],
        "evaluators": [evaluator.name for evaluator in state.evaluators.values()],
        "seconds_left": view.training_seconds,
        "seconds_to_deadline": None if state.is_finished else view.deadline - view.now,
        "round_interval_seconds": state.settings.round_interval_seconds,
        "max_rounds": state.last_round,
        "uncounted_round_count": state.statistics_round_count if state.rules.counts_only_merges else 0,
        "max_steps_per_round": state.settings.max_steps_per_round,
        "preprocessing_fingerprint": state.settings.preprocessing_fingerprint,
        "code": state.settings.code and describe_code(view, state.settings.code),
        "initial_max_rounds": view.history.genesis.settings.max_rounds,
        "initial_max_steps_per_round": view.history.genesis.settings.max_steps_per_round,
        "secure_aggregation": state.settings.secure_aggregation,
        "privacy": budget and describe_privacy(budget, state.command_state.privacy_accounts),
        "min_updates": state.min_updates,
        "training": state.settings.training,
        "last_merged_round": view.history.last_merged_rounds.get(view.key),
        "quorum_margin": None if view.state.is_finished and view.state.members.group_count > 1 else view.quorum_margin,
        "catch_up": view.catch_up and view.catch_up._asdict(),
        "agents": describe_agents(view),
        "warnings": [alert.message for alert in find_warnings(view)],
        "bytes_sent": view.bytes_sent,
        "bytes_received": view.bytes_received,
    }


def describe_agents(view: PeerView) -> list[dict[str, Any]]:
    return [
        {"member": view.get_name(key), "state": status.agent.state.name.lower(), "exit_code": status.agent.exit_code}
        for key, status in list_member_statuses(view).items()
        if status.agent is not None
    ]


def describe_members(view: PeerView) -> list[dict[str, Any]]:
    state = view.state
    descriptions = []
    for member in state.members:
        observation = view.online.get(member.key)
        descriptions.append(
            {
                "name": member.name,
                "fingerprint": format_fingerprint(member.key),
                "site_id": format_fingerprint(view.history.scoreboard.index.sites.get_site_id(member.key)),
                "address": view.pending.get_address(member.key),
                "online": view.is_reachable(member.key),
                "link": _describe_link(view, member.key),
                "voting": view.can_vote(member.key),
                "version": observation and observation.status.software_version,
                "max_format_version": observation and observation.status.max_format_version,
            }
        )
    return descriptions


def describe_evaluators(view: PeerView) -> list[dict[str, Any]]:
    return [
        {"name": evaluator.name, "fingerprint": format_fingerprint(key), "online": view.is_reachable(key)}
        for key, evaluator in view.state.evaluators.items()
    ]


def describe_diagnostics(view: PeerView) -> dict[str, Any]:
    return {
        "warnings": [{"code": alert.code, "message": alert.message} for alert in find_warnings(view)],
        "model_bytes": view.model_bytes,
        "free_bytes": view.free_bytes,
        "rounds_until_disk_full": forecast_disk(view),
        "link_bytes_per_second": view.link_rate,
        "required_link_bytes_per_second": get_required_link_rate(view),
        "compression_advice": describe_advice(view.layout, view.state.settings, view.link_rate)
        if view.link_rate
        else None,
        "last_submitted_round": view.last_submitted_round,
    }


def _describe_link(view: PeerView, key: Key) -> str | None:
    link = view.find_route(key)
    if link is None or key == view.key:
        return None
    if link.connection.remote_key != key:
        return "relay"
    return "outbound" if link.connection.is_outbound else "inbound"


async def get_status(request: web.Request) -> web.Response:
    return create_json_response(describe_status(get_view(request)))


async def get_members(request: web.Request) -> web.Response:
    view = get_view(request)
    return create_json_response({"members": describe_members(view), "evaluators": describe_evaluators(view)})


async def get_diagnostics(request: web.Request) -> web.Response:
    return create_json_response(describe_diagnostics(get_view(request)))


async def get_tensor_catalog(request: web.Request) -> web.Response:
    """What a trainer must know about the site's past. A history that starts at a checkpoint does not have it."""
    history, key = request.app[PEER].history, get_view(request).key
    if not history.is_complete:
        raise RequestError("catching_up", f"this peer is fetching the entries before round {history.first_round}")
    last_merged_round = _find_last_merged_round(history, key)
    retained_rounds = [(number, model_hash.hex()) for number, model_hash in history.retained.model_hashes.items()]
    retained_hashes = {model_hash for _, model_hash in retained_rounds}
    predecessor = history.genesis.predecessor
    keeps_everything = history.state.settings.retention.keeps_everything and len(retained_rounds) > history.state.round
    return create_json_response(
        {
            "study_id": history.state.study_id.hex(),
            "member_key": key.hex(),
            "format_version": history.genesis.format_version,
            "has_contributed": last_merged_round > 0 or _is_successor_founder(history, key),
            "last_merged_round": last_merged_round,
            "tensor_catalog": history.genesis.tensor_catalog,
            "former_keys": [former_key.hex() for former_key in history.departures],
            "predecessor": predecessor and {"study_id": predecessor.study_id.hex(), "round": predecessor.round},
            "initial_model_hash": history.genesis.model_hash.hex(),
            "committed_round": history.state.round,
            "retained_models": None if keeps_everything else sorted(retained_hashes),
            "retained_rounds": None if keeps_everything else sorted(retained_rounds),
            "reverted_ranges": [
                (rounds.start, rounds.stop) for rounds in list_reverted_ranges(history.scoreboard.index.reverts)
            ],
        }
    )


def _is_successor_founder(history: History, key: Key) -> bool:
    """Such a site counts as having contributed, because its earlier rounds are not in `history`."""
    return history.genesis.predecessor is not None and any(founder.key == key for founder in history.genesis.founders)


def _find_last_merged_round(history: History, key: Key) -> int:
    """Return the last round that merged any key of the site of `key`, or 0.

    A site that was never merged counts the site that it replaced, which may be the same one under an earlier name.
    """
    get_site_id = history.scoreboard.index.sites.get_site_id
    merges = sorted(history.last_merged_rounds.items(), key=lambda item: item[1])
    last_rounds = {get_site_id(other): round_number for other, round_number in merges}
    site_id, replaced_keys = get_site_id(key), dict(history.replaced_keys)
    while site_id not in last_rounds and site_id in replaced_keys:
        site_id = get_site_id(replaced_keys.pop(site_id))
    return last_rounds.get(site_id, 0)


async def get_metrics(request: web.Request) -> web.Response:
    # Imported on the first scrape, so that a peer that is never scraped does not hold the library in memory.
    from swarmledger.api.metrics import create_metrics_response

    view = get_view(request)
    return create_metrics_response(view, describe_status(view), describe_diagnostics(view))


async def run_warning_log(application: web.Application) -> AsyncIterator[None]:
    peer = application[PEER]
    task = peer.tasks.start_task(log_warnings(lambda: create_view(peer)))
    yield
    task.cancel()


READ_ROUTES = [
    web.get("/v1/status", get_status),
    web.get("/v1/members", get_members),
    web.get("/v1/diagnostics", get_diagnostics),
    web.get("/v1/tensor-catalog", get_tensor_catalog),
    web.get("/metrics", get_metrics),
]
