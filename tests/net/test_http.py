"""Tokens, roles, limits and TLS, on a small server of the same make as the real ones."""

import asyncio
import socket
from contextlib import asynccontextmanager

import aiohttp
import pytest
from aiohttp import web

from carousel import errors
from carousel.config import Listener
from carousel.net import acks, http, ports, security
from tests.support.sites import make_site


@asynccontextmanager
async def server(site):
    async def echo(request):
        await request.read()
        return web.Response(text=request.get(http.ROLE, "anyone"))

    async def rows(request):
        return web.json_response(["row"] * 1_000)

    async def refuse(request):
        raise errors.NoRoom("full")

    async def break_off(request):
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(b"the first half")
        raise errors.Corrupt("the second half")

    def roles_for(request):
        return http.PUBLIC if request.path == "/open" else ("operator", "viewer")

    app = http.application(site, roles_for, lambda _, token: security.Identity("viewer", token))
    app.add_routes([web.route("*", path, echo) for path in ("/", "/open")])
    app.add_routes(
        [web.get("/refuse", refuse), web.get("/half", break_off), web.get("/rows", rows)]
    )
    async with http.serve(app, site, site.coordinator("c1")):
        yield site.url(site.coordinator("c1"))


async def call(session, url, method="GET", **options):
    async with session.request(method, url, **options) as response:
        await http.check(response)
        return await response.text()


async def test_only_the_allowed_roles_get_in(site):
    async with server(site) as url:
        for role in ("operator", "viewer"):
            async with http.session(site, role) as session:
                assert await call(session, url) == role
        for role in ("worker", "node"):
            async with http.session(site, role) as session:
                with pytest.raises(errors.Forbidden, match=f"the {role} token may not"):
                    await call(session, url)


async def test_a_missing_or_wrong_token_or_its_digest_is_refused(site):
    digest = security.digest_path(site, "operator").read_text().strip()
    async with server(site) as url, aiohttp.ClientSession() as session:
        assert await call(session, f"{url}/open") == "anyone"
        for offer in ("", "Bearer ", "Bearer é", f"Bearer {digest}"):
            with pytest.raises(errors.Forbidden):
                await call(session, url, headers={"Authorization": offer})


async def test_errors_keep_their_type_and_a_broken_stream_is_no_success(site):
    async with server(site) as url, http.session(site, "operator") as session:
        with pytest.raises(errors.NoRoom, match="full"):
            await call(session, f"{url}/refuse")
        with pytest.raises(errors.NotFound):
            await call(session, f"{url}/nowhere")
        with pytest.raises(errors.VersionMismatch, match="the caller 0"):
            await call(session, url, headers={http.PROTOCOL_HEADER: "0"})
        with pytest.raises(aiohttp.ClientError):
            await call(session, f"{url}/half")


@pytest.mark.parametrize("accepted", ["gzip", "deflate, gzip", "gzip;q=0", ""])
async def test_a_large_json_answer_is_compressed_for_a_caller_that_allows_it(site, accepted):
    async with server(site) as url, http.session(site, "viewer") as session:
        answer = await session.get(f"{url}/rows", headers={"Accept-Encoding": accepted})
        assert await answer.json() == ["row"] * 1_000
    assert (answer.content_length < 1_000) == accepted.endswith("gzip")


async def test_requests_past_the_limits_are_refused(site, monkeypatch):
    monkeypatch.setattr(http, "MAX_BODY_BYTES", 1_000)
    monkeypatch.setattr(http, "VIEWER_REQUESTS_PER_S", 1)
    async with server(site) as url, http.session(site, "viewer") as session:
        with pytest.raises(errors.TooLarge):
            await call(session, url, "POST", data=bytes(2_000))
        with pytest.raises(errors.TooFast):
            for _ in range(50):
                await call(session, url)


async def test_tls_refuses_plain_callers_and_other_authorities(tmp_path):
    site, other = (make_site(tmp_path / name, tls=True) for name in ("ours", "other"))
    async with server(site) as url:
        async with http.session(site, "viewer") as session:
            assert await call(session, url) == "viewer"
            with pytest.raises(aiohttp.ClientError):
                await call(session, url.replace("https", "http"))
        async with http.session(other, "viewer") as session:
            with pytest.raises(aiohttp.ClientConnectorCertificateError):
                await call(session, url)


async def test_nothing_listens_off_loopback_without_tls(site):
    wide = Listener(name="c1", port=ports.free_port(), listen="0.0.0.0")
    with pytest.raises(errors.BadInput, match="needs `tls = true`"):
        async with http.serve(web.Application(), site, wide):
            pass


async def test_a_port_in_use_is_named(site):
    port = site.coordinator("c1").port
    with (
        ports.bind("127.0.0.1", port),
        pytest.raises(errors.BadInput, match=f":{port}: the port is"),
    ):
        async with server(site):
            pass


def test_a_token_that_others_can_read_is_not_used(site):
    security.token_path(site, "worker").chmod(0o640)
    with pytest.raises(errors.Forbidden, match="chmod 600"):
        security.token(site, "worker")


@pytest.mark.parametrize("end", ["\r", "\n", "x" * 9_000])
async def test_a_line_that_cannot_be_parsed_is_neither_logged_nor_quoted(site, caplog, end):
    token = security.token(site, "operator")
    caplog.set_level("DEBUG")
    async with server(site):
        reader, writer = await asyncio.open_connection("127.0.0.1", site.coordinator("c1").port)
        writer.write(f"GET / HTTP/1.1\r\nAuthorization: Bearer {token}{end}\r\n\r\n".encode())
        answer = (await reader.read()).decode()
        writer.close()
    assert " 400 " in answer and '"bad_input"' in answer
    assert token[:16] not in answer + caplog.text + str([vars(it) for it in caplog.records])


async def test_each_named_token_has_a_rate_of_its_own(site, monkeypatch):
    async def status(person):
        headers = {"Authorization": f"Bearer {security.PERSONAL_PREFIX}{person}"}
        async with session.get(url, headers=headers) as answer:
            return answer.status

    monkeypatch.setattr(http, "VIEWER_REQUESTS_PER_S", 1 / 1024)
    monkeypatch.setattr(http, "BURST_S", 1024)
    async with server(site) as url, http.session(site, "viewer") as session:
        assert [await status(x) for x in ("ann", "ann", "bob")] == [200, 429, 200]


def test_the_kernel_gives_up_a_connection_that_died_in_silence_within_a_minute():
    with acks.make_socket((socket.AF_INET, socket.SOCK_STREAM, 0)) as made:
        options = socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT
        idle_s, apart_s, probes = (made.getsockopt(socket.IPPROTO_TCP, x) for x in options)
        assert made.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert idle_s + apart_s * probes < 60


@pytest.mark.parametrize("turns", range(12))
async def test_a_request_may_end_in_any_turn_of_a_shutdown(site, monkeypatch, caplog, turns):
    monkeypatch.setattr(http, "SHUTDOWN_TIMEOUT_S", 1e-9)  # so it runs out in the next turn
    begun, stopping = asyncio.Event(), asyncio.Event()

    async def linger(request):
        begun.set()
        await stopping.wait()
        for _ in range(turns):
            await asyncio.sleep(0)
        return web.Response()

    app, listener = http.application(site, lambda _: http.PUBLIC), site.coordinator("c1")
    app.add_routes([web.get("/", linger)])
    async with aiohttp.ClientSession() as session:
        async with http.serve(app, site, listener):
            asking = asyncio.create_task(call(session, site.url(listener)))
            await begun.wait()
            stopping.set()
        await asyncio.gather(asking, return_exceptions=True)
    assert not [record for record in caplog.records if record.exc_info]
