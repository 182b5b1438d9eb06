"""Which file of the inventory a listed name stands for."""

import polars as pl
import pyarrow as pa
import pytest

from carousel.errors import BadInput
from carousel.inputs import matching
from carousel.inputs.archive import Archive
from carousel.inputs.lookup import ABSENT
from carousel.inputs.source import Source

FILES = pl.Series(["/s/a", "/s/b c", "/s/d%20e", "/s/f g", "/s/f%20g", "/t/run1/x", "/t/run2/x"])
ARCHIVE = Archive.of(pa.table({"file": FILES.to_list()}))


@pytest.mark.parametrize(
    ("url", "file"),
    [
        ("srm://se:8443/srm/managerv2?SFN=/s/a", 0),
        ("srm://se:8443/srm/managerv2?SFN=//s/a", 0),
        ("root://se//s/a", 0),
        ("https://se/s/b%20c", 1),
        ("root://se//s/d%20e", 2),
        ("https://se/s/z%20z", ABSENT),
        ("/s/b%20c", ABSENT),
    ],
)
def test_a_url_stands_for_its_path(url, file):
    assert matching.by_path(pl.Series([url]), ARCHIVE).tolist() == [file]


def test_a_url_that_could_be_two_files_is_refused():
    with pytest.raises(BadInput, match="the inventory has both"):
        matching.by_path(pl.Series(["https://se/s/f%20g"]), ARCHIVE)


def test_a_rucio_name_with_folders_is_the_end_of_a_path():
    def find(*names):
        rows = pl.DataFrame({"name": names}).with_row_index("line", 1)
        return matching.by_basename(Source("in"), rows, ARCHIVE).tolist()

    assert find("run2/x", "a", "/t/run1/x", "un1/x", "q/r") == [6, 0, 5, ABSENT, ABSENT]
    with pytest.raises(BadInput, match="several files are called 'x'"):
        find("run1/x", "x")
