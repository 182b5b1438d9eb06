"""Runs a `carousel` command unchanged, and samples its loop: `sampled.py FILE coordinator c1`.

Each line of FILE has a time, the CPU seconds of the loop's thread since the last line, a number
that rises when the loop has turned, and the stack. So lines with one number are one turn.
"""

import asyncio
import signal
import sys
import time
from traceback import walk_stack
from types import FrameType

from carousel.__main__ import main

EVERY_S = 0.02


class Sampler:
    def __init__(self, path: str) -> None:
        self.file = open(path, "ab", buffering=0)  # noqa: SIM115
        self.cpu_s, self.turn, self.has_turned = 0.0, time.time_ns(), True

    def sample(self, _: int, frame: FrameType | None) -> None:
        loop = asyncio._get_running_loop()
        if self.has_turned or not loop:
            self.turn, self.has_turned = self.turn + 1, not loop
            if loop:
                loop.call_soon_threadsafe(setattr, self, "has_turned", True)
        codes = (it.f_code for it, _ in walk_stack(frame))
        stack = " ".join(
            f"{it.co_filename.rpartition('/carousel/')[2]}:{it.co_name}"
            for it in codes
            if "/carousel/" in it.co_filename
        )
        before_s, self.cpu_s = self.cpu_s, time.thread_time()
        line = f"{time.time():.3f},{self.cpu_s - before_s:.5f},{self.turn},{stack}\n"
        self.file.write(line.encode())


if __name__ == "__main__":
    signal.signal(signal.SIGALRM, Sampler(sys.argv.pop(1)).sample)
    signal.siginterrupt(signal.SIGALRM, False)
    signal.setitimer(signal.ITIMER_REAL, EVERY_S, EVERY_S)
    try:
        main()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
