"""Reads off a stack which campaign the leader was working on, so that sound work pays nothing."""

import inspect
from collections.abc import Iterable
from traceback import walk_tb
from types import FrameType

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import Catalog

MOST_ITEMS = 100  # of a list, that are looked at
_FIELDS = "campaign", "root"


def of_error(catalog: Catalog, error: BaseException) -> Campaign | None:
    return of_frames(catalog, [frame for frame, _ in walk_tb(error.__traceback__)][::-1])


def of_frames(catalog: Catalog, innermost_first: list[FrameType]) -> Campaign | None:
    """Return the root of the campaign that the innermost call was given.

    Other variables count only if no call was given one: a loop that has ended leaves its last item.
    """
    calls = [inspect.getargvalues(frame) for frame in innermost_first]
    given = ((name, call.locals.get(name)) for call in calls for name in call.args)
    others = (pair for call in calls for pair in call.locals.items())
    return _first(catalog, given) or _first(catalog, others)


def named_by(catalog: Catalog, value: object) -> Campaign | None:
    """Return the campaign that this is or belongs to: a queue, a record, a command and the like."""
    if isinstance(value, Campaign):
        return value
    if not type(value).__module__.startswith("carousel."):
        return None
    return next(filter(None, (_known(catalog, getattr(value, it, None)) for it in _FIELDS)), None)


def _first(catalog: Catalog, variables: Iterable[tuple[str, object]]) -> Campaign | None:
    for name, value in variables:
        items = value[:MOST_ITEMS] if type(value) is list else [value]
        found = (
            _known(catalog, it) if name == "campaign" else named_by(catalog, it) for it in items
        )
        if len(roots := {it.root for it in found if it}) == 1:
            return roots.pop()
    return None


def _known(catalog: Catalog, value: object) -> Campaign | None:
    if isinstance(value, Campaign):
        return value
    number = catalog.campaign_ids.get(value) if isinstance(value, str) else value
    if type(number) is int and 0 <= number < len(catalog.campaigns):
        return catalog.campaigns[number]
    return None
