"""Finds the files that a sweep may open in a batch.

A file is *plain* if it is all that each of its readers lacks. To book it then opens those tasks and
pins nothing, however many shared inputs they have. So it changes no other task's answer.
"""

from dataclasses import dataclass

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.campaign import LAST_CLAIMING
from carousel.core.catalog.steps import NONE
from carousel.core.plan.demand import Flags, Ints
from carousel.core.recall.steering.books import MAX_OWNERS, Books
from carousel.core.recall.steering.needs import WAITING, Need
from carousel.core.tasks.queues import TaskQueues

FEW_READERS = 16  # of one file, in a campaign whose tasks have one input
FEW_INPUTS = 16  # of a task


@dataclass(frozen=True, slots=True)
class Claims:
    """Who reads each of a run of plain files."""

    sets: Ints  # by file: the number of its set of claimants
    owners: dict[int, list[Need]]  # those sets
    tasks: dict[Need, Ints]  # for each linked campaign, by file: its reader, or NONE


class PlainFiles:
    def __init__(self, buffer: Buffer, queues: TaskQueues, books: Books) -> None:
        self._buffer, self._queues, self._books = buffer, queues, books

    def may_be_plain(self, need: Need | None, task: int, file: int) -> bool:
        """Take a quick look at one reader, since a batch that fails costs as much as ten files."""
        if not need or self._books.is_booked(file):
            return False
        if not need.linked:
            return True
        inputs = need.queue.campaign.inputs(task)
        return len(inputs) <= FEW_INPUTS and self._books.unbooked(inputs) == [file]

    def claims(self, files: Ints) -> Claims:
        """Look at these distinct files, none of them booked, up to the first that is not plain."""
        if readers := self._queues.readers:
            files = files[: np.r_[readers.costs(files) >= FEW_READERS * MAX_OWNERS, True].argmax()]
        order, count, linked = files.argsort(), len(files), dict[Need, Ints]()
        sets, needs, ascending = np.zeros(count, np.int64), list[Need](), files[order]
        for campaign, its, tasks in readers.of(ascending, FEW_READERS) if readers else ():
            if not (need := self._books.needs.get(campaign)):
                continue
            places, most = order[ascending.searchsorted(its)], 1 if need.linked else FEW_READERS - 1
            if len(needs) == MAX_OWNERS:
                count = min(count, int(places.min()))
                continue
            if len(places) > most and (crowded := np.bincount(places) > most).any():
                count = min(count, int(crowded.argmax()))
            claims = (need.queue.campaign.state[tasks] <= LAST_CLAIMING) & (places < count)
            places = places[claims]
            if need.linked and len(places):
                lack_one = self._lack_only(need, tasks := tasks[claims], its[claims])
                count = int(places[~lack_one].min(initial=count))
                linked[need] = np.full(len(files), NONE, np.int32)
                linked[need][places] = tasks
            sets[places] |= 1 << len(needs)
            needs.append(need)
        numbers = set(sets[:count].tolist())
        owners = {n: [it for bit, it in enumerate(needs) if n >> bit & 1] for n in numbers}
        return Claims(sets[:count], owners, linked)

    def _lack_only(self, need: Need, tasks: Ints, files: Ints) -> Flags:
        """Return for each task whether it is unopened, and has all but its file booked."""
        batch, owed = need.queue.campaign.tasks, self._books.owed_on
        counts = batch.offsets[tasks + 1] - batch.offsets[tasks]
        passes = (need.marks_of(tasks) == WAITING) & (counts <= FEW_INPUTS)
        if not need.index or need.index.series is not None:
            passes[:] = False
        rows = np.flatnonzero(passes)
        inputs, rows = batch.inputs_of(tasks[rows]), rows.repeat(counts[rows])
        absent = np.flatnonzero(~self._buffer.counted[inputs] & (inputs != files[rows]))
        if len(absent):
            is_owed = np.fromiter(map(owed.__contains__, inputs[absent].tolist()), np.bool_)
            passes[rows[absent[~is_owed]]] = False
        return np.asarray(passes)
