"""The commands that delete a study's affected models after a withdrawn consent. Each is valid in the study's state."""

import json
import shlex
from collections.abc import Collection, Sequence
from typing import Literal, NamedTuple

import msgspec

from swarmledger.ledger.history import History
from swarmledger.site.directory import DATA_NAME, Site
from swarmledger.site.studies import MODEL_PATTERNS

_EXECUTOR_TEXTS = {
    "majority": "a majority runs",
    "one_member": "one member runs",
    "every_site": "every site stops its peer permanently, and runs",
}


class DeletionStep(NamedTuple):
    study: str
    executor: Literal["majority", "one_member", "every_site"]
    command: str

    def format_step(self) -> str:
        return f"For {self.study}, {_EXECUTOR_TEXTS[self.executor]} `{self.command}`."


def list_ending_steps(site: Site, history: History) -> list[DeletionStep]:
    """Return the steps that delete all models. No retention policy drops the newest one, or applies after a finish."""
    steps = [] if history.state.is_finished else [_create_majority_step(site, history, "finish")]
    if site.config.is_consortium_study:
        return [*steps, _create_majority_step(site, history, "delete")]
    paths = " ".join(f"{shlex.quote(str(site.path / DATA_NAME))}/{pattern}" for pattern in MODEL_PATTERNS)
    return [*steps, DeletionStep(history.state.settings.name, "every_site", f"rm -f {paths}")]


def list_pruning_steps(site: Site, history: History, affected_rounds: Collection[int]) -> list[DeletionStep]:
    """Return the steps that narrow and restore the retention policy of a study whose newest model is not affected."""
    keeps_base_models = history.retained.lineage.base_rounds.isdisjoint(affected_rounds)
    narrow = {"keep_last": 1, "keep_every": None, "keep_best": None}
    narrow_values = narrow | {"keep_before_first_contribution": keeps_base_models}
    old_values = dict.fromkeys(narrow_values) | msgspec.to_builtins(history.state.settings.retention)
    return [
        _create_majority_step(site, history, "set", [f"retention.{key}={_format_value(values[key])}" for key in values])
        for values in (narrow_values, old_values)
    ]


def list_lost_base_rounds(history: History, affected_rounds: Collection[int]) -> list[int]:
    """Return the rounds that another site's withdrawal would need, and that `list_pruning_steps` cannot keep."""
    base_rounds = history.retained.lineage.base_rounds
    if base_rounds.isdisjoint(affected_rounds):
        return []
    return [
        number
        for number, model_hash in history.retained.model_hashes.items()
        if number in base_rounds and number not in affected_rounds and model_hash != history.state.model_hash
    ]


def create_audit_step(site: Site, history: History, options: Sequence[str]) -> DeletionStep:
    command = shlex.join(["swarmledger", "audit", str(site.path), *options])
    return DeletionStep(history.state.settings.name, "one_member", command)


def _create_majority_step(site: Site, history: History, action: str, arguments: Sequence[str] = ()) -> DeletionStep:
    command = shlex.join(["swarmledger", "study", action, str(site.path), *arguments])
    return DeletionStep(history.state.settings.name, "majority", command)


def _format_value(value: object) -> str:
    """Return the TOML value for `study set`, where the empty text resets a key."""
    if isinstance(value, dict):
        return "{" + ",".join(f"{key}={_format_value(item)}" for key, item in value.items()) + "}"
    return "" if value is None else json.dumps(value, ensure_ascii=False)
