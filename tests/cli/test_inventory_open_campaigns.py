"""An open campaign on a live cluster, and the inventory's account of what it has covered."""

import pytest

from carousel.client import Client
from carousel.protocol.api import InventoryQuery
from tests.support.clusters import Shell
from tests.support.live_growth import add, observe
from tests.support.live_inventory import COPY
from tests.support.sites import eventually

NIGHTS = {"datasets": ["night*"], "shared": ["{input_dir}/calib"], "open": True}


@pytest.fixture
def carousel(tmp_path):
    shell = Shell(tmp_path)
    shell.init("--coordinators", 1, "--cap", "1MB", "--time-scale", 2_000)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        yield shell


def test_it_takes_in_each_new_file_once_until_it_is_closed(carousel):
    add(carousel, observe(carousel, "night1"))
    destination = {"url": str(carousel.folder / "out")}
    campaign = carousel.campaign("reco", COPY, NIGHTS, destination=destination)
    carousel("submit", campaign)
    eventually(lambda: carousel.client.campaign("reco").state == "idle")
    assert "carousel close reco" in carousel("why", "reco")
    carousel("wait", "reco", "--timeout", "1 s", status=6)

    carousel("pause", "reco")
    assert "reco takes in 3 more tasks" in add(carousel, second := observe(carousel, "night2"))
    assert "takes in" not in add(carousel, second) + add(carousel, observe(carousel, "day"))
    assert not carousel.json("submit", campaign)["changed"]
    calib, *frames = observe(carousel, "night3")
    assert "the inventory lacks '/night3/calib'" in add(carousel, frames)
    assert "--leave-out" in carousel("close", "reco", status=2)

    carousel.local.stop("c1")
    carousel.local.start("c1")
    carousel.local.wait_ready()
    assert "reco takes in 3 more tasks" in add(carousel, [calib])
    carousel("close", "reco")
    assert not carousel.json("close", "reco")["changed"]
    assert "takes in" not in add(carousel, observe(carousel, "night4"))
    carousel("resume", "reco")
    carousel("wait", "reco")
    made = {p.parent.name: p.read_text() for p in carousel.folder.glob("out/reco/*/copy")}
    assert made == {
        str(3 * night + n): f"night{night + 1}/frame{n};night{night + 1}/calib;"
        for night in range(3)
        for n in range(3)
    }
    assert carousel.client.manifest("reco")["inputs"][8].as_py() == [
        "/night3/frame2",
        calib["file"],
    ]
    carousel("redo", "reco", "--task", "7", "--name", "again", "--yes")
    carousel("wait", "reco")

    rows = carousel.json("inventory", "list", "--campaign", "reco")
    assert [(row["dataset"], row["done"], row["absent"]) for row in rows] == [
        *(("day", 0, 4), ("night1", 4, 0), ("night2", 4, 0), ("night3", 4, 0), ("night4", 0, 4))
    ]
    carousel("inventory", "list", "night*", "--campaign", "reco", "--uncovered", "--to", "rest.txt")
    rest = carousel.campaign("rest", COPY, {"list": "rest.txt", "shared": NIGHTS["shared"]})
    assert carousel.json("submit", rest)["tasks"] == 3
    assert "nothing to close" in carousel("close", "rest", status=2)


def test_a_second_step_follows_it_until_it_is_closed(carousel):
    add(carousel, observe(carousel, "night1"))
    carousel("submit", carousel.campaign("reco", COPY, NIGHTS))
    carousel(
        "submit", carousel.campaign("merge", COPY, {"outputs_of": "reco", "files_per_task": 9})
    )
    eventually(lambda: carousel.client.campaign("reco").state == "idle")
    add(carousel, observe(carousel, "night2"))
    carousel("close", "reco")
    carousel("wait", "merge")
    carousel("outputs", "merge", "--fetch", "merged")
    merged = [path.read_text().split(";") for path in carousel.folder.glob("merged/*/copy")]
    assert sorted(sorted(name for name in names if "frame" in name) for names in merged) == [
        [f"night{night}/frame{n}" for n in range(3)] for night in (1, 2)
    ]


def test_a_file_that_cannot_be_taken_in_raises_an_alarm_until_it_is_retired(carousel):
    add(carousel, observe(carousel, "night1"))
    carousel("submit", carousel.campaign("reco", COPY, {"files": "*/frame*", "open": True}))
    _, huge = observe(carousel, "night2", frames=1, frame_bytes=2_000_000)
    assert "reco cannot take in" in add(carousel, [huge, *observe(carousel, "night3")])
    (alarm,) = carousel.client.status().alarm_details
    assert alarm.kind == "files_not_taken_in" and huge["file"] in alarm.message
    assert "takes in 3 more tasks" in carousel("inventory", "retire", huge["file"], "--yes")
    assert not carousel.client.status().alarms
    eventually(lambda: carousel.client.campaign("reco").state == "idle")
    carousel("cancel", "reco", "--yes")
    assert "takes in" not in add(carousel, observe(carousel, "night4"))
    assert carousel.client.campaign("reco").committed == 6


def test_the_inventory_is_listed_as_it_was_added(carousel):
    assert "no such file" in carousel("inventory", "list")
    rows = observe(carousel, "night1") + observe(carousel, "night2")
    add(carousel, rows)
    carousel("inventory", "retire", "/night2/calib", "--yes")
    total_bytes = sum(int(row["size"]) for row in rows[:4])
    assert carousel.client.inventory().to_pylist()[0]["size"] == total_bytes
    assert carousel("inventory", "list").split("\n")[-2].split()[:3] == ["(these", "together)", "7"]
    query = InventoryQuery(by="file", files=["*/calib"], retired=True)
    assert carousel.client.inventory(query)["file"].to_pylist() == ["/night2/calib"]
    assert "first 2 rows" in carousel("inventory", "list", "--by", "cartridge", "--limit", 2)
    assert "no dataset in the inventory matches 'nihgt*'" in carousel(
        "inventory", "list", "nihgt*", status=2
    )
    carousel("inventory", "list", "--uncovered", status=2)
    for name in ("all.csv", "all.parquet"):
        assert "has 7 files" in carousel("inventory", "list", "--by", "file", "--to", name)
        assert not carousel.json("inventory", "correct", name, "--yes")["changed"]
    assert f",{rows[0]['adler32']}," in (carousel.folder / "all.csv").read_text()
