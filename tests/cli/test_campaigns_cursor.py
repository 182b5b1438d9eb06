"""Manifests read from a cursor on a live cluster."""

import json

from tests.support.live_destinations import FILES, RAW
from tests.support.live_destinations import carousel as carousel

COPY = ["cp", "{input}", "{output}/a b"]
FIX = ["--task", 0, "--yes", "--", "echo", "good", ">", "a"]


def deliver(carousel, name):
    there = {"url": f"{name}-results", "path": "{output_id}/{file}", "drop": True}
    there["routes"] = [{"files": "*", "url": f"{name}-{it}"} for it in ("disk", "tape")]
    carousel("submit", carousel.campaign(name, COPY, RAW, destination=there), "--wait")


def test_each_event_is_read_once_from_a_cursor(carousel, tmp_path):
    def read(since):
        words = "outputs", "read", "--manifest", tmp_path / "new.jsonl", "--since", since
        cursor, lines = carousel.json(*words)["cursor"], (tmp_path / "new.jsonl").read_text()
        return cursor, [json.loads(line)["event"] for line in lines.splitlines()]

    deliver(carousel, "read")
    cursor, events = read(0)
    assert events == ["delivered"] * FILES and read(cursor) == (cursor, [])
    carousel("redo", "read", "--name", "read-fix", *FIX)
    carousel("wait", "read")
    later = sorted(read(cursor)[1])  # the redo and its campaign may both retract the old output
    assert later in (["delivered", "superseded"], ["delivered", "superseded", "superseded"])
    carousel("amend", "read", "--no-destination")
    assert sorted(read(0)[1]) == sorted(events + later)
    carousel("submit", carousel.campaign("kept", COPY, RAW))
    for path, cause in [("a.jsonl", "no destination"), ("a.csv", ".jsonl")]:
        words = "outputs", "kept", "--manifest", path, "--since", 0
        assert cause in carousel.run(*words, status=2).stderr
