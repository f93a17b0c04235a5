"""Kills, wipes and restores during the creation of studies and during changes of the members."""

import random
import shutil
import subprocess
import time

import pytest

from harness.polling import wait_until
from harness.processes import COMMAND, run_command
from tests.support.invariants import check_invariants

pytestmark = [pytest.mark.slow, pytest.mark.long_running]

LOSSES = "kill", "wipe", "wipe consortium", "wipe studies", "restore", "undeclared restore"


class FaultCampaign:
    """One site is faulty at a time. Every site trusts the first one, which is only ever killed."""

    def __init__(self, consortium, seed):
        self.consortium, self.generator, self.studies = consortium, random.Random(seed), {}
        self.members = list(consortium.peers)
        self._losses = []

    def run_with_fault(self, arguments, victim):
        """Fail `victim` at a random time of the command. A command that has failed is repeated, as by an operator."""
        self._losses = self._losses or self.generator.sample(LOSSES, len(LOSSES))
        loss = "kill" if victim is self.members[0] else self._losses.pop()
        backup_path = self.consortium.directory / "backup"
        if "restore" in loss:
            victim.stop()
            shutil.copytree(victim.path, backup_path, ignore=shutil.ignore_patterns("handover"))
            self.consortium.start([victim])
        write_time = self._read_write_time()
        process = subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=subprocess.DEVNULL)
        wait_until(lambda: process.poll() is not None or self._read_write_time() != write_time, poll_seconds=0.005)
        time.sleep(self.generator.random() ** 2)
        print(f"{loss} of {victim.name} during {arguments[:2]}")
        victim.kill()
        if "restore" in loss:
            shutil.rmtree(victim.path)
            backup_path.rename(victim.path)
        for name in {"wipe": ("data", "studies"), "wipe consortium": ("data",), "wipe studies": ("studies",)}.get(
            loss, ()
        ):
            shutil.rmtree(victim.path / name, ignore_errors=True)
        victim.start(*["--restored"] * (loss == "restore"))
        if process.wait():
            wait_until(lambda: not run_command(*arguments, check=False).returncode, "the repeated command")

    def create_study(self, name):
        arguments = self.consortium.list_creation_arguments(name, round_interval_seconds=0.5)
        self.run_with_fault(arguments, self.generator.choice(self.members))
        self.studies[name] = self.consortium.get_study(name, self.members)
        self.wait_for_recovery()

    def change_members(self, command, subject):
        """The fault hits during the approval that completes the majority."""
        argument = subject.name if command == "remove" else subject.path / "member.json"
        others = [peer for peer in self.members if peer is not subject]
        for peer in others[1 : len(self.members) // 2 + 1]:
            wait_until(
                lambda peer=peer: not run_command("member", command, peer.path, argument, check=False).returncode
            )
        self.run_with_fault(("member", command, others[0].path, argument), self.generator.choice(others))
        self.members = others if command == "remove" else [*others, subject]
        for name, study in self.studies.items() if command == "add" else ():
            self.consortium.add_study_peer(study, name, subject)
        self.wait_for_recovery()

    def wait_for_recovery(self):
        names = {peer.name for peer in self.members}
        for cluster in (self.consortium, *self.studies.values()):
            for peer in (peer for peer in cluster.peers if peer.name in names):
                wait_until((peer.path / "peer.toml").exists, f"the directory {peer.path}")
                wait_until(
                    lambda peer=peer: (status := peer.get_status())["voting"] and set(status["members"]) == names,
                    f"the vote and the members at {peer.path}",
                )
        for study in self.studies.values():
            study.start_trainers(peers := [peer for peer in study.peers if peer.name in names])
            study.wait_for_more_rounds(1, peers)
            # The others wait for updates during the next fault.
            if study is not self.studies["first"]:
                study.stop_trainers()

    def _read_write_time(self):
        """The consortium's database changes with each command."""
        return (self.members[0].data_path / "ledger.sqlite3-wal").stat().st_mtime_ns


@pytest.mark.parametrize("seed", [0])
def test_every_study_keeps_its_promises(create_consortium, seed):
    consortium = create_consortium(4, start=False)
    consortium.trust_proposer(consortium[0])
    consortium.start()
    campaign = FaultCampaign(consortium, seed)
    newcomer = consortium.add_site()
    consortium.trust_proposer(consortium[0], [newcomer])
    newcomer.start()
    campaign.create_study("first")
    campaign.create_study("second")
    campaign.change_members("add", newcomer)
    campaign.create_study("third")
    campaign.change_members("remove", consortium[1])
    campaign.create_study("fourth")

    campaign.studies["first"].stop_trainers()
    for name, study in campaign.studies.items():
        consortium.extract_study_logs(study, name)
        check_invariants(study)
        run_command("verify", study[-1].path)
    consortium.assert_agreement()
