"""Looks for, reads back and removes the files of delivered outputs.

A node does as much of such an order as it has time for, and says how far it got. So no store is
too slow for an order's time limit.
"""

import asyncio
import contextlib
import hashlib
import time
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import compress, groupby, product, takewhile

from carousel.common import streams
from carousel.errors import CarouselError, Corrupt
from carousel.protocol import delivery as m
from carousel.protocol import paths
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.worker import Input, OutputFile, OutputPart
from carousel.storage.destinations.archive import NotOnTapeYet
from carousel.storage.destinations.job import Job
from carousel.storage.destinations.manifests import READ_S
from carousel.storage.destinations.work import Work
from carousel.storage.outputs import Outputs
from carousel.transfer.client import StorageClient
from carousel.transfer.wire import SMALL_BYTES


async def find(work: Work, order: m.FindOutputs, client: StorageClient) -> m.OrderDone:
    """Tell which outputs have their committed bytes at their places: last copies go on this word.

    Each file is read through. For one that is offline, the site's checksum spares a recall.
    """
    answer = m.OrderDone(order.token)
    copies, past_errors = {(it.attempt, it.sha256): it for it in order.copies}, order.past_errors

    async def has(route: str, path: str, file: OutputFile, attempt: int) -> bool:
        if work.targets[route].on_tape and (copy := copies.get((attempt, file.sha256))):
            theirs = await work.at(route, lambda it: it.offline_sum(path, file.size, past_errors))
            ours = NO_CHECKSUM if theirs == NO_CHECKSUM else await _adler32(client, copy, file.size)
            if ours != NO_CHECKSUM:
                return ours == theirs
        try:
            return await work.at(route, lambda it: it.has(path, file, past_errors))
        except NotOnTapeYet:
            answer.recalling.append(attempt)
            return False

    async def is_whole(delivery_item: m.DeliveryItem, template: str) -> bool:
        files, wanted = delivery_item.files, paths.paths_of(delivery_item, template)
        for route, share in paths.shares([it.name for it in files], work.routes).items():
            if not share:  # its place is opened, and so checked, all the same
                await work.at(route, Job.check_wanted)
            for n in share:
                if not await has(route, wanted[n], files[n], delivery_item.key.attempt):
                    return False
        return True

    answer.found = await _try_the_first(work, order.delivery_items, is_whole)
    return answer


async def _adler32(client: StorageClient, copy: OutputPart, size: int) -> int:
    """Give the checksum of a node's sound copy of a file, or NO_CHECKSUM if none has one."""
    for node in copy.nodes:
        with contextlib.suppress(CarouselError):
            source, checksum = Input(-1, -1, node, size, part=copy), streams.Adler32()
            await client.fetch_into(source, checksum.update)
            return checksum.value
    return NO_CHECKSUM


async def read_back(work: Work, order: m.ReadBackOutputs, outputs: Outputs) -> m.OrderDone:
    """Store each output whose files can be read and give its checksum."""
    answer = m.OrderDone(order.token)
    only_checked = set(order.only_checked)
    sums = {it.key: sha256 for it, sha256 in zip(order.delivery_items, order.sha256s, strict=True)}

    async def pour(sources: list[tuple[str, str]], sink: streams.Sink) -> int:
        sizes: list[int] = []

        def count(piece: bytes | memoryview) -> None:
            sizes.append(len(piece))
            sink(piece)

        read = partial(Job.read_into, sink=count, past_errors=order.past_errors)
        for route, path in sources:
            await work.at(route, partial(read, path=path))
        return sum(sizes)

    async def is_stored(delivery_item: m.DeliveryItem, template: str) -> bool:
        try:
            sources = await _sources(work, delivery_item, template, order.past_errors)
        except NotOnTapeYet:
            answer.recalling.append(delivery_item.key.attempt)
            return False
        if sources is None:
            return False
        if delivery_item.key.attempt in only_checked:
            await pour(sources, (digest := hashlib.sha256()).update)
            return digest.digest() == sums[delivery_item.key]
        with contextlib.suppress(Corrupt):
            if (size := sum(it.size for it in delivery_item.files)) > SMALL_BYTES:
                await outputs.receive(
                    delivery_item.key, size, sums[delivery_item.key], partial(pour, sources)
                )
            else:
                await pour(sources, (data := bytearray()).extend)
                await outputs.put_one(delivery_item.key, sums[delivery_item.key], bytes(data))
            return True
        return False

    answer.found = await _try_the_first(work, order.delivery_items, is_stored)
    return answer


async def remove(work: Work, order: m.RemoveFiles) -> m.OrderDone:
    removed, end_at = 0, time.monotonic() + READ_S
    for route, its in groupby(order.paths, lambda it: it.route):
        removed += await work.at(route, partial(Job.remove, doomed=list(its), end_at=end_at))
        if time.monotonic() > end_at:
            break
    for route in list(work.jobs):
        await work.at(route, Job.prove)
    return m.OrderDone(order.token, removed=removed)


async def _sources(
    work: Work, delivery_item: m.DeliveryItem, template: str, past_errors: bool
) -> list[tuple[str, str]] | None:
    """Return a route and a path for each file that has bytes, or None if one is at no place.
    A file is recalled from tape only if no other place has it.
    """
    files, routes = delivery_item.files, dict[int, str]()
    wanted = {
        n: path for n, path in enumerate(paths.paths_of(delivery_item, template)) if files[n].size
    }
    shares = paths.shares([it.name for it in files], work.routes)
    for route in sorted(shares, key=lambda route: work.targets[route].on_tape):
        if share := [n for n in shares[route] if n in wanted and n not in routes]:
            its = [(wanted[n], files[n].size) for n in share]
            there = await work.at(route, partial(Job.can_read, files=its, past_errors=past_errors))
            routes |= dict.fromkeys(compress(share, there), route)
    return [(routes[n], path) for n, path in wanted.items()] if len(routes) == len(wanted) else None


async def _try_the_first(
    work: Work,
    delivery_items: list[m.DeliveryItem],
    succeeds: Callable[[m.DeliveryItem, str], Awaitable[bool]],
) -> list[bool]:
    """Tell for the first items whether `succeeds` does under any of their names and templates.
    An error ends the list, and is raised only if it is the first item's.
    """

    async def try_each_way(delivery_item: m.DeliveryItem) -> bool:
        for named, template in product(delivery_item.namings(), delivery_item.templates):
            if await succeeds(named, template):
                return True
        return False

    found: list[bool] = []
    end_at = time.monotonic() + READ_S
    while len(found) < len(delivery_items) and not (found and time.monotonic() > end_at):
        some = map(try_each_way, delivery_items[len(found) :][: work.at_once])
        ends = await asyncio.gather(*some, return_exceptions=True)
        found += (sound := list(map(bool, takewhile(lambda it: isinstance(it, bool), ends))))
        if isinstance(error := ends[0], BaseException) and not found:
            raise error
        if len(sound) < len(ends):
            break
    for route in list(work.jobs):
        await work.at(route, Job.check if all(found) else Job.prove)
    return found
