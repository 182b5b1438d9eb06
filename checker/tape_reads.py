"""Turns the journals that tape services keep in the record into rows of reads and mounts."""

import json
from collections.abc import Iterator
from pathlib import Path

FOLDER = "tape"


def rows(record: Path) -> Iterator[dict]:
    """Yield the rows, stamped by the date. The lab's inventory gives each file its own number."""
    for path in record.rglob(f"{FOLDER}/*.events"):
        origin_at, time_scale = 0.0, 1.0
        for line in path.read_text().split("\n")[:-1]:  # a kill can cut the last one short
            match json.loads(line):
                case ["origin", at, scale]:
                    origin_at, time_scale = at, scale
                case ["read", _, _, file, _, end_s, False]:
                    yield {"kind": "tape_read", "at": origin_at + end_s / time_scale, "file": file}
                case ["mount", _, _, start_s]:
                    yield {"kind": "mount_began", "at": origin_at + start_s / time_scale}
                case ["unmount", _, end_s]:
                    yield {"kind": "unmount_ended", "at": origin_at + end_s / time_scale}
                case ["copying", at, _, file, _]:
                    yield {"kind": "tape_read", "at": at, "file": file}
