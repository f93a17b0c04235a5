"""Changes of the study's settings under load, pauses and reverts.

Every change of settings also raises `training.revision`, which each status shows. So even a restarted agent can tell
whether a change is applied.
"""

import contextlib
import json
import math
import random
from collections.abc import Callable
from typing import Any

from checker.history import get_time
from checker.machine import Machine
from checker.membership import apply_change
from checker.site import Site
from harness import HarnessError

STUDY_CHANGE_KINDS = ("merge_rule", "pause", "groups", "original_settings")


async def apply_study_change(
    machine: Machine,
    generator: random.Random,
    kind: str,
    values: dict[str, Any] | None,
    is_applied: Callable[[], bool],
    target_round: int | None = None,
) -> None:
    arguments = [f"{key}={'' if value is None else json.dumps(value)}" for key, value in (values or {}).items()]
    arguments += [] if target_round is None else [f"--round={target_round}"]

    async def propose(proposer: Site) -> None:
        machine.record(
            "propose", site=proposer.site_id, kind=kind, old=None, new=None, settings=values, target_round=target_round
        )
        # A fault may hit the proposer at any time; the proposal is repeated.
        with contextlib.suppress(HarnessError):
            await machine.runner.run("study", kind, proposer.path, *arguments)

    await apply_change(machine, generator, f"`{kind}` {arguments}", propose, is_applied)


def get_revision(machine: Machine) -> int:
    return max((site.status["training"].get("revision", 0) for site in machine.sites if site.status), default=0)


async def set_values(machine: Machine, generator: random.Random, revision: int, values: dict[str, Any]) -> None:
    values = {**values, "training.revision": revision}
    await apply_study_change(machine, generator, "set", values, lambda: get_revision(machine) >= revision)


async def pause_and_revert(machine: Machine, generator: random.Random, end_time: float = math.inf) -> None:
    """Pause, and go back to the previous model if the initial retention policy keeps it. Stop at `end_time`."""
    await apply_study_change(machine, generator, "pause", None, lambda: machine.is_paused or get_time() > end_time)
    study, hashes = machine.settings.parse_study(), machine.model_hashes
    keeps_two = study.get("retention.keep_last", 1) >= 2 or not any(key.startswith("retention") for key in study)
    pause_round = machine.change_rounds["pause"]
    earlier_rounds = (number for number in range(pause_round, -1, -1) if hashes.get(number) != hashes.get(pause_round))
    if keeps_two and (target_round := next(earlier_rounds, None)) in hashes and target_round is not None:

        def is_finished() -> bool:
            return hashes[machine.latest_round] == hashes[target_round] or get_time() > end_time

        await apply_study_change(machine, generator, "revert", None, is_finished, target_round)


async def resume_study(machine: Machine, generator: random.Random) -> None:
    await apply_study_change(machine, generator, "resume", None, lambda: not machine.is_paused)


async def change_study(machine: Machine, generator: random.Random, change_kind: str, revision: int) -> None:
    """Make one change on a single machine. `revision` must exceed that of every earlier call."""
    if change_kind == "pause":
        await pause_and_revert(machine, generator)
        await resume_study(machine, generator)
        return
    settings = machine.settings
    changes: dict[str, dict[str, Any]] = {
        # An update has a norm of 0.5 to 2 times this distance, so some are clipped and some are not.
        "merge_rule": {
            "merge": "clipped_mean",
            "clip_distance": float(round(settings.parameter_count**0.5)),
            "compression": "int8",
        },
        "groups": {
            "max_group_size": min(32, max(3, settings.peer_count // 2)),
            "min_updates": 2,
            "compression": "int4",
        },
    }
    if settings.parse_study().get("secure_aggregation"):
        # Several groups are at least four, and each needs three members after any removal.
        changes["groups"] = {"max_group_size": settings.peer_count - 2 if 16 <= settings.peer_count <= 64 else 64}
    original_values = {key: settings.parse_study().get(key) for values in changes.values() for key in values}
    await set_values(machine, generator, revision, changes.get(change_kind, original_values))
