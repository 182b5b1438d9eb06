"""A door that redirects to an address which it has not quoted."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

# A Location, and the request that should follow.
UNQUOTED = [
    (b"/raw/a b?key=a%2Fb%7E|c d", b"/raw/a%20b?key=a%2Fb%7E|c%20d"),
    ("/raw/voilà".encode(), b"/raw/voil%C3%A0"),
    (b"/raw/caf\xe9", b"/raw/caf%E9"),
    (b"/raw/100%.dat", b"/raw/100%25.dat"),
]
# A name, the path that a redirect gives for it, and the path that must then be asked for.
PERCENTS = [
    ("/run%201", b"/run%201", b"/run%25201"),
    ("/a%2541", b"/a%2541?key=%2F", b"/a%252541?key=%2F"),
    ("/é%41", "/é%41".encode(), b"/%C3%A9%2541"),
    ("/50%", b"/50%", b"/50%25"),
    ("/a%41~", b"/a%2541%7E", b"/a%2541%7E"),
    ("/a%41", b"/pool/aA", b"/pool/aA"),
]


@contextlib.asynccontextmanager
async def door(location: bytes, data: bytes) -> AsyncIterator[tuple[str, list[bytes]]]:
    """Its URL, and the targets of the requests that it gets. It redirects the first."""

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        request = await reader.readuntil(b"\r\n\r\n")
        status, body = (b"200 OK", data) if seen else (b"302 Found\r\nLocation: " + location, b"")
        seen.append(request.removeprefix(b"GET ").partition(b" HTTP/1.1")[0])
        head = b"HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: %d" % (status, len(body))
        writer.write(head + b"\r\n\r\n" + body)
        writer.close()

    seen: list[bytes] = []
    async with await asyncio.start_server(answer, "127.0.0.1") as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", seen
