"""A shepherd tries each transfer once, and the worker's own client does what is then left."""

import hashlib
import socket
from multiprocessing.connection import wait

import pytest
from msgspec.structs import replace

from carousel.protocol.storage import Directory
from tests.support.pilot import CONTENT
from tests.support.sites import until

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
