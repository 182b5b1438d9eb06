"""Outputs keep their names' bytes under a locale that is not UTF-8."""

import os

from tests.support.clusters import Shell, write_files


def test_delivered_fetched_and_linked_names_are_utf_8(tmp_path, monkeypatch):
    for name, value in {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}.items():
        monkeypatch.setenv(name, value)
    carousel = Shell(tmp_path)
    write_files(tmp_path / "raw", 1, 100)
    carousel.init("--coordinators", 1, "--slots", 1, "--cap", "1MB", "--time-scale", 2_000)
    with carousel.cluster():
        carousel("inventory", "add", carousel.json("library", "ingest", "raw")["inventory"])
        command, there = ["cp", "{input}", "{output}/größe-λ"], {"url": str(tmp_path / "out")}
        file = carousel.campaign("a", command, {"datasets": ["raw"]}, destination=there)
        carousel("submit", file)
        carousel("wait", "a", "--timeout", "60s")
        carousel("outputs", "a", "--fetch", "got")
        carousel("outputs", "a", "--link", "linked")
    for folder in ("out/a/0", "got/0", "linked/0"):
        assert os.listdir(os.fsencode(tmp_path / folder)) == ["größe-λ".encode()]
