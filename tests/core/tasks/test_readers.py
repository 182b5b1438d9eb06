"""The index of readers gives what a search of the task lists would, however its runs are merged."""

from random import Random

import numpy as np
import pyarrow as pa
import pytest

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.tasks import readers
from tests.support.scheduler import task_table

FILES = 60


@pytest.mark.parametrize("seed", range(6))
def test_it_finds_every_reader_as_campaigns_come_grow_and_finish(monkeypatch, seed):
    monkeypatch.setattr(readers, "MAX_MERGED", 200)
    draw, index, lists = Random(seed), readers.Readers(), {}
    for step in range(60):
        if lists and draw.random() < 0.3:
            del lists[campaign := draw.choice(list(lists))]
            index.finished(campaign)
        else:
            campaign = draw.choice(list(lists)) if lists and draw.random() < 0.2 else step
            tasks, before = lists.setdefault(campaign, []), len(lists[campaign])
            tasks += [
                sorted({0, *draw.sample(range(5, FILES - 5), draw.randint(1, 3))})
                for _ in range(draw.choice([1, 3, 40]))
            ]
            run = readers.index(campaign, TaskBatch(task_table(tasks)), before)
            index.add([run], {campaign: len(tasks)})
        files = draw.sample(range(FILES), draw.choice([3, 30]))
        true = {(f, c, t) for c, its in lists.items() for t, x in enumerate(its) for f in x}
        true = {row for row in true if row[0] in files}
        found = index.of(np.array(files))
        assert {
            (f, c, t) for c, fs, ts in found for f, t in zip(fs, ts, strict=True) if c in lists
        } == true
        pairs, wide = index.pairs(files)
        rows = [(files[place], c, t) for place, c, t in pairs]
        rows += [(f, c, t) for f in wide for c, its in index.views(f) for t in its]
        assert sorted(row for row in rows if row[1] in lists) == sorted(true)
        sampled = {(f, c) for c, fs, _ in index.of(np.array(files), 2) for f in fs if c in lists}
        assert sampled == {row[:2] for row in true}
    for campaign in lists:
        index.finished(campaign)
    assert not index.indexed


@pytest.mark.parametrize("begin", [0, 130])
def test_whole_ranges_of_files_are_found_without_a_table(monkeypatch, begin):
    monkeypatch.setattr(readers, "MAX_MERGED", 16)
    files = np.r_[5:200, 300:500, 501:700].astype(np.int32)
    run = readers.index(3, TaskBatch(pa.table({"files": files})), begin)
    assert np.shares_memory(run.files, files)
    known, asked = readers.Readers(), np.arange(710, dtype=np.int32)
    known.add([run], {3: len(files)})
    expected = [(file, 3, task) for task, file in enumerate(files.tolist())][begin:]
    assert list(known.pairs(asked.tolist())[0]) == expected
    assert [(f, *x[1:]) for f in range(710) for x in known.pairs([f])[0]] == expected
