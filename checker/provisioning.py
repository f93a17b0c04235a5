"""Set-up of one machine, and the manifest from which its agent starts."""

import json
import os
from dataclasses import asdict, replace
from pathlib import Path

from checker.settings import Settings
from checker.site import Site, create_site, get_site_path
from checker.workload import INITIAL_MODEL_SEED, Workload
from harness import HarnessError
from harness.cluster import StudyDirectory, map_in_parallel
from harness.rendezvous import Rendezvous

RENDEZVOUS_TIMEOUT_SECONDS = 540


def provision_host(state_directory: Path, settings: Settings, host_index: int) -> None:
    study = StudyDirectory(state_directory)
    if any(state_directory.iterdir()):
        raise HarnessError(f"state directory {state_directory} is not empty")
    is_consortium = settings.max_study_count > 0
    study.study_path.write_text((replace(settings, study_lines=[]) if is_consortium else settings).format_study())
    study.model_path.write_bytes(Workload(settings.seed, settings.parameter_count).encode_update(INITIAL_MODEL_SEED))
    sites = map_in_parallel(lambda index: create_site(study, settings, index), settings.get_local_indices(host_index))
    with Rendezvous(settings.hosts, host_index, settings.base_port, RENDEZVOUS_TIMEOUT_SECONDS) as rendezvous:
        if (root_settings := rendezvous.broadcast_value(asdict(settings))) != asdict(settings):
            raise HarnessError(f"the settings differ from those of host 0: {root_settings}")
        founders = [site for site in sites if site.index < settings.peer_count]
        study.found_study(founders, sites, rendezvous, is_consortium=is_consortium)
        rendezvous.wait_for_hosts()
    manifest = {"settings": asdict(settings), "host_index": host_index, "sites": [site.describe() for site in sites]}
    with (state_directory / "manifest.json").open("w") as manifest_file:
        json.dump(manifest, manifest_file)
        manifest_file.flush()
        os.fsync(manifest_file.fileno())


def load_manifest(state_directory: Path) -> tuple[Settings, int, list[Site]]:
    path = state_directory / "manifest.json"
    if not path.exists():
        raise HarnessError(f"{path} does not exist; run `python -m checker setup` first")
    manifest = json.loads(path.read_text())
    settings = Settings(**manifest["settings"])
    sites = [
        Site(get_site_path(state_directory, settings, fields["index"]), fields["index"], fields["fingerprint"])
        for fields in manifest["sites"]
    ]
    return settings, manifest["host_index"], sites
