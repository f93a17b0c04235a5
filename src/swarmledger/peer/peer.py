"""Connects the protocol's replica with the network, the disk, the data path and the archive."""

import contextlib
import logging
import math
import sqlite3
from collections.abc import AsyncIterator, Callable, Mapping

from swarmledger.archive.backfill import Backfill
from swarmledger.archive.copy_survey import CopySurvey
from swarmledger.archive.copy_verifier import CopyVerifier
from swarmledger.archive.eviction import ModelEviction
from swarmledger.archive.maintenance import DiskMaintenance
from swarmledger.archive.model_copies import ModelCopyTracker
from swarmledger.archive.model_handover import ModelHandover
from swarmledger.archive.model_store import ModelStore
from swarmledger.archive.removal_readiness import RemovalReadiness
from swarmledger.ledger.entry import Decision, Entry
from swarmledger.ledger.formats.format_4_consent import UnmaskingConsent
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.secure_mode import is_secure_after
from swarmledger.ledger.settings import StudyCode
from swarmledger.ledger.signing import Signer
from swarmledger.ledger.state import create_initial_state
from swarmledger.peer.commands import CommandSubmitter
from swarmledger.peer.config import PeerConfig
from swarmledger.peer.consortium_view import ConsortiumView
from swarmledger.peer.data_path import DataPath
from swarmledger.peer.disk_watchdog import DiskWatchdog
from swarmledger.peer.dispatch import ConsortiumHandler, RequestDispatcher
from swarmledger.peer.driver import Driver
from swarmledger.peer.entry_backfill import EntryBackfill
from swarmledger.peer.gateway import Gateway
from swarmledger.peer.link_maintenance import LinkMaintenance
from swarmledger.peer.record_import import RecordImport
from swarmledger.peer.removal_record import RemovalRecord
from swarmledger.peer.site_commands import SiteCommands
from swarmledger.peer.stepper import Stepper, StepResult
from swarmledger.peer.trainer import TrainerTracker
from swarmledger.protocol.changes import select_changes
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.protocol.reports import DataProgress, DataStatus, ModelId, TrainerState
from swarmledger.replica.actions import Environment
from swarmledger.replica.replica import Replica
from swarmledger.replica.voter import log_distrust
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import RETRY_SECONDS, Tasks
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.data_directory import StoredState, open_data_directory
from swarmledger.storage.database import CorruptDatabaseError
from swarmledger.storage.disk import Disk, is_disk_full
from swarmledger.storage.history import discard_snapshot
from swarmledger.storage.models import ModelFiles, create_layout
from swarmledger.transfer.sharing import SharedLink
from swarmledger.transport.dialer import Dialer
from swarmledger.transport.links import Links
from swarmledger.transport.network import Network
from swarmledger.transport.router import Router
from swarmledger.transport.rpc import Rpc

logger = logging.getLogger(__name__)


class Peer:
    """No part knows the peer: each gets the parts that it needs, and calls `stepper.wake` after a change.

    Create it inside a running event loop. Without `stored`, the constructor blocks while it loads the data directory.
    """

    def __init__(
        self,
        config: PeerConfig,
        genesis: Genesis,
        runtime: Runtime,
        disk: Disk,
        network: Network,
        stored: StoredState | None = None,
        shared_link: SharedLink | None = None,
    ) -> None:
        signer = Signer(config.private_key, create_initial_state(genesis).study_id)
        stored = stored or open_data_directory(
            disk, genesis, signer.key, runtime.create_token, is_restored=config.is_restored
        )
        if stored.distrust_cause is not None:
            log_distrust(stored.distrust_cause)
        self.config, self.key, self.runtime, self.network = config, signer.key, runtime, network
        self.history, self.database, self.layout = stored.history, stored.database, create_layout(genesis)
        self.tasks = tasks = Tasks(self._handle_transient_error)
        self.stepper = Stepper(tasks, self._run_step)
        history = stored.history
        self.consortium = ConsortiumView()
        self.record_import = RecordImport(stored)
        self.pending = PendingProposals(history, self.record_import.get_command_state())

        self.replica: Replica = Replica(
            signer,
            history,
            stored.voter,
            stored.witnesses,
            stored.decisions,
            stored.fork,
            self._create_environment()._replace(has_vote_witness=disk.vote_witness is not None),
            self.now,
        )
        replica, detector = self.replica, self.replica.detector
        context = TaskContext(runtime, tasks, self.stepper.wake, lambda: detector.timeout_seconds)

        gateway = Gateway(
            replica,
            context,
            lambda *arguments: self._dispatcher.dispatch_request(*arguments),
            self.stepper.request_tick,
            lambda: self.consortium,
        )
        self.links: Links = Links(signer.key, history.state.study_id, replica.process_id, gateway)
        # A route around a failed relay takes one tick to dial, and another to repeat the calls.
        self.links.on_change = lambda: self.stepper.request_tick(is_urgent=bool(detector.reported_keys))
        self.dialer: Dialer = Dialer(network, self.links, self.pending.get_address, runtime.random)
        self.dialer.on_connection_refused = gateway.handle_connection_refused
        self.router: Router = Router(self.links, self.dialer.request_link)
        self.rpc = rpc = Rpc(self.router, gateway, tasks.start_task, first_call_id=runtime.random.getrandbits(48))
        self.commands = CommandSubmitter(signer, replica, rpc, self.stepper, lambda: self.consortium)
        self._site_commands = SiteCommands(config.address, self.record_import, replica, self.commands, context)

        self.store: ModelStore = ModelStore(ModelFiles(disk, self.layout), history, context)
        self.driver = Driver(
            replica,
            disk,
            stored.database,
            self.store,
            rpc,
            context,
            self.stepper,
            self._handle_commit,
            self._handle_commands,
            self._index_history,
            lambda: self.consortium,
        )
        self.data: DataPath = DataPath(
            signer,
            history,
            self.store,
            detector,
            disk,
            rpc,
            self.router,
            network.traffic,
            context,
            shared_link or SharedLink(),
        )
        self.maintenance = DiskMaintenance(
            history,
            self.store,
            self.data.files.store,
            stored.database,
            context,
            lambda: self.data.is_space_reserved,
        )
        self.model_replicas: ModelCopyTracker = ModelCopyTracker(
            signer.key, history, self.store, lambda: detector.online, self.maintenance.stored_lost_hashes
        )
        verifier = CopyVerifier(history, stored.database, self.store, self.data.files.store, context)
        self.copy_survey = CopySurvey(
            signer.key, history, verifier, rpc, replica.environment.has_route, gateway.is_authorized, context
        )
        self.model_handover: ModelHandover = ModelHandover(
            signer.key, history, self.model_replicas, self.data.files, self.copy_survey, lambda: self.pending, context
        )
        self.removal_readiness: RemovalReadiness = RemovalReadiness(
            signer.key,
            history,
            self.model_replicas,
            self.data.files,
            verifier,
            self.copy_survey,
            lambda: self.pending,
            context,
        )
        self._eviction = ModelEviction(history, stored.database, self.store, self.copy_survey, context)
        self.backfill = Backfill(
            history,
            stored.database,
            self.store,
            self.model_replicas,
            self.data.downloader.backfill_model,
            lambda: self.data.is_space_reserved,
            context,
        )
        self.entry_backfill = EntryBackfill(
            replica,
            self.driver,
            stored.database,
            rpc,
            context,
            self.stepper,
            lambda: self.data.is_busy or history.state.model_hash not in self.store.held,
            self._index_history,
        )
        self._disk_watchdog = DiskWatchdog(disk, detector, context)
        self.signer, self.consent = signer, UnmaskingConsent(history)
        self.trainer = TrainerTracker(signer.key, history, stored.database, context)
        self.removal_record = RemovalRecord(replica, stored.database, context)
        self._maintained_round = history.state.round
        self._link_maintenance = LinkMaintenance(
            signer.key,
            history,
            self.pending,
            replica,
            self.links,
            self.dialer,
            rpc,
            self.data.health,
            config,
            context.get_time,
            lambda: self.consortium.list_seeds(),
        )
        self.get_neighbors = self._link_maintenance.get_neighbors
        self.code_prohibitions: Mapping[StudyCode, str | None] = {}
        """Why this site takes no update of each code, or None if it does."""
        self.code_approvals: Mapping[StudyCode, str] = {}
        """The site's decisions, which the API reads from its files. They only appear in the status."""
        self.serve_consortium: ConsortiumHandler | None = None
        self.check_secure_switch: Callable[[], None] = lambda: None
        """Raises if the site's other studies forbid it to approve `secure_aggregation=true` now."""
        self._dispatcher: RequestDispatcher = RequestDispatcher(
            signer.key, self.driver, self.data, self.copy_survey, self.list_deferred_ids, lambda: self.serve_consortium
        )

    @property
    def now(self) -> float:
        return self.tasks.loop.time()

    @property
    def is_evaluator(self) -> bool:
        return self.key in self.history.state.evaluators

    async def wait_for_failure(self) -> None:
        """Raise the error that stops the peer."""
        try:
            await self.tasks.failure
        except CorruptDatabaseError:
            await self.runtime.run_blocking(lambda: discard_snapshot(self.database))
            raise

    @contextlib.asynccontextmanager
    async def run(self) -> AsyncIterator[None]:
        try:
            await self.network.start(self.links.add_connection)
            self.stepper.start()
            yield
        finally:
            self.stepper.stop()
            for component in (self.network, self.dialer, self.links, self.data):
                component.close()
            await self.tasks.cancel_all()

    def _create_environment(self) -> Environment:
        return Environment(
            get_pending=lambda: self.pending,
            get_linked_keys=lambda: self.links.by_key,
            has_route=lambda key: key not in self.replica.detector.reported_keys and bool(self.router.find_route(key)),
            is_receiving_from=lambda key: self.links.is_receiving_from(key, self.replica.detector.heartbeat_seconds),
            has_tried_every_address=lambda: self.dialer.has_tried_every_address,
            has_model_file=lambda model_hash: model_hash in self.store.held,
            holds_model=self._may_vote_for_model,
            may_claim_incarnation=self._may_claim_incarnation,
            get_layout=lambda: self.layout,
            get_update_bytes=lambda: self.data.session.update_bytes,
            get_wall_time=self.runtime.get_wall_time,
            create_token=self.runtime.create_token,
            choose_random_key=self.runtime.random.choice,
        )

    @property
    def is_disk_stalled(self) -> bool:
        return self._disk_watchdog.is_stalled

    def _may_vote_for_model(self, model: ModelId) -> bool:
        """The genesis's code may be at one founder only. So the first merge also needs a majority that holds that."""
        is_first_merge = model.model_hash != self.history.state.model_hash == self.history.genesis.model_hash
        if is_first_merge and self.data.files.lacks_settings_file():
            return False
        return self.store.holds_model(model) and not self.data.session.gather.is_model_rejected(model)

    def _may_claim_incarnation(self, incarnation: bytes) -> bool:
        has_records = not self.history.state.needs_import or self.key not in self.history.state.members
        return self.model_handover.may_claim_incarnation(incarnation) and has_records

    def _run_step(self, lag_seconds: float | None) -> StepResult:
        """The replica decides, the data path follows its directive, and the heartbeat reports both.

        `lag_seconds` is None unless the step is a tick.
        """
        replica, quorum = self.replica, self.replica.quorum
        self._link_maintenance.discard_links_after_pause()
        if replica.idleness.is_enabled or replica.idleness.is_idle:
            replica.update_idleness(self._has_work(), self.now)
        if lag_seconds is not None:
            replica.detector.update_timeouts(self.history.state, self.links.round_trip_seconds, lag_seconds, self.now)
            if (deadline := self._postpone_tick()) > self.now:
                return self._finish_step(deadline)
            self._link_maintenance.maintain_links()
            self._check_disk()
        self.data.files.advance(self.pending.proposals, is_current=quorum.is_current)
        replica.advance(self.now)
        self.commands.send_batch()
        self.driver.start_actions()
        voted_hashes = directive.voted_model_hashes if (directive := replica.election.directive) else ()
        self.store.verify_current_models(replica.voter.current.accepted_entry, voted_hashes)
        has_quorum = quorum.is_recovered and quorum.has_quorum
        # An evaluator downloads only committed models, so it takes no bandwidth from a merge.
        data_directive = None if self.is_evaluator else directive
        self.data.advance(data_directive, is_far_behind=replica.is_far_behind, has_quorum=has_quorum)
        if lag_seconds is not None:
            self.model_replicas.update_count(replica.detector.report_version)
        self.data.masking_keys.advance_rotation(is_needed=self._needs_masking_key())
        self.removal_readiness.follow_approvals()
        self.removal_record.start_job()
        self.maintenance.start_writeback(is_round_busy=self.data.is_busy)
        is_job_due = lag_seconds is not None and replica.idleness.take_job_turn(self.now)
        if is_job_due or self._maintained_round != self.history.state.round:
            self._start_background_jobs()
        return self._finish_step(-math.inf if lag_seconds is None else None)

    def _has_work(self) -> bool:
        has_call = self.rpc.get_deadline(self.replica.detector.timeout_seconds) < math.inf
        has_job = any(
            item.get_deadline() < self.now for item in (self.commands, self._site_commands, self._disk_watchdog)
        )
        return has_call or has_job or self._is_downloading or self.data.is_busy or self.data.probe.is_pending

    @property
    def _is_downloading(self) -> bool:
        return self.data.catch_up.download is not None or bool(self.store.missing) or not self.history.is_complete

    def _needs_masking_key(self) -> bool:
        """The entry that turns secure aggregation on, or admits this site, already records its first key."""
        changes = (proposal.change for proposal in self.pending.proposals.values())
        is_secure = self.history.state.settings.secure_aggregation
        may_train = self.replica.is_participant(self.key) and not self.is_evaluator
        return may_train and (is_secure or any(is_secure_after(item, False) for item in changes))

    def _postpone_tick(self) -> float:
        """Return the deadline of a tick that only has to send a heartbeat, or -inf if it must do all of its work.

        The work without a deadline is still done twice per failure timeout.
        """
        now, timeout_seconds = self.now, self.replica.detector.timeout_seconds
        maintained_at = self._link_maintenance.maintained_at
        is_unchanged = self.stepper.changed_at + RETRY_SECONDS < maintained_at
        if is_unchanged and now < maintained_at + timeout_seconds / 2 and self.replica.is_only_heartbeat_due(now):
            self.links.postpone_check(self.replica.idleness.get_link_timeout_seconds(now))
            return self._compute_deadline()
        return -math.inf

    def _finish_step(self, deadline: float | None) -> StepResult:
        """Send the status. If `deadline` is None, compute it afterwards."""
        replica, detector = self.replica, self.replica.detector
        if replica.publish_status(self.create_status(), self._create_progress, self.now):
            self.stepper.wake()
        self.driver.start_actions()
        # This peer's own heartbeat can make a review due.
        deadline = self._compute_deadline() if deadline is None else min(deadline, detector.next_review_at)
        deadline = math.inf if replica.idleness.is_sleeping else deadline
        return StepResult(
            deadline, replica.get_exact_deadline(self.now), replica.tick_gap_seconds, len(detector.online)
        )

    def _compute_deadline(self) -> float:
        """Periodic maintenance of the disk and the pings of busy links have none. They use the heartbeats' ticks."""
        timeout_seconds = self.replica.detector.timeout_seconds
        return min(
            self.replica.get_deadline(),
            self.links.next_check_at,
            self.dialer.next_dial_at,
            self.rpc.get_deadline(timeout_seconds),
            self._site_commands.get_deadline(),
            self._disk_watchdog.get_deadline(),
            self.removal_readiness.get_deadline(),
            -math.inf if self._is_downloading or not self.maintenance.can_store_model else math.inf,
        )

    def _check_disk(self) -> None:
        is_writing_model = self.data.is_busy or self.data.catch_up.is_progressing
        queued_bytes = self.layout.data_size if is_writing_model else 0
        self._disk_watchdog.check_disk(queued_bytes)

    def _start_background_jobs(self) -> None:
        state, detector, quorum = self.history.state, self.replica.detector, self.replica.quorum
        self._maintained_round = state.round
        self._site_commands.start_job()
        is_busy = self.data.is_busy or detector.lag_seconds > detector.tick_seconds
        self.maintenance.start_jobs(self.model_replicas.lost_hashes, is_current=quorum.is_current, is_busy=is_busy)
        self.entry_backfill.start_job()
        self.model_handover.start_job()
        if not self.maintenance.can_store_model and self.key in state.members:
            self.data.free_disk_space()
            self._eviction.start_job()
        if quorum.is_current and self.replica.is_participant(self.key) and self.history.is_complete:
            self.backfill.start_downloads(detector.heartbeat_seconds)
        self.replica.lacks_backfill_space = self.backfill.lacks_space
        self.replica.withholding_members = self.data.health.list_withholding_members()

    def find_unmet_requirement(self) -> str | None:
        """Return why this site takes no update from its trainer in the open round, or None if it does."""
        if self.consortium.has_removed(self.key) and not self.history.state.is_finished:
            return "the consortium has removed this site"
        if (code := self.history.state.settings.code) and (cause := self.code_prohibitions.get(code)):
            return cause
        if self.config.require_secure_aggregation is None and self.consent.is_missing(self.key):
            return (
                "the study has turned secure_aggregation off without this site's approval; to send unmasked updates, "
                "add require_secure_aggregation = false to peer.toml and restart the peer"
            )
        return self.config.find_unmet_requirement(self.history.state)

    def get_trainer_state(self) -> TrainerState:
        state = self.trainer.state
        is_refused = state is not TrainerState.ENDED and self.find_unmet_requirement()
        return TrainerState.REFUSED if is_refused else state

    def create_status(self) -> DataStatus:
        session, catch_up, replica = self.data.session, self.data.catch_up, self.replica
        has_recent_commit = self.now - replica.clock.opened_at < replica.detector.timeout_seconds
        return DataStatus(
            is_receiving_update=session.own_update.receiving_count > 0,
            announcement=session.own_update.announcement,
            update=session.own_update.header,
            merge_result=session.gather.merge_result,
            model_round=self.store.newest_round if self.store.get_newest_model() else -1,
            model_hashes=self.store.list_current_hashes(),
            can_store_model=self.maintenance.can_store_model,
            is_catching_up=catch_up.is_progressing or (replica.is_far_behind and has_recent_commit),
            trainer_state=self.get_trainer_state(),
            has_had_trainer=self.trainer.has_started,
            agent=self.trainer.get_agent_report(self.now),
            is_link_too_slow=catch_up.is_link_too_slow,
            stored_plan_id=session.stored_plan_id,
            lost_update_ids=session.lost_update_ids,
            has_mismatch=self.data.kernel_health.has_mismatch,
            has_faulty_kernels=self.data.kernel_health.is_faulty,
            masking_key_offer=self.data.masking_keys.offer,
            has_lost_masking_key=self.data.masking_keys.is_recorded_key_lost,
            is_disk_stalled=self.is_disk_stalled,
            has_disk_failed=self._disk_watchdog.has_failed,
            awaits_model_copies=self.model_handover.is_awaiting_copies(
                replica.quorum.gained_at if replica.quorum.is_recovered else None
            ),
            degraded_links=self.data.health.list_degraded_members(),
            non_serving_members=self.data.health.list_degraded_members(is_unserved=True),
            file_prefixes=self.data.files.list_held_prefixes(),
            verified_removal_prefixes=self.removal_readiness.list_verified_prefixes(),
            accepted_removal_prefixes=self.removal_readiness.list_accepted_prefixes(),
        )

    def _create_progress(self) -> DataProgress:
        data = self.data
        return DataProgress(
            submit_seconds=data.submit_seconds,
            upload_remaining_fraction=data.session.own_update.upload_remaining_fraction,
            upload_seconds_left=data.session.own_update.estimate_upload_seconds(),
            processed_chunk_count=data.processed_chunk_count,
            catch_up_seconds_left=data.catch_up.estimate_remaining_seconds(),
            link_bytes_per_second=data.bandwidth.link_rate,
            upload_profile=data.upload_profile,
            missing_rounds=self.model_replicas.create_report(),
            replica_count=self.model_replicas.count,
            merge=data.session.describe_progress(),
            model_download_seconds=data.catch_up.download_seconds,
            slow_links=tuple(map(self.history.state.members.indices.__getitem__, data.health.list_slow_keys())),
            disk_delay_seconds=self._disk_watchdog.delay_seconds,
        )

    def list_deferred_ids(self) -> list[bytes]:
        """With several groups, only the leader gets enough heartbeats for a correct result."""
        return list(select_changes(self.history, self.pending, self.replica.detector.online).deferral_reasons)

    def _handle_commit(self, entry: Entry, dropped: list[tuple[int, bytes]]) -> None:
        """The store goes first, because the next round's session starts from its newest model."""
        self.store.handle_commit(entry, dropped)
        self.data.handle_commit(entry)
        self._handle_commands(entry)
        if entry.proposals:
            self.links.refresh_authorization()
        self.dialer.close_surplus_links(self.get_neighbors())

    def _index_history(self) -> None:
        """The history has skipped to a checkpoint, or has gained the entries before it."""
        self.store.index_history()
        self._index_commands()
        self.links.refresh_authorization()

    def _handle_commands(self, value: Entry | Decision) -> None:
        non_member_keys = self.pending.non_member_keys
        self._index_commands()
        self.commands.handle_commit(value)
        if self.pending.non_member_keys != non_member_keys:
            self.links.refresh_authorization()

    def _index_commands(self) -> None:
        self.record_import.handle_commit()
        self.pending.index_state(self.record_import.get_command_state())

    def _handle_transient_error(self, error: Exception) -> None:
        self.stepper.request_tick()
        if is_disk_full(error):
            self.maintenance.record_full_disk()
        is_disk_error = isinstance(error, OSError | sqlite3.Error) and not is_disk_full(error)
        if is_disk_error:
            self._disk_watchdog.record_error()
        logger.log(
            logging.WARNING if is_disk_error else logging.DEBUG, "an operation failed and will be retried: %s", error
        )
