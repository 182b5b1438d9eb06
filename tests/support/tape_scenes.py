"""A whole cluster behind the gateway, with the simulated site in the test's own process."""

import asyncio
import contextlib
import json
import time

import msgspec
import polars as pl
from aiohttp import web

from carousel.client import Client
from carousel.common.eventlog import EventLog
from carousel.config import LibraryConfig, RestConfig
from carousel.net.ports import free_port
from carousel.tape.gateway import record
from carousel.tape.rest import rehearsal, server
from carousel.tape.rest.dialects import DIALECTS
from carousel.tape.rest.site import TapeSite
from tests.support.clusters import Shell
from tests.support.sites import PATIENCE_S, until
from tests.support.tape import archive, never_serve

COSTS = {"drives": 2, "time_scale": 2_000, "size_scale": 10**6}
POLL_S = 60 / COSTS["time_scale"]
FILES = 12  # on each cartridge


class Scene:
    """`remote` is the site. `refuse` gives the status for a call that it is not to carry out."""

    def __init__(self, shell: Shell, remote: TapeSite, files: pl.DataFrame) -> None:
        self.shell, self.remote, self.files = shell, remote, files
        self.names = files["file"].to_list()
        self.refuse = lambda request: None
        self.staged: list[str] = []
        self.client = None

    async def run(self, *words, status=0):
        return await asyncio.to_thread(self.shell, *words, status=status)

    async def submit(self, files=None):
        (self.files if files is None else files).drop("id").write_csv(self.shell.folder / "i.csv")
        await self.run("inventory", "add", "i.csv")
        command = ["sh", "-c", 'wc -c < "$1"', "sh", "{input}", ">", "size"]
        await self.run("submit", self.shell.campaign("all", command, {"datasets": ["raw"]}))

    async def when(self, condition):
        """The first status for which `condition(campaign, alarms)` holds."""
        deadline = time.monotonic() + 2 * PATIENCE_S
        while True:
            status = await asyncio.to_thread(self.client.status)
            if condition(status.campaigns[0], "\n".join(status.alarms)):
                return status.campaigns[0]
            assert time.monotonic() < deadline, (status.campaigns[0], status.alarms)
            await asyncio.sleep(0.05)

    async def ends_clean(self):
        await self.when(lambda campaign, alarms: campaign.state == "done" and not alarms)
        await self.leaves_nothing()

    async def leaves_nothing(self):
        await until(lambda: not self.remote.pinned() and not self.remote._requests)
        await until(lambda: not record.pins(self.shell.site.data("tape")))

    def never_serve(self, paths):
        return never_serve(self.remote, paths)


@contextlib.asynccontextmanager
async def scene(tmp_path, monkeypatch, dialect="dcache", sizes=None, cartridges=3, up=True):
    shell, port = Shell(tmp_path), free_port()
    await asyncio.to_thread(shell.init, "--coordinators", 1)
    (tmp_path / "token").write_text("opaque")
    url, token = f"http://127.0.0.1:{port}", str(tmp_path / "token")
    pin_s = rehearsal.PIN_WALL_S * COSTS["time_scale"]  # the default would run out in 7 s
    tape = RestConfig(url=url, staged_bytes=10**5, token_file=token, disk_lifetime_s=pin_s, **COSTS)
    cluster = msgspec.to_builtins(msgspec.structs.replace(shell.site.cluster, tape=tape))
    cluster = json.loads(
        json.dumps(cluster), object_hook=lambda t: {k: v for k, v in t.items() if v is not None}
    )
    (tmp_path / "cluster/cluster.toml").write_bytes(msgspec.toml.encode(cluster))
    files = archive(tmp_path / "tape", sizes or [10**9] * FILES, cartridges, COSTS["size_scale"])
    library = LibraryConfig(**COSTS)
    remote = TapeSite(library, tmp_path / "tape", EventLog(None, ""), DIALECTS[dialect], 10**8)
    it, stage, application = Scene(shell, remote, files), remote.stage, server._Front.application
    remote.stage = lambda files: it.staged.extend(f.path for f in files) or stage(files)

    @web.middleware
    async def refusing(request, handler):
        status = it.refuse(request)
        return web.Response(status=status) if status else await handler(request)

    def with_refusals(front):
        app = application(front)
        app.middlewares.append(refusing)
        return app

    monkeypatch.setattr(server._Front, "application", with_refusals)
    async with server.serve(remote, port, None):
        with contextlib.ExitStack() as stack:
            try:
                if up:
                    await asyncio.to_thread(stack.enter_context, shell.cluster())
                    it.client = stack.enter_context(Client(tmp_path / "cluster"))
                yield it
            finally:
                await asyncio.to_thread(stack.close)


def downloads(status, paths=None):
    def refuse(request):
        wanted = request.path in paths if paths else request.path.startswith("/raw")
        return status if request.method == "GET" and wanted else None

    return refuse
