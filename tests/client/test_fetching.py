"""What a command writes replaces no file of the user, and what it calls verified is on the disk."""

import os
import time
from pathlib import Path

import pytest
from typer.testing import CliRunner

from carousel.cli import main, views
from carousel.client import fetching
from carousel.common import streams
from carousel.errors import BadInput, Unavailable
from carousel.transfer.client import StorageClient
from tests.support import live_fetches
from tests.support.live_destinations import FILES, RAW, tree

carousel, made = live_fetches.carousel, live_fetches.made


def test_a_file_that_appears_during_the_download_is_kept(carousel, made, tmp_path, monkeypatch):
    def publish_second(splitter):
        if splitter._files[0][0] == theirs:
            theirs.write_text("theirs")
        publish(splitter)

    theirs, publish = tmp_path / "0/out", streams.Splitter.publish
    monkeypatch.setattr(streams.Splitter, "publish", publish_second)
    fetched = carousel.client.fetch(made, tmp_path)
    assert (fetched.failed, fetched.files) == (1, FILES - 1)
    assert tree(tmp_path / "0") == {"out": "theirs"}


@pytest.mark.parametrize("overwrite", [False, True])
def test_two_paths_that_are_one_file_are_not_both_verified(carousel, made, tmp_path, overwrite):
    (tmp_path / "0").mkdir()
    (tmp_path / "1").symlink_to("0")
    fetched = carousel.client.fetch(made, tmp_path, overwrite=overwrite)
    assert (fetched.failed, fetched.files) == (1, FILES - 1)


def test_a_file_that_is_there_already_is_read_from_the_disk(carousel, made, tmp_path, monkeypatch):
    """Here the cache has the right bytes until it is dropped, as after a write that failed."""

    def drop(descriptor, *_):
        if Path(f"/proc/self/fd/{descriptor}").resolve() == spoilt:
            spoilt.write_bytes(bytes(2))

    spoilt = tmp_path / "0/out"
    assert not carousel.client.fetch(made, tmp_path).failed
    monkeypatch.setattr(os, "posix_fadvise", drop)
    assert carousel.client.fetch(made, tmp_path).failed == 1


def test_a_redos_fetch_keeps_a_file_that_a_later_redo_made_again(carousel, tmp_path):
    command = ["sh", "-c", 'cd "$CAROUSEL_OUTPUT"; echo same > data; echo $CAROUSEL_ATTEMPT > log']
    carousel("submit", carousel.campaign("twice", command, RAW), "--wait")
    for name in ("fix1", "fix2"):
        carousel("redo", "twice", "--name", name, "--task", 0, "--yes")
        carousel("wait", "twice")
    carousel.client.fetch("twice", tmp_path)
    before = tree(tmp_path)
    assert not carousel.client.fetch("fix1", tmp_path, overwrite=True).removed
    assert tree(tmp_path) == before


@pytest.mark.parametrize("delivered", [False, True])
def test_a_deleted_output_is_called_delivered_only_if_it_was(carousel, tmp_path, delivered):
    name, command = f"deleted{delivered:d}", ["sh", "-c", 'echo 1 > "$0/out"', "{output}"]
    keys = {"destination": {"url": str(tmp_path / "out")}} if delivered else {}
    carousel("submit", carousel.campaign(name, command, RAW, **keys), "--wait")
    carousel("outputs", name, "--delete", "--yes")
    fetched = carousel.client.fetch(name, tmp_path / "got")
    assert (fetched.failed, fetched.dropped) == (FILES, FILES * delivered)
    said = views.fetched(fetched, tmp_path / "got")
    assert (f"{FILES} delivered" in said, f"{FILES} deleted" in said) == (delivered, not delivered)


def test_outputs_deleted_before_do_not_stop_a_fetch_from_deleting_others(carousel, tmp_path):
    command = ["sh", "-c", 'echo 1 > "$0/out"', "{output}"]
    carousel("submit", carousel.campaign("again", command, RAW), "--wait")
    carousel("outputs", "again", "--delete", "--yes")
    carousel("redo", "again", "--name", "again-fix", "--task", 0, "--yes")
    carousel("wait", "again")
    carousel("outputs", "again", "--fetch", tmp_path, "--delete", "--yes", status=1)
    assert tree(tmp_path) == {"0/out": "1\n"}
    assert set(carousel.client.manifest("again")["output"].to_pylist()) == {"deleted"}


def test_a_delivered_output_whose_nodes_are_away_stops_the_delete(carousel, tmp_path, monkeypatch):
    """The nodes are back by the end of the fetch."""

    def while_away(manifest):
        for row in rows_of(manifest):
            yield row | {"output": "delivered", "nodes": []} if row["task"] == "0" else row

    command, keys = ["sh", "-c", 'echo 1 > "$0/out"', "{output}"], {"url": str(tmp_path / "out")}
    carousel("submit", carousel.campaign("away", command, RAW, destination=keys), "--wait")
    rows_of = fetching.rows_of
    monkeypatch.setattr(fetching, "rows_of", while_away)
    cluster = {"CAROUSEL_CLUSTER": str(carousel.folder / "cluster")}
    words = ["outputs", "away", "--fetch", str(tmp_path / "got"), "--delete", "--yes"]
    ran = CliRunner().invoke(main.build(), words, env=cluster, catch_exceptions=False)
    assert "deleted" not in carousel.client.manifest("away")["output"].to_pylist()
    assert ran.exit_code == 1 and "task 0: no node in reach" in ran.output


async def test_a_node_that_has_not_answered_is_asked_last(site, monkeypatch):
    asked, lag_s, monotonic = [], [0], time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: monotonic() + lag_s[0])

    async def read(node: str) -> None:
        asked.append(node)
        if node == "s1":
            lag_s[0] += 30
            raise Unavailable("no answer")

    client = StorageClient(site, "operator")
    for _ in range(3):
        await client._from_any(["s1", "s2"], read)
    await client.close()
    assert asked == ["s1", "s2", "s2", "s2"]


def test_the_unknown_names_replace_neither_the_list_nor_a_pipe(carousel):
    listed, pipe = carousel.folder / "late.unknown.txt", carousel.folder / "pipe"
    listed.write_text(names := "/raw/f000.dat\n/raw/absent\n")
    file = carousel.campaign("late", ["true"], {"list": listed.name})
    assert "listed in late.unknown.2.txt" in carousel("submit", file, status=2)
    assert listed.read_text() == names
    os.mkfifo(pipe)
    with open(
        pipe, "rb", opener=lambda path, flags: os.open(path, flags | os.O_NONBLOCK)
    ) as reader:
        carousel("submit", file, "--unknown-to", pipe, status=2)
        assert reader.read() == b"/raw/absent\n" and pipe.is_fifo()


def test_a_file_where_another_needs_a_folder_is_refused_before_writing(carousel):
    (carousel.folder / "t.csv").write_text("task,file\nrun,/raw/f000.dat\nrun/a/b,/raw/f001.dat\n")
    command = ["cat", "{input}", ">", "out"]
    carousel("submit", carousel.campaign("nested", command, {"tasks": "t.csv"}), "--wait")
    said = carousel("outputs", "nested", "--fetch", "nested", "--path", "{task}", status=2)
    assert "run and run/a/b would both be" in said and not (carousel.folder / "nested").exists()


def test_a_link_is_no_copy(carousel, made, tmp_path):
    carousel.client.fetch(made, tmp_path / "old")
    (link := tmp_path / "new/0/out").parent.mkdir(parents=True)
    link.symlink_to(old := tmp_path / "old/0/out")
    fetched = carousel.client.fetch(made, tmp_path / "new")
    assert fetched.failed == 1 and "is a link" in fetched.problems[0]
    assert not carousel.client.fetch(made, tmp_path / "new", overwrite=True).failed
    assert not link.is_symlink() and link.read_bytes() == old.read_bytes()


def test_nothing_is_fetched_into_a_nodes_data(carousel, made):
    with pytest.raises(BadInput, match="the cluster's own files"):
        carousel.client.fetch(made, carousel.site.data("s1") / "outputs/pending")


def test_each_file_and_folder_is_flushed_and_the_files_read_back(
    carousel, made, tmp_path, monkeypatch
):
    """Here the disk has lost one write, and tells nobody."""

    def fsync(file):
        descriptor = file if isinstance(file, int) else file.fileno()
        flushed.add(path := Path(f"/proc/self/fd/{descriptor}").resolve())
        if path == tmp_path / "0/out":
            path.write_bytes(bytes(2))

    flushed = set()
    monkeypatch.setattr(os, "fsync", fsync)
    assert carousel.client.fetch(made, tmp_path).failed == 1
    assert flushed >= {tmp_path, tmp_path / "1", tmp_path / "1/out"}


@pytest.mark.parametrize("how", ["the folder", "a file's path", "a link on its way"])
def test_nothing_is_fetched_into_the_archive(carousel, made, tmp_path, monkeypatch, how):
    (archive := tmp_path / "raw").mkdir()
    (tmp_path / "link").symlink_to(archive)
    monkeypatch.setattr(type(carousel.client.site.cluster), "archives", [archive])
    folder, start = (archive, "") if how == "the folder" else (tmp_path, "raw/")
    path = ("link/" if "link" in how else start) + "{task}/{file}"
    with pytest.raises(BadInput, match="in the archive"):
        carousel.client.fetch(made, folder, path, overwrite=True)
    assert not any(archive.iterdir())


def test_an_old_version_is_removed_only_once_its_successor_has_come(
    carousel, tmp_path, monkeypatch
):
    carousel("submit", carousel.campaign("last", ["echo", "old", ">", "old"], RAW), "--wait")
    carousel.client.fetch("last", tmp_path)
    carousel(
        "redo", "last", "--name", "good", "--task", 0, "--yes", "--", "echo", "new", ">", "new"
    )
    carousel("wait", "good")
    carousel("redo", "last", "--name", "never", "--task", 1, "--yes", "--", "sleep", 1_000)
    carousel("cancel", "never", "--yes")

    async def away(*_):
        raise Unavailable("no node answers")

    with monkeypatch.context() as meanwhile:
        meanwhile.setattr(StorageClient, "save_output", away)
        assert carousel.client.fetch("last", tmp_path, overwrite=True).failed == 1
    assert len(list(tmp_path.glob("*/old"))) == FILES
    done = carousel.client.fetch("last", tmp_path, overwrite=True)
    assert (done.removed, done.superseded, done.unreplaced) == (1, 1, 1)
    assert [it.name for task in "01" for it in (tmp_path / task).iterdir()] == ["new", "old"]


def test_a_redos_fetch_replaces_only_its_own_tasks_files(carousel, tmp_path):
    carousel("submit", carousel.campaign("both", ["echo", "old", ">", "old"], RAW), "--wait")
    carousel.client.fetch("both", tmp_path)
    for task, script in enumerate(["mkdir {output}/old; echo 1 > {output}/new"] * 2):
        carousel(
            "redo", "both", "--name", f"own{task}", "--task", task, "--yes", "--script", script
        )
    carousel("wait", "both")
    done = carousel.client.fetch("own0", tmp_path, overwrite=True)
    assert (done.failed, done.removed, done.unreplaced) == (0, 1, 1)
    assert (tmp_path / "0/old").is_dir() and (tmp_path / "1/old").is_file()
