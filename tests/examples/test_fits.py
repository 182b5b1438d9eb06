"""The commands of docs/production.md, as they stand there."""

import csv
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from carousel.net import ports

ROOT = Path(__file__).parents[2]


def rows(*paths):
    return [row for path in paths for row in csv.DictReader(path.read_text().splitlines())]


def stars(*paths):
    return {(row["field"], row["x"], row["y"]): float(row["flux"]) for row in rows(*paths)}


def test_every_star_is_measured_in_spite_of_a_bad_release(tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/production.md").read_text(), re.DOTALL)
    script = "".join(blocks).replace("--port 0", f"--port {ports.claim_block().start}")
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    done = subprocess.run(
        ["bash", "-ec", f"trap 'carousel down' EXIT\n{script}"],
        cwd=tmp_path,
        env=os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    assert "The fluxes are wrong" in done.stdout and "0 outputs. The catalog agrees" in done.stdout
    work = tmp_path / "work"
    measured = stars(*work.glob("catalogues/*.csv"))
    assert measured == pytest.approx(stars(work / "camera-stars.csv"), rel=0.05)
    assert {row["revision"] for row in rows(work / "images.csv")} == {"2"}
    for row in rows(work / "catalogues.csv"):
        night = json.loads(row["files"])[0]["name"].removesuffix(".csv")
        frames = {f"/{night}/{night}-{frame}.fits" for frame in range(8)}
        assert set(json.loads(row["inputs"])) == {*frames, "/calib/calibration.fits"}
