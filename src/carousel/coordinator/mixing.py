"""Refuses to label or group a result by dataset if it may hold the data of several."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.datasets import Datasets
from carousel.core.catalog.records import Declared
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import Ints
from carousel.errors import BadInput
from carousel.protocol.arity import Arity
from carousel.protocol.braces import Scope
from carousel.protocol.commands import CampaignSpec, Reading


class Link(NamedTuple):
    """One campaign of a production, which may not have been accepted yet."""

    declared: Declared
    tasks: TaskBatch
    is_open: bool


def chain_to(catalog: Catalog, name: str, new: Mapping[str, Candidate]) -> list[Link]:
    """Return the campaigns from the head of a production down to this one, or none if it has no
    head. `new` has the campaigns that come earlier in the same submission.
    """
    if name in catalog.campaign_ids:
        root = catalog.campaign(name).root
        link = Link(root.facts.declared, root.longest, root.facts.growing)
    elif name in new:
        link = Link(new[name].record, new[name].tasks, bool(new[name].record.patterns))
    else:
        return []
    if not (reading := link.declared.spec.outputs_of):
        return [link]
    others = {key: each for key, each in new.items() if key != name}  # it may be a cycle
    above = chain_to(catalog, reading.campaign, others)
    return [*above, link] if above else []


def names_dataset(words: Sequence[str], path: str | None = None) -> bool:
    """Say whether a command's words, or a destination's path, have `{dataset}`."""
    in_words = any("dataset" in Scope().keys(word) for word in words if "{dataset}" in word)
    return in_words or "{dataset}" in (path or "")


def labels_results(spec: CampaignSpec) -> bool:
    path = spec.destination.path if spec.destination else None
    return names_dataset([*spec.command, *spec.required_outputs], path)


def review_step(above: list[Link], step: Declared, inventory: Datasets) -> bool:
    """Raise if a new step would join or label outputs of several datasets as those of one.

    Return its `unmixed`, which only a step with `group_by = "input"` needs. This is slow.
    """
    reading, head = step.spec.outputs_of, above[0]
    if reading and _joins_by_dataset(reading) and (cause := _why_mixed(above, inventory)):
        raise BadInput(
            f"the step would join outputs by dataset, but {cause}. If datasets may be joined, "
            'write group_by = "all" in this step'
        )
    if labels_results(step.spec):
        require_one_dataset([*above, head._replace(declared=step)], inventory)
    return bool(reading and reading.group_by == "input") and not _splits_a_file(head.tasks)


def _joins_by_dataset(reading: Reading) -> bool:
    if reading.group_by or reading.with_raw:
        return reading.group_by == "dataset"
    return Arity.of_step(reading, Arity()).most > 1


def require_one_dataset(chain: list[Link], inventory: Datasets) -> None:
    """Raise unless each output of the chain's last campaign is of one dataset. This is slow."""
    if cause := _why_mixed(chain, inventory):
        raise BadInput(f"{{dataset}} would label a result that is not of one dataset: {cause}")


def is_mixed(chain: list[Link], inventory: Datasets) -> bool:
    """Say whether `require_one_dataset` would raise."""
    return bool(_why_mixed(chain, inventory))


def _splits_a_file(tasks: TaskBatch) -> bool:
    """Say whether a task table puts two tasks with one first file in different datasets."""
    if not tasks.datasets:
        return False
    numbers = tasks.datasets.numbers(np.arange(tasks.count))
    pairs = pl.DataFrame({"file": _first_files(tasks), "dataset": numbers})
    return pairs.unique()["file"].is_duplicated().any()


def _why_mixed(chain: list[Link], inventory: Datasets) -> str:
    return next(filter(None, (_why_it_mixes(chain[0], link, inventory) for link in chain)), "")


def _why_it_mixes(head: Link, link: Link, inventory: Datasets) -> str:
    name, tasks = link.declared.spec.name, head.tasks
    if not (reading := link.declared.spec.outputs_of):
        return _why_head_is_mixed(head, inventory)
    if reading.group_by == "all" and (head.is_open or _has_several(tasks, inventory)):
        return f'{name} joins all datasets: give it group_by = "dataset"'
    if reading.group_by == "input" and _splits_a_file(tasks):
        return f'{name} joins the datasets that share a file: give it group_by = "dataset"'
    if _joins_by_dataset(reading) and not tasks.datasets:
        edition = link.declared.dataset_edition or 0
        if (split := inventory.split_since(edition, _first_files(tasks))) is not None:
            return f"{name} joins files of {split!r}, which the inventory has since split"
    if reading.with_raw and tasks.datasets and not link.declared.strict_inputs:
        return f"{name} is from an earlier release, and does not carry its task table's datasets"
    return ""


def _has_several(tasks: TaskBatch, inventory: Datasets) -> bool:
    if tasks.datasets:
        return len(tasks.datasets.names) > 1
    return bool(np.ptp(inventory.numbers(_first_files(tasks))))


def _why_head_is_mixed(head: Link, inventory: Datasets) -> str:
    name, tasks, patterns = head.declared.spec.name, head.tasks, head.declared.patterns
    if table := tasks.datasets:
        if "" not in table.names:
            return ""
        row = int(table.starts[np.argmax(table.labels == table.names.index(""))])
        return f"the table of {name} gives task {tasks.names[row]!r} no dataset, or several"
    remedy = (
        f'Submit {name} with group_by = "dataset" beside its limit, or with a column `dataset` in '
        "its task table"
    )
    groups = patterns and (patterns.bytes_per_task or (patterns.files_per_task or 1) > 1)
    unmixed = head.declared.unmixed or (patterns and (patterns.of == "datasets" or not groups))
    if patterns and head.is_open and not unmixed:
        return f"{name} is open, and may group new files of two datasets. {remedy}"
    edition = head.declared.dataset_edition or 0
    if tasks.single or (unmixed and inventory.split_since(edition, tasks.inputs) is None):
        return ""
    numbers, counts = inventory.numbers(np.asarray(tasks.inputs)), np.diff(tasks.offsets)
    firsts = numbers[tasks.offsets[:-1]].repeat(counts)
    odd = np.flatnonzero(numbers != firsts)
    odd = odd[~_are_shared(tasks, head.declared.arity, odd)] if len(odd) else odd
    for place in odd[:1].tolist():
        task = tasks.names[int(tasks.offsets.searchsorted(place, "right")) - 1]
        one, other = inventory.names[firsts[place]], inventory.names[numbers[place]]
        return f"task {task!r} of {name} reads files of both {one!r} and {other!r}. {remedy}"
    return ""


def _are_shared(tasks: TaskBatch, arity: Arity | None, places: Ints) -> NDArray[np.bool_]:
    """Say which of these inputs, none of which leads its task, are shared files. A task list does
    not mark those. A rule gives any other file to only one task, but a table may give it to many.
    """
    files = pl.DataFrame({"file": np.asarray(tasks.inputs)})
    readers = files.select(pl.len().over("file")).to_series().to_numpy()[places]
    fewest = max(tasks.count, 2) if arity and not arity.by_rule else 2
    shared = (readers >= fewest) & ~np.isin(tasks.inputs[places], _first_files(tasks))
    within = places - tasks.offsets[tasks.offsets.searchsorted(places, "right") - 1]
    return np.asarray(shared | (within >= arity.most) if arity else shared)


def _first_files(tasks: TaskBatch) -> Ints:
    return np.asarray(tasks.inputs[tasks.offsets[:-1]])
