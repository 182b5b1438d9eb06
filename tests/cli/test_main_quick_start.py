"""A new user's first hour: a folder goes onto tape, and through gzip in overlapping campaigns."""

import csv
import gzip
import hashlib
import json
import os
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from carousel.consensus.binary import find_etcd
from carousel.net import ports
from carousel.site.local import LocalCluster
from tests.support.clusters import GZIP, Shell, write_files
from tests.support.sites import eventually

ROOT = Path(__file__).parents[2]
AWKWARD = ["-rf", "two words.txt", "$(touch pwned)", "[bold]é;'.dat", "deep/er/f000.dat"]


def ordinary_folder(folder):
    contents = write_files(folder, 60, 200_000)
    contents |= {name: name.encode() * 100 for name in AWKWARD} | {"empty": b""}
    contents["large"] = bytes(400_000)  # more than an even share of the cap
    for name, data in contents.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(data)
    return contents


def unzipped(folder):
    paths = filter(Path.is_file, folder.rglob("*"))
    return {str(p.relative_to(folder))[:-3]: gzip.decompress(p.read_bytes()) for p in paths}


def gzip_a_folder(carousel, *options):
    contents = ordinary_folder(carousel.folder / "raw")
    carousel.init("--cap", sum(map(len, contents.values())) // 10, *options)
    carousel("library", "ingest", "raw")
    cartridges = carousel.json("library", "verify")
    try:
        carousel("up")
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("all", GZIP, {"datasets": ["raw"]}))
        carousel("submit", carousel.campaign("some", GZIP, {"files": ["/raw/f0[0-3]*"]}))
        carousel("wait", "all", "some")
        eventually(lambda: not carousel.staged())
        assert carousel.json("audit")["problems"] == []
        carousel("down")
        carousel("up")
        for name in ("all", "some"):
            carousel("outputs", name, "--fetch", name, "--path", "{input_dir}/{file}")
        carousel("outputs", "all", "--manifest", "all.csv")
    finally:
        carousel("down")
    some = {name: data for name, data in contents.items() if "f00" <= name < "f04"}
    assert unzipped(carousel.folder / "all" / "raw") == contents
    assert unzipped(carousel.folder / "some" / "raw") == some
    assert carousel.json("library", "verify") == cartridges
    assert not list(carousel.folder.rglob("pwned"))
    with (carousel.folder / "all.csv").open() as manifest:
        recorded = {json.loads(row["inputs"])[0]: row["sha256"] for row in csv.DictReader(manifest)}
    assert recorded == {
        f"/raw/{name}": hashlib.sha256(path.read_bytes()).hexdigest()
        for name in contents
        for path in [carousel.folder / "all" / "raw" / f"{name}.gz"]
    }


@pytest.mark.skipif(not find_etcd(), reason="needs etcd")
def test_three_coordinators_over_tls_and_no_secret_reaches_a_log(tmp_path):
    gzip_a_folder(Shell(tmp_path), "--tls")
    tokens = [path.read_text().strip() for path in tmp_path.glob("cluster/secrets/*.token")]
    logs = "".join(
        path.read_text() for path in tmp_path.glob("cluster/**/*.log") if "logs" in path.parts
    )
    assert len(tokens) == 4 and logs and "Traceback" not in logs
    assert not any(token in logs for token in tokens)


def test_the_same_from_a_wheel_installed_elsewhere(tmp_path):
    """Offline: the dependencies are borrowed. `scripts/try-install` does it all from nothing."""
    source, venv, work = (tmp_path / name for name in ("source", "venv", "work"))
    shutil.copytree(ROOT / "src" / "carousel", source / "src" / "carousel")
    for name in ("pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, source)
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", venv], check=True)
    pip, offline = [sys.executable, "-m", "pip", "--quiet"], ["--no-deps", "--no-index"]
    build = ["wheel", *offline, "--no-build-isolation", "--wheel-dir", tmp_path, source]
    subprocess.run([*pip, *build], check=True)
    (wheel,) = tmp_path.glob("*.whl")
    subprocess.run([*pip, "--python", venv / "bin/python", "install", *offline, wheel], check=True)
    (packages,) = venv.glob("lib/*/site-packages")
    (packages / "borrowed.pth").write_text(sysconfig.get_path("purelib"))
    assert (packages / "carousel" / "py.typed").exists()
    work.mkdir()
    gzip_a_folder(Shell(work, [str(venv / "bin" / "carousel")]), "--coordinators", 1)


def test_mistakes_in_setting_up_are_answered_with_a_remedy(tmp_path):
    carousel = Shell(tmp_path)
    assert "Name your cluster's folder with --cluster" in carousel("status", status=2)
    assert "the folder that has your files" in carousel("init", "--archive", "raw", status=2)
    carousel.init("--coordinators", 1)
    assert "Start that cluster with `carousel up`" in carousel("init", status=2)


def test_a_port_in_use_is_named_and_nothing_is_left_running(tmp_path):
    carousel = Shell(tmp_path)
    carousel("init", "--port", 0, "--coordinators", 1)
    local, port = LocalCluster(carousel.site), carousel.site.storage("s2").port
    with ports.bind("127.0.0.1", port):
        assert f"s2 cannot listen on 127.0.0.1:{port}: the port is in use" in carousel(
            "up", status=2
        )
    assert not any(map(local.pid, local.names))
    assert "carousel up" in carousel("status", status=4)


def test_a_node_that_dies_early_is_reported_with_its_reason(tmp_path):
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1)
    os.chmod(carousel.site.secrets / "worker.token", 0o644)
    said = carousel("up", status=1)
    assert "w1 ended" in said and "chmod 600" in said
    local = LocalCluster(carousel.site)
    assert not any(map(local.pid, local.names))


def test_a_terminal_that_lacks_a_names_letters_still_gets_the_answer(tmp_path, monkeypatch):
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1)
    write_files(tmp_path / "raw", 1, 10)
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    assert r"dataset \xe9t\xe9 " in carousel("library", "ingest", "raw", "--dataset", "été")
    assert carousel.json("library", "ingest", "raw", "--dataset", "août")["dataset"] == "août"


def test_the_demo_keeps_every_promise(tmp_path):
    summary = Shell(tmp_path).json("demo", "--files", 400)
    assert [promise["kept"] for promise in summary["promises"]] == [True] * 5
    assert summary["failover_s"] is not None and summary["seconds"] > summary["bound_s"]


def test_help_imports_nothing_heavy():
    script = "import sys, carousel.cli.main as m; m.build(); print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True).stdout
    assert "carousel.cli.steering" in loaded.split()
    assert not {"numpy", "polars", "pyarrow", "aiohttp", "cryptography"} & set(loaded.split())
