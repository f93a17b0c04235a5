"""One study of the consortium, as the clients of a standalone study see it."""

import asyncio
import functools
import json
from dataclasses import asdict, replace
from typing import Any, cast

import aiohttp

from checker.client import SiteClient
from checker.machine import Machine
from checker.site import Site
from swarmledger.errors import SwarmLedgerError

_POLL_SECONDS = 0.1


class StudySite(Site):
    """SITE/studies/NAME, which may not exist yet. Its process is that of `parent`."""

    def __init__(self, parent: Site, study_name: str) -> None:
        self.parent, self.path = parent, parent.path / "studies" / study_name
        self.data_path, self.log_path = self.path / "data", parent.log_path
        self.name, self.index, self.site_id = parent.name, parent.index, parent.site_id
        self.fingerprint, self.private_key = parent.fingerprint, parent.private_key
        self.has_lost_disk, self.voting_rounds = False, set()
        self.start_count, self.status, self.reported_round = 0, {}, -1

    @property
    def is_started(self) -> bool:
        return self.parent.is_started

    def read_token(self) -> str | None:
        """Return None unless the directory is complete."""
        try:
            is_complete = all((self.path / name).exists() for name in ("genesis.json", "peer.toml"))
            return (self.path / "api.token").read_text() if is_complete else None
        except FileNotFoundError:
            return None


class StudyMachine(Machine):
    """`invited_ids` is None if every member is invited. `secret` occurs only in the study's settings."""

    def __init__(
        self, consortium: Machine, name: str, seed: int, secret: str, invited_ids: set[str] | None, is_sweep: bool
    ) -> None:
        self.name, self.secret, self.invited_ids, self._is_sweep = name, secret, invited_ids, is_sweep
        self.state_directory = consortium.state_directory / "outputs" / name
        self.state_directory.mkdir(parents=True)
        lines = [f'training.secret = "{secret}"', *consortium.settings.study_lines]
        # A study may have three members, one of which has a fault.
        if not any(line.startswith(("min_updates", "secure_aggregation")) for line in lines):
            lines.append("min_updates = 2")
        self.settings = replace(consortium.settings, seed=seed, study_lines=lines)
        self.host_index, self.recorder, self.runner = consortium.host_index, consortium.recorder, consortium.runner
        self.record = functools.partial(consortium.record, study=name)
        self.transfer_semaphore = consortium.transfer_semaphore
        self.sites = []
        self.has_clients = True
        """False while a finished study is left idle, so that its peers suspend."""
        self._consortium = consortium
        self._clients: dict[Site, tuple[str, asyncio.Task[None]]] = {}
        self._is_announced = False
        self.initialize_ledger()

    def get_site(self, parent: Site) -> StudySite:
        self.sites += [StudySite(site, self.name) for site in self._consortium.sites[len(self.sites) :]]
        return cast(StudySite, self.sites[parent.index])

    def is_invited(self, site: Site) -> bool:
        return self.invited_ids is None or site.site_id in self.invited_ids

    def format_study(self, name: str) -> str:
        return self.settings.format_study().replace('"checked"', json.dumps(name), 1)

    def learn_entry(self, site: Site, entry: dict[str, Any]) -> dict[str, Any]:
        if entry["round"] == 0 and not self._is_announced:
            self._is_announced = True
            lines = list(self.settings.study_lines)
            if self._is_sweep and self.settings.parse_study().get("secure_aggregation"):
                lines.append(f"min_first_updates = {len(entry['members'])}")
            self.record(
                "agent", settings=asdict(replace(self.settings, founder_ids=entry["members"], study_lines=lines))
            )
        return super().learn_entry(site, entry)

    async def run_clients(self, session: aiohttp.ClientSession) -> None:
        """Keep one client at each site that has the directory. A directory that is written again has new tokens."""
        async with asyncio.TaskGroup() as group:
            while True:
                for parent in self._consortium.sites:
                    self._update_client(self.get_site(parent), session, group)
                await asyncio.sleep(_POLL_SECONDS)

    def stop_client(self, parent: Site) -> None:
        site = self.get_site(parent)
        if site in self._clients:
            self._clients.pop(site)[1].cancel()
            site.count_start()

    def _update_client(self, site: StudySite, session: aiohttp.ClientSession, group: asyncio.TaskGroup) -> None:
        token = site.read_token() if self.has_clients and site.is_started else None
        if site in self._clients and self._clients[site][0] != token:
            self.stop_client(site.parent)
        if token is not None and site not in self._clients:
            try:
                client = SiteClient(self, site, session)
                _ = site.study_id
            except (SwarmLedgerError, OSError):
                return
            # A repeated seed would repeat the bodies, by which the history identifies the requests.
            client.random.seed(f"{self.name}/{self.settings.seed}/{site.index}/{site.start_count}")
            self._clients[site] = token, group.create_task(client.run(max(0, self.latest_round - 3)))
