"""Writes outputs to a campaign's destination, and believes only what it reads back from there."""

import asyncio
import contextlib
import dataclasses
import logging
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from io import FileIO
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from carousel import streams
from carousel.config import Site
from carousel.errors import CarouselError, Conflict, Corrupt, NotFound, Unavailable
from carousel.protocol import delivery as m
from carousel.protocol import destination, paths
from carousel.protocol.location import is_grid
from carousel.protocol.worker import OutputFile
from carousel.storage.export import manifests, mounts
from carousel.storage.export.archive import NotOnTapeYet
from carousel.storage.export.bucket import Bucket
from carousel.storage.export.drafts import Drafts
from carousel.storage.export.endpoints import Endpoints
from carousel.storage.export.folder import Folder
from carousel.storage.export.grid import GridFolder
from carousel.storage.export.place import Draft, PathClosed, Place, Unguarded, Write
from carousel.storage.export.store import Store
from carousel.storage.output_index import Output
from carousel.storage.outputs import Outputs

log = logging.getLogger(__name__)

PARCELS_AT_ONCE = 4  # of one order
TIDY_EVERY_S = 10


@dataclass(frozen=True, slots=True)
class _Job:
    order: m.Order
    place: Place
    wanted: Callable[[], bool]

    @property
    def tape(self) -> GridFolder | None:
        """Give the place, if outputs arrive only once it has them on tape."""
        if not (isinstance(self.order, m.DeliverOutputs) and self.order.on_tape):
            return None
        if not isinstance(self.place, GridFolder):
            raise Unavailable("only a WebDAV destination can say what is on tape")
        return self.place

    def check_wanted(self) -> None:
        if not self.wanted():
            raise Unavailable("the order has lapsed")


class Exporter:
    def __init__(self, site: Site, node: str, outputs: Outputs, data: Path) -> None:
        self._own = [path.resolve() for path in (data, *site.own_paths)]
        self._node, self._outputs, self._drafts = node, outputs, Drafts(data / "deliveries")
        self._endpoints = Endpoints(site.folder, node)
        self._probed: dict[str, Place] = {}  # by URL
        self._opening: dict[str, threading.Lock] = {}  # by URL: probes of one node share a name
        self._under_way: dict[str, asyncio.Event] = {}  # by the name of the note
        self._stopping = threading.Event()

    def close(self) -> None:
        self._stopping.set()
        self._endpoints.close()

    async def carry_out(
        self, order: m.Order, wanted: Callable[[], bool]
    ) -> m.OutputsDelivered | m.OrderDone:
        """Each order has threads of its own, so a destination that hangs holds up no other.

        It stops once `wanted` is false, since a later leader gives the work anew.
        """
        threads = ThreadPoolExecutor(PARCELS_AT_ONCE, "export")
        run = partial(asyncio.get_running_loop().run_in_executor, threads)
        delivery = m.OutputsDelivered(order.token, [])
        answer = delivery if isinstance(order, m.DeliverOutputs) else m.OrderDone(order.token)
        try:
            place = await run(self._open, order.url)
            job = _Job(order, place, lambda: wanted() and not self._stopping.is_set())
            if isinstance(order, m.DeliverOutputs):
                await run(place.check, order.mark)
                await self._deliver_all(job, order.parcels[::-1], delivery, threads)
            else:
                with self._working_on(Drafts.name(order.url, order.token)):
                    answer = await run(self._run_order, job)
        except Exception as error:  # the stores' libraries raise all kinds
            answer.outage, delivery.refused = _cause(error), []
        finally:
            threads.shutdown(wait=False)
        if answer.outage:
            self._probed.pop(order.url, None)  # the next probe says what is wrong
        return answer

    def _run_order(self, job: _Job) -> m.OrderDone:
        order, place = job.order, job.place
        answer = m.OrderDone(order.token, mark=order.mark)
        if isinstance(order, m.OpenDestination) and isinstance(place, Folder):
            answer.mark = order.mark or place.mark(order.first, order.mounts, order.may_be_empty)
            answer.mount = str(mounts.mount_of(place.root))
        place.check(answer.mark)
        match order:
            case m.OpenDestination() if isinstance(place, GridFolder):
                place.require_manifests()
            case m.WriteManifest():
                note = partial(self._drafts.note, order.url)
                manifests.write(place, order, self._node, note, job.check_wanted)
                self._drafts.forget(Drafts.name(order.url, order.token))
            case m.ReadManifests():
                manifests.read_page(place, order, answer)
                place.prove(order.mark)
            case m.RemoveFiles():
                _remove(job, order.entries)
        place.check(answer.mark)
        return answer

    async def _deliver_all(
        self,
        job: _Job,
        parcels: list[m.Parcel],
        answer: m.OutputsDelivered,
        threads: ThreadPoolExecutor,
    ) -> None:
        denials: list[str] = []  # of one folder or prefix, maybe, and to this node alone
        closed: set[str] = set()  # earlier destinations that have failed
        run = partial(asyncio.get_running_loop().run_in_executor, threads)

        async def work() -> None:
            while parcels and not answer.outage:
                attempt = (parcel := parcels.pop()).key.attempt
                try:
                    answer.arrived.append(await self._deliver(job, parcel, threads))
                except NotOnTapeYet:
                    answer.archiving.append(attempt)
                except (NotFound, Corrupt):
                    found = await run(self._is_elsewhere, parcel, closed)
                    (answer.elsewhere if found else answer.absent).append(attempt)
                except Conflict as error:
                    answer.refused.append(m.Refusal(attempt, str(error)))
                except UnicodeEncodeError as error:
                    cause = (
                        f"{error.object!r} cannot be named in this node's locale: use a UTF-8 one"
                    )
                    answer.refused.append(m.Refusal(attempt, cause))
                except (PermissionError, PathClosed) as error:
                    denials.append(_cause(error))
                    answer.failed.append(attempt)
                except Exception as error:
                    answer.outage = _cause(error)
                    answer.failed.append(attempt)

        await asyncio.gather(*(work() for _ in range(PARCELS_AT_ONCE)))
        answer.outage = answer.outage or min(denials, default="")
        if answer.refused:  # a store's maintenance page looks like a file at every path
            self._probed.pop(job.order.url, None)
            await run(lambda: self._open(job.order.url).check(job.order.mark))

    def _is_elsewhere(self, parcel: m.Parcel, closed: set[str]) -> bool:
        """Look for it at earlier destinations. They may be gone for good, which is no outage."""
        for url, templates in parcel.elsewhere.items():
            try:
                if url not in closed and _find(self._open(url), parcel, templates):
                    return True
            except Exception as error:
                log.warning("cannot read an earlier destination", extra={"cause": _cause(error)})
                closed.add(url)
        return False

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

    async def _deliver(self, job: _Job, parcel: m.Parcel, threads: ThreadPoolExecutor) -> m.Arrival:
        name = Drafts.name(job.order.url, parcel.key.attempt)
        while name in self._under_way:  # for an earlier order
            await self._under_way[name].wait()
        with self._working_on(name):
            loop = asyncio.get_running_loop()
            if not parcel.holders:
                return await loop.run_in_executor(threads, _seek, job, parcel)
            output = await self._outputs.get(parcel.key)
            try:
                return await loop.run_in_executor(threads, self._place, job, parcel, output, name)
            except Corrupt as error:
                await self._outputs.verify(parcel.key)  # which removes a bad copy, and raises
                raise Unavailable(str(error)) from None

    def _open(self, url: str) -> Place:
        if folder := destination.folder_of(url):
            return Folder(folder, self._own)
        with (probing := self._opening.setdefault(url, threading.Lock())):
            place = self._probed.get(url) or (
                self._endpoints.open(url)
                if is_grid(url)
                else Bucket(_store(url), self._node, probing)
            )
            self._probed[url] = place
        return place

    def _tidy(self, name: str, place: Place | None = None) -> None:
        if note := self._drafts.read(name):
            if place is None:
                (place := self._open(note.url)).check("")
            place.discard(note.draft)
        self._drafts.forget(name)

    def _place(self, job: _Job, parcel: m.Parcel, output: Output, name: str) -> m.Arrival:
        """Send the output to its usual paths, or else by its detour."""
        if parcel.detour:
            with contextlib.suppress(Conflict, Unguarded):
                return self._send(job, parcel, output, name)
            parcel = replace(parcel, templates=[parcel.detour], detour="")
        return self._send(job, parcel, output, name)

    def _send(self, job: _Job, parcel: m.Parcel, output: Output, name: str) -> m.Arrival:
        """A file that is right stays even if a later one is refused: another output with the same
        name and content may have been delivered on the strength of it.
        """
        place, template = job.place, parcel.templates[0]
        place.check(job.order.mark)
        self._tidy(name, place)
        files = list(zip(paths.paths_of(parcel, template), parcel.files, strict=True))
        _refuse_twins(files)
        contested = paths.may_clash(parcel, template) or bool(parcel.detour)
        writes, start = [], 0
        for path, file in files:
            paths.check_path(path)
            write = Write(
                Draft(path, output.attempt, self._node),
                file.size,
                file.sha256,
                partial(self._pieces, job, output, start, start + file.size),
                partial(self._drafts.note, job.order.url),
                parcel.holders,
                contested,
                job.check_wanted,
                parcel.output_id not in path,
            )
            writes.append(write)
            start += file.size
        try:
            tape = job.tape
            sums = tape.add_to_tape(writes) if tape else [_send_file(place, it) for it in writes]
        except NotOnTapeYet:
            self._drafts.forget(name)
            raise
        place.check(job.order.mark)
        self._drafts.forget(name)
        return m.Arrival(output.attempt, template, sums)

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


def _send_file(place: Place, write: Write) -> int:
    """Have the file at its path, and give its Adler-32."""
    sums: list[int] = []

    def summed(piece_bytes: int) -> Iterator[bytes]:
        checksum = streams.Adler32()
        for piece in write.pieces(piece_bytes):
            checksum.update(piece)
            yield piece
        sums.append(checksum.value)

    refusal: CarouselError = Conflict(f"{write.draft.path} is there already, with other content")
    try:
        if place.add(dataclasses.replace(write, pieces=summed)):
            return sums[-1]
    except Unguarded as error:  # it may be there since before the path was contested
        refusal = error
    if place.sha256(write.draft.path) != write.sha256:
        raise refusal
    return write.adler32()


def _seek(job: _Job, parcel: m.Parcel) -> m.Arrival:
    """No node has this output, but it may have been delivered without the catalog knowing."""
    for _ in range(2):  # the second time, the destination has just shown that it works
        if template := _find(job.place, parcel, parcel.templates):
            if tape := job.tape:
                sizes = [file.size for file in parcel.files]
                tape.require_tape(paths.paths_of(parcel, template), sizes)
            job.place.check(job.order.mark)
            return m.Arrival(parcel.key.attempt, template)
        job.place.prove(job.order.mark)
    raise NotFound(f"the destination lacks the output of attempt {parcel.key.attempt}")


def _find(place: Place, parcel: m.Parcel, templates: list[str]) -> str | None:
    """Give the first template under which the place has all of the output's files."""
    for template in templates:
        files = zip(paths.paths_of(parcel, template), parcel.files, strict=True)
        if all(place.sha256(path) == file.sha256 for path, file in files):
            return template
    return None


def _remove(job: _Job, tombstones: list[m.Entry]) -> None:
    for entry in tombstones:
        for path in (file.path for file in entry.files):
            if not entry.output_id or entry.output_id not in path:
                raise Conflict(f"{path} lacks its output's id, and is never removed")
            job.check_wanted()
            with contextlib.suppress(Conflict, UnicodeEncodeError):  # it cannot have been written
                paths.check_path(path)
                job.place.remove(path, entry.output_id)
    job.place.prove(job.order.mark)


def _refuse_twins(files: list[tuple[str, OutputFile]]) -> None:
    firsts: dict[str, OutputFile] = {}
    for path, file in files:
        if (first := firsts.setdefault(path, file)).sha256 != file.sha256:
            raise Conflict(f"its files {first.name} and {file.name} would both be {path}")


def _cause(error: Exception) -> str:
    foreseen = isinstance(error, CarouselError | OSError)
    return (str(error) if foreseen else "") or repr(error)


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
