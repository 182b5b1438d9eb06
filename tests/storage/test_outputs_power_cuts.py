"""What a receipt names would outlive a power cut."""

from carousel.storage.output_index import Layout, OutputIndex
from tests.support.output_bytes import KEY, LARGE, SMALL
from tests.support.sites import make_site
from tests.support.storage import rig_of

SYNCHRONOUS_FULL = 2


async def test_a_large_output_is_fsynced_on_both_nodes_by_the_time_of_its_receipts(tmp_path, disks):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        await rig.worker.store(KEY, "out", LARGE)
        by_then = dict(disks.synced)
    disks.synced = by_then
    for folder in map(rig.site.data, rig.names):
        disks.cut(folder)
        assert Layout(folder / "outputs").file(KEY.attempt).read_bytes() == LARGE


async def test_sqlite_fsyncs_each_batch_of_small_outputs_as_it_commits(tmp_path, monkeypatch):
    add, states = OutputIndex.add_small, []

    def watched(shelf, rows):
        verdicts, database = add(shelf, rows), shelf._db
        states.append((*database.execute("PRAGMA synchronous").fetchone(), database.in_transaction))
        return verdicts

    monkeypatch.setattr(OutputIndex, "add_small", watched)
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        await rig.worker.store(KEY, "out", SMALL)
    assert states == [(SYNCHRONOUS_FULL, False)] * 2
