def add_descriptor(descriptor: int, /) -> None:
    """Make `descriptor` refer to /dev/null in each child that the C library's `fork` creates."""

def remove_descriptor(descriptor: int, /) -> None:
    """Call this before `descriptor` is closed."""
