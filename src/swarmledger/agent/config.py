"""agent.toml: the optional, local settings of a site's agent. No other member sees them."""

import fnmatch
from pathlib import Path
from typing import Annotated, Any

import msgspec

from swarmledger.documents import convert_document
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import read_toml
from swarmledger.site.directory import AGENT_CONFIG_NAME

MAX_SLOT_COUNT = 1000

_Text = Annotated[str, msgspec.Meta(pattern=r"^[^\x00]*$")]
_Word = Annotated[str, msgspec.Meta(pattern=r"^[^\x00]+$")]


class TrainerOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    environment: dict[str, _Text] = {}
    command_prefix: list[_Word] | None = None
    sbatch_options: list[_Word] | None = None


class AgentConfig(TrainerOptions, frozen=True, kw_only=True):
    slots: Annotated[int, msgspec.Meta(ge=1, le=MAX_SLOT_COUNT)] | None = None
    gpus: Annotated[list[_Word], msgspec.Meta(min_length=1)] | None = None
    """The CUDA_VISIBLE_DEVICES of each slot."""
    work_directory: _Word = "agent"
    url: _Word | None = None
    ca_file: _Word | None = None
    hide_site_directory: bool = True
    studies: dict[str, TrainerOptions] = {}
    """By a glob pattern of study names."""

    @property
    def slot_count(self) -> int:
        return self.slots or len(self.gpus or [None])

    def resolve_options(self, study_name: str) -> TrainerOptions:
        """Each matching table of `studies` overrides the earlier ones, and adds to their `environment`."""
        tables = [self, *(table for pattern, table in self.studies.items() if fnmatch.fnmatchcase(study_name, pattern))]
        return TrainerOptions(
            environment={name: value for table in tables for name, value in table.environment.items()},
            command_prefix=next((item.command_prefix for item in tables[::-1] if item.command_prefix is not None), []),
            sbatch_options=next((item.sbatch_options for item in tables[::-1] if item.sbatch_options is not None), []),
        )


def read_config(site_directory: Path, slot_count: int | None) -> AgentConfig:
    """`slot_count` overrides the file's `slots`."""
    path = site_directory / AGENT_CONFIG_NAME
    config = read_toml(path, _parse_config) if path.exists() or path.is_symlink() else AgentConfig()
    config = msgspec.structs.replace(config, slots=slot_count or config.slots)
    if config.gpus and config.slot_count > len(config.gpus):
        raise SwarmLedgerError(f"{path}: {config.slot_count} slots need as many items in gpus, got {len(config.gpus)}")
    return config


def _parse_config(table: dict[str, Any]) -> AgentConfig:
    config = convert_document(table, AgentConfig)
    for options in (config, *config.studies.values()):
        for name in options.environment:
            if not name or "=" in name or "\0" in name:
                raise SwarmLedgerError(f"environment: {name!r} is not a valid variable name")
            if name.startswith("SWARMLEDGER_") or (config.gpus and name == "CUDA_VISIBLE_DEVICES"):
                raise SwarmLedgerError(f"environment: the agent sets {name} itself; remove it")
    return config
