"""A production on trial runs only its head's `first` tasks, and delivers nothing, until approval.

The head's other tasks are DEFERRED, and get no later sweep. The head does not end, so its steps
wait for further outputs as they do behind held tasks. See journal/trial-and-approval.md.
"""

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import count
from carousel.core.catalog import history, standing
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import PAGE_SHIFT, Campaign
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.catalog.steps import Ints, any_in_runs

NO_ROW = 2**31


def begin(campaign: Campaign) -> None:
    """Defer the tasks of a new campaign that are not part of its production's trial."""
    campaign.facts.on_trial = bool(campaign.facts.declared.first)
    if campaign.on_trial and campaign is not campaign.root:
        campaign.facts.replacing_from = NO_ROW
    elif campaign.on_trial and campaign.reads_tape:
        rows, tasks, counts = tried_rows(campaign), campaign.tasks.count, campaign.facts.counts
        campaign.state[:] = TaskState.DEFERRED
        campaign.flags[:] = TaskFlag.FOLLOWS if campaign.step else 0
        campaign.state[rows], campaign.flags[rows] = TaskState.OPEN, 0
        counts[TaskState.OPEN], counts[TaskState.DEFERRED] = len(rows), tasks - len(rows)
        _touch_all(campaign)


def _touch_all(campaign: Campaign) -> None:
    campaign.touch(np.arange(0, campaign.tasks.count, 1 << PAGE_SHIFT))


def note_repeat(step: Campaign) -> None:
    """The step is about to get rows for tasks that run again."""
    if step.on_trial:
        step.facts.replacing_from = NO_ROW
    elif step.facts.replacing_from == NO_ROW:
        step.facts.replacing_from = step.tasks.count


def approve(head: Campaign, record: r.Approved) -> None:
    head.facts.on_trial = False
    if record.opens:
        counts, rows = head.facts.counts, r.unpack(head.facts.declared.first)
        rows = rows[head.state[rows] == TaskState.DEFERRED]
        head.failures[rows] = 0
        head.flags[rows] &= ~np.uint16(TaskFlag.RETRIED)
        np.putmask(head.state, head.state == int(TaskState.DEFERRED), int(TaskState.OPEN))
        counts[TaskState.OPEN] += counts[TaskState.DEFERRED]
        counts[TaskState.DEFERRED] = 0
        _touch_all(head)
    history.decided(head, record, "approved")


def tried_rows(campaign: Campaign) -> Ints:
    """Return the present rows of the trial's tasks, at a cost that goes by the trial's size."""
    if not (step := campaign.step):
        first = campaign.facts.declared.first
        return r.unpack(first) if first else np.arange(campaign.tasks.count, dtype=np.int32)
    if not step.raw:
        return np.asarray(step.row.values[~step.is_dissolved.values])
    read = step.parent.versions.keys(step.parent, tried_rows(step.parent))
    rows = step.row.values[np.unique(step.readers_of(read)[1])]
    return np.asarray(rows[~awaits_approval(campaign, rows)])


def awaits_approval(campaign: Campaign, rows: Ints) -> NDArray[np.bool_]:
    """Say which of these tasks may have no claims, since they are not part of the trial."""
    if not (campaign.on_trial and campaign.reads_tape and len(rows)):
        return np.zeros(len(rows), np.bool_)
    if step := campaign.step:
        sources, counts = step.sources_of(step.key.values[rows])  # a key is also the first row
        return any_in_runs(awaits_approval(step.parent, sources), counts)
    return is_of_the_bulk(campaign, rows)


def is_of_the_bulk(campaign: Campaign, rows: Ints) -> NDArray[np.bool_]:
    """Say which of these tasks were left out of a trial that the campaign has, or has had."""
    if not (first := campaign.facts.declared.first):
        return np.zeros(len(rows), np.bool_)
    return np.isin(rows, r.unpack(first), invert=True)


def production(root: Campaign) -> list[Campaign]:
    """Return this root and all the steps below it that are not cancelled, parents first."""
    below = [step for reader in root.readers for step in production(reader)]
    return [root] * (root.facts.phase != Phase.CANCELLED) + below


def _ends_a_reduction(campaign: Campaign) -> bool:
    """Such a step may need the bulk for its first task. Its rounds have tried its command."""
    return bool((reading := campaign.spec.outputs_of) and reading.reduce and not reading.is_round)


def without_output(root: Campaign) -> int:
    """Count the trial's tasks that have no output, and that nobody has given up."""
    keys = root.versions.keys(root, tried_rows(root))
    lacking = keys[root.versions.states(keys) <= TaskState.ABANDONED]
    return int(np.count_nonzero(~root.versions.given_up(lacking)))


def shortcomings(head: Campaign) -> list[str]:
    """Say what speaks against approval, as far as the catalog can tell."""
    found = []
    for root in (it for it in production(head) if not it.is_sample):
        states = root.versions.states(root.versions.keys(root, tried_rows(root)))
        if left := without_output(root):
            found.append(f"{root.name} has {count(left, 'task')} of the trial with no output")
        elif TaskState.COMMITTED not in states and not _ends_a_reduction(root):
            found.append(f"{root.name} has committed no task")
        for flaw in r.Flaw:
            if outputs := sum(standing.count(member, flaw) for member in root.family):
                kind = f"{flaw.name} output".lower()
                found.append(f"{root.name} has {count(outputs, kind)}: see `carousel status`")
    return found
