"""Plain HTTP requests to a real coordinator."""

import asyncio
import io
from contextlib import asynccontextmanager

import aiohttp
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

from carousel.client import AsyncClient
from carousel.inputs import selection
from carousel.net import security
from carousel.protocol import commands as c
from carousel.protocol.commands import CampaignSpec
from tests.support.leaders import playing

PAUSE = c.ChangeCampaign(campaign="reco", verb="pause")
RESUME = c.ChangeCampaign(campaign="reco", verb="resume")


@asynccontextmanager
async def small(folder):
    """`done` has five outputs, and no later task ever ends, such as those of `reco`."""
    async with playing(folder) as (rig, client), rig.coordinator():
        await prepare(rig, client)
        yield rig, client


async def prepare(rig, client: AsyncClient) -> None:
    submit, client.submit = client.submit, lambda _: asyncio.sleep(0)
    await rig.submit(client)
    client.submit = submit
    await client.submit(campaign(rig.folder, "done"))
    await client.wait(["done"])
    rig.team.task_s = 10_000
    await client.submit(campaign(rig.folder, "reco"))


async def post(rig, data: bytes, headers: dict[str, str]) -> int:
    token = {"Authorization": f"Bearer {security.token(rig.site, 'operator')}"}
    url = f"{rig.site.url(rig.site.coordinator('c1'))}/v1/commands"
    async with (
        aiohttp.ClientSession() as session,
        session.post(url, data=data, headers=token | headers) as reply,
    ):
        return reply.status


def head(token: str, body: bytes) -> bytes:
    lines = ["POST /v1/commands HTTP/1.1", "Host: x", f"Authorization: Bearer {token}"]
    return "\r\n".join([*lines, f"Content-Length: {len(body)}", "", ""]).encode()


def campaign(folder, name, count=5):
    pl.read_csv(folder / "tasks.csv").head(count).write_csv(folder / f"{name}.csv")
    spec = CampaignSpec(name=name, command=["true"])
    return spec, selection.from_task_table(folder / f"{name}.csv")


def repeated(name: str, rows: int) -> bytes:
    table = pa.table({"name": pa.DictionaryArray.from_arrays([0] * rows, [name])})
    pq.write_table(table, data := io.BytesIO(), compression="zstd", store_schema=False)
    return data.getvalue()
