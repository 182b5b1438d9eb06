"""Deliveries that wait for tape, at a real XRootD server with a stand-in for `archiveinfo`."""

import zlib

import pytest

from carousel.client import Client
from carousel.protocol import delivery as m
from tests.support.clusters import Shell, write_files
from tests.support.exports import SMALL, packed, parcel, standing, tree
from tests.support.exports import rig as rig
from tests.support.sites import eventually
from tests.support.xrootd_server import CHECKSUMS, needs_xrootd
from tests.support.xrootd_server import grid as grid

pytestmark = needs_xrootd
OWN, FILES = "{output_id}/{file}", {"a": SMALL, "b": b"b", "empty": b""}
BOTH = {"locality": "DISK_AND_TAPE"}


@pytest.fixture
def deliver(rig, grid):
    url = grid.add_endpoint(rig.site.folder, grid.enter_context(grid.server(CHECKSUMS)))
    return lambda *its: rig.ask(lambda token: m.DeliverOutputs(token, url, "", [*its], True))


async def test_an_output_arrives_once_all_its_files_are_on_tape(rig, grid, deliver):
    said, its = grid.with_tape(), await parcel(rig, 1, FILES, OWN)
    assert (await deliver(its)).archiving == [1]
    assert (await deliver(packed(1, FILES, OWN))).archiving == [1]
    said["a"] = {"locality": "TAPE"}
    for name in "ab":  # one is evicted, and the other lost
        (grid.out / "1-id" / name).unlink()
    answer = await deliver(its)
    assert (answer.archiving, answer.arrived) == ([1], [])
    assert tree(grid.out) == {"1-id/b": b"b", "1-id/empty": b""}
    said["b"] = BOTH
    assert (await deliver(its)).arrived == [m.Arrival(1, OWN, [*map(zlib.adler32, FILES.values())])]


@pytest.mark.parametrize(
    ("answer", "cause"),
    [
        ({"locality": "LOST"}, "LOST"),
        ({"locality": "DISK", "error": "no tape pool"}, "no tape pool"),
        ({"error": "permission denied"}, "permission denied"),
        (BOTH, "other content"),
    ],
)
async def test_trouble_at_the_site_is_named(rig, grid, deliver, answer, cause):
    said, its = grid.with_tape(), await parcel(rig, 1, {"a": SMALL}, OWN)
    await deliver(its)
    (grid.out / "1-id/a").unlink()
    (grid.out / "1-id/a").write_bytes(SMALL[::-1])
    said["a"] = answer
    assert cause in (await deliver(its)).refused[0].cause


async def test_a_site_that_cannot_tell_gets_nothing(rig, grid, deliver):
    answer = await deliver(await parcel(rig, 1, FILES, OWN))
    assert "no Tape REST API" in answer.outage and not tree(grid.out)


@pytest.mark.timeout(300)
def test_copies_stay_through_a_restart_until_the_site_has_them_on_tape(tmp_path, grid):
    shell, raw, said = Shell(tmp_path), write_files(tmp_path / "raw", 4, 10_000), grid.with_tape()
    shell.init("--time-scale", 5_000, "--coordinators", 1)
    url = grid.add_endpoint(shell.site.folder, grid.enter_context(grid.server(CHECKSUMS)))
    place = {"url": url, "path": "{dataset}/" + OWN, "drop": True, "until": "on_tape"}
    copy = ["cp", "{input}", "{output}/{input_name}"]

    def waiting():
        return client.campaign("copy").why.message

    with shell.cluster() as local, Client(shell.site) as client:
        shell("inventory", "add", shell.json("library", "ingest", "raw")["inventory"])
        shell("submit", shell.campaign("copy", copy, {"datasets": ["raw"]}, destination=place))
        eventually(lambda: "4 wait there for the site to put them on tape" in waiting())
        assert len(list(grid.out.glob("raw/*/*"))) == 4 and not standing(grid.out)
        assert (
            "{output_id}"
            in shell.run("amend", "copy", "--destination-path", "{task}", status=2).stderr
        )
        local.kill("c1")
        local.start()
        local.wait_ready()
        names = [path.name for path in grid.out.glob("raw/*/*")]
        said[names[0]] = BOTH
        eventually(lambda: client.campaign("copy").delivered == 1)
        assert sorted(client.manifest("copy")["output"].to_pylist()) == [
            "dropped",
            *["present"] * 3,
        ]
        said |= dict.fromkeys(names, BOTH)
        shell("wait", "copy")
    assert sorted(standing(grid.out).values()) == sorted(raw.values())
