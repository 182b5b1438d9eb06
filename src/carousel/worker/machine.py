"""What this process may use of its machine, for a worker that is not told."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from carousel.errors import BadInput

CGROUPS = Path("/sys/fs/cgroup")


def cores() -> int:
    return len(os.sched_getaffinity(0))


def memory_bytes() -> int:
    """The machine's memory, or less if a batch system has put the process in a limited cgroup."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    membership = Path("/proc/self/cgroup")
    for line in membership.read_text().splitlines() if membership.exists() else []:
        if line.startswith("0::/"):
            group = Path(line.removeprefix("0::/"))
            files = (CGROUPS / path / "memory.max" for path in (group, *group.parents))
            texts = (file.read_text().strip() for file in files if os.access(file, os.R_OK))
            limits += (int(text) for text in texts if text != "max")
    return min(limits)


def free_bytes(scratch: Path) -> int:
    with using_scratch(scratch):
        return shutil.disk_usage(scratch).free


@contextmanager
def using_scratch(scratch: Path) -> Iterator[None]:
    try:
        scratch.mkdir(parents=True, exist_ok=True)
        yield
    except OSError as error:
        raise BadInput(f"cannot use {scratch} for scratch: {error.strerror}") from error
