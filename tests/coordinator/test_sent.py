"""A refused submission adds no bulk file."""

import pytest
from msgspec.structs import replace

from carousel.coordinator import context
from carousel.errors import BadInput, Conflict
from tests.support.requests import campaign, small


async def test_neither_its_sent_files_nor_its_tasks_become_blobs(tmp_path, monkeypatch):
    monkeypatch.setattr(context, "MAX_ENCLOSED_TASKS_BYTES", 0)
    async with small(tmp_path) as (rig, client):
        blobs = rig.site.data("c1") / "consensus/blobs"
        before = set(blobs.glob("?" * 64))
        (cuts := tmp_path / "cuts").write_text("pt > 5")
        spec, tasks = campaign(tmp_path, "reco", 99)
        spec = replace(spec, send=[str(cuts)])
        with pytest.raises(Conflict, match="other tasks"):
            await client.submit((spec, tasks))
        with pytest.raises(BadInput, match="no pool"):
            await client.submit((replace(spec, name="new", pools=["typo"]), tasks))
        assert set(blobs.glob("?" * 64)) == before
        for changed in True, False:
            done = await client.submit((replace(spec, name="new"), tasks))
            assert done.submitted.outcome.changed == changed
        assert len(set(blobs.glob("?" * 64)) - before) == 2
