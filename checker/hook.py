"""A hook's command, which records each notice: python -m checker.hook RECORD"""

import json
import os
import sys
import time
from pathlib import Path

from checker.record import Recorder


def age_s() -> float:
    """Return for how long this process has existed, which a pause of its machine may prolong."""
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")


if __name__ == "__main__":
    Recorder(Path(sys.argv[1]), "hook").add("notice", age_s=age_s(), notice=json.load(sys.stdin))
