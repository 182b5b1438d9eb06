"""Shared files of a step on a live cluster."""

import csv

BAD_INPUT, HELD, FORBIDDEN = 2, 3, 5


def ingest(carousel, name, data):
    """One file. Return its row of the inventory."""
    (carousel.folder / name).mkdir()
    (carousel.folder / name / "file").write_bytes(data)
    with open(carousel.folder / carousel.json("library", "ingest", name)["inventory"]) as file:
        return next(csv.DictReader(file))
