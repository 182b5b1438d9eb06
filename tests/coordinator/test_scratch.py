"""A coordinator does not believe a cold store that its disk has altered."""

import pytest

from carousel.coordinator import scratch
from carousel.core.catalog import cold_store
from tests.support.leaders import playing
from tests.support.requests import prepare


@pytest.mark.parametrize("which", [slice(None), slice(1), slice(1, None)])
async def test_a_leader_whose_cold_store_has_rotted_reads_the_log_again(
    tmp_path, monkeypatch, which
):
    maps, enlarge = [], scratch.Mapping.enlarge
    monkeypatch.setattr(
        scratch.Mapping, "enlarge", lambda *it: maps.append(enlarge(*it)) or maps[-1]
    )
    monkeypatch.setattr(cold_store.ColdStore, "_line", lambda it, n: bytearray(it.lines([n]).data))
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await prepare(rig, client)
        before = await client.manifest("done")
        for each in (rotten := maps.copy())[which]:
            each ^= 1
        assert (await client.manifest("done")).equals(before)
        assert len(maps) > len(rotten) > 0
