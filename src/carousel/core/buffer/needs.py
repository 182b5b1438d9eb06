"""Tells the tape service which of the files that it has brought online are still needed.

This concerns only a buffer on the site's own disk, where all copies of a file are the same bytes.
"""

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.validity import are_known, identify, look_up
from carousel.core.context import Context
from carousel.protocol.listing import LISTED_ROW
from carousel.protocol.tape import FileNeeds, Need, OnlineFiles


def needs_of(context: Context, buffer: Buffer, asked: OnlineFiles, knows_copies: bool) -> FileNeeds:
    """A file is needed while any copy of it is on the books, even one that is being deleted."""
    catalog, cap_bytes = context.catalog, context.settings.cap_bytes
    rows = identify(catalog, np.frombuffer(asked.rows, LISTED_ROW))
    files, needs = rows["file"], np.full(len(rows), Need.BOOKED, np.uint8)
    if knows_copies:
        floors = look_up(catalog.files.floor, files)
        is_current = are_known(catalog.files, files) & (rows["copy"] >= floors)
        is_booked = look_up(buffer.counted, files) | np.isin(files, buffer.leaving())
        is_booked |= np.isin(files, list(buffer.stood_in_for))
        needs[~is_booked] = Need.NONE
        needs[~is_booked & (look_up(catalog.files.claims, files) > 0)] = Need.SPARE
        needs[~is_current] = Need.NONE
    wanted_bytes = min(cap_bytes, catalog.site.buffer_limit_bytes or cap_bytes)
    return FileNeeds(
        needs.tobytes(), max(cap_bytes, buffer.used_bytes), wanted_bytes - buffer.used_bytes
    )
