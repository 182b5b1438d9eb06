"""What `{dataset}` and a task table's columns stand for in each attempt, and how many inputs a
function or an external engine must take.
"""

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import FilesCorrected
from carousel.core.catalog.state import Catalog
from carousel.core.outputs.delivery.delivery_items import datasets_of
from carousel.protocol import folders, members
from carousel.protocol.arity import NEEDED_FIELD, Folders, Naming, outputs_among
from carousel.protocol.commands import is_external
from carousel.protocol.worker import Attempt


def add(catalog: Catalog, campaign: Campaign, attempts: list[Attempt]) -> None:
    """Give these attempts of a campaign their `fields`, if it has a use for any."""
    root, oldest = campaign.root, min([attempt.revision for attempt in attempts])
    commands = campaign.facts.commands[campaign.revisions.index(oldest) :]
    texts = (word for words in (*commands, campaign.spec.required_outputs) for word in words)
    wants_dataset = any("{dataset}" in word for word in texts)
    is_leased = is_external(campaign.spec.command)
    wants_dataset |= is_leased and not root.facts.declared.leases_mixed
    arity = root.facts.declared.arity_under(root.spec)
    has_to_count = arity.needed > 1 and (is_leased or not all(map(_names_an_input, commands)))
    has_to_count |= arity.by_outputs
    if not (wants_dataset or root.tasks.columns or has_to_count or arity.folders):
        return
    tasks = [attempt.task for attempt in attempts]
    keys = root.versions.keys(campaign, np.array(tasks, np.int32))
    columns = {name: cells.take(keys.tolist()) for name, cells in root.tasks.columns.items()}
    if wants_dataset:
        columns["dataset"] = datasets_of(catalog, campaign, tasks)
    if has_to_count:
        further = (len(outputs_among(it.inputs)[1:]) * arity.by_outputs for it in attempts)
        columns[NEEDED_FIELD] = [str(arity.needed + more) for more in further]
    if arity.folders:
        columns[folders.FIELD] = _corrected_since(catalog, arity.folders, campaign, tasks)
    for row, attempt in enumerate(attempts):
        attempt.fields = {name: cells[row] for name, cells in columns.items()}


def _corrected_since(
    catalog: Catalog, read: Folders, campaign: Campaign, tasks: list[int]
) -> list[str]:
    """Name for each task a file of its folder that has been corrected since it was listed."""
    later = catalog.site.inventory[read.change_count :]
    floor = next((it.floor for it in later if isinstance(it, FilesCorrected)), None)
    if floor is None:
        return [""] * len(tasks)
    owns = (np.asarray(campaign.inputs(task))[: -read.shared or None] for task in tasks)
    firsts = (own[catalog.files.corrected[own] >= floor][:1] for own in owns)
    return ["".join(catalog.files.names.take(first.tolist())) for first in firsts]


def put_members_for_bundles(catalog: Catalog, attempts: list[Attempt]) -> None:
    """Give attempts of one campaign their members as inputs, if it reads members."""
    for attempt in attempts:
        if not (attempt.fields and (cell := attempt.fields.pop(members.FIELD, None))):
            return
        files, bundle = catalog.files, attempt.inputs[0]
        if members.has_changed(cell, int(files.corrected[bundle.file])):
            (attempt.fields[members.CHANGED_FIELD],) = files.names.take([bundle.file])
        if not bundle.member:
            attempt.inputs = [*members.inputs(bundle, cell), *attempt.inputs[1:]]


def _names_an_input(command: list[str]) -> bool:
    return Naming.of(command).names_any
