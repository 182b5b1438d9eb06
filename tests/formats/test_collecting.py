"""A `collect` that release 0.5.0 left half done holds its successors before it removes more."""

import shutil
from pathlib import Path

import pytest

from tests.formats.collecting import FILES, OLD_LEFT
from tests.support.clusters import Shell, move_to_free_ports


@pytest.mark.parametrize("restored", [False, True], ids=["the cluster", "its backup"])
def test_an_output_with_a_tombstone_stays_if_its_successor_is_damaged(
    tmp_path, monkeypatch, restored
):
    """The damage keeps the file's size, so only a read-back finds it."""
    shutil.unpack_archive(Path(__file__).with_name("collecting-0.5.zip"), tmp_path)
    monkeypatch.chdir(tmp_path)
    carousel, (last, *others) = Shell(tmp_path), sorted(tmp_path.glob("out/*/*/old"))
    tombstones = "".join(it.read_text() for it in tmp_path.glob("out/.*/*/*/*.jsonl"))
    assert len(others) == OLD_LEFT - 1 and tombstones.count('"collected"') == FILES
    (successor,) = last.parents[1].glob("*/new")
    successor.write_bytes(bytes(it ^ 1 for it in last.read_bytes()))
    move_to_free_ports(carousel)
    if restored:
        carousel("restore", "catalog.tar", "--yes")
    with carousel.cluster():
        carousel("accept", "--all", "--yes")
        carousel("wait", "reco", "--timeout", "2m")
        assert list(tmp_path.glob("out/*/*/old")) == [last]
        assert carousel.json("status", "reco")["collects_stopped"] == 1
        successor.write_bytes(last.read_bytes())
        carousel("collect", "reco", "--yes")
        carousel("wait", "reco", "--timeout", "2m")
        assert carousel.json("audit")["problems"] == []
    assert not list(tmp_path.glob("out/*/*/old"))
    assert len(list(tmp_path.glob("out/*/*/new"))) == FILES
