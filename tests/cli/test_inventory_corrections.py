"""A wrong inventory entry is found, corrected or retired, on a live cluster."""

import csv
import shlex
import zlib

import pytest

from carousel.client import Client
from tests.support.clusters import Shell, write_files
from tests.support.live_inventory import COPY, listing
from tests.support.sites import eventually


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("corrections"))
    shell.init("--coordinators", 1, "--cap", "1MB", "--time-scale", 2_000)
    with shell.cluster(), Client(shell.site) as shell.client:
        yield shell


def ingest(carousel, name, count):
    """The files' contents, and the rows of their inventory."""
    contents = write_files(carousel.folder / name, count, 2_000, seed=len(name))
    with open(carousel.folder / carousel.json("library", "ingest", name)["inventory"]) as file:
        return list(contents.values()), list(csv.DictReader(file))


def outputs(carousel, name):
    carousel.client.fetch(name, carousel.folder / f"{name}.out")
    return {p.parent.name: p.read_bytes() for p in carousel.folder.glob(f"{name}.out/*/copy")}


def test_a_wrong_size_or_checksum_is_named_and_can_be_corrected(carousel):
    contents, rows = ingest(carousel, "typos", 4)
    wrong = [rows[0] | {"size": 1}, rows[1] | {"adler32": "0badc0de"}, *rows[2:]]
    carousel("inventory", "add", listing(carousel, wrong))
    campaign = carousel.campaign("typos", COPY, {"datasets": ["typos"]})
    carousel("submit", campaign, "--wait", status=3)
    said = carousel("failures", "typos")
    assert "/typos/f000.dat" in said and "/typos/f001.dat" in said and "inventory correct" in said

    right = listing(carousel, rows)
    assert "inventory correct" in carousel("inventory", "add", right, status=2)
    assert "2 tasks started anew" in carousel("inventory", "correct", right, status=2)
    assert carousel.client.campaign("typos").unreadable == 2
    assert "2 files corrected" in carousel("inventory", "correct", right, "--yes")
    carousel("wait", "typos")
    assert outputs(carousel, "typos") == {str(n): data for n, data in enumerate(contents)}
    assert not carousel.json("inventory", "correct", right, "--yes")["changed"]
    assert carousel.json("inventory", "outdated", "typos") == {}


def test_no_copy_or_cache_of_a_file_that_was_written_anew_is_used(carousel):
    (carousel.folder / "anew").mkdir()
    (carousel.folder / "anew" / "calib").write_bytes(b"old")
    contents, rows = ingest(carousel, "anew", 40)
    carousel("inventory", "add", listing(carousel, rows))
    inputs = {"datasets": ["anew"], "shared": ["/anew/calib"]}
    carousel("submit", carousel.campaign("before", COPY, inputs), "--wait")
    carousel("submit", carousel.campaign("waits", COPY, inputs, memory="100 PB"))
    eventually(lambda: len(carousel.staged()) == 41)

    # The simulated library rewrites nothing, so another cluster's ingest makes the new cartridge.
    other = Shell(carousel.folder / "other")
    (other.folder / "anew").mkdir(parents=True)
    (other.folder / "anew" / "calib").write_bytes(b"new")
    other.init("--coordinators", 1, "--cap", "1MB")
    other("library", "ingest", "anew")
    (made,) = other.folder.glob("cluster/tape/TC0001*")
    made.rename(carousel.folder / "cluster/tape" / made.name.replace("TC0001", "NEW001"))
    new = rows[0] | {"cartridge": "NEW001", "adler32": f"{zlib.adler32(b'new'):08x}"}
    said = carousel("inventory", "correct", listing(carousel, [new]), "--yes")
    assert "40 outputs came from the old content (40 of before)" in said

    carousel("inventory", "outdated", "before", "--tasks-to", "old.txt")
    carousel("redo", "before", "--from-file", "old.txt", "--name", "after", "--yes")
    carousel("wait", "after")
    assert outputs(carousel, "after") == {str(n): data + b"new" for n, data in enumerate(contents)}
    assert carousel.json("inventory", "outdated") == {}
    carousel("cancel", "waits", "--yes")


def test_a_retired_file_stays_in_the_books_and_out_of_new_campaigns(carousel):
    _, rows = ingest(carousel, "gone", 2)
    lost = rows[0] | {"file": "/gone/lost", "position": 10**6}
    carousel("inventory", "add", listing(carousel, [*rows, lost]))
    carousel("submit", carousel.campaign("gone", COPY, {"datasets": ["gone"]}), "--wait", status=3)
    assert "no file named" in carousel("inventory", "retire", "/gone/lsot", "--yes", status=2)
    assert "1 task abandoned" in carousel("inventory", "retire", "/gone/lost", "--yes")
    assert not carousel.json("inventory", "retire", "/gone/lost", "--yes")["changed"]
    assert "retired" in carousel("story", "/gone/lost")
    carousel("outputs", "gone", "--remainder", "left.csv")
    assert (carousel.folder / "left.csv").read_text() == "task,file\n2,/gone/lost\n"

    carousel("submit", carousel.campaign("again", COPY, {"files": ["/gone/*"]}), "--wait")
    assert carousel.client.campaign("again").tasks == 2
    said = carousel("submit", carousel.campaign("left", COPY, {"tasks": "left.csv"}), status=2)
    assert "'/gone/lost' is not in the inventory" in said
    carousel("inventory", "add", listing(carousel, [lost | {"file": "/gone/in its place"}]))


def test_a_task_that_is_skipped_keeps_its_name_and_all_its_inputs(carousel):
    _, rows = ingest(carousel, "pairs", 4)
    carousel("inventory", "add", listing(carousel, rows))
    table = (
        "task,file\nx,/pairs/f000.dat\ny,/pairs/f001.dat\ny,/late/a\nz,/pairs/f002.dat\nz,/late/a\n"
    )
    (carousel.folder / "pairs.csv").write_text(table)
    campaign = carousel.campaign("pairs", COPY, {"tasks": "pairs.csv", "shared": "/pairs/f003.dat"})
    carousel("submit", campaign, "--skip-unknown", "--wait")
    books = carousel.json("outputs", "pairs", "--remainder", "left.csv")["books"]
    assert (books["declared"], books["committed"], books["skipped"]) == (3, 1, 2)
    assert (carousel.folder / "left.csv").read_text().split()[1:] == [
        *("y,/pairs/f001.dat,", "y,/late/a,", "y,/pairs/f003.dat,yes"),
        *("z,/pairs/f002.dat,", "z,/late/a,", "z,/pairs/f003.dat,yes"),
    ]


def test_a_task_that_grows_past_the_buffer_is_named_with_the_command_that_frees_the_rest(carousel):
    _, rows = ingest(carousel, "grown", 8)
    carousel("inventory", "add", listing(carousel, rows))
    inputs = {"datasets": ["grown"], "files_per_task": 4}
    carousel("limit", "--drives", 0)
    carousel("submit", carousel.campaign("grown", COPY, inputs))
    cartridge = {"cartridge": "GROWN", "size": 300_000}
    grown = [row | cartridge | {"position": n * 300_000} for n, row in enumerate(rows[:4])]
    carousel("inventory", "correct", listing(carousel, grown), "--yes")
    carousel("limit", "--lift")
    eventually(lambda: carousel.client.campaign("grown").committed == 1)
    eventually(lambda: "no longer fits" in carousel("why", "grown"))
    (alarm,) = (a for a in carousel.client.status().alarm_details if a.subject == "grown")
    assert alarm.kind == "campaign_too_large"
    assert "reads 1.2 MB, and the whole buffer is 1 MB" in alarm.message
    carousel(*shlex.split(alarm.commands[0])[1:], "--yes")
    eventually(lambda: carousel.client.campaign("grown").state == "done")


def test_a_move_that_no_checksum_proves_needs_the_operators_word(carousel):
    def add(cartridge, checksum, *words, **options):
        row = {"file": f"/moves/{checksum}a", "cartridge": cartridge, "order": 1, "size": 9}
        path = listing(carousel, [row | {"adler32": checksum}])
        return carousel("inventory", "add", path, *words, **options)

    assert "checksum" not in add("M1", "") + add("M2", "0badc0de") + add("M3", "0badc0de")
    assert "line 2: '/moves/a' is at a new place" in add("M4", "", status=2)
    assert "1 moved" in add("M4", "", "--unchanged")
