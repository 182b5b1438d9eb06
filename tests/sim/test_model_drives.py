"""The rules for drives in the model's scheduler (bench/model), on sites of a few cartridges."""

import importlib
import json

import polars as pl
import pytest

from tests.support.source_tree import ROOT

HOUR = 3_600
# A cartridge holds 100 files, each 100 s of reading.
FILE_BYTES, FILE_S, COLD_STORE = 10**10, 100, 100


@pytest.fixture
def play(tmp_path, monkeypatch):
    """Returns a function that runs campaigns on two drives, and returns each one's hours."""
    monkeypatch.syspath_prepend(ROOT / "bench")
    monkeypatch.syspath_prepend(ROOT / "bench" / "model")

    def run(*campaigns, share=0.8):
        write_site(tmp_path, campaigns, share)
        site = importlib.import_module("scheduler.site").Scheduler(tmp_path)
        site.run(200 * HOUR)
        site.save(trace := tmp_path / "trace")
        referee = importlib.import_module("referee").Referee(tmp_path, trace)
        assert referee.verdict()["violations"] == {}
        attempts = pl.read_parquet(trace / "attempts.parquet")
        ends = dict(attempts.group_by("campaign").agg(pl.max("end_s")).rows())
        return {c["name"]: (ends[c["name"]] - c["start_s"]) / HOUR for c in campaigns}

    return run


def campaign(name, files, start_s=0, seconds=60, pool="grid", **keys):
    return dict(name=name, files=files, start_s=start_s, seconds=seconds, pools=[pool], **keys)


def cartridges(first, count):
    return range(first * COLD_STORE, (first + count) * COLD_STORE)


def write_site(folder, campaigns, share):
    count = 1 + max(max(c["files"]) for c in campaigns)
    rows = [
        (f"f{n:06}", f"T{n // COLD_STORE:04}", n % COLD_STORE * FILE_BYTES, FILE_BYTES, "set")
        for n in range(count)
    ]
    columns = ["file", "cartridge", "position", "size", "dataset"]
    pl.DataFrame(rows, columns, orient="row").write_parquet(folder / "inventory.parquet")
    library = {"inventory": "inventory.parquet", "drives": 2, "mount_s": 60, "unmount_s": 20}
    library |= {"drive_bytes_per_s": FILE_BYTES // FILE_S, "locate_bytes_per_s": FILE_BYTES}
    sections = [
        ("[library]", library | {"locate_s": 3}),
        ("[buffer]", {"cap_bytes": 200 * FILE_BYTES}),
        ("[[pool]]", {"name": "grid", "nodes": 4, "slots_per_node": 10}),
        ("[[pool]]", {"name": "gpu", "nodes": 1, "slots_per_node": 4}),
        ("[[group]]", {"name": "production", "share": share}),
    ]
    for c in campaigns:
        tasks = [(n, f"f{n:06}", float(c["seconds"])) for n in c["files"]]
        table = pl.DataFrame(tasks, ["task", "file", "seconds"], orient="row")
        table.write_parquet(folder / f"{c['name']}.parquet")
        keys = {key: value for key, value in c.items() if key not in ("files", "seconds")}
        sections.append(("[[campaign]]", keys | {"tasks": f"{c['name']}.parquet"}))
    lines = [
        line
        for head, keys in sections
        for line in (head, *(f"{key} = {json.dumps(value)}" for key, value in keys.items()))
    ]
    (folder / "scenario.toml").write_text("\n".join(lines))


def flood(group):
    """Returns 100 requests that need 14 hours of both drives, and all come after an hour."""
    files = cartridges(20, 10)
    return [campaign(f"flood-{n}", files[10 * n :][:10], HOUR, group=group) for n in range(100)]


def test_a_request_does_not_wait_for_a_sweep_to_end(play):
    hours = play(campaign("pass", cartridges(0, 8)), campaign("one", [950], HOUR, group="users"))
    assert hours["one"] < 0.2


def test_the_shorter_campaign_goes_first_unless_the_longer_has_a_deadline(play):
    short = campaign("short", cartridges(0, 8))
    assert play(short, campaign("long", cartridges(8, 12)))["long"] > 27
    assert play(short, campaign("long", cartridges(8, 12), deadline_s=21 * HOUR))["long"] < 21


def test_a_campaign_whose_slots_set_the_end_is_fed_from_the_start(play):
    slow = campaign("slow", cartridges(0, 16), seconds=400, pool="gpu")  # 44.4 hours of its slots
    assert play(slow, campaign("quick", cartridges(16, 14)))["slow"] < 47


def test_a_flood_delays_neither_a_production_nor_another_group(play):
    light = campaign("light", [1950], 2 * HOUR, group="users")
    hours = play(campaign("pass", cartridges(0, 12)), *flood("script"), light)
    assert hours["light"] < 0.5
    assert hours["pass"] < 17 / 0.8


def test_priority_passes_a_flood_of_the_same_group(play):
    urgent = campaign("urgent", [950], 5 * HOUR, group="users", priority=1)
    assert play(campaign("pass", cartridges(0, 1)), *flood("users"), urgent)["urgent"] < 1


def test_a_production_keeps_its_share_beside_many_light_groups(play):
    files = cartridges(20, 40)
    crowd = [
        campaign(f"ask-{n}", files[10 * n :][:10], 600 * n, group=f"team{n % 20}")
        for n in range(300)
    ]  # they would fill both drives for 50 hours
    hours = play(campaign("pass", cartridges(0, 12)), *crowd, share=0.5)
    assert hours["pass"] < 42  # 17.1 hours of both drives and 3 of arrears, at a share of a half


def test_the_drives_end_together(play):
    assert play(campaign("pass", cartridges(0, 3)))["pass"] < 4.7  # 5.6 with whole cartridges


def test_the_drives_end_a_flood_together(play):
    requests = [campaign(f"ask-{n}", range(10 * n, 10 * n + 10), group="users") for n in range(30)]
    assert max(play(campaign("pass", [300]), *requests).values()) < 4.9
