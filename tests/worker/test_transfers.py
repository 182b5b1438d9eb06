"""A runner tries each transfer once, and the worker's own client does what is then left."""

import hashlib
import socket
import tempfile
from multiprocessing.connection import wait

import pytest
from msgspec.structs import replace

from carousel.protocol.storage import Directory
from carousel.protocol.worker import Assign
from tests.support.payloads import attempt
from tests.support.pilot import CONTENT
from tests.support.sites import until
from tests.support.sources import Tape
from tests.support.storage import input_of, read_of

SILENT = {"silent": True, "writable": False, "accepting": False}


async def whole_results(pilot, count, size_bytes):
    await until(lambda: len(pilot.told("results") + pilot.told("ended")) == count, 60)
    assert not pilot.told("ended")
    for result in (results := pilot.told("results")):
        assert result.sha256 == hashlib.sha256(CONTENT[:size_bytes]).digest()
        assert len({receipt.node for receipt in result.receipts}) == 2
    return results


@pytest.mark.parametrize("flags", [["--slots", "4"]])
async def test_a_busy_workers_outputs_pass_a_node_that_refuses_them(pilot):
    *sound, last = sorted(pilot.directory.nodes, key=lambda node: node.name)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed.getsockname()[1]}"
        pilot.send(Directory([*sound, replace(last, url=url)]))
        pilot.assign("head", "-c", "1000", "{input}", ">", "x", count=200)
        await whole_results(pilot, 200, 1_000)


async def test_an_output_on_its_way_to_a_node_that_falls_silent_goes_elsewhere(pilot):
    first, second, last = sorted(pilot.directory.nodes, key=lambda node: node.name)
    with socket.create_server(("127.0.0.1", 0)) as mute:
        last = replace(last, url=f"http://127.0.0.1:{mute.getsockname()[1]}")
        pilot.send(Directory([first, last]))
        pilot.assign("cat", "{input}", ">", "x")
        await until(lambda: wait([mute], 0))
        pilot.send(Directory([first, second, replace(last, **SILENT)]))
        await until(lambda: pilot.told("results"), 15)
        (result,) = await whole_results(pilot, 1, len(CONTENT))
    assert last.name not in {receipt.node for receipt in result.receipts}


@pytest.fixture
def memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield name


class TestScratchInMemory:
    @pytest.fixture
    def flags(self, memory):
        return ["--scratch", memory]

    async def test_writing_a_large_input_adds_nothing_to_the_tasks_peak_memory(self, site, pilot):
        data = CONTENT * 300
        async with Tape(site, "node") as tape:
            await tape.deliver(read_of(2, data), data)
        pilot.assign("head", "-c1", "{input}", ">", "x")
        await whole_results(pilot, 1, 1)
        pilot.send(Assign([attempt(2, replace(input_of(2, data), path="/raw/b"))]))
        small, large = await whole_results(pilot, 2, 1)
        assert large.peak_kib < small.peak_kib + 16_000
