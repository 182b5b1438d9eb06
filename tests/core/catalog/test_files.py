"""The inventory's columns and totals, as files move and are corrected."""

import numpy as np
import pyarrow as pa

from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.files import Files
from tests.support.scheduler import tidy


def changed(table, ids, **columns) -> FileBatch:
    rows = table.take(ids).to_pydict() | {name: [it] * len(ids) for name, it in columns.items()}
    return FileBatch(pa.table(rows | {"id": pa.array(ids, pa.int32())}))


def test_a_plan_keeps_the_columns_that_it_began_with():
    files, table = Files(), tidy(5)
    files.add(FileBatch(table))
    files.keep_still_for_plans()
    held = files.size, files.cartridge
    before = [column.copy() for column in held]
    files.correct(changed(table, [1], size=7, cartridge="other"), floor=1)
    assert all(map(np.array_equal, held, before))
    assert (files.size[1], files.cartridge_names[files.cartridge[1]]) == (7, "other")


def test_the_totals_follow_corrections_and_retirements():
    files, table = Files(), tidy(5).set_column(3, "size", [[10, 50, 50, 20, 30]])
    files.add(FileBatch(table))
    for ids, columns, total_bytes, largest_bytes in (
        ([1], {"retired": True}, 110, 50),
        ([2], {"size": 5}, 65, 30),
        ([4, 3], {"retired": True}, 15, 10),
        ([1], {"size": 70}, 85, 70),
    ):
        files.correct(changed(table, ids, **columns), floor=1)
        assert (files.total_bytes, files.largest_bytes) == (total_bytes, largest_bytes)


def test_a_large_batch_is_filled_in_by_threads(monkeypatch):
    monkeypatch.setattr("carousel.core.catalog.files.LARGE_ROWS", 4)
    known, tables = Files(), (tidy(3), tidy(101))
    for table in tables:
        known.add(FileBatch(table))
    whole = pa.concat_tables(tables)
    for column in "size", "position", "adler32":
        assert getattr(known, column).tolist() == whole[column].to_pylist()
    assert [known.cartridge_names[n] for n in known.cartridge] == whole["cartridge"].to_pylist()
