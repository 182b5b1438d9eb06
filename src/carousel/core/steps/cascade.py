"""How far a redo reaches through a production.

Downwards, whatever was made from a superseded output is superseded too. Upwards, a task that runs
again needs all its inputs, so those that have been removed are made again, and are thereby
superseded in turn.
"""

from collections.abc import Iterable, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import gone
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.steps import Column, Ints
from carousel.core.context import Context

Marks = dict[Campaign, NDArray[np.bool_]]  # by root, for each key: its output is to be superseded
Seeds = Iterable[tuple[Campaign, Ints]]  # roots, and keys of theirs
SLICE = 2**18  # outputs: some milliseconds of the loop


def source_of(campaign: Campaign) -> Campaign:
    """The root of the campaign that reads from tape what this one stems from."""
    return source_of(campaign.step.parent) if campaign.step else campaign.root


def missing_inputs(context: Context, campaign: Campaign, keys: Ints) -> Seeds:
    """The outputs that these tasks of a step read, and that are gone."""
    if campaign.step and campaign.facts.phase != Phase.CANCELLED:
        sources = campaign.step.sources_of(keys)[0]
        yield campaign.step.parent, sources[gone(context.catalog, campaign.step.parent, sources)]


def widen(context: Context, seeds: Seeds, marks: Marks, *, to_tape: bool) -> Iterator[None]:
    """Fill in `marks`, a slice at a time. Steps may form and commit tasks between slices.

    Without `to_tape`, no task that reads tape is added to those among the seeds.
    """
    columns: dict[Campaign, Column] = {}
    waiting = list(seeds)
    while waiting:
        root, keys = waiting.pop()
        if len(keys) > (most := _slice_of(root)):
            waiting.append((root, keys[most:]))
            keys = keys[:most]
        marked = columns.setdefault(root, Column(np.bool_)).reach(root.versions.count)
        keys = keys[~marked[keys]]
        if root.step:
            keys = keys[root.state[root.step.row.values[keys]] == TaskState.COMMITTED]
        if not len(keys):
            continue
        marked[keys] = True
        marks[root] = marked
        if root.step and (to_tape or root.step.parent.step):
            waiting += missing_inputs(context, root, _distinct(keys))
        waiting += [(c, _distinct(c.step.readers_of(keys)[1])) for c in root.readers if c.step]
        yield


def _slice_of(root: Campaign) -> int:
    inputs = len(root.step.sources.values) if root.step else 0
    return max(1, SLICE * root.versions.count // inputs) if inputs else SLICE


def _distinct(keys: Ints) -> Ints:
    keys = np.sort(keys, kind="stable")  # which is quick, as they are nearly in order
    return keys[np.diff(keys, prepend=-1) > 0]


def supersede(context: Context, marks: Mapping[Campaign, NDArray[np.bool_]], by: str) -> None:
    """Do to the steps what the marks mean. Those of a campaign that reads tape are the caller's."""
    for root, marked in marks.items():
        for reader in root.readers:
            _void_attempts(context, reader, marked)
    for root, marked in marks.items():
        if step := root.step:
            rows = step.row.values[np.flatnonzero(marked[: step.keys])]
            tasks, size_bytes = r.pack(rows), int(step.output_bytes.values[rows].sum())
            reason = f"redone by {by}"
            context.record(
                r.TasksChanged(
                    context.now, root.id, tasks, TaskState.SUPERSEDED, 0, reason, size_bytes
                )
            )
            if root.facts.phase != Phase.CANCELLED:
                context.record(r.TasksRepeated(context.now, root.id, tasks))


def _void_attempts(context: Context, reader: Campaign, marked: NDArray[np.bool_]) -> None:
    """Its unfinished tasks that read a marked output start again, with their retries anew."""
    step = reader.step
    if step is None or not any(reader.facts.counts[: TaskState.DEFERRED]) or reader.ended:
        return
    rows = np.flatnonzero(reader.state <= TaskState.UNREADABLE)
    sources, counts = step.sources_of(step.key.values[rows])
    rows = np.unique(np.repeat(rows, counts)[marked[sources]])
    if len(rows):
        # Deferring a task is what raises its floor.
        for state in (TaskState.DEFERRED, TaskState.OPEN):
            context.set_tasks(reader.id, rows, state, f"{step.parent.name} redoes what they read")
