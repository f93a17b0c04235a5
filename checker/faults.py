"""Seeded fault scenarios on the peers of one machine."""

import asyncio
import contextlib
import functools
import itertools
import signal
import sys
from collections.abc import Callable
from http.client import HTTPException

from checker import disks
from checker.fault_actions import DISK_LOSS_KINDS, FaultActions
from checker.history import get_time
from checker.machine import HASH_PREFIX_LENGTH
from checker.settings import compute_majority
from checker.site import Site
from checker.workload import hash_bytes
from harness.compute_faults import BIT_FLIP_KINDS, WRONG_KERNEL_KINDS, get_fault_path
from harness.polling import poll_until
from harness.site import format_site_name
from swarmledger.client.http import HttpStatusError
from swarmledger.errors import SwarmLedgerError

PROCESS_SCENARIOS = (
    *("kill", "terminate", "pause", "kill_leader", "pause_leader"),
    *("wipe", "restore", "snapshot", "clone", "corrupt", "corrupt_model", "reboot"),
    *("delete_models", "delete_log"),
)
# These need all members on this machine.
STUDY_SCENARIOS = (
    *("audit", "kill_majority", "checkpoint"),
    *("wrong_hash", "idle_leader", "non_serving", "withholding", "wrong_values"),
)
# These also need the proxies.
LINK_SCENARIOS = (
    *("partition", "partition_leader", "split"),
    *("one_way", "pairwise", "wipe_voter", "isolate_reporter", "flap"),
    *("rollback", "rollback_reboot", "black_hole"),
)
MAX_ATTEMPT_COUNT = 3
COMPUTE_FAULT_POLL_SECONDS = 0.02
BLACK_HOLE_MTU_BYTES = 1400
MODEL_REPAIR_ROUND_COUNT = 30
# A wiped peer starts from a checkpoint if it lacks more rounds than this.
CHECKPOINT_ROUND_COUNT = 100


class FaultInjector(FaultActions):
    async def run_scenarios(self, names: list[str], end_time: float, gap_seconds: float) -> None:
        """Run shuffled passes over `names`. On a single machine the first pass is completed even after `end_time`."""
        for pass_index in itertools.count() if names else ():
            # `checkpoint` comes last, so that the rounds that it waits for have the other faults.
            for name in sorted(self.random.sample(names, len(names)), key="checkpoint".__eq__):
                if get_time() > end_time and (pass_index > 0 or len(self.settings.hosts) > 1):
                    return
                for _ in range(MAX_ATTEMPT_COUNT):
                    await getattr(self, f"inject_{name}")()
                    if DISK_LOSS_KINDS.get(name) not in self.missing_loss_kinds:
                        break
                self.machine.record("scenario", name=name)
                if get_time() > end_time and len(self.settings.hosts) > 1:
                    return
                # Most recoveries get time to be judged; the others overlap with the next fault.
                await self.machine.wait_for_rounds(self.random.choice((0, 1, 5, 5)))
                remaining_seconds = max(0, end_time - get_time())
                jitter_seconds = self.random.random() * self.settings.interval_seconds
                await asyncio.sleep(min(gap_seconds, remaining_seconds) + jitter_seconds)

    async def inject_kill(self) -> None:
        async with self.stop_peers("kill", self.choose_minority()):
            await self.hold_fault()

    async def inject_terminate(self) -> None:
        """A process that does not answer yet may still be importing modules, and has no signal handler."""
        async with self.stop_peers("terminate", [site for site in self.choose_minority() if site.status]):
            await self.hold_fault()

    async def inject_pause(self) -> None:
        async with self.stop_peers("pause", self.choose_minority()):
            await self.hold_fault()

    async def inject_kill_leader(self) -> None:
        async with self.stop_peers("kill", await self.wait_for_leader_peak()):
            await self.hold_fault()

    async def inject_pause_leader(self) -> None:
        async with self.stop_peers("pause", await self.wait_for_leader_peak()):
            await self.machine.wait_for_rounds(self.random.randint(1, 3))

    async def inject_wipe(self) -> None:
        await self.replace_disks(await self.choose_disk_losses(self.choose_minority()), "wipe")

    async def inject_checkpoint(self) -> None:
        """Wipe one minority after another, each once the previous one votes, and kill it just after its checkpoint."""
        for _ in range(CHECKPOINT_ROUND_COUNT + 3 - self.machine.latest_round):
            previous_round = self.machine.latest_round
            await self.machine.wait_for_rounds(1)
            if self.machine.latest_round == previous_round:
                return
        for _ in range(3):
            sites = await self.choose_disk_losses(self.choose_minority(is_largest=True))
            await self.replace_disks(sites, "wipe")
            await self.wait_for_ledger(sites)
            async with self.stop_peers("kill", sites):
                await self.machine.inspect_disks(sites)

    async def replace_all_disks(self, batch_size: int, start_time: float, end_time: float) -> None:
        """Wipe every founder, `batch_size` at a time, each batch once the ledger has recorded the previous one.

        Machines get here at different times, so they count from the first round that was proposed after `start_time`.
        """
        machine = self.machine
        events = machine.recorder.previous_events

        def list_later_rounds() -> list[int]:
            return [number for number, time in machine.proposal_times.items() if time > start_time]

        if start := next((event for event in events if event["type"] == "disk_replacement"), None):
            start_round, events = start["round"], events[events.index(start) :]
        elif await poll_until(list_later_rounds, end_time - get_time()):
            start_round, events = min(list_later_rounds()), []
            machine.record("disk_replacement", round=start_round)
        else:
            return
        # The machines' `start_time` differs a little, and `start_round` by at most one.
        await poll_until(lambda: machine.latest_round > start_round, end_time - get_time())
        wiped_ids = {event["site"] for event in events if event["type"] == "disk_loss" and event["kind"] == "wipe"}

        def is_recorded(indices: range) -> bool:
            names = set(map(format_site_name, indices)) & set(machine.member_names)
            return all(machine.incarnation_rounds[name] > start_round for name in names)

        for first_index in range(0, self.settings.peer_count, batch_size):
            sites = [site for site in machine.sites if first_index <= site.index < first_index + batch_size]
            previous_indices = range(max(0, first_index - batch_size), first_index)
            if sites and await poll_until(functools.partial(is_recorded, previous_indices), end_time - get_time()):
                members = machine.get_members()
                await self.replace_disks(
                    [site for site in sites if site in members and site.site_id not in wiped_ids], "wipe"
                )

    async def wait_for_ledger(self, sites: list[Site]) -> None:
        timeout_seconds = self.settings.stall_limit_seconds
        await poll_until(lambda: all(site.status.get("committed_round") for site in sites), timeout_seconds)

    async def inject_corrupt(self) -> None:
        await self.replace_disks(await self.choose_disk_losses(self.choose_minority()), "corrupt")

    async def inject_delete_models(self) -> None:
        await self.replace_disks(await self.choose_disk_losses(self.choose_minority()), "delete_models")

    async def inject_delete_log(self) -> None:
        await self.replace_disks(await self.choose_disk_losses(self.choose_minority()), "delete_log")

    async def inject_corrupt_model(self) -> None:
        await asyncio.gather(*map(self.corrupt_newest_model, self.choose_minority()))

    async def corrupt_newest_model(self, site: Site) -> None:
        """Damage the base model under a running peer, and request it until the peer has replaced or pruned it."""
        round_number = site.status.get("model_round") or 0
        if (model_hash := self.machine.model_hashes.get(round_number)) is None:
            return
        self.machine.record("model_damage", site=site.site_id, round=round_number, model_hash=model_hash)
        self.machine.damaged_models.add((site.site_id, model_hash))
        disks.corrupt_model(site.data_path, model_hash, self.random.random())
        # A stalled or cut-off peer has no source for the download, so the limit counts rounds.
        last_round = self.machine.latest_round + MODEL_REPAIR_ROUND_COUNT
        async with self.record_fault("corrupt_model", [site], []):
            # A request would reveal the damage, so the peer may first use the file for a merge.
            await self.machine.wait_for_rounds(self.random.randint(0, 1))
            while site in self.machine.get_members() and not await self.read_model(site, round_number):
                if site.reported_round > last_round:
                    self.machine.record("error", site=site.site_id, message=f"model {model_hash} was never repaired")
                    return
                if site.status.get("state") in (None, "no_quorum", "recovering"):
                    return
                await asyncio.sleep(self.settings.interval_seconds / 4)

    async def read_model(self, site: Site, round_number: int) -> bool:
        """Return whether the peer served the model or has pruned it."""
        try:
            content = await asyncio.to_thread(site.get_model, round_number)
        except (SwarmLedgerError, OSError, HTTPException) as error:
            return isinstance(error, HttpStatusError) and error.code == "pruned"
        model_hash = hash_bytes(content)[:HASH_PREFIX_LENGTH]
        self.machine.record("model", site=site.site_id, round=round_number, model_hash=model_hash)
        return True

    async def inject_reboot(self) -> None:
        await self.replace_disks(await self.choose_disk_losses(self.choose_minority()), "reboot")

    async def inject_clone(self) -> None:
        """Run a copy of the data directory until it votes, and then the outdated original, with its own inodes."""
        sites = [site for site in self.choose_minority() if (site.data_path).exists()]
        sites = await self.choose_disk_losses(sites)
        await self.replace_disks(sites, "clone")
        await poll_until(lambda: not any(site.has_lost_disk for site in sites), self.settings.stall_limit_seconds)
        await self.machine.wait_for_rounds(self.random.randint(0, 2))
        # An original whose copy the ledger never recorded has lost nothing, and may vote at once.
        sites = [site for site in sites if not site.has_lost_disk and self.get_backup_path(site).exists()]
        await self.replace_disks(await self.choose_disk_losses(sites), "original")

    async def inject_restore(self) -> None:
        sites = await self.create_outdated_backups(self.random.randint(1, 4), needs_lost_vote=False)
        await self.replace_disks(sites, "restore", *self.random.choice(([], ["--restored"])))

    async def inject_snapshot(self) -> None:
        sites = await self.create_outdated_backups(self.random.randint(3, 4), needs_lost_vote=True)
        await self.replace_disks(sites, self.random.choice(("rollback", "rollback_reboot")))

    async def create_outdated_backups(self, round_count: int, *, needs_lost_vote: bool) -> list[Site]:
        """Back up a minority, wait for `round_count` rounds, and return those of its sites that may lose a disk.

        The rounds count at each site, because a peer that only catches up on them has no vote to lose.
        """
        sites = [site for site in self.choose_minority() if (site.data_path).exists()]
        timeout_seconds = self.settings.stall_limit_seconds
        await poll_until(lambda: all(site.status.get("voting") for site in sites), timeout_seconds)
        await self.back_up_disks(sites)
        backup_round = max([self.machine.latest_round, *(site.status.get("committed_round", 0) for site in sites)])

        def is_outdated(site: Site) -> bool:
            if not site.status.get("voting") or site.status["committed_round"] < backup_round + round_count:
                return False
            later_rounds = range(backup_round + 1, site.status["committed_round"] + 1)
            return not needs_lost_vote or not site.voting_rounds.isdisjoint(later_rounds)

        def list_outdated_sites() -> list[Site]:
            return list(filter(is_outdated, sites))

        await self.machine.wait_for_rounds(round_count)
        await poll_until(lambda: list_outdated_sites() == sites, timeout_seconds)
        return await self.choose_disk_losses(list_outdated_sites())

    async def act_on_first_report(self, action: Callable[[Site], None]) -> None:
        """Call `action` with the first site that reports a new round, before anything else runs.

        Slow links keep the messages that follow the commit from arriving before the action.
        """
        self.machine.proxy.delay_seconds = self.random.uniform(0.02, 0.06)
        async with self.record_fault("slow_links", list(self.machine.sites) if self.settings.uses_proxies else [], []):
            await self.machine.wait_for_rounds(1)
            self.machine.on_new_round = action
            await poll_until(lambda: self.machine.on_new_round is None, self.settings.stall_limit_seconds)
            self.machine.on_new_round = None
        self.machine.proxy.delay_seconds = 0

    async def inject_audit(self) -> None:
        """Stop every peer at the first report of a round, and read the disks.

        An isolated minority leaves no holder to spare.
        """
        frozen: list[Site] = []

        def freeze_peers(_reporter: Site) -> None:
            frozen.extend(site for site in self.machine.sites if site.is_started and site.fault_kind is None)
            for site in frozen:
                site.send_signal(signal.SIGSTOP)

        # With a lost disk as well, the isolation would leave no majority, and no round to report.
        await self.wait_for_all_voters()
        is_isolating = self.random.random() < 0.5 and self.settings.uses_proxies
        async with self.isolate_groups(self.choose_minority(is_largest=True) if is_isolating else []):
            await self.act_on_first_report(freeze_peers)
            async with self.stop_peers(self.random.choice(("pause", "kill")), frozen):
                await self.machine.inspect_disks(frozen)

    async def inject_isolate_reporter(self) -> None:
        """Cut off the only peer that knows of a commit. Its successor must commit the same entry."""
        reporters: list[Site] = []

        def isolate_reporter(reporter: Site) -> None:
            reporters.append(reporter)
            self.machine.proxy.block_links(lambda *link: reporter.index in link)

        await self.act_on_first_report(isolate_reporter)
        async with self.isolate_groups(reporters):
            await self.machine.wait_for_rounds(2)

    async def inject_kill_majority(self) -> None:
        members = self.get_idle_members()
        sites = self.random.sample(members, min(len(members), compute_majority(len(self.machine.member_names))))
        async with self.stop_peers("kill", sites):
            await self.wait_for_refusal([site for site in members if site not in sites])

    async def inject_partition(self) -> None:
        sites = self.choose_minority()
        async with self.isolate_groups(sites):
            await self.wait_for_refusal(sites)
            await self.machine.wait_for_rounds(1)

    async def inject_partition_leader(self) -> None:
        leaders = await self.wait_for_leader_peak()
        async with self.isolate_groups(leaders + [site for site in self.choose_minority()[1:] if site not in leaders]):
            await self.machine.wait_for_rounds(self.random.randint(1, 3))

    async def inject_split(self) -> None:
        """Leave no side with a majority: two halves, or three groups."""
        members = self.get_idle_members()
        self.random.shuffle(members)
        group_count = 3 if len(members) % 2 else 2
        async with self.isolate_groups(*(members[index::group_count] for index in range(group_count))):
            await self.wait_for_refusal(members)

    async def inject_one_way(self) -> None:
        sites = self.choose_minority()
        is_outgoing = self.random.random() < 0.5

        def is_blocked(sender: Site, receiver: Site) -> bool:
            return (sender in sites) == is_outgoing and (receiver in sites) != is_outgoing

        async with self.block_links("one_way", sites, is_blocked, []):
            await self.machine.wait_for_rounds(self.random.randint(2, 5))

    async def inject_pairwise(self) -> None:
        """Cut a random half of the links of a minority. The other members remain fully connected."""
        sites = self.choose_minority()
        pairs = {
            frozenset((site, other)) for site in sites for other in self.machine.sites if self.random.random() < 0.5
        }
        async with self.block_links("pairwise", sites, lambda *pair: frozenset(pair) in pairs, []):
            await self.machine.wait_for_rounds(self.random.randint(3, 8))

    async def inject_black_hole(self) -> None:
        """Drop the large packets on some or all links of one site."""
        sites, probability = self.choose_minority()[:1], self.random.choice((0.5, 1))
        others = [other for other in self.machine.sites if self.random.random() < probability]
        pairs = {frozenset(pair) for pair in itertools.product(sites, others)}
        async with self.block_links(
            "black_hole", sites, lambda *pair: frozenset(pair) in pairs, [], BLACK_HOLE_MTU_BYTES
        ):
            await self.machine.wait_for_rounds(4)

    async def inject_wrong_hash(self) -> None:
        await self.run_faulty_peer("wrong_hash", 4)

    async def inject_non_serving(self) -> None:
        await self.run_faulty_peer("non_serving", 4)

    async def inject_withholding(self) -> None:
        await self.run_faulty_peer("withholding", 4)

    async def inject_idle_leader(self) -> None:
        await self.run_faulty_peer("idle_leader", 6)

    async def inject_wrong_values(self) -> None:
        """Flip a bit in each buffer and stage of one peer, and then make its kernels wrong."""
        for site in self.choose_minority()[:1]:
            async with self.record_fault("wrong_values", [site], []):
                async with self.stop_peers("kill", [site]):
                    site.faulty_command = [sys.executable, "-m", "harness.compute_faults"]
                await self.wait_for_ledger([site])
                async with asyncio.TaskGroup() as group:
                    for kind in (*BIT_FLIP_KINDS, "masked_sum", *WRONG_KERNEL_KINDS):
                        group.create_task(self.inject_compute_fault(site, kind))
                        await self.machine.wait_for_rounds(1)
                    async with self.stop_peers("kill", [site]):
                        site.faulty_command = None

    async def inject_compute_fault(self, site: Site, kind: str) -> None:
        """Record the interval in which the peer had that fault. The peer removes the file of a bit flip at the flip."""
        start_time = get_time()
        (path := get_fault_path(site.path, kind)).touch()
        while site.faulty_command is not None:
            poll_time = get_time()
            if not path.exists():
                break
            start_time = start_time if kind in WRONG_KERNEL_KINDS else poll_time
            await asyncio.sleep(COMPUTE_FAULT_POLL_SECONDS)
        if kind in WRONG_KERNEL_KINDS or not path.exists():
            self.machine.record("compute_fault", site=site.site_id, kind=kind, start_time=start_time)
        path.unlink(missing_ok=True)

    async def run_faulty_peer(self, kind: str, round_count: int) -> None:
        """Restart a peer that leads soon with a fault of `harness/stalling_faults.py`, and later without it."""
        members = self.get_idle_members()
        leader_index = next((index for index, site in enumerate(members) if site.status.get("leader") == site.name), 0)
        if not self.choose_minority():
            return
        site = members[(leader_index + min(round_count, len(members) - 1)) % len(members)]
        async with self.record_fault(kind, [site], []):
            async with self.stop_peers("kill", [site]):
                site.faulty_command = [sys.executable, "-m", "harness.stalling_faults", kind]
            await self.wait_for_ledger([site])
            await self.machine.wait_for_rounds(round_count)
            async with self.stop_peers("kill", [site]):
                site.faulty_command = None

    async def inject_flap(self) -> None:
        """Block random directions among all members, changing faster than rounds close."""
        for _ in range(8):
            sites = list(self.machine.sites)
            links = {link for link in itertools.permutations(sites, 2) if self.random.random() < 0.3}
            async with self.block_links("flap", sites, lambda *link, links=links: link in links, []):
                await asyncio.sleep(self.random.uniform(0.2, 1.2) * self.settings.interval_seconds)

    async def inject_wipe_voter(self) -> None:
        await self.erase_last_votes("wipe")

    async def inject_rollback(self) -> None:
        await self.erase_last_votes("rollback")

    async def inject_rollback_reboot(self) -> None:
        await self.erase_last_votes("rollback_reboot")

    async def erase_last_votes(self, kind: str) -> None:
        """Let a bare majority commit, then connect the outdated minority only to voters that have lost those votes.

        A peer that trusted its empty or rolled-back disk would now commit those rounds a second time.
        """
        await self.wait_for_all_voters()
        outdated = self.choose_minority(is_largest=True)
        voters = [site for site in self.get_idle_members() if site not in outdated]
        voters = voters[: 2 - len(self.machine.member_names) % 2]
        await self.back_up_disks([] if kind == "wipe" else voters)
        async with contextlib.AsyncExitStack() as stopped:
            async with self.isolate_groups(outdated):
                await self.machine.wait_for_rounds(2)
                erased = await self.choose_disk_losses(voters)
                informed = [site for site in self.machine.sites if site not in outdated + erased]
                await stopped.enter_async_context(self.stop_peers("pause", informed))
                await self.replace_disks(erased, kind)
                # Held bytes would tell the outdated members about the commits.
                self.machine.proxy.reset_blocked_connections()
            await poll_until(lambda: all(site.status for site in erased), self.settings.stall_limit_seconds)
            await asyncio.sleep(self.settings.refusal_limit_seconds)
