"""The site-wide limits of memory and disk space.

Each unfinished study has a reservation: the estimate of what its settings can make it use. A study is accepted only if
its reservation fits beside the others. A study may raise or outgrow its reservation only into disk space that
nobody has reserved, and only up to `max_study_disk_bytes`. Beyond that, its disk is full, and the others continue.
"""

import asyncio
import contextlib
import dataclasses
import errno
import math
import os
import shutil
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from swarmledger import tuning
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.files import write_file
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.settings import StudySettings
from swarmledger.merge.layout import ModelLayout
from swarmledger.processes import read_memory_limit_bytes
from swarmledger.site.directory import GRANT_NAME, Site
from swarmledger.storage.capacity import estimate_lifetime_bytes
from swarmledger.storage.disk import File, LocalDisk
from swarmledger.storage.models import create_layout
from swarmledger.text import format_bytes, format_list

_IDLE_MEMORY_BYTES = 10 * tuning.MIB
_DEFAULT_MEMORY_FRACTION = 0.5


class Reservation(NamedTuple):
    disk_bytes: int = 0
    memory_bytes: int = 0


@dataclasses.dataclass
class StudyUsage:
    """The worker threads of its study update `used_bytes`."""

    device: int
    used_bytes: int
    reservation: Reservation = dataclasses.field(default_factory=Reservation)
    granted_bytes: float = math.inf
    """Limits the reserved disk space, while a raised `reservation` exceeds what the other studies leave."""
    initial_bytes: int = 0
    """The disk space that the study's genesis reserves."""
    stored_bytes: int = 0
    """The disk space that the next start reserves."""

    def load_grant(self, study_path: Path, initial_reservation: Reservation) -> None:
        """Another extended study would take the granted space while this one reads its ledger."""
        self.stored_bytes = self.initial_bytes = initial_reservation.disk_bytes
        with contextlib.suppress(OSError, ValueError):
            self.stored_bytes = max(self.initial_bytes, int((study_path / GRANT_NAME).read_bytes()))
        self.reservation = initial_reservation._replace(disk_bytes=self.stored_bytes)

    async def store_grant(self, study_path: Path) -> None:
        """Write the granted disk space if it has changed. A failed write is repeated by the next call."""
        byte_count = int(max(self.initial_bytes, min(self.reservation.disk_bytes, self.granted_bytes)))
        if byte_count != self.stored_bytes:
            with contextlib.suppress(SwarmLedgerError, OSError):
                await asyncio.to_thread(write_file, study_path / GRANT_NAME, b"%d\n" % byte_count, overwrite=True)
                self.stored_bytes = byte_count

    @property
    def unused_bytes(self) -> int:
        return int(max(0, min(self.reservation.disk_bytes, self.granted_bytes) - self.used_bytes))

    def replace_reservation(self, reservation: Reservation) -> None:
        """`SiteBudget` grants any further disk space."""
        self.granted_bytes = min(self.granted_bytes, self.reservation.disk_bytes)
        self.reservation = reservation


def estimate_reservation(layout: ModelLayout, settings: StudySettings, member_count: int) -> Reservation:
    """The memory is that of the buffers in `round/workspace.py`, and of the requests in flight."""
    size, limit = layout.data_size, tuning.SCRATCH_MEMORY_BYTES
    memory_bytes = min(2 * size, limit) + min(5 * size, limit) + tuning.KEPT_DIFFERENCE_COUNT * min(size, limit) // 8
    memory_bytes += settings.secure_aggregation * min(4 * size, 5 * limit) + min(size, tuning.MAX_WINDOW_BYTES)
    return Reservation(estimate_lifetime_bytes(layout, settings, member_count), memory_bytes + _IDLE_MEMORY_BYTES)


def estimate_initial_reservation(genesis: Genesis) -> Reservation:
    return estimate_reservation(create_layout(genesis), genesis.settings, len(genesis.founders))


def measure_directory_bytes(path: Path) -> int:
    byte_count = 0
    for directory, _, names in os.walk(path):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                byte_count += os.stat(os.path.join(directory, name)).st_size
    return byte_count


class SiteBudget:
    def __init__(self, site: Site) -> None:
        self.usages: dict[str, StudyUsage] = {}
        """By study name."""
        self._site = site
        self._grant_lock = threading.Lock()
        self._max_disk_bytes = site.config.max_disk_bytes or math.inf
        self._max_study_bytes = site.config.max_study_disk_bytes or math.inf
        self._max_memory_bytes = site.config.max_memory_bytes or int(
            _DEFAULT_MEMORY_FRACTION * read_memory_limit_bytes()
        )

    def check_new_studies(self, templates: Sequence[Genesis]) -> None:
        """Refuse studies that do not fit beside the others."""
        names, site_name = [template.settings.name for template in templates], self._site.config.name
        reservations = list(map(estimate_initial_reservation, templates))
        others = [usage for name, usage in list(self.usages.items()) if name not in names]
        path = self._site.studies_path if self._site.studies_path.exists() else self._site.path
        prefix = f"{site_name} has no capacity for {format_list(names)}:"
        disk_remedy = "set [retention] or a lower max_rounds in study.toml, or run `swarmledger study delete`"
        if (largest_bytes := max(item.disk_bytes for item in reservations)) > self._max_study_bytes:
            raise RequestError(
                "disk_full",
                f"{prefix} a study needs {format_bytes(largest_bytes)} of disk space, and max_study_disk_bytes in "
                f"peer.toml is {format_bytes(self._max_study_bytes)}; {disk_remedy}",
            )
        disk_bytes, memory_bytes = map(sum, zip(*reservations, strict=True))
        free_bytes, device = shutil.disk_usage(path).free, path.stat().st_dev
        if disk_bytes > (unreserved_bytes := self._count_unreserved_bytes(others, device, free_bytes)):
            limit, unused_bytes = self._site.config.max_disk_bytes, sum(item.unused_bytes for item in others)
            raise RequestError(
                "disk_full",
                f"{prefix} {format_bytes(disk_bytes)} of disk space are needed and {format_bytes(unreserved_bytes)} "
                f"available ({format_bytes(free_bytes)} free, {format_bytes(unused_bytes)} reserved for other studies, "
                f"max_disk_bytes {format_bytes(limit) if limit else 'unset'}); {disk_remedy}",
            )
        reserved_bytes = sum(item.reservation.memory_bytes for item in others)
        if memory_bytes + reserved_bytes > self._max_memory_bytes:
            raise RequestError(
                "too_large",
                f"{prefix} {format_bytes(memory_bytes)} of memory are needed, the other studies have reserved "
                f"{format_bytes(reserved_bytes)}, and max_memory_bytes in peer.toml permits "
                f"{format_bytes(self._max_memory_bytes)}; finish a study, or raise that limit",
            )

    def compute_available_bytes(self, usage: StudyUsage, free_bytes: int) -> int:
        """Return how much of `free_bytes` on its file system a study may take."""
        usages = list(self.usages.values())
        with self._grant_lock:
            own_bytes = usage.unused_bytes + self._count_unreserved_bytes(usages, usage.device, free_bytes)
            if usage.granted_bytes < (requested_bytes := usage.reservation.disk_bytes):
                usage.granted_bytes = min(requested_bytes, usage.used_bytes + own_bytes)
        site_bytes = self._max_disk_bytes - sum(item.used_bytes for item in usages)
        return int(max(0, min(free_bytes, own_bytes, site_bytes, self._max_study_bytes - usage.used_bytes)))

    def _count_unreserved_bytes(self, usages: Sequence[StudyUsage], device: int, free_bytes: int) -> int:
        device_bytes = free_bytes - sum(usage.unused_bytes for usage in usages if usage.device == device)
        site_bytes = self._max_disk_bytes - sum(usage.used_bytes + usage.unused_bytes for usage in usages)
        return int(max(0, min(device_bytes, site_bytes)))


class StudyDisk(LocalDisk):
    """Refuses a further model file beyond the study's budget. The ledger and the votes can still be written."""

    def __init__(
        self,
        root: Path,
        budget: SiteBudget,
        usage: StudyUsage,
        model_bytes: int,
        local_peer_count: int,
        vote_witness_path: Path | None = None,
    ) -> None:
        super().__init__(root, local_peer_count=local_peer_count, vote_witness_path=vote_witness_path)
        self._budget = budget
        self._usage = usage
        self._model_bytes = model_bytes
        usage.device = root.stat().st_dev

    def get_free_bytes(self) -> int:
        self._usage.used_bytes = measure_directory_bytes(self._root)
        return self._budget.compute_available_bytes(self._usage, super().get_free_bytes())

    def open_file(self, name: str, *, create: bool = False) -> File:
        is_new_model = create and name.startswith("partial/") and not (self._root / name).exists()
        if is_new_model and self.get_free_bytes() < self._model_bytes:
            raise OSError(errno.EDQUOT, "the study has used its share of the site's disk space")
        return super().open_file(name, create=create)
