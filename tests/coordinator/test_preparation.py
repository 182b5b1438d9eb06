"""A site ignores the leading slash of a name, so a file is not added under both spellings."""

import polars as pl
import pyarrow.parquet as pq
import pytest

from carousel.config import TapeConfig
from carousel.coordinator.preparation import compare_inventory
from carousel.inputs import comparison, inventory
from carousel.inputs.archive import Archive
from carousel.inputs.unplaced import Shape
from carousel.protocol.api import InventoryRequest

SHAPE = Shape({"main": TapeConfig(drives=1)})


def listing(*names):
    files = pl.DataFrame({"file": names, "size": 5, "adler32": 1})
    return inventory.of_scan(files.with_columns(modified=0, dataset=pl.lit("d")), "main")


@pytest.mark.parametrize("verb", ["scan", "add"])
@pytest.mark.parametrize(("known", "offered"), [("run/a", "/run/a"), ("/run/a", "run/a")])
def test_a_known_file_is_not_added_again_under_its_other_spelling(tmp_path, verb, known, offered):
    first = comparison.compare(Archive(), listing(known)).added
    archive = Archive.of(comparison.placed(first, SHAPE))
    pq.write_table(listing("/run/new", offered), upload := tmp_path / "upload")
    request, paths = InventoryRequest(upload="", verb=verb), [tmp_path / it for it in "abc"]
    found = compare_inventory(archive, upload, request, SHAPE, paths)
    assert (found.added, found.moved) == (1, 0)
