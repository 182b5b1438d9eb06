"""The black-box check on this machine, and the judge against doctored copies of its record."""

import copy
import os
import pickle
import shutil

import pytest

from checker import archive, local, payload
from checker.history import History, gaps
from checker.judge import CHECKS, FREE_TASKS, GO_ON_S, judge, right_outputs
from checker.lineage import restores_productions
from checker.record import Recorder, read
from checker.times import in_time
from checker.watch import Folder

# The promised times need CPU to spare, which a machine that runs other tests may not have.
BUSY_LIMITS_S = {"RESUME_S": 15, "GO_ON_S": 20}
OF_SCENES = {
    "holds_only_the_unreadable",
    "waits_for_room",
    "spares_the_sound",
    "delays_only_the_linked",
    "streams",
    "spares_retries",
    "nothing_exits",
    "refuses_clearly",
    "signs_in",
    "yields_by_decision",
}
TWO_DAYS_S = 2 * 86_400


def of(rows, kind):
    return [row for row in rows if row["kind"] == kind]


def final(rows):
    return next(row for row in of(rows, "final") if row["campaign"] == "single0")


def fault(rows, kind):
    return next(fault for fault in History(rows).faults if fault.fault == kind)


def longest_run(rows):
    """A winning run, far from any storage fault, with its task's first input."""
    h = History(rows)
    runs = [
        run
        for (campaign, task), (run, *others) in h.runs.items()
        if not others
        and h.winner(campaign, task)
        and h.surely_wanted(campaign, task, run["at"], run["end"]["at"])
        and not h.during(run["at"], run["end"]["at"], "storage")
    ]
    run = max(runs, key=lambda run: h.declared[run["campaign"]]["task_s"])
    return run, h.declared[run["campaign"]]["tasks"][run["task"]][0]


def sample(at, **fields):
    blank = {"node": "s1", "bytes": 0, "first": False, "came": [], "went": []}
    return {"kind": "buffer", "at": at, "since": at - 0.001, **blank, **fields}


def forget_copies(rows, file):
    for row in of(rows, "buffer"):
        row["came"], row["went"] = ([f for f in row[k] if f != file] for k in ("came", "went"))


def an_early_delete(rows):
    run, file = longest_run(rows)
    forget_copies(rows, file)
    rows += [sample(run["at"], came=[file]), sample(run["at"] + 0.01, went=[file])]


def a_second_winner(rows):
    row = next(row for row in of(rows, "manifest") if row["changed"])
    next(iter(row["changed"].values()))["attempt"] += 1


def a_lost_commit(rows):
    row = next(
        row for row in of(rows, "manifest") if row["campaign"] == "single0" and row["changed"]
    )
    del final(rows)["winners"][next(iter(row["changed"]))]


def a_commit_that_blinks(rows):
    row = next(row for row in of(rows, "manifest") if row["changed"])
    rows.append(row | {"at": row["at"] + 1, "changed": dict.fromkeys(row["changed"])})


def an_output_of_other_inputs(rows):
    next(iter(of(rows, "declared")[0]["tasks"].values()))[0] += 1


def a_failed_winner(rows):
    nonce = longest_run(rows)[0]["nonce"]
    next(row for row in of(rows, "ended") if row["nonce"] == nonce)["failed"] = True


def an_unreadable_output(rows):
    next(row for row in of(rows, "fetch") if row["final"] and row["got"])["got"].popitem()


def a_single_copy(rows):
    final(rows)["rows"][0]["nodes"].pop()


def an_output_called_lost(rows):
    of(rows, "status")[0]["lost"] = 1


def both_copies_in_one_rack(rows):
    of(rows, "status")[-1]["racks"] = {"s1": "a", "s2": "a", "s3": "b"}


def a_campaign_off_the_page(rows):
    of(rows, "status")[-1]["unlisted"] = 1


def a_stale_answer(rows):
    statuses = of(rows, "status")
    statuses[-1]["campaigns"]["single0"][1] -= 1


def a_forgotten_campaign(rows):
    del of(rows, "status")[-1]["campaigns"]["single0"]


def a_commit_after_a_cancel(rows):
    submit = next(row for row in of(rows, "request") if row["campaign"] == "single0")
    rows.append(submit | {"verb": "cancel", "at": submit["at"] + 0.001})


def a_byte_over_the_cap(rows):
    rows.append(sample(0, bytes=of(rows, "site")[0]["cap_bytes"] + 1))


def a_slow_removal(rows):
    end = rows[-1]["at"]
    rows += [sample(end + 1, came=[1]), sample(end + 302, went=[1])]


def bytes_left_behind(rows):
    of(rows, "buffer")[-1]["bytes"] = 1


def a_changed_cartridge(rows):
    of(rows, "tapes")[-1]["sha256"].popitem()


def a_slow_failover(rows):
    """Without the storage node's fault, which would excuse it if it began within these seconds."""
    start, node = fault(rows, "coordinator").start, fault(rows, "storage").node
    rows[:] = [r for r in rows if r["kind"] not in ("begin", "end") or r["node"] != node]
    rows[:] = [r for r in rows if r["kind"] != "status" or not 0 < r["at"] - start < 5.1]
    for row in of(rows, "end"):
        if 0 < row["at"] - start < 5.1:
            row["at"] = start + 5.1


def a_standstill_that_outlasts_its_fault(rows):
    end, status = rows[-1]["at"], copy.deepcopy(of(rows, "status")[-1])
    status["campaigns"]["later"] = ["running", 1]
    rows[:] = [row for row in rows if row["kind"] not in ("begin", "end")]
    rows += [
        {"kind": "begin", "at": end + 1, "fault": "coordinator", "node": "c1", "how": "kill"},
        {"kind": "end", "at": end + 4, "node": "c1"},
        status | {"at": end + 7},
    ]


def a_repeated_attempt(rows):
    run, _ = longest_run(rows)
    note = {"fault": "coordinator", "node": "c9", "how": "kill"}
    next(r for r in of(rows, "ended") if r["nonce"] == run["nonce"])["at"] = run["at"] + 0.05
    rows += [
        {"kind": "begin", "at": run["at"], **note},
        {"kind": "end", "at": run["at"] + 0.1, **note},
        run | {"at": run["at"] + 0.1, "attempt": 1, "nonce": 1},
    ]


def a_delete_with_no_majority(rows):
    end, file = fault(rows, "majority").end, local.FILES
    rows += [sample(end - 0.2, came=[file]), sample(end - 0.1, went=[file])]


def a_commit_with_no_majority(rows):
    status = copy.deepcopy(of(rows, "status")[-1])
    rows.append(status | {"at": fault(rows, "majority").end - 0.1})


def a_coordinator_left_behind(rows):
    node = fault(rows, "coordinator")
    for row in of(rows, "member"):
        if row["node"] == node.node and row["at"] > node.start:
            row["sequence"] = 0


def books_that_do_not_balance(rows):
    final(rows)["books"]["committed"] += 1


def a_task_never_run(rows):
    final(rows)["rows"][0]["state"] = "open"


def a_node_not_watched(rows):
    rows[:] = [row for row in rows if row["kind"] != "buffer" or row["node"] != "s2"]


def a_double_loss(rows, outputs, alarms=("!",), problems=("!",)):
    manifest = [{"task": f"t{n}", "sha256": "00", "output": o} for n, o in enumerate(outputs)]
    told = {"got": {}, "alarms": alarms, "problems": problems}
    rows.append({"kind": "loss", "at": 0, "campaign": "c", "rows": manifest, **told})


def a_lost_output_called_present(rows):
    a_double_loss(rows, ["lost", "present"])


def a_loss_with_no_alarm(rows):
    a_double_loss(rows, ["lost"], alarms=[])


def a_loss_in_no_manifest(rows):
    a_double_loss(rows, [])


def a_second_recall(rows):
    """Without the real copy, which a node that has only just come back may hand over."""
    run, file = longest_run(rows)
    forget_copies(rows, file)
    rows += [sample(run["at"] + n / 100, node=f"s{8 + n}", came=[file]) for n in (0, 1)]


def a_recall_that_nobody_wants(rows):
    start, file = of(rows, "buffer")[0]["at"], local.FILES
    rows += [sample(start + n, node="s9", came=[file]) for n in (0, 2)]
    rows.append(sample(start + 1, node="s9", went=[file]))


def a_standstill_beside_a_paused_worker(rows, fault="worker", node="w1"):
    end, name = rows[-1]["at"], {"campaign": "waiting"}
    tasks = {f"t{n}": [n] for n in range(FREE_TASKS + 1)}
    rows += [
        of(rows, "declared")[0] | name | {"tasks": tasks},
        of(rows, "request")[0] | name,
        {"kind": "begin", "at": end + 1, "fault": fault, "node": node, "how": "pause"},
        of(rows, "status")[-1] | {"at": end + GO_ON_S + 2},
    ]


def a_standstill_before_a_storage_node_is_noticed(rows):
    a_standstill_beside_a_paused_worker(rows, "storage", "s1")


def a_restore(rows, backup_at, loses=False, **changes):
    campaigns = {}
    for row in of(rows, "final"):
        winners = {} if loses else row["winners"]
        got = {task: winner["sha256"] for task, winner in winners.items()}
        campaigns[row["campaign"]] = {"winners": winners, "got": got}
    report = {"campaigns": campaigns, "lost_entries": 1, "problems": [], "collected": []}
    report["productions"] = productions = {}
    for look in copy.deepcopy([row for row in of(rows, "progress") if row["moment"] == "last"]):
        productions[look["make"]] = look | {
            "first": [row["attempt"] for its in look["rows"].values() for row in its],
            "got": {
                name: [file["sha256"] for row in its for file in row["files"]]
                for name, its in look["rows"].items()
            },
        }
    rows += [
        {"kind": "begin", "at": backup_at, "fault": "backup", "node": "catalog", "how": "take"},
        {"kind": "restore", "at": rows[-1]["at"] + 1, **report, **changes},
    ]


def a_backup_that_lacks_commits(rows):
    a_restore(rows, rows[-1]["at"], loses=True)


def a_restore_that_hides_its_loss(rows):
    a_restore(rows, 0, loses=True, lost_entries=0)


def an_output_collected_after_a_restore(rows):
    a_restore(rows, 0, collected=["outputs/large/1"])


def a_slow_removal_during_a_restore(rows):
    a_slow_removal(rows)
    a_restore(rows, 0)


def space_that_was_never_given_back(rows):
    of(rows, "audit")[0]["counted"] = 1


def a_slow_failover_beside_an_absent_storage_node(rows):
    end = rows[-1]["at"]
    a_standstill_before_a_storage_node_is_noticed(rows)
    rows += [
        sample(end, node="s2", came=list(range(FREE_TASKS + 1))),
        {"kind": "begin", "at": end + 1, "fault": "coordinator", "node": "c1", "how": "kill"},
    ]


def last_look(rows):
    """At the first production, whose first release is bad; and that production's plan."""
    plan = next(row for row in of(rows, "production") if row["redo"] == "amended")
    return [row for row in of(rows, "progress") if row["make"] == plan["make"]][-1], plan


def last_run(rows, role):
    look, plan = last_look(rows)
    attempt = look["rows"][plan[role]][0]["attempt"]
    return next(row for row in of(rows, "made") if row["attempt"] == attempt)


def destination(rows):
    look, plan = last_look(rows)
    return look["there"][plan["merge"]]


def an_output_read_twice(rows):
    last_run(rows, "merge")["inputs"] *= 2


def a_step_that_read_an_old_output(rows):
    last_run(rows, "merge")["inputs"][0] = "superseded"


def an_early_delete_in_a_redo(rows):
    h, (look, plan) = History(rows), last_look(rows)
    last = max(look["rows"][plan["make"]], key=lambda row: row["committed_at"])
    # The redo may have ended before its answer came. No moment would then surely have a claim.
    last["committed_at"] = max(last["committed_at"], h.redo(plan)["at"] + 0.25)
    middle, file = (h.redo(plan)["at"] + last["committed_at"]) / 2, plan["tasks"][last["task"]]
    forget_copies(rows, file)
    rows += [sample(middle - 0.002, came=[file]), sample(middle, went=[file])]
    rows[:] = [row for row in rows if row["kind"] not in ("begin", "request")]


def a_bad_release_that_stands(rows):
    last_run(rows, "make")["release"] = "bad"


def a_winner_changed_with_no_redo(rows):
    look, plan = last_look(rows)
    look["shown"][plan["make"]].popitem()


def a_delivery_that_never_arrived(rows):
    destination(rows).popitem()


def a_torn_delivery(rows):
    destination(rows)["0/out"] = "half"


def a_superseded_file_left(rows):
    bad = next(row for row in of(rows, "made") if row["release"] == "bad")
    destination(rows)["1-0123456789ab/0/out"] = bad["files"]["out"]


def a_superseded_file_that_stands(rows):
    look, plan = last_look(rows)
    bad = next(row for row in of(rows, "made") if row["release"] == "bad")
    for files in (look["there"], look["listed"]):
        files[plan["merge"]]["old/0/out"] = bad["files"]["out"]


def a_file_that_no_manifest_lists(rows):
    look, plan = last_look(rows)
    look["listed"][plan["merge"]].popitem()


def an_output_lost_in_a_production(rows):
    look, plan = last_look(rows)
    look["rows"][plan["make"]][0]["output"] = "lost"


def restored_production(rows):
    """What a faultless restore would have found of the first production, and its plan."""
    _, plan = last_look(rows)
    a_restore(rows, rows[-1]["at"])
    assert not any(restores_productions(History(rows)))
    return rows[-1]["productions"][plan["make"]], plan


def a_production_s_commit_that_the_backup_lacks(rows):
    restored_production(rows)[0]["first"].pop()


def an_output_unread_after_a_restore(rows):
    found, plan = restored_production(rows)
    found["rows"][plan["merge"]].pop()


def an_output_that_a_restore_only_calls_present(rows):
    found, plan = restored_production(rows)
    found["rows"][plan["merge"]][0]["output"] = "present"
    found["got"][plan["merge"]].clear()


def a_delivered_file_that_goes_after_a_restore(rows):
    found, plan = restored_production(rows)
    found["there"][plan["merge"]].popitem()
    for row in found["rows"][plan["merge"]]:
        row["delivered"] = False


def an_old_end_told_again_after_a_restore(rows):
    row = next(row for row in of(rows, "notice") if row["notice"]["campaign"] == "single0")
    end = rows[-1]["at"]
    a_restore(rows, end + 10)
    rows.append(of(rows, "started")[0] | {"at": end + 20})
    rows.append(row | {"at": end + 30, "notice": row["notice"] | {"id": "new"}})


def an_end_never_told(rows):
    rows[:] = [row for row in rows if row.get("notice", {}).get("campaign") != "single0"]


def a_silent_repeat(rows):
    row = of(rows, "notice")[0]
    rows.append(row | {"notice": row["notice"] | {"maybe_repeat": False}})


def a_herd_that_stays_with_an_old_leader(rows):
    last = of(rows, "herd")[-1]
    rows += [last | {"at": last["at"] + seconds, "oldest_epoch": 1} for seconds in (20, 40, 60)]


DOCTORED = {
    "herd_returns": [a_herd_that_stays_with_an_old_leader],
    "steps": [an_output_read_twice, a_step_that_read_an_old_output],
    "redone": [a_bad_release_that_stands, a_winner_changed_with_no_redo],
    "delivers": [
        a_delivery_that_never_arrived,
        a_torn_delivery,
        a_superseded_file_left,
        a_superseded_file_that_stands,
        a_file_that_no_manifest_lists,
    ],
    "frees_outputs": [an_output_lost_in_a_production],
    "notifies": [an_end_never_told, a_silent_repeat, an_old_end_told_again_after_a_restore],
    "restores_productions": [
        a_production_s_commit_that_the_backup_lacks,
        an_output_unread_after_a_restore,
        an_output_that_a_restore_only_calls_present,
        a_delivered_file_that_goes_after_a_restore,
    ],
    "no_rereads": [a_second_recall, a_recall_that_nobody_wants],
    "goes_on": [a_standstill_beside_a_paused_worker, a_standstill_before_a_storage_node_is_noticed],
    "restores": [
        a_backup_that_lacks_commits,
        a_restore_that_hides_its_loss,
        an_output_collected_after_a_restore,
    ],
    "losses_are_told": [a_lost_output_called_present, a_loss_with_no_alarm, a_loss_in_no_manifest],
    "claims": [an_early_delete, an_early_delete_in_a_redo],
    "one_winner": [a_second_winner, a_lost_commit, a_commit_that_blinks],
    "right_outputs": [an_output_of_other_inputs, a_failed_winner],
    "readable": [an_unreadable_output, a_single_copy],
    "outlives_a_rack": [an_output_called_lost, both_copies_in_one_rack],
    "never_backwards": [a_stale_answer, a_forgotten_campaign],
    "decisions_hold": [a_commit_after_a_cancel],
    "cap": [a_byte_over_the_cap],
    "removal": [
        a_slow_removal,
        a_slow_removal_during_a_restore,
        bytes_left_behind,
        space_that_was_never_given_back,
    ],
    "tapes": [a_changed_cartridge],
    "resumes": [
        a_slow_failover,
        a_standstill_that_outlasts_its_fault,
        a_slow_failover_beside_an_absent_storage_node,
    ],
    "no_repeats": [a_repeated_attempt],
    "stops_without_majority": [a_delete_with_no_majority, a_commit_with_no_majority],
    "catches_up": [a_coordinator_left_behind],
    "books": [books_that_do_not_balance, a_task_never_run],
    "complete": [a_node_not_watched, a_campaign_off_the_page],
}


@pytest.mark.skipif(not shutil.which("etcd"), reason="three coordinators need etcd")
def test_a_real_record_passes_and_every_doctored_one_fails(tmp_path, monkeypatch):
    record = tmp_path / "record"
    local.run(Recorder(record, "local"), record, tmp_path)
    rows = read(record)
    with monkeypatch.context() as patch:
        for name, seconds in BUSY_LIMITS_S.items():
            patch.setattr(f"checker.judge.{name}", seconds)
        verdict = judge(History(rows))
    assert not verdict.violations, verdict.render()
    verdict = judge(History(rows))
    for kind in ("ended", "made"):  # functions have lived on, and inputs were read in place
        assert all(any(row[key] for row in of(rows, kind)) for key in ("earlier", "in_place"))

    missed, frozen = [], pickle.dumps(rows)
    # The others need a scene of the lab's, and test_scenes.py has them.
    assert {check.__name__ for check in CHECKS} - DOCTORED.keys() == OF_SCENES | {"in_time"}
    for check in CHECKS:
        for doctor in DOCTORED.get(check.__name__, []):
            doctored = pickle.loads(frozen)
            doctor(doctored)
            found = set(check(History(sorted(doctored, key=lambda row: row["at"]))))
            if found <= set(verdict.violations.get(check.__name__, [])):
                missed.append(doctor.__name__)
    assert missed == []

    start = fault(rows, "coordinator").start
    slow = of(rows, "answer")[0] | {"asked": start, "at": start + 1000}
    assert not any(in_time(History([*rows, slow])))
    late = in_time(History([*rows, slow, {"kind": "timed", "at": 0}]))
    assert any("a status took 1000.0 s" in text for text in late)

    for row in of(rows, "final"):
        for winner in row["winners"].values():
            winner["committed_at"] -= TWO_DAYS_S
    assert any(right_outputs(History(rows)))
    assert not any(right_outputs(History([*rows, {"kind": "date", "offset_s": -TWO_DAYS_S}])))


def test_the_watcher_counts_every_byte_and_knows_only_good_copies(tmp_path):
    good, partial, corrupt = archive.content(1), archive.content(2)[:-1], archive.content(3) + b"!"
    for name, data in {"a": good, "b": partial, "c": corrupt, "stray": b"xyz"}.items():
        (tmp_path / name).write_bytes(data)
    assert Folder(tmp_path).scan() == (len(good + partial + corrupt) + 3, {1})


def test_two_runs_of_one_task_give_different_outputs():
    assert payload.output("c", "t", 1, 1000, ["x"]) != payload.output("c", "t", 1, 9000, ["x"])


def test_gaps_are_what_no_span_covers():
    assert gaps(0, 10, [(8, 20), (1, 3), (2, 4)]) == [(0, 1), (4, 8)]


def test_a_copy_that_is_renamed_under_two_scans_has_not_left(tmp_path, monkeypatch):
    (tmp_path / "part").write_bytes(archive.content(7))
    renames, walk = [("new", "ok"), ("part", "new")], os.walk

    def rename_after_listing(path):
        listing = list(walk(path))
        if renames:
            old, new = renames.pop()
            (tmp_path / old).rename(tmp_path / new)
        return listing

    monkeypatch.setattr(os, "walk", rename_after_listing)
    assert Folder(tmp_path).sample({7})[1] == {7} and not renames
    (tmp_path / "ok").unlink()
    assert Folder(tmp_path).sample({7}) == (0, set())
