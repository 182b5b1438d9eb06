"""Which outputs no longer stand, and whether new ones have taken their place.

A dissolved task's heirs need not read all that it did. So its output, of which a destination may
have the only copy, is *replaced* only once each task at the head of the production that it stems
from has got through the step again.
"""

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import GONE_SHARE, Campaign, Step, bits_at
from carousel.core.catalog.claims import unreadable
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import NONE, Ints, any_in_runs
from carousel.protocol.commands import Destination
from carousel.protocol.delivery import REPLACES
from carousel.protocol.location import is_folder, place_of

Flags = NDArray[np.bool_]
Chain = list[tuple[Campaign, Step]]
DELIVERED = np.uint8(TaskFlag.DELIVERED)


def chain_of(campaign: Campaign) -> Chain:
    """The steps that lead to this one, and itself."""
    return [*chain_of(campaign.step.parent), (campaign, campaign.step)] if campaign.step else []


def has_lost_a_folder(member: Campaign) -> bool:
    return any(REPLACES in mark for mark in member.facts.earlier_marks.values())


def is_delivered(member: Campaign, rows: Ints) -> Flags:
    """Say which of these outputs were delivered, and not just to a folder that may have died."""
    flags = member.flags[rows]
    proof = np.uint16(TaskFlag.DELIVERED | TaskFlag.LISTED * has_lost_a_folder(member))
    unseen = (flags & np.uint16(TaskFlag.DROPPED) > 0) & _out_of_sight(member, rows)
    return np.asarray((flags & proof == proof) & ~unseen)


def _out_of_sight(member: Campaign, rows: Ints) -> Flags:
    """Say which of these outputs went to a folder that was left, or to a share that was gone."""
    found, dropped_in = np.zeros(len(rows), np.bool_), member.facts.dropped_in
    left = folders_left(member, member.destination)
    for place in dropped_in.keys() & {*left, GONE_SHARE}:
        found |= bits_at(dropped_in[place], rows)
    for there in member.destinations if left else ():
        if place_of(there.url) in left:
            found |= member.flags[rows] & np.uint16(TaskFlag.LISTED) == 0
        # A release before format 3 did not note which outputs a route had got.
        routes = {place_of(it.url) for it in there.routes} & member.root.facts.earlier_marks.keys()
        found |= bool((routes & left) - dropped_in.keys())
    is_removed = left and not left.isdisjoint(map(place_of, member.destinations[-1].urls))
    return np.asarray(found | bool(is_removed))


def folders_left(member: Campaign, present: Destination | None) -> set[str]:
    """Give the folders that it has had, and at which no node looks under this destination."""
    ever = {place_of(url) for there in member.destinations for url in there.urls if is_folder(url)}
    return ever.difference(map(place_of, present.urls if present else ()))


def through(
    catalog: Catalog, chain: Chain, keys: Ints, delivered: bool = False
) -> tuple[Flags, Flags]:
    """Of these tasks of the first step's parent: which have got through the last step, and which
    have any part in its outputs.

    An output that no task reads is through only if its step has taken all that it will. With
    `delivered`, the last step's outputs count only once they are.
    """
    (campaign, step), rest = chain[0], chain[1:]
    read, tasks, counts = step.readers_of(keys)
    done = campaign.versions.states(tasks) == TaskState.COMMITTED
    if rest:  # an earlier step's output may be lost once it has been read
        further, used = through(catalog, rest, tasks, delivered)
        done &= further
    else:
        rows = step.row.values[tasks]
        done &= is_delivered(campaign, rows) if delivered else ~unreadable(catalog, campaign, rows)
        used = done
    complete = not campaign.facts.growing and campaign.facts.phase != Phase.CANCELLED
    passed = np.full(len(keys), complete)
    passed &= step.parent.versions.states(keys) == TaskState.COMMITTED
    passed[read] = ~any_in_runs(~done, counts)
    read[read] = any_in_runs(used, counts)
    return passed, read


def replaced(catalog: Catalog, campaign: Campaign, rows: Ints, delivered: bool = False) -> Flags:
    """Which of these superseded outputs of dissolved tasks nothing would be lost with. An input
    that now has no file for the step is such a loss, unless the output was condemned.
    """
    chain = chain_of(campaign)
    keys, places = chain[-1][1].key.values[rows], np.arange(len(rows))
    for _, step in reversed(chain):
        keys, counts = step.sources_of(keys)
        places = np.repeat(places, counts)
    keys, at = np.unique(keys, return_inverse=True)
    passed, used = through(catalog, chain, keys, delivered)
    condemned = campaign.flags[rows] & np.uint8(TaskFlag.CONDEMNED) > 0
    whole = np.ones(len(rows), np.bool_)
    whole[places[~(passed[at] & (used[at] | condemned[places]))]] = False
    return whole


def last_outputs(step: Step, keys: Ints | slice = slice(None)) -> Ints:
    """For each of these tasks, the row of the output before its latest row, or NONE."""
    return np.asarray(step.previous.values[step.row.values[keys]])


def withdrawn(member: Campaign) -> Ints:
    """The rows whose outputs a redo has yet to supersede, though their revision is withdrawn, or
    that of an output that they stem from.
    """
    found = [np.flatnonzero(member.made_by(revision)) for revision in member.facts.half_redone]
    if step := member.step:
        for maker in step.parent.family:
            if len(rows := withdrawn(maker)):
                readers = step.readers_of(step.parent.versions.keys(maker, rows))[1]
                found.append(step.row.values[readers])
    if not found:
        return np.zeros(0, np.int32)
    rows = np.unique(np.concatenate(found))
    return np.asarray(rows[member.state[rows] == TaskState.COMMITTED])


def forgotten_redo(campaign: Campaign) -> Campaign | None:
    """Its root, or one whose outputs it stems from, if a restore has forgotten a redo of that.
    Nobody then knows which of its outputs stand, so they neither count as good nor as superseded.
    """
    root, step = campaign.root, campaign.step
    makers = filter(None, (step.parent, step.supplier) if step else ())
    own = root if root.facts.redo_forgotten else None
    return next(filter(None, map(forgotten_redo, makers)), own)


def unvouched(campaign: Campaign) -> bool:
    """Tell whether a restore has left it unknown what of its outputs the destination has."""
    return campaign.manifests_unread or forgotten_redo(campaign) is not None


def states(member: Campaign) -> NDArray[np.uint8]:
    """A copy of its tasks' states, in which those outputs are SUPERSEDED already."""
    state = member.state.copy()
    state[withdrawn(member)] = TaskState.SUPERSEDED
    return state


def unreplaced(catalog: Catalog, root: Campaign) -> dict[int, Flags]:
    """By campaign and row: the last output of each task that has only superseded ones."""
    found, seen = {}, np.zeros(root.versions.count, np.bool_)
    for member in reversed(root.family):
        rows = np.flatnonzero((state := states(member)) >= TaskState.COMMITTED)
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
