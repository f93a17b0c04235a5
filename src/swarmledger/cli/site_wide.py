"""Repeats a command of a consortium's site for the directory of each of its studies."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from swarmledger.errors import SwarmLedgerError

ResultT = TypeVar("ResultT")

# Each study that a request resumes opens its own connections and threads.
_THREAD_COUNT = 8


def map_studies(function: Callable[[Path], ResultT], paths: Iterable[Path]) -> dict[str, ResultT | SwarmLedgerError]:
    """Return the result or the error of each study by its name. One study's error does not skip the others."""

    def call_function(path: Path) -> tuple[str, ResultT | SwarmLedgerError]:
        try:
            return path.name, function(path)
        except SwarmLedgerError as error:
            return path.name, error

    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        return dict(executor.map(call_function, paths))
