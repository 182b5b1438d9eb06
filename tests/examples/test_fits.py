"""The commands of docs/guides/production.md, as they stand there."""

import csv
import json
from pathlib import Path

import pytest

from tests.support.manual import run_page

ROOT = Path(__file__).parents[2]


def rows(*paths):
    return [row for path in paths for row in csv.DictReader(path.read_text().splitlines())]


def stars(*paths):
    return {(row["field"], row["x"], row["y"]): float(row["flux"]) for row in rows(*paths)}


def test_every_star_is_measured_in_spite_of_a_bad_release(tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    printed = run_page("guides/production.md", tmp_path)
    assert "The fluxes are wrong" in printed and "0 outputs. The catalog agrees" in printed
    work = tmp_path / "work"
    measured = stars(*work.glob("catalogues/*.csv"))
    assert measured == pytest.approx(stars(work / "camera-stars.csv"), rel=0.05)
    assert {row["revision"] for row in rows(work / "images.csv")} == {"2"}
    for row in rows(work / "catalogues.csv"):
        night = json.loads(row["files"])[0]["name"].removesuffix(".csv")
        frames = {f"/{night}/{night}-{frame}.fits" for frame in range(8)}
        assert set(json.loads(row["inputs"])) == {*frames, "/calib/calibration.fits"}
