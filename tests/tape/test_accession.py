"""An ingest that is killed is finished by the next, and a cartridge that goes is missed."""

import errno
import json
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
import typer
from typer.testing import CliRunner

from carousel.cli import library
from carousel.config import LibraryConfig
from carousel.errors import Conflict
from carousel.inputs import inventory
from carousel.tape.simulator.cartridge import Cartridge, Shelf
from carousel.tape.simulator.ingest import ingest
from tests.support.sites import make_site

KILLED_AT_A_LINK = """
import itertools, os, pathlib, sys
from carousel.config import LibraryConfig
from carousel.tape.simulator.ingest import ingest
link, count = os.link, itertools.count()
os.link = lambda *paths: os._exit(9) if next(count) == int(sys.argv[1]) else link(*paths)
ingest(pathlib.Path("raw"), pathlib.Path("cluster"), LibraryConfig(), cartridge_bytes=1)
"""


@pytest.fixture
def shelf(tmp_path: Path) -> Shelf:
    (tmp_path / "raw").mkdir()
    for number in range(4):
        (tmp_path / "raw" / f"f{number}").write_bytes(bytes([number]) * 10)
    return Shelf(make_site(tmp_path / "cluster").folder / "tape")


def put(shelf: Shelf, dataset: str = "raw") -> list[str]:
    cluster = shelf.folder.parent
    return ingest(cluster.parent / "raw", cluster, LibraryConfig(), None, dataset, 1).cartridges


def damaged(shelf: Shelf) -> set[str]:
    library.register(app := typer.Typer())
    done = CliRunner().invoke(app, ["library", "verify", "--json", "-c", str(shelf.folder.parent)])
    found = set(json.loads(done.stdout)["damaged"])
    assert done.exit_code == bool(found)
    return found


@pytest.mark.parametrize("links", [0, 2, 4])
@pytest.mark.parametrize("then", ["raw", "other"])
def test_a_killed_ingest_lists_nothing_until_the_next_has_finished_it(shelf, tmp_path, links, then):
    killed = subprocess.run([sys.executable, "-c", KILLED_AT_A_LINK, str(links)], cwd=tmp_path)
    listing = tmp_path / "cluster" / "raw.csv"
    assert killed.returncode == 9 and not listing.exists()
    assert len(damaged(shelf)) == 4 - links
    assert len(put(shelf, then)) == 4
    rows = inventory.read(listing).to_pylist()
    assert len(rows) == 4 and all(shelf.open(row["cartridge"]).find(row["file"]) for row in rows)
    assert not damaged(shelf) and not list(shelf.folder.glob(".ingest-*"))


def test_an_ingest_of_an_earlier_release_that_was_killed_is_finished_too(shelf: Shelf) -> None:
    put(shelf)
    shutil.rmtree(shelf.folder / "register", ignore_errors=True)
    shutil.copytree(shelf.folder, shelf.folder.parent / "drafts")
    (shelf.folder.parent / "drafts").rename(shelf.folder / ".ingest-killed")
    shelf.path("TC0004").unlink()
    assert damaged(shelf) == {"TC0004"}
    assert put(shelf, "other")[0] == "TC0005"
    assert not damaged(shelf)


@pytest.mark.parametrize(("label", "registered"), [("TC0004", True), ("TC0002", False)])
def test_a_cartridge_that_has_gone_is_missed_and_keeps_its_label(shelf, label, registered) -> None:
    put(shelf)
    if not registered:  # as an earlier release left it
        shutil.rmtree(shelf.folder / "register", ignore_errors=True)
    shelf.path(label).unlink()
    assert damaged(shelf) == {label}
    assert label not in put(shelf, "other")
    assert damaged(shelf) == {label}


def test_a_copy_of_another_cartridge_does_not_pass_for_it(shelf: Shelf) -> None:
    put(shelf)
    shelf.path("TC0002").unlink()
    shutil.copy(shelf.path("TC0001"), shelf.path("TC0002"))
    assert damaged(shelf) == {"TC0002"}


@pytest.mark.parametrize("renamed", [True, False])
def test_a_killed_ingest_does_not_answer_for_other_files(shelf, tmp_path, renamed):
    subprocess.run([sys.executable, "-c", KILLED_AT_A_LINK, "2"], cwd=tmp_path)
    for path in list((tmp_path / "raw").iterdir()):
        path.rename(f"{path}x") if renamed else path.write_bytes(b"x" * 10)
    again = partial(ingest, tmp_path / "raw", tmp_path / "cluster", LibraryConfig(), tmp_path / "2")
    if renamed:
        assert shelf.open(again().cartridges[0]).find("/raw/f0x")
    else:
        with pytest.raises(Conflict, match="never rewritten"):
            again()


KILLED_IN_CLEANING_UP = """
import os, pathlib, shutil
from carousel.config import LibraryConfig
from carousel.tape.simulator.ingest import ingest
shutil.rmtree = lambda drafts, **_: (os.unlink(f"{drafts}/listing"), os._exit(9))
ingest(pathlib.Path("raw"), pathlib.Path("cluster"), LibraryConfig(), cartridge_bytes=1)
"""


def test_an_ingest_that_is_killed_as_it_cleans_up_bars_no_other(shelf, tmp_path):
    killed = subprocess.run([sys.executable, "-c", KILLED_IN_CLEANING_UP], cwd=tmp_path)
    assert killed.returncode == 9
    assert len(put(shelf, "other")) == 4 and not damaged(shelf)


def test_a_snapshot_or_a_link_is_not_ingested_as_a_further_file(shelf, tmp_path):
    shutil.copytree(tmp_path / "raw", tmp_path / "daily")
    (tmp_path / "daily").rename(tmp_path / "raw/.snapshot")
    (tmp_path / "raw/latest").symlink_to("f3")
    assert len(put(shelf)) == 4


def test_a_bad_sector_names_its_cartridge_and_hides_no_other(shelf, monkeypatch):
    first, *_, last = put(shelf)

    def read_through(cartridge):
        if cartridge.sha256 in (shelf.sha256(first), shelf.sha256(last)):
            raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(Cartridge, "verify", read_through)
    assert damaged(shelf) == {first, last}
