"""Sent files, a task table's columns and `{dataset}`, on a live cluster."""

import csv
import shutil

import pytest

from carousel.client import Client
from carousel.errors import BadInput, NotFound
from carousel.protocol.commands import Amend, Sent, SettingsChange
from tests.support.clusters import Shell, write_files

ALL = {"datasets": ["raw"]}
SAY = ["cat", "{sent}/cuts.txt", ">", "said"]


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("send"))
    write_files(shell.folder / "raw", 4, 100)
    shell.init("--coordinators", 3, "--slots", 2, "--cap", "1MB", "--time-scale", 2_000)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        listing = shell.folder / shell.json("library", "ingest", "raw")["inventory"]
        shell.client.add_inventory(listing)
        shell.names = [row["file"] for row in csv.DictReader(listing.read_text().splitlines())]
        yield shell


def said(carousel, name):
    carousel("wait", name)
    carousel("outputs", name, "--fetch", name, "--overwrite")
    return [path.read_text().strip() for path in sorted(carousel.folder.glob(f"{name}/*/said"))]


def test_an_edit_reaches_tasks_only_as_a_new_revision_through_redo_step_and_failover(carousel):
    (cuts := carousel.folder / "cuts.txt").write_text("50")
    (carousel.folder / "lib").mkdir()
    (carousel.folder / "lib/say").write_text('#!/bin/sh\ncat "$1"; echo spoilt > "$1"')
    (carousel.folder / "lib/say").chmod(0o755)
    command = ["{sent}/lib/say", *SAY[1:]]
    carousel("submit", carousel.campaign("cut", command, ALL, send=["cuts.txt", "lib"]))
    merge = ["{script}", 'cat {inputs} "$CAROUSEL_SENT/cuts.txt" > {output}/said']
    parent = {"outputs_of": "cut", "files_per_task": 4}
    carousel("submit", carousel.campaign("sum", merge, parent, send="cuts.txt"))
    assert "was submitted before" in carousel("submit", "cut.toml")
    cuts.write_text("99")
    assert (said(carousel, "cut"), said(carousel, "sum")) == (["50"] * 4, ["50" * 5])
    assert "amend cut --send" in carousel("submit", "cut.toml", status=2)
    assert "would stay as it is" in carousel("amend", "cut", "--send", "lib/say", status=2)
    assert "runs revision 2" in carousel("amend", "cut", "--send", "cuts.txt")
    assert not carousel.json("amend", "cut", "--send", "cuts.txt")["changed"]
    cuts.unlink()
    leader = next(c.name for c in carousel.client.status().coordinators if c.role == "leader")
    carousel.local.stop(leader)
    carousel("redo", "cut", "--revision", 1, "--name", "cut-2", "--yes")
    assert (said(carousel, "cut"), said(carousel, "sum")) == (["99"] * 4, ["99" * 4 + "50"])
    carousel.local.start(leader)
    assert set(carousel.client.manifest("cut")["revision"].to_pylist()) == {2}
    sent = carousel.client.detail("cut").sent
    assert sent[1]["lib"] == sent[2]["lib"]
    assert sent[1]["cuts.txt"] != sent[2]["cuts.txt"]
    assert sent[2]["cuts.txt"].sha256[:8] in carousel("status", "cut")
    cuts.write_text("1")
    carousel("amend", "sum", "--send", "cuts.txt")
    carousel("redo", "sum", "--revision", 1, "--name", "sum-2", "--yes")
    assert said(carousel, "sum") == ["99" * 4 + "1"]


def test_a_sample_and_the_python_client_send_files_and_mistakes_are_refused(carousel):
    (cuts := carousel.folder / "cuts.txt").write_text("7")
    file = carousel.folder / carousel.campaign("py", SAY, ALL, send=["cuts.txt"])
    name = carousel.client.submit(file, sample=1).name
    assert said(carousel, name) == ["7"]

    def amend(**change):
        return carousel.client.command(Amend(campaign=name, settings=SettingsChange(**change)))

    cuts.write_text("8")
    assert "revision 2" in amend(send=[str(cuts)]).message
    with pytest.raises(BadInput, match="no file is sent"):
        amend(sent={"cuts.txt": None})
    with pytest.raises(NotFound, match="does not have the file x"):
        amend(sent={"x": Sent(sha256="0" * 64, size=1)})
    for part in "ab":
        (carousel.folder / part).write_bytes(bytes(11 * 10**6))
    carousel("amend", name, "--send", "a")
    assert "the limit is 20" in carousel("amend", name, "--send", "b", status=2)
    assert "revision 4" in carousel("amend", name, "--send", "b", "--unsend", "a")


def test_columns_and_the_dataset_reach_tasks_redos_and_steps(carousel):
    a, b = carousel.names[:2]
    table = f"task,file,First event,cut,note\nx,{a},0,pt > 2,\ny,{a},-5,a/b,u\ny,{b},,a/b,v\n"
    (carousel.folder / "t.csv").write_text(table)
    words = ["echo", "{first_event}", "{dataset}", ">", "said"]
    carousel("submit", carousel.campaign("cols", words, {"tasks": "t.csv", "columns": ["cut"]}))
    assert said(carousel, "cols") == ["0 raw", "-5 raw"]
    redo = ("redo", "cols", "--from-file", "y.txt", "--name", "cols-2", "--yes")
    (carousel.folder / "y.txt").write_text("y\n")
    assert "no placeholder {note}" in carousel(*redo, "--", "echo", "{note}", status=2)
    carousel(*redo, "--script", 'echo {cut} "$CAROUSEL_COLUMN_first_event" > {output}/said')
    assert said(carousel, "cols") == ["0 raw", "a/b -5"]
    step = carousel.campaign("runs", ["echo", "{dataset}", ">", "said"], {"outputs_of": "cols"})
    carousel("submit", step)
    assert set(said(carousel, "runs")) == {"raw"}
    for command, cause in (
        (["x", "{note}"], "line 2: task 'x' has no {note}"),
        (["x", "{file}"], "line 4: task 'y' has both"),
        (["sh", "-c", "x {cut}"], "line 2: the column 'cut' has 'pt > 2'"),
        (["x", "{last}"], "there is no placeholder {last}"),
    ):
        file = carousel.campaign("bad", command, {"tasks": "t.csv"})
        assert cause in carousel("submit", file, status=2)


def test_a_backup_has_the_sent_files(carousel):
    (carousel.folder / "cuts.txt").write_text("kept")
    carousel("submit", carousel.campaign("saved", SAY, ALL, send=["cuts.txt"]))
    carousel("wait", "saved")
    (carousel.folder / "cuts.txt").write_text("restored")
    carousel("amend", "saved", "--send", "cuts.txt")
    carousel("backup", "catalog.tar")
    for name in ("c1", "c2", "c3"):
        carousel.local.stop(name)
        shutil.rmtree(carousel.site.data(name))
    carousel("restore", "catalog.tar", "--name", "c1", "--yes")
    for name in ("c1", "c2", "c3"):
        carousel.local.start(name)
    carousel.local.wait_ready()
    carousel("redo", "saved", "--revision", 1, "--name", "saved-2", "--yes")
    assert said(carousel, "saved") == ["restored"] * 4


def test_a_function_is_imported_from_the_sent_files_of_its_revision(carousel):
    module = "def run(task):\n    (task.output / 'said').write_text(%r)\n"
    (carousel.folder / "reco.py").write_text(module % "old")
    keys = 'name = "py"\nfunction = "reco:run"\nsend = ["reco.py"]\ninputs.datasets = ["raw"]'
    (carousel.folder / "py.toml").write_text(keys)
    carousel("submit", "py.toml")
    assert said(carousel, "py") == ["old"] * 4
    (carousel.folder / "reco.py").write_text(module % "new")
    (carousel.folder / "py.toml").write_text(keys.replace('"py"', '"py2"'))
    carousel("submit", "py.toml")
    assert said(carousel, "py2") == ["new"] * 4
