"""Writes outputs to a campaign's destination, and believes only what it reads back from there."""

import asyncio
import contextlib
import logging
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from io import FileIO
from pathlib import Path, PurePosixPath
from typing import NoReturn

from carousel.errors import CarouselError, Conflict, Corrupt, NotFound, Unavailable
from carousel.protocol import destination
from carousel.protocol.storage import (
    DeliverOutputs,
    OutputsDelivered,
    Parcel,
    Refusal,
    Version,
)
from carousel.protocol.worker import OutputFile
from carousel.storage.export.bucket import Bucket
from carousel.storage.export.drafts import Drafts
from carousel.storage.export.folder import Folder
from carousel.storage.export.mounts import names_of
from carousel.storage.export.place import Draft, PathClosed, Place, Write
from carousel.storage.export.store import Store
from carousel.storage.output_index import Output
from carousel.storage.outputs import Outputs

log = logging.getLogger(__name__)

PARCELS_AT_ONCE = 4  # of one order
TIDY_EVERY_S = 10


class _SupersededInTheWay(Conflict):
    pass


@dataclass(frozen=True, slots=True)
class _Job:
    order: DeliverOutputs
    place: Place
    mark: str
    wanted: Callable[[], bool]

    def check_wanted(self) -> None:
        if not self.wanted():
            raise Unavailable("the order has lapsed")


class Exporter:
    def __init__(self, node: str, outputs: Outputs, notes: Path, own: Sequence[Path] = ()) -> None:
        self._own = [path.resolve() for path in own]
        self._node, self._outputs, self._drafts = node, outputs, Drafts(notes)
        self._buckets: dict[str, Bucket] = {}
        self._opening: dict[str, threading.Lock] = {}  # by URL: probes of one node share a name
        self._under_way: dict[str, asyncio.Event] = {}  # by the name of the note
        self._stopping = threading.Event()

    def close(self) -> None:
        self._stopping.set()

    async def deliver(self, order: DeliverOutputs, wanted: Callable[[], bool]) -> OutputsDelivered:
        """Each order has threads of its own, so a destination that hangs holds up no other.

        It stops once `wanted` is false: a later leader may have superseded what it carries.
        """
        answer, parcels = OutputsDelivered(order.token, []), order.parcels[::-1]
        threads = ThreadPoolExecutor(PARCELS_AT_ONCE, "export")
        denials: list[str] = []  # of one folder or prefix, maybe, and to this node alone

        async def work(job: _Job) -> None:
            while parcels and not answer.outage:
                attempt = (parcel := parcels.pop()).key.attempt
                try:
                    await self._deliver(job, parcel, threads)
                    answer.delivered.append(attempt)
                except (NotFound, Corrupt):
                    answer.absent.append(attempt)
                except Conflict as error:
                    superseded = isinstance(error, _SupersededInTheWay)
                    answer.refused.append(Refusal(attempt, str(error), superseded))
                except UnicodeEncodeError as error:
                    cause = (
                        f"{error.object!r} cannot be named in this node's locale: use a UTF-8 one"
                    )
                    answer.refused.append(Refusal(attempt, cause))
                except (PermissionError, PathClosed) as error:
                    denials.append(_cause(error))
                    answer.failed.append(attempt)
                except Exception as error:  # the stores' libraries raise all kinds
                    answer.outage = _cause(error)
                    answer.failed.append(attempt)

        try:
            loop = asyncio.get_running_loop()
            place, answer.mark = await loop.run_in_executor(threads, self._open_marked, order)
            if folder := destination.folder_of(order.url):
                answer.names = await loop.run_in_executor(threads, names_of, folder)
            job = _Job(order, place, answer.mark, lambda: wanted() and not self._stopping.is_set())
            await asyncio.gather(*(work(job) for _ in range(PARCELS_AT_ONCE)))
            answer.outage = answer.outage or min(denials, default="")
            if answer.refused:  # a store's maintenance page looks like a file at every path
                self._buckets.pop(order.url, None)
                await loop.run_in_executor(threads, self._open_marked, order)
        except Exception as error:
            answer.outage, answer.refused = _cause(error), []
        finally:
            threads.shutdown(wait=False)
        if answer.outage:
            self._buckets.pop(order.url, None)  # the next probe says what is wrong
        return answer

    async def tidy_for_ever(self) -> NoReturn:
        """Clear away what interrupted writes left, also where nothing is delivered any more."""
        while True:
            down: set[str] = set()
            for name in self._drafts.names():
                note = self._drafts.read(name)
                if name in self._under_way or (note and note.url in down):
                    continue
                url, threads = note.url if note else "", ThreadPoolExecutor(1, "tidy")
                try:
                    with self._working_on(name):
                        await asyncio.get_running_loop().run_in_executor(threads, self._tidy, name)
                except Exception as error:
                    log.debug("cannot clear away a draft yet", extra={"cause": _cause(error)})
                    down.add(url)
                finally:
                    threads.shutdown(wait=False)
            await asyncio.sleep(TIDY_EVERY_S)

    @contextlib.contextmanager
    def _working_on(self, name: str) -> Iterator[None]:
        self._under_way[name] = asyncio.Event()
        try:
            yield
        finally:
            self._under_way.pop(name).set()

    async def _deliver(self, job: _Job, parcel: Parcel, threads: ThreadPoolExecutor) -> None:
        name = Drafts.name(job.order.url, parcel.key.attempt)
        while name in self._under_way:  # for an earlier order
            await self._under_way[name].wait()
        with self._working_on(name):
            loop = asyncio.get_running_loop()
            if parcel.leaving:
                return await loop.run_in_executor(threads, self._take_away, job, parcel, name)
            if not parcel.holders:
                return await loop.run_in_executor(threads, _seek, job, parcel)
            output = await self._outputs.get(parcel.key)
            try:
                await loop.run_in_executor(threads, self._send, job, parcel, output, name)
            except Corrupt as error:
                await self._outputs.verify(parcel.key)  # which removes a bad copy, and raises
                raise Unavailable(str(error)) from None

    def _open_marked(self, order: DeliverOutputs) -> tuple[Place, str]:
        place = self._open(order.url, order.first)
        mark = order.mark or (place.mark() if isinstance(place, Folder) else "")
        place.check(mark)
        return place, mark

    def _open(self, url: str, first: bool) -> Place:
        if folder := destination.folder_of(url):
            return Folder(folder, first, self._own)
        with (probing := self._opening.setdefault(url, threading.Lock())):
            bucket = self._buckets.get(url) or Bucket(_store(url), self._node, probing)
            self._buckets[url] = bucket
        return bucket

    def _tidy(self, name: str, place: Place | None = None) -> None:
        if note := self._drafts.read(name):
            (place or self._open(note.url, first=False)).discard(note.draft)
        self._drafts.forget(name)

    def _send(self, job: _Job, parcel: Parcel, output: Output, name: str) -> None:
        """A file that is right stays even if a later one is refused: another output with the same
        name and content may have been delivered on the strength of it.
        """
        job.place.check(job.mark)
        self._tidy(name, job.place)
        files = _placed(parcel.version, parcel.task)
        ours = _refuse_twins(files)
        stale = _stale(parcel)
        going = {old for old in stale if old[0] not in ours and job.order.replace_superseded}
        contested = destination.may_clash(parcel.version.template)
        remove = partial(self._remove, job, parcel)
        going -= _make_way(job.place, remove, going, ours, contested)
        inherited, replaced = {path for path, _ in stale}, _replaced(parcel)
        start = 0
        for path, file in files:
            write = Write(
                Draft(path, output.attempt, self._node),
                file.size,
                file.sha256,
                partial(self._pieces, job, output, start, start + file.size),
                partial(self._drafts.note, job.order.url),
                parcel.holders,
                {version.attempt: version.holders for version in parcel.superseded},
                contested,
                job.check_wanted,
                path in inherited,
                (path, file.sha256) in replaced,
            )
            _send_file(job, write, stale)
            start += file.size
        remove(going)
        job.place.check(job.mark)
        self._drafts.forget(name)

    def _take_away(self, job: _Job, parcel: Parcel, name: str) -> None:
        job.place.check(job.mark)
        self._tidy(name, job.place)
        own = (parcel.version, *parcel.kept)
        ours = {path for version in own for path, _ in _placed(version, parcel.task)}
        self._remove(job, parcel, {old for old in _stale(parcel) if old[0] not in ours})
        job.place.check(job.mark)
        self._drafts.forget(name)

    def _remove(self, job: _Job, parcel: Parcel, stale: set[tuple[str, bytes]]) -> None:
        """A file that is not seen to go is looked for again, once the destination has shown that
        it works. In the other order, trouble that began in between would pass for its absence.
        """
        _forestall(job, parcel, stale)
        doubted = [old for old in stale if not self._remove_file(job, parcel.key.attempt, *old)]
        if doubted:
            job.place.prove(job.mark)
        for path, sha256 in doubted:
            if _has(job.place, path, sha256):
                raise Unavailable(f"{path}, which is superseded, is still there")

    def _remove_file(self, job: _Job, attempt: int, path: str, sha256: bytes) -> bool:
        if not ((found := job.place.find(path)) and found.sha256 == sha256):
            return False
        self._drafts.note(job.order.url, draft := Draft(path, attempt, self._node, "", sha256))
        return job.place.remove(draft, found, job.check_wanted)

    def _pieces(
        self, job: _Job, output: Output, start: int, end: int, piece_bytes: int
    ) -> Iterator[bytes]:
        for piece in self._read(output, start, end, piece_bytes):
            job.check_wanted()
            yield piece
        job.check_wanted()

    def _read(self, output: Output, start: int, end: int, piece_bytes: int) -> Iterator[bytes]:
        if output.data is not None:
            yield output.data[start:end]
            return
        try:
            with FileIO(self._outputs.layout.file(output.attempt)) as file:
                for offset in range(start, end, piece_bytes):
                    yield os.pread(file.fileno(), min(piece_bytes, end - offset), offset)
        except OSError as error:  # this disk's fault, and not the destination's
            raise Corrupt(f"the output of attempt {output.attempt}: {error.strerror}") from None


def _stale(parcel: Parcel) -> set[tuple[str, bytes]]:
    return {
        (path, file.sha256)
        for version in parcel.superseded
        for path, file in _placed(version, parcel.task)
    }


def _replaced(parcel: Parcel) -> set[tuple[str, bytes]]:
    """The superseded files at whose path a later superseded output has other bytes."""
    latest: dict[str, bytes] = {}
    found: set[tuple[str, bytes]] = set()
    for version in sorted(parcel.superseded, key=lambda it: it.attempt):
        for path, file in _placed(version, parcel.task):
            if latest.get(path, file.sha256) != file.sha256:
                found.add((path, latest[path]))
            latest[path] = file.sha256
    return found


def _forestall(job: _Job, parcel: Parcel, going: set[tuple[str, bytes]]) -> None:
    """A node that was paused in writing one of these would bring it back."""
    contested = destination.may_clash(parcel.version.template)
    for version in parcel.superseded if going else ():
        for path, file in _placed(version, parcel.task):
            if (path, file.sha256) in going:
                job.check_wanted()
                job.place.forestall(path, version, file.size, contested)


def _seek(job: _Job, parcel: Parcel) -> None:
    """No node has this output, but it may have been delivered without the catalog knowing."""
    for path, file in _placed(parcel.version, parcel.task):
        if not _has(job.place, path, file.sha256):
            job.place.prove(job.mark)
            if not _has(job.place, path, file.sha256):
                raise NotFound(f"the destination lacks the output of attempt {parcel.key.attempt}")
    job.place.check(job.mark)


def _send_file(job: _Job, write: Write, stale: set[tuple[str, bytes]]) -> None:
    place, path = job.place, write.draft.path
    destination.check_path(path)
    if place.add(write, None) or ((found := place.find(path)) and found.sha256 == write.sha256):
        return
    if not found or (path, found.sha256) not in stale:
        raise Conflict(f"{path} is there already, with other content")
    if not job.order.replace_superseded:
        raise _SupersededInTheWay(f"{path} is there already, from the output it supersedes")
    if not (place.add(write, found) or _has(place, path, write.sha256)):
        raise Unavailable(f"{path} changed while it was being replaced")


def _has(place: Place, path: str, sha256: bytes) -> bool:
    found = place.find(path)
    return found is not None and found.sha256 == sha256


def _refuse_twins(files: list[tuple[str, OutputFile]]) -> set[str]:
    """Their paths."""
    firsts: dict[str, OutputFile] = {}
    for path, file in files:
        if (first := firsts.setdefault(path, file)).sha256 != file.sha256:
            raise Conflict(f"its files {first.name} and {file.name} would both be {path}")
    return set(firsts)


def _make_way(
    place: Place,
    remove: Callable[[set[tuple[str, bytes]]], None],
    going: set[tuple[str, bytes]],
    ours: set[str],
    contested: bool,
) -> set[tuple[str, bytes]]:
    """Old files go last, unless another task's new one may need the path, or a new one needs a
    folder there, or the other way round.
    """
    folders = {folder for path in ours for folder in _folders(path)} if going else set()
    first = {
        old
        for old in going
        if contested or old[0] in folders or not ours.isdisjoint(_folders(old[0]))
    }
    remove(first)
    for path in ours.intersection(folder for old, _ in first for folder in _folders(old)):
        place.clear_for(path)
    return first


def _folders(path: str) -> Iterator[str]:
    return map(str, PurePosixPath(path).parents)


def _cause(error: Exception) -> str:
    foreseen = isinstance(error, CarouselError | OSError)
    return (str(error) if foreseen else "") or repr(error)


def _placed(version: Version, task: str) -> list[tuple[str, OutputFile]]:
    path = partial(
        destination.render,
        version.template,
        campaign=version.campaign,
        task=task,
        attempt=version.attempt,
        revision=version.revision,
    )
    return [(path(file=file.name), file) for file in version.files]


def _store(url: str) -> Store:
    """Each library takes a while to import, and most nodes need none."""
    if url.startswith("s3://"):
        from carousel.storage.export import s3

        return s3.store(url)
    if url.startswith("gs://"):
        from carousel.storage.export import google

        return google.store(url)
    from carousel.storage.export.azure import Azure

    return Azure(url)
