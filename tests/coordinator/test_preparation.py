"""A site ignores the leading slash of a name, so a file is not added under both spellings."""

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from carousel.config import S3Config, TapeConfig
from carousel.coordinator.preparation import compare_inventory
from carousel.errors import BadInput, Conflict
from carousel.inputs import comparison, inventory
from carousel.inputs.archive import Archive
from carousel.inputs.unplaced import Shape
from carousel.protocol.api import InventoryRequest

SHAPE = Shape({"main": TapeConfig(drives=1)})


def listing(*names):
    files = pl.DataFrame({"file": names, "size": 5, "adler32": 1})
    return inventory.of_scan(files.with_columns(modified=0, dataset=pl.lit("d")), "main")


def outcome(folder, known, verb, offered, shape=SHAPE):
    first = comparison.compare(Archive(), listing(*known)).added
    archive = Archive.of(comparison.placed(first, SHAPE))
    table = pa.table({"file": offered}) if verb == "retire" else listing(*offered)
    pq.write_table(table, upload := folder / "upload")
    request, paths = InventoryRequest(upload="", verb=verb), [folder / it for it in "abc"]
    return compare_inventory(archive, upload, request, shape, paths)[0]


SPELLINGS = [("run/a", "/run/a"), ("/run/a", "run/a"), ("//run/a", "/run/a"), ("run/a", "//run/a")]


@pytest.mark.parametrize("shape", [SHAPE, Shape({**SHAPE.sites, "simulated": None})])
@pytest.mark.parametrize("verb", ["scan", "add", "correct"])
@pytest.mark.parametrize(("known", "offered"), SPELLINGS)
def test_a_known_file_is_not_added_again_under_its_other_spelling(
    tmp_path, shape, verb, known, offered
):
    found = outcome(tmp_path, [known], verb, ["/run/new", offered], shape)
    assert (found.added, found.moved) == (1, 0)


@pytest.mark.parametrize(("known", "offered"), SPELLINGS)
def test_a_file_is_retired_under_either_spelling(tmp_path, known, offered):
    assert outcome(tmp_path, [known], "retire", [offered]).changed


@pytest.mark.parametrize("known", ["/b", "/a"])
def test_two_spellings_in_one_listing_are_refused(tmp_path, known):
    with pytest.raises(Conflict, match="'a' and '/a' are one file"):
        outcome(tmp_path, [known], "add", ["/a", "a"])


def test_a_url_is_no_name_for_a_real_site_but_one_that_is_known_can_be_retired(tmp_path):
    url = "davs://tape.invalid/raw/a"
    with pytest.raises(BadInput, match="is a URL"):
        outcome(tmp_path, ["/a"], "add", ["/b", url])
    assert outcome(tmp_path, [url], "retire", [url]).changed


@pytest.mark.parametrize("offered", ["/d//f", "./d/f", "/./d/.//./f"])
def test_a_path_with_needless_parts_is_no_further_file(tmp_path, offered):
    assert outcome(tmp_path, ["/d/f"], "add", [offered, "/d./f", "/.d/f"]).added == 2


def test_twins_that_the_inventory_has_can_be_told_apart(tmp_path):
    assert not outcome(tmp_path, ["/a", "a"], "correct", ["/a", "a"]).changed
    assert outcome(tmp_path, ["/a", "a"], "retire", ["a"]).changed


def test_keys_with_a_further_slash_are_other_objects(tmp_path):
    bucket = Shape({"main": S3Config(url="s3://b", endpoint="http://127.0.0.1:1", staged_bytes=1)})
    assert outcome(tmp_path, ["/a"], "scan", ["/a", "//a"], bucket).added == 1
