"""The checks of the lab's scenes: a small record that keeps each, and doctored ones that do not."""

import pytest

from checker import archive, judge, scenes, sign_ins
from checker.history import History
from checker.machines import Machine

LOOK_AT = 100
BYTES_PER_S = 100_000


def scene(fault, how, tasks, left, shown, **facts):
    """The fault is named after the first campaign, and `shown` is what status adds about each."""
    rows = [{"kind": "begin", "at": 1, "fault": fault, "node": next(iter(tasks)), "how": how}]
    for name, inputs in tasks.items():
        answer = {"verb": "submit", "asked": 0, "tasks": None, "refused": False}
        rows.append({"kind": "declared", "at": 0, "campaign": name, "tasks": inputs})
        rows.append({"kind": "request", "at": 0, "campaign": name, **answer})
    status = {
        "campaigns": [{"name": name, "why": None, **shown.get(name, {})} for name in tasks],
        "storage": [{"name": "s1", "output_bytes": 95, "output_limit_bytes": 100}],
    }
    return [*rows, {"kind": "look", "at": LOOK_AT, "status": status, "left": left, **facts}]


def run(at, campaign="a", task="t1"):
    return {"kind": "started", "at": at, "campaign": campaign, "task": task, "nonce": at}


def bad_tape():
    tasks = {"a": {"t1": [1], "t2": [1, 2], "t3": [3]}, "b": {"t3": [3]}}
    left = {"a": {"t1": "unreadable", "t2": "unreadable"}, "b": {"t3": "open"}}
    shown = {"a": {"unreadable": 2, "why": {"commands": ["carousel retry a"]}}}
    return scene("cartridge", "corrupt", tasks, left, shown, bad=[1])


def full_area():
    shown = {"state": "running", "ready": 1, "why": {"message": "the output areas are full"}}
    return scene("outputs", "limits", {"a": {"t1": [1]}}, {"a": {"t1": "open"}}, {"a": shown})


def stall():
    tasks = {"a": {"t1": [1], "t3": [3]}, "b": {"t1": [1], "t2": [1, 2], "t3": [3]}}
    tasks["b"] |= {"t4": [2, 4], "t5": [4, archive.SHARED_FILE], "t6": [6, archive.SHARED_FILE]}
    left = {"a": {"t1": "held"}, "b": dict.fromkeys(["t1", "t2", "t4", "t5"], "open")}
    shown = {"b": {"why": {"blockers": ["a"], "commands": ["carousel suspend a"]}}}
    failures = [run(at) for at in range(judge.RETRIES + 1)]
    return failures + scene("campaign", "failing-tasks", tasks, left, shown)


def failover():
    """One drive reads without a break, from before the fault until long after."""
    times = {"mount_s": 1.5, "unmount_s": 0.5}
    rows = [
        {"kind": "drives", "at": 5, "count": 1, "bytes_per_s": BYTES_PER_S, **times},
        {"kind": "begin", "at": 5, "fault": "coordinator", "node": "c1", "how": "kill"},
    ]
    at, blank = 0, {"kind": "buffer", "node": "s1", "first": False, "went": []}
    for file in range(100):
        at += len(archive.content(file)) / BYTES_PER_S
        rows.append({"at": at, "came": [file], **blank})
    return rows


def failover_with_a_mount():
    rows = failover()
    drives_that_stop_for(rows, 7, 2)
    return [*rows, {"kind": "unmount_ended", "at": 7.5}, {"kind": "mount_began", "at": 7.5}]


def shown(rows, index):
    return rows[-1]["status"]["campaigns"][index]


def a_healthy_task_held(rows):
    rows[-1]["left"]["b"]["t3"] = "unreadable"


def a_healthy_task_left_waiting(rows):
    rows[-1]["left"]["a"]["t3"] = "open"


def a_hold_after_one_bad_mount(rows):
    rows[-1]["bad"] = []


def a_hold_that_status_does_not_count(rows):
    shown(rows, 0)["unreadable"] = 0


def a_hold_with_no_advice(rows):
    shown(rows, 0)["why"] = None


def dispatch_that_goes_on(rows):
    rows.append(run(LOOK_AT - 1))


def an_area_past_its_limit(rows):
    rows[-1]["status"]["storage"][0]["output_bytes"] = 101


def a_wait_blamed_on_slots(rows):
    shown(rows, 0)["why"]["message"] = "it has 1 task ready, and no slot"


def a_wait_for_a_file_that_the_stalled_one_is_done_with(rows):
    rows[-1]["left"]["b"]["t3"] = "open"


def a_wait_past_a_link_that_has_committed(rows):
    del rows[-1]["left"]["b"]["t2"]


def a_wait_that_only_the_hot_file_links(rows):
    rows[-1]["left"]["b"]["t6"] = "open"


def a_crawl_that_ends_before_the_look(rows):
    tasks = {f"t{n}": [n] for n in range(100, 101 + judge.FREE_TASKS)}
    declared, request = (row | {"campaign": "c"} for row in rows if row.get("campaign") == "b")
    winners = {task: {"attempt": n, "committed_at": LOOK_AT / 2} for n, task in enumerate(tasks)}
    final = {"kind": "final", "at": LOOK_AT, "campaign": "c", "winners": winners}
    rows[:0] = [declared | {"tasks": tasks}, request, final]


def a_blocker_not_named(rows):
    shown(rows, 1)["why"]["blockers"] = []


def a_cure_not_named(rows):
    shown(rows, 1)["why"]["commands"] = []


def a_stall_that_nothing_waited_for(rows):
    del rows[-1]["left"]["b"]


def a_hold_with_a_retry_left(rows):
    del rows[0]


def a_retry_charged_for_a_full_area(rows):
    rows[-1]["left"]["a"]["t1"] = "held"


def a_bad_release_that_used_up_retries(rows):
    next(row for row in rows if row["kind"] == "begin")["how"] = "bad-release"


def drives_that_stop_for(rows, start, seconds):
    for row in rows:
        if row["kind"] == "buffer" and row["at"] > start:
            row["at"] += seconds


def drives_that_wait_for_a_leader(rows):
    drives_that_stop_for(rows, 5.5, 2)


def drives_that_wait_for_its_plan(rows):
    drives_that_stop_for(rows, 11, 2)


def a_mount_that_waits_for_a_leader(rows):
    drives_that_stop_for(rows, 7, 2)
    rows[-1]["at"] += 2


CASES = {
    (judge.holds_only_the_unreadable, bad_tape): [
        a_healthy_task_held,
        a_healthy_task_left_waiting,
        a_hold_after_one_bad_mount,
        a_hold_that_status_does_not_count,
        a_hold_with_no_advice,
    ],
    (judge.waits_for_room, full_area): [
        dispatch_that_goes_on,
        an_area_past_its_limit,
        a_wait_blamed_on_slots,
    ],
    (judge.delays_only_the_linked, stall): [
        a_wait_for_a_file_that_the_stalled_one_is_done_with,
        a_wait_past_a_link_that_has_committed,
        a_wait_that_only_the_hot_file_links,
        a_crawl_that_ends_before_the_look,
        a_blocker_not_named,
        a_cure_not_named,
        a_stall_that_nothing_waited_for,
    ],
    (judge.spares_retries, stall): [a_hold_with_a_retry_left, a_bad_release_that_used_up_retries],
    (judge.spares_retries, full_area): [a_retry_charged_for_a_full_area],
    (judge.streams, failover): [drives_that_wait_for_a_leader, drives_that_wait_for_its_plan],
    (judge.streams, failover_with_a_mount): [a_mount_that_waits_for_a_leader],
}


@pytest.mark.parametrize(
    ("check", "record", "doctor"),
    [(*key, doctor) for key, doctors in CASES.items() for doctor in doctors],
)
def test_the_check_passes_a_good_record_and_fails_the_doctored_one(check, record, doctor):
    rows = record()
    assert list(check(History(rows))) == []
    doctor(rows)
    assert any(check(History(rows)))


@pytest.mark.parametrize(
    ("step", "said", "struck", "is_right"),
    [
        ("stranger", "no group of yours has a role", None, True),
        ("stranger", "", None, False),
        ("stranger", "", "c1", False),
        ("revoked", "Forbidden: the token is revoked", None, True),
        ("revoked", "", "c1", False),
        ("browser", "", None, True),
        ("browser", "Not signed in: the issuer is down", "c1", True),
        ("browser", "Not signed in: the issuer is down", None, False),
        ("browser", "Traceback", "c1", False),
        ("login", "Unavailable: no answer", "c1", True),
        ("login", "Unavailable: no answer", "c2", False),
    ],
)
def test_a_sign_in_may_fail_only_in_a_fault_and_no_stranger_gets_in(step, said, struck, is_right):
    fault = {"kind": "begin", "at": 1, "fault": "coordinator", "node": struck, "how": "kill"}
    row = {"kind": "sign_in", "asked": 2, "at": 3, "name": "ann", "node": "c1"}
    rows = [fault] * bool(struck) + [row | {"step": step, "said": said}]
    assert any(sign_ins.signs_in(History(rows))) != is_right


@pytest.mark.parametrize(
    ("hot", "expected"), [([], None), (["s2"], "s2"), (["s1", "s2"], None)], ids=str
)
def test_a_holder_has_the_only_good_copy(tmp_path, hot, expected):
    nodes = [Machine(f"s{number}", number, tmp_path, tmp_path) for number in (1, 2)]
    content = archive.content(archive.SHARED_FILE)
    for node in nodes:
        buffer = node.data / "buffer"
        buffer.mkdir(parents=True)
        (buffer / "other").write_bytes(archive.content(1))
        (buffer / "hot").write_bytes(content if node.name in hot else content[:-1])
    found = scenes.holder(nodes, archive.SHARED_FILE)
    assert (found and found.name) == expected


def test_callers_are_processes_that_have_just_heard_something():
    line = '0 0 127.0.0.1:40001 127.0.0.12:7406 users:(("python",pid={},fd=5)) lastsnd:9000 {}\n'
    sockets = [(71, "lastrcv:40"), (71, "lastrcv:80"), (72, "lastrcv:9000"), (73, "")]
    assert scenes.callers("".join(line.format(*socket) for socket in sockets)) == 2


@pytest.mark.parametrize(
    ("busy_s", "left", "killed", "broken"),
    [(10, {}, 0, 0), (4, {}, 0, 1), (10, {"t1": "held"}, 0, 1), (10, {}, 1, 1)],
)
def test_an_idle_sound_host_a_held_task_and_a_killed_pilot_are_found(busy_s, left, killed, broken):
    rows = scene("pilots", "failing", {"a": {"t1": [1]}}, {"a": left}, {}, sound_slots=1)
    rows[-1]["killed"] = killed
    for at in (10, 20, 30):
        rows += [run(at), {"kind": "ended", "at": at + busy_s, "nonce": at, "failed": False}]
    assert len(list(judge.spares_the_sound(History(rows)))) == broken
