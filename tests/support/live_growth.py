"""Files that arrive while an open campaign runs on a live cluster."""

import csv

from tests.support.live_inventory import listing


def observe(carousel, night, frames=3, frame_bytes=0):
    """Put a night on tape, and return the rows of its inventory, the calibration first."""
    (folder := carousel.folder / night).mkdir()
    for name in ("calib", *(f"frame{n}" for n in range(frames))):
        (folder / name).write_text(f"{night}/{name};".ljust(frame_bytes))
    with open(carousel.folder / carousel.json("library", "ingest", night)["inventory"]) as file:
        return list(csv.DictReader(file))


def add(carousel, rows):
    return carousel("inventory", "add", listing(carousel, rows))
