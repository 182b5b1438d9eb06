"""Forms a step's tasks from its parent's outputs, in the order in which those commit.

Only tasks are durable. Each leader finds again the outputs that wait for others of their dataset.
"""

from dataclasses import dataclass, field
from functools import partial

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.datasets import Datasets
from carousel.core.catalog.files import parts_of
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.steps import NONE, Column, Ints
from carousel.core.context import Context
from carousel.core.steps.listings import BATCH_OUTPUTS, Listings
from carousel.core.steps.selection import Selection, size_of

MAX_OPEN_TASKS = 100_000  # no more are formed ahead of the workers
SCAN_KEYS = 1 << 17
FIRST_LOOK_KEYS = 64
MAX_UNSORTED_KEYS = 1 << 14
GATHERED, PASSED = 1, 2  # an output is in a group; it has no file for this step


@dataclass(slots=True)
class _Group:
    """Outputs of one dataset that do not yet fill a task."""

    keys: list[int] = field(default_factory=list)
    files: int = 0
    size_bytes: int = 0


class _Datasets:
    """The parent's keys by dataset. Building this is slow and pure."""

    def __init__(self, datasets: Datasets, first_files: Ints) -> None:
        numbers = datasets.numbers(first_files)
        self.keys = np.argsort(numbers, kind="stable").astype(np.int32)
        counts = np.bincount(numbers)
        ends, present = np.cumsum(counts), np.flatnonzero(counts)
        spans = zip((ends - counts)[present].tolist(), ends[present].tolist(), strict=True)
        self.spans = dict(zip(map(datasets.names.__getitem__, present), spans, strict=True))


class Former:
    def __init__(
        self, context: Context, campaign: Campaign, step: Step, chooser: Selection, files: Listings
    ) -> None:
        self._context, self._campaign, self._step = context, campaign, step
        self._selection, self._listings = chooser, files
        self._versions = step.parent.versions
        self._seen = Column(np.uint8)  # by key: GATHERED, PASSED or 0
        self._arrived: list[int] = []  # keys of outputs that may be new
        self._cursor: int | None = 0  # the next key of a search for those that did not arrive
        self._search_again = self._reading = self.indexing = False
        self._groups: dict[str, _Group] = {}
        self._names = context.catalog.files.datasets  # by which those were gathered
        self._datasets: _Datasets | None = None
        self._awaited: dict[str, int] = {}  # by dataset: a place in its keys, all before it settled
        self._stirred: dict[str, None] = {}  # datasets that may be complete
        self._formed: list[tuple[list[int], int, int]] = []  # keys, pieces and size of each task
        self._above: Former | None = None  # the parent's, if that is a step too
        self._below: list[Former] = []
        self.newly_passed: list[int] = []
        self.passed = 0

    @property
    def gathered(self) -> int:
        return sum([len(group.keys) for group in self._groups.values()])

    @property
    def caught_up(self) -> bool:
        """Every valid output is in a task or a group, or was passed over."""
        return not (self._arrived or self._reading or self._search_again) and self._cursor is None

    @property
    def _full(self) -> bool:
        return self._step.keys - self._step.dissolved >= self._selection.most_tasks

    def follow(self, above: "Former") -> None:
        self._above = above
        above._below.append(self)

    @property
    def _parent_grows(self) -> bool:
        return bool(self._step.parent.facts.growing or self._step.parent.waiting)

    def passed_among(self, keys: Ints) -> Ints:
        return np.asarray(self._seen.reach(self._versions.count)[keys] == PASSED)

    def arrived(self, keys: list[int]) -> None:
        if len(self._arrived) < BATCH_OUTPUTS and len(keys) <= SCAN_KEYS:
            self._arrived += keys
        else:
            self._search_again = True

    def parent_changed(self) -> None:
        """Some of its tasks were given up, or taken up again."""
        self._awaited.clear()
        self._stir()

    def _stir(self) -> None:
        self._stirred = dict.fromkeys(self._groups)
        for former in self._below:
            former._stir()

    def superseded(self, keys: Ints) -> None:
        seen = self._seen.reach(self._versions.count)
        for part in parts_of(keys):
            self.passed -= int(np.count_nonzero(seen.take(part) == PASSED))
            seen[part] = 0
        self._scatter()

    def _scatter(self) -> None:
        """The outputs that wait in groups are gathered anew."""
        seen = self._seen.reach(self._versions.count)
        for group in self._groups.values():
            seen[group.keys] = 0
        self._groups.clear()
        self._search_again = True
        self.parent_changed()

    def released(self, keys: Ints) -> None:
        """The tasks that were to read these outputs have been dissolved."""
        self._seen.reach(self._versions.count)[keys] = 0
        self.arrived(keys.tolist())
        self.parent_changed()

    def flush(self) -> None:
        """Room is short, so the fullest groups become tasks as they are."""
        groups = sorted(self._groups, key=lambda name: -self._groups[name].size_bytes)
        for name in groups[: len(groups) // 2 + 1]:
            self._close(name)
        self._record()

    def advance(self) -> None:
        context, campaign, parent = self._context, self._campaign, self._step.parent
        if self._names is not context.catalog.files.datasets:
            self._names, self._datasets = context.catalog.files.datasets, None
            self._scatter()
        more = not all(member.ended for member in parent.family)
        if more and not (campaign.facts.growing or self._full):
            context.record(r.Growing(context.now, campaign.id, True))
            self._search_again = True
        if not campaign.facts.growing:
            self._cursor, self._search_again, self._arrived = None, False, []
            return
        if (
            not (self._full or self._reading)
            and campaign.facts.counts[TaskState.OPEN] < MAX_OPEN_TASKS
        ):
            self._take_in()
            if not (self.caught_up or self._reading):
                context.wake(context.now)
        last = not more and self.caught_up
        if last and not any(redo.left_undone for redo in parent.family[1:]):
            for name in list(self._groups):
                self._close(name)
        elif self._groups and (last or self._above or not self._parent_grows):
            self._close_complete(last)
        self._record()
        if self._full or (last and not self._groups):
            context.record(r.Growing(context.now, campaign.id, False))

    def _take_in(self) -> None:
        arrived, self._arrived = np.fromiter(dict.fromkeys(self._arrived), np.int32), []
        keys = self._new(arrived)
        if len(keys) < BATCH_OUTPUTS:  # or a steady stream of commits would starve the search
            found = self._search()
            keys = np.r_[found[~np.isin(found, keys)], keys] if len(found) else keys
        now = self._listings.at_hand(keys, np.ones(len(keys), np.int32), self._read)
        if now is None:
            self._reading, self._arrived = True, keys.tolist()
        elif len(keys):
            self._arrived = keys[~now].tolist()
            self._gather(keys[now])

    def _read(self) -> None:
        self._reading = False

    def _new(self, keys: Ints) -> Ints:
        unseen = self._seen.reach(self._versions.count)[keys] == 0
        keys = keys[unseen & (self._step.first_readers(keys) == NONE)]
        return np.asarray(keys[self._versions.states(keys) == TaskState.COMMITTED])

    def _search(self) -> Ints:
        if self._cursor is None:
            if not self._search_again:
                return np.zeros(0, np.int32)
            self._cursor, self._search_again = 0, False
        end = min(self._cursor + SCAN_KEYS, self._versions.count)
        keys = self._new(np.arange(self._cursor, end, dtype=np.int32))
        end = int(keys[BATCH_OUTPUTS]) if len(keys) > BATCH_OUTPUTS else end
        self._cursor = end if end < self._versions.count else None
        return keys[:BATCH_OUTPUTS]

    def _gather(self, keys: Ints) -> None:
        selection, known, seen = (
            self._selection,
            self._listings.known,
            self._seen.reach(self._versions.count),
        )
        names = [""] * len(keys)
        if selection.most_files > 1:
            first_files = self._versions.first_files(keys).tolist()
            names = self._context.catalog.files.datasets.take(first_files)
        for key, name in zip(keys.tolist(), names, strict=True):
            chosen = selection.of(known[key])
            files, size_bytes = len(chosen), size_of(chosen)
            self._stirred[name] = None
            if not files:
                seen[key], self.passed = PASSED, self.passed + 1
                self.newly_passed.append(key)
                del known[key]
            elif not selection.fits(files, size_bytes):
                parts = selection.split(chosen)
                self._formed += [([key], len(parts), size_of(part)) for part in parts]
                seen[key] = GATHERED
            else:
                seen[key] = GATHERED
                self._add(name, key, files, size_bytes)
        for former in self._below if self.newly_passed else ():
            former._stir()

    def _add(self, name: str, key: int, files: int, size_bytes: int) -> None:
        selection, group = self._selection, self._groups.get(name)
        if group and not selection.fits(group.files + files, group.size_bytes + size_bytes):
            self._close(name)
            group = None
        if group is None:
            group = self._groups[name] = _Group()
        group.keys.append(key)
        group.files, group.size_bytes = group.files + files, group.size_bytes + size_bytes
        if group.files >= selection.most_files or group.size_bytes >= selection.most_bytes:
            self._close(name)

    def _close(self, name: str) -> None:
        group = self._groups.pop(name)
        self._formed.append((sorted(group.keys), 1, group.size_bytes))

    def _close_complete(self, last: bool) -> None:
        """A dataset's last task need not wait for the end of the parent."""
        stirred, self._stirred = self._stirred, {}
        for name in stirred:
            if (
                name in self._groups
                and (last or self._parent_has_all(name))
                and self._has_seen(name)
            ):
                self._close(name)

    def _parent_has_all(self, name: str) -> bool:
        """Whether the parent will get no further task of this dataset."""
        above = self._above
        if not (self._parent_grows and above):
            return not self._parent_grows
        return name not in above._groups and above._parent_has_all(name) and above._has_seen(name)

    def _index(self) -> _Datasets | None:
        """Give the parent's keys by dataset, but for a few of the newest, or have them sorted."""
        count = self._versions.count
        if self._datasets and count - len(self._datasets.keys) <= MAX_UNSORTED_KEYS:
            return self._datasets
        if not self.indexing:
            self.indexing, versions, names = True, self._versions, self._names
            self._context.run(
                lambda: _Datasets(names, versions.first_files(np.arange(count, dtype=np.int32))),
                partial(self._indexed, self._names),
            )
        return None

    def _indexed(self, names: Datasets, datasets: _Datasets) -> None:
        self._datasets, self.indexing = datasets if names is self._names else None, False
        self.parent_changed()

    def _has_seen(self, name: str) -> bool:
        """Whether no output of this dataset is still to come from the parent's present tasks."""
        if not (datasets := self._index()):
            return False
        start, end = datasets.spans.get(name, (0, 0))
        at, look = self._awaited.get(name, start), FIRST_LOOK_KEYS
        seen = self._seen.reach(self._versions.count)
        if name in self._awaited and at < end and not seen[datasets.keys[at]]:
            return False
        while at < end:
            if (due := self._due(datasets.keys[at : min(at + look, end)])).any():
                self._awaited[name] = at + int(due.argmax())
                return False
            at, look = at + look, min(4 * look, SCAN_KEYS)
        self._awaited[name] = end
        newest = np.arange(len(datasets.keys), self._versions.count, dtype=np.int32)
        files = self._versions.first_files(newest[self._due(newest)])
        return name not in self._names.take(files.tolist())

    def _due(self, keys: Ints) -> NDArray[np.bool_]:
        unseen = self._seen.reach(self._versions.count)[keys] == 0
        unread = unseen & (self._step.first_readers(keys) == NONE)
        return np.asarray(unread & ~self._versions.given_up(keys))

    def _record(self) -> None:
        formed, self._formed = self._formed, []
        most = max(self._selection.most_tasks - self._step.keys + self._step.dissolved, 0)
        while 0 < most < len(formed) and formed[most][0] == formed[most - 1][0]:
            most += 1  # the pieces of one output are formed together
        if formed := formed[:most]:
            keys, pieces, sizes = zip(*formed, strict=True)
            counts, sources = [len(its) for its in keys], [key for its in keys for key in its]
            columns = r.pack(counts), r.pack(sources), r.pack(pieces)
            context, size_column = self._context, np.array(sizes, "<i8").tobytes()
            context.record(r.TasksFormed(context.now, self._campaign.id, *columns, size_column))
