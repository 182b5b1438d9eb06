"""What a later listing says of a known file, through the tables as they are stored."""

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from carousel.coordinator import preparation, tables
from carousel.errors import BadInput
from carousel.inputs import inventory

ORDERED = "file,vid,fseq,size,copy\n"
KNOWN = ORDERED + "/a,T,1,10,1\n/b,T,2,70,1\n/c,T,3,10,1\n/c,U,8,10,2\n"
SUMMED = "file,vid,position,size,adler32\n"


class Stored:
    def __init__(self, folder):
        self.folder, self.blobs = folder, []

    def read(self, text):
        (self.folder / "listing.csv").write_text(text)
        return inventory.read(self.folder / "listing.csv")

    def offer(self, listing, verb="add"):
        """The files of each kind of change."""
        table = self.read(listing) if isinstance(listing, str) else listing
        pq.write_table(table, upload := self.folder / "upload")
        paths = {x: self.folder / f"{x}-{len(self.blobs)}" for x in inventory.Changes._fields}
        preparation.compare_inventory(self.blobs, upload, verb, list(paths.values()))
        made = {kind: path for kind, path in paths.items() if path.exists()}
        self.blobs += made.values()
        return {kind: tables.read(path)["file"].to_pylist() for kind, path in made.items()}

    def table(self):
        return tables.inventory(self.blobs, inventory.SCHEMA)


@pytest.fixture
def stored(tmp_path):
    return Stored(tmp_path)


@pytest.mark.parametrize(
    ("rows", "corrected"),
    [
        ("/a,T,50,10,1\n", ["/a"]),
        ("/b,T,4,70,1\n/a,T,1,10,1\n", ["/b"]),
        ("/c,U,9,10,1\n", ["/c"]),
        ("/c,U,9,10,2\n", ["/c"]),
        # The estimates of these differ, and their places do not.
        ("/c,T,3,10,1\n", None),
        ("/c,U,8,10,2\n/z,U,1,999,1\n", None),
        ("/a,T,1,11,1\n/b,T,2,70,1\n/c,T,3,10,1\n", ["/a"]),
    ],
)
def test_a_correction_goes_by_the_order_and_not_by_its_estimate(stored, rows, corrected):
    stored.offer(KNOWN)
    assert stored.offer(ORDERED + rows, "correct").get("corrected") == corrected
    assert stored.offer(ORDERED + rows, "correct") == {}


def test_a_new_offset_on_the_cartridge_of_the_second_copy_is_a_new_place(stored):
    stored.offer(SUMMED + "/a,T,0,5,\n/a,U,20,5,\n")
    assert stored.offer(SUMMED + "/a,U,90,5,\n", "correct") == {"corrected": ["/a"]}


def test_the_order_outlasts_an_export_that_is_taken_back_and_a_retirement_of_others(stored):
    stored.offer(SUMMED + "/x,X,0,5,\n")
    stored.offer(KNOWN)
    assert stored.table().schema.equals(inventory.SCHEMA)
    assert stored.offer(stored.table(), "correct") == {}
    renamed = stored.table().set_column(4, "dataset", pa.array(["run"] * 4))
    assert stored.offer(renamed, "correct") == {"moved": ["/x", "/a", "/b", "/c"]}
    stored.offer(pa.table({"file": ["/a"]}), "retire")
    assert "corrected" not in stored.offer(ORDERED + "/c,T,3,10,1\n", "correct")


def test_an_entry_from_before_orders_were_kept_gets_its_order_from_the_next_add(stored):
    stored.offer(stored.read(KNOWN).select(inventory.SCHEMA.names))
    assert stored.offer(ORDERED + "/a,T,50,10,1\n", "correct") == {"corrected": ["/a"]}
    assert stored.offer(KNOWN) == {"moved": ["/a", "/b", "/c"]}
    assert "corrected" not in stored.offer(ORDERED + "/c,T,3,10,1\n", "correct")


@pytest.mark.parametrize(("verb", "gained"), [("add", [True]), ("correct", None)])
def test_a_new_checksum_is_no_mere_move(stored, verb, gained):
    stored.offer(SUMMED + "/a,T,0,5,\n/b,T,5,5,\n/c,T,10,5,ff\n")
    later = SUMMED + "/a,T,0,5,0a1b2c3d\n/b,T,5,5,\n/c,U,0,5,ff\n"
    assert stored.offer(later, verb) == {"moved": ["/c"], "corrected": ["/a"]}
    assert tables.read(stored.blobs[-1]).to_pydict().get("gained") == gained
    assert stored.table()["adler32"].to_pylist() == [0x0A1B2C3D, -1, 0xFF]
    assert stored.offer(later, verb) == {}


@pytest.mark.parametrize("heading", ["checksum", "ADLER", "Checksum (Adler32)"])
def test_a_checksum_is_read_under_its_usual_headings(stored, heading):
    table = stored.read(f"file,vid,fseq,size,{heading}\n/a,T,1,5,0a1b2c3d\n")
    assert table["adler32"].to_pylist() == [0x0A1B2C3D]


@pytest.mark.parametrize("heading", ["cksum", "CHKSUM", "csum", "file_checksum", "checksum_value"])
def test_a_checksum_of_no_stated_kind_is_neither_guessed_at_nor_dropped(stored, heading):
    def read(more: str, cells: str) -> list[int]:
        text = f"file,vid,fseq,size,{heading}{more}\n/a,T,1,5,{cells}\n"
        return stored.read(text)["adler32"].to_pylist()

    for more, cells in ("", "4038471504"), ("", "0a1b2c3d"), (",cksum_type", "0a1b2c3d,"):
        with pytest.raises(BadInput, match=r"line 2: .* call its column 'adler32'"):
            read(more, cells)
    assert read(",cksum_type", "0a1b2c3d,ADLER32") == read("", "adler32=0a1b2c3d") == [0x0A1B2C3D]
    assert read(",adler32", "4038471504,ff") == [0xFF]
    assert read("", "") == [-1]


def test_a_checksum_beside_an_empty_adler32_is_not_dropped_in_silence(stored):
    head = "file,vid,fseq,size,adler32,checksum\n"
    with pytest.raises(BadInput, match="line 3: adler32 is empty, but the checksum is '0a1b2c3d'"):
        stored.read(head + "/a,T,1,5,ff,ff\n/b,T,2,5,,0a1b2c3d\n")
    md5 = stored.read(head + f"/a,T,1,5,,{'ab' * 16}\n")
    assert pl.DataFrame(md5)["adler32"].to_list() == [-1]


def test_retiring_and_adding_marks_a_file_that_passed_for_a_repack(stored):
    stored.offer(ORDERED + "/a,T,1,10,1\n")
    assert stored.offer(ORDERED + "/a,U,1,10,1\n") == {"moved": ["/a"]}
    stored.offer(pa.table({"file": ["/a"]}), "retire")
    assert stored.offer(ORDERED + "/a,U,1,10,1\n") == {"corrected": ["/a"]}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/r16-rewritten-file-passes-for-repack.md",
)
def test_a_file_that_passed_for_a_repack_can_still_be_corrected(stored):
    stored.offer(ORDERED + "/a,T,1,10,1\n")
    stored.offer(ORDERED + "/a,U,1,10,1\n")
    assert stored.offer(ORDERED + "/a,U,1,10,1\n", "correct") == {"corrected": ["/a"]}
