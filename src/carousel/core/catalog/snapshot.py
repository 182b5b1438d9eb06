"""The catalog as a few small facts and pages of task columns, for checkpoints."""

from collections.abc import Callable, Collection, Iterable
from contextlib import closing
from typing import Any, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from carousel.core.catalog import columns, dormant, records
from carousel.core.catalog.bulk import Bulk, EnclosedTasks, TaskBatch
from carousel.core.catalog.campaign import PAGE_SHIFT, Campaign, Facts
from carousel.core.catalog.state import Catalog, SiteFacts

PageKey = tuple[int, int]  # campaign, page
Page: TypeAlias = pa.Table | bytes  # the second is all of a campaign's packed columns
Columns = dict[str, NDArray[Any]]

SUPERSEDED = records.TaskState.SUPERSEDED
DISSOLVED = np.uint8(records.TaskFlag.DISSOLVED)


class _Small(msgspec.Struct):
    site: SiteFacts
    campaigns: list[Facts]


def _columns(source: Campaign | bytes | bytearray) -> Columns:
    def read(name: str) -> Any:
        return getattr(source, name) if isinstance(source, Campaign) else columns.view(source, name)

    found = {name: read(name) for name in ("state", "failures", "flags", "attempt")}
    return found | {"first_holder": read("holders")[:, 0], "second_holder": read("holders")[:, 1]}


def _rows(page: int) -> slice:
    return slice(page << PAGE_SHIFT, (page + 1) << PAGE_SHIFT)


def _due_pages(campaign: Campaign, whole: bool) -> list[int]:
    campaign.used_pages |= campaign.changed_pages
    return sorted(campaign.used_pages if whole else campaign.changed_pages)


class Snapshot:
    """The site's facts, and the campaigns that have changed since the last snapshot.

    It has their facts, and those of their pages that have changed. If `whole`, it has everything.
    Copying all that at once would stall the loop, and double the columns' memory. So the catalog
    goes on, and until `close` a campaign's facts and rows are put by just before they change.
    """

    def __init__(self, catalog: Catalog, *, whole: bool) -> None:
        self._catalog, changes = catalog, catalog.changes
        self.site = msgspec.msgpack.encode(catalog.site)
        self.site_blobs = _site_blobs(catalog.site)
        self.campaigns = changes.since(0 if whole else changes.saved)
        changes.saved, self._known = changes.count, len(catalog.campaigns)
        self.pages: dict[int, list[int]] = {}  # by campaign
        self._counts: dict[int, int] = {}
        for number in self.campaigns:
            campaign = catalog.campaigns[number]
            self.pages[number] = [0] if campaign.packed else _due_pages(campaign, whole)
            campaign.changed_pages.clear()
            self._counts[number] = campaign.tasks.count
        self._facts: dict[int, bytes] = {}
        self._earlier: dict[int, list[Columns]] = {}
        catalog.before_apply = self._put_by

    def facts(self, campaign: int) -> bytes:
        """Any thread may call this. What was put by before a change wins over a later encoding."""
        encoded = self._facts.get(campaign)
        encoded = encoded or msgspec.msgpack.encode(self._catalog.campaigns[campaign].facts)
        return self._facts.setdefault(campaign, encoded)

    def page(self, key: PageKey) -> Page:
        """Any thread may call this."""
        campaign = self._catalog.campaigns[key[0]]
        rows = slice(0, campaign.tasks.count) if campaign.packed else _rows(key[1])
        rows = slice(rows.start, min(rows.stop, self._counts[key[0]]))  # it may have grown since
        packed = campaign.packed.copy()
        page = (
            {} if packed else {name: its[rows].copy() for name, its in _columns(campaign).items()}
        )
        # Listed after the copying, so that it has every change that the copy may have seen.
        if earlier := self._earlier.get(campaign.id, []).copy():
            tasks = np.concatenate([values["task"] for values in earlier])
            here = np.flatnonzero((rows.start <= tasks) & (tasks < rows.stop))
            changed, first = np.unique(tasks[here] - rows.start, return_index=True)
            for name, column in (page or _columns(packed)).items():
                column[changed] = np.concatenate([values[name] for values in earlier])[here[first]]
        if packed:
            return bytes(packed)
        return pa.table(page | (campaign.step.stored(rows) if campaign.step else {}))

    def everything(self) -> tuple[bytes, dict[PageKey, Page]]:
        """Return the facts of the site and of all its campaigns, and its pages, all at once."""
        facts = joined(self.site, map(self.facts, range(self._known)))
        keys = [(number, page) for number, pages in self.pages.items() for page in pages]
        return facts, {key: self.page(key) for key in keys}

    def close(self) -> None:
        self._catalog.before_apply = None

    def _put_by(self, record: records.Record, touched: Collection[int]) -> None:
        for campaign in self.pages.keys() & touched:
            self.facts(campaign)
        for campaign, tasks in records.tasks_of(record):
            if self.pages.get(campaign):
                its = _columns(self._catalog.campaigns[campaign])
                values = {name: column[tasks] for name, column in its.items()}
                self._earlier.setdefault(campaign, []).append(values | {"task": tasks})


def take(catalog: Catalog, *, whole: bool) -> tuple[bytes, dict[PageKey, Page]]:
    """A snapshot with all its pages at once."""
    with closing(Snapshot(catalog, whole=whole)) as snapshot:
        return snapshot.everything()


def joined(site: bytes, campaigns: Iterable[bytes]) -> bytes:
    """Make the facts that `restore` takes from those of the site and of every campaign."""
    parts = {"site": msgspec.Raw(site), "campaigns": list(map(msgspec.Raw, campaigns))}
    return msgspec.msgpack.encode(parts)


def _site_blobs(site: SiteFacts) -> list[str]:
    return [blob for record in site.inventory for blob in records.blobs_of(record)]


def blobs_of(facts: Facts) -> list[str]:
    """Return a campaign's task lists, its skipped inputs, and the files that it has ever sent."""
    sent = {its.sha256: None for each in facts.sent.values() for its in each.values()}
    later = facts.grown_blob, *facts.pieces
    return [*records.blobs_of(facts.declared), *filter(None, later), *sent]


def _task_list(blob: str, load: Callable[[str], Bulk]) -> TaskBatch:
    tasks = load(blob)
    if not isinstance(tasks, TaskBatch):
        raise TypeError(f"blob {blob} is not a task list")
    return tasks


def task_lists(facts: Facts, load: Callable[[str], Bulk]) -> tuple[TaskBatch, TaskBatch | None]:
    """Return a campaign's tasks, and the longer list if further ones wait to be let in."""
    if facts.declared.enclosed and dormant.may_be_dormant(facts):
        return dormant.DormantTasks(facts), None
    if facts.waiting_blob and not facts.pieces:  # it was stored whole
        facts.grown_blob = facts.waiting_blob
    if facts.declared.enclosed and not facts.grown_blob:
        longest: TaskBatch = EnclosedTasks(facts.declared.enclosed)
    else:
        longest = _task_list(facts.grown_blob or facts.declared.blob, load)
    for blob in facts.pieces:
        longest = longest.plus(_task_list(blob, load))
    return (longest.head(sum(facts.counts)), longest) if facts.waiting_blob else (longest, None)


def _fill(campaign: Campaign, number: int, page: Page) -> None:
    if isinstance(page, bytes):
        if campaign.packed:
            memoryview(campaign.packed)[:] = page
            return
        page = pa.table(_columns(page))
    if not campaign.packed:
        campaign.used_pages.add(number)
    if campaign.step:  # its pages come in order
        campaign.step.restore(page, number << PAGE_SHIFT)
        campaign.fit_columns()
    for name, column in _columns(campaign).items():
        column[_rows(number)][: len(page)] = page[name].to_numpy()  # it may have grown since


def restore(
    facts: bytes,
    pages: Iterable[tuple[PageKey, Page]],
    load: Callable[[str], Bulk],
    load_inventory: Callable[[list[str]], Iterable[Bulk]] | None = None,
) -> Catalog:
    """Open a snapshot. `load_inventory` stands in for `load`, and may read several at a time."""
    small = msgspec.msgpack.decode(facts, type=_Small)
    catalog = Catalog()
    blobs = [record.blob for record in small.site.inventory]
    batches = load_inventory(blobs) if load_inventory else map(load, blobs)
    for record, batch in zip(small.site.inventory, batches, strict=True):
        catalog.attach(record.blob, batch)
        catalog.apply(record)
    catalog.site = small.site
    catalog.node_ids = {node.name: node.id for node in small.site.nodes}
    for campaign_facts in small.campaigns:
        tasks, waiting = task_lists(campaign_facts, load)
        campaign = catalog.add_campaign(campaign_facts, tasks)
        if waiting:
            campaign.waiting = waiting
    for (campaign_id, number), page in pages:
        _fill(catalog.campaigns[campaign_id], number, page)
    for campaign in catalog.campaigns:  # a checkpoint may be from before this sum was kept
        if campaign.facts.counts[SUPERSEDED] and not campaign.facts.superseded_input_bytes:
            inputs = campaign.tasks.inputs_of(np.flatnonzero(campaign.state == SUPERSEDED))
            campaign.facts.superseded_input_bytes = catalog.files.bytes_of(inputs)
        if step := campaign.step:
            step.restore_dissolved(step.key.values[campaign.flags & DISSOLVED > 0])
    while catalog.site.notes:
        catalog.apply(records.Noted(0, *catalog.site.notes.popitem()))
    catalog.note_changed(range(len(catalog.campaigns)))
    catalog.count_claims(catalog.files.claims)
    return catalog
