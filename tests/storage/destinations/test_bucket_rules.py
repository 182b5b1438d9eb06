"""Stores that refuse a header which we send, or need one which we leave out."""

import asyncio
import base64
import hashlib
from dataclasses import replace

import pytest
from aiohttp import web

from carousel.errors import Unavailable
from carousel.storage.destinations import s3
from carousel.storage.destinations.bucket import PART_BYTES, Bucket
from carousel.storage.destinations.place import Unguarded
from tests.support import exports
from tests.support.export_races import URL, write_of

bucket = exports.bucket


async def no_conditions(request):
    return "If-None-Match" in request.headers and (501, "NotImplemented")


async def no_conditions_in_parts(request):
    return request.method == "POST" and await no_conditions(request)


async def needs_md5(request):
    md5 = base64.b64encode(hashlib.md5(await request.read()).digest()).decode()
    bare = request.method == "PUT" and request.headers.get("Content-MD5") != md5
    return bare and (400, "InvalidRequest")


def enforce(bucket, rule):
    """The rule may be changed later, as `bucket.rule`."""
    bucket.rule, handle = rule, bucket._handle

    async def ruled(request):
        if refusal := bucket.rule and await bucket.rule(request):
            return web.Response(status=refusal[0], text=f"<Error><Code>{refusal[1]}</Code></Error>")
        return await handle(request)

    bucket._handle = ruled


@pytest.mark.parametrize("size", [10, PART_BYTES + 1])
@pytest.mark.parametrize("rule", [no_conditions, no_conditions_in_parts, needs_md5])
async def test_a_file_is_delivered_by_the_stores_rules(bucket, rule, size):
    enforce(bucket, rule)
    place, write = Bucket(s3.store(URL), "s1"), write_of(data := b"a" * size)
    async with bucket.up():
        await asyncio.to_thread(place.probe)
        assert await asyncio.to_thread(place.add, write)
    assert bucket.files == {"x": data}


@pytest.mark.parametrize("rule", [no_conditions, no_conditions_in_parts])
async def test_a_path_that_needs_the_condition_is_never_written_without_it(bucket, rule):
    enforce(bucket, rule)
    place, write = Bucket(s3.store(URL), "s1"), write_of(b"a" * (PART_BYTES + 1))
    async with bucket.up():
        await asyncio.to_thread(place.probe)
        with pytest.raises(Unguarded):
            await asyncio.to_thread(place.add, replace(write, contested=True))
    assert not bucket.files


async def test_a_store_that_has_taken_the_condition_gets_no_write_without_it(bucket):
    enforce(bucket, None)
    place = Bucket(s3.store(URL), "s1")
    async with bucket.up():
        await asyncio.to_thread(place.probe)
        bucket.rule = no_conditions
        for _ in range(2):
            with pytest.raises(Unavailable, match="501"):
                await asyncio.to_thread(place.add, write_of(b"a"))
    assert not bucket.files
