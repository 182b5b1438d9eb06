"""Turns the journals that tape services keep in the record into rows, one for each whole read."""

import json
from collections.abc import Iterator
from pathlib import Path

FOLDER = "tape"


def rows(record: Path) -> Iterator[dict]:
    """Yield the reads, stamped by the date. The lab's inventory gives each file its own number."""
    for path in record.rglob(f"{FOLDER}/*.events"):
        origin_at, time_scale = 0.0, 1.0
        for line in path.read_text().split("\n")[:-1]:  # a kill can cut the last one short
            match json.loads(line):
                case ["origin", at, scale]:
                    origin_at, time_scale = at, scale
                case ["read", _, _, file, _, end_s, False]:
                    yield {"kind": "tape_read", "at": origin_at + end_s / time_scale, "file": file}
                case ["copying", at, _, file, _]:
                    yield {"kind": "tape_read", "at": at, "file": file}
