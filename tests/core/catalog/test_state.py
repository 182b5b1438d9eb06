"""Claims always equal what the tasks' states imply, in the catalog and in its snapshots."""

import numpy as np
import pyarrow as pa
import pytest

from carousel.core.catalog import bulk, columns, snapshot
from carousel.core.catalog import records as r
from carousel.core.catalog.files import Files
from carousel.core.catalog.state import Catalog
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.worker import Receipt, Result
from tests.support.core import inventory, task_table

FILES = 40


@pytest.fixture(params=[0, columns.MOST_PACKED_TASKS], ids=["in pages", "packed"])
def either_form(request, monkeypatch):
    monkeypatch.setattr(columns, "MOST_PACKED_TASKS", request.param)


def prepare(table):
    return bulk.TaskBatch(table) if "files" in table.column_names else bulk.FileBatch(table)


class History:
    """Random records that the engine could have made."""

    def __init__(self, seed: int):
        self.rng = np.random.default_rng(seed)
        self.catalog, self.tables, self.step = Catalog(), {}, 0
        self.apply(r.FilesAdded(0, "a"), inventory(FILES // 2))
        self.apply(r.FilesAdded(0, "b"), inventory(FILES // 2, FILES // 2))
        for name in ("s1", "s2"):
            self.apply(r.NodeJoined(0, name, 1, "", 1))

    def apply(self, record, table=None):
        if table is not None:
            self.tables[record.blob] = table
            batch = prepare(table)
            if isinstance(record, r.Declared) and self.step % 2:
                self.catalog.files.tally(batch)
            self.catalog.attach(record.blob, batch)
        return self.catalog.apply(record)

    def advance(self):
        rng, campaigns = self.rng, self.catalog.campaigns
        self.step = at = self.step + 1
        if not campaigns or rng.random() < 0.03:
            inputs = [rng.permutation(FILES)[: rng.integers(1, 4)].tolist() for _ in range(30)]
            spec = CampaignSpec(name=f"c{at}", command=["true"])
            return self.apply(r.Declared(at, spec, spec.name), task_table(inputs))
        campaign = campaigns[rng.integers(len(campaigns))]
        if campaign.active and not campaign.facts.settled:
            return self.apply(r.Settled(at, campaign.id))
        if rng.random() < 0.2:
            phase = r.Phase(rng.choice([0, 1, 1, 1, 2, 3]))
            return self.apply(r.PhaseChanged(at, campaign.id, phase, at))
        if campaign.may_run and rng.random() < 0.6:
            receipts = [Receipt("s1", 1), Receipt("s2", 1)]
            tasks = rng.permutation(np.flatnonzero(campaign.state <= 2))[:3].tolist()
            results = [Result(at, campaign.id, t, 1, 1, 1, bytes(32), [], receipts) for t in tasks]
            return self.apply(r.Committed(at, results, ["host"] * len(results)))
        if rng.random() < 0.5:
            some, holders = r.pack(rng.permutation(30)[:4]), r.pack(rng.integers(2, size=8))
            others = [
                r.Blamed(at, campaign.id, some),
                r.OutputsMoved(at, campaign.id, some, holders),
                r.OutputsFlagged(at, campaign.id, some, r.TaskFlag(int(rng.choice([2, 4])))),
            ]
            return self.apply(others[rng.integers(3)])
        tasks = rng.permutation(np.flatnonzero(campaign.state < r.TaskState.COMMITTED))[:5]
        state = r.TaskState(rng.integers(r.TaskState.COMMITTED))
        return self.apply(r.TasksChanged(at, campaign.id, r.pack(tasks), state, at, ""))


def claims_by_hand(catalog: Catalog) -> list[int]:
    claims = [0] * FILES
    for campaign in catalog.campaigns:
        for task in range(campaign.tasks.count):
            if campaign.active and campaign.state[task] <= r.TaskState.UNREADABLE:
                for file in campaign.inputs(task):
                    claims[file] += 1
    return claims


@pytest.mark.parametrize("seed", range(20))
def test_claims_follow_from_task_states(seed):
    history = History(seed)
    for _ in range(150):
        before = history.catalog.files.claims.copy()
        unclaimed = history.advance()
        after = history.catalog.files.claims
        assert after.tolist() == claims_by_hand(history.catalog)
        assert sorted(unclaimed) == np.flatnonzero((before > 0) & (after == 0)).tolist()
    for campaign in history.catalog.campaigns:
        assert campaign.facts.input_bytes == history.catalog.files.size[campaign.tasks.inputs].sum()
        assert campaign.facts.counts == np.bincount(campaign.state, minlength=7).tolist()


@pytest.mark.parametrize("seed", range(10))
def test_pages_of_successive_snapshots_restore_the_catalog(either_form, seed):
    history, pages = History(seed), {}
    for _ in range(10):
        for _ in range(15):
            history.advance()
        facts, changed = snapshot.take(history.catalog, whole=False)
        pages |= changed
    copy = snapshot.restore(facts, pages.items(), lambda blob: prepare(history.tables[blob]))
    assert snapshot.take(copy, whole=True)[1] == snapshot.take(history.catalog, whole=True)[1]
    assert copy.site == history.catalog.site
    assert [c.facts for c in copy.campaigns] == [c.facts for c in history.catalog.campaigns]
    assert copy.files.claims.tolist() == claims_by_hand(history.catalog)
    assert copy.files.names[FILES - 1] == f"/raw/{FILES - 1}"


@pytest.mark.parametrize("seed", range(10))
def test_a_snapshot_stays_as_it_was_while_the_catalog_goes_on(either_form, seed, monkeypatch):
    for module in ("snapshot", "state", "campaign"):
        monkeypatch.setattr(f"carousel.core.catalog.{module}.PAGE_SHIFT", 3)
    history = History(seed)
    for _ in range(40):
        history.advance()
    facts, pages = snapshot.take(history.catalog, whole=True)
    taken = snapshot.Snapshot(history.catalog, whole=True)
    for _ in range(5):
        for _ in range(20):
            history.advance()
        assert taken.everything() == (facts, pages)
    taken.close()
    assert snapshot.take(history.catalog, whole=False)[1] not in ({}, pages)


def test_copies_from_before_a_restore_may_be_in_the_way_also_on_a_node_that_the_backup_lacks():
    catalog = Catalog()
    catalog.apply(r.NodeJoined(0, "s1", 1, "url/s1", 600))
    catalog.apply(r.RestoredFromBackup(0, 1_000))
    catalog.apply(r.NodeJoined(0, "s2", 1, "url/s2", 600))
    assert [node.write_off_floor for node in catalog.site.nodes] == [1_000, 1_000]


@pytest.mark.parametrize("more", [5, 100])  # into the spare rows, and past them
def test_preparing_files_shows_nothing_and_loses_no_claim(more):
    files, other = Files(), inventory(more, 500)
    files.add(prepare(inventory(FILES)))
    other = other.drop_columns("second_cartridge").append_column(
        "second_cartridge", pa.repeat("never added", more)
    )
    batch = prepare(inventory(more, FILES))
    for prepared in (prepare(other), batch):
        files.prepare(prepared)
    assert (len(files), files.cartridge_names) == (FILES, ["T0", "T1", "T2", "T3"])
    files.claims[3] = 7
    files.add(batch)
    whole, rows = inventory(FILES + more), list(range(FILES + more))
    assert files.claims.tolist() == [7 * (file == 3) for file in rows]
    assert files.names.take(rows[::-1]) == whole["file"].to_pylist()[::-1]
    assert [files.cartridge_names[c] for c in files.cartridge] == whole["cartridge"].to_pylist()
    assert files.position.tolist() == whole["position"].to_pylist()
    assert files.total_bytes == sum(whole["size"].to_pylist())
    assert not any(map(files.second_copy, rows))
