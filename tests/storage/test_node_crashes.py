"""A storage node's process, killed again and again under load."""

import asyncio
import contextlib
import itertools
import random

from carousel.errors import CarouselError
from carousel.protocol import storage as m
from carousel.site.local import CAROUSEL
from tests.support.sites import make_site, running, until
from tests.support.storage import input_of, read_of, rig_of

SHARE_BYTES = 3_000_000
KILLS = 3
LANES = 6


def content(number: int) -> bytes:
    draw = random.Random(number)
    return draw.randbytes(draw.choice([100, 30_000, 400_000]))


@contextlib.asynccontextmanager
async def killed_afterwards(rig):
    await until(lambda: rig.peer("s1") is None)
    process = await asyncio.create_subprocess_exec(
        *CAROUSEL, "storage", "s1", "--cluster", rig.site.folder
    )
    try:
        await until(lambda: rig.peer("s1"))
        yield
    finally:
        process.kill()
        await process.wait()


async def test_what_was_acknowledged_survives_and_the_books_match_the_disk(tmp_path):
    numbers, staged, stored = itertools.count(1), set(), []

    async def lane() -> None:
        for number in numbers:
            data = content(number)
            with contextlib.suppress(CarouselError):
                await rig.tape.deliver(read_of(number, data), data)
                staged.add(number)
            if len(staged) > LANES * 2:
                staged.remove(oldest := min(staged))
                rig.send(m.Delete([oldest]))
            await rig.worker.store(m.OutputKey(0, number, number), "out", data)
            stored.append(number)

    async def load() -> None:
        await asyncio.gather(*(lane() for _ in range(LANES)))

    async def check() -> None:
        listed = set(rig.listed())
        assert staged <= listed and not rig.hello().arriving
        on_disk = sum(path.stat().st_size for path in rig.buffer_files())
        assert (await rig.barrier()).buffer_bytes == on_disk <= SHARE_BYTES
        for number in listed:
            assert await rig.worker.fetch(input_of(number, content(number))) == content(number)
        keys = [m.OutputKey(0, number, number) for number in stored]
        assert not (await rig.ask(lambda token: m.CheckOutputs(token, keys, deep=True))).missing
        staged.update(listed)

    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        await rig.stop("s1")
        for kill in range(1, KILLS + 1):
            async with contextlib.AsyncExitStack() as outlives_the_node, killed_afterwards(rig):
                await check()
                rig.send(m.SetShare(SHARE_BYTES))
                await outlives_the_node.enter_async_context(running(load()))
                await until(lambda kill=kill: len(stored) >= 100 * kill)
        async with killed_afterwards(rig):
            await check()
