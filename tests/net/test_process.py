"""What every node's process and event loop must do, so that it cannot end unexplained."""

import asyncio
import socket
import subprocess
import sys

import uvloop

ABORTS = """
import os, resource
from carousel.net import process

async def main():
    os.abort()

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
process.run("s1", main())
"""


def test_a_node_that_native_code_aborts_says_where_it_was():
    ended = subprocess.run([sys.executable, "-c", ABORTS], capture_output=True, text=True)
    assert "Aborted" in ended.stderr and "in main" in ended.stderr


def test_a_cancelled_dial_leaves_no_descriptor_to_be_closed_twice():
    """By then it may be a file that a thread has opened, or a socket that the loop watches."""

    async def dial_and_give_up(connection: socket.socket) -> None:
        dial = asyncio.get_running_loop().create_connection(asyncio.Protocol, sock=connection)
        task = asyncio.create_task(dial)
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])

    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as connection,
    ):
        uvloop.run(dial_and_give_up(connection))
        assert connection.fileno() == -1
