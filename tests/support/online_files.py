"""Asks a leader, as a tape service does, which of the site's online files are still needed."""

import numpy as np

from carousel.protocol.listing import LISTED_ROW
from carousel.protocol.tape import FileNeeds, OnlineFiles


def ask(site, files, peer=None):
    engine, sizes = site.engine, site.catalog.files.size
    rows = np.array([(1 << 50, file, sizes[file % 10], 0) for file in files], LISTED_ROW)
    peer = peer or next(iter(engine.scheduler.visits.libraries)).peer
    engine.receive(site.now, peer, [OnlineFiles(rows.tobytes())])
    ready = engine.context.ready
    return [it for _, it in (*ready.eager, *ready.sends) if isinstance(it, FileNeeds)][-1]
