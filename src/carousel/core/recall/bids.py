"""The campaigns' bids for the next drive, and the visits that should give way to them."""

from collections.abc import Callable
from typing import Any

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.plan.allotments import (
    Supply,
    goes_narrow,
    is_hungry,
    is_pressing,
    precedence,
    wants_more,
)
from carousel.core.plan.demand import Floats
from carousel.core.plan.planner import LEAD
from carousel.core.recall.budgets import Budgets
from carousel.core.recall.course import Course
from carousel.core.recall.outlook import Outlook
from carousel.core.recall.routes import Bid, Route

PRESSED_FRACTION = 0.3  # of the buffer: with less room than this, debts are not put off
UNFAIR_FACTOR = 4  # an express campaign takes a drive from one that is so much better served


class Bids:
    """As things stand, with `inflow` drives feeding each column."""

    def __init__(
        self, course: Course, parts: tuple[Buffer, Outlook, Budgets], inflow: Floats
    ) -> None:
        self._course, self._progress, self._inflow = course, course.progress, inflow
        self._buffer, self._outlook, self._budgets = parts
        budgets, allotments, column = (
            self._budgets,
            self._outlook.allotments,
            course.progress.column,
        )
        # A critical campaign is meant to have enough, and more files for it help no drive.
        fed = course.progress.flags(
            campaign
            for campaign, account in budgets.accounts.items()
            if account.fullness >= 1
            and not account.queue.stalled
            and not (campaign in allotments and allotments[campaign].critical)
        )
        riders_fed = (2 * budgets.shared[:, fed] > budgets.shared.diagonal()[:, None]).sum(axis=1)
        self._supply = {
            campaign: Supply(
                inflow.item(column[campaign]),
                account.fullness,
                campaign in budgets.soft,
                bool(riders_fed[column[campaign]]),
                not (account.charge or inflow[column[campaign]]),
            )
            for campaign, account in budgets.accounts.items()
            if account.unread and campaign in allotments
        }
        loads = self._outlook.loads
        self.order = sorted(
            self._supply, key=lambda c: precedence(loads[c], allotments[c], self._supply[c])
        )

    def sort(self, party: Callable[[int], Any]) -> None:
        """Put the parties in their turn. Each one's campaigns keep their order."""
        self.order.sort(key=party)

    def hungry(self, campaign: int) -> bool:
        return is_hungry(self._outlook.allotments[campaign], self._supply[campaign])

    def wants_more(self, campaign: int) -> bool:
        return wants_more(self._outlook.allotments[campaign], self._supply[campaign])

    def has_only_minor_files(self, campaign: int) -> bool:
        kinds, column = self._progress.plan.kinds, self._progress.column[campaign]
        return not self._progress.unread_by_kind @ (kinds.readers[:, column] & (kinds.role == LEAD))

    def bid(
        self, campaign: int, room_bytes: float, drive_bytes: float | None = None, *, fresh: bool
    ) -> Bid:
        progress, budgets, allotments = self._progress, self._budgets, self._outlook.allotments
        allotment, column, own = (
            allotments[campaign],
            progress.column[campaign],
            progress.flags([campaign]),
        )
        kin = own | (budgets.shared[column] > 0)
        narrow = None
        if goes_narrow(allotment, self._supply[campaign]):
            narrow = own | progress.flags(c for c, other in allotments.items() if other.favoured)
        free = fresh and self.hungry(campaign) and all(c != campaign for _, c in budgets.barring)
        return Bid(
            campaign=campaign,
            fresh=fresh,
            leads=fresh and self._course.may_lead(),
            pressed=room_bytes < PRESSED_FRACTION * self._buffer.room_bytes,
            # One that rides with older campaigns must not tear their sweep apart.
            follows=own if allotment.express else kin & (np.arange(len(kin)) <= column),
            helps=own if allotment.express else kin,
            kin=own if allotment.express and free else kin,
            narrow=narrow,
            enough=allotment.enough,
            drive_bytes=drive_bytes,
        )

    def victim(self, campaign: int, routes: dict[int, Route]) -> int | None:
        """The visit that should end early for a hungry campaign: one that works only for crowded
        campaigns, or one that is far better served while the hungry one's slots run dry. That costs
        a second mount, so one that is sick waits for a drive to fall free.
        """
        progress, allotments, supply = (
            self._progress,
            self._outlook.allotments,
            self._supply[campaign],
        )
        allotment, column = allotments[campaign], progress.column[campaign]
        pressing = is_pressing(allotment, supply) and campaign not in self._outlook.slow
        bar, open_ = (
            UNFAIR_FACTOR * allotment.served(supply.inflow + 1),
            ~progress.flags(self._budgets.soft),
        )
        found = []
        for number, route in routes.items():
            if route.campaign == campaign or 2 * route.feeds[column] >= 1:
                continue
            its = progress.column[route.campaign]
            useful = open_[its] or 2 * route.feeds[open_].max(initial=0) >= 1
            other = allotments.get(route.campaign)
            if not useful or (pressing and (not other or other.served(self._inflow[its]) > bar)):
                found.append((useful, route.feeds[column], -number))
        return -min(found)[2] if found else None
