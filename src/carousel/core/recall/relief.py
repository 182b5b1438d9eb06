"""Which tasks to start when stakes clog the buffer: those that free most for the least reading."""

from dataclasses import dataclass

import numpy as np

from carousel.core.plan.demand import Flags, Floats, Ints, spans
from carousel.core.plan.planner import Starts
from carousel.core.plan.progress import UNREAD, Progress


@dataclass(frozen=True, slots=True)
class Relief:
    """Tasks that stakes wait for, and that free more than they leave for others. The best first."""

    tasks: Ints
    gains: Flags  # it frees well more, so a chain does not count
    read_bytes: Floats  # its part of what all of them lack
    lacking_bytes: Floats  # what it lacks if it is started alone


def rank_relief(
    progress: Progress, starts: Starts, tasks: Ints, readers: Ints, toll_bytes: float
) -> Relief:
    """`readers` counts, by file, the tasks that have not started. A file on disk is freed in equal
    parts by those. One on tape, and its mount, are paid for in equal parts by these `tasks`.
    """
    demand, counts = progress.plan.demand, starts.offsets[tasks + 1] - starts.offsets[tasks]
    inputs = starts.inputs[spans(starts.offsets[tasks], counts)]
    files, edges, among = np.unique(inputs, return_inverse=True, return_counts=True)
    unread, on = progress.state[files] == UNREAD, demand.cartridge[files]
    size, firsts = demand.size[files].astype(np.float64), np.cumsum(counts) - counts

    def by_task(by_file: Floats) -> Floats:
        return np.add.reduceat(by_file[edges], firsts)

    part = size / np.maximum(readers[files], 1)
    freed, read = by_task(~unread * part), by_task(unread * size / among)
    left = read - by_task(unread * part)
    mounts = by_task(unread / np.maximum(np.bincount(on, unread * among), 1)[on])
    order = np.argsort((read + toll_bytes * mounts) / (freed + 1), kind="stable")
    order = order[(freed > left)[order]]
    gains, lacking = freed > 2 * left, by_task(unread * size)
    return Relief(tasks[order], gains[order], read[order], lacking[order])
