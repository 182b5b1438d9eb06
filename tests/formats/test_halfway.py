"""Work that a release left half done is finished by this one."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.net import ports
from carousel.site import credentials, init
from carousel.storage.export.folder import MARKS
from tests.formats.halfway import FILES, MOST_BYTES, UNREAD_CARTRIDGE
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually


def contents(folder: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.name != MARKS}


def move_to_free_ports(carousel: Shell) -> None:
    cluster, port = carousel.site.cluster, ports.free_port
    coordinators = [
        replace(node, port=port(), etcd_client_port=port(), etcd_peer_port=port())
        for node in cluster.coordinator
    ]
    storage = [replace(node, port=port()) for node in cluster.storage]
    moved = replace(cluster, coordinator=coordinators, storage=storage)
    credentials.create(init.save(carousel.site.folder, moved))


@pytest.mark.parametrize("archive", ["halfway-1", "halfway-0.2"])
def test_held_deferred_redone_and_partly_delivered_tasks_all_finish(tmp_path, monkeypatch, archive):
    shutil.unpack_archive(Path(__file__).with_name(f"{archive}.zip"), tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MENDED", "yes")
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", FILES, MOST_BYTES)
    assert len(contents(tmp_path / "delivered")) == 10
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
        fixed_bytes = sum(map(len, contents(tmp_path / "fix").values()))
        eventually(lambda: carousel.json("status", "bad")["output_bytes"] == fixed_bytes)
        assert carousel.json("audit")["problems"] == []
    names = sorted(raw)
    assert contents(tmp_path / "main") == contents(tmp_path / "delivered") == raw
    assert contents(tmp_path / "fix") == {name: raw[name] for name in names[:10]}
    assert contents(tmp_path / "dropped") == {
        names[n]: raw[names[n]] + raw[names[n + 1]] + raw["f059.dat"] for n in range(0, 20, 2)
    }
