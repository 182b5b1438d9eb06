"""What tracing costs a command, in CPU time: python bench/alternatives/tracing.py"""

import asyncio
import os
import sys
import tempfile
from pathlib import Path

from carousel.worker.orders import Order
from carousel.worker.processes import Processes

SIGNALS = "import signal as s; s.signal(10, lambda *_: 0)\nfor _ in range(5000): s.raise_signal(10)"
# Each with its number of runs.
COMMANDS = {
    "true": (["true"], 300),
    "three stages": (["sh", "-c", "cat /etc/passwd | gzip | sha256sum"], 200),
    "100 programs": (["sh", "-c", "for n in $(seq 100); do /bin/true; done"], 10),
    "2,000 redirections": (["sh", "-c", "for n in $(seq 2000); do : 2>/dev/null; done"], 5),
    "1,000 removals": (["sh", "-c", "cd $(mktemp -d); seq 1000 | xargs touch; rm -r $PWD"], 5),
    "400,000 calls": (["dd", "if=/dev/zero", "of=/dev/null", "bs=1", "count=200000"], 3),
    "5,000 signals": ([sys.executable, "-c", SIGNALS], 3),
}


def used_ms(pid: int) -> float:
    """The CPU time of a process and of all that it has reaped."""
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]
    return 1e3 * sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


async def main() -> None:
    processes = Processes(Path(tempfile.mkdtemp()), "bench")

    async def run(argv: list[str], trace: bool) -> str:
        order = Order(argv, "/", {"PATH": os.defpath}, None, None, None, trace)
        answer = await processes.run(order)
        assert answer.status == 0
        return answer.tail

    shepherd = int(await run(["sh", "-c", "echo $PPID"], False))
    for name, (argv, runs) in COMMANDS.items():
        took_ms = []
        for trace in (False, True):
            before_ms = used_ms(shepherd)
            for _ in range(runs):
                await run(argv, trace)
            took_ms.append((used_ms(shepherd) - before_ms) / runs)
        print(f"{name}: {took_ms[0]:.1f} ms untraced, {took_ms[1]:.1f} ms traced")
    await processes.close()


if __name__ == "__main__":
    asyncio.run(main())
