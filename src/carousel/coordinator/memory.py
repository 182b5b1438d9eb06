"""A busy leader spends more time reaching its objects than working on them.

Its window holds a few for each attempt and each copy, and every one has left the processor's caches
by the time that it is next needed.
"""

import asyncio
import ctypes
import gc
import re
import sys
import time
from pathlib import Path
from typing import NoReturn
from weakref import WeakSet

import pyarrow as pa
from numpy.lib import _arraysetops_impl

# Those objects form no cycles, so a search for cycles waits until this many more have been made
# than freed. In a steady state only real garbage adds up to that. A search stops the loop for about
# 0.4 s for each million new objects, so a crowd of campaigns must not gather for long.
GC_THRESHOLDS = (250_000, 2**30, 2**30)
FULL_GC_S, FIRST_GC_PAUSE_S = 3_600, 1

COLLAPSE_S, LATEST_COLLAPSE_S = 2, 60
GROWTH = 1.1
MIN_COLLAPSE_KB = 8 * 1024
MIN_RESIDENT_FRACTION = 3 / 4  # a huge page takes memory for its holes too
_MADV_COLLAPSE = 25  # Linux 6.1. An older kernel refuses it, and the leader is slower
_ANONYMOUS = re.compile(
    rb"\n(\w+)-(\w+) rw-p \w+ 00:00 0 +(?:\[heap\])?\n.*?\nRss: +(\d+).*?\nAnonHugePages: +(\d+)",
    re.DOTALL,
)


def return_freed_columns() -> None:
    """Arrow's own allocator keeps what it has freed, which adds a tenth to a bulk job's peak."""
    pa.set_memory_pool(pa.system_memory_pool())


def sort_for_sets() -> None:
    """Have `np.unique`, and all that NumPy builds on it, sort as it did before NumPy 2.3.

    Its hash table takes an allocation and a microsecond for each value, partly with the
    interpreter's lock held. For 20 million, even in a thread, that costs the leader its lease.
    NumPy has no setting for this, and tests/coordinator/test_memory.py fails if the name changes.
    """
    vars(_arraysetops_impl)["_unique_hash"] = lambda *_, **__: NotImplemented


async def collect_garbage() -> None:
    gc.set_threshold(*GC_THRESHOLDS)
    while True:
        await asyncio.sleep(FULL_GC_S)
        gc.collect()


async def collect_while_any(unwanted: WeakSet[object]) -> NoReturn:
    """Search for cycles, less and less often, for as long as some of these have not been freed."""
    pause_s = FIRST_GC_PAUSE_S
    while True:
        await asyncio.sleep(pause_s)
        if unwanted:
            gc.collect()
        pause_s = min(2 * pause_s, FULL_GC_S) if unwanted else FIRST_GC_PAUSE_S


async def keep_pages_huge() -> None:
    """Python takes its memory in pieces too small for the kernel to give it huge pages unasked."""
    least_kb, at = 0, time.monotonic()
    while sys.platform == "linux":
        await asyncio.sleep(COLLAPSE_S)
        resident_kb = _resident_kb()
        least_kb = min(least_kb, resident_kb)
        # A look at the mappings costs 2% of a core, so it waits until there are new ones.
        if resident_kb > GROWTH * least_kb or time.monotonic() > at + LATEST_COLLAPSE_S:
            await asyncio.to_thread(_collapse)
            least_kb, at = _resident_kb(), time.monotonic()
    await asyncio.Future()


def _resident_kb() -> int:
    return int(Path("/proc/self/status").read_text().partition("RssAnon:")[2].split()[0])


def dense_ranges(smaps: bytes) -> list[tuple[int, int]]:
    """The address and length of each anonymous mapping that is mostly in use, in small pages."""
    ranges = []
    for start, end, resident_kb, huge_kb in _ANONYMOUS.findall(smaps):
        length = int(end, 16) - int(start, 16)
        dense = int(resident_kb) * 1024 >= MIN_RESIDENT_FRACTION * length
        if dense and int(resident_kb) - int(huge_kb) >= MIN_COLLAPSE_KB:
            ranges.append((int(start, 16), length))
    return ranges


def _collapse() -> None:
    """The advice changes no content, so it is harmless even if a mapping has changed since."""
    madvise = ctypes.CDLL(None).madvise
    for address, length in dense_ranges(Path("/proc/self/smaps").read_bytes()):
        madvise(ctypes.c_void_p(address), ctypes.c_size_t(length), _MADV_COLLAPSE)
