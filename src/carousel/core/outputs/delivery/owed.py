"""What a campaign's destination has yet to get or to hear of. It follows from the catalog."""

from itertools import takewhile
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import CALLED_OUTDATED, TaskFlag, TaskState
from carousel.core.catalog.standing import flaws
from carousel.core.catalog.state import COMMITTED
from carousel.protocol.commands import Destination
from carousel.protocol.delivery import REPLACES
from carousel.protocol.location import is_grid, place_of

Rows = NDArray[Any] | slice
Mask = NDArray[np.bool_]

SETTLED = TaskFlag.DELIVERED | TaskFlag.DROPPED


def flagged(campaign: Campaign, rows: Rows, flags: TaskFlag) -> Mask:
    """Tell which of these tasks have any of the flags."""
    return np.asarray(campaign.flags[rows] & int(flags) > 0)


def owed(campaign: Campaign, rows: Rows) -> Mask:
    """Tell which of these have a standing output that a destination has yet to get."""
    return np.asarray((campaign.state[rows] == COMMITTED) & ~flagged(campaign, rows, SETTLED))


def only_refills(campaign: Campaign) -> bool:
    """Tell whether steps read it, and it owes only outputs that its manifests list already. Such
    files may be missed, and delivered again, each time that a step has read some.
    """
    if not (campaign.root.readers or campaign.root.supplies):
        return False
    due = np.flatnonzero(owed(campaign, slice(None)))
    return bool(flagged(campaign, due, TaskFlag.LISTED).all())


def elsewhere(campaign: Campaign, rows: Rows) -> Mask:
    """Tell which of these were delivered, though no manifest at the present destination says so.
    They went to an earlier one, or before there were manifests.
    """
    return flagged(campaign, rows, TaskFlag.DELIVERED) & ~flagged(campaign, rows, TaskFlag.LISTED)


def once_delivered(campaign: Campaign, rows: NDArray[Any]) -> Mask:
    """Tell which of these outputs would be `not_found`, and not `lost`, if no node had them. One
    that a restore has put in doubt is so only while there is a destination to look at.
    """
    once = flagged(campaign, rows, TaskFlag.ONCE_DELIVERED)
    return once if campaign.destination else once & ~campaign.undropped(rows)


def not_found(campaign: Campaign) -> NDArray[np.int32]:
    """Give the tasks whose output was once delivered, and is owed again with no copy left."""
    lacking = campaign.lost()
    return np.extract(once_delivered(campaign, lacking), lacking)


def early_templates(campaign: Campaign) -> tuple[list[str], bool]:
    """Give the templates under which a release with no manifests may have delivered to its present
    place, and tell whether that is sure: whether it knew of no other place or template.
    """
    first, *later = campaign.destinations
    ways = dict.fromkeys(
        (place_of(it.url), it.path) for it in (first, *takewhile(_is_early, later))
    )
    sure = len(ways) == 1 and None not in campaign.facts.later_destinations
    return [path for place, path in ways if place == campaign.place], sure


def _is_early(there: Destination) -> bool:
    """Tell whether a release before 0.4.0 could have had it."""
    return not (there.routes or is_grid(there.url) or "{output_id}" in there.path)


def has_returned(campaign: Campaign) -> bool:
    """Tell whether its place may have manifests from before it was last away, or replaced."""
    places = [place_of(there.url) for there in campaign.destinations]
    away = set(places[places.index(campaign.place) :]) != {campaign.place}
    away |= REPLACES in campaign.facts.folder_mark
    return away and campaign.place in campaign.root.facts.manifests


def to_collect(campaign: Campaign, rows: Rows) -> Mask:
    """Tell which of these outputs have yet to leave the present destination."""
    done = elsewhere(campaign, rows) | flagged(campaign, rows, TaskFlag.COLLECTED)
    return flagged(campaign, rows, TaskFlag.DOOMED) & ~done


def had_replacing_redo(root: Campaign) -> bool:
    """Tell whether a release before 0.4.0 may have removed or replaced files of this family."""
    if root.step and root.facts.delivered and root.step.count > root.step.keys:
        if (flagged(root, slice(None), TaskFlag.REPLACEABLE) & ~root.retried()).any():
            return True
    elif len(root.family) == 1:
        return False
    return any(there.replace_superseded for it in root.family for there in it.destinations)


def is_outdated(campaign: Campaign, rows: Rows) -> Mask:
    """Tell which of these committed outputs the manifests are to call outdated."""
    return np.asarray(flaws(campaign, rows) & np.uint8(CALLED_OUTDATED) > 0)


def untold(campaign: Campaign, rows: Rows) -> Mask:
    """Tell which of these outputs the manifests are behind on."""
    state, retracted = campaign.state[rows], flagged(campaign, rows, TaskFlag.RETRACTED)
    doomed, unlisted = flagged(campaign, rows, TaskFlag.DOOMED), elsewhere(campaign, rows)
    away = flagged(campaign, rows, TaskFlag.ONCE_DELIVERED) | (not early_templates(campaign)[0])
    unlisted &= ~(away & flagged(campaign, rows, TaskFlag.DROPPED))
    arrived = flagged(campaign, rows, TaskFlag.DELIVERED | TaskFlag.LISTED)
    stale = retracted & arrived
    if any(flaw & CALLED_OUTDATED for flaw in campaign.facts.flaws):
        listed = flagged(campaign, rows, TaskFlag.LISTED)
        stale = np.where(is_outdated(campaign, rows), listed & ~retracted, stale)
    standing = (state == COMMITTED) & ~doomed & (stale | unlisted)
    due = ~retracted | to_collect(campaign, rows)
    return np.asarray(standing | ((state == TaskState.SUPERSEDED) & due))
