"""Keeps a site's study directories, and one `StudyRunner` for each, in step with the consortium's ledger.

A directory that has a genesis runs whatever the state of that ledger, so a stalled consortium stops no study.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from swarmledger.api.hosting import PeerHost
from swarmledger.api.study_checks import check_suspended_studies
from swarmledger.api.study_runner import DELETED_LEDGER_ADVICE, StudyRunner, StudySummary
from swarmledger.api.warnings.alert import Alert
from swarmledger.api.warnings.erasure import CheckResult, omit_final_notes
from swarmledger.consortium import views
from swarmledger.consortium.admissions import get_admission_state
from swarmledger.consortium.budget import SiteBudget, StudyUsage, estimate_initial_reservation, measure_directory_bytes
from swarmledger.consortium.consent import (
    StudyConsent,
    commit_barrier,
    get_catalog,
    is_invitation_open,
    list_unshared_proposals,
)
from swarmledger.consortium.deleted_ledgers import is_ledger_lost
from swarmledger.consortium.drafts import DraftStore
from swarmledger.consortium.extensions import Invitee, list_pending_invitees, set_extension_approval
from swarmledger.consortium.first_sums import FirstSum, list_related_paths, read_first_sum
from swarmledger.consortium.founding import Draft, create_study_genesis
from swarmledger.consortium.invitations import InvitationHandler
from swarmledger.consortium.missing_founders import RelatedStudy
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.files import TEMPORARY_NAME_PATTERN
from swarmledger.ledger.commands.studies import compute_deletion_id, find_proposal, iterate_studies
from swarmledger.ledger.commands.study_records import StudyProposal, StudyRecord
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.history import History
from swarmledger.ledger.segment import Segment
from swarmledger.ledger.signing import Key
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import has_left_study
from swarmledger.protocol.requests import (
    AdmissionRequest,
    AdmissionState,
    ConsortiumRequest,
    DeletedLedgerReply,
    DeletedLedgerRequest,
    DraftRequest,
)
from swarmledger.runtime.tasks import Signal, run_until_first
from swarmledger.site import studies
from swarmledger.site.backups import record_deleted_names
from swarmledger.site.directory import DRAFT_NAME, GENESIS_NAME, SUSPENSION_NAME, Site, read_genesis
from swarmledger.text import format_change, format_list
from swarmledger.transport.frames import Hello
from swarmledger.transport.rpc import RpcError

logger = logging.getLogger(__name__)

_SCAN_SECONDS = 30.0
_POLL_SECONDS = 2.0
_BUSY_POLL_SECONDS = 0.25
_CHECK_TIMEOUT_SECONDS = 10.0


class StudySupervisor:
    def __init__(self, site: Site, host: PeerHost, root: Peer) -> None:
        self.site, self.root = site, root
        self.runners: dict[str, StudyRunner] = {}
        self.drafts = DraftStore(root, site)
        self._host = host
        self._budget = SiteBudget(site)
        self.consent = StudyConsent(root, site, self.drafts, self._budget, self._host_study, self._read_first_sum)
        self.invitations = InvitationHandler(root, site.config.trusted_proposers or (), self.drafts, self.consent)
        self._errors: dict[str, str] = {}
        """Why a study has no complete directory or no runner."""
        self._founded_names: set[str] = set()
        self._lost_names: set[str] = set()
        """The deleted studies without a directory here whose ledgers no other member has."""
        self._related_paths: dict[bytes, tuple[list[StudyRunner], list[Path]]] = {}
        """The directories with each initial model, and the runners at the time of that search."""
        self._changed = Signal()

    @contextlib.asynccontextmanager
    async def host_studies(self) -> AsyncIterator[None]:
        """Enter this before the API's port opens, so that no trainer's token is unknown meanwhile."""
        self.root.serve_consortium = self._serve_request
        self._host.dispatcher.handle_stopped_study = self._handle_hello
        for path in self.site.studies_path.glob(TEMPORARY_NAME_PATTERN):
            # A killed `export --max-shard-gb` leaves a directory of such a name.
            with contextlib.suppress(OSError):
                path.unlink()
        try:
            await self._update_runners()
            yield
        finally:
            await asyncio.gather(*(runner.stop() for runner in self.runners.values()))

    async def run(self) -> None:
        await run_until_first(
            self._follow_directories(), self._follow_invitations(), check_suspended_studies(self.runners, self.root)
        )

    async def wait_for_founding(self, proposal: StudyProposal, timeout_seconds: float) -> None:
        names = {study.name for study in proposal.studies if study.is_open_to(self.root.key)}
        await self._changed.wait_until(lambda: names <= self._founded_names, timeout_seconds)

    def is_removed_from(self, proposal: StudyProposal) -> bool:
        runners = filter(None, (self.runners.get(study.name) for study in proposal.studies))
        if self.root.history.state.rules.records_study_endings:
            return (
                proposal.find_consent(self.root.key) is not None
                and self.root.key not in proposal.list_participant_keys()
            )
        return any(runner.get_summary().state in ("leaving", "removed") for runner in runners)

    async def decide_extension(self, invitee: Invitee, *, is_approved: bool) -> dict[str, Any]:
        """Before format 6, the consortium does not know whom a study has removed, so such a site refrains itself."""
        if is_approved and self.is_removed_from(invitee.proposal):
            raise RequestError("not_member", f"the study has removed {self.root.config.name!r}, which invites nobody")
        invitee = await set_extension_approval(self.root, invitee, is_approved=is_approved)
        return {"proposal_id": invitee.proposal_id.hex(), "state": invitee.state}

    def describe_studies(self) -> list[dict[str, Any]]:
        """Describe the studies that have a directory here, and those to which this site is invited."""
        summaries = {name: StudySummary(None, "failed") for name in self._errors}
        for proposal, _, study in iterate_studies(get_catalog(self.root)):
            is_invited = is_invitation_open(self.root, proposal) and study.is_open_to(self.root.key)
            if is_invited or (self._is_participant(proposal, study) and study.name not in summaries):
                state = "invited" if is_invited else "recovering" if study.study_id else "proposed"
                summaries[study.name] = StudySummary(study.study_id.hex() or None, state)
        summaries |= {name: runner.get_summary() for name, runner in self.runners.items()}
        if has_left_study(self.root):
            # The operator waits for this state, which a study that has never admitted the site cannot report.
            founder_names = {
                study.name
                for proposal, _, study in iterate_studies(get_catalog(self.root))
                if proposal.is_founder(self.root.key) and self._is_participant(proposal, study)
            }
            for name in summaries.keys() - founder_names:
                if summaries[name].state == "learner" or name not in self._founded_names:
                    summaries[name] = msgspec.structs.replace(summaries[name], state="removed")
        return [
            {
                "name": name,
                "study_id": summary.study_id,
                "directory": str((self.site.studies_path / name).absolute()) if name in self.runners else None,
                "state": summary.state,
                "committed_round": summary.committed_round,
            }
            for name, summary in sorted(summaries.items())
        ]

    def find_site_warnings(self) -> list[Alert]:
        """Return the warnings that no study's own status shows."""
        root, key = self.root, self.root.key
        alerts = [Alert("study_failed", f"study {name}: {error}", [name]) for name, error in self._errors.items()]
        # A runner is also absent while its directory is being written again.
        for proposal in () if self.consent.lock.locked() else list_unshared_proposals(root):
            for name in (study.name for study in proposal.studies if study.name not in self.runners):
                message = f"study {name}: this site has lost its proposal; repeat `swarmledger study create`"
                alerts.append(Alert("study_failed", message, [name]))
        waiting = [
            (proposal.proposal_id, f"create {format_list([study.name for study in proposal.studies])}")
            for proposal in views.list_open_creations(root)
            if is_invitation_open(root, proposal) and key not in proposal.declined_keys
        ]
        deletions = views.list_open_deletions(root)
        waiting += [
            (compute_deletion_id(item), f"delete {item.name}") for item in deletions if key not in item.deletion_keys
        ]
        waiting += [
            (item.proposal_id, format_change(views.describe_extension(root, item)["change"]))
            for item in list_pending_invitees(root)
            if key not in item.approver_keys and not self.is_removed_from(item.proposal)
        ]
        for proposal_id, action in waiting:
            obstacle = self.invitations.obstacles.get(proposal_id)
            message = (
                f"the proposal to {action} is waiting for {root.config.name}{f' ({obstacle})' if obstacle else ''}; "
                f"to agree, run `swarmledger proposal approve SITE_DIR {proposal_id.hex()[:12]}`"
            )
            alerts.append(Alert("proposal_waiting", message, [proposal_id.hex()]))
        return alerts

    def find_warnings(self) -> list[Alert]:
        return self.find_site_warnings() + self.find_study_warnings(self.runners)

    def find_study_warnings(self, names: Iterable[str]) -> list[Alert]:
        return [
            alert._replace(message=f"study {name}: {alert.message}")
            for name in sorted(names)
            for alert in self.runners[name].find_warnings()
        ]

    async def check_ended_studies(self, *, is_deleted_only: bool) -> list[Alert]:
        """Return the warnings of the studies that have finished, are deleted, or have removed this site."""
        deadline = self.root.now + _CHECK_TIMEOUT_SECONDS

        def list_runners() -> list[StudyRunner]:
            return [runner for runner in self.runners.values() if runner.is_deleted or not is_deleted_only]

        while names := sorted(runner.name for runner in list_runners() if not runner.is_checked):
            if self.root.now > deadline:
                message = f"these studies have not run since the peer's start: {format_list(names)}; repeat the check"
                return [Alert("not_voting", message, names)]
            await asyncio.sleep(_BUSY_POLL_SECONDS)
        names = [
            item.name
            for item in list_runners()
            if item.is_deleted or item.get_summary().state in ("finished", "removed")
        ]
        return omit_final_notes(self.find_study_warnings(names))

    async def check_deleted_copies(self, max_age_seconds: float) -> CheckResult:
        """Check that the deleted studies' ledgers outlast this disk. A repetition skips the confirmed ones."""
        started_at = self.root.now
        for name, runner in sorted(self.runners.items()):
            if runner.is_abandoned:
                message = (
                    f"study {name}: it is abandoned, so a new disk would not recover it; before you erase this disk, "
                    f"move {runner.site.path} to an archive"
                )
                return CheckResult([Alert("under_replicated", message, [name])])
            if not await runner.confirm_deleted_copies(started_at - max_age_seconds):
                message = (
                    f"study {name}: too few members have confirmed the ledger of this deleted study, so erase no disk; "
                    f"{DELETED_LEDGER_ADVICE}. If all have left, move {runner.site.path} to an archive"
                )
                return CheckResult([Alert("under_replicated", message, [name])])
            if self.root.now > started_at + _CHECK_TIMEOUT_SECONDS:
                message = "the members are still reading the ledgers of deleted studies; repeat the check"
                return CheckResult([Alert("under_replicated", message)], is_verifying=True)
        return CheckResult([])

    def _find_history(self, name: str) -> History | None:
        runner = self.runners.get(name)
        return runner.peer.history if runner and runner.peer else None

    async def _read_first_sum(self, path: Path) -> FirstSum:
        runner = self.runners.get(path.name)
        return await (runner.read_first_sum() if runner else asyncio.to_thread(read_first_sum, path))

    async def _read_related_studies(self, genesis: Genesis) -> list[RelatedStudy]:
        """A study of this site's ledger that has no directory yet may be one of them."""
        unknown = RelatedStudy(FirstSum("", is_secure=True, keys=None), None, is_current=False)
        for proposal, _, study in iterate_studies(get_catalog(self.root)):
            is_missing = study.study_id and not study.is_deleted and study.name not in self._founded_names
            if is_missing and self._is_participant(proposal, study):
                return [unknown]
        # Each study of a sweep asks repeatedly, and the search reads every genesis.
        current_runners, cached = list(self.runners.values()), self._related_paths.get(genesis.model_hash)
        if cached is None or cached[0] != current_runners:
            template = msgspec.structs.replace(genesis, settings=msgspec.structs.replace(genesis.settings, name=""))
            try:
                cached = current_runners, await asyncio.to_thread(list_related_paths, self.site, [template])
            except (SwarmLedgerError, OSError):
                return [unknown]
            self._related_paths[genesis.model_hash] = cached
        related = []
        for path in (item for item in cached[1] if item.name != genesis.settings.name):
            if runner := self.runners.get(path.name):
                related.append(await runner.describe_related_study())
            else:
                # An archived study has unknown sites, and gets no further record.
                related.append(unknown._replace(is_current=path.parent != self.site.studies_path))
        return related

    async def _serve_request(self, source: Key, request: ConsortiumRequest) -> object:
        if isinstance(request, DraftRequest):
            return await self.drafts.serve_draft(source, request)
        if isinstance(request, DeletedLedgerRequest):
            return await self._serve_deleted_ledger(source, request)
        if isinstance(request, AdmissionRequest):
            return bytes(self._list_admission_states(source, request.proposal_id))
        self._handle_hello(source, Hello(0, request.study_id))
        return b""

    async def _serve_deleted_ledger(self, key: Key, request: DeletedLedgerRequest) -> DeletedLedgerReply:
        for _, _, study in iterate_studies(get_catalog(self.root)):
            if study.study_id == request.study_id and study.is_deleted and key in study.final_keys:
                runner = self.runners.get(study.name)
                if runner is None and study.name not in self._founded_names:
                    return DeletedLedgerReply(Segment(), is_finished=False)
                if runner and (ledger := runner.deleted_ledger) and ledger.state.study_id == study.study_id:
                    return await ledger.serve_request(request)
        raise RpcError("this site has opened no such deleted study of which the key is a member")

    def _list_admission_states(self, key: Key, proposal_id: bytes) -> list[AdmissionState]:
        if (proposal := find_proposal(get_catalog(self.root), proposal_id)) is None or not proposal.is_invited(key):
            return []
        runners = (self.runners.get(study.name) for study in proposal.studies)
        return [get_admission_state(self.root, runner.peer if runner else None, proposal, key) for runner in runners]

    def _handle_hello(self, key: Key, hello: Hello) -> bool:
        """A site that is linked in the consortium has the right release and consortium, and needs no diagnosis."""
        for proposal, _, study in iterate_studies(get_catalog(self.root)):
            if study.study_id == hello.study_id:
                runner = self.runners.get(study.name)
                is_evaluator = runner is not None and key in runner.get_summary().evaluator_keys
                if is_evaluator or any(consent.key == key for consent in proposal.consents):
                    if runner is not None and not hello.is_passive:
                        runner.handle_hello()
                    return True
        return key in self.root.links.by_key and bool(hello.study_id)

    async def _follow_invitations(self) -> None:
        while True:
            catalog = get_catalog(self.root)
            is_busy = await self.invitations.handle_proposals() and not self.invitations.obstacles
            await self._wait_for_change(catalog, _BUSY_POLL_SECONDS if is_busy else _POLL_SECONDS)

    async def _follow_directories(self) -> None:
        while True:
            # A former member's ledger has ended, and it never catches up with a majority again.
            catalog = get_catalog(self.root)
            is_recovered = self.root.replica.quorum.is_recovered or has_left_study(self.root)
            async with self.consent.lock:
                await self._update_runners()
                if is_recovered:
                    await self._update_directories()
            self.drafts.release_drafts()
            scan_at = self.root.now + _SCAN_SECONDS
            await self._wait_for_change(catalog, _POLL_SECONDS if is_recovered else _BUSY_POLL_SECONDS)
            while is_recovered and self._is_settled() and get_catalog(self.root) is catalog and self.root.now < scan_at:
                await self._wait_for_change(catalog, _POLL_SECONDS)

    def _is_settled(self) -> bool:
        """Return whether only the ledger, or the loss of a suspended study's directory, can call for a change."""
        is_founded = self.runners.keys() <= self._founded_names
        return is_founded and not self._errors and not any(runner.has_failed for runner in self.runners.values())

    async def _wait_for_change(self, catalog: object, timeout_seconds: float) -> None:
        await self.root.stepper.wait_until(lambda: get_catalog(self.root) is not catalog, timeout_seconds)

    async def _update_runners(self) -> None:
        try:
            names, self._founded_names = await asyncio.to_thread(studies.list_study_names, self.site)
        except OSError as error:
            logger.warning("cannot list the studies in %s: %s", self.site.studies_path, error)
            return
        for name in sorted(self.runners.keys() - names):
            await self._stop_study(name)
        for name in sorted(self.runners.keys() & self._founded_names):
            self.runners[name].handle_founding()
        for name in sorted(names - self.runners.keys()):
            with self._record_error(name):
                await self._host_study(name)

    async def _update_directories(self) -> None:
        expected_names, deleted_names = set(), set()
        for proposal, index, study in iterate_studies(get_catalog(self.root)):
            if runner := self.runners.get(study.name):
                runner.handle_record(proposal, study)
            is_lost: bool | None = False
            if study.is_deleted and not study.is_abandoned and self.root.key in study.final_keys:
                is_lost = study.name not in self._founded_names and await is_ledger_lost(self.root, study)
                if is_lost is not None:
                    (self._lost_names.add if is_lost else self._lost_names.discard)(study.name)
            if self._is_participant(proposal, study):
                expected_names.add(study.name)
                if study.is_deleted:
                    deleted_names.add(study.name)
                if study.study_id and study.name not in self._founded_names:
                    with self._record_error(study.name):
                        if is_lost is None:
                            # Without a source, the new directory would fail every check and `verify` permanently.
                            raise SwarmLedgerError(f"it is deleted, and to recover its ledger, {DELETED_LEDGER_ADVICE}")
                        await self._install_study(proposal, index)
        await asyncio.to_thread(record_deleted_names, self.site, deleted_names, deleted_names & self._founded_names)
        if (
            names := self.runners.keys() - expected_names - self._founded_names
        ) and self.root.key in self.root.history.state.members:
            with contextlib.suppress(SwarmLedgerError, OSError):
                await self._remove_directories(names)
        for name in self._errors.keys() - expected_names:
            if not (self.site.studies_path / name).exists():
                del self._errors[name]

    def _is_participant(self, proposal: StudyProposal, study: StudyRecord) -> bool:
        """A founder that has left the consortium still starts its study, whose majority may need it for the removal."""
        key = self.root.key
        is_member = study.is_open_to(key) or key in study.final_keys
        has_consent = proposal.find_consent(key) or (proposal.is_founder(key) and study.name in self.runners)
        is_unavailable = study.is_deleted and (study.name in self._lost_names or has_left_study(self.root))
        is_unavailable |= not study.has_source(key) and study.name not in self.runners
        return is_member and not is_unavailable and bool(has_consent)

    async def _install_study(self, proposal: StudyProposal, index: int) -> None:
        study = proposal.studies[index]
        draft = await self.drafts.load_draft(proposal, study)
        await asyncio.to_thread(self._write_genesis, proposal, index, draft)
        self._founded_names.add(study.name)
        if runner := self.runners.get(study.name):
            is_founder = proposal.is_founder(self.root.key)
            runner.handle_founding(self.runners.get(proposal.studies[0].name) if index and is_founder else None)
        else:
            await self._host_study(study.name)
        self._changed.notify()

    def _write_genesis(self, proposal: StudyProposal, index: int, draft: Draft) -> None:
        genesis = create_study_genesis(draft, proposal.consents[: proposal.founder_count], index)
        if (study_id := hash_value(genesis)) != (recorded_id := proposal.studies[index].study_id):
            raise SwarmLedgerError(f"its genesis has the hash {study_id.hex()}, and the ledger has {recorded_id.hex()}")
        first_consent = next(consent for consent in proposal.consents if consent.key == self.root.key)
        incarnation, is_deleted = first_consent.incarnations[index], proposal.studies[index].is_deleted
        studies.install_genesis(self.site, draft.content, genesis, incarnation, is_deleted=is_deleted)

    async def _remove_directories(self, names: set[str]) -> None:
        """Remove those of ended proposals and failed requests, once no consent for them can commit any more."""
        await commit_barrier(self.root)
        for proposal, _, study in iterate_studies(get_catalog(self.root)):
            if self._is_participant(proposal, study):
                names.discard(study.name)
        for name in sorted(names):
            await self._stop_study(name)
            await asyncio.to_thread(studies.remove_unfounded_study, self.site.studies_path / name)

    async def _host_study(self, name: str) -> None:
        """An unfounded study's runner is replaced, because its directory may have been written again."""
        if name in self.runners:
            if name in self._founded_names:
                return
            await self._stop_study(name)
        site, usage = await asyncio.to_thread(self._open_study, name)
        self.runners[name] = StudyRunner(
            site, self._host, self.root, self._budget, usage, self._find_history, self._read_related_studies
        )
        self._budget.usages[name] = usage

    def _open_study(self, name: str) -> tuple[Site, StudyUsage]:
        path = self.site.studies_path / name
        _check_directory_name(path)
        studies.update_study_config(self.site, path)
        site = Site(path)
        usage = StudyUsage(path.stat().st_dev, measure_directory_bytes(site.data_path))
        if not (path / SUSPENSION_NAME).exists():
            genesis = site.read_genesis() if studies.has_genesis(path) else read_genesis(path / DRAFT_NAME)
            usage.load_grant(path, estimate_initial_reservation(genesis))
        return site, usage

    async def _stop_study(self, name: str) -> None:
        await self.runners[name].stop()
        del self.runners[name], self._budget.usages[name]

    @contextlib.contextmanager
    def _record_error(self, name: str) -> Iterator[None]:
        try:
            yield
        except (SwarmLedgerError, OSError) as error:
            if self._errors.get(name) != str(error):
                logger.error("cannot set up the study %s: %s", name, error)
            self._errors[name] = str(error)
        else:
            self._errors.pop(name, None)


def _check_directory_name(path: Path) -> None:
    """A copy has its original's tokens, so it must get no endpoint. The runner reports an unreadable genesis."""
    try:
        name = read_genesis(path / GENESIS_NAME).settings.name
    except (SwarmLedgerError, OSError):
        return
    if name != path.name:
        raise SwarmLedgerError(f"{path} holds the study {name!r}; give it that name, or move a copy elsewhere")
