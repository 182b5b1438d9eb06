"""Pins that stay at the site."""

import shutil

import pytest
from aiohttp import web

from carousel.tape import conditions
from carousel.tape.rest import server
from tests.support.expected_failures import known, need
from tests.support.sites import until
from tests.tape.test_gateway import SMALL, connected, inject, recorded


def answer_releases(monkeypatch, body: str) -> list[str]:
    """A front answers them, and the site hears of none. Gives their paths, as they come."""
    application, answered = server._Front.application, []

    @web.middleware
    async def closed(request, handler):
        if "/release/" not in request.path:
            return await handler(request)
        answered.append(request.path)
        return web.Response(text=body)

    def with_page(front):
        app = application(front)
        app.middlewares.append(closed)
        return app

    monkeypatch.setattr(server._Front, "application", with_page)
    return answered


@pytest.mark.parametrize(
    ("body", "listed"), [("<html>Closed for maintenance</html>", 1), ("{}", 0), ("\n", 0)]
)
async def test_a_release_that_some_page_answers_stays_on_record(
    tmp_path, monkeypatch, body, listed
):
    answered = answer_releases(monkeypatch, body)
    async with connected(tmp_path, "eos", [SMALL]) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: answered and "releasing" not in recorded(rig))
    assert recorded(rig) == ["release_reply_lost"] * listed


@known("the site's own answer is the same, and the API does not say who has a pin")
async def test_the_pins_of_a_release_that_a_front_answers_with_nothing_go_or_are_listed(
    tmp_path, monkeypatch
):
    answered = answer_releases(monkeypatch, "")
    async with connected(tmp_path, "eos", [SMALL]) as rig:
        async with rig.tape():
            await rig.check_bytes(rig.recall(1, "T0"))
            await until(lambda: answered and "releasing" not in recorded(rig))
        assert recorded(rig) or not rig.remote.pinned()


@known("only the lost reply has the request's id, and the API lists no requests")
async def test_the_pins_of_a_stage_with_no_reply_are_released(tmp_path):
    async with connected(tmp_path, "eos", [SMALL]) as rig:
        inject(rig, conditions.SiteTrouble(1, "lost_stage_reply"))
        async with rig.tape():
            await rig.check_bytes(rig.recall(1, "T0"))
        need(recorded(rig) == ["stage_reply_lost"])
        assert not rig.remote.pinned()


@known("only the lost folder has the requests' ids, and the API lists no requests")
async def test_the_pins_of_a_wiped_gateway_are_released_or_listed(tmp_path):
    async with connected(tmp_path, "dcache", [SMALL]) as rig:
        rig.remote.drives.hold(0)
        async with rig.tape():
            rig.recall(1, "T0")
            await until(lambda: recorded(rig) == ["held"])
        shutil.rmtree(rig.site.data("tape"))
        rig.remote.drives.resume(rig.remote.now(), 0)
        await until(rig.remote.pinned)
        async with rig.tape():
            await rig.check_bytes(rig.recall(2, "T1"))
        assert recorded(rig) or not rig.remote.pinned()
