"""A long list of tasks, with one task for each kind, so that laying it out goes by its kinds.

Two tasks are of one *kind* if, input by input, they read the same file, or files of their own in
the same place. So the frames of one run on one cartridge are a kind, and a list of 20 million has
some ten thousand. Kinds only say where drives should go: no proof counts on them.
"""

from dataclasses import dataclass

import numpy as np

from carousel.core.plan.demand import Flags, Floats, Ints, dense_ids, run_starts, spans, sums
from carousel.core.plan.repeats import repeated

LEAST_TASKS = 2**18  # a shorter list is laid out task by task, in a fraction of a second
OWN_READERS = 8  # a file with fewer is its readers' own
PART_INPUTS = 2**17  # at a time, so that they stay in the processor's cache
SAMPLED = 16  # means and medians are taken over one task in so many


@dataclass(frozen=True, slots=True)
class Kinds:
    """Kind `k` has `counts[k]` inputs, which are numbered by their places in `files`."""

    of_task: Ints
    firsts: Ints  # by kind: the task that stands for it
    times: Ints  # by kind: how many tasks it has
    counts: Ints
    inputs: Ints
    files: Ints  # the numbers that the whole list has for them. The next three are by file too
    size: Ints
    readers: Ints  # in the whole list
    stands_for: Floats  # so many files

    def weighted(self, flags: Flags) -> Ints:
        """Return the places of these inputs, each repeated in proportion to its kind's tasks."""
        return np.flatnonzero(flags).repeat(-(-self.times.repeat(self.counts)[flags] // SAMPLED))

    def for_all(self, flags: Flags) -> Flags:
        """Turn flags for the kinds' inputs into flags for the whole list's."""
        found = np.zeros(int(self.counts @ self.times), np.bool_)
        starts, at = np.cumsum(self.counts) - self.counts, 0
        for part in _parts(len(self.of_task), len(found)) if flags.any() else ():
            kinds = self.of_task[part]
            its = flags[spans(starts[kinds], self.counts[kinds])]
            found[at : (at := at + len(its))] = its
        return found


def find_kinds(offsets: Ints, inputs: Ints, size: Ints, place: Ints) -> Kinds | None:
    """Task `t` reads `inputs[offsets[t]:offsets[t + 1]]`, and `size` and `place` are by file.

    Return None if the list is short, or if kinds would not halve it.
    """
    if (tasks := len(offsets) - 1) < LEAST_TASKS:
        return None
    readers = np.zeros(len(size), np.int32)
    np.add.at(readers, inputs, np.int32(1))
    heads, signs = [], []
    for part in _parts(tasks, len(inputs)):
        its = _signs(offsets[part.start : part.stop + 1], inputs, readers, place)
        heads.append((starts := run_starts(its)) + part.start)
        signs.append(its[starts])
    starts = np.concatenate(heads)
    _, firsts, kinds = np.unique(np.concatenate(signs), return_index=True, return_inverse=True)
    if 2 * len(firsts) > tasks:
        return None
    lengths, firsts = np.diff(starts, append=tasks), starts[firsts]
    of_task, times = repeated(kinds.astype(np.int32), lengths), sums(kinds, lengths, len(firsts))
    counts = offsets[firsts + 1] - offsets[firsts]
    numbers, files = dense_ids(inputs[spans(offsets[firsts], counts)])

    sample = np.r_[firsts, np.arange(0, tasks, SAMPLED)]
    its_counts = counts[its_kinds := of_task[sample]]
    likes = numbers[spans((np.cumsum(counts) - counts)[its_kinds], its_counts)]
    sizes = np.bincount(likes, size[inputs[spans(offsets[sample], its_counts)]])
    sizes = np.rint(sizes / np.bincount(likes)).astype(np.int64)
    stands_for = np.bincount(numbers, times.repeat(counts)) / readers[files]
    return Kinds(of_task, firsts, times, counts, numbers, files, sizes, readers[files], stands_for)


def _parts(tasks: int, inputs: int) -> list[slice]:
    step = max(PART_INPUTS * tasks // inputs, 1)
    return [slice(first, first + step) for first in range(0, tasks, step)]


def _signs(offsets: Ints, inputs: Ints, readers: Ints, place: Ints) -> Ints:
    """Return a hash of each task's kind."""
    files, starts = inputs[offsets[0] : offsets[-1]].astype(np.int64), offsets[:-1] - offsets[0]
    its_readers = readers.take(files)
    own = place.take(files).astype(np.int64) * OWN_READERS + its_readers
    words = np.where(its_readers < OWN_READERS, own, files * OWN_READERS)
    words += (np.arange(len(files)) - starts.repeat(np.diff(offsets))) << 40
    mixed = words.view(np.uint64)
    for factor in 0xBF58476D1CE4E5B9, 0x94D049BB133111EB:  # as SplitMix64 does
        mixed *= np.uint64(factor)
        mixed ^= mixed >> np.uint64(31)
    return np.add.reduceat(words, starts)
