"""A refused submission adds no bulk file, and a sent one that rots is noticed."""

import asyncio
import hashlib

import pytest
from msgspec.structs import replace

from carousel.coordinator import context
from carousel.errors import BadInput, Conflict
from carousel.net import http
from carousel.protocol import attachments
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


@pytest.mark.parametrize("kept", [slice(-1), slice(1, None), None], ids=["end", "start", "all"])
async def test_a_sent_file_that_rots_has_an_alarm_until_it_is_put_back(tmp_path, kept):
    async def alarm_becomes(wanted: bool) -> None:
        async with asyncio.timeout(60):
            while any(blob.name in it for it in (await client.status()).alarms) != wanted:
                await asyncio.sleep(0.05)

    async with small(tmp_path) as (rig, client):
        (cuts := tmp_path / "cuts").write_text("pt > 5")
        spec, tasks = campaign(tmp_path, "new")
        await client.submit((replace(spec, send=[str(cuts)]), tasks))
        packed = attachments.pack(cuts)
        blob = rig.site.data("c1") / "consensus/blobs" / hashlib.sha256(packed).hexdigest()
        for copy in list(blob.parent.rglob(f"{blob.name}*")):  # the lobby has one too
            copy.unlink()
        if kept:
            blob.write_bytes(packed[kept])
        url = f"{rig.site.coordinator_urls()['c1']}{attachments.PATH}/{blob.name}"
        async with http.session(rig.site, "worker") as session, session.get(url) as response:
            assert await response.read() != packed
        await alarm_becomes(True)
        blob.write_bytes(packed)
        await alarm_becomes(False)
