"""One fetch for the attempts on this worker that want the same input at the same time.

Campaigns that overlap make a file's tasks ready together. Unlike the cache, this keeps nothing.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from carousel.protocol.worker import WORTH_SHARING_BYTES as WORTH_SHARING_BYTES
from carousel.protocol.worker import Input
from carousel.worker.orders import Source

Key = tuple[str, int]  # a copy's node and number


def worth_sharing(inputs: list[Input]) -> Key | None:
    """Return the copy of a task's first input, if a second fetch of it is worth avoiding."""
    if (
        inputs
        and inputs[0].size >= WORTH_SHARING_BYTES
        and not (inputs[0].part or inputs[0].member)
    ):
        return inputs[0].node, inputs[0].copy
    return None


@dataclass(slots=True)
class _Fetch:
    arrived: asyncio.Future[Source | None]  # none if it has failed
    followers: list[asyncio.Event] = field(default_factory=list)  # each set once it has its copy


Fetch = Callable[[Source | None], Awaitable[Source]]  # takes another's file, and gives its own


class SharedFetches:
    def __init__(self) -> None:
        self._under_way: dict[Key, _Fetch] = {}

    async def get(self, wanted: Input, fetch: Fetch) -> None:
        """Call `fetch` once, with a file to copy if another attempt has just fetched the input."""
        key = wanted.node, wanted.copy
        while key in self._under_way:
            if await self._follow(self._under_way[key], fetch):
                return
        ours = self._under_way[key] = _Fetch(asyncio.get_running_loop().create_future())
        source = None
        try:
            source = await fetch(None)
        finally:
            del self._under_way[key]
            ours.arrived.set_result(source)
        # A command may write to its inputs, so this one's must not start before they are copied.
        for copied in ours.followers:
            await copied.wait()

    async def _follow(self, theirs: _Fetch, fetch: Fetch) -> bool:
        theirs.followers.append(copied := asyncio.Event())
        try:
            if source := await asyncio.shield(theirs.arrived):
                await fetch(source)
            return bool(source)
        finally:
            copied.set()
