"""A production's command: python -m checker.maker RECORD SECONDS RELEASE INPUT...

A RELEASE that is a path names a sent file, which holds the release.
"""

import hashlib
import json
import os
import select
import sys
from functools import partial
from pathlib import Path
from typing import Any

from checker import payload

# A step reads the first. The second is there so that a delivery can stop half-way.
FILES = ("out", "side")


def main(record: str, seconds: str, release: str, *paths: str) -> None:
    if os.path.isabs(release):
        release = Path(release).read_text()
    run = {
        "campaign": os.environ["CAROUSEL_CAMPAIGN"],
        "task": os.environ["CAROUSEL_TASK"],
        "attempt": int(os.environ["CAROUSEL_ATTEMPT"]),
        "inputs": list(map(payload.consume, paths)),
    }
    select.select([], [], [], float(seconds))
    files = {}
    for name in FILES:
        data = payload.output(**run, nonce=int.from_bytes(os.urandom(6)))
        Path(os.environ["CAROUSEL_OUTPUT"], name).write_bytes(data)
        files[name] = hashlib.sha256(data).hexdigest()
    run |= payload.circumstances(paths)
    payload.recorder(record).add("made", **run, release=release, files=files)


def _function(release: str | None, task: Any) -> None:
    arguments = json.loads(os.environ[payload.ARGUMENTS])
    main(*arguments, release or str(task.sent / "release"), *task.inputs)


# These do the same as a campaign's `function`.
good, bad, sent = (partial(_function, release) for release in ("good", "bad", None))


if __name__ == "__main__":
    main(*sys.argv[1:])
