"""What a coordinator needs from consensus, whether etcd or a local log provides it."""

from collections.abc import AsyncIterator, Iterable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

import msgspec
from aiohttp import web

ANY_CAMPAIGN = -1


class Obstacle(str):
    """What a coordinator waits for, in words for an operator."""

    nodes: tuple[str, ...]  # the absent nodes whose start would end the wait, if that is all

    def __new__(cls, words: str, nodes: Iterable[str] = ()) -> "Obstacle":
        obstacle = super().__new__(cls, words)
        obstacle.nodes = tuple(nodes)
        return obstacle


def awaited_nodes(obstacle: str | None) -> tuple[str, ...]:
    return obstacle.nodes if isinstance(obstacle, Obstacle) else ()


class Entry(msgspec.Struct, array_like=True):
    """One step of the log. Sequence numbers start at 1 and have no gaps."""

    sequence: int
    data: bytes
    blobs: list[str] = []  # bulk files that `data` names
    redos: list[str] = []  # that it begins. A restore that loses them must say so
    redone: list[int] = []  # campaigns whose outputs it supersedes or withdraws
    # In a leader's first, since releases up to 0.2.0 wrote no `redone`. By campaign: the last entry
    # that did so, or the checkpoint that stands for it.
    redone_before: dict[int, int] = {}
    redone_totals: dict[int, int] = {}  # for each of those, a count that every such entry raises


class Checkpoint(msgspec.Struct, array_like=True):
    """Stands for every entry up to `sequence`. It names every blob that is still needed."""

    sequence: int
    data: bytes
    blobs: list[str]  # which may be rolls: see `rolls`


class Restored(msgspec.Struct, array_like=True):
    """The log was brought back from a backup, so work numbered below `epoch` may be unknown."""

    sequence: int
    epoch: int
    keeps_shares: bool = True  # releases up to 0.2.0 went on with the backup's shares of the cap
    lossless: bool = False  # the witnesses vouched that the backup had the log's last entry
    redone: list[int] = []  # as in the entries that it is known to have lost, or ANY_CAMPAIGN
    # For some of those, as in `Entry`. A backup that has reached the total has lost no such entry.
    redone_totals: dict[int, int] = {}
    at: float = 0  # releases up to 0.3.0 recorded no time
    # The generation and origin of the backup's head, while `redone` awaits the witnesses' word.
    unvouched: tuple[int, int] | None = None
    holds: bool = False  # up to format 4, campaigns went on with no acceptance


class Lost(Exception):
    """This coordinator no longer leads, or has followed entries that the log has since dropped.

    What it was appending may or may not be in the log. Begin again with `follow(0)`.
    """


class Blobs(Protocol):
    """Immutable files, named by the SHA-256 of their bytes."""

    def scratch(self) -> Path:
        """A fresh path on the blobs' file system, to write a file for `publish`."""

    async def publish(self, path: Path) -> str:
        """Take the file over, and return its name once a majority has fsynced it."""

    def require_room(self, path: Path) -> None:
        """Raise TooLarge unless the disk can spare the room for a user's file to be published."""

    async def offer(self, path: Path, sender: str) -> str:
        """Like `publish`, for a sent file, which waits as an upload until an entry names it."""

    async def find(self, name: str) -> Path | None:
        """Say where on this disk a blob is, or a file that waits. Open it at once."""

    async def read(self, name: str) -> bytes:
        """Return the checked bytes of either, from any coordinator, or raise."""

    def path(self, name: str) -> Path:
        """Where a blob is that was published or that `follow` named. Open it within a minute,
        and through `checked`.
        """

    async def has(self, name: str) -> bool:
        """Whether a good copy is on this disk."""

    async def obtain(self, name: str) -> None:
        """See that a good copy is on this disk, or raise."""

    def damaged(self) -> list[Path]:
        """The copies on this disk that have gone bad, and have yet to be replaced."""

    def keeping(self, names: list[str]) -> AbstractContextManager[None]:
        """While this is entered, none of these blobs is dropped."""


class Term(Protocol):
    """One spell as the leader. Append before doing anything that cannot be undone: until then, a
    restart of all the coordinators may yet take up an earlier leader's last, unacknowledged entry.
    """

    epoch: int  # above every earlier leader's, across restores too; below 2**23

    async def append(self, entry: Entry) -> None:
        """Return once the entry is durable on a majority and the witnesses have its mark.

        One call at a time, with the next sequence number and at most MAX_ENTRY_BYTES of data.
        Retries by itself, and raises Lost when it cannot go on.
        """

    async def checkpoint(self, checkpoint: Checkpoint) -> None:
        """Record it, trim and compact the log behind it, and drop blobs that nothing names.

        It may run beside `append`. Its sequence is one that this term began at or has appended.
        """

    async def lost(self) -> None:
        """Return when the term is over, or can no longer be shown to go on."""

    async def resign(self) -> None: ...


class Log(Protocol):
    @property
    def blobs(self) -> Blobs: ...

    def routes(self) -> list[web.RouteDef]:
        """What other coordinators call. It is served before `run` is."""

    async def run(self) -> None:
        """Pass the start gate and keep this member alive, until cancelled."""

    def waiting_for(self) -> str | None:
        """Why this coordinator may not answer now, in words for an operator; None when it may."""

    def handicap(self) -> str:
        """Why this coordinator would make a poor leader, in words for an operator, or nothing."""

    def leader(self) -> str | None:
        """The name of the coordinator last seen to lead."""

    def follow(self, after: int) -> AsyncIterator[Entry | Checkpoint | Restored | Term]:
        """Yield the log from `after` on, each item once its blobs are on this disk, and stand
        for election whenever the caller has taken all there is.

        A Checkpoint comes when it is ahead of the caller. A Restored takes one sequence number.
        A Term comes last, when this coordinator has won and has been given every entry.
        Raises Lost if it has yielded an entry, never acknowledged, that the log then dropped.
        """


MAX_ENTRY_BYTES = 1_000_000
ROUTES_PREFIX = "/v1/consensus/"  # for the role `node`
BACKUP_PATH = ROUTES_PREFIX + "backup"  # for the role `operator`
