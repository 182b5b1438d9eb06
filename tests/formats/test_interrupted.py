"""Operations that an earlier release left half done are finished by this release."""

import shutil
from pathlib import Path

import pytest

from tests.formats.interrupted import write_raw
from tests.support.clusters import Shell, move_to_free_ports
from tests.support.expected_failures import need
from tests.support.exports import tree
from tests.support.sites import eventually


@pytest.mark.parametrize("archive", ["interrupted-0.5", "interrupted-4"])
@pytest.mark.parametrize("how", ["the cluster", "its backup", "with kills"])
def test_a_redo_a_delete_a_move_a_breaker_and_half_read_tasks_finish(
    tmp_path, monkeypatch, archive, how
):
    shutil.unpack_archive(Path(__file__).with_name(f"{archive}.zip"), tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MENDED", "yes")
    carousel, raw = Shell(tmp_path), write_raw(tmp_path / "raw")
    move_to_free_ports(carousel)
    if how == "its backup":
        carousel("restore", "catalog.tar", "--yes")
    with carousel.cluster() as local:
        carousel("accept", "--all", "--yes")
        for node in ("c1", "s1") if how == "with kills" else ():
            carousel("limit", "--drives", 1)
            need(carousel.json("status", "joined")["open"])
            local.kill(node)
            local.start(node)
            local.wait_ready()
        carousel("limit", "--lift")
        eventually(lambda: carousel.json("status", "tripped")["committed"], 120)
        carousel("wait", "bad", "moved", "sum", "tripped", "joined", "--timeout", "3m")
        for name in ("bad", "sum", "tripped", "joined"):
            carousel("outputs", name, "--fetch", name, "--path", "{file}")
        assert carousel.json("status", "deleted")["outputs_deleted"] >= 3
        carousel("outputs", "deleted", "--delete", "--yes")
        assert carousel.json("status", "deleted")["outputs_deleted"] == 8
        eventually(lambda: not carousel.staged())
        assert carousel.json("audit")["problems"] == []
    names = sorted(raw)
    first_eight = {name: raw[name] for name in names[:8]}
    assert tree(tmp_path / "bad") == tree(tmp_path / "second") == first_eight
    assert len(left := tree(tmp_path / "first")) == 3 and left.items() <= raw.items()
    assert tree(tmp_path / "sum") == {"all": b"".join(first_eight.values())}
    assert tree(tmp_path / "tripped") == {name: raw[name] for name in names[:20]}
    assert tree(tmp_path / "joined") == {
        names[n]: raw[names[n]] + raw[names[n + 48]] for n in range(20, 48)
    }
