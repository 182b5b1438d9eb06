"""A dormant campaign reads and changes like any other, in less memory."""

import pickle

import numpy as np
import pyarrow as pa
import pytest

from carousel.core.catalog import dormant, snapshot
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import Catalog
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.worker import Receipt, Result
from tests.support.core import inventory, task_table

SINGLE, JOINED = [[4], [2], [7]], [[4, 1], [2], [7, 1, 0]]


def site() -> Catalog:
    catalog = Catalog()
    catalog.attach("files", FileBatch(inventory(100)))
    catalog.apply(r.FilesAdded(0, "files"))
    for name in "s1", "s2", "s3":
        catalog.apply(r.NodeJoined(0, name, 1, "", 1))
    return catalog


def start(catalog: Catalog, inputs: list[list[int]]) -> Campaign:
    table, number = task_table(inputs), len(catalog.campaigns)
    with pa.ipc.new_file(file := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table)
    spec = CampaignSpec(name=f"c{number}", command=["true"])
    catalog.apply(r.Declared(0, spec, spec.name, enclosed=file.getvalue().to_pybytes()))
    catalog.apply(r.PhaseChanged(0, number, r.Phase.ACTIVE, 0))
    catalog.apply(r.Settled(0, number))
    return catalog.campaigns[number]


def finish(catalog: Catalog, campaign: Campaign) -> None:
    receipts, tasks = [Receipt("s1", 1), Receipt("s2", 1)], range(campaign.tasks.count)
    results = [Result(10 + n, campaign.id, n, 1, 1, 1, bytes(32), [], receipts) for n in tasks]
    catalog.apply(r.Committed(1, results, []))


def restored(catalog: Catalog) -> Catalog:
    facts, pages = snapshot.take(catalog, whole=True)
    return snapshot.restore(facts, pages.items(), lambda _: FileBatch(inventory(100)))


def all_about(campaign: Campaign, attributes: set[str]) -> list[object]:
    tasks, rows = campaign.tasks, np.arange(3)
    found = [getattr(campaign, name) for name in sorted(attributes - {"used_pages", "_offset_at"})]
    return [
        *(it.tolist() for it in found if isinstance(it, np.ndarray | memoryview)),
        *(campaign.facts, campaign.single, campaign.scope, campaign.revisions),
        [list(campaign.inputs(task)) for task in range(3)],
        campaign.versions.first_files(rows).tolist(),
        *(it.table(rows) for it in (tasks, pickle.loads(pickle.dumps(tasks)), tasks.head(3))),
        tasks.reading(1).tolist(),
    ]


@pytest.mark.parametrize("inputs", [SINGLE, JOINED], ids=["single", "joined"])
def test_it_is_repaired_redone_deleted_and_restored_as_any_other(monkeypatch, inputs):
    def life() -> Catalog:
        finish(catalog := site(), start(catalog, inputs))
        catalog.apply(r.OutputsMoved(2, 0, r.pack([1]), r.pack([2, 0])))
        catalog.apply(r.TasksChanged(3, 0, r.pack([2]), r.TaskState.SUPERSEDED, 20, ""))
        catalog.apply(r.OutputsDeleted(4, 0, r.pack([0])))
        return catalog

    catalog = life()
    kept, reopened = catalog.campaigns[0], restored(catalog).campaigns[0]
    assert type(kept) is type(reopened) is dormant.Dormant
    assert kept.holders.tolist() == [[0, 1], [2, 0], [0, 1]]
    monkeypatch.setattr(dormant, "may_be_dormant", lambda _: False)
    names = set(vars(plain := life().campaigns[0]))
    assert all_about(kept, names) == all_about(reopened, names) == all_about(plain, names)


def test_a_column_that_was_taken_before_its_end_still_follows_it():
    holders = (campaign := start(catalog := site(), SINGLE)).holders
    finish(catalog, campaign)
    catalog.apply(r.OutputsMoved(2, 0, r.pack([1]), r.pack([2, 0])))
    assert holders[1].tolist() == [2, 0]


def test_a_restart_parses_no_task_list(monkeypatch):
    finish(catalog := site(), start(catalog, SINGLE))
    monkeypatch.setattr(dormant, "_parsed", pytest.fail)
    monkeypatch.setattr(pa.ipc, "open_file", pytest.fail)
    assert restored(catalog).campaigns[0].attempt.tolist() == [10, 11, 12]
