"""The peers of one machine, and what their clients have learned. Clients and faults share this state."""

import asyncio
import contextlib
import json
import re
import signal
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from checker.history import CLOCK, Recorder, get_time
from checker.provisioning import load_manifest
from checker.site import CommandRunner, Site, set_parent_death_signal
from checker.workload import Workload, hash_bytes
from harness import HarnessError
from harness.cluster import StudyDirectory
from harness.polling import poll_until
from harness.processes import read_log_tail
from harness.proxy import Proxy

# Whole entries dominate the history of a large study, so the other hosts record only their digests.
ENTRY_RECORDING_HOST_COUNT = 4
LAUNCHER_MIN_SITE_COUNT = 4
HASH_PREFIX_LENGTH = 16


def digest_json(value: object) -> str:
    return hash_bytes(json.dumps(value, sort_keys=True).encode())[:HASH_PREFIX_LENGTH]


def digest_entry(entry: dict[str, Any]) -> str:
    """Two peers may hold different certificates of one entry, so `voters` is not part of the digest."""
    return digest_json({key: value for key, value in entry.items() if key != "voters"})


class Machine:
    def __init__(
        self, state_directory: Path, record_directory: Path, peer_command: list[str] | None, job_count: int
    ) -> None:
        self.state_directory = state_directory
        self.settings, self.host_index, self.sites = load_manifest(state_directory)
        self.recorder = Recorder(record_directory, self.host_index)
        self.record = self.recorder.record
        self.peer_command = peer_command
        self.runner = CommandRunner(job_count)
        self.study = StudyDirectory(state_directory)
        self.proxy = Proxy(asyncio.get_running_loop(), block_bytes=2**20)
        # Limits the number of model-sized buffers.
        self.transfer_semaphore = asyncio.Semaphore(2 * job_count)
        self.initialize_ledger()

    @contextlib.contextmanager
    def close_on_exit(self) -> Iterator[None]:
        """Kill the peers when the block ends, and join the messages of its tasks' `HarnessError`s into one."""
        try:
            yield
        except* HarnessError as errors:
            raise HarnessError("; ".join(map(str, errors.exceptions))) from errors
        finally:
            for site in self.sites:
                site.send_signal(signal.SIGKILL)
            self.proxy.close()
            self.recorder.file.close()

    def initialize_ledger(self) -> None:
        self.workload = Workload(self.settings.seed, self.settings.parameter_count)
        self.latest_round = -1
        # The rounds in which a peer accepted a trained update with training time left, once for each update.
        self.timely_rounds: list[int] = []
        self.member_names: list[str] = []
        # The last known round that applied each type of change, and that recorded each member's data directory.
        self.change_rounds: dict[str, int] = defaultdict(int)
        self.incarnation_rounds: dict[str, int] = defaultdict(int)
        self.damaged_models = {
            (event["site"], event["model_hash"])
            for event in self.recorder.previous_events
            if event["type"] == "model_damage"
        }
        self.replacement_fingerprints: dict[str, str] = {}
        self.model_hashes: dict[int, str] = {}
        self.proposal_times: dict[int, float] = {}
        self.report_fields: dict[str, dict[str, Any]] = {}
        self.entry_digests: set[str] = set()
        self.on_new_round: Callable[[Site], None] | None = None
        self.pending_removal_count = 0
        self.previous_model_hashes: dict[int, str] = {
            event["round"]: event["model_hash"] for event in self.recorder.previous_events if event["type"] == "report"
        }
        self.first_round: int = max(self.previous_model_hashes, default=0)

    @property
    def is_paused(self) -> bool:
        return self.change_rounds["pause"] > self.change_rounds["resume"]

    @property
    def is_finished(self) -> bool:
        return self.change_rounds["finish"] > 0

    def get_members(self) -> list[Site]:
        """Return the local members of the open round."""
        names = set(self.member_names)
        return [
            site
            for site in self.sites
            if site.name in names
            and (
                site.fingerprint == self.replacement_fingerprints[site.name]
                if site.name in self.replacement_fingerprints
                else site.name == site.site_id
            )
        ]

    def record_report(self, site: Site, body: bytes) -> int:
        """Record that `site` reported the entry in `body` as committed, and return its round."""
        report_time = get_time()
        body_hash = hash_bytes(body)
        if body_hash not in self.report_fields:
            self.report_fields[body_hash] = self.learn_entry(site, json.loads(body))
        fields = self.report_fields[body_hash]
        self.record("report", time=report_time, site=site.site_id, **fields)
        return int(fields["round"])

    def learn_entry(self, site: Site, entry: dict[str, Any]) -> dict[str, Any]:
        if entry["round"] > self.latest_round:
            if self.on_new_round is not None:
                callback, self.on_new_round = self.on_new_round, None
                callback(site)
            self.latest_round, self.member_names = entry["round"], entry["next_members"]
        for name in entry["new_incarnations"]:
            self.incarnation_rounds[name] = max(self.incarnation_rounds[name], entry["round"])
        for change in entry["changes"]:
            self.change_rounds[change["type"]] = max(self.change_rounds[change["type"]], entry["round"])
            if change["type"] == "replace":
                self.replacement_fingerprints[change["member"]] = change["fingerprint"]
        self.model_hashes[entry["round"]] = entry["model_hash"]
        if entry["round"] > 0:
            # A leader's clock may run ahead, but no proposal is later than its first report.
            leader_time = datetime.fromisoformat(entry["proposed_at"]).timestamp()
            self.proposal_times.setdefault(entry["round"], min(leader_time, get_time()))
        digest = digest_entry(entry)
        if digest not in self.entry_digests and self.host_index < ENTRY_RECORDING_HOST_COUNT:
            self.entry_digests.add(digest)
            self.record("entry", entry=entry)
        return {
            "round": entry["round"],
            "digest": digest,
            "entry_hash": entry["entry_hash"][:HASH_PREFIX_LENGTH],
            "model_hash": entry["model_hash"][:HASH_PREFIX_LENGTH],
        }

    async def wait_for_rounds(self, round_count: int) -> bool:
        """The timeout exceeds the stall limit, so that a stall is visible in the history."""
        for _ in range(round_count):
            seen_round = self.latest_round
            timeout_seconds = self.settings.stall_limit_seconds + 5
            if not await poll_until(lambda seen=seen_round: self.latest_round > seen, timeout_seconds):  # type: ignore[misc]
                return False
        return True

    def list_seed_addresses(self) -> list[str]:
        settings = self.settings
        members = [site for site in self.get_members() if site.fault_kind != "retired"]
        indices = [site.index for site in members if not settings.is_outbound_only(site.index)]
        return [f"{settings.get_host(index)}:{settings.get_advertised_port(index)}" for index in indices[:8]]

    def update_seeds(self, site: Site) -> None:
        """Do what the manual asks of an outbound-only site that lost its disk after all dialable founders left."""
        settings = self.settings
        founder_indices = [member.index for member in self.get_members() if member.index < settings.peer_count]
        if len(settings.hosts) == 1 and all(map(settings.is_outbound_only, [site.index, *founder_indices])):
            path, line = site.path / "peer.toml", f"seeds = {json.dumps(self.list_seed_addresses())}"
            path.write_text(re.sub(r"^seeds = .*", line, path.read_text(encoding="utf-8"), flags=re.M), "utf-8")

    def start_peer(self, site: Site, *options: str) -> None:
        if site.has_lost_disk:
            self.update_seeds(site)
        self.prepare_start(site)
        site.start(
            *options, wait=False, command=site.faulty_command or self.peer_command, preexec_fn=set_parent_death_signal
        )

    def prepare_start(self, site: Site) -> None:
        settings, index = self.settings, site.index
        if settings.uses_proxies:
            host = settings.get_host(index)
            addresses = (host, settings.get_advertised_port(index)), (host, settings.get_listen_port(index))
            self.proxy.add_site(index, site, *addresses)
        self.record("start", site=site.site_id)
        site.count_start()

    async def start_founders(self) -> None:
        founders = [site for site in self.sites if site.index < self.settings.peer_count]
        if self.peer_command or len(founders) < LAUNCHER_MIN_SITE_COUNT:
            for site in founders:
                self.start_peer(site)
            return
        for site in founders:
            self.prepare_start(site)
        self.launcher = self.study.start_launcher(founders, preexec_fn=set_parent_death_signal)
        for site in founders:
            await asyncio.to_thread(self.study.attach_peer, site, self.launcher)

    async def inspect_disks(self, sites: Iterable[Site]) -> None:
        """Record what the disks hold. The peers must be killed or paused."""
        await asyncio.gather(*(self.inspect_disk(site) for site in sites))

    async def inspect_disk(self, site: Site) -> None:
        # A paused process may hold a database lock, and a crash may have interrupted a wipe or a restore.
        is_intact = not site.is_started and not site.has_lost_disk
        try:
            disk = await self.runner.run("inspect", site.path)
        except HarnessError as error:
            if is_intact:
                self.record("error", site=site.site_id, message=str(error))
            return
        corrupt_models = {(site.site_id, model_hash) for model_hash in disk["corrupt_model_hashes"]}
        if disk["database_error"] or corrupt_models - self.damaged_models:
            if not is_intact:
                return
            message = f"corrupt disk: {disk['database_error']}, models {disk['corrupt_model_hashes']}"
            self.record("error", site=site.site_id, message=message)
        self.record(
            "disk",
            site=site.site_id,
            committed_round=disk["committed_round"],
            first_round=disk["first_round"],
            entry_hash=disk["entry_hash"],
            accepted=disk["accepted"],
            difference_hashes=[path.name[:HASH_PREFIX_LENGTH] for path in site.data_path.glob("models/*.difference")],
            model_hashes=sorted(model_hash[:HASH_PREFIX_LENGTH] for model_hash in disk["model_hashes"]),
        )

    def record_checkpoints(self) -> None:
        """The status shows a start from a checkpoint too briefly for polling, so this reads the logs."""
        for site in self.sites:
            log = site.log_path.read_text(errors="replace") if site.log_path.exists() else ""
            for round_text in re.findall(r"skipped to the checkpoint of round (\d+)", log):
                self.record("checkpoint", site=site.site_id, round=int(round_text))

    async def export_model(self, site: Site) -> tuple[int, Path] | None:
        """Export the model of the stopped site's last round if it has that, and return the round and the file."""
        model_path = self.state_directory / f"{site.site_id}.model"
        try:
            disk = await self.runner.run("inspect", site.path)
            round_number = disk["committed_round"]
            model_hash = self.model_hashes.get(round_number) or self.previous_model_hashes.get(round_number)
            if not model_hash or not any(value.startswith(model_hash) for value in disk["model_hashes"]):
                return None
            model_path.unlink(missing_ok=True)
            await self.runner.run("export", site.path, "--round", round_number, "--output", model_path)
        except HarnessError as error:
            self.record("error", site=site.site_id, message=str(error))
            return None
        model_hash = hash_bytes(model_path.read_bytes())[:HASH_PREFIX_LENGTH]
        self.record("export", site=site.site_id, round=round_number, model_hash=model_hash)
        return round_number, model_path

    async def verify_disk(self, site: Site) -> None:
        """Verify the stopped site's disk, then export and audit the model of its last round, if it has that."""
        bundle_path = self.state_directory / f"{site.site_id}.bundle"
        try:
            await self.runner.run("verify", site.path)
            if (export := await self.export_model(site)) is None:
                return
            round_number, model_path = export
            await self.runner.run("audit", site.path, "--model", model_path, "--output", bundle_path)
            await self.runner.run("verify", "--bundle", bundle_path, "--model", model_path)
            self.record("audit", site=site.site_id, round=round_number)
        except HarnessError as error:
            self.record("error", site=site.site_id, message=str(error))

    async def monitor_processes(self) -> None:
        """Record and restart a peer that exits by itself, and record the machine's pauses and clock steps."""
        recorded_offset_seconds = 0.0
        while True:
            _, offset_seconds = CLOCK.read_time_and_offset()
            if abs(offset_seconds - recorded_offset_seconds) > 1:
                recorded_offset_seconds = offset_seconds
                self.record("clock", offset_seconds=offset_seconds)
            sleep_time = get_time()
            await asyncio.sleep(0.25)
            if get_time() - sleep_time > 2:
                self.record("machine_pause", start_time=sleep_time)
            for site in self.sites:
                if site.is_started and site.fault_kind is None and site.has_exited:
                    log_tail = read_log_tail(site.log_path)
                    self.record("error", site=site.site_id, message=f"the peer exited by itself: {log_tail}")
                    await site.kill_process()
                    await asyncio.sleep(1)
                    if site.fault_kind is None and not site.is_started:
                        self.start_peer(site)
