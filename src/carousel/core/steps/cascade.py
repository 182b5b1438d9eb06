"""How far a redo reaches through a production.

Downwards, whatever was made from a superseded output is superseded too. Upwards, a task that runs
again needs all its inputs, so those that have been removed are made again, and are thereby
superseded in turn.
"""

from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import gone
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.steps import Ints
from carousel.core.context import Context

Marks = dict[Campaign, NDArray[np.bool_]]  # by root, for each key: its output is to be superseded


def source_of(campaign: Campaign) -> Campaign:
    """The root of the campaign that reads from tape what this one stems from."""
    return source_of(campaign.step.parent) if campaign.step else campaign.root


def missing_inputs(
    context: Context, campaign: Campaign, keys: Ints
) -> Iterable[tuple[Campaign, Ints]]:
    """The outputs that these tasks of a step read, and that are gone."""
    if campaign.step and campaign.facts.phase != Phase.CANCELLED:
        sources = campaign.step.sources_of(keys)[0]
        yield campaign.step.parent, sources[gone(context.catalog, campaign.step.parent, sources)]


def widen(context: Context, seeds: Iterable[tuple[Campaign, Ints]], *, to_tape: bool) -> Marks:
    """Without `to_tape`, no task that reads tape is added to those among the seeds."""
    marks: Marks = {}
    waiting = list(seeds)
    while waiting:
        root, keys = waiting.pop()
        marked = marks.setdefault(root, np.zeros(root.versions.count, np.bool_))
        keys = keys[~marked[keys]]
        if root.step:
            keys = keys[root.state[root.step.row.values[keys]] == TaskState.COMMITTED]
        if not len(keys):
            continue
        marked[keys] = True
        if root.step and (to_tape or root.step.parent.step):
            waiting += missing_inputs(context, root, _distinct(keys, len(marked)))
        waiting += [(c, c.step.readers_of(keys)[1]) for c in root.readers if c.step]
    return {root: marked for root, marked in marks.items() if marked.any()}


def _distinct(keys: Ints, count: int) -> Ints:
    if len(keys) < count // 16:
        return np.unique(keys)
    chosen = np.zeros(count, np.bool_)
    chosen[keys] = True
    return np.flatnonzero(chosen)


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
