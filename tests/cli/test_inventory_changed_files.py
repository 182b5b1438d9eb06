"""An input changes after a task has read it, on a live cluster."""

import pytest

from carousel.client import Client
from tests.support.clusters import Shell
from tests.support.sites import eventually

CAT = ["cat", "{inputs}", ">", "all"]


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("changed"))
    (shell.folder / "raw").mkdir()
    shell.init("--coordinators", 1, "--cap", "1MB", "--archive", "raw")
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        yield shell


def write(carousel, **contents):
    """Write each file, whose name has `_` for `/`, and scan the archive."""
    for name, text in contents.items():
        path = carousel.folder / "raw" / name.replace("_", "/")
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
    carousel("inventory", "scan", "raw")


def alarmed(carousel, *names):
    alarms = carousel.client.status().alarm_details
    return {it.subject for it in alarms if it.kind == "outputs_outdated"} & {*names}


def test_a_file_that_grew_is_reported_for_its_reader_and_the_step_until_they_are_redone(carousel):
    write(carousel, grew_0="half", grew_1="whole")
    carousel("submit", carousel.campaign("read", CAT, {"datasets": ["grew"]}))
    step = carousel.campaign("sum", CAT, {"outputs_of": "read", "group_by": "all"})
    carousel("submit", step, "--wait")
    other = carousel.campaign("other", CAT, {"files": ["/grew/1"]})
    carousel("submit", other, "--wait")

    def is_reported():
        assert alarmed(carousel, "read", "sum", "other") == {"read", "sum"}
        for name in ("read", "sum"):
            assert "1 outdated" in carousel("wait", name, status=7)
            assert carousel.client.outdated(name).to_pylist() == [{"task": "0", "file": "/grew/0"}]
        carousel("wait", "other")

    write(carousel, grew_0="half and half")
    is_reported()
    carousel.local.stop("c1")
    carousel.local.start("c1")
    carousel.local.wait_ready()
    is_reported()
    carousel("inventory", "correct", "cluster/differing.parquet", "--yes")
    is_reported()
    assert carousel.client.manifest("read")["state"].to_pylist() == ["outdated", "committed"]
    told = carousel("outputs", "sum", "--fetch", "old", "--delete", "--yes", status=7)
    assert "OUTDATED" in told and not list(carousel.folder.glob("old/*/all"))
    carousel("outputs", "sum", "--fetch", "old", "--unreplaced")
    assert [it.read_text() for it in carousel.folder.glob("old/*/all")] == ["halfwhole"]

    carousel("inventory", "outdated", "read", "--tasks-to", "old.txt")
    carousel("redo", "read", "--from-file", "old.txt", "--name", "again", "--yes")
    carousel("wait", "read", "sum")
    assert not alarmed(carousel, "read", "sum")
    carousel("outputs", "sum", "--fetch", "got")
    assert [it.read_text() for it in carousel.folder.glob("got/*/all")] == ["half and halfwhole"]


def test_a_task_that_commits_later_from_the_old_copy_is_reported(carousel):
    write(carousel, late_0="half")
    gate = carousel.folder / "gate"
    waits = [
        "sh",
        "-c",
        f'until [ -e {gate} ]; do sleep 0.1; done; cat "$0"',
        "{input}",
        ">",
        "all",
    ]
    carousel("submit", carousel.campaign("late", waits, {"datasets": ["late"]}))
    eventually(lambda: carousel.client.campaign("late").running)
    write(carousel, late_0="half and half")
    assert not alarmed(carousel, "late")
    gate.touch()
    carousel("wait", "late", status=7)

    write(carousel, late_0="HALF")  # with no checksum, its old size proves nothing
    carousel("wait", "late", status=7)
    carousel("inventory", "scan", "raw/late", "--to", "late.parquet")
    carousel("inventory", "correct", "late.parquet", "--rewritten", "--yes")
    carousel("redo", "late", "--task", 0, "--name", "late-2", "--yes")
    carousel("wait", "late")
    assert not alarmed(carousel, "late") and not carousel.json("inventory", "outdated", "late")


def test_an_owner_may_accept_outputs_of_a_shared_file_that_changed(carousel):
    write(carousel, kept_0="frame", dark_0="old")
    carousel("submit", carousel.campaign("frames", CAT, {"datasets": ["kept"]}))
    step = carousel.campaign("darkened", CAT, {"outputs_of": "frames", "shared": ["/dark/0"]})
    carousel("submit", step, "--wait")
    write(carousel, dark_0="newer")
    assert alarmed(carousel, "frames", "darkened") == {"darkened"}
    carousel("wait", "darkened", status=7)
    carousel("inventory", "outdated", "darkened", "--accept")
    write(carousel)  # the next scan sees the same change
    carousel("wait", "darkened")
    assert not alarmed(carousel, "darkened")

    write(carousel, kept_0="another frame")
    said = carousel("inventory", "outdated", "darkened", "--accept", status=2)
    assert "carousel inventory outdated frames --accept" in said
    carousel("inventory", "outdated", "--accept")
    carousel("wait", "frames", "darkened")


def test_outputs_of_a_retired_file_count_only_if_the_file_had_changed(carousel):
    write(carousel, gone_0="unchanged", gone_1="half", gone_2="half")
    carousel("submit", carousel.campaign("gone", CAT, {"datasets": ["gone"]}), "--wait")
    carousel("inventory", "retire", "/gone/0", "--yes")
    write(carousel, gone_1="half and half")
    carousel("inventory", "correct", "cluster/differing.parquet", "--yes")
    assert "1 outdated" in carousel("wait", "gone", status=7)
    carousel("redo", "gone", "--task", 1, "--name", "gone-2", "--yes")
    carousel("wait", "gone")
    assert not alarmed(carousel, "gone")

    write(carousel, gone_2="half and half")
    carousel("inventory", "correct", "cluster/differing.parquet", "--yes")
    carousel("inventory", "retire", "/gone/2", "--yes")
    write(carousel)
    assert "1 outdated" in carousel("wait", "gone", status=7)


def test_retiring_a_file_outdates_no_output_of_its_last_content(carousel):
    write(carousel, last_0="half", last_1="unchanged")
    carousel("submit", carousel.campaign("earlier", CAT, {"datasets": ["last"]}), "--wait")
    write(carousel, last_0="half and half")
    carousel("inventory", "correct", "cluster/differing.parquet", "--yes")
    carousel("submit", carousel.campaign("later", CAT, {"datasets": ["last"]}), "--wait")
    for file in ("/last/0", "/last/1"):
        carousel("inventory", "retire", file, "--yes")
        states = (carousel.client.manifest(it)["state"].to_pylist() for it in ("earlier", "later"))
        assert [*states] == [["outdated", "committed"], ["committed", "committed"]]


def test_fetch_link_and_counters_count_the_outdated_outputs_that_they_leave_out(carousel):
    write(carousel, short_0="half", short_1="whole")
    counts = ["sh", "-c", 'echo "n 1" >> $CAROUSEL_COUNTERS; cat "$0"', "{input}", ">", "all"]
    to = {"destination": {"url": str(carousel.folder / "delivered")}}
    carousel("submit", carousel.campaign("short", counts, {"datasets": ["short"]}, **to), "--wait")
    write(carousel, short_0="half and half")
    for call in carousel.client.fetch, carousel.client.link:
        got = call("short", carousel.folder / call.__name__)
        assert (got.files, got.failed, got.withheld) == (1, 1, 1) and "outdated" in got.problems[0]
    carousel("outputs", "short", "--link", "link", status=7)
    sums = carousel.client.counters("short")
    assert (sums.sums, sums.withheld) == ({"n": 1}, 1)
    assert "OUTDATED" in carousel("counters", "short", status=7)

    carousel("inventory", "outdated", "short", "--accept")
    assert not carousel.client.fetch("short", carousel.folder / "fetch").failed
    assert "2 of 2" in carousel("counters", "short")


def test_an_owner_who_names_no_campaign_accepts_their_own_and_is_refused_the_others(carousel):
    write(carousel, both_0="half")
    carousel("token", "create", "calib", "--role", "owner", "--to", "calib")
    carousel("submit", carousel.campaign("others", CAT, {"datasets": ["both"]}), "--wait")
    own = carousel.campaign("own", CAT, {"datasets": ["both"]})
    carousel("submit", own, "--wait", "--cluster", "calib")
    write(carousel, both_0="half and half")
    carousel("inventory", "outdated", "--accept", "--cluster", "calib", status=5)
    assert alarmed(carousel, "others", "own") == {"others"}
