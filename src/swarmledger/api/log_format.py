"""The peer's log. Every line that is not indented begins a record, whatever text other members send."""

import contextvars
import logging
import os

from swarmledger.errors import SwarmLedgerError
from swarmledger.text import escape_text

STUDY_NAME = contextvars.ContextVar("study_name", default="")
"""The study of a consortium for which the current task or callback runs."""


class EscapingFormatter(logging.Formatter):
    """Writes a message as one line without control characters, and indents a traceback below it."""

    def formatMessage(self, record: logging.LogRecord) -> str:
        if study_name := STUDY_NAME.get():
            record.message = f"[{study_name}] {record.message}"
        return escape_text(super().formatMessage(record))

    def format(self, record: logging.LogRecord) -> str:
        return "\n    ".join(map(escape_text, super().format(record).split("\n")))


def configure_logging() -> None:
    level = os.environ.get("SWARMLEDGER_LOG_LEVEL", "").strip().upper() or "INFO"
    if level not in logging.getLevelNamesMapping():
        raise SwarmLedgerError(f"SWARMLEDGER_LOG_LEVEL is {level!r}; expected DEBUG, INFO, WARNING or ERROR")
    handler = logging.StreamHandler()
    handler.setFormatter(EscapingFormatter("%(asctime)s %(levelname)s %(message)s"))
    logging.basicConfig(handlers=[handler], force=True)
    logging.getLogger("swarmledger").setLevel(level)
