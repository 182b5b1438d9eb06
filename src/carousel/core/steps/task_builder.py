"""Forms a step's tasks from its parent's outputs, in the order in which those commit.

A group of `group_by` gets one task, unless its owner has set a limit. If one task cannot take it,
the group gets none, and `blocks/steps.py` tells the owner.

Only tasks are durable. Each leader finds again the outputs that wait for others of their group.

After a retry or a redo of the parent, a group of `group_by` can gain outputs when it has a task
already. That task is then dissolved, so that one task reads the whole group as in a first run.
If its owner had abandoned it, the new one is abandoned too.
A whole group that lacks outputs which nobody has given up gets a deferred task, so that its
result does not pass for the total.
A group that an earlier release split is joined likewise, when its step next comes to its end.
"""

import math
from array import array
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.claims import passes_through
from carousel.core.catalog.files import parts_of
from carousel.core.catalog.history import may_have_come_back
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.steps import COMPLETE, CUT, NONE, UNTOLD, Column, Ints, ranges
from carousel.core.catalog.succession import cut_short, dropped_out
from carousel.core.catalog.task_datasets import TaskDatasets
from carousel.core.catalog.trials import without_output
from carousel.core.context import Context
from carousel.core.plan.demand import distinct
from carousel.core.steps import cascade
from carousel.core.steps.listings import BATCH_FILES, BATCH_OUTPUTS, Listings
from carousel.core.steps.matches import Matches
from carousel.core.steps.selection import Selection, size_of

MAX_OPEN_TASKS = 100_000  # no more are formed ahead of the workers
SCAN_KEYS = 1 << 17
FIRST_LOOK_KEYS = 64
HOLD_AFTER_S = 15.0  # of a lack of room. The nodes may still report more, or excuse some outputs
MAX_UNSORTED_KEYS = 1 << 14
GATHERED, PASSED = 1, 2  # an output is in a group; it has no file for this step
FILE_BITS = 31
WIDTHS = {"input": 1, "dataset": 1 << FILE_BITS, "all": 1 << 62}  # of a span, by `group_by`

Span = range  # the labels of the outputs that may share a task


@dataclass(slots=True)
class _Group:
    """Outputs of one span that do not yet fill a task."""

    keys: "array[int]" = field(default_factory=lambda: array("i"))
    files: int = 0
    size_bytes: int = 0


def first_labels(datasets: Ints, first_files: Ints, group_by: str) -> Ints:
    """Return the first label of each output's span. Labels sort by the number of the dataset, and
    then by the first file on tape. A span of "input" has one label.
    """
    labels = datasets.astype(np.int64) << FILE_BITS | first_files
    return np.asarray(labels - labels % WIDTHS[group_by])


def _labels(datasets: TaskDatasets, root: Campaign, keys: Ints, group_by: str = "input") -> Ints:
    return first_labels(datasets.numbers(root, keys), root.versions.first_files(keys), group_by)


class _Index:
    """The parent's keys in the order of their labels. Building this is slow and pure."""

    def __init__(self, labels: Ints) -> None:
        self.keys = np.argsort(labels, kind="stable").astype(np.int32)
        self.labels = labels[self.keys]


class StepTaskBuilder:
    def __init__(
        self, context: Context, campaign: Campaign, step: Step, chooser: Selection, files: Listings
    ) -> None:
        self._context, self._campaign, self._step = context, campaign, step
        self._selection, self._listings = chooser, files
        self._versions = step.parent.versions
        self.matches = Matches(context, campaign, chooser, files)
        self._in_doubt = False  # of a pattern, so that all outputs wait in groups
        self._seen = Column(np.uint8)  # by key: GATHERED, PASSED or 0
        self._arrived: list[int] = []  # keys of outputs that may be new
        self._cursor: int | None = 0  # the next key of a search for those that did not arrive
        self._search_again = self._reading = self.indexing = False
        self._groups: dict[Span, _Group] = {}
        self._datasets = TaskDatasets.of(campaign, context.catalog.files.datasets)  # of those
        self._sorted: _Index | None = None
        self._unsorted: dict[int, Ints] = {}  # by mark, for one look: labels due of the newer keys
        # By span and mark: a place in the index, before which all have reached that mark.
        self._awaited: dict[tuple[Span, int], int] = {}
        self._dirty: dict[Span, None] = {}  # groups that may be complete
        self._split: list[Span] | None = None  # see `_split_spans`; None until it is asked
        self._formed: list[tuple[list[int], int, int, int]] = []  # keys, pieces, size and closure
        self._above: StepTaskBuilder | None = None  # the parent's, if that is a step too
        self._below: list[StepTaskBuilder] = []
        self.newly_passed: list[int] = []
        self.passed = 0
        self._oversized: dict[Span, None] = {}  # groups that must be whole, and exceed one task
        self.has_all = False  # the parent has ended, and all its outputs have been looked at
        self.short_since = math.inf  # since when its groups' outputs have left the parent no room
        # Release 0.5.0 cut groups unasked. A step in which it did so ends as it began.
        self.was_cut_unasked = not self._has_leave_to_cut and CUT in step.closure.values

    @property
    def _has_leave_to_cut(self) -> bool:
        return self._selection.has_limit or not self._selection.whole_groups

    @property
    def may_cut(self) -> bool:
        """Say whether a group may get several tasks."""
        return (self._has_leave_to_cut or self.was_cut_unasked) and not self._in_doubt

    @property
    def oversized(self) -> int:
        """Count the groups that get no task, because they have too many files for one."""
        return len(self._oversized)

    @property
    def lacks_room(self) -> bool:
        """Say whether outputs that wait for the rest of their groups have stopped the parent."""
        parent = self._step.parent
        is_paced = passes_through(parent) and not all(member.ended for member in parent.family)
        return is_paced and self._context.now >= self.short_since + HOLD_AFTER_S

    def oversized_example(self) -> str:
        """Name the dataset or the input of one such group. The group "all" has no name."""
        label, group_by = next(iter(self._oversized)).start, self._selection.group_by
        if group_by == "input":
            return self._context.catalog.files.names[label % (1 << FILE_BITS)]
        return self._datasets.names[label >> FILE_BITS] if group_by == "dataset" else ""

    @property
    def gathered(self) -> int:
        return sum([len(group.keys) for group in self._groups.values()])

    @property
    def caught_up(self) -> bool:
        """Every valid output is in a task or a group, or was passed over."""
        return not (self._arrived or self._reading or self._search_again) and self._cursor is None

    @property
    def _full(self) -> bool:
        step = self._step
        return bool(step.raw) or step.keys - step.dissolved >= self._selection.most_tasks

    def follow(self, above: "StepTaskBuilder") -> None:
        self._above = above
        above._below.append(self)

    @property
    def _parent_grows(self) -> bool:
        return bool(self._step.parent.facts.growing or self._step.parent.waiting)

    def passed_among(self, keys: Ints) -> Ints:
        return np.asarray(self._seen.reach(self._versions.count)[keys] == PASSED)

    def wanted_among(self, keys: Ints) -> Ints:
        """Say which of these outputs are in no task yet, and may come to be read."""
        seen = self._seen.reach(self._versions.count)[keys]
        wanted = seen == GATHERED if self._campaign.is_sample else seen != PASSED
        unread = self._step.first_readers(keys) == NONE
        return np.asarray(wanted & unread & self._campaign.facts.growing)

    def arrived(self, keys: list[int]) -> None:
        if len(self._arrived) < BATCH_OUTPUTS and len(keys) <= SCAN_KEYS:
            self._arrived += keys
        else:
            self._search_again = True

    def parent_changed(self) -> None:
        """Some of its tasks were given up, or taken up again."""
        self._awaited.clear()
        most = self._selection.most_files  # `_finish` finds those that have tasks again
        self._oversized = {
            span: None
            for span in self._oversized
            if span in self._groups and self._groups[span].files > most
        }
        self._mark_dirty()

    def _mark_dirty(self) -> None:
        self._dirty = dict.fromkeys(self._groups)
        for builder in self._below:
            builder._mark_dirty()

    def superseded(self, keys: Ints) -> None:
        seen = self._seen.reach(self._versions.count)
        for part in parts_of(keys):
            self.passed -= int(np.count_nonzero(seen.take(part) == PASSED))
            seen[part] = 0
        self.matches.configure()  # only these outputs may have matched a pattern
        self._scatter()

    def _scatter(self) -> None:
        """The outputs that wait in groups are gathered anew."""
        seen = self._seen.reach(self._versions.count)
        for group in self._groups.values():
            seen[group.keys] = 0
        self._groups.clear()
        self._search_again, self.has_all = True, False
        self.parent_changed()

    def released(self, keys: Ints) -> None:
        """The tasks that were to read these outputs have been dissolved."""
        self._seen.reach(self._versions.count)[keys] = 0
        self.arrived(keys.tolist())
        self.parent_changed()

    def flush(self) -> None:
        """Room is short, so the fullest groups become tasks as they are, if they may be cut."""
        if not self.may_cut:
            return
        groups = sorted(self._groups, key=lambda span: -self._groups[span].size_bytes)
        for span in groups[: len(groups) // 2 + 1]:
            self._close(span, CUT)
        self._record()

    def advance(self) -> None:
        context, campaign, parent = self._context, self._campaign, self._step.parent
        if self._datasets.inventory is not context.catalog.files.datasets:
            self._datasets = TaskDatasets.of(campaign, context.catalog.files.datasets)
            self._sorted, self._split = None, None
            self._scatter()
        if (reading := campaign.spec.outputs_of) and reading is not self._selection.reading:
            self._selection.configure(reading)  # its owner may have amended the rules
            self.matches.configure()
            self._scatter()
        if self._split is None and not campaign.ended:
            self._split = self._split_spans()
        more = not all(member.ended for member in parent.family)
        self.matches.advance(parent, parent_has_ended=not more)
        if self._in_doubt != bool(self.matches.unmatched):
            self._in_doubt = not self._in_doubt
            self._scatter()
        may_start = not (campaign.facts.growing or self._full or cascade.spent(campaign))
        if (more or self._split) and may_start:
            context.record(r.Growing(context.now, campaign.id, True))
            self._search_again = True
        if not campaign.facts.growing:
            self._cursor, self._search_again, self._arrived = None, False, []
            return
        if self.matches.searching:
            return
        if (
            not (self._full or self._reading)
            and campaign.facts.counts[TaskState.OPEN] < MAX_OPEN_TASKS
        ):
            self._take_in()
            if not (self.caught_up or self._reading):
                context.wake(context.now)
        last = self.has_all = not more and self.caught_up
        if self._in_doubt:
            return
        if last and not any(redo.left_undone for redo in parent.family[1:]):
            self._groups = {span: _Group() for span in self._split or ()} | self._groups
            self._finish(list(self._groups))
        elif self._groups:
            self._finish(self._complete(last))
            if campaign.on_trial and self.may_cut and self._has_all_of_the_trial(self._selection):
                for span in list(self._groups):
                    self._close(span, CUT)
        if last and self._split:
            self._split = []
        self._record()
        if self._full or (last and not self._groups):
            context.record(r.Growing(context.now, campaign.id, False))

    def _has_all_of_the_trial(self, cutter: Selection) -> bool:
        """Say whether no further output will come before approval, and each has been looked at.

        A failed task may be retried, so the rest of its group waits for it.
        """
        makers = self._step.parent.family
        if any(it.facts.counts[TaskState.OPEN] or it.facts.half_redone for it in makers):
            return False
        is_idle = self.caught_up and not (self.indexing or (self._groups and self._dirty))
        if not is_idle:
            return False
        is_held = any(it.facts.counts[TaskState.HELD] for it in makers if not it.ended)  # quick
        if cutter.reading.group_by and (is_held or without_output(self._step.parent)):
            return False
        return not self._above or self._above._has_all_of_the_trial(cutter)

    def _take_in(self) -> None:
        arrived, self._arrived = np.fromiter(dict.fromkeys(self._arrived), np.int32), []
        keys = self._new(arrived)
        if len(keys) < BATCH_OUTPUTS:  # or a steady stream of commits would starve the search
            found = self._search()
            keys = np.r_[found[~np.isin(found, keys)], keys] if len(found) else keys
        now = self._listings.at_hand(keys, np.ones(len(keys), np.int32), self._read, self._ahead)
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

    def _ahead(self) -> Ints:
        """Return the outputs that the search will find next, enough to fill a look."""
        first = self._versions.count if self._cursor is None else self._cursor
        end = min(first + SCAN_KEYS, self._versions.count)
        return self._new(np.arange(first, end, dtype=np.int32))[:BATCH_FILES]

    def _gather(self, keys: Ints) -> None:
        selection, known, seen = (
            self._selection,
            self._listings.known,
            self._seen.reach(self._versions.count),
        )
        width, starts = WIDTHS[selection.group_by], [0] * len(keys)
        if selection.most_files > 1 or not self.may_cut:
            starts = _labels(self._datasets, self._step.parent, keys, selection.group_by).tolist()
        for key, start in zip(keys.tolist(), starts, strict=True):
            span = range(start, start + width)
            chosen = selection.of(known[key])
            files, size_bytes = len(chosen), size_of(chosen)
            self._dirty[span] = None
            if not files:
                seen[key], self.passed = PASSED, self.passed + 1
                self.newly_passed.append(key)
                del known[key]
            elif self.may_cut and not selection.fits(files, size_bytes):
                parts = selection.split(chosen)
                self._formed += [([key], len(parts), size_of(part), CUT) for part in parts]
                seen[key] = GATHERED
            else:
                seen[key] = GATHERED
                self._add(span, key, files, size_bytes)
        for builder in self._below if self.newly_passed else ():
            builder._mark_dirty()

    def _add(self, span: Span, key: int, files: int, size_bytes: int) -> None:
        selection, group, cuts = self._selection, self._groups.get(span), self.may_cut
        if (
            cuts
            and group
            and not selection.fits(group.files + files, group.size_bytes + size_bytes)
        ):
            self._close(span, CUT)
            group = None
        if group is None:
            group = self._groups[span] = _Group()
        group.keys.append(key)
        group.files, group.size_bytes = group.files + files, group.size_bytes + size_bytes
        is_full = group.files >= selection.most_files or group.size_bytes >= selection.most_bytes
        if cuts and is_full:
            self._close(span, CUT)
        elif group.files > selection.most_files:
            self._oversized[span] = None

    def _close(self, span: Span, closure: int) -> None:
        if (group := self._groups.pop(span)).keys:
            self._formed.append((sorted(group.keys), 1, group.size_bytes, closure))

    def _finish(self, spans: list[Span]) -> None:
        """Give these groups their last tasks, or first take back the tasks that they have."""
        spans = [span for span in spans if span not in self._oversized]
        earlier: dict[int, list[int]] = {}
        if spans and self._selection.whole_groups and self._step.keys > self._step.dissolved:
            if not (index := self._index()):
                return
            self._record()
            earlier = self._uncut_tasks(index, spans)
        fitting = self._weigh([span for span in spans if span.start in earlier], earlier)
        outgrown: list[int] = []
        lacking = self._lacking(spans)
        for span in spans:
            tasks = earlier.get(span.start, [])
            abandoned = self._campaign.state[self._step.row.values[tasks]] == TaskState.ABANDONED
            if tasks and span not in fitting:
                self._dirty[span] = None
            elif tasks and self._groups[span].keys and not (fitting[span] or self.may_cut):
                self._oversized[span] = None
            elif len(tasks) + bool(self._groups[span].keys) < 2 or not fitting[span]:
                if span in lacking and self._groups[span].keys:
                    self._hold_apart(span, lacking[span])
                else:
                    self._close(span, COMPLETE)
            elif abandoned.all():
                self._join_abandoned(span, np.array(tasks))
            elif abandoned.any():
                self._hold_apart(span, "and another part was abandoned")
            elif cascade.irreplaceable(self._context, self._campaign, np.array(tasks)):
                self._hold_apart(span, "whose results could not be made again")
            else:
                outgrown += tasks
        if outgrown:
            context, campaign, keys = self._context, self._campaign, np.sort(outgrown)
            list(cascade.supersede(context, [(campaign, keys)], "a larger group", remakes=False))
            self._dissolve(keys)

    def _lacking(self, spans: list[Span]) -> dict[Span, str]:
        """Return the groups that are to be read whole and cannot be, each with the cause."""
        if self.may_cut or not spans:
            return {}
        if cancelled := cut_short(self._campaign):
            return dict.fromkeys(spans, f"since {cancelled.name} was cancelled")
        found: dict[Span, str] = {}
        builder: StepTaskBuilder | None = self
        while builder:
            if len(keys := builder.dropped_out()):
                parent, group_by = builder._step.parent, self._selection.group_by
                firsts = _labels(self._datasets, parent, keys, group_by)
                why = (
                    f"since outputs of {parent.name} now have no file for {builder._campaign.name}"
                )
                lack = np.isin([span.start for span in spans], firsts)
                found |= dict.fromkeys(compress(spans, lack), why)
            builder = builder._above
        return found

    def dropped_out(self) -> Ints:
        """Return the parent's outputs that the step once read, and now finds no file in."""
        keys = dropped_out(self._campaign)
        return keys[self.passed_among(keys)] if self._campaign.facts.growing else keys

    def _dissolve(self, tasks: Ints) -> None:
        why = f"their groups have gained outputs of {self._step.parent.name}"
        rows = self._step.row.values[tasks]
        cascade.dissolve(self._context, self._campaign, self._step, rows, why)

    def _join_abandoned(self, span: Span, tasks: Ints) -> None:
        """Give the whole group one task, which is abandoned like those that it replaces. That is
        done in one step, so no leader finds the outputs without a task.
        """
        group, keys = self._groups[span], self._step.sources_of(tasks)[0]
        group.keys.extend(keys[~self._versions.given_up(keys)].tolist())
        group.size_bytes += int(self._step.size.values[tasks].sum())
        self._dissolve(tasks)
        why = "their groups were abandoned before they gained outputs"
        self._close_as(span, TaskState.ABANDONED, why)

    def _hold_apart(self, span: Span, why: str) -> None:
        """The group's task can read only a part of it, and so runs only if its owner asks."""
        self._close_as(span, TaskState.DEFERRED, f"each has only a part of its group, {why}")

    def _close_as(self, span: Span, state: TaskState, why: str) -> None:
        self._record()
        self._close(span, COMPLETE)
        first = self._step.count
        self._record()
        if len(rows := np.arange(first, self._step.count)):
            self._context.set_tasks(self._campaign.id, rows, state, why)

    def _uncut_tasks(self, index: _Index, spans: list[Span]) -> dict[int, list[int]]:
        """Return the spans' tasks by first label, but for spans that were rightly cut in parts."""
        step, group_by = self._step, self._selection.group_by
        firsts = np.array([span.start for span in spans])
        starts, ends = index.labels.searchsorted([firsts, firsts + WIDTHS[group_by]])
        newest = np.arange(len(index.keys), self._versions.count, dtype=np.int32)
        tasks = step.first_readers(np.r_[index.keys[ranges(starts, ends - starts)], newest])
        tasks = distinct(tasks[tasks != NONE])
        labels = _labels(self._datasets, self._campaign, tasks, group_by)
        closures = step.closure.values[tasks]
        cut = (closures == UNTOLD) & passes_through(step.parent)  # for lack of room, maybe
        if cut.any() and may_have_come_back(step.parent):  # an only task may pass for the whole
            _, span, parts = np.unique(labels, return_inverse=True, return_counts=True)
            cut &= parts[span] > 1
        cut |= closures == CUT
        uncut, found = np.isin(labels, firsts) & ~np.isin(labels, labels[cut]), defaultdict(list)
        for label, task in zip(labels[uncut].tolist(), tasks[uncut].tolist(), strict=True):
            found[label].append(task)
        return found

    def _weigh(self, spans: list[Span], tasks: dict[int, list[int]]) -> dict[Span, bool]:
        """Say for a batch of these spans whether one task has room for their groups, and for all
        that their tasks read. The rest are for a later look.
        """
        if self._reading or not spans:
            return {}
        read: dict[Span, Ints] = {}
        for span in spans[:BATCH_OUTPUTS]:
            keys = self._step.sources_of(np.array(tasks[span.start]))[0]
            read[span] = keys[self._versions.states(keys) == TaskState.COMMITTED]
        counts = np.array([len(keys) for keys in read.values()])
        all_keys, known = np.concatenate(list(read.values())), counts == 0
        if (now := self._listings.at_hand(all_keys, counts[~known], self._read)) is None:
            self._reading = True
            return {}
        known[~known], fitting = now, {}
        for span in compress(read, known):
            group, commits = self._groups[span], self._listings.known
            its = [one for key in read[span].tolist() for one in self._selection.of(commits[key])]
            files, size_bytes = group.files + len(its), group.size_bytes + size_of(its)
            fitting[span] = self._selection.fits(files, size_bytes)
        self._context.wake(self._context.now)
        return fitting

    def _split_spans(self) -> list[Span]:
        """Return the spans to which a release before format 3 may have given too many tasks."""
        step, selection = self._step, self._selection
        if step.raw or not selection.whole_groups or passes_through(step.parent):
            return []
        tasks = np.flatnonzero((step.closure.values == UNTOLD) & ~step.is_dissolved.values)
        if len(tasks) < 2:
            return []
        labels = _labels(self._datasets, self._campaign, tasks, selection.group_by)
        width = WIDTHS[selection.group_by]
        firsts, span, parts = np.unique(labels, return_inverse=True, return_counts=True)
        few = np.bincount(span, np.diff(step.starts.values)[tasks]) <= selection.most_files
        small = np.bincount(span, step.size.values[tasks]) <= selection.most_bytes
        return [range(first, first + width) for first in firsts[(parts > 1) & few & small].tolist()]

    def _complete(self, last: bool) -> list[Span]:
        """Return the groups that need not wait for the end of the parent."""
        dirty, self._dirty = self._dirty, {}
        builder: StepTaskBuilder | None = self
        while builder:
            builder._unsorted, builder = {}, builder._above
        waiting = self._still_waiting(dirty)
        return [
            span
            for span in dirty
            if span in self._groups and (last or self._parent_has_all(span))
            if span not in waiting and self._has_reached(span, GATHERED)
        ]

    def _still_waiting(self, spans: Iterable[Span]) -> set[Span]:
        """Return those for which the output that they lacked at the last look is still due."""
        index, places = self._sorted, dict[Span, int]()
        if not index or self._versions.count - len(index.keys) > MAX_UNSORTED_KEYS:
            return set()
        for span in spans:
            at = self._awaited.get((span, GATHERED), len(index.keys))
            if at < len(index.keys) and index.labels.item(at) < span.stop:
                places[span] = at
        due = self._due(index.keys[list(places.values())], GATHERED) if places else ()
        return set(compress(places, due))

    def _parent_has_all(self, span: Span) -> bool:
        """Say whether the parent will get no further task with these labels."""
        if not self._parent_grows:
            return True
        if above := self._above:
            same_labels = above._datasets.source is self._datasets.source
            return same_labels and above._parent_has_all(span) and above._has_reached(span, PASSED)
        return len(span) == 1  # an open campaign takes each file in only once

    def _index(self) -> _Index | None:
        """Give the parent's keys by label, but for a few of the newest, or have them sorted."""
        count = self._versions.count
        if self._sorted and count - len(self._sorted.keys) <= MAX_UNSORTED_KEYS:
            return self._sorted
        if not self.indexing:
            self.indexing, parent, datasets = True, self._step.parent, self._datasets
            self._context.run(
                lambda: _Index(_labels(datasets, parent, np.arange(count, dtype=np.int32))),
                partial(self._indexed, datasets),
            )
        return None

    def _indexed(self, datasets: TaskDatasets, index: _Index) -> None:
        self._sorted, self.indexing = index if datasets is self._datasets else None, False
        self.parent_changed()

    def _has_reached(self, span: Span, mark: int) -> bool:
        """Say whether each of the parent's present tasks with these labels is in a task here, was
        given up, or has at least this mark.
        """
        if not (index := self._index()):
            return False
        start, end = index.labels.searchsorted([span.start, span.stop]).tolist()
        at, look = self._awaited.get((span, mark), start), FIRST_LOOK_KEYS
        while at < end and not (due := self._due(index.keys[at:end][:look], mark)).any():
            at, look = at + look, min(4 * look, SCAN_KEYS)
        if end - start > FIRST_LOOK_KEYS:
            self._awaited[span, mark] = at + int(due.argmax()) if at < end else end
        if at < end or len(index.keys) == self._versions.count:
            return bool(at >= end)
        if mark not in self._unsorted:
            newest = np.arange(len(index.keys), self._versions.count, dtype=np.int32)
            due_keys = newest[self._due(newest, mark)]
            self._unsorted[mark] = np.sort(_labels(self._datasets, self._step.parent, due_keys))
        start, end = self._unsorted[mark].searchsorted([span.start, span.stop]).tolist()
        return bool(start == end)

    def _due(self, keys: Ints, mark: int) -> NDArray[np.bool_]:
        unseen = self._seen.reach(self._versions.count)[keys] < mark
        unread = unseen & (self._step.first_readers(keys) == NONE)
        return np.asarray(unread & ~self._versions.given_up(keys) if unread.any() else unread)

    def _record(self) -> None:
        formed, self._formed = self._formed, []
        most = max(self._selection.most_tasks - self._step.keys + self._step.dissolved, 0)
        while 0 < most < len(formed) and formed[most][0] == formed[most - 1][0]:
            most += 1  # the pieces of one output are formed together
        if formed := formed[:most]:
            keys, pieces, sizes, closures = zip(*formed, strict=True)
            counts, sources = [len(its) for its in keys], [key for its in keys for key in its]
            columns = r.pack(counts), r.pack(sources), r.pack(pieces)
            context, rest = self._context, (np.array(sizes, "<i8").tobytes(), bytes(closures))
            context.record(r.TasksFormed(context.now, self._campaign.id, *columns, *rest))
