"""From a file to the tasks that read it. Adding a campaign costs only what that campaign reads.

The index is a few *runs*, each sorted by file. A large task list is a run by itself. Small ones are
merged whenever two runs are of like size, so their number grows only with the logarithm.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from itertools import repeat
from operator import itemgetter

import numpy as np
from scipy.sparse import csr_array

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.plan.demand import Ints, run_starts, spans
from carousel.core.plan.parts import parts as parts_of
from carousel.locality import prefetch

WIDE_READERS = 64  # a file with more is wide, and is dealt with by itself: see `Readers.crowd`
MAX_MERGED = 2**20  # pairs of a file and a task: a merge happens on the loop
TABLE_SPAN = 16  # a large run has a table by file, unless its files lie this thinly
RANGE_FILES = 64  # it has a list of ranges instead, if they are so long on average
FEW_SEARCHED = 8  # files are quicker to search a run for one by one
FEW_SPLIT = 256  # files with up to so many readers are split with arrays, if there are more such
FEW_FILES = 128  # are quicker to pair with their readers one by one

Pair = tuple[int, int, int]  # a file's place among those asked for, a campaign and a task


class Run:
    """Tasks in order of the files that they read. A run never changes, so threads may read it."""

    def __init__(self, files: Ints, tasks: Ints, campaigns: Ints, members: dict[int, int]) -> None:
        self.files, self.tasks, self.campaigns = files, tasks, campaigns
        self.members = members  # how many rows each campaign has
        self.file_at, self.task_at, self.campaign_at = files.data, tasks.data, campaigns.data

    def rows(self, files: Ints) -> tuple[Ints, Ints]:
        """Return each file's first row, and how many it has."""
        files = files.astype(self.files.dtype, copy=False)
        starts = self.files.searchsorted(files)
        return starts, self.files.searchsorted(files, "right") - starts

    def row(self, file: int) -> tuple[int, int]:
        """Return one file's first row, and the one after its last."""
        files = self.file_at
        start = bisect_left(files, file)
        if start == len(files) or files[start] != file:
            return start, start
        return start, bisect_right(files, file, start)

    def rows_of(self, files: list[int]) -> Iterable[tuple[int, int]]:
        """Return what `row` would for each."""
        if len(files) < FEW_SEARCHED:
            return map(self.row, files)
        wanted, search = np.array(files, self.files.dtype), self.files.searchsorted
        return zip(search(wanted).tolist(), search(wanted, "right").tolist(), strict=True)

    def without(self, campaigns: set[int]) -> "Run":
        kept = np.flatnonzero(~np.isin(self.campaigns, list(campaigns)))
        members = {c: rows for c, rows in self.members.items() if c not in campaigns}
        return Run(self.files[kept], self.tasks[kept], self.campaigns[kept], members)


class _TabledRun(Run):
    """One campaign's tasks, where file `low + n` has the rows from `first[n]` to `first[n + 1]`."""

    def __init__(self, campaign: int, low: int, first: Ints, tasks: Ints) -> None:
        campaigns = np.broadcast_to(np.int32(campaign), len(tasks))
        super().__init__(tasks[:0], tasks, campaigns, {campaign: len(tasks)})
        self._low, self._first, self._first_at = low, first, first.data

    def rows(self, files: Ints) -> tuple[Ints, Ints]:
        starts = self._first.take(files - self._low, mode="clip")
        return starts, self._first.take(files - (self._low - 1), mode="clip") - starts

    def row(self, file: int) -> tuple[int, int]:
        first, place = self._first_at, file - self._low
        return (first[place], first[place + 1]) if 0 <= place < len(first) - 1 else (0, 0)

    def rows_of(self, files: list[int]) -> Iterable[tuple[int, int]]:
        prefetch.rows([file - self._low for file in files], self._first)
        return map(self.row, files)


class _RangedRun(Run):
    """One campaign's tasks of one input each, where the files rise in a few unbroken ranges, as
    those of whole datasets do. It needs no table.
    """

    def __init__(self, campaign: int, files: Ints, tasks: Ints, starts: Ints) -> None:
        campaigns = np.broadcast_to(np.int32(campaign), len(tasks))
        super().__init__(files, tasks, campaigns, {campaign: len(tasks)})
        self._starts, self._lows = starts, files[starts]  # of each range: its first row and file
        self._ends = np.r_[starts[1:], len(files)]
        self._at = self._lows.tolist(), starts.tolist(), self._ends.tolist()

    def rows(self, files: Ints) -> tuple[Ints, Ints]:
        its = (self._lows.searchsorted(files, "right") - 1).clip(0)
        rows = self._starts[its] + (files - self._lows[its])
        inside = (self._starts[its] <= rows) & (rows < self._ends[its])
        return rows * inside, inside.astype(np.int64)

    def row(self, file: int) -> tuple[int, int]:
        lows, starts, ends = self._at
        its = bisect_right(lows, file) - 1
        row = starts[its] + file - lows[its]
        return (row, row + 1) if its >= 0 and row < ends[its] else (0, 0)

    def rows_of(self, files: list[int]) -> Iterable[tuple[int, int]]:
        return map(self.row, files)


def _ranges(files: Ints) -> Ints | None:
    """Return where each unbroken range of the files begins, if they rise and those are few."""
    starts, count = [np.zeros(1, np.int64)], 1
    for part in parts_of(len(files) - 1):
        steps = files[part.start + 1 : part.stop + 1] - files[part]
        starts.append(breaks := np.flatnonzero(steps != 1) + part.start + 1)
        if steps.min() < 1 or (count := count + len(breaks)) * RANGE_FILES > len(files):
            return None
    return np.concatenate(starts)


def index(campaign: int, batch: TaskBatch, begin: int = 0) -> Run:
    """Make the run for a campaign's tasks from `begin` on. This is slow and pure."""
    offsets, inputs = batch.offsets[begin:], batch.inputs[batch.offsets[begin] :]
    if batch.single and len(inputs) >= MAX_MERGED // 2 and (starts := _ranges(inputs)) is not None:
        return _RangedRun(campaign, inputs, offsets[:-1].astype(np.int32, copy=False), starts)
    low, high = int(inputs.min()), int(inputs.max())
    if len(inputs) >= MAX_MERGED // 2 and high - low < TABLE_SPAN * len(inputs):
        kind = np.int32 if len(inputs) < 2**31 else np.int64
        edges = np.ones(len(inputs), np.bool_), inputs - low, (offsets - offsets[0]).astype(kind)
        by_file = csr_array(edges, (len(offsets) - 1, high - low + 1)).tocsc()
        return _TabledRun(campaign, low, by_file.indptr, np.add(by_file.indices, begin))
    order = np.argsort(inputs, kind="stable")
    tasks = np.repeat(np.arange(begin, batch.count, dtype=np.int32), np.diff(offsets))
    campaigns = np.full(len(inputs), campaign, np.int32)
    return Run(inputs[order], tasks[order], campaigns, {campaign: len(inputs)})


def merged(runs: list[Run]) -> list[Run]:
    """Return as few runs as these can be merged into. This is slow and pure."""
    found, bins, rows = [], [list[Run]()], 0
    for run in runs:
        if not _may_merge(run):
            found.append(run)
        elif (rows := rows + len(run.tasks)) <= MAX_MERGED:
            bins[-1].append(run)
        else:
            bins.append([run])
            rows = len(run.tasks)
    return found + [_merge(its) for its in bins if its]


def _may_merge(run: Run) -> bool:
    return len(run.tasks) < MAX_MERGED // 2


def _merge(runs: list[Run]) -> Run:
    if len(runs) == 1:
        return runs[0]
    files = np.concatenate([run.files for run in runs])
    order, members = np.argsort(files, kind="stable"), dict[int, int]()
    for run in runs:
        members |= {c: members.get(c, 0) + rows for c, rows in run.members.items()}
    tasks = np.concatenate([run.tasks for run in runs])[order]
    return Run(files[order], tasks, np.concatenate([run.campaigns for run in runs])[order], members)


def distinct_fraction(batch: TaskBatch, run: Run, size: Ints) -> float:
    """Return the part of the bytes that a campaign's tasks read which is distinct files."""
    if isinstance(run, _RangedRun):
        return 1.0
    if isinstance(run, _TabledRun):
        used = np.zeros(len(size), np.bool_)
        used[batch.inputs] = True
        count, distinct_bytes = int(np.count_nonzero(used)), size.sum(where=used)
    else:
        count, distinct_bytes = len(files := run.files[run_starts(run.files)]), size[files].sum()
    if count == len(batch.inputs) or not distinct_bytes:
        return 1.0
    return float(distinct_bytes / size[batch.inputs].sum(dtype=np.float64))


class Readers:
    """Campaigns that have finished may still turn up, until half of their run has."""

    def __init__(self) -> None:
        self._runs: tuple[Run, ...] = ()
        self.indexed: dict[int, int] = {}  # by campaign: how many of its tasks
        self._finished: set[int] = set()
        self._finished_rows: dict[Run, int] = {}

    def add(self, runs: list[Run], counts: dict[int, int]) -> None:
        """Take in these runs, after which so many tasks of each campaign are indexed."""
        self.indexed |= counts
        self._finished -= counts.keys()  # a step's redo brings it back
        found = [*self._runs, *runs]
        small = sorted(filter(_may_merge, found), key=lambda run: -len(run.tasks))
        while len(small) > 1 and len(small[-2].tasks) <= 2 * len(small[-1].tasks):
            both = small.pop(-2), small.pop()
            run = _merge(list(both))
            self._finished_rows[run] = sum([self._finished_rows.pop(it, 0) for it in both])
            found = [it for it in found if it not in both] + [run]
            small += [run] * _may_merge(run)
        self._runs = tuple(found)

    def __copy__(self) -> "Readers":
        """Return an index for a thread to search, which no later task will join."""
        still = Readers()
        still._runs = self._runs
        return still

    def finished(self, campaign: int) -> None:
        """Note that the campaign will never read a file again."""
        self._finished.add(campaign)
        for run in [run for run in self._runs if campaign in run.members]:
            self._finished_rows[run] = self._finished_rows.get(run, 0) + run.members[campaign]
            if 2 * self._finished_rows[run] >= len(run.tasks):
                self._clean(run)

    def _clean(self, run: Run) -> None:
        gone, runs = self._finished & run.members.keys(), [r for r in self._runs if r is not run]
        del self._finished_rows[run]
        self._runs = (*runs, run.without(gone)) if len(gone) < len(run.members) else tuple(runs)
        for campaign in gone:
            if not any(campaign in other.members for other in runs):
                self._finished.remove(campaign)
                del self.indexed[campaign]

    def may_read(self, campaign: int, file: int) -> bool:
        """A campaign that is not in this index may read anything."""
        if campaign not in self.indexed:
            return True
        return any(reader == campaign for reader, _ in self.views(file))

    def counts(self, files: Ints) -> Ints:
        """Return how many readers each has."""
        counts = np.zeros(len(files), np.int64)
        for run in self._runs:
            counts += run.rows(files)[1]
        return counts

    def views(self, file: int) -> Iterator[tuple[int, Ints]]:
        """Yield the tasks that read a file, by campaign. Those of a large one are not copied."""
        for run in self._runs:
            start, end = run.row(file)
            if start < end:
                for campaign, its in _by_campaign(run, slice(start, end)):
                    yield campaign, run.tasks[start:end][its]

    def crowd(self, file: int) -> tuple[list[Pair], list[tuple[int, Ints]]]:
        """Return a wide file's readers: as pairs, and apart the tasks of campaigns that have many.

        Arrays would cost too much for each of thousands of campaigns, and pairs for millions.
        """
        few, many = list[Pair](), list[tuple[int, Ints]]()
        for run in self._runs:
            rows = slice(*run.row(file))
            campaigns, tasks = run.campaigns[rows], run.tasks[rows]
            if len(tasks) > WIDE_READERS and len(run.members) == 1:
                many.append((campaigns.item(0), tasks))
                continue
            if len(tasks) > WIDE_READERS:
                counts = np.diff(firsts := run_starts(campaigns), append=len(tasks))
                are_many = counts > WIDE_READERS
                for first, count in zip(firsts[are_many], counts[are_many], strict=True):
                    many.append((campaigns.item(first), tasks[first : first + count]))
                are_few = ~are_many.repeat(counts)
                campaigns, tasks = campaigns[are_few], tasks[are_few]
            few += zip(repeat(0), campaigns.tolist(), tasks.tolist())
        return few, many

    def costs(self, files: Ints) -> Ints:
        """Return for each the most readers that could have to be dealt with one by one."""
        costs = np.zeros(len(files), np.int64)
        for run in self._runs:
            costs += run.rows(files)[1].clip(max=WIDE_READERS * len(run.members))
        return costs

    def first_alike(self, files: Ints) -> Ints:
        """Return for each file the place where its run of files with the same readers begins."""
        begins = np.arange(len(files)) == 0
        for run in self._runs:
            starts, counts = run.rows(files)
            begins[1:] |= (counts[1:] != counts[:-1]) | (counts[1:] > WIDE_READERS)
            places = np.flatnonzero(~begins)
            own, before = (spans(starts[it], counts[places]) for it in (places, places - 1))
            differs = (run.tasks[own] != run.tasks[before]) | (
                run.campaigns[own] != run.campaigns[before]
            )
            begins[places.repeat(counts[places])[differs]] = True
        return np.maximum.accumulate(np.arange(len(files)) * begins)

    def pairs(self, files: list[int]) -> tuple[Iterable[Pair], list[int]]:
        """Return the readers of these files in their order, and apart the files that are wide."""
        if len(files) >= FEW_FILES:
            return self._many_pairs(np.array(files, np.int32))
        pairs, counts = list[Pair](), [0] * len(files)
        for run in self._runs:
            campaigns, tasks = run.campaign_at, run.task_at
            for place, (row, end) in enumerate(run.rows_of(files)):
                counts[place] += end - row
                if counts[place] > WIDE_READERS:
                    return self._many_pairs(np.array(files, np.int32))
                while row < end:
                    pairs.append((place, campaigns[row], tasks[row]))
                    row += 1
        pairs.sort(key=itemgetter(0))
        return pairs, []

    def _many_pairs(self, files: Ints) -> tuple[Iterable[Pair], list[int]]:
        found = [run.rows(files) for run in self._runs]
        wide = sum((counts for _, counts in found), np.zeros(len(files), np.int64)) > WIDE_READERS
        parts = [np.zeros((3, 0), np.int64)]
        for run, (starts, counts) in zip(self._runs, found, strict=True):
            if (counts := counts * ~wide).any():
                rows, places = spans(starts, counts), np.arange(len(files)).repeat(counts)
                parts.append(np.array([places, run.campaigns[rows], run.tasks[rows]]))
        table = np.concatenate(parts, axis=1)
        columns = table[:, table[0].argsort(kind="stable")].tolist()
        return zip(*columns, strict=True), files[wide].tolist()

    def of(self, files: Ints, most: int | None = None) -> Iterator[tuple[int, Ints, Ints]]:
        """Yield for each campaign the pairs of a file and a task that reads it, as two columns.

        With `most`, only so many of a file's readers in each campaign, spread evenly over them.
        """
        found: dict[int, list[tuple[Ints, Ints]]] = {}
        for run in self._runs:
            starts, counts = run.rows(files)
            if not len(read := counts.nonzero()[0]):
                continue
            starts, counts, its_files = starts[read], counts[read], files[read]
            if most is not None and len(run.members) > 1 and counts.max(initial=0) > most:
                starts, counts, its_files = _split_wide(run, starts, counts, its_files, most)
            rows, file = _spread(starts, counts, its_files, most)
            for campaign, its in _by_campaign(run, rows):
                found.setdefault(campaign, []).append((file[its], run.tasks[rows[its]]))
        for campaign, parts in sorted(found.items()):
            if len(parts) == 1:
                yield campaign, *parts[0]
            else:
                its_files, tasks = map(np.concatenate, zip(*parts, strict=True))
                yield campaign, its_files, tasks


def _spread(starts: Ints, counts: Ints, files: Ints, most: int | None) -> tuple[Ints, Ints]:
    """Return the rows of these stretches, or so many of each, with their files."""
    if (widest := counts.max()) == 1:
        return starts, files
    taken = counts if most is None else np.minimum(counts, most)
    rows = spans(np.zeros_like(starts), taken)
    if most is not None and widest > most:
        rows = rows * np.repeat(counts - 1, taken) // np.maximum(taken - 1, 1).repeat(taken)
    return rows + starts.repeat(taken), files.repeat(taken)


def _split_wide(run: Run, starts: Ints, counts: Ints, files: Ints, most: int) -> list[Ints]:
    """Split the rows of each file that has more than `most` into one stretch for each campaign."""
    wide = counts > most
    parts = [(starts[~wide], counts[~wide], files[~wide])]
    if len(few := np.flatnonzero(wide & (counts <= FEW_SPLIT))) > FEW_SPLIT:
        rows, its = spans(starts[few], counts[few]), few.repeat(counts[few])
        firsts = run_starts(its.astype(np.int64) << 32 | run.campaigns[rows])
        parts.append((rows[firsts], np.diff(firsts, append=len(rows)), files[its[firsts]]))
        wide[few] = False
    for start, count, file in zip(starts[wide], counts[wide], files[wide], strict=True):
        firsts = run_starts(run.campaigns[start : start + count])
        parts.append((start + firsts, np.diff(firsts, append=count), np.full(len(firsts), file)))
    return list(map(np.concatenate, zip(*parts, strict=True)))


def _by_campaign(run: Run, rows: Ints | slice) -> Iterator[tuple[int, Ints | slice]]:
    """Yield each campaign that has some of these rows, with their places among them."""
    if len(run.members) == 1:
        yield next(iter(run.members)), slice(None)
        return
    order = (campaigns := run.campaigns[rows]).argsort(kind="stable")
    starts = run_starts(campaigns := campaigns[order]).tolist()
    for start, end in zip(starts, [*starts[1:], len(order)], strict=True):
        yield campaigns.item(start), order[start:end]
