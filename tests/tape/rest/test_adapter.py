"""Downloads that a door redirects: to a signed address, or to a server that wants the token."""

import contextlib

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from carousel.config import RestConfig
from carousel.tape.rest.adapter import RestAdapter
from carousel.transfer.wire import SourceBroke
from tests.support.doors import PERCENTS, UNQUOTED, door
from tests.support.sites import make_site
from tests.support.tape import site_tls

SIGNED = "/pool/a%7Eb?key=a%2Fb%3D&at=1%3A2"


@pytest.mark.parametrize("absolute", [False, True])
async def test_a_redirect_is_followed_as_it_is_spelled(tmp_path, absolute):
    async def answer(request):
        if request.path == "/raw/f":
            origin = str(request.url.origin()) * absolute
            return web.Response(status=307, headers={"Location": origin + SIGNED})
        return web.Response(text=request.raw_path)

    async with RawTestServer(answer, host="127.0.0.1") as site:
        config = RestConfig(url=f"http://127.0.0.1:{site.port}", staged_bytes=1_000)
        client = RestAdapter(config, tmp_path)
        try:
            async with client.download("/raw/f", checksum=False) as (chunks, _):
                assert b"".join([chunk async for chunk in chunks]).decode() == SIGNED
        finally:
            await client.aclose()


@pytest.mark.parametrize(("given", "asked"), UNQUOTED)
async def test_what_no_request_can_carry_is_quoted(tmp_path, given, asked):
    async with door(given, b"data") as (url, seen):
        client = RestAdapter(RestConfig(url=url, staged_bytes=1_000), tmp_path)
        try:
            async with client.download("/raw/f", checksum=False) as (chunks, _):
                assert b"".join([chunk async for chunk in chunks]) == b"data"
        finally:
            await client.aclose()
    assert seen == [b"/raw/f", asked]


@pytest.mark.parametrize(("name", "given", "asked"), PERCENTS)
async def test_a_redirect_that_unquotes_a_name_leads_to_no_other_file(tmp_path, name, given, asked):
    async with door(given, b"data") as (url, seen):
        client = RestAdapter(RestConfig(url=url, staged_bytes=1_000), tmp_path)
        async with contextlib.aclosing(client), client.download(name, checksum=False):
            assert seen[1:] == [asked]


@pytest.mark.parametrize(
    ("host", "secure", "patterns", "said"),
    [
        ("localhost", True, [], None),
        ("127.0.0.1", True, ["127.0.*"], None),
        ("127.0.0.1", True, ["*.example.org"], "only if .tape. token_hosts names it"),
        ("localhost", False, ["*"], "403 Forbidden$"),
    ],
)
async def test_the_token_follows_a_redirect_only_where_it_may(
    tmp_path, host, secure, patterns, said
):
    async def answer(request):
        if request.path == "/raw/f":
            location = f"{pool.scheme}://{host}:{pool.port}/pool"
            return web.Response(status=307, headers={"Location": location})
        return web.Response(status=200 if "Authorization" in request.headers else 403)

    tls, files = site_tls(make_site(tmp_path / "other"), ask_certificate=False)
    (tmp_path / "token").write_text("opaque")
    async with contextlib.AsyncExitStack() as stack:
        front, pool = (RawTestServer(answer, host="127.0.0.1") for _ in range(2))
        for server, context in ((front, tls), (pool, tls if secure else None)):
            await server.start_server(ssl=context)
            stack.push_async_callback(server.close)
        keys = {"token_file": "token", "token_hosts": patterns, "authorities": str(files.authority)}
        config = RestConfig(url=f"https://localhost:{front.port}", staged_bytes=1, **keys)
        site = await stack.enter_async_context(contextlib.aclosing(RestAdapter(config, tmp_path)))
        with pytest.raises(SourceBroke, match=said) if said else contextlib.nullcontext():
            await stack.enter_async_context(site.download("/raw/f", checksum=False))
