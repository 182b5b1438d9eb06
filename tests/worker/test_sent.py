"""A worker fetches sent files from the coordinators, and caches them."""

import asyncio
import hashlib
import os
import sys

import pytest
from aiohttp import web

from carousel.consensus.blobs import BlobStore
from carousel.coordinator import api
from carousel.coordinator import sent as serving
from carousel.net import http
from carousel.protocol import attachments
from carousel.protocol.commands import Sent
from carousel.protocol.shell import FUNCTION
from carousel.worker import sent as fetching
from carousel.worker.outcomes import NoResult
from tests.support.sites import make_site


class Rig:
    """Only the last of the coordinators is up."""

    def __init__(self, folder):
        self.folder, self.site = folder, make_site(folder / "site")
        self.blobs, self.asked, self.attempts = BlobStore(folder / "blobs"), 0, 0
        self.counter = serving.Counter(self.blobs)

    async def handle(self, request):
        self.asked += 1
        return await self.counter.handle(request)

    async def store(self, blob):
        (path := self.blobs.scratch()).write_bytes(blob)
        await self.blobs.publish(path)
        return Sent(sha256=hashlib.sha256(blob).hexdigest(), size=len(blob))

    async def send(self, data):
        (self.folder / "cuts").write_bytes(data)
        return await self.store(attachments.pack(self.folder / "cuts"))

    def worker(self, name):
        (self.folder / name).mkdir()
        return fetching.SentFiles(self.site, self.folder / name)

    async def read(self, worker, sent):
        self.attempts += 1
        (attempt := self.folder / f"attempt-{self.attempts}").mkdir()
        await worker.lay_out({"cuts": sent}, attempt / "sent")
        return (attempt / "sent/cuts").read_bytes()


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(serving, "AT_ONCE", 1)
    monkeypatch.setattr(serving, "MOST_WAITING", 1)
    rig = Rig(tmp_path)
    app = http.application(rig.site, api.roles_for)
    app.add_routes([web.get(attachments.PATH + "/{sha256}", rig.handle)])
    async with http.serve(app, rig.site, rig.site.cluster.coordinator[-1]):
        yield rig


async def test_a_file_is_fetched_once_unless_its_cached_copy_goes_bad(rig):
    sent, worker = await rig.send(data := b"50" * 300_000), rig.worker("w")
    assert await asyncio.gather(*(rig.read(worker, sent) for _ in range(4))) == [data] * 4
    assert rig.asked == 1
    (cached,) = (rig.folder / "w").iterdir()
    cached.write_bytes(cached.read_bytes().replace(b"50", b"99"))
    assert await rig.read(worker, sent) == data


async def test_workers_that_a_busy_coordinator_turns_away_come_back(rig, monkeypatch):
    monkeypatch.setattr(serving, "BYTES_PER_S", 50 * serving.CHUNK_BYTES)
    sent = await rig.send(b"x")
    reads = (rig.read(rig.worker(f"w{number}"), sent) for number in range(6))
    assert await asyncio.gather(*reads) == [b"x"] * 6
    assert rig.asked > 6


async def test_neither_a_damaged_attachment_nor_another_blob_reaches_a_task(rig, monkeypatch):
    monkeypatch.setattr(fetching, "PATIENCE_S", 0.05)
    damaged, other = await rig.send(b"50"), await rig.store(b"an inventory")
    path = rig.blobs.path(damaged.sha256)
    path.write_bytes(path.read_bytes().replace(b"50", b"99"))
    for sent in (damaged, other):
        with pytest.raises(NoResult) as raised:
            await rig.read(rig.worker(sent.sha256), sent)
        assert raised.value.outcome == "returned"


# It says what its card was, as the call began, and then does what its input says.
RECO = """
import os
from pathlib import Path
card = Path(os.environ["CAROUSEL_SENT"], "card")
{on_import}
def run(task):
    (task.output / "x").write_text(f"{{os.getpid()}} {{card.read_text()}}")
    exec(task.input.read_text())
"""


@pytest.fixture
def call(rig, bench, tmp_path):
    bench.runner._sent = rig.worker("w")

    async def calling(code, on_import="", **fields):
        sent = {"card": await rig.send(b"run=@@")}
        sent["reco.py"] = await rig.send(RECO.format(on_import=on_import).encode())
        inputs, env = (
            [bench.storage.stage(code.encode())],
            {"PATH": os.path.dirname(sys.executable)},
        )
        made = await bench.run(FUNCTION, "reco:run", inputs=inputs, env=env, sent=sent, **fields)
        return made["x"].decode().split()

    return calling


@pytest.mark.parametrize("edit", ["card.write_text('run=01')", "card.unlink()"])
async def test_a_function_never_gets_a_sent_file_that_an_earlier_call_has_changed(call, edit):
    said = [await call(code) for code in ("pass", edit, "pass", "pass")]
    assert [card for _, card in said] == ["run=@@"] * 4
    assert said[0] == said[1] != said[2] == said[3]


async def test_an_import_may_change_a_sent_file_but_no_later_import_sees_that(call):
    edit = "card.write_text(card.read_text() + '+')"
    assert (first := await call("pass", edit)) == await call("pass", edit)
    with pytest.raises(NoResult) as raised:
        await call("pass", edit, tries=1)  # which needs a new process
    assert raised.value.outcome == "returned"
    assert (await call("pass", edit, tries=1))[1] == first[1] == "run=@@+"
