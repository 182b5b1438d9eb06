"""What tracing costs a command: python bench/alternatives/tracing.py"""

import asyncio
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from carousel.worker.processes import Order, Processes

SIGNALS = "import signal as s; s.signal(10, lambda *_: 0)\nfor _ in range(5000): s.raise_signal(10)"
COMMANDS = {
    "true": ["true"],
    "400,000 system calls": ["dd", "if=/dev/zero", "of=/dev/null", "bs=1", "count=200000"],
    "500 forks": ["sh", "-c", "for n in $(seq 500); do /bin/true; done"],
    "5,000 signals": [sys.executable, "-c", SIGNALS],
}


async def main() -> None:
    processes = Processes(Path(tempfile.mkdtemp()), "bench")
    for name, argv in COMMANDS.items():
        took_ms: dict[bool, list[float]] = {False: [], True: []}
        for trace in (False, True) * (100 if name == "true" else 7):
            began = time.perf_counter()
            await processes.run(Order(argv, "/", dict(os.environ), None, None, None, trace))
            took_ms[trace].append(1e3 * (time.perf_counter() - began))
        plain, traced = map(statistics.median, took_ms.values())
        print(f"{name}: {plain:.1f} ms untraced, {traced:.1f} ms traced")
    await processes.close()


if __name__ == "__main__":
    asyncio.run(main())
