"""Tells the manifests what became of a campaign's outputs, and removes those that are collected.

It takes one batch at a time: it looks the outputs up, posts their entries, and only once their
tombstones are at the destination orders the removal of any files.

A path with `{dataset}` may have changed since its delivery. For those, each `collect` begins with a
pass over the manifests, which removes the files that they list at any other path.
"""

from collections.abc import Callable
from functools import partial
from itertools import compress

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.succession import unvouched
from carousel.core.context import Context
from carousel.core.interface import Commit, Lookup
from carousel.core.outputs import parcels
from carousel.core.outputs.listings import record_listed
from carousel.core.outputs.needs import PAGE_TASKS, pages
from carousel.core.outputs.order_runner import Listeners, OrderRunner
from carousel.core.outputs.outlet import MANIFEST_FILES, Outlet, Posting
from carousel.core.outputs.owed import flagged, had_replacing_redo, untold
from carousel.core.outputs.recap import is_known
from carousel.protocol.delivery import Entry, OrderDone, Parcel, ReadManifests, RemoveFiles

REMOVED_AT_ONCE = 200  # outputs


class Clerk:
    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        campaign: Campaign,
        outlet: Outlet,
        stir: Callable[["Clerk"], None],
    ) -> None:
        self._context, self._campaign, self._outlet = context, campaign, outlet
        self._stir = partial(stir, self)
        self.runner = OrderRunner(context, listeners, self._stir, campaign.id)
        self._template = campaign.destinations[-1].path
        self._replaced = had_replacing_redo(campaign.root)
        self._cursor: int | None = None  # the next task to look at
        self._busy = self._closed = False
        self._tombstones: list[Entry] = []  # at the destination, while their files may still be
        self._passed_at: int | None = None  # the inventory's edition when the last pass began
        self._pass: int | None = None  # the manifest that the present pass has come to
        self._of_the_pass = False  # whether the tombstones are
        self.ledger_trouble = ""
        self.look_again()

    def changed(self, record: r.Record) -> None:
        """Look again if the manifests may have to hear of this record."""
        if isinstance(record, r.OutputsFlagged) and record.flags & TaskFlag.DOOMED:
            self._passed_at = None
            self.look_again()
        elif isinstance(record, r.TasksChanged) and record.state == r.TaskState.SUPERSEDED:
            self.look_again()

    def look_again(self) -> None:
        self._cursor = 0
        self._stir()

    def close(self) -> None:
        self._closed = True

    @property
    def idle(self) -> bool:
        return self.runner.free and not (self._busy or self._tombstones) and self._pass is None

    def left(self) -> int:
        """Count the outputs that it has yet to see to."""
        at_work = self._cursor is not None or self._busy or self._tombstones
        if not (at_work and self._awaited and self._active):
            return 0
        campaign = self._campaign
        return sum(int(np.count_nonzero(untold(campaign, page))) for page in pages(campaign))

    @property
    def _awaited(self) -> bool:
        """Nobody waits for a place with no manifest: it may be long out of use."""
        campaign = self._campaign
        return self._outlet.place in campaign.root.facts.manifests or campaign.facts.collects

    @property
    def _active(self) -> bool:
        """Such a place gets manifests only if a restore would need them to tell what is there."""
        return (self._awaited or self._replaced) and not (self._closed or unvouched(self._campaign))

    def advance(self) -> None:
        if self._busy or not self._active:
            return
        if self._tombstones:
            if self.runner.free:
                outlet, some = self._outlet, self._tombstones[:REMOVED_AT_ONCE]
                order = (
                    outlet.url,
                    outlet.mark,
                    some,
                    outlet.routes(self._campaign.destinations[-1]),
                )
                self.runner.send(
                    lambda token: RemoveFiles(token, *order), lambda _: self._removed(some)
                )
        elif self._pass is not None:
            if self.runner.free:
                where = self._outlet.url, self._outlet.mark, self._campaign.root.manifest_folder
                after = self._pass
                self.runner.send(
                    lambda token: ReadManifests(token, *where, after, True), self._page
                )
        elif self._cursor is not None:
            self._search(self._cursor)

    def _search(self, start: int) -> None:
        """Look through a page at most, so that no step grows with the campaign."""
        campaign, page = self._campaign, slice(start, start + PAGE_TASKS)
        if not len(found := np.flatnonzero(untold(campaign, page)) + start):
            self._cursor = page.stop if page.stop < campaign.tasks.count else None
            self._stir()
        elif self._outlet.get_ready(campaign):
            self._cursor, self._busy = int(found[0]), True
            lookup = Lookup(campaign.id, found[:MANIFEST_FILES], self._read, MANIFEST_FILES)
            self._context.ready.lookups.append(lookup)

    def _read(self, commits: list[Commit] | str) -> None:
        context = self._context
        if isinstance(commits, str):
            self.ledger_trouble = commits
            context.timers.set(context.now + context.durations.delivery_outage.last_s, self._rested)
            return
        self.ledger_trouble = ""
        entries = list(map(self._entry, parcels.parcels(context.catalog, self._campaign, commits)))
        edition, collects = context.catalog.site.files_edition, map(_is_tombstone, entries)
        if self._passed_at != edition and parcels.may_move(self._campaign) and any(collects):
            self._passed_at, self._pass = edition, 0
            self._rested()
        else:
            self._outlet.post(Posting(entries, self._holds, self._posted))

    def _page(self, answer: OrderDone) -> None:
        """Post a tombstone for the doomed files that these manifests list at former paths."""
        campaign, self._pass = self._campaign, answer.through or None
        if self._closed:
            return
        own = [it for it in answer.entries if it.event == "delivered" and is_known(campaign, it)]
        rows = np.array([it.task_id for it in own], np.int64)
        due = flagged(campaign, rows, TaskFlag.DOOMED) & untold(campaign, rows)
        if moved := parcels.moved(self._context.catalog, campaign, list(compress(own, due))):
            self._busy, tombstones = True, [parcels.tombstone(campaign, it) for it in moved]
            self._outlet.post(Posting(tombstones, self._holds, self._posted_for_the_pass))

    def _posted_for_the_pass(self, tombstones: list[Entry]) -> None:
        self._rested()
        self._tombstones, self._of_the_pass = list(tombstones), True

    def _rested(self) -> None:
        self._busy = False
        self._stir()

    def _entry(self, parcel: Parcel) -> Entry:
        campaign, task = self._campaign, parcel.key.task
        flags = int(campaign.flags[task])
        if campaign.state_at[task] == COMMITTED:
            if flags & TaskFlag.RETRACTED:
                return parcels.entry("reinstated", parcel)
            return parcels.entry("delivered", parcel, [self._template])  # before manifests
        if flags & TaskFlag.DOOMED:
            ways = parcels.removable(campaign, task), (), parcels.routings(campaign)
            return parcels.tombstone(campaign, parcels.entry("delivered", parcel, *ways))
        return parcels.entry("superseded", parcel)

    def _holds(self, entry: Entry) -> bool:
        stands = self._campaign.state_at[entry.task_id] == COMMITTED
        return not self._closed and stands == (entry.event in ("delivered", "reinstated"))

    def _posted(self, entries: list[Entry]) -> None:
        self._rested()
        self._record(r.OutputsUnflagged, TaskFlag.RETRACTED, entries, "reinstated")
        if not self._closed:
            record_listed(self._context, self._campaign, entries)
        self._record(r.OutputsFlagged, TaskFlag.RETRACTED, entries, "superseded", "collected")
        self._tombstones, self._of_the_pass = list(filter(_is_tombstone, entries)), False

    def _removed(self, tombstones: list[Entry]) -> None:
        del self._tombstones[: len(tombstones)]
        if not self._of_the_pass:
            self._record(r.OutputsFlagged, TaskFlag.COLLECTED, tombstones, "collected")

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


def _is_tombstone(entry: Entry) -> bool:
    return entry.event == "collected"
