"""How the three servers differ, as read in their source and, for StoRM, as seen at a server."""

import msgspec

from carousel.config import SITE_MOUNT_AGE_S
from carousel.errors import BadInput

NO_LIMIT = 2**62


class Dialect(msgspec.Struct, frozen=True):
    base: str = "/api/v1"
    has_states: bool = True  # or else `onDisk`, read live
    explains: bool = True  # a failed file has an error text
    cancelled: str = "CANCELLED"
    ticks_per_s: int = 1  # the unit of its timestamps
    request_files: int = NO_LIMIT
    open_requests: int = NO_LIMIT
    running_requests: int = NO_LIMIT  # stages and releases, for all users; the others wait
    starts_at_once: bool = False  # a file shows as STARTED long before a drive reads it
    strict_keys: bool = False  # a stage request may have no key but `files`
    firm_pins: bool = False  # they last for `diskLifetime`, even when the cache is full
    counts_holds: bool = False  # a release ignores its id, and takes away anybody's hold
    # A release checks its id and its paths, and misses some that a request has. Nothing pins a
    # file, so it may go once its request has gone.
    checks_release: bool = False
    # The tape system takes a cartridge's files together. They are then STARTED, and come even if
    # they are cancelled.
    hands_over: bool = False
    status_is_text: bool = False  # in an error's body
    # CTA is behind it. Unless the library has a `mount_age_s`, it has these rules and other users.
    mount_age_s: float | None = None
    others_mount_s: float = 0
    # No real server does this. A trace has no row for a copy that needed no tape, so in rehearsals
    # a file that has been downloaded and is then staged again is read again, even if still pinned.
    rereads: bool = False


DIALECTS = {
    "dcache": Dialect(
        base="/api/v1/tape",
        ticks_per_s=1_000,
        request_files=500,
        open_requests=5_000,
        running_requests=100,
        starts_at_once=True,
        strict_keys=True,
        firm_pins=True,
        status_is_text=True,
    ),
    "eos": Dialect(
        has_states=False, counts_holds=True, mount_age_s=SITE_MOUNT_AGE_S, others_mount_s=1_800
    ),
    "storm": Dialect(explains=False, checks_release=True, hands_over=True),
}


def named(name: str) -> Dialect:
    if name not in DIALECTS:
        raise BadInput(f"there is no dialect {name!r}: choose from {', '.join(DIALECTS)}")
    return DIALECTS[name]
