"""Tells from their text what kind destinations are, and when two are one place."""

import re
from functools import lru_cache

from carousel.errors import BadInput
from carousel.protocol.commands import Destination

_ESCAPE = re.compile(rb"%([0-9A-Fa-f]{2})")
# Its path needs no quoting, which not every server undoes, and has no part that leads upwards.
GRID_URL = r"^((davs|https)://|roots?://(?=[^/]+//))[A-Za-z0-9.:\[\]-]+(/(?!\.\.?(/|\Z))[A-Za-z0-9._~-]*)*\Z"


def is_webdav(url: str) -> bool:
    return url.startswith(("davs://", "https://"))


def is_xrootd(url: str) -> bool:
    return url.startswith(("root://", "roots://"))


def is_grid(url: str) -> bool:
    return is_webdav(url) or is_xrootd(url)


def check_fit(destination: Destination) -> None:
    """Raise BadInput if its settings, each of which may be amended alone, do not go together."""
    for url in destination.tape_urls:
        if not (is_webdav(url) and "{output_id}" in destination.path):
            raise BadInput(
                'until = "on_tape" needs a davs:// destination with {output_id} in its path'
            )
    if len({place_of(route.url) for route in destination.routes}) < len(destination.routes):
        raise BadInput("two routes lead to one place: give one of them all the patterns")


def is_folder(url: str) -> bool:
    return url.startswith("file://") or "://" not in url


@lru_cache(maxsize=1 << 14)
def place_of(url: str) -> str:
    """One spelling for all URLs of a place. It ends with a slash."""
    if "://" in url:  # `urllib` is not for the core, which does no I/O
        raw = _ESCAPE.sub(lambda match: bytes([int(match[1], 16)]), url.encode())
        url = raw.decode(errors="replace").removeprefix("file://")
    store, mark, path = ("/", "", url) if url.startswith("/") else url.partition("://")
    store = "davs" if store == "https" else store
    return store + mark + "".join(f"{part}/" for part in path.split("/") if part not in ("", "."))


def manifest_folder(campaign: str, submitted_at: float) -> str:
    """Name the folder of a campaign's manifests. Another cluster may have one of its name."""
    return f"{campaign}/{round(submitted_at * 1e6)}"
