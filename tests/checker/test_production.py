"""A look at a destination bears what the product may do there meanwhile."""

import os
import shutil

from checker.production import contents


def test_a_folder_that_is_collected_during_a_look_is_left_out(tmp_path, monkeypatch):
    for name in ("kept", "collected"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "out").write_text(name)
    scandir = os.scandir

    def collect_and_scan(path):
        if str(path).endswith("collected"):
            shutil.rmtree(path)
        return scandir(path)

    monkeypatch.setattr(os, "scandir", collect_and_scan)
    assert list(contents(str(tmp_path), {})) == ["kept/out"]
