"""Records the attributes that a script's other threads assign while `validation_step` runs.

A comparison of values cannot tell which thread has written. Only a class that is defined in Python can report that.
"""

import threading
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from typing import Any

import torch

from swarmledger.torch.overrides import override_class_attribute


class ThreadWrites:
    def __init__(self) -> None:
        self.assignments: set[tuple[int, str]] = set()
        """The ID of each object, with the name of the attribute."""
        self._other_threads: set[threading.Thread] = set()
        self._step_threads: set[threading.Thread] = set()

    @contextmanager
    def watch_classes(self, classes: Iterable[type]) -> Iterator[None]:
        with ExitStack() as overrides:
            for item in classes:
                # A built-in class is immutable.
                with suppress(TypeError):
                    overrides.enter_context(self._watch_class(item))
            yield

    @contextmanager
    def watch_step(self) -> Iterator[None]:
        """A thread that a step starts, such as a pool's worker, counts as part of all steps."""
        threads = set(threading.enumerate())
        self._other_threads = threads - self._step_threads - {threading.current_thread()}
        try:
            yield
        finally:
            self._other_threads = set()
            self._step_threads |= set(threading.enumerate()) - threads

    def _watch_class(self, owner_class: type) -> AbstractContextManager[None]:
        set_attribute: Any = owner_class.__setattr__

        def record_assignment(instance: object, name: str, value: object) -> None:
            if not torch.compiler.is_compiling() and threading.current_thread() in self._other_threads:
                self.assignments.add((id(instance), name))
            set_attribute(instance, name, value)

        return override_class_attribute(owner_class, "__setattr__", record_assignment)
