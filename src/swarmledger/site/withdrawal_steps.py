"""The commands that delete a study's affected models after a withdrawn consent. Each is valid in the study's state."""

import json
import shlex
from collections.abc import Collection, Mapping, Sequence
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
    if rounds and hashes[rounds[-1]] != hashes[0]:
        steps.append(_create_export_step(site, history, rounds[-1]))
    if site.config.is_consortium_study:
        return [*steps, _create_majority_step(site, history, "delete")._replace(unaffected_rounds=unaffected_rounds)]
    paths = " ".join(f"{shlex.quote(str(site.path / DATA_NAME))}/{pattern}" for pattern in MODEL_PATTERNS)
    return [*steps, DeletionStep(name, "every_site", f"rm -f {paths}", unaffected_rounds)]


def list_pruning_steps(site: Site, history: History, affected_rounds: Collection[int]) -> list[DeletionStep]:
    """Return the steps that narrow and restore the retention policy of a study whose newest model is not affected.

    The first policy keeps all base models. If one is affected, a second keeps those that `keep_every` can separate.
    """
    hashes, base_hashes = history.retained.model_hashes, _get_base_hashes(history)
    narrow_values = {"keep_last": 1, "keep_every": None, "keep_best": None, "keep_before_first_contribution": True}
    old_values = dict.fromkeys(narrow_values) | msgspec.to_builtins(history.state.settings.retention)

    def create_step(values: Mapping[str, object], unaffected_rounds: Sequence[int] = ()) -> DeletionStep:
        assignments = [f"retention.{key}={_format_value(value)}" for key, value in values.items()]
        return _create_majority_step(site, history, "set", assignments)._replace(unaffected_rounds=unaffected_rounds)

    kept_hashes = {history.state.model_hash, *base_hashes}
    rounds = [number for number in hashes if number not in affected_rounds and hashes[number] not in kept_hashes]
    lost_rounds = list_lost_base_rounds(history, affected_rounds)
    steps = [
        *(_create_export_step(site, history, number) for number in lost_rounds),
        create_step(narrow_values, rounds),
    ]
    if base_hashes.intersection(map(hashes.get, affected_rounds)):
        interval = _select_keep_interval(history, affected_rounds)
        values = narrow_values | {"keep_every": interval, "keep_before_first_contribution": False}
        steps.append(create_step(values, lost_rounds))
    return [*steps, create_step(old_values)]


def list_lost_base_rounds(history: History, affected_rounds: Collection[int]) -> list[int]:
    """Return the rounds that another site's withdrawal would need, and that `list_pruning_steps` cannot keep."""
    hashes, base_rounds = history.retained.model_hashes, history.retained.lineage.base_rounds
    if _get_base_hashes(history).isdisjoint(map(hashes.get, affected_rounds)):
        return []
    interval = _select_keep_interval(history, affected_rounds)
    kept_hashes = {history.state.model_hash, *(hashes[number] for number in hashes if number % interval == 0)}
    return [
        number
        for number, model_hash in hashes.items()
        if number in base_rounds and number not in affected_rounds and model_hash not in kept_hashes
    ]


def _get_base_hashes(history: History) -> set[bytes]:
    base_rounds = history.retained.lineage.base_rounds
    return {model_hash for number, model_hash in history.retained.model_hashes.items() if number in base_rounds}


def _select_keep_interval(history: History, affected_rounds: Collection[int]) -> int:
    """Return the `keep_every` that keeps the most base models, and no affected one. Every value keeps round 0."""
    hashes, base_hashes = history.retained.model_hashes, _get_base_hashes(history) - {history.state.model_hash}
    rounds = [number for number in hashes if hashes[number] in base_hashes]
    affected_hashes = {hashes[number] for number in affected_rounds}

    def count_kept_models(interval: int) -> int:
        kept_hashes = {hashes[number] for number in rounds if number % interval == 0}
        return len(kept_hashes) if kept_hashes.isdisjoint(affected_hashes) else -1

    return max(range(history.state.round + 1, 0, -1), key=count_kept_models)


def create_audit_step(site: Site, history: History, options: Sequence[str]) -> DeletionStep:
    command = shlex.join(["swarmledger", "audit", str(site.path), *options])
    return DeletionStep(history.state.settings.name, "one_member", command)


def _create_export_step(site: Site, history: History, round_number: int) -> DeletionStep:
    output_name = f"model-{history.model_hashes[round_number].hex()[:12]}.safetensors"
    command = shlex.join(
        ["swarmledger", "export", str(site.path), "--round", str(round_number), "--output", output_name]
    )
    return DeletionStep(history.state.settings.name, "every_member", command)


def _create_majority_step(site: Site, history: History, action: str, arguments: Sequence[str] = ()) -> DeletionStep:
    command = shlex.join(["swarmledger", "study", action, str(site.path), *arguments])
    return DeletionStep(history.state.settings.name, "majority", command)


def _format_value(value: object) -> str:
    """Return the TOML value for `study set`, where the empty text resets a key."""
    if isinstance(value, dict):
        return "{" + ",".join(f"{key}={_format_value(item)}" for key, item in value.items()) + "}"
    return "" if value is None else json.dumps(value, ensure_ascii=False)
