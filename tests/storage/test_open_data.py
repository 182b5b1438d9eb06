"""The open data channel, with a relay between the ends that watches and changes the bytes."""

import asyncio
import contextlib
import random
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from carousel.common.streams import CACHED_BYTES as FRAME_BYTES
from carousel.config import LibraryConfig
from carousel.errors import BadInput, Unavailable
from carousel.net import open_data
from carousel.protocol.storage import OutputKey
from carousel.site import init
from carousel.tape.simulator import cartridge, server
from carousel.transfer import ranges
from carousel.transfer.call import Call
from carousel.transfer.survey import survey_of_bytes
from carousel.transfer.wire import SourceBroke
from tests.support.sites import make_site
from tests.support.storage import input_of, read_of, rig_of

DATA = random.Random(3).randbytes(5_000_003)
TAGGED_BYTES = FRAME_BYTES + 16
KEY = OutputKey(0, 1, 1)


class Relay:
    """It keeps what has passed, and has `change` alter the first two frames of DATA."""

    def __init__(self) -> None:
        self.seen = bytearray()
        self.change: Callable[[bytes], bytes] = bytes

    @contextlib.asynccontextmanager
    async def to(self, url: str):
        async def serve(*near):
            far = await asyncio.open_connection("127.0.0.1", int(url.rpartition(":")[2]))
            await asyncio.gather(self._pass(near[0], far[1]), self._pass(far[0], near[1]))

        with contextlib.closing(await asyncio.start_server(serve, "127.0.0.1", 0)) as door:
            yield f"https://127.0.0.1:{door.sockets[0].getsockname()[1]}"

    async def _pass(self, reader, writer) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while data := await reader.read(1 << 16):
                if (start := data.find(DATA[:16])) >= 0:
                    frames = data[start:]
                    frames += await reader.readexactly(2 * TAGGED_BYTES - len(frames))
                    data = data[:start] + self.change(frames)
                self.seen += data
                writer.write(data)
                await writer.drain()


def open_site(tmp_path, network="127.0.0.0/8", tls=True):
    site = make_site(tmp_path / "cluster", storage=2, tls=tls)
    return init.save(site.folder, replace(site.cluster, open_data_networks=[network]))


@contextlib.asynccontextmanager
async def ways(tmp_path, network="127.0.0.0/8"):
    """Give the relay, and for each hop a call that moves DATA through it and returns what came."""
    site, relay, copies = open_site(tmp_path, network), Relay(), iter(range(2, 99))
    config: LibraryConfig = site.cluster.tape
    (shelf := site.folder / config.path).mkdir(exist_ok=True)
    index = cartridge.Index(["/a"], [0], [len(DATA)], [len(DATA)])
    index.adler32s = [read_of(1, DATA).adler32]
    cartridge.write(cartridge.Shelf(shelf).path("T1"), index, [DATA], cartridge.HEADER)

    async def stage(url=None):
        copy = next(copies) if url is None else 1
        source = library.source(url or to_library, "T1", "/a", None)
        await rig.tape.pull(read_of(copy, DATA), source)
        return next(it for it in rig.buffer_files() if it.name.startswith(f"{copy}-")).read_bytes()

    async def fetch():
        await rig.worker.fetch_to(input_of(1, DATA), tmp_path / "in")
        return (tmp_path / "in").read_bytes()

    async def store(body):
        put = survey_of_bytes("out", DATA).request(KEY)
        await rig.worker._stream("s1", lambda call: Call.upload(call, put, body))
        return b"".join([piece async for piece in rig.operator.read_output(KEY, "s1")])

    (tmp_path / "out").write_bytes(DATA)
    async with (
        rig_of(site) as rig,
        server.servers(site, config) as library,
        relay.to(library.urls[0]) as to_library,
        relay.to(rig.worker.url_of("s1")) as to_node,
    ):
        await stage(library.urls[0])
        rig.worker._urls["s1"] = to_node
        yield relay, {
            "stage": stage,
            "fetch": fetch,
            "fetch into memory": lambda: rig.worker.fetch(input_of(1, DATA)),
            "store": lambda: store([tmp_path / "out"]),
            "store from memory": lambda: store(DATA),
        }  # fmt: skip


def keep_adler32(frames: bytes) -> bytes:
    """Add 1, -2 and 1 to three bytes in a row, which no Adler-32 notices."""
    changed = bytearray(frames)
    at = next(n for n in range(100, 999) if all(2 <= byte < 255 for byte in frames[n : n + 3]))
    changed[at : at + 3] = frames[at] + 1, frames[at + 1] - 2, frames[at + 2] + 1
    return bytes(changed)


@pytest.mark.parametrize(("network", "is_open"), [("127.0.0.0/8", True), ("10.0.0.0/8", False)])
async def test_bytes_go_in_the_clear_only_in_a_listed_network(
    tmp_path, monkeypatch, network, is_open
):
    monkeypatch.setattr(ranges, "LEAST_RANGE_BYTES", 2 << 20)
    async with ways(tmp_path, network) as (relay, moves):
        for name, move in [*moves.items()] * 2:  # the second time on kept connections
            relay.seen.clear()
            assert (await move() == DATA, DATA[:1_000] in relay.seen) == (True, is_open), name


async def test_a_client_that_lacks_the_package_stays_inside_tls(tmp_path, monkeypatch):
    async with ways(tmp_path) as (relay, moves):
        monkeypatch.setattr(open_data, "IS_INSTALLED", False)
        assert await moves["fetch"]() == DATA and DATA[:1_000] not in relay.seen


@pytest.mark.parametrize("how", ["changed", "repeated", "swapped", "from an earlier transfer"])
async def test_no_changed_or_replayed_frame_is_taken_or_written(tmp_path, how):
    earlier = []
    changes = {
        "changed": keep_adler32,
        "repeated": lambda frames: frames[:TAGGED_BYTES] * 2,
        "swapped": lambda frames: frames[TAGGED_BYTES:] + frames[:TAGGED_BYTES],
        "from an earlier transfer": lambda _: earlier[0],
    }
    async with ways(tmp_path) as (relay, moves):
        relay.change = lambda frames: earlier.append(frames) or frames
        assert await moves["fetch"]() == DATA
        (tmp_path / "in").unlink()
        relay.change = changes[how]
        for move in moves.values():
            with pytest.raises((Unavailable, SourceBroke)):
                await move()
        sound_bytes = FRAME_BYTES * (how == "repeated")
        assert (tmp_path / "in").read_bytes() == DATA[:sound_bytes].ljust(len(DATA), b"\0")
        relay.change = bytes
        assert [await move() == DATA for move in moves.values()] == [True] * len(moves)


def test_a_setting_that_cannot_work_is_refused(tmp_path, monkeypatch):
    with pytest.raises(BadInput, match="give networks such as"):
        open_site(tmp_path / "a", "lan")
    with pytest.raises(BadInput, match="needs `tls = true`"):
        open_site(tmp_path / "b", tls=False)
    monkeypatch.setattr(open_data, "IS_INSTALLED", False)
    with pytest.raises(BadInput, match="pip install"):
        open_data.TrustedNetworks(["10.0.0.0/8"])
