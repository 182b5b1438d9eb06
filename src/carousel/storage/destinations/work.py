"""The threads and the open places of one order."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from carousel.common.threads import Threads
from carousel.errors import NotFound, Unavailable
from carousel.protocol import delivery as m
from carousel.storage.destinations.folder import Folder
from carousel.storage.destinations.job import Job
from carousel.storage.destinations.place import Bare, Replaced

T = TypeVar("T")
_Routed = m.DeliverOutputs | m.RemoveFiles | m.FindOutputs | m.ReadBackOutputs

DELIVERY_ITEMS_AT_ONCE = 4  # of one order


class Work:
    """One order, with its threads, and its job at each place. The route "" is the destination."""

    def __init__(self, order: m.Order, opener: Callable[[m.Target], Job]) -> None:
        on_tape = isinstance(order, _Routed) and order.on_tape
        self.routes = order.routes if isinstance(order, _Routed) else []
        self.targets = {"": m.Target(order.url, order.mark, on_tape)}
        self.targets |= {route.url: route for route in self.routes}
        self.jobs: dict[str, Job] = {}  # by route
        self.replaced = ""  # the URL of a folder that was found to be
        self.bare = False
        only_looks = isinstance(order, m.FindOutputs)
        self.at_once = m.LOOKS_AT_ONCE if only_looks else DELIVERY_ITEMS_AT_ONCE
        self.threads = Threads(self.at_once, "export")
        self._opener = opener

    async def at(self, route: str, call: Callable[[Job], T]) -> T:
        """Make the call in a thread. An error gets a note of its route."""

        def opening() -> T:
            try:
                if route not in self.jobs:
                    self.jobs[route] = self._opener(self.targets[route])
                return call(self.jobs[route])
            except NotFound as error:  # of settings, say: it must not pass for the lack of a copy
                raise Unavailable(str(error)) from None

        try:
            return await asyncio.get_running_loop().run_in_executor(self.threads, opening)
        except Exception as error:
            self.bare |= isinstance(error, Bare)
            if isinstance(error, Replaced):
                self.replaced = self.targets[route].url
            if route:
                error.add_note(f"at the route {route}, ")
            raise

    def other_mounts(self) -> list[str]:
        folders = [job.place for job in self.jobs.values() if isinstance(job.place, Folder)]
        return sorted(str(point) for folder in folders for point in folder.other_mounts)
