"""The commands that delete a study's affected models after a withdrawn consent. Each is valid in the study's state."""

import shlex
from collections.abc import Sequence
from typing import Literal, NamedTuple

from swarmledger.ledger.history import History
from swarmledger.site.directory import ABANDONED_NAME, DATA_NAME, Site
from swarmledger.site.studies import MODEL_PATTERNS
from swarmledger.text import format_list, format_ranges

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


def is_abandoned(site: Site) -> bool:
    """Such a study applies no change, so only `study delete` removes its models."""
    return (site.path / ABANDONED_NAME).exists()


def list_ending_steps(site: Site, history: History, unaffected_rounds: Sequence[int]) -> list[DeletionStep]:
    """Return the steps that export the newest unaffected model, unless it is the initial one, and delete all models.

    No change drops the newest model.
    """
    name, hashes = history.state.settings.name, history.model_hashes
    steps = [] if history.state.is_finished or is_abandoned(site) else [_create_majority_step(site, history, "finish")]
    rounds = [number for number in unaffected_rounds if not history.scoreboard.find_reverting_round(number)]
    if rounds and hashes[rounds[-1]] != hashes[0]:
        steps.append(_create_export_step(site, history, rounds[-1]))
    if site.config.is_consortium_study:
        return [*steps, _create_majority_step(site, history, "delete")._replace(unaffected_rounds=unaffected_rounds)]
    paths = " ".join(f"{shlex.quote(str(site.path / DATA_NAME))}/{pattern}" for pattern in MODEL_PATTERNS)
    return [*steps, DeletionStep(name, "every_site", f"rm -f {paths}", unaffected_rounds)]


def list_dropping_steps(site: Site, history: History, affected_rounds: Sequence[int]) -> list[DeletionStep]:
    """Return the steps that delete exactly the affected models of a study whose newest model is not affected."""
    steps = [_create_majority_step(site, history, "drop", format_ranges(affected_rounds))]
    if not history.state.rules.has_model_drops:
        # A consortium's finished studies follow its format.
        upgraded_site = Site(site.root_path) if history.state.is_finished and history.genesis.origin else site
        steps.insert(0, _create_majority_step(upgraded_site, history, "upgrade"))
    return steps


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
