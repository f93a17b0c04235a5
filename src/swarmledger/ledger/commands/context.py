"""What the state machine reads of the study. `StudyState` implements it."""

from typing import Protocol

from swarmledger.ledger.commands.records import CommandState
from swarmledger.ledger.governance import Configuration


class CommandContext(Protocol):
    @property
    def study_id(self) -> bytes: ...
    @property
    def round(self) -> int: ...
    @property
    def configuration(self) -> Configuration: ...
    @property
    def command_state(self) -> CommandState: ...
    @property
    def is_finished(self) -> bool: ...
    @property
    def needs_import(self) -> bool: ...
