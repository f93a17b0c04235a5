"""The dashboard: static files, which hold no study data and need no token, and the data that they poll."""

import importlib.resources
from collections.abc import Iterable
from typing import Annotated, Any, Literal

import msgspec
from aiohttp import web

from swarmledger.api.dashboard_scores import Ranking, ScoreCache, sample_rounds
from swarmledger.api.handling import PEER, create_json_response, get_view, parse_query
from swarmledger.api.monitoring import describe_diagnostics, describe_status
from swarmledger.api.warnings.members import find_unreachable_neighbors
from swarmledger.ledger.entry import CommittedEntry
from swarmledger.ledger.governance import find_revert
from swarmledger.ledger.history import History
from swarmledger.ledger.reports import get_data_size
from swarmledger.ledger.scores import average_metrics
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.views import describe_entry
from swarmledger.peer.approvals import list_proposals
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import has_left_study, has_own_records, is_log_confirmed
from swarmledger.peer.view import PeerView
from swarmledger.storage.database import Database
from swarmledger.text import format_change
from swarmledger.versions import SOFTWARE_VERSION

SCORE_CACHE = web.AppKey("score_cache", ScoreCache)

_STATIC_DIRECTORY = importlib.resources.files("swarmledger.api") / "static"
_FILE_BY_PATH = {"/": "index.html"} | {f"/{file.name}": file.name for file in _STATIC_DIRECTORY.iterdir()}
_CONTENT_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript", "svg": "image/svg+xml"}
_SECURITY_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}
# The first request decodes at most about twice this many updates, whatever the member count.
_MAX_UPDATE_COUNT = 40_000
_MAX_ROUND_COUNT = 200
_MAX_CHANGE_ROUND_COUNT = 20


class _DashboardQuery(msgspec.Struct):
    after_round: Annotated[int, msgspec.Meta(ge=0)] = 0
    selected_round: Annotated[int, msgspec.Meta(ge=0)] | None = None
    metric: str | None = None
    mode: Literal["max", "min"] = "max"


async def get_static_file(request: web.Request) -> web.Response:
    name = _FILE_BY_PATH[request.path]
    content, content_type = (_STATIC_DIRECTORY / name).read_bytes(), _CONTENT_TYPES[name.rpartition(".")[2]]
    return web.Response(body=content, content_type=content_type, charset="utf-8", headers=_SECURITY_HEADERS)


async def get_dashboard_data(request: web.Request) -> web.Response:
    """Entries are immutable, so the page asks only for those after `after_round`, and for `selected_round`."""
    peer, query = request.app[PEER], parse_query(request, _DashboardQuery)
    round_limit = min(_MAX_ROUND_COUNT, _MAX_UPDATE_COUNT // len(peer.history.state.members))
    ranking = None if query.metric is None else Ranking(query.metric, query.mode)
    score_fields = await request.app[SCORE_CACHE].get_fields(peer, ranking, round_limit, query.selected_round)
    view = get_view(request)
    history, state, after_round = view.history, view.state, query.after_round
    is_member = view.key in state.members
    is_unconfirmed = not (state.is_finished or (view.role and peer.replica.quorum.is_recovered))
    round_numbers = range(max(after_round, state.round - round_limit, history.first_round - 1) + 1, state.round + 1)
    earlier_rounds = sample_rounds(range(max(after_round + 1, history.first_round), round_numbers.start), round_limit)
    change_rounds = [number for number in history.change_rounds[-_MAX_CHANGE_ROUND_COUNT:] if number > after_round]
    selected_rounds = [query.selected_round] if query.selected_round else []
    selected_rounds = [number for number in selected_rounds if history.first_round <= number <= state.round]
    document = {
        "study_name": state.settings.name,
        "directory_name": "SITE_DIR" if history.genesis.origin is None else "STUDY_DIR",
        "version": SOFTWARE_VERSION,
        "founder_count": len(history.genesis.founders),
        "founding_mode": _format_mode(history.genesis.settings),
        "mode": _format_mode(state.settings),
        "status": describe_status(view),
        "diagnostics": describe_diagnostics(view),
        "is_member": is_member,
        "may_lack_rounds": is_unconfirmed or not history.is_complete,
        "may_lack_scores": not is_log_confirmed(peer),
        "open_round": describe_open_round(view) if is_member and not state.is_finished else None,
        "absences": _list_absences(view),
        "proposals": add_proposal_texts(list_proposals(view)) if knows_proposals(peer) else None,
        "commit_times": [(times.round, times.commit_seconds) for times in view.recent_rounds],
        "round_limit": round_limit,
        "change_count": len(history.change_rounds),
        "change_limit": _MAX_CHANGE_ROUND_COUNT,
        **score_fields,
    }

    def summarize_rounds(numbers: Iterable[int]) -> list[dict[str, Any]]:
        return [_summarize_round(history, _read_entry(peer.database, number)) for number in numbers]

    def read_rounds() -> dict[str, Any]:
        return {
            "rounds": summarize_rounds(round_numbers),
            "earlier_metrics": [
                (number, _average_update_metrics(_read_entry(peer.database, number))) for number in earlier_rounds
            ],
            "selected_rounds": summarize_rounds(selected_rounds),
            "changes": [_summarize_changes(history, _read_entry(peer.database, number)) for number in change_rounds],
        }

    return create_json_response(document | await peer.runtime.run_blocking(read_rounds))


def knows_proposals(peer: Peer) -> bool:
    return has_own_records(peer) if peer.key in peer.history.state.members else not has_left_study(peer)


def add_proposal_texts(proposals: Iterable[dict[str, Any]]) -> list[dict[str, Any]]:
    return [item | {"text": format_change(item["change"])} for item in proposals]


def describe_open_round(view: PeerView) -> dict[str, Any]:
    members, directive = view.state.members, view.directive
    sealed_keys = {update.signer for update in directive.sealed_updates} if directive else set()
    submitted_keys = sealed_keys or set(view.submitters)
    return {
        "round": view.state.round + 1,
        "phase": "voting" if directive and directive.entry else "merging" if sealed_keys else "collecting",
        "majority": members.majority,
        "hears_every_member": members.group_count == 1 or bool(sealed_keys) or view.leader == view.key,
        "submitted": [member.name for member in members if member.key in submitted_keys],
        "offline": [view.get_name(key) for key in find_unreachable_neighbors(view)],
    }


def _list_absences(view: PeerView) -> list[dict[str, Any]]:
    """Describe the members that were excluded since their last merge, which may precede the page's rounds."""
    return [
        {
            "member": member.name,
            "first_round": absence.first_round,
            "causes": [(first_round, reason.name.lower()) for first_round, reason in absence.causes],
            "is_online": view.is_reachable(member.key),
        }
        for member in view.state.members
        if (absence := view.history.absences.get(member.key))
    ]


def _format_mode(settings: StudySettings) -> str:
    """Name the encoding in effect, because secure aggregation overrides every `compression` but `int2`."""
    if not settings.secure_aggregation:
        return f"{settings.compression}, updates not masked, {settings.merge}"
    download = ", int2 download" if settings.merged_encoding == "int2" else ""
    return f"secure aggregation{download}, {settings.merge}"


def _read_entry(database: Database, round_number: int) -> CommittedEntry:
    return database.read_entries(round_number, round_number)[0]


def _summarize_round(history: History, committed: CommittedEntry) -> dict[str, Any]:
    entry, description = committed.entry, describe_entry(history, committed)
    return {
        **{name: description[name] for name in ("round", "proposed_at", "leader", "model_hash", "excluded")},
        "mode": _format_mode(history.get_settings(entry.round)),
        "merged": [update["member"] for update in description["updates"]],
        "metrics": _average_update_metrics(committed),
        "changes": _format_changes(description),
        "reverted_to": revert.round if (revert := find_revert(entry.proposals)) else None,
    }


def _average_update_metrics(committed: CommittedEntry) -> dict[str, float]:
    return average_metrics((get_data_size(update), update.metrics) for update in committed.entry.updates)


def _format_changes(description: dict[str, Any]) -> list[str]:
    directories = (f"new data directory at {name}" for name in description["new_incarnations"])
    return [*map(format_change, description["changes"]), *directories]


def _summarize_changes(history: History, committed: CommittedEntry) -> dict[str, Any]:
    description = describe_entry(history, committed)
    return {
        "round": description["round"],
        "proposed_at": description["proposed_at"],
        "mode": _format_mode(history.get_settings(committed.entry.round + 1)),
        "member_count": len(description["next_members"]),
        "texts": _format_changes(description),
    }


PUBLIC_ROUTES = [web.get(path, get_static_file) for path in _FILE_BY_PATH]
READ_ROUTES = [web.get("/v1/dashboard", get_dashboard_data)]
