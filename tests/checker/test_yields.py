"""The judge of promise 1 excuses what an operator's `--yield-after` allows, and no more."""

import pytest

from checker import judge, yields
from checker.history import RETRIES, History

ASIDE, DEFERRED = "aside", "1 task deferred: they held others up"

SLOW = {"sick_at": 90, "usage": lambda at: {}}


def usage_at(at, backlog=3, others_ready=0, fed_drives=0, drive_bytes_per_s=100):
    each = {"state": "running", "tasks": 4, "input_bytes": 400, "running": 0}
    campaigns = {
        name: each | {"ready": ready, "buffer_bytes": 100 * ready}
        for name, ready in (("a", backlog), ("b", others_ready))
    }
    tape = {"drives": 4, "fed_drives": fed_drives, "drive_bytes_per_s": drive_bytes_per_s}
    buffer = {"room_bytes": 3_000, "used_bytes": 100 * (backlog + others_ready)}
    return {"kind": "usage", "at": at, "campaigns": campaigns, **tape, **buffer}


def record(
    what=ASIDE,
    went=(1,),
    left_at=50,
    decisions=((0, 30),),
    sick_at=10,
    told=True,
    wants=(4,),
    verbs=("submit",),
    usage=lambda at: {"fed_drives": 4},
    steered=((10, "pause"),),
):
    """The tasks t1 and t2 use up their retries. The campaign yields from second 49 to 70."""
    tasks = {f"t{n}": [n] for n in (1, 2, 3, 4)}
    sample = {"kind": "buffer", "node": "s1", "first": False, "came": [], "went": []}
    asking = {"verb": "submit", "asked": 0, "tasks": None, "refused": False}
    past = {"history": [(49, what), (70, "1 task open: a later sweep")], "active": [(70, None)]}
    rows = [
        {"kind": "declared", "at": 0, "campaign": "a", "tasks": tasks, "task_s": 1},
        {"kind": "declared", "at": 0, "campaign": "b", "tasks": {"t": [*wants]}, "task_s": 1},
        *({"kind": "request", "at": 0, "campaign": "b", **asking, "verb": it} for it in verbs),
        {"kind": "request", "at": 0, "campaign": "a", **asking},
        {"kind": "begin", "at": sick_at, "fault": "campaign", "node": "a", "how": "sick"},
        *(
            {"kind": "request", "at": at, "campaign": "a", **asking, "verb": it}
            for at, it in steered
        ),
        sample | {"at": 2, "came": [1, 2, 3]},
        sample | {"at": left_at, "since": left_at, "went": list(went)},
        {"kind": "status", "at": 51, "alarms": ["a held other campaigns up"] * told},
        {"kind": "final", "at": 100, "campaign": "a", "winners": {}, **past},
    ]
    rows += [{"kind": "yield_after", "asked": at, "at": at, "seconds": s} for at, s in decisions]
    rows += [usage_at(at, **usage(at)) for at in range(100)]
    for nonce, task in enumerate(["t1", "t2"] * (RETRIES + 1)):
        rows.append({"kind": "started", "at": 3, "campaign": "a", "task": task, "nonce": nonce})
        rows.append({"kind": "ended", "at": 4, "nonce": nonce, "failed": True})
    return History(sorted(rows, key=lambda row: row["at"]))


@pytest.mark.parametrize(
    ("change", "early_deletes", "wrong_yields"),
    [
        ({"went": (1, 2, 3)}, 0, 0),
        ({"what": DEFERRED}, 0, 0),
        ({"decisions": ()}, 1, 1),
        ({"decisions": ((0, 30), (40, None))}, 1, 1),
        ({"decisions": ((25, 30),)}, 1, 1),
        ({"sick_at": 25}, 1, 1),
        ({"sick_at": 90}, 1, 1),
        ({"usage": lambda at: {"others_ready": 1}}, 1, 1),
        ({"usage": lambda at: {"others_ready": 1}, "what": DEFERRED}, 1, 1),
        ({"usage": lambda at: {"backlog": 0}}, 1, 1),
        ({"usage": lambda at: {"others_ready": at < 40}}, 1, 1),
        ({"usage": lambda at: {"others_ready": 30 < at < 40}}, 0, 0),
        ({"steered": ((10, "pause"), (40, "resume"))}, 1, 1),
        ({"steered": ()}, 1, 1),
        ({"steered": (), "what": DEFERRED}, 0, 0),
        ({"steered": (), "usage": lambda at: {}}, 0, 0),
        (SLOW, 0, 0),
        (SLOW | {"usage": lambda at: {"backlog": 3 if at > 24 else 1}}, 1, 1),
        (SLOW | {"usage": lambda at: {"drive_bytes_per_s": 12}}, 1, 1),
        (SLOW | {"wants": [5]}, 1, 1),
        (SLOW | {"wants": [1, 2, 3, 4]}, 1, 1),
        (SLOW | {"verbs": ["submit", "pause"]}, 1, 1),
        (SLOW | {"usage": lambda at: {"backlog": 1}}, 1, 1),
        (SLOW | {"usage": lambda at: {"backlog": 3 if at > 30 else 1}}, 1, 1),
        (SLOW | {"usage": lambda at: {"backlog": 3 if at < 35 else 1}}, 1, 1),
        (SLOW | {"usage": lambda at: {"others_ready": 1}}, 1, 1),
        (SLOW | {"usage": lambda at: {"fed_drives": 1}}, 0, 0),
        (SLOW | {"usage": lambda at: {"fed_drives": 2}}, 1, 1),
        (SLOW | {"usage": lambda at: {"fed_drives": 0 if at > 40 else 4}}, 1, 1),
        (SLOW | {"usage": lambda at: {"drive_bytes_per_s": 5}}, 1, 1),
        ({"left_at": 48}, 1, 0),
        ({"left_at": 71}, 1, 0),
        ({"what": DEFERRED, "left_at": 71}, 1, 0),
        ({"what": DEFERRED, "went": (3,)}, 1, 0),
        ({"what": DEFERRED, "went": (1, 2)}, 0, 1),
        ({"told": False}, 0, 1),
    ],
)
def test_a_yield_excuses_only_its_own_deletes(change, early_deletes, wrong_yields):
    history = record(**change)
    assert len(list(judge.claims(history))) == early_deletes
    assert len(list(yields.yields_by_decision(history))) == wrong_yields


def test_a_campaign_whose_last_runs_have_all_failed_need_not_idle_the_drives(monkeypatch):
    monkeypatch.setattr("checker.history.BREAKER_TASKS", 2)
    assert not list(yields.yields_by_decision(record(steered=())))
