"""Frees old pins, by opening the tasks that read them and the tasks between those."""

import heapq

from scheduler.state import HOUR, TAPE, Campaign, State, Task

OLD_S = 2 * HOUR  # a younger pin is left to the sweep that made it
SEEDS, TASKS = 16, 128  # the bounds of the search: pins for each tick, and tasks for each pin
MANY = 1 / 16  # of the cap: fewer pins are left alone
PRICE = 1 / 4000  # of the cap: what a mount must free, when pins equal the usable room


class Relief(State):
    def free_pins(self) -> None:
        """Searches around the pins that have gone longest without a search."""
        tries = SEEDS
        while tries and self.pins and self.pins[0][0] < self.now - OLD_S:
            file = self.pins.popleft()[1]
            if self.pending[file] and self.state[file] != TAPE:
                self.pins.append((self.now, file))
                many = self.pinned - self.spare_bytes > MANY * self.cap
                if many and self.pending[file] < TASKS and file not in self.spare:
                    tries -= 1
                    for task in self.tasks_around(file):
                        if not task.open and self.try_open(task, task.campaign, {}, frees=True):
                            break

    def tasks_around(self, pin: int) -> list[Task]:
        """Returns the tasks whose opening frees the most pins, less the price of their mounts.

        The search takes a file's readers, and next the input that has the fewest readers left.
        """
        tasks: dict[Task, None] = {}
        left: dict[int, int] = {}  # file -> its unopened linked readers outside `tasks`
        cartridges, welcome = set[int](), dict[Campaign, bool]()
        heap, gain, need, best = [(0, 0, pin)], 0, 0, (0.0, 0)
        price = PRICE * self.cap * self.usable() / self.pinned
        while heap and len(tasks) + heap[0][0] < TASKS:
            file = heapq.heappop(heap)[2]
            for task in self.readers[file] if left.get(file, 1) else ():
                if task.open or not task.linked or task in tasks:
                    continue
                tasks[task], c = None, task.campaign
                new = [f for f in task.inputs if f not in left and self.state[f] == TAPE]
                size = sum(self.size[f] for f in new)
                gain, need = gain - size, need + size
                cramped = 2 * need > self.room_for(c) or self.is_backed_up(c, 1 / 2)
                if cramped or self.find_sharer(c, new, welcome):
                    return list(tasks)[: best[1]]
                cartridges.update(self.cartridge[f] for f in new)
                for f in task.inputs:
                    left[f] = left.get(f, self.pending[f]) - 1
                    if left[f]:
                        heapq.heappush(heap, (left[f], len(tasks), f))
                    elif f not in self.spare:
                        gain += self.size[f]
            best = max(best, (gain - price * len(cartridges), len(tasks)))
        return list(tasks)[: best[1]]
