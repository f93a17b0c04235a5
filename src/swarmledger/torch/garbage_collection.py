"""Keeps the temporary objects of a synchronization from causing full garbage collections."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager

# A synchronization has about ten live temporary objects per tensor. The collector still bounds a long wait's garbage.
_MIN_YOUNG_THRESHOLD = 500_000


@contextmanager
def defer_collections() -> Iterator[None]:
    """Objects that survive two collections count towards a full one, which takes 0.4 s once PyTorch is imported."""
    young_threshold, *other_thresholds = gc.get_threshold()
    # A threshold of 0 disables the collector.
    is_raised = 0 < young_threshold < _MIN_YOUNG_THRESHOLD
    if is_raised:
        gc.set_threshold(_MIN_YOUNG_THRESHOLD, *other_thresholds)
    try:
        yield
    finally:
        if is_raised and gc.get_threshold()[0] == _MIN_YOUNG_THRESHOLD:
            gc.set_threshold(young_threshold)
