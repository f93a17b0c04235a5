"""The checks of this site: its peer, disk, link rate and trainer. They also list the members to probe."""

import dataclasses
import datetime
import shutil
from collections.abc import Iterator, Sequence
from typing import Any, Literal, NamedTuple

import msgspec
from cryptography import x509

from swarmledger.client.http import ApiConnection, PeerUnreachableError
from swarmledger.client.tls import read_certificates
from swarmledger.doctor.rollback_evidence import describe_marker_removal, describe_witness_problem
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.members import Member
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.merge.codecs import estimate_update_size
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from swarmledger.site.studies import list_voting_paths
from swarmledger.storage.capacity import compute_required_link_rate, estimate_rounds_until_full
from swarmledger.text import format_bytes, format_duration, format_rate

Outcome = Literal["ok", "unknown", "warning", "failed"]

_CERTIFICATE_WARNING_PERIOD = datetime.timedelta(days=14)
_CHECK_BY_WARNING_CODE = {
    "disk_stalled": "disk",
    "disk_full": "disk",
    "disk_filling": "disk",
    "slow_link": "link",
    "trainer_stopped": "trainer",
}
_FAILURE_CODES = {
    "forked",
    "no_quorum",
    "lost_majority",
    "min_updates",
    "not_approved",
    "incompatible",
    "link_degraded",
    "study_failed",
    *_CHECK_BY_WARNING_CODE,
}


class Check(NamedTuple):
    name: str
    outcome: Outcome
    message: str


class Target(NamedTuple):
    """Another member. `link` is the running peer's route to it, as in GET /v1/members."""

    name: str
    fingerprint: str
    address: str | None
    link: str | None = None


@dataclasses.dataclass
class Inspection:
    """`study_id` is empty before `join`. `members` includes this site."""

    key: Key
    study_id: bytes = b""
    is_running: bool = False
    members: list[Member] = dataclasses.field(default_factory=list)
    targets: list[Target] = dataclasses.field(default_factory=list)
    checks: list[Check] = dataclasses.field(default_factory=list)


def inspect_site(site: Site, extra_members: Sequence[Member], timeout_seconds: float) -> Inspection:
    """Run the local checks, on the running peer if there is one and otherwise on the site's files."""
    inspection = Inspection(site.read_public_key())
    if not site.genesis_path.exists():
        free_text = format_bytes(shutil.disk_usage(site.path).free)
        inspection.checks = [
            Check("peer", "unknown", "this site has no genesis.json yet"),
            Check("disk", "unknown", f"{free_text} free; the need depends on the study"),
        ]
    else:
        with SiteReader(site) as reader:
            inspection.study_id = reader.history.state.study_id
            inspection.members = [
                msgspec.structs.replace(member, address=reader.addresses.get(member.key, member.address))
                for member in reader.history.state.members
            ]
            try:
                _inspect_running_peer(site, inspection, timeout_seconds)
            except PeerUnreachableError as error:
                inspection.checks = [Check("peer", "failed", str(error))]
                inspection.checks += _check_stopped_peer(reader)
            if reader.genesis.origin is not None:
                # The consortium answers the probes.
                inspection.study_id = reader.genesis.origin.consortium_id
            if reader.genesis.is_consortium:
                inspection.checks = [check for check in inspection.checks if not _is_about_training(check)]
                inspection.checks += _check_studies(site, is_running=inspection.is_running)
    for name, problem in (("markers", describe_marker_removal()), ("vote_witness", describe_witness_problem(site))):
        if problem is not None:
            inspection.checks.append(Check(name, "warning", problem))
    inspection.checks += _check_certificate(site)
    inspection.members += extra_members
    listed_members = extra_members if inspection.is_running else inspection.members
    targets = [Target(member.name, format_fingerprint(member.key), member.address) for member in listed_members]
    targets_by_fingerprint = {target.fingerprint: target for target in (*inspection.targets, *targets)}
    targets_by_fingerprint.pop(format_fingerprint(inspection.key), None)
    inspection.targets = list(targets_by_fingerprint.values())
    return inspection


def _check_certificate(site: Site) -> Iterator[Check]:
    """This site's own commands ignore the certificate's dates, and a trainer that verifies it does not."""
    if (tls_paths := site.resolve_tls_paths()) is None:
        return
    try:
        certificate = x509.load_pem_x509_certificate(read_certificates(tls_paths[0])[0].encode())
    except (SwarmLedgerError, ValueError) as error:
        yield Check("certificate", "failed", f"cannot read api_tls_certificate: {error}")
        return
    starts_at, ends_at = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    now, date_format = datetime.datetime.now(datetime.UTC), "%Y-%m-%d %H:%M UTC"
    if starts_at <= now <= ends_at:
        is_due = ends_at - now < min(_CERTIFICATE_WARNING_PERIOD, (ends_at - starts_at) / 4)
        yield Check("certificate", "warning" if is_due else "ok", f"{tls_paths[0]} expires at {ends_at:{date_format}}")
    else:
        cause = f"expired at {ends_at:{date_format}}" if now > ends_at else f"starts at {starts_at:{date_format}}"
        yield Check("certificate", "failed", f"{tls_paths[0]} {cause}, so trainers that verify it stop; replace it")


def _is_about_training(check: Check) -> bool:
    """A consortium's own ledger has no model, trainer or transfers. Its warnings include those of the studies."""
    return check.name in ("disk", "link", "trainer") and check.outcome in ("ok", "unknown")


def _check_studies(site: Site, *, is_running: bool) -> Iterator[Check]:
    path = site.studies_path if site.studies_path.exists() else site.path
    yield Check("disk", "ok", f"{format_bytes(shutil.disk_usage(path).free)} free for the studies")
    for study_path in () if is_running else list_voting_paths(site):
        try:
            with SiteReader(Site(study_path)) as reader:
                problems = [check for check in _check_stopped_peer(reader) if check.outcome in ("warning", "failed")]
        except SwarmLedgerError as error:
            problems = [Check("study", "failed", str(error))]
        yield from (check._replace(message=f"study {study_path.name}: {check.message}") for check in problems)


def _inspect_running_peer(site: Site, inspection: Inspection, timeout_seconds: float) -> None:
    connection = ApiConnection.from_site(site.path)
    status, diagnostics, members = (
        connection.request_json("GET", f"/v1/{name}", timeout_seconds=timeout_seconds)
        for name in ("status", "diagnostics", "members")
    )
    if status["study_id"] != inspection.study_id.hex():
        raise SwarmLedgerError(f"the running peer has another study ID than {site.genesis_path}; restart it")
    inspection.is_running = True
    inspection.targets = [Target(*(member[name] for name in Target._fields)) for member in members["members"]]
    problems = [
        Check(
            _CHECK_BY_WARNING_CODE.get(warning["code"], warning["code"]),
            "failed" if warning["code"] in _FAILURE_CODES else "warning",
            warning["message"],
        )
        for warning in diagnostics["warnings"]
    ]
    problem_names = {problem.name for problem in problems}
    summary = Check("peer", "ok", f"running in state {status['state']}, at round {status['committed_round']}")
    measurements = [check for check in _describe_measurements(status, diagnostics) if check.name not in problem_names]
    studies = [
        Check("study", "ok", f"{item['name']} is in state {item['state']}, at round {item['committed_round'] or 0}")
        for item in status.get("studies", ())
        if item["state"] != "failed"
    ]
    inspection.checks = [summary, *studies, *measurements, _check_handover(connection), *problems]


def _check_handover(connection: ApiConnection) -> Check:
    """Open a channel as `Client` does, so the result holds for a trainer that runs where this command does."""
    with connection.use_channel() as channel:
        if channel is None:
            return Check("hand-over", "warning", f"HTTP, because shared memory failed: {connection.channels.failure}")
    return Check("hand-over", "ok", "shared memory; a trainer that cannot reach the site's handover/ uses HTTP")


def _describe_measurements(status: dict[str, Any], diagnostics: dict[str, Any]) -> Iterator[Check]:
    yield Check("disk", "ok", _format_disk(diagnostics["free_bytes"], diagnostics["model_bytes"]))
    link_check = _check_link_rate(diagnostics["link_bytes_per_second"], diagnostics["required_link_bytes_per_second"])
    yield link_check._replace(message="; ".join(filter(None, (link_check.message, diagnostics["compression_advice"]))))
    if diagnostics["last_submitted_round"] is None:
        yield Check("trainer", "unknown", "no update since the peer started")
    else:
        message = f"last update for round {diagnostics['last_submitted_round']}"
        yield Check("trainer", "ok", f"{message}; last merged round: {status['last_merged_round'] or 'none'}")


def _check_stopped_peer(reader: SiteReader) -> Iterator[Check]:
    site, history = reader.site, reader.history
    model_bytes, interval_seconds = reader.models.layout.file_size, history.state.settings.round_interval_seconds
    free_bytes = shutil.disk_usage(site.data_path if site.data_path.exists() else site.path).free
    missing_count = len(set(history.retained.model_hashes.values()) - set(reader.models.list_models()))
    round_count = estimate_rounds_until_full(history, free_bytes, model_bytes, missing_count)
    if reader.database_error is not None:
        yield Check("database", "warning", f"{reader.database_error}; `swarmledger run` recovers from the members")
    if round_count is None:
        yield Check("disk", "ok", _format_disk(free_bytes, model_bytes))
    else:
        forecast = f"full after {round_count} rounds, about {format_duration(round_count * interval_seconds)}"
        yield Check(
            "disk", "failed", f"{_format_disk(free_bytes, model_bytes)}: {forecast}; free space or set retention"
        )
    encoding = history.state.settings.update_encoding
    update_bytes = model_bytes if encoding == "lossless" else estimate_update_size(reader.models.layout, encoding)
    yield _check_link_rate(None, compute_required_link_rate(update_bytes, interval_seconds))


def _check_link_rate(rate: float | None, required_rate: float) -> Check:
    requirement = f"the round interval needs more than {format_rate(required_rate)}"
    if rate is None:
        return Check("link", "unknown", f"no transfer from another machine has been measured; {requirement}")
    return Check("link", "ok" if rate > required_rate else "warning", f"measured {format_rate(rate)}; {requirement}")


def _format_disk(free_bytes: int, model_bytes: int) -> str:
    return f"{format_bytes(free_bytes)} free, {format_bytes(model_bytes)} per model"
