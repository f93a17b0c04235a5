"""Study settings: the content of study.toml, which the ledger records and proposals change."""

import math
from collections.abc import Iterator, Mapping
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from swarmledger.documents import describe_validation_error
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION, LedgerError, encode_value
from swarmledger.ledger.formats.format_1 import upgrade_settings
from swarmledger.ledger.formats.rules import get_format_rules

MAX_SETTINGS_BYTES = 64 * 1024
MAX_CODE_ARCHIVE_BYTES = 64 * 1024 * 1024
DEFAULT_MAX_GROUP_SIZE = 96
"""Two levels cost the fast sites of uneven links a further update's bytes. See journal/slow-majority.md."""
MAX_MASKED_GROUP_SIZE = 64
"""The most masked codes whose sum fits a lane."""
_FORMAT_4_MAX_GROUP_SIZE = 64
DEFAULT_MIN_UPDATES = 3
"""With two updates, each of the two sites can compute the other's from the merged model."""
DEFAULT_MAX_SAMPLE_COUNT_RATIO = 10_000.0

Count = Annotated[int, Meta(ge=1, le=2**40)]


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class KeepBest(_Table, frozen=True):
    metric: str
    mode: Literal["max", "min"]
    count: Count = 1


class Retention(_Table, frozen=True):
    keep_last: Count | None = None
    keep_every: Count | None = None
    keep_best: KeepBest | None = None
    keep_before_first_contribution: bool | msgspec.UnsetType = msgspec.UNSET
    """Hashes cover a table's None values, but no unset key."""

    @property
    def keeps_everything(self) -> bool:
        return not (self.keep_last or self.keep_every or self.keep_best or self.keeps_base_models)

    @property
    def keeps_base_models(self) -> bool:
        return self.keep_before_first_contribution is True

    @property
    def needs_all_rounds(self) -> bool:
        """Whether rounds before a checkpoint can decide which later models are kept."""
        return self.keep_best is not None or self.keeps_base_models

    def includes_policy(self, other: "Retention") -> bool:
        """Return whether this policy keeps the models of `other`, also after a change of other rules in both.

        A policy without rules keeps everything only until it gets one, and a removal of rules can result in it.
        """
        rule_pairs = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        if any(own_rule is not None and other_rule is None for own_rule, other_rule in rule_pairs):
            return False
        if self.keeps_base_models != other.keeps_base_models:
            return False
        if other.keep_every and not (self.keep_every and other.keep_every % self.keep_every == 0):
            return False
        if (best := other.keep_best) is not None:
            own = self.keep_best
            if own is None or (own.metric, own.mode) != (best.metric, best.mode) or own.count < best.count:
                return False
        return (self.keep_last or 1) >= (other.keep_last or 1)


_HexKey = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class StudyCode(_Table, frozen=True):
    """The archive is a shared file. `ledger/code.py` has the code's hash and its signature."""

    command: Annotated[tuple[Annotated[str, Meta(pattern=r"\A[^\x00]*\Z")], ...], Meta(min_length=1)]
    archive_hash: _HexKey
    archive_bytes: Annotated[int, Meta(ge=1, le=MAX_CODE_ARCHIVE_BYTES)]
    author: _HexKey | None = None
    signature: Annotated[str, Meta(pattern=r"\A[0-9a-f]{128}\Z")] | None = None


class PrivacyBudget(_Table, frozen=True):
    """What each site may spend on one data set. `ledger/commands/privacy.py` has the rules."""

    epsilon: Annotated[float, Meta(gt=0, le=1e6)]
    delta: Annotated[float, Meta(gt=0, lt=1)]
    data_set: Annotated[str, Meta(min_length=1, max_length=200)] = "default"


class StudySettings(_Table, frozen=True):
    """A setting that is added later needs the default None or False, which the study ID does not cover."""

    name: Annotated[str, Meta(min_length=1, max_length=200)]
    round_interval_seconds: Annotated[float, Meta(ge=0.01, le=7 * 86400)] = 600.0
    close_early: bool = False
    min_updates: Count | None = None
    """None follows the member count. `StudyState.min_updates` has the value in effect."""
    merge: Literal["mean", "median", "clipped_mean"] = "mean"
    clip_distance: Annotated[float, Meta(gt=0, le=1e100)] | None = None
    start_paused: bool = False
    max_rounds: Count | None = None
    max_group_size: Annotated[int, Meta(ge=2, le=DEFAULT_MAX_GROUP_SIZE)] = DEFAULT_MAX_GROUP_SIZE
    retention: Retention = Retention()
    training: dict[str, Any] = {}
    max_distance_ratio: Annotated[float, Meta(ge=0, le=1e100)] = 1000.0
    compression: Literal["lossless", "int8", "int4", "int2"] = "lossless"
    max_steps_per_round: Count | None = None
    secure_aggregation: bool = False
    max_sample_count_ratio: Annotated[float, Meta(ge=0, le=1e100)] | None = None
    """None stands for DEFAULT_MAX_SAMPLE_COUNT_RATIO."""
    preprocessing_fingerprint: Annotated[str, Meta(min_length=1, max_length=200)] | None = None
    min_ready_trainers: Count | None = None
    """The first merge waits until this many online members have had a trainer."""
    min_first_updates: Count | None = None
    """The fewest updates of the first merge. See `consortium/first_sums.py`."""
    max_rollback_count: Annotated[int, Meta(ge=0, le=2**40)] | None = None
    """The most members that are rolled back undetected at one time. None stands for one less than a majority."""
    code: StudyCode | None = None
    privacy: PrivacyBudget | None = None

    @property
    def effective_clip_distance(self) -> float:
        return (self.merge == "clipped_mean" and self.clip_distance) or math.inf

    @property
    def effective_sample_count_ratio(self) -> float:
        return DEFAULT_MAX_SAMPLE_COUNT_RATIO if self.max_sample_count_ratio is None else self.max_sample_count_ratio

    @property
    def effective_group_size(self) -> int:
        return min(self.max_group_size, MAX_MASKED_GROUP_SIZE) if self.secure_aggregation else self.max_group_size

    @property
    def update_encoding(self) -> str:
        """Secure aggregation has its own encoding, which overrides `compression`."""
        return "masked" if self.secure_aggregation else self.compression

    @property
    def merged_encoding(self) -> str:
        """The encoding of the merged difference. With secure aggregation it is `int8`, unless `int2` is set."""
        return "int8" if self.secure_aggregation and self.compression != "int2" else self.compression


_FLOAT_KEYS = frozenset({"round_interval_seconds", "clip_distance", "max_distance_ratio", "max_sample_count_ratio"})


def parse_settings(table: Mapping[str, Any], format_version: int = LEDGER_FORMAT_VERSION) -> StudySettings:
    """Validate a parsed study.toml. Values pass through JSON, the form in which genesis.json and trainers get them."""
    if not get_format_rules(format_version).has_optional_settings:
        table = upgrade_settings(table)
    has_large_groups = get_format_rules(format_version).has_large_groups
    if not has_large_groups:
        table = {"max_group_size": _FORMAT_4_MAX_GROUP_SIZE, **table}
    try:
        settings = msgspec.json.decode(msgspec.json.encode(table), type=StudySettings)
        byte_count = len(encode_value(settings))
    except msgspec.ValidationError as error:
        raise LedgerError(f"invalid study settings: {describe_validation_error(error, StudySettings)}") from None
    except LedgerError as error:
        raise LedgerError(f"invalid study settings: {error}") from None
    if byte_count > MAX_SETTINGS_BYTES and get_format_rules(format_version).limits_settings_size:
        raise LedgerError(f"the study settings take {byte_count} bytes; the limit is {MAX_SETTINGS_BYTES}")
    if settings.max_group_size > _FORMAT_4_MAX_GROUP_SIZE and not has_large_groups:
        raise LedgerError(
            f"invalid study settings: a max_group_size above {_FORMAT_4_MAX_GROUP_SIZE} needs `study upgrade`"
        )
    if settings.merge == "clipped_mean" and settings.clip_distance is None:
        raise LedgerError('invalid study settings: merge = "clipped_mean" needs clip_distance')
    if settings.merge == "median" and settings.secure_aggregation:
        raise LedgerError(
            'invalid study settings: merge = "median" needs every single update, which secure_aggregation hides; '
            'use merge = "clipped_mean" or "mean"'
        )
    if settings.merge == "median" and settings.compression != "lossless":
        raise LedgerError(
            f'invalid study settings: merge = "median" needs compression = "lossless", got "{settings.compression}". '
            'Rounding errors do not cancel in a median; merge = "clipped_mean" supports compression'
        )
    if settings.privacy is not None and not get_format_rules(format_version).has_privacy:
        raise LedgerError(f"invalid study settings: format {format_version} lacks [privacy]")
    if settings.privacy is not None and settings.retention.keep_best is not None:
        raise LedgerError("invalid study settings: retention.keep_best needs scores, which [privacy] refuses")
    for name in ("max_distance_ratio", "max_sample_count_ratio"):
        if 0 < (ratio := getattr(settings, name) or 0) <= 1:
            raise LedgerError(
                f"invalid study settings: {name} must be greater than 1, or 0 to exclude no outliers, got {ratio:g}"
            )
    return settings


def check_best_mode(values: Mapping[str, Any]) -> None:
    """Require that an operator's study.toml or proposal states the mode together with the `keep_best` metric.

    A new metric with the previous metric's mode could keep the worst model and prune the best.
    """
    leaves = dict(flatten_table(values))
    metric_key, mode_key = "retention.keep_best.metric", "retention.keep_best.mode"
    if leaves.get(mode_key) is None and (mode_key in leaves or leaves.get(metric_key) is not None):
        raise LedgerError(f'invalid study settings: {metric_key} needs {mode_key}, which is "max" or "min"')


def normalize_numbers(values: Mapping[str, Any]) -> dict[str, Any]:
    """Return `values` with 300 for 300.0 in each setting of type float. Trainers get the types of `training`."""

    def is_whole_float(key: str, value: object) -> bool:
        return key in _FLOAT_KEYS and isinstance(value, float) and value.is_integer() and abs(value) < 2**53

    return {key: int(value) if is_whole_float(key, value) else value for key, value in values.items()}


def flatten_table(table: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    """Yield the dotted key and the value of everything that is not a table."""
    for key, value in table.items():
        if isinstance(value, dict):
            yield from flatten_table(value, f"{prefix}{key}.")
        else:
            yield prefix + key, value


def update_settings(
    settings: StudySettings, values: Mapping[str, Any], format_version: int = LEDGER_FORMAT_VERSION
) -> StudySettings:
    """Return `settings` with each dotted key of `values` replaced. The value None restores a key's default."""
    root = msgspec.json.decode(msgspec.json.encode(settings))
    for dotted_key in sorted(values):
        if dotted_key in ("name", "start_paused"):
            raise LedgerError(f"the setting {dotted_key} is fixed by the genesis")
        *table_names, key = dotted_key.split(".")
        table = root
        for table_name in table_names:
            if table.get(table_name) is None:
                table[table_name] = {}
            table = table[table_name]
            if not isinstance(table, dict):
                raise LedgerError(f"cannot set {dotted_key}: {table_name} is not a table")
        if values[dotted_key] is not None:
            table[key] = values[dotted_key]
        elif key in table:
            del table[key]
        elif table is root:
            raise LedgerError(f"invalid study settings: unknown key {key}")
    return parse_settings(root, format_version)
