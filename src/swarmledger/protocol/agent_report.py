"""All that the other members learn from a site's agent: the state of the study's trainer, and its last exit code."""

import enum

from swarmledger.ledger.encoding import Record


class AgentState(enum.IntEnum):
    UNAPPROVED = 0
    DOWNLOADING = 1
    WAITING = 2
    """For a slot."""
    STARTING = 3
    """This includes the time in a cluster's queue."""
    RUNNING = 4
    RESTARTING = 5
    FAILED = 6
    COMPLETED = 7
    FINISHED = 8
    OFFLINE = 9

    @property
    def is_queued(self) -> bool:
        return self in (AgentState.WAITING, AgentState.STARTING)

    @property
    def will_train(self) -> bool:
        return self.is_queued or self in (AgentState.RUNNING, AgentState.RESTARTING)


class AgentReport(Record, frozen=True):
    state: AgentState
    exit_code: int | None
