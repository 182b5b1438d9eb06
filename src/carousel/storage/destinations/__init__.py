"""Writes outputs to a campaign's destination, and believes only what it reads back from there."""

import asyncio
import contextlib
import logging
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property, partial
from io import FileIO
from itertools import accumulate, product
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from carousel.config import Site
from carousel.errors import CarouselError, Conflict, Corrupt, NotFound, Unavailable
from carousel.protocol import delivery as m
from carousel.protocol import destination, paths
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.location import is_folder, is_grid
from carousel.protocol.worker import OutputFile
from carousel.storage import mounted
from carousel.storage.destinations import delivered, manifests, mounts
from carousel.storage.destinations.archive import NotOnTapeYet
from carousel.storage.destinations.bucket import Bucket
from carousel.storage.destinations.drafts import Drafts
from carousel.storage.destinations.endpoints import Endpoints
from carousel.storage.destinations.folder import FULL, Folder
from carousel.storage.destinations.grid import GridFolder
from carousel.storage.destinations.job import Job, has_all
from carousel.storage.destinations.place import Draft, PathClosed, Place, Unguarded, Write
from carousel.storage.destinations.store import Store
from carousel.storage.destinations.turns import Turns
from carousel.storage.destinations.work import DELIVERY_ITEMS_AT_ONCE, Work
from carousel.storage.output_index import Output
from carousel.storage.outputs import Outputs
from carousel.transfer.client import StorageClient

log = logging.getLogger(__name__)

MOUNT_PATIENCE_S = 5
TIDY_EVERY_S = 10


class Exporter:
    def __init__(
        self, site: Site, node: str, outputs: Outputs, client: StorageClient, data: Path
    ) -> None:
        self._client = client
        self._own = [data.resolve(), *site.own_paths]
        self._archives = site.cluster.archives
        self._node, self._outputs, self._drafts = node, outputs, Drafts(data / "deliveries")
        self._endpoints = Endpoints(site.folder, node)
        self._probed: dict[str, Place] = {}  # by URL
        self._opening: dict[str, threading.Lock] = {}  # by URL: probes of one node share a name
        self._under_way: dict[str, asyncio.Event] = {}  # by the name of the note
        self._sums: dict[bytes, int] = {}  # of the files that wait for tape
        self._stopping, self._turns = threading.Event(), Turns()

    def close(self) -> None:
        self._stopping.set()
        self._endpoints.close()

    async def carry_out(
        self, order: m.Order, wanted: Callable[[], bool]
    ) -> m.OutputsDelivered | m.OrderDone:
        """Each order has threads of its own, so a destination that hangs holds up no other.

        It stops once `wanted` is false, since a later leader gives the work anew.
        """
        known = () if isinstance(order, m.WriteManifest | m.ReadManifests) else order.mounts

        def goes_on() -> bool:
            return wanted() and not self._stopping.is_set()

        drops = isinstance(order, m.DeliverOutputs) and order.drops
        to_look = isinstance(order, m.FindOutputs | m.ReadBackOutputs)
        opening = partial(self._open, known_mounts=known, to_look=to_look)
        work = Work(order, lambda it: Job(it, opening(it.url), goes_on, self._sums, drops))
        delivery = m.OutputsDelivered(order.token, [])
        answer = delivery if isinstance(order, m.DeliverOutputs) else m.OrderDone(order.token)
        try:
            async with self._turns.turn(it.url for it in work.targets.values()):
                # `wanted` may wait for the leader's next word, which only the loop can hear.
                if not await asyncio.wrap_future(work.threads.started().submit(goes_on)):
                    raise Unavailable("the order is no longer wanted")
                answer = await self._do(work, order, delivery)
        except Exception as error:  # the stores' libraries raise all kinds
            answer.outage, delivery.refused = _cause(error), []
        finally:
            work.threads.shutdown(wait=False)
        answer.replaced, delivery.bare = work.replaced, work.bare
        for target in work.targets.values() if answer.outage else ():
            self._probed.pop(target.url, None)  # the next probe says what is wrong
        return answer

    async def _do(
        self, work: Work, order: m.Order, delivery: m.OutputsDelivered
    ) -> m.OutputsDelivered | m.OrderDone:
        if isinstance(order, m.DeliverOutputs):
            await work.at("", partial(Job.begin_deliveries, of_nothing=not order.delivery_items))
            await self._deliver_all(work, order.delivery_items[::-1], delivery)
            delivery.mounts = work.other_mounts()
            return delivery
        if isinstance(order, m.FindOutputs):
            return await delivered.find(work, order, self._client)
        if isinstance(order, m.ReadBackOutputs):
            return await delivered.read_back(work, order, self._outputs)
        if isinstance(order, m.RemoveFiles):
            return await delivered.remove(work, order)
        with self._working_on(Drafts.name(order.url, order.token)):
            return await work.at("", partial(self._run_order, order))

    def _run_order(self, order: m.Order, job: Job) -> m.OrderDone:
        place = job.place
        answer = m.OrderDone(order.token, mark=order.mark)
        if isinstance(order, m.OpenDestination) and isinstance(place, Folder):
            if order.seen_by:
                place.confirm(order.mark, order.seen_by)
            elif order.mark:
                answer.mark = place.present_mark(order.mark)
            else:
                answer.mark = place.mark(order.first, order.may_be_empty)
            answer.mount = str(mounts.mount_of(place.root))
        place.check(answer.mark)
        writer = self._node, partial(self._drafts.note, order.url), job.check_wanted
        match order:
            case m.OpenDestination():
                if isinstance(place, GridFolder):
                    place.require_manifests()
                answer.namesake = bool(order.folder) and not manifests.claim(place, order, *writer)
            case m.WriteManifest():
                _write_manifest(place, order, partial(manifests.write, place, order, *writer))
            case m.ReadManifests():
                manifests.read_page(place, order, answer)
                place.prove(order.mark)
        place.check(answer.mark)
        self._drafts.forget(Drafts.name(order.url, order.token))
        return answer

    async def _deliver_all(
        self, work: Work, delivery_items: list[m.DeliveryItem], answer: m.OutputsDelivered
    ) -> None:
        denials: list[str] = []  # of one folder or prefix, maybe, and to this node alone
        closed: set[str] = set()  # earlier destinations that have failed
        run = partial(asyncio.get_running_loop().run_in_executor, work.threads)

        async def carry() -> None:
            while delivery_items and not answer.outage:
                attempt = (delivery_item := delivery_items.pop()).key.attempt
                try:
                    answer.arrived.append(await self._deliver(work, delivery_item))
                except NotOnTapeYet:
                    answer.archiving.append(attempt)
                except (NotFound, Corrupt):
                    found = await run(self._is_elsewhere, delivery_item, closed)
                    (answer.elsewhere if found else answer.absent).append(attempt)
                except Conflict as error:
                    answer.refused.append(m.Refusal(attempt, _cause(error)))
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

        await asyncio.gather(*(carry() for _ in range(DELIVERY_ITEMS_AT_ONCE)))
        answer.outage = answer.outage or min(denials, default="")
        if answer.refused:  # a store's maintenance page looks like a file at every path
            for route in list(work.jobs):
                self._probed.pop(work.jobs.pop(route).target.url, None)
                await work.at(route, Job.check)

    def _is_elsewhere(self, delivery_item: m.DeliveryItem, closed: set[str]) -> bool:
        """Look for it at earlier destinations. They may be gone for good, which is no outage."""
        for url, templates in delivery_item.elsewhere.items():
            try:
                if url not in closed and any(
                    has_all(self._open(url), *it)
                    for it in product(delivery_item.namings(), templates)
                ):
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

    async def _deliver(self, work: Work, delivery_item: m.DeliveryItem) -> m.Arrival:
        """Send the output to its usual paths, or else by its detour."""
        if not delivery_item.holders:
            return await self._seek(work, delivery_item)
        if delivery_item.detour:
            with contextlib.suppress(Conflict, Unguarded):
                return await self._deliver_shares(work, delivery_item)
            delivery_item = replace(delivery_item, templates=[delivery_item.detour], detour="")
        return await self._deliver_shares(work, delivery_item)

    async def _seek(self, work: Work, delivery_item: m.DeliveryItem) -> m.Arrival:
        """Look for the output under each name that its dataset has had."""
        failure: CarouselError = NotFound("the destination lacks the output")
        for named in delivery_item.namings():
            try:
                return replace(await self._deliver_shares(work, named), dataset=named.dataset)
            except NotOnTapeYet as waiting:
                failure = waiting
            except NotFound:
                continue
        raise failure

    async def _deliver_shares(self, work: Work, delivery_item: m.DeliveryItem) -> m.Arrival:
        """Have each place's share of the files there, under one template."""
        shares = paths.shares([file.name for file in delivery_item.files], work.routes)
        sums, final = [NO_CHECKSUM] * len(delivery_item.files), True
        for route in sorted(shares, key=lambda route: not work.targets[route].on_tape):
            try:
                arrival = await self._deliver_share(
                    work, route, delivery_item, shares[route], final
                )
            except NotOnTapeYet:
                final = False
                continue
            delivery_item = replace(delivery_item, templates=[arrival.template])
            for file, adler32 in zip(shares[route], arrival.adler32s, strict=False):
                sums[file] = adler32
        if not final:
            raise NotOnTapeYet("a site has yet to archive it")
        (template,) = delivery_item.templates
        folders = paths.empty_folders(delivery_item, template, work.routes) * paths.has_task(
            template
        )
        for route in {it.route for it in folders if it.path}:
            if is_folder(work.targets[route].url):
                wanted = [it.path for it in folders if it.route == route]
                await work.at(route, partial(Job.add_empty_folders, wanted=wanted))
        known = any(adler32 != NO_CHECKSUM for adler32 in sums)
        return m.Arrival(delivery_item.key.attempt, template, sums * known)

    async def _deliver_share(
        self, work: Work, route: str, delivery_item: m.DeliveryItem, share: list[int], final: bool
    ) -> m.Arrival:
        name = Drafts.name(work.targets[route].url, delivery_item.key.attempt)
        while name in self._under_way:  # for an earlier order
            await self._under_way[name].wait()
        starts = list(accumulate((file.size for file in delivery_item.files), initial=0))
        delivery_item = replace(delivery_item, files=[delivery_item.files[file] for file in share])
        with self._working_on(name):
            if not delivery_item.holders:
                if arrival := await work.at(route, partial(Job.seek, delivery_item=delivery_item)):
                    return arrival
                raise NotFound(f"{work.targets[route].url} lacks its files")
            output = await self._outputs.get(delivery_item.key)
            send = partial(
                self._send, delivery_item, output, [starts[file] for file in share], final
            )
            try:
                return await work.at(route, send)
            except Corrupt as error:
                # Which removes a bad copy, and raises.
                await self._outputs.verify(delivery_item.key)
                raise Unavailable(str(error)) from None

    @cached_property
    def _barred(self) -> list[Path]:
        """An archive's mount can hang, so its real path may join the list only later."""
        barred = [*self._own, *map(Path, self._archives)]
        mounted.resolve(self._archives, lambda _, real: barred.append(real), MOUNT_PATIENCE_S)
        return barred

    def _open(self, url: str, known_mounts: Sequence[str] = (), to_look: bool = False) -> Place:
        """A place that takes no write, since it is full or closed, can still show its files."""
        if folder := destination.folder_of(url):
            return Folder(folder, self._barred, known_mounts)
        with (probing := self._opening.setdefault(url, threading.Lock())):
            if known := self._probed.get(url):
                return known
            place = (
                self._endpoints.open(url)
                if is_grid(url)
                else Bucket(_store(url), self._node, probing)
            )
            with contextlib.suppress(*[Unavailable, Conflict] * to_look):
                place.probe()
                self._probed[url] = place
        return place

    def _tidy(self, name: str, place: Place | None = None) -> None:
        if note := self._drafts.read(name):
            if place is None:
                (place := self._open(note.url)).check("")
            place.discard(note.draft)
        self._drafts.forget(name)

    def _send(
        self,
        delivery_item: m.DeliveryItem,
        output: Output,
        starts: list[int],
        final: bool,
        job: Job,
    ) -> m.Arrival:
        """A file that is right stays even if a later one is refused: another output with the same
        name and content may have been delivered on the strength of it.
        """
        name, template = Drafts.name(job.target.url, output.attempt), delivery_item.templates[0]
        job.check()
        self._tidy(name, job.place)
        files = list(zip(paths.paths_of(delivery_item, template), delivery_item.files, strict=True))
        _refuse_twins(files)
        if is_grid(job.target.url):
            self._endpoints.check_paths(job.target.url, [path for path, _ in files])
        contested = paths.may_clash(delivery_item, template) or bool(delivery_item.detour)
        writes, executables = [], set(delivery_item.tree.executables)
        for (path, file), start in zip(files, starts, strict=True):
            paths.check_path(path)
            write = Write(
                Draft(path, output.attempt, self._node),
                file.size,
                file.sha256,
                partial(self._pieces, job, output, start, start + file.size),
                partial(self._drafts.note, job.target.url),
                delivery_item.holders,
                contested,
                job.check_wanted,
                delivery_item.output_id not in path,
                file.name in executables,
            )
            writes.append(write)
        try:
            sums = job.send(writes, final)
        except NotOnTapeYet:
            self._drafts.forget(name)
            raise
        job.check()
        self._drafts.forget(name)
        return m.Arrival(output.attempt, template, sums)

    def _pieces(
        self, job: Job, output: Output, start: int, end: int, piece_bytes: int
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


def _write_manifest(place: Place, order: m.WriteManifest, write: Callable[[], None]) -> None:
    """Tombstones may take a full place's reserve, since no file is removed before them."""
    collects = any(entry.event == "collected" for entry in order.entries)
    if isinstance(place, Bucket) and order.intent and not collects:  # its probe may have taken it
        place.keep_reserve()
    try:
        write()
    except (OSError, Unavailable) as error:
        may_be_full = isinstance(place, Bucket) or getattr(error, "errno", None) in FULL
        if not (collects and may_be_full and isinstance(place, Folder | Bucket)):
            raise
        place.give_up_reserve()
        write()


def _refuse_twins(files: list[tuple[str, OutputFile]]) -> None:
    firsts: dict[str, OutputFile] = {}
    for path, file in files:
        if (first := firsts.setdefault(path, file)).sha256 != file.sha256:
            raise Conflict(f"its files {first.name} and {file.name} would both be {path}")


def _cause(error: Exception) -> str:
    foreseen = isinstance(error, CarouselError | OSError)
    cause = (str(error) if foreseen else "") or repr(error)
    return "".join(getattr(error, "__notes__", ())) + cause


def _store(url: str) -> Store:
    """Each library takes a while to import, and most nodes need none."""
    if url.startswith("s3://"):
        from carousel.storage.destinations import s3

        return s3.store(url)
    if url.startswith("gs://"):
        from carousel.storage.destinations import google

        return google.store(url)
    from carousel.storage.destinations.azure import Azure

    return Azure(url)
