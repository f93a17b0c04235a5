"""The log of warnings outlasts a failed read."""

import asyncio
import sqlite3
from types import SimpleNamespace
from unittest import mock

import pytest

from swarmledger.api import warnings
from swarmledger.api.warnings.alert import Alert


def test_warning_after_a_failed_read_is_logged(monkeypatch, caplog):
    results = [sqlite3.OperationalError("disk I/O error"), [Alert("clock", "the clock differs")], EOFError()]
    monkeypatch.setattr(warnings, "find_warnings", mock.Mock(side_effect=results))
    with pytest.raises(EOFError):
        asyncio.run(warnings.log_warnings(lambda: SimpleNamespace(timeout_seconds=0)))
    assert caplog.messages == ["cannot determine the warnings: disk I/O error", "the clock differs"]
