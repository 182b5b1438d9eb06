"""The catalog as a few small facts and pages of task columns, for checkpoints."""

from collections.abc import Callable, Iterable

import msgspec
import numpy as np
import pyarrow as pa

from carousel.core import records
from carousel.core.bulk import Bulk, TaskBatch
from carousel.core.campaign import PAGE_SHIFT, Campaign, Facts
from carousel.core.catalog import Catalog, SiteFacts

PageKey = tuple[int, int]  # campaign, page


class _Small(msgspec.Struct):
    site: SiteFacts
    campaigns: list[Facts]


def _columns(campaign: Campaign, page: int) -> dict[str, np.ndarray]:
    rows = slice(page << PAGE_SHIFT, (page + 1) << PAGE_SHIFT)
    return {
        "state": campaign.state[rows],
        "failures": campaign.failures[rows],
        "flags": campaign.flags[rows],
        "attempt": campaign.attempt[rows],
        "first_holder": campaign.holders[rows, 0],
        "second_holder": campaign.holders[rows, 1],
    }


def take(catalog: Catalog, *, whole: bool) -> tuple[bytes, dict[PageKey, pa.Table]]:
    """The facts, and copies of the pages changed since the last call or, if `whole`, ever."""
    pages = {}
    for campaign in catalog.campaigns:
        campaign.used_pages |= campaign.changed_pages
        for page in sorted(campaign.used_pages if whole else campaign.changed_pages):
            columns = {name: column.copy() for name, column in _columns(campaign, page).items()}
            pages[campaign.id, page] = pa.table(columns)
        campaign.changed_pages.clear()
    small = _Small(catalog.site, [campaign.facts for campaign in catalog.campaigns])
    return msgspec.msgpack.encode(small), pages


def blobs_of(catalog: Catalog) -> list[str]:
    """The inventories and task lists that `restore` will ask for, and the skipped inputs."""
    named = [*catalog.site.inventory, *(c.facts.declared for c in catalog.campaigns)]
    return [blob for record in named for blob in records.blobs_of(record)]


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
        tasks = load(campaign_facts.declared.blob)
        if not isinstance(tasks, TaskBatch):
            raise TypeError(f"blob {campaign_facts.declared.blob} is not a task list")
        catalog.add_campaign(campaign_facts, tasks)
    for (campaign_id, page), table in pages:
        campaign = catalog.campaigns[campaign_id]
        campaign.used_pages.add(page)
        for name, column in _columns(campaign, page).items():
            column[:] = table[name].to_numpy()
    catalog.files.claims[:] = catalog.derive_claims()
    return catalog
