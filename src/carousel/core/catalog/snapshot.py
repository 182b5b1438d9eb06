"""The catalog as a few small facts and pages of task columns, for checkpoints."""

from collections.abc import Callable, Iterable
from contextlib import closing
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from carousel.core.catalog import records
from carousel.core.catalog.bulk import Bulk, TaskBatch
from carousel.core.catalog.campaign import PAGE_SHIFT, Campaign, Facts
from carousel.core.catalog.state import Catalog, SiteFacts

PageKey = tuple[int, int]  # campaign, page
Columns = dict[str, NDArray[Any]]

SUPERSEDED = records.TaskState.SUPERSEDED
DISSOLVED = np.uint8(records.TaskFlag.DISSOLVED)


class _Small(msgspec.Struct):
    site: SiteFacts
    campaigns: list[Facts]


def _columns(campaign: Campaign) -> Columns:
    return {
        "state": campaign.state,
        "failures": campaign.failures,
        "flags": campaign.flags,
        "attempt": campaign.attempt,
        "first_holder": campaign.holders[:, 0],
        "second_holder": campaign.holders[:, 1],
    }


def _rows(page: int) -> slice:
    return slice(page << PAGE_SHIFT, (page + 1) << PAGE_SHIFT)


class Snapshot:
    """The facts, and the pages changed since the last snapshot or, if `whole`, ever.

    Copying every page at once would stall the loop, and double the columns' memory. So the catalog
    goes on, and until `close` each row is put by just before it changes.
    """

    def __init__(self, catalog: Catalog, *, whole: bool) -> None:
        self._catalog = catalog
        small = _Small(catalog.site, [campaign.facts for campaign in catalog.campaigns])
        self.facts = msgspec.msgpack.encode(small)
        self.keys: list[PageKey] = []
        for campaign in catalog.campaigns:
            campaign.used_pages |= campaign.changed_pages
            pages = campaign.used_pages if whole else campaign.changed_pages
            self.keys += [(campaign.id, page) for page in sorted(pages)]
            campaign.changed_pages.clear()
        self._counts = [campaign.tasks.count for campaign in catalog.campaigns]
        self._earlier: dict[int, list[Columns]] = {campaign: [] for campaign, _ in self.keys}
        catalog.before_apply = self._put_by

    def page(self, key: PageKey) -> pa.Table:
        """Any thread may call this."""
        campaign, rows = self._catalog.campaigns[key[0]], _rows(key[1])
        rows = slice(rows.start, min(rows.stop, self._counts[key[0]]))  # it may have grown since
        page = {name: column[rows].copy() for name, column in _columns(campaign).items()}
        # Listed after the copying, so that it has every change that the copy may have seen.
        if earlier := self._earlier[campaign.id].copy():
            tasks = np.concatenate([values["task"] for values in earlier])
            here = np.flatnonzero((rows.start <= tasks) & (tasks < rows.stop))
            changed, first = np.unique(tasks[here] - rows.start, return_index=True)
            for name, column in page.items():
                column[changed] = np.concatenate([values[name] for values in earlier])[here[first]]
        return pa.table(page | (campaign.step.stored(rows) if campaign.step else {}))

    def close(self) -> None:
        self._catalog.before_apply = None

    def _put_by(self, record: records.Record) -> None:
        for campaign, tasks in records.tasks_of(record):
            if campaign in self._earlier:
                columns = _columns(self._catalog.campaigns[campaign])
                values = {name: column[tasks] for name, column in columns.items()}
                self._earlier[campaign].append(values | {"task": tasks})


def take(catalog: Catalog, *, whole: bool) -> tuple[bytes, dict[PageKey, pa.Table]]:
    """A snapshot with all its pages at once."""
    with closing(Snapshot(catalog, whole=whole)) as snapshot:
        return snapshot.facts, {key: snapshot.page(key) for key in snapshot.keys}


def blobs_of(catalog: Catalog) -> list[str]:
    """The inventories and task lists that `restore` will ask for, the skipped inputs, and
    the files that any revision has sent.
    """
    named = [*catalog.site.inventory, *(c.facts.declared for c in catalog.campaigns)]
    later = [blob for c in catalog.campaigns for blob in (c.facts.grown_blob, c.facts.waiting_blob)]
    sent = (
        its for c in catalog.campaigns for each in c.facts.sent.values() for its in each.values()
    )
    later += dict.fromkeys(its.sha256 for its in sent)
    return [*(blob for record in named for blob in records.blobs_of(record)), *filter(None, later)]


def _task_list(blob: str, load: Callable[[str], Bulk]) -> TaskBatch:
    tasks = load(blob)
    if not isinstance(tasks, TaskBatch):
        raise TypeError(f"blob {blob} is not a task list")
    return tasks


def restore(
    facts: bytes, pages: Iterable[tuple[PageKey, pa.Table]], load: Callable[[str], Bulk]
) -> Catalog:
    small = msgspec.msgpack.decode(facts, type=_Small)
    catalog = Catalog()
    for record in small.site.inventory:
        catalog.attach(record.blob, load(record.blob))
        catalog.apply(record)
    catalog.site = small.site
    catalog.node_ids = {node.name: node.id for node in small.site.nodes}
    for campaign_facts in small.campaigns:
        blob = campaign_facts.grown_blob or campaign_facts.declared.blob
        campaign = catalog.add_campaign(campaign_facts, _task_list(blob, load))
        if campaign_facts.waiting_blob:
            campaign.waiting = _task_list(campaign_facts.waiting_blob, load)
    for (campaign_id, page), table in pages:
        campaign = catalog.campaigns[campaign_id]
        campaign.used_pages.add(page)
        if campaign.step:  # its pages come in order
            campaign.step.restore(table)
            campaign.fit_columns()
        for name, column in _columns(campaign).items():
            column[_rows(page)][: len(table)] = table[name].to_numpy()  # it may have grown since
    for campaign in catalog.campaigns:  # a checkpoint may be from before this sum was kept
        if campaign.facts.counts[SUPERSEDED] and not campaign.facts.superseded_input_bytes:
            inputs = campaign.tasks.inputs_of(np.flatnonzero(campaign.state == SUPERSEDED))
            campaign.facts.superseded_input_bytes = catalog.files.bytes_of(inputs)
        if step := campaign.step:
            step.restore_dissolved(step.key.values[campaign.flags & DISSOLVED > 0])
    while catalog.site.notes:
        catalog.apply(records.Noted(0, *catalog.site.notes.popitem()))
    catalog.files.claims[:] = catalog.derive_claims()
    return catalog
