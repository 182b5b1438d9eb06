"""The catalog as a few small facts and pages of task columns, for checkpoints."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import groupby, islice
from typing import Any, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from carousel.core.catalog import columns, mentions, records, standing
from carousel.core.catalog.bulk import Bulk, EnclosedTasks, TaskBatch
from carousel.core.catalog.campaign import PAGE_SHIFT, Campaign, Facts
from carousel.core.catalog.cold_store import Medium
from carousel.core.catalog.files import Files
from carousel.core.catalog.sealing import may_be_taken_in
from carousel.core.catalog.site_facts import SiteFacts
from carousel.core.catalog.state import Catalog

PageKey = tuple[int, int]  # campaign, page
Page: TypeAlias = pa.Table | bytes  # the second is all of a campaign's packed columns
Columns = dict[str, NDArray[Any]]
Stored = tuple[Facts, Iterable[tuple[int, Page]]]  # a campaign, with its pages by number

RUN_CAMPAIGNS = 256
SUPERSEDED = records.TaskState.SUPERSEDED
DISSOLVED = np.uint8(records.TaskFlag.DISSOLVED)


class AllFacts(msgspec.Struct):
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
        self.pages: dict[int, Sequence[int]] = {}  # by campaign
        self._counts: dict[int, int] = {}
        for number in self.campaigns:
            campaign = catalog.campaigns[number]
            self.pages[number] = (0,) if campaign.is_packed else _due_pages(campaign, whole)
            if not campaign.is_packed:
                campaign.changed_pages.clear()
                self._counts[number] = campaign.tasks.count  # it may grow
        self._facts: dict[int, bytes] = {}
        self._earlier: dict[int, list[Columns]] = {}
        catalog.before_apply = self._put_by

    def facts(self, campaign: int) -> bytes:
        """Any thread may call this. What was put by before a change wins over a later encoding."""
        encoded = self._facts.get(campaign)
        encoded = encoded or msgspec.msgpack.encode(self._catalog.campaigns[campaign].facts)
        return self._facts.setdefault(campaign, encoded)

    def forget(self, campaigns: Iterable[int]) -> None:
        """Any thread may say that these campaigns' facts and pages will not be asked for again."""
        self._facts.update(dict.fromkeys(campaigns, b"forgotten"))

    def page(self, key: PageKey) -> Page:
        """Any thread may call this."""
        campaign = self._catalog.campaigns[key[0]]
        rows = slice(0, campaign.tasks.count) if campaign.is_packed else _rows(key[1])
        rows = slice(rows.start, min(rows.stop, self._counts.get(key[0], rows.stop)))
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
        each = [msgspec.Raw(self.facts(number)) for number in range(self._known)]
        facts = msgspec.msgpack.encode({"site": msgspec.Raw(self.site), "campaigns": each})
        keys = [(number, page) for number, pages in self.pages.items() for page in pages]
        return facts, {key: self.page(key) for key in keys}

    def close(self) -> None:
        self._catalog.before_apply = None

    def _put_by(self, record: records.Record, touched: Collection[int]) -> None:
        for campaign in filter(self.pages.__contains__, touched):
            self.facts(campaign)
        for campaign, tasks in mentions.tasks_of(record):
            if self.pages.get(campaign):
                its = _columns(self._catalog.campaigns[campaign])
                values = {name: column[tasks] for name, column in its.items()}
                self._earlier.setdefault(campaign, []).append(values | {"task": tasks})


def take(catalog: Catalog, *, whole: bool) -> tuple[bytes, dict[PageKey, Page]]:
    """A snapshot with all its pages at once."""
    with closing(Snapshot(catalog, whole=whole)) as snapshot:
        return snapshot.everything()


def _site_blobs(site: SiteFacts) -> list[str]:
    inventory = [blob for record in site.inventory for blob in mentions.blobs_of(record)]
    return [*inventory, *(part.blob for part in site.member_index)]


def blobs_of(facts: Facts) -> list[str]:
    """Return a campaign's task lists, its skipped inputs, and the files that it has ever sent."""
    sent = {its.sha256: None for each in facts.sent.values() for its in each.values()}
    later = facts.grown_blob, *facts.pieces
    return [*mentions.blobs_of(facts.declared), *filter(None, later), *sent]


def _task_list(blob: str, load: Callable[[str], Bulk]) -> TaskBatch:
    tasks = load(blob)
    if not isinstance(tasks, TaskBatch):
        raise TypeError(f"blob {blob} is not a task list")
    return tasks


def task_lists(facts: Facts, load: Callable[[str], Bulk]) -> tuple[TaskBatch, TaskBatch | None]:
    """Return a campaign's tasks, and the longer list if further ones wait to be let in."""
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
        if campaign.is_packed:
            memoryview(campaign.packed)[:] = page
            return
        page = pa.table(_columns(page))
    if not campaign.is_packed:
        campaign.used_pages.add(number)
    if campaign.step:  # its pages come in order
        campaign.step.restore(page, number << PAGE_SHIFT)
        campaign.fit_columns()
    for name, column in _columns(campaign).items():
        column[_rows(number)][: len(page)] = page[name].to_numpy()  # it may have grown since


def restore(
    facts: bytes, pages: Iterable[tuple[PageKey, Page]], load: Callable[[str], Bulk]
) -> Catalog:
    """Open a snapshot that is in one piece."""
    small = msgspec.msgpack.decode(facts, type=AllFacts)
    by_campaign: defaultdict[int, list[tuple[int, Page]]] = defaultdict(list)
    for (campaign, number), page in pages:
        by_campaign[campaign].append((number, page))
    each = ((its, by_campaign.pop(n, ())) for n, its in enumerate(small.campaigns))
    return restore_in_turn(small.site, each, load)


def restore_in_turn(
    site: SiteFacts,
    campaigns: Iterable[Stored],
    load: Callable[[str], Bulk],
    load_inventory: Callable[[list[str]], Iterable[Bulk]] | None = None,
    medium: Callable[[], Medium] = Medium,
) -> Catalog:
    """Open a snapshot, and page out its ended campaigns as they come, so that not all are ever in
    memory. `load_inventory` stands in for `load`, and may read several at a time.
    """
    catalog, blobs = Catalog(medium), [record.blob for record in site.inventory]
    catalog.site = site
    catalog.node_ids = {node.name: node.id for node in site.nodes}
    with ThreadPoolExecutor(1) as beside:  # filling columns leaves the interpreter lock free
        batches = load_inventory(blobs) if load_inventory else map(load, blobs)
        files = beside.submit(_inventory, site, batches)
        _add_all(catalog, campaigns, load)
        for campaign in catalog.unfinished.values():
            if not campaign.step:
                campaign.tasks.make_ready(campaign.facts.growing and not campaign.waiting)
                campaign.fit_columns()
        claims = catalog.derive_claims()
        catalog.files = files.result()
    catalog.files.set_claims(claims)
    for campaign in catalog.unsealed():  # a checkpoint may be from before this sum was kept
        if campaign.facts.counts[SUPERSEDED] and not campaign.facts.superseded_input_bytes:
            inputs = campaign.tasks.inputs_of(np.flatnonzero(campaign.state == SUPERSEDED))
            campaign.facts.superseded_input_bytes = catalog.files.bytes_of(inputs)
    if not site.has_flaws_stored:
        standing.review_all(catalog)
    while catalog.site.notes:
        catalog.apply(records.Noted(0, *catalog.site.notes.popitem()))
    return catalog


def _inventory(site: SiteFacts, batches: Iterable[Bulk]) -> Files:
    catalog = Catalog()
    for record, batch in zip(site.inventory, batches, strict=True):
        catalog.attach(record.blob, batch)
        catalog.apply(record)
    return catalog.files


def _add_all(catalog: Catalog, campaigns: Iterable[Stored], load: Callable[[str], Bulk]) -> None:
    """Add them in order. Small ones that have ended come in runs, which cost far less."""
    for ended, alike in groupby(map(_with_packed, campaigns), lambda it: bool(it[1])):
        while run := list(islice(alike, RUN_CAMPAIGNS if ended else 1)):
            with suppress(OSError):  # the disk is full, so they stay in memory
                if ended:
                    catalog.add_paged_out([(stored[0], packed) for stored, packed in run])
                    run.clear()
            for stored, _ in run:
                _add(catalog, *stored, load)
            while catalog.sealing.free_memory():
                pass


def _with_packed(stored: Stored) -> tuple[Stored, bytes]:
    """Return it with its columns if it can go straight to the cold store, and else with nothing."""
    facts, pages = stored
    if may_be_taken_in(facts) and columns.are_packed(facts.declared, sum(facts.counts)):
        pages = list(pages)
        if pages and isinstance(page := pages[0][1], bytes):
            return (facts, pages), page
    return (facts, pages), b""


def _add(
    catalog: Catalog, facts: Facts, pages: Iterable[tuple[int, Page]], load: Callable[[str], Bulk]
) -> None:
    tasks, waiting = task_lists(facts, load)
    campaign = catalog.add_campaign(facts, tasks)
    if waiting:
        campaign.waiting = waiting
        catalog.note_changed([campaign.id])
    for number, page in pages:
        _fill(campaign, number, page)
    if (step := campaign.step) and not step.raw:
        step.restore_dissolved(step.key.values[campaign.flags & DISSOLVED > 0])
