"""Calls that the site fails for good, while it answers the others."""

import asyncio

import pytest
from aiohttp import web

from carousel.errors import Forbidden
from carousel.protocol.tape import TakeBack, TapeReport
from carousel.tape.rest import schema, server
from carousel.tape.rest.holds import Holds
from tests.support.sites import until
from tests.tape.rig import never_serve
from tests.tape.test_gateway import COSTS, SCALE, SMALL, connected, recorded, states

POLL_S = 60 / COSTS["time_scale"]
ONE_FILE = {"sizes": [SMALL], "staged_bytes": SMALL // SCALE}  # a hold that stays stops the next


class Front:
    """`refuse` gives the status for a call that the site is not to hear of."""

    def __init__(self, monkeypatch, refuse) -> None:
        self.refuse, self.refused = refuse, []
        application = server._Front.application

        @web.middleware
        async def refusing(request, handler):
            if status := self.refuse(request):
                self.refused.append(request.path)
                return web.Response(status=status)
            return await handler(request)

        def with_refusals(front):
            app = application(front)
            app.middlewares.append(refusing)
            return app

        monkeypatch.setattr(server._Front, "application", with_refusals)


def about_the_first(status, from_call=""):
    """Every call about the first request that has such a call made about it, from that call on."""
    broken = []

    def refuse(request):
        if (name := request.match_info.get("id")) and from_call in request.path:
            broken[:] = broken or [name]
        return status * (name in broken)

    return refuse


def was_down(rig):
    return any(d.state == "down" for report in rig.leader.of(TapeReport) for d in report.drives)


def obstacles(rig):
    lists = [r.obstacles for r in rig.leader.of(TapeReport) if r.obstacles is not None]
    return [obstacle.kind for obstacle in lists[-1]] if lists else []


@pytest.mark.parametrize("status", [403, 500])
async def test_a_failing_delete_takes_no_drive_down(tmp_path, monkeypatch, status):
    front = Front(monkeypatch, lambda request: status * (request.method == "DELETE"))
    async with connected(tmp_path, "storm", **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: len(front.refused) >= 4)
        await asyncio.sleep(20 * POLL_S)
        assert states(rig) == {"idle"} and not obstacles(rig)


async def test_a_refused_release_waits_with_an_alarm_and_the_drives_stay_up(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: 403 * ("/release/" in request.path))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: len(front.refused) >= 10)
        assert not was_down(rig) and obstacles(rig) == ["credentials"]
        front.refuse = lambda request: None
        await until(lambda: not recorded(rig) and not rig.remote.pinned())


async def test_a_file_whose_cancel_is_refused_is_released_when_it_comes(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: 403 * request.path.endswith("/cancel"))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        reads = rig.reads("T0")
        relent = never_serve(rig.remote, [reads[0].path])  # one that has begun is not cancelled
        rig.recall(1, "T0", reads)
        await until(lambda: recorded(rig) == ["held"])
        rig.send(TakeBack([reads[0].copy]))
        assert await rig.outcomes(reads) == ["taken_back"]
        await until(lambda: len(front.refused) >= 10)
        assert not was_down(rig) and recorded(rig) == ["held"]
        relent()
        await until(lambda: not recorded(rig) and not rig.remote.pinned())


async def test_a_failing_archiveinfo_takes_no_drive_down(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda r: 500 * ("/archiveinfo" in r.path or "/raw/0" in r.path))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        reads = rig.recall(1, "T0")
        await until(lambda: len(front.refused) >= 10)
        assert not was_down(rig) and "unreachable" in obstacles(rig)
        front.refuse = lambda request: None
        await rig.check_bytes(reads)


@pytest.mark.parametrize("status", [403, 410, 500])
async def test_a_request_that_the_site_keeps_failing_is_made_again(tmp_path, monkeypatch, status):
    Front(monkeypatch, about_the_first(status))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: recorded(rig) == ["request_lost"])
        assert not was_down(rig)


async def test_such_a_request_frees_its_room_when_it_is_taken_back(tmp_path, monkeypatch):
    Front(monkeypatch, about_the_first(500, "/cancel"))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        reads = rig.reads("T0")
        relent = never_serve(rig.remote, [reads[0].path])
        rig.recall(1, "T0", reads)
        await until(lambda: recorded(rig) == ["held"])
        rig.send(TakeBack([reads[0].copy]))
        await until(lambda: recorded(rig) == ["request_lost"])
        relent()
        await rig.check_bytes(rig.recall(2, "T1"))


async def test_and_when_its_file_has_been_copied(tmp_path, monkeypatch):
    Front(monkeypatch, about_the_first(403, "/release/"))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await rig.check_bytes(rig.recall(2, "T1"))
        await until(lambda: recorded(rig) == ["release_refused"])


@pytest.mark.parametrize("fault", ["every poll", "a stranger's token"])
async def test_no_request_is_given_up_for_trouble_with_all(tmp_path, monkeypatch, fault):
    front = Front(monkeypatch, lambda request: 500 * ("id" in request.match_info))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        if fault == "a stranger's token":  # a made-up request still gets its 404
            front.refuse = about_the_first(403)
            rig.remote.locate = lambda path: schema.ArchiveInfo(path, error="no access")
        reads = rig.recall(1, "T0")
        await until(lambda: len(front.refused) >= 60)
        assert recorded(rig) == ["held"]
        front.refuse = lambda request: None
        await rig.check_bytes(reads)
    assert not recorded(rig)


@pytest.mark.parametrize("status", [400, 404])
async def test_a_gateway_that_starts_in_an_outage_waits(tmp_path, monkeypatch, status):
    front = Front(monkeypatch, lambda request: status)
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        reads = rig.recall(1, "T0")
        await until(lambda: obstacles(rig) == ["unreachable"])
        front.refuse = lambda request: None
        await rig.check_bytes(reads)


async def test_one_file_that_may_not_be_staged_stops_no_other(tmp_path):
    async with connected(tmp_path, "storm", [SMALL] * 4) as rig, rig.tape():
        stage, closed, sizes = rig.remote.stage, {rig.files["file"][1]}, []

        def guarded(files):
            if closed & {file.path for file in files}:
                raise Forbidden("not this one")
            sizes.append(len(files))
            return stage(files)

        rig.remote.stage = guarded
        assert await rig.outcomes(rig.recall(1, "T0")) == ["staged", "drive", "staged", "staged"]
        await until(lambda: states(rig) == {"idle"})
        closed.clear()
        await rig.check_bytes(rig.recall(2, "T0"))
    assert sizes[-1] == 4


@pytest.mark.parametrize(
    ("status", "from_call", "doubt"),
    [(500, "", "request_lost"), (403, "/release/", "release_refused")],
)
async def test_a_request_that_was_given_up_is_released_once_the_site_answers(
    tmp_path, monkeypatch, status, from_call, doubt
):
    front = Front(monkeypatch, about_the_first(status, from_call))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: recorded(rig) == [doubt])
        assert rig.remote.pinned()
        front.refuse = lambda request: None
        await until(lambda: not recorded(rig) and not rig.remote.pinned())
        await rig.check_bytes(rig.recall(2, "T1"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="files are staged again on top")
async def test_an_outage_of_all_requests_stays_within_staged_bytes(tmp_path, monkeypatch):
    begun, made, begin = [], [], Holds.stage
    monkeypatch.setattr(Holds, "stage", lambda self, files: begun.append(1) or begin(self, files))

    def refuse(request):
        return 500 * (request.match_info.get("id") in made)

    front = Front(monkeypatch, refuse)
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        stage = rig.remote.stage
        rig.remote.stage = lambda files: made.append(name := stage(files)) or name
        rig.recall(1, "T0")
        await until(lambda: len(front.refused) >= 100 and len(made) == len(begun))
        assert len(made) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restart forgets to ask again")
async def test_a_request_that_was_given_up_is_released_after_a_restart(tmp_path, monkeypatch):
    front = Front(monkeypatch, about_the_first(500))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig:
        async with rig.tape():
            await rig.check_bytes(rig.recall(1, "T0"))
            await until(lambda: recorded(rig) == ["request_lost"])
        front.refuse = lambda request: None
        async with rig.tape():
            await rig.check_bytes(rig.recall(2, "T1"))
            await asyncio.sleep(30 * POLL_S)
        assert not rig.remote.pinned()
