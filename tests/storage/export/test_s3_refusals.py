"""A store that refuses a node for a moment has not said that a file is gone."""

import pytest
from aiohttp import web

from tests.support import exports
from tests.support.export_races import URL, apart, replace
from tests.support.exports import version

rig, bucket = exports.rig, exports.bucket


@pytest.mark.parametrize(
    ("refusal", "code", "lists"),
    [
        (web.HTTPForbidden, "InvalidAccessKeyId", False),
        (web.HTTPBadRequest, "ExpiredToken", False),
        (web.HTTPForbidden, "AccessDenied", True),
    ],
)
async def test_an_old_file_that_cannot_be_seen_still_has_to_go(rig, bucket, refusal, code, lists):
    bucket.objects, bucket.lists = {"x": b"old"}, lists
    heir = await apart(rig, 2, {"y": b"2"})
    heir.superseded = [version(1, {"x": b"old", "gone": b"long ago"})]

    async def refuse(_: str, key: str) -> None:
        if key == "x":
            raise refusal(text=f"<Error><Code>{code}</Code></Error>")

    bucket.before = refuse
    async with bucket.up():
        answer = await replace(rig, URL, heir)
        assert not answer.delivered and code in (answer.outage or answer.refused[0].cause)
        bucket.before = None
        assert (await replace(rig, URL, heir)).delivered == [2]
    assert bucket.objects == {"reco/task/y": b"2"}
