"""Native threads and Python's take a transfer's steps alike."""

import asyncio
import errno
import os
import random
import socket
import subprocess
import sys
import zlib
from contextlib import closing

import pytest

from carousel.errors import BadInput, Corrupt
from carousel.net import security, steps, transfer_pool
from carousel.net.line import FRAME_LENGTH, Broken, Line, Tls
from tests.support.sites import make_site, until

DATA = random.Random(5).randbytes(1_300_001)
length = FRAME_LENGTH.pack


@pytest.fixture(params=["native", "python"])
async def run(request, monkeypatch):
    if request.param == "python":
        monkeypatch.setattr(transfer_pool, "NATIVE", False)
    elif not transfer_pool.NATIVE:
        pytest.skip("the native module is not installed")
    return transfer_pool.TransferPool().run


@pytest.fixture(params=["tls", "plain"])
async def ends(request, tmp_path, run):
    serving = calling = None
    if request.param == "tls":
        files = security.node_files(make_site(tmp_path / "cluster", tls=True), "s1")
        serving, calling = Tls.server(files.certificate, files.key), Tls.client(files.authority)

    def dial():
        (line := Line.dial(*door.getsockname(), calling, 30)).sendall(b"?")
        return line

    with socket.create_server(("127.0.0.1", 0)) as door:
        dialling = asyncio.get_running_loop().run_in_executor(None, dial)
        with closing(Line.accept(door.accept()[0], serving)) as near:
            assert (await run(near, steps.read(memoryview(bytearray(9))))).size == 1
            with closing(await dialling) as far:
                yield near, far


@pytest.mark.parametrize("adler32", [zlib.adler32(b"<head" + DATA[7:]), 5])
async def test_a_file_gets_its_name_only_with_the_right_checksum(run, ends, tmp_path, adler32):
    sent, part, whole = (tmp_path / name for name in ("sent", "part", "whole"))
    sent.write_bytes(DATA)
    size, descriptors = len(DATA) - 2, len(os.listdir("/proc/self/fd"))
    send = steps.open_file(str(sent), len(DATA)), steps.send_file(b"head", 7, len(DATA) - 7)
    receive = steps.create(str(part), size), steps.pour(b"<", size), steps.sync()
    gone, came = await asyncio.gather(
        run(ends[0], *send), run(ends[1], *receive, steps.rename(str(whole), adler32))
    )
    is_right = adler32 != 5
    assert (gone.error, came.steps_done, whole.exists()) == (None, 3 + is_right, is_right)
    assert (whole if is_right else part).read_bytes() == b"<head" + DATA[7:]
    assert len(os.listdir("/proc/self/fd")) <= descriptors


async def test_a_files_trouble_is_not_blamed_on_the_line(run, ends, tmp_path):
    (path := tmp_path / "file").write_bytes(b"short")
    for error, transfer in [
        (FileNotFoundError, [steps.open_file(f"{path}.gone")]),
        (FileExistsError, [steps.create(str(path), 1)]),
        (steps.Mismatch, [steps.open_file(str(path), 6)]),
        (steps.Mismatch, [steps.open_file(str(path)), steps.send_file(b"", 0, 6)]),
    ]:
        outcome = await run(ends[0], *transfer, steps.send(b"never"))
        assert (type(outcome.error), outcome.steps_done) == (error, len(transfer) - 1)
    synced = await run(ends[0], steps.open_file(os.devnull), steps.sync())
    assert synced.error.errno == errno.EINVAL


@pytest.mark.parametrize(
    ("end", "error"),
    [(length(0), None), (length(1) + b"!", Corrupt), (length(-1), BadInput), (b"", Broken)],
)
async def test_no_piece_gets_past_the_declared_size(run, ends, tmp_path, end, error):
    path, body = tmp_path / "file", length(9) + DATA[:9] + length(len(DATA) - 9) + DATA[9:] + end
    pieces = steps.pieces(len(DATA))
    coming = asyncio.create_task(run(ends[0], steps.create(str(path), 1), pieces))
    await run(ends[1], steps.send(body))
    ends[1].shut(socket.SHUT_WR)
    came = await coming
    assert isinstance(came.error, error or type(None)) and path.read_bytes() == DATA
    assert error or came.size == len(DATA)


async def test_a_frame_is_read_only_if_it_fits_and_silence_ends_the_wait(run, ends):
    (near, far), space = ends, memoryview(bytearray(11))
    far.sendall(length(3) + b"abc" + length(4) + length(-1))
    assert (await run(near, steps.frame(space, if_soon=True))).size == 11 and space[8:] == b"abc"
    assert [(await run(near, steps.frame(space))).size for _ in range(2)] == [8, 8]
    near.settimeout(0.05)
    assert (await run(near, steps.frame(space, if_soon=True)))[:3] == (1, None, 0)
    assert "nothing moved" in str((await run(near, steps.frame(space))).error)


async def test_a_cancelled_transfer_has_ended_when_its_caller_goes_on(run, ends, tmp_path):
    path = tmp_path / "file"
    coming = asyncio.create_task(run(ends[0], steps.create(str(path), 9), steps.pour(b"", 9)))
    await until(path.exists)
    coming.cancel()
    await asyncio.wait([coming])
    opened = [os.path.realpath(entry) for entry in os.scandir("/proc/self/fd")]
    assert coming.cancelled() and str(path) not in opened


AT_EXIT = """
import asyncio, atexit, socket
loop = asyncio.new_event_loop()
atexit.register(lambda: print(loop.run_until_complete(asyncio.wait_for(send(), 20)).error))

from carousel.net import steps, transfer_pool
from carousel.net.line import Line

async def make():
    return transfer_pool.TransferPool()

async def send():
    return await pool.run(line, steps.send(b"late"))

door = socket.create_server(("127.0.0.1", 0))
line, pool = Line.dial(*door.getsockname(), None, 30), loop.run_until_complete(make())
"""


def test_an_exit_handler_can_wait_for_a_transfer():
    done = subprocess.run([sys.executable, "-c", AT_EXIT], capture_output=True, timeout=60)
    assert (done.stdout, done.stderr) == (b"None\n", b"")
