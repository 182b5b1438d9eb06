"""The tasks' command: python -m checker.payload RECORD SECONDS INPUT..."""

import functools
import hashlib
import itertools
import json
import os
import select
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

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
# A function has no arguments, and finds RECORD and SECONDS here, in JSON.
ARGUMENTS = "CHECKER_ARGUMENTS"

_runs = itertools.count()


def output(campaign: str, task: str, attempt: int, nonce: int, inputs: list[str]) -> bytes:
    """Unique to one run of the command, and derivable from the SHA-256 of its inputs."""
    head = f"{campaign} {task} {attempt} {nonce} {' '.join(inputs)}\n".encode()
    size_bytes = 1_500_000 if nonce % LARGE_ONE_IN == 1 else nonce % 8_000
    return head + hashlib.shake_128(head).digest(size_bytes)


@functools.cache
def recorder(record: str) -> Recorder:
    """Give the one recorder of this process, which may be called for many tasks."""
    return Recorder(Path(record), "payload")


def circumstances(paths: tuple[str, ...]) -> dict[str, int]:
    """Count the runs that this process has had before, and the inputs that it reads in place."""
    in_place = sum(bool(os.statvfs(path).f_flag & os.ST_RDONLY) for path in paths)
    return {"earlier": next(_runs), "in_place": in_place}


def environment(record: Path, seconds: float) -> dict[str, str]:
    """Give the variables under which a campaign can run a command or a function of the checker."""
    return {
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.defpath}",
        "PYTHONPATH": str(Path(__file__).parent.parent),
        ARGUMENTS: json.dumps([str(record), str(seconds)]),
    }


def consume(path: str) -> str:
    """Give an input's SHA-256, and then try to spoil it, which must harm no other task's copy."""
    digest = hashlib.sha256(Path(path).read_bytes()).hexdigest()
    with suppress(OSError), open(path, "r+b") as file:
        file.write(b"spoiled")
    return digest


def main(record: str, seconds: str, *paths: str) -> int:
    run = {
        "campaign": os.environ["CAROUSEL_CAMPAIGN"],
        "task": os.environ["CAROUSEL_TASK"],
        "attempt": int(os.environ["CAROUSEL_ATTEMPT"]),
        "nonce": int.from_bytes(os.urandom(6)),
    }
    recorder(record).add("started", **run)
    inputs = list(map(consume, paths))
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
    recorder(record).add("ended", nonce=run["nonce"], failed=failed, **circumstances(paths))
    return int(failed)


def function(task: Any) -> None:
    """Do the same as a campaign's `function`."""
    if main(*json.loads(os.environ[ARGUMENTS]), *task.inputs):
        raise RuntimeError("this run is meant to fail")


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
