"""Listings and settings for several libraries."""

import pytest

from carousel.config import Site
from carousel.errors import CarouselError
from carousel.inputs import inventory
from carousel.inputs.libraries import Shelving
from carousel.site import init

KNOWN = ("main", "east", "west")
TABLE = """file,library,cartridge,position,size,second_library,second_cartridge,second_position
/a,main,T1,0,5,east,T1,0
/b,west,T1,0,5,,T2,0
/c,,T3,0,5,,,
/d,,west:T4,0,5,,,
"""


def places(tmp_path, text, shelving):
    (path := tmp_path / "listing.csv").write_text(text)
    rows = inventory.read(path, None, shelving).to_pylist()
    return [(row["cartridge"], row["second_cartridge"]) for row in rows]


def test_a_cartridge_is_named_after_its_library_so_labels_may_repeat(tmp_path):
    assert places(tmp_path, TABLE, Shelving(KNOWN, "east")) == [
        ("T1", "east:T1"),
        ("west:T1", "west:T2"),
        ("east:T3", None),
        ("west:T4", None),
    ]


def test_a_file_with_no_cartridge_keeps_its_library(tmp_path):
    assert places(tmp_path, "file,size\n/a,5\n", Shelving(KNOWN, "east")) == [
        ("east:unknown#", None)
    ]


def test_with_one_library_a_column_of_that_name_is_ignored(tmp_path):
    text = "file,library,cartridge,position,size\n/a,IBM3,T1,0,5\n"
    assert places(tmp_path, text, None) == [("T1", None)]


@pytest.mark.parametrize(
    ("text", "library"), [(TABLE.replace(",west,", ",wets,"), "main"), (TABLE, "wets")]
)
def test_an_unknown_library_is_refused(tmp_path, text, library):
    with pytest.raises(CarouselError, match="no library 'wets', only main, east, west"):
        places(tmp_path, text, Shelving(KNOWN, library))


@pytest.mark.parametrize(
    ("names", "keys", "refusal"),
    [
        (["main"], "", "no other may have that name"),
        (["east"], 'services = ["tape"]', "tape is used 2 times"),
        (["s1"], "", "s1 is used 2 times"),
        (["east"], 'path = "tape"', "the same `path`"),
        ([f"l{n}" for n in range(10)], "", "10 libraries at most"),
    ],
)
def test_libraries_that_clash_are_refused(tmp_path, names, keys, refusal):
    init.create(tmp_path, cap_bytes=10**6, coordinators=1)
    with (tmp_path / "cluster.toml").open("a") as file:
        file.writelines(f'\n[library.{name}]\nkind = "library"\n{keys}\n' for name in names)
    with pytest.raises(CarouselError, match=refusal):
        Site(tmp_path)
