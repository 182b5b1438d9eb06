"""Reprocess a tape archive through a small disk buffer."""

from functools import cache


@cache
def release() -> str:
    """Return this release's number. Call it early, since an upgrade replaces the files."""
    from importlib.metadata import version  # slow to import

    return version("tape-carousel")
