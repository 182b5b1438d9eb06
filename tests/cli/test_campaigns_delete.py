"""Commands that remove outputs do all that they say, and no more."""

import pytest
import typer

from carousel.cli import sending
from carousel.client import Client
from carousel.errors import Conflict
from carousel.protocol.commands import Collect
from tests.support.clusters import Shell, write_files
from tests.support.exports import tree
from tests.support.folders import RAW, sh


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(folder := tmp_path_factory.mktemp("deletes"))
    write_files(folder / "raw", 2, 1_000)
    shell.init("--time-scale", 5_000, "--coordinators", 1, "--slots", 2)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell.client.add_inventory(folder / shell.json("library", "ingest", "raw")["inventory"])
        yield shell


def test_a_delete_that_was_agreed_to_before_a_restore_is_refused(carousel):
    carousel("submit", carousel.campaign("reco", sh("echo 1 > out"), RAW), "--wait")
    carousel("backup", "night.tar")
    through = carousel.client.delete_outputs("reco", dry_run=True).through
    carousel.local.stop("c1")
    carousel("restore", "night.tar", "--yes")
    carousel.local.start()
    carousel.local.wait_ready()
    with pytest.raises(Conflict, match="restored since"):
        carousel.client.delete_outputs("reco", through=through)
    assert carousel.client.delete_outputs("reco").tasks == 2


def test_collect_returns_once_the_files_have_left_or_says_that_they_have_not(carousel, monkeypatch):
    out = carousel.folder / "out"
    place = {"url": str(out), "path": "{output_id}"}
    carousel(
        "submit", carousel.campaign("bad", sh("echo 1 > out"), RAW, destination=place), "--wait"
    )
    carousel("redo", "bad", "--name", "fix", "--revision", 1, "--yes", "--", *sh("echo 2 > out"))
    carousel("wait", "bad")
    away = out.rename(carousel.folder / "away")
    with monkeypatch.context() as patch:
        patch.setattr(sending, "COLLECT_PATIENCE_S", 0)
        with pytest.raises(typer.Exit) as ending:
            sending.send(carousel.site.folder, Collect(campaign="bad"), False)
    assert ending.value.exit_code == 6
    away.rename(out)
    assert "NOT" not in carousel("collect", "bad", "--yes")
    assert list(tree(out).values()) == [b"2\n"] * 2
