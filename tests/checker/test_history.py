"""Commits keep their true times when the machine's date jumps in mid-run."""

import time

import pytest

from checker import judge, lineage
from checker.history import History
from checker.record import Recorder, read

COMMITTED_AT = 1_000
JUMPS_S = [111.4, -111.4, 2 * 86_400]


def record(jump_s, stamped_after_it, left_at):
    """One task, and one of a production, commit at the same time. Their files leave the buffer."""
    winner = {"attempt": 1, "committed_at": COMMITTED_AT + jump_s * stamped_after_it}
    made = winner | {"attempt": 2, "task": "t2"}
    asking = {"at": 0, "asked": 0, "tasks": None, "refused": False}
    seen = {"at": COMMITTED_AT + 1, "campaign": "a", "make": "p"}
    sample = {"kind": "buffer", "node": "s1", "first": False, "came": [], "went": []}
    return [
        {"kind": "declared", "at": 0, "campaign": "a", "tasks": {"t1": [1]}},
        {"kind": "request", "campaign": "a", "verb": "submit", **asking},
        {"kind": "production", "at": 0, "make": "p", "merge": "q", "tasks": {"t2": 2}},
        {"kind": "order", "campaign": "p", "verb": "redo", **asking},
        {"kind": "date", "at": 1, "offset_s": jump_s},
        sample | {"at": 2, "came": [1, 2]},
        sample | {"at": left_at, "since": left_at, "went": [1, 2]},
        {"kind": "manifest", **seen, "changed": {"t1": winner}},
        {"kind": "progress", **seen, "shown": {"p": {"t2": [2, False]}}},
        {"kind": "progress", **seen, "at": 2_000, "rows": {"p": [made]}},
        {"kind": "final", "at": 2_000, "campaign": "a", "winners": {"t1": winner}},
    ]


@pytest.mark.parametrize("jump_s", JUMPS_S)
@pytest.mark.parametrize("stamped_after_it", [False, True])
@pytest.mark.parametrize(("delay_s", "early_deletes"), [(0, 0), (-0.2, 2)])
def test_a_jump_of_the_date_neither_makes_nor_hides_an_early_delete(
    jump_s, stamped_after_it, delay_s, early_deletes
):
    history = History(record(jump_s, stamped_after_it, COMMITTED_AT + delay_s))
    assert len(list(judge.claims(history))) == early_deletes


@pytest.mark.parametrize(("skew_s", "flags"), [(0, 0), (2, 1)])
def test_a_skewed_stamp_is_not_taken_for_one_from_after_a_jump(skew_s, flags):
    rows = record(JUMPS_S[0], False, COMMITTED_AT - 50)
    look = next(row for row in rows if "rows" in row)
    look["rows"]["p"][0]["committed_at"] += skew_s
    made = {2: {"at": COMMITTED_AT - 1}}
    assert len(list(lineage.committed_early(History(rows), look, made))) == flags


def test_each_jump_of_the_date_is_noted_once(tmp_path, monkeypatch):
    recorder, date = Recorder(tmp_path, "poll"), time.time
    for offset_s in [0, *JUMPS_S, 0]:
        monkeypatch.setattr(time, "time", lambda offset_s=offset_s: date() + offset_s)
        for _ in range(3):
            recorder.note_date()
    assert [row["offset_s"] for row in read(tmp_path)] == pytest.approx([*JUMPS_S, 0], abs=0.1)
