"""When two destinations are one place, and when their files may meet. It goes by their text."""

import re

from carousel.protocol.commands import Destination

_ESCAPE = re.compile(rb"%([0-9A-Fa-f]{2})")


def is_folder(url: str) -> bool:
    return url.startswith("file://") or "://" not in url


def place_of(url: str) -> str:
    """One spelling for all URLs of a place. It ends with a slash."""
    if "://" in url:  # `urllib` is not for the core, which does no I/O
        raw = _ESCAPE.sub(lambda match: bytes([int(match[1], 16)]), url.encode())
        url = raw.decode(errors="replace").removeprefix("file://")
    store, mark, path = ("/", "", url) if url.startswith("/") else url.partition("://")
    return store + mark + "".join(f"{part}/" for part in path.split("/") if part not in ("", "."))


def reach(destination: Destination, campaign: str) -> str:
    """What the whole name of each of the campaign's files there begins with."""
    fixed = destination.path.replace("{campaign}", campaign).partition("{")[0]
    return place_of(destination.url) + fixed


def overlap(one_reach: str, other_reach: str) -> bool:
    return one_reach.startswith(other_reach) or other_reach.startswith(one_reach)
