"""A node looks at each file's whole path, which a task's or a file's name helps to make."""

import os
import threading

import pytest
from msgspec.structs import replace

from carousel.common import files
from carousel.config import CommandsConfig
from carousel.site import init
from carousel.storage.destinations.endpoints import Endpoints
from carousel.storage.destinations.folder import Folder
from tests.support.exports import arrived, deliver, delivery_item, tree
from tests.support.sites import make_site
from tests.support.storage import rig_of


@pytest.mark.parametrize("barred", ["raw", "ssd/c1"])
async def test_no_file_goes_into_the_archive_or_another_nodes_data(tmp_path, barred):
    site, top = make_site(tmp_path / "cluster", storage=2), tmp_path / "top"
    tape = CommandsConfig(root=str(top / "raw"), staged_bytes=1)
    with files.locked(top / "ssd/c1"):
        files.claim_folder(top / "ssd/c1/consensus", "consensus", "c1")
    before = tree(top)
    async with rig_of(init.save(site.folder, replace(site.cluster, tape=tape))) as rig:
        bad, good = (
            await delivery_item(rig, 1, {f"{barred}/a": b"a"}),
            await delivery_item(rig, 2, {"b": b"b"}),
        )
        assert "own files" in (await deliver(rig, top / barred / "new", good)).outage
        answer = await deliver(rig, top, bad, good)
    assert arrived(answer) == [2] and [it.attempt for it in answer.refused] == [1]
    assert tree(top) == before | {"b": b"b"}


async def test_an_archive_whose_mount_hangs_stops_no_delivery(tmp_path, monkeypatch):
    def realpath(path, **how):
        if str(path) == tape.root:
            gave_up.append(not back.wait(60))
        return usual(path, **how)

    site, usual = make_site(tmp_path / "cluster", storage=2), os.path.realpath
    tape, back, gave_up = (
        CommandsConfig(root=f"{tmp_path}/raw", staged_bytes=1),
        threading.Event(),
        [],
    )
    monkeypatch.setattr("carousel.storage.destinations.MOUNT_PATIENCE_S", 0)
    async with rig_of(init.save(site.folder, replace(site.cluster, tape=tape))) as rig:
        monkeypatch.setattr(os.path, "realpath", realpath)
        answer = await deliver(rig, tmp_path / "out", await delivery_item(rig, 1, {"a": b"a"}))
        assert arrived(answer) == [1] and not gave_up
        back.set()


async def test_no_file_goes_under_an_endpoint_that_is_open_to_fewer(tmp_path, monkeypatch):
    site, url = make_site(tmp_path / "cluster", storage=2), "davs://localhost/helix"
    with (site.folder / "cluster.toml").open("a") as file:
        for folder, groups in {"": ["a", "b"], "/closed": ["a"], "/open": ["*"]}.items():
            file.write(f'\n[[endpoint]]\nurl = "{url}{folder}"\ngroups = {groups}\n')
    monkeypatch.setattr(Endpoints, "open", lambda *_: Folder(tmp_path / "server"))
    monkeypatch.setattr(Folder, "probe", lambda _: None, raising=False)
    async with rig_of(site) as rig:
        names = "closed/x", "open/x", "closed-not/x"
        delivery_items = [
            await delivery_item(rig, n, {name: b"x"}) for n, name in enumerate(names, 1)
        ]
        answer = await deliver(rig, url, *delivery_items)
    assert arrived(answer) == [2, 3] and f"{url}/closed" in answer.refused[0].cause
