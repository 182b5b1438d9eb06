"""Deliveries along routes: to folders on a live cluster, and to real XRootD servers."""

import json
import zlib
from pathlib import Path

import pytest

from carousel.errors import BadInput
from carousel.inputs import campaign
from carousel.protocol import delivery as m
from tests.support.exports import LARGE, SMALL, delivery_item, packed, tree
from tests.support.exports import rig as rig
from tests.support.live_destinations import FILES, RAW
from tests.support.live_destinations import carousel as carousel
from tests.support.sites import eventually
from tests.support.xrootd_server import CHECKSUMS, GridSite, needs_xrootd
from tests.support.xrootd_server import grid as grid

OWN = "{output_id}/{file}"
TWO = ["sh", "-c", "cd $CAROUSEL_OUTPUT; echo hits > a.root; echo log > a.log"]


@needs_xrootd
async def test_each_site_gets_its_files_with_its_own_credentials(rig, grid, tmp_path_factory):
    disk = grid.enter_context(GridSite(tmp_path_factory.mktemp("x"), "roots"))
    disk.renew_proxy()
    said, home = grid.with_tape(), tmp_path_factory.mktemp("home")
    tape_url, disk_url = (
        it.add_endpoint(rig.site.folder, it.enter_context(it.server(CHECKSUMS)), credential)
        for it, credential in [(grid, "token"), (disk, "proxy")]
    )
    routes = [m.Target(disk_url, "", False, ["h/*"]), m.Target(tape_url, "", True, ["*.root"])]
    files = {"a.log": b"log", "a.root": LARGE, "h/b.root": SMALL}
    its = await delivery_item(rig, 1, files, OWN)
    mark = (await rig.ask(lambda token: m.OpenDestination(token, str(home), "", True))).mark

    def deliver(one):
        return rig.ask(lambda token: m.DeliverOutputs(token, str(home), mark, [one], False, routes))

    answer = await deliver(its)
    assert answer.archiving == [1], answer
    assert tree(home) == {"1-id/a.log": b"log"} and tree(disk.out) == {"1-id/h/b.root": SMALL}
    assert tree(grid.out) == {"1-id/a.root": LARGE, "1-id/h/b.root": SMALL}
    said["a.root"] = said["b.root"] = {"locality": "DISK_AND_TAPE"}
    assert (await deliver(its)).arrived[0].adler32s == list(map(zlib.adler32, files.values()))
    assert (await deliver(packed(1, files, OWN))).arrived
    (disk.out / "1-id/h/b.root").write_bytes(b"other")
    assert f"at the route {disk_url}, " in (await deliver(its)).refused[0].cause
    assert (await deliver(packed(1, files, OWN))).absent == [1]


def test_a_campaign_with_routes_is_listed_linked_amended_and_collected(carousel, tmp_path):
    def names(folder):
        return [Path(path).name for path in tree(tmp_path / folder)]

    def file_with(folder):
        routes = [{"files": "*.root", "url": str(tmp_path / folder)}]
        there = {"url": str(tmp_path / "home"), "path": OWN, "drop": True, "routes": routes}
        return carousel.campaign("routed", TWO, RAW, destination=there)

    carousel("submit", file_with("hits"), "--wait")
    assert (names("hits"), names("home")) == (["a.root"] * FILES, ["a.log"] * FILES)
    (tmp_path / "hits").rename(tmp_path / "away")  # as if its share were not mounted
    (tmp_path / "hits").mkdir()
    carousel("redo", "routed", "--name", "fix", "--task", 0, "--yes")
    eventually(lambda: "at the route" in str(carousel.client.status().alarms))
    (tmp_path / "away").rename(tmp_path / "hits")
    carousel("wait", "routed")
    carousel("collect", "routed", "--yes")
    carousel("wait", "routed")
    assert len(names("hits")) == len(names("home")) == FILES
    carousel("amend", "routed", "--routes", file_with("new"))
    carousel("redo", "routed", "--name", "again", "--task", 1, "--yes")
    carousel("wait", "routed")
    assert "no route now" in carousel("collect", "routed", "--yes") and names("new") == ["a.root"]
    carousel("outputs", "routed", "--link", tmp_path / "links")
    assert sorted(tree(tmp_path / "links").values()) == [b"hits\n"] * FILES + [b"log\n"] * FILES
    carousel("outputs", "routed", "--manifest", tmp_path / "all.jsonl", "--since", 0)
    first = json.loads((tmp_path / "all.jsonl").read_text().splitlines()[0])
    urls = {f"file://{tmp_path}/{it}" for it in ("hits/{}/a.root", "home/{}/a.log")}
    assert {it["url"] for it in first["files"]} == {it.format(first["output_id"]) for it in urls}


@pytest.mark.parametrize(
    ("routes", "cause"),
    [
        ('{files = "*", url = "a"}', "begin each with"),
        ('[{url = "a"}]', "missing key `files`"),
        ('[{files = [], url = "a"}]', "length >= 1"),
        ('[{files = "*", url = "a", path = "b"}]', "unknown field `path`"),
        ('[{files = "*", url = "ftp://a"}]', "must be a folder"),
        ('[{files = "*", url = "a", until = "on_tape"}]', "needs a davs://"),
        ('[{files = "a", url = "a"}, {files = "b", url = "a/"}]', "two routes lead to one"),
    ],
)
def test_a_bad_route_is_refused_at_its_line(tmp_path, routes, cause):
    text = 'name = "c"\ncommand = ["true"]\ninputs.datasets = "raw"\n[destination]\nurl = "o"\n'
    (tmp_path / "c.toml").write_text(f"{text}routes = {routes}\n")
    with pytest.raises(BadInput, match=f"line [46]: .*{cause}"):
        campaign.read(tmp_path / "c.toml")
