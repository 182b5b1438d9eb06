"""Ways to run a command so that nothing outlives it: what each costs, and what each leaves behind.

python bench/alternatives/containment.py
"""

import asyncio
import contextlib
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from carousel.worker.orders import Order
from carousel.worker.processes import Processes

RUNS = 300
# The daemon is known by a lock that it holds, since its id differs inside a PID namespace.
DAEMON = 'setsid flock "$0" sh -c \'touch "$0.up"; sleep 3\' "$0" & '
DAEMON += 'until [ -e "$0.up" ]; do sleep 0.01; done; sleep "$1"'
UNSHARE = ["unshare", "--user", "--map-current-user", "--pid", "--fork", "--kill-child"]


async def process_group(argv, folder):
    child = subprocess.Popen(argv, start_new_session=True)
    child.wait()
    with contextlib.suppress(ProcessLookupError):
        os.killpg(child.pid, signal.SIGKILL)


async def pid_namespace(argv, folder):
    subprocess.run(["setpriv", "--pdeathsig", "KILL", *UNSHARE, *argv], check=True)


async def fresh_shepherd(argv, folder):
    """The product's shepherd, started as a new interpreter for each attempt."""
    processes = Processes(Path(folder) / "fresh", "bench")
    await processes.run(Order(argv, folder, dict(os.environ), None, None, None))
    await processes.close()


async def forked_shepherd(argv, folder):
    """The product."""
    if folder not in _wardens:
        _wardens[folder] = Processes(Path(folder) / "scratch", "bench")
    await _wardens[folder].run(Order(argv, folder, dict(os.environ), None, None, None))


_wardens: dict[str, Processes] = {}
WAYS = {x.__name__: x for x in (process_group, pid_namespace, fresh_shepherd, forked_shepherd)}


async def median_ms(way, folder):
    times = []
    for _ in range(RUNS):
        began = time.perf_counter()
        await way(["true"], folder)
        times.append(time.perf_counter() - began)
    return 1_000 * statistics.median(times)


def leaks(name, folder, kill):
    lock = Path(folder) / f"{name}-{kill}"
    worker = subprocess.Popen([sys.executable, __file__, name, lock, "3" if kill else "0"])
    while not Path(f"{lock}.up").exists():
        time.sleep(0.01)
    if kill:
        worker.kill()
    worker.wait()
    return subprocess.run(["flock", "--wait", "0.5", lock, "true"]).returncode != 0


def main():
    print(f"{'':14}  ms a run  a daemon outlives: its attempt  kill -9 of the worker")
    with tempfile.TemporaryDirectory() as folder:
        for name, way in WAYS.items():
            cost_ms = asyncio.run(median_ms(way, folder))
            outlives = [leaks(name, folder, kill) for kill in (False, True)]
            print(f"{name:14}  {cost_ms:8.1f}  {outlives[0]!s:>30}  {outlives[1]!s:>21}")


if __name__ == "__main__":
    if len(sys.argv) == 1:
        main()
    else:
        name, lock, seconds = sys.argv[1:]
        asyncio.run(WAYS[name](["sh", "-c", DAEMON, lock, seconds], str(Path(lock).parent)))
