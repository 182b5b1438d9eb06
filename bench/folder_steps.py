"""The core's longest steps with folders: python -m bench.folder_steps [FILES]

Two campaigns read the same two folders in virtual time, and the leader changes during the first.
"""

import gc
import sys
import time

from carousel.coordinator.memory import GC_THRESHOLDS
from carousel.core.engine import Engine
from tests.support import scheduler


def main(files: int = 100_000, campaigns: int = 2) -> None:
    gc.set_threshold(*GC_THRESHOLDS)
    scheduler.validate, scheduler.READ_S = lambda engine: None, 0.002
    site = scheduler.Site(scheduler.tidy(2 * files, files // 2), shares=(files // 2,) * 3)
    seconds, step, names = [], Engine.step, [f"c{number}" for number in range(campaigns)]

    def timed(engine, now):
        began = time.thread_time()
        ready = step(engine, now)
        seconds.append(time.thread_time() - began)
        return ready

    Engine.step = timed
    for name in names:
        site.submit(name, scheduler.groups(range(2 * files), files))
    site.until(lambda: len(site.read_order) > files // 2)
    site.fail_over()
    site.finish(*names)
    longest = ", ".join(f"{it:.2f}" for it in sorted(seconds)[:-6:-1])
    print(f"{len(site.read_order):,} reads, {sum(seconds):.1f} s in all, longest steps {longest} s")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
