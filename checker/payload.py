"""The tasks' command: python -m checker.payload RECORD SECONDS INPUT..."""

import hashlib
import os
import select
import sys
from pathlib import Path

from checker.record import Recorder

FAILS_ONE_IN = 200
LARGE_ONE_IN = 100
# With this variable, each run fails whose task has a number that is a multiple of it.
FAIL = "CHECKER_FAIL"
# With this one, none fails by chance.
SOUND = "CHECKER_SOUND"
# Each run of the campaign that this one names fails.
BAD_HOST = "CHECKER_BAD_HOST"
# Each run takes so many bytes of memory, and that of every tenth task four times as many.
EAT = "CHECKER_EAT"


def output(campaign: str, task: str, attempt: int, nonce: int, inputs: list[str]) -> bytes:
    """Unique to one run of the command, and derivable from the SHA-256 of its inputs."""
    head = f"{campaign} {task} {attempt} {nonce} {' '.join(inputs)}\n".encode()
    size_bytes = 1_500_000 if nonce % LARGE_ONE_IN == 1 else nonce % 8_000
    return head + hashlib.shake_128(head).digest(size_bytes)


def main(record: str, seconds: str, *paths: str) -> int:
    recorder = Recorder(Path(record), "payload")
    run = {
        "campaign": os.environ["CAROUSEL_CAMPAIGN"],
        "task": os.environ["CAROUSEL_TASK"],
        "attempt": int(os.environ["CAROUSEL_ATTEMPT"]),
        "nonce": int.from_bytes(os.urandom(6)),
    }
    recorder.add("started", **run)
    inputs = [hashlib.sha256(Path(path).read_bytes()).hexdigest() for path in paths]
    greed = 4 if run["task"].endswith("0") else 1
    eaten = b"x" * (int(os.environ.get(EAT, 0)) * greed)
    # Under the lab's libfaketime, time.sleep fails with EINVAL.
    select.select([], [], [], float(seconds))
    del eaten
    # A failing run leaves its output too, so that accepting it would show.
    Path(os.environ["CAROUSEL_OUTPUT"], "out").write_bytes(output(**run, inputs=inputs))
    doomed = FAIL in os.environ and int(run["task"][1:]) % int(os.environ[FAIL]) == 0
    doomed |= os.environ.get(BAD_HOST) == run["campaign"]
    failed = doomed or (run["nonce"] % FAILS_ONE_IN == 0 and SOUND not in os.environ)
    recorder.add("ended", nonce=run["nonce"], failed=failed)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
