"""Finds and reports the outputs that were made from a file whose content has since changed.

A change is known from a correction of the inventory, or from a scan that finds another size or
checksum. The catalog marks each root that has committed a task on such a file. Only marked roots
and their steps are counted, so a site with no changed file pays nothing.
"""

from collections.abc import Iterable, Iterator
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import count
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import among
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import head_of
from carousel.core.context import Context
from carousel.core.outputs.deletion import scope
from carousel.core.steps import shared_files
from carousel.errors import Conflict
from carousel.protocol.alarms import Alarm

Ids = NDArray[np.int32]
Pairs = tuple[Ids, Ids]  # tasks, and a file for each

MAX_ALARMED_ROOTS = 200  # the latest. Earlier roots get their alarms as these are dealt with
RECOUNT_S = 10  # for a campaign that is still committing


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


def changed_keys(catalog: Catalog, campaign: Campaign) -> Ids:
    """Return the outdated keys, without those whose files have only been retired."""
    keys, files = outdated_by_key(catalog, campaign)
    only_retired = np.setdiff1d(catalog.files.retired, r.unpack(catalog.site.differing))
    return np.unique(keys[~np.isin(files, only_retired)])


def _distinct(tasks: Ids, files: Ids) -> Pairs:
    tasks, files = np.divmod(np.unique(tasks.astype(np.int64) << 32 | files), 1 << 32)
    return tasks.astype(np.int32), files.astype(np.int32)


def _tape_readers(campaign: Campaign) -> list[Campaign]:
    """Return the roots that read tape for this campaign: its head, and its steps' suppliers."""
    if not (step := campaign.step):
        return [campaign.root]
    return [*_tape_readers(step.parent), *filter(None, [step.supplier])]


def _made_from(root: Campaign) -> Iterator[Campaign]:
    """Yield the root and every step that follows from it. A supplier stands for its step."""
    root = root.supplies or root
    yield root
    for step in root.readers:
        yield from _made_from(step)


def accept(now: float, catalog: Catalog, campaign: Campaign) -> tuple[str, list[r.Record]]:
    """Return the words and the records by which an owner keeps a campaign's outdated outputs."""
    marked = [it for it in _tape_readers(campaign) if it.id in catalog.site.outdated_roots]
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


def alarm(name: str, outputs: int) -> Alarm:
    message = f"{count(outputs, 'output')} of {name} came from input files that have since changed"
    return Alarm("outputs_outdated", name, message, (f"carousel inventory outdated {name}",))


class _Count(NamedTuple):
    outputs: int
    version: object  # it differs whenever `outputs` may
    at: float


class OutdatedOutputs:
    def __init__(self, context: Context) -> None:
        self._context, self._catalog = context, context.catalog
        self._counts: dict[int, _Count] = {}  # by campaign
        self._scans = 0  # that have changed the set of differing files, in this term

    def note_scan(self, differing: Ids, matching: Ids) -> bool:
        """Record which known files a scan found changed, or not. Return True if that is news."""
        known = r.unpack(self._catalog.site.differing)
        differing, matching = np.setdiff1d(differing, known), np.intersect1d(matching, known)
        matching = np.setdiff1d(matching, self._catalog.files.retired)
        if is_news := bool(len(differing) or len(matching)):
            now = self._context.now
            self._context.record(r.FilesScanned(now, r.pack(differing), r.pack(matching)))
            for campaign, tasks, _ in list(self._catalog.reading(differing)):
                if (campaign.state[tasks] == TaskState.COMMITTED).any():
                    self.mark(campaign)
        return is_news

    def reported_among(self, files: Ids, readers: Iterable[Campaign]) -> Ids:
        """Return those of the files for which outputs of these campaigns are reported."""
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
        elif isinstance(record, r.FilesScanned):
            self._scans += 1
            for number in site.outdated_roots if record.matching else ():
                self._review_soon(number)
        elif isinstance(record, r.TasksChanged) and record.state == TaskState.SUPERSEDED:
            for root in _tape_readers(self._catalog.campaigns[record.campaign]):
                self._review_soon(root.id)
        elif isinstance(record, r.OutdatedMarked) and not record.marked:
            for campaign in _made_from(self._catalog.campaigns[record.root]):
                for member in campaign.family:
                    self._counts.pop(member.id, None)

    def count(self, campaign: Campaign) -> int:
        """Return how many of the campaign's outputs are outdated, and have not been accepted.

        While the campaign runs, the number may be `RECOUNT_S` old.
        """
        site, now = self._catalog.site, self._context.now
        if not site.outdated_roots:
            return 0
        roots = _tape_readers(campaign)
        if not any(root.id in site.outdated_roots for root in roots):
            return 0
        members = [campaign, *(member for root in roots for member in root.family)]
        outputs = [it.facts.counts[TaskState.COMMITTED :] for it in members]
        version = self._scans, site.corrected_floor, outputs
        known = self._counts.get(campaign.id)
        is_running = not all(it.ended for it in scope(campaign))
        if not known or (
            known.version != version and not (is_running and now < known.at + RECOUNT_S)
        ):
            keys = changed_keys(self._catalog, campaign)
            known = self._counts[campaign.id] = _Count(len(keys), version, now)
        return known.outputs

    def alarms(self) -> Iterator[Alarm]:
        """Yield an alarm for each campaign with outdated outputs."""
        campaigns, marked = self._catalog.campaigns, self._catalog.site.outdated_roots
        roots = [campaigns[number] for number in islice(reversed(marked), MAX_ALARMED_ROOTS)]
        for campaign in dict.fromkeys(it for root in roots for it in _made_from(root)):
            if outputs := self.count(campaign):
                yield alarm(campaign.name, outputs)

    def _review_soon(self, number: int) -> None:
        if number in self._catalog.site.outdated_roots:
            self._context.timers.set(self._context.now + RECOUNT_S, self._review, number)

    def _review(self, number: int) -> None:
        """Take the mark off a root once nothing that stems from it is outdated."""
        catalog = self._catalog
        if number in catalog.site.outdated_roots:
            root = catalog.campaigns[number]
            if not any(len(changed_keys(catalog, it)) for it in (root, *_made_from(root))):
                self._context.record(r.OutdatedMarked(self._context.now, number, False))
