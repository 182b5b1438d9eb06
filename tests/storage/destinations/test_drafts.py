"""A node that loses its disk also loses the notes of the drafts that it has at a destination."""

from pathlib import Path

import pytest

from carousel.client import Client
from tests.support.clusters import Shell, write_files
from tests.support.export_races import known
from tests.support.exports import tree
from tests.support.folders import RAW, outage, sh
from tests.support.sites import eventually


@pytest.fixture
def carousel(tmp_path):
    shell = Shell(tmp_path)
    write_files(tmp_path / "raw", 1, 1_000)
    shell.init("--time-scale", 5_000, "--coordinators", 1, "--storage", 3)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell.client.add_inventory(tmp_path / shell.json("library", "ingest", "raw")["inventory"])
        yield shell


def lose_a_writer(carousel, *amend) -> dict[str, bytes]:
    """Its output gets other holders while a file is in the place of `out`. Return its draft."""

    def output() -> dict:
        return carousel.client.manifest("reco").to_pylist()[0]

    (out := carousel.folder / "out").touch()
    keys = {"destination": {"url": str(out), "path": "{file}"}}
    carousel("submit", carousel.campaign("reco", sh("echo 1 > x"), RAW, **keys))
    assert outage(carousel, "reco")
    attempt, node = output()["attempt"], output()["nodes"][0]
    if amend:
        carousel("amend", "reco", *amend)
    carousel.local.kill(node)
    eventually(
        lambda: {n.name: n.state for n in carousel.client.status().storage}[node] != "up", 60
    )
    carousel("node", "destroyed", node, "--yes")
    carousel.local.stop(node)
    eventually(lambda: output()["output"] == "present" and node not in output()["nodes"], 60)
    return {f".carousel-{attempt}-{node}.part": b"half"}


def mend(out: Path, files: dict[str, bytes]) -> None:
    """At once, so that no node sees the folder without its files."""
    (real := out.with_name("real")).mkdir()
    for name, data in files.items():
        (real / name).write_bytes(data)
    (link := out.with_name("link")).symlink_to(real)
    link.replace(out)


def test_its_draft_goes_when_the_output_is_delivered_and_no_other_does(carousel):
    draft = lose_a_writer(carousel)
    others = {f".carousel-1-s{n}.part": b"of another attempt" for n in (1, 2, 3)}
    mend(carousel.folder / "out", draft | others)
    carousel("wait", "reco")
    assert tree(carousel.folder / "real") == {"x": b"1\n"} | others


def test_its_draft_goes_though_the_campaign_had_no_destination_meanwhile(carousel):
    draft = lose_a_writer(carousel, "--no-destination")
    mend(out := carousel.folder / "out", draft)
    carousel("amend", "reco", "--destination", out, "--destination-path", "{file}")
    carousel("wait", "reco")
    assert tree(carousel.folder / "real") == {"x": b"1\n"}


@known("bugs/r36-draft-outlasts-its-node")
def test_its_draft_goes_though_the_output_is_delivered_elsewhere(carousel):
    draft = lose_a_writer(carousel)
    carousel("amend", "reco", "--destination", carousel.folder / "elsewhere")
    mend(carousel.folder / "out", draft)
    carousel("wait", "reco")
    assert not tree(carousel.folder / "real")
