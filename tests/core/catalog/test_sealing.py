"""An ended campaign leaves memory, and is still read and changed like any other."""

import errno
import gc
import pickle
import tracemalloc
from functools import partial

import numpy as np
import pyarrow as pa
import pytest

from carousel.coordinator import scratch
from carousel.core import validate
from carousel.core.catalog import cold_store, paged_out, sealing, snapshot
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import OWN, FileBatch, TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import Catalog
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.worker import Receipt, Result
from tests.support.core import inventory, task_table

SINGLE, JOINED = [[4], [2], [7]], [[4, 1], [2], [7, 1, 0]]


def site(*store) -> Catalog:
    catalog = Catalog(*store)
    catalog.attach("files", FileBatch(inventory(100)))
    catalog.apply(r.FilesAdded(0, "files"))
    for name in "s1", "s2", "s3":
        catalog.apply(r.NodeJoined(0, name, 1, "", 1))
    return catalog


def with_own(inputs: list[list[int]]) -> pa.Table:
    own = pa.array([min(len(it), 2) for it in inputs], pa.int16())
    return task_table(inputs).append_column(OWN, own) if inputs is JOINED else task_table(inputs)


def start(catalog: Catalog, inputs: list[list[int]], enclosed: bool = True) -> Campaign:
    table, number = with_own(inputs), len(catalog.campaigns)
    with pa.ipc.new_file(file := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table)
    spec = CampaignSpec(name=f"c{number}", command=["true"])
    if not enclosed:
        catalog.attach(spec.name, TaskBatch(table))
    catalog.apply(r.Declared(0, spec, spec.name, enclosed=file.getvalue().to_pybytes() * enclosed))
    catalog.apply(r.PhaseChanged(0, number, r.Phase.ACTIVE, 0))
    catalog.apply(r.Settled(0, number))
    return catalog.campaigns[number]


def finish(catalog: Catalog, campaign: Campaign) -> None:
    receipts, tasks = [Receipt("s1", 1), Receipt("s2", 1)], range(campaign.tasks.count)
    results = [Result(10 + n, campaign.id, n, 1, 1, 1, bytes(32), [], receipts) for n in tasks]
    catalog.apply(r.Committed(1, results, []))


def seal(catalog: Catalog) -> None:
    while catalog.sealing.advance():
        pass
    validate._sealed(catalog)


def restored(catalog: Catalog, inputs: list[list[int]] = SINGLE) -> Catalog:
    facts, pages = snapshot.take(catalog, whole=True)
    blobs = {"files": FileBatch(inventory(100)), "c0": TaskBatch(with_own(inputs))}
    return snapshot.restore(facts, pages.items(), blobs.__getitem__)


def all_about(campaign: Campaign, attributes: set[str]) -> list[object]:
    tasks, rows = campaign.tasks, np.arange(3)
    found = [getattr(campaign, name) for name in sorted(attributes - {"_offset_at"})]
    columns = np.ndarray | memoryview | paged_out.PagedOutColumn | paged_out.PagedOutItems
    return [
        *(np.array(it[:]).tolist() for it in found if isinstance(it, columns)),
        *(campaign.facts, campaign.single, campaign.scope, campaign.revisions),
        [list(campaign.inputs(task)) for task in range(3)],
        campaign.versions.first_files(rows).tolist(),
        *(it.table(rows) for it in (tasks, pickle.loads(pickle.dumps(tasks)), tasks.head(3))),
        tasks.own is None or tasks.own[rows].tolist(),
        tasks.reading(np.array([1, 2]))[0].tolist(),
        tasks.rows_named([tasks.names[2], "none"]).tolist(),
    ]


@pytest.mark.parametrize("enclosed", [True, False], ids=["enclosed", "blob"])
@pytest.mark.parametrize("inputs", [SINGLE, JOINED], ids=["single", "joined"])
def test_it_is_repaired_deleted_redone_and_restored_as_any_other(monkeypatch, inputs, enclosed):
    def life() -> tuple[list[object], list[bool]]:
        campaign = start(catalog := site(), inputs, enclosed)
        names, seen, sealed = set(vars(campaign)), [], []
        finish(catalog, campaign)
        for record in (
            r.OutputsMoved(2, 0, r.pack([1]), r.pack([-1, 0])),
            r.OutputsMoved(2, 0, r.pack([1]), r.pack([2, 0])),
            r.OutputsDeleted(4, 0, r.pack([0])),
            r.TasksChanged(3, 0, r.pack([2]), r.TaskState.SUPERSEDED, 20, ""),
        ):
            catalog.apply(record)
            seal(catalog)
            for it in campaign, restored(catalog, inputs).campaigns[0]:
                seen.append(pickle.loads(pickle.dumps(all_about(it, names))))
                sealed.append(it.sealed)
        return seen, sealed

    seen, sealed = life()
    assert sealed[::2] == sealed[1::2] == [False, True, True, False]
    monkeypatch.setattr(sealing, "_may_be_paged_out", lambda _: False)
    monkeypatch.setattr(sealing, "_is_final", lambda _: False)
    assert life() == (seen, [False] * 8)


def test_facts_that_were_taken_before_it_was_sealed_still_follow_it():
    facts = (campaign := start(catalog := site(), SINGLE)).facts
    finish(catalog, campaign)
    seal(catalog)
    catalog.apply(r.OutputsDeleted(4, 0, r.pack([0])))
    assert facts.deleted == 1


def test_a_large_one_may_change_while_it_is_being_paged_out(monkeypatch):
    monkeypatch.setattr(sealing, "MOST_RECOUNTED_TASKS", 2)
    finish(catalog := site(), campaign := start(catalog, [[n] for n in range(50)], False))
    expected, rng = campaign.holders.copy(), np.random.default_rng(1)
    for _ in range(30):
        expected[tasks := rng.choice(50, 5, replace=False)] = rng.choice(3, 2, replace=False)
        catalog.apply(r.OutputsMoved(2, 0, r.pack(tasks), r.pack(expected[tasks])))
        catalog.sealing.advance(rows=4)
        validate._sealed(catalog)
        assert campaign.holders.tolist() == expected.tolist()
    assert campaign.sealed


def test_a_restart_parses_no_short_task_list(monkeypatch):
    finish(catalog := site(), start(catalog, SINGLE))
    monkeypatch.setattr(paged_out, "_parsed", pytest.fail)
    monkeypatch.setattr(pa.ipc, "open_file", pytest.fail)
    assert restored(catalog).campaigns[0].attempt.tolist() == [10, 11, 12]


def test_a_restart_seals_whole_runs_and_comes_to_the_same_sums(monkeypatch):
    catalog = site()
    for number in range(11):
        campaign = start(catalog, [[n] for n in range(2 + number)])
        if number != 4:
            finish(catalog, campaign)
    catalog.apply(r.OutputsDeleted(4, 1, r.pack([0])))
    catalog.apply(r.OutputsMoved(4, 6, r.pack([1]), r.pack([-1, 0])))
    catalog.apply(r.OutputsMoved(4, 9, r.pack([1]), r.pack([2, 0])))
    seal(catalog)
    monkeypatch.setattr(snapshot, "RUN_CAMPAIGNS", 3)
    monkeypatch.setattr(sealing.Sealing, "_seal", pytest.fail)
    seal(again := restored(catalog))
    assert [it.id for it in again.unsealed()] == [4, 6]
    assert again.sealing.use == catalog.sealing.use
    assert [it.id for it in again.sealing.largest()] == [10, 9, 8, 7, 5, 3, 2, 1]
    for one, other in zip(again.campaigns, catalog.campaigns, strict=True):
        assert (one.name, one.facts) == (other.name, other.facts)
    assert snapshot.take(again, whole=True)[1] == snapshot.take(catalog, whole=True)[1]


def test_a_correction_opens_only_the_campaigns_that_read_its_files():
    catalog = site()
    for inputs in SINGLE, JOINED, SINGLE:
        finish(catalog, start(catalog, inputs))
    seal(catalog := restored(catalog))
    before = [it.facts.committed_input_bytes for it in catalog.campaigns]
    table = inventory(100).take([1]).append_column("id", pa.array([1], pa.int32()))
    table = table.set_column(
        table.column_names.index("size"), "size", [[catalog.files.size[1] + 5]]
    )
    assert catalog.sealing.may_read(np.array([1])) == [1]
    catalog.attach("correction", FileBatch(table))
    catalog.apply(r.FilesCorrected(5, "correction", 100))
    assert catalog.unsealed() == [catalog.campaigns[1]]
    after = [it.facts.committed_input_bytes for it in catalog.campaigns]
    assert np.subtract(after, before).tolist() == [0, 10, 0]  # two tasks read it


def test_a_sealed_campaign_keeps_less_than_a_kilobyte(tmp_path):
    def run(count: int) -> int:
        for _ in range(count):
            finish(catalog, start(catalog, [[n] for n in range(100)]))
            catalog.sealing.advance()
        # These two write out what the pages out have cached.
        catalog.sealing.may_read(np.array([0]))
        catalog.sealing.cold_store.lines(np.array([0]))
        gc.collect()
        return tracemalloc.get_traced_memory()[0]

    catalog = site(partial(scratch.Mapping, tmp_path))
    run(10)
    tracemalloc.start()
    try:
        assert run(200) < 200 * 1_000
    finally:
        tracemalloc.stop()


def test_with_a_full_disk_it_stays_in_memory():
    class Full(cold_store.Medium):
        def enlarge(self, *_):
            raise OSError(errno.ENOSPC, "full")

    catalog = site(Full)
    for enclosed in True, False:
        finish(catalog, campaign := start(catalog, SINGLE, enclosed))
        seal(catalog)
        assert (campaign.sealed, campaign.attempt.tolist()) == (False, [10, 11, 12])


@pytest.mark.parametrize("enclosed", [True, False], ids=["enclosed", "blob"])
@pytest.mark.parametrize("inputs", [SINGLE, JOINED], ids=["single", "joined"])
def test_late_results_may_be_prefetched_before_they_are_refused(inputs, enclosed):
    finish(catalog := site(), campaign := start(catalog, inputs, enclosed))
    seal(catalog)
    campaign.prefetch([0, 1, 2])
    assert campaign.sealed
    assert not campaign.can_win(0, 20)
