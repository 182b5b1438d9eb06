"""A leader that is deposed lets its catalog go."""

import asyncio
import contextvars
import weakref

from carousel.coordinator import changes, memory
from tests.support.requests import campaign, small
from tests.support.sites import until


async def test_neither_a_request_under_way_nor_its_connections_keep_it(tmp_path, monkeypatch):
    async def deposed_meanwhile(leading, *rest):
        if not catalogs:
            catalogs.append(weakref.ref(leading.catalog))
            contexts.append(contextvars.copy_context())  # as a connection that it opens would
            await leading.leader.term.resign()
            await asyncio.sleep(0.3)
        return await submit(leading, *rest)

    catalogs, contexts, submit = [], [], changes.submit
    monkeypatch.setattr(memory, "FIRST_GC_PAUSE_S", 0.1)
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(changes, "submit", deposed_meanwhile)
        await client.submit(campaign(tmp_path, "more"))
        await until(lambda: catalogs[0]() is None, 4)
