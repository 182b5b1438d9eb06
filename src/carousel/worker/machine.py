"""What this process may use of its machine, for a worker that is not told."""

import os
import re
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import takewhile
from pathlib import Path

from carousel.errors import BadInput

CGROUPS = Path("/sys/fs/cgroup")
LIMIT_FILES = {"": "memory.max", "memory": "memory.limit_in_bytes"}  # by controller


def cores() -> int:
    return len(os.sched_getaffinity(0))


def memory_bytes() -> int:
    """The machine's memory, or less if a batch system has put the process in a limited cgroup."""
    return min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *_limits().values()])


def limited_group(limit_bytes: int) -> Path | None:
    """Give the folder of this process's cgroup that has this limit on its memory, if one has."""
    return next((group for group, its in _limits().items() if its == limit_bytes), None)


def group_bytes(group: Path) -> int:
    """Give the memory of a cgroup that the kernel cannot drop, with its files on a tmpfs."""
    counts = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
    keys = ("anon", "shmem") if "anon" in counts else ("total_rss", "total_shmem")
    return sum(int(counts.get(key, 0)) for key in keys)


def _limits() -> dict[Path, int]:
    """Give the limits on memory of this process's cgroups, of either version."""
    membership, found = Path("/proc/self/cgroup"), {}
    for line in membership.read_text().splitlines() if membership.exists() else []:
        _, controller, name = line.split(":", 2)
        group = Path(name.lstrip("/"))
        for path in (group, *group.parents) if controller in LIMIT_FILES else ():
            file = CGROUPS / controller / path / LIMIT_FILES[controller]
            if os.access(file, os.R_OK) and (text := file.read_text().strip()) != "max":
                found[file.parent] = int(text)
    return found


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


def gpus(listed: str) -> tuple[str, ...]:
    """Read a list of devices as CUDA does: it ends at the first entry that names none, like -1."""
    entries = map(str.strip, listed.split(","))
    return tuple(dict.fromkeys(takewhile(re.compile(r"\d+|(GPU|MIG)-\S+").fullmatch, entries)))
