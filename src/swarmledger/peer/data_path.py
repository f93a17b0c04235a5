"""Connects the parts that move a model's bytes: the round's session, the catch-up, and the transfers under both."""

from swarmledger import tuning
from swarmledger.archive.catch_up import CatchUp
from swarmledger.archive.download import Download, DownloadServices
from swarmledger.archive.downloader import Downloader
from swarmledger.archive.file_download import FileDownloader
from swarmledger.archive.file_replication import FileReplication
from swarmledger.archive.file_store import FileStore
from swarmledger.archive.holders import find_holders
from swarmledger.archive.model_server import ModelServer
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.entry import Entry, ExclusionReason
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key, Signer
from swarmledger.masking.earlier_sums import RoundSummary
from swarmledger.protocol.deadlines import compute_median_link_rate, get_grace_seconds
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.reports import ModelId, UploadProfile
from swarmledger.protocol.requests import (
    ChunkProbeRequest,
    DataRequest,
    FileChunkRequest,
    FileManifestRequest,
    ModelChunkRequest,
    ModelManifestRequest,
    ProbeRequest,
    ReleaseRequest,
    RoundChunkRequest,
    SharesRequest,
    get_max_request_chunks,
)
from swarmledger.round.aggregation import Aggregation, Announcements, PlainAggregation
from swarmledger.round.checks.health import KernelHealth
from swarmledger.round.differences import Differences
from swarmledger.round.inputs import Inputs
from swarmledger.round.secure.aggregation import MaskedAggregation
from swarmledger.round.secure.key_rotation import MaskingKeyRotation
from swarmledger.round.services import RoundServices
from swarmledger.round.session import RoundSession
from swarmledger.round.workspace import Workspace
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.disk import Disk
from swarmledger.storage.masked_sums import MaskedSumFiles
from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transfer.client import DataClient
from swarmledger.transfer.decoding import ChunkDecoder
from swarmledger.transfer.health import LinkHealth, create_probe_reply
from swarmledger.transfer.pacer import BACKFILL_RANK, Pacer, compute_rank
from swarmledger.transfer.probe import LinkProbe
from swarmledger.transfer.scheduler import TransferScheduler
from swarmledger.transfer.sharing import SharedLink
from swarmledger.transport.network import Traffic
from swarmledger.transport.router import Router
from swarmledger.transport.rpc import BulkReply, Rpc, RpcError


class DataPath:
    """Replaces `session` at each commit, and hands its unfinished download to `catch_up`."""

    def __init__(
        self,
        signer: Signer,
        history: History,
        store: ModelStore,
        detector: FailureDetector,
        disk: Disk,
        rpc: Rpc,
        router: Router,
        traffic: Traffic,
        context: TaskContext,
        shared_link: SharedLink,
    ) -> None:
        self.shared_link = shared_link
        self._history = history
        self._detector = detector
        self._router = router
        self._links = router.links
        self._layout = layout = store.files.layout
        self._get_time = context.get_time
        self._relay_plan: object = None
        self._header_repair_count = 0
        self._probe_job = context.create_job()
        self.bandwidth = bandwidth = BandwidthEstimator(layout.data_size)
        self.probe = LinkProbe(rpc, traffic, bandwidth, layout.data_size)
        self.health = LinkHealth(history, rpc, router, context)
        self.client = client = DataClient(rpc, router, self.health, context.get_timeout_seconds)
        scheduler = TransferScheduler(layout, router, traffic, bandwidth, context, shared_link)
        self.kernel_health = KernelHealth(signer.key, lambda: history.state.settings, context)
        decoder = ChunkDecoder(layout)
        download_services = DownloadServices(store, scheduler, decoder, context, self.kernel_health.record_model)
        self.downloader = Downloader(download_services, client, self._find_holders)
        self.catch_up = CatchUp(history, store, self.downloader, context)
        self._model_server = ModelServer(store)
        self._services = RoundServices(
            signer=signer,
            disk=disk,
            store=store,
            workspace=Workspace(disk, store, context.runtime),
            differences=Differences(store, self._model_server, context),
            downloader=self.downloader,
            scheduler=scheduler,
            client=client,
            pacer=Pacer(bandwidth, router.links, shared_link.bucket),
            bandwidth=bandwidth,
            kernel_health=self.kernel_health,
            context=context,
        )
        file_store = FileStore(disk, context)
        file_downloader = FileDownloader(file_store, scheduler, client, context)
        self.files = FileReplication(
            signer.key, history, file_store, file_downloader, self._services.pacer, lambda: detector.online, context
        )
        context.tasks.start_task(context.runtime.run_blocking(MaskedSumFiles(disk, history.state.round).remove_files))
        self.masking_keys = MaskingKeyRotation(signer.key, history, disk, context)
        self.session = self._create_session(None)
        self._unsigned_keys: set[Key] = set()
        """The members whose last announcement before the seal had no signed header. They may have no chunk to send."""
        self.submit_seconds = 0.0
        """How long the last update took to arrive from the trainer."""
        self.upload_profile: UploadProfile | None = None
        """That of the last round."""
        self.round_summaries: dict[int, RoundSummary] = {}
        self.submitted_hashes: dict[int, bytes] = {}
        """The update hash of each recent round for which this process took an update."""

    @property
    def is_space_reserved(self) -> bool:
        """Whether the disk space for the open round's model is allocated."""
        return self._services.workspace.is_file_reserved or self.session.gather.has_file

    @property
    def is_busy(self) -> bool:
        """Whether the open round is using the disk and the processor."""
        return bool(self.session.own_update.upload_remaining_fraction) or self.session.gather.is_running

    @property
    def processed_chunk_count(self) -> int:
        return self.session.count_processed_chunks(self.catch_up.download)

    def advance(self, directive: Directive | None, *, is_far_behind: bool, has_quorum: bool) -> None:
        """Start the transfers that the leader's `directive` and the other peers' statuses call for."""
        self.client.leader = directive.prepare.ballot.proposer if directive else None
        self._avoid_busy_relays(directive)
        self.health.start_probes()
        if self._header_repair_count != self._layout.header_repair_count:
            self._header_repair_count = self._layout.header_repair_count
            self.kernel_health.record_mismatch("the model's safetensors header changed in memory, and was rebuilt")
        self.catch_up.update_download(is_far_behind or self._is_awaiting_approval())
        is_catching_up = is_far_behind or self.catch_up.is_progressing
        self._services.scheduler.is_backfill_suspended = is_catching_up or self.catch_up.is_rejoining
        if directive is not None and directive.model is None:
            others = (seen for key, seen in self._detector.online.items() if key != self._links.key)
            self.session.gather.repeat_if_disputed(seen.status.merge_result for seen in others)
        announcements = self._list_announcements()
        if directive is None or not directive.sealed_updates:
            self._record_unsigned_updates(announcements)
        self.session.advance_round(directive, announcements, is_catching_up)
        self._services.scheduler.is_download_yielding = self._is_upload_more_urgent()
        if self.probe.is_pending and has_quorum and self._probe_job.is_idle:
            self._start_probe()

    def _is_upload_more_urgent(self) -> bool:
        """The commit needs a slow site's upload, but not its download, whose queue delays the owners' requests."""
        if not self.session.own_update.upload_remaining_fraction or (rate := self.bandwidth.link_rate) is None:
            return False
        return rate < tuning.SIMILAR_RATE_RATIO * (compute_median_link_rate(self._detector.online.values()) or 0)

    def _is_awaiting_approval(self) -> bool:
        """Members send a joiner heartbeats once its admission is approved, and refuse its requests until then."""
        key, history = self._links.key, self._history
        is_known = key in history.state.members or key in history.departures
        return not is_known and all(other == key for other in self._detector.observations)

    def handle_commit(self, entry: Entry) -> None:
        """Call after the history and the model store have taken `entry`."""
        state = self._history.state
        self.upload_profile = self.session.own_update.describe_upload()
        download = self.session.close(entry, has_next_merge=state.is_training and self._links.key in state.members)
        self.catch_up.take_download(download)
        faulty_keys = [self._history.get_members(entry.round).keys[index] for index in entry.faulty_members]
        self.kernel_health.handle_commit(entry.round, faulty_keys)
        self.kernel_health.record_model(ModelId(entry.model_hash, entry.manifest_hash))
        self.health.handle_commit(entry, self.session.planned_owner_keys - self._unsigned_keys)
        self._unsigned_keys = set()
        self.bandwidth.open_round(had_full_share=self.session.has_full_share)
        self.probe.open_round()
        previous = self._history.get_settings(entry.round)
        has_same_encoding = state.settings.compression == previous.compression and not previous.secure_aggregation
        self.session = self._create_session(self.session.update_bytes if has_same_encoding else None)

    def close(self) -> None:
        self.session.close(None, has_next_merge=False)
        self._services.scheduler.close()
        self.shared_link.training_studies.pop(self.bandwidth, None)

    def free_disk_space(self) -> None:
        """Call it while the disk is full, because otherwise only a later round frees the cached differences."""
        self._services.workspace.release_closed_differences()

    def record_submission(self, round_number: int, update_hash: bytes, seconds: float) -> None:
        self.submit_seconds, self.submitted_hashes[round_number] = seconds, update_hash
        if len(self.submitted_hashes) > tuning.REMEMBERED_ROUND_COUNT:
            del self.submitted_hashes[next(iter(self.submitted_hashes))]

    async def serve_request(self, source: Key, request: DataRequest) -> object:
        if isinstance(request, RoundChunkRequest | ModelChunkRequest):
            indices, layout = request.indices, self._layout
            if not 0 < len(indices) <= get_max_request_chunks(layout):
                raise RpcError(f"a request has {len(indices)} chunks; expected 1 to {get_max_request_chunks(layout)}")
            if min(indices) < 0 or max(indices) >= layout.chunk_count:
                raise RpcError(f"a chunk index of {indices} is outside the range 0 to {layout.chunk_count - 1}")
        match request:
            case RoundChunkRequest():
                return await self.session.serve_chunks(source, request, self._detector.timeout_seconds)
            case SharesRequest() | ReleaseRequest():
                return await self.session.serve_seeds(source, request, self._detector.timeout_seconds)
            case ModelChunkRequest():
                return await self._serve_model_chunks(source, request)
            case ModelManifestRequest():
                return await self._model_server.serve_manifest(request.model_hash)
            case FileChunkRequest():
                return await self.files.serve_chunks(request)
            case FileManifestRequest():
                return self.files.store.get_manifest(request.file_id)
            case ChunkProbeRequest():
                return create_probe_reply()
            case ProbeRequest():
                return self.probe.serve_request(source, request, max(1, len(self._links.by_key)))

    async def _serve_model_chunks(self, source: Key, request: ModelChunkRequest) -> BulkReply:
        """A catch-up's chunks are not paced, because its window alone limits them.

        A chunk for another group ranks with the update, because its owner there has yet to send it to that group.
        """
        members = self._history.state.members
        pacer = self._services.pacer
        chunk_count = self._layout.chunk_count
        if request.is_backfill:
            await pacer.acquire_send_budget(BACKFILL_RANK, len(request.indices) * self._layout.chunk_size)
        reply = await self._services.differences.serve_chunks(request)
        if request.is_backfill or not request.merge_id:
            return reply
        is_own_group = members.get_group_index(source) == members.get_group_index(self._links.key)
        position = request.indices[0] + (int(tuning.GATHER_LAG_FRACTION * chunk_count) if is_own_group else 0)
        expected_bytes = len(request.indices) * self.session.update_bytes // chunk_count
        return await pacer.pace_reply(reply, compute_rank(position, members), expected_bytes)

    def _create_session(self, update_bytes: int | None) -> RoundSession:
        state = self._history.state
        services = self._services
        inputs = Inputs(state.model_hash, services)
        aggregation: Aggregation
        if state.settings.secure_aggregation and self._links.key in state.members:
            masking_key = self.masking_keys.get_private_key()
            aggregation = MaskedAggregation(self._history, self._detector, masking_key, inputs, services)
        else:
            aggregation = PlainAggregation(state, update_bytes, inputs, services)
        self.bandwidth.update_bytes = aggregation.update_bytes
        self.shared_link.training_studies.pop(self.bandwidth, None)
        if state.is_training and self._links.key in state.members:
            self.shared_link.training_studies[self.bandwidth] = None
        return RoundSession(state, aggregation, inputs, services)

    def _avoid_busy_relays(self, directive: Directive | None) -> None:
        """The leader handles the messages of all members, and a member without chunks is slow or has failed.

        With several groups, such a member would otherwise relay the partial sums of the chunks that it gave up.
        """
        plan = directive and (
            directive.prepare.ballot.proposer,
            directive.owner_weights,
            directive.excluded_owners,
            directive.drop_reasons,
        )
        if plan != self._relay_plan:
            self._relay_plan = plan
            busy_keys, slow_keys = set(), set()
            if directive is not None:
                keys, excluded = self._history.state.members.keys, set(directive.excluded_owners)
                excluded.update(i for i, reason in directive.drop_reasons if reason is ExclusionReason.UPLOAD_TOO_SLOW)
                slow_keys = {key for index, key in enumerate(keys) if index in excluded}
                busy_keys = {key for key, weight in zip(keys, directive.owner_weights, strict=False) if not weight}
                busy_keys.add(directive.prepare.ballot.proposer)
            self._router.set_busy_keys(busy_keys, slow_keys)

    def _list_announcements(self) -> Announcements:
        state, online = self._history.state, self._detector.online
        return {
            key: seen.status.announcement if seen.status.committed_round == state.round else None
            for key in state.members.get_group(state.members.get_group_index(self._links.key))
            if (seen := online.get(key))
        }

    def _record_unsigned_updates(self, announcements: Announcements) -> None:
        for key in filter(announcements.__getitem__, announcements):
            if self._detector.online[key].status.update is None:
                self._unsigned_keys.add(key)
            else:
                self._unsigned_keys.discard(key)

    def _find_holders(self, download: Download) -> list[Key]:
        statuses = ((key, seen.status) for key, seen in self._detector.online.items())
        return find_holders(
            download, statuses, self._history, self._links, self._get_time(), self._detector.timeout_seconds
        )

    def _start_probe(self) -> None:
        state, links = self._history.state, self._links.by_key
        if self._links.key in state.members and self._services.store.get_model(state.model_hash) is not None:
            keys = [key for key in links if key in state.members and not links[key].connection.is_loopback]
            self.probe.is_pending = bool(keys)
            if keys:
                grace_seconds = get_grace_seconds(state.settings)
                self._probe_job.start(
                    self.probe.measure_link(keys, grace_seconds, lambda: bool(self.session.own_update.announcement))
                )
