"""The files that this cluster has brought online, where the site's disk is the buffer.

The list is a folder on that same disk, so it outlives every node and tape service. A file enters
the list before its recall, and leaves it after its release. So the list bounds what is online for
the cluster, and names all that may be released. The tape service on duty keeps asking the leader
which of the files are still needed. journal/site-buffer.md says why.

No file is released while a stage that names it can still take effect. That holds for the service's
own stages by `staging`, and for other services' by `permits`. Each name of a file has an entry, and
only the last to leave the list releases the file.
"""

import asyncio
import contextlib
import hashlib
import itertools
import logging
import math
import os
import re
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol, TypeVar

import numpy as np

from carousel.common import files, waits
from carousel.common.backoff import Backoff
from carousel.errors import Unavailable
from carousel.protocol.base import NO_CHECKSUM, Message
from carousel.protocol.listing import LISTED_ROW, PAGE_COPIES
from carousel.protocol.tape import FileNeeds, Need, Obstacle, OnlineFiles, Read, ReadFailure
from carousel.tape import permits
from carousel.tape.gateway.adapter import News, NotDone, Refused

log = logging.getLogger(__name__)
T = TypeVar("T")

FOLDER = ".carousel-online"  # in the root, with a folder for each cluster
ASK_S, LEAST_ASK_S, ASK_S_PER_FILE = 1.0, 0.05, 1e-5  # the second is for when a read waits
RELOAD_S = 60.0  # a relieved service may have listed a file at its last moment
# A file that has not come and whose polls fail may be lost, or on its way all the same. For so long
# it keeps all its room, and after that until `_must_lend`. For so long it keeps its entry.
RESERVED_S, UNKNOWN_S = 60.0, 6 * 3_600.0
PROBES = 8  # calls for one file each, at most, beside a call that is slow
QUIET_CHECKS = 8  # for another service's commands to end, before an alarm
RELEASE_AGAIN = Backoff(1, 30)
_NAME = re.compile(r"([0-9a-f]{32})" + r"_(-?\d{1,19})" * 5 + r"(?:_(\d{1,20}))?(_came)?")
_STILL_COMING = "its recall is no longer wanted, and has been neither served nor cancelled"


class _Lane(NamedTuple):
    paths: int  # in one call
    calls: int  # at once
    patience_s: float  # until a call is probed
    limit_s: float


# By a file's failed calls so far. One file may fail or hang its call, and must not keep the others
# online for five minutes.
LANES = (
    _Lane(200, 4, 30, 180),
    _Lane(16, 16, 20, 600),
    _Lane(1, 32, 20, 20),
    _Lane(1, 4, 600, 600),
)


class SiteCalls(Protocol):
    """The calls of the gateway's `Adapter` that the list makes, with no request, and one more.

    A stage or a release must run under the list's `permit`, as it was when the call began.
    """

    def staging(self) -> Collection[str]:
        """Return the paths that a stage of this service may yet bring online."""

    async def ping(self) -> None: ...

    async def poll(self, request: str, paths: Sequence[str]) -> dict[str, News]: ...

    async def release(self, request: str, paths: Sequence[str]) -> None: ...


@dataclass(slots=True, eq=False)
class _Entry:
    """On the disk it is a symbolic link to the file, with the other facts in its name."""

    key: str  # a hash of the path
    row: tuple[int, int, int, int]  # the latest read's copy, file, size and edition
    adler32: int = NO_CHECKSUM
    inode: int = 0  # when it was listed. Only a hint: other files may have the same number
    stored: str = ""  # its name on the disk; none while it is only reserved
    path: str = ""  # read from the link when needed
    readers: int = 0
    has_come: bool = False  # a request has found it online since its latest recall began
    is_bad: bool = False  # its bytes are not the inventory's, so it must be recalled anew
    is_leaving: bool = False
    failures: int = 0
    failed_calls: int = 0  # of those
    retry_at: float = 0
    unknown_since: float = math.inf  # its polls have failed since then
    lent_bytes: int = 0  # of its size, which do not count against the cap

    @property
    def size(self) -> int:
        return self.row[2]

    @property
    def name(self) -> str:
        facts = (self.key, *self.row, self.adler32, self.inode)
        return "_".join(map(str, facts)) + "_came" * self.has_come

    @property
    def is_idle(self) -> bool:
        return not (self.readers or self.is_leaving)

    @property
    def is_going(self) -> bool:
        """Whether a new read must wait for its release."""
        return self.is_leaving or (self.is_bad and not (self.readers or self.failures))

    @property
    def may_be_kept(self) -> bool:
        return bool(self.stored) and self.has_come and not (self.is_bad or self.is_leaving)

    def is_outdated_by(self, read: Read) -> bool:
        is_same_file = bool(self.stored) and self.row[1] == read.file
        return is_same_file and self.row[2:] != (read.size, read.floor)


class OnlineList:
    def __init__(
        self,
        folder: Path,
        service: str,
        site: SiteCalls,
        send: Callable[[Message], None],
        hears_leader: Callable[[], bool],
    ) -> None:
        self._folder, self._site, self._send, self._hears_leader = folder, site, send, hears_leader
        self._service, self._stem = service, f"{folder}.permit."
        self.permit = self._issued = ""  # the second is newer while this service takes over
        self.on_change: Callable[[], None] = lambda: None  # of the room, or of the obstacles
        self._entries: dict[str, _Entry] = {}
        self._by_inode: dict[int, list[_Entry]] = {}
        self._used_bytes = 0
        self._doubtful: set[_Entry] = set()  # their room is lent, but perhaps all polls failed
        self._reclaimed: set[_Entry] = set()  # of those, the ones that were not lost after all
        self._waiting_since: dict[str, float] = {}  # by path: reads that have found no room
        self._must_lend = False  # files that have not come keep so much room that work stops
        self._limit_bytes: int | None = None  # none unless this service is on duty
        self._term = 0  # rises when the leader's earlier answers lapse
        self._reload_at = 0.0
        self._unreadable = ""
        self._unreleased: dict[_Entry, str] = {}
        self._changed: list[_Entry] = []  # whose new names have yet to be stored
        self._answer: asyncio.Future[FileNeeds | None] | None = None
        self._is_starved, self._was_starved = asyncio.Event(), False
        self._disk = asyncio.Lock()
        self._calls = {lane: asyncio.Semaphore(lane.calls) for lane in LANES}

    def obstacles(self) -> list[Obstacle]:
        found = [Obstacle("unreachable", self._unreadable, [])] if self._unreadable else []
        for entry, why in self._unreleased.items():
            if why != _STILL_COMING or self._was_starved:
                return [*found, Obstacle("unreleased", f"{entry.path}: {why}", [])]
        return found

    def connected(self) -> None:
        """Wait for the word of the leader that has just been reached."""
        self._stand_by()
        if self._answer and not self._answer.done():
            self._answer.set_result(None)
        self._is_starved.set()

    def hear(self, answer: FileNeeds) -> None:
        if self._answer and not self._answer.done():
            self._answer.set_result(answer)

    def admits(self, reads: Iterable[tuple[str, Read]]) -> int:
        """Return how many of these reads (path, read) fit under the cap, counted from the first."""
        is_open = self._limit_bytes is not None and self._hears_leader()
        left_bytes, count = (self._limit_bytes or 0) - self._used_bytes, 0
        for path, read in reads:
            entry = self._entries.get(_key_of(path))
            left_bytes -= (
                more_bytes := read.size - (entry.size - entry.lent_bytes if entry else 0)
            )
            if is_outdated := bool(entry and entry.is_outdated_by(read)):
                self.condemn(path)
            if lacks_room := more_bytes > 0 > left_bytes:
                self._waiting_since.setdefault(path, time.monotonic())
            if is_outdated or (entry and entry.is_going) or not is_open or lacks_room:
                self._is_starved.set()
                break
            count += 1
        return count

    def has(self, path: str) -> bool:
        """Whether the file has come for this cluster, and may be pinned if it is still online.

        To be listed is not enough: the disk may have an older copy, which a recall is to replace.
        """
        entry = self._entries.get(_key_of(path))
        return bool(entry and entry.may_be_kept)

    def condemn(self, path: str) -> None:
        """The file has the wrong size or checksum. No other failure releases a claimed file."""
        if entry := self._entries.get(_key_of(path)):
            entry.is_bad = True

    def reserve(self, path: str, read: Read) -> None:
        """Count a file that `admits` has let in, until `done`.

        If the read has no checksum, it gets the one that this online file had before.
        """
        key, row = _key_of(path), (read.copy, read.file, read.size, read.floor)
        if not (entry := self._entries.get(key)):
            self._add(entry := _Entry(key, row))
        if entry.row[1:] != row[1:]:
            entry.has_come = False
        elif read.adler32 == NO_CHECKSUM:
            read.adler32 = entry.adler32
        self._lend(entry, 0)
        self._reclaimed.discard(entry)
        self._used_bytes += read.size - entry.size
        entry.row, entry.adler32, entry.path = row, read.adler32, path
        entry.readers += 1
        self._waiting_since.pop(path, None)

    async def record(self, paths: Sequence[str], offline: Collection[str]) -> set[str]:
        """Durably list the `offline` ones among these files, and return those that may be recalled.

        A file whose reservation has ended may not. Another name of a listed file is listed too.
        """
        found = filter(None, (self._entries.get(_key_of(path)) for path in paths))
        reserved = [it for it in found if it.readers]
        for entry in reserved:
            entry.readers += 1  # its read may be handed back meanwhile
        try:
            inodes = await waits.in_thread(lambda: [_inode_of(it.path) for it in reserved])
            for entry, inode in zip(reserved, inodes, strict=True):
                self._set_inode(entry, inode)
                if entry.path in offline:
                    entry.has_come, entry.unknown_since = False, math.inf
            if offline:
                await self._await_lent_room()
            twins = await self._twins(reserved)
            listed = {it for it in reserved if it.stored or it.path in offline}
            entries = [
                entry
                for entry in reserved
                if entry in listed or any(it.stored or it in listed for it in twins[entry])
            ]
            while any(twin.is_leaving for entry in entries for twin in twins[entry]):
                await asyncio.sleep(LEAST_ASK_S)
            await self._store(entries)
            return {entry.path for entry in entries}
        except OSError as error:
            raise NotDone(Unavailable(self._explain(error))) from None
        finally:
            for entry in reserved:
                self._leave(entry)

    def done(self, path: str, read: Read, failure: ReadFailure | None) -> None:
        """End a reservation. After a good read, `read` has the checksum that its node found."""
        entry = self._entries[_key_of(path)]
        if not failure:
            entry.adler32, entry.is_bad = read.adler32, False
            entry.failures, entry.failed_calls, entry.unknown_since = 0, 0, math.inf
            self._unreleased.pop(entry, None)
        if not failure or failure.cause == "node":
            entry.has_come = True
            if entry.stored and entry.stored != entry.name:
                self._changed.append(entry)
        self._leave(entry)

    async def is_revoked(self, permit: str) -> bool:
        """If it is the present permit, the list admits no read until it has taken over again."""
        if await waits.in_thread(partial(permits.is_valid, permit)):
            return False
        if permit == self.permit and self._limit_bytes is not None:
            self._stand_by()
        return True

    async def run(self, tasks: asyncio.TaskGroup) -> None:
        while True:
            self._was_starved = self._is_starved.is_set()
            self._is_starved.clear()
            try:
                await self._sweep(tasks)
                self._unreadable = ""
            except OSError as error:
                self._unreadable = self._explain(error)
            except (NotDone, Refused) as error:
                self._unreadable = str(error)
            self.on_change()
            await asyncio.sleep(max(LEAST_ASK_S, ASK_S_PER_FILE * len(self._entries)))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._is_starved.wait(), ASK_S)

    async def _sweep(self, tasks: asyncio.TaskGroup) -> None:
        """Release the files that no task claims, and as many spare ones as the cap requires."""
        term, is_on_duty = self._term, self._limit_bytes is not None
        asked = {it: it.row for it in self._entries.values() if is_on_duty and it.is_idle}
        rows, needs = np.array(list(asked.values()), LISTED_ROW), b""
        for first in range(0, len(rows) or 1, PAGE_COPIES):
            self._answer = asyncio.get_running_loop().create_future()
            self._send(OnlineFiles(rows[first : first + PAGE_COPIES].tobytes()))
            if not (answer := await self._answer) or term != self._term:
                return None
            if answer.limit_bytes is None:
                return self._stand_by()
            needs += answer.needs
            limit_bytes, room_bytes = answer.limit_bytes, answer.spare_bytes
        if not is_on_duty:
            await self._take_over()
        elif not await self.is_revoked(self.permit) and time.monotonic() > self._reload_at:
            await self._load()
        if term != self._term:
            return None
        self._limit_bytes, now, staging = limit_bytes, time.monotonic(), self._site.staging()
        self._weigh_late_files(limit_bytes)
        going = list[_Entry]()
        for (entry, row), need in zip(asked.items(), needs, strict=True):
            if entry.row is not row or not entry.is_idle or entry.key not in self._entries:
                continue
            if need == Need.SPARE and entry.size <= room_bytes and not entry.is_bad:
                room_bytes -= entry.size
            elif entry.path in staging:
                continue
            elif (need != Need.BOOKED or entry.is_bad) and now >= entry.retry_at:
                going.append(entry)
        self._let_go(going, tasks, term)
        changed, self._changed = self._changed, []
        return await self._store(changed)

    def _weigh_late_files(self, limit_bytes: int) -> None:
        """Decide whether files that have not come may keep their room, which holds the cap."""
        late = [it.size for it in self._entries.values() if not (it.has_come or it.readers)]
        if not late:
            self._waiting_since.clear()
        since = min(self._waiting_since.values(), default=math.inf)
        is_stuck = self._was_starved and time.monotonic() >= since + RESERVED_S
        self._must_lend = is_stuck or 2 * sum(late) > limit_bytes

    def _let_go(self, going: list[_Entry], tasks: asyncio.TaskGroup, term: int) -> None:
        """Files wait for a free place in their lane, so a slow site gets few and large calls."""
        by_lane = defaultdict[_Lane, list[_Entry]](list)
        for entry in going:
            lane = LANES[min(entry.failed_calls, len(LANES) - 1)]
            if not self._calls[lane].locked():
                by_lane[lane].append(entry)
                entry.is_leaving = True
        for lane, entries in by_lane.items():
            for first in range(0, len(entries), lane.paths):
                tasks.create_task(self._leave_list(entries[first : first + lane.paths], lane, term))

    async def _leave_list(self, entries: list[_Entry], lane: _Lane, term: int) -> None:
        """Take entries off the list, after their release in this lane."""
        troubles: dict[_Entry, str] = {}
        try:
            async with self._calls[lane]:
                await self._release(entries, lane, term, troubles)
        except (NotDone, Refused, OSError) as error:
            why = str(error) or "its release has not ended in time"
            log.warning("files such as %s cannot be released: %s", entries[0].path, why)
            for entry in (it for it in entries if self._is_current(it) and it not in troubles):
                troubles[entry] = why
                entry.failed_calls += 1
        finally:
            for entry in entries:
                entry.is_leaving = False
            for entry, why in troubles.items():
                entry.retry_at = time.monotonic() + RELEASE_AGAIN.after(entry.failures)
                entry.failures += 1
                self._unreleased[entry] = why
            self.on_change()

    async def _release(
        self, entries: list[_Entry], lane: _Lane, term: int, troubles: dict[_Entry, str]
    ) -> None:
        """The files that may yet come stay, and are noted in `troubles`.

        An entry leaves with no release if another name of its file stays on the list.
        """
        await waits.in_thread(partial(self._read_paths, entries))
        paths = [it.path for it in entries if it.path]
        news = await self._call(self._site.poll, paths, lane, term)
        states = {it: news[it.path].state for it in entries if it.path}
        troubles |= {it: _STILL_COMING for it in states if states[it] == "waiting"}
        due = [it for it in states if states[it] in ("on_disk", "failed")]
        taken = await waits.in_thread(lambda: {it: _bytes_on_disk(it) for it in due})
        now = time.monotonic()
        for entry, state in states.items():
            taken_bytes, lent_bytes = taken.get(entry), 0
            if state != "failed" or entry.has_come or taken_bytes is None:
                entry.unknown_since = math.inf
            else:
                entry.unknown_since = min(entry.unknown_since, now)
                is_wanted = self._must_lend or entry.lent_bytes  # only then may the cap be passed
                if is_wanted and now >= entry.unknown_since + RESERVED_S:
                    lent_bytes = entry.size - taken_bytes
                if now < entry.unknown_since + UNKNOWN_S:
                    troubles[entry] = f"its poll fails: {news[entry.path].error}"
            self._lend(entry, lent_bytes)
        # A file that never existed fails its poll, and would fail its release.
        twins = await self._twins(it for it in due if taken[it] is not None and it not in troubles)
        if not self._may_release(term):
            return
        staying = {entry: [it for it in twins[entry] if not it.is_leaving] for entry in twins}
        needed = {entry for entry in staying if not any(it.stored for it in staying[entry])}
        last = [entry for entry in staying if not staying[entry]]
        await self._remove([it for it in entries if it not in troubles and it not in needed])
        if last and self._may_release(term):
            await self._call(self._site.release, [it.path for it in last], lane, term)
            await self._remove(last)

    def _is_current(self, entry: _Entry) -> bool:
        return self._entries.get(entry.key) is entry

    def _may_release(self, term: int) -> bool:
        return term == self._term and self._hears_leader()

    async def _call(
        self,
        call: Callable[[str, list[str]], Awaitable[T]],
        paths: list[str],
        lane: _Lane,
        term: int,
    ) -> T:
        """A slow call counts as hung only once a later one, for one of its files, has ended first.

        Otherwise the site is slow, and smaller calls would be no faster. None outlasts this method.
        """
        first_of = partial(asyncio.wait, return_when=asyncio.FIRST_COMPLETED)
        whole = asyncio.ensure_future(call("", paths))
        calls, wait_s = [whole], lane.patience_s
        probed = paths[:: -math.ceil(len(paths) / PROBES)] if len(paths) > 1 else []
        try:
            async with asyncio.timeout(lane.limit_s):
                for path in probed:
                    ended, _ = await first_of(calls, timeout=wait_s)
                    if ended or not self._may_release(term):
                        break
                    calls.append(asyncio.ensure_future(call("", [path])))
                    wait_s = lane.patience_s / PROBES
                await first_of(calls)
            if not whole.done():
                raise TimeoutError
            return whole.result()
        finally:
            for task in calls:
                task.cancel()
            await waits.finish(asyncio.gather(*calls, return_exceptions=True))

    async def _twins(self, entries: Iterable[_Entry]) -> dict[_Entry, list[_Entry]]:
        """Return the entries of each file's other names. Only the disk can say which they are."""

        def confirm() -> dict[_Entry, list[_Entry]]:
            self._read_paths([it for others in alike.values() for it in others])
            return {
                entry: [it for it in others if _is_same_file(entry.path, it.path)]
                for entry, others in alike.items()
            }

        alike = {
            entry: [it for it in self._by_inode.get(entry.inode, ()) if it is not entry]
            for entry in entries
        }
        twins = await waits.in_thread(confirm) if any(alike.values()) else alike
        return {entry: [*filter(self._is_current, others)] for entry, others in twins.items()}

    def _lend(self, entry: _Entry, lent_bytes: int) -> None:
        if not lent_bytes:
            if entry.lent_bytes:
                self._reclaimed.add(entry)
            self._doubtful.discard(entry)
        elif not entry.lent_bytes:
            self._doubtful.add(entry)
            self._reclaimed.discard(entry)
        self._used_bytes += entry.lent_bytes - lent_bytes
        entry.lent_bytes = lent_bytes

    async def _await_lent_room(self) -> None:
        """No recall uses the room of a file whose polls failed only while everyone's did.

        The caller has just polled other files with success.
        """
        while doubtful := [*itertools.islice(self._doubtful, LANES[0].paths)]:
            with contextlib.suppress(Refused):
                news = await self._site.poll("", [it.path for it in doubtful])
                for entry in (it for it in doubtful if news[it.path].state != "failed"):
                    entry.unknown_since = math.inf
                    self._lend(entry, 0)
            self._doubtful.difference_update(doubtful)
        while self._reclaimed and self._used_bytes > (self._limit_bytes or math.inf):
            self._is_starved.set()
            await asyncio.sleep(LEAST_ASK_S)

    def _set_inode(self, entry: _Entry, inode: int) -> None:
        if others := [it for it in self._by_inode.get(entry.inode, ()) if it is not entry]:
            self._by_inode[entry.inode] = others
        else:
            self._by_inode.pop(entry.inode, None)
        if inode:
            self._by_inode.setdefault(inode, []).append(entry)
        entry.inode = inode

    def _read_paths(self, entries: list[_Entry]) -> None:
        for entry in (entry for entry in entries if not entry.path):
            with contextlib.suppress(FileNotFoundError):
                entry.path = os.readlink(self._folder / entry.stored)

    async def _take_over(self) -> None:
        """End all stages and releases of other services, and then read the list."""

        def revoke() -> list[str]:
            if not permits.is_valid(self._issued):
                self._folder.parent.mkdir(exist_ok=True)
                self._issued = permits.issue(self._stem, self._service)
            return permits.revoke_others(self._stem, self._issued)

        await self._site.ping()  # or the permit could be made in an empty mount point
        for _ in range(QUIET_CHECKS):
            if not (busy := await waits.in_thread(revoke)):
                break
            await asyncio.sleep(permits.CHECK_S)
        else:
            raise Refused(
                f"a stage or release of the tape service {busy[0]} is frozen, and could still take"
                " effect. End or resume the processes that have"
                f" {self._stem}{busy[0]}.* open on that service's machine"
            )
        await self._load()
        if self.permit != self._issued:
            self.permit, self._unreleased = self._issued, {}

    async def _load(self) -> None:
        """Follow what other tape services have done to the list."""
        await self._site.ping()  # an empty mount point would pass for an empty list
        async with self._disk:
            try:
                names = await waits.in_thread(partial(os.listdir, self._folder))
            except FileNotFoundError:
                names = []
            found = {it[1]: it for it in map(_NAME.fullmatch, names) if it}
            for entry in [it for it in self._entries.values() if it.key not in found]:
                entry.stored = ""
                if entry.is_idle:
                    self._forget(entry)
            for key, name in found.items():
                copy, file, size, edition, adler32, inode = map(int, name.groups("0")[1:7])
                if not (known := self._entries.get(key)):
                    self._add(
                        known := _Entry(key, (copy, file, size, edition), adler32, 0, name[0])
                    )
                    self._set_inode(known, inode)
                    known.has_come = bool(name[8])
                elif known.stored != name[0]:
                    known.stored = name[0]
                    if known.is_idle:
                        self._lend(known, 0)
                        self._used_bytes += size - known.size
                        known.has_come = bool(name[8])
                        known.row, known.adler32 = (copy, file, size, edition), adler32
        self._reload_at = time.monotonic() + RELOAD_S

    async def _store(self, entries: list[_Entry]) -> None:
        def write(changes: list[tuple[_Entry, str]]) -> None:
            if not self._folder.is_dir():
                for folder in (self._folder.parent, self._folder):
                    folder.mkdir(exist_ok=True)
                    files.sync(folder.parent)
            for entry, name in (it for it in changes if it[0].stored != it[1]):
                try:
                    os.rename(self._folder / (entry.stored or name), self._folder / name)
                except FileNotFoundError:
                    os.symlink(entry.path, self._folder / name)
                entry.stored = name
            files.sync(self._folder)

        async with self._disk:
            if changes := [(it, it.name) for it in entries if self._is_current(it)]:
                await waits.in_thread(partial(write, changes))

    async def _remove(self, entries: list[_Entry]) -> None:
        def unlink() -> None:
            for entry in (entry for entry in entries if entry.stored):
                (self._folder / entry.stored).unlink(missing_ok=True)

        async with self._disk:
            await waits.in_thread(unlink)
            for entry in entries:
                self._forget(entry)

    def _add(self, entry: _Entry) -> None:
        self._entries[entry.key] = entry
        self._used_bytes += entry.size

    def _leave(self, entry: _Entry) -> None:
        entry.readers -= 1
        if not (entry.readers or entry.stored):
            self._forget(entry)
            self.on_change()

    def _forget(self, entry: _Entry) -> None:
        del self._entries[entry.key]
        self._set_inode(entry, 0)
        self._lend(entry, 0)
        self._reclaimed.discard(entry)
        self._used_bytes -= entry.size
        self._unreleased.pop(entry, None)

    def _stand_by(self) -> None:
        self._limit_bytes, self._term = None, self._term + 1

    def _explain(self, error: OSError) -> str:
        return (
            f"the list of online files, {self._folder}, cannot be used: {error.strerror}."
            " The tape service must be able to write there, and to lock files"
        )


def is_in_use(root: Path, cluster_id: str) -> bool:
    """Whether a tape service has taken charge of the cluster's files on this disk."""
    return any((root / FOLDER).glob(f"{cluster_id}.permit.*"))


def _key_of(path: str) -> str:
    return hashlib.sha256(os.fsencode(path)).hexdigest()[:32]


def _inode_of(path: str) -> int:
    with contextlib.suppress(OSError):
        return os.stat(path).st_ino
    return 0


def _is_same_file(path: str, other: str) -> bool:
    try:
        return os.path.samefile(path, other)
    except (FileNotFoundError, NotADirectoryError):
        return False


def _bytes_on_disk(entry: _Entry) -> int | None:
    """None if there is no such file."""
    try:
        return min(entry.size, os.stat(entry.path).st_blocks * 512)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError:
        return entry.size
