"""Chooses from which library the files that are in two are read, and says when to choose again.

A request chooses when it is indexed. The productions choose together, and are indexed afterwards.
An index that an earlier choice made costs mounts and loses nothing: a debt names its own cartridge.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.files import Entries
from carousel.core.context import Context
from carousel.core.plan.demand import Demand, Flags, Floats, Ints, Want, distinct
from carousel.core.plan.sources import Sources, choose, has_choice, tiers, wanted_files
from carousel.core.plan.stills import Stills
from carousel.core.recall.failing import mount_cost_s
from carousel.core.recall.media import Media
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.needs import Need
from carousel.core.recall.visits import Visits
from carousel.protocol.listing import among

_Division = tuple[Ints, Flags, Flags]  # files, which are turned, and the doubled cartridges


class Balance:
    def __init__(self, context: Context, parts: tuple[Buffer, Visits, Media], books: Books) -> None:
        self._context, self._files, self._books = context, context.catalog.files, books
        self._buffer, self._visits, self._media = parts
        self._libraries = self._media.libraries
        self.doubled: frozenset[int] = frozenset()  # cartridges: another library has all of it too
        self.on_change: Callable[[], None] = lambda: None  # the productions have chosen
        self._is_due = self._is_busy = False
        self._marks: list[tuple[float, int]] = []  # by library: its bytes at half way, and drives
        self._stops, self._counted_at = np.zeros(0, np.int64), -math.inf  # of requests, by library

    @property
    def applies(self) -> bool:
        return self._libraries.several and self._files.has_seconds

    @property
    def busy(self) -> bool:
        return self._is_due or self._is_busy

    def review(self) -> None:
        """Have the productions choose again."""
        self._is_due = self.applies

    def advance(self) -> None:
        if self._is_busy or not (self._is_due or self._has_drifted()):
            return
        needs = self._books.needs.values()
        if all(need.is_request for need in needs):
            self._is_due, self._marks = False, []
        elif sources := self._sources(np.arange(len(self._libraries.numbers))):
            self._is_due, self._is_busy, stills = False, True, Stills()
            wants = [(it.is_request, stills.want(it.queue.campaign, False)) for it in needs]
            booked = np.r_[self._buffer.files(), np.fromiter(self._books.owed_on, np.int32)]
            mounted = [it.cartridge for it in self._visits.open.values() if not it.withdrawn]
            media, size = self._media.frozen(), self._files.size

            def work() -> tuple[_Division, Floats]:
                stills.unpack()
                return _divide(sources, media, wants, (size, booked), mounted)

            self._context.run(work, lambda result: self._divided(*result))

    def _has_drifted(self) -> bool:
        """Return whether a library has read half its part, or its drives differ by a quarter."""
        return any(
            it.read_bytes > half_bytes
            or (it.usable_drives and 4 * abs(it.usable_drives - drives) > drives)
            for it, (half_bytes, drives) in zip(self._libraries, self._marks, strict=False)
        )

    def _divided(self, division: _Division, part_bytes: Floats) -> None:
        files, turned, doubled = division
        self._is_busy, self.doubled = False, frozenset(np.flatnonzero(doubled).tolist())
        self._marks = [
            (it.read_bytes + (its / 2 or math.inf), it.usable_drives)
            for it, its in zip(self._libraries, part_bytes.tolist(), strict=True)
            if len(files)
        ]
        self._context.wake(self._context.now)
        if self._media.turn(files, turned):
            self.on_change()

    def choose_for(self, request: Need) -> None:
        """Turn a request's files to where they all come soonest, behind the other requests."""
        campaign = request.queue.campaign
        files = distinct(campaign.tasks.inputs_of(np.flatnonzero(campaign.state == 0)))
        files = files[~self._buffer.counted[files]]
        first, second = self._media.copies(files)
        if second.max(initial=-1) < 0:
            return
        cartridges = distinct(np.r_[first, second[second >= 0]])
        if not (sources := self._sources(cartridges)):
            return
        is_down = self._libraries.holding(lambda it: not it.usable_drives, cartridges)
        delay_s = sources.delay_s + self._request_stops() * sources.toll_s / sources.drives
        sources = replace(sources, closed=sources.closed | is_down, delay_s=delay_s)
        one, other = cartridges.searchsorted(first), cartridges.searchsorted(second, "right") - 1
        turned = choose(sources, one, other, self._files.size[files], np.zeros(len(delay_s)))
        self._media.turn(files, turned)
        np.add.at(self._stops, sources.library[distinct(np.where(turned, other, one))], 1)

    def _request_stops(self) -> Ints:
        """Return the requests' stops in each library. A crowd of requests is counted less often."""
        needs, now = self._books.needs, self._context.now
        if now > self._counted_at + len(needs) // 128 * self._context.durations.crowd_look_s:
            requests = (need for need in needs.values() if need.is_request)
            stops = list({it for need in requests for it in (*need.stops, *need.owed)})
            self._stops = np.bincount(self._libraries.numbers[stops], None, len(self._libraries))
            self._counted_at = now
        return self._stops

    def _sources(self, cartridges: Ints) -> Sources | None:
        """Return how the libraries and these cartridges stand, once some library has said."""
        libraries, rows = self._libraries, []
        if not (typical := libraries.typical_timing()):
            return None
        barred = [*self._context.catalog.site.held_cartridges, *self._media.unreadable]
        closed = among(cartridges, barred) | libraries.holding(lambda it: it.out, cartridges)
        for library in libraries:
            timing = library.timing or typical
            drives = library.drives_up or len(library.drives) or 1
            delay_s = timing.mount_rule.age_s if timing.mount_rule else 0
            rows.append((timing.drive_bytes_per_s, 2 * mount_cost_s(timing), drives, delay_s))
        return Sources(libraries.numbers[cartridges], closed, *np.array(rows, np.float64).T)

    def placing(self) -> Callable[[Demand], Demand]:
        """Return the slow work that puts a demand's files where they will be read."""
        return partial(_placed, self._media.frozen()) if self.applies else lambda demand: demand


def _divide(
    sources: Sources,
    media: Media,
    wants: list[tuple[bool, Want]],
    sizes: tuple[Ints, Ints],
    mounted: list[int],
) -> tuple[_Division, Floats]:
    """Return the productions' choice, and each library's part in bytes. This is slow and pure.

    `wants` says which are requests. `sizes` has every file's size, and the files that are booked.
    The files of requests, and those that a drive is at, stay where they are.
    """
    (size, booked), count = sizes, len(sources.drives)
    settled = wanted_files([want for is_request, want in wants if is_request], len(size))
    is_unread, load_s = np.ones(len(size), np.bool_), np.zeros(count)
    is_unread[booked] = False  # those get a place too, since they may be lost
    single, double = np.zeros((2, len(sources.library)), np.bool_)
    chosen, turns, part_bytes = [np.zeros(0, np.int32)], [np.zeros(0, np.bool_)], np.zeros(count)
    for tier in tiers([want for is_request, want in wants if not is_request]):
        files = np.flatnonzero(wanted_files(tier, len(size)) & ~settled).astype(np.int32)
        settled[files], (first, second), now = True, media.copies(files), media.cartridges(files)
        stays = among(now, mounted) & ~sources.closed[now]
        first, second = np.where(stays, now, first), np.where(stays, -1, second)
        unread_bytes, may_turn = size[files] * is_unread[files], has_choice(sources, first, second)
        turned = choose(sources, first, second, unread_bytes, load_s)
        place, is_free = np.where(turned, second, first), may_turn & ~sources.closed[first]
        single[place[~is_free]] = double[place[is_free]] = True
        part_bytes += np.bincount(sources.library[place], unread_bytes, count)
        chosen.append(files[second >= 0])
        turns.append(turned[second >= 0])
    return (np.concatenate(chosen), np.concatenate(turns), double & ~single), part_bytes


def _placed(media: Media, demand: Demand) -> Demand:
    files, cartridges, positions = media.at_second_copies(len(demand.size))
    listed = Entries(files, *(it[files] for it in (demand.size, demand.cartridge, demand.position)))
    cartridge, position = demand.cartridge.copy(), demand.position.copy()
    cartridge[files], position[files] = cartridges, positions
    replaced = (*demand.replaced, listed)
    return replace(demand, cartridge=cartridge, position=position, replaced=replaced)
