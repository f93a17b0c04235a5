"""The commands that delete a study's affected models after a withdrawn consent. Each is valid in the study's state."""

import json
import shlex
from collections.abc import Collection, Sequence
from typing import Literal, NamedTuple

import msgspec

from swarmledger.ledger.history import History
from swarmledger.site.directory import DATA_NAME, Site
from swarmledger.site.studies import MODEL_PATTERNS
from swarmledger.text import format_list

_EXECUTOR_TEXTS = {
    "majority": "a majority runs",
    "one_member": "one member runs",
    "every_member": "every remaining site runs",
    "every_site": "every site stops its peer permanently, and runs",
}


class DeletionStep(NamedTuple):
    study: str
    executor: Literal["majority", "one_member", "every_member", "every_site"]
    command: str
    unaffected_rounds: Sequence[int] = ()
    """The rounds without a contribution that the command deletes too."""

    def format_step(self) -> str:
        warning = ""
        if rounds := self.unaffected_rounds:
            warning = (
                f"the unaffected rounds {format_list(rounds[::-1])} are deleted too, so export any you need; then "
            )
        return f"For {self.study}, {warning}{_EXECUTOR_TEXTS[self.executor]} `{self.command}`."


def list_ending_steps(site: Site, history: History, unaffected_rounds: Sequence[int]) -> list[DeletionStep]:
    """Return the steps that export the newest unaffected model, unless it is the initial one, and delete all models.

    No retention policy drops the newest model, or applies after a finish.
    """
    name, hashes = history.state.settings.name, history.model_hashes
    steps = [] if history.state.is_finished else [_create_majority_step(site, history, "finish")]
    rounds = [number for number in unaffected_rounds if not history.scoreboard.find_reverting_round(number)]
    if rounds and (model_hash := hashes[rounds[-1]]) != hashes[0]:
        options = "--round", str(rounds[-1]), "--output", f"model-{model_hash.hex()[:12]}.safetensors"
        steps.append(
            DeletionStep(name, "every_member", shlex.join(["swarmledger", "export", str(site.path), *options]))
        )
    if site.config.is_consortium_study:
        return [*steps, _create_majority_step(site, history, "delete")._replace(unaffected_rounds=unaffected_rounds)]
    paths = " ".join(f"{shlex.quote(str(site.path / DATA_NAME))}/{pattern}" for pattern in MODEL_PATTERNS)
    return [*steps, DeletionStep(name, "every_site", f"rm -f {paths}", unaffected_rounds)]


def list_pruning_steps(site: Site, history: History, affected_rounds: Collection[int]) -> list[DeletionStep]:
    """Return the steps that narrow and restore the retention policy of a study whose newest model is not affected."""
    keeps_base_models = history.retained.lineage.base_rounds.isdisjoint(affected_rounds)
    narrow = {"keep_last": 1, "keep_every": None, "keep_best": None}
    narrow_values = narrow | {"keep_before_first_contribution": keeps_base_models}
    old_values = dict.fromkeys(narrow_values) | msgspec.to_builtins(history.state.settings.retention)
    narrowing_step, restoring_step = (
        _create_majority_step(site, history, "set", [f"retention.{key}={_format_value(values[key])}" for key in values])
        for values in (narrow_values, old_values)
    )
    hashes, base_rounds = history.retained.model_hashes, history.retained.lineage.base_rounds
    kept_hashes = {history.state.model_hash, *(hashes.get(number) for number in base_rounds if keeps_base_models)}
    rounds = [number for number in hashes if number not in affected_rounds and hashes[number] not in kept_hashes]
    return [narrowing_step._replace(unaffected_rounds=rounds), restoring_step]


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
