"""What a later listing says of a known file, through the tables as they are stored."""

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from carousel.coordinator import preparation, tables
from carousel.errors import BadInput, Conflict
from carousel.inputs import inventory
from carousel.inputs.archive import Archive
from carousel.inputs.unplaced import Shape
from carousel.protocol.api import InventoryRequest
from carousel.protocol.base import as_hex

ORDERED = "file,vid,fseq,size,copy\n"
KNOWN = ORDERED + "/a,T,1,10,1\n/b,T,2,70,1\n/c,T,3,10,1\n/c,U,8,10,2\n"
SUMMED = "file,vid,position,size,adler32\n"


class Stored:
    def __init__(self, folder):
        self.folder, self.blobs = folder, []

    def read(self, text):
        (self.folder / "listing.csv").write_text(text)
        return inventory.read(self.folder / "listing.csv")

    def offer(self, listing, verb="add", unchanged=False):
        """The files of each kind of change."""
        table = self.read(listing) if isinstance(listing, str) else listing
        pq.write_table(table, upload := self.folder / "upload")
        paths = {x: self.folder / f"{x}-{len(self.blobs)}" for x in inventory.Changes._fields}
        request = InventoryRequest(upload="", verb=verb, unchanged=unchanged)
        preparation.compare_inventory(
            self.archive(), upload, request, Shape({}), list(paths.values())
        )
        made = {kind: path for kind, path in paths.items() if path.exists()}
        self.blobs += made.values()
        return {kind: tables.read(path)["file"].to_pylist() for kind, path in made.items()}

    def table(self):
        archive = self.archive()
        files = archive.take(np.arange(len(archive)), inventory.SCHEMA.names)
        return files.to_arrow().cast(inventory.SCHEMA)

    def archive(self):
        return Archive.of(*map(tables.read, self.blobs))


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
    assert stored.offer(KNOWN, unchanged=True) == {"moved": ["/a", "/b", "/c"]}
    assert "corrected" not in stored.offer(ORDERED + "/c,T,3,10,1\n", "correct")


@pytest.mark.parametrize(("verb", "gained"), [("add", [True]), ("correct", None)])
def test_a_new_checksum_is_no_mere_move(stored, verb, gained):
    stored.offer(SUMMED + "/a,T,0,5,\n/b,T,5,5,\n/c,T,10,5,ff\n")
    later = SUMMED + "/a,T,0,5,0a1b2c3d\n/b,T,5,5,\n/c,U,0,5,ff\n"
    assert stored.offer(later, verb, unchanged=True) == {"moved": ["/c"], "corrected": ["/a"]}
    assert tables.read(stored.blobs[-1]).to_pydict().get("gained") == gained
    assert stored.table()["adler32"].to_pylist() == [0x0A1B2C3D, -1, 0xFF]
    assert stored.offer(later, verb) == {}


@pytest.mark.parametrize("heading", ["adler32_hex", "ADLER", "Checksum (Adler32)"])
def test_a_checksum_is_read_under_its_usual_headings(stored, heading):
    table = stored.read(f"file,vid,fseq,size,{heading}\n/a,T,1,5,0a1b2c3d\n")
    assert table["adler32"].to_pylist() == [0x0A1B2C3D]


@pytest.mark.parametrize(
    "heading", ["checksum", "cksum", "CHKSUM", "csum", "file_checksum", "checksum_value"]
)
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
    assert stored.offer(ORDERED + "/a,U,1,10,1\n", unchanged=True) == {"moved": ["/a"]}
    stored.offer(pa.table({"file": ["/a"]}), "retire")
    assert stored.offer(ORDERED + "/a,U,1,10,1\n") == {"corrected": ["/a"]}


@pytest.mark.parametrize("row", ["/a,U,1,10,1", "/a,T,9,10,1", "/c,V,1,10,2"])
def test_a_file_with_no_checksum_moves_only_on_the_word_that_it_is_unchanged(stored, row):
    stored.offer(KNOWN)
    with pytest.raises(Conflict, match=r"is at a new place.*--unchanged.*inventory correct"):
        stored.offer(f"{ORDERED}{row}\n")
    assert stored.offer(f"{ORDERED}{row}\n", "correct") == {"corrected": [row[:2]]}
    assert stored.offer(f"{ORDERED}{row}\n") == {}


def test_a_first_checksum_needs_that_word_too_and_a_known_one_does_not(stored):
    stored.offer(SUMMED + "/a,T,0,5,\n/b,T,5,5,ff\n")
    with pytest.raises(Conflict, match="'/a' gains a checksum"):
        stored.offer(SUMMED + "/a,T,0,5,0a1b2c3d\n")
    assert stored.offer(SUMMED + "/b,U,0,5,\n") == {"moved": ["/b"]}


def test_a_further_copy_is_no_move(stored):
    stored.offer(ORDERED + "/a,T,1,10,1\n/b,U,2,10,2\n")
    assert stored.offer(ORDERED + "/a,U,1,10,2\n/b,T,2,10,1\n") == {"moved": ["/a", "/b"]}


@pytest.mark.parametrize(
    ("heading", "cells", "sums"),
    [
        ("adler32", ["12345678", "a"], [0x12345678, 10]),
        ("adler32", ["12345678", "01234567"], [0x12345678, 0x1234567]),
        ("adler32", ["12345678", "123456789"], [12345678, 123456789]),
        ("adler32", ["1"], [1]),
        ("adler32", [as_hex(0x12345678)], [0x12345678]),
        ("adler32_hex", ["12345678", ""], [0x12345678, -1]),
        ("ADLER32 (decimal)", ["12345678", "0"], [12345678, 0]),
        ("CHECKSUM_ADLER32", ["12345678", "765432"], None),
    ],
)
def test_the_base_of_checksums_is_shown_or_stated_and_never_guessed(stored, heading, cells, sums):
    rows = "".join(f"/f{n},T,{n},5,{cell}\n" for n, cell in enumerate(cells))
    text = f"file,vid,fseq,size,{heading}\n{rows}"
    if sums:
        assert stored.read(text)["adler32"].to_pylist() == sums
    else:
        with pytest.raises(BadInput, match=r"line 2: .*hex or decimal.*adler32_decimal"):
            stored.read(text)


def test_an_order_and_an_offset_must_agree(stored):
    head = "file,vid,order,offset,size\n"
    assert len(stored.read(head + "/b,T,2,90,5\n/a,T,1,0,5\n/c,T,2,50,5\n/d,U,9,0,5\n")) == 4
    with pytest.raises(BadInput, match=r"line 3: '/b' comes after '/a' .* by its order"):
        stored.read(head + "/a,T,12,900,5\n/b,T,840,300,5\n")


@pytest.mark.parametrize("heading", ["order", "position"])
def test_the_places_of_hpss_are_ordered_by_section_and_then_by_offset(stored, heading):
    head = f"file,vid,{heading},size\n"
    table = stored.read(head + "/c,T,840+0,5\n/b,T,12+900000,5\n/a,T,12+70,5\n/d,T,841,5\n")
    assert table.sort_by("position")["file"].to_pylist() == ["/a", "/b", "/c", "/d"]
    stored.offer(table)
    assert "corrected" not in stored.offer(head + "/b,T,12+900000,5\n", "correct")
    for place in ("12+x", f"1+{2**41}", f"1+{10**30}"):
        with pytest.raises(BadInput, match=r"line 3: .* is not a SECTION\+OFFSET"):
            stored.read(head + f"/a,T,12+70,5\n/b,T,{place},5\n")


def test_the_tables_of_psql_and_mysql_are_read_and_a_row_count_is_checked(stored):
    psql = " path | vid | fseq | size\n------+-----+------+-----\n /a | T | 1 | 5\n({})\n\n"
    assert len(stored.read(psql.format("1 row"))) == 1
    with pytest.raises(BadInput, match="line 4: it counts 2 rows, but only 1"):
        stored.read(psql.format("2 rows"))
    rule = "+------+-----+------+------+\n"
    assert (
        len(stored.read(f"{rule}| path | vid | fseq | size |\n{rule}| /a | T | 1 | 5 |\n{rule}"))
        == 1
    )


def test_a_last_dataset_that_no_other_row_has_needs_its_line_ended(stored):
    text = "file,vid,fseq,size,dataset\n/a,T,1,5,run41\n/b,T,2,5,run5"
    with pytest.raises(BadInput, match="'run5' may have been cut short"):
        stored.read(text)
    assert len(stored.read(text + "\n")) == len(stored.read(text.replace("run5", "run41"))) == 2
