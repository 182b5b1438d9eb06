"""`fetch_new` brings a file of middle size on native threads, as safely as `fetch_to` does."""

import asyncio
import random
import zlib

import msgspec
import pytest

from carousel.errors import Corrupt, NotFound, Unavailable
from carousel.net import native
from carousel.site import init
from carousel.storage import stream_server
from carousel.transfer.call import Call
from carousel.transfer.pipe import Pipe
from tests.support.sites import make_site
from tests.support.storage import flip, input_of, read_of, rig_of

DATA = random.Random(3).randbytes(3_000_003)
WANTED = input_of(1, DATA)


@pytest.fixture(params=["plain", "tls", "open"])
async def rig(tmp_path, monkeypatch, request):
    monkeypatch.setattr("carousel.storage.download_turns.MAX_DOWNLOADS", 2)
    monkeypatch.setattr(stream_server, "SIGN_OF_LIFE_S", 0.001)
    site = make_site(tmp_path / "cluster", storage=2, tls=request.param != "plain")
    networks = ["127.0.0.0/8"] * (request.param == "open")
    site = init.save(
        site.folder, msgspec.structs.replace(site.cluster, open_data_networks=networks)
    )
    async with rig_of(site) as rig:
        await rig.tape.deliver(read_of(1, DATA), DATA)
        yield rig


async def test_files_that_wait_their_turn_come_whole_with_no_thread_of_python(
    rig, tmp_path, monkeypatch
):
    if native.IS_LOADED:
        monkeypatch.setattr(Pipe, "run", lambda *_: pytest.fail("a thread of Python was used"))
    for turn in "ab":  # the second uses the connections of the first
        paths = [tmp_path / f"{turn}{n}" for n in range(8)]
        sums = await asyncio.gather(*(rig.worker.fetch_new(WANTED, path) for path in paths))
        assert sums == [zlib.adler32(DATA)] * 8
        assert all(path.read_bytes() == DATA for path in paths)


async def test_a_bad_byte_condemns_the_copy(rig, tmp_path):
    flip(*rig.buffer_files())
    with pytest.raises(Corrupt):
        await rig.worker.fetch_new(WANTED, tmp_path / "got")


async def test_a_copy_that_is_gone_or_has_another_size_leaves_no_file(rig, tmp_path):
    with pytest.raises(NotFound):
        await rig.worker.fetch_new(input_of(2, DATA), tmp_path / "got")
    with pytest.raises(Unavailable):
        await rig.worker.fetch_new(input_of(1, DATA[1:]), tmp_path / "got")
    assert not (tmp_path / "got").exists()


async def test_a_transfer_that_breaks_is_made_again(rig, tmp_path, monkeypatch):
    def cut_once(call, reply):
        monkeypatch.setattr(Call, "_accept", accept)
        call.pipe.line.shut()
        cuts.append(reply)
        return accept(call, msgspec.structs.replace(reply, size=reply.size + 1))

    cuts, accept = [], Call._accept
    monkeypatch.setattr(Call, "_accept", cut_once)
    await rig.worker.fetch_new(WANTED, tmp_path / "got", patience_s=60)
    assert cuts and (tmp_path / "got").read_bytes() == DATA


async def test_an_error_of_the_callers_disk_is_not_put_down_to_the_node(rig, tmp_path):
    with pytest.raises(FileNotFoundError):
        await rig.worker.fetch_new(WANTED, tmp_path / "no/such", patience_s=60)
