"""A follower passes a request or a link on to the leader, for a caller that cannot reach it.

Each goes on with its caller's token, and a link keeps a connection of its own. So the leader treats
it as any other.
"""

from contextlib import suppress

import aiohttp
from aiohttp import WSMsgType, web
from yarl import URL

from carousel.common.waits import first
from carousel.net import http, wire
from carousel.protocol.people import CALL_HEADER, REASON_HEADER

_REQUEST_HEADERS = ("Authorization", REASON_HEADER, CALL_HEADER, "Content-Type", "Content-Length")
_RESPONSE_HEADERS = ("Content-Type", "Content-Length", wire.LEADER_HEADER)
_NO_TIMEOUT = aiohttp.ClientTimeout(sock_connect=http.CONNECT_TIMEOUT_S)

_Socket = web.WebSocketResponse | aiohttp.ClientWebSocketResponse[bool]


async def forward(
    session: aiohttp.ClientSession, request: web.Request, leader: str, headers: dict[str, str]
) -> web.StreamResponse:
    """`leader` is its URL, and `headers` are added to the request."""
    url = URL(leader + request.rel_url.raw_path_qs.removeprefix(wire.THROUGH), encoded=True)
    headers = {n: request.headers[n] for n in _REQUEST_HEADERS if n in request.headers} | headers
    near = http.WebSocket(max_msg_size=wire.MAX_FRAME_BYTES, compress=False)
    try:
        if near.can_prepare(request):
            return await _link(session, request, near, url, headers)
        body = request.content if request.body_exists else None
        async with session.request(
            request.method, url, headers=headers, data=body, timeout=_NO_TIMEOUT
        ) as reply:
            kept = {n: reply.headers[n] for n in _RESPONSE_HEADERS if n in reply.headers}
            answer = web.StreamResponse(status=reply.status, headers=kept)
            await answer.prepare(request)
            async for chunk in reply.content.iter_any():
                await answer.write(chunk)
            return answer
    except http.UNREACHABLE as error:
        raise http.explain(leader, error) from None


async def _link(
    session: aiohttp.ClientSession,
    request: web.Request,
    near: web.WebSocketResponse,
    url: URL,
    headers: dict[str, str],
) -> web.WebSocketResponse:
    timeout = aiohttp.ClientWSTimeout(ws_close=wire.TICK_S)
    async with session.ws_connect(
        url, headers=headers, max_msg_size=wire.MAX_FRAME_BYTES, timeout=timeout
    ) as far:
        try:
            await near.prepare(request)
            await first(_pour(near, far), _pour(far, near))
        finally:
            if request.transport:
                request.transport.close()
    return near


async def _pour(source: _Socket, sink: _Socket) -> None:
    with suppress(OSError):
        async for frame in source:
            if frame.type is WSMsgType.BINARY:
                await sink.send_bytes(frame.data)
            elif frame.type is WSMsgType.TEXT:
                await sink.send_str(frame.data)
            else:
                return
