"""From a file to the tasks that read it."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator

import numpy as np
from scipy.sparse import csr_array

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.plan.demand import Ints


class Readers:
    """File `f` is read by the tasks numbered `tasks[first[f]:first[f + 1]]`, in rising order.

    The tasks of `campaigns[k]` are numbered from `bases[k]`. Building this is slow and pure.
    """

    def __init__(self, batches: dict[int, TaskBatch], size: Ints) -> None:
        self.campaigns = list(batches)
        self.bases = [0]
        edges = sum(len(batch.inputs) for batch in batches.values())
        kind = np.int32 if edges < 2**31 else np.int64
        offsets = np.zeros(sum(batch.count for batch in batches.values()) + 1, kind)
        for batch in batches.values():
            base = self.bases[-1]
            offsets[base : base + batch.count + 1] = batch.offsets + offsets[base]
            self.bases.append(base + batch.count)
        inputs = np.concatenate([offsets[:0], *(batch.inputs for batch in batches.values())])
        shape = (self.bases[-1], len(size))
        by_file = csr_array((np.ones(edges, np.bool_), inputs, offsets), shape).tocsc()
        self.first: Ints = by_file.indptr
        self.tasks: Ints = by_file.indices
        self.first_at, self.task_at = self.first.data, self.tasks.data
        self.distinct = {key: _distinct(batch, size) for key, batch in batches.items()}

    def may_read(self, campaign: int, file: int) -> bool:
        """A campaign that is not in this index may read anything."""
        if campaign not in self.campaigns:
            return True
        if file >= len(self.first) - 1:
            return False
        k, first, end = self.campaigns.index(campaign), self.first_at[file], self.first_at[file + 1]
        at = bisect_left(self.task_at, self.bases[k], first, end)
        return bool(at < end and self.task_at[at] < self.bases[k + 1])

    def counts(self, files: Ints) -> Ints:
        """How many readers each has."""
        last = len(self.first) - 1
        return self.first[np.minimum(files + 1, last)] - self.first[np.minimum(files, last)]

    def views(self, file: int) -> Iterator[tuple[int, Ints, int]]:
        """For each campaign that reads it: the numbers of those tasks, uncopied, and their base."""
        first, end = self.first_at[file], self.first_at[file + 1]
        while first < end:
            k = bisect_right(self.bases, self.task_at[first]) - 1
            stop = bisect_left(self.task_at, self.bases[k + 1], first, end)
            yield self.campaigns[k], self.tasks[first:stop], self.bases[k]
            first = stop

    def of(self, files: Ints, most: int | None = None) -> Iterator[tuple[int, Ints, Ints]]:
        """For each campaign, the pairs of a file and a task that reads it, as two columns.

        With `most`, only so many of each file's readers, spread evenly over them.
        """
        files = files[files < len(self.first) - 1]
        starts = self.first[files].astype(np.int64)
        counts = self.first[files + 1] - starts
        if most is not None and counts.max(initial=0) > most:
            taken = np.minimum(counts, most)
            nth = np.arange(taken.sum()) - np.repeat(np.cumsum(taken) - taken, taken)
            nth = nth * np.repeat(counts - 1, taken) // np.repeat(np.maximum(taken - 1, 1), taken)
            rows = np.repeat(starts, taken) + nth
        else:
            taken = counts
            rows = np.repeat(starts - (np.cumsum(taken) - taken), taken) + np.arange(taken.sum())
        tasks, file = self.tasks[rows], np.repeat(files, taken)
        owner = np.searchsorted(np.array(self.bases, tasks.dtype), tasks, "right") - 1
        for k in np.flatnonzero(np.bincount(owner)).tolist():
            its = np.flatnonzero(owner == k)
            yield self.campaigns[k], file[its], tasks[its] - self.bases[k]


def _distinct(batch: TaskBatch, size: Ints) -> float:
    """The part of a campaign's input bytes, summed over its tasks, that is distinct files."""
    used = np.zeros(len(size), np.bool_)
    used[batch.inputs] = True
    if np.count_nonzero(used) == len(batch.inputs) or not (distinct_bytes := size[used].sum()):
        return 1.0
    return float(distinct_bytes / size[batch.inputs].sum(dtype=np.float64))
