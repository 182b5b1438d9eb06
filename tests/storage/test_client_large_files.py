"""Large inputs come in several ranges, and into large pages where the disk is memory."""

import os
import random
import tempfile
import zlib
from pathlib import Path

import msgspec
import pytest

from carousel.common import pages, streams
from carousel.errors import Corrupt, Unavailable
from carousel.net import line
from tests.support.sites import make_site
from tests.support.storage import flip, input_of, read_of, rig_of

PAGE = pages.PAGE_BYTES
DATA = random.Random(3).randbytes(7 * PAGE + 12_345)


@pytest.fixture
def memory(monkeypatch):
    monkeypatch.setattr(pages, "WINDOW_BYTES", 2 * PAGE)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield Path(name)


@pytest.fixture(params=[False, True], ids=["plain", "tls"])
async def rig(tmp_path, monkeypatch, request):
    monkeypatch.setattr("carousel.transfer.ranges.LEAST_RANGE_BYTES", PAGE)
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=request.param)) as rig:
        await rig.tape.deliver(read_of(1, DATA), DATA)
        yield rig


@pytest.mark.parametrize("old_bytes", [0, 3 * PAGE + 1, 9 * PAGE])
async def test_nothing_is_left_of_the_file_that_an_input_is_written_over(rig, memory, old_bytes):
    for path in (memory / "input", memory / "copy"):
        path.write_bytes(b"\xff" * old_bytes)
    assert await rig.worker.fetch_to(input_of(1, DATA), memory / "input") == zlib.adler32(DATA)
    assert streams.copy_over(memory / "input", memory / "copy") == (len(DATA), zlib.adler32(DATA))
    assert (memory / "input").read_bytes() == (memory / "copy").read_bytes() == DATA


@pytest.mark.parametrize("old_bytes", [0, 3 * PAGE + 1, 9 * PAGE])
async def test_an_input_is_put_straight_into_pages_that_are_unmapped_afterwards(
    rig, memory, monkeypatch, old_bytes
):
    given, address = [], pages.Runway.address
    monkeypatch.setattr("carousel.transfer.ranges.LEAST_RANGE_BYTES", len(DATA))
    monkeypatch.setattr(line, "SLICE_BYTES", PAGE)
    monkeypatch.setattr(pages.Runway, "address", lambda *a: given.append(address(*a)) or given[-1])
    (memory / "input").write_bytes(b"\xff" * old_bytes)
    await rig.worker.fetch_to(input_of(1, DATA), memory / "input")
    assert (memory / "input").read_bytes() == DATA
    assert str(memory) not in Path("/proc/self/maps").read_text()
    assert any(given) or not old_bytes  # new pages take a kernel that makes large ones


async def test_a_bad_byte_in_one_range_condemns_the_copy(rig, memory):
    flip(*rig.buffer_files())
    with pytest.raises(Corrupt):
        await rig.worker.fetch_to(input_of(1, DATA), memory / "input")


@pytest.mark.parametrize("off_by", [-1, 1, 20 * PAGE])
async def test_a_copy_of_another_size_is_not_taken(rig, memory, off_by):
    wanted = msgspec.structs.replace(input_of(1, DATA), size=len(DATA) + off_by)
    with pytest.raises(Unavailable):
        await rig.worker.fetch_to(wanted, memory / "input")


@pytest.mark.parametrize("seed", range(8))
def test_large_pages_stay_within_the_range_that_they_are_laid_for(memory, seed):
    draw = random.Random(seed)
    start, end = sorted(draw.randrange(len(DATA)) for _ in range(2))
    with open(memory / "file", "x+b", buffering=0) as file:
        file.write(DATA[:start])
        pages.Runway(file.fileno(), end - start).reach(len(DATA))
        facts = os.fstat(file.fileno())
        assert facts.st_size <= end
        assert facts.st_blocks * 512 <= end + os.sysconf("SC_PAGE_SIZE")
        file.write(DATA[start:end])
    assert (memory / "file").read_bytes() == DATA[:end]


@pytest.mark.parametrize("cut", [0, 1, 65_521, PAGE, len(DATA)])
def test_checksums_of_two_pieces_join(cut):
    first, second = zlib.adler32(DATA[:cut]), zlib.adler32(DATA[cut:])
    assert streams.joined_adler32(first, second, len(DATA) - cut) == zlib.adler32(DATA)
