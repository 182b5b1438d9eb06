"""The CPU time of a worker and its command together, for short tasks of several shapes.

Tasks run through the real supervisor and runner, with storage in memory. Run it from a checkout:

PYTHONPATH=. python bench/task_cpu.py [--tasks 200]
"""

import argparse
import asyncio
import resource
import tempfile
from pathlib import Path

from carousel.protocol.shell import SCRIPT
from tests.support.bench import Bench

SHAPES = {
    "one program": ["cat", "{input}"],
    "pipeline": [SCRIPT, "cat {input} | sort | gzip"],
    "handled failures": [SCRIPT, "which absent || ls absent 2>&- || cat {input}"],
    "100 redirections in a stage": [SCRIPT, "for n in {1..100}; do echo > t; echo; done | cat"],
}


def cpu_s() -> float:
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


async def measure(command: list[str], tasks: int) -> float:
    """Return the CPU time of a worker's whole life."""
    with tempfile.TemporaryDirectory() as folder:
        before_s, bench = cpu_s(), Bench(Path(folder))
        for _ in range(tasks):
            await bench.run(*command, ">", "x", may_fail=["which:1x1", "ls:2x1"])
        await bench.runner.close()
        return cpu_s() - before_s


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=200)
    tasks = parser.parse_args().tasks
    for name, command in SHAPES.items():
        more_s = await measure(command, tasks + 1) - await measure(command, 1)
        print(f"{name}: {1_000 * more_s / tasks:.1f} ms")


if __name__ == "__main__":
    asyncio.run(main())
