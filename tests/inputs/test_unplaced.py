"""Listings that leave out cartridges or positions, from the file to the inventory's entries."""

import polars as pl
import pyarrow as pa
import pytest

from carousel.config import TapeConfig
from carousel.errors import BadInput, Conflict
from carousel.inputs import comparison, inventory, unplaced
from carousel.inputs.archive import Archive
from carousel.inputs.libraries import Shelving

TB = 10**12


class Cluster:
    """Takes listings as a leader does."""

    def __init__(self, folder, drives=1):
        self._path, self._changes = folder / "list.csv", []
        self.sites = {"main": TapeConfig(drives=drives)}

    def add(self, *lines, correct=False):
        """Return how many files were added, moved and corrected."""
        self._path.write_text("\n".join([*lines, ""]))
        return self.offer(inventory.read(self._path), correct)

    def offer(self, table, correct=False, unchanged=False):
        archive = Archive.of(*self._changes)
        shape = unplaced.Shape(self.sites, sum(self["size"]))
        changes = comparison.compare(archive, table, correct, unchanged)
        self._changes += [comparison.placed(it, shape, archive) for it in changes if len(it)]
        return tuple(map(len, changes))

    def scan(self, *rows, library="main", vouched=False):
        found = pl.DataFrame(rows, ["file", "size", "adler32"], orient="row")
        table = inventory.of_scan(found.with_columns(modified=0, dataset=pl.lit("d")), library)
        news, differing, *self.left_out, _ = comparison.sift(
            Archive.of(*self._changes), table, unplaced.Shape(self.sites), vouched
        )
        return self.offer(news, unchanged=vouched), differing["file"].to_list()

    def retire(self, name):
        changes = comparison.retire(Archive.of(*self._changes), pa.table({"file": [name]}))
        self._changes.append(changes.corrected)

    def __getitem__(self, column):
        archive = Archive.of(*self._changes)
        return archive.column(column, pl.int_range(len(archive), eager=True).to_numpy()).to_list()


@pytest.fixture
def cluster(tmp_path):
    return Cluster(tmp_path)


def test_files_are_cut_into_tranches_in_the_order_of_their_names(tmp_path):
    cluster = Cluster(tmp_path, drives=2)
    cluster.add("path,bytes", "/run10/a,5", "/run9/b,5", "/run9/a,5", "/run100/a,5", "/run11/a,5")
    assert cluster["cartridge"] == [*["unknown#1"] * 3, *["unknown#2"] * 2]
    assert cluster["position"] == [10, 5, 0, 5, 0]


def test_a_small_archive_is_all_in_reach_of_the_drives_at_once(tmp_path):
    cluster = Cluster(tmp_path, drives=24)
    cluster.add("file,size", *(f"/{n},{TB // 4}" for n in range(96)))
    assert cluster["cartridge"] == [f"unknown#{n // 4 + 1}" for n in range(96)]


@pytest.mark.parametrize(
    "times", [("100.5", "99", ""), ("2026-03-01T10:00:00", "2026-02-28T23:00:00", "")]
)
def test_a_time_counts_before_a_name(cluster, times):
    rows = (f"/{name},T,5,{time}" for name, time in zip("bca", times, strict=True))
    cluster.add("file,cartridge,size,mtime", *rows)
    assert (cluster["cartridge"], cluster["position"]) == (["T"] * 3, [5, 0, 10])


def test_a_time_is_refused_only_where_it_is_needed(cluster):
    assert cluster.add("file,tape,order,size,modified", "/a,T,1,5,1/3/26") == (1, 0, 0)
    with pytest.raises(BadInput, match=r"line 2.*'1/3/26' is not like"):
        cluster.add("file,size,modified", "/b,5,1/3/26")


def test_later_listings_top_up_the_last_tranche(cluster):
    cluster.add("file,size", *(f"/{n},{4 * TB}" for n in range(7)))
    for n in range(7, 9):
        cluster.add("file,size", f"/{n},{4 * TB}")
    assert [int(name[-1]) for name in cluster["cartridge"]] == [1, 1, 1, 2, 2, 2, 3, 3, 3]
    assert cluster["position"][-3:] == [0, 4 * TB, 8 * TB]
    cluster.add("file,size", f"/9,{25 * TB}", "/10,0")
    assert cluster["cartridge"][-2:] == ["unknown#4", "unknown#5"]


@pytest.mark.parametrize("place", ["position", "order"])
def test_one_listing_may_know_all_some_or_nothing_of_a_place(cluster, place):
    lines = f"file,cartridge,{place},size", "/a,T,0,5", "/b,T,,5", "/c,,,5", "/d,T,5,5", "/a,T,,5"
    lines += ("/b,,,5",)
    assert cluster.add(*lines) == (4, 0, 0)
    assert cluster["cartridge"] == ["T", "T", "unknown#1", "T"]
    assert not any(cluster["second_cartridge"])
    assert [order == unplaced.GUESSED for order in cluster["order"]] == [False, True, True, False]
    assert cluster.add(*lines) == cluster.add(*lines, correct=True) == (0, 0, 0)


def test_a_vaguer_listing_takes_nothing_away(cluster):
    cluster.add("file,cartridge,position,size", "/a,T,70,5", "/a,U,90,5")
    for lines in (["file,size", "/a,5"], *(["file,tape,size", f"/a,{it},5"] for it in "TU")):
        assert cluster.add(*lines) == cluster.add(*lines, correct=True) == (0, 0, 0)
    assert cluster.add("file,size", "/a,6", correct=True) == (0, 0, 1)
    assert (cluster["cartridge"], cluster["position"], cluster["size"]) == (["T"], [70], [6])


@pytest.mark.parametrize("correct", [False, True])
def test_a_file_with_no_checksum_gains_its_place_and_keeps_its_content(cluster, correct):
    cluster.add("file,cartridge,size", "/a,,5", "/b,T,5")
    assert cluster.add("file,cartridge,size", "/a,T,5", correct=correct) == (0, 1, 0)
    assert cluster.add("file,cartridge,position,size", "/a,T,0,5", correct=correct) == (0, 1, 0)
    assert cluster["order"] == [None, unplaced.GUESSED]
    with pytest.raises(Conflict, match="is at a new place"):
        cluster.add("file,cartridge,size", "/b,U,5")


def test_a_second_copy_needs_no_position(cluster):
    cluster.add("file,cartridge,size,second_cartridge", "/a,T,5,U", "/b,T,5,", "/c,T,5,U")
    assert cluster["second_cartridge"] == ["U", None, "U"]
    assert cluster["second_position"] == [0, -1, 5]


def test_a_position_with_no_cartridge_is_refused(cluster):
    with pytest.raises(BadInput, match=r"line 2.*the order has no cartridge beside it"):
        cluster.add("file,barcode,fseq,size", "/a,T,1,5")


def test_the_simulated_library_needs_only_the_cartridge(cluster):
    cluster.sites = {}
    assert cluster.add("file,cartridge,size", "/a,T,5") == (1, 0, 0)
    with pytest.raises(BadInput, match="simulated library"):
        cluster.add("file,size", "/b,5")


def test_a_program_may_upload_nulls(cluster):
    row = {"file": "/a", "size": 5, "dataset": "", "adler32": -1}
    assert cluster.offer(pa.Table.from_pylist([row], inventory.SCHEMA)) == (1, 0, 0)
    assert (cluster["cartridge"], cluster["second_cartridge"]) == (["unknown#1"], [None])


def test_a_scan_adds_only_what_is_new(cluster):
    rows = (f"/{name},T,{n},5,old,0000000a" for n, name in enumerate("abcd"))
    cluster.add("file,cartridge,order,size,dataset,adler32", *rows)
    cluster.retire("/d")
    found = ("/a", 5, -1), ("/b", 6, -1), ("/c", 5, 11), ("/d", 5, 10), ("/e", 1, 7)
    assert cluster.scan(*found) == ((1, 0, 0), ["/b", "/c"])
    assert cluster.scan(*found) == ((0, 0, 0), ["/b", "/c"])
    assert (cluster["dataset"], cluster["adler32"]) == ([*["old"] * 4, "d"], [10, 10, 10, 10, 7])


def test_a_scan_of_another_library_finds_second_copies(cluster):
    cluster.sites["east"] = cluster.sites["main"]
    cluster.add("file,cartridge,order,size", "/a,robot:T,1,5")
    assert cluster.scan(("/a", 5, -1)) == ((0, 0, 0), [])
    found = ("/a", 5, 7), ("/b", 5, -1)
    assert cluster.scan(*found, library="east", vouched=True) == ((1, 1, 0), [])
    assert cluster.scan(*found, library="east", vouched=True) == ((0, 0, 0), [])
    assert cluster.add("file,size", "/b,6", correct=True) == (0, 0, 1)
    assert cluster["cartridge"] == ["robot:T", "east:unknown#1"]
    assert cluster["second_cartridge"] == ["east:unknown#1", None]


def test_a_name_and_a_size_do_not_show_that_another_library_has_the_same_file(cluster):
    cluster.sites["east"] = cluster.sites["main"]
    cluster.scan(("/a", 5, -1), ("/b", 5, 7))
    cluster.scan(("/a", 5, 7), ("/b", 5, -1), library="east")
    assert (cluster["second_cartridge"], cluster.left_out) == ([None, "east:unknown#1"], [1, 0, 0])
    with pytest.raises(Conflict, match="--second-copies"):
        cluster.add("file,cartridge,size", "/a,east:unknown#,5")
    assert cluster.add("file,cartridge,size,copy", "/a,east:unknown#,5,2") == (0, 1, 0)


def test_a_scan_offers_no_correction_of_another_librarys_file(cluster):
    cluster.sites["east"] = cluster.sites["main"]
    cluster.scan(("/a", 5, -1))
    assert cluster.scan(("/a", 3, -1), library="east") == ((0, 0, 0), [])
    assert cluster.left_out == [0, 1, 0]


def test_a_scenario_must_know_every_place(tmp_path):
    (path := tmp_path / "list.csv").write_text("file,cartridge,size\n/a,T,5\n")
    with pytest.raises(BadInput, match="a scenario needs"):
        inventory.read_with_places(path)


def test_files_that_have_grown_keep_their_positions_only_as_guesses(cluster):
    cluster.add("file,cartridge,position,size", "/a,T,0,5", "/b,T,5,5", "/c,T,10,5")
    assert cluster.add("file,size", "/a,9", "/b,9", "/c,5", correct=True) == (0, 0, 2)
    assert cluster["order"] == [unplaced.GUESSED, unplaced.GUESSED, None]


@pytest.mark.parametrize(
    ("cell", "library", "moves"), [("", None, False), ("main", None, True), ("", "main", True)]
)
def test_a_correction_moves_a_file_to_main_only_by_name(cluster, tmp_path, cell, library, moves):
    cluster.sites["east"] = cluster.sites["main"]
    cluster.scan(("/a", 5, -1), library="east")
    (path := tmp_path / "fixed.csv").write_text(f"file,library,size\n/a,{cell},6\n")
    cluster.offer(inventory.read(path, None, Shelving(cluster.sites, library)), correct=True)
    assert cluster["cartridge"][0].startswith("unknown#" if moves else "east:")


@pytest.mark.parametrize("prefix", ["west:", ""])
def test_a_correction_moves_a_file_with_no_cartridge_to_another_library(cluster, prefix):
    cluster.sites |= dict.fromkeys(["east", "west"], cluster.sites["main"])
    cluster.scan(("/a", 5, -1), ("/b", 5, -1), ("/c", 5, 10), library="east")
    rows = (f"{row},{prefix}unknown#" for row in ("/a,6,", "/b,5,", "/c,5,0000000a"))
    assert cluster.add("file,size,adler32,cartridge", *rows, correct=True) == (0, 1, 2)
    assert all(it.startswith(f"{prefix}unknown#") for it in cluster["cartridge"])
