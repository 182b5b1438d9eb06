#!/usr/bin/env python3
"""Runs the model of the scheduler on a scenario, and writes the trace. RULES.md has its rules.

usage: one.py SCENARIO TRACE_DIR
"""

import gc
import sys
from pathlib import Path

from scheduler.site import Scheduler
from scheduler.state import DAY

LIMIT_S = 400 * DAY  # a run that is stuck ends here


def main() -> int:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    gc.disable()  # a run makes little garbage, and collecting it takes a third of the time
    scheduler = Scheduler(Path(sys.argv[1]))
    scheduler.run(LIMIT_S)
    scheduler.save(Path(sys.argv[2]))
    if scheduler.unfinished:
        print(f"{scheduler.unfinished} campaigns are unfinished", file=sys.stderr)
    return bool(scheduler.unfinished)


if __name__ == "__main__":
    sys.exit(main())
