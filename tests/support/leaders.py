"""A real coordinator on the local log, with the other nodes played."""

from contextlib import AsyncExitStack, asynccontextmanager

import numpy as np
import polars as pl

from bench.load import players
from carousel.client import AsyncClient
from carousel.coordinator import node
from carousel.inputs import inventory, selection
from carousel.protocol.commands import CampaignSpec
from tests.support.sites import make_site, running, until, without_witnesses

FILES = 3_000


class Rig:
    def __init__(self, folder):
        self.folder = folder
        site = make_site(folder / "cluster", cap_bytes=300 * 10**9, pools=["grid"])
        self.site = without_witnesses(site)
        self.tape = players.Tape(self.site, np.arange(FILES) % 100 * 10**9)
        self.team = players.Workers(self.site, 0, [30, 20], task_s=0.01, seed=1)

    @asynccontextmanager
    async def coordinator(self):
        async with running(node.run(self.site, "c1", self.site.data("c1"))):
            await until(lambda: all(link.connected for link in self.tape.links))
            yield

    def acknowledged(self) -> dict[int, int]:
        rows = np.array(self.team.acknowledged).reshape(-1, 5)
        return dict(rows[:, 3:].tolist())

    async def submit(self, client: AsyncClient) -> None:
        names = [f"/raw/{i}" for i in range(FILES)]
        files = {"file": names, "size": 10**9, "order": np.arange(FILES) % 100}
        tapes = [f"T{i // 100}" for i in range(FILES)]
        pl.DataFrame(files | {"cartridge": tapes}).write_csv(self.folder / "files.csv")
        pl.DataFrame({"task": range(FILES), "file": names}).write_csv(self.folder / "tasks.csv")
        await client.add_inventory(inventory.read(self.folder / "files.csv"))
        tasks = selection.from_task_table(self.folder / "tasks.csv")
        await client.submit((CampaignSpec(name="reco", command=["true"]), tasks))


@asynccontextmanager
async def playing(folder):
    rig = Rig(folder)
    async with AsyncExitStack() as stack:
        await stack.enter_async_context(running(players.play(rig.tape)))
        await stack.enter_async_context(running(players.play(rig.team)))
        yield rig, await stack.enter_async_context(AsyncClient(rig.site))
