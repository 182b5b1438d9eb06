"""A tape service's machine scans its site, and needs no operator's token for it."""

import pytest

from tests.support.clusters import GZIP, Shell, write_files

FORBIDDEN = 5


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("rights"))
    write_files(shell.folder / "raw/old", 2, 100)
    shell.init("--archive", "raw", "--cap", "1MB", "--coordinators", 1, "--tls")
    shell("bundle", "tape", "--to", "gateway")
    shell("bundle", "tape", "viewer", "--to", "watching")
    shell("bundle", "worker", "viewer", "--to", "engine")
    with shell.cluster():
        shell("inventory", "scan", "raw/old")
        yield shell


@pytest.mark.parametrize("bundle", ["gateway", "watching"])
def test_a_tape_services_bundle_adds_new_files_in_its_own_name(carousel, bundle):
    write_files(carousel.folder / "raw" / bundle, 3, 100)
    before = carousel.json("status")["files"]
    carousel("inventory", "scan", f"raw/{bundle}", "-c", bundle)
    assert carousel.json("status")["files"] == before + 3
    last = carousel.json("decisions")[-1]
    assert (last["who"], last["what"]) == ("node", "inventory scan")


def test_it_changes_no_known_file_and_steers_nothing(carousel):
    (carousel.folder / "raw/old/f000.dat").write_bytes(bytes(1_000))
    before = carousel("inventory", "list")
    assert "1 known file" in carousel("inventory", "scan", "raw/old", "-c", "gateway")
    carousel("inventory", "scan", "raw/old", "--to", "now.csv", "-c", "gateway")
    for words in (
        ["inventory", "add", "now.csv"],
        ["inventory", "correct", "now.csv", "--yes"],
        ["inventory", "retire", "/old/f000.dat", "--yes"],
        ["inventory", "scan", "raw/old", "--second-copies"],
        ["submit", carousel.campaign("reco", GZIP, {"files": ["*"]})],
        ["status"],
    ):
        assert "the node token may" in carousel(*words, "-c", "gateway", status=FORBIDDEN)
    assert carousel("inventory", "list") == before


def test_a_workers_or_a_viewers_token_does_not_scan(carousel):
    carousel("inventory", "scan", "raw/old", "-c", "engine", status=FORBIDDEN)
