"""A redirector says "not found" both of a file that is gone and of one on an absent data server."""

import pytest

from carousel.core.outputs.delivery import delivery_items
from carousel.protocol import delivery as m
from tests.support.expected_failures import known, need
from tests.support.exports import SMALL, arrived, delivery_item
from tests.support.exports import rig as rig
from tests.support.xrootd_server import grid as grid
from tests.support.xrootd_server import needs_xrootd

pytestmark = [needs_xrootd, pytest.mark.parametrize("grid", ["davs"], indirect=True)]


@pytest.fixture
async def remove(rig, grid):
    """Deliver one file through a redirector. Give a call that removes it and returns any outage."""
    redirect = f"xrootd.redirect localhost:{grid.enter_context(grid.server())} stat"
    port = grid.enter_context(grid.server(redirect, "http.desthttps yes"))
    url = grid.add_endpoint(rig.site.folder, port)
    its = await delivery_item(rig, 1, {"a": SMALL}, "{output_id}/{file}")
    need(arrived(await rig.ask(lambda token: m.DeliverOutputs(token, url, "", [its]))) == [1])
    doomed = m.doomed_paths([delivery_items.entry("collected", its, its.templates)])

    async def call():
        return (await rig.ask(lambda token: m.RemoveFiles(token, url, "", doomed))).outage

    return call


async def test_a_removal_whose_answer_was_lost_can_be_repeated(grid, remove):
    assert [await remove(), await remove()] == ["", ""]
    assert not list(grid.out.rglob("a"))


@known("collect-leaves-files-of-absent-data-server")
async def test_a_file_that_is_out_of_sight_does_not_count_as_removed(grid, remove):
    (folder,) = (file.parent for file in grid.out.rglob("a"))
    away = folder.rename(grid.folder / "away")
    outage = await remove()
    away.rename(folder)
    assert outage or not (folder / "a").exists()
