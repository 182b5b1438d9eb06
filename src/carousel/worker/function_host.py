"""The program of the process that calls a campaign's `function`, once for each task.

It runs under the user's own Python, 3.8 or later, and so imports only the standard library.
A call may leave something behind that could still change its output: a thread, a process or an
open file. The process then ends as a script would, and is judged as one.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import importlib
import json
import os
import resource
import struct
import sys
import threading
from pathlib import Path

REPLY = struct.Struct("qq?")  # bytes written, the most bytes of memory, and whether it stays
SLACK_BYTES = 64 << 20  # it ends once it holds this and twice what it did after its first task
COLUMN = "CAROUSEL_COLUMN_"


class Task:
    """What the function is called with."""

    def __init__(self, env: dict[str, str], inputs: list[str]) -> None:
        self.campaign, self.name = env["CAROUSEL_CAMPAIGN"], env["CAROUSEL_TASK"]
        self.attempt = int(env["CAROUSEL_ATTEMPT"])
        self.inputs = [Path(path) for path in inputs]
        self.input, self.output = self.inputs[0], Path(env["CAROUSEL_OUTPUT"])
        self.sent = Path(env["CAROUSEL_SENT"]) if "CAROUSEL_SENT" in env else None
        self.columns = {key[len(COLUMN) :]: env[key] for key in env if key.startswith(COLUMN)}


def has_open_file(folder: str) -> bool:
    for descriptor in os.listdir("/proc/self/fd")[3:]:
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/self/fd/{descriptor}").startswith(folder):
                return True
    return False


def has_left_something(folder: str, threads: set[threading.Thread]) -> bool:
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    if not threads.issuperset(threading.enumerate()):
        return True
    return has_open_file(folder) and (not gc.collect() or has_open_file(folder))


def dirtied_bytes() -> int:
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return 512 * sum(usage.ru_oublock for usage in usages)


def main() -> None:
    line, (module, _, name) = int(sys.argv.pop()), sys.argv.pop().partition(":")
    os.set_inheritable(line, False)
    sys.path[:] = filter(None, [os.environ.get("CAROUSEL_SENT"), *sys.path])
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    function = functools.reduce(getattr, name.split("."), importlib.import_module(module))
    threads, pid, most_bytes = set(threading.enumerate()), os.getpid(), 0
    sizes, written_bytes = os.open("/proc/self/statm", os.O_RDONLY), dirtied_bytes()
    while request := os.read(line, 1 << 16):
        with open(request, "rb", buffering=0) as file:
            cwd, env, inputs = json.loads(file.read())
        os.chdir(cwd)
        os.environ.update(env)
        if "tempfile" in sys.modules:  # it remembers the folder of an earlier task
            sys.modules["tempfile"].tempdir = None  # type: ignore[attr-defined]
        try:
            returned = function(Task(env, inputs))  # type: ignore[operator]
        except SystemExit as leaving:
            if leaving.code:
                raise
            returned = None
        if returned is not None:
            sys.exit(f"{name} returned {returned!r:.200}. It must write its result, or raise")
        if os.getpid() != pid:
            return
        sys.stdout.flush()
        sys.stderr.flush()
        resident, of_files = map(int, os.pread(sizes, 256, 0).split()[1:3])
        size_bytes = (resident - of_files) * resource.getpagesize()
        most_bytes = most_bytes or 2 * size_bytes + SLACK_BYTES
        folder = os.path.dirname(cwd) + "/"
        stays = size_bytes < most_bytes and not has_left_something(folder, threads)
        before_bytes, written_bytes = written_bytes, dirtied_bytes()
        os.write(line, REPLY.pack(written_bytes - before_bytes, size_bytes, stays))


if __name__ == "__main__":
    main()
