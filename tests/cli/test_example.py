"""The worked example in examples/fits, on fewer nights."""

import csv
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from astropy.io import fits

from tests.support.clusters import Shell

EXAMPLE = Path(__file__).parents[2] / "examples" / "fits"


def stars(*paths):
    rows = [row for path in paths for row in csv.DictReader(path.read_text().splitlines())]
    return {(row["field"], row["x"], row["y"]): float(row["flux"]) for row in rows}


def test_every_star_that_was_put_in_is_measured(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}:{EXAMPLE}:{os.environ['PATH']}")
    subprocess.run(["observe.py", "camera", "2"], cwd=tmp_path, check=True)
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1, "--cap", "6MB", "--time-scale", 1_000)
    carousel("library", "ingest", "camera")
    with carousel.cluster():
        carousel("inventory", "add", "cluster/camera.csv")
        for name in ("calibrate", "photometry"):
            carousel("submit", EXAMPLE / f"{name}.toml")
        carousel("wait", "calibrate", "photometry")
        for name in ("calibrate", "photometry"):
            carousel("outputs", name, "--fetch", name, "--path", "{file}")
    measured = stars(*tmp_path.glob("photometry/*.csv"))
    assert measured == pytest.approx(stars(tmp_path / "camera-stars.csv"), rel=0.05)
    skies = [np.median(fits.getdata(path)) for path in tmp_path.glob("calibrate/*-cal.fits")]
    assert skies == pytest.approx([10] * 16, rel=0.01)
