"""A door may redirect a download to a signed address, whose spelling is part of what is signed."""

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from carousel.config import RestConfig
from carousel.tape.rest.adapter import RestAdapter
from tests.support.doors import UNQUOTED, door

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
