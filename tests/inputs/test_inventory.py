import gzip

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from carousel.errors import BadInput, Conflict
from carousel.inputs import inventory
from tests.support.listings import CLEAN, EXPECTED, HEAD, listing, rows


@pytest.fixture
def read(tmp_path):
    def read(content, name="inv.csv", **options):
        path = tmp_path / name
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return inventory.read(path, **options)

    return read


SAVED = {
    "clean": CLEAN,
    "crlf": CLEAN.replace("\n", "\r\n"),
    "cr": CLEAN.replace("\n", "\r"),
    "bom": "\ufeff" + CLEAN,
    "semicolons": CLEAN.replace(",", ";"),
    "tabs": CLEAN.replace(",", "\t"),
    "spaces": CLEAN.replace(",", " , "),
    "headings": CLEAN.replace(HEAD, "Path,VID,Offset,Size (bytes),DataSet,ADLER-32\n"),
    "blank rows": CLEAN.replace("\n", "\n\n,,,,,\n  \n"),
    "title": "Helix archive, May\n\nExported,,,,,\n" + CLEAN,
    "title with a quote": '5" reels\n' + CLEAN,
    "comments": "# dump\n" + CLEAN + "# end, at last\n",
    "joined": CLEAN + "\ufeff" + CLEAN,
    "no last newline": CLEAN.rstrip(),
    "quoted": CLEAN.replace("/raw/a,T1", '"/raw/a","T1"'),
    "quoted after a space": CLEAN.replace(",T1", ', "T1"'),
    "grouped digits": CLEAN.replace("4000000000", '"4,000,000,000"'),
    "floats": CLEAN.replace("4000000000", "4000000000.0"),
    "other columns": "".join(f"{n},{line},\n" for n, line in enumerate(CLEAN.splitlines())),
    "hex prefix": CLEAN.replace("0a1b2c3d", "0xA1B2C3D"),
    "named checksum": CLEAN.replace("0a1b2c3d", "ADLER32=0a1b2c3d").replace("run2,", "run2,None"),
    "decimal checksum": CLEAN.replace("0a1b2c3d", str(0x0A1B2C3D)).replace("run2,", "run2,-1"),
}


@pytest.mark.parametrize("form", SAVED)
def test_a_table_reads_the_same_however_it_was_saved(read, form):
    table = read(SAVED[form])
    assert table.schema.equals(inventory.SCHEMA)
    assert rows(table) == EXPECTED


def test_compressed_text_and_parquet_read_the_same(read, tmp_path):
    table = read(gzip.compress(CLEAN.encode()), "inv.csv.gz")
    assert rows(table) == EXPECTED
    pq.write_table(table, tmp_path / "[a].parquet")
    assert inventory.read(tmp_path / "[a].parquet").equals(table)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (
            CLEAN + "\n# x\n/c,T2,0,4.000 GB,,\n",
            r"inv.csv, line 6: size '4.000 GB' is not an exact",
        ),
        (CLEAN + "/c,T2,0,2.15E+09,,\n", r"line 4: size '2.15E\+09' is not an exact"),
        (CLEAN + "/c,T2,0,4.000,,\n", "line 4: size '4.000' is not an exact"),
        (CLEAN + "/c,T2,0,-4,,\n", "line 4: size '-4' is not between"),
        (CLEAN + "/c,,0,4,,\n", "line 4: the position has no cartridge"),
        ("title\n" + CLEAN + "/c,T2,0\n", "line 5: 3 cells where 6 are expected"),
        (CLEAN + "/c,T2,0,4,,d41d8cd98f00b204\n", "line 4: adler32 'd41d8cd98f00b204' is not"),
        (CLEAN + "/c,T1,5,4,,\n", r"line 4: '/c' at 5 .* overlaps '/raw/a'.*line 2.*'order'"),
        (CLEAN + "/raw/a,T2,0,4,,\n", "line 4: '/raw/a' has size '4' here, but .* line 2"),
        (CLEAN + "/raw/é b,007,99,5,,\n", "line 4: .* has position '99' here, but '10'"),
        (CLEAN + "/raw/a,T2,0,4000000000,,1\n", "line 4: .* 00000001 here, but 0a1b2c3d"),
        (CLEAN + '/c,T2,0,4,,"1\n/d,T3,0,4,,1\n', "line 4: a quote opens"),
        (CLEAN + "#/c,T2,0,4,,\n", "line 4: '#/c' may be a comment or data"),
        (CLEAN + "/c\x1b[2J,T2,0,4,,\n", r"line 4: file '/c\\x1b\[2J' has a control character"),
        (CLEAN + "x" * 5000 + ",T2,0,4,,\n", "line 4: .* longer than 4,096 bytes"),
        ("/c,T2,0,4,,\n" + CLEAN, "line 1: this looks like data, but the header is on line 2"),
        (CLEAN.replace("size", "size_kb"), "line 1: the header has no column 'size'"),
        (CLEAN.replace("dataset", "size"), "line 1: two columns are called 'size'"),
        ("name,path,vid,fseq,size\na,/a,T,1,1", "line 1: 'name' or 'path'. Call the right one"),
        (CLEAN.replace("adler32", "alder32"), "line 1: .* did you mean 'adler32'"),
        (CLEAN.replace("position", "postion"), "did you mean 'position'"),
        (CLEAN.encode("latin-1"), "line 3: this is not UTF-8"),
        (b"\n".join([HEAD.encode(), *[b""] * 99, b"\xe9,T,0,1,,"]), "line 102: this is not UTF-8"),
        (CLEAN.encode("utf-16"), "line 1: this is not UTF-8"),
        (HEAD, "has no rows"),
        (HEAD.strip(), "has no rows"),
        ("", "is empty"),
    ],
)
def test_a_bad_table_is_refused_with_its_line(read, content, message):
    with pytest.raises(BadInput, match=message):
        read(content)


def test_bad_parquet_is_refused(read, tmp_path):
    with pytest.raises(BadInput, match="not a whole Parquet file"):
        read(CLEAN, "inv.parquet")
    with pytest.raises(BadInput, match="cannot be read"):
        inventory.read(tmp_path / "absent.parquet")
    frame = pl.DataFrame({"file": ["a"], "cartridge": ["T"], "position": [0], "size": [2.5]})
    for kind, message in ((pl.Float64, "row 1: size '2.5'"), (pl.Float32, "must hold integers")):
        frame.cast({"size": kind}).write_parquet(tmp_path / "inv.parquet")
        with pytest.raises(BadInput, match=message):
            inventory.read(tmp_path / "inv.parquet")


def test_an_order_becomes_offsets_that_allow_for_unlisted_files(read):
    table = read("file,vid,fseq,size\nc,T1,10,30\na,T1,1,10\nb,T1,2,20\nd,T2,1,7\n")
    assert rows(table, "file", "position") == [("c", 30 + 7 * 20), ("a", 0), ("b", 10), ("d", 0)]
    with pytest.raises(BadInput, match=r"line 3: 'b' at 1 .* overlaps 'a'"):
        read("file,vid,fseq,size\na,T1,1,10\nb,T1,1,20\n")


def test_second_copies_come_from_rows_or_from_columns(read):
    by_rows = read(
        "file,cartridge,position,size,copy,adler32\n"
        "a,T9,50,10,2,ff\nb,T1,10,5,1,\na,T1,0,10,1,\na,T8,0,10,3,\n"
    )
    by_columns = read(
        "file,cartridge,position,size,adler32,second_cartridge,second_position\n"
        "a,T1,0,10,ff,T9,50\nb,T1,10,5,,,\n"
    )
    assert rows(by_rows) == [
        ("a", "T1", 0, 10, "", 255, "T9", 50),
        ("b", "T1", 10, 5, "", -1, None, -1),
    ]
    assert by_columns.equals(by_rows)


@pytest.fixture
def paths(tmp_path):
    (tmp_path / "paths.csv").write_text("diskId,path\n1,/a\n2,/b\n")
    return tmp_path / "paths.csv"


def test_a_folder_of_cta_listings_is_joined_to_its_paths(tmp_path, paths):
    (tmp_path / "T1.json").write_text(listing((1, "T1", 1, "1"), (2, "T1", 1, 2)))
    (tmp_path / "S1.json").write_text(listing((2, "S1", 2, "1")))
    assert rows(inventory.read(tmp_path, paths)) == [
        ("/b", "T1", 100, 100, "", 0x12345678, "S1", 0, 2, 1),
        ("/a", "T1", 0, 100, "", 0x12345678, None, -1, 1, None),
    ]
    (tmp_path / "U1.json").write_text(listing((1, "U1", 2, 1), (3, "U1", 1, 2)))
    with pytest.raises(BadInput, match=r"U1\.json, entry 2: disk id '3' of .* has no path"):
        inventory.read(tmp_path, paths)


@pytest.mark.parametrize(
    ("content", "message"),
    [("[]", "listing is empty"), ('[{"af": {}}]', "size"), (listing((1, "T", 1, 1)), "--paths")],
)
def test_a_bad_cta_listing_is_refused(read, content, message):
    with pytest.raises(BadInput, match=message):
        read(content, "dump.json")


@pytest.mark.parametrize("step", [1, -1])
def test_listings_of_two_copies_can_be_added_in_either_order(read, paths, step):
    dumps = [listing((1, "T1", 1, 1)), listing((1, "S1", 2, 2))][::step]
    earlier, later = (read(dump, "dump.json", paths=paths) for dump in dumps)
    known, *_ = inventory.compare(inventory.SCHEMA.empty_table(), earlier)
    new, moved, _ = inventory.compare(known, later)
    assert new.num_rows == 0
    assert rows(moved, "id", "cartridge", "second_cartridge") == [(0, "T1", "S1")]


def test_compare_finds_new_and_moved_files_and_keeps_what_is_known(read):
    known = read(CLEAN)
    assert [part.num_rows for part in inventory.compare(known, known)] == [0, 0, 0]
    offered = read(HEAD + "/c,T1,0,7,,\n/raw/a,T5,8,4000000000,,\n")
    new, moved, _ = inventory.compare(known, offered)
    assert new.equals(offered.slice(0, 1))
    assert rows(moved) == [(0, "/raw/a", "T5", 8, *EXPECTED[0][3:])]


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("/raw/a,T1,0,5,,", "with size '4000000000', not '5'"),
        ("/raw/a,T1,0,4000000000,,ff", "with adler32 0a1b2c3d, not 000000ff"),
        ("/c,T1,77,5,,", "'/c' at 77 on cartridge 'T1' overlaps '/raw/a'"),
    ],
)
def test_compare_refuses_a_contradiction(read, row, message):
    with pytest.raises(Conflict, match=message):
        inventory.compare(read(CLEAN), read(HEAD + row))


def test_estimated_positions_may_overlap_known_ones(read):
    new, *_ = inventory.compare(read(CLEAN), read("file,vid,fseq,size\n/c,T1,2,5\n"))
    assert rows(new, "file") == [("/c",)]


def test_an_upload_is_checked_again(read):
    table, empty = read(CLEAN), inventory.SCHEMA.empty_table()
    for offered, message in (
        (table.drop_columns("size"), "exactly these columns"),
        (pa.concat_tables([table, table]), "row 3: '/raw/a' is listed twice"),
        (table.set_column(3, "size", pa.array([1, None])), "row 2: size is empty"),
    ):
        with pytest.raises(BadInput, match=message):
            inventory.compare(empty, offered)
