"""A quicker allocator, for a process that keeps making and freeing many long-lived objects."""

from importlib import import_module


def reuse_warm_blocks() -> bool:
    """For the rest of the process. False if it was not compiled, or may not have its addresses."""
    try:
        return bool(import_module("carousel.locality._heap").install())
    except ImportError:
        return False
