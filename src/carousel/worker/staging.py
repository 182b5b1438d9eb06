"""Gets an attempt its inputs: it tells the runner where each is, and fetches what that lacks."""

import asyncio
import itertools
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from carousel.common.waits import in_thread
from carousel.errors import CarouselError
from carousel.protocol.commands import MAX_INPUTS_PER_TASK
from carousel.protocol.worker import Input
from carousel.transfer.client import SMALL_BYTES, StorageClient
from carousel.worker import fullness, writeback
from carousel.worker.cache import Cache
from carousel.worker.folder import handed_back
from carousel.worker.inputs import for_each
from carousel.worker.job import INPUT_PATIENCE_S, Job
from carousel.worker.orders import Fetched, Source
from carousel.worker.private_copies import PrivateCopies, PrivateCopy
from carousel.worker.sharing import WORTH_SHARING_BYTES, SharedFetches

OUT_OF_SIGHT_S = 60.0  # for which a node's copies are fetched, once one could not be read in place
COPIED_BYTES = 1 << 20  # a cached file up to this size costs less to copy than to mount or pass on

log = logging.getLogger(__name__)

Ask = Callable[[list[Source | None]], Awaitable[Fetched]]


class Staging:
    def __init__(self, scratch: Path, cache_bytes: int) -> None:
        self.cache = Cache[Source](cache_bytes, lambda old: Path(old.path).unlink(missing_ok=True))
        self.copies = PrivateCopies(scratch, lambda: cache_bytes - self.cache.size_bytes)
        self.makes_mounts = False  # whether this worker's runners can
        self._names = (scratch / f"cached-{n}" for n in itertools.count())
        self._fetches = SharedFetches()
        self._out_of_sight_until: dict[str, float] = {}  # by storage node

    def source(self, wanted: Input, storage: StorageClient, in_place: bool) -> Source:
        """Return the input's storage node as its source."""
        in_sight = time.monotonic() > self._out_of_sight_until.get(wanted.node, 0)
        in_place &= in_sight and wanted.size > SMALL_BYTES and not wanted.member
        return Source(storage.url_of(wanted.node), in_place=in_place)

    def note_lacking(
        self, inputs: list[Input], sources: list[Source | None], fetched: Fetched
    ) -> None:
        for place in fetched.lacking:
            if (source := sources[place]) and source.path:
                self._reject(inputs[place], replace(source, in_place=False))
            elif source and source.in_place:
                if (node := inputs[place].node) not in self._out_of_sight_until:
                    log.info("an input on %s cannot be read in place, and is fetched", node)
                self._out_of_sight_until[node] = time.monotonic() + OUT_OF_SIGHT_S

    def is_simple(self, inputs: list[Input]) -> bool:
        """Whether a busy worker's runner may fetch these with no regard to other attempts."""
        wanted = inputs[0]
        plain = len(inputs) == 1 and not (wanted.shared or wanted.part or wanted.member)
        return plain and wanted.size < WORTH_SHARING_BYTES and not self.cache.has(wanted)

    async def stage(
        self,
        job: Job,
        folder: str,
        storage: StorageClient,
        ask: Ask,
        copy: Ask,
        attempt_holds: AsyncExitStack,
    ) -> list[int]:
        """Return once the inputs are in the attempt's folder, and no other attempt copies them.

        Return the places of the private copies that the runner is to hand back. Close
        `attempt_holds` once it has done so. Large cached files stay in the cache until then.
        """
        inputs = job.attempt.inputs
        in_place = job.payload.in_place and len(inputs) <= MAX_INPUTS_PER_TASK  # each is a mount
        sources = [await self._first_source(x, storage, in_place) for x in inputs]
        lent: dict[int, Source] = {}  # by place: the cached files of which it gets private copies
        paths: list[str] = []

        async def hold(place: int) -> None:
            await self._follow_move(inputs[place], storage)
            held = self.cache.hold(inputs[place], partial(self._load, inputs[place], storage))
            is_large = inputs[place].size > COPIED_BYTES
            if cached := await (attempt_holds if is_large else holds).enter_async_context(held):
                if is_large and not (in_place and self.makes_mounts):
                    sources[place], lent[place] = None, cached
                else:
                    sources[place] = replace(cached, in_place=is_large)

        async def fetch(neighbours: Source | None) -> Source:
            fetched = await ask([neighbours, *sources[1:]] if neighbours else sources)
            paths[:] = fetched.paths
            for place, cached in lent.items():
                fetched.adler32s[place] = cached.adler32
            self.note_lacking(inputs, sources, fetched)
            await supply(inputs, storage, fetched)
            return Source("", fetched.paths[0], fetched.adler32s[0])

        async with AsyncExitStack() as holds:
            linked = {n for n, source in enumerate(sources) if source and source.in_place}
            cached = {n for n, x in enumerate(inputs) if self.cache.has(x)}
            last = range(len(inputs))[-MAX_INPUTS_PER_TASK:]  # a folder would flood the cache
            shared = {n for n in last if inputs[n].shared}
            await for_each(sorted(cached | (shared - linked)), hold)
            is_a_range = inputs[0].part or inputs[0].member
            if is_a_range or 0 in linked or 0 in lent or (sources[0] and sources[0].path):
                await fetch(None)
            else:
                await self._fetches.get(inputs[0], fetch)
        if lent:
            job.fetched = True
            await _slot(job)  # or else each attempt that fetches ahead would need copies too
            copies = await self._lend(lent, paths, copy)
            for place, private in copies.items():
                attempt_holds.callback(self.copies.take_back, private, handed_back(folder, place))
            sums: list[int | None] = [0] * len(inputs)
            for place in lent.keys() - copies.keys():
                self._reject(inputs[place], lent[place])
                sums[place] = None
            await supply(inputs, storage, Fetched(paths, sums))
        return list(lent)

    async def _first_source(
        self, wanted: Input, storage: StorageClient, in_place: bool
    ) -> Source | None:
        """Return None if the worker's client is to fetch the input. Small ones travel in its
        batches, which need no connection of their own. It alone knows mirrors, and who is silent.
        """
        if wanted.part or not (wanted.size > SMALL_BYTES or wanted.member):
            return None
        source = self.source(wanted, storage, in_place)
        if not wanted.mirrors or self.cache.has(wanted):
            return source
        return source if source.in_place and await storage.original_answers(wanted) else None

    async def _lend(
        self, cached: dict[int, Source], paths: list[str], copy: Ask
    ) -> dict[int, PrivateCopy]:
        """Put private copies at these places, and return the sound ones. The runner makes new
        copies, since the worker's threads would wait for its one interpreter lock.
        """
        copies = {n: x for n in cached if (x := await self.copies.reuse(cached[n], paths[n]))}
        if lacking := {n: source for n, source in cached.items() if n not in copies}:
            sums = (await copy([*map(lacking.get, range(len(paths)))])).adler32s
            made = (n for n in lacking if sums[n] is not None)
            copies |= {n: self.copies.watch(cached[n], paths[n]) for n in made}
        return copies

    async def _follow_move(self, wanted: Input, storage: StorageClient) -> None:
        """Keep using a cached file whose copy has been replaced by one with the same checksum.
        Otherwise every worker would fetch the file again at the same moment.
        """
        is_large = wanted.size > COPIED_BYTES and not wanted.part
        if is_large and (cached := self.cache.of_another_copy(wanted)):
            with suppress(CarouselError):
                if (await storage.find(wanted)).adler32 == cached.adler32:
                    self.cache.accept(wanted, cached)

    def _reject(self, wanted: Input, cached: Source) -> None:
        # It may have rotted, or a site's cleaner may have removed it.
        log.warning("the cache has lost %r, which is fetched again", wanted.path)
        self.cache.reject(wanted, cached)

    async def _load(self, wanted: Input, storage: StorageClient) -> Source:
        # A site's cleaner may have removed an idle worker's empty folder, and those above it.
        (path := next(self._names)).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        try:
            adler32 = await storage.fetch_to(wanted, path, INPUT_PATIENCE_S)
            if wanted.size > COPIED_BYTES:  # of those who mount it, one would hear of a lost write
                await in_thread(partial(writeback.flush, str(path)))
            return Source("", str(path), adler32)
        except BaseException:
            fullness.look(str(path.parent))
            path.unlink(missing_ok=True)
            raise


async def _slot(job: Job) -> None:
    """Return once the attempt has a slot."""
    if job.is_ahead and (tell_runner := job.on_slot):
        has_slot = asyncio.Event()

        def on_slot() -> None:
            tell_runner()
            has_slot.set()

        job.on_slot = on_slot
        await has_slot.wait()


async def supply(inputs: list[Input], storage: StorageClient, fetched: Fetched) -> None:
    """Fetch what a runner lacks, and note the sums in `fetched`. Raises NoResult."""

    async def fetch(place: int) -> None:
        path = Path(fetched.paths[place])
        fetched.adler32s[place] = await storage.fetch_to(inputs[place], path, INPUT_PATIENCE_S)

    await for_each(fetched.lacking, fetch)
