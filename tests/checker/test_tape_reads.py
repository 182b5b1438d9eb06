"""The judge tells a hot file's hand-over from a second recall by the journal of tape."""

import json

import pytest

from checker import judge, tape_reads
from checker.history import History
from checker.record import read


@pytest.mark.parametrize("is_gateway", [False, True])
@pytest.mark.parametrize(
    ("read_at", "stopped", "left_at", "rereads"),
    [
        ([9], "s1", 52, 0),
        ([9, 80], "s1", 52, 0),
        ([9, 50.5], "s1", 52, 1),
        ([9, 20], "s1", 52, 1),
        ([], "s1", 52, 1),
        ([9], "s3", 52, 1),
        ([9], "s1", 50.5, 1),
        ([9], "w1", 52, 0),
        ([9, 50.5], "w1", 52, 1),
        ([9], "w1", 50.5, 1),
    ],
)
def test_a_second_copy_is_excused_only_if_tape_did_not_bring_it(
    tmp_path, is_gateway, read_at, stopped, left_at, rereads
):
    """The file comes to s1 at second 10, and to s2 at 51. A node restarts from 50 to 55."""
    events = [["origin", 5, 400]]
    for at in read_at:
        mine = ["read", 0, 1, 7, 0, (at - 5) * 400, False]
        events.append(["copying", at, 1, 7, "/raw/7"] if is_gateway else mine)
    (folder := tmp_path / tape_reads.FOLDER).mkdir()
    (folder / "tape.1.1.events").write_text("".join(f"{json.dumps(it)}\n" for it in events) + "[")
    sample = {"kind": "buffer", "node": "s1", "first": False, "came": [], "went": []}
    asking = {"verb": "submit", "asked": 0, "tasks": None, "refused": False}
    kind, how = ("worker", "mute-storage") if stopped == "w1" else ("storage", "restart")
    rows = [
        {"kind": "declared", "at": 0, "campaign": "a", "tasks": {"t": [7]}},
        {"kind": "request", "at": 0, "campaign": "a", **asking},
        {"kind": "begin", "at": 50, "fault": kind, "node": stopped, "how": how},
        {"kind": "end", "at": 55, "node": stopped},
        sample | {"at": 10, "came": [7]},
        sample | {"at": 51, "came": [7], "node": "s2"},
        sample | {"at": left_at, "since": left_at, "went": [7]},
    ]
    assert len(list(judge.no_rereads(History(rows + read(tmp_path))))) == rereads


@pytest.mark.parametrize(
    ("how", "moved_at", "shunned", "wanted_until", "rereads"),
    [
        ("slow-net", 51, "", 200, 0),
        ("kill", 51, "", 200, 1),
        ("cut-coordinator", 51, "", 200, 1),
        ("slow-net", 51, "", 40, 1),
        ("slow-net", 70, "", 200, 1),
        ("slow-net", 70, "s1", 200, 0),
        ("slow-net", 70, "s11", 200, 1),
        ("slow-net", 120, "s1", 200, 1),
    ],
)
def test_a_workers_fault_excuses_only_moves_that_it_could_need(
    how, moved_at, shunned, wanted_until, rereads
):
    sample = {"kind": "buffer", "node": "s1", "first": False, "came": [7], "went": []}
    asking = {"kind": "request", "campaign": "a", "tasks": None, "refused": False}
    alarm = f"storage node {shunned} is too slow for the workers on 1 host (w1), or cut off."
    rows = [
        {"kind": "declared", "at": 0, "campaign": "a", "tasks": {"t": [7]}},
        asking | {"verb": "submit", "asked": 0, "at": 0},
        asking | {"verb": "cancel", "asked": wanted_until, "at": wanted_until},
        {"kind": "begin", "at": 50, "fault": "worker", "node": "w1", "how": how},
        {"kind": "end", "at": 55, "node": "w1"},
        {"kind": "status", "at": moved_at, "alarms": [alarm] * bool(shunned)},
        {"kind": "tape_read", "at": 9, "file": 7},
        sample | {"at": 10},
        sample | {"at": moved_at, "node": "s2"},
    ]
    assert len(list(judge.no_rereads(History(rows)))) == rereads


@pytest.mark.parametrize(("began_at", "rereads"), [(8, 0), (10.2, 1)])
@pytest.mark.parametrize("second_at", [10.5, 12])
def test_a_copy_counts_from_the_start_of_the_only_sample_that_had_it(began_at, second_at, rereads):
    """A starved watcher stamps that sample at second 11. The file is claimed from second 10."""
    sample = {"kind": "buffer", "node": "s1", "first": False, "came": [], "went": []}
    asking = {"kind": "request", "campaign": "a", "tasks": None, "refused": False}
    rows = [
        {"kind": "declared", "at": 0, "campaign": "a", "tasks": {"t": [7]}},
        asking | {"verb": "submit", "asked": 10, "at": 10},
        sample | {"at": 11, "came": [7]},
        sample | {"at": 11.02, "since": began_at, "went": [7]},
        sample | {"at": second_at, "came": [7], "node": "s2"},
    ]
    rows.sort(key=lambda row: row["at"])
    assert len(list(judge.no_rereads(History(rows)))) == rereads


@pytest.mark.parametrize(
    ("returned", "moved_at", "read_at", "rereads"),
    [("s1", 11, [9.5], 0), ("s1", 11, [9.5, 10.8], 1), ("s1", 20, [9.5], 1), ("s3", 11, [9.5], 1)],
)
def test_a_file_may_be_moved_off_a_node_that_has_just_come_back(
    returned, moved_at, read_at, rereads
):
    sample = {"kind": "buffer", "node": "s1", "first": False, "came": [7], "went": []}
    asking = {"kind": "request", "campaign": "a", "tasks": None, "refused": False}
    rows = [
        {"kind": "declared", "at": 0, "campaign": "a", "tasks": {"t": [7]}},
        asking | {"verb": "submit", "asked": 0, "at": 0},
        {"kind": "begin", "at": 5, "fault": "storage", "node": returned, "how": "wipe"},
        {"kind": "end", "at": 9, "node": returned},
        *({"kind": "tape_read", "at": at, "file": 7} for at in read_at),
        sample | {"at": 10},
        sample | {"at": moved_at, "node": "s2"},
    ]
    assert len(list(judge.no_rereads(History(rows)))) == rereads


@pytest.mark.parametrize(
    ("tasks", "read_at", "rereads"), [(64, [9], 0), (63, [9], 1), (64, [9, 15], 1), (64, [], 1)]
)
def test_a_mirror_is_excused_only_for_a_much_read_file_that_tape_did_not_bring(
    tasks, read_at, rereads
):
    sample = {"kind": "buffer", "node": "s1", "first": False, "came": [7], "went": []}
    asking = {"kind": "request", "campaign": "a", "tasks": None, "refused": False}
    rows = [
        {
            "kind": "declared",
            "at": 0,
            "campaign": "a",
            "tasks": {f"t{n}": [7] for n in range(tasks)},
        },
        asking | {"verb": "submit", "asked": 0, "at": 0},
        *({"kind": "tape_read", "at": at, "file": 7} for at in read_at),
        sample | {"at": 10},
        sample | {"at": 20, "node": "s2"},
    ]
    assert len(list(judge.no_rereads(History(rows)))) == rereads


def hot_file_rows(*rows, read_at=(9,), workers=4):
    """The file has 64 readers. Tape brings it to s1 at second 10, and s2 has a mirror from 11."""
    asking = {"kind": "request", "campaign": "a", "tasks": None, "refused": False}
    rows = [
        {"kind": "declared", "at": 0, "campaign": "a", "tasks": {f"t{n}": [7] for n in range(64)}},
        asking | {"verb": "submit", "asked": 0, "at": 0},
        {"kind": "status", "at": 0, "workers": workers, "alarms": []},
        *({"kind": "tape_read", "at": at, "file": 7} for at in read_at),
        came("s1", 10),
        came("s2", 11),
        *rows,
    ]
    return sorted(rows, key=lambda row: row["at"])


def came(node, at):
    return {"kind": "buffer", "at": at, "node": node, "first": False, "came": [7], "went": []}


def went(node, at):
    return came(node, at) | {"since": at - 0.02, "came": [], "went": [7]}


def killed(node, at):
    begin = {"kind": "begin", "at": at, "fault": "storage", "node": node, "how": "kill"}
    return begin, {"kind": "end", "at": at + 1, "node": node}


@pytest.mark.parametrize(
    ("rows", "rereads"),
    [
        pytest.param(killed("s1", 20), 1, id="a sound mirror stood"),
        pytest.param([*killed("s1", 20), *killed("s3", 25)], 1, id="and the new node had a fault"),
        pytest.param([*killed("s1", 20), *killed("s2", 20)], 0, id="both nodes were lost"),
        pytest.param([went("s2", 15), *killed("s1", 20)], 0, id="the mirror had gone"),
        pytest.param([*killed("s1", 12), went("s1", 15)], 1, id="it had long lain elsewhere"),
        pytest.param([went("s1", 15), *killed("s2", 20)], 0, id="the moved copy was lost"),
        pytest.param([came("s4", 30)], 1, id="its own mirror came in the same sample"),
    ],
)
def test_a_second_read_needs_a_fault_of_each_node_that_had_the_file(rows, rereads):
    rows = hot_file_rows(*rows, came("s3", 30), read_at=(9, 29))
    assert len(list(judge.no_rereads(History(rows)))) == rereads


@pytest.mark.parametrize(
    ("workers", "faults", "rereads"), [(9, (), 0), (4, (), 1), (4, killed("s2", 12.5), 0)]
)
def test_a_file_has_no_more_mirrors_than_the_root_of_the_workers(workers, faults, rereads):
    rows = hot_file_rows(came("s3", 12), came("s4", 30), *faults, workers=workers)
    assert len(list(judge.no_rereads(History(rows)))) == rereads
