import asyncio
import contextlib
import socket

import uvloop
from aiohttp import web

from carousel.net import accept_queue, http


async def test_the_newest_caller_goes_first_and_those_who_left_are_passed_over():
    door, admitted, all_in = accept_queue.listen("127.0.0.1", 0), [], asyncio.Event()

    async def admit(connection: socket.socket) -> None:
        admitted.append(connection.recv(1)[0])
        if admitted[-1] == 0:
            all_in.set()

    with contextlib.ExitStack() as stack:
        for number in range(200):
            caller = stack.enter_context(socket.create_connection(door.getsockname()))
            caller.sendall(bytes([number]))
            if number % 2:
                caller.close()
        async with accept_queue.admitting(door, admit), asyncio.timeout(60):
            await all_in.wait()
    assert admitted == list(range(198, -1, -2))


def test_a_coordinator_answers_a_caller_behind_a_crowd_within_a_few_turns(site):
    async def turns_to_answer(crowd: int) -> int:
        node, turns = site.coordinator("c1"), 0
        async with http.serve(web.Application(), site, node), contextlib.AsyncExitStack() as stack:
            for _ in range(crowd):
                socket.create_connection((node.host, node.port)).close()
            caller = stack.enter_context(socket.create_connection((node.host, node.port)))
            caller.sendall(b"GET / HTTP/1.0\r\n\r\n")
            caller.setblocking(False)
            while True:
                with contextlib.suppress(BlockingIOError):
                    assert caller.recv(4) == b"HTTP"
                    return turns
                turns += 1
                await asyncio.sleep(0)

    assert uvloop.run(turns_to_answer(200)) < 50  # a node's own loop: asyncio's accepts otherwise
