"""`outputs --link` follows a campaign from one folder to another."""

import shutil
from pathlib import Path

import polars as pl
import pytest

from carousel.client.fetching import Layout
from carousel.client.links import link
from carousel.protocol.delivery import Entry, ListedFile, WriteManifest
from carousel.storage.destinations import manifests
from carousel.storage.destinations.folder import Folder


class Scene:
    """A campaign with one task, whose output has one file."""

    def __init__(self, folder: Path):
        self.folder, self.places, self.number = folder, [], 0
        self.plain, self.manifests = folder / "plain/0/out", "reco/1"

    def deliver(self, name: str, attempt: int, event="delivered") -> Path:
        place, self.number = self.folder / name, self.number + 1
        self.places += [place] * (place not in self.places)
        (target := place / f"{attempt}/out").parent.mkdir(parents=True, exist_ok=True)
        target.touch()
        files = [ListedFile("out", f"{attempt}/out", 0, "")]
        entry = Entry(event, str(attempt), "reco", "0", 0, attempt, 1, files)
        order = WriteManifest(1, str(place), "", self.manifests, self.number, [entry])
        manifests.write(Folder(place), order, "s1", lambda _: None, lambda: None)
        return target

    def link(self, attempt: int, delivered=True, template="{task}/{file}"):
        row = {"task": "0", "attempt": attempt, "revision": 1, "files": [{"name": "out"}]}
        row["inputs"] = ["/raw/run 1/f.dat"]
        pl.DataFrame([row | {"delivered": delivered}]).write_parquet(books := self.folder / "books")
        layout = Layout("reco", self.folder / "plain", template)
        return link(layout, books, self.places, self.manifests)


@pytest.fixture
def scene(tmp_path):
    scene = Scene(tmp_path)
    scene.deliver("a", 1)
    assert scene.link(1).files == 1
    return scene


@pytest.mark.parametrize("attempt", [1, 2], ids=["moved", "redone too"])
def test_links_into_a_folder_that_is_gone_are_brought_up_to_date(scene, attempt):
    target = scene.deliver("b", attempt)
    shutil.rmtree(scene.folder / "a")
    assert not scene.link(attempt).failed and scene.plain.readlink() == target


def test_a_link_leads_to_the_latest_delivery_that_is_still_there(scene):
    earlier, latest = scene.deliver("b", 1), scene.deliver("a", 1)
    assert not scene.link(1).failed and scene.plain.readlink() == latest
    latest.unlink()
    assert not scene.link(1).failed and scene.plain.readlink() == earlier


def test_an_output_that_is_owed_anew_keeps_its_link_unless_it_was_collected(scene):
    assert scene.link(1, delivered=False).files == 1 and scene.plain.exists()
    scene.deliver("a", 1, "collected")
    result = scene.link(1, delivered=False)
    assert (result.undelivered, result.removed, result.failed) == (1, 1, 0)


def test_no_link_goes_while_the_share_is_away(scene):
    scene.plain.with_name("other").symlink_to(scene.folder / "a/another-campaigns")
    (scene.folder / "a").rename(scene.folder / "away")
    result = scene.link(1)
    assert (result.failed, result.removed) == (1, 0) and scene.plain.is_symlink()


def test_another_link_into_a_folder_that_is_still_there_stays(scene):
    (other := scene.plain.with_name("other")).symlink_to(scene.folder / "a/another-campaigns")
    assert not scene.link(1).removed and other.is_symlink()


@pytest.mark.parametrize("stands", [True, False])
def test_a_users_own_link_to_a_file_of_the_campaign_stays(scene, stands):
    (mine := scene.folder / "plain/pick").symlink_to(scene.plain.readlink())
    scene.deliver("a", 2)
    assert not scene.link(1 if stands else 2).removed and mine.is_symlink()


def test_the_links_of_an_earlier_template_go(scene):
    for template in "{campaign}-{attempt}", "{input_dir}/{input_stem}/{file}", "{task}/{file}":
        assert scene.link(1, template=template).removed == 1
    assert [it for it in (scene.folder / "plain").rglob("*") if it.is_symlink()] == [scene.plain]


def test_the_links_of_a_forgotten_namesake_are_brought_up_to_date(scene):
    scene.manifests = "reco/2"
    target = scene.deliver("a", 2)
    assert not scene.link(2).failed and scene.plain.readlink() == target
