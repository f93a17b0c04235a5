"""Nested context managers that a block inside them can leave temporarily."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

ScopeFactory = Callable[[], AbstractContextManager[object]]


class ScopeStack:
    def __init__(self) -> None:
        self._scopes: list[tuple[ScopeFactory, ExitStack]] = []

    @contextmanager
    def enter_scope(self, create_scope: ScopeFactory) -> Iterator[None]:
        with ExitStack() as stack:
            stack.enter_context(create_scope())
            self._scopes.append((create_scope, stack))
            try:
                yield
            finally:
                self._scopes.pop()

    @contextmanager
    def suspend_scopes(self) -> Iterator[None]:
        """Exit all open scopes for the block, and then enter new instances of them."""
        scopes, self._scopes = self._scopes, []
        try:
            for _, stack in reversed(scopes):
                stack.close()
            yield
        finally:
            self._scopes = scopes
            for create_scope, stack in scopes:
                stack.enter_context(create_scope())
