"""One fetch for the attempts on this worker that want the same input at the same time.

Campaigns that overlap make a file's tasks ready together. Unlike the cache, this keeps nothing.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from pathlib import Path

from carousel.protocol.worker import Input


@dataclass(slots=True)
class _Fetch:
    arrived: asyncio.Future[Path | None]  # none if it has failed
    followers: list[asyncio.Event] = field(default_factory=list)  # each set once it has its copy


class SharedFetches:
    def __init__(self, copy: Callable[[Path, Path], Awaitable[None]]) -> None:
        self._copy = copy
        self._under_way: dict[tuple[str, int], _Fetch] = {}

    async def get(self, wanted: Input, path: Path, fetch: Callable[[], Awaitable[None]]) -> None:
        """Have the input at `path`, by `fetch` or as a copy of another attempt's."""
        if wanted.part:
            return await fetch()
        key = wanted.node, wanted.copy
        while key in self._under_way:
            if await self._follow(self._under_way[key], path):
                return
        ours = self._under_way[key] = _Fetch(asyncio.get_running_loop().create_future())
        source = None
        try:
            await fetch()
            source = path
        finally:
            del self._under_way[key]
            ours.arrived.set_result(source)
        # A command may write to its inputs, so this one's must not start before they are copied.
        for copied in ours.followers:
            await copied.wait()

    async def _follow(self, theirs: _Fetch, path: Path) -> bool:
        theirs.followers.append(copied := asyncio.Event())
        try:
            if source := await asyncio.shield(theirs.arrived):
                with contextlib.suppress(FileNotFoundError):  # that attempt has been cancelled
                    await self._copy(source, path)
                    return True
            return False
        finally:
            copied.set()
