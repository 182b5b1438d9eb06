"""A request is declared, let in and settled in one entry of the log."""

from carousel.coordinator import batches
from carousel.core.catalog import records as r
from carousel.protocol.commands import Limit
from tests.support.requests import campaign, small


async def test_a_request_takes_one_append(tmp_path, monkeypatch):
    appended, encode = [], batches.encode
    async with small(tmp_path) as (_, client):
        await client.command(Limit(drives=0))
        monkeypatch.setattr(batches, "encode", lambda it: appended.append(it) or encode(it))
        await client.submit(campaign(tmp_path, "more", 1))
    kinds = [set(map(type, batch.records)) for batch in appended]
    assert any({r.Declared, r.PhaseChanged, r.Settled} <= its for its in kinds)
