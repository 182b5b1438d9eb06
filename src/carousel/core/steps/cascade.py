"""How far a redo reaches through a production.

Downwards, whatever was made from a superseded output is superseded too. Upwards, a task that runs
again needs all its inputs, so those that have been removed are made again, and are thereby
superseded in turn.

A large redo takes many turns of the loop, in which the production's steps start nothing. The last
steps go first, so that at no moment, and after no failover, does an output stand whose input does
not.
"""

from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.claims import gone, lacking
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.catalog.steps import NONE, Column, Ints, any_in_runs
from carousel.core.catalog.ties import head_of
from carousel.core.context import Context
from carousel.core.portions import IN_ARRAYS

Marks = dict[Campaign, NDArray[np.bool_]]  # by root, for each key: its output is to be superseded
Seeds = Iterable[tuple[Campaign, Ints]]  # roots, and keys of theirs
SLICE = 2**19  # outputs: about a tenth of a second of the loop
SLICE_PAIRS = 2 * SLICE * IN_ARRAYS  # what a slice costs of a turn's `Allowance`


def source_of(campaign: Campaign) -> Campaign:
    """What stands for this one's whole production, to which its steps' suppliers belong too."""
    head = head_of(campaign)
    return source_of(head.supplies) if head.supplies else head


def spent(campaign: Campaign) -> bool:
    """Whether it is a step that runs nothing again: one that was cancelled, or a finished trial."""
    over = campaign.facts.phase == Phase.CANCELLED or (campaign.is_sample and campaign.ended)
    return bool(campaign.step) and over


def irreplaceable(context: Context, root: Campaign, keys: Ints) -> bool:
    """Say whether one of these outputs, or one made from them, could never be made again.

    A trial's do not count, nor those that a cancelled step neither has nor delivered.
    """
    keys = keys[root.versions.states(keys) == TaskState.COMMITTED]
    nowhere = gone(root, keys)
    for member, at, rows in root.versions.locate(keys):
        nowhere[at] &= member.flags[rows] & int(TaskFlag.DELIVERED) == 0
    at_stake = keys[~(nowhere | root.is_sample)] if spent(root) else keys
    return _can_never_run(context, root, at_stake) or any(
        irreplaceable(context, *later) for later in _readers(root, keys)
    )


def _can_never_run(context: Context, root: Campaign, keys: Ints) -> bool:
    """Say whether no redo could run one of these tasks again."""
    if not len(keys):
        return False
    step, files = root.step, root.tasks.inputs_of(keys)
    if step and step.supplier:
        files = np.r_[files, step.supplier.tasks.inputs]
    if spent(root) or np.isin(files, context.catalog.files.retired).any():
        return True
    return any(_can_never_run(context, *seed) for seed in missing_inputs(context, root, keys))


def missing_inputs(context: Context, campaign: Campaign, keys: Ints) -> Seeds:
    """The outputs that these tasks of a step read, and that need a redo."""
    if campaign.step and not spent(campaign):
        sources = campaign.step.sources_of(keys)[0]
        yield campaign.step.parent, sources[lacking(campaign.step.parent, sources)]


def awaited_inputs(campaign: Campaign, keys: Ints) -> Seeds:
    """The outputs that these tasks read, and that an earlier step has yet to make again."""
    if (step := campaign.step) and step.parent.step and not (spent(campaign) or spent(step.parent)):
        yield step.parent, reopened(step.parent, step.sources_of(keys)[0])


def reopened(step: Campaign, keys: Ints) -> Ints:
    """Those of these tasks that a redo has opened again, and that have yet to commit."""
    if not step.step:
        return keys[:0]
    rows = step.step.row.values[keys]
    again = step.step.previous.values[rows] != NONE
    return np.asarray(keys[again & (step.state[rows] <= TaskState.DEFERRED)])


def reach(context: Context, seeds: Seeds, marks: Marks, head: Campaign) -> Iterator[float]:
    """Fill in `marks`, and change nothing. Steps may form and commit tasks between slices.

    A redo that was cancelled, or lost its leader, has left tasks open whose inputs it never had
    made again, so the search goes through those too. One linked campaign cannot read tape for two
    families, so it adds no task that reads tape but those of `head`.
    """
    waiting = list(seeds)
    for root, keys in _slices(waiting):
        yield _weight(root, keys)
        made = _mark(root, keys, marks)
        if root.step:
            keys = _distinct(np.r_[made, reopened(root, keys)])
            if root.step.parent is head or root.step.parent.step:
                waiting += missing_inputs(context, root, keys)
            waiting += awaited_inputs(root, keys)
        waiting += _readers(root, keys)


def supersede(context: Context, seeds: Seeds, by: str, remakes: bool = True) -> Iterator[float]:
    """Do to the steps what a redo of these outputs means. They must start no task meanwhile.

    Steps have gone on since the seeds were found, so their share is worked out again. Outputs of a
    campaign that reads tape are the caller's, in the last turn. Without `remakes` it reaches only
    downwards, and tasks whose inputs are gone will be held.
    """
    waiting, marks = list(seeds), Marks()
    for root, keys in _slices(waiting):
        yield _weight(root, keys)
        if root.step:
            void_attempts(context, root, keys, f"{root.step.parent.name} redoes what they read")
        keys = _mark(root, keys, marks)
        if remakes and root.step and root.step.parent.step:
            waiting += missing_inputs(context, root, _distinct(keys))
        waiting += _readers(root, keys)
    for root in sorted(marks, key=lambda root: -root.id):  # a step is newer than its parent
        if root.step:
            for start in range(0, len(marks[root]), SLICE):
                keys = start + np.flatnonzero(marks[root][start : start + SLICE])
                yield len(keys) * SLICE_PAIRS / SLICE
                _repeat(context, root, root.step, keys, by)


def dissolve(context: Context, campaign: Campaign, step: Step, rows: Ints, why: str) -> bool:
    """Dissolve these tasks, with all the other pieces of the same outputs, unless one of those has
    committed. Return whether any was.
    """
    if not len(rows):
        return False
    firsts = step.sources.values[step.starts.values[step.key.values[rows]]]
    _, keys, counts = step.readers_of(np.unique(firsts))
    rows = step.row.values[keys]
    made = any_in_runs(campaign.state[rows] >= TaskState.COMMITTED, counts)
    if len(rows := np.sort(rows[~np.repeat(made, counts)])):
        if not campaign.facts.growing:  # which is what claims outputs that no task reads
            context.record(r.Growing(context.now, campaign.id, True))
        context.set_tasks(campaign.id, rows, TaskState.ABANDONED, why, r.Cause.DISSOLVED)
        context.wake(context.now)
    return bool(len(rows))


def _slices(waiting: list[tuple[Campaign, Ints]]) -> Iterator[tuple[Campaign, Ints]]:
    """Of each key once, for as long as the caller adds more."""
    columns: dict[Campaign, Column] = {}
    while waiting:
        root, keys = waiting.pop()
        if len(keys) > (most := _slice_of(root)):
            waiting.append((root, keys[most:]))
            keys = keys[:most]
        seen = columns.setdefault(root, Column(np.bool_)).reach(root.versions.count)
        keys = keys[~seen[keys]]
        seen[keys] = True
        if len(keys):  # or each step would add more empty entries, up and down the chain
            yield root, keys


def _weight(root: Campaign, keys: Ints) -> float:
    return len(keys) * SLICE_PAIRS / _slice_of(root)


def _mark(root: Campaign, keys: Ints, marks: Marks) -> Ints:
    """Return those that have an output."""
    if root.step:
        keys = keys[root.state[root.step.row.values[keys]] == TaskState.COMMITTED]
    if len(keys):
        marks[root] = extended(marks.get(root, np.zeros(0, np.bool_)), root.versions.count)
        marks[root][keys] = True
    return keys


def _readers(root: Campaign, keys: Ints) -> Seeds:
    readers = root.readers if len(keys) else ()
    found = [(c, _distinct(c.step.readers_of(keys)[1])) for c in readers if c.step]
    if (user := root.supplies) and len(keys):
        found.append((user, np.arange(user.versions.count, dtype=np.int32)))
    return found


def _slice_of(root: Campaign) -> int:
    inputs = len(root.step.sources.values) if root.step else 0
    return max(1, SLICE * root.versions.count // inputs) if inputs else SLICE


def _distinct(keys: Ints) -> Ints:
    keys = np.sort(keys, kind="stable")  # which is quick, as they are nearly in order
    return keys[np.diff(keys, prepend=-1) > 0]


def _repeat(context: Context, campaign: Campaign, step: Step, keys: Ints, by: str) -> None:
    rows = step.row.values[keys]
    if len(rows := rows[campaign.state[rows] == TaskState.COMMITTED]):  # another redo may be ahead
        tasks, size_bytes = r.pack(rows), int(step.output_bytes.values[rows].sum())
        change = (campaign.id, tasks, TaskState.SUPERSEDED, 0, f"redone by {by}", size_bytes)
        context.record(r.TasksChanged(context.now, *change))
        if not spent(campaign):
            context.record(r.TasksRepeated(context.now, campaign.id, tasks))


def void_attempts(context: Context, campaign: Campaign, keys: Ints, reason: str) -> None:
    """Those of these tasks that are unfinished start again, with their retries anew."""
    step = campaign.step
    if step is None or not any(campaign.facts.counts[: TaskState.DEFERRED]) or campaign.ended:
        return
    rows = step.row.values[keys]
    rows = np.sort(rows[campaign.state[rows] <= TaskState.UNREADABLE])
    if len(rows) and step.raw:  # whose staged files must stay
        floors = [context.next_id] * len(rows)
        context.record(r.AttemptsVoided(context.now, campaign.id, r.pack(rows), floors))
        if len(held := rows[campaign.state[rows] == TaskState.HELD]):
            context.set_tasks(campaign.id, held, TaskState.OPEN, reason)
    elif len(rows):
        # Deferring a task is what raises its floor.
        for state in (TaskState.DEFERRED, TaskState.OPEN):
            context.set_tasks(campaign.id, rows, state, reason)
