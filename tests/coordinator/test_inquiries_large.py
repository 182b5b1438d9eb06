"""Large answers that are under way when something else happens."""

from pathlib import Path

from carousel.consensus import backup, checked
from carousel.coordinator import inquiries
from tests.support.leaders import playing
from tests.support.logs import started


async def test_a_manifest_outlasts_the_end_of_a_term(tmp_path: Path, monkeypatch) -> None:
    write_manifest = inquiries.write_manifest

    async def deposed_meanwhile(leading, *arguments) -> None:
        await write_manifest(leading, *arguments)
        leading.uploads.clear()

    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        monkeypatch.setattr(inquiries, "write_manifest", deposed_meanwhile)
        assert len(await client.manifest("reco")) == 3_000


async def test_a_backup_reads_no_bulk_file_through_before_it_sends_it(tmp_path, monkeypatch):
    """With large ones, its caller would give up on the silence."""
    hashed, sha256_of = [], checked.sha256_of
    async with started(tmp_path, 1) as cluster:
        leader = await cluster.leader()
        await leader.append(b"named", (await leader.publish(b"an inventory"),))
        monkeypatch.setattr(checked, "sha256_of", lambda p: hashed.append(p) or sha256_of(p))
        assert (await backup.download(cluster.site, tmp_path / "backup.tar")).sequence == 2
        assert not hashed
