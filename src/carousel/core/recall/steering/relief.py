"""Frees old pins, by opening the tasks that read them and the tasks between those."""

import heapq

from carousel.core.context import Context
from carousel.core.recall.media import Media
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.needs import WAITING, Need
from carousel.core.recall.steering.room import Room, Welcome
from carousel.core.recall.steering.scale import Scale

OLD_HOURS = 2  # a younger pin is left to the sweep that made it
SEEDS, TASKS = 16, 128  # the bounds of the search: pins for each tick, and tasks for each pin
MANY = 1 / 16  # of the cap: fewer pins are left alone
PRICE = 1 / 1000  # of the cap: what a mount must free, when pins equal the usable room
MAX_PINS_SEEN = 2**14  # in one tick


class Relief:
    def __init__(
        self, context: Context, media: Media, books: Books, room: Room, scale: Scale
    ) -> None:
        self._context, self._media, self._files = context, media, context.catalog.files
        self._books, self._room, self._scale = books, room, scale

    def tick(self) -> None:
        """Search around the pins that have gone longest without a search."""
        books, now, scale, tries = self._books, self._context.now, self._scale, SEEDS
        pins = books.old_pins
        if len(pins) > 4 * len(books.pins) + MAX_PINS_SEEN:
            kept = {file: since for since, file in pins if file in books.pins}
            pins.clear()
            pins += sorted((since, file) for file, since in kept.items())
        for _ in range(MAX_PINS_SEEN):
            if not (tries and pins and pins[0][0] < now - OLD_HOURS * scale.hour_s):
                return
            if (file := pins.popleft()[1]) not in books.pins:
                continue
            pins.append((now, file))
            if books.pinned_bytes > MANY * scale.cap_bytes and self._readers(file) < TASKS:
                tries -= 1
                for need, task in self._tasks_around(file):
                    waits = need.mark_at[task] == WAITING
                    new = books.unbooked(need.queue.campaign.inputs(task))
                    if waits and self._room.try_open(need, task, need, Welcome(), frees=True):
                        break
                    books.fronts.difference_update(new)  # or each would begin a sweep

    def _readers(self, file: int) -> int:
        """Return how many unopened tasks of linked campaigns read the file."""
        if self._books.is_booked(file):
            return sum([need.pins[file] for need in self._books.pins.get(file, ())])
        return sum(self._books.claimants(file).waiting.values())

    def _unopened(self, file: int) -> list[tuple[Need, int]]:
        its = self._books.claimants(file)
        found = its.tasks + [(need, task) for need, tasks in its.wide for task in tasks.tolist()]
        return [(need, task) for need, task in found if need.mark_at[task] == WAITING]

    def _tasks_around(self, pin: int) -> list[tuple[Need, int]]:
        """Return the tasks whose opening frees the most pins, less the price of their mounts.

        The search takes a file's readers, and next the input that has the fewest readers left.
        """
        books, room, size = self._books, self._room, self._files.size.item
        tasks: dict[tuple[Need, int], None] = {}
        left: dict[int, int] = {}  # file: its unopened readers outside `tasks`
        cartridges, welcome = set[int](), Welcome()
        heap, gain, total_bytes, best = [(0, 0, pin)], 0, 0, (0.0, 0)
        price = PRICE * self._scale.cap_bytes * max(room.usable_bytes(), 0) / books.pinned_bytes
        while heap and len(tasks) + heap[0][0] < TASKS:
            file = heapq.heappop(heap)[2]
            for need, task in self._unopened(file) if left.get(file, 1) else ():
                if (need, task) in tasks:
                    continue
                tasks[need, task], inputs = None, need.queue.campaign.inputs(task)
                new = [it for it in books.unbooked(inputs) if it not in left]
                gain, total_bytes = gain - (more := sum(map(size, new))), total_bytes + more
                is_short_of_room = 2 * total_bytes > room.room_for(need) or room.is_backed_up(
                    need, 1 / 2
                )
                if is_short_of_room or room.find_sharer(need, new, welcome):
                    return list(tasks)[: best[1]]
                cartridges.update(map(self._media.cartridge, new))
                for it in inputs:
                    left[it] = (left[it] if it in left else self._readers(it)) - 1
                    if left[it] > 0:
                        heapq.heappush(heap, (left[it], len(tasks), it))
                    else:
                        gain += size(it)
            best = max(best, (gain - price * len(cartridges), len(tasks)))
        return list(tasks)[: best[1]]
