"""The units, pilots and alert rules come with the wheel."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from tests.support.clusters import Shell

ROOT = Path(__file__).parents[2]


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.glob("*/*")}


def test_a_wheel_has_them_all_and_writes_over_no_edit(tmp_path, monkeypatch):
    shutil.copytree(ROOT / "src/carousel", tmp_path / "project/src/carousel")
    for name in ("pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, tmp_path / "project")
    build = "from setuptools.build_meta import build_wheel; build_wheel('..')"
    subprocess.run([sys.executable, "-c", build], cwd=tmp_path / "project", check=True)
    shutil.unpack_archive(next(tmp_path.glob("*.whl")), tmp_path / "installed", "zip")
    assert contents(tmp_path / "installed/carousel/deploy") == contents(ROOT / "deploy") != {}
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "installed"))
    carousel = Shell(tmp_path)
    for _ in range(2):
        assert "deploy/alerts/carousel.rules.yml" in carousel("deploy-files")
    assert contents(tmp_path / "deploy") == contents(ROOT / "deploy")
    assert os.access(tmp_path / "deploy/pilots/worker.sbatch", os.X_OK)
    (tmp_path / "deploy/pilots/worker.sub").write_text("mine")
    assert "worker.sub differs" in carousel("deploy-files", status=2)
    assert (tmp_path / "deploy/pilots/worker.sub").read_text() == "mine"
