"""Pilots in trouble: hosts that fail every task, and tasks that take too much memory.

Each scene runs a campaign on pilots of its own, in a pool that has no other worker.
"""

import contextlib
import itertools
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from checker import payload, scenes
from checker.lab import Lab
from checker.local import noted, until

SLOTS, TASK_S = 4, 3.0
BAD_HOSTS = 4
LIMIT_BYTES, MEMORY_BYTES = 10**9, 200 * 10**6
KEYS = f'pools = ["{scenes.EMPTY_POOL}"]\npriority = 1\nenv.{payload.SOUND} = "1"\n'


@contextlib.contextmanager
def pilot(lab: Lab, name: str, *options: str, **env: str) -> Iterator[subprocess.Popen]:
    words = [f"--pool={scenes.EMPTY_POOL}", f"--slots={SLOTS}", *options]
    with lab.machines["w1"].start_pilot(name, words, env) as process:
        try:
            yield process
        finally:
            process.terminate()


def bad_hosts(lab: Lab) -> None:
    with noted(lab.recorder, "pilots", "bad-hosts", "failing"), contextlib.ExitStack() as pilots:
        pilots.enter_context(pilot(lab, "sound"))
        for number in range(BAD_HOSTS):
            pilots.enter_context(pilot(lab, f"bad{number}", **{payload.BAD_HOST: "bad-hosts"}))
        count = len(lab.of("worker")) + BAD_HOSTS + 1
        until(lambda: sum(p.workers for p in lab.client.status().pools) == count, "the pilots")
        # They share one input, so that tape does not set the pace.
        lab.owner.submit("bad-hosts", {f"t{n}": [1] for n in range(80)}, TASK_S, KEYS)
        until(lambda: not lab.campaign("bad-hosts").open, "its end", scenes.STILL_WITHIN_S)
        scenes.look(lab, sound_slots=SLOTS)


def greedy_tasks(lab: Lab) -> None:
    """Stand in for a batch system, which kills a pilot that is over its limit."""
    keys = f'{KEYS}memory = "{MEMORY_BYTES}B"\nmemory_growth = 5\n'
    keys += f'env.{payload.EAT} = "{MEMORY_BYTES * 3 // 4}"'
    peak_bytes = 0

    def is_over(process: subprocess.Popen) -> bool:
        nonlocal peak_bytes
        peak_bytes = max(peak_bytes, used_bytes := memory_bytes(process.pid))
        if used_bytes > LIMIT_BYTES:
            process.kill()
        return used_bytes > LIMIT_BYTES or not lab.campaign("greedy").open

    with noted(lab.recorder, "pilots", "greedy", "memory"):
        lab.owner.submit("greedy", scenes.singles(range(1, 41)), TASK_S, keys)
        for killed in itertools.count():
            with pilot(lab, f"limited{killed}", f"--memory={LIMIT_BYTES}B") as process:
                until(lambda p=process: is_over(p), "its end", scenes.STILL_WITHIN_S, pause_s=0.02)
            if not lab.campaign("greedy").open:
                break
        scenes.look(lab, killed=killed, peak_bytes=peak_bytes)


def memory_bytes(pid: int) -> int:
    """Give the memory of a process and its descendants, without the pages of files."""
    with contextlib.suppress(OSError):
        own = re.findall(
            r"Pss_(?:Anon|Shmem): +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text()
        )
        lists = (path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children"))
        children = " ".join(lists).split()
        return 1024 * sum(map(int, own)) + sum(memory_bytes(int(child)) for child in children)
    return 0


def pilots(lab: Lab) -> None:
    bad_hosts(lab)
    greedy_tasks(lab)
