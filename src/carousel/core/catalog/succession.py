"""Which outputs no longer stand, and whether new ones have taken their place.

A dissolved task's successors need not read all that it did. So its output, of which a destination
may have the only copy, is *replaced* only once each task at the head of the production that it
stems from has got through the step again.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.claims import unreadable
from carousel.core.catalog.records import Flaw, Phase, TaskFlag, TaskState
from carousel.core.catalog.standing import flaws, stands
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import NONE, Ints, any_in_runs
from carousel.protocol.delivery import REPLACES

Flags = NDArray[np.bool_]
Counts = Callable[[Campaign, Ints], Flags]  # tells which of these outputs count as successors
Chain = list[tuple[Campaign, Step]]
DELIVERED = np.uint8(TaskFlag.DELIVERED)


def chain_of(campaign: Campaign) -> Chain:
    """The steps that lead to this one, and itself."""
    chain: Chain = []
    while step := campaign.step:
        chain.append((campaign, step))
        campaign = step.parent
    return chain[::-1]


def required_patterns(campaign: Campaign) -> list[str]:
    """The patterns of a step's `files` that its owner has not made optional."""
    reading = campaign.spec.outputs_of
    return sorted(set(reading.files).difference(reading.optional_files)) if reading else []


def dropped_out(campaign: Campaign) -> Ints:
    """The parent's outputs that this step once read, and that have since been made again with no
    file for it. They are missing inputs, unless all its patterns are optional. While the step
    forms tasks, some may only wait for theirs.
    """
    if not (campaign.step and required_patterns(campaign)):
        return np.zeros(0, np.int32)
    keys = campaign.step.released
    return np.asarray(keys[campaign.step.parent.versions.states(keys) == TaskState.COMMITTED])


def cut_short(campaign: Campaign) -> Campaign | None:
    """A campaign before this step that was cancelled with work left, which nobody has given up."""
    for _, step in chain_of(campaign):
        facts = step.parent.facts
        has_work = facts.growing or any(facts.counts[: TaskState.ABANDONED])
        if facts.phase == Phase.CANCELLED and has_work:
            return step.parent
    return None


def has_lost_a_folder(member: Campaign) -> bool:
    return any(REPLACES in mark for mark in member.facts.earlier_marks.values())


def is_delivered(member: Campaign, rows: Ints) -> Flags:
    return np.asarray(member.flags[rows] & DELIVERED > 0)


def through(
    catalog: Catalog, chain: Chain, keys: Ints, counts: Counts | None = None
) -> tuple[Flags, Flags]:
    """Of these tasks of the first step's parent: which have got through the last step, and which
    have any part in its outputs.

    An output that no task reads is through only if its step has taken all that it will, and it has
    not `dropped_out`. `counts` judges the last step's outputs, which otherwise need only be within
    reach.
    """
    (campaign, step), rest = chain[0], chain[1:]
    read, tasks, runs = step.readers_of(keys)
    done = campaign.versions.states(tasks) == TaskState.COMMITTED
    if rest:  # an earlier step's output may be lost once it has been read
        further, used = through(catalog, rest, tasks, counts)
        done &= further
    else:
        rows = step.row.values[tasks]
        done &= stands(catalog, campaign, rows)
        done &= counts(campaign, rows) if counts else ~unreadable(catalog, campaign, rows)
        used = done
    complete = not campaign.facts.growing and campaign.facts.phase != Phase.CANCELLED
    passed = np.full(len(keys), complete)
    passed &= step.parent.versions.states(keys) == TaskState.COMMITTED
    if step.dissolved and required_patterns(campaign):
        passed &= ~step.are_released(keys)
    passed[read] = ~any_in_runs(~done, runs)
    read[read] = any_in_runs(used, runs)
    return passed, read


def replaced(
    catalog: Catalog, campaign: Campaign, rows: Ints, counts: Counts | None = None
) -> Flags:
    """Which of these superseded outputs of dissolved tasks nothing would be lost with. An input
    that now has no file for the step is such a loss.
    """
    chain = chain_of(campaign)
    keys, places = chain[-1][1].key.values[rows], np.arange(len(rows))
    for _, step in reversed(chain):
        keys, runs = step.sources_of(keys)
        places = np.repeat(places, runs)
    keys, at = np.unique(keys, return_inverse=True)
    passed, used = through(catalog, chain, keys, counts)
    whole = np.ones(len(rows), np.bool_)
    whole[places[~(passed & used)[at]]] = False
    return whole


def last_outputs(step: Step, keys: Ints | slice = slice(None)) -> Ints:
    """For each of these tasks, the row of the output before its latest row, or NONE."""
    return np.asarray(step.previous.values[step.row.values[keys]])


def forgotten_redo(campaign: Campaign) -> Campaign | None:
    """Its root, or one whose outputs it stems from, if a restore has forgotten a redo of that.
    Nobody then knows which of its outputs stand, so they neither count as good nor as superseded.
    """
    root, step = campaign.root, campaign.step
    makers = filter(None, (step.parent, step.supplier) if step else ())
    own = root if root.facts.redo_forgotten else None
    return next(filter(None, map(forgotten_redo, makers)), own)


def unvouched(campaign: Campaign) -> bool:
    """Tell whether a restore has left it unknown what the destination has, or is to have."""
    return campaign.manifests_unread or campaign.held_by is not None


def states(member: Campaign, void: Flaw = Flaw.WITHDRAWN) -> NDArray[np.uint8]:
    """A copy of its tasks' states, in which outputs with these flaws are SUPERSEDED already."""
    state = member.state.copy()
    if member.facts.flaws:
        state[flaws(member, slice(None)) & np.uint8(void) > 0] = TaskState.SUPERSEDED
    return state


def unreplaced(catalog: Catalog, root: Campaign) -> dict[int, Flags]:
    """By campaign and row: the last output of each task that has none that stands."""
    found, seen = {}, np.zeros(root.versions.count, np.bool_)
    for member in reversed(root.family):
        rows = np.flatnonzero((state := states(member, ~Flaw(0))) >= TaskState.COMMITTED)
        if step := member.step:
            latest = step.row.values
            latest = np.where(state[latest] >= TaskState.COMMITTED, latest, last_outputs(step))
            rows = latest[latest != NONE]
            dissolved = step.is_dissolved.values[step.key.values[rows]]
            dissolved[dissolved] = replaced(catalog, member, rows[dissolved])
            rows = rows[~dissolved]
        keys = root.versions.keys(member, rows)
        found[member.id] = np.zeros(len(state), np.bool_)
        found[member.id][rows[~seen[keys] & (state[rows] == TaskState.SUPERSEDED)]] = True
        seen[keys] = True
    return found
