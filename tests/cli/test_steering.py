"""The operator's commands against one live cluster. Each test has campaigns of its own."""

import gzip
import shutil

import pytest

from carousel.client import Client
from carousel.errors import Forbidden
from carousel.protocol.commands import Limit
from tests.support.clusters import GZIP, Shell, write_files
from tests.support.sites import eventually

FILES = 40
EVERYTHING = {"datasets": ["raw"]}
TEN = {"files": ["/raw/f00*"]}
COPY = ["cat", "{input}", ">", "copy"]
# Fails for f003 and f007 alone, with something in its log that a terminal would obey.
PICKY = [
    *("sh", "-c", 'case $1 in *f00[37]*) printf "\\033[2Jbad input" >&2; exit 3;; esac; cat "$1"'),
    *("sh", "{input}", ">", "copy"),
]


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("operating"))
    write_files(shell.folder / "raw", FILES, 10_000)
    write_files(shell.folder / "lone", 2, 1_000)
    (shell.folder / "big").mkdir()
    (shell.folder / "big" / "huge").write_bytes(bytes(2_000_000))
    shell.init("--coordinators", 1, "--cap", "1MB", "--time-scale", 2_000)
    with shell.cluster(), Client(shell.site) as client:
        for name in ("raw", "big", "lone"):
            client.add_inventory(shell.folder / shell.json("library", "ingest", name)["inventory"])
        shell.client = client
        yield shell


def test_bad_input_is_named_and_changes_nothing(carousel):
    def refusal(name, inputs=TEN, **keys):
        return carousel("submit", carousel.campaign(name, GZIP, inputs, **keys), status=2)

    def line_of(name, key):
        lines = (carousel.folder / f"{name}.toml").read_text().split("\n")
        return next(n for n, line in enumerate(lines, 1) if line.startswith(key))

    before = [campaign.name for campaign in carousel.client.status().campaigns]
    (carousel.folder / "list.txt").write_text("/raw/f001.dat\n/raw/gone\n/raw/lost\n")
    assert "list.txt, line 2: '/raw/gone' is not in" in refusal("a", {"list": "list.txt"})
    assert (carousel.folder / "a.unknown.txt").read_text() == "/raw/gone\n/raw/lost\n"
    said = refusal("b", {"datasets": ["big"]})
    assert "b.toml" in said and "(/big/huge) reads 2 MB" in said
    said = refusal("c", prioritty=1)
    assert f"c.toml, line {line_of('c', 'prioritty')}: unknown key 'prioritty'" in said
    said = refusal("d", pools=["gpu"])
    assert f"d.toml, line {line_of('d', 'pools')}: unknown pool 'gpu'" in said
    assert "not valid text" in carousel("pause", "\udcff", status=2)
    assert carousel.json("why", "nobody", status=2)["code"] == "not_found"
    assert "campaign" in carousel.json("why", status=2)["message"].lower()
    assert "--bogus" in carousel.json("status", "--bogus", status=2)["message"]
    assert [campaign.name for campaign in carousel.client.status().campaigns] == before


def test_a_conflict_with_the_inventory_names_its_line(carousel):
    head = "file,cartridge,position,size\n/new/a,NEW,0,5\n\n"
    for row, cause in (("/raw/f001.dat,NEW,9,1", "correct"), ("/it's,TC0001,0,1", "overlaps")):
        (carousel.folder / "more.csv").write_text(head + row)
        said = carousel("inventory", "add", "more.csv", status=2)
        assert "more.csv, line 4: " in said and cause in said


def test_wait_ends_when_every_task_keeps_failing(carousel):
    carousel("submit", carousel.campaign("broken", ["false"], EVERYTHING))
    try:
        (ended,) = carousel.client.wait(["broken"], breaker_patience_s=0.5)
        assert (ended.state, ended.why.limit) == ("running", "breaker")
    finally:
        carousel("cancel", "broken", "--yes")


def test_status_explains_a_campaign_that_no_worker_can_take(carousel):
    carousel("submit", carousel.campaign("greedy", COPY, TEN, memory="900 TB"))
    try:
        assert "greedy: no worker" in carousel("status")
    finally:
        carousel("cancel", "greedy", "--yes")


def test_tasks_are_found_by_name_whether_few_or_many(carousel):
    carousel("submit", carousel.campaign("named", COPY, EVERYTHING), "--wait")
    for names in ([39, 0], range(5, 35)):
        (carousel.folder / "names.txt").write_text("\n".join(map(str, names)))
        redo = ("redo", "named", "--name", "again", "--from-file", "names.txt", "--dry-run")
        assert carousel.json(*redo)["tasks"] == len(names)
        assert "no task named '40'" in carousel(*redo, "--task", 40, status=2)


def test_the_client_takes_paths_as_text_and_one_name_as_a_list_of_one(carousel, monkeypatch):
    monkeypatch.chdir(carousel.folder)
    client = carousel.client
    assert not client.add_inventory("cluster/raw.csv").changed
    name = client.submit(carousel.campaign("texts", COPY, TEN), unknown_to="unknown.txt").name
    assert [ended.committed for ended in client.wait(name)] == [10]
    assert client.fetch(name, "texts").files == 10
    assert client.save_remainder(name, "left.csv") == 0
    client.save_manifest(name, "texts.csv")
    assert len((carousel.folder / "texts.csv").read_text().splitlines()) == 11


def test_submit_and_fetch_are_safe_to_repeat(carousel):
    file = carousel.campaign("twice", GZIP, TEN)
    assert [carousel.json("submit", file)["changed"] for _ in range(2)] == [True, False]
    said = carousel("submit", carousel.campaign("twice", COPY, TEN), status=2)
    assert "twice.toml" in said and "use a new name" in said
    carousel("wait", "twice")
    fetch = ("outputs", "twice", "--fetch", "twice", "--path", "{file}")
    assert carousel.json(*fetch)["fetched"]["files"] == 10
    mine = carousel.folder / "twice" / "f001.dat.gz"
    mine.write_text("my notes")
    again = carousel.json(*fetch, status=1)["fetched"]
    assert (again["already_there"], again["failed"], mine.read_text()) == (9, 1, "my notes")
    carousel(*fetch, "--overwrite")
    assert gzip.decompress(mine.read_bytes()) == (carousel.folder / "raw/f001.dat").read_bytes()
    assert "would both be" in carousel(*fetch[:-1], "{campaign}", status=2)


def test_held_tasks_are_explained_and_a_new_command_finishes_them(carousel):
    carousel("submit", carousel.campaign("picky", PICKY, TEN, retries=1), "--wait", status=3)
    assert "carousel retry picky" in carousel("why", "picky")
    said = carousel("failures", "picky")
    assert "4 x exit 3" in said and "\\x1b[2Jbad input" in said and "\x1b" not in said
    (host,) = [g for g in carousel.json("failures", "picky")["picky"] if g["by"] == "host"]
    assert (host["count"], host["committed"], host["failure_rate"]) == (4, 8, 4 / 12)
    assert "33.3%" in said
    said = carousel("story", "/raw/f003.dat")
    assert "picky" in said and "staged at 2" in said and "released" not in said
    assert "exit 3" in carousel("story", "picky", 3)
    assert "held" in carousel("status", "--all")
    carousel("amend", "picky", "--priority", 5, "--", *COPY)
    assert carousel.json("retry", "picky")["tasks"] == 2
    carousel("wait", "picky")
    now = carousel.json("status", "picky")
    assert (now["committed"], now["revision"], now["priority"]) == (10, 2, 5)
    assert "cat" in carousel("status", "picky")
    told = [moment["what"] for moment in carousel.json("story", "picky", 3)["history"]]
    assert told[0] == "campaign picky: submitted" and told[-1].startswith("committed")
    assert told[-2] == "campaign picky: command replaced by revision 2"
    assert "campaign picky: priority set to 5" in carousel("story", "/raw/f003.dat")


def test_a_story_says_what_released_a_file(carousel):
    second_fails = ["sh", "-c", 'case $1 in *f001*) exit 3;; esac; cat "$1"', *PICKY[3:]]
    file = carousel.campaign("lone", second_fails, {"datasets": ["lone"]}, retries=0)
    carousel("submit", file, "--wait", status=3)
    carousel("cancel", "lone", "--yes")
    assert "released with the last commit" in carousel("story", "/lone/f000.dat")
    said = carousel("story", "/lone/f001.dat")
    assert "released with its last claim" in said and "campaign lone: cancelled" in said


def test_the_books_balance_and_the_remainder_can_be_submitted(carousel):
    names = [f"/raw/f00{n}.dat" for n in range(10)]
    (carousel.folder / "books.txt").write_text("\n".join([*names, "/raw/gone"]))
    file = carousel.campaign("books", PICKY, {"list": "books.txt"}, retries=0)
    carousel("submit", file, "--skip-unknown", "--wait", status=3)
    assert "--yes" in carousel("abandon", "books", status=2)
    assert carousel.json("abandon", "books", "--dry-run")["tasks"] == 2
    assert carousel.client.campaign("books").held == 2
    carousel("abandon", "books", "--yes")
    carousel("wait", "books", status=7)
    said = carousel("outputs", "books", "--remainder", "left.csv")
    assert "11 declared = 8 committed + 2 abandoned + 1 skipped" in said
    file = carousel.campaign("left", COPY, {"tasks": "left.csv"})
    carousel("submit", file, "--skip-unknown", "--wait")
    assert carousel.client.manifest("left")["inputs"].to_pylist() == [[names[3]], [names[7]]]
    carousel("submit", carousel.campaign("whole", COPY, TEN), "--wait")
    assert carousel.json("outputs", "whole", "--remainder", "none.csv")["remainder_tasks"] == 0
    assert (carousel.folder / "none.csv").read_text() == "task,file\n"


def test_pause_keeps_claims_while_suspend_and_cancel_free_them(carousel):
    assert "did you mean w1?" in carousel("drain", "w11")
    assert "No worker" not in carousel("drain", "w1", "--reason", "a new kernel")
    try:
        carousel("submit", carousel.campaign("steered", COPY, EVERYTHING))
        carousel("wait", "steered", "--timeout", "0.2s", status=6)
    finally:
        carousel("drain", "w1", "--undo")
    carousel("wait", "steered")
    slow = ["sh", "-c", "sleep 600"]
    carousel("submit", carousel.campaign("slow", slow, EVERYTHING))
    eventually(lambda: carousel.client.campaign("slow").running)
    assert [carousel.json("pause", "slow")["changed"] for _ in range(2)] == [True, False]
    assert carousel.staged() and carousel.json("suspend", "slow", "--yes")["freed_bytes"]
    eventually(lambda: not carousel.staged())
    carousel("resume", "slow")
    eventually(lambda: carousel.client.campaign("slow").running)
    carousel("cancel", "slow", "--yes")
    eventually(lambda: not carousel.staged())
    assert carousel.json("outputs", "slow")["books"]["cancelled"] == FILES


def test_no_drives_or_a_held_cartridge_make_tasks_wait(carousel):
    carousel("limit", "--drives", 0)
    carousel("hold", "TC0001", "--reason", "at the vendor")
    try:
        carousel("submit", carousel.campaign("patient", COPY, EVERYTHING))
        assert carousel.json("wait", "patient", "--timeout", "1s", status=6)[0]["committed"] == 0
        (pool,) = carousel.json("status")["pools"]
        assert (pool["starved"], pool["idle"]) == (pool["slots"], 0)
        assert f"{pool['slots']} starved, 0 idle" in carousel("status")
        carousel("limit", "--lift")
        eventually(lambda: carousel.client.campaign("patient").why.limit == "cartridge")
        assert "carousel hold TC0001 --undo" in carousel("why", "patient")
    finally:
        carousel("limit", "--lift")
        carousel("hold", "TC0001", "--undo")
    carousel("wait", "patient")


def test_redo_supersedes_outputs_and_runs_their_tasks_again(carousel):
    carousel("submit", carousel.campaign("release", COPY, TEN), "--wait")
    redo = ("redo", "release", "--name", "fixed", "--task", 1, "--task", 2)
    assert "would supersede 2 outputs" in carousel(*redo, "--dry-run")
    carousel(*redo, "--yes", "--", *GZIP)
    carousel("wait", "release", "fixed")
    assert carousel.json("outputs", "release", "--fetch", "release")["fetched"]["files"] == 10
    carousel("outputs", "fixed", "--fetch", "fixed")
    assert sorted(p.name for p in carousel.folder.glob("fixed/*/*")) == [
        "f001.dat.gz",
        "f002.dat.gz",
    ]


def test_a_sample_reports_its_cost_and_a_failed_one_holds_nothing(carousel):
    tried = carousel.json("submit", carousel.campaign("trial", COPY, EVERYTHING), "--sample", 3)
    assert tried["committed"] == len(tried["seconds"]) == len(tried["output_bytes"]) == 3
    file = carousel.campaign("trial", ["no-such-program"], EVERYTHING)
    assert "no-such-program" in carousel("submit", file, "--sample", 30, status=7)
    assert carousel.json("submit", file, "--sample", 30, status=7)["name"] == "trial-sample-3"
    eventually(lambda: not carousel.staged())


def test_a_viewer_sees_but_cannot_steer_and_a_worker_cannot_even_see(carousel):
    for role in ("viewer", "worker"):
        carousel("bundle", role, "--to", role)
    assert carousel.json("status", "--cluster", "viewer")["files"] == FILES + 3
    carousel("limit", "--drives", 0, "--cluster", "viewer", status=5)
    shutil.copy(
        carousel.folder / "worker/secrets/worker.token",
        carousel.folder / "worker/secrets/operator.token",
    )
    with Client(carousel.folder / "worker") as client:
        for call in (client.status, lambda: client.command(Limit(drives=0))):
            with pytest.raises(Forbidden):
                call()
