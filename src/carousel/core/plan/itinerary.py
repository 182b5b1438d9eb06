"""A plan being followed: what is left of it, and how far the drives may stray from its order.

The cursor is the first joined file that has not been ordered. Reading that file is what the
certificate covers. Any other joined file is early: it may stay pinned until the cursor has passed
it, so early files together may take only the room that the certificate leaves. A file that waits
for no other pins nothing, and may be read at any time.
"""

from collections.abc import Iterable, Iterator, Set

import numpy as np

from carousel.core.plan.demand import JOINED, Flags, Ints, Masks, mask_row, meets
from carousel.core.plan.planner import Plan

MAX_SEARCHES = 32  # remembered at once
LAST_ROUNDS = 3  # the end is near when each drive has so many of the longest step's worth to read


class Itinerary:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self._bits, self._width = plan.demand.bits, plan.demand.mask_bytes
        self.todo: Flags = np.ones(len(plan.files), np.bool_)  # by place in the plan
        self.todo_at = self.todo.data
        self.joined_todo = bytearray(plan.gates[:, 0] & JOINED)
        self._sorted = 1 in self.joined_todo
        self.owed: dict[int, dict[int, int]] = {}  # cartridge: file: the room kept for it
        self.owed_bytes = 0
        self.early_bytes = 0
        self._early: dict[int, tuple[int, int]] = {}  # file: its step and size
        self._early_by_step: dict[int, int] = {}
        self._cursor, self._cursor_step = 0, 0
        firsts = plan.starts[:-1]
        self.unfinished: Flags = np.ones(len(firsts), np.bool_)  # by step; may be true too long
        self.union: Masks = np.bitwise_or.reduceat(plan.gates, firsts)  # of the gates of a step
        self._common: Masks = np.bitwise_and.reduceat(plan.gates, firsts)
        by_cartridge = np.argsort(plan.cartridge, kind="stable")
        same = np.diff(plan.cartridge[by_cartridge]) == 0
        self._next_step = np.full(len(firsts), -1)  # on the same cartridge
        self._next_step[by_cartridge[:-1][same]] = by_cartridge[1:][same]
        self._before_bytes = np.r_[0, np.cumsum(plan.step_bytes)]
        self._left_bytes = plan.step_bytes.copy()
        self._touched: set[int] = set()
        self._searches: dict[tuple[int, int], bytearray] = {}  # the steps that may have a match

    def would_strand(self, stalled: Set[int]) -> bool:
        """Whether joined files are left to read, by gates that do not allow for these campaigns."""
        return self.cursor() < len(self.todo) and any(
            want.campaign in stalled and not want.stalled for want in self.plan.demand.wants
        )

    def bits(self, campaigns: Iterable[int]) -> int:
        return sum([self._bits.get(campaign, 0) for campaign in campaigns])

    def row(self, bits: int) -> Masks:
        return mask_row(bits, self._width)

    def cursor(self) -> int:
        """A place in the plan, or its length once no joined file is left."""
        if self._cursor < len(self.joined_todo) and not self.joined_todo[self._cursor]:
            found = self.joined_todo.find(1, self._cursor)
            self._cursor = len(self.joined_todo) if found < 0 else found
            while self._cursor_step < len(self.unfinished):
                if self.plan.starts[self._cursor_step + 1] > self._cursor:
                    break
                self.early_bytes -= self._early_by_step.pop(self._cursor_step, 0)
                self._cursor_step += 1
        return self._cursor

    def cursor_step(self) -> int:
        self.cursor()
        return self._cursor_step

    @property
    def need_bytes(self) -> int:
        """The most that the rest of the plan must have on disk."""
        return int(self.plan.need_bytes[self.cursor_step()])

    def slack_bytes(self, shares: tuple[int, ...]) -> int:
        shrunk_bytes = max(sum(self.plan.demand.shares) - sum(shares), 0)
        return self.plan.room_bytes - shrunk_bytes - self.need_bytes - self.early_bytes

    def proven(self, shares: tuple[int, ...]) -> bool:
        """Whether the certificate holds on these nodes, which need not be those planned for."""
        plan, planned = self.plan, sorted(self.plan.demand.shares)
        if not plan.certified or sorted(shares) == planned:
            return plan.certified
        gaps_bytes = max(len(shares) - len(planned), 0) * plan.largest_bytes
        fits = self.need_bytes + self.early_bytes + gaps_bytes <= sum(shares)
        return fits and plan.largest_bytes <= max(shares, default=0)

    def joined_bytes(self, on_disk: Ints) -> int:
        """The most that can be pinned now: the joined files on disk, and those that are owed."""
        plan = self.plan
        known = on_disk[on_disk < len(plan.joined)]
        return int(plan.demand.size[known[plan.joined[known]]].sum()) + self.owed_bytes

    def step_of(self, place: int) -> int:
        return int(np.searchsorted(self.plan.starts, place, "right")) - 1

    def strike(self, place: int) -> None:
        self.todo_at[place] = False
        self.joined_todo[place] = 0

    def count_early(self, file: int, size: int, step: int) -> None:
        self._early[file] = (step, size)
        self._early_by_step[step] = self._early_by_step.get(step, 0) + size
        self.early_bytes += size

    def released(self, files: Iterable[int]) -> None:
        early, by_step = self._early, self._early_by_step
        if early:
            for file in files:
                step, size = early.pop(file, (-1, 0))
                if step in by_step:
                    by_step[step] -= size
                    self.early_bytes -= size

    def give_back(self, file: int, size: int, cartridge: int) -> None:
        """The file must be read after all. A joined one was counted as on disk, so room is kept
        for it, and it is read ahead of the plan.
        """
        plan = self.plan
        planned = file < len(plan.place)
        joined, place = (plan.joined[file], int(plan.place[file])) if planned else (False, -1)
        if place >= 0 and plan.cartridge[step := self.step_of(place)] == cartridge:
            if self.todo_at[place]:
                return
            if not joined:
                self.todo_at[place] = self.unfinished[step] = True
                self.touch(step)
                self.union[step] |= plan.gates[place]
                self._common[step] &= plan.gates[place]
                for search in self._searches.values():
                    search[step] = 1
                return
        owed = self.owed.setdefault(cartridge, {})
        if file not in owed:
            owed[file] = size if joined else 0
            self.owed_bytes += owed[file]

    def paid(self, file: int, cartridge: int) -> None:
        owed = self.owed.get(cartridge, {})
        self.owed_bytes -= owed.pop(file, 0)
        if not owed:
            self.owed.pop(cartridge, None)

    def steps(self, blocked: int, wanted: int, drives: int) -> Iterator[int]:
        """The steps that may have files for one of `wanted` (0: for anyone) and for none of
        `blocked`. They come in order, but the last go longest first: the drives then end together.
        """
        search = self._searches.get((blocked, wanted))
        if search is None:
            if len(self._searches) >= MAX_SEARCHES:
                self._searches.clear()
            hopeful = self.unfinished & ~meets(self._common, self.row(blocked))
            if wanted:
                hopeful &= meets(self.union, self.row(wanted))
            self._searches[blocked, wanted] = search = bytearray(hopeful.view(np.uint8))
        if self.cursor() == len(self.todo) and drives and not wanted:
            last = np.flatnonzero(np.frombuffer(search, np.bool_))
            left = self.left_bytes()[last]
            if left.sum() <= LAST_ROUNDS * drives * left.max(initial=0):
                yield from last[np.argsort(-left, kind="stable")].tolist()
                return
        step = search.find(1)
        while step >= 0:
            yield step
            step = search.find(1, step + 1)

    def places(self, step: int, blocked: int, wanted: int, claims: Ints) -> Ints:
        """The step's files that match, as for `steps`, in the order to read them."""
        plan, first = self.plan, int(self.plan.starts[step])
        places = first + np.flatnonzero(self.todo[first : plan.starts[step + 1]])
        claimed = claims[plan.files[places]] > 0
        if not claimed.all():
            self.todo[places[~claimed]] = False
            np.frombuffer(self.joined_todo, np.uint8)[places[~claimed]] = 0
            places = places[claimed]
            self.touch(step)
        if not len(places):
            self.unfinished[step] = False
        elif blocked or wanted:
            gates = plan.gates[places]
            self.union[step] = np.bitwise_or.reduce(gates)
            self._common[step] = np.bitwise_and.reduce(gates)
            match = ~meets(gates, self.row(blocked))
            places = places[match & meets(gates, self.row(wanted)) if wanted else match]
        if not len(places):
            self.pass_over(step, blocked, wanted)
        if not self._sorted:
            places = places[np.argsort(plan.demand.position[plan.files[places]])]
        return places

    def left_bytes(self) -> Ints:
        """What each step has yet to order. Only steps that have changed are counted again."""
        plan = self.plan
        for step in self._touched:
            part = slice(plan.starts[step], plan.starts[step + 1])
            self._left_bytes[step] = plan.demand.size[plan.files[part][self.todo[part]]].sum()
            if not self.todo[part].any():
                self.unfinished[step] = False
                for search in self._searches.values():
                    search[step] = 0
        self._touched.clear()
        return self._left_bytes

    def touch(self, step: int) -> None:
        """Call when files of the step have been struck out."""
        self._touched.add(step)

    def cartridges_for(self, bits: int) -> set[int]:
        its = meets(self.union, self.row(bits)) & (self.left_bytes() > 0)
        return set(np.flatnonzero(np.bincount(self.plan.cartridge[its])).tolist())

    def sequel(self, step: int, within_bytes: float) -> int | None:
        """The next step on the same cartridge, if little of the plan lies between the two."""
        later = int(self._next_step[step])
        near = later >= 0 and self._before_bytes[later] - self._before_bytes[step] <= within_bytes
        return later if near else None

    def is_left(self, step: int) -> bool:
        return bool(self.left_bytes()[step])

    def pass_over(self, step: int, blocked: int, wanted: int) -> None:
        """Leave the step out of this search, until `search_again`."""
        if search := self._searches.get((blocked, wanted)):
            search[step] = 0

    def search_again(self) -> None:
        self._searches.clear()

    def shared_steps(self, one: int, others: int) -> bool:
        """Whether the two sets of campaigns are still to meet on some step."""
        both = meets(self.union, self.row(one)) & meets(self.union, self.row(others))
        return bool((both & self.unfinished).any())
