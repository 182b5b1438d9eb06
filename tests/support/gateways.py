"""The gateway between the simulated site and a storage node, under a stand-in for the leader."""

import contextlib
import math
import time
from unittest import mock

import msgspec
import pytest
from aiohttp import web

from carousel.common import eventlog
from carousel.config import LibraryConfig, RestConfig
from carousel.net.ports import free_port
from carousel.protocol.tape import TapeReport
from carousel.tape import backend, logs
from carousel.tape.gateway import record, turns
from carousel.tape.rest import rehearsal, server
from carousel.tape.rest.dialects import DIALECTS
from carousel.tape.rest.site import TapeSite
from carousel.tape.simulator import conditions
from tests.support.sites import PATIENCE_S, make_site
from tests.support.tape import archive, rigged

SCALE = 100_000
SMALL, LARGE = 2 * 10**9, 20 * 10**9  # 20 kB and 200 kB of real bytes
SIZES = [SMALL, LARGE, SMALL, SMALL, LARGE, SMALL]
COSTS = {"drives": 2, "time_scale": 5_000, "size_scale": SCALE}
LIBRARY = LibraryConfig(**COSTS | {"drives": 4})
PIN_S = rehearsal.PIN_WALL_S * COSTS["time_scale"]  # the default would run out in 3 s
POLL_S = 60 / COSTS["time_scale"]
every_dialect = pytest.mark.parametrize("dialect", DIALECTS)


@contextlib.asynccontextmanager
async def connected(
    tmp_path,
    dialect,
    sizes=SIZES,
    cache_bytes=10**8,
    quirks=None,
    library=LIBRARY,
    impatient=False,
    **keys,
):
    """A rig whose `remote` is the site. The gateway is for the test to start, and its stop waits
    for its calls. Unless it is `impatient`, no visit is overdue: that takes under a second here,
    and the stand-in for the leader would not order the reads again.
    """
    port, token = free_port(), tmp_path / "token"
    token.write_text("first\n")
    keys = {"token_file": str(token), "disk_lifetime_s": PIN_S} | keys
    keys = {"url": f"dav://127.0.0.1:{port}", "staged_bytes": 10**7} | COSTS | keys
    tape = RestConfig(**keys)
    site = make_site(tmp_path / "cluster", tape=tape)
    files = archive(tmp_path / "tape", sizes, scale=SCALE)
    (tmp_path / "expected").write_text("first")
    async with rigged(site, files) as rig:
        with (
            contextlib.closing(eventlog.EventLog(rig.journal, logs.SITE_LOG)) as events,
            mock.patch.object(backend, "STOP_GRACE_S", PATIENCE_S),
            contextlib.nullcontext()
            if impatient
            else mock.patch.multiple(turns, PATIENCE_POLLS=math.inf, FIRST_PATIENCE_POLLS=math.inf),
        ):
            spoken = msgspec.structs.replace(DIALECTS[dialect], **quirks or {})
            rig.remote = TapeSite(library, tmp_path / "tape", events, spoken, cache_bytes)
            async with server.serve(rig.remote, port, tmp_path / "expected"):
                yield rig


def inject(rig, *troubles):
    for trouble in troubles:
        conditions.add(rig.remote.shelf.folder, trouble)
    rig.remote.apply_conditions()
    rig.remote.settle()


def stop_drives(rig, for_s=3_600.0):
    inject(rig, conditions.Outage([0, 1, 2, 3], 0, time.time() + for_s))


def recorded(rig):
    return [pin.state for pin in record.pins(rig.site.data("tape"))]


def states(rig):
    latest = {d.drive: d.state for report in rig.leader.of(TapeReport) for d in report.drives}
    return set(latest.values())


def assert_clean(rig, lost=0):
    summary = rehearsal.leftovers(rig.journal)
    assert summary["ok"], summary
    assert summary["reported_as_reply_lost"] == lost
    assert len(recorded(rig)) == lost


def obstacles(rig):
    lists = [r.obstacles for r in rig.leader.of(TapeReport) if r.obstacles is not None]
    return [obstacle.kind for obstacle in lists[-1]] if lists else []


class Front:
    """`refuse` gives the status for a call that the site is not to hear of."""

    def __init__(self, monkeypatch, refuse, page: str | None = None) -> None:
        self.refuse, self.refused = refuse, []
        application = server._Front.application

        @web.middleware
        async def refusing(request, handler):
            if status := self.refuse(request):
                self.refused.append(request.path)
                return web.Response(status=status, text=page)
            return await handler(request)

        def with_refusals(front):
            app = application(front)
            app.middlewares.append(refusing)
            return app

        monkeypatch.setattr(server._Front, "application", with_refusals)
