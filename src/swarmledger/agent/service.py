"""The agent's loop. Its durable state is the run directories, so it may be killed at any time."""

import contextlib
import fcntl
import functools
import logging
import shutil
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from swarmledger.agent.access import check_access_config, choose_url
from swarmledger.agent.config import AgentConfig
from swarmledger.agent.launchers import create_launchers
from swarmledger.agent.site_paths import OWNER_NAME, check_isolation
from swarmledger.agent.slots import assign_slots
from swarmledger.agent.study import StudyTrainer
from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import attribute_errors, read_text, write_file
from swarmledger.site.directory import AGENT_CONFIG_NAME, AGENT_LOCK_NAME, STANDALONE_WORK_NAME, Site
from swarmledger.transport.sockets import is_loopback_name

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.5
_REQUEST_TIMEOUT_SECONDS = 5.0
_EXIT_TIMEOUT_SECONDS = 45.0
_THREAD_COUNT = 8
_UNFOUNDED_STATES = "invited", "proposed"


class Agent:
    def __init__(self, site: Site, config: AgentConfig, launcher_name: str) -> None:
        self._site, self._config, self._launcher_name = site, config, launcher_name
        self._genesis = site.read_genesis()
        self._work_path = (site.path / config.work_directory).resolve()
        self._launchers = create_launchers()
        self._studies: dict[str, StudyTrainer] = {}
        self._errors: dict[str, str] = {}
        """The last logged error of each activity."""
        self._is_exiting = False
        self._check_config()

    def run(self) -> None:
        """Block until SIGTERM or SIGINT, and then stop the trainers."""
        with self._lock_directories(), ThreadPoolExecutor(_THREAD_COUNT) as self._executor:
            for signal_number in (signal.SIGTERM, signal.SIGINT):
                signal.signal(signal_number, self._handle_signal)
            if self._genesis.is_consortium:
                self._add_studies(path.parent.name for path in self._work_path.glob("*/runs"))
            else:
                self._add_studies([self._genesis.settings.name])
            slot_count = self._config.slot_count
            logger.info("started with the %s launcher and slots = %d", self._launcher_name, slot_count)
            while not self._is_exiting:
                self._run_step()
                time.sleep(_POLL_SECONDS)
            self._stop_trainers()

    def _check_config(self) -> None:
        with attribute_errors(self._site.path / AGENT_CONFIG_NAME):
            check_access_config(self._site, self._config)
        if self._launcher_name != "slurm":
            if self._config.hide_site_directory:
                check_isolation(self._site.path)
            return
        if missing := [name for name in ("sbatch", "squeue", "scancel") if shutil.which(name) is None]:
            raise SwarmLedgerError(f"--launcher slurm needs {missing[0]}, which is not on PATH")
        if self._config.gpus:
            raise SwarmLedgerError(f"Slurm assigns the GPUs; replace gpus in {AGENT_CONFIG_NAME} with sbatch_options")
        if self._config.url is None and is_loopback_name(urlsplit(choose_url(self._site, True)).hostname or ""):
            logger.warning(
                "jobs on other nodes cannot reach the API; set api_listen and api_tls_certificate, or url in %s",
                AGENT_CONFIG_NAME,
            )

    @contextlib.contextmanager
    def _lock_directories(self) -> Iterator[None]:
        """Two sites with one `work_directory` would adopt each other's runs, so it records its site's name."""
        with open(self._site.path / AGENT_LOCK_NAME, "ab") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise SwarmLedgerError(f"an agent is already running on {self._site.path}") from None
            self._work_path.mkdir(mode=0o700, parents=True, exist_ok=True)
            owner_path, owner = (
                self._work_path / OWNER_NAME,
                f"{self._site.config.name} in {self._genesis.settings.name}",
            )
            if not owner_path.exists():
                write_file(owner_path, owner.encode())
            if (actual_owner := read_text(owner_path)) != owner:
                raise SwarmLedgerError(
                    f"{self._work_path} is the work_directory of {actual_owner}; choose another one, or remove "
                    f"{owner_path} if that is this site's former name"
                )
            yield

    def _handle_signal(self, signal_number: int, _: object) -> None:
        self._is_exiting = True

    def _add_studies(self, names: Iterable[str]) -> None:
        site, is_consortium = self._site, self._genesis.is_consortium
        for name in set(names) - self._studies.keys():
            site_path = site.studies_path / name if is_consortium else site.path
            work_path = self._work_path / (name if is_consortium else STANDALONE_WORK_NAME)
            self._studies[name] = StudyTrainer(name, site, site_path, work_path, self._launchers)

    def _run_step(self) -> None:
        self._apply_to_studies("cannot check the approval", StudyTrainer.enforce_decision)
        self._apply_to_studies("cannot check the trainer", StudyTrainer.collect_run)
        if self._attempt("waiting for the peer", self._list_studies):
            self._exchange_statuses(is_exiting=False)
            self._assign_slots()
        else:
            for study in self._studies.values():
                study.handle_outage()

    def _list_studies(self) -> None:
        path = "/v1/studies" if self._genesis.is_consortium else "/v1/status"
        response = ApiConnection.from_site(self._site.path).request_json("GET", path, None, _REQUEST_TIMEOUT_SECONDS)
        states = {
            study["name"]: study["state"]
            for study in response.get("studies", ())
            if study["directory"] and study["state"] not in _UNFOUNDED_STATES
        }
        self._add_studies(states)
        for name, study in self._studies.items():
            study.listed_state = states.get(name)

    def _exchange_statuses(self, *, is_exiting: bool) -> None:
        """In threads, so that a study whose disk hangs delays the others by one timeout at most."""

        def exchange_status(study: StudyTrainer) -> None:
            self._attempt(f"{study.name}: cannot read the status", functools.partial(study.exchange_status, is_exiting))

        list(self._executor.map(exchange_status, self._studies.values()))

    def _assign_slots(self) -> None:
        studies, slot_count = self._studies, self._config.slot_count
        names = assign_slots(filter(None, (study.create_slot_request() for study in studies.values())), slot_count)
        self._apply_to_studies("cannot stop the trainer", lambda study: study.apply_assignment(study.name in names))
        for study in (studies[name] for name in names if studies[name].can_start):
            used_indices = [other.specification.slot_index for other in studies.values() if other.specification]
            if len(used_indices) < slot_count:
                slot_index = min(set(range(slot_count)).difference(used_indices))
                start_run = functools.partial(study.start_run, self._config, self._launcher_name, slot_index)
                self._attempt(f"{study.name}: cannot start the trainer", start_run)

    def _stop_trainers(self) -> None:
        deadline = time.monotonic() + _EXIT_TIMEOUT_SECONDS
        while any(study.specification for study in self._studies.values()):
            if time.monotonic() > deadline:
                raise SwarmLedgerError(f"a trainer has not ended within {_EXIT_TIMEOUT_SECONDS:g} s of its stop")
            self._apply_to_studies("cannot stop the trainer", lambda study: study.stop_run("the agent exits"))
            time.sleep(_POLL_SECONDS)
            self._apply_to_studies("cannot check the trainer", StudyTrainer.collect_run)
        if self._attempt("waiting for the peer", self._list_studies):
            self._exchange_statuses(is_exiting=True)
        logger.info("stopped")

    def _apply_to_studies(self, activity: str, function: Callable[[StudyTrainer], None]) -> None:
        for study in self._studies.values():
            self._attempt(f"{study.name}: {activity}", functools.partial(function, study))

    def _attempt(self, activity: str, function: Callable[[], None]) -> bool:
        """Return whether `function` has succeeded. An error is logged once while it lasts, and stops no other study."""
        try:
            function()
        except (SwarmLedgerError, OSError) as error:
            if self._errors.get(activity) != str(error):
                logger.warning("%s: %s", activity, error)
            self._errors[activity] = str(error)
            return False
        self._errors.pop(activity, None)
        return True
