"""Tells the manifests what became of a campaign's outputs, and removes those that are collected.

It takes one batch at a time: it looks the outputs up, has their successors held, and posts their
entries. Only once their tombstones are at the destination does it decide the removal of any files.
The batch's `Hold` carries that decision out.

A path with `{dataset}` may have changed since its delivery. For those, each `collect` begins with a
pass over the manifests, which removes the files that they list at any other path. A campaign that
has come back to a place makes such a pass too, to learn which of its outputs are there.
"""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import compress

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.succession import unvouched
from carousel.core.context import Context
from carousel.core.interface import Commit, Lookup
from carousel.core.outputs.delivery import delivery_items
from carousel.core.outputs.delivery.holds import Hold, Holds
from carousel.core.outputs.delivery.listings import record_listed
from carousel.core.outputs.delivery.manifest_replay import is_known
from carousel.core.outputs.delivery.manifest_writer import MANIFEST_FILES, ManifestWriter, Posting
from carousel.core.outputs.delivery.order_runner import Listeners, OrderRunner
from carousel.core.outputs.delivery.owed import (
    early_templates,
    elsewhere,
    flagged,
    had_replacing_redo,
    has_returned,
    is_outdated,
    to_collect,
    untold,
)
from carousel.core.outputs.delivery.senders import MAX_ORDER_BYTES, MAX_ORDER_OUTPUTS
from carousel.core.outputs.replicas.needs import PAGE_TASKS, Tasks, pages
from carousel.protocol.delivery import (
    DeliverOutputs,
    DeliveryItem,
    Entry,
    OrderDone,
    OutputsDelivered,
    ReadManifests,
)

# A `collect` begins with a batch whose tombstones fit a full folder's reserve. Each makes room
# for one that is twice as large. One that meets an outage shrinks.
FIRST_FILES, SHRINKAGE = 16, 16


class RetractionWorker:
    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        campaign: Campaign,
        writer: ManifestWriter,
        holds: Holds,
        mark_dirty: Callable[["RetractionWorker"], None],
    ) -> None:
        self._context, self._campaign, self._writer = context, campaign, writer
        self._mark_dirty = partial(mark_dirty, self)
        self.runner = OrderRunner(
            context, listeners, self._mark_dirty, campaign.id, writer.learn_mark
        )
        self._template = campaign.destinations[-1].path
        self._replaced = had_replacing_redo(campaign.root)
        self._early, self._sure = early_templates(campaign)
        self._returned = has_returned(campaign)  # until a pass has begun
        self._batch_files = min(FIRST_FILES, MANIFEST_FILES)
        # Dropped before there were manifests, at an unknown path.
        self._sought: list[DeliveryItem] = []
        self._cursor: int | None = None  # the next task to look at
        self._busy = self._closed = False
        self._is_short_of_room = False  # the last posting failed, maybe for lack of room
        self._moved: list[Entry] = []  # tombstones for files at former paths, yet to be posted
        self._passed_at: int | None = None  # the inventory's edition when the last pass began
        self._pass: int | None = None  # the manifest that the present pass has come to
        self._past_gaps = False  # that pass only learns what is there
        self._all_holds = holds
        self._hold: Hold | None = None  # of the batch, until its removal is decided
        self.ledger_trouble = ""
        self.look_again()

    @property
    def outage(self) -> str:
        hold = self._hold or self._all_holds.removing(self._campaign)
        return self.runner.outage or self.ledger_trouble or (hold.outage if hold else "")

    def changed(self, record: r.Record) -> None:
        """Look again if the manifests may have to hear of this record."""
        if isinstance(record, r.OutputsFlagged) and record.flags & TaskFlag.DOOMED:
            self._passed_at, self._batch_files = None, min(self._batch_files, FIRST_FILES)
            self.look_again()
        elif isinstance(record, r.TasksChanged) and record.state == r.TaskState.SUPERSEDED:
            self.look_again()
        elif isinstance(record, r.OutputsFlagged) and record.flags & TaskFlag.LISTED:
            tasks = r.unpack(record.tasks)
            if is_outdated(self._campaign, tasks).any():  # since they were sent
                self.look_again()

    def look_again(self) -> None:
        self._cursor = 0
        self._mark_dirty()

    def close(self) -> None:
        self._closed = True
        self._hand_over()

    @property
    def idle(self) -> bool:
        return (
            self.runner.free
            and not (self._busy or self._moved or self._sought)
            and self._pass is None
        )

    def left(self, only: TaskFlag | None = None) -> int:
        """Count the outputs that it has yet to see to, or `only` those with this flag."""
        at_work = self._cursor is not None or self._busy or self._moved
        if not (at_work and self._awaited and self._active):
            return 0
        campaign = self._campaign
        due = (
            untold(campaign, it) & (flagged(campaign, it, only) if only else True)
            for it in pages(campaign)
        )
        return sum(int(np.count_nonzero(mask)) for mask in due)

    @property
    def _awaited(self) -> bool:
        """Nobody waits for a family with no manifest anywhere: its place may be long out of use."""
        return bool(self._campaign.root.facts.manifests) or self._campaign.facts.collects

    @property
    def _active(self) -> bool:
        """Such a place gets manifests only if a restore would need them to tell what is there."""
        return (self._awaited or self._replaced) and not (self._closed or unvouched(self._campaign))

    def advance(self) -> None:
        if self._busy or not self._active or self._all_holds.removing(self._campaign):
            return
        if self._moved:
            self._busy = True
            self._hold_successors(self._moved, self._post_for_the_pass)
        elif self._pass is not None:
            if self.runner.free:
                where = self._writer.url, self._writer.mark, self._campaign.root.manifest_folder
                after = self._pass
                self.runner.send(
                    lambda token: ReadManifests(token, *where, after, True, self._past_gaps),
                    self._page,
                )
        elif self._sought:
            if self.runner.free:
                seeking = self._writer.url, self._writer.mark, _one_order(self._sought)
                self.runner.send(lambda token: DeliverOutputs(token, *seeking), self._found)
        elif self._cursor is not None:
            self._search(self._cursor)

    def _search(self, start: int) -> None:
        """Look through a page at most, so that no step grows with the campaign."""
        campaign, page = self._campaign, slice(start, start + PAGE_TASKS)
        if not len(found := np.flatnonzero(untold(campaign, page)) + start):
            self._cursor = page.stop if page.stop < campaign.tasks.count else None
            if self._cursor is None:
                self._hand_over()
            self._mark_dirty()
        elif self._writer.get_ready(campaign):
            self._cursor, self._busy = int(found[0]), True
            if len(doomed := found[to_collect(campaign, found)]):  # they make room for the rest
                found = doomed
            lookup = Lookup(campaign.id, found[: self._batch_files], self._read, self._batch_files)
            self._context.ready.lookups.append(lookup)

    def _read(self, commits: list[Commit] | str) -> None:
        context = self._context
        if isinstance(commits, str):
            self.ledger_trouble = commits
            context.timers.set(context.now + context.durations.delivery_outage.last_s, self._rested)
            return
        self.ledger_trouble = ""
        if self._closed:
            return
        campaign, edition = self._campaign, context.catalog.site.files_edition
        due = untold(campaign, np.array([it.task for it in commits], np.int64))
        commits = list(compress(commits, due))  # an owner may have accepted some meanwhile
        entries = list(
            map(
                self._entry,
                packed := delivery_items.delivery_items(context.catalog, campaign, commits),
            )
        )
        moves = self._passed_at != edition and delivery_items.may_move(campaign)
        unlisted = elsewhere(campaign, np.array([it.task for it in commits], np.int64))
        if self._returned and unlisted.any():
            self._pass, self._returned, self._past_gaps = 0, False, True
            self._rested()
        elif moves and any(map(_is_tombstone, entries)):
            self._passed_at, self._pass, self._past_gaps = edition, 0, False
            self._rested()
        elif sought := list(filter(self._is_to_seek, packed)):
            self._sought = [replace(it, templates=self._early, detour="") for it in sought]
            self._rested()
        else:
            self._hold_successors(entries, self._post)

    def _hold_successors(self, entries: list[Entry], then: Callable[[list[Entry]], None]) -> None:
        """Go on with the entries that need no successor, or whose successors are held. An output
        whose successor cannot be had stays. Any others wait for the next batch.
        """

        def held(safe: Tasks, lasts: Tasks) -> None:
            if len(lasts):
                change = campaign.id, r.pack(lasts), TaskFlag.DOOMED
                self._context.record(r.OutputsUnflagged(self._context.now, *change))
            unsafe = set(np.setdiff1d(rows, safe).tolist())
            later = unsafe.difference(lasts.tolist())
            self._moved = [it for it in self._moved if it.task_id in later]
            if rest := [it for it in entries if it.task_id not in unsafe]:
                then(rest)
            else:
                self._batch_files = min(2 * self._batch_files, MANIFEST_FILES)
                self._hand_over()
                self._rested()

        campaign, doomed = self._campaign, [it.task_id for it in filter(_is_tombstone, entries)]
        if doomed and not self._hold:
            self._hold = self._all_holds.begin(campaign.root)
        rows = np.unique(np.array(doomed, np.int64))
        if self._hold and len(rows) and not campaign.facts.collects_unreplaced:
            self._hold.secure(campaign, rows, held)
        else:
            held(rows, rows[:0])

    def _hand_over(self, tombstones: Sequence[Entry] = (), whole: bool = False) -> None:
        """Decide the removal of these tombstones' files, and leave the rest to the hold."""
        hold, self._hold = self._hold, None
        if hold and tombstones:
            hold.decide(self._campaign, tombstones, whole)
        if hold:
            hold.finish()

    def _post(self, entries: list[Entry]) -> None:
        if self._is_short_of_room and _is_long_tombstone(first := entries[0]):
            short = replace(first, files=first.files[:FIRST_FILES], empty_folders=[])
            self._writer.post(Posting([short], self._holds, partial(self._posted_short, first)))
        else:
            self._writer.post(Posting(entries, self._holds, self._posted))

    def _is_to_seek(self, delivery_item: DeliveryItem) -> bool:
        flags = int(self._campaign.flags[task := delivery_item.key.task])
        dropped = flags & (TaskFlag.DROPPED | TaskFlag.RETRACTED) == TaskFlag.DROPPED
        return dropped and self._campaign.state_at[task] == COMMITTED and not self._sure

    def _found(self, answer: OutputsDelivered) -> None:
        """List the outputs that are here. The others went to another place."""
        sought = {it.key.attempt: it for it in _one_order(self._sought)}
        del self._sought[: len(sought)]
        here = [
            delivery_items.entry("delivered", sought.pop(it.attempt), [it.template])
            for it in answer.arrived
        ]
        away = [delivery_items.entry("delivered", it) for it in sought.values()]
        self._record(r.OutputsFlagged, TaskFlag.ONCE_DELIVERED, away, "delivered")
        if here:
            self._busy = True
            self._writer.post(Posting(here, self._holds, self._posted))

    def _page(self, answer: OrderDone) -> None:
        """Take in what these manifests list, and post tombstones for files at former paths."""
        campaign, self._pass = self._campaign, answer.through or None
        if self._closed:
            return
        known = [it for it in answer.entries if is_known(campaign, it)]
        own = [it for it in known if it.event == "delivered"]
        rows = np.array([it.task_id for it in own], np.int64)
        forgotten = list(compress(own, elsewhere(campaign, rows)))
        self._record(
            r.OutputsUnflagged, TaskFlag.DOOMED, forgotten, "delivered"
        )  # at another place
        record_listed(self._context, campaign, forgotten)
        removed = [it for it in known if int(campaign.flags[it.task_id]) & TaskFlag.COLLECTED]
        self._record(r.OutputsUnflagged, TaskFlag.LISTED, removed, "collected")
        due = to_collect(campaign, rows) & untold(campaign, rows)
        moved = delivery_items.moved(self._context.catalog, campaign, list(compress(own, due)))
        self._moved = [delivery_items.tombstone(campaign, it) for it in moved]

    def _post_for_the_pass(self, tombstones: list[Entry]) -> None:
        self._writer.post(
            Posting(tombstones, self._holds, self._posted_for_the_pass, perishable=False)
        )

    def _posted_short(self, whole: Entry, written: list[Entry]) -> None:
        """Remove all its files, which makes room for the tombstone that lists them."""
        self._is_short_of_room = not written
        self._posted_for_the_pass([whole] * len(written))

    def _posted_for_the_pass(self, tombstones: list[Entry]) -> None:
        self._rested()
        if tombstones:
            self._hand_over(tombstones)

    def _rested(self) -> None:
        self._busy = False
        self._mark_dirty()

    def _entry(self, delivery_item: DeliveryItem) -> Entry:
        campaign, task = self._campaign, delivery_item.key.task
        flags = int(campaign.flags[task])
        if campaign.state_at[task] == COMMITTED:
            if flags & TaskFlag.LISTED and self._is_outdated(task):
                return delivery_items.entry("outdated", delivery_item)
            if flags & TaskFlag.RETRACTED:
                return delivery_items.entry("reinstated", delivery_item)
            templates = self._early if flags & TaskFlag.DROPPED else [self._template]
            # Before there were manifests.
            return delivery_items.entry("delivered", delivery_item, templates)
        if to_collect(campaign, slice(task, task + 1))[0]:
            ways = delivery_items.removable(campaign, task), (), delivery_items.routings(campaign)
            return delivery_items.tombstone(
                campaign, delivery_items.entry("delivered", delivery_item, *ways)
            )
        return delivery_items.entry("superseded", delivery_item)

    def _holds(self, entry: Entry) -> bool:
        if _is_tombstone(entry) and not int(self._campaign.flags[entry.task_id]) & TaskFlag.DOOMED:
            return False
        is_committed = self._campaign.state_at[entry.task_id] == COMMITTED
        says_so = entry.event in ("delivered", "reinstated", "outdated")
        return not self._closed and is_committed == says_so

    def _is_outdated(self, task: int) -> bool:
        return bool(is_outdated(self._campaign, slice(task, task + 1))[0])

    def _posted(self, entries: list[Entry]) -> None:
        self._rested()
        self._is_short_of_room = not entries
        files = 2 * self._batch_files if entries else self._batch_files // SHRINKAGE
        self._batch_files = min(max(files, 1), MANIFEST_FILES)
        self._record(r.OutputsUnflagged, TaskFlag.RETRACTED, entries, "reinstated")
        if not self._closed:
            record_listed(self._context, self._campaign, entries)
        # One that a redo has taken meanwhile has yet to be called superseded.
        told = [it for it in entries if it.event != "outdated" or self._holds(it)]
        self._record(
            r.OutputsFlagged, TaskFlag.RETRACTED, told, "superseded", "collected", "outdated"
        )
        if entries:  # or else the hold serves the next try, which spares a second read-back
            self._hand_over(list(filter(_is_tombstone, entries)), whole=True)

    def _record(
        self,
        kind: type[r.OutputsFlagged | r.OutputsUnflagged],
        flags: TaskFlag,
        entries: list[Entry],
        *events: str,
    ) -> None:
        tasks = [entry.task_id for entry in entries if entry.event in events]
        if tasks and not self._closed:
            self._context.record(kind(self._context.now, self._campaign.id, r.pack(tasks), flags))


def _one_order(sought: list[DeliveryItem]) -> list[DeliveryItem]:
    """Give as many of the first as one order may read."""
    sizes = np.cumsum([sum(file.size for file in it.files) for it in sought[:MAX_ORDER_OUTPUTS]])
    return sought[: 1 + int(np.count_nonzero(sizes[:-1] < MAX_ORDER_BYTES))]


def _is_tombstone(entry: Entry) -> bool:
    return entry.event == "collected"


def _is_long_tombstone(entry: Entry) -> bool:
    return _is_tombstone(entry) and entry.weight > FIRST_FILES
