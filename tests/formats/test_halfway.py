"""Work that a release left half done is finished by this one."""

import shutil
from pathlib import Path

import pytest

from tests.formats import replacing
from tests.formats.halfway import FILES, MOST_BYTES, UNREAD_CARTRIDGE
from tests.support.clusters import Shell, move_to_free_ports, write_files
from tests.support.exports import standing, tree
from tests.support.sites import eventually


@pytest.mark.parametrize("archive", ["halfway-1", "halfway-0.2", "halfway-0.5", "halfway-4"])
def test_held_deferred_redone_and_partly_delivered_tasks_all_finish(tmp_path, monkeypatch, archive):
    shutil.unpack_archive(Path(__file__).with_name(f"{archive}.zip"), tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MENDED", "yes")
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", FILES, MOST_BYTES)
    assert len(tree(tmp_path / "delivered")) == 10
    move_to_free_ports(carousel)
    with carousel.cluster():
        main = carousel.json("status", "main")
        assert main["held"] == 2 and main["committed"] >= 22
        carousel("hold", UNREAD_CARTRIDGE, "--undo")
        carousel("retry", "main")
        carousel("wait", "main", "pairs", "fix", "--timeout", "2m")
        for name in ("main", "fix"):
            carousel("outputs", name, "--fetch", name, "--path", "{file}")
        eventually(lambda: not carousel.staged())
        fixed_bytes = sum(map(len, tree(tmp_path / "fix").values()))
        eventually(lambda: carousel.json("status", "bad")["output_bytes"] == fixed_bytes)
        assert carousel.json("audit")["problems"] == []
    names = sorted(raw)
    assert tree(tmp_path / "main") == tree(tmp_path / "delivered") == raw
    assert tree(tmp_path / "fix") == {name: raw[name] for name in names[:10]}
    assert tree(tmp_path / "dropped") == {
        names[n]: raw[names[n]] + raw[names[n + 1]] + raw["f059.dat"] for n in range(0, 20, 2)
    }


@pytest.mark.parametrize("restored", [False, True], ids=["the cluster", "its backup"])
def test_a_replacing_redo_finishes_and_replaces_nothing_more(tmp_path, monkeypatch, restored):
    shutil.unpack_archive(Path(__file__).with_name("replacing-0.3.zip"), tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MENDED", "yes")
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", replacing.FILES, MOST_BYTES)
    before = {folder: tree(folder) for folder in (tmp_path / "flat", tmp_path / "skimmed")}
    assert [list(its.values()).count(b"wrong\n") for its in before.values()] == [5, 5]
    move_to_free_ports(carousel)
    if restored:
        carousel("restore", "catalog.tar", "--yes")
    with carousel.cluster():
        carousel("accept", "--all", "--yes")
        carousel("wait", "reco", "skim", "--timeout", "2m")
        for name, folder in zip(("reco", "skim"), before, strict=True):
            carousel("collect", name, "--yes")
            carousel("wait", name)
            assert before[folder].items() <= tree(folder).items()
            assert sorted(standing(folder).values()) == sorted(raw.values())
            carousel("outputs", name, "--link", f"{name}-links", "--path", "{file}")
            assert tree(tmp_path / f"{name}-links") == raw
        assert carousel.json("audit")["problems"] == []
