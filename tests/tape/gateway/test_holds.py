"""What becomes of our pins when the site fails some calls, or their replies are lost."""

import asyncio
import math
import shutil
import sqlite3
import time
from contextlib import asynccontextmanager, closing
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec import structs

from carousel.config import CommandsConfig
from carousel.errors import Forbidden
from carousel.net.ports import free_port
from carousel.protocol.tape import Recall, TakeBack, TapeReport
from carousel.site import init
from carousel.tape.gateway import turns
from carousel.tape.gateway.adapter import Refused, ReplyLost
from carousel.tape.gateway.record import Record
from carousel.tape.rest import rehearsal
from carousel.tape.rest.adapter import RestAdapter
from carousel.tape.simulator import conditions
from tests.support.clusters import Shell
from tests.support.expected_failures import known, need
from tests.support.gateways import (
    POLL_S,
    SCALE,
    SMALL,
    Front,
    assert_clean,
    connected,
    every_dialect,
    inject,
    obstacles,
    recorded,
    states,
)
from tests.support.sites import make_site, until
from tests.support.tape import never_serve

ONE_FILE = {"sizes": [SMALL], "staged_bytes": SMALL // SCALE}  # a hold that stays stops the next
SHORT_PINS = ONE_FILE | {"disk_lifetime_s": 7_200}  # 1.4 s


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
        await until(lambda: len(front.refused) >= 10 and obstacles(rig) == ["unreleased"])
        assert not was_down(rig)
        front.refuse = lambda request: None
        await until(lambda: not recorded(rig) and not rig.remote.pinned())


async def test_a_file_whose_cancel_is_refused_is_released_when_it_comes(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: 403 * request.path.endswith("/cancel"))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        reads = rig.reads("T0")
        relent = never_serve(rig.remote, [reads[0].path])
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
        assert await rig.outcomes(rig.recall(1, "T0")) == ["media"]
        assert not was_down(rig) and any("/archiveinfo" in path for path in front.refused)


@pytest.mark.parametrize("status", [403, 410, 500])
async def test_a_request_that_the_site_keeps_failing_fails_its_files(tmp_path, monkeypatch, status):
    Front(monkeypatch, about_the_first(status))
    async with connected(tmp_path, "dcache", **SHORT_PINS) as rig, rig.tape():
        assert await rig.outcomes(rig.recall(1, "T0")) == ["media"]
        assert str(status) in rig.failed()[1].detail
        await rig.check_bytes(rig.recall(2, "T0"))
        await until(lambda: recorded(rig) == ["request_lost"])
        assert not was_down(rig)


async def test_such_a_request_that_is_taken_back_frees_its_room_in_the_end(tmp_path, monkeypatch):
    Front(monkeypatch, about_the_first(500, "/cancel"))
    async with connected(tmp_path, "dcache", **SHORT_PINS) as rig, rig.tape():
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
    async with connected(tmp_path, "dcache", **SHORT_PINS) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await rig.check_bytes(rig.recall(2, "T1"))
        await until(lambda: recorded(rig) == ["release_refused"])


async def test_no_request_is_given_up_for_trouble_with_all(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: 500 * ("id" in request.match_info))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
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
        assert await rig.outcomes(rig.recall(1, "T0")) == ["staged", "media", "staged", "staged"]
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
        await rig.outcomes(rig.recall(1, "T0"))
        await until(lambda: recorded(rig) == [doubt])
        assert rig.remote.pinned()
        front.refuse = lambda request: None
        await until(lambda: not recorded(rig) and not rig.remote.pinned())
        await rig.check_bytes(rig.recall(2, "T1"))


async def test_an_outage_of_all_requests_stays_within_staged_bytes(tmp_path, monkeypatch):
    made = []
    front = Front(monkeypatch, lambda request: 500 * (request.match_info.get("id") in made))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        stage = rig.remote.stage
        rig.remote.stage = lambda files: made.append(name := stage(files)) or name
        await rig.outcomes(rig.recall(1, "T0"))
        again = rig.recall(2, "T0")
        await asyncio.sleep(30 * POLL_S)
        assert len(made) == 1
        front.refuse = lambda request: None
        await rig.check_bytes(again)


async def test_a_request_that_was_given_up_is_released_after_a_restart(tmp_path, monkeypatch):
    front = Front(monkeypatch, about_the_first(500))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig:
        async with rig.tape():
            rig.recall(1, "T0")
            await until(lambda: recorded(rig) == ["request_lost"])
        assert rig.remote.pinned()
        front.refuse = lambda request: None
        async with rig.tape():
            await until(lambda: not recorded(rig) and not rig.remote.pinned())


@every_dialect
async def test_a_release_that_was_made_but_got_no_reply_leaves_no_record(tmp_path, dialect):
    async with connected(tmp_path, dialect, [SMALL]) as rig, rig.tape():
        inject(rig, conditions.SiteTrouble(1, "lost_release_reply"))
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: not recorded(rig) and not rig.remote.pinned())
    assert_clean(rig)


@pytest.mark.parametrize("status", [200, 502])
@pytest.mark.parametrize("dialect", ["dcache", "eos"])
async def test_a_release_that_a_front_swallows_is_made_again_where_that_is_safe(
    tmp_path, monkeypatch, dialect, status
):
    """The front answers every call from the release on, with an empty body."""
    front = Front(monkeypatch, lambda r: status * bool(front.refused or "/release/" in r.path))
    async with connected(tmp_path, dialect, **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: recorded(rig) == ["release_reply_lost"])
        front.refuse = lambda request: None
        await rig.check_bytes(rig.recall(2, "T1"))
    left = dialect == "eos"
    assert_clean(rig, lost=left)
    assert rehearsal.leftovers(rig.journal)["pins_left"] == left


@known("on EOS it is not safe to repeat a release that may have arrived")
async def test_the_pins_of_a_release_that_never_reached_eos_are_released(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda r: 502 * bool(front.refused or "/release/" in r.path))
    async with connected(tmp_path, "eos", **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: recorded(rig) == ["release_reply_lost"])
        front.refuse = lambda request: None
        await rig.check_bytes(rig.recall(2, "T1"))
    assert not rig.remote.pinned()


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


async def test_a_refused_release_still_counts_and_is_made_again(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: 409 * ("/release/" in request.path))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: obstacles(rig) == ["unreleased"])
        reads = rig.recall(2, "T1")
        await until(lambda: len(front.refused) >= 3 and obstacles(rig) == ["unreleased", "pinned"])
        assert len(recorded(rig)) == 1
        front.refuse = lambda request: None
        await rig.check_bytes(reads)
        await until(lambda: not (recorded(rig) or rig.remote.pinned() or obstacles(rig)))


async def test_one_file_that_may_not_be_released_keeps_no_other(tmp_path, monkeypatch):
    release, closed = RestAdapter.release, []

    async def guarded(site, request, paths):
        closed[:] = closed or paths[1:2]
        if set(closed) & set(paths) or not closed:
            raise Refused("not this one")
        await release(site, request, paths)

    monkeypatch.setattr(RestAdapter, "release", guarded)
    async with connected(tmp_path, "dcache", [SMALL] * 4) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: len(recorded(rig)) == 1)


async def test_a_fronts_404_is_no_word_of_the_site(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: None)
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        reads = rig.reads("T0")
        relent = never_serve(rig.remote, [reads[0].path])
        rig.recall(1, "T0", reads)
        await until(lambda: recorded(rig) == ["held"])
        front.refuse = lambda request: 404
        await until(lambda: len(front.refused) >= 60 or recorded(rig) != ["held"])
        assert recorded(rig) == ["held"]
        front.refuse = lambda request: None
        relent()
        await rig.check_bytes(reads)
    assert_clean(rig)


async def test_one_file_for_which_a_stage_breaks_fails_alone(tmp_path, monkeypatch):
    stage = RestAdapter.stage

    async def breaking(site, paths):
        if rig.files["file"][1] in paths:
            raise ReplyLost("500")
        return await stage(site, paths)

    monkeypatch.setattr(RestAdapter, "stage", breaking)
    async with connected(tmp_path, "dcache", [SMALL] * 4) as rig, rig.tape():
        assert await rig.outcomes(rig.recall(1, "T0")) == ["staged", "media", "staged", "staged"]


async def test_an_api_that_has_moved_is_found_again(tmp_path, monkeypatch):
    connect, ports = RestAdapter.connect, [free_port()]

    async def first_at_a_dead_port(site):
        await connect(site)
        site._base = site._base.with_port(ports.pop()) if ports else site._base

    monkeypatch.setattr(RestAdapter, "connect", first_at_a_dead_port)
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))


async def test_an_api_whose_old_address_says_that_it_is_down_is_found_again(tmp_path, monkeypatch):
    connect, old = RestAdapter.connect, ["/old"]

    async def first_at_the_old_path(site):
        await connect(site)
        site._base = site._base.with_path(old.pop()) if old else site._base

    monkeypatch.setattr(RestAdapter, "connect", first_at_the_old_path)
    front = Front(monkeypatch, lambda request: 503 * request.path.startswith("/old"))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
    assert front.refused


@pytest.mark.parametrize(("floor", "of_0_4_0"), [(0, False), (7, False), (0, True), (7, True)])
async def test_a_request_is_taken_over_only_if_its_file_is_as_it_was(
    tmp_path, monkeypatch, floor, of_0_4_0
):
    stage, stages = RestAdapter.stage, []
    monkeypatch.setattr(RestAdapter, "stage", lambda *call: stages.append(1) or stage(*call))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig:
        (read,) = rig.reads("T0")
        relent = never_serve(rig.remote, [read.path])
        async with rig.tape():
            rig.recall(1, "T0", [read])
            await until(lambda: recorded(rig) == ["held"])
        if of_0_4_0:
            with closing(sqlite3.connect(next(tmp_path.rglob("pins.sqlite")))) as database:
                database.execute("ALTER TABLE pins DROP COLUMN floor")
        relent()
        async with rig.tape():
            await rig.check_bytes(rig.recall(2, "T0", [structs.replace(read, floor=floor)]))
    assert len(stages) == 1 + bool(floor)


@pytest.mark.parametrize("from_call", ["stage", "poll", "download"])
async def test_a_read_is_handed_back_while_the_site_is_too_busy(tmp_path, monkeypatch, from_call):
    def is_first(request):
        calls = {"stage": request.method == "POST", "poll": "id" in request.match_info}
        return calls.get(from_call, "/raw/" in request.path)

    front = Front(monkeypatch, lambda request: 429 * bool(front.refused or is_first(request)))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        reads = rig.recall(1, "T0")
        await until(lambda: front.refused)
        rig.send(TakeBack([reads[0].copy]))
        assert await rig.outcomes(reads) == ["taken_back"]
        front.refuse = lambda request: None
        await rig.check_bytes(rig.recall(2, "T1"))
        assert await rig.outcomes(reads) == ["taken_back"]
    assert_clean(rig)


@pytest.mark.parametrize("here", [["tape", "tape2"], ["tape2"]])
def test_the_pins_of_a_standby_are_listed_too(tmp_path, here):
    tape = CommandsConfig(root=str(tmp_path / "raw"), staged_bytes=1)
    site = make_site(tmp_path / "cluster", tape=tape)
    init.save(site.folder, structs.replace(site.cluster, tape_services=["tape", "tape2"]))
    for name in here:
        site.data(name).mkdir(parents=True, exist_ok=True)
        with closing(Record(site.data(name))) as record:
            record.put(1, f"/of-{name}", 1, "r", "held", 0)
    listed = Shell(tmp_path).json("library", "pins")
    assert [pin["path"] for pin in listed] == [f"/of-{name}" for name in here]


async def test_a_release_that_some_page_answers_stays_on_record(tmp_path, monkeypatch):
    Front(monkeypatch, lambda r: 200 * ("/release/" in r.path), "<html>Closed for a while</html>")
    async with connected(tmp_path, "eos", [SMALL]) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: recorded(rig) == ["release_reply_lost"])


@pytest.mark.parametrize("status", [403, 503])
async def test_pins_are_trouble_while_their_release_is_still_being_halved(
    tmp_path, monkeypatch, status
):
    async def slow_for_halves(site, request, paths):
        if len(paths) == 1 and paths[0] in tried:
            await mended.wait()
        tried.update(paths * (len(paths) > 1))
        await release(site, request, paths)

    async def all_at_once(site, request, paths):
        news = await poll(site, request, paths)
        waiting = [it for it in news.values() if it.state == "waiting"]
        return dict.fromkeys(paths, waiting[0]) if waiting else news

    release, poll, tried, mended = RestAdapter.release, RestAdapter.poll, set(), asyncio.Event()
    monkeypatch.setattr(RestAdapter, "release", slow_for_halves)
    monkeypatch.setattr(RestAdapter, "poll", all_at_once)
    front = Front(monkeypatch, lambda request: status * ("/release/" in request.path))
    keys = {"sizes": [SMALL] * 8, "staged_bytes": 8 * SMALL // SCALE}
    async with connected(tmp_path, "dcache", **keys) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        reads = rig.recall(2, "T1")
        try:
            await until(lambda: "pinned" in obstacles(rig))
        finally:
            front.refuse = lambda request: None
            mended.set()
        await rig.check_bytes(reads)


async def test_requests_that_cannot_be_cancelled_are_trouble_until_they_expire(
    tmp_path, monkeypatch
):
    Front(monkeypatch, lambda request: 409 * request.path.endswith("/cancel"))
    async with connected(tmp_path, "dcache", **ONE_FILE) as rig, rig.tape():
        (stuck,) = rig.reads("T0")
        never_serve(rig.remote, [stuck.path])
        rig.recall(1, "T0", [stuck])
        await until(lambda: recorded(rig) == ["held"])
        rig.send(TakeBack([stuck.copy]))
        reads = rig.recall(2, "T1")
        await until(lambda: obstacles(rig) == ["unreleased", "pinned"])
        later = SimpleNamespace(time=lambda: time.time() + rehearsal.PIN_WALL_S)
        monkeypatch.setattr("carousel.tape.gateway.holds.time", later)
        await rig.check_bytes(reads)


async def test_so_are_they_if_overdue_ones_take_the_rest(tmp_path, monkeypatch):
    monkeypatch.setattr(turns, "CARTRIDGE_FRACTION", 1)  # one cartridge stands for several
    Front(monkeypatch, lambda request: 409 * request.path.endswith("/cancel"))
    keys = {"sizes": [SMALL] * 2, "staged_bytes": 2 * SMALL // SCALE, "impatient": True}
    async with connected(tmp_path, "dcache", **keys) as rig, rig.tape():
        stuck = rig.reads("T0")
        never_serve(rig.remote, [read.path for read in stuck])
        rig.recall(1, "T0", stuck)
        await until(lambda: recorded(rig) == ["held"] * 2)
        rig.recall(2, "T1")
        await until(lambda: {"overdue", "pinned"} <= set(obstacles(rig)))


@asynccontextmanager
async def stuck_for_good(tmp_path, monkeypatch, cartridges):
    """Give a rig whose site neither serves nor cancels these, each as large as `staged_bytes`."""
    Front(monkeypatch, lambda request: 409 * request.path.endswith("/cancel"))
    keys = {"sizes": [SMALL] * 8, "staged_bytes": 8 * SMALL // SCALE, "impatient": True}
    async with connected(tmp_path, "dcache", **keys) as rig, rig.tape():
        for visit, cartridge in enumerate(cartridges, 1):
            held = len(recorded(rig))
            never_serve(rig.remote, [read.path for read in rig.reads(cartridge)])
            rig.recall(visit, cartridge)
            await until(lambda held=held: len(recorded(rig)) > held)
        await until(lambda: "unreleased" in obstacles(rig))
        with mock.patch.multiple(turns, PATIENCE_POLLS=math.inf, FIRST_PATIENCE_POLLS=math.inf):
            yield rig


def failed_copies(rig) -> set[int]:
    return {it.copy for report in rig.leader.of(TapeReport) for it in report.failed}


async def test_one_cartridge_that_cannot_be_cancelled_leaves_room_for_others(tmp_path, monkeypatch):
    async with stuck_for_good(tmp_path, monkeypatch, ["T0"]) as rig:
        assert len(recorded(rig)) == 7
        again = {read.copy for read in rig.recall(8, "T0")}
        await until(lambda: again <= failed_copies(rig))
        assert len(recorded(rig)) == 7
        await rig.check_bytes(rig.recall(9, "T1"))


async def test_so_does_one_whose_reads_were_taken_back_before_they_were_overdue(
    tmp_path, monkeypatch
):
    Front(monkeypatch, lambda request: 409 * request.path.endswith("/cancel"))
    monkeypatch.setattr(turns, "FIRST_PATIENCE_POLLS", math.inf)
    keys = {"sizes": [SMALL] * 8, "staged_bytes": 8 * SMALL // SCALE}
    async with connected(tmp_path, "dcache", **keys) as rig, rig.tape():
        never_serve(rig.remote, [read.path for read in rig.reads("T0")])
        first = [read.copy for read in rig.recall(1, "T0")]
        await until(lambda: recorded(rig) == ["held"] * 7)
        rig.send(TakeBack(first))
        await until(lambda: set(first) <= failed_copies(rig))
        again = {read.copy for read in rig.recall(2, "T0")}
        await until(lambda: again <= failed_copies(rig) or len(recorded(rig)) > 7)
        assert len(recorded(rig)) == 7
        await rig.check_bytes(rig.recall(9, "T1"))


@pytest.mark.parametrize(
    "files",
    [
        16,
        pytest.param(
            8, marks=known("journal/bugs/suspend-lets-one-stuck-cartridge-stop-all-reads.md")
        ),
    ],
)
async def test_and_that_cartridges_other_files_are_still_read(tmp_path, monkeypatch, files):
    Front(monkeypatch, lambda request: 409 * request.path.endswith("/cancel"))
    monkeypatch.setattr(turns, "FIRST_PATIENCE_POLLS", math.inf)
    keys = {"sizes": [SMALL] * files, "staged_bytes": files * SMALL // SCALE}
    async with connected(tmp_path, "dcache", **keys) as rig, rig.tape():
        *stuck, sound = rig.reads("T0")
        never_serve(rig.remote, [read.path for read in stuck])
        rig.send(Recall(1, "T0", stuck, True, 0))
        await until(lambda: recorded(rig) == ["held"] * (files * 7 // 8))
        rig.send(TakeBack([read.copy for read in stuck]))
        await until(lambda: len(failed_copies(rig)) == len(stuck))
        rig.send(Recall(2, "T0", [sound], True, 0))
        await until(lambda: any(2 in it.ended for it in rig.leader.of(TapeReport)))
        assert sound.copy not in failed_copies(rig)
        await rig.check_bytes([sound])


@known("journal/bugs/refused-cancel-stops-all-reads-unnamed.md")
async def test_so_do_two(tmp_path, monkeypatch):
    async with stuck_for_good(tmp_path, monkeypatch, ["T0", "T1"]) as rig:
        assert len(recorded(rig)) < 8
