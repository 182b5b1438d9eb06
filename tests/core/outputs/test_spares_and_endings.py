"""While the nodes are searched for spares of lost outputs, nobody is told how a campaign ended."""

import asyncio

import pytest

from carousel.core.outputs.replicas.manager import ReplicaManager
from carousel.protocol.commands import SetHook
from tests.support.leaders import FILES, playing
from tests.support.sites import PATIENCE_S, until
from tests.support.watched import Watched


@pytest.mark.parametrize("meanwhile", ["out_of_reach", "degraded"])
async def test_wait_outlasts_the_search(tmp_path, monkeypatch, meanwhile):
    """They are degraded while a holder that has come back has yet to say what it lacks."""
    monkeypatch.setattr(ReplicaManager, meanwhile, lambda *_: 1)
    monkeypatch.setattr(ReplicaManager, "seeking", lambda _: meanwhile == "degraded")
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        await until(lambda: len(rig.acknowledged()) == FILES)
        row = await client.campaign("reco")
        assert (row.state, row.ending) == ("done", None)
        monkeypatch.setattr(ReplicaManager, meanwhile, lambda *_: 0)
        monkeypatch.setattr(ReplicaManager, "lost", lambda *_: 1)
        monkeypatch.setattr(ReplicaManager, "seeking", lambda _: False)
        async with asyncio.timeout(PATIENCE_S):
            assert (await client.wait(["reco"]))[0].ending == "incomplete"


def test_so_does_a_hook():
    core = Watched()
    core.command(SetHook(name="shift", program=["true"]))
    assert core.look(3, seeking=True, reco="done") == []
    assert core.look(3, reco="done") == ["campaign_ended"]
