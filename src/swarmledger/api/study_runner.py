"""Runs one study of a consortium, and restarts it after any error, which therefore stops no other study.

A study whose running peer has nothing left to do is *suspended*: the peer is stopped, and a file has its last status
for display. A request with its token resumes it, and so do a member's hello or `ResumeRequest`, and `study_checks.py`.
A peer that this site does not need is *passive*. It resumes nobody, so the members cannot keep each other running.
An evaluator needs a majority, so its hello resumes the study, and its heartbeats count as requests.
"""

import asyncio
import contextlib
import functools
import logging
import math
import os
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec
from aiohttp import web

from swarmledger.api import rounds
from swarmledger.api.dashboard_scores import compute_score_series
from swarmledger.api.hosting import PeerHost
from swarmledger.api.log_format import STUDY_NAME
from swarmledger.api.server import RouteOverrides
from swarmledger.api.warnings import find_warnings
from swarmledger.api.warnings.alert import Alert
from swarmledger.api.warnings.erasure import omit_final_notes
from swarmledger.consortium.budget import Reservation, SiteBudget, StudyDisk, StudyUsage, estimate_reservation
from swarmledger.consortium.consent import get_catalog
from swarmledger.consortium.deleted_ledgers import DeletedLedger
from swarmledger.consortium.first_sums import (
    FirstSum,
    check_late_secure_aggregation,
    describe_first_sum,
    is_or_becomes_secure,
    read_first_sum,
)
from swarmledger.consortium.missing_founders import RelatedStudy
from swarmledger.consortium.reconciler import MemberReconciler
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.files import encode_json, sync_directory, write_file
from swarmledger.ledger.commands.studies import iterate_studies
from swarmledger.ledger.commands.study_records import StudyProposal, StudyRecord
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.history import History
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import has_left_study, has_own_records
from swarmledger.peer.view import create_view, get_peer_state
from swarmledger.protocol.model_copy_count import CopyId, decode_missing_rounds
from swarmledger.protocol.requests import ResumeRequest
from swarmledger.runtime.tasks import Signal, wait_for_futures
from swarmledger.site.directory import ABANDONED_NAME, DELETED_NAME, RESTORED_NAME, SECURE_NAME, SUSPENSION_NAME, Site
from swarmledger.site.model_file import ModelFile
from swarmledger.site.studies import delete_models, mark_abandoned, record_final_decisions
from swarmledger.storage.models import ModelFiles, create_layout, get_model_name

logger = logging.getLogger(__name__)

IDLE_SECONDS = 30.0
"""A finished study is suspended after this long without a request."""
DELETED_LEDGER_ADVICE = "its other members must be online with a release after 0.5.0"
_POLL_SECONDS = 1.0
_START_POLL_SECONDS = 0.1
_START_TIMEOUT_SECONDS = 20.0
_RESTART_DELAY_RANGE_SECONDS = 1.0, 60.0
_MODEL_TIMEOUT_SECONDS = 10.0
_MODEL_POLL_SECONDS = 0.1


class StudySummary(msgspec.Struct):
    study_id: str | None
    state: str
    committed_round: int | None = None
    decision_count: int = 0
    scores: dict[str, list[tuple[int, float]]] = {}
    estimated_rounds: dict[str, list[int]] = {}
    evaluator_keys: list[bytes] = []
    warnings: list[Alert] = []
    consortium_hash: bytes = b""
    """See `_compute_consortium_hash`. Release 0.5.0 does not write it."""


class StudyRunner:
    def __init__(
        self,
        site: Site,
        host: PeerHost,
        root: Peer,
        budget: SiteBudget,
        usage: StudyUsage,
        find_history: Callable[[str], History | None],
        read_related: Callable[[Genesis], Awaitable[list[RelatedStudy]]],
    ) -> None:
        """This reads the study's files, and opens its endpoint until `stop`."""
        self.site, self.name = site, site.path.name
        self.peer: Peer | None = None
        self.deleted_ledger: DeletedLedger | None = None
        """Set once a deleted study's database has been read."""
        self._find_history, self._read_related = find_history, read_related
        self._host, self._root, self._budget, self._usage = host, root, budget, usage
        self._summary = _read_suspension(site) or StudySummary(None, "proposed")
        self._is_suspended = self._summary.study_id is not None
        self._is_founded = site.genesis_path.exists()
        self._is_deleted = (site.path / DELETED_NAME).exists()
        self.is_abandoned = (site.path / ABANDONED_NAME).exists()
        """Such a study runs no peer, and its directory is only read."""
        self.is_checked = self.is_abandoned or not (self._is_deleted or self._is_suspended)
        """False while the summary is from before this process's start."""
        self.scrub_seconds = 0.0
        """How long a running peer's scrub takes for the copies that the last one here has read."""
        self._is_scrub_due = self._is_check = False
        self._database_lock = asyncio.Lock()
        self._error: str | None = None
        self._reconciler: MemberReconciler | None = None
        self._active_at = self._resumed_at = -math.inf
        """When this site, and when another one, last needed the peer."""
        self._members_due_at = -math.inf
        """Until then, a request that needs the other members waits for them to resume."""
        self._broadcast_at = -math.inf
        self._model_source: StudyRunner | None = None
        self._scored_position = 0, -1
        self._stored_first_sum: FirstSum | None = None
        """Read since the peer last ran."""
        self._changed = Signal()
        self._stack = contextlib.ExitStack()
        self.endpoint = self._stack.enter_context(host.api_listener.open_endpoint(site, self._wait_for_peer))
        self._task = asyncio.create_task(self._run_with_restarts())

    @property
    def has_failed(self) -> bool:
        return self._error is not None

    @property
    def is_deleted(self) -> bool:
        return self._is_deleted

    @property
    def is_suspended(self) -> bool:
        return self._is_suspended and not self._has_ended

    @property
    def _has_ended(self) -> bool:
        return self._is_deleted or self.is_abandoned

    async def stop(self) -> None:
        with self._stack:
            self._task.cancel()
            await wait_for_futures([self._task])

    def find_study(self) -> tuple[StudyProposal, int] | None:
        """Return the study's proposal in the consortium's ledger, and its index in that."""
        for proposal, index, study in iterate_studies(get_catalog(self._root)):
            if study.name == self.name and study.study_id.hex() == self._summary.study_id:
                return proposal, index
        return None

    def handle_founding(self, model_source: "StudyRunner | None" = None) -> None:
        """`model_source` is another study of the sweep, which downloads the same initial model."""
        if not self._is_founded:
            self._is_founded, self._model_source = True, model_source
            self._changed.notify()

    def handle_record(self, proposal: StudyProposal, study: StudyRecord) -> None:
        """A former member resumes for its readmission, and a member for missed scores and the consortium's changes."""
        if study.study_id.hex() == self._summary.study_id:
            self._is_deleted |= study.is_deleted
            self.is_abandoned |= study.is_abandoned
            summary, key = self._summary, self._root.key
            may_join = summary.state == "removed" or key in study.returning_keys
            if may_join and study.is_open_to(key) and proposal.find_consent(key):
                self._is_suspended = False
            has_changed = summary.consortium_hash not in (b"", _compute_consortium_hash(self._root, proposal))
            is_outdated = has_changed or study.decision_count > summary.decision_count
            if self._is_suspended and key in study.final_keys and is_outdated:
                self._active_at, self._is_suspended = self._root.now, False
            self._changed.notify()

    def handle_hello(self) -> None:
        self._resumed_at, self._is_suspended = self._root.now, False
        self._changed.notify()

    def resume_passively(self, *, is_scrub_due: bool = False) -> None:
        """Run the peer until it has no work. It resumes the other members only if it needs them."""
        self._is_check, self._is_suspended = self._is_suspended, False
        self._is_scrub_due |= is_scrub_due
        self._changed.notify()

    async def wait_for_suspension(self, timeout_seconds: float) -> None:
        await self._changed.wait_until(lambda: self._is_suspended or self._has_ended, timeout_seconds)

    async def read_first_sum(self) -> FirstSum:
        """Only one of the peer and a reader may have the database open."""
        try:
            async with asyncio.timeout(_START_TIMEOUT_SECONDS):
                await self._changed.wait_until(lambda: self.peer or not self._database_lock.locked())
                if self.peer is not None:
                    return describe_first_sum(self.peer.history, self.peer.history.state)
                async with self._lock_database():
                    return await asyncio.to_thread(read_first_sum, self.site.path)
        except TimeoutError:
            message = f"the study {self.name!r} has the same initial model, and its disk does not respond"
            raise RequestError("recovering", message) from None

    async def describe_related_study(self) -> RelatedStudy:
        if (peer := self.peer) is None:
            if not self._is_founded or not (self._is_suspended or self._has_ended):
                return RelatedStudy(FirstSum(self.name, is_secure=True, keys=None), None, not self._is_founded)
            self._stored_first_sum = self._stored_first_sum or await self.read_first_sum()
            return RelatedStudy(self._stored_first_sum, None, is_current=True)
        quorum, state = peer.replica.quorum, peer.history.state
        is_current = state.is_finished or has_left_study(peer) or (quorum.has_quorum and quorum.is_current)
        return RelatedStudy(describe_first_sum(peer.history, state), state, is_current)

    def get_summary(self) -> StudySummary:
        summary = self._get_own_summary()
        if summary.state == "finished" and self._is_removal_pending():
            return msgspec.structs.replace(summary, state="leaving")
        is_too_late = summary.state == "learner" and self._has_finished_without_site()
        return msgspec.structs.replace(summary, state="finished") if is_too_late else summary

    def _is_removal_pending(self) -> bool:
        """Return whether the finished study will follow this site's removal, and may need its copies for that."""
        if not (has_left_study(self._root) and self._root.history.state.rules.has_closing_entries):
            return False
        if self.peer is not None:
            keys = self.peer.history.state.members.keys
        else:
            keys = found[0].studies[found[1]].final_keys if (found := self.find_study()) else ()
        # No study removes its last member.
        return self._root.key in keys and len(keys) > 1

    def _has_finished_without_site(self) -> bool:
        """The members serve nothing to a joiner that the last entry has not admitted, so its peer cannot know that."""
        study, key = found[0].studies[found[1]] if (found := self.find_study()) else None, self._root.key
        return study is not None and not study.is_open_to(key) and key not in study.final_keys

    def _get_own_summary(self) -> StudySummary:
        summary = self._summary
        if self.is_abandoned and self.peer is None and not self._error:
            return msgspec.structs.replace(summary, state="deleted" if self._is_deleted else "abandoned")
        if self.peer is not None:
            state, round_number = get_peer_state(self.peer), self.peer.history.state.round
            return msgspec.structs.replace(summary, state=state, committed_round=round_number)
        if self.deleted_ledger is not None:
            summary = msgspec.structs.replace(summary, committed_round=self.deleted_ledger.state.round)
        if self._is_deleted:
            return msgspec.structs.replace(summary, state="recovering" if self._lacks_final_records() else "deleted")
        if self._error:
            return msgspec.structs.replace(summary, state="failed")
        is_starting = self._is_founded and summary.state == "proposed"
        return msgspec.structs.replace(summary, state="recovering") if is_starting else summary

    def _find_own_deletion(self) -> StudyRecord | None:
        """Return the deleted study's record, if the other members serve its ledger to this site."""
        if (found := self.find_study()) is None or has_left_study(self._root):
            return None
        study = found[0].studies[found[1]]
        return study if study.is_deleted and self._root.key in study.final_keys else None

    def _lacks_final_records(self) -> bool:
        if (ledger := self.deleted_ledger) is None:
            return True
        return (study := self._find_own_deletion()) is not None and not ledger.is_complete(study)

    async def confirm_deleted_copies(self, min_read_at: float) -> bool:
        """Return False if too few members have read this site's records of a deleted study since `min_read_at`."""
        ledger, study = self.deleted_ledger, self._find_own_deletion()
        if ledger is None or study is None or not ledger.is_complete(study):
            return True
        return ledger.copies_confirmed_at >= min_read_at or await ledger.confirm_copies(study)

    def find_warnings(self) -> list[Alert]:
        """A passive peer may not hear the members, so it has the warnings of its last suspension."""
        if self._error:
            return [Alert("study_failed", f"it has stopped and will be restarted: {self._error}")]
        if self.deleted_ledger is not None and self._lacks_final_records():
            message = (
                f"it is deleted, and this site has its ledger only up to round {self.deleted_ledger.state.round}; "
                f"{DELETED_LEDGER_ADVICE}. If none has the ledger, move {self.site.path} out of the site directory"
            )
            return [Alert("study_failed", message)]
        alerts = [] if self._has_ended else list(self._summary.warnings)
        if self.peer is not None and not self.peer.links.is_passive:
            alerts = find_warnings(create_view(self.peer))
        if self._reconciler and (delay := self._reconciler.describe_delay()):
            alerts.append(Alert("proposal_waiting", delay))
        return alerts

    async def update_scores(self) -> None:
        if (peer := self.peer) is not None and peer.history.is_complete:
            if (position := peer.history.state.position) != self._scored_position:
                series = await compute_score_series(peer)
                (self._summary.scores, self._summary.estimated_rounds), self._scored_position = series, position

    async def _wait_for_peer(self, request: web.BaseRequest) -> None:
        was_suspended = self._is_suspended
        self._active_at, self._is_suspended = self._root.now, False
        self._changed.notify()
        if self._is_founded:
            await self._changed.wait_until(lambda: self.peer or self._error or self._has_ended, _START_TIMEOUT_SECONDS)
        if self._is_deleted:
            raise RequestError(
                "pruned", f"the study {self.name!r} is deleted; `log` and `verify` still read its ledger"
            )
        if self.is_abandoned:
            message = f"the study {self.name!r} is abandoned; `export`, `log` and `--continue-from` still read it"
            raise RequestError("finished", message)
        if (peer := self.peer) is None:
            cause = self._error or ("is starting" if self._is_founded else "waits for approvals")
            raise RequestError("recovering", f"the study {self.name!r} does not run yet: {cause}")
        if get_peer_state(peer) == "learner" and self._has_finished_without_site():
            raise RequestError("finished", f"the study {self.name!r} has finished before it could admit this site")
        was_passive, peer.links.is_passive = peer.links.is_passive, False
        if was_suspended or was_passive:
            self._members_due_at = self._root.now + 3 * peer.replica.detector.timeout_seconds
        needs_members = request.method != "GET" or request.path == "/v1/members"
        if needs_members and (wait_seconds := self._members_due_at - self._root.now) > 0:
            await peer.stepper.wait_until(functools.partial(self._are_members_resumed, peer), wait_seconds)

    def _are_members_resumed(self, peer: Peer) -> bool:
        """They resume at the first hello, and accept the next connection. The wait for them counts as activity."""
        self._active_at = self._root.now
        keys = self._root.replica.detector.online.keys() & set(peer.get_neighbors())
        return peer.replica.quorum.has_caught_up and keys <= peer.replica.detector.online.keys()

    @contextlib.asynccontextmanager
    async def _lock_database(self) -> AsyncIterator[None]:
        try:
            async with self._database_lock:
                yield
        finally:
            self._changed.notify()

    @contextlib.asynccontextmanager
    async def _lock_directory(self) -> AsyncIterator[None]:
        async with self._lock_database():
            with contextlib.ExitStack() as stack:
                await asyncio.to_thread(stack.enter_context, self.site.lock())
                yield

    async def _run_with_restarts(self) -> None:
        STUDY_NAME.set(self.name)
        min_delay_seconds, max_delay_seconds = _RESTART_DELAY_RANGE_SECONDS
        delay_seconds = min_delay_seconds
        while True:
            await self._changed.wait_until(lambda: self._has_ended or (self._is_founded and not self._is_suspended))
            started_at = self._root.now
            try:
                if self.is_abandoned:
                    await self._run_abandoned_study()
                    return
                if self._is_deleted:
                    await self._run_deleted_study()
                    return
                async with self._lock_directory():
                    await self._run_peer()
            except Exception as error:
                if self._root.now > started_at + max_delay_seconds:
                    delay_seconds = min_delay_seconds
                is_expected = isinstance(error, SwarmLedgerError | OSError)
                logger.error("%s; restarting the study in %g s", error, delay_seconds, exc_info=not is_expected)
                self._error, self._is_suspended, self.is_checked = str(error) or type(error).__name__, False, True
                self._changed.notify()
                await asyncio.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, max_delay_seconds)

    async def _run_abandoned_study(self) -> None:
        self._usage.reservation = Reservation()
        await asyncio.to_thread(self._read_genesis)
        await asyncio.to_thread(mark_abandoned, self.site.root_path, self.site.path)
        self._error, self.is_checked = None, True
        if (found := self.find_study()) is not None:
            self._is_deleted |= found[0].studies[found[1]].is_deleted
        await self._changed.wait_until(lambda: self._is_deleted)
        async with self._lock_directory():
            await asyncio.to_thread(self._delete_models)

    async def _run_deleted_study(self) -> None:
        """Delete the models, and keep the ledger complete."""
        self.deleted_ledger = None
        async with self._lock_directory():
            await asyncio.to_thread(self._delete_models)
            genesis = await asyncio.to_thread(self._read_genesis)
        ledger = DeletedLedger(self._root, genesis, functools.partial(self._open_disk, genesis), self._lock_directory)
        await ledger.load_state()
        self.deleted_ledger, self._error, self.is_checked = ledger, None, True
        await self._changed.wait_until(self._find_own_deletion)
        if (study := self._find_own_deletion()) is not None:
            await asyncio.to_thread(record_final_decisions, self.site.path, study.decision_count)
            await ledger.maintain_records(study)

    async def _run_peer(self) -> None:
        """Return once the study is suspended, deleted or abandoned."""
        site, host, root = self.site, self._host, self._root
        disk, is_restored = await asyncio.to_thread(self._open_directory)
        await self._copy_initial_model(disk)
        async with host.run_peer(site, is_restored=is_restored, disk=disk, seeds=()) as hosted:
            peer = hosted.peer
            peer.check_secure_switch = functools.partial(
                check_late_secure_aggregation, site, peer.history, self._find_history
            )
            reconciler = MemberReconciler(root, peer, self.find_study, self._read_related)
            if not peer.history.genesis.settings.secure_aggregation:
                peer.tasks.start_task(self._record_secure_switch(peer))
            if is_restored:
                await asyncio.to_thread(self._remove_file, RESTORED_NAME)
            if (self._resumed_at == -math.inf and not self._is_check) or _needs_members(peer):
                self._active_at = root.now
            peer.links.is_passive = self._active_at < root.now - IDLE_SECONDS and peer.history.state.is_finished
            put_update = web.put(f"{rounds.ROUND_PATH}/update", functools.partial(_put_update, reconciler))
            application = host.create_application(hosted, self.endpoint, RouteOverrides(full=[put_update]))
            async with self.endpoint.serve_application(application, peer.layout.data_size):
                self.peer, self._reconciler, self._error = peer, reconciler, None
                self._changed.notify()
                logger.info("started at round %d", peer.history.state.round)
                try:
                    has_ended = self._changed.wait_until(lambda: self._has_ended)
                    await hosted.run_until_failure(
                        reconciler.run(), self._scrub_copies(peer), self._wait_until_idle(peer, reconciler), has_ended
                    )
                finally:
                    self._summary.committed_round = peer.history.state.round
                    self.peer = self._reconciler = self._stored_first_sum = None
        self._usage.reservation = Reservation()
        await asyncio.to_thread(self._write_suspension)
        logger.info("suspended until a request arrives")

    async def _record_secure_switch(self, peer: Peer) -> None:
        """The rule for first sums needs this fact also while the study's ledger is unreadable."""
        await peer.stepper.wait_until(lambda: is_or_becomes_secure(peer.history.state))
        while not await asyncio.to_thread(os.path.exists, path := self.site.path / SECURE_NAME):
            try:
                await asyncio.to_thread(write_file, path, b"")
            except (SwarmLedgerError, OSError):
                await asyncio.sleep(_RESTART_DELAY_RANGE_SECONDS[1])

    def _open_directory(self) -> tuple[StudyDisk, bool]:
        """Return the disk, and whether it was restored."""
        genesis = self._read_genesis()
        self._remove_file(SUSPENSION_NAME)
        self.site.sync_files()
        return self._open_disk(genesis), (self.site.path / RESTORED_NAME).exists()

    def _read_genesis(self) -> Genesis:
        site, genesis = self.site, self.site.read_genesis()
        if genesis.origin is None or genesis.origin.consortium_id != self._root.history.state.study_id:
            raise SwarmLedgerError(f"{site.path} holds no study of this consortium; move it to another directory")
        if genesis.settings.name != self.name:
            raise SwarmLedgerError(f"{site.path} holds the study {genesis.settings.name!r}; give it that name")
        self._summary.study_id = hash_value(genesis).hex()
        return genesis

    def _open_disk(self, genesis: Genesis) -> StudyDisk:
        site, model_bytes = self.site, create_layout(genesis).file_size
        return StudyDisk(
            site.data_path,
            self._budget,
            self._usage,
            model_bytes,
            self._host.local_peer_count,
            site.resolve_vote_witness(),
        )

    async def _copy_initial_model(self, disk: StudyDisk) -> None:
        """The proposer's link would otherwise carry the model once per study and site.

        This waits only while the other study's download progresses. Otherwise this study's peer downloads its own.
        """
        source, self._model_source, progressed_at = self._model_source, None, self._root.now
        if source is None:
            return
        genesis = await asyncio.to_thread(self.site.read_genesis)
        files, path = (
            ModelFiles(disk, create_layout(genesis)),
            source.site.data_path / get_model_name(genesis.model_hash),
        )
        while (
            not await asyncio.to_thread(files.list_models) and self._root.now < progressed_at + _MODEL_TIMEOUT_SECONDS
        ):
            if (peer := source.peer) is not None and genesis.model_hash in peer.store.held:
                with contextlib.suppress(SwarmLedgerError, OSError):
                    await asyncio.to_thread(lambda: ModelFile(path).install(files, genesis.model_hash))
                return
            if peer is not None and peer.history.state.round == 0 and peer.data.catch_up.is_progressing:
                progressed_at = self._root.now
            await asyncio.sleep(_MODEL_POLL_SECONDS)

    async def _scrub_copies(self, peer: Peer) -> None:
        while True:
            await self._changed.wait_until(lambda: self._is_scrub_due)
            copy_ids: set[CopyId] = {*peer.history.retained.model_hashes, *peer.data.files.index.retained_ids}
            self.scrub_seconds, started_at = len(copy_ids) * peer.maintenance.scrub_seconds, peer.now
            while (await peer.copy_survey.verifier.confirm_copies(copy_ids, peer.now - started_at))[1]:
                pass
            self._is_scrub_due = False

    async def _wait_until_idle(self, peer: Peer, reconciler: MemberReconciler) -> None:
        """Also keep the reservation current. A start has work too, so only lasting work resumes the other members."""
        configuration, idle_at, started_at = None, self._root.now, self._root.now
        while True:
            await self._usage.store_grant(self.site.path)
            state, now = peer.history.state, self._root.now
            has_ended = state.is_finished or get_peer_state(peer) == "removed"
            if configuration != (configuration := (state.settings, len(state.members), has_ended)):
                reservation = estimate_reservation(peer.layout, state.settings, len(state.members))
                self._usage.replace_reservation(Reservation() if has_ended else reservation)
            has_change = reconciler.has_closing_work()
            has_work = has_change or self._has_work(peer)
            idle_at = idle_at if has_work else now
            has_lasting_work = has_work and (now > idle_at + IDLE_SECONDS / 2 or not state.is_finished)
            is_requested = self.endpoint.is_busy or not peer.replica.detector.online.keys().isdisjoint(state.evaluators)
            if is_requested or has_lasting_work or has_change or _needs_members(peer):
                self._active_at = now
            if _is_needed_by_member(peer):
                self._resumed_at = now
            peer.links.is_passive = now > self._active_at + IDLE_SECONDS
            self.is_checked |= not has_work or not peer.links.is_passive
            if not peer.links.is_passive:
                self._resume_members(peer)
            if not (has_work or self._is_scrub_due) and now > max(self._active_at, self._resumed_at) + IDLE_SECONDS:
                found = self.find_study()
                consortium_hash = _compute_consortium_hash(self._root, found[0]) if found else b""
                await self.update_scores()
                is_reported = False
                with contextlib.suppress(RequestError):
                    # The consortium's ledger tells the suspended and offline members of this peer's decisions.
                    await reconciler.report_finish(includes_decisions=True)
                    is_reported = True
                if is_reported and max(self._active_at, self._resumed_at) < now and peer.history.state is state:
                    self._summary = msgspec.structs.replace(
                        self.get_summary(),
                        decision_count=state.final_record_count,
                        consortium_hash=consortium_hash,
                        evaluator_keys=list(state.evaluators),
                        warnings=_find_suspension_warnings(peer),
                    )
                    # A request from now on waits for the next peer.
                    self.peer, self._is_suspended = None, True
                    return
            await asyncio.sleep(_START_POLL_SECONDS if now < started_at + _POLL_SECONDS else _POLL_SECONDS)
            if not state.is_finished and peer.key in state.members and peer.replica.idleness.is_sleeping:
                await peer.stepper.wait_until(lambda: not peer.replica.idleness.is_sleeping)

    def _resume_members(self, peer: Peer) -> None:
        """A hello reaches only the neighbors that have an address, and those may be no majority."""
        root, found, neighbors = self._root, self.find_study(), set(peer.get_neighbors())
        if is_broadcast_due := root.now > self._broadcast_at + IDLE_SECONDS / 2:
            self._broadcast_at = root.now
        for key in found[0].studies[found[1]].final_keys if found else ():
            is_due = not root.pending.has_address(key) if key in neighbors else is_broadcast_due
            if is_due and key != root.key and key in root.history.state.members and not peer.router.find_route(key):
                root.tasks.start_task(root.rpc.call(key, ResumeRequest(peer.history.state.study_id), bytes))

    def _has_work(self, peer: Peer) -> bool:
        state_name = get_peer_state(peer)
        if state_name not in ("finished", "removed", "learner") or (found := self.find_study()) is None:
            return True
        proposal, index = found
        study, state = proposal.studies[index], peer.history.state
        if study.is_open_to(peer.key) and proposal.find_consent(peer.key):
            return True
        if peer.key not in state.members:
            # The consortium's record may precede the closing entry that has removed this site.
            is_record_outdated = state.closing_entry_count > 0 and state.final_record_count >= study.decision_count
            return peer.key in study.final_keys and not is_record_outdated
        if peer.consortium.has_removed(peer.key):
            return False
        files = peer.data.files
        if files.is_removal_due:
            return True
        if files.list_fetchable_files() or (files.index.retained_ids.keys() - files.deferred_ids) & set(
            files.list_missing_files()
        ):
            return True
        if state.final_record_count < study.decision_count:
            return True
        return _needs_members(peer) or not (peer.history.is_complete and has_own_records(peer))

    def _write_suspension(self) -> None:
        write_file(self.site.path / SUSPENSION_NAME, encode_json(msgspec.to_builtins(self._summary)), overwrite=True)

    def _remove_file(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            (self.site.path / name).unlink()
            sync_directory(self.site.path)

    def _delete_models(self) -> None:
        self._usage.used_bytes -= min(delete_models(self.site.path), self._usage.used_bytes)
        self._usage.reservation = Reservation()


def _compute_consortium_hash(root: Peer, proposal: StudyProposal) -> bytes:
    """Cover the changes of the consortium that a finished study of `proposal` may have to follow."""
    state, has_leaver = root.history.state, any(consent.has_left for consent in proposal.consents)
    return hash_value((state.format_version, len(proposal.consents), state.membership_hash if has_leaver else b""))


def _read_suspension(site: Site) -> StudySummary | None:
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode((site.path / SUSPENSION_NAME).read_bytes(), type=StudySummary)
    return None


def _find_suspension_warnings(peer: Peer) -> list[Alert]:
    """Only heartbeats show another site's `end-training`, and its peer may already be suspended."""
    view = create_view(peer)
    alerts = omit_final_notes(find_warnings(view))
    return [alert for alert in alerts if alert.code != "never_merged" or view.name in alert.subjects]


def _needs_members(peer: Peer) -> bool:
    """Return whether this member lacks a retained model, or the record of its disk."""
    is_member = peer.key in peer.history.state.members and not peer.consortium.has_removed(peer.key)
    return is_member and bool(peer.store.missing or not peer.replica.voter.is_trusted)


def _is_needed_by_member(peer: Peer) -> bool:
    """Return whether another online member is still downloading from a finished study."""
    state, prefixes = peer.history.state, set(peer.data.files.list_held_prefixes())
    return state.is_finished and any(
        key in state.members
        and key != peer.key
        and (
            seen.status.model_round < state.round
            or decode_missing_rounds(seen.progress.missing_rounds, state.round)
            or not prefixes.issubset(seen.status.file_prefixes)
        )
        for key, seen in peer.replica.detector.online.items()
    )


async def _put_update(reconciler: MemberReconciler, request: web.Request) -> web.StreamResponse:
    if hold := reconciler.find_update_hold(int(request.match_info["round"])):
        raise RequestError("paused", hold)
    return await rounds.put_update(request)
