"""Where a drive should go for a campaign, and what it should read there."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from carousel.core.plan.demand import Flags, Floats, Ints
from carousel.core.plan.layout import NEAR_RANKS, spread
from carousel.core.plan.planner import LEAD, MINOR, PLAIN
from carousel.core.plan.progress import OWED, Progress
from carousel.core.recall.filters import Filters

RIPE_TOLLS = 64  # a debt that holds up so many mounts' worth of reading is not worth putting off
LAST_ROUNDS = 3  # the end is near when each drive has so many of the longest visit's worth to read
MAX_TRIES = 8  # cartridges of one sort, for one campaign and one drive


@dataclass(slots=True)
class Route:
    """A visit reads whatever is owed on its cartridge, and the unread files of some kinds."""

    cartridge: int
    campaign: int
    takes: Flags  # by kind
    feeds: Floats  # by column: its part of the bytes
    shelf: Ints
    for_debts: bool  # it takes nothing else
    narrow: bool = False  # it leaves out other campaigns' files
    cursor: int = 0  # in the shelf
    arranged: bool = False  # what it will read stands in the shelf in the order of reading
    resting: bool = False  # it has more to read and may not now, and its drive is running dry


@dataclass(frozen=True, slots=True)
class Bid:
    """A campaign's bid for one more drive. Sets of campaigns are flags by column."""

    campaign: int
    fresh: bool  # it may begin new work, and not only pay debts
    leads: bool  # that work may include tasks with several inputs
    pressed: bool  # room is getting short, so debts can be put off no longer
    follows: Flags  # whose fronts it keeps going, its own included
    helps: Flags  # whose debts it pays when pressed
    kin: Flags  # whose debts it pays when it has nothing else to do
    narrow: Flags | None  # whose files it reads, if it may leave out the rest
    enough: float  # drives: it leaves nothing out if whole cartridges can feed it so well
    drive_bytes: float | None  # what each drive has left to read, in one of several libraries


class Router:
    """Where the buffer has room for each drive to read a cartridge whole, they are taken in the
    order of the sweep. Where it is *tight*, cartridges that were written side by side must be read
    side by side. That needs no plan: one drive starts tasks, the others follow its debts and start
    more, and together they make a *front*.
    """

    def __init__(self, progress: Progress, toll_bytes: float) -> None:
        self._progress, self._plan, self._toll_bytes = progress, progress.plan, toll_bytes
        self._count, kinds = len(self._plan.rank), self._plan.kinds
        self._oldest = (kinds.readers.cumsum(axis=1) == 0).sum(axis=1)  # reader of each kind
        self._spread, self._longest_bytes = spread(self._count), progress.left_bytes().max()
        self.nothing: Flags = np.zeros(len(kinds.role), np.bool_)
        self.anything: Flags = kinds.role != MINOR
        self._room_bytes, self._drives = np.inf, 1
        self.turn = 0  # the rank that the sweep has come to

    def resize(self, room_bytes: float, drives: int) -> None:
        self._room_bytes, self._drives = room_bytes, drives

    def routes(self, bid: Bid, filters: Filters, busy: Flags) -> Iterator[Route]:
        """The best first. Debts are put off while there is room, since one mount may then pay
        several, or the sweep come by. Those of a tight front cannot be.
        """
        progress, plan = self._progress, self._plan
        if not progress.debts:
            if bid.fresh:
                yield from self._fresh(bid, filters, busy, plan.first_lot[:0])
                yield from self._alone(bid, filters, busy)
            return
        lots = np.flatnonzero(progress.owed > 0)
        lots = lots[filters.debt[plan.lot_kind[lots]] & ~busy[plan.lot_cartridge[lots]]]
        kind, cartridge = plan.lot_kind[lots], plan.lot_cartridge[lots]
        readers, tight = plan.kinds.readers[kind], self.are_tight(cartridge)
        soon = plan.rank[cartridge] - self.turn < 2 * (self._drives + NEAR_RANKS)
        leads, followed = plan.kinds.role[kind] == LEAD, readers @ bid.follows
        is_front = np.zeros(self._count, np.bool_)
        is_front[cartridge[followed & leads & (tight | soon)]] = True
        fronts = np.flatnonzero(is_front)
        apart = ~is_front[cartridge] | (tight & ~leads)
        if bid.pressed:
            yield from self._debts(bid, lots[apart & (readers @ bid.helps)], is_front)
        if bid.fresh:
            ripe_bytes = RIPE_TOLLS * self._toll_bytes
            yield from self._debts(bid, lots[apart & followed], is_front, ripe_bytes)
            yield from self._debts(bid, lots[followed & leads & tight], is_front)
            yield from self._fresh(bid, filters, busy, fronts)
        if len(roomy := fronts[~self.are_tight(fronts)]):
            yield self.visit(bid, int(roomy[plan.rank[roomy].argmin()]), filters)
        is_front[cartridge[leads & (tight | soon)]] = True
        yield from self._debts(bid, lots[readers @ bid.kin], is_front)
        if bid.fresh:
            yield from self._alone(bid, filters, busy)

    def route(self, cartridge: int, campaign: int, takes: Flags, filters: Filters | None) -> Route:
        progress, lots = self._progress, self._progress.lots_on(cartridge)
        kind = self._plan.lot_kind[lots]
        passing = takes[kind] & (filters.open_visit[kind] if filters else True)
        volume = progress.owed[lots] + progress.unread[lots] * passing
        feeds = volume @ self._plan.kinds.readers[kind] / max(volume.sum(), 1)
        return Route(cartridge, campaign, takes, feeds, progress.shelf(cartridge), not takes.any())

    def takes(self, campaign: int, only: Flags | None) -> Flags:
        """A later campaign's second reads are left for its own visits."""
        kinds = self._plan.kinds
        if only is not None:
            wanted: Flags = kinds.readers @ only
        else:
            wanted = ~kinds.again | (self._oldest <= self._progress.column[campaign])
        return self.anything & wanted

    def visit(self, bid: Bid, cartridge: int, filters: Filters | None) -> Route:
        campaign = bid.campaign
        route = self.route(cartridge, campaign, self.takes(campaign, None), filters)
        fraction = route.feeds[self._progress.column[campaign]]
        if bid.narrow is not None and fraction < 1 and fraction * self._drives < bid.enough:
            route = self.route(cartridge, campaign, self.takes(campaign, bid.narrow), filters)
            route.narrow = True
        return route

    def is_tight(self, cartridge: int) -> bool:
        starts = self._plan.starts
        return bool(starts and starts.whole_bytes.item(cartridge) > self._room_bytes)

    def are_tight(self, cartridges: Ints) -> Flags:
        if self._plan.starts is None:
            return np.zeros(len(cartridges), np.bool_)
        return self._plan.starts.whole_bytes[cartridges] > self._room_bytes

    def _debts(
        self, bid: Bid, lots: Ints, is_front: Flags, least_bytes: float = 0
    ) -> Iterator[Route]:
        """First where a second of a drive frees the most, but age counts for more: a task waits
        for its last input, so a small debt that is always passed over holds up all the rest.
        """
        if not len(lots):
            return
        progress, plan = self._progress, self._plan
        cartridges, of_lot = np.unique(plan.lot_cartridge[lots], return_inverse=True)
        holds_up = np.bincount(of_lot, progress.holds_up[lots])
        gain = holds_up / (self._toll_bytes + np.bincount(of_lot, progress.owed[lots]))
        age = np.zeros(len(cartridges))
        np.maximum.at(age, of_lot, progress.booked_bytes - progress.owed_since[lots])
        gain *= np.maximum(age, 1) ** 2
        order = np.argsort(-gain, kind="stable")
        for cartridge in cartridges[order[holds_up[order] >= least_bytes][:MAX_TRIES]].tolist():
            if not is_front[cartridge]:
                yield self.route(cartridge, bid.campaign, self.nothing, None)
                continue
            route = self.visit(bid, cartridge, None)
            if self.is_tight(cartridge):  # it joins the front where that is
                leads = plan.kinds.role[plan.lot_kind[plan.lot[route.shelf]]] == LEAD
                route.cursor = int((leads & (progress.state[route.shelf] == OWED)).argmax())
            yield route

    def _fresh(self, bid: Bid, filters: Filters, busy: Flags, fronts: Ints) -> Iterator[Route]:
        """First where older campaigns are served too, so that second reads wait for any campaign
        that may yet come. Then where least must be left out, and then in the order of the sweep.
        New fronts begin far apart, so that one does not soon run into another's tracks.
        """
        progress, plan = self._progress, self._plan
        lots = progress.lots_of(progress.column[bid.campaign])
        lots = lots[(progress.unread[lots] > 0) & ~busy[plan.lot_cartridge[lots]]]
        lots = lots[(filters.new_visit & self.anything)[plan.lot_kind[lots]]]
        oldest = self._oldest[plan.lot_kind[lots]]
        lots = lots[oldest == oldest.min(initial=len(progress.campaigns))]
        if not bid.leads:
            lots = lots[plan.kinds.role[plan.lot_kind[lots]] == PLAIN]
        cartridges = np.concatenate([fronts, plan.lot_cartridge[lots]])
        if not len(cartridges):
            return
        tight = self.are_tight(cartridges)
        score = np.where(tight, self._spread[cartridges], plan.rank[cartridges] / self._count)
        rounds_bytes = float(progress.unread_by_kind.sum()) / (LAST_ROUNDS * self._drives)
        if bid.drive_bytes is not None:
            rounds_bytes = bid.drive_bytes / LAST_ROUNDS
        if plan.demand.doubled is not None:  # last, so that another library can take them over
            score[len(fronts) :] += plan.demand.doubled[cartridges[len(fronts) :]]
        filtered = not filters.new_visit[progress.unread_by_kind > 0].all()
        if filtered or rounds_bytes <= self._longest_bytes:
            passing = progress.unread * filters.new_visit[plan.lot_kind]
            volume = np.bincount(plan.lot_cartridge, passing, self._count)[cartridges]
            if not len(fronts) and rounds_bytes <= volume.max():
                score = -volume  # the longest first, so that the drives end together
            elif bid.narrow is None:
                whole = np.bincount(plan.lot_cartridge, progress.unread, self._count)[cartridges]
                quarters_left_out = np.ceil(4 - 4 * volume / np.maximum(whole, 1))
                score[len(fronts) :] += quarters_left_out[len(fronts) :]
        for _ in range(MAX_TRIES):
            if score[best := score.argmin()] == np.inf:
                return
            cartridge = int(cartridges[best])
            score[cartridges == cartridge] = np.inf
            if not tight[best] and bid.narrow is None:
                self.turn = int(plan.rank[cartridge])
            yield self.visit(bid, cartridge, filters)

    def _alone(self, bid: Bid, filters: Filters, busy: Flags) -> Iterator[Route]:
        """A file that is minor to one task may be another's only input. A campaign that has
        nothing else left does not wait for others to fetch those.
        """
        progress, plan = self._progress, self._plan
        column = progress.column[bid.campaign]
        takes = plan.kinds.alone[:, column] & ~self.anything
        if not progress.unread_by_kind @ takes:
            return
        lots = progress.lots_of(column)
        lots = lots[(takes & filters.new_visit)[plan.lot_kind[lots]]]
        volume = np.bincount(plan.lot_cartridge[lots], progress.unread[lots], self._count) * ~busy
        for cartridge in np.argsort(-volume, kind="stable")[:MAX_TRIES].tolist():
            if volume[cartridge]:
                yield self.route(cartridge, bid.campaign, takes, filters)
