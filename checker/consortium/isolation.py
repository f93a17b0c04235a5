"""Records what an uninvited site can read of a study, and what a study's token opens."""

import asyncio
import contextlib
import json
from collections.abc import Sequence
from pathlib import Path

import aiohttp

from checker.consortium.studies import StudyMachine
from checker.machine import Machine
from checker.site import Site

_SITE_PATHS = "/v1/status", "/v1/studies", "/v1/studies/dashboard", "/v1/proposals", "/v1/diagnostics", "/metrics"


async def probe_isolation(machine: Machine, studies: Sequence[StudyMachine], session: aiohttp.ClientSession) -> None:
    """Search for each study's secret setting and its model hashes."""

    async def read_answers(site: Site, directory: Path) -> bytes:
        token, content = (directory / "api.token").read_text().strip(), b""
        for path in _SITE_PATHS:
            url = f"http://{machine.settings.get_api_address(site.index)}{path}"
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with session.get(url, headers={"Authorization": f"Bearer {token}"}) as response:
                    content += await response.read()
        return content

    running = [study for study in studies if not study.is_finished]
    for site in machine.get_members():
        if uninvited := [study for study in studies if not study.is_invited(site)]:
            content = await read_answers(site, site.path) + await asyncio.to_thread(_read_files, site.path)
            for study in uninvited:
                study.record("isolation", site=site.site_id, reader="site", found=_find_markers(study, content))
        if own := next((study for study in running if study.get_site(site).read_token()), None):
            content = await read_answers(site, own.get_site(site).path)
            for study in (study for study in studies if study.secret != own.secret):
                found = _find_markers(study, content) + [study.name] * (json.dumps(study.name).encode() in content)
                study.record("isolation", site=site.site_id, reader=f"token of {own.name}", found=found)


def _read_files(path: Path) -> bytes:
    contents = []
    for file_path in path.rglob("*"):
        with contextlib.suppress(OSError):
            contents.append(file_path.name.encode() + (file_path.read_bytes() if file_path.is_file() else b""))
    return b"".join(contents)


def _find_markers(study: StudyMachine, content: bytes) -> list[str]:
    hashes = [study.model_hashes[number] for number in (0, study.latest_round) if number in study.model_hashes]
    return [text for text in (study.secret, *hashes) if text.encode() in content or bytes.fromhex(text) in content]
