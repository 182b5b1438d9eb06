"""Designs for ordering, admission and dispatch that lost. journal/ has their figures.

They replace private parts of the scheduler, so run them in a checkout of 25bf687:

bench/schedule.py scattered --policy bench.alternatives.scheduling:as_listed
"""

import math

from carousel.core.scheduler.admission import Admission, Lack
from carousel.core.scheduler.budgets import Budgets
from carousel.core.scheduler.planner import Draft, Order
from carousel.core.scheduler.sweep import cartridge_ranks

from carousel.core.scheduler import Scheduler, admission, planner


def as_listed(context):
    """Ordering: tasks in the user's order, with spare room spent on reading ahead of it."""

    def orders(draft, joins):
        turn = next(joins.fixed_orders())
        yield Order(turn, len(turn), sum(draft.demand.shares))

    return Scheduler(context, lambda demand: Draft(demand).plan(orders))


def no_adjacency(context):
    """Ordering: a sweep that takes no notice of which cartridges belong together."""

    def plan(demand):
        draft = Draft(demand)
        files = draft.files
        draft.rank = cartridge_ranks(demand, files, draft.masks[files], draft.joined[files], None)
        return draft.plan(lambda draft, joins: iter([planner._sweep_order(draft, joins)]))

    return Scheduler(context, plan)


class _NoStrayEarly(Draft):
    """Only lots a few cartridges apart share a visit, so every stray costs a mount."""

    def lots(self, joins, order):
        lots = super().lots(joins, order)
        far = (lots.turn[1:] - lots.turn[:-1]) > self.demand.drives
        lots._side[1:] += 2 * far.cumsum()
        return lots


def mount_for_each_stray(context):
    """Ordering: the adjacency sweep, with each file read when its first task is due."""
    return Scheduler(context, lambda demand: _NoStrayEarly(demand).plan(planner._orders))


class _WholeVisits(Admission):
    def _lack_for_start(self, itinerary, step, places):
        visit_bytes = self._files.size[itinerary.plan.files[places]].sum()
        if self._visits.open and self._buffer.free_bytes < visit_bytes:
            return Lack.ROOM
        return super()._lack_for_start(itinerary, step, places)

    def _has_few(self, visit):
        return False


def reserve_whole_visits(context):
    """Admission: a cartridge is mounted only with room set aside for all that it will give."""
    return Scheduler(context, admitter=_WholeVisits)


class _Greedy(Admission):
    def _slack(self, itinerary):
        return math.inf


def no_certificate(context):
    """Admission: any file of an open visit is read whenever there is room for it."""
    return Scheduler(context, admitter=_Greedy)


class _StrictPrefix(Admission):
    def _slack(self, itinerary):
        return 0


def strict_prefix(context):
    """Admission: joined files are ordered only in the plan's own order, which needs no slack."""
    return Scheduler(context, admitter=_StrictPrefix)


class _Unlimited(Budgets):
    def update(self, room_bytes):
        return False


def no_budgets(context):
    """Admission: first come, first served."""
    scheduler = Scheduler(context)
    scheduler.admission.budgets = _Unlimited(scheduler.lanes)
    return scheduler


def strict_priority(context):
    """Admission: a higher priority gets every drive, even while slots set the pace."""
    admission.FILLER_SHARE = 0
    return Scheduler(context)


def no_duplicates(context):
    """Dispatch: stragglers run to their end."""
    scheduler = Scheduler(context)
    scheduler.dispatcher.duplicate_stragglers = lambda lane, least_s: lane.times.fit()
    return scheduler


def no_lockstep(context):
    """Ordering: the adjacency sweep, however small the buffer."""
    planner.LOCKSTEP_CARTRIDGES = 0
    return Scheduler(context)
