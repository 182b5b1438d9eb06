"""Finds and reports the outputs that were made from a file whose content has since changed.

A change is known from a correction of the inventory, or from a scan that finds another size or
checksum. The catalog marks each root that has committed a task on such a file, until its owner
accepts that. Only the outputs of marked roots and their steps get the flaw OUTDATED, so a site with
no changed file pays nothing.
"""

from collections.abc import Iterable, Iterator
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import count
from carousel.core.catalog import records as r
from carousel.core.catalog import standing
from carousel.core.catalog.bulk import among
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.succession import chain_of
from carousel.core.catalog.ties import head_of
from carousel.core.context import Context
from carousel.core.outputs.deletion import scope
from carousel.core.steps import shared_files
from carousel.errors import Conflict
from carousel.protocol.alarms import Alarm
from carousel.protocol.base import NO_CHECKSUM

Ids = NDArray[np.int32]
Pairs = tuple[Ids, Ids]  # tasks, and a file for each

MAX_ALARMED_ROOTS = 200  # the latest. Earlier roots get their alarms as these are dealt with
UNMARK_AFTER_S = 10


def corrected_inputs(catalog: Catalog, campaign: Campaign) -> Pairs:
    """Return each task that reads a corrected or retired file, with that file."""
    touched = catalog.files.corrected[campaign.tasks.inputs] != 0
    return campaign.tasks.tasks_at(touched), campaign.tasks.inputs[touched]


def outdated(catalog: Catalog, campaign: Campaign) -> Pairs:
    """Return the committed tasks that read a file which has since changed, and those files."""
    if campaign.is_download:  # it has no outputs, and the next `get` checks what it has fetched
        return np.zeros(0, np.int32), np.zeros(0, np.int32)
    tasks, files = corrected_inputs(catalog, campaign)
    before = campaign.attempt[tasks] < catalog.files.corrected[files]
    tasks, files = tasks[before], files[before]
    if len(differing := r.unpack(catalog.site.differing)):
        more_tasks, more_files = campaign.tasks.reading(differing)
        tasks, files = _distinct(np.r_[tasks, more_tasks], np.r_[files, more_files])
    committed = campaign.state[tasks] == TaskState.COMMITTED
    return tasks[committed], files[committed]


def outdated_by_key(catalog: Catalog, campaign: Campaign) -> Pairs:
    """Return the same by key, with a root's redos, or through the parents of a step."""
    head = head_of(campaign)
    found = []
    for member in scope(head if campaign.step else campaign).copy():
        tasks, files = outdated(catalog, member)
        found.append((head.versions.keys(member, tasks), files))
    keys, files = map(np.concatenate, zip(*found, strict=True))
    return outdated_through(catalog, campaign, keys, files)


def outdated_through(catalog: Catalog, step: Campaign, keys: Ids, files: Ids) -> Pairs:
    """Return a step's outdated keys and files, given those of its production's head."""
    if step.step is None:
        return keys, files
    keys, files = outdated_through(catalog, step.step.parent, keys, files)
    read, keys, counts = step.step.readers_of(keys)
    found = [(keys, np.repeat(files[read], counts))]
    if supplier := step.step.supplier:
        inputs = supplier.tasks.inputs
        is_old = shared_files.outdated(catalog, supplier)
        is_old |= np.isin(inputs, r.unpack(catalog.site.differing))
        for file, old_copy in zip(inputs, is_old, strict=True):
            if (floor := catalog.files.corrected[file]) or old_copy:
                its = np.flatnonzero(old_copy | (step.attempt[step.step.row.values] < floor))
                found.append((its.astype(np.int32), np.full(len(its), file)))
    keys, files = map(np.concatenate, zip(*found, strict=True))
    valid = step.versions.states(keys) == TaskState.COMMITTED
    return _distinct(keys[valid], files[valid])


def _distinct(tasks: Ids, files: Ids) -> Pairs:
    tasks, files = np.divmod(np.unique(tasks.astype(np.int64) << 32 | files), 1 << 32)
    return tasks.astype(np.int32), files.astype(np.int32)


def _tape_readers(campaign: Campaign) -> list[Campaign]:
    """Return the roots that read tape for this campaign: its head, and its steps' suppliers."""
    suppliers = (step.supplier for _, step in chain_of(campaign))
    return [head_of(campaign), *filter(None, suppliers)]


def _marked_for(catalog: Catalog, campaign: Campaign) -> list[Campaign]:
    return [it for it in _tape_readers(campaign) if it.id in catalog.site.outdated_roots]


def accept(now: float, catalog: Catalog, campaign: Campaign) -> tuple[str, list[r.Record]]:
    """Return the words and the records by which an owner keeps a campaign's outdated outputs."""
    marked = _marked_for(catalog, campaign)
    own = [root for root in marked if (root.supplies or root) is campaign.root]
    if marked and not own:
        name = (marked[0].supplies or marked[0]).name
        raise Conflict(
            f"the outputs of {campaign.name} are outdated because those of {name} are. "
            f"Run `carousel inventory outdated {name} --accept`, which covers its steps too"
        )
    if not own:
        return f"{campaign.name} has no outdated output to accept", []
    what = f"the outputs of {campaign.root.name} are accepted, though their inputs have changed"
    return what, [r.OutdatedMarked(now, root.id, False) for root in own]


def alarm(catalog: Catalog, campaign: Campaign, outputs: int) -> Alarm:
    """A step would make the same outputs again, so its cure is that of whoever read the tape."""
    message = (
        f"{count(outputs, 'output')} of {campaign.name} came from input files that have since "
        "changed, and are neither delivered nor fetched"
    )
    names = [it.name for it in _marked_for(catalog, campaign)] if campaign.step else []
    if names:
        message += f". A redo of {' and '.join(names)} makes them again"
    cures = tuple(f"carousel inventory outdated {name}" for name in names or [campaign.name])
    return Alarm("outputs_outdated", campaign.name, message, cures)


class OutdatedOutputs:
    def __init__(self, context: Context) -> None:
        self._context, self._catalog = context, context.catalog

    def note_scan(self, differing: Ids, matching: Ids) -> bool:
        """Record which known files a scan found changed, or not. Return True if that is news.

        A file that is back at its old size may still have other bytes. Without a checksum, only a
        correction ends its change.
        """
        known = r.unpack(self._catalog.site.differing)
        differing, matching = np.setdiff1d(differing, known), np.intersect1d(matching, known)
        matching = np.setdiff1d(matching, self._catalog.files.retired)
        matching = matching[self._catalog.files.adler32[matching] != NO_CHECKSUM]
        if is_news := bool(len(differing) or len(matching)):
            now = self._context.now
            self._context.record(r.FilesScanned(now, r.pack(differing), r.pack(matching)))
            for campaign, tasks, _ in list(self._catalog.reading(differing)):
                if (campaign.state[tasks] == TaskState.COMMITTED).any():
                    self.mark(campaign)
        return is_news

    def reported_among(self, files: Ids, readers: Iterable[Campaign]) -> Ids:
        """Return those that a scan found changed, if outputs of these campaigns are reported."""
        files = np.intersect1d(files, r.unpack(self._catalog.site.differing))
        marked = self._catalog.site.outdated_roots if len(files) else {}
        found = [outdated(self._catalog, it)[1] for it in readers if head_of(it).id in marked]
        return np.intersect1d(files, np.concatenate([files[:0], *found]))

    def mark(self, reader: Campaign) -> None:
        """Record that this campaign has committed a task on a file that has changed."""
        root = head_of(reader)
        if not (root.is_download or root.id in self._catalog.site.outdated_roots):
            self._context.record(r.OutdatedMarked(self._context.now, root.id, True))

    def applied(self, record: r.Record) -> None:
        site = self._catalog.site
        if type(record) is r.Committed and site.differing:  # perhaps from a copy of the old content
            differing = r.unpack(site.differing)
            for result in record.results:
                campaign = self._catalog.campaigns[result.campaign]
                is_due = not (campaign.step or campaign.root.id in site.outdated_roots)
                if is_due and among(np.array(campaign.inputs(result.task)), differing).any():
                    self.mark(campaign)
        elif isinstance(record, r.ReviewEnded) or (
            isinstance(record, r.TasksChanged) and record.state == TaskState.SUPERSEDED
        ):
            for root in _tape_readers(self._catalog.campaigns[record.campaign]):
                self._unmark_soon(root.id)

    def alarms(self) -> Iterator[Alarm]:
        """Yield an alarm for each campaign with outdated outputs."""
        campaigns, marked = self._catalog.campaigns, self._catalog.site.outdated_roots
        roots = [campaigns[number] for number in islice(reversed(marked), MAX_ALARMED_ROOTS)]
        for root in dict.fromkeys(it.root for one in roots for it in standing.makers_first(one)):
            outputs = sum(standing.count(member, r.Flaw.OUTDATED) for member in root.family)
            if outputs and not root.supplies:
                yield alarm(self._catalog, root, outputs)

    def _unmark_soon(self, number: int) -> None:
        if number in self._catalog.site.outdated_roots:
            self._context.timers.set(self._context.now + UNMARK_AFTER_S, self._unmark, number)

    def _unmark(self, number: int) -> None:
        """Take the mark off a root once nothing that stems from it is outdated."""
        catalog, root = self._catalog, self._catalog.campaigns[number]
        if standing.under_review(catalog, root):
            self._unmark_soon(number)
        elif number in catalog.site.outdated_roots and not any(
            standing.count(it, r.Flaw.OUTDATED) for it in standing.makers_first(root)
        ):
            self._context.record(r.OutdatedMarked(self._context.now, number, False))
