"""The endpoints of a consortium's own tokens: /v1/studies, and those that also cover the site's studies."""

import asyncio
import contextlib
import hashlib
import secrets
from collections.abc import Coroutine
from pathlib import Path
from typing import Annotated, Any, BinaryIO, NamedTuple

import msgspec
from aiohttp import web

from swarmledger.api import governance, monitoring, rounds, status_check, trainer
from swarmledger.api.consortium_page import describe_round_timing, group_warnings
from swarmledger.api.dashboard import add_proposal_texts, knows_proposals
from swarmledger.api.handling import create_json_response, get_view, parse_query, read_json_body
from swarmledger.api.server import RouteOverrides
from swarmledger.api.supervisor import StudySupervisor
from swarmledger.consortium import views
from swarmledger.consortium.consent import get_catalog, submit_operation
from swarmledger.consortium.extensions import Invitee, list_invitees, list_pending_invitees
from swarmledger.consortium.founding import Draft, parse_draft
from swarmledger.consortium.study_endings import describe_abandonment
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.files import MAX_GENESIS_BYTES, SECRET_MODE, TEMPORARY_NAME_PATTERN
from swarmledger.ledger.commands.studies import (
    MAX_SWEEP_STUDY_COUNT,
    compute_abandonment_id,
    compute_deletion_id,
    find_proposal,
    iterate_studies,
)
from swarmledger.ledger.commands.study_records import SetAbandonmentApproval, StudyProposal, StudyRecord
from swarmledger.ledger.members import normalize_name
from swarmledger.ledger.shared_files import list_settings_files
from swarmledger.peer import approvals
from swarmledger.peer.queries import is_log_confirmed, require_own_records, wait_for_leader_log
from swarmledger.peer.view import create_view
from swarmledger.runtime.tasks import run_shielded_request
from swarmledger.storage.models import create_layout
from swarmledger.versions import SOFTWARE_VERSION

SUPERVISOR = web.AppKey("supervisor", StudySupervisor)

_BODY_IDLE_TIMEOUT_SECONDS = 60.0
_BLOCK_BYTES = 4 * 1024 * 1024
_FOUNDING_TIMEOUT_SECONDS = 10.0


class _Abandonment(NamedTuple):
    study: StudyRecord


_Subject = StudyProposal | StudyRecord | Invitee | _Abandonment | None
"""Studies to create, a study to delete, a member to invite, a study to end, or None for an ordinary proposal."""


class _CreationQuery(msgspec.Struct, forbid_unknown_fields=True):
    draft_sizes: Annotated[str, msgspec.Meta(pattern=r"^[0-9]{1,9}(,[0-9]{1,9})*$")]
    invites_all: bool = True
    accounts_study_id: Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{64})?\Z")] = ""
    """The study whose privacy accounts the drafts have, unless that is their predecessor."""


class _InvitationBody(msgspec.Struct, forbid_unknown_fields=True):
    member: str


async def list_studies(request: web.Request) -> web.Response:
    return create_json_response({"studies": request.app[SUPERVISOR].describe_studies()})


async def create_studies(request: web.Request) -> web.Response:
    """The body has the drafts, whose sizes are in the query, then any code's archive, and the initial model."""
    supervisor, query = request.app[SUPERVISOR], parse_query(request, _CreationQuery)
    sizes, accounts_study_id = list(map(int, query.draft_sizes.split(","))), bytes.fromhex(query.accounts_study_id)
    if len(sizes) > MAX_SWEEP_STUDY_COUNT or max(sizes) > MAX_GENESIS_BYTES:
        limits = f"{MAX_SWEEP_STUDY_COUNT} drafts of {MAX_GENESIS_BYTES} bytes"
        raise RequestError("too_large", f"a proposal has {len(sizes)} studies; the limit is {limits}")
    consortium_id, studies_path = supervisor.root.history.state.study_id, supervisor.site.studies_path
    model_path = studies_path / TEMPORARY_NAME_PATTERN.replace("*", secrets.token_hex(8))
    try:
        drafts = [
            await asyncio.to_thread(parse_draft, await _read_bytes(request, size), consortium_id) for size in sizes
        ]
        await supervisor.consent.check_proposal(drafts, query.invites_all, accounts_study_id)
        archive = await _receive_archive(request, drafts)
        await _receive_model(request, drafts[0], model_path)
    except BaseException as error:
        model_path.unlink(missing_ok=True)
        if isinstance(error, SwarmLedgerError) and not isinstance(error, RequestError):
            raise RequestError("invalid_proposal", str(error)) from error
        raise

    async def propose_studies() -> dict[str, Any]:
        try:
            proposal_id = await supervisor.consent.propose_studies(
                drafts, query.invites_all, model_path, archive, accounts_study_id
            )
        finally:
            await asyncio.to_thread(model_path.unlink)
        return await _describe_approval(supervisor, proposal_id) | {"studies": [draft.name for draft in drafts]}

    return await _run_shielded(propose_studies())


async def delete_study(request: web.Request) -> web.Response:
    supervisor, name = request.app[SUPERVISOR], request.match_info["name"]

    def find_study() -> StudyRecord | None:
        return next(
            (study for _, _, study in iterate_studies(get_catalog(supervisor.root)) if study.name == name), None
        )

    # A study reports its finish to the consortium shortly after its last entry.
    if (runner := supervisor.runners.get(name)) and runner.get_summary().state == "finished":
        await supervisor.root.stepper.wait_until(
            lambda: (item := find_study()) and item.final_keys, _FOUNDING_TIMEOUT_SECONDS
        )
    if (study := find_study()) is None:
        raise RequestError("not_found", f"the consortium has no study named {name!r}")
    return await _run_shielded(_decide_deletion(supervisor, study, is_approved=True))


async def invite_member(request: web.Request) -> web.Response:
    supervisor, name = request.app[SUPERVISOR], request.match_info["name"]
    member_name = normalize_name((await read_json_body(request, _InvitationBody, "invalid_proposal")).member)
    await wait_for_leader_log(root := supervisor.root)
    proposal = next((item for item, _, study in iterate_studies(get_catalog(root)) if study.name == name), None)
    if proposal is None:
        raise RequestError("not_found", f"the consortium has no study named {name!r}")
    if (member := next((item for item in root.history.state.members if item.name == member_name), None)) is None:
        raise RequestError(
            "invalid_proposal", f"{member_name!r} is no member of the consortium; see `swarmledger member add`"
        )
    return await _run_shielded(supervisor.decide_extension(Invitee(proposal, member.key), is_approved=True))


async def list_proposals(request: web.Request) -> web.Response:
    document = _decode_response(await governance.list_proposals(request))
    document["proposals"] += await _list_study_proposals(request.app[SUPERVISOR])
    return create_json_response(document)


async def _list_study_proposals(supervisor: StudySupervisor) -> list[dict[str, Any]]:
    root, proposals = supervisor.root, []
    for proposal in views.list_open_creations(root):
        try:
            drafts, obstacle = await supervisor.drafts.load_drafts(proposal), None
        except SwarmLedgerError as error:
            drafts, obstacle = [], str(error)
        obstacle = obstacle or supervisor.invitations.obstacles.get(proposal.proposal_id)
        proposals.append(views.describe_creation(root, proposal, drafts, obstacle))
    proposals += [views.describe_extension(root, invitee) for invitee in list_pending_invitees(root)]
    proposals += [views.describe_deletion(root, study) for study in views.list_open_deletions(root)]
    return proposals


async def approve_proposal(request: web.Request) -> web.Response:
    supervisor = request.app[SUPERVISOR]
    match await _find_subject(supervisor, request.match_info["id"]):
        case StudyProposal(proposal_id):
            return await _run_shielded(_approve_creation(supervisor, proposal_id))
        case StudyRecord() as study:
            return await _run_shielded(_decide_deletion(supervisor, study, is_approved=True))
        case Invitee() as invitee:
            return await _run_shielded(supervisor.decide_extension(invitee, is_approved=True))
        case _Abandonment(study):
            raise RequestError(
                "invalid_proposal", f"to agree, run `swarmledger study finish SITE_DIR/studies/{study.name}`"
            )
    return await governance.approve_proposal(request)


async def withdraw_approval(request: web.Request) -> web.Response:
    supervisor = request.app[SUPERVISOR]
    match await _find_subject(supervisor, request.match_info["id"]):
        case StudyProposal(proposal_id):
            return await _run_shielded(_decline_creation(supervisor, proposal_id))
        case StudyRecord() as study:
            return await _run_shielded(_decide_deletion(supervisor, study, is_approved=False))
        case Invitee() as invitee:
            return await _run_shielded(supervisor.decide_extension(invitee, is_approved=False))
        case _Abandonment(study):
            return await _run_shielded(_withdraw_abandonment(supervisor, study))
    return await governance.withdraw_approval(request)


async def approve_all_proposals(request: web.Request) -> web.Response:
    supervisor = request.app[SUPERVISOR]
    root = supervisor.root

    async def approve_proposals() -> dict[str, list[str]]:
        await wait_for_leader_log(root)
        proposal_ids = []
        for proposal in views.list_open_creations(root):
            await supervisor.consent.approve_proposal(proposal.proposal_id)
            proposal_ids.append(proposal.proposal_id.hex())
        for study in views.list_open_deletions(root):
            await supervisor.consent.set_deletion_approval(study, is_approved=True)
            proposal_ids.append(compute_deletion_id(study).hex())
        for invitee in list_pending_invitees(root):
            if not supervisor.is_removed_from(invitee.proposal):
                proposal_ids.append((await supervisor.decide_extension(invitee, is_approved=True))["proposal_id"])
        result = await approvals.approve_all_proposals(root)
        return result | {"proposal_ids": result["proposal_ids"] + proposal_ids}

    return await _run_shielded(approve_proposals())


async def get_status(request: web.Request) -> web.Response:
    return create_json_response(_describe_status(request))


async def check_status(request: web.Request) -> web.Response:
    """It checks the consortium's own ledger. The command then checks each of `studies`.

    Monitoring resumes no finished study, so it gets their last warnings here.
    """
    supervisor, status = request.app[SUPERVISOR], _decode_response(await status_check.check_status(request))
    is_erasing = "max_age_seconds" in request.query
    alerts = await supervisor.check_ended_studies(is_deleted_only=is_erasing)
    if is_erasing and not status["warnings"]:
        alerts_of_copies, status["is_verifying"] = await supervisor.check_deleted_copies(
            status_check.get_max_age_seconds(request)
        )
        alerts += alerts_of_copies
    warnings = status["warnings"] + [alert.message for alert in supervisor.find_site_warnings() + alerts]
    return create_json_response(status | {"warnings": warnings, "studies": supervisor.describe_studies()})


async def get_diagnostics(request: web.Request) -> web.Response:
    document = monitoring.describe_diagnostics(get_view(request))
    alerts = request.app[SUPERVISOR].find_warnings()
    document["warnings"] += [{"code": alert.code, "message": alert.message} for alert in alerts]
    return create_json_response(document)


async def get_metrics(request: web.Request) -> web.Response:
    from swarmledger.api.site_metrics import create_site_metrics_response

    return create_site_metrics_response(request.app[SUPERVISOR])


async def get_dashboard_data(request: web.Request) -> web.Response:
    """The site's read.token may read every study, so the page gets a token for its link to each."""
    supervisor, studies = request.app[SUPERVISOR], []
    for study in supervisor.describe_studies():
        if runner := supervisor.runners.get(study["name"]):
            await runner.update_scores()
            summary = runner.get_summary()
            study |= {"scores": summary.scores, "estimated_rounds": summary.estimated_rounds}
            study |= {"read_token": runner.endpoint.link_token, "round_timing": describe_round_timing(runner)}
        studies.append(study)
    name, status = supervisor.root.history.state.settings.name, _describe_status(request)
    document: dict[str, Any] = {"name": name, "version": SOFTWARE_VERSION, "status": status, "studies": studies}
    document["proposals"] = None
    if knows_proposals(supervisor.root):
        proposals = approvals.list_proposals(get_view(request)) + await _list_study_proposals(supervisor)
        document["proposals"] = add_proposal_texts(proposals)
    document |= {"may_lack_rounds": not is_log_confirmed(supervisor.root), "warnings": group_warnings(supervisor)}
    return create_json_response(document)


async def refuse_trainer(request: web.Request) -> web.Response:
    names = [f"SITE_DIR/studies/{name}" for name in sorted(request.app[SUPERVISOR].runners)]
    example = names[0] if names else "SITE_DIR/studies/NAME"
    raise RequestError("bad_request", f"a consortium has no model; use the directory of a study, such as {example}")


def _describe_status(request: web.Request) -> dict[str, Any]:
    supervisor, status = request.app[SUPERVISOR], monitoring.describe_status(get_view(request))
    warnings = status["warnings"] + [alert.message for alert in supervisor.find_warnings()]
    agents = [
        {"study": name, **agent}
        for name, runner in sorted(supervisor.runners.items())
        if runner.peer is not None
        for agent in monitoring.describe_agents(create_view(runner.peer))
    ]
    return status | {"warnings": warnings, "studies": supervisor.describe_studies(), "agents": agents}


def _decode_response(response: web.Response) -> Any:
    assert isinstance(response.body, bytes)
    return msgspec.json.decode(response.body)


async def _run_shielded(operation: Coroutine[Any, Any, object]) -> web.Response:
    async def convert_errors() -> object:
        try:
            return await operation
        except RequestError:
            raise
        except SwarmLedgerError as error:
            raise RequestError("invalid_proposal", str(error)) from error

    return create_json_response(await run_shielded_request(convert_errors()))


async def _read_bytes(request: web.Request, byte_count: int) -> bytes:
    parts = []
    with contextlib.suppress(TimeoutError, ConnectionError, web.RequestPayloadError):
        while byte_count:
            async with asyncio.timeout(_BODY_IDLE_TIMEOUT_SECONDS):
                parts.append(await request.content.read(byte_count))
            if not parts[-1]:
                break
            byte_count -= len(parts[-1])
    if byte_count:
        raise RequestError("upload_interrupted", "the request body ended early or stalled")
    return b"".join(parts)


async def _receive_archive(request: web.Request, drafts: list[Draft]) -> bytes:
    file_ids = {tuple(list_settings_files(draft.template.settings)) for draft in drafts}
    if len(file_ids) > 1:
        raise RequestError("invalid_proposal", "the studies of a proposal need the same code archive")
    for file_id in file_ids.pop():
        if hashlib.sha256(archive := await _read_bytes(request, file_id.byte_count)).digest() != file_id.content_hash:
            raise RequestError(
                "invalid_proposal", f"the archive does not have the SHA-256 {file_id.content_hash.hex()}"
            )
        return archive
    return b""


async def _receive_model(request: web.Request, draft: Draft, path: Path) -> None:
    file_size = create_layout(draft.template).file_size

    def create_file() -> BinaryIO:
        path.parent.mkdir(exist_ok=True)
        path.touch(SECRET_MODE)
        return path.open("wb")

    with await asyncio.to_thread(create_file) as file:
        for offset in range(0, file_size, _BLOCK_BYTES):
            await asyncio.to_thread(file.write, await _read_bytes(request, min(_BLOCK_BYTES, file_size - offset)))


async def _find_subject(supervisor: StudySupervisor, id_prefix: str) -> _Subject:
    """Return the subject of the proposal that `id_prefix` names."""
    root, prefix = supervisor.root, id_prefix.strip().lower()

    def find_matches() -> list[_Subject]:
        subjects: dict[bytes, _Subject] = {item.proposal_id: item for item in get_catalog(root)}
        finished = (study for _, _, study in iterate_studies(get_catalog(root)) if study.final_keys)
        subjects |= {compute_deletion_id(study): study for study in finished}
        requested = (
            item for _, _, item in iterate_studies(get_catalog(root)) if item.abandonment_keys or item.is_abandoned
        )
        subjects |= {compute_abandonment_id(study): _Abandonment(study) for study in requested}
        subjects |= {invitee.proposal_id: invitee for invitee in list_invitees(root)}
        subjects |= dict.fromkeys((*root.pending.proposals, *root.pending.ended, *root.history.applied_proposal_rounds))
        return [subject for proposal_id, subject in subjects.items() if proposal_id.hex().startswith(prefix)]

    await require_own_records(root)
    await wait_for_leader_log(root)
    if any(matches := find_matches()) and len(matches) > 1:
        raise RequestError(
            "not_found", f"{len(matches)} proposals have an ID that starts with {id_prefix!r}; expected 1"
        )
    if not matches:
        await root.stepper.wait_until(find_matches, root.replica.detector.timeout_seconds)
    return next(iter(find_matches()), None)


async def _approve_creation(supervisor: StudySupervisor, proposal_id: bytes) -> dict[str, Any]:
    await supervisor.consent.approve_proposal(proposal_id)
    return await _describe_approval(supervisor, proposal_id)


async def _describe_approval(supervisor: StudySupervisor, proposal_id: bytes) -> dict[str, Any]:
    """If no further consent is awaited, answer once the study directories are complete."""
    root = supervisor.root
    if proposal := find_proposal(get_catalog(root), proposal_id):
        if proposal.founder_count or proposal.is_decided(root.history.state.members):
            await supervisor.wait_for_founding(proposal, _FOUNDING_TIMEOUT_SECONDS)
    state = views.get_creation_state(root, find_proposal(get_catalog(root), proposal_id))
    return {"proposal_id": proposal_id.hex(), "state": state, "is_creation": True}


async def _decline_creation(supervisor: StudySupervisor, proposal_id: bytes) -> dict[str, Any]:
    await supervisor.consent.decline_proposal(proposal_id)
    state = views.get_creation_state(supervisor.root, find_proposal(get_catalog(supervisor.root), proposal_id))
    return {"proposal_id": proposal_id.hex(), "state": state, "is_creation": True}


async def _withdraw_abandonment(supervisor: StudySupervisor, study: StudyRecord) -> dict[str, Any]:
    await submit_operation(supervisor.root, SetAbandonmentApproval(study.study_id, is_approved=False))
    if (study := _get_current_record(supervisor, study)).is_abandoned:
        raise RequestError("invalid_proposal", f"the study {study.name!r} is already abandoned")
    return describe_abandonment(study)


def _get_current_record(supervisor: StudySupervisor, study: StudyRecord) -> StudyRecord:
    return next(item for _, _, item in iterate_studies(get_catalog(supervisor.root)) if item.study_id == study.study_id)


async def _decide_deletion(supervisor: StudySupervisor, study: StudyRecord, *, is_approved: bool) -> dict[str, Any]:
    await supervisor.consent.set_deletion_approval(study, is_approved=is_approved)
    study = _get_current_record(supervisor, study)
    if study.is_deleted and not is_approved:
        raise RequestError("invalid_proposal", f"the study {study.name!r} is already deleted")
    return {"proposal_id": compute_deletion_id(study).hex(), "state": views.get_deletion_state(study)}


ROUTES = RouteOverrides(
    read=[
        web.get("/v1/studies", list_studies),
        web.get("/v1/studies/dashboard", get_dashboard_data),
        web.get("/v1/status", get_status),
        web.get("/v1/diagnostics", get_diagnostics),
        web.get("/v1/proposals", list_proposals),
        web.get("/metrics", get_metrics),
        web.get("/v1/tensor-catalog", refuse_trainer),
        *(web.route(route.method, route.path, refuse_trainer) for route in (*rounds.FULL_ROUTES, *trainer.FULL_ROUTES)),
    ],
    full=[
        web.post("/v1/status/check", check_status),
        web.post("/v1/studies", create_studies),
        web.post("/v1/studies/{name:[^/]+}/delete", delete_study),
        web.post("/v1/studies/{name:[^/]+}/invite", invite_member),
        web.post("/v1/proposals/all/approve", approve_all_proposals),
        web.post("/v1/proposals/{id}/approve", approve_proposal),
        web.post("/v1/proposals/{id}/withdraw", withdraw_approval),
    ],
)
