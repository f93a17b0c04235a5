"""Derives a study and its faults from a seed.

Cheap studies are the most frequent, and each schedule uses a few fault kinds, so that faults of one kind pile up.
"""

import dataclasses
import random
from collections.abc import Mapping, Sequence
from typing import Any, TypeVar

ValueT = TypeVar("ValueT")

FAULT_KINDS = (
    *("power_loss", "kill", "crash_in_disk_job", "crash_all", "pause", "stall_disk", "jump_clock"),
    *("isolate", "split", "one_way", "pairwise", "ring", "reset", "delay", "throttle"),
    *("wipe", "restore_backup", "restore_snapshot", "roll_back", "copy", "copy_all", "run_original"),
    *("corrupt_database", "corrupt_model", "fill_disk", "straggle"),
    *("fail_disk_writes", "shut_down", "restart_trainer", "move_address"),
)
LASTING_FAULT_KINDS = ("power_loss", "kill", "pause", "isolate", "one_way", "pairwise", "ring", "throttle", "fill_disk")
STALLING_FAULT_KINDS = ("wrong_hash", "idle_leader", "non_serving", "black_hole")
STALLING_FAULT_SEEDS = range(400_000, 500_000)
FIRST_COMPUTE_FAULT_SEED = 500_000
ROLLBACK_LIMIT_SEEDS = range(700_000, 800_000)
"""Their studies have a `max_rollback_count`, and all sites reboot at about the time of a rollback."""
PHASES = ("promised", "sealed", "proposed", "voted", "chosen", "committed")

_MEMBER_COUNT_WEIGHTS = {1: 3, 2: 9, 3: 50, 4: 17, 5: 13, 6: 3, 7: 2.5, 8: 1, 9: 0.7, 10: 0.3, 12: 0.5}
_INTERVAL_WEIGHTS = {0.2: 1.5, 1.0: 4, 2.0: 10, 4.0: 66, 10.0: 17, 60.0: 1.3, 600.0: 0.17, 7200.0: 0.03}
_PARAMETER_COUNT_WEIGHTS = {200: 13, 500: 27, 700: 27, 1200: 14, 2000: 13, 12_000: 3, 40_000: 3}
_DISK_LOSS_KINDS = ("wipe", "wipe", "restore_backup", "restore_snapshot", "roll_back", "corrupt_database")
# Several groups are at least four, and secure aggregation needs three members in each.
_MIN_SECURE_GROUPED_COUNT = 12
_RETENTION_POLICIES = (
    {"keep_last": 1},
    {"keep_last": 2},
    {"keep_last": 1, "keep_every": 3},
    {"keep_best": {"metric": "accuracy", "count": 2, "mode": "max"}},
)


@dataclasses.dataclass(frozen=True)
class Fault:
    """Starts at `start_seconds`, or at the first `phase` of a round after that. `seed` chooses its details."""

    kind: str
    start_seconds: float
    phase: str | None
    duration_seconds: float
    seed: int


@dataclasses.dataclass(frozen=True)
class PlannedChange:
    """`site_index` is the leaver and `joiner_index` the joiner. `values` are the settings to set."""

    kind: str
    start_seconds: float
    site_index: int | None = None
    joiner_index: int | None = None
    values: dict[str, Any] | None = None
    keeps_name: bool = False
    """Whether the joiner is the leaver's site with a new key."""


@dataclasses.dataclass(frozen=True)
class Schedule:
    seed: int
    founder_count: int
    site_count: int
    outbound_only_indices: tuple[int, ...]
    settings: dict[str, Any]
    parameter_count: int
    latency_seconds: float
    job_seconds: float
    is_compute_inline: bool
    is_loopback: bool
    changes: tuple[PlannedChange, ...]
    faults: tuple[Fault, ...]
    should_finish: bool
    score_timeout_merges: tuple[int, int] = (20, 100)
    """Both timeouts of `keep_best`. A random schedule has too few merges for the documented ones."""
    scratch_memory_bytes: int | None = None
    """A memory budget that is small enough to make temporary chunks spill to the disk."""
    lasting_fault: Fault | None = None
    """A fault of a minority, under which rounds must go on."""
    outlier_round_count: int = 0
    """In how many of the first rounds some trainers diverge."""
    checkpoint_round_count: int | None = None
    """A value of CHECKPOINT_ROUND_COUNT that a short study reaches. A reply then has only one entry."""
    has_evaluators: bool = False
    slow_evaluator_indices: tuple[int, ...] = ()
    """The sites whose updates have no score, and whose evaluators lag by more than the timeouts of `keep_best`."""
    idle_round_count: int = 0
    """In how many of the first rounds some trainers change no weight."""
    repeating_round_count: int = 0
    """In how many of the first rounds most updates depend only on the site and the base model."""
    has_small_input_backups: bool = False
    """Whether groups with as few as two owners have input backups."""


def create_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    interval_seconds = _draw_weighted(generator, _INTERVAL_WEIGHTS)
    founder_count = min(_draw_weighted(generator, _MEMBER_COUNT_WEIGHTS), 3 if interval_seconds > 60 else 12)
    founder_count += 2 * (seed in ROLLBACK_LIMIT_SEEDS and founder_count < 6 and interval_seconds <= 60)
    secure_generator = random.Random(f"{seed}/secure")
    is_secure = secure_generator.random() < 0.4
    if is_secure and founder_count > 5 and secure_generator.random() < 0.3:
        founder_count = _MIN_SECURE_GROUPED_COUNT + 1
    settings = _draw_settings(generator, founder_count, interval_seconds)
    window_seconds = generator.uniform(1, 3) * min(interval_seconds + 0.3, 3 if settings["close_early"] else 60)
    checkpoint_generator = random.Random(f"{seed}/checkpoint")
    has_checkpoints = checkpoint_generator.random() < 0.2 and interval_seconds <= 10
    window_seconds *= 3 if has_checkpoints else 1
    disk_losses = tuple(
        _draw_fault(checkpoint_generator, _DISK_LOSS_KINDS, window_seconds) for _ in range(3 * has_checkpoints)
    )
    changes = _draw_changes(generator, founder_count, settings, window_seconds)
    site_count = founder_count + sum(change.joiner_index is not None for change in changes)
    leaver_count = sum(change.site_index is not None for change in changes)
    settings["min_updates"] = generator.choice((1, 1, 1, generator.randint(1, max(1, founder_count - leaver_count))))
    # One member with an address must remain after every change.
    outbound_only_count = min(generator.choice((0, 0, 0, 1, 2)), max(0, founder_count - leaver_count - 1))
    # The only member that an outbound-only site can dial may be the faulty one.
    has_lasting_fault = generator.random() < 0.3 and not outbound_only_count and interval_seconds <= 60
    model_generator = random.Random(f"{seed}/model")
    if model_generator.random() < 0.15 and interval_seconds <= 60:
        changes += (PlannedChange("revert", model_generator.uniform(0, window_seconds)),)
    if model_generator.random() < 0.2 and founder_count - leaver_count >= 2:
        del settings["min_updates"]
    if settings["merge"] != "median":
        encoding_generator = random.Random(f"{seed}/encoding")
        compressions = ("lossless", "lossless", "int8", random.Random(f"{seed}/bits").choice(("int4", "int2")))
        settings["compression"], next_compression = encoding_generator.sample(compressions, 2)
        if (
            encoding_generator.random() < 0.15
            and interval_seconds <= 60
            and next_compression != settings["compression"]
        ):
            start_seconds = encoding_generator.uniform(0, window_seconds)
            changes += (PlannedChange("set", start_seconds, values={"compression": next_compression}),)
    if is_secure and settings["merge"] != "median" and founder_count - leaver_count >= 3:
        settings["max_group_size"] = 8 if founder_count - leaver_count >= _MIN_SECURE_GROUPED_COUNT else 64
        changes = _add_secure_aggregation(secure_generator, settings, changes, window_seconds)
    schedule = Schedule(
        has_small_input_backups=random.Random(f"{seed}/backups").random() < 0.5,
        seed=seed,
        founder_count=founder_count,
        site_count=site_count,
        outbound_only_indices=tuple(generator.sample(range(site_count), outbound_only_count)),
        settings=settings,
        parameter_count=_draw_weighted(generator, _PARAMETER_COUNT_WEIGHTS),
        latency_seconds=min(generator.choice((0.0002, 0.002, 0.02)), interval_seconds / 200),
        job_seconds=min(generator.choice((0.0005, 0.005, 0.02)), interval_seconds / 200),
        is_compute_inline=generator.random() < 0.5,
        is_loopback=generator.random() < 0.4,
        changes=changes,
        faults=_draw_faults(generator, window_seconds) + disk_losses,
        should_finish=generator.random() < 0.1 and interval_seconds <= 60,
        scratch_memory_bytes=1500 if generator.random() < 0.15 else None,
        lasting_fault=_draw_fault(generator, LASTING_FAULT_KINDS, 1) if has_lasting_fault else None,
        score_timeout_merges=(2, 5),
        outlier_round_count=model_generator.choice((0, 0, 0, 3)),
        checkpoint_round_count=checkpoint_generator.choice((1, 1, 2)) if has_checkpoints else None,
    )
    schedule = _add_compute_faults(_add_rollback_limit(schedule), window_seconds)
    return _add_stalling_faults(_add_weak_contributions(_add_evaluators(_add_saturated_link(schedule))), window_seconds)


def _add_compute_faults(schedule: Schedule, window_seconds: float) -> Schedule:
    if schedule.seed < FIRST_COMPUTE_FAULT_SEED:
        return schedule
    generator = random.Random(f"{schedule.seed}/compute")
    kinds = "bit_flip", "bit_flip", "bit_flip", "wrong_kernel"
    faults = [_draw_fault(generator, kinds, window_seconds) for _ in range(generator.randint(1, 5))]
    return dataclasses.replace(schedule, faults=(*schedule.faults, *faults))


def _add_stalling_faults(schedule: Schedule, window_seconds: float) -> Schedule:
    if schedule.seed not in STALLING_FAULT_SEEDS:
        return schedule
    generator = random.Random(f"{schedule.seed}/stalling")
    faults = [_draw_fault(generator, STALLING_FAULT_KINDS, window_seconds) for _ in range(generator.randint(1, 3))]
    lasting_fault = schedule.lasting_fault and _draw_fault(generator, STALLING_FAULT_KINDS, 1)
    return dataclasses.replace(schedule, faults=(*schedule.faults, *faults), lasting_fault=lasting_fault)


def _add_rollback_limit(schedule: Schedule) -> Schedule:
    if schedule.seed not in ROLLBACK_LIMIT_SEEDS:
        return schedule
    generator = random.Random(f"{schedule.seed}/rollbacks")
    reboot = _draw_fault(generator, ("reboot_all",), 3 * min(schedule.settings["round_interval_seconds"], 10))
    loss = dataclasses.replace(reboot, kind=generator.choice(("restore_snapshot", "wipe")), seed=reboot.seed + 1)
    return dataclasses.replace(
        schedule,
        settings=schedule.settings | {"max_rollback_count": max(0, schedule.founder_count // 2 - 1)},
        faults=(*schedule.faults, loss, dataclasses.replace(reboot, duration_seconds=generator.uniform(5, 20))),
    )


def _add_evaluators(schedule: Schedule) -> Schedule:
    """Give a third of the schedules evaluators, and `keep_best` unless they have another retention policy."""
    generator = random.Random(f"{schedule.seed}/evaluations")
    if generator.random() >= 1 / 3 or schedule.settings["round_interval_seconds"] > 60:
        return schedule
    keep_best = {"metric": "accuracy", "count": generator.choice((1, 1, 2)), "mode": generator.choice(("max", "min"))}
    retention = schedule.settings["retention"] or {"keep_last": generator.choice((1, 1, 2)), "keep_best": keep_best}
    changes = [
        dataclasses.replace(change, keeps_name=change.kind.startswith("replace") and generator.random() < 0.7)
        for change in schedule.changes
    ]
    if "keep_best" in retention and generator.random() < 0.5:
        values = generator.choice(({"retention.keep_best.count": 3}, {"retention.keep_best.metric": "dice"}))
        start_seconds = generator.uniform(2, 5) * min(schedule.settings["round_interval_seconds"], 3)
        changes.append(PlannedChange("set", start_seconds, values=values))
    return dataclasses.replace(
        schedule,
        settings=schedule.settings | {"retention": retention},
        changes=tuple(changes),
        has_evaluators=True,
        slow_evaluator_indices=tuple(index for index in range(schedule.site_count) if generator.random() < 0.2),
    )


def _add_weak_contributions(schedule: Schedule) -> Schedule:
    """Give some schedules idle trainers, or repeating trainers and a revert.

    Those with a lasting fault get no idle trainers, because `min_updates` may then need the faulty member's update.
    """
    generator = random.Random(f"{schedule.seed}/contributions")
    if schedule.outlier_round_count or schedule.settings["round_interval_seconds"] > 10:
        return schedule
    if schedule.settings.get("secure_aggregation") and generator.random() < 0.7:
        changes = (*(change for change in schedule.changes if change.kind != "revert"), PlannedChange("revert", 0))
        return dataclasses.replace(schedule, changes=changes, repeating_round_count=5)
    has_idle_trainers = not schedule.lasting_fault and generator.random() < 0.25
    return dataclasses.replace(schedule, idle_round_count=3) if has_idle_trainers else schedule


def _add_saturated_link(schedule: Schedule) -> Schedule:
    """Give a quarter of the schedules without a lasting fault a member on 1 kB/s.

    Those with outliers are left out, because `min_updates` may then need the slow member's update.
    """
    generator = random.Random(f"{schedule.seed}/saturation")
    is_unsuitable = schedule.lasting_fault or schedule.outbound_only_indices or schedule.outlier_round_count
    if is_unsuitable or schedule.settings["round_interval_seconds"] > 60 or generator.random() >= 0.25:
        return schedule
    return dataclasses.replace(schedule, lasting_fault=_draw_fault(generator, ("saturate_link",), 1))


def _draw_weighted(generator: random.Random, weights: Mapping[ValueT, float]) -> ValueT:
    return generator.choices(list(weights), list(weights.values()))[0]


def _draw_settings(generator: random.Random, founder_count: int, interval_seconds: float) -> dict[str, Any]:
    has_groups = generator.random() < (0.6 if founder_count > 5 else 0.15)
    return {
        "name": "simulation",
        "round_interval_seconds": interval_seconds,
        "close_early": interval_seconds > 600 or generator.random() < (0.8 if interval_seconds > 4 else 0.5),
        "merge": generator.choice(("mean", "mean", "clipped_mean", "mean" if has_groups else "median")),
        "clip_distance": 20.0,
        "max_group_size": generator.randint(2, min(max(2, founder_count - 1), 8)) if has_groups else 64,
        "retention": generator.choice(_RETENTION_POLICIES) if generator.random() < 0.4 else {},
    }


def _draw_changes(
    generator: random.Random, founder_count: int, settings: dict[str, Any], window_seconds: float
) -> tuple[PlannedChange, ...]:
    """Return changes that are applicable in any order."""
    if settings["round_interval_seconds"] > 60 and not settings["close_early"]:
        return ()
    leavers, joiner_index = generator.sample(range(founder_count), founder_count), founder_count
    setting_changes = [
        {"round_interval_seconds": settings["round_interval_seconds"] * generator.choice((0.75, 1.5))},
        {"close_early": not settings["close_early"]} if settings["round_interval_seconds"] <= 10 else {"training.a": 1},
        {"retention.keep_last": 3},
        {"merge": "clipped_mean" if settings["merge"] == "mean" else "mean"},
        {"training.b": 1}
        if settings["merge"] == "median"
        else {"max_group_size": 2 + (settings["max_group_size"] == 2)},
    ]
    generator.shuffle(setting_changes)
    changes: list[PlannedChange] = []
    for _ in range(generator.choice((0, 0, 0, 1, 1, 2, 3))):
        kind = generator.choice(("add", "add", "remove", "leave", "replace", "replace_dead", "set", "set", "pause"))
        start_seconds, kinds = generator.uniform(0, window_seconds), [change.kind for change in changes]
        can_shrink = founder_count - kinds.count("remove") - kinds.count("leave") > 1
        if kind == "set":
            changes.append(PlannedChange(kind, start_seconds, values=setting_changes.pop()))
        elif kind == "pause" and kind not in kinds:
            changes.append(PlannedChange(kind, start_seconds))
        elif kind in ("remove", "leave") and leavers and can_shrink:
            changes.append(PlannedChange(kind, start_seconds, leavers.pop()))
        elif kind == "add" or (kind.startswith("replace") and leavers):
            changes.append(PlannedChange(kind, start_seconds, None if kind == "add" else leavers.pop(), joiner_index))
            joiner_index += 1
    return tuple(changes)


def _add_secure_aggregation(
    generator: random.Random, settings: dict[str, Any], changes: tuple[PlannedChange, ...], window_seconds: float
) -> tuple[PlannedChange, ...]:
    """Turn it on in `settings` or with a change, and return the changes, without any that would shrink the groups."""
    changes = tuple(change for change in changes if "max_group_size" not in (change.values or {}))
    if generator.random() < 0.2 and settings["round_interval_seconds"] <= 60:
        start_seconds = generator.uniform(0, window_seconds)
        return (*changes, PlannedChange("set", start_seconds, values={"secure_aggregation": True}))
    settings["secure_aggregation"] = True
    return changes


def _draw_faults(generator: random.Random, window_seconds: float) -> tuple[Fault, ...]:
    kinds = generator.sample(FAULT_KINDS, generator.choice((1, 2, 3, 4, 6, 12)))
    # A quarter of the schedules spread their faults over more rounds than their changes.
    window_seconds *= generator.choice((1, 1, 1, 2))
    return tuple(_draw_fault(generator, kinds, window_seconds) for _ in range(generator.randint(1, 12)))


def _draw_fault(generator: random.Random, kinds: Sequence[str], window_seconds: float) -> Fault:
    return Fault(
        kind=generator.choice(kinds),
        start_seconds=generator.uniform(0, window_seconds),
        phase=generator.choice(PHASES) if generator.random() < 0.7 else None,
        duration_seconds=generator.choice((0.05, 0.5, 3, 3, 8, 8, 20)) * generator.uniform(0.3, 1),
        seed=generator.getrandbits(32),
    )


def create_scripted_schedule(
    seed: int,
    founder_count: int,
    settings: dict[str, Any],
    *,
    joiner_count: int = 0,
    parameter_count: int = 500,
    outbound_only_indices: tuple[int, ...] = (),
    checkpoint_round_count: int | None = None,
) -> Schedule:
    """Return a schedule without faults or changes, for a script that injects its own."""
    return Schedule(
        seed=seed,
        founder_count=founder_count,
        site_count=founder_count + joiner_count,
        outbound_only_indices=outbound_only_indices,
        settings={"close_early": False, "min_updates": 1} | settings,
        parameter_count=parameter_count,
        latency_seconds=0.002,
        job_seconds=0.0005,
        is_compute_inline=True,
        is_loopback=False,
        changes=(),
        faults=(),
        should_finish=False,
        checkpoint_round_count=checkpoint_round_count,
    )
