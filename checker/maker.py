"""A production's command: python -m checker.maker RECORD SECONDS RELEASE INPUT...

A RELEASE that is a path names a sent file, which holds the release.
"""

import hashlib
import os
import select
import sys
from pathlib import Path

from checker import payload
from checker.record import Recorder

# A step reads the first. The second is there so that a delivery can stop half-way.
FILES = ("out", "side")


def main(record: str, seconds: str, release: str, *paths: str) -> None:
    if os.path.isabs(release):
        release = Path(release).read_text()
    run = {
        "campaign": os.environ["CAROUSEL_CAMPAIGN"],
        "task": os.environ["CAROUSEL_TASK"],
        "attempt": int(os.environ["CAROUSEL_ATTEMPT"]),
        "inputs": [hashlib.sha256(Path(path).read_bytes()).hexdigest() for path in paths],
    }
    select.select([], [], [], float(seconds))
    files = {}
    for name in FILES:
        data = payload.output(**run, nonce=int.from_bytes(os.urandom(6)))
        Path(os.environ["CAROUSEL_OUTPUT"], name).write_bytes(data)
        files[name] = hashlib.sha256(data).hexdigest()
    Recorder(Path(record), "payload").add("made", **run, release=release, files=files)


if __name__ == "__main__":
    main(*sys.argv[1:])
