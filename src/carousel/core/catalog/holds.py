"""Applies the records by which a `collect` holds successors and removes files."""

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import NO_NODE, Campaign, Hold


def hold(campaign: Campaign, record: r.SuccessorsHeld) -> None:
    """A dropped output loses its former holders, whose copies have gone."""
    tasks = r.unpack(record.tasks)
    dropped = tasks[campaign.flags[tasks] & np.uint16(r.TaskFlag.DROPPED) > 0]
    campaign.holders[np.setdiff1d(dropped, campaign.held())] = NO_NODE
    campaign.touch(dropped)
    successors = campaign.root.facts.holds.setdefault(record.hold, Hold()).successors
    successors[campaign.id] = r.pack(np.union1d(r.unpack(successors.get(campaign.id, b"")), tasks))


def release(campaign: Campaign, record: r.SuccessorsReleased) -> None:
    successors = campaign.root.facts.holds[record.hold].successors
    if len(left := np.setdiff1d(r.unpack(successors.pop(campaign.id)), r.unpack(record.tasks))):
        successors[campaign.id] = r.pack(left)
    _end_if_empty(campaign, record.hold)


def decide(campaign: Campaign, record: r.RemovalDecided) -> None:
    campaign.root.facts.holds.setdefault(record.hold, Hold()).removal = record


def note_removed(campaign: Campaign, record: r.PathsRemoved) -> None:
    its = campaign.root.facts.holds[record.hold]
    left = its.removal and replace(its.removal, paths=its.removal.paths[record.count :])
    its.removal = left if left and left.paths else None
    _end_if_empty(campaign, record.hold)


def _end_if_empty(campaign: Campaign, number: int) -> None:
    if (holds := campaign.root.facts.holds)[number] == Hold():
        del holds[number]
