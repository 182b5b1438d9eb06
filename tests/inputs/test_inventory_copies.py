"""A listing of one of a file's copies takes no other copy away."""

import itertools

import polars as pl
import pyarrow.parquet as pq
import pytest

from carousel.config import TapeConfig
from carousel.coordinator import tables
from carousel.errors import Conflict
from carousel.inputs import comparison, inventory
from carousel.inputs.archive import Archive
from carousel.inputs.libraries import Shelving
from carousel.inputs.unplaced import Shape
from tests.support.expected_failures import known

SHAPE = Shape({name: TapeConfig(drives=1) for name in ("main", "east")})
HEAD = "file,size,adler32,library,cartridge,order,copy"


class Entry:
    """An inventory of the one file /a."""

    def __init__(self, folder):
        self._path, self.archive = folder / "listing.csv", Archive()

    def add(self, *rows, head=HEAD, facts="5,0a", second=False, **options):
        self._path.write_text("".join([f"{head}\n", *(f"/a,{facts},{row}\n" for row in rows)]))
        shelving = Shelving(SHAPE.sites, second=second)
        return self.take(inventory.read(self._path, None, shelving), **options)

    def take(self, listing, **options):
        """Return whether anything changed."""
        pq.write_table(listing, upload := self._path.with_name("upload"))
        listing = tables.read_upload(upload)
        changed = list(filter(len, comparison.compare(self.archive, listing, **options)))
        for table in changed:
            table = comparison.placed(table, SHAPE)
            kept = [name for name in inventory.WITH_ORDERS.names if name in table.column_names]
            self.archive = Archive.of(table.select(kept))
        return bool(changed)

    @property
    def places(self):
        ids = self.archive.ids_of(pl.Series(["/a"]))
        return self.archive.take(ids, ["cartridge", "second_cartridge"]).row(0)


@pytest.fixture
def entry(tmp_path):
    return Entry(tmp_path)


@pytest.mark.parametrize("correct", [False, True])
@pytest.mark.parametrize("facts", ["5,0a", "5,"])
@pytest.mark.parametrize("row", [",A,1,", ",B,1,", ",A,1,2", ",B,1,1", ",B,,", ",C,1,3"])
def test_a_copy_that_is_listed_again_changes_nothing(entry, row, facts, correct):
    entry.add(",A,1,", ",B,1,", facts=facts)
    assert not entry.add(row, facts=facts, correct=correct)


@pytest.mark.parametrize("second", ["east,E1,1,", "east,,,"])
def test_a_repack_moves_the_copy_in_its_own_library(entry, second):
    entry.add(",A,1,", second)
    assert entry.add("east,E2,1,") and entry.places == ("A", "east:E2")
    assert entry.add(",B,1,") and entry.places == ("B", "east:E2")


@pytest.mark.parametrize("listings", [*itertools.permutations("123"), ("1", "23"), ("1", "32")])
def test_copies_after_the_second_are_left_out_in_any_order(entry, listings):
    for changes in (True, False):
        added = [entry.add(*(f",T{n},1,{n}" for n in copies)) for copies in listings]
        assert any(added) == changes and entry.places == ("T1", "T2")


@pytest.mark.parametrize("listings", [["23"], ["32"], ["2", "23"], ["234"], ["34"]])
def test_a_file_whose_first_copy_is_gone_keeps_its_lowest_two(entry, listings):
    lowest = tuple(f"T{n}" for n in sorted(listings[-1])[:2])
    for changes in (True, False):
        added = [entry.add(*(f",T{n},1,{n}" for n in copies)) for copies in listings]
        assert any(added) == changes and entry.places == lowest


def test_such_a_file_follows_a_repack_and_takes_a_new_first_copy(entry):
    for second, third in ("BC", "EC", "ED"):
        assert entry.add(f",{second},1,2", f",{third},1,3") and entry.places == (second, third)
    assert entry.add(",A,1,1") and entry.places == ("A", "D")


@known("journal/bugs/copies-two-and-three-keep-one.md")
def test_a_first_copy_that_is_listed_last_takes_the_place_of_the_third(entry):
    test_copies_after_the_second_are_left_out_in_any_order(entry, ("32", "1"))


def test_a_third_copy_still_shows_another_content(entry):
    entry.add(",T1,1,1", ",T2,1,2")
    with pytest.raises(Conflict, match="size '5', not '6'"):
        entry.add(",T3,1,3", facts="6,0a")


@pytest.mark.parametrize(("facts", "vouched"), [("5,0a", False), ("5,", True), ("5,", False)])
def test_a_scan_finds_the_first_copy_of_a_second(entry, facts, vouched):
    entry.add("east,E1,1,2", facts=facts)
    found = pl.DataFrame({"file": "/a", "size": 5, "adler32": -1, "modified": 0, "dataset": "d"})
    sifted = comparison.sift(entry.archive, inventory.of_scan(found, "main"), SHAPE, vouched)
    entry.take(sifted.news, unchanged=vouched)
    proven = vouched or facts != "5,"
    assert sifted.unproven == (not proven)
    assert entry.places == ("unknown#1" if proven else "east:E1", "east:E1")


def test_a_second_library_needs_no_cartridge(entry):
    entry.add("main,east", head="file,size,adler32,library,second_library")
    assert entry.places == ("unknown#1", "east:unknown#1")


@pytest.mark.parametrize("row", ["east,,,", "east,E,,"])
@pytest.mark.parametrize("facts", ["6,0a", "5,0b"])
def test_a_file_that_was_written_anew_in_one_library_is_read_there(entry, row, facts):
    entry.add(",A,1,", "east,E,1,")
    assert entry.add(row, facts=facts, correct=True) and entry.places == ("east:E", None)


@pytest.mark.parametrize("rows", [["main,A,1,"], ["main,A,1,", "east,E,1,"]])
def test_a_retired_file_comes_back_in_the_library_that_lists_it(tmp_path, rows):
    def listing(*rows):
        (path := tmp_path / "l.csv").write_text(
            HEAD + "".join(f"\n/a,5,0a,{x}" for x in rows) + "\n"
        )
        return inventory.read(path, None, Shelving(SHAPE.sites))

    retired = listing(*rows).append_column("retired", [[True]])
    (back,) = inventory.compare(retired, listing("east,,,"))[2].to_pylist()
    assert back["cartridge"].startswith("east:") and not back["second_cartridge"]


def test_a_second_copy_at_a_new_place_with_no_checksum_is_corrected_and_not_moved(entry, tmp_path):
    entry.add(",A,1,", "east,E1,1,", facts="5,")
    (path := tmp_path / "new.csv").write_text(f"{HEAD}\n/a,5,,,A,1,\n/a,5,,east,E2,1,\n")
    listing = inventory.read(path, None, Shelving(SHAPE.sites))
    assert [*map(len, comparison.compare(entry.archive, listing, correct=True))] == [0, 0, 1]


def test_a_first_copy_that_is_listed_among_second_copies_stays_the_first(entry):
    entry.add("east,E,1,")
    assert not entry.add("east,E,1,2")
    assert entry.add(",A,1,2") and entry.places == ("east:E", "A")


MIRRORS = [["east,E2,1,2", "east,E1,1,1"], ["east,E1,1,", "east,E2,1,"], ["east,E1,,", "east,E2,,"]]


@pytest.mark.parametrize("mirror", MIRRORS)
@pytest.mark.parametrize("before", [[",A,1,"], [",A,1,", "east,E0,1,"], [",A,1,", "east,E2,1,"]])
def test_a_mirror_with_two_copies_gives_its_lowest_as_the_second(entry, before, mirror):
    entry.add(*before)
    for changes in (True, False):
        assert entry.add(*mirror, second=True) == changes and entry.places == ("A", "east:E1")


@pytest.mark.parametrize("mirror", MIRRORS)
@pytest.mark.parametrize("is_known", [False, True])
def test_a_file_that_only_such_a_mirror_has_keeps_both(entry, mirror, is_known):
    if is_known:
        entry.add("east,E2,1,", second=True)
    for changes in (True, False):
        assert entry.add(*mirror, second=True) == changes and entry.places == ("east:E1", "east:E2")


@pytest.mark.parametrize(("second", "surplus"), [("east,E2,1,", 1), (",A,1,", 0)])
def test_a_scan_counts_a_copy_for_which_an_entry_has_no_room(entry, second, surplus):
    entry.add("east,E1,1,", second)
    found = pl.DataFrame({"file": "/a", "size": 5, "adler32": -1, "modified": 0, "dataset": "d"})
    sifted = comparison.sift(entry.archive, inventory.of_scan(found, "main"), SHAPE, True)
    assert (len(sifted.news), sifted.surplus) == (0, surplus)
